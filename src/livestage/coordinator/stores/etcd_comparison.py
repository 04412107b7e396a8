"""Decides whether an etcd member has the contents of the majority.

Raft compares logs, not contents. A member that applied entries which a restored majority lacks can rejoin,
and then serves linearizable reads of other contents.

Two members agree if both return the same guard keys at the higher of their revisions. Every write of a job
changes a guard key. A linearizable read waits for all committed entries, so a member that is only slow has
that revision. No revision outlives a comparison, so a rebuilt cluster can start at any revision.
"""

import asyncio
import contextlib
from collections import Counter
from typing import Self

from msgspec import Struct

from livestage.coordinator.health import get_majority
from livestage.coordinator.schema import GUARD_PREFIX
from livestage.coordinator.stores.base import StoreUnavailableError, get_job_prefix, get_prefix_range
from livestage.coordinator.stores.etcd_gateway import EtcdGateway, ResponseHeader

PROBE_TIMEOUT_S = 2.5
"""Longer than an election inside etcd."""
RETRY_DELAY_S = 0.05
_CURRENT_REVISION = 0
_FUTURE_REVISION_ERROR = "required revision is a future revision"


class _RangeResponse(Struct):
    header: ResponseHeader
    kvs: list[dict[str, str]] = []
    """Each key with its value, version and revisions."""


class MemberComparison:
    """A context manager that compares each pair of members at most once. The caller limits the duration."""

    def __init__(self, gateway: EtcdGateway, job_id: str, request_timeout_s: float) -> None:
        self.last_error = "no member answered"
        self._gateway = gateway
        self._guard_range = get_prefix_range(get_job_prefix(job_id) + GUARD_PREFIX.encode())
        self._request_timeout_s = request_timeout_s
        self._pair_tasks: dict[frozenset[str], asyncio.Task[bool]] = {}
        self._first_reads: dict[str, asyncio.Task[_RangeResponse]] = {}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for task in (*self._pair_tasks.values(), *self._first_reads.values()):
            task.cancel()

    async def verify_member(self, endpoint: str) -> bool:
        """Return true once a majority agrees with `endpoint`, itself included, and false once one differs."""
        endpoints = self._gateway.endpoints
        majority = get_majority(len(endpoints))
        pending = {self._start_comparison(endpoint, other) for other in endpoints if other != endpoint}
        vote_counts = Counter([True])
        while max(vote_counts.values()) < majority:
            if not pending:
                await asyncio.Future()  # A tie lasts until the caller's timeout.
            done, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            vote_counts.update(task.result() for task in done)
        return vote_counts[True] >= majority

    async def wait_for_read(self, endpoint: str) -> _RangeResponse:
        """Return the member's first linearizable read, which all of its pairs share."""
        if endpoint not in self._first_reads:
            self._first_reads[endpoint] = asyncio.create_task(self._read_current_guards(endpoint))
        return await asyncio.shield(self._first_reads[endpoint])

    async def _read_current_guards(self, endpoint: str) -> _RangeResponse:
        """Repeat a linearizable read until it succeeds. One fails if etcd changes its leader meanwhile."""
        while True:
            with contextlib.suppress(StoreUnavailableError):
                return await self._read_range(endpoint, _CURRENT_REVISION)
            await asyncio.sleep(RETRY_DELAY_S)

    def _start_comparison(self, *endpoints: str) -> asyncio.Task[bool]:
        pair = frozenset(endpoints)
        if pair not in self._pair_tasks:
            self._pair_tasks[pair] = asyncio.create_task(self._compare_pair(sorted(pair)))
        return self._pair_tasks[pair]

    async def _compare_pair(self, pair: list[str]) -> bool:
        responses = await asyncio.gather(*map(self.wait_for_read, pair))
        while True:
            revisions = [int(response.header.revision) for response in responses]
            if revisions[0] == revisions[1] and responses[0].kvs == responses[1].kvs:
                return True
            revision = max(revisions)
            with contextlib.suppress(StoreUnavailableError):
                guards = await asyncio.gather(*(self._read_guards(endpoint, revision) for endpoint in pair))
                # A member lacks its own revision if the cluster was rebuilt between the two reads.
                if guards[revisions.index(revision)] is not None:
                    return guards[0] == guards[1]
            await asyncio.sleep(RETRY_DELAY_S)
            responses = await asyncio.gather(*map(self._read_current_guards, pair))

    async def _read_guards(self, endpoint: str, revision: int) -> list[dict[str, str]] | None:
        """Return `None` if the member has applied all committed entries without reaching `revision`."""
        try:
            return (await self._read_range(endpoint, revision)).kvs
        except StoreUnavailableError as error:
            if _FUTURE_REVISION_ERROR in str(error):
                return None
            raise

    async def _read_range(self, endpoint: str, revision: int) -> _RangeResponse:
        start, end = self._guard_range
        request = {"key": start, "range_end": end, "revision": str(revision)}
        try:
            return await self._gateway.post_request(
                endpoint, "kv/range", request, _RangeResponse, self._request_timeout_s
            )
        except StoreUnavailableError as error:
            self.last_error = str(error)
            raise
