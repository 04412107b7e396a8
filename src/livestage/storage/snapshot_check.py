"""Checks that a snapshot can stand in for the log up to its step."""

from pathlib import Path
from typing import NamedTuple

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import CommitRecord
from livestage.storage.snapshots import SnapshotReader


class SnapshotSummary(NamedTuple):
    step: int
    state_digests: list[bytes]

    def matches_record(self, record: CommitRecord) -> bool:
        return self == (record.step, [result.state_digest for result in record.results])


def read_snapshot_step(path: Path) -> int:
    """Return the step of a full-state snapshot."""
    with SnapshotReader(path) as reader:
        return _get_full_state_step(reader)


def verify_snapshot(path: Path) -> SnapshotSummary:
    """Raise unless the tensors in `path` match the digests in it."""
    with SnapshotReader(path) as reader:
        summary = SnapshotSummary(_get_full_state_step(reader), reader.get_state_digests())
        for stage in range(reader.stage_count):
            reader.check_image(stage)
        reader.check_aliases()
    return summary


def check_snapshot(path: Path, record: CommitRecord) -> None:
    """Raise unless the tensors in `path` have the digests of `record`."""
    summary = verify_snapshot(path)
    if not summary.matches_record(record):
        raise InvalidInputError(
            f"snapshot {str(path)!r} of step {summary.step} does not have the state digests of this job's "
            f"commit record of step {record.step}"
        )


def _get_full_state_step(reader: SnapshotReader) -> int:
    if not reader.is_full_state or reader.step is None:
        raise InvalidInputError(
            f"snapshot {str(reader.path)!r} has no optimizer state: use `livestage export --full-state`"
        )
    return reader.step
