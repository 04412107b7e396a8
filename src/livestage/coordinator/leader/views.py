"""Sends each worker the part of the stored state that concerns it, whenever that part changes."""

from collections.abc import Iterable
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.leader.assignments import Assignments
from livestage.coordinator.leader.controls import create_step_spec
from livestage.coordinator.leader.diagnosis import Diagnosis
from livestage.coordinator.leader.effectiveness import Effectiveness
from livestage.coordinator.leader.fleet import Fleet, StageWorkers, WorkerState, count_hosts
from livestage.coordinator.leader.migrations import Migrations
from livestage.coordinator.leader.reachability import Reachability
from livestage.coordinator.leader.replica_order import order_replicas
from livestage.coordinator.leader.reruns import Reruns
from livestage.coordinator.leader.revisions import Revisions
from livestage.coordinator.leader.slow_steps import list_restarting_holders
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.leader.throttle import Throttle
from livestage.coordinator.leader.view_sender import OwnFields, ViewSender
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import NO_VERSION, Peer, ReadinessProbe, Role, View
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.records import Rollback, StepSpec
from livestage.protocol.revocations import sign_revocations
from livestage.protocol.shards import StepAssignment


class _StageView(NamedTuple):
    peers: tuple[Peer, ...] = ()
    sources: tuple[Peer, ...] = ()
    """`peers` for the adjacent stages, which take no tensors from `Views._list_avoided_sources`."""
    is_step_slow: bool = False
    restarting_holders: tuple[str, ...] = ()
    is_short_of_holders: bool = False
    is_step_deferred: bool = False
    deferred_learners: tuple[str, ...] = ()
    copy_relays: tuple[tuple[str, str], ...] = ()
    migration_version: int = 0
    """The newest of the stage. Its members confirm an exit by reporting a view that follows it."""
    probe: ReadinessProbe = ReadinessProbe()
    drain_deadline: float | None = None


def _create_peer(worker: WorkerState, retention_floor: int) -> Peer:
    member, is_holder = worker.member, worker.member.role is Role.HOLDER
    has_outputs = is_holder or worker.version >= retention_floor
    is_draining = member.drain is not None
    return Peer(member.name, member.address, is_holder, worker.is_responsive, has_outputs, is_draining)


def _find_drain_deadline(holders: list[WorkerState]) -> float | None:
    if count_hosts(worker for worker in holders if worker.member.drain is None) >= QUORUM_SIZE:
        return None
    return min(filter(None, (worker.member.drain_deadline for worker in holders)), default=None)


def _is_retiring_with_state(worker: WorkerState) -> bool:
    """Such a worker is told only the outcome, so it still has its state in memory if it returns.

    One that refuses the job needs views, since a revision can end its refusal.
    """
    is_refused = worker.heartbeat is not None and worker.heartbeat.refusal is not None
    return worker.member.is_retiring and worker.member.last_version != NO_VERSION and not is_refused


class Views:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        clock: StepClock,
        migrations: Migrations,
        throttle: Throttle,
        assignments: Assignments,
        reruns: Reruns,
        diagnosis: Diagnosis,
        effectiveness: Effectiveness,
        reachability: Reachability,
        revisions: Revisions,
    ) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._clock = clock
        self._migrations = migrations
        self._throttle = throttle
        self._assignments = assignments
        self._reruns = reruns
        self._diagnosis = diagnosis
        self._effectiveness = effectiveness
        self._reachability = reachability
        self._revisions = revisions
        self._step_assignments: dict[int, tuple[StepAssignment, ...]] = {}
        self._priority_stages: set[int] = set()
        self._sequence = 0
        self._is_compute_bound = False
        self._stages: dict[int, _StageView] = {}
        self._learner_floors: dict[int, int] = {}
        self._specs: tuple[StepSpec, ...] = ()
        self._rollback: Rollback | None = None
        self._job_view: object = None
        self._fleet_view: object = None
        """What concerns workers without a stage too."""
        self.sender = ViewSender(context, fleet)

    def publish_steps(self) -> None:
        """Send views if the head, floor, generation, runnable steps or revocations changed."""
        self._publish_views(set(), ())

    def publish_members(self, changed_workers: Iterable[str] = ()) -> None:
        """Also send views to stages whose members changed, their neighbors and `changed_workers`."""
        recent_head = self._clock.get_recent_head(self._context.get_time())
        stages = self._priority_stages ^ self._throttle.priority_stages
        self._priority_stages = self._throttle.priority_stages
        for index, stage in enumerate(self._fleet.stages):
            if (stage_view := self._create_stage_view(index, stage, recent_head)) != self._stages.get(index):
                self._stages[index] = stage_view
                stages |= {index - 1, index, index + 1}
            versions = {worker.needed_version for worker in stage.learners + stage.former_members}
            old_floor = self._learner_floors.get(index, NO_VERSION)
            floor = self._learner_floors[index] = min(versions - {NO_VERSION}, default=NO_VERSION)
            if floor != NO_VERSION and not NO_VERSION < old_floor <= floor:
                stages.add(index)
        for index in self._assignments.update_stages():
            stages |= {index - 1, index, index + 1}
        self._publish_views(stages, changed_workers)

    def _publish_views(self, stages: set[int], changed_workers: Iterable[str]) -> None:
        state, fleet = self._state, self._fleet
        steps = range(state.head + 1, self._clock.runnable_step + 1)
        self._specs = tuple(create_step_spec(state, step, self._context.manifest) for step in steps)
        self._assignments.add_runnable_steps()
        floor = state.progress.retention_floor
        active = state.get_active_rollback()
        self._rollback = None if active is None else active.target
        job_view = (state.head, state.generation, floor, self._specs, self._reruns.first_step, self._rollback)
        if job_view != self._job_view:
            self._is_compute_bound = fleet.is_compute_bound(self._clock.step_time_s)
        fleet_view = (state.settings.revoked, state.settings.revision, self._revisions.proposal)
        names = dict.fromkeys(fleet.workers if fleet_view != self._fleet_view else changed_workers)
        for index, stage in enumerate(fleet.stages):
            if index in stages or job_view != self._job_view:
                self._step_assignments[index] = self._assignments.get_step_assignments(index)
                names |= {worker.member.name: None for worker in stage.holders + stage.learners}
        self._job_view, self._fleet_view = job_view, fleet_view
        if not names:
            return
        self._sequence += 1
        create_shared_view = cache(self._create_shared_view)
        for name in names:
            if (worker := fleet.workers.get(name)) is not None and not _is_retiring_with_state(worker):
                own_stage = worker.member.stage if worker.is_member else None
                shared_view = create_shared_view(own_stage, worker.member.role)
                self.sender.send_view(worker, shared_view, self._create_own_fields(worker, own_stage))
            else:
                self.sender.discard_view(name)

    def _create_stage_view(self, index: int, stage: StageWorkers, recent_head: int) -> _StageView:
        floor = self._state.progress.retention_floor
        previous = self._stages.get(index, _StageView())
        is_slow, restarting_holders = list_restarting_holders(
            stage,
            self._state.head,
            lambda: self._assignments.get_next_assignment(index),
            previous.restarting_holders,
        )
        peers = tuple(_create_peer(w, floor) for w in order_replicas(stage, recent_head) + stage.learners)
        avoided_names = self._list_avoided_sources(index, stage)
        holders = [w for w in stage.get_live_holders() if w.member.name not in self._diagnosis.excluded_names]
        return _StageView(
            peers,
            tuple(replace(p, is_responsive=False) if p.name in avoided_names else p for p in peers)
            if avoided_names
            else peers,
            is_slow,
            restarting_holders,
            count_hosts(holders) < QUORUM_SIZE,
            self._migrations.is_step_deferred(index),
            tuple(filter(self._migrations.is_deferred, (worker.member.name for worker in stage.learners))),
            self._migrations.list_relays(index),
            max((w.member.migration_version for w in stage.learners + stage.former_members), default=0),
            self._context.readiness.get_stage_probe(index),
            _find_drain_deadline(holders),
        )

    def _list_avoided_sources(self, index: int, stage: StageWorkers) -> list[str]:
        """Return the starved holders, and one of a tie, so that the adjacent stages' own ties show.

        With shards, the assignments name the sources instead.
        """
        if self._context.job.is_sharded:
            return []
        names = [name] if (name := self._effectiveness.tied_holders.get(index)) else []
        if self._diagnosis.starved_times and any(
            worker.is_responsive and worker.member.name not in names
            for worker in stage.get_unstarved_holders()
        ):
            names += (worker.member.name for worker in stage.holders if worker.is_starved)
        return names

    def _create_own_fields(self, worker: WorkerState, stage: int | None) -> OwnFields:
        member, own = worker.member, None if stage is None else self._stages.get(stage)
        return {
            "recipient": member.name,
            "incarnation": member.incarnation,
            "role": member.role,
            "epoch": member.epoch,
            "should_restart_call": own is not None and member.name in own.restarting_holders,
            "is_copy_deferred": own is not None and member.name in own.deferred_learners,
            "dial_targets": self._reachability.targets.get(member.name, ()),
        }

    def _create_shared_view(self, stage: int | None, role: Role) -> View:
        """Return the view of all workers with `stage` and `role`, without their own fields."""
        state, empty = self._state, _StageView()
        upstream, own, downstream = (
            empty if stage is None else self._stages.get(stage + offset, empty) for offset in (-1, 0, 1)
        )
        return View(
            term=state.term,
            sequence=self._sequence,
            leader=self._context.name,
            leader_incarnation=self._context.incarnation,
            recipient="",
            membership_version=state.membership_version,
            incarnation=0,
            role=role,
            stage=stage,
            epoch=0,
            generation=state.generation,
            head=state.head,
            head_commit=state.commits[state.head].get_stage_commit(stage)
            if state.head and stage is not None
            else None,
            pending=() if stage is None else self._specs,
            retention_floor=state.progress.retention_floor,
            learner_floor=NO_VERSION if stage is None else self._learner_floors[stage],
            is_urgent=own.is_short_of_holders and role is Role.LEARNER,
            upstream=upstream.sources,
            members=own.peers,
            downstream=downstream.sources,
            step_time_s=self._clock.step_latency_s or 0.0,
            step_period_s=self._clock.step_period_s,
            assignments=() if stage is None else self._step_assignments[stage],
            is_compute_bound=self._is_compute_bound,
            rerun_step=self._reruns.first_step,
            revoked=state.settings.revoked,
            revocation_tag=sign_revocations(state.settings.revoked, self._context.revocation_key).tag,
            revision=state.settings.revision,
            revision_step=state.settings.revision_step,
            split_step=state.settings.split_step,
            proposal=self._revisions.proposal,
            rollback=None if stage is None else self._rollback,
            is_step_slow=own.is_step_slow,
            probe=own.probe,
            copy_relays=own.copy_relays,
            is_step_deferred=own.is_step_deferred and role is Role.HOLDER,
            has_learner_priority=stage in self._priority_stages,
            drain_time_left_s=own.drain_deadline
            and own.drain_deadline - self._context.environment.get_unix_time(),
        )
