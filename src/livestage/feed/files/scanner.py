"""Turns the bytes of one file into chunks whose positions have a chained digest of the rows.

The digest covers the typed values, so another notation or `--text-column` keeps it. It is stored in
cursors: a change of `list_row_values` or of the hash needs a migration.
"""

import re
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
import xxhash

from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.files.access import FileChangedError, ListedFile, open_file
from livestage.feed.files.names import is_encoded
from livestage.feed.rows import Rows
from livestage.feed.source import Chunk, Position, create_empty_chunk

MAX_BLOCK_BYTES = 1 << 20
FIRST_BLOCK_BYTES = 1 << 14
"""Blocks grow from this size, since identifying a new file needs only its first rows."""
MIN_PREFETCH_BYTES = 1 << 18
"""Smaller blocks do not repay a thread."""
TAIL_BYTES = 4096
"""Each read repeats this much, to notice a file that was rewritten since the last one."""
_PUNCTUATION = re.compile(r'[,;|\t ".\ufeff]+')


def list_row_values(rows: Rows) -> list[bytes]:
    """Return each row's filled cells as bytes, by column name. Plain numbers in text count as numbers.

    So a further column changes no row in which it is empty, as when a later JSON line has a new field.
    """
    numbers, texts = [np.full(len(rows), np.nan) if rows.times is None else rows.times], []
    for name in sorted(rows.table.column_names):
        column = rows.table[name].combine_chunks()
        if pa.types.is_string(column.type):
            is_number = pc.match_substring_regex(column, r"^-?[0-9]{1,15}(\.[0-9]+)?$")
            text = pc.binary_join_element_wise(b"", column.cast(pa.binary()), b"\xff")
            texts.append(pc.if_else(pc.or_(is_number, pc.equal(column, "")), b"", text))
            column = pc.if_else(is_number, column, None)
        column = column.cast(pa.int64()) if pa.types.is_timestamp(column.type) else column
        numbers.append(column.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False))
    matrix = np.column_stack(numbers).astype("<f8")
    is_filled = ~np.isnan(matrix)
    offsets = np.append(0, matrix.itemsize * is_filled.sum(axis=1).cumsum()).astype(np.int32)
    buffers = [None, pa.py_buffer(offsets), pa.py_buffer(matrix[is_filled])]
    packed = pa.Array.from_buffers(pa.binary(), len(rows), buffers)
    values: list[bytes] = pc.binary_join_element_wise(packed, *texts, b"").to_pylist()
    return values


def list_text_digests(data: bytes, encoding: str, line_count: int) -> list[str]:
    """Return a chained digest after each line. It covers the bytes, since `encoding` is a key too.

    Each run of delimiters, quotes and decimal marks counts as one comma, so another dialect keeps it.
    """
    lines, digest = re.split(r"\r\n?|\n", data.decode(encoding, "replace"), maxsplit=line_count), 0
    texts = (_PUNCTUATION.sub(",", line).strip(",") for line in lines[:line_count])
    encoded = (text.encode(encoding, "replace") for text in texts)
    return [f"{(digest := xxhash.xxh3_64_intdigest(line, digest)) >> 16:012x}" for line in encoded]


class RowScanner:
    """Numbers and digests the rows of `reader`. Its chunks have no partition yet."""

    def __init__(self, reader: CsvReader, stem: str) -> None:
        self.reader = reader
        self.position = Position()
        self.first_digest: int | None = None
        """After the first row."""
        self.head = Position()
        """After the first row that differs from the first one. Its offset is 0 while all rows are equal."""
        self._first_row = b""
        self._stem = stem

    def scan_bytes(self, data: bytes, is_end: bool = False) -> list[Chunk]:
        return [self._create_chunk(rows) for rows in self.reader.read_rows(data, is_end) if len(rows)]

    def _create_chunk(self, rows: Rows) -> Chunk:
        start, values = self.position, list_row_values(rows)
        digest = start.digest
        digests = [digest := xxhash.xxh3_64_intdigest(row, digest) for row in values]
        offsets = np.arange(start.offset + 1, start.offset + len(rows) + 1)
        chunk = Chunk("", start, replace(rows, stem=self._stem), offsets, np.array(digests, np.uint64))
        if self.first_digest is None:
            self.first_digest, self._first_row = digests[0], values[0]
        if not self.head.offset:
            indices = (index for index, row in enumerate(values) if row != self._first_row)
            if (index := next(indices, None)) is not None:
                self.head = chunk.get_position(index + 1)
        self.position = chunk.get_position()
        return chunk


class FileScanner(RowScanner):
    """Continues a file after the bytes that it has read."""

    def __init__(self, reader: CsvReader, stem: str) -> None:
        super().__init__(reader, stem)
        self.has_ended = False
        """The reader has taken the end of the file for the end of a line, and cannot continue."""
        self._is_last_line_invalid = False
        self.byte_count = 0
        self._tail = b""
        self._hasher = xxhash.xxh3_64()

    def iterate_chunks(self, file: ListedFile, should_sync: bool = False) -> Iterator[Chunk]:
        """Stop at the listed size, which keeps one file from starving the others. Raises `ReadError`."""
        is_plain = not is_encoded(file.name)
        with open_file(file) as opened:
            repeated = self._tail
            while not is_plain or self.byte_count < file.signature.size:
                size = min(MAX_BLOCK_BYTES, FIRST_BLOCK_BYTES + 4 * self.byte_count)
                size = min(size, file.signature.size - self.byte_count) if is_plain else size
                data = opened.read_bytes(self.byte_count - len(repeated), len(repeated) + size)
                if not data.startswith(repeated) or (is_plain and len(data) < len(repeated) + size):
                    raise FileChangedError(f"{file.path} was rewritten while it was read")
                if not (data := data[len(repeated) :]):
                    return
                if should_sync:
                    opened.sync_file()
                self.byte_count += len(data)
                self._tail = (self._tail + data)[-TAIL_BYTES:]
                self._hasher.update(data)
                # Seeking backward would decompress a file from its start.
                repeated = self._tail if is_plain else b""
                yield from self.scan_bytes(data)

    def prefetch_chunks(self, file: ListedFile, should_sync: bool) -> Iterator[Chunk]:
        """Like `iterate_chunks`, but a thread scans the next block while the caller uses a chunk.

        Until the end, only `first_digest` and `head` are valid. Discard the scanner after an early exit.
        """
        start_offset, chunks = self.byte_count, self.iterate_chunks(file, should_sync)
        for chunk in chunks:
            yield chunk
            if self.head.offset and self.byte_count - start_offset >= MIN_PREFETCH_BYTES:
                with ThreadPoolExecutor(1, "prefetch") as pool:
                    future = pool.submit(next, chunks, None)
                    while (item := future.result()) is not None:
                        future = pool.submit(next, chunks, None)
                        yield item

    def scan_last_line(self) -> list[Chunk]:
        self.has_ended = self._is_last_line_invalid = True
        chunks = self.scan_bytes(b"", is_end=True)
        self._is_last_line_invalid = False
        return chunks

    def has_partial_line(self) -> bool:
        return self._is_last_line_invalid if self.has_ended else self.reader.has_partial_line()

    def is_start_of(self, file: ListedFile, should_read_all: bool) -> bool:
        """Whether `file` starts with the bytes that were read, or only has their last ones in their place."""
        with open_file(file) as opened:
            if not should_read_all:
                return opened.read_bytes(self.byte_count - len(self._tail), len(self._tail)) == self._tail
            hasher = xxhash.xxh3_64()
            for block in opened.iterate_blocks(self.byte_count):
                hasher.update(block)
            return hasher.digest() == self._hasher.digest()


def skip_rows(chunks: Iterator[Chunk], start: Position, error: Exception | None) -> Iterator[Chunk]:
    """Yield the rows after `start`. Raise `error` if its digest differs, or without one declare the start."""
    for chunk in chunks:
        count = start.offset - chunk.start.offset
        if 0 < count <= len(chunk) and error and chunk.get_position(count).digest != start.digest:
            raise error
        if 0 < count <= len(chunk) and not error:
            yield create_empty_chunk("", chunk.get_position(count))
        if count < len(chunk):
            yield chunk.slice_rows(max(0, count))
