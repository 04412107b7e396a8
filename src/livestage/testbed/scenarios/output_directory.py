"""The files in a scenario's output directory."""

from collections.abc import Iterable
from pathlib import Path

import msgspec

from livestage.protocol.errors import InvalidInputError
from livestage.storage.log_format import LOG_DIRECTORY
from livestage.testbed import disks
from livestage.testbed.checking.history import HISTORY_FILE
from livestage.testbed.scenarios.schema import Scenario

FINAL_SNAPSHOT_FILE = "final.safetensors"
_SCENARIO_FILE = "scenario.json"
_OUTPUT_FILES = (
    "commits.jsonl",
    "events.jsonl",
    "report.json",
    "report.html",
    FINAL_SNAPSHOT_FILE,
    HISTORY_FILE,
)
_OUTPUT_DIRECTORIES = (LOG_DIRECTORY, "exports", "node-logs", "cluster")


def prepare_output_directory(output: Path, scenario: Scenario) -> None:
    """Delete an earlier run's files. Refuse a directory in which another program wrote such names."""
    names = (_SCENARIO_FILE, *_OUTPUT_FILES, *_OUTPUT_DIRECTORIES)
    if existing := [name for name in names if (output / name).exists()]:
        try:
            msgspec.json.decode((output / _SCENARIO_FILE).read_bytes(), type=Scenario)
        except (OSError, ValueError, msgspec.DecodeError):
            message = f"output = {str(output)!r}: it has {existing}, which no scenario wrote"
            raise InvalidInputError(message) from None
    for name in _OUTPUT_FILES:
        (output / name).unlink(missing_ok=True)
    for name in _OUTPUT_DIRECTORIES:
        disks.erase_disk(output / name)
    (output / "exports").mkdir(parents=True)
    (output / _SCENARIO_FILE).write_bytes(msgspec.json.format(msgspec.json.encode(scenario)))


def write_json_lines(path: Path, values: Iterable[object]) -> None:
    path.write_bytes(msgspec.json.Encoder().encode_lines(values))
