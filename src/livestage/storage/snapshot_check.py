"""Checks that a snapshot can stand in for the log up to its step."""

from pathlib import Path

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import CommitRecord
from livestage.storage.snapshots import SnapshotReader


def read_snapshot_step(path: Path) -> int:
    """Return the step of a full-state snapshot."""
    with SnapshotReader(path) as reader:
        if not reader.is_full_state or reader.step is None:
            raise InvalidInputError(
                f"snapshot {str(path)!r} has no optimizer state: use `livestage export --full-state`"
            )
        return reader.step


def check_snapshot(path: Path, record: CommitRecord) -> None:
    """Raise unless the tensors in `path` have the digests of `record`. One stage is in memory at a time."""
    step = read_snapshot_step(path)
    with SnapshotReader(path) as reader:
        if step != record.step or reader.get_state_digests() != [r.state_digest for r in record.results]:
            raise InvalidInputError(
                f"snapshot {str(path)!r} of step {step} does not have the state digests of this job's commit "
                f"record of step {record.step}"
            )
        for stage in range(reader.stage_count):
            reader.read_image(stage)
