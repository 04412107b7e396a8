"""Lengthens the takeover timeout while leaders are slow, since a new term costs more than a steady one."""

from livestage.protocol.timeouts import TIMEOUTS

MAX_FACTOR = 8
_NEAR_EXPIRY_FRACTION = 0.75


class ElectionBackoff:
    def __init__(self) -> None:
        self.factor = 1
        """Of the timeouts after which a coordinator takes over or resigns."""
        self._needed_time = 0.0
        """When half of `factor` would last have been too little."""

    def record_gap(self, now: float, timeout_fraction: float) -> None:
        """A leader has shown progress, or was replaced, after `timeout_fraction` of the takeover timeout."""
        if timeout_fraction > _NEAR_EXPIRY_FRACTION:
            self.factor = min(MAX_FACTOR, 2 * self.factor)
        if timeout_fraction > _NEAR_EXPIRY_FRACTION / 2:
            self._needed_time = now
        elif now - self._needed_time > TIMEOUTS.restart_s:
            self.factor, self._needed_time = max(1, self.factor // 2), now
