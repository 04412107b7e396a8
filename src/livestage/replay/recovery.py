"""Rebuilds stages that have no copy left from the log, and seeds a job that starts from a snapshot."""

import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from livestage.client import Client
from livestage.client.offer import DEFAULT_PROGRESS_TIMEOUT_S, count_current_holders, offer_states
from livestage.client.replay_inputs import download_replay_inputs
from livestage.compute.manifest import create_initial_image, find_refusal
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus, HaltReason
from livestage.replay.runner import ReplayResult, replay_states

MAX_SEED_BYTES_IN_MEMORY = 8 << 30

ProgressCallback = Callable[[str, int, int], None]
"""Receives the name of a phase, the units of work that it has finished, and their total."""


@dataclass(frozen=True)
class RecoveryResult:
    step: int
    stages: tuple[int, ...]
    """The stages that were rebuilt. Empty if every stage has a live holder."""


def _ignore_progress(phase: str, completed: int, total: int) -> None:
    pass


def recover_stages(
    client: Client,
    from_snapshot: Path | None = None,
    *,
    work_directory: Path | None = None,
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: ProgressCallback = _ignore_progress,
) -> RecoveryResult:
    """Give every stage without a live holder two holders at the head. No committed step is lost.

    The snapshot and the log after it are copied into a temporary directory under `work_directory`. The
    cluster changes only after the replay matches.
    """
    status = client.get_status()
    is_stage_lost = status.halt is not None and status.halt.reason is HaltReason.STAGE_LOST
    if not is_stage_lost and all(stage.holders for stage in status.stages):
        return RecoveryResult(status.head, ())
    if status.head == 0:
        return seed_initial_state(client, from_snapshot, timeout_s=timeout_s, on_progress=on_progress)
    result = rebuild_states(client, None, from_snapshot, work_directory, on_progress)
    status = client.get_status()
    stages = _find_lost_stages(status)
    if stages and status.head != result.step:
        raise LivestageError(
            f"the head is {status.head}, but the replay ended at {result.step}; run it again"
        )
    images = {stage: result.images[stage] for stage in stages}
    offer_states(client, result.step, images, timeout_s, partial(on_progress, "Seeding stages"))
    return RecoveryResult(status.head, stages)


def rebuild_states(
    client: Client,
    step: int | None,
    from_snapshot: Path | None,
    work_directory: Path | None,
    on_progress: ProgressCallback,
) -> ReplayResult:
    """Replay up to `step`, or to the head, from `from_snapshot` or else from the newest usable snapshot."""
    with tempfile.TemporaryDirectory(prefix="livestage-recover-", dir=work_directory) as directory:
        snapshot = download_replay_inputs(client, Path(directory), step, from_snapshot, on_progress)
        return replay_states(Path(directory), step, snapshot, on_progress=partial(on_progress, "Replaying"))


def seed_initial_state(
    client: Client,
    snapshot: Path | None = None,
    *,
    timeout_s: float = DEFAULT_PROGRESS_TIMEOUT_S,
    on_progress: ProgressCallback = _ignore_progress,
) -> RecoveryResult:
    """Give every stage two holders at version 0, unless a step is committed.

    Workers cannot read a job's `initial_snapshot`, so such a job waits for this call. `snapshot` is that
    file's path on this host, if it differs from the path in the manifest.
    """
    manifest, status = client.get_manifest(), client.get_status()
    if status.head > 0:
        return RecoveryResult(status.head, ())
    if (refusal := find_refusal(manifest)) is not None:
        raise InvalidInputError(f"this installation cannot build the job's initial state: {refusal}")
    stages = _find_lost_stages(status)
    images: dict[int, StateImage] = {}
    for index, stage in enumerate(stages):
        images[stage] = create_initial_image(manifest, stage, snapshot)
        if (
            stage == stages[-1]
            or sum(len(image.data) for image in images.values()) >= MAX_SEED_BYTES_IN_MEMORY
        ):
            offer_states(client, 0, images, timeout_s)
            on_progress("Seeding stages", index + 1, len(stages))
            images = {}
    return RecoveryResult(0, stages)


def _find_lost_stages(status: ClusterStatus) -> tuple[int, ...]:
    """A stage whose holders all lag counts too, since a rebuilt neighbor has no outputs of past steps."""
    return tuple(stage for stage, count in enumerate(count_current_holders(status)) if count == 0)
