"""The schemas by which rows were read, and the orders of the model's columns. The cursor of rows has them.

A feed that has lost its state file continues with the last schema, since other files could give other types.
It recognizes a file that was fed by an earlier schema by reading its first rows with that one too.
"""

from typing import NamedTuple

import msgspec
import xxhash

from livestage.feed.packing import pack_value, unpack_value
from livestage.feed.schema import Schema
from livestage.feed.state import FeedState, Properties

MAX_PACKED_BYTES = 1536
"""A cursor has only the digest of larger schemas."""

PackedSchemas = tuple[int, str]
"""The digest, and the schemas if they fit."""


class _Content(NamedTuple):
    schemas: list[Schema]
    column_orders: list[tuple[str, ...]]


def restore_last_schema(packed: PackedSchemas, properties: Properties) -> None:
    """Give a new state file the schema and the column orders of a cursor."""
    if properties.schema is None and packed[1]:
        schemas, properties.column_orders = unpack_value(packed[1], _Content)
        properties.schema = schemas[-1] if schemas else None


def unpack_column_orders(packed: PackedSchemas) -> list[tuple[str, ...]]:
    return unpack_value(packed[1], _Content).column_orders if packed[1] else []


class UsedSchemas:
    def __init__(self, state: FeedState) -> None:
        self._state = state
        self._content = _Content([], [])
        self._packed: PackedSchemas = 0, ""

    def pack_schemas(self) -> PackedSchemas:
        """The state file first records that it has them."""
        properties = self._state.properties
        content = _Content(self._list_schemas(properties.schema), list(properties.column_orders))
        if content != self._content:
            digest, text = _compute_digest(content.schemas), pack_value(content)
            self._content, self._packed = content, (digest, text if len(text) <= MAX_PACKED_BYTES else "")
            properties.schema_digests.add(digest)
            self._state.commit()
        return self._packed

    def restore_schemas(self, packed: PackedSchemas, proposed: Schema) -> bool:
        """Add those of a cursor to the state's earlier ones. Return `False` if they remain unknown."""
        digest, text = packed
        if digest in (
            0,
            *self._state.properties.schema_digests,
            _compute_digest(self._list_schemas(proposed)),
        ):
            return True
        self._state.index.add_earlier_schemas(unpack_value(text, _Content).schemas if text else ())
        return bool(text)

    def _list_schemas(self, last: Schema | None) -> list[Schema]:
        return [*(item for item in self._state.index.earlier_schemas if item != last), *filter(None, [last])]


def _compute_digest(schemas: list[Schema]) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(schemas, order="deterministic"))
