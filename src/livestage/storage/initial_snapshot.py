"""Checks a copy of a job's `initial_snapshot` against the manifest, without the model."""

from pathlib import Path

from msgspec import UNSET

from livestage.protocol.errors import CorruptDataError
from livestage.protocol.job import JobManifest
from livestage.storage.snapshots import SnapshotReader


def has_initial_snapshot_digest(manifest: JobManifest) -> bool:
    """Without one, only a comparison with another copy shows damage to a weights-only file."""
    return bool(manifest.initial_snapshot_checksum or manifest.initial_snapshot_digests)


def check_initial_snapshot(path: Path, manifest: JobManifest) -> bytes:
    """Return the checksum of `path`. Raise if `manifest` shows that it is not the job's initial snapshot."""
    try:
        with SnapshotReader(path) as reader:
            checksum = reader.compute_checksum()
            if manifest.initial_snapshot_checksum is not UNSET:
                is_expected = checksum == manifest.initial_snapshot_checksum
            elif reader.is_full_state or manifest.initial_snapshot_digests:
                is_expected = manifest.is_initial_snapshot(reader.get_state_digests())
                for stage in range(reader.stage_count):
                    reader.check_image(stage)
            else:
                is_expected = True
    except OSError as error:
        raise CorruptDataError(f"snapshot {str(path)!r} cannot be read: {error}") from error
    if not is_expected:
        raise CorruptDataError(
            f"snapshot {str(path)!r} differs from the initial_snapshot of job {manifest.job_id}"
        )
    return checksum
