"""Completes a schema from a sample. Each unset key gets the only reading that fits, or is refused."""

from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import pyarrow as pa

from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import Schema

MAX_SAMPLE_BYTES = 32 << 20


class SampleFile(NamedTuple):
    name: str
    read_start: Callable[[int], bytes]
    """Returns that many of the first decompressed bytes, or all if there are fewer."""
    is_complete: bool = True
    """False if a writer may extend an unterminated last line."""


class SampleRows(NamedTuple):
    """The sampled rows of one file, or of one table in it."""

    rows: Rows
    """`table` has each column without a stated role as float64 if its cells are numbers, and else as text."""
    cells: pa.Table
    """The same columns as trimmed text."""
    titles: tuple[str, ...]
    """The header as in the file."""
    ungrouped_names: frozenset[str] = frozenset()
    """The columns that the annotations of an InfluxDB export show to be no tags."""


SeriesProposer = Callable[[Schema, Sequence[SampleRows], Notices], Schema]
"""Gives each column of the samples that is not in `Schema.columns` a role, and sets the keys of series."""


def propose_schema(
    files: Iterable[SampleFile],
    stated: Schema,
    notices: Notices,
    propose_series: SeriesProposer | None = None,
) -> Schema:
    """Return `stated` with a layout for each header and a role for each column. No set key changes.

    Without `propose_series`, the schema is for a model that takes rows.
    """
    raise NotImplementedError
