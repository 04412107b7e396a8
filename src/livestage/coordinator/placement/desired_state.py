"""What each stage has and lacks: enough effective members, spread over hosts and zones, and fast ones."""

import math
from collections import Counter

from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement.roster import Roster, Server, StageServers, count_hosts
from livestage.protocol.messages import Role
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS

MAX_LAGGING_LEARNERS = 2
MAX_INEFFECTIVE_HOLDERS = 3


class StagePlan:
    """A stage's staying members, as they will be after the moves that are planned so far."""

    def __init__(self, roster: Roster, index: int) -> None:
        self.index = index
        self.stage = stage = roster.stages[index]
        self.members = stage.list_staying_members()
        self.target = roster.holders_per_stage
        self.fast_target = 0
        """Its share of the fleet's fast servers, as far as commits wait for them."""
        self.sources = stage.get_live_holders()
        self.is_lost = roster.is_stage_lost(stage)
        self.awaited_count = len(find_replacement_delays(roster, stage))
        learners = (s for s in stage.learners if s.is_live and not (s.member.drain or s.has_disk_error))
        self.lagging = [server for server in learners if not (server.is_staying or server.is_starved)]
        """The learners that the stage does not count on."""
        self.free_copy_count = self._count_free_copies(roster)
        times_s = sorted(roster.get_time_left(s) for s in self.sources if s.is_effective)
        self.loss_s = times_s[-1] if times_s else math.inf
        """Until the last holder is taken."""
        self.stall_s = 0.0 if stage.is_short_of_holders() else min(times_s[-QUORUM_SIZE:-1], default=0.0)
        """Until commits wait for a copy."""
        self._count_members()

    @property
    def has_vacancy(self) -> bool:
        return len(self.members) + self.awaited_count < self.target

    @property
    def lacks_speed(self) -> bool:
        """Whether slow members lead in place of fast servers that are idle elsewhere."""
        return self.fast_count + self.awaited_count < self.fast_target and self.fast_count < len(self.members)

    @property
    def has_slow_surplus(self) -> bool:
        """Whether it needs all its fast members, so that only a slow one can be surplus."""
        return self.fast_count <= self.fast_target and self.fast_count < len(self.members)

    def get_priority(self) -> tuple[bool, bool, float, int, int, int, int]:
        """Stages that would be lost come first, then those that would stop commits, each by deadline."""
        is_at_risk = not self.hosts and self.loss_s < math.inf
        deadline_s = self.loss_s if is_at_risk else self.stall_s if self.is_short else math.inf
        member_count = len(self.members)
        if self.lacks_speed:
            member_count = min(member_count, max(QUORUM_SIZE + 1, self.fast_count))
        counts = (len(self.hosts) * self.is_short, member_count, len(self.sources))
        return not is_at_risk, not self.is_short, deadline_s, *counts, self.index

    def can_add_learner(self) -> bool:
        return self.free_copy_count > 0 and len(self.members) < self.target + MAX_INEFFECTIVE_HOLDERS

    def needs_learner(self) -> bool:
        is_below_target = len(self.stable) + self.awaited_count < self.target
        return is_below_target or self.lacks_speed or (self.is_short and not self.awaited_count)

    def keeps_quorum_without(self, server: Server) -> bool:
        return self.hosts[server.host] > 1 or len(self.hosts) > QUORUM_SIZE

    def get_crowding(self, server: Server) -> tuple[int, int]:
        """Return how many other effective members share the host of `server`, and how many its zone."""
        own_count = server in self.effective
        return self._addresses[server.address_host] - own_count, self._zones[server.member.zone] - own_count

    def improves_spread(self, server: Server) -> bool:
        """Return whether `server`, which is no member, should replace one."""
        for other in self.effective:
            host_count, zone_count = self.get_crowding(other)
            host_count += other.address_host == server.address_host
            zone_count += other.member.zone == server.member.zone
            if (host_count, zone_count) > self.get_crowding(server):
                return True
        return False

    def add_member(self, server: Server) -> None:
        self.members.append(server)
        self.free_copy_count -= 1
        self._count_members()

    def remove_member(self, server: Server) -> None:
        self.members = [other for other in self.members if other is not server]
        self.lagging = [other for other in self.lagging if other is not server]
        self._count_members()

    def _count_members(self) -> None:
        self.effective = [server for server in self.members if server.is_effective]
        self.stable = [server for server in self.effective if not server.is_unstable]
        self.fast_count = sum(server.is_fast for server in self.members)
        self.hosts = Counter(server.host for server in self.effective)
        self.is_short = len(self.hosts) < QUORUM_SIZE
        """Whether commits would wait even if every learner became a holder."""
        self._addresses = Counter(server.address_host for server in self.effective)
        self._zones = Counter(server.member.zone for server in self.effective)

    def _count_free_copies(self, roster: Roster) -> float:
        """Each source serves one copy, but a stage can always queue the holders that commits need."""
        copy_count = sum(server.is_staying for server in self.stage.learners)
        if roster.head == 0 or self.index in roster.recovering_stages:
            return QUORUM_SIZE - copy_count if roster.head else math.inf
        # The head can be reached from the state of such a learner, which may not reach it itself.
        departing = [s for s in self.stage.learners if s.is_live and s.is_verified and not s.is_staying]
        limit = len(self.sources) or sum(s.version >= roster.retention_floor for s in departing)
        if len(self.sources) == 1 and not (self.sources[0].is_effective and self.sources[0].is_staying):
            limit = QUORUM_SIZE
        elif len(self.sources) == 1 and roster.is_sharded:
            limit = QUORUM_SIZE  # The second learner copies from the first.
        # A learner without a chunk costs its source nothing, so it counts half.
        weights = {server: 1 if server.written_bytes else 0.5 for server in self.lagging}
        waiting = [server for server in self.lagging if server.is_slow and server.is_deferred]
        if waiting and len(self.sources) >= QUORUM_SIZE and list_spares(roster):
            weights |= dict.fromkeys(waiting, 0.25)  # No commit waits for the trial of a further spare.
        return limit - copy_count - max(0, int(sum(weights.values())) - MAX_LAGGING_LEARNERS)


def find_replacement_delays(roster: Roster, stage: StageServers) -> dict[str, float]:
    """Return the rest of the grace period of each absent member, whose return needs no copy."""
    absent = [
        server
        for server in stage.holders + stage.learners + stage.former_members
        if (server.member.drain is DrainKind.SIGNAL and not server.is_drain_lasting)
        or ((server.is_starved or not server.is_live) and server.has_state and server.member.drain is None)
    ]
    holders = [server for server in stage.get_staying_holders() if server.is_effective] if absent else []
    if count_hosts(holders) < QUORUM_SIZE or len(holders) < roster.leading_count:
        return {}
    restart_s = TIMEOUTS.demotion_s if len(holders) == QUORUM_SIZE and len(absent) > 1 else TIMEOUTS.restart_s
    absence_s = TIMEOUTS.absence_s if len(holders) > QUORUM_SIZE else restart_s
    delays_s = {s.member.name: (restart_s if s.member.drain else absence_s) - s.absent_s for s in absent}
    return {name: delay_s for name, delay_s in delays_s.items() if delay_s > 0}


def list_spares(roster: Roster) -> list[Server]:
    spares = (s for s in roster.servers.values() if s.member.role is Role.SPARE and not s.member.drain)
    return [s for s in spares if s.is_live and (not s.is_refused or roster.is_replaying_for_proposal(s))]


def create_plans(roster: Roster) -> list[StagePlan]:
    """One stage keeps a further holder if every free server is on a host of a stage with at most two.

    That stage cannot use such a server, but can take one of the other's. P4's 30 s do not fit both copies.
    """
    plans = [StagePlan(roster, index) for index in range(len(roster.stages))]
    fast_count = sum(p.fast_count + p.awaited_count for p in plans)
    fast_count += sum(server.is_fast for server in list_spares(roster) if server.is_staying)
    for plan in plans:
        plan.fast_target = min(roster.leading_count, plan.target, fast_count // len(plans))
    free_hosts = {server.host for server in list_spares(roster) if server.is_staying}
    free_hosts = free_hosts or {host for p in plans if p.is_short for host in p.hosts if p.hosts[host] > 1}
    worker_counts = Counter(server.host for server in roster.servers.values() if server.is_live)
    exposed_plans = (p for p in plans if p.is_short or (roster.head and len(p.hosts) == QUORUM_SIZE))
    exposed_hosts = {host for plan in exposed_plans for host in plan.hosts if worker_counts[host] > 1}
    for plan in sorted(plans, key=lambda plan: -len(plan.members)) if len(free_hosts) <= 1 else ():
        hosts = free_hosts or (plan.hosts if len(plan.effective) > plan.target else ())
        if any(len(plan.hosts.keys() - {host}) >= QUORUM_SIZE for host in exposed_hosts.intersection(hosts)):
            plan.target += 1
            break
    return plans
