"""Placement: which servers become learners of which stages. A pure function of a roster."""

import heapq
import itertools
import math
from collections import Counter

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.roster import Roster, Server, StageServers, count_hosts
from livestage.protocol.messages import Role
from livestage.protocol.quorum import QUORUM_SIZE, get_host
from livestage.protocol.timeouts import TIMEOUTS

MAX_STALLED_LEARNERS = 2
LEARNER_START_INTERVAL_S = 0.4


class _StagePlan:
    def __init__(self, roster: Roster, index: int) -> None:
        stage = roster.stages[index]
        self.index = index
        self.holders = stage.get_staying_holders()
        self.learners = [server for server in stage.learners if server.is_staying]
        self.surplus_learners = roster.list_surplus_learners(index)
        self.source_count = len(stage.get_live_holders())
        self.is_lost = roster.is_stage_lost(stage)
        self.count = len(self.holders) + len(self.learners)
        """Members that are, or are becoming, holders."""
        self.zones = Counter(server.member.zone for server in self.holders + self.learners)
        self.hosts = Counter(server.host for server in self.holders + self.learners)
        self.address_hosts = Counter(get_host(s.member.address) for s in self.holders + self.learners)
        """Unlike `hosts`, these are the real hosts also if each worker counts as a server."""
        self.source_hosts = {server.host for server in stage.get_live_holders()}
        self.is_donor = index == roster.donor_stage
        self.target = roster.get_target(index)
        self.is_stuck = index == next(reversed(roster.extra_holders), None)
        """Whether this is the stage that got an extra holder last."""
        self.essential_count = QUORUM_SIZE + 2 * self.is_stuck
        """A stuck stage takes any server up to this count. With shards, `target` does not limit that."""
        if roster.is_sharded:
            self.essential_count = QUORUM_SIZE + min(2, roster.extra_holders.get(index, 0))
        self.awaited_count = len(find_replacement_delays(roster, stage))
        copies = [s.copy for s in stage.learners if s.is_live and s.is_stalled and s.copy is not None]
        self.stalled_count = sum(copy.is_stalled for copy in copies)
        self.has_slow_copy = len(copies) > self.stalled_count
        self.needs_healthy_spare = (
            not self.holders
            and bool(self.source_count and self.learners)
            and all(map(_is_unstarted_after_stall, self.learners))
            and sum(s.is_live for s in stage.learners) < self.source_count + MAX_STALLED_LEARNERS
        )
        """All holders leave and no learner may be able to copy, so `target` does not limit `count`."""
        self.copy_capacity = math.inf
        if roster.head > 0:
            # One copy for each source. A recovery's source is a client.
            limit = self.source_count or _count_stranded_copies(roster, stage)
            if index in roster.recovering_stages:
                limit = QUORUM_SIZE
            # The only holder defers the copies of learners with disk errors, so those cost it nothing.
            live_learner_count = sum(
                s.is_live and not s.member.drain and not (s.has_disk_error and self.source_count == 1)
                for s in stage.learners
            )
            self.copy_capacity = limit - len(self.learners)
            if index not in roster.recovering_stages:
                self.copy_capacity = min(
                    self.copy_capacity, limit + MAX_STALLED_LEARNERS - live_learner_count
                )

    @property
    def is_short(self) -> bool:
        """Whether commits would wait even if every learner became a holder."""
        return len(self.hosts) < QUORUM_SIZE

    def accepts_server(self, server: Server) -> bool:
        return not (self.is_short and server.host in self.hosts)

    def count_on_host(self, server: Server) -> int:
        return self.address_hosts[get_host(server.member.address)]

    def get_priority(self) -> tuple[int, ...]:
        """Stages that commits wait for come first, so a server that retires for one is not taken back."""
        is_urgent = self.is_short or self.needs_healthy_spare
        healthy_count = 0 if self.needs_healthy_spare else self.count
        return not is_urgent, not self.is_stuck, healthy_count, self.count, self.source_count, self.index

    def needs_learner(self) -> bool:
        is_below_target = self.count + self.awaited_count < self.target
        return (is_below_target or (self.is_short and not self.awaited_count)) and self.copy_capacity > 0

    def add_learner(self, server: Server) -> None:
        self.needs_healthy_spare = False
        self.count += 1
        self.copy_capacity -= 1
        self.zones[server.member.zone] += 1
        self.hosts[server.host] += 1
        self.address_hosts[get_host(server.member.address)] += 1

    def remove_member(self, server: Server) -> None:
        if server in self.surplus_learners:
            self.surplus_learners.remove(server)
        if not server.is_staying:
            return
        (self.holders if server.member.role is Role.HOLDER else self.learners).remove(server)
        self.count -= 1
        self.hosts -= Counter([server.host])
        self.address_hosts[get_host(server.member.address)] -= 1


def _is_unstarted_after_stall(learner: Server) -> bool:
    """Return whether the previous copy of `learner` stalled, and its current one has written nothing."""
    has_started = learner.disk_stage == learner.member.stage or (learner.copy and learner.copy.written_bytes)
    return learner.last_stall_stage is not None and not has_started


def _count_stranded_copies(roster: Roster, stage: StageServers) -> int:
    """Return the learners from whose state the head can be reached, but which may not reach it themselves."""
    return sum(
        server.is_live
        and server.is_verified
        and server.version >= roster.retention_floor
        and not server.is_staying
        for server in stage.learners
    )


def find_replacement_delays(roster: Roster, stage: StageServers) -> dict[str, float]:
    """Return the rest of the grace period of each absent member that `stage` still waits for."""
    absent = [
        server
        for server in stage.holders + stage.learners + stage.former_members
        if server.member.drain is DrainKind.SIGNAL
        or (not server.is_live and server.has_state and server.member.drain is None)
    ]
    if not absent:
        return {}
    holders = stage.get_staying_holders()
    if count_hosts(holders) < QUORUM_SIZE:
        return {}
    grace_s = _get_grace_period(len(holders), len(absent), roster.leading_count)
    delays_s = {
        s.member.name: (min(grace_s, TIMEOUTS.restart_s) if s.member.drain else grace_s) - s.silent_s
        for s in absent
    }
    return {name: delay_s for name, delay_s in delays_s.items() if delay_s > 0}


def _get_grace_period(holder_count: int, absent_count: int, leading_count: int) -> float:
    """Return how long a stage waits for an absent member, whose return needs no copy."""
    if holder_count < leading_count:
        return 0.0
    if holder_count == QUORUM_SIZE:
        return TIMEOUTS.restart_s if absent_count == 1 else TIMEOUTS.demotion_s
    return TIMEOUTS.absence_s


def _rank_spare(server: Server) -> tuple[object, ...]:
    member = server.member
    has_other_disk = server.disk_stage is not None
    rate_mbps = member.link_mbps or 0.0
    return (
        server.has_disk_error,
        not member.is_permanent,
        member.failure_count,
        has_other_disk,
        -rate_mbps,
        member.name,
    )


def _list_spares(roster: Roster) -> list[Server]:
    return [
        server
        for server in roster.servers.values()
        if server.member.role is Role.SPARE
        and server.is_live
        and not server.member.drain
        and (not server.is_refused or roster.is_replaying_for_proposal(server))
    ]


def find_donor_stage(roster: Roster) -> int | None:
    """Return the stage through which a stage on one host gets another, if all spares share that host."""
    for stage in roster.stages:
        members = stage.list_staying_members()
        if count_hosts(members) != 1:
            continue
        host = members[0].host
        has_second_worker = sum(s.host == host and s.is_staying for s in roster.servers.values()) > 1
        if has_second_worker and all(s.host == host or not s.is_staying for s in _list_spares(roster)):
            for index, donor in enumerate(roster.stages):
                if sum(s.host != host for s in donor.get_staying_holders()) >= QUORUM_SIZE:
                    return index
    return _find_standby_donor(roster)


def _find_standby_donor(roster: Roster) -> int | None:
    """Return a donor for a stage on two hosts, if every server beyond the target shares one of them.

    After a crash on the other host, P4's 30 s would not fit the two copies of an exchange.
    """
    members = [stage.list_staying_members() for stage in roster.stages]
    if (
        roster.head == 0
        or roster.extra_holders
        or any(len(item) < roster.holders_per_stage for item in members)
    ):
        return None
    spare_hosts = {server.host for server in _list_spares(roster) if server.is_staying}
    if len(spare_hosts) > 1:
        return None
    exposed_hosts = {s.host for item in members if count_hosts(item) == QUORUM_SIZE for s in item}
    for index in sorted(range(len(members)), key=lambda index: -len(members[index])):
        hosts = {server.host for server in members[index]}
        has_surplus = len(members[index]) > roster.holders_per_stage
        for host in sorted(spare_hosts or (hosts if has_surplus else ())):
            if host in exposed_hosts and len(hosts - {host}) >= QUORUM_SIZE:
                return index
    return None


def remove_stalled_learners(roster: Roster) -> None:
    """Let a stage with one holder try a further server, without exceeding `MAX_STALLED_LEARNERS`."""
    for index, stage in enumerate(roster.stages):
        if len(stage.get_live_holders()) == 1 and not any(s.is_staying for s in stage.learners):
            stalled = [s for s in roster.list_surplus_learners(index) if s.copy and s.copy.is_stalled]
            if stalled and _StagePlan(roster, index).copy_capacity <= 0:
                roster.make_spare(stalled[-1], "learner_removed")
                stalled[-1].last_stall_stage, stalled[-1].last_stall_time = index, math.inf


def plan_assignments(roster: Roster) -> dict[str, int]:
    """Return the new stage of each server that should become a learner, the most urgent first."""
    plans = [_StagePlan(roster, index) for index in range(len(roster.stages))]
    assignments: dict[str, int] = {}
    spares: dict[str, Server] = {}
    spares_by_disk: dict[int, list[Server]] = {}
    reservations: dict[Server, _StagePlan] = {}
    if not any(plan.is_lost or plan.needs_learner() or plan.needs_healthy_spare for plan in plans):
        return assignments
    for server in sorted(_list_spares(roster), key=_rank_spare):
        disk_stage = None if roster.can_create_state else server.disk_stage
        if disk_stage is not None and plans[disk_stage].is_lost:
            assignments[server.member.name] = disk_stage  # It may have the only copy.
            continue
        if disk_stage is not None:
            spares_by_disk.setdefault(disk_stage, []).append(server)
            source_hosts = plans[disk_stage].source_hosts
            if len(source_hosts) < QUORUM_SIZE and server.host not in source_hosts:
                reservations[server] = plans[disk_stage]
                continue  # Commits wait for its stage, of which it has a part.
        spares[server.member.name] = server
    queue = [plan.get_priority() for plan in plans]
    heapq.heapify(queue)
    while queue:
        plan = plans[heapq.heappop(queue)[-1]]
        if not (plan.needs_learner() or plan.needs_healthy_spare):
            continue
        returning = [s for s in spares_by_disk.get(plan.index, ()) if s.member.name not in assignments]
        surplus = {
            server.member.name: server
            for server, owner in reservations.items()
            if plan.is_short and not owner.is_short and server.member.name not in assignments
        }
        if plan.needs_learner():
            chosen = _choose_server(plan, _choose_spare(plan, returning, spares | surplus), plans, roster)
        else:
            healthy = {name: s for name, s in spares.items() if s.is_staying and s.last_stall_stage is None}
            chosen = _choose_spare(plan, [], healthy)
        if chosen is not None:
            spares.pop(chosen.member.name, None)
            assignments[chosen.member.name] = plan.index
            plan.add_learner(chosen)
            heapq.heappush(queue, plan.get_priority())
    return assignments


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
    plan: _StagePlan, spare: Server | None, plans: list[_StagePlan], roster: Roster
) -> Server | None:
    """Return the best `spare`, or another stage's member if there is none or its last copy stalled."""
    if spare is None:
        return (
            _take_from_lost_stage(plan, plans, roster)
            or _take_from_largest_stage(plan, plans, roster)
            or _take_surplus_learner(plan, plans, min_written_bytes=0)
        )
    if spare.last_stall_stage is None or not plan.is_short:
        return spare
    if (learner := _take_surplus_learner(plan, plans, min_written_bytes=1)) is not None:
        return learner
    is_source_faulty = any(
        s.last_stall_stage == plan.index and s.member.role is Role.HOLDER for s in roster.servers.values()
    )
    if spare.last_stall_stage != plan.index or plan.stalled_count < MAX_STALLED_LEARNERS or is_source_faulty:
        return spare
    return _take_from_largest_stage(plan, plans, roster, should_skip_stalled=True) or spare


def _choose_spare(plan: _StagePlan, returning: list[Server], spares: dict[str, Server]) -> Server | None:
    """Return the first spare, in rank order, with the lowest cost for this stage."""
    host_count = len(plan.source_hosts)
    # A spare that was heard since the stage's other holders fell silent has survived their crash.
    max_silent_s = TIMEOUTS.silence_s - TIMEOUTS.lag_s if host_count == 1 else math.inf
    best, best_cost = None, (True, True, math.inf, True, math.inf, math.inf)
    blocks_commits = host_count < QUORUM_SIZE or (plan.is_stuck and host_count == QUORUM_SIZE)
    is_urgent = blocks_commits or not plan.hosts  # Without a staying member, a reclaim would lose the stage.
    for server in filter(plan.accepts_server, itertools.chain(returning, spares.values())):
        if server.is_cooling_down and (plan.learners or not is_urgent):
            continue
        has_stalled = plan.is_short and server.last_stall_stage is not None
        cost = (
            server.has_disk_error or server.is_cooling_down,
            has_stalled,
            server.last_stall_time if has_stalled else 0.0,
            server.silent_s > max_silent_s,
            plan.count_on_host(server),
            plan.zones.get(server.member.zone, 0),
        )
        if not any(cost):
            return server
        if cost < best_cost:
            best, best_cost = server, cost
    return best


def _take_from_lost_stage(plan: _StagePlan, plans: list[_StagePlan], roster: Roster) -> Server | None:
    """Return a learner that has nothing to copy, for a stage that could otherwise be lost too."""
    for source in plans if plan.is_short and not plan.is_lost else ():
        for server in () if source.index in roster.recovering_stages else source.learners:
            if roster.is_unusable_learner(server) and plan.accepts_server(server):
                source.remove_member(server)
                return server
    return None


def _take_surplus_learner(plan: _StagePlan, plans: list[_StagePlan], min_written_bytes: int) -> Server | None:
    """A stage with a slow copy takes none, or two such stages would take each other's in turn."""
    for source in plans if plan.is_short and not (plan.is_lost or plan.has_slow_copy) else ():
        for server in () if source is plan else filter(plan.accepts_server, source.surplus_learners):
            has_progress = server.copy is not None and server.copy.written_bytes >= min_written_bytes
            if has_progress and server.last_stall_stage != plan.index:
                source.remove_member(server)
                return server
    return None


def _take_from_largest_stage(
    plan: _StagePlan, plans: list[_StagePlan], roster: Roster, should_skip_stalled: bool = False
) -> Server | None:
    # One at a time, or two stuck stages would take each other's learners in turn.
    # With shards, a holder that is cut off from an adjacent stage gets no inputs from its own.
    connected = [server for server in plan.holders if server.has_reached_neighbors]
    has_one_voter = roster.is_sharded and 1 in (len(connected), sum(s.can_vote for s in connected))
    needs_any_server = (
        plan.is_stuck
        and len(plan.holders) == plan.count
        and (plan.count < plan.essential_count or has_one_voter)
    )
    is_short = plan.is_short
    is_exchanging = plan.is_donor and plan.count == QUORUM_SIZE
    count = len(plan.hosts) if is_short else plan.count
    minimum_count = QUORUM_SIZE + 1 if needs_any_server else max(count, 1) + 2
    if roster.head == 0:
        minimum_count = count + 2
    larger_plans = [
        p
        for p in plans
        if (p.count >= minimum_count or ((is_short or is_exchanging) and p.count > len(p.hosts)))
        and (is_short or not p.is_stuck)
        and p is not plan
    ]
    for source in sorted(
        larger_plans,
        key=lambda p: (
            needs_any_server and not all(server.can_vote for server in p.holders),
            (p.essential_count if roster.is_sharded else 0) - p.count,
        ),
    ):
        movable = filter(plan.accepts_server, _list_movable_members(source, roster, is_short))
        if servers := [s for s in movable if not (should_skip_stalled and s.last_stall_stage == plan.index)]:
            server = min(
                servers,
                key=lambda s: (
                    s.member.role is Role.HOLDER,
                    s.has_reached_neighbors,
                    not s.is_departing,
                    plan.count_on_host(s) - source.count_on_host(s),
                    plan.zones[s.member.zone],
                    -s.member.replica_index,
                ),
            )
            source.remove_member(server)
            return server
    return None


def _list_movable_members(source: _StagePlan, roster: Roster, is_needed_for_commits: bool) -> list[Server]:
    """Return the members without which `source` keeps `QUORUM_SIZE` hosts, or as many as it has."""
    members = source.learners + source.holders
    if not roster.can_create_state or source.count > len(source.hosts):
        members = [s for s in members if source.hosts[s.host] > 1 or len(source.hosts) > QUORUM_SIZE]
    if not roster.has_state_to_keep(roster.stages[source.index]):
        return members
    members = [server for server in members if not roster.is_retirement_blocked(server)]
    voters = [server for server in source.holders if server.can_vote or is_needed_for_commits]
    if len(voters) < QUORUM_SIZE:
        return []
    current = [server for server in voters if server.version >= roster.head]
    required_count = min(QUORUM_SIZE, count_hosts(source.holders))
    return [
        server
        for server in members
        if server.member.role is Role.LEARNER
        or count_hosts(other for other in current if other is not server) >= required_count
    ]
