"""Who computes which shard and sum in each step that views list.

A step's assignment follows the stage's holders until the step can have started. Then it is only repaired.
"""

import functools
import math
from collections.abc import Collection
from dataclasses import dataclass, field

from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.controls import count_step_shards, get_step_layout
from livestage.coordinator.leader.diagnosis import Activity, Diagnosis, get_activity
from livestage.coordinator.leader.fleet import Fleet, StageWorkers, WorkerState, count_hosts
from livestage.coordinator.leader.health import Health, has_reported_fault
from livestage.coordinator.leader.layouts import Layouts
from livestage.coordinator.leader.speeds import Speeds, get_speed
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.members import DrainKind
from livestage.coordinator.placement import shard_layout
from livestage.coordinator.placement.shard_sizes import list_groups
from livestage.coordinator.placement.slots import find_slow_holders, rank_slots
from livestage.coordinator.schema import StoredState
from livestage.protocol.job import MIN_AUTO_SHARD_COUNT
from livestage.protocol.messages import NO_VERSION, Role, Vote
from livestage.protocol.quorum import QUORUM_SIZE, Hosts, get_servers
from livestage.protocol.records import CommitRecord
from livestage.protocol.shards import StageAssignment, StepAssignment
from livestage.protocol.speeds import HolderSpeed
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff


@dataclass(slots=True)
class _StageWork:
    """Of one stage in one step."""

    planned: StageAssignment
    current: StageAssignment
    blocked_holders: set[str] = field(default_factory=set)
    """Those that have reported in this step that their inputs do not arrive."""
    is_overdue: bool = False
    """It then keeps its further holders, also once their votes have confirmed every shard."""
    had_one_holder: bool = False
    """That one may be slow or behind, so the next two holders compute every shard too."""


@dataclass(slots=True)
class _Candidates:
    """A stage's holders for the steps that have not started."""

    indexes: dict[str, int]
    """The replica indexes of the timely ones."""
    trailing: list[str]
    departing: set[str]
    """Among `indexes`, in a job whose layouts are chosen."""
    hosts: Hosts
    ranking: dict[str, HolderSpeed] = field(default_factory=dict, compare=False)
    unmeasured: set[str] = field(default_factory=set, compare=False)
    """A holder's first shard takes about twice as long, so it leads only if a layout needs it."""
    assignments: dict[tuple[object, ...], StageAssignment] = field(default_factory=dict, compare=False)
    """By the step's shard count, holder count, parity and departed holders."""

    def list_leading_order(self, required_count: int, departed: Collection[str]) -> list[str]:
        """Return the measured holders of `ranking`, and further ones up to `required_count`."""
        names = [name for name in self.ranking if name not in departed]
        count = max(required_count, len(set(names) - self.unmeasured))
        return sorted(names, key=self.unmeasured.__contains__)[:count]


class Assignments:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        clock: StepClock,
        committer: Committer,
        health: Health,
        diagnosis: Diagnosis,
    ) -> None:
        self.partly_reached_stages: set[int] = set()
        """Each of their holders serves every shard, since an adjacent stage reaches only some of them."""
        self.speeds = Speeds(fleet)
        self.layouts = Layouts(context, state)
        self._context = context
        self._state = state
        self._fleet = fleet
        self._clock = clock
        self._committer = committer
        self._health = health
        self._diagnosis = diagnosis
        self._candidates: dict[int, _Candidates] = {}
        """By stage. Each commit replaces them, since it updates the speeds."""
        self._steps: dict[int, list[_StageWork]] = {}
        self._departure_times: dict[str, float] = {}
        """When placement last asked for each departing holder."""
        self._last_steps: dict[str, int] = {}
        """Of each departing holder, the last step whose layout was chosen with its speed."""
        self._is_blocked = False
        """No step can commit soon, so a holder's shard is no reason to keep it."""
        self._avoided_holders: dict[str, float] = {}
        """Holders whose work others had to repeat. Each is no source until a timely vote, or this time."""
        self._overdue_count = 0
        """The further holders that each unconfirmed shard of step `head + 1` has because it is overdue."""

    def get_step_assignments(self, stage: int) -> tuple[StepAssignment, ...]:
        def get_assignment(stages: list[_StageWork], index: int) -> StageAssignment:
            return stages[index].current if 0 <= index < len(stages) else StageAssignment()

        return tuple(
            StepAssignment(*(get_assignment(stages, stage + offset) for offset in (-1, 0, 1)))
            for stages in self._steps.values()
        )

    def get_next_assignment(self, stage: int) -> StageAssignment:
        """Return that of step `head + 1`, which is empty in a job with one shard."""
        if (stages := self._steps.get(self._state.head + 1)) is not None:
            return stages[stage].current
        return self._plan_assignment(stage, self._state.head + 1) if self._candidates else StageAssignment()

    def choose_layout(self) -> tuple[int, ...]:
        """Return the shard sizes that suit the holders which a step would get now."""
        self._renew_candidates()
        last_step = self._state.head + self._context.job.pipeline_depth
        count = self.layouts.count_holders(get_step_layout(self._state, last_step))
        return self.layouts.choose_layout(
            [
                [item.ranking[name] for name in item.list_leading_order(count, item.departing)]
                for item in self._candidates.values()
            ]
        )

    def find_needed_holders(self, stage: int) -> set[str]:
        """Return the holders that have a shard in a listed or an imminent step, unless steps are blocked."""
        if self._is_blocked:
            return set()
        assignments = [stages[stage].current for stages in self._steps.values()]
        assignments += (self._plan_assignment(stage, step) for step in self._list_imminent_steps())
        return {name for item in assignments for names in item.list_shard_holders() for name in names}

    def estimate_departure_s(self) -> float:
        """Return the time until the steps end in which a holder that departs now can have a shard."""
        job, latency_s = self._context.job, self._clock.step_latency_s or 0.0
        period_s = min(self._clock.step_period_s, max(latency_s, TIMEOUTS.demotion_s))
        return max(2 * latency_s, job.has_auto_layout * job.pipeline_depth * period_s)

    def _list_imminent_steps(self) -> range:
        """Return the unlisted steps whose layouts are stored, or the next one, unless the job is idle."""
        is_idle = self._context.get_time() - self._clock.last_commit_time > TIMEOUTS.demotion_s
        if is_idle or not self._candidates:
            return range(0)
        count = self._context.job.pipeline_depth if self._state.progress.shard_layouts else 1
        return range(self._clock.runnable_step + 1, self._state.head + count + 1)

    def is_departing(self, name: str) -> bool:
        return name in self._departure_times

    def request_departures(self, names: Collection[str]) -> None:
        """Give `names` no work in steps that have not started, for as long as the request is repeated.

        A holder that has the time stays for the stored layouts, since a slower one would get its shard.
        """
        end_time = self._context.environment.get_unix_time() + self.estimate_departure_s()
        self._last_steps = {name: step for name, step in self._last_steps.items() if self.is_departing(name)}
        for name in names:
            if (self._fleet.workers[name].member.drain_deadline or math.inf) > end_time:
                self._last_steps.setdefault(name, self._state.head + self._context.job.pipeline_depth)
        self._departure_times |= dict.fromkeys(names, self._context.get_time())

    def handle_commit(self, record: CommitRecord) -> None:
        now, self._overdue_count = self._context.get_time(), 0
        self.speeds.handle_commit(record.spec, now)
        self._avoided_holders = {name: time for name, time in self._avoided_holders.items() if time > now}
        for index, work in enumerate(self._steps.pop(record.step, ())):
            stage = self._fleet.stages[index]
            if work.current != work.planned:
                names = {name for names in work.planned.reducers for name in names} - {*record.voters[index]}
                for worker in stage.holders:
                    if worker.is_responsive and worker.member.name in names and not worker.is_starved:
                        self._avoided_holders[worker.member.name] = now + TIMEOUTS.absence_s
        # The step that this commit makes runnable can start before the next `update_stages`.
        if self._candidates:
            self._renew_candidates()

    def handle_vote(self, name: str, vote: Vote) -> None:
        is_candidate = name in self._avoided_holders and vote.shards
        if is_candidate and vote.step > self._clock.get_recent_head(self._context.get_time()):
            del self._avoided_holders[name]

    def is_avoided(self, name: str) -> bool:
        return name in self._avoided_holders

    def discard_steps(self) -> None:
        """Forget all assignments, because the steps' plans have changed."""
        self._candidates, self._steps, self._overdue_count = {}, {}, 0

    def add_runnable_steps(self) -> None:
        for step in range(self._state.head + 1, self._clock.runnable_step + 1) if self._candidates else ():
            if step not in self._steps:
                planned = (self._plan_assignment(index, step) for index in self._candidates)
                self._steps[step] = [_StageWork(item, item) for item in planned]

    def update_stages(self) -> set[int]:
        """Follow the holders and their liveness. Return the stages in which a listed step has changed."""
        if not self._context.job.is_sharded:
            return set()
        now, workers = self._context.get_time(), self._fleet.workers
        self._departure_times = {
            name: time
            for name, time in self._departure_times.items()
            if now - time < TIMEOUTS.silence_s
            and name in workers
            and workers[name].member.role is Role.HOLDER
        }
        is_stuck = (self._clock.get_running_s(now) or 0.0) > self._health.get_stuck_timeout()
        self._is_blocked = is_stuck or bool(self._fleet.get_short_stages() or self._diagnosis.starved_stages)
        self._update_overdue_count()
        next_step, changed_stages = self._state.head + 1, set()
        # A holder starts a step only after it has applied the previous one, for which it then votes.
        last_started_step = next_step + self._committer.has_votes() + self._context.job.update_delay
        for index, stage in enumerate(self._fleet.stages):
            holders = self._list_usable_holders(stage)
            self._update_candidates(index, holders)
            for step, stages in self._steps.items():
                work = stages[index]
                old = work.current
                if step > last_started_step:
                    work.planned = work.current = self._plan_assignment(index, step)
                else:
                    self._repair_work(work, index, holders, is_next_step=step == next_step)
                if work.current != old:
                    changed_stages.add(index)
        return changed_stages

    def _list_usable_holders(self, stage: StageWorkers) -> list[WorkerState]:
        """A starved holder gets work only if the live others cannot commit."""
        unstarved = [worker for worker in stage.get_unstarved_holders() if self._is_working(worker)]
        is_starved_needed = count_hosts(unstarved) < QUORUM_SIZE
        responsive = [w for w in stage.holders if w.is_responsive and (is_starved_needed or not w.is_starved)]
        return _prefer_holders(responsive, [worker for worker in responsive if self._is_working(worker)])

    def _is_working(self, worker: WorkerState) -> bool:
        return worker.member.drain is not DrainKind.QUARANTINE and not has_reported_fault(worker, self._state)

    def _renew_candidates(self) -> None:
        self._candidates = {}
        for index, stage in enumerate(self._fleet.stages):
            self._update_candidates(index, self._list_usable_holders(stage))

    def _update_candidates(self, index: int, holders: list[WorkerState]) -> None:
        head, is_auto = self._state.head, self._context.job.has_auto_layout
        staying = _prefer_holders(holders, [w for w in holders if w.member.name not in self._departure_times])
        available = holders if is_auto else staying
        timely = [
            worker
            for worker in available
            if not NO_VERSION < worker.version < head - 1
            and not worker.has_lost_state
            and worker.member.name not in self._avoided_holders
        ]
        timely = _prefer_holders(available, timely)
        indexes = {w.member.name: w.member.replica_index for w in timely}
        trailing = [worker.member.name for worker in staying if worker.member.name not in indexes]
        departing = indexes.keys() - {
            w.member.name for w in _prefer_holders(timely, [w for w in timely if w in staying])
        }
        candidates = _Candidates(indexes, trailing, departing, self._fleet.stages[index].get_hosts())
        if candidates != self._candidates.get(index):
            candidates.ranking = self.layouts.rank_holders(index, timely) if is_auto else {}
            candidates.unmeasured = {w.member.name for w in timely if get_speed(w) is None}
            self._candidates[index] = candidates

    def count_shards(self, step: int) -> int:
        return count_step_shards(self._state, self._context.job, step)

    def lacks_leading_holders(self, stage: int, step: int) -> bool:
        """Return whether holders of `stage` compute more shards than the layout of `step` gives them."""
        holder_count = len(self._fleet.stages[stage].get_unstarved_holders())
        layout = get_step_layout(self._state, step)
        return QUORUM_SIZE <= holder_count < self.layouts.count_holders(layout)

    def _plan_assignment(self, index: int, step: int) -> StageAssignment:
        job, candidates, shard_count = self._context.job, self._candidates[index], self.count_shards(step)
        holder_count = self.layouts.count_holders(get_step_layout(self._state, step))
        departed = frozenset(name for name in candidates.departing if self._last_steps.get(name, 0) < step)
        if (key := (shard_count, holder_count, step % 2, departed)) not in candidates.assignments:
            if job.has_auto_layout:
                slots, slow = self._group_slots(index, holder_count, departed)
            else:
                slots, slow = self._choose_slots(index, shard_count)
            trailing, computation_count = candidates.trailing + slow, job.computations_per_shard
            candidates.assignments[key] = shard_layout.create_assignment(
                slots, trailing, shard_count, computation_count, step, candidates.hosts
            )
        return candidates.assignments[key]

    def _group_slots(
        self, index: int, holder_count: int, departed: Collection[str]
    ) -> tuple[list[str], list[str]]:
        """Like `_choose_slots`, but holders of similar speeds share a shard, whose size is for that speed."""
        candidates, group_size = self._candidates[index], self._context.job.computations_per_shard
        names = candidates.list_leading_order(holder_count, departed)[:holder_count]
        if len(names) < holder_count > group_size * MIN_AUTO_SHARD_COUNT:
            # The layout preceded the departure, and later ones are smaller.
            names = candidates.list_leading_order(holder_count, departed=())[:holder_count]
        elif len(names) < holder_count:
            # `choose_layout` returns the smallest layout for too few holders, whatever their speeds.
            slow = self._find_slow_holders(index, names, holder_count)
            names = [name for name in names if name not in slow]
        replicas = zip(*list_groups(holder_count, group_size), strict=True)
        slots = [names[rank] for replica in replicas for rank in replica if rank < len(names)]
        others = [name for name in candidates.ranking if name not in {*names, *candidates.departing}]
        return list(dict.fromkeys(slots)) if len(names) < holder_count else slots, others

    def _choose_slots(self, index: int, shard_count: int) -> tuple[list[str], list[str]]:
        """Return the timely holders of stage `index` in slot order, and those too slow for any slot."""
        leading_count = self._context.job.computations_per_shard * shard_count
        times_s = self.speeds.estimate_step_times(self._fleet.stages[index].holders)
        slots = shard_layout.fill_slots(self._candidates[index].indexes, leading_count, shard_count)
        slots = rank_slots(slots, times_s, (leading_count, shard_count))
        if not (slow := self._find_slow_holders(index, slots[:leading_count], leading_count)):
            return slots, []
        fast_indexes = {name: slot for slot, name in enumerate(slots[:leading_count]) if name not in slow}
        return shard_layout.fill_slots(fast_indexes, leading_count, shard_count), slow + slots[leading_count:]

    def _find_slow_holders(self, index: int, names: list[str], leading_count: int) -> list[str]:
        """Return those of `names` without which a step ends earlier, if the others can commit it."""
        holders = self._fleet.stages[index].holders
        estimate_times_s = functools.cache(functools.partial(self.speeds.estimate_step_times, holders))
        slow = find_slow_holders(names, leading_count, estimate_times_s)
        fast = [name for name in names if name not in slow]
        return slow if len(get_servers(fast, self._candidates[index].hosts)) >= QUORUM_SIZE else []

    def _repair_work(
        self, work: _StageWork, index: int, holders: list[WorkerState], is_next_step: bool
    ) -> None:
        """A holder that is only unresponsive keeps its work, which it continues if it returns."""
        job, stage = self._context.job, self._fleet.stages[index]
        counts: list[int] = [job.computations_per_shard] * len(work.planned.sources)
        if is_next_step:
            if not self._diagnosis.starved_stages:
                work.blocked_holders |= {
                    w.member.name for w in holders if get_activity(w) is Activity.CUT_OFF
                }
            for shard in self._find_overdue_groups(index) if self._overdue_count else ():
                counts[shard] += self._overdue_count
                work.is_overdue = True
            for shard, undecided_count in self._committer.undecided_counts.get(index, {}).items():
                counts[shard] = max(counts[shard], QUORUM_SIZE + undecided_count)
            work.had_one_holder |= len(stage.holders) == 1
            if work.had_one_holder:
                counts = [max(count, job.computations_per_shard + 1) for count in counts]
        if is_partly_reached := index in self.partly_reached_stages:
            counts = [max(count, count_hosts(holders)) for count in counts]
        connected = [w for w in holders if w.member.name not in work.blocked_holders]
        names = [worker.member.name for worker in _prefer_holders(holders, connected)]
        # A fault in an earlier step must not keep a holder from work that this step lacks holders for.
        preferred, hosts = [name for name in names if not self.is_avoided(name)], stage.get_hosts()
        if len(get_servers(preferred, hosts)) >= max(QUORUM_SIZE, *counts):
            names = preferred
        retained = {w.member.name for w in stage.holders if not w.is_responsive or w in holders}
        planned = work.planned
        is_usual = max(counts) == job.computations_per_shard and not (work.is_overdue or is_partly_reached)
        if is_usual and _is_complete(planned, set(names), max(counts), hosts):
            work.current = planned
        else:
            current = shard_layout.retain_holders(work.current, retained)
            # Overlapping steps run at once, so different holders stand in for them.
            names.sort(key=functools.partial(self._count_added_shards, index))
            work.current = shard_layout.repair_assignment(current, names, counts, hosts)
            if is_partly_reached or (is_next_step and self._overdue_count):
                work.current = shard_layout.promote_checkers(work.current)

    def _count_added_shards(self, index: int, name: str) -> int:
        """Return how many shards the repairs of the listed steps have given a holder of stage `index`."""
        works = (stages[index] for stages in self._steps.values())
        return sum(
            len(work.current.list_shards(name)) - len(work.planned.list_shards(name)) for work in works
        )

    def _find_overdue_groups(self, index: int) -> Collection[int]:
        """Without two votes, the only holder that has a shard's result may be unable to send it."""
        has_quorum = self._fleet.is_quorum(self._committer.get_counted_votes()[index])
        groups = self._committer.find_unconfirmed_groups(index)
        return groups if groups or has_quorum else range(self.count_shards(self._state.head + 1))

    def _update_overdue_count(self) -> None:
        stuck_s = self._health.get_stuck_time() or 0.0
        is_due = stuck_s > compute_backoff(self._health.get_stuck_timeout(), self._overdue_count)
        if is_due and not self._diagnosis.is_wait_explained():
            self._overdue_count += 1


def _prefer_holders(holders: list[WorkerState], preferred: list[WorkerState]) -> list[WorkerState]:
    """Return `preferred` if they can commit a step alone."""
    return preferred if count_hosts(preferred) >= QUORUM_SIZE else holders


def _is_complete(
    assignment: StageAssignment, holders: set[str], computation_count: int, hosts: Hosts
) -> bool:
    groups = assignment.list_shard_holders()
    return all(map(holders.issuperset, groups)) and all(
        len(get_servers(names, hosts)) >= computation_count for names in (*groups, *assignment.reducers)
    )
