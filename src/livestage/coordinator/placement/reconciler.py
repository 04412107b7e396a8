"""Compares the fleet with the desired state, and returns the differences. Pure functions of a roster.

Stages choose in the order of their deadlines. Each takes the best server that is free, or whose stage stays
better off than the recipient. `retirement.py` decides whether that server can leave.
See journal/reconciler.md.
"""

import heapq
import math
from collections.abc import Collection, Iterator

from livestage.coordinator.placement.desired_state import (
    MAX_LAGGING_LEARNERS,
    StagePlan,
    create_plans,
    list_spares,
)
from livestage.coordinator.placement.retirement import can_move
from livestage.coordinator.placement.roster import MAX_FAST_SLOWDOWN, Roster, Server, count_hosts
from livestage.protocol.messages import Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

LEARNER_START_INTERVAL_S = 0.4
_UNREACHABLE = 3
"""The risk level of a server that cannot dial the holders of a stage."""


def plan_assignments(roster: Roster) -> dict[str, int]:
    """Return the new stage of each server that should become a learner, the most urgent first."""
    plans = create_plans(roster)
    assignments: dict[str, int] = {}
    spares: dict[Server, None] = {}
    for server in sorted(list_spares(roster), key=_rank_spare):
        if server.disk_stage is not None and plans[server.disk_stage].is_lost:
            assignments[server.member.name] = server.disk_stage  # It may have the only copy.
        elif server.is_staying:
            spares[server] = None
    queue = sorted(plan.get_priority() for plan in plans)
    while queue:
        plan = plans[heapq.heappop(queue)[-1]]
        choose_server = _choose_server if plan.needs_learner() else _choose_for_spread
        if plan.can_add_learner() and (chosen := choose_server(roster, plans, plan, spares)) is not None:
            spares.pop(chosen, None)
            if chosen.member.stage is not None:
                plans[chosen.member.stage].remove_member(chosen)
            assignments[chosen.member.name] = plan.index
            plan.add_member(chosen)
            heapq.heappush(queue, plan.get_priority())
    return assignments


def list_surplus(roster: Roster) -> Iterator[Server]:
    """Yield the members that their stages do not need."""
    for plan in () if roster.is_halted() else create_plans(roster):
        for server in plan.stage.learners + plan.stage.former_members:
            plan.remove_member(server)
            timeout_s = TIMEOUTS.absence_s if server.has_state else TIMEOUTS.demotion_s
            if not (server.is_live or server.member.is_retiring) and server.silent_s > timeout_s:
                yield server
        if roster.is_step_blocked:
            continue
        if count_hosts(plan.stable) < QUORUM_SIZE:
            yield from _list_settled_surplus(roster, plan)
            continue
        if len(plan.stable) >= plan.target:
            learners = [server for server in plan.stage.learners if server.is_live]
            useful = (s for s in learners if plan.improves_spread(s) or (s.is_fast and plan.has_slow_surplus))
            kept_count = max(1, plan.fast_target - plan.fast_count)  # Or `lacks_speed` would add them again.
            kept = [server for server in useful if server.is_staying and server.is_reliable][:kept_count]
            yield from (server for server in learners if server not in kept)
            yield from (s for s in plan.sources if (s.has_disk_error or s.is_starved) and not s.member.drain)
        if len(plan.members) > plan.target:
            removable = (s for s in plan.members if not s.is_effective or plan.keeps_quorum_without(s))
            yield max(removable, key=lambda server: _rank_holder(roster, plan, server))


def _list_settled_surplus(roster: Roster, plan: StagePlan) -> list[Server]:
    """A stage whose unstable holders get no replacement keeps a further one only while they drop out."""
    is_settled = all(s.is_effective and s.stable_s > TIMEOUTS.absence_s / 2 for s in plan.members)
    if plan.stage.learners or len(plan.members) <= plan.target or not is_settled:
        return []
    removable = (s for s in plan.members if s.is_unstable and plan.keeps_quorum_without(s))
    return heapq.nlargest(1, removable, key=lambda server: _rank_holder(roster, plan, server))


def can_start_learner(roster: Roster, stage_index: int) -> bool:
    """Return false shortly after another learner's start, if the stage has a holder to spare.

    Each start costs the stage and its neighbors a TLS handshake per holder, and the learner's machine the
    page faults of three images. See journal/source-switching.md.
    """
    stage = roster.stages[stage_index]
    if roster.head == 0 or len(stage.get_live_holders()) <= QUORUM_SIZE:
        return True
    ages_s = (roster.unix_time - learner.member.migration_time for learner in stage.learners)
    return not any(0 <= age_s < LEARNER_START_INTERVAL_S for age_s in ages_s)


def _choose_server(
    roster: Roster, plans: list[StagePlan], plan: StagePlan, spares: Collection[Server]
) -> Server | None:
    """Return the best spare, or another stage's member if there is none or its copy would likely fail."""
    best: Server | None = None
    best_cost: tuple[float, ...] = (math.inf,)
    for server in sorted(spares, key=lambda spare: spare.disk_stage != plan.index):
        mismatch = (server.is_unstable, plan.lacks_speed and not server.is_fast, *plan.get_crowding(server))
        if (0, 0.0, False, False, *mismatch) >= best_cost:
            continue
        owner = plan if server.disk_stage is None or roster.can_create_state else plans[server.disk_stage]
        is_reserved = owner.stage.is_short_of_holders() and server.host not in owner.hosts
        if owner is not plan and is_reserved and owner.is_short >= plan.is_short:
            continue  # Commits wait for its stage, of which it has a part.
        cost = (*_get_risk(plan, server), *mismatch)
        if cost < best_cost and _is_acceptable(plan, server):
            best, best_cost = server, cost
        if not any(best_cost):
            break
    if best is not None and not (plan.is_short and best_cost[0]):
        return best
    ranks = {
        server: _rank_member(plan, donor, server)
        for donor in plans
        for server in (() if donor is plan else _list_offered_members(roster, donor, plan))
        if _is_acceptable(plan, server) and can_move(server, roster)
    }
    member = min(ranks, key=ranks.__getitem__, default=None)
    return member if member is not None and ranks[member][0] < min(best_cost[0], _UNREACHABLE) else best


def _choose_for_spread(
    roster: Roster, plans: list[StagePlan], plan: StagePlan, spares: Collection[Server]
) -> Server | None:
    """The gain must last, so the stage has no other change, and the server has been reliable for a while."""
    is_steady = len(plan.effective) == len(plan.stage.holders) == plan.target and not plan.awaited_count
    is_crowded = is_steady and any(any(plan.get_crowding(server)) for server in plan.effective)
    if roster.is_step_blocked or not is_crowded or any(server.is_live for server in plan.stage.learners):
        return None
    reliable = (s for s in spares if s.live_s >= TIMEOUTS.trend_s and s.is_reliable and s.is_fast)
    best = min(reliable, key=plan.get_crowding, default=None)
    return best if best is not None and plan.improves_spread(best) else None


def _is_acceptable(plan: StagePlan, server: Server) -> bool:
    """A stage replaces an ineffective holder only by a better server, unless commits need any."""
    if len(plan.lagging) > MAX_LAGGING_LEARNERS and _get_risk(plan, server)[0]:
        return False
    if not plan.is_short:
        is_better = server.is_reliable and (server.is_fast or len(plan.stable) < plan.target)
        return not server.is_cooling_down if plan.has_vacancy else is_better
    if server.is_cooling_down and plan.hosts and plan.stall_s > 0:
        return False
    return server.host not in plan.hosts and (server.is_dialable or count_hosts(plan.members) < QUORUM_SIZE)


def _get_risk(plan: StagePlan, server: Server) -> tuple[int, float, bool, bool]:
    """Return the evidence that a copy to `server` would fail, the strongest first."""
    results = {server.dial_results.get(source.member.name) for source in plan.sources} - {None}
    failure = server.failure
    is_suspect = not server.is_dialable or server.is_cooling_down or bool(failure and not results)
    has_failed_here = failure is not None and failure.stage == plan.index
    level = _UNREACHABLE if results == {False} else 2 if has_failed_here else int(is_suspect)
    # A spare that was heard since the stage's other holders fell silent has survived their crash.
    may_be_dead = len(plan.sources) == 1 and server.silent_s > TIMEOUTS.silence_s - TIMEOUTS.lag_s
    is_unprobed = bool(plan.lagging) and not results
    return level, failure.end_time if failure and level else 0.0, is_unprobed, may_be_dead


def _list_offered_members(roster: Roster, donor: StagePlan, recipient: StagePlan) -> list[Server]:
    """Return the members without which `donor` is still better off than `recipient` is now."""
    offered = (
        _list_idle_learners(roster, donor, recipient) if recipient.is_short and not recipient.is_lost else []
    )
    if recipient.is_short or (recipient.has_vacancy and len(donor.effective) >= len(recipient.members) + 2):
        offered += filter(donor.keeps_quorum_without, donor.effective)
    elif count_hosts(recipient.stable) < QUORUM_SIZE < count_hosts(donor.stable):
        offered += donor.stable
    elif recipient.lacks_speed and donor.fast_count > max(donor.fast_target, QUORUM_SIZE + 1):
        # One move at a time, since the donor takes a slow member in return.
        is_steady = recipient.members == recipient.stage.holders and not (
            recipient.stage.learners or donor.stage.learners
        )
        offered += filter(donor.keeps_quorum_without, _list_fast_members(donor) if is_steady else ())
    elif recipient.target > roster.holders_per_stage and len(recipient.members) == QUORUM_SIZE:
        offered += (server for server in donor.effective if donor.hosts[server.host] > 1)
    return [server for server in offered if server.member.stage == donor.index]


def _list_fast_members(donor: StagePlan) -> list[Server]:
    """A slow server can count as fast in a stage with little work, so it is compared with that stage too.

    Its time in another stage remains a guess. Each server is offered only once, so that the moves end.
    """
    slowdowns = {server: server.lasting_slowdown for server in donor.effective if server.lasting_slowdown}
    limit = MAX_FAST_SLOWDOWN * min([1.0, *slowdowns.values()])
    return [server for server in slowdowns if slowdowns[server] <= limit and not server.has_changed_stage]


def _list_idle_learners(roster: Roster, donor: StagePlan, recipient: StagePlan) -> list[Server]:
    """A stage keeps its running copies, and the most advanced ones that it needs.

    A lost stage needs one as soon as a holder returns, so it keeps it until `recipient` must start its copy.
    """
    if donor.index in roster.recovering_stages or any(
        s.is_slow and s.written_bytes for s in recipient.lagging
    ):
        return []  # Two stages with slow copies would take each other's learners in turn.
    learners = [s for s in donor.members + donor.lagging if s in donor.stage.learners]
    kept_count = max(0, QUORUM_SIZE - sum(not s.member.drain for s in donor.sources or donor.stage.holders))
    if donor.is_lost:
        is_due = not recipient.hosts and recipient.loss_s <= TIMEOUTS.absence_s + roster.copy_s
        kept_count = 0 if is_due else max(1, kept_count)
    return [
        server
        for server in sorted(learners, key=_rank_learner)[kept_count:]
        if server.is_stateless_learner and server.is_dialable
        if (not server.copy_sources if donor.is_lost else not server.is_staying or server.is_deferred)
    ]


def _rank_spare(server: Server) -> tuple[bool, int, bool, float, str]:
    member, has_disk = server.member, server.disk_stage is not None
    return not member.is_permanent, member.failure_count, has_disk, -(member.link_mbps or 0.0), member.name


def _rank_learner(server: Server) -> tuple[object, ...]:
    """A running copy comes first, then the most advanced."""
    state = (not server.written_bytes, not server.is_staying, server.is_deferred)
    return state, -server.written_bytes, server.member.migration_version


def _rank_holder(roster: Roster, plan: StagePlan, server: Server) -> tuple[object, ...]:
    """The least useful comes last."""
    member, is_behind = server.member, server.version < roster.head - 1
    defects = (
        not server.is_effective,
        server.is_unstable,
        not server.has_reached_neighbors,
        server.is_departing,
    )
    history = (not member.is_permanent, member.failure_count, member.replica_index)
    is_replaced = plan.has_slow_surplus and not server.is_fast
    return defects, is_replaced, plan.get_crowding(server), is_behind, server.is_late, history


def _rank_member(recipient: StagePlan, donor: StagePlan, server: Server) -> tuple[int, ...]:
    """The one whose move costs least comes first."""
    new, old, member = recipient.get_crowding(server), donor.get_crowding(server), server.member
    loss = (server.is_staying and not server.is_deferred, -len(donor.effective), member.role is Role.HOLDER)
    use = (server.has_reached_neighbors, not server.is_departing)
    level, _, is_unprobed, _ = _get_risk(recipient, server)
    is_missed = server.is_fast and donor.has_slow_surplus and not recipient.is_short
    return level, is_unprobed, is_missed, *loss, *use, new[0] - old[0], new[1] - old[1], -member.replica_index
