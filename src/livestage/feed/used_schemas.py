"""The schemas by which rows were read, with their inferred keys. The cursor of rows has them.

A feed that has lost its state file infers a schema from other files, which can give a fed file other values,
and so another identity. It recognizes that file by reading its first rows with these schemas too.
"""

import msgspec
import xxhash

from livestage.feed.packing import pack_value, unpack_value
from livestage.feed.schema import Schema
from livestage.feed.state import FeedState

MAX_PACKED_BYTES = 1536
"""A cursor has only the digest of larger schemas."""

PackedSchemas = tuple[int, str]
"""The digest, and the schemas if they fit."""


class UsedSchemas:
    def __init__(self, state: FeedState) -> None:
        self._state = state
        self._schemas: list[Schema] = []
        self._packed: PackedSchemas = 0, ""

    def pack_schemas(self) -> PackedSchemas:
        """The state file first records that it has them."""
        properties = self._state.properties
        if (schemas := self._list_schemas(properties.schema)) != self._schemas:
            digest, text = _compute_digest(schemas), pack_value(schemas)
            self._schemas, self._packed = schemas, (digest, text if len(text) <= MAX_PACKED_BYTES else "")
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
        self._state.index.add_earlier_schemas(unpack_value(text, list[Schema]) if text else ())
        return bool(text)

    def _list_schemas(self, last: Schema | None) -> list[Schema]:
        return [*(item for item in self._state.index.earlier_schemas if item != last), *filter(None, [last])]


def _compute_digest(schemas: list[Schema]) -> int:
    return xxhash.xxh3_64_intdigest(msgspec.json.encode(schemas, order="deterministic"))
