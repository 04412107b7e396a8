"""Handles SIGTERM and SIGHUP until a worker's event loop does. It is loaded first, with no slow imports."""

import os
import signal
import time

_MIN_TIMER_S = 0.001
"""`setitimer` disables the timer for a value of 0."""


class StartupDrain:
    """A starting worker can have a stage's only copy on its disk, so SIGTERM must not end it at once."""

    def __init__(self) -> None:
        self._signal_time: float | None = None
        self._timeout_s: float | None = None
        self.is_reload_requested = False
        signal.signal(signal.SIGTERM, self._handle_signal)
        signal.signal(signal.SIGHUP, self._request_reload)

    def set_timeout(self, timeout_s: float) -> None:
        """Exit the process `timeout_s` after the first SIGTERM, unless `finish_startup` is called by then."""
        self._timeout_s = timeout_s
        self._start_timer()

    def finish_startup(self) -> float | None:
        """Return the rest of the timeout, or `None` without a SIGTERM. Install the next handler first."""
        if (remaining_s := self._get_remaining_s()) is not None:
            signal.setitimer(signal.ITIMER_REAL, 0)
        return remaining_s

    def _request_reload(self, *_: object) -> None:
        self.is_reload_requested = True

    def _handle_signal(self, *_: object) -> None:
        if self._signal_time is None:
            self._signal_time = time.monotonic()
            self._start_timer()

    def _start_timer(self) -> None:
        if (remaining_s := self._get_remaining_s()) is not None:
            signal.signal(signal.SIGALRM, lambda *_: os._exit(0))  # The template dies with its parent.
            signal.setitimer(signal.ITIMER_REAL, max(_MIN_TIMER_S, remaining_s))

    def _get_remaining_s(self) -> float | None:
        if self._signal_time is None or self._timeout_s is None:
            return None
        return max(0.0, self._signal_time + self._timeout_s - time.monotonic())
