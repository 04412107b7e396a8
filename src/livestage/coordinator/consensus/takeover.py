"""Writes a new term to the metadata store, with whatever the store lacks of the candidate's copy.

An intact store takes one transaction. One that was lost, damaged or rolled back can take many, and until the
last its lineage says that it is partial, so that nobody copies it. Each compares the term and the lineage
that it was computed from, so that no delayed one applies later.
"""

from collections.abc import Callable

from livestage.coordinator import schema
from livestage.coordinator.consensus.lineage import Lineage
from livestage.coordinator.consensus.replicated_store import RETRY_DELAY_S
from livestage.coordinator.schema import encode_value
from livestage.protocol.environment import Environment
from livestage.protocol.metadata import (
    MAX_TRANSACTION_BYTES,
    MAX_TRANSACTION_OPERATIONS,
    MetadataStore,
    Transaction,
    TransactionResult,
)

_COMPARED_KEYS = (schema.TERM_KEY, schema.LEASE_KEY, schema.TRANSACTION_KEY)
_MAX_CHANGE_COUNT = MAX_TRANSACTION_OPERATIONS - len(_COMPARED_KEYS) - len(schema.STATE_PREFIXES)


def take_over_store(
    environment: Environment,
    store: MetadataStore,
    stored: dict[str, bytes],
    target: dict[str, bytes],
    on_end: Callable[[dict[str, bytes]], None],
    index: int = 0,
) -> None:
    """Change the store from `stored` to `target`. Pass its last contents, which differ after a conflict."""
    transaction = _create_transaction(stored, target, index)

    def handle_result(result: TransactionResult | None) -> None:
        if result is None:
            environment.call_later(RETRY_DELAY_S, lambda: store.execute(transaction, handle_result))
        elif result.values.get(schema.TERM_KEY) == target[schema.TERM_KEY] and any(
            result.values.get(key) != target.get(key)
            for key in result.values | target
            if key != schema.LEASE_KEY
        ):  # The store is partial, or has a damaged value that `stored` did not show.
            take_over_store(environment, store, result.values, target, on_end, index + 1)
        else:
            on_end(result.values)

    store.execute(transaction, handle_result)


def _create_transaction(stored: dict[str, bytes], target: dict[str, bytes], index: int) -> Transaction:
    changed_keys = sorted(
        key for key in stored | target if key not in _COMPARED_KEYS and stored.get(key) != target.get(key)
    )
    keys: list[str] = []
    size = 0
    for key in changed_keys[:_MAX_CHANGE_COUNT]:
        size += len(key) + len(target.get(key, b""))
        if keys and size > MAX_TRANSACTION_BYTES // 2:
            break
        keys.append(key)
    # A rising lease counter keeps the other candidates from interrupting.
    values = target | {schema.LEASE_KEY: encode_value(index)}
    if keys != changed_keys:
        values[schema.TRANSACTION_KEY] = encode_value(Lineage(term=0, index=index + 1))
    keys += [key for key in _COMPARED_KEYS if stored.get(key) != values.get(key)]
    return Transaction(
        compares={key: stored.get(key) for key in _COMPARED_KEYS},
        puts={key: values[key] for key in keys if key in values},
        deletes=tuple(key for key in keys if key not in values),
        reads=schema.STATE_PREFIXES,
    )
