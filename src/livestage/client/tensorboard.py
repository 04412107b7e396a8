"""Copies a job's training loss and validation results to TensorBoard event files."""

import itertools
import re
from pathlib import Path

import msgspec

from livestage.client.api_client import ApiClient
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.validation import LOSS_NAME, ValidationResult


class _Position(msgspec.Struct):
    """The last step and the last validation result that the directory has."""

    step: int = 0
    validation: ValidationResult | None = None


def get_run_directory(client: ApiClient, log_directory: Path) -> Path:
    manifest = client.get_manifest()
    return log_directory / re.sub(r"[^A-Za-z0-9_-]", "_", f"{manifest.config.name}-{manifest.job_id[:8]}")


class EventFileWriter:
    """Continues after what earlier writers have written to `run_directory`."""

    def __init__(self, client: ApiClient, run_directory: Path) -> None:
        try:
            from tensorboard.summary import Writer
        except ImportError as error:
            raise LivestageError(f"{error}: run `pip install tensorboard`") from error
        self._client = client
        self._position_path = run_directory / "position.json"
        try:
            self._position = msgspec.json.decode(self._position_path.read_bytes(), type=_Position)
        except FileNotFoundError:
            self._position = _Position()
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{self._position_path}: {error}; use another directory") from error
        self._writer = Writer(str(run_directory))

    def write_new_points(self) -> None:
        client, position = self._client, self._position
        results = itertools.takewhile(lambda item: item != position.validation, client.iterate_validations())
        for result in reversed(list(results)):
            for name, value in {LOSS_NAME: result.loss, **result.metrics}.items():
                self._write_point(f"validation/{result.name}/{name}", value, result.step, result.unix_time)
            position.validation = result
        log = client.get_log_info()
        while (first_step := max(position.step + 1, log.first_step)) <= log.head:
            for commit in client.get_commits(first_step):
                self._write_point(f"train/{LOSS_NAME}", commit.loss, commit.step, commit.committed_unix_s)
                position.step = commit.step
        self._save_position()

    def close(self) -> None:
        self._save_position()
        self._writer.close()

    def _write_point(self, tag: str, value: float | None, step: int, unix_time: float) -> None:
        if value is not None:
            self._writer.add_scalar(tag, value, step, wall_time=unix_time)

    def _save_position(self) -> None:
        self._writer.flush()
        temporary_path = self._position_path.with_suffix(".partial")
        temporary_path.write_bytes(msgspec.json.encode(self._position))
        temporary_path.replace(self._position_path)
