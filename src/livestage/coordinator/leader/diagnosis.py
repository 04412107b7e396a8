"""The one judgment of why a step is late. See journal/late-steps.md.

`get_activity` reduces a worker's report to one value. `Diagnosis` adds what takes time or several workers to
tell. Shard repairs, routing, blame, placement, the copy queue and the status read these, and no report.
"""

import enum
from collections.abc import Collection, Iterable
from typing import NamedTuple

from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import StepVotes
from livestage.coordinator.leader.fleet import Fleet, StageWorkers, WorkerState, count_hosts
from livestage.coordinator.readiness import has_disk_problem
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import Role
from livestage.protocol.quorum import QUORUM_SIZE, has_hosts_for_quorums
from livestage.protocol.timeouts import TIMEOUTS


class Activity(enum.Enum):
    UNKNOWN = "unknown"
    """It has not reported in its epoch."""
    STARVED = "starved"
    """Other processes leave its server no CPU time. It still stores and serves its state."""
    COMPUTING = "computing"
    CUT_OFF = "cut_off"
    """It waits for an adjacent stage, which does not answer or does not deliver."""
    IDLE = "idle"
    """It has finished, or waits for a peer that answers."""


def get_activity(worker: WorkerState) -> Activity:
    if worker.is_starved:
        return Activity.STARVED
    if (report := worker.report) is None:
        return Activity.UNKNOWN
    if report.is_computing:
        return Activity.COMPUTING
    return Activity.CUT_OFF if report.is_waiting_for_input else Activity.IDLE


class _Outages(NamedTuple):
    """A worker's outages, each within `TIMEOUTS.absence_s` of the previous one."""

    is_repeated: bool
    end_time: float


class Diagnosis:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet) -> None:
        self.starved_stages: list[int] = []
        """Those whose commits need a starved holder. All other holders then only wait."""
        self.delayed_stages: set[int] = set()
        """Those that were among `starved_stages` since the last commit."""
        self.starved_times: dict[str, float] = {}
        """Since when each live worker has been starved."""
        self.excluded_names: set[str] = set()
        """The starved workers that placement treats as absent."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._available_roles: dict[str, Role] = {}
        """Of the members that were live, and not excluded, at the last tick."""
        self._lasting_names: set[str] = set()
        """Those of `excluded_names` whose starvation was lasting at the last tick."""
        self._outages: dict[str, _Outages] = {}
        self._head = state.head

    def handle_tick(self, unusable_names: Collection[str]) -> bool:
        """Return whether `excluded_names` has changed. No stage can get a copy on `unusable_names`."""
        now, old_names = self._context.get_time(), self.excluded_names
        starved = [w for w in self._fleet.workers.values() if w.is_starved and w.is_live]
        self.starved_times = {w.member.name: self.starved_times.get(w.member.name, now) for w in starved}
        stages = enumerate(self._fleet.stages if starved else ())
        self.starved_stages = [index for index, stage in stages if _needs_starved_holder(stage)]
        self.delayed_stages = {
            *self.starved_stages,
            *(self.delayed_stages if self._head == self._state.head else ()),
        }
        self._head, self.excluded_names = self._state.head, set()
        if starved and self._has_servers_for_quorums(unusable_names):
            self.excluded_names = {
                w.member.name for w in starved if not w.is_member or self.is_starvation_lasting(w.member.name)
            }
        self._record_outages(now)
        return self.excluded_names != old_names

    def is_starvation_lasting(self, name: str) -> bool:
        """A member gets as long as a silent one, so that a burst of other work moves no server."""
        now = self._context.get_time()
        return now - self.starved_times.get(name, now) >= TIMEOUTS.silence_s

    def is_unstable(self, name: str) -> bool:
        """Return whether a worker has repeatedly been silent, starved or demoted."""
        return name in self._outages and self._outages[name].is_repeated

    def get_stable_duration(self, name: str) -> float:
        """Return the seconds since the last outage of an unstable worker."""
        return self._context.get_time() - self._outages[name].end_time

    def is_wait_explained(self) -> bool:
        """Return whether a stage is starved or busy with its batch, so that more work would only add time."""
        return bool(self.starved_stages) or any(map(_are_all_computing, self._fleet.stages))

    def find_delaying_holders(
        self, counted: StepVotes, awaited_stages: Collection[int], is_stuck: bool
    ) -> set[str]:
        """Return the holders without a vote that have their inputs, or are the likeliest reason why none has.

        `awaited_stages` are those that lack votes for a runnable step. Starved holders are judged by
        `excluded_names` instead.
        """
        stages, delaying = self._fleet.stages, []
        for index in awaited_stages:
            has_inputs = all(counted[max(0, index - 1) : index] + counted[index + 1 : index + 2])
            if has_inputs and index not in self.starved_stages:
                delaying += self._list_holders_with_inputs(stages[index], bool(counted[index]))
        if is_stuck and not self.is_wait_explained():
            delaying += self._list_blocking_holders([stages[index] for index in awaited_stages])
        return {worker.member.name for worker in delaying if not worker.is_starved}

    def _list_holders_with_inputs(self, stage: StageWorkers, has_votes: bool) -> list[WorkerState]:
        """A call counts only once a peer has voted. With shards, the other holders wait for that call."""
        holders = stage.get_live_holders()
        computing = _filter_workers(holders, Activity.COMPUTING)
        is_piece_awaited = self._context.job.is_sharded and bool(computing)
        stalled = [] if is_piece_awaited else _filter_workers(holders, Activity.IDLE, Activity.CUT_OFF)
        return stalled + [w for w in holders if has_votes and w.member.promotion_version < self._state.head]

    def _list_blocking_holders(self, stages: list[StageWorkers]) -> list[WorkerState]:
        """Return the unready holders of the stage with the fewest ready ones, if those cannot commit.

        A holder that is cut off is unready only if no holder computes, since it may be waiting for that one.
        """
        groups = [stage.get_live_holders() for stage in stages]
        is_link_suspect = not any(_filter_workers(holders, Activity.COMPUTING) for holders in groups)

        def is_ready(worker: WorkerState) -> bool:
            if (activity := get_activity(worker)) is Activity.CUT_OFF:
                return not is_link_suspect
            return activity is Activity.IDLE and worker.version >= self._state.head

        holders = min(groups, key=lambda workers: count_hosts(filter(is_ready, workers)), default=[])
        is_blocking = count_hosts(filter(is_ready, holders)) < QUORUM_SIZE
        return [worker for worker in holders if is_blocking and not is_ready(worker)]

    def _has_servers_for_quorums(self, unusable_names: Collection[str]) -> bool:
        """Otherwise some stage needs a starved holder wherever the others are, and so no move helps."""
        addresses = [
            worker.member.address
            for name, worker in self._fleet.workers.items()
            if _can_compute(worker) and (worker.member.role is Role.HOLDER or name not in unusable_names)
        ]
        stage_count = len(self._fleet.stages)
        if self._fleet.has_hosts_for_quorums:
            return has_hosts_for_quorums(addresses, stage_count)
        return len(addresses) >= QUORUM_SIZE * stage_count

    def _record_outages(self, now: float) -> None:
        """An outage that a stage's other holders share is more likely the fault of the leader's link."""
        old_roles, workers = self._available_roles, self._fleet.workers
        roles = self._available_roles = {
            worker.member.name: worker.member.role
            for stage in self._fleet.stages
            for worker in stage.holders + stage.learners
            if worker.is_live and worker.member.name not in self.excluded_names
        }
        self._outages = {
            name: item._replace(end_time=now) if workers[name].is_member and name not in roles else item
            for name, item in self._outages.items()
            if name in workers and now - item.end_time < TIMEOUTS.absence_s
        }
        for name, _ in old_roles.items() - roles.items():
            worker = workers.get(name)
            if worker is not None and not worker.is_member and self.is_unstable(name):
                self._add_outage(name, now)  # Or it would replace a holder whose outages were as long ago.
            if (
                worker is None
                or not worker.is_member
                or worker.member.drain
                or roles.get(name) is Role.HOLDER
            ):
                continue
            holders = self._fleet.stages[worker.member.stage or 0].holders
            if any(other.is_responsive and other is not worker for other in holders):
                self._add_outage(name, now)
        # A spare with the same load as an unstable holder would only cost a copy, and be replaced in turn.
        old_names = self._lasting_names
        self._lasting_names = set(filter(self.is_starvation_lasting, self.excluded_names))
        for name in sorted(self._lasting_names - old_names):
            if not workers[name].is_member:
                self._add_outage(name, now)

    def _add_outage(self, name: str, now: float) -> None:
        if name in self._outages and not self.is_unstable(name):
            self._context.environment.log_event("worker_unstable", worker=name)
        self._outages[name] = _Outages(name in self._outages, now)


def _filter_workers(workers: Iterable[WorkerState], *activities: Activity) -> list[WorkerState]:
    return [worker for worker in workers if get_activity(worker) in activities]


def _needs_starved_holder(stage: StageWorkers) -> bool:
    return count_hosts(stage.get_unstarved_holders()) < QUORUM_SIZE <= count_hosts(stage.get_live_holders())


def _are_all_computing(stage: StageWorkers) -> bool:
    holders = stage.get_unstarved_holders()
    return len(holders) >= QUORUM_SIZE and all(get_activity(w) is Activity.COMPUTING for w in holders)


def _can_compute(worker: WorkerState) -> bool:
    member, heartbeat = worker.member, worker.heartbeat
    has_problem = heartbeat is not None and bool(heartbeat.refusal or has_disk_problem(heartbeat))
    is_in_service = member.drain is None and member.role is not Role.RELEASED
    return worker.is_live and is_in_service and not (worker.is_starved or has_problem)
