"""Interrupts a call of the executor that does not return, unless it is slow on every holder of the stage.

One worker cannot tell a slow call from a hung one, so each further attempt gets a longer timeout.
A call that is slow on every holder may have hung on all, so one restarts once, and the rest do if that helps.
That repeats for each call of a step. If a call is slow again after its restart, only that holder keeps
restarting it, with a doubling timeout, so every finite series of hangs ends.
"""

from livestage.protocol.environment import Lane
from livestage.protocol.messages import View
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS
from livestage.worker.actions import Outbox, StopExecutor, Task
from livestage.worker.step_tasks import RunPass

_NO_STEP = 0
"""The step of a call that builds the stage or loads a state."""


def _get_call_key(task: Task | None) -> tuple[object, ...]:
    """Return a value that is equal for all attempts of a call within a step."""
    return (task.stream, task.direction, task.microbatch) if isinstance(task, RunPass) else (type(task),)


def _compute_retry_timeout(interrupted_s: float) -> float:
    """Return the timeout after an attempt of `interrupted_s`. A slow call is likelier than two hangs."""
    return max(TIMEOUTS.absence_s, 2 * interrupted_s) if interrupted_s else 0.0


class Watchdog:
    def __init__(self, outbox: Outbox) -> None:
        self.slow_step = _NO_STEP
        """See `Heartbeat.slow_step`."""
        self.hung_step = _NO_STEP
        """See `Heartbeat.hung_step`."""
        self.restarted_task: Task | None = None
        """The last that `View.should_restart_call` interrupted. Its error is no failure of the step."""
        self._outbox = outbox
        self._restarted_step = _NO_STEP
        self._restarted_calls: list[tuple[object, ...]] = []
        """The keys of the restarted calls of `_restarted_step`."""
        self._retry_timeout_s = 0.0
        """The least duration of the next restarted call, unless the last restart has ended a hang."""
        self._has_peer_hung = False
        """Whether the last restart was requested because another holder's restart had ended a slow call."""
        self._idle_s: float | None = None
        """The time without a call. `None` unless a restart has yet to show whether the slow call recurs."""
        self._task: Task | None = None
        self._running_s = 0.0
        """Counted in ticks, so that a pause of the whole server is no hang."""
        self._hung_s: dict[int, float] = {}
        """By step, the duration of the last interrupted call."""
        self._shared_s: dict[int, float] = {}
        """By step, the longest that a call ran while every holder was in a slow call."""

    def get_hang_duration(self, step: int) -> float:
        """Return after how long a call of `step` was last interrupted, or 0."""
        return self._hung_s.get(step, 0.0)

    def get_running_s(self, task: Task | None) -> float:
        return self._running_s if task is self._task else 0.0

    def handle_result(self, task: Task) -> None:
        if self._idle_s is not None and _get_call_key(task) == self._restarted_calls[-1]:
            self.hung_step, self._idle_s = self._restarted_step, None

    def handle_tick(self, running_step: int | None, last_compute_s: float, view: View) -> None:
        task, step = self._outbox.get_running_task(Lane.COMPUTE), running_step or _NO_STEP
        self._running_s = self._running_s + TIMEOUTS.tick_s if task is self._task else 0.0
        self._task, self.slow_step = task, _NO_STEP
        if step != _NO_STEP:
            self._hung_s = {step: self.get_hang_duration(step)}
        # A new holder has no `last_compute_s` yet, but no usual call takes longer than a step.
        restart_s = max(TIMEOUTS.trend_s, OVERDUE_STEP_FACTOR * last_compute_s or view.step_time_s)
        self._evaluate_restart(restart_s, view)
        if task is None:
            return
        if task.is_cancelled:
            wait_s = max(TIMEOUTS.silence_s, last_compute_s)
            if view.pending and view.pending[0].rollback is not None:
                wait_s = min(wait_s, TIMEOUTS.trend_s)  # The leader cancels a rollback that stops training.
            if self._running_s > wait_s:
                self._interrupt_executor()
            return
        if self._running_s > TIMEOUTS.demotion_s:
            self.slow_step = step
        if view.is_step_slow and step == view.head + 1:
            self._shared_s = {step: max(self._running_s, self._shared_s.get(step, 0.0))}
        elif view.should_restart_call and self._has_peer_hung and self._restarted_step == step:
            self._shared_s = {}  # The other holders' calls had hung, so their durations are no estimate.
        expected_s = 0.0 if step == _NO_STEP else max(last_compute_s, self._shared_s.get(step, 0.0))
        timeout_s = max(
            TIMEOUTS.hang_s,
            OVERDUE_STEP_FACTOR * expected_s,
            _compute_retry_timeout(self.get_hang_duration(step)),
        )
        if self._running_s > timeout_s:
            self._hung_s[step] = self._running_s
            self._interrupt_executor()
        elif view.should_restart_call and step == view.head + 1 and self._running_s > restart_s:
            if self._restarted_step < step:
                self._restarted_step, self._restarted_calls = step, []
            if not self._restarted_calls or self.hung_step == step or self._running_s > self._retry_timeout_s:
                self._restart_call(task, view)

    def _restart_call(self, task: Task, view: View) -> None:
        self._restarted_calls.append(_get_call_key(task))
        self.restarted_task, self.hung_step, self._idle_s = task, _NO_STEP, 0.0
        self._retry_timeout_s = _compute_retry_timeout(self._running_s)
        self._has_peer_hung = not view.is_step_slow
        self._interrupt_executor()

    def _evaluate_restart(self, restart_s: float, view: View) -> None:
        """The executor had the slow call's inputs, so it has repeated that call when it becomes idle."""
        if self._running_s > restart_s and _get_call_key(self._task) in self._restarted_calls:
            self.hung_step = _NO_STEP
        if self._running_s > restart_s or self._restarted_step <= view.head:
            self._idle_s = None
        if self._idle_s is None:
            return
        self._idle_s = self._idle_s + TIMEOUTS.tick_s if self._task is None else 0.0
        if self._idle_s > TIMEOUTS.silence_s:
            self.hung_step, self._idle_s = self._restarted_step, None
        else:
            self.slow_step = self._restarted_step

    def _interrupt_executor(self) -> None:
        self._outbox.log_event("executor_interrupted", running_s=round(self._running_s, 1))
        self._outbox.add_action(StopExecutor.INTERRUPT)
        self._task, self._running_s = None, 0.0
