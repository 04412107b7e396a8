"""The process that exports a coordinator's automatic snapshot. It dies with that coordinator."""

import contextlib
import os
import sys
from pathlib import Path
from typing import Any

import msgspec

from livestage.client.export import download_snapshot
from livestage.executor.lifetime import exit_with_parent
from livestage.protocol.errors import LivestageError
from livestage.protocol.snapshots import DigestsQuery, ExportResult, ExportSources, ExportTask, SourcesQuery

NICENESS = 10


def _send_line(value: object) -> None:
    os.write(sys.stdout.fileno(), msgspec.json.encode(value) + b"\n")


def _receive_line(value_type: Any) -> Any:
    if not (line := sys.stdin.buffer.readline()).endswith(b"\n"):
        raise BrokenPipeError("the coordinator has exited")
    return msgspec.json.decode(line, type=value_type)


class _ParentCluster:
    def get_sources(self, timeout_s: float | None) -> ExportSources:
        _send_line(SourcesQuery())
        sources: ExportSources = _receive_line(ExportSources)
        return sources

    def get_state_digests(self, step: int) -> list[bytes] | None:
        _send_line(DigestsQuery(step))
        digests: list[bytes] | None = _receive_line(list[bytes] | None)
        return digests


def run_export_process() -> None:
    exit_with_parent(os.getppid())
    os.nice(NICENESS)
    with contextlib.suppress(BrokenPipeError):
        task: ExportTask = _receive_line(ExportTask)
        try:
            step = download_snapshot(_ParentCluster(), task.tls, task.manifest, Path(task.output), True)
        except LivestageError as error:
            _send_line(ExportResult(error=str(error)))
        else:
            _send_line(ExportResult(step))


if __name__ == "__main__":
    run_export_process()
