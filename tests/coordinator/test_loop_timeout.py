"""The store's timeouts count only the time in which the event loop could have read a response."""

import asyncio
import time

import pytest

from livestage.coordinator.stores.loop_timeout import limit_wait


def test_wait_without_a_response_times_out() -> None:
    async def wait_forever() -> None:
        async with limit_wait(0.12):
            await asyncio.Future()

    start_time = time.monotonic()
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(wait_forever(), 30))
    assert 0.1 < time.monotonic() - start_time < 30


def test_late_iterations_of_the_event_loop_cause_no_timeout() -> None:
    async def count_late_iterations() -> int:
        iteration_count = 0
        async with limit_wait(0.3):
            while iteration_count < 3:
                time.sleep(0.2)
                await asyncio.sleep(0)
                iteration_count += 1
        return iteration_count

    assert asyncio.run(count_late_iterations()) == 3
