"""Makes a `Source` of a `RecordReader`. It proposes the schema, types the records, and retries."""

import contextlib
import itertools
import time
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache
from typing import NamedTuple, Protocol

import numpy as np
from msgspec import structs

from livestage.feed.column_names import normalize_titles
from livestage.feed.csv_reader.reader import CsvReader, check_record_schema
from livestage.feed.files.csv_input import CsvInput, ReadOptions
from livestage.feed.notices import Notices
from livestage.feed.proposer.samples import SampleFile
from livestage.feed.records.encoding import Record, RecordError, encode_records, list_field_names
from livestage.feed.rows import RejectedRow
from livestage.feed.schema import Role, SampleTooSmallError, Schema, SchemaError, format_setting
from livestage.feed.source import Chunk, Lag, Position
from livestage.protocol.errors import InvalidInputError

POLL_INTERVAL_S = 1.0
MAX_SAMPLE_RECORDS = 250_000


class SourceUnavailableError(InvalidInputError):
    """The source cannot be read now. With `--follow`, the feed tries again."""


class Entry(NamedTuple):
    offset: int
    """The `Position.offset` after the record. It is above 0, and rises with each record of its partition."""
    record: Record | RecordError
    digest: int = 0
    """The `Position.digest` after the record."""


class RecordBlock(NamedTuple):
    """Consecutive records of one partition."""

    partition: str
    entries: Sequence[Entry]
    id_names: Sequence[str] = ()
    """The fields that are known to tell series apart."""
    summary: str = ""
    """The `Position.summary` after each record."""

    def get_end(self) -> Position:
        return Position(self.entries[-1].offset, self.entries[-1].digest, summary=self.summary)


class RecordReader(Protocol):
    name: str
    """For messages, so without credentials."""

    def read_blocks(self, positions: Mapping[str, Position]) -> Generator[RecordBlock, None, None]:
        """Yield the records that exist now after `positions`, and all of a partition that has none.

        An offset always has the same record. Raise `SourceChangedError` if that no longer holds, or if
        records after a position were deleted.
        """

    def get_lag(self) -> Lag | None:
        """Return how much follows the last block. Another thread may call it."""


class RecordSource(CsvInput):
    def __init__(
        self, reader: RecordReader, stem: str, schema: Schema, notices: Notices, options: ReadOptions
    ) -> None:
        """`stem` is the `Rows.stem` of all partitions, since a series may span them."""
        super().__init__(reader.name, schema, notices, options)
        check_record_schema(reader.name, schema)
        self._reader, self._stem = reader, stem
        self._outage_count = 0

    def get_lag(self) -> Lag | None:
        return self._reader.get_lag()

    def prepare_schema(self) -> None:
        while not self.is_schema_proposed:
            with self._tolerate_outage():
                self._propose_layouts(self._read_sample())
            if not self.is_schema_proposed:
                time.sleep(POLL_INTERVAL_S)

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        return dict.fromkeys(read, True)

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        read = dict(positions)  # Unlike `positions`, it is also after the records that gave no row.
        while True:
            self.is_scan_complete = False
            with self._tolerate_outage(), contextlib.closing(self._reader.read_blocks(dict(read))) as blocks:
                for block in (block for block in blocks if block.entries):
                    self._check_offsets(block, read.get(block.partition, Position()))
                    earlier_schema = self.schema
                    if (admitted := self._admit_fields(block)) is None:
                        break
                    if self.schema is not earlier_schema and self.options.propose_series is None:
                        yield None  # The feed stores the layout, so that a key can name its new columns.
                    yield from self._convert_block(admitted, positions)
                    read[block.partition] = block.get_end()
                else:
                    self.is_scan_complete = True
            if not self.options.should_follow:
                return
            yield None
            time.sleep(POLL_INTERVAL_S)

    @contextlib.contextmanager
    def _tolerate_outage(self) -> Iterator[None]:
        subject = self.name, self._outage_count
        try:
            yield
        except SourceUnavailableError as error:
            if not self.options.should_follow:
                raise
            self.notices.report_once(f"waiting for the source: {error}", subject)
        else:
            self._outage_count += 1

    def _check_offsets(self, block: RecordBlock, position: Position) -> None:
        for earlier, offset in itertools.pairwise([position.offset, *(e.offset for e in block.entries)]):
            if offset <= earlier:
                name = self._describe_partition(block.partition)
                raise InvalidInputError(f"{name}: Entry.offset is {offset}, expected more than {earlier}")

    def _read_sample(self) -> list[RecordBlock]:
        sample, record_count = [], 0
        with contextlib.closing(self._reader.read_blocks({})) as blocks:
            for block in blocks:
                sample.append(block)
                if (record_count := record_count + len(block.entries)) >= MAX_SAMPLE_RECORDS:
                    break
        if not any(record for block in sample for record in _list_records(block)):
            for block in sample:
                self._reject_entries(block.partition, block.entries)
        return sample

    def _select_headers(self, block: RecordBlock) -> list[tuple[str, ...] | None]:
        """A record has the first layout with all its fields, so the division into blocks changes nothing."""

        @cache
        def select_header(names: tuple[str, ...]) -> tuple[str, ...] | None:
            headers = (layout.header for layout in self.schema.layouts)
            return next((header for header in headers if set(names) <= set(header)), None) if names else ()

        return [select_header(tuple(record)) for record in _list_records(block)]

    def _admit_fields(self, block: RecordBlock) -> RecordBlock | None:
        """Add a layout for new fields, or else mark their records invalid. `None` awaits more records."""
        if None not in (headers := self._select_headers(block)):
            return block
        try:
            return block if self._propose_layouts([block], should_add=True) else None
        except SampleTooSmallError:
            raise
        except SchemaError as error:
            invalid = RecordError(f"the record has new fields, which give no valid layout ({error})")
        pairs = zip(block.entries, headers, strict=True)
        return block._replace(entries=[e._replace(record=invalid) if h is None else e for e, h in pairs])

    def _propose_layouts(self, blocks: Sequence[RecordBlock], should_add: bool = False) -> bool:
        """Return `False` if that needs more records. Without `should_add`, known layouts may suffice."""
        groups: dict[tuple[str, ...] | None, list[Record]] = {}
        for block in blocks:
            for header, record in zip(self._select_headers(block), _list_records(block), strict=True):
                groups.setdefault(header, []).append(record)
        if not should_add and any(groups):
            groups.pop(None, None)
        earlier = [name for layout in self.schema.layouts for name in layout.header]
        new_header = tuple(dict.fromkeys([*earlier, *list_field_names(groups.get(None, ()))]))
        if self.options.propose_series is not None and self.schema.id_columns is None:
            id_names = {name for block in blocks for name in block.id_names}
            names = zip(new_header, normalize_titles(new_header), strict=True)
            roles = {name: Role.ID for title, name in names if title in id_names}
            self.schema = structs.replace(self.schema, columns=roles | self.schema.columns)
        texts = (encode_records(key or new_header, records) for key, records in groups.items() if key != ())
        samples = [self._create_sample(text) for text in texts]
        if not self.extend_schema(samples, self.options.should_follow):
            return False
        if None in groups and any(None in self._select_headers(block) for block in blocks):
            raise SchemaError(f"{self.name}: the fields {list(new_header)} are no valid names of columns")
        return True

    def _convert_block(self, block: RecordBlock, positions: Mapping[str, Position]) -> Iterator[Chunk]:
        items = zip(self._select_headers(block), block.entries, _list_records(block), strict=True)
        name = self._describe_partition(block.partition)
        for header, group in itertools.groupby(items, lambda item: item[0]):
            _, entries, records = zip(*group, strict=True)
            if not header:
                self._reject_entries(block.partition, entries)
                continue
            offsets = np.array([entry.offset for entry in entries], np.int64)
            digests = np.array([entry.digest for entry in entries], np.uint64)
            on_rejected = self.options.on_rejected
            reader = CsvReader(
                name, self.schema, self.notices, on_rejected, has_records=True, record_numbers=offsets - 1
            )
            try:
                parts = reader.read_rows(encode_records(header, records), is_end=True)
            except SchemaError as error:
                cause = error.cause.replace(f"{name}, line ", f"{name}, offset ", 1)
                raise SchemaError(cause, *error.settings) from error
            for rows in parts:
                indices = offsets.searchsorted(rows.line_numbers + 1)
                start = positions.get(block.partition, Position())
                # The cursor has this name for each partition.
                rows = replace(rows, source_name=f"partition {block.partition}", stem=self._stem)
                yield Chunk(block.partition, start, rows, offsets[indices], digests[indices], block.summary)

    def _reject_entries(self, partition: str, entries: Sequence[Entry]) -> None:
        name = self._describe_partition(partition)
        for offset, error, _ in (entry for entry in entries if isinstance(entry.record, RecordError)):
            message = f"{name}, offset {offset - 1}: {error}"
            if self.schema.on_invalid == "stop":
                raise SchemaError(message, format_setting("on_invalid", "skip"))
            self.notices.report_once(f"invalid records are skipped, the first in {message}", (name, "skip"))
            if self.options.on_rejected is not None:
                self.options.on_rejected([RejectedRow(name, offset - 1, str(error), message)])

    def _create_sample(self, text: bytes) -> SampleFile:
        name = f"the sample of {self.name}"
        return SampleFile(name, lambda size: text[:size], stem=self._stem, has_records=True)

    def _describe_partition(self, partition: str) -> str:
        return f"{self.name}, partition {partition}"


def _list_records(block: RecordBlock) -> list[Record]:
    """An invalid record has no fields."""
    return [{} if isinstance(entry.record, RecordError) else entry.record for entry in block.entries]
