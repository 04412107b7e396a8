"""Has all stages run committed sharded steps again, for a stage whose survivors lack those steps' records.

The sums of such a step existed only in that stage, and the other stages' records do not give their streams.
"""

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import NO_VERSION
from livestage.protocol.timeouts import TIMEOUTS


class Reruns:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet) -> None:
        self.first_step = 0
        """`View.rerun_step`."""
        self._context = context
        self._state = state
        self._fleet = fleet
        self._missing_steps: dict[int, int] = {}
        """For each stage that needs a rerun, the first step that none of its members has."""
        self._report_times: dict[int, float] = {}
        """Since when the stage's most advanced member has reported its next step as unavailable."""

    def handle_tick(self) -> None:
        if not self._context.job.is_sharded and self._state.settings.revision is None:
            return
        for index, stage in enumerate(self._fleet.stages):
            members = [w for w in stage.holders + stage.learners if w.is_live and _may_have_state(w, index)]
            self._update_stage(index, members)
        first_step = min(self._missing_steps.values(), default=0)
        if first_step and not all(map(self._can_run_steps, range(len(self._fleet.stages)))):
            first_step = 0  # The other stages would discard the head, and wait for this one's streams.
        if first_step != self.first_step:
            self._context.environment.log_event("rerun_step_changed", step=first_step)
        self.first_step = first_step

    def _can_run_steps(self, index: int) -> bool:
        """A short silence does not end a running rerun, whose start costs each holder a reload."""
        stage, now = self._fleet.stages[index], self._context.get_time()
        return any(
            (w.is_live or (self.first_step > 0 and w.liveness.get_silent_s(now) < TIMEOUTS.demotion_s))
            and _may_have_state(w, index)
            and not (w.report and w.report.progress and w.report.progress.is_state_obsolete)
            for w in stage.holders + stage.learners
        )

    def _update_stage(self, index: int, members: list[WorkerState]) -> None:
        step = max((worker.version for worker in members), default=self._state.head) + 1
        if step > self._state.head:
            self._missing_steps.pop(index, None)
            self._report_times.pop(index, None)
            return
        if index in self._missing_steps:
            # Versions fall while members reload their checkpoints.
            self._missing_steps[index] = max(self._missing_steps[index], step)
        reported_steps = [0 if w.report is None else w.report.unavailable_step for w in members]
        if step not in reported_steps or step <= self._state.progress.retention_floor:
            self._report_times.pop(index, None)
            return
        # A member that reports no unavailable step may still be replaying its own records.
        now = self._context.get_time()
        if now - self._report_times.setdefault(index, now) > TIMEOUTS.trend_s or all(reported_steps):
            self._missing_steps[index] = step


def _may_have_state(worker: WorkerState, stage: int) -> bool:
    return worker.version != NO_VERSION or worker.heartbeat is None or worker.heartbeat.disk_stage == stage
