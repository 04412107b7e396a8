"""The choice of the version from which a replay starts."""

import contextlib
from dataclasses import dataclass
from pathlib import Path

from livestage.compute.manifest import load_initial_state, relocate_initial_snapshot
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import Revision
from livestage.protocol.revisions import apply_revision
from livestage.protocol.state import StageExecutor
from livestage.replay.verification import ReplayMismatchError
from livestage.storage.log import BASE_SNAPSHOT_FILE, LogReader
from livestage.storage.snapshot_check import verify_snapshot
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE, SnapshotReader


@dataclass(frozen=True)
class Origin:
    step: int
    snapshot: Path | None
    """For step 0, the job's initial snapshot, if it has one. Otherwise a full-state snapshot."""

    def load_state(self, executor: StageExecutor, manifest: JobManifest, stage: int) -> None:
        """For step 0, `executor` must have the manifest of `get_manifest`."""
        if self.step == 0 or self.snapshot is None:
            load_initial_state(executor, manifest, stage)
            executor.load(executor.capture())  # As workers do. Without `compute_version`, it changes objects.
        else:
            with SnapshotReader(self.snapshot) as reader:
                executor.load(reader.read_image(stage))

    def get_revision(self, log: LogReader, last_step: int) -> Revision | None:
        """Return the revision of the first executor. A snapshot needs only the code of the following step."""
        return log.read_record(min(self.step + 1, last_step)).spec.full_plan.revision if self.step else None

    def count_stages(self, log: LogReader) -> int:
        return len(log.read_record(self.step).results if self.step else log.manifest.stages)

    def get_manifest(self, log: LogReader, last_step: int) -> JobManifest:
        manifest = apply_revision(log.manifest, self.get_revision(log, last_step))
        return relocate_initial_snapshot(manifest, None if self.step else self.snapshot)


def choose_origin(log: LogReader, log_directory: Path, from_snapshot: Path | None, last_step: int) -> Origin:
    """Return `from_snapshot`'s version, else the base snapshot's, or step 0 for a `last_step` before that."""
    if from_snapshot is not None:
        return _identify_snapshot(log, from_snapshot)
    base_path = log_directory / BASE_SNAPSHOT_FILE
    initial_snapshot = log.manifest.config.initial_snapshot
    if log.first_step == 1:
        with contextlib.suppress(LivestageError, OSError):  # This log also replays without a base snapshot.
            if log.has_base_snapshot and (base := _identify_snapshot(log, base_path)).step <= last_step:
                verify_snapshot(base_path)
                return base
        if initial_snapshot is None:
            return Origin(0, None)
        for path in (log_directory / INITIAL_SNAPSHOT_FILE, Path(initial_snapshot)):
            if path.is_file():
                return Origin(0, path)
    if log.has_base_snapshot:
        return _identify_snapshot(log, base_path)
    missing = BASE_SNAPSHOT_FILE if log.first_step > 1 else f"{INITIAL_SNAPSHOT_FILE} ({initial_snapshot!r})"
    raise InvalidInputError(
        f"the log starts at step {log.first_step} and lacks {missing}; pass a snapshot with --from-snapshot"
    )


def _identify_snapshot(log: LogReader, path: Path) -> Origin:
    with SnapshotReader(path) as reader:
        step, digests = reader.step, reader.get_state_digests()
    manifest = log.manifest
    # The initial snapshot of a successor job has the step number of the previous job.
    if log.first_step == 1 and manifest.can_start_from(digests):
        return Origin(0, path)
    stage_count = len(log.read_record(step).results if step and digests else manifest.stages)
    if step is None or len(digests) != stage_count:
        raise InvalidInputError(
            f"snapshot {str(path)!r} has optimizer state for {len(digests)} stages, "
            f"but replay needs a full-state export of the job's {stage_count} stages"
        )
    for stage, (digest, result) in enumerate(zip(digests, log.read_record(step).results, strict=True)):
        if digest != result.state_digest:
            name = f"the state digest of snapshot {str(path)!r}"
            raise ReplayMismatchError(step, stage, name, digest.hex(), result.state_digest.hex())
    return Origin(step, path)
