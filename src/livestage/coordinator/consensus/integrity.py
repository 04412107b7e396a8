"""Detects damage to the metadata store. Neither etcd nor SQLite verifies a value when it reads it.

The lineage, which every transaction writes, has a checksum of itself and of all keys but the term and the
lease. The entries' digests are combined by XOR, so a transaction hashes only what it changes. Until the next
leader's first transaction, the store of an earlier release has no checksum, or one of the sorted entries.
"""

from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.lineage import Lineage
from livestage.protocol.digests import DIGEST_SIZE, compute_digest

_ELECTION_KEY_TYPES: dict[str, type] = {
    schema.TERM_KEY: schema.Leadership,
    schema.LEASE_KEY: int,
    schema.TRANSACTION_KEY: Lineage,
}


def hash_entries(values: dict[str, bytes], keys: Iterable[str] | None = None) -> int:
    """Return the XOR of the digests of the entries in `values`, or of those with one of `keys`."""
    result = 0
    for key in (values.keys() if keys is None else values.keys() & keys) - _ELECTION_KEY_TYPES.keys():
        result ^= int.from_bytes(compute_digest(schema.encode_value((key, values[key]))))
    return result


def add_checksum(lineage: Lineage, entries_hash: int) -> Lineage:
    """`entries_hash` is `hash_entries` of the store's contents at the position of `lineage`."""
    return replace(lineage, checksum=_compute_checksum(lineage, entries_hash.to_bytes(DIGEST_SIZE)))


def _compute_checksum(lineage: Lineage, entries: object) -> bytes:
    return compute_digest(schema.encode_value((replace(lineage, checksum=b""), entries)))


def select_election_values(values: dict[str, bytes]) -> dict[str, bytes]:
    """Return the term, the lease and the lineage in `values`, without those that do not decode."""
    selected = {}
    for key in _ELECTION_KEY_TYPES.keys() & values.keys():
        try:
            msgspec.msgpack.decode(values[key], type=_ELECTION_KEY_TYPES[key])
        except (msgspec.DecodeError, UnicodeDecodeError):
            continue
        selected[key] = values[key]
    return selected


def is_store_intact(values: dict[str, bytes]) -> bool:
    """`values` has all keys under `schema.STATE_PREFIXES`."""
    selected = select_election_values(values)
    if selected.keys() != _ELECTION_KEY_TYPES.keys() & values.keys() or not all(map(str.isascii, values)):
        return False
    lineage = schema.decode_lineage(selected)
    if not lineage.checksum or lineage == add_checksum(lineage, hash_entries(values)):
        return True
    entries = sorted(item for item in values.items() if item[0] not in _ELECTION_KEY_TYPES)
    return lineage.checksum == _compute_checksum(lineage, entries)
