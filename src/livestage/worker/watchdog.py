"""Interrupts a call of the executor that does not return. See journal/progress-clocks.md.

One worker cannot tell a slow call from a hung one, so a progress clock doubles the timeout of each attempt.
If a call is slow on every holder of the stage, they divide the two cases: one restarts it at a constant
interval, and the others let it run. Whichever returns first shows the rest which case it is.
"""

import math
from dataclasses import dataclass, field

from livestage.protocol.environment import Lane
from livestage.protocol.messages import View
from livestage.protocol.progress_clock import ProgressClock
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS
from livestage.worker.actions import Outbox, StopExecutor, Task
from livestage.worker.step_tasks import RunPass

_NO_STEP = 0
"""The step of a call that builds the stage or loads a state."""


def _get_call_key(task: Task | None) -> tuple[object, ...]:
    """Return a value that is equal for all attempts of a call within a step."""
    return (task.stream, task.direction, task.microbatch) if isinstance(task, RunPass) else (type(task),)


@dataclass
class _Attempts:
    """Of the calls of one step."""

    clock: ProgressClock = field(default_factory=lambda: ProgressClock(math.inf))
    hung_s: float = 0.0
    """The duration of the last call that was reported as hung."""
    shared_s: float = 0.0
    """For how long every holder was in a slow call."""
    returned_s: float = 0.0
    """`shared_s` when another holder's slow call last returned, which shows that the batch is slow."""


def _compute_hang_timeout(attempts: _Attempts, step: int, last_compute_s: float) -> float:
    """Return 20, 20, 40 s and so on for a usual step, so that two hangs keep P4. A build can be longer."""
    if step == _NO_STEP:
        return attempts.clock.get_timeout(TIMEOUTS.hang_s)
    expected_s = max(last_compute_s, attempts.shared_s)
    initial_s = max(TIMEOUTS.trend_s, OVERDUE_STEP_FACTOR * expected_s)
    return max(TIMEOUTS.hang_s, attempts.clock.get_timeout(initial_s))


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
        self._idle_s: float | None = None
        """The time without a call. `None` unless a restart has yet to show whether the slow call recurs."""
        self._task: Task | None = None
        self._running_s = 0.0
        """Counted in ticks, less the wait for a core. So neither a pause nor a busy server is a hang."""
        self._attempts: dict[int, _Attempts] = {}

    def get_hang_duration(self, step: int) -> float:
        """Return after how long a call of `step` was last interrupted, or 0."""
        return self._attempts[step].hung_s if step in self._attempts else 0.0

    def get_running_s(self, task: Task | None) -> float:
        return self._running_s if task is self._task else 0.0

    def handle_result(self, task: Task) -> None:
        if self._idle_s is not None and _get_call_key(task) == self._restarted_calls[-1]:
            self.hung_step, self._idle_s = self._restarted_step, None

    def handle_tick(
        self, running_step: int | None, last_compute_s: float, view: View, cpu_wait_share: float = 0.0
    ) -> None:
        elapsed_s = TIMEOUTS.tick_s * (1 - cpu_wait_share)
        task, step = self._outbox.get_running_task(Lane.COMPUTE), running_step or _NO_STEP
        self._running_s = self._running_s + elapsed_s if task is self._task else 0.0
        self._task, self.slow_step = task, _NO_STEP
        attempts = self._attempts.setdefault(step, _Attempts())
        if step != _NO_STEP:
            self._attempts = {step: attempts}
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
        is_requested = view.should_restart_call and step == view.head + 1
        if self._restarted_step == step != self.hung_step and not (view.is_step_slow or is_requested):
            attempts.returned_s = attempts.shared_s
        if view.is_step_slow and step == view.head + 1:
            attempts.shared_s = max(attempts.shared_s + elapsed_s, self._running_s)
            if is_requested and self._running_s > max(restart_s, OVERDUE_STEP_FACTOR * attempts.returned_s):
                self._restart_call(task, step)
        elif is_requested:  # Another holder's call had hung, so the shared duration is no estimate.
            if self._running_s > attempts.clock.get_timeout(restart_s):
                if not attempts.shared_s:
                    attempts.clock.record_expiry()
                attempts.shared_s = attempts.returned_s = 0.0
                self._restart_call(task, step)
        elif self._running_s > _compute_hang_timeout(attempts, step, last_compute_s):
            attempts.clock.record_expiry()
            attempts.hung_s = self._running_s
            self._interrupt_executor()

    def _restart_call(self, task: Task, step: int) -> None:
        if self._restarted_step < step:
            self._restarted_step, self._restarted_calls = step, []
        self._restarted_calls.append(_get_call_key(task))
        self.restarted_task, self.hung_step, self._idle_s = task, _NO_STEP, 0.0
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
