"""Reads a CSV file by a schema. The rows do not depend on how the bytes are divided into reads."""

from collections.abc import Callable

from msgspec import Struct

from livestage.feed.notices import Notices
from livestage.feed.rows import RejectedRow, Rows
from livestage.feed.schema import Schema


class ReaderState(Struct, frozen=True):
    """Continues a file after the bytes that were passed to `read_rows`. It is encodable with msgspec."""


class CsvReader:
    def __init__(
        self,
        source_name: str,
        schema: Schema,
        notices: Notices,
        state: ReaderState | None = None,
        on_rejected: Callable[[list[RejectedRow]], None] | None = None,
    ) -> None:
        raise NotImplementedError

    def read_rows(self, data: bytes, is_end: bool = False) -> list[Rows]:
        """Return the rows that `data` completes. With `is_end`, an unterminated last line is complete."""
        raise NotImplementedError

    def get_state(self) -> ReaderState:
        raise NotImplementedError
