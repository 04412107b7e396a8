"""Reads the starts of a source's files, and groups their records by header."""

import codecs
import csv
import io
import itertools
import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import cached_property
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import structs

from livestage.feed.column_names import is_influx_header, normalize_name
from livestage.feed.csv_reader import headers
from livestage.feed.csv_reader.dates import is_date
from livestage.feed.csv_reader.numbers import (
    FLOAT,
    LIST_OR_INDIAN_NUMBER,
    has_indian_groups,
    is_number,
    mark_missing,
    split_quantity,
)
from livestage.feed.csv_reader.reader import CsvReader, Table
from livestage.feed.csv_reader.records import MALFORMED_PREFIX, Mask, TextDecoder, match_cells
from livestage.feed.notices import Notices
from livestage.feed.proposer.headers import FoundHeader, find_header
from livestage.feed.proposer.names import PORT_NAME
from livestage.feed.records.encoding import parse_partition_keys
from livestage.feed.schema import (
    Layout,
    SampleTooSmallError,
    Schema,
    SchemaError,
    UnknownHeaderError,
    format_setting,
)

MAX_SAMPLE_BYTES = 32 << 20
MIN_FILE_SAMPLE_BYTES = 64 << 10
MAX_HEAD_BYTES = 8 << 20
"""For a file whose first lines do not fit into its share of the sample."""
MAX_PROBE_COUNT = 2000

_RADIO_GENERATION = re.compile(r"[2-6](\.5|\.75)?G")


class SampleFile(NamedTuple):
    name: str
    read_start: Callable[[int], bytes]
    """Returns that many of the first decompressed bytes, or all if there are fewer."""
    is_complete: bool = True
    """False if a writer may extend an unterminated last line."""
    stem: str = ""
    """See `Rows.stem`."""
    has_records: bool = False
    """The text is from `records.encoding`, so its first line is its header."""


class SampleTable(NamedTuple):
    file: SampleFile
    table: Table
    head: str
    """The first lines of the file."""


@dataclass
class LayoutSample:
    """The sampled tables that have one layout."""

    layout: Layout
    missing_cells: tuple[str, ...]
    tables: list[SampleTable] = field(default_factory=list)
    is_new: bool = True
    """False if the layout is from a stated or stored schema."""
    _cells: dict[str, pa.Array] = field(default_factory=dict)
    _kinds: dict[str, Counter[str]] = field(default_factory=dict)

    @cached_property
    def texts(self) -> pa.Array:
        """Of the records of all tables."""
        return pa.concat_arrays([item.table.records.texts for item in self.tables])

    @property
    def has_records(self) -> bool:
        return any(item.table.has_records for item in self.tables)

    @cached_property
    def partition_keys(self) -> set[str]:
        """The columns that are in the names of directories."""
        return {normalize_name(key) for item in self.tables for key in parse_partition_keys(item.file.name)}

    @cached_property
    def _is_comment(self) -> Mask:
        return match_cells(self.texts, r"^\s*(# |```)") & (not self.has_records)

    def get_cells(self, name: str) -> pa.Array:
        """Return the cells of all tables. Those of a comment, and missing ones, are empty."""
        if name not in self._cells:
            index = self.layout.names.index(name)
            cells = pa.concat_arrays([item.table.records.get_column(index) for item in self.tables])
            is_empty = mark_missing(cells, self.missing_cells) | self._is_comment
            self._cells[name] = pc.if_else(is_empty, "", cells)
        return self._cells[name]

    def list_columns(self, name: str, omitted: tuple[str, ...] = ()) -> list[pa.Array]:
        """Return `get_cells` for each table. It is empty if the file's name starts with `omitted`."""
        offsets = itertools.accumulate((len(item.table.records) for item in self.tables), initial=0)
        counts = (0 if t.file.name.startswith(omitted) else len(t.table.records) for t in self.tables)
        return list(map(self.get_cells(name).slice, offsets, counts))

    def list_probes(self, name: str) -> list[str]:
        """Return distinct cells from all over the column, in their order, without labels of summaries."""
        return select_probes(self.get_cells(name))

    def count_kinds(self, name: str) -> Counter[str]:
        """Count the filled cells of each kind: `number`, `quantity`, `date`, `word`, `text` and `label`."""
        if name not in self._kinds:
            cells = self.get_cells(name)
            is_plain = match_cells(cells, FLOAT)
            counts = pc.value_counts(cells.filter(~is_plain & match_cells(cells, "(?s).")))
            probes = counts.take(_spread_indices(len(counts))).to_pylist()
            kinds = Counter(number=int(is_plain.sum()))
            for probe in probes:
                kinds[_classify_cell(probe["values"])] += probe["counts"] * len(counts) // len(probes)
            # Cells such as 2G and 3G are quantities only beside one that cannot be a radio generation.
            generation_count = kinds.pop("generation", 0)
            kinds["quantity" if kinds["quantity"] else "text"] += generation_count
            # Likewise, `22,80,443` is a number only beside one in Indian groups that cannot be a list.
            list_count, indian_count = kinds.pop("list", 0), kinds.pop("indian", 0)
            kinds["number" if indian_count else "text"] += list_count + indian_count
            self._kinds[name] = +kinds
        return self._kinds[name]

    def has_dates(self, name: str) -> bool:
        kinds = self.count_kinds(name)
        return 2 * kinds["date"] > kinds.total() - kinds["label"] and not PORT_NAME.fullmatch(name)

    def locate_cell(self, name: str, cell: str) -> str:
        """Return the start of a message about the first occurrence of `cell`."""
        for item, cells in zip(self.tables, self.list_columns(name), strict=True):
            if (index := cells.index(cell).as_py()) >= 0:
                line_number = item.table.records.line_numbers[index]
                return f"{item.file.name}, line {line_number}, column {name!r}: {cell[:80]!r} "
        return f"{self.tables[0].file.name}, column {name!r}: {cell[:80]!r} "


def select_probes(cells: pa.Array) -> list[str]:
    distinct = cells.unique()
    is_label = match_cells(distinct, f"^$|{headers.SUMMARY_LABEL}|{headers.STATISTIC_LABEL}")
    distinct = distinct.filter(~is_label)
    return list(distinct.take(_spread_indices(len(distinct))).to_pylist())


def _spread_indices(count: int) -> np.ndarray:
    return np.linspace(0, count - 1, min(count, MAX_PROBE_COUNT)).round().astype(np.int64)


def _classify_cell(cell: str) -> str:
    if has_indian_groups(cell):
        return "list" if re.match(LIST_OR_INDIAN_NUMBER, cell) else "indian"
    if is_number(cell):
        return "number"
    if split_quantity(cell):
        return "generation" if _RADIO_GENERATION.fullmatch(cell) else "quantity"
    if re.match(headers.SUMMARY_LABEL, cell):
        return "label"
    if not any(map(str.isdigit, cell)):
        return "word"
    return "date" if is_date(cell) else "text"


class Sampler:
    """Adds a layout to `schema` for each new header."""

    def __init__(self, schema: Schema) -> None:
        self.schema = schema
        self.samples: dict[tuple[str | None, tuple[str, ...]], LayoutSample] = {}
        self.unread_files: list[tuple[SampleFile, bytes, bool]] = []
        """Those in which no header was found, each with its start and whether that is the whole file."""

    def read_files(self, files: Iterable[SampleFile]) -> None:
        """The files share `MAX_SAMPLE_BYTES`. Beyond it, only those with a new header are sampled."""
        files, remaining_bytes = list(files), MAX_SAMPLE_BYTES
        for index, file in enumerate(files):
            size = max(remaining_bytes // (len(files) - index), MIN_FILE_SAMPLE_BYTES)
            data = file.read_start(size + 1)
            while size < min(len(data), MAX_HEAD_BYTES):
                if max(data.count(b"\n"), data.count(b"\r")) >= headers.MAX_TITLE_LINES:
                    break
                data = file.read_start((size := 4 * size) + 1)
            for table in self._read_tables(file, data, file.is_complete and len(data) <= size):
                key = table.table.layout.delimiter, table.table.layout.names
                if remaining_bytes > 0 or key not in self.samples:
                    sample = LayoutSample(table.table.layout, self.schema.missing)
                    self.samples.setdefault(key, sample).tables.append(table)
            remaining_bytes -= len(data)

    def _read_tables(self, file: SampleFile, data: bytes, is_end: bool) -> Iterator[SampleTable]:
        is_utf16 = data.startswith((codecs.BOM_UTF16_LE, codecs.BOM_UTF16_BE))
        if is_utf16 and self.schema.encoding == "utf-8" and not self.schema.layouts:
            self.schema = structs.replace(self.schema, encoding="utf-16")
        text = TextDecoder(file.name, self.schema.encoding).decode_bytes(data, is_end).lstrip("\0")
        text += "\n" * is_end
        if file.has_records:
            titles = tuple(map(str.strip, next(csv.reader(io.StringIO(text)), ())))
            if titles and not text.startswith(MALFORMED_PREFIX):
                self._add_layout(file.name, FoundHeader(",", titles, 1))
            else:
                self.unread_files.append((file, data, is_end))
                return
        elif not self._has_known_first_line(text):
            if (header := find_header(file.name, text, self.schema)) is None:
                self.unread_files.append((file, data, is_end))
                return
            if header.may_be_title and not file.is_complete and not self.schema.layouts:
                cause = f"{file.name} has only a few lines of text, which may be titles"
                raise SampleTooSmallError(cause, format_setting("header_line", header.line_number))
            self._add_layout(file.name, header)
        if "_time" in text[:MIN_FILE_SAMPLE_BYTES]:
            # Each block of an InfluxDB export has its own header.
            for line in dict.fromkeys(re.findall(r"(?m)^.*\b_time\b.*$", text)):
                header = find_header(file.name, f"{line}\n0\n", Schema())
                if header and is_influx_header(header.titles):
                    self._add_layout(file.name, header)
        reader = CsvReader(
            file.name,
            self.schema,
            Notices(lambda _: None),
            should_check_titles=False,
            has_records=file.has_records,
        )
        head = text[:MIN_FILE_SAMPLE_BYTES]
        yield from (SampleTable(file, table, head) for table in reader.split_tables(data, is_end))

    def _has_known_first_line(self, text: str) -> bool:
        """A shortcut for the many files of a directory that start with one header and a row."""
        first_line, _, rest = text[:MIN_FILE_SAMPLE_BYTES].partition("\n")
        return any(map(str.isdigit, rest.partition("\n")[0])) and any(
            first_line == (layout.delimiter or ",").join(layout.header) and layout.header_line in (None, 1)
            for layout in map(self.schema.resolve_layout, self.schema.layouts)
        )

    def _add_layout(self, source_name: str, header: FoundHeader) -> None:
        schema, line = self.schema, header.line_number if header.is_line_needed else None
        delimiter = None if schema.delimiter else header.delimiter
        layout = Layout(header=header.titles, delimiter=delimiter, header_line=line)
        if repeated := [name for name, count in Counter(layout.names).items() if count > 1]:
            raise SchemaError(
                f"{source_name}: the header repeats the columns {repeated}; give them names that differ in a "
                "letter or digit"
            )
        new = schema.resolve_layout(layout)
        is_known = any(
            (item.delimiter, item.names, item.header_line) == (new.delimiter, new.names, new.header_line)
            for item in map(schema.resolve_layout, schema.layouts)
        )
        patterns = map(headers.create_line_pattern, header.unit_lines)
        self.schema = structs.replace(
            schema,
            layouts=schema.layouts if is_known else (*schema.layouts, layout),
            skip_lines=tuple(dict.fromkeys([*(schema.skip_lines or ()), *patterns])) or schema.skip_lines,
        )

    def check_unread_files(self, schema: Schema) -> None:
        """Such a file must have no rows, or rows of a layout of `schema`, as after `copytruncate`."""
        for file, data, is_end in self.unread_files:
            if file.has_records:
                if not schema.layouts:  # It raises for a malformed record, which explains the lack of rows.
                    CsvReader(file.name, schema, Notices(lambda _: None), has_records=True).read_rows(
                        data, is_end
                    )
                continue
            try:
                next(CsvReader(file.name, schema, Notices(lambda _: None)).split_tables(data, is_end), None)
            except UnknownHeaderError:
                lines = data[:4096].decode(schema.encoding, "replace").splitlines()
                first_lines = [line[:80] for line in lines[:2]]
                raise SchemaError(
                    f"{file.name}: found no line of column names above rows of data. The file starts with "
                    f"{first_lines}. Add a header, or pass --header-line",
                    format_setting("header_line", 1),
                    format_setting("delimiter", " "),
                ) from None
            except SchemaError:
                continue  # The reader reports it, unless an earlier part of the file decides.
        if not schema.layouts:
            names = ", ".join(file.name for file, _, _ in self.unread_files[:3])
            raise SampleTooSmallError(f"{names or 'the source'} has no data rows")
