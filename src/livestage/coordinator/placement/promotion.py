"""Promotion of learners and demotion of holders. See journal/one-watermark.md.

Any one holder per stage can reach the head because of one invariant: *every holder has a checkpoint at or
below the retention floor, and is durable at or above it.* Together, the survivors can therefore run every
later step again. A worker that stops being a holder keeps bounding the floor until its exit is confirmed.
"""

import math
from dataclasses import dataclass

from livestage.coordinator.placement.retirement import extends_quorum
from livestage.coordinator.placement.roster import Roster, Server, StageServers, count_hosts
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS

LINK_CLASS_RATIO = 3.0
"""Links whose rates differ by less than about this factor do not change the replica order."""


@dataclass(frozen=True)
class VersionLimits:
    recent_version: int
    """A learner at this version is near the head."""
    demotion_version: int
    """A holder before this version lags too far."""
    blocking_version: int
    """A holder before this version has blocked a floor that a learner waits for, for too long."""
    running_s: float = 0.0
    """For how long the step after the head has run."""


def is_ready(learner: Server, stage: StageServers, roster: Roster, limits: VersionLimits) -> bool:
    if not learner.is_verified or learner.is_refused or learner.version < limits.blocking_version:
        return False
    if not learner.base_version <= roster.retention_floor <= learner.version:
        return False
    # Without a live holder, only the head itself shows that the stage is not lost.
    if learner.version < (limits.recent_version if stage.get_live_holders() else roster.head):
        return False
    is_needed = learner.member.drain is None or extends_quorum(learner, roster)
    is_replacement = is_needed and learner.has_reached_neighbors
    is_replacement &= not (learner.is_starved or _should_copy_again(learner, roster, limits))
    return learner.is_live and (is_replacement or stage.is_short_of_holders())


def promote_learners(roster: Roster, limits: VersionLimits) -> None:
    for stage in roster.stages:
        for learner in list(stage.learners):
            if is_ready(learner, stage, roster, limits):
                _promote_learner(roster, stage, learner)


def demote_holders(roster: Roster, limits: VersionLimits) -> None:
    is_halted = roster.is_halted()
    for stage in roster.stages:
        for holder in list(stage.holders):
            if (event := _find_demotion_cause(holder, stage, roster, limits, is_halted)) is not None:
                roster.demote_holder(holder, event)


def confirm_exits(roster: Roster) -> None:
    """A member that reports after a holder's exit was stored had not crashed before that exit."""
    for stage in roster.stages:
        for server in stage.learners + stage.former_members:
            member = server.member
            if member.has_unconfirmed_exit and any(
                other.membership_version >= member.migration_version and other.version >= member.exit_head
                for other in _list_successors(stage, roster.head)
            ):
                roster.update_member(server, None, exit_head=NO_VERSION)


def _should_copy_again(learner: Server, roster: Roster, limits: VersionLimits) -> bool:
    """A holder that starts a long step late stays as late. A fast copy after the next commit avoids that."""
    max_lag_s = TIMEOUTS.demotion_s
    is_late = learner.version < roster.head or limits.running_s > max_lag_s
    has_time = roster.unix_time - learner.member.migration_time < 2 * roster.step_time_s
    is_copy_faster = roster.copy_s < max_lag_s < roster.step_time_s / OVERDUE_STEP_FACTOR
    return is_late and has_time and is_copy_faster and not roster.is_step_blocked


def _list_successors(stage: StageServers, head: int) -> list[Server]:
    """Return the live members from which the stage can continue."""
    learners = [s for s in stage.learners if s.is_live and s.is_verified and s.version == head]
    return stage.get_live_holders() + learners


def _find_demotion_cause(
    holder: Server, stage: StageServers, roster: Roster, limits: VersionLimits, is_halted: bool
) -> str | None:
    if holder.has_lost_state:
        return "holder_demoted_without_state"
    is_silent = not holder.is_live and holder.silent_s >= TIMEOUTS.demotion_s and not is_halted
    if (is_silent or holder.version < limits.blocking_version) and (
        not roster.has_state_to_keep(stage)
        or any(other is not holder for other in _list_successors(stage, roster.head))
    ):
        return "holder_demoted_for_silence" if is_silent else "holder_demoted_for_promotion"
    is_lagging = holder.is_live and holder.version < limits.demotion_version and not is_halted
    if is_lagging and count_hosts(s for s in stage.get_live_holders() if s is not holder) >= QUORUM_SIZE:
        return "holder_demoted_for_lag"
    is_stuck = roster.is_step_blocked and not holder.is_effective and holder.version < limits.recent_version
    if is_stuck and any(other.version == roster.head for other in stage.get_live_holders()):
        return "holder_demoted_for_lag"  # Only a learner can replace its state by a copy.
    return None


def _promote_learner(roster: Roster, stage: StageServers, learner: Server) -> None:
    # Last, so that the other holders keep their pipeline replicas while this one reaches the head.
    last_index = max((holder.member.replica_index for holder in stage.holders), default=-1)
    roster.update_member(
        learner,
        "learner_promoted",
        role=Role.HOLDER,
        promotion_version=learner.version,
        replica_index=last_index + 1,
        exit_head=NO_VERSION,
    )
    learner.is_stalled = learner.is_slow = False
    if not roster.is_sharded:
        _order_replicas(roster, stage)


def _order_replicas(roster: Roster, stage: StageServers) -> None:
    """Give faster links the lower replica indexes. Holders whose link is unmeasured keep theirs."""
    measured = sorted((s for s in stage.holders if s.member.link_mbps), key=lambda s: s.member.replica_index)
    indexes = [server.member.replica_index for server in measured]
    measured.sort(key=lambda s: -round(math.log(s.member.link_mbps or 1.0, LINK_CLASS_RATIO)))
    for server, index in zip(measured, indexes, strict=True):
        if server.member.replica_index != index:
            roster.update_member(server, None, replica_index=index)
