"""Sends each worker the part of the stored state that concerns it."""

from typing import NamedTuple

from livestage.coordinator.context import Context
from livestage.coordinator.leader.controls import create_step_spec
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.schema import StoredState
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import NO_VERSION, BatchResponse, Heartbeat, Peer, Role, View
from livestage.protocol.records import StageCommit, StepSpec
from livestage.transfer.batch_fetcher import MAX_PUSHED_BATCH_BYTES

RESEND_INTERVAL_S = 0.1


class _StageView(NamedTuple):
    head_commit: StageCommit | None = None
    learner_floor: int = NO_VERSION
    is_short_of_holders: bool = False
    upstream: tuple[Peer, ...] = ()
    members: tuple[Peer, ...] = ()
    downstream: tuple[Peer, ...] = ()


class Views:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet, pending: PendingBatches) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._pending = pending
        self._sequence = 0
        self._peers: dict[int, tuple[Peer, ...]] = {}
        self._specs: tuple[StepSpec, ...] = ()
        self._published: object = None
        self._revoked = state.settings.revoked
        self._pushed_step = state.head

    def publish_changes(self, last_runnable_step: int) -> None:
        """Send a new view to each worker whose part of the state has changed."""
        state, fleet = self._state, self._fleet
        steps = range(state.head + 1, last_runnable_step + 1)
        self._specs = tuple(create_step_spec(state, step, self._context.manifest) for step in steps)
        published = (state.head, state.generation, self._specs)
        stages = set(range(len(fleet.stages))) if published != self._published else set()
        for stage in fleet.changed_stages:
            self._peers.pop(stage, None)
            stages.update(index for index in (stage - 1, stage, stage + 1) if 0 <= index < len(fleet.stages))
        if state.settings.revoked != self._revoked:
            stages = set(range(len(fleet.stages)))
            fleet.changed_workers = dict.fromkeys(fleet.workers)
        self._published, self._revoked = published, state.settings.revoked
        self._sequence += bool(stages or fleet.changed_workers)
        for stage in sorted(stages):
            if stage == 0 or stage == len(fleet.stages) - 1:
                self._push_batches(stage)  # First, since a worker fetches a listed batch that it lacks.
            stage_view = self._create_stage_view(stage)
            for worker in fleet.stages[stage].holders + fleet.stages[stage].learners:
                self._send_view(worker, stage, stage_view)
        for name in fleet.changed_workers:
            if not fleet.workers[name].is_member:
                self._send_view(fleet.workers[name], None, _StageView())
        self._pushed_step = max(self._pushed_step, last_runnable_step)
        fleet.changed_stages, fleet.changed_workers = set(), {}

    def repeat_view(self, worker: WorkerState, heartbeat: Heartbeat) -> None:
        view, now_s = worker.view, self._context.get_time()
        if view is None or (heartbeat.term, heartbeat.view_sequence) == (view.term, view.sequence):
            return
        if now_s - worker.view_sent_s >= RESEND_INTERVAL_S:
            worker.view_sent_s = now_s
            self._context.environment.send(worker.member.name, view)

    def _get_peers(self, stage: int) -> tuple[Peer, ...]:
        if not 0 <= stage < len(self._fleet.stages):
            return ()
        if stage not in self._peers:
            workers = self._fleet.stages[stage].holders + self._fleet.stages[stage].learners
            self._peers[stage] = tuple(
                Peer(w.member.name, w.member.address, w.member.role is Role.HOLDER, w.is_live)
                for w in workers
            )
        return self._peers[stage]

    def _create_stage_view(self, index: int) -> _StageView:
        stage, head = self._fleet.stages[index], self._state.head
        needed_versions = [
            w.needed_version for w in stage.learners + stage.released if w.needed_version != NO_VERSION
        ]
        return _StageView(
            self._state.commits[head].get_stage_commit(index) if head else None,
            min(needed_versions, default=NO_VERSION),
            len(stage.get_live_holders()) < REQUIRED_VOTE_COUNT,
            self._get_peers(index - 1),
            self._get_peers(index),
            self._get_peers(index + 1),
        )

    def _send_view(self, worker: WorkerState, stage: int | None, stage_view: _StageView) -> None:
        state, member = self._state, worker.member
        worker.view = View(
            term=state.term,
            sequence=self._sequence,
            incarnation=member.incarnation,
            role=member.role,
            stage=stage,
            epoch=member.epoch,
            generation=state.generation,
            head=state.head,
            head_commit=stage_view.head_commit,
            pending=() if stage is None else self._specs,
            retention_floor=state.progress.retention_floor,
            learner_floor=stage_view.learner_floor,
            is_urgent=stage_view.is_short_of_holders and member.role is Role.LEARNER,
            upstream=stage_view.upstream,
            members=stage_view.members,
            downstream=stage_view.downstream,
            revoked=self._revoked,
            is_copy_deferred=worker.is_copy_deferred,
            acknowledged_base_version=worker.acknowledged_base_version,
        )
        if member.role is Role.HOLDER and not worker.holder_view_sequence:
            worker.holder_view_sequence = self._sequence
        if worker.is_live:
            worker.view_sent_s = self._context.get_time()
            self._context.environment.send(member.name, worker.view)

    def _push_batches(self, stage: int) -> None:
        for spec in self._specs:
            payload = self._pending.get_payload(spec.step, spec.batch_digest)
            if (
                spec.step > self._pushed_step
                and payload is not None
                and len(payload) <= MAX_PUSHED_BATCH_BYTES
            ):
                for worker in self._fleet.stages[stage].get_live_holders():
                    self._context.environment.send(worker.member.name, BatchResponse(spec.step, payload))
