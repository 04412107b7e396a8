"""When a snapshot is due, which coordinator takes it, and which ones stay.

Every coordinator applies these functions to the statuses in the heartbeats. If two disagree for a moment,
the result is a second snapshot, or a later one. See journal/automatic-snapshots.md.
"""

from collections.abc import Sequence

from livestage.protocol.job import JobManifest
from livestage.protocol.snapshots import find_discarding_rollback
from livestage.protocol.status import CoordinatorStatus

Rollbacks = Sequence[tuple[int, int]]

REPLICA_COUNT = 2
"""The coordinators that have a recent snapshot."""
KEEP_COUNT = 3
MIN_INTERVAL_STEPS = 256
MIN_INTERVAL_S = 10.0
WRITE_BYTES_PER_S = 3e6
"""The average that snapshots write to one disk. One of 24 GB is taken every 2.2 hours."""


def compute_interval(manifest: JobManifest) -> tuple[int, float]:
    """Return the steps and the seconds that must both have passed since a snapshot."""
    if manifest.config.snapshot_interval_steps:
        return manifest.config.snapshot_interval_steps, 0.0
    return MIN_INTERVAL_STEPS, max(MIN_INTERVAL_S, manifest.state_bytes / WRITE_BYTES_PER_S)


def find_replicated_step(coordinators: Sequence[CoordinatorStatus], rollbacks: Rollbacks) -> int:
    """Return the step from which a recovery would replay after the loss of any one live coordinator."""
    steps = sorted(status.find_newest_snapshot(rollbacks) for status in coordinators if status.is_live)
    return steps[-REPLICA_COUNT:][0]


def choose_exporter(
    coordinators: Sequence[CoordinatorStatus], leader: str, rollbacks: Rollbacks
) -> str | None:
    """Return who takes the next snapshot. The leader's disk and link are used only without enough others."""
    capable = [status for status in coordinators if status.is_live and status.storage.can_take_snapshot]
    capable = [status for status in capable if _is_following_commits(status, leader)] or capable
    followers = {status.name: status for status in capable if status.name != leader}
    # A follower that hears too few others waits for the leader, so the leader must count as each one does.
    heard_counts = (len(followers.keys() - status.unreachable_coordinators) for status in followers.values())
    if min(heard_counts, default=0) >= REPLICA_COUNT:
        capable = list(followers.values())
    oldest = min(
        capable, key=lambda status: (status.find_newest_snapshot(rollbacks), status.name), default=None
    )
    return None if oldest is None else oldest.name


def _is_following_commits(status: CoordinatorStatus, leader: str) -> bool:
    """Otherwise its export may never become due, or never end, and neither is reported as a failure."""
    return status.is_writable and not status.is_refilling and leader not in status.unreachable_coordinators


def find_next_base(
    steps: Sequence[int], stored_base_step: int, retention_steps: int | None, rollbacks: Rollbacks
) -> int | None:
    """Return the snapshot that becomes the log's base once `retention_steps` have followed it.

    `stored_base_step` is the newest of any coordinator, so that their trims do not follow each other closely.
    """
    if retention_steps is None:
        return None
    if stored_base_step in steps:
        return stored_base_step
    usable = (step for step in steps if find_discarding_rollback(step, rollbacks) is None)
    return min((step for step in usable if step >= stored_base_step + retention_steps), default=None)


def rank_retained_steps(
    steps: Sequence[int], base_step: int, next_base: int | None, rollbacks: Rollbacks, revision_step: int = 0
) -> list[int]:
    """Return the snapshots to keep. A disk without space loses the last one first."""
    ranked = sorted(
        (step for step in steps if step > base_step),
        key=lambda step: (find_discarding_rollback(step, rollbacks) is not None, -step),
    )[:KEEP_COUNT]
    if base_step < revision_step:
        # From these, a rollback replays the current revision's steps without earlier code.
        revised = sorted(step for step in steps if step >= revision_step)
        usable = [step for step in revised if find_discarding_rollback(step, rollbacks) is None]
        ranked = list(dict.fromkeys([*ranked, *usable[:1], *revised[:1]]))
    if next_base is None or next_base <= base_step:
        return ranked
    return list(dict.fromkeys([*ranked[:1], next_base, *ranked]))
