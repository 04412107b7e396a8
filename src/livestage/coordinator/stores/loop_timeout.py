"""A timeout that does not blame a peer for the delays of this process's own event loop."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

_INTERVAL_S = 0.05


@contextlib.asynccontextmanager
async def limit_wait(timeout_s: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but an iteration of the event loop counts as at most `_INTERVAL_S`."""
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle

    def count_down(remaining_s: float) -> None:
        nonlocal timer
        if remaining_s <= 0:
            timeout.reschedule(loop.time())
        else:
            timer = loop.call_later(min(_INTERVAL_S, remaining_s), count_down, remaining_s - _INTERVAL_S)

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(min(_INTERVAL_S, timeout_s), count_down, timeout_s - _INTERVAL_S)
        try:
            yield
        finally:
            timer.cancel()
