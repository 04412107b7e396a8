"""The metadata store on etcd, through its JSON gateway.

A write that reaches a follower while etcd's leader is dead waits 7 s, so each attempt has a short deadline.
After a failure, the first member that is found to have the majority's contents serves the next attempts.

The gateway ignores unknown fields, which turns a misspelled guard into an unconditional write. The contract
test therefore makes every kind of guard fail.
"""

import asyncio
import contextlib
import time
from collections.abc import Sequence

from msgspec import Struct

from livestage.coordinator.stores.base import AsyncioStore, StoreUnavailableError
from livestage.coordinator.stores.etcd_comparison import MemberComparison
from livestage.coordinator.stores.etcd_gateway import EtcdGateway, ResponseHeader
from livestage.coordinator.stores.loop_timeout import limit_wait
from livestage.protocol.metadata import Transaction, TransactionResult
from livestage.protocol.nodes import StoreConfig

MIN_TIMEOUT_S = 0.5
MAX_TIMEOUT_S = 8.0
TIMEOUT_GROWTH = 1.5
TIMEOUT_DECAY = 0.9
TIMEOUT_PER_LATENCY = 3.0
COMPACTION_INTERVAL_S = 30.0


class _KeyValue(Struct):
    key: bytes
    value: bytes = b""


class _RangeResponse(Struct):
    kvs: list[_KeyValue] = []


class _OperationResponse(Struct):
    response_range: _RangeResponse | None = None


class _Response(Struct):
    """The gateway omits false and empty fields, and sends 64-bit integers as strings."""

    header: ResponseHeader
    succeeded: bool = False
    responses: list[_OperationResponse] = []


class EtcdStore(AsyncioStore):
    def __init__(self, config: StoreConfig, job_id: str) -> None:
        super().__init__(job_id)
        self._gateway = EtcdGateway(config)
        self._job_id = job_id
        self._endpoint: str | None = None
        """`None` until a probe finds a member that is in a quorum and has the majority's contents."""
        self._probe_lock = asyncio.Lock()
        self._probe_error = "no member answered"
        self._timeout_s = MIN_TIMEOUT_S
        self._compaction_revision: str | None = None
        self._compaction_time = time.monotonic()

    def set_endpoints(self, endpoints: Sequence[str]) -> None:
        self._gateway.endpoints = list(endpoints)
        if self._endpoint not in endpoints:
            self._endpoint = None

    def discard_endpoint(self, endpoint: str | None) -> None:
        """If `endpoint` is in use, compare the members again before the next attempt."""
        if self._endpoint == endpoint:
            self._endpoint = None

    async def close(self) -> None:
        await super().close()
        await self._gateway.close()

    async def _attempt_transaction(self, transaction: Transaction) -> TransactionResult:
        timeout_s = self._timeout_s
        endpoint = None
        try:
            endpoint = self._endpoint or await self._select_endpoint(2 * timeout_s)
            start_time = time.monotonic()
            response = await self._post_request(endpoint, "txn", self._build_request(transaction), timeout_s)
        except StoreUnavailableError:
            self._timeout_s = max(self._timeout_s, min(MAX_TIMEOUT_S, timeout_s * TIMEOUT_GROWTH))
            self.discard_endpoint(endpoint)
            raise
        latency_s = time.monotonic() - start_time
        self._timeout_s = min(
            MAX_TIMEOUT_S,
            max(MIN_TIMEOUT_S, self._timeout_s * TIMEOUT_DECAY, latency_s * TIMEOUT_PER_LATENCY),
        )
        if transaction.puts or transaction.deletes:
            self._compact_periodically(endpoint, response.header.revision)
        values = {
            self._decode_key(item.key): item.value
            for operation in response.responses
            if operation.response_range is not None
            for item in operation.response_range.kvs
        }
        return TransactionResult(response.succeeded, values)

    def _build_request(self, transaction: Transaction) -> dict[str, object]:
        compares = [
            {"key": self._encode_key(key), "result": "EQUAL"}
            | (
                {"target": "VERSION", "version": "0"}
                if value is None
                else {"target": "VALUE", "value": value}
            )
            for key, value in transaction.compares.items()
        ]
        puts = [
            {"request_put": {"key": self._encode_key(key), "value": value}}
            for key, value in transaction.puts.items()
        ]
        deletes = [{"request_delete_range": {"key": self._encode_key(key)}} for key in transaction.deletes]
        reads = [
            {"request_range": {"key": start, "range_end": end}}
            for start, end in map(self._get_key_range, transaction.reads)
        ]
        if not (puts or deletes or reads):
            # etcd evaluates a transaction without operations on one member, with no quorum.
            reads = [{"request_range": {"key": self._prefix}}]
        return {"compare": compares, "success": puts + deletes + reads, "failure": reads}

    async def _select_endpoint(self, timeout_s: float) -> str:
        try:
            async with limit_wait(timeout_s), self._probe_lock:
                self._endpoint = self._endpoint or await self._probe_endpoints()
                return self._endpoint
        except TimeoutError:
            raise StoreUnavailableError(f"no majority of etcd members agrees: {self._probe_error}") from None

    async def _probe_endpoints(self) -> str:
        with MemberComparison(self._gateway, self._job_id, self._timeout_s) as comparison:
            probes = {
                self._loop.create_task(comparison.verify_member(endpoint)): endpoint
                for endpoint in self._gateway.endpoints
            }
            try:
                while probes:
                    await asyncio.wait(probes, return_when=asyncio.FIRST_COMPLETED)
                    probe = next(probe for probe in probes if probe.done())
                    endpoint = probes.pop(probe)
                    if probe.result():
                        return endpoint
                raise StoreUnavailableError("no majority of etcd members has the same contents")
            finally:
                self._probe_error = comparison.last_error
                for probe in probes:
                    probe.cancel()

    async def _post_request(self, endpoint: str, method: str, request: object, timeout_s: float) -> _Response:
        return await self._gateway.post_request(endpoint, f"kv/{method}", request, _Response, timeout_s)

    def _compact_periodically(self, endpoint: str, revision: str) -> None:
        """Discard the history before the revision of one interval ago. Nothing reads old revisions."""
        if time.monotonic() - self._compaction_time < COMPACTION_INTERVAL_S:
            return
        if self._compaction_revision is not None:
            self._start_task(self._compact_history(endpoint, self._compaction_revision))
        self._compaction_revision, self._compaction_time = revision, time.monotonic()

    async def _compact_history(self, endpoint: str, revision: str) -> None:
        # Another client may have compacted further. After any other failure, the next interval catches up.
        with contextlib.suppress(StoreUnavailableError):
            await self._post_request(endpoint, "compaction", {"revision": revision}, MAX_TIMEOUT_S)
