"""Takes members out of their stages: those that drain, and those that the reconciler gives up.

    member -> retiring -> released | spare        retiring -> learner, if the stage needs it after all

The holders that seem live may have just crashed. A retiring server therefore keeps its disk, and is not
called safe to take, until holders on `QUORUM_SIZE` hosts have reported after its retirement was stored.
"""

from collections.abc import Iterable

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.roster import Roster, Server, StageServers, count_hosts
from livestage.protocol.messages import NO_VERSION, Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

ABSENT_SPARE_TIMEOUT_S = 7 * 86400.0
MAX_UNMEASURED_STEP_COUNT = 6
"""After its promotion. A holder gets no speed from steps with an empty shard."""


def retire_leavers(roster: Roster, is_step_running: bool = False) -> None:
    """A holder leaves between two steps, so that no stream and no vote is lost, unless its time is up.

    Sharded steps overlap, so there it leaves after its last step instead, and `is_step_running` is false.
    """
    leavers = [s for stage in roster.stages for s in stage.holders + stage.learners if s.member.drain]
    for server in sorted(leavers, key=lambda s: (s.is_live, s.member.drain_deadline or 0.0)):
        stage = roster.get_stage(server)
        if server.member.role is Role.LEARNER:
            if extends_quorum(server, roster):
                continue
            if not roster.has_state_to_keep(stage) or not stage.is_short_of_holders():
                roster.retire_member(server, "member_retiring")
            elif stage.get_live_holders() and not (_may_have_state(server) or _can_finish_copy(server)):
                roster.make_spare(server, None)
        elif not roster.has_state_to_keep(stage) or (
            roster.can_retire(server) and not _should_stay(server, roster, is_step_running)
        ):
            _transfer_replica_index(server, roster)
            roster.retire_member(server, "member_retiring")


def extends_quorum(learner: Server, roster: Roster) -> bool:
    """Return whether a draining learner can be a holder after its stage would have lost its quorum."""
    stage = roster.get_stage(learner)
    if not (roster.has_state_to_keep(stage) and stage.get_live_holders()):
        return False
    is_usable = learner.is_live or learner.member.last_version != NO_VERSION or learner.written_bytes > 0
    end_s = roster.get_time_left(learner) - TIMEOUTS.silence_s
    lasting = [holder for holder in stage.get_live_holders() if roster.get_time_left(holder) >= end_s]
    is_needed = count_hosts(lasting) < QUORUM_SIZE and learner.host not in {s.host for s in lasting}
    return is_usable and is_needed and end_s > 0 and learner.member.drain is not DrainKind.QUARANTINE


def finish_retirements(roster: Roster) -> None:
    for index, stage in enumerate(roster.stages):
        for server in [server for server in stage.former_members if server.member.is_retiring]:
            hosts = find_confirming_hosts(server, stage)
            # A worker that moves to another stage takes no server away from a holder on its own host.
            is_moving = server.member.drain is None
            is_confirmed = len(hosts) >= QUORUM_SIZE or (is_moving and server.host in hosts)
            if not roster.has_state_to_keep(stage) or is_confirmed:
                if is_moving:
                    roster.make_spare(server, None)
                else:
                    _release_server(roster, server)
            elif roster.is_retirement_blocked(server):
                roster.assign_stage(server, index, "retirement_cancelled")
    for server in roster.servers.values():
        if server.member.drain and server.member.role is Role.SPARE and server.member.stage is None:
            _release_server(roster, server)


def find_confirming_hosts(retiring: Server, stage: StageServers) -> set[str]:
    member = retiring.member
    return {
        holder.host
        for holder in stage.get_live_holders()
        if holder.membership_version >= member.migration_version and holder.version >= member.exit_head
    }


def retire_surplus(roster: Roster, servers: Iterable[Server], is_step_running: bool = False) -> None:
    for server in servers:
        stage = roster.get_stage(server)
        if stage.is_short_of_holders() and roster.has_state_to_keep(stage):
            continue
        if server.member.role is Role.LEARNER:
            roster.retire_member(server, "learner_cancelled" if server.is_live else "offline_learner_removed")
        elif server.member.role is Role.RELEASED:
            roster.update_member(server, None, stage=None, last_version=NO_VERSION)
        elif not is_step_running and roster.can_retire(server) and roster.request_departure(server):
            is_replaced = server.is_unstable or not server.is_effective
            roster.retire_member(server, "holder_replaced" if is_replaced else "holder_retired")
    for server in list(roster.servers.values()):
        if server.member.role is Role.SPARE and server.silent_s > ABSENT_SPARE_TIMEOUT_S:
            roster.remove_server(server)


def can_move(server: Server, roster: Roster) -> bool:
    """Return whether its stage keeps the head on `QUORUM_SIZE` hosts, or as many as it has, without it."""
    stage = roster.get_stage(server)
    if not roster.has_state_to_keep(stage) or server.is_stateless_learner:
        return True
    holders = stage.get_staying_holders()
    current = [holder for holder in holders if holder is not server and holder.version >= roster.head]
    has_copies = count_hosts(current) >= min(QUORUM_SIZE, count_hosts(holders))
    return not roster.is_retirement_blocked(server) and (server.member.role is Role.LEARNER or has_copies)


def _may_have_state(learner: Server) -> bool:
    has_reported = learner.membership_version > 0
    return not has_reported or max(learner.version, learner.member.last_version) != NO_VERSION


def _can_finish_copy(learner: Server) -> bool:
    return learner.is_live and learner.member.drain is not DrainKind.QUARANTINE


def _should_stay(leaver: Server, roster: Roster, is_step_running: bool) -> bool:
    """Return whether to keep a holder whose votes commits do not need."""
    member, stage = leaver.member, roster.get_stage(leaver)
    if not leaver.is_live or member.drain is DrainKind.QUARANTINE:
        return False
    if stage.dependent_stage is not None:
        return True
    time_left_s, staying = roster.get_time_left(leaver), stage.get_staying_holders()
    if roster.is_sharded:
        margin_s = max(TIMEOUTS.deadline_margin_s, roster.departure_s + TIMEOUTS.silence_s)
        if time_left_s > margin_s and (
            _is_needed_for_shards(leaver, roster) or _is_needed_for_copy(leaver, roster)
        ):
            return True
        return not roster.request_departure(leaver) and time_left_s > TIMEOUTS.retry_s
    if (
        is_step_running
        and roster.step_time_s > TIMEOUTS.deadline_margin_s
        and time_left_s > TIMEOUTS.demotion_s
    ):
        return True  # A successor's lag would add to the delay that this step already had.
    if time_left_s <= TIMEOUTS.deadline_margin_s:
        can_leave_at_commit = count_hosts(s for s in staying if not s.is_late) >= QUORUM_SIZE
        return is_step_running and can_leave_at_commit and time_left_s > TIMEOUTS.retry_s
    return is_step_running or _is_needed_for_copy(leaver, roster)


def _is_needed_for_shards(leaver: Server, roster: Roster) -> bool:
    """Return whether another holder would compute two shards, until a replacement that is on its way."""
    stage = roster.get_stage(leaver)
    staying = stage.get_staying_holders()
    is_leading = leaver.has_shard and not leaver.is_departing  # An idle job measures no holder.
    proven = [holder for holder in staying if not is_leading or _has_computed_shard(holder)]
    # A replacement that has reached the head once counts also while its vote for the next is on its way.
    ready_count = sum(holder.version >= roster.head - leaver.is_departing for holder in proven)
    has_replacement = (
        len(staying) >= roster.leading_count
        or len(proven) < len(staying)
        or leaver.member.stage in roster.growing_stages
        or any(learner.is_staying for learner in stage.learners)
    )
    leavers = [s for s in stage.get_live_holders() if s.member.drain not in (None, DrainKind.QUARANTINE)]
    leavers.sort(key=lambda s: (s.is_departing, -roster.get_time_left(s), s.member.replica_index))
    return has_replacement and ready_count + leavers.index(leaver) < roster.leading_count


def _has_computed_shard(holder: Server) -> bool:
    """Its first shards are slow, so no commit should wait for them. See journal/full-size-stalls.md."""
    step_count = holder.version - holder.member.promotion_version
    return holder.usual_busy_s > 0 or step_count > MAX_UNMEASURED_STEP_COUNT


def _is_needed_for_copy(leaver: Server, roster: Roster) -> bool:
    member, stage = leaver.member, roster.get_stage(leaver)
    staying = stage.get_staying_holders()
    learners = [learner for learner in stage.learners if learner.is_staying]
    is_last_source = any(
        member.name in learner.copy_sources
        and not any(s.member.name in learner.copy_sources for s in staying)
        for learner in learners
    )
    # With two holders left, one link drop would stop commits, so a leaver waits for its replacement.
    is_third_holder = (
        roster.holders_per_stage > QUORUM_SIZE + 1 >= count_hosts(stage.get_live_holders())
        and count_hosts(s for s in staying if s.version >= roster.head - 1) <= QUORUM_SIZE
    )
    return is_last_source or (is_third_holder and bool(learners))


def _release_server(roster: Roster, server: Server) -> None:
    member = server.member
    is_restart = (
        member.drain is DrainKind.SIGNAL and not server.is_drain_lasting and member.last_version != NO_VERSION
    )
    roster.update_member(
        server,
        "worker_released",
        role=Role.RELEASED,
        migration_time=roster.unix_time,
        stage=member.stage if is_restart else None,
        last_version=member.last_version if is_restart else NO_VERSION,
        exit_head=NO_VERSION,
        failure_count=member.failure_count + 1,
    )


def _transfer_replica_index(leaver: Server, roster: Roster) -> None:
    """Move the third holder to a leaver's replica 0, so that replica 1 keeps its holder and its streams."""
    holders = sorted(roster.get_stage(leaver).holders, key=lambda s: s.member.replica_index)
    if len(holders) > QUORUM_SIZE and holders[0] is leaver and not roster.is_sharded:
        roster.update_member(holders[QUORUM_SIZE], None, replica_index=leaver.member.replica_index)
