"""A linearizable `MetadataStore` with outages, and unknown outcomes that can apply much later."""

import random
from collections.abc import Callable

import msgspec

from livestage.protocol.metadata import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    Transaction,
    TransactionResult,
)
from tests.simulation.node import Process
from tests.simulation.scheduler import Scheduler, Violation

REQUEST_TIMEOUT_S = 1.0
MAX_LATE_APPLY_S = 15.0

Callback = Callable[[TransactionResult | None], None]


class VirtualStore:
    def __init__(self, scheduler: Scheduler, generator: random.Random) -> None:
        self.values: dict[str, bytes] = {}
        self.latency_s = generator.uniform(0.001, 0.006)
        self.unknown_probability = 0.0
        self.unreachable_from: list[str] = []
        """Coordinator names, once per active outage."""
        self.on_apply: Callable[[str, Transaction], None] = lambda name, transaction: None
        """Called with the sender's name before a transaction that writes changes `values`."""
        self.intercept: Callable[[str, Transaction], bool] | None = None
        """Return true to report an unknown outcome and append the transaction to `withheld`."""
        self.withheld: list[tuple[str, Transaction]] = []
        self._scheduler = scheduler
        self._random = generator

    def execute(self, process: Process, transaction: Transaction, callback: Callback) -> None:
        _check_limits(transaction)
        name, scheduler, draw = process.node.name, self._scheduler, self._random.random
        if self.intercept is not None and self.intercept(name, transaction):
            self.withheld.append((name, transaction))
        elif name in self.unreachable_from:
            if draw() < 0.1:
                scheduler.call_later(draw() * MAX_LATE_APPLY_S, self.apply_late, name, transaction)
        elif draw() < self.unknown_probability:
            if draw() < 0.75:
                delay_s = draw() * self._random.choice((self.latency_s, REQUEST_TIMEOUT_S, MAX_LATE_APPLY_S))
                scheduler.call_later(delay_s, self.apply_late, name, transaction)
        else:
            scheduler.call_later(
                self.latency_s * (0.5 + draw()), self._respond, process, transaction, callback
            )
            return
        process.call_later(REQUEST_TIMEOUT_S * (1.0 if draw() < 0.5 else draw()), callback, None)

    def apply_late(self, name: str, transaction: Transaction) -> None:
        if self._apply(name, transaction).is_applied and transaction.puts:
            self._scheduler.log_event("store", "simulator.unknown_outcome_applied", sender=name)

    def _respond(self, process: Process, transaction: Transaction, callback: Callback) -> None:
        process.call_later(self.latency_s, callback, self._apply(process.node.name, transaction))

    def _apply(self, name: str, transaction: Transaction) -> TransactionResult:
        values = self.values
        is_applied = all(values.get(key) == value for key, value in transaction.compares.items())
        if is_applied and (transaction.puts or transaction.deletes):
            self.on_apply(name, transaction)
            values.update(transaction.puts)
            for key in transaction.deletes:
                values.pop(key, None)
        prefixes = transaction.reads
        keys = sorted(key for key in values if key.startswith(prefixes)) if prefixes else ()
        return TransactionResult(is_applied, {key: values[key] for key in keys})


class StoreClient(msgspec.Struct):
    """The `MetadataStore` of one coordinator process."""

    store: VirtualStore
    process: Process

    def execute(self, transaction: Transaction, callback: Callback) -> None:
        self.store.execute(self.process, transaction, callback)


def _check_limits(transaction: Transaction) -> None:
    operation_count = len(transaction.puts) + len(transaction.deletes) + len(transaction.reads)
    size = sum(map(len, transaction.puts.values())) + sum(
        map(len, filter(None, transaction.compares.values()))
    )
    if max(operation_count, len(transaction.compares)) > MAX_TRANSACTION_OPERATIONS:
        raise Violation("store_limit", f"a transaction has {operation_count} operations")
    if size > MAX_TRANSACTION_BYTES:
        raise Violation("store_limit", f"a transaction has {size} bytes")
    if any(key in transaction.puts for key in transaction.deletes):
        raise Violation("store_limit", "a transaction puts and deletes the same key, which etcd refuses")
