"""Writes records as CSV text, so that one proposer and one reader give every source its types."""

import codecs
import csv
import io
import itertools
import re
import urllib.parse
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import IO, Any

import msgspec

from livestage.feed.csv_reader.records import MALFORMED_PREFIX, MAX_RECORD_CHARACTERS
from livestage.feed.files.names import list_partition_directories

BLOCK_ROW_COUNT = 4096
HEADER_BYTES = 1 << 20
"""After this many bytes of a JSON lines file, a field that is null adds no column."""
MAX_QUOTED_BYTES = 1 << 16
"""Of a malformed record, in the file of rejected rows."""

Record = Mapping[str, Any]
"""The value of each field: a number, text, a date or `None`."""

_CONVERTED_TYPES = frozenset({dict, list, bool})
_DECODER = msgspec.json.Decoder(dict[str, Any])
_STRING_OR_CONSTANT = re.compile(rb'"(?:[^"\\]++|\\.)*+"?|NaN|-?Infinity')
_CONSTANTS = {b"NaN": b"null", b"Infinity": b'"inf"', b"-Infinity": b'"-inf"'}
"""JSON lacks them, but Python writes them. Each is read as the cell that a CSV export has."""


class RecordError(ValueError):
    """The bytes are no valid record."""

    text = ""
    """The record, if it is known."""


def decode_record(data: bytes) -> Record:
    """A blank line and a tombstone have no fields."""
    try:
        if len(data) > MAX_RECORD_CHARACTERS:
            raise RecordError(f"the record exceeds {MAX_RECORD_CHARACTERS} bytes")
        text = data.removeprefix(codecs.BOM_UTF8).strip()
        return _decode_object(text) if text else {}
    except RecordError as error:
        error.text = data[:MAX_QUOTED_BYTES].strip().decode(errors="backslashreplace")
        raise


def _decode_object(text: bytes) -> Record:
    try:
        try:
            record = _DECODER.decode(text)
        except msgspec.DecodeError:
            record = _DECODER.decode(_STRING_OR_CONSTANT.sub(lambda m: _CONSTANTS.get(m[0], m[0]), text))
        return flatten_record(record)
    except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
        raise RecordError(f"expected a JSON object in UTF-8 ({error})") from error


def flatten_record(record: Record, prefix: str = "") -> Record:
    """The field `b` of an object `a` becomes `a.b`. A list and a boolean become JSON text."""
    if not prefix and _CONVERTED_TYPES.isdisjoint(map(type, record.values())):
        return record
    fields: dict[str, Any] = {}
    for name, value in record.items():
        if isinstance(value, list | bool):
            value = msgspec.json.encode(value).decode()
        items = (
            flatten_record(value, f"{prefix}{name}.") if isinstance(value, dict) else {prefix + name: value}
        )
        if repeated := fields.keys() & items:
            raise RecordError(f"two fields have the name {min(repeated)!r}")
        fields.update(items)
    return fields


def list_field_names(records: Iterable[Record]) -> tuple[str, ...]:
    return tuple(dict.fromkeys(itertools.chain.from_iterable(records)))


def encode_rows(rows: Iterable[Iterable[Any]]) -> bytes:
    csv.writer(text := io.StringIO()).writerows(rows)
    return text.getvalue().encode()


def encode_records(header: Sequence[str], records: Iterable[Record]) -> bytes:
    return encode_rows(itertools.chain([header], (map(record.get, header) for record in records)))


def count_lines(data: bytes, row_count: int) -> int:
    """Return those of the first `row_count` rows that were encoded."""
    rows = re.finditer(rb'(?:[^"\n]++|"[^"]*+")*+\n', data)
    return sum(row[0].count(b"\n") for row in itertools.islice(rows, row_count))


def parse_partition_keys(file_name: str) -> Record:
    """The values stay text, so that `cell=007` keeps its zeros."""
    if not (directories := list_partition_directories(file_name)):
        return {}
    import pyarrow as pa
    import pyarrow.dataset

    names = dict.fromkeys(urllib.parse.unquote(item.partition("=")[0]) for item in directories)
    partitioning = pyarrow.dataset.HivePartitioning(pa.schema(dict.fromkeys(names, pa.string())))
    try:
        return names | dict(
            pyarrow.dataset.get_partition_keys(partitioning.parse("/".join([*directories, ""])))
        )
    except pa.ArrowException as error:
        raise RecordError(f"the names of its directories: {error}") from error


def read_json_header(file: IO[bytes]) -> tuple[str, ...]:
    """Return the fields of all lines, as a CSV export has them."""
    names, size = dict[str, Any](), 0
    for line in _iterate_lines(file):
        try:
            record = decode_record(line)
        except RecordError:
            record = {}
        if not record.keys() <= names.keys():
            names |= {
                name: None for name, value in record.items() if size < HEADER_BYTES or value is not None
            }
        size += len(line)
    return tuple(names)


def iterate_json_blocks(file: IO[bytes], header: Sequence[str], keys: Record) -> Iterator[bytes]:
    """Yield `keys` and `header`, and a row for each line.

    An unterminated line is complete if it is an object. Otherwise its row is unterminated too.
    """
    if header:
        yield encode_rows([header := tuple(dict.fromkeys([*keys, *header]))])
    lines, names = _iterate_lines(file), set(header)
    while block := list(itertools.islice(lines, BLOCK_ROW_COUNT)):
        writer = csv.writer(text := io.StringIO())
        for line in block:
            try:
                record = decode_record(line)
            except RecordError as error:
                payload = " ".join(urllib.parse.quote(item) for item in (str(error)[:1000], error.text))
                text.write(MALFORMED_PREFIX + payload + "\n" * line.endswith(b"\n"))
                continue
            if not record.keys() <= names and any(record[name] is not None for name in record.keys() - names):
                raise RecordError("a line was rewritten while it was read")
            writer.writerow(map(({**keys, **record} if keys and record else record).get, header))
        yield text.getvalue().encode()


def _iterate_lines(file: IO[bytes]) -> Iterator[bytes]:
    """A line above `MAX_RECORD_CHARACTERS` loses its middle, and stays above it."""
    for line in iter(lambda: file.readline(MAX_RECORD_CHARACTERS + 1), b""):
        # A writer without O_APPEND leaves NUL bytes in a truncated file.
        part, line = line, line.lstrip(b"\0")
        while not part.endswith(b"\n") and (part := file.readline(MAX_RECORD_CHARACTERS)):
            if len(line) <= MAX_RECORD_CHARACTERS or part.endswith(b"\n"):
                line = (line + part).lstrip(b"\0")
        yield line


def iterate_parquet_blocks(file: IO[bytes], keys: Record) -> Iterator[bytes]:
    """`keys` are further columns, unless the file has them."""
    import pyarrow as pa
    import pyarrow.csv
    import pyarrow.parquet

    def convert_column(column: pa.ChunkedArray) -> pa.Array | pa.ChunkedArray:
        if pa.types.is_timestamp(column.type) and column.type.tz:
            return column.cast(pa.timestamp(column.type.unit, "UTC"))
        if (
            pa.types.is_binary(column.type)
            or pa.types.is_large_binary(column.type)
            or pa.types.is_fixed_size_binary(column.type)
        ):
            return pa.array(
                [v and v.decode(errors="backslashreplace") for v in column.to_pylist()], pa.string()
            )
        if pa.types.is_nested(column.type):
            values = column.to_pylist()
            return pa.array(
                [v if v is None else msgspec.json.encode(v).decode() for v in values], pa.string()
            )
        return column

    def encode_table(table: pa.Table, quoting_style: str) -> bytes:
        options = pyarrow.csv.WriteOptions(include_header=False, quoting_style=quoting_style)
        pyarrow.csv.write_csv(table, text := io.BytesIO(), options)
        return text.getvalue()

    row_count = 0
    try:
        parquet = pyarrow.parquet.ParquetFile(file, page_checksum_verification=True, pre_buffer=False)
        # pandas stores an index without a name, such as the row numbers that a filter has left.
        fields = [field for field in parquet.schema_arrow if field.name.startswith("__index_level_")]
        index_names = [field.name for field in fields if pa.types.is_integer(field.type)]
        for batch in parquet.iter_batches(BLOCK_ROW_COUNT, use_threads=False):
            table = pa.table(batch).drop_columns(index_names)
            while any(pa.types.is_struct(field.type) for field in table.schema):
                table = table.flatten()
            table = pa.table(list(map(convert_column, table.columns)), table.column_names)
            for name in (name for name in keys if name not in table.column_names):
                table = table.append_column(name, pa.repeat(pa.scalar(keys[name], pa.string()), len(table)))
            try:
                text = encode_table(table, "none")  # Text without quotes is read several times as fast.
            except pa.ArrowInvalid:
                text = encode_table(table, "needed")
            yield text if row_count else encode_rows([table.column_names]) + text
            row_count += len(table)
    except pa.ArrowException as error:
        raise RecordError(f"the Parquet rows from {row_count + 1} on: {error}") from error
