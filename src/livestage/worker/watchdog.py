"""Interrupts a call of model code that does not return.

A slow call cannot be told from a hung one, so each further attempt of a step gets a longer timeout.
"""

from livestage.protocol.environment import Lane
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS
from livestage.worker.actions import Outbox, StopExecutor, Task


class Watchdog:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._task: Task | None = None
        self._running_s = 0.0
        """Counted in ticks, so that a pause of the whole server is no hang."""
        self._hung_step = 0
        self._hung_s = 0.0

    def get_hang_duration(self, step: int) -> float:
        """Return after how long a call of `step` was last interrupted, or 0."""
        return self._hung_s if step == self._hung_step else 0.0

    def handle_tick(self, running_step: int | None, last_compute_s: float) -> None:
        task = self._outbox.get_running_task(Lane.COMPUTE)
        self._running_s = self._running_s + TIMEOUTS.tick_s if task is self._task else 0.0
        self._task = task
        if task is not None and task.is_cancelled:
            if self._running_s > max(TIMEOUTS.silence_s, last_compute_s):
                self._interrupt_executor()
        elif task is not None and running_step is not None:
            usual_s = max(last_compute_s, self.get_hang_duration(running_step))
            if self._running_s > max(TIMEOUTS.hang_s, OVERDUE_STEP_FACTOR * usual_s):
                self._hung_step, self._hung_s = running_step, self._running_s
                self._interrupt_executor()

    def _interrupt_executor(self) -> None:
        self._outbox.log_event("executor_interrupted", running_s=round(self._running_s, 1))
        self._outbox.add_action(StopExecutor.INTERRUPT)
        self._task = None
