"""Copies a job's training loss and validation results to TensorBoard event files."""

import bisect
import contextlib
import itertools
import os
import re
from pathlib import Path

import msgspec

from livestage.client.api_client import ApiClient
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.validation import LOSS_NAME, ValidationResult
from livestage.storage.files import LocalFileSystem, write_file_atomically

_POSITION_FILE = "position.json"


class _Position(msgspec.Struct):
    """The last step and the last validation result that the directory has."""

    step: int = 0
    committed_unix_s: float | None = None
    """Of `step`. Earlier releases stored none."""
    validation: ValidationResult | None = None
    event_file: str | None = None
    event_file_bytes: int = 0
    """What the last writer wrote beyond this size is not counted above, so the next one removes it."""


def get_run_directory(client: ApiClient, log_directory: Path) -> Path:
    manifest = client.get_manifest()
    return log_directory / re.sub(r"[^A-Za-z0-9_-]", "_", f"{manifest.config.name}-{manifest.job_id[:8]}")


class EventFileWriter:
    """Continues after what earlier writers have written to `run_directory`."""

    def __init__(self, client: ApiClient, run_directory: Path) -> None:
        self._client, self._run_directory = client, run_directory
        self._resources = contextlib.ExitStack()
        self._has_write_failed = False
        self._open_event_file()

    def write_new_points(self) -> None:
        # After one failed write, TensorBoard's writer raises that error in every call.
        if self._has_write_failed:
            with contextlib.suppress(OSError):
                self.close()
            self._open_event_file()
        try:
            self._append_new_points()
        except OSError:
            self._has_write_failed = True
            raise

    def close(self) -> None:
        self._resources.close()

    def _open_event_file(self) -> None:
        try:
            from tensorboard.summary import Writer
        except ImportError as error:
            raise LivestageError(f"{error}: run `pip install tensorboard`") from error
        run_directory, position_path = self._run_directory, self._run_directory / _POSITION_FILE
        try:
            self._position = msgspec.json.decode(position_path.read_bytes(), type=_Position)
        except FileNotFoundError:
            self._position = _Position()
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"{position_path}: {error}; use another directory") from error
        self._remove_uncounted_points()
        earlier_paths = set(run_directory.glob("events*"))
        self._writer = self._resources.enter_context(contextlib.closing(Writer(str(run_directory))))
        self._writer.flush()
        (self._event_path,) = set(run_directory.glob("events*")) - earlier_paths
        self._save_position()
        self._has_write_failed = False

    def _append_new_points(self) -> None:
        client, position = self._client, self._position
        results = itertools.takewhile(lambda item: item != position.validation, client.iterate_validations())
        for result in reversed(list(results)):
            for name, value in {LOSS_NAME: result.loss, **result.metrics}.items():
                self._write_point(f"validation/{result.name}/{name}", value, result.step, result.unix_time)
            position.validation = result
        log = client.get_log_info()
        written_steps = range(log.first_step, min(position.step, log.head) + 1)
        if written_steps and self._is_step_replaced(written_steps[-1]):
            position.step = (
                log.first_step + bisect.bisect(written_steps, False, key=self._is_step_replaced) - 1
            )
        while (first_step := max(position.step + 1, log.first_step)) <= log.head:
            for commit in client.get_commits(first_step):
                self._write_point(f"train/{LOSS_NAME}", commit.loss, commit.step, commit.committed_unix_s)
                position.step, position.committed_unix_s = commit.step, commit.committed_unix_s
        self._save_position()

    def _is_step_replaced(self, step: int) -> bool:
        """A restored job commits the steps after its backup again."""
        written_unix_s = self._position.committed_unix_s
        return (
            written_unix_s is not None and self._client.get_commits(step)[0].committed_unix_s > written_unix_s
        )

    def _remove_uncounted_points(self) -> None:
        name, byte_count = self._position.event_file, self._position.event_file_bytes
        for path in self._run_directory.glob("events*"):
            if path.name == name and path.stat().st_size > byte_count:
                os.truncate(path, byte_count)
            elif not path.stat().st_size:  # Each attempt on a full disk leaves one.
                path.unlink()

    def _write_point(self, tag: str, value: float | None, step: int, unix_time: float) -> None:
        if value is not None:
            self._writer.add_scalar(tag, value, step, wall_time=unix_time)

    def _save_position(self) -> None:
        self._writer.flush()
        position, file_system = self._position, LocalFileSystem(self._run_directory)
        position.event_file, position.event_file_bytes = (
            self._event_path.name,
            self._event_path.stat().st_size,
        )
        file_system.sync_file(position.event_file)
        write_file_atomically(file_system, _POSITION_FILE, [msgspec.json.encode(position)])
