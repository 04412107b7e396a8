"""Releases draining servers, and returns surplus members to the spares."""

from collections import Counter
from collections.abc import Callable

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.roster import Roster, Server, StageServers
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import NO_VERSION, Role

SAFE_HOLDER_COUNT = 3
DEADLINE_MARGIN_S = 5.0
"""A leaver that commits do not need is released this long before its deadline."""
REPLACED_LEARNER_TIMEOUT_S = 60.0
OFFLINE_LEARNER_TIMEOUT_S = 600.0
EMPTY_LEARNER_TIMEOUT_S = 3.0
ABSENT_SPARE_TIMEOUT_S = 7 * 86400.0


def can_release(server: Server, roster: Roster) -> bool:
    member = server.member
    if member.stage is None or roster.head == 0:
        return True
    if roster.is_needed_by_neighbor(member.stage):
        return False
    stage = roster.stages[member.stage]
    if member.role is Role.LEARNER:
        if not stage.get_live_holders():
            return False
        return not stage.is_short_of_holders() or server.version == NO_VERSION or not server.is_live
    current_count = sum(holder.version >= roster.head - 1 for holder in stage.get_staying_holders())
    is_needed = current_count < SAFE_HOLDER_COUNT and _is_needed_as_third_holder(server, stage, roster)
    return roster.can_retire(server) and not is_needed


def can_stay(leaver: Server, roster: Roster) -> bool:
    """Return whether the leaver may be kept although commits do not need it."""
    deadline_unix_s = leaver.member.drain_deadline_unix_s
    return (
        leaver.is_live
        and leaver.member.drain is not DrainKind.QUARANTINE
        and (deadline_unix_s is None or deadline_unix_s - roster.unix_s > DEADLINE_MARGIN_S)
    )


def _is_needed_as_third_holder(server: Server, stage: StageServers, roster: Roster) -> bool:
    """With two holders left, one link drop would stop commits, so a leaver waits for its replacement."""
    return (
        roster.holders_per_stage > SAFE_HOLDER_COUNT
        and len(stage.get_live_holders()) <= SAFE_HOLDER_COUNT
        and any(learner.is_staying for learner in stage.learners)
        and can_stay(server, roster)
    )


def release_servers(roster: Roster, should_defer: Callable[[Server], bool] = lambda _: False) -> None:
    leavers = [s for s in roster.servers.values() if s.member.drain and s.member.role is not Role.RELEASED]
    for server in sorted(leavers, key=lambda s: (s.is_live, s.member.drain_deadline_unix_s or 0.0)):
        if can_release(server, roster) and not should_defer(server):
            _transfer_replica_index(server, roster)
            member = server.member
            is_restart = member.drain is DrainKind.SIGNAL and member.role is Role.HOLDER
            roster.update_member(
                server,
                "worker_released",
                role=Role.RELEASED,
                stage=member.stage if is_restart else None,
                last_version=server.version if is_restart else NO_VERSION,
                epoch=roster.version,
                failure_count=member.failure_count + 1,
            )


def _transfer_replica_index(leaver: Server, roster: Roster) -> None:
    """Move the third holder to a leaver's replica 0, so that replica 1 keeps its holder and its streams."""
    if leaver.member.stage is not None:
        holders = sorted(roster.stages[leaver.member.stage].holders, key=lambda s: s.member.replica_index)
        if len(holders) > REQUIRED_VOTE_COUNT and holders[0] is leaver:
            roster.update_member(
                holders[REQUIRED_VOTE_COUNT], None, replica_index=leaver.member.replica_index
            )


def trim_surplus(roster: Roster) -> None:
    if roster.is_halted():
        return
    for index, stage in enumerate(roster.stages):
        if roster.head == 0 or not (stage.is_short_of_holders() or roster.is_needed_by_neighbor(index)):
            _trim_stage(roster, stage, roster.get_target(index))
    for server in list(roster.servers.values()):
        if server.member.role is Role.SPARE and server.silent_s > ABSENT_SPARE_TIMEOUT_S:
            roster.remove_server(server)


def _trim_stage(roster: Roster, stage: StageServers, target: int) -> None:
    staying = stage.get_staying_holders()
    is_full = len(staying) >= target
    for server in stage.learners + stage.released:
        if server.is_live:
            if is_full and server.member.role is Role.LEARNER and server.member.drain is None:
                roster.make_spare(server, "learner_cancelled")
        elif server.silent_s > _get_offline_timeout(server, is_full):
            if server.member.role is Role.LEARNER:
                roster.make_spare(server, "offline_learner_removed")
            else:
                roster.update_member(server, None, stage=None, last_version=NO_VERSION)
    if not is_full:
        return
    surplus = [s for s in stage.get_live_holders() if s.has_disk_error and s.member.drain is None]
    if len(staying) > max(target, REQUIRED_VOTE_COUNT):
        zone_counts = Counter(server.member.zone for server in staying)
        # A holder that is cut off from its neighbors follows the head through step records, but too late.
        needs_both_voters = len(staying) == REQUIRED_VOTE_COUNT + 1
        surplus.append(
            max(
                staying,
                key=lambda s: (
                    s.version < roster.head - 1,
                    needs_both_voters and not s.is_head_voter,
                    zone_counts[s.member.zone],
                    not s.member.is_permanent,
                    s.member.failure_count,
                    s.member.replica_index,
                ),
            )
        )
    for server in surplus:
        if roster.can_retire(server):
            roster.make_spare(server, "holder_retired")


def _get_offline_timeout(server: Server, is_stage_full: bool) -> float:
    if not server.has_state:
        return EMPTY_LEARNER_TIMEOUT_S
    return REPLACED_LEARNER_TIMEOUT_S if is_stage_full else OFFLINE_LEARNER_TIMEOUT_S
