"""The clock by which a role notices that it makes no progress. See journal/progress-clocks.md."""

from livestage.protocol.timeouts import compute_backoff


class ProgressClock:
    """Times one obstacle after another. Each expiry doubles the timeout, until the role makes progress.

    The owner passes monotonic times, and reports only its own progress: no heartbeat or generation is any.
    """

    def __init__(self, max_timeout_s: float) -> None:
        self._max_timeout_s = max_timeout_s
        self._start_time: float | None = None
        self._expiry_count = 0

    def record_progress(self) -> None:
        self._expiry_count = 0

    def record_expiry(self) -> None:
        self._start_time = None
        self._expiry_count += 1

    def get_timeout(self, initial_timeout_s: float) -> float:
        return compute_backoff(initial_timeout_s, self._expiry_count, self._max_timeout_s)

    def stop(self) -> None:
        """The obstacle has ended, or an attempt to end it has started."""
        self._start_time = None

    def check_expiry(self, now: float, initial_timeout_s: float) -> bool:
        """Call it while an obstacle lasts. Return true, and stop, once that has lasted for the timeout."""
        if self._start_time is None:
            self._start_time = now
        if is_expired := now - self._start_time >= self.get_timeout(initial_timeout_s):
            self.record_expiry()
        return is_expired
