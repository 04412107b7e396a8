"""Makes a `Source` of a `RecordReader`. It proposes the schema, types the records, and retries."""

import contextlib
import itertools
import time
from collections.abc import Generator, Iterator, Mapping, Sequence
from dataclasses import replace
from functools import cache
from typing import Any, NamedTuple, Protocol, get_args

import msgspec
import numpy as np
from msgspec import structs

from livestage.feed.column_names import normalize_name, normalize_titles
from livestage.feed.csv_reader.dates import is_date
from livestage.feed.csv_reader.reader import CsvReader, check_record_schema
from livestage.feed.files.csv_input import CsvInput, ReadOptions
from livestage.feed.notices import Notices
from livestage.feed.proposer.names import TIME_NAME, TIME_WORD, UNIX_TIME_NAME
from livestage.feed.proposer.samples import SampleFile
from livestage.feed.records.encoding import Record, RecordError, encode_records, list_field_names
from livestage.feed.rows import RejectedRow
from livestage.feed.schema import DateOrder, Role, Schema, SchemaError, format_setting
from livestage.feed.source import Chunk, Lag, Position, create_empty_chunk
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
    next_offset: int = 0
    """If it is set, no further record has an `Entry.offset` up to it. `entries` may then be empty."""

    def get_end(self) -> Position:
        return Position(self.entries[-1].offset, self.entries[-1].digest, summary=self.summary)


def get_next_offset(position: Position) -> int:
    """Return the offset up to which no row follows `position`, for a reader that sets `next_offset`.

    The summary has the ends of a range without rows. It applies to no position before that range.
    """
    start, stop = map(int, (position.summary or "0 0").split())
    return max(position.offset, stop if start <= position.offset else 0)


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
    has_concurrent_partitions = True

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
            with self._tolerate_outage(), contextlib.closing(self._read_blocks(dict(read))) as blocks:
                for block in blocks:
                    self._check_offsets(block, start := read.get(block.partition, Position()))
                    earlier_schema = self.schema
                    if (admitted := self._admit_fields(block)) is None:
                        break
                    if self.schema is not earlier_schema and self.options.propose_series is None:
                        yield None  # The feed stores the layout, so that a key can name its new columns.
                    yield from self._add_next_offset(
                        block, self._convert_block(admitted, positions), positions
                    )
                    end = block.get_end() if block.entries else start
                    summary = f"{end.offset} {block.next_offset}" if block.next_offset else end.summary
                    read[block.partition] = end._replace(summary=summary)
                else:
                    self.is_scan_complete = True
            if not self.options.should_follow:
                return
            yield None
            time.sleep(POLL_INTERVAL_S)

    def _read_blocks(self, positions: Mapping[str, Position]) -> Generator[RecordBlock, None, None]:
        try:
            with contextlib.closing(self._reader.read_blocks(positions)) as blocks:
                yield from (block for block in blocks if block.entries or block.next_offset)
        except OSError as error:
            raise SourceUnavailableError(f"{self.name} cannot be read: {error}") from error

    def _add_next_offset(
        self, block: RecordBlock, chunks: Iterator[Chunk], positions: Mapping[str, Position]
    ) -> Iterator[Chunk]:
        """Store the offsets without a row after the last one, so that their deletion is no loss."""
        for chunk in chunks:
            is_last = block.next_offset and chunk.offsets[-1] == block.entries[-1].offset
            is_followed = is_last and chunk.offsets[-1] < block.next_offset
            yield replace(chunk, summary=f"{chunk.offsets[-1]} {block.next_offset}") if is_followed else chunk
        position = positions.get(block.partition, Position())
        if block.next_offset and get_next_offset(position) < block.next_offset:
            summary = f"{position.offset} {block.next_offset}"
            yield create_empty_chunk(block.partition, position._replace(summary=summary))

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
        with contextlib.closing(self._read_blocks({})) as blocks:
            for block in blocks:
                sample.append(block)
                if (record_count := record_count + len(block.entries)) >= MAX_SAMPLE_RECORDS:
                    break
        if not any(record for block in sample for record in _list_records(block)):
            for block in sample:
                self._reject_entries(block.partition, block.entries)
        return sorted(sample, key=lambda block: block.partition)

    def _select_headers(self, block: RecordBlock) -> list[tuple[str, ...] | None]:
        """A record has the first layout with all its fields, so the division into blocks changes nothing."""

        @cache
        def select_header(names: tuple[str, ...]) -> tuple[str, ...] | None:
            headers = (layout.header for layout in self.schema.layouts)
            return next((header for header in headers if set(names) <= set(header)), None) if names else ()

        return [select_header(tuple(record)) for record in _list_records(block)]

    def _admit_fields(self, block: RecordBlock) -> RecordBlock | None:
        """Add a layout for new fields. `None` awaits more records.

        An error about the new fields is a question that `on_invalid` does not answer, unless the record
        could be a row under no key.
        """
        if None not in self._select_headers(block):
            return block
        pairs = zip(block.entries, self._select_headers(block), strict=True)
        block = block._replace(entries=[self._check_fields(e) if h is None else e for e, h in pairs])
        if None not in (headers := self._select_headers(block)):
            return block
        try:
            return block if self._propose_layouts([block], should_add=True) else None
        except SchemaError as error:
            name, offset = (
                self._describe_partition(block.partition),
                block.entries[headers.index(None)].offset,
            )
            cause = f"{name}, offset {offset - 1}: the record has new fields, and {error.cause}"
            raise type(error)(cause, *error.settings) from error

    def _check_fields(self, entry: Entry) -> Entry:
        """Return `entry` with the known spelling of each field, or as an invalid one."""
        assert not isinstance(entry.record, RecordError)
        layouts = list(map(self.schema.resolve_layout, self.schema.layouts))
        titles = {
            name: title for item in layouts for name, title in zip(item.names, item.header, strict=True)
        }
        fields, names = tuple(entry.record), normalize_titles(tuple(entry.record))
        known, time_names = set(titles.values()), {layout.time_column for layout in layouts}
        if len(set(names)) < len(names) or not any(map(normalize_name, fields)):
            cause = f"the fields {list(fields)} are no valid names of columns"
        elif self.options.propose_series is not None and not any(
            name in time_names or _may_be_time(name, value)
            for name, value in zip(names, entry.record.values(), strict=True)
        ):
            cause = f"the record has new fields, and no time among {list(fields)}"
        else:
            pairs = zip(fields, names, strict=True)
            spellings = (field if field in known else titles.get(name, field) for field, name in pairs)
            return entry._replace(record=dict(zip(spellings, entry.record.values(), strict=True)))
        error = RecordError(cause)
        error.text = msgspec.json.encode(entry.record, enc_hook=str).decode()
        return entry._replace(record=error)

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
        with self._inherit_time_keys(groups.get(None, [])):
            if not self.extend_schema(samples, self.options.should_follow):
                return False
        if None in groups and any(None in self._select_headers(block) for block in blocks):
            raise SchemaError(f"{self.name}: the fields {list(new_header)} are no valid names of columns")
        return True

    @contextlib.contextmanager
    def _inherit_time_keys(self, records: Sequence[Record]) -> Iterator[None]:
        """State for one proposal what the earlier layouts agree on, since few `records` may not show it."""
        stated, layouts = self.schema, list(map(self.schema.resolve_layout, self.schema.layouts))
        keys: dict[str, Any] = {}
        orders = {
            item for layout in layouts for item in layout.time_formats or () if item in get_args(DateOrder)
        }
        if records and len(orders) == 1 and stated.date_order is None:
            keys["date_order"] = orders.pop()
        titles = {
            dict(zip(item.names, item.header, strict=True)).get(item.time_column or "") for item in layouts
        }
        if (
            records
            and len(titles) == 1
            and stated.time_column is None
            and all(titles <= r.keys() for r in records)
        ):
            keys["time_column"] = layouts[0].time_column
        self.schema = structs.replace(stated, **keys)
        try:
            yield
        finally:
            inherited = {key: keys[key] for key in keys.keys() & {"time_column"}}
            extended = tuple(structs.replace(layout, **inherited) for layout in self.schema.layouts)
            self.schema = structs.replace(self.schema, layouts=extended, **dict.fromkeys(keys))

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
        for offset, error in ((e.offset, e.record) for e in entries if isinstance(e.record, RecordError)):
            message = f"{name}, offset {offset - 1}: {error}"
            if self.schema.on_invalid == "stop":
                raise SchemaError(message, format_setting("on_invalid", "skip"))
            self.notices.report_once(f"invalid records are skipped, the first in {message}", (name, "skip"))
            if self.options.on_rejected is not None:
                self.options.on_rejected([RejectedRow(name, offset - 1, str(error), error.text or message)])

    def _create_sample(self, text: bytes) -> SampleFile:
        name = f"the sample of {self.name}"
        return SampleFile(name, lambda size: text[:size], stem=self._stem, has_records=True)

    def _describe_partition(self, partition: str) -> str:
        return f"{self.name}, partition {partition}"


def _may_be_time(name: str, value: object) -> bool:
    is_named = TIME_NAME.fullmatch(name) or UNIX_TIME_NAME.fullmatch(name) or TIME_WORD.search(name)
    return bool(is_named) or is_date(str(value))


def _list_records(block: RecordBlock) -> list[Record]:
    """An invalid record has no fields."""
    return [{} if isinstance(entry.record, RecordError) else entry.record for entry in block.entries]
