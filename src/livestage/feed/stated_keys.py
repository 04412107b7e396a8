"""The keys of the schema that users have stated, after each change. The cursor of rows has this history.

A key decides the values of rows, and so the identity of files. With the history, a feed that has lost its
state file reads new rows as before, and recognizes a file that was fed under earlier keys.
"""

from collections.abc import Sequence

import msgspec
import xxhash

from livestage.feed.schema import Schema
from livestage.feed.schema_options import merge_schemas

MAX_HISTORY_BYTES = 1024
"""A cursor has only the digest of a longer history."""

KeyHistory = tuple[Schema, ...]


def extend_history(history: KeyHistory, stated: Schema) -> KeyHistory:
    """A key stays set until another value is stated."""
    keys = merge_schemas(history[-1] if history else stated, stated)
    return history if history[-1:] == (keys,) else (*history, keys)


def pack_history(history: KeyHistory) -> KeyHistory | int:
    encoded = msgspec.json.encode(history, order="deterministic")
    return history if len(encoded) <= MAX_HISTORY_BYTES else xxhash.xxh3_64_intdigest(encoded)


def unpack_history(packed: KeyHistory | int, candidates: Sequence[KeyHistory]) -> KeyHistory | None:
    """Prefer the first of `candidates` that starts with `packed`. Return `None` for an unknown digest."""
    for history in candidates:
        if any(pack_history(history[:count]) == packed for count in range(len(history) + 1)):
            return history
    return None if isinstance(packed, int) else packed
