"""Polling the status takes a bounded share of the leader's loop, and never returns an old sample."""

import asyncio
import time

import pytest

from livestage.coordinator.api.observers import MAX_STATUS_TIME_SHARE, StatusSampler
from livestage.coordinator.errors import NotLeaderError

COST_S = 0.005


def test_pollers_share_fresh_samples_that_are_spaced_by_their_cost():
    sample_times = []

    def get_status():
        sample_times.append(time.monotonic())
        end_cpu_s = time.thread_time() + COST_S
        while time.thread_time() < end_cpu_s:
            pass
        return sample_times[-1]

    async def poll_status(sampler):
        for _ in range(4):
            request_time = time.monotonic()
            assert (await sampler.get_sample()).status >= request_time

    async def run_pollers():
        sampler = StatusSampler(get_status)
        await asyncio.gather(*(poll_status(sampler) for _ in range(50)))

    asyncio.run(run_pollers())
    assert len(sample_times) == 4
    assert sample_times[-1] - sample_times[0] >= 3 * COST_S / MAX_STATUS_TIME_SHARE


def test_error_reaches_the_caller_and_the_next_request_samples_again():
    results = [NotLeaderError(None), "status"]

    def get_status():
        if isinstance(result := results.pop(0), Exception):
            raise result
        return result

    async def poll_twice():
        sampler = StatusSampler(get_status)
        with pytest.raises(NotLeaderError):
            await sampler.get_sample()
        return await sampler.get_sample()

    assert asyncio.run(poll_twice()).json == b'"status"'
