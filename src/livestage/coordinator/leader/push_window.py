"""Limits the batches that are pushed to one follower and may still be on its link.

A push cannot be cancelled, so it delays newer batches even after its step has committed. A follower whose
window is full downloads batches instead, and cancels the downloads that it no longer needs.
"""

from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.batch_fetcher import MAX_PUSHED_BATCH_BYTES

WINDOW_BYTES = 4 * MAX_PUSHED_BATCH_BYTES


class PushWindow:
    def __init__(self) -> None:
        self._sizes: dict[int, int] = {}
        """By step, of the pushes after the last acknowledged one."""
        self._push_time = 0.0

    def admit_batch(self, step: int, byte_count: int, now_time: float) -> bool:
        """Return whether the batch may be pushed. If so, it occupies the window."""
        if byte_count > MAX_PUSHED_BATCH_BYTES:
            return False
        if sum(self._sizes.values()) + byte_count <= WINDOW_BYTES:
            self._sizes[step] = byte_count
        elif now_time - self._push_time > TIMEOUTS.trend_s:
            self._sizes = {step: WINDOW_BYTES}  # A probe, since a lost or obsolete push is not acknowledged.
        else:
            return False
        self._push_time = now_time
        return True

    def handle_acknowledgement(self, step: int) -> None:
        """A link delivers in order, so all earlier pushes have left it too."""
        if step in self._sizes:
            self._sizes = {later: size for later, size in self._sizes.items() if later > step}
