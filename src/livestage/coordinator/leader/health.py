"""Decides whether the job is halted or stuck, and gives a stuck stage another learner."""

from livestage.coordinator.context import Context
from livestage.coordinator.leader.committer import Committer
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.leader.head_history import HeadHistory
from livestage.coordinator.leader.membership import Membership
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.schema import StoredState
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import NO_VERSION, StepFailure
from livestage.protocol.status import Halt, HaltReason, JobState

MIN_STUCK_TIMEOUT_S = 4.0
STUCK_STEP_TIME_FACTOR = 3.0
FIRST_STEP_STUCK_TIMEOUT_S = 15.0
"""Applies until this leader has measured a step."""
MAX_EXTRA_HOLDERS = 3
EXTRA_HOLDER_DURATION_S = 20.0
"""How long a stage keeps its extra holders once the head moves."""
MAX_SILENT_RERUNS = 4
BATCH_TIMEOUT_S = 3.0
MAX_TRACEBACK_LENGTH = 16_000


class Health:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        fleet: Fleet,
        history: HeadHistory,
        committer: Committer,
        membership: Membership,
        pending: PendingBatches,
    ) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._history = history
        self._committer = committer
        self._membership = membership
        self._pending = pending
        self._waiting_s = self._intervention_s = self._stuck_s = self._batch_seen_s = context.get_time()
        self._waiting_key = (0, 0)
        self._intervention_step = 0
        self._halt_key: object = None

    def find_halt(self) -> Halt | None:
        head, stages = self._state.head, self._fleet.stages
        if head > 0 and (
            lost := [index for index, stage in enumerate(stages) if not stage.get_live_holders()]
        ):
            learners = [
                w for index in lost for w in stages[index].learners if w.member.last_version != NO_VERSION
            ]
            holders = [worker for index in lost for worker in stages[index].holders]
            return self._create_halt(HaltReason.STAGE_LOST, lost, holders + learners, "")
        for index, stage in enumerate(stages):
            failures = [(w, failure) for w in stage.get_live_holders() if (failure := self._get_failure(w))]
            if failures and len(stage.get_live_holders()) - len(failures) < REQUIRED_VOTE_COUNT:
                traceback = failures[0][1].traceback[-MAX_TRACEBACK_LENGTH:]
                return self._create_halt(HaltReason.MODEL_ERROR, [index], [w for w, _ in failures], traceback)
        if self._committer.rerun_count >= MAX_SILENT_RERUNS:
            indexes = list(self._committer.tied_stages or self._committer.disagreeing_stages)
            holders = [worker for index in indexes for worker in stages[index].holders]
            detail = f"{self._committer.rerun_count} runs of step {head + 1} gave no two equal results"
            return self._create_halt(HaltReason.VOTES_DISAGREE, indexes, holders, detail)
        if self._context.get_time() - self._batch_seen_s > BATCH_TIMEOUT_S and head < self._state.tail:
            batch = self._state.batches[head + 1]
            detail = f"no reachable coordinator has sequence {batch.sequence} of producer {batch.producer!r}"
            return self._create_halt(HaltReason.BATCH_UNAVAILABLE, [], [], detail)
        return None

    def get_short_stages(self) -> list[int]:
        stages = enumerate(self._fleet.stages)
        return [index for index, stage in stages if len(stage.get_live_holders()) < REQUIRED_VOTE_COUNT]

    def get_job_state(self, halt: Halt | None) -> JobState:
        pause_step = self._state.settings.pause_step
        if halt is not None:
            return JobState.HALTED
        if self.get_short_stages():
            return JobState.DEGRADED if self._state.head else JobState.STARTING
        return (
            JobState.PAUSED
            if pause_step is not None and pause_step <= self._state.head + 1
            else JobState.RUNNING
        )

    def get_stuck_time(self) -> float | None:
        """Return for how long a runnable step has not committed, if that is longer than steps take."""
        waiting_s = self._context.get_time() - self._waiting_s
        return waiting_s if waiting_s > self._get_stuck_timeout() else None

    def handle_tick(self, is_step_runnable: bool) -> None:
        state, now_s = self._state, self._context.get_time()
        batch = state.batches.get(state.head + 1)
        if batch is None or self._pending.get_payload(batch.step, batch.batch_digest) is not None:
            self._batch_seen_s = now_s
        halt = self.find_halt()
        self._report_halt(halt)
        key = (state.head, state.generation)
        # A stage that waits for a copy blocks all others, unless a holder that lags blocks the promotion.
        is_copying = any(
            all(learner.version < state.head for learner in self._fleet.stages[index].learners)
            for index in self.get_short_stages()
        )
        if key != self._waiting_key or not is_step_runnable or halt is not None or is_copying:
            self._waiting_key, self._waiting_s = key, now_s
        extra_holders = self._membership.extra_holders
        if self._committer.rerun_count >= 2:
            for stage in self._committer.tied_stages:
                self._add_extra_holder(stage, limit=1)
        elif halt is not None and halt.reason is HaltReason.MODEL_ERROR:
            holders = self._fleet.stages[halt.stages[0]].get_live_holders()
            if len(halt.last_holders) < len(holders) and self._committer.get_counted_votes()[halt.stages[0]]:
                self._add_extra_holder(halt.stages[0], limit=1)  # The fault is the server's, not the batch's.
        elif now_s - max(self._waiting_s, self._intervention_s) > self._get_stuck_timeout():
            self._intervention_s = now_s
            if (stuck_stage := self._find_stuck_stage()) is not None:
                self._add_extra_holder(stuck_stage, MAX_EXTRA_HOLDERS)
        if state.head < self._intervention_step:
            self._stuck_s = now_s
        elif now_s - self._stuck_s > EXTRA_HOLDER_DURATION_S:
            extra_holders.clear()

    def _get_stuck_timeout(self) -> float:
        if self._history.step_time_s is None:
            return FIRST_STEP_STUCK_TIMEOUT_S
        return max(MIN_STUCK_TIMEOUT_S, STUCK_STEP_TIME_FACTOR * self._history.step_time_s)

    def _find_stuck_stage(self) -> int | None:
        """Return the first stage that lacks votes and has no learner yet, preferring evidence of a fault."""
        candidates = []
        for index, stage_votes in enumerate(self._committer.get_counted_votes()):
            stage = self._fleet.stages[index]
            if len(stage_votes) >= REQUIRED_VOTE_COUNT:
                continue
            working_count = sum(map(self._is_working, stage.get_live_holders()))
            extra_count = self._membership.extra_holders.get(index, 0)
            has_learner = any(
                learner.is_live and learner.version < self._state.head for learner in stage.learners
            )
            candidates.append(
                (working_count >= REQUIRED_VOTE_COUNT, has_learner, extra_count, working_count, index)
            )
        if not candidates or min(candidates)[1]:
            return None
        return min(candidates)[-1]

    def _is_working(self, worker: WorkerState) -> bool:
        report = worker.report
        return (
            report is not None
            and worker.version >= self._state.head
            and not (report.is_waiting_for_input or report.disk_error or self._get_failure(worker))
        )

    def _add_extra_holder(self, stage: int, limit: int) -> None:
        count = self._membership.extra_holders.get(stage, 0)
        if count < limit:
            self._membership.extra_holders[stage] = count + 1
            self._intervention_s, self._intervention_step = self._context.get_time(), self._state.head + 1
            message = (
                f"stage {stage} lacks two equal votes for step {self._state.head + 1}; it gets a learner"
            )
            self._context.report_incident("stage_stuck", message)

    def _get_failure(self, worker: WorkerState) -> StepFailure | None:
        failure = None if worker.report is None else worker.report.failure
        if failure is None or (failure.step, failure.generation) != (
            self._state.head + 1,
            self._state.generation,
        ):
            return None
        return failure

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
            message = (
                f"{halt.reason.value} in stages {list(halt.stages)} after step {halt.last_committed_step}"
            )
            self._context.report_incident("halted", message)
