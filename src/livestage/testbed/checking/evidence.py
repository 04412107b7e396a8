"""Reads a run's log, and replays it to verify the run's snapshots."""

import filecmp
import os
import subprocess
import sys
import tempfile
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

import blake3

from livestage.executor.lifetime import exit_with_parent
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import CommitRecord
from livestage.storage.log_format import LOG_DIRECTORY
from livestage.storage.log_reader import LogReader
from livestage.testbed.checking.history import History

_MAX_REPEATED_STEP_COUNT = 400
"""In a long log, an export's replay continues an earlier replay. The last step's always starts at step 0."""


@dataclass
class Evidence:
    manifest: JobManifest | None = None
    records: list[CommitRecord] = field(default_factory=list)
    """In the order of the log."""
    batch_digests: list[str] = field(default_factory=list)
    """Computed from the batches that the log holds."""
    log_error: str | None = None
    replay_error: str | None = None
    is_snapshot_equal: dict[str, bool] = field(default_factory=dict)
    """By path: whether the file has the same bytes as the replay up to the step that its export returned."""


def collect_evidence(directory: Path, history: History, should_replay: bool = True) -> Evidence:
    evidence = Evidence()
    try:
        reader = LogReader.open_directory(directory / LOG_DIRECTORY)
        evidence.manifest = reader.manifest
        for step in range(reader.first_step, reader.last_step + 1):
            record, batch = reader.read_entry(step)
            evidence.records.append(record)
            evidence.batch_digests.append(blake3.blake3(batch).hexdigest())
    except (LivestageError, OSError) as error:
        evidence.log_error = str(error)
    if evidence.records and should_replay:
        _compare_with_replays(directory, history, evidence)
    return evidence


def _compare_with_replays(directory: Path, history: History, evidence: Evidence) -> None:
    exports = [export for export in (*history.exports, history.final_export) if export is not None]
    last_step = evidence.records[-1].step
    steps = {export.step for export in exports if export.step is not None and export.step <= last_step}
    with tempfile.TemporaryDirectory(dir=directory, prefix=".replay-") as scratch_directory:
        output, log_directory = Path(scratch_directory, "replayed.safetensors"), directory / LOG_DIRECTORY
        origin_step = 0
        origin_options: list[str] = []
        for step in sorted(steps | {last_step}):
            if step == last_step:
                origin_options = []
            elif step - origin_step > _MAX_REPEATED_STEP_COUNT:
                origin = Path(scratch_directory, f"{step}.safetensors")
                evidence.replay_error = _replay_log(
                    log_directory, origin, step, "--full-state", *origin_options
                )
                origin_step, origin_options = step, ["--from-snapshot", str(origin)]
            evidence.replay_error = evidence.replay_error or _replay_log(
                log_directory, output, step, *origin_options
            )
            if evidence.replay_error is not None:
                return
            for export in exports:
                if export.step == step:
                    path = directory / export.path
                    is_equal = path.is_file() and filecmp.cmp(path, output, shallow=False)
                    evidence.is_snapshot_equal[export.path] = is_equal


def _replay_log(log_directory: Path, output: Path, step: int, *options: str) -> str | None:
    """Run the public command, and return its error message if it fails."""
    arguments = ["replay", str(log_directory), "--output", str(output), "--until-step", str(step), *options]
    result = subprocess.run(
        [sys.executable, "-m", "livestage", *arguments],
        stdin=subprocess.DEVNULL,
        capture_output=True,
        text=True,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
        preexec_fn=partial(exit_with_parent, os.getpid()),
    )
    return (
        None if result.returncode == 0 else f"exit code {result.returncode}: {result.stderr.strip()[-2000:]}"
    )
