"""Lets many requests observe the coordinator at a bounded cost to the loop that also commits steps."""

import asyncio
import contextlib
import time
from collections.abc import Callable
from typing import NamedTuple

import msgspec

from livestage.coordinator.machine import Coordinator
from livestage.protocol.status import ClusterStatus

MAX_STATUS_TIME_SHARE = 0.05
MAX_STATUS_DELAY_S = 0.25


class StatusSample(NamedTuple):
    status: ClusterStatus
    json: bytes


class StatusSampler:
    """Status is O(fleet). Requests share one computation, and computations are spaced by their cost.

    A sample is always taken after its request arrived, so it reflects the caller's earlier writes.
    """

    def __init__(self, get_status: Callable[[], ClusterStatus]) -> None:
        self._get_status = get_status
        self._next_sample_time = 0.0
        self._pending: asyncio.Task[StatusSample | Exception] | None = None

    async def get_sample(self) -> StatusSample:
        if self._pending is None:
            self._pending = asyncio.create_task(self._take_sample())
        result = await asyncio.shield(self._pending)
        if isinstance(result, Exception):
            raise result
        return result

    async def _take_sample(self) -> StatusSample | Exception:
        await asyncio.sleep(self._next_sample_time - time.monotonic())
        self._pending = None
        start_cpu_s = time.thread_time()
        try:
            status = self._get_status()
        except Exception as error:
            return error
        sample = StatusSample(status, msgspec.json.encode(status))
        delay_s = (time.thread_time() - start_cpu_s) / MAX_STATUS_TIME_SHARE
        self._next_sample_time = time.monotonic() + min(delay_s, MAX_STATUS_DELAY_S)
        return sample


class ChangeNotifier:
    """Wakes long-poll requests when the head or this coordinator's leadership changes."""

    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._commit_event = asyncio.Event()
        self._leadership_event = asyncio.Event()
        self._leading_term = self.get_leading_term()
        coordinator.add_leadership_listener(self._check_leadership)
        coordinator.add_commit_listener(lambda _: _wake_waiters(self._commit_event))

    def get_leading_term(self) -> int:
        return self._coordinator.get_term() if self._coordinator.is_leader else 0

    def _check_leadership(self) -> None:
        if (term := self.get_leading_term()) != self._leading_term:
            self._leading_term = term
            _wake_waiters(self._leadership_event)
            _wake_waiters(self._commit_event)

    async def wait_for_leadership_change(self, known_term: int, timeout_s: float) -> None:
        await _wait_until(self._leadership_event, lambda: self.get_leading_term() != known_term, timeout_s)

    async def wait_for_commit(self, step: int, timeout_s: float) -> None:
        """Return when `step` is committed, this coordinator does not lead, or `timeout_s` has passed."""
        coordinator = self._coordinator
        await _wait_until(
            self._commit_event, lambda: coordinator.get_head() >= step or not coordinator.is_leader, timeout_s
        )


def _wake_waiters(event: asyncio.Event) -> None:
    event.set()
    event.clear()


async def _wait_until(event: asyncio.Event, condition: Callable[[], bool], timeout_s: float) -> None:
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(timeout_s):
            while not condition():
                await event.wait()
