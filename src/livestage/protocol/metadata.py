"""The metadata store: small records and compare-and-swap."""

from collections.abc import Callable
from typing import Protocol

from msgspec import Struct

MAX_TRANSACTION_OPERATIONS = 128
"""etcd's default limit, for compares and for each branch."""
MAX_TRANSACTION_BYTES = 1 << 20


class Transaction(Struct, frozen=True, kw_only=True):
    """Applies `puts` and `deletes` atomically if every compare holds. Reads see the resulting state."""

    compares: dict[str, bytes | None] = {}
    """Key to its expected value. `None` expects the key to be absent."""
    puts: dict[str, bytes] = {}
    deletes: tuple[str, ...] = ()
    reads: tuple[str, ...] = ()
    """Key prefixes, read whether or not the compares hold."""


class TransactionResult(Struct, frozen=True):
    is_applied: bool
    values: dict[str, bytes]


class MetadataStore(Protocol):
    def execute(self, transaction: Transaction, callback: Callable[[TransactionResult | None], None]) -> None:
        """Make one linearizable attempt, and call `callback` later on the protocol thread.

        `None` means that the outcome is unknown: the transaction may have applied, or may apply at
        any later time.
        """
