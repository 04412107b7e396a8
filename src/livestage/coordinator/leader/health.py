"""Decides whether the job is halted, and for how long its next step has been stuck."""

from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import MAX_SILENT_RERUNS, Committer
from livestage.coordinator.leader.compute_upgrade import ComputeUpgrade
from livestage.coordinator.leader.fleet import Fleet, WorkerState, count_hosts
from livestage.coordinator.leader.step_clock import StepClock
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import MAX_TRACEBACK_LENGTH, NO_VERSION, StepFailure
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.status import Halt, HaltReason, JobState
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS


def get_current_failure(worker: WorkerState, state: StoredState) -> StepFailure | None:
    failure = None if worker.report is None else worker.report.failure
    is_current = failure is not None and (failure.step, failure.generation) == (
        state.head + 1,
        state.generation,
    )
    return failure if is_current else None


def has_reported_fault(worker: WorkerState, state: StoredState) -> bool:
    """Return whether the worker cannot write its disk, or fails in the next step."""
    return worker.report is not None and bool(worker.report.disk_error or get_current_failure(worker, state))


class Health:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        peers: Peers,
        fleet: Fleet,
        clock: StepClock,
        committer: Committer,
        upgrade: ComputeUpgrade,
    ) -> None:
        self._context = context
        self._state = state
        self._peers = peers
        self._fleet = fleet
        self._clock = clock
        self._committer = committer
        self._upgrade = upgrade
        self._waiting_time = self._batch_time = context.get_time()
        """Since when the next step has had no reason not to commit, and when its batch was last available."""
        self._waiting_key = (0, 0)
        self._halt_key: object = None

    def find_halt(self) -> Halt | None:
        head, stages = self._state.head, self._fleet.stages
        if head > 0 and (
            lost := [index for index, stage in enumerate(stages) if not stage.get_live_holders()]
        ):
            return self._find_stage_loss(lost)
        if (error := self._upgrade.get_error()) is not None:
            return self._create_halt(HaltReason.UPGRADE_REFUSED, [], [], error)
        for index, stage in enumerate(stages):
            holders = stage.get_live_holders()
            failures = [(w, failure) for w in holders if (failure := get_current_failure(w, self._state))]
            # A failing shard is passed from holder to holder, which would take long to reach all of them.
            is_shard_failing = (
                self._context.job.is_sharded
                and len(failures) >= 2 * QUORUM_SIZE
                and count_hosts(w for w, _ in failures) >= QUORUM_SIZE
            )
            working = (w for w in holders if not get_current_failure(w, self._state))
            if is_shard_failing or (failures and count_hosts(working) < QUORUM_SIZE):
                traceback = failures[0][1].traceback[-MAX_TRACEBACK_LENGTH:]
                return self._create_halt(HaltReason.MODEL_ERROR, [index], [w for w, _ in failures], traceback)
        if self._committer.rerun_count >= MAX_SILENT_RERUNS:
            indexes = list(self._committer.tied_stages or self._committer.disagreeing_stages)
            holders = [worker for index in indexes for worker in stages[index].holders]
            detail = f"{self._committer.rerun_count} runs of step {head + 1} gave no two equal results"
            return self._create_halt(HaltReason.VOTES_DISAGREE, indexes, holders, detail)
        if self._context.get_time() - self._batch_time > TIMEOUTS.demotion_s and head < self._state.tail:
            batch = self._state.batches[head + 1]
            detail = f"no reachable coordinator has sequence {batch.sequence} of producer {batch.producer!r}"
            return self._create_halt(HaltReason.BATCH_UNAVAILABLE, [], [], detail)
        return None

    def get_job_state(self, halt: Halt | None) -> JobState:
        pause_step = self._state.settings.pause_step
        if halt is not None:
            return JobState.HALTED
        if self._state.head and not all(stage.get_live_holders() for stage in self._fleet.stages):
            return JobState.UNRESPONSIVE
        if self._fleet.get_short_stages():
            return JobState.DEGRADED if self._state.head else JobState.STARTING
        is_paused = pause_step is not None and pause_step <= self._state.head + 1
        return JobState.PAUSED if is_paused else JobState.RUNNING

    def get_stuck_timeout(self) -> float:
        if (latency_s := self._clock.step_latency_s) is None or not self._clock.has_samples:
            return TIMEOUTS.trend_s
        return max(TIMEOUTS.demotion_s + TIMEOUTS.silence_s, OVERDUE_STEP_FACTOR * latency_s)

    def get_stuck_time(self) -> float | None:
        """Return for how long a runnable step has not committed, if that is longer than steps take."""
        waiting_s = self._context.get_time() - self._waiting_time
        return waiting_s if waiting_s > self.get_stuck_timeout() else None

    def handle_tick(self, has_next_batch: bool, has_starved_stage: bool) -> Halt | None:
        state, now = self._state, self._context.get_time()
        if has_next_batch or state.head == state.tail:
            self._batch_time = now
        halt = self.find_halt()
        self._report_halt(halt)
        key = (state.head, state.generation)
        # A stage that waits for a copy blocks all others, unless a holder that lags blocks the promotion.
        is_copying = any(
            all(learner.version < state.head for learner in self._fleet.stages[index].learners)
            for index in self._fleet.get_short_stages()
        )
        if (
            key != self._waiting_key
            or self._clock.runnable_step == state.head
            or (halt is not None and halt.reason is not HaltReason.VOTES_DISAGREE)
            or is_copying
            or has_starved_stage
            or state.get_pending_rollback()
        ):
            self._waiting_key, self._waiting_time = key, now
        return halt

    def _find_stage_loss(self, lost: list[int]) -> Halt | None:
        """The holders may only be cut off from this leader, so it waits until no peer counts them."""
        stages, now = self._fleet.stages, self._context.get_time()
        holders = [worker for index in lost for worker in stages[index].holders]
        is_recent = all(
            any(worker.liveness.get_silent_s(now) < TIMEOUTS.demotion_s for worker in stages[index].holders)
            for index in lost
        )
        is_reported = self._halt_key == (HaltReason.STAGE_LOST, self._state.head)
        if not is_reported and (
            is_recent or self._peers.get_highest_worker_count() > self._peers.count_workers()
        ):
            return None
        learners = [
            w for index in lost for w in stages[index].learners if w.member.last_version != NO_VERSION
        ]
        return self._create_halt(HaltReason.STAGE_LOST, lost, holders + learners, "")

    def _create_halt(
        self, reason: HaltReason, stages: list[int], holders: list[WorkerState], detail: str
    ) -> Halt:
        return Halt(
            reason=reason,
            stages=tuple(stages),
            last_committed_step=self._state.head,
            last_holders=tuple(worker.member.name for worker in holders),
            detail=detail,
        )

    def _report_halt(self, halt: Halt | None) -> None:
        key = None if halt is None else (halt.reason, halt.last_committed_step)
        if key == self._halt_key:
            return
        self._halt_key = key
        if halt is None:
            self._context.report_incident("halt_ended", f"the halt at step {self._state.head} has ended")
        else:
            message = f"Training halted with reason {halt.reason.value} after step {halt.last_committed_step}"
            self._context.report_incident("halted", message)
