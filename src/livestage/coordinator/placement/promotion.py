"""Promotion of learners and demotion of holders. These rules let any one holder reach the head."""

import math
from dataclasses import dataclass

from livestage.coordinator.placement.roster import Roster, Server, StageServers
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import Role

DEMOTION_TIMEOUT_S = 3.0
"""How long a holder may be silent, or more than `max_lag_steps` behind."""
BLOCKING_TIMEOUT_S = 1.0
"""How long a holder may be behind the head while it blocks a promotion."""
MIN_DEMOTION_LAG_STEPS = 2
"""A learner is promoted one step behind the head, and the next commit must not demote it again."""
PROMOTION_LAG_S = 0.25
LINK_CLASS_RATIO = 3.0
"""Links whose rates differ by less than about this factor do not change the replica order."""


@dataclass(frozen=True)
class VersionLimits:
    retention_floor: int
    promotion_version: int
    """A learner at this version is near the head."""
    demotion_version: int
    """A holder before this version is demoted."""
    blocking_version: int
    """A holder before this version is demoted if it blocks a promotion."""


def is_ready(learner: Server, stage: StageServers, head: int, limits: VersionLimits) -> bool:
    """Return whether the learner's own state allows its promotion."""
    if not learner.is_verified:
        return False
    if learner.version < learner.base_version:
        return False
    if learner.version < limits.retention_floor or (learner.is_copying and learner.version < head):
        return False
    # Without a live holder, only the head itself shows that the stage is not lost.
    if learner.version < (limits.promotion_version if stage.get_live_holders() else head):
        return False
    return learner.is_live and (learner.member.drain is None or stage.is_short_of_holders())


def can_get_inputs(learner: Server, adjacent_holder: Server) -> bool:
    """Return whether the holder can recompute every output that the learner still needs."""
    return learner.version >= adjacent_holder.member.base_version


def can_supply_inputs(learner: Server, adjacent_holder: Server) -> bool:
    """Return whether the learner can recompute every output that the holder still needs."""
    return learner.base_version <= adjacent_holder.version


def can_demote(holder: Server, roster: Roster) -> bool:
    """Return whether the holder's stage keeps enough other copies that can reach the head."""
    if holder.member.stage is None:
        return False
    stage = roster.stages[holder.member.stage]
    other_count = sum(other is not holder for other in stage.get_live_holders())
    if holder.is_live:
        return other_count >= REQUIRED_VOTE_COUNT
    has_head_copy = any(s.is_live and s.is_verified and s.version == roster.head for s in stage.learners)
    return other_count > 0 or has_head_copy or roster.head == 0


def promote_learners(roster: Roster, limits: VersionLimits) -> None:
    for index, stage in enumerate(roster.stages):
        for learner in list(stage.learners):
            if not is_ready(learner, stage, roster.head, limits):
                continue
            if not all(can_get_inputs(learner, holder) for holder in roster.get_adjacent_holders(index)):
                continue
            for holder in roster.get_adjacent_holders(index):
                is_behind = not holder.is_live or holder.version < limits.blocking_version
                if not can_supply_inputs(learner, holder) and is_behind and can_demote(holder, roster):
                    roster.demote_holder(holder, "holder_demoted_for_promotion")
            if all(can_supply_inputs(learner, holder) for holder in roster.get_adjacent_holders(index)):
                _promote_learner(roster, stage, learner)


def demote_holders(roster: Roster, limits: VersionLimits) -> None:
    is_halted = roster.is_halted()
    for stage in roster.stages:
        for holder in list(stage.holders):
            if holder.has_lost_state:
                roster.demote_holder(holder, "holder_demoted_without_state")
            elif is_halted:
                continue
            elif not holder.is_live:
                if holder.silent_s >= DEMOTION_TIMEOUT_S and can_demote(holder, roster):
                    roster.demote_holder(holder, "holder_demoted_for_silence")
            elif holder.version < limits.demotion_version and can_demote(holder, roster):
                roster.demote_holder(holder, "holder_demoted_for_lag")


def _promote_learner(roster: Roster, stage: StageServers, learner: Server) -> None:
    # Last, so that the other holders keep their pipeline replicas while this one reaches the head.
    last_index = max((holder.member.replica_index for holder in stage.holders), default=-1)
    roster.update_member(
        learner,
        "learner_promoted",
        role=Role.HOLDER,
        base_version=max(0, learner.base_version),
        replica_index=last_index + 1,
    )
    learner.is_stalled = False
    _order_replicas(roster, stage)


def _order_replicas(roster: Roster, stage: StageServers) -> None:
    """Give faster links the lower replica indexes. Holders whose link is unmeasured keep theirs."""
    measured = sorted((s for s in stage.holders if s.member.link_mbps), key=lambda s: s.member.replica_index)
    indexes = [server.member.replica_index for server in measured]
    measured.sort(key=lambda s: -round(math.log(s.member.link_mbps or 1.0, LINK_CLASS_RATIO)))
    for server, index in zip(measured, indexes, strict=True):
        if server.member.replica_index != index:
            roster.update_member(server, None, replica_index=index)
