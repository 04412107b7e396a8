"""Detects damage to the metadata store. Neither etcd nor SQLite verifies a value when it reads it.

The lineage, which every transaction writes, has a checksum of itself and of all keys but the term and the
lease. The store of an earlier release has none until the next leader's first transaction.
"""

import msgspec
from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.lineage import Lineage
from livestage.protocol.digests import compute_digest

_ELECTION_KEY_TYPES: dict[str, type] = {
    schema.TERM_KEY: schema.Leadership,
    schema.LEASE_KEY: int,
    schema.TRANSACTION_KEY: Lineage,
}


def add_checksum(lineage: Lineage, values: dict[str, bytes]) -> Lineage:
    """Return `lineage` with the checksum of `values`, which are the store's contents at its position."""
    entries = sorted(item for item in values.items() if item[0] not in _ELECTION_KEY_TYPES)
    data = schema.encode_value((replace(lineage, checksum=b""), entries))
    return replace(lineage, checksum=compute_digest(data))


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
    return not lineage.checksum or lineage == add_checksum(lineage, values)
