"""What both stores share: limits, key prefixes and the callback interface."""

import abc
import asyncio
from collections.abc import Callable, Coroutine
from typing import Any
from urllib.parse import quote

from livestage.protocol.errors import check_invariant
from livestage.protocol.metadata import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Transaction,
    TransactionResult,
)
from livestage.transport.event_log import abort_process

MAX_CONCURRENT_TRANSACTIONS = 64
FAILURE_DELAY_S = 0.02
"""Delays each unknown outcome, so that a caller that retries at once cannot spin."""


class StoreUnavailableError(Exception):
    """An attempt ended without an answer."""


def get_job_prefix(job_id: str) -> bytes:
    return f"livestage/{quote(job_id, safe='')}/".encode()


def get_prefix_range(prefix: bytes) -> tuple[bytes, bytes]:
    """Return the half-open range of the keys that start with `prefix`. UTF-8 has no byte 0xff."""
    return prefix, prefix + b"\xff"


class AsyncioStore(abc.ABC):
    """A `MetadataStore` on the running event loop."""

    def __init__(self, job_id: str) -> None:
        self.last_error: str | None = None
        """Why the latest attempt had no answer, until one has."""
        self.on_error_changed: Callable[[str | None], None] = lambda error: None
        self._prefix = get_job_prefix(job_id)
        self._loop = asyncio.get_running_loop()
        self._tasks: set[asyncio.Task[None]] = set()
        self._attempt_count = 0
        self._is_closed = False

    def execute(self, transaction: Transaction, callback: Callable[[TransactionResult | None], None]) -> None:
        _check_limits(transaction)
        if not self._is_closed:
            self._start_task(self._execute_and_call_back(transaction, callback))

    async def close(self) -> None:
        """Abandon the running transactions. No callback runs afterwards."""
        self._is_closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    @abc.abstractmethod
    async def _attempt_transaction(self, transaction: Transaction) -> TransactionResult:
        """Raise `StoreUnavailableError` if the outcome is unknown."""

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> None:
        task = self._loop.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._finish_task)

    def _finish_task(self, task: asyncio.Task[None]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()) is not None:
            abort_process(error)

    async def _execute_and_call_back(
        self, transaction: Transaction, callback: Callable[[TransactionResult | None], None]
    ) -> None:
        result, problem = None, None
        self._attempt_count += 1
        try:
            if self._attempt_count > MAX_CONCURRENT_TRANSACTIONS:
                raise StoreUnavailableError(f"over {MAX_CONCURRENT_TRANSACTIONS} concurrent transactions")
            result = await self._attempt_transaction(transaction)
        except StoreUnavailableError as error:
            problem = str(error)
        except asyncio.CancelledError:
            if self._is_closed:
                raise
            problem = "the attempt was cancelled"
        finally:
            self._attempt_count -= 1
        if problem != self.last_error:
            self.last_error = problem
            self.on_error_changed(problem)
        if result is None:
            await asyncio.sleep(FAILURE_DELAY_S)
        try:
            callback(result)
        except Exception as error:
            abort_process(error)

    def _encode_key(self, key: str) -> bytes:
        return self._prefix + key.encode(errors="surrogateescape")

    def _decode_key(self, key: bytes) -> str:
        """A damaged key must survive the round trip, so that a takeover can delete it."""
        return key[len(self._prefix) :].decode(errors="surrogateescape")

    def _get_key_range(self, key_prefix: str) -> tuple[bytes, bytes]:
        return get_prefix_range(self._encode_key(key_prefix))


def _check_limits(transaction: Transaction) -> None:
    """Apply etcd's limits to both stores, so that what works on one works on the other."""
    compares, puts = transaction.compares, transaction.puts
    operation_count = max(len(compares), len(puts) + len(transaction.deletes) + len(transaction.reads))
    check_invariant(
        operation_count <= MAX_TRANSACTION_OPERATIONS,
        f"operation_count = {operation_count} exceeds {MAX_TRANSACTION_OPERATIONS}",
    )
    size = sum(len(key) + len(value or b"") for key, value in (*compares.items(), *puts.items()))
    check_invariant(
        size <= MAX_TRANSACTION_BYTES, f"transaction size = {size} exceeds {MAX_TRANSACTION_BYTES}"
    )
    conflicts = puts.keys() & transaction.deletes
    check_invariant(not conflicts, f"keys {sorted(conflicts)} are in both puts and deletes")
