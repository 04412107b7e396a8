"""Splits text into records of cells. A record is a line, or several if a quoted cell has line breaks."""

import codecs
import csv
import io
import re
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from livestage.feed.schema import SchemaError, format_setting

MAX_RECORD_CHARACTERS = 1 << 20
MALFORMED_PREFIX = '""!'
"""In text from `records.encoding`, it starts the line that stands for a malformed record.

No CSV writer starts a record so. The cause, a space and the record follow, both percent-encoded.
"""

Mask = NDArray[np.bool_]

csv.field_size_limit(max(csv.field_size_limit(), MAX_RECORD_CHARACTERS))


@dataclass(frozen=True)
class Records:
    line_numbers: NDArray[np.int64]
    texts: pa.Array
    widths: NDArray[np.int64]
    starts: NDArray[np.int64]
    """The index of each record's first cell in `cells`."""
    cells: pa.Array
    """Trimmed, and followed by one empty cell."""

    def __len__(self) -> int:
        return len(self.line_numbers)

    def __getitem__(self, selection: slice | Mask) -> "Records":
        texts = self.texts[selection] if isinstance(selection, slice) else self.texts.filter(selection)
        numbers, widths, starts = (item[selection] for item in (self.line_numbers, self.widths, self.starts))
        return replace(self, line_numbers=numbers, texts=texts, widths=widths, starts=starts)

    def get_column(self, index: int) -> pa.Array:
        """A record without that cell gives an empty one."""
        return self.cells.take(np.where(index < self.widths, self.starts + index, len(self.cells) - 1))

    def get_cells(self, index: int) -> list[str]:
        return list(self.cells.slice(self.starts[index], self.widths[index]).to_pylist())

    def count_filled_cells(self, start_index: int) -> NDArray[np.int64]:
        """Count the cells of each record that are not empty, from `start_index` on."""
        ends = self.starts + self.widths
        counts = np.append(0, np.cumsum(match_cells(self.cells, "(?s).")))
        return np.asarray(counts[ends] - counts[np.minimum(self.starts + start_index, ends)])

    def find_first_cells(self) -> tuple[pa.Array, NDArray[np.int64]]:
        """Return the first filled cell of each record, and its index. No record is empty."""
        filled = np.append(np.flatnonzero(match_cells(self.cells, "(?s).")), len(self.cells) - 1)
        indices = filled[np.searchsorted(filled, self.starts)]
        return self.cells.take(indices), indices - self.starts

    def get_text(self, index: int) -> str:
        return str(self.texts[int(index)].as_py())


class TextDecoder:
    """Translates all line terminators. A carriage return ends its line without waiting for the next byte."""

    def __init__(self, source_name: str, encoding: str) -> None:
        self._source_name, self._encoding = source_name, encoding
        self._decoder, self._is_after_return = codecs.getincrementaldecoder(encoding)(), False

    def decode_bytes(self, data: bytes, is_end: bool) -> str:
        try:
            text = self._decoder.decode(data, is_end)
        except UnicodeError as error:
            raise SchemaError(
                f"{self._source_name} is not {self._encoding} text ({error}). A compressed file needs the "
                "suffix of its format, and a compressed stream a decompressor. Other text needs --encoding",
                format_setting("encoding", "cp1252"),
                format_setting("encoding", "utf-16"),
            ) from error
        start = int(self._is_after_return and text.startswith("\n"))
        self._is_after_return = text.endswith("\r") if text else self._is_after_return
        return text[start:].replace("\r\n", "\n").replace("\r", "\n") if "\r" in text else text[start:]


def to_numpy(array: pa.Array) -> NDArray[Any]:
    return np.asarray(array.to_numpy(zero_copy_only=False))


def match_cells(cells: pa.Array, pattern: str) -> Mask:
    """Mark the cells that contain a match of the RE2 expression `pattern`."""
    return to_numpy(pc.match_substring_regex(cells, pattern))


def split_records(source_name: str, text: str, delimiter: str, first_line: int = 1) -> tuple[Records, str]:
    """Also return the rest: an unterminated line, or the lines from an open quote on."""
    end = text.rfind("\n") + 1
    # A writer without O_APPEND leaves NUL bytes in a truncated file. Concatenated files have inner marks.
    lines = pc.utf8_ltrim(pc.split_pattern(pa.array([text[:end]]), "\n").flatten()[:-1], "\0\ufeff")
    if '"' in text:
        rows, line_indices = _split_quoted_lines(source_name, lines.to_pylist(), delimiter, first_line)
        texts = pc.binary_join(pa.ListArray.from_arrays(line_indices, lines), "\n")
    else:
        rows, line_indices, texts = pc.split_pattern(lines, delimiter), np.arange(len(lines) + 1), lines
    rest = "\n".join([*lines[line_indices[-1] :].to_pylist(), text[end:]])
    lengths = to_numpy(pc.binary_length(texts))
    if lengths.max(initial=0) > MAX_RECORD_CHARACTERS:
        lengths = to_numpy(pc.utf8_length(texts))
    is_long = np.append(lengths, len(rest)) > MAX_RECORD_CHARACTERS
    if is_long.any():
        raise _create_length_error(source_name, first_line + line_indices[is_long.argmax()])
    offsets = to_numpy(rows.offsets).astype(np.int64)
    cells = pa.concat_arrays([pc.utf8_trim_whitespace(rows.flatten()), pa.array([""])])
    return Records(first_line + line_indices[:-1], texts, np.diff(offsets), offsets[:-1], cells), rest


def has_stray_quote(text: str, delimiter: str) -> bool:
    """Whether a quoted cell of the record `text` ends at a quote that opens a later cell."""
    text = re.sub(f'" +(?={re.escape(delimiter)}|\n|$)', '"', text)
    try:
        list(csv.reader(io.StringIO(text), delimiter=delimiter, skipinitialspace=True, strict=True))
    except csv.Error:
        return True
    return False


def _split_quoted_lines(
    source_name: str, lines: list[str], delimiter: str, first_line: int
) -> tuple[pa.ListArray, NDArray[np.int64]]:
    """Return the cells of each record, and its first line's index, followed by the count of used lines.

    pyarrow's parser has no line numbers for records of several lines, and no quotes after a space.
    """
    # The added line comes back as its own record unless a quoted cell is still open.
    reader = csv.reader((f"{line}\n" for line in [*lines, ""]), delimiter=delimiter, skipinitialspace=True)
    rows, line_indices = [], [0]
    try:
        for cells in reader:
            if reader.line_num <= len(lines):
                # Tab-separated text often has no quoting, so a cell may start with a quotation.
                is_plain = delimiter == "\t" and reader.line_num == line_indices[-1] + 1
                is_plain = is_plain and has_stray_quote(line := lines[line_indices[-1]], delimiter)
                rows.append(line.split(delimiter) if is_plain else cells or [""])
                line_indices.append(reader.line_num)
    except csv.Error as error:
        raise _create_length_error(source_name, first_line + line_indices[-1]) from error
    return pa.array(rows, pa.list_(pa.string())), np.array(line_indices, np.int64)


def _create_length_error(source_name: str, line_number: int) -> SchemaError:
    return SchemaError(
        f"{source_name}, line {line_number}: the line exceeds {MAX_RECORD_CHARACTERS} characters, or a "
        "quoted cell has no closing quote"
    )
