"""Recognizes the bytes that were read from a file, whatever the options that parse them."""

import itertools
import struct
import zlib
from collections.abc import Iterable, Iterator, Sequence

from msgspec import Struct, structs

SAMPLE_LINE_COUNT = 8
HEAD_LINE_COUNT = 256
"""A file's first lines that are searched for a sample. They include its titles and its header."""
MAX_HEAD_BYTES = 1 << 22
MAX_WINDOW_COUNT = 8
_WINDOW_FORMAT = struct.Struct(f"<{SAMPLE_LINE_COUNT}I")


class FileContent(Struct, frozen=True, array_like=True):
    """The first `size` decompressed bytes of a file."""

    size: int = 0
    checksum: int = 0
    """Their CRC-32."""
    sample: tuple[int, ...] = ()
    """The CRC-32 of each of the first data lines. It finds an incomplete or edited copy."""
    tail: tuple[int, ...] = ()
    """The CRC-32 of each of the last lines. It finds a copy that lacks the first lines."""
    line_count: int = 0
    """Of the terminated lines that are not empty."""
    windows: tuple[int | None, ...] = ()
    """`compute_window_key` of evenly spaced, distinct lines. They find a copy that lacks both ends."""

    def is_start_of(self, chunks: Iterable[bytes]) -> bool:
        size = checksum = 0
        for chunk in limit_chunks(chunks, self.size):
            size, checksum = size + len(chunk), zlib.crc32(chunk, checksum)
        return (size, checksum) == (self.size, self.checksum)

    def has_sample_at_start(self, lines: Sequence[int]) -> bool:
        """Whether `lines` have the sample after their header, or end within it."""
        if not self.sample or self.sample[0] not in lines:
            return False
        return all(a == b for a, b in zip(lines[lines.index(self.sample[0]) :], self.sample, strict=False))

    def is_similar_to(self, lines: Sequence[int]) -> bool:
        """Whether `lines` have half of the sample. Lines that repeat in one file identify no other file."""
        sample = set(self.sample)
        return 0 < len(sample) == len(self.sample) <= 2 * len(sample.intersection(lines))

    def has_sample_in_order(self, lines: Sequence[int]) -> bool:
        """Whether consecutive `lines` are a full sample, except for at most one line."""
        return any(
            sum(a == b for a, b in zip(lines[offset:], self.sample, strict=False)) >= SAMPLE_LINE_COUNT - 1
            for offset in range(len(lines))
        )

    def has_distinct_tail(self) -> bool:
        """Lines that repeat in one file identify no other file."""
        return len(set(self.tail)) == SAMPLE_LINE_COUNT

    def ends_with_start_of(self, other: "FileContent") -> bool:
        """Whether the sample of `other` starts within `tail`, and equals it where they overlap."""
        suffixes = (self.tail[index:] for index in range(len(self.tail) - 1))
        return any(suffix[: len(other.sample)] == other.sample[: len(suffix)] for suffix in suffixes)

    def is_repetitive(self) -> bool:
        """Whether the sample has one distinct line, as each file of an idle port without timestamps does."""
        return len(set(self.sample)) == 1


class ContentRecorder:
    """Extends `content` by the bytes that a reader reads from `offset` on."""

    def __init__(self, content: FileContent | None = None, offset: int = 0) -> None:
        self.content = content or FileContent()
        self._offset = offset
        self._head = None if content else bytearray()
        """The bytes so far, until the first data line is known."""
        self._partial_line = b""

    def append_data(self, data: bytes) -> None:
        content, offset, self._offset = self.content, self._offset, self._offset + len(data)
        data, sample = data[content.size - offset :], content.sample
        if self._head is not None:
            self._head += _remove_null_bytes(data)[: MAX_HEAD_BYTES - len(self._head)]
        elif len(sample) < SAMPLE_LINE_COUNT:
            sample += compute_line_checksums(data, SAMPLE_LINE_COUNT - len(sample))
        checksum = zlib.crc32(data, content.checksum)
        tail = list(content.tail[:-1] if self._partial_line else content.tail)
        lines, self._partial_line = _split_lines(self._partial_line + data)
        line_count, windows = content.line_count + len(lines), _extend_windows(content, tail, lines)
        tail += map(zlib.crc32, filter(None, [*lines[-SAMPLE_LINE_COUNT:], self._partial_line]))
        self.content = FileContent(
            content.size + len(data), checksum, sample, tuple(tail[-SAMPLE_LINE_COUNT:]), line_count, windows
        )

    def start_sample(self, line_number: int) -> None:
        """Only the first call has an effect. `line_number` is that of the first data row."""
        if self._head is not None:
            data = b"\n".join(self._head.splitlines()[line_number - 1 :][:HEAD_LINE_COUNT])
            sample, self._head = compute_line_checksums(data, SAMPLE_LINE_COUNT), None
            self.content = structs.replace(self.content, sample=sample)


def _extend_windows(content: FileContent, tail: list[int], lines: list[bytes]) -> tuple[int | None, ...]:
    """Return the windows that end at each multiple of the stride. `tail` precedes the new `lines`."""
    old_count, count = content.line_count, content.line_count + len(lines)
    old_stride, stride = _get_window_stride(old_count), _get_window_stride(count)
    windows = list(content.windows[stride // old_stride - 1 :: stride // old_stride])
    for stop in range((len(windows) + 1) * stride - old_count, len(lines) + 1, stride):
        checksums = [*tail, *map(zlib.crc32, lines[max(0, stop - SAMPLE_LINE_COUNT) : stop])]
        window = checksums[-SAMPLE_LINE_COUNT:]
        windows.append(compute_window_key(window) if len(set(window)) == SAMPLE_LINE_COUNT else None)
    return tuple(windows)


def _get_window_stride(line_count: int) -> int:
    """The stride doubles as the file grows, so that every other window is kept."""
    return SAMPLE_LINE_COUNT << (line_count // (SAMPLE_LINE_COUNT * MAX_WINDOW_COUNT)).bit_length()


def compute_window_key(lines: Sequence[int]) -> int:
    """It has 64 bits, since each window of a file is compared with those of all positions."""
    return lines[0] << 32 | zlib.crc32(_WINDOW_FORMAT.pack(*lines))


def iterate_line_windows(chunks: Iterable[bytes]) -> Iterator[tuple[int, ...]]:
    """Yield the checksums of each `SAMPLE_LINE_COUNT` consecutive lines."""
    checksums: list[int] = []
    partial_line = b""
    for chunk in itertools.chain(chunks, [b"\n"]):
        lines, partial_line = _split_lines(partial_line[:MAX_HEAD_BYTES] + chunk)
        checksums = [*checksums[1 - SAMPLE_LINE_COUNT :], *map(zlib.crc32, lines)]
        yield from zip(*(checksums[offset:] for offset in range(SAMPLE_LINE_COUNT)), strict=False)


def _split_lines(data: bytes) -> tuple[list[bytes], bytes]:
    """Return the terminated lines that are not empty, and the bytes after them."""
    *lines, partial_line = _remove_null_bytes(data).replace(b"\r", b"\n").split(b"\n")
    return list(filter(None, lines)), partial_line


def compute_line_checksums(data: bytes, max_count: int = HEAD_LINE_COUNT) -> tuple[int, ...]:
    """Empty lines are omitted."""
    lines = filter(None, _remove_null_bytes(data).splitlines())
    return tuple(map(zlib.crc32, itertools.islice(lines, max_count)))


def read_head(chunks: Iterable[bytes]) -> bytes:
    """Return at least the first `HEAD_LINE_COUNT` lines, unless they exceed `MAX_HEAD_BYTES`."""
    head = b""
    for chunk in chunks:
        head += chunk if head else chunk.lstrip(b"\0")
        if len(head) >= MAX_HEAD_BYTES or max(head.count(b"\n"), head.count(b"\r")) > HEAD_LINE_COUNT:
            break
    return head


def limit_chunks(chunks: Iterable[bytes], size: int) -> Iterator[bytes]:
    for chunk in chunks:
        yield chunk[:size]
        if (size := size - len(chunk)) <= 0:
            return


def compare_streams(first: Iterator[bytes], second: Iterator[bytes]) -> int | None:
    """Return `None` unless one is the start of the other, and then the sign of their size difference."""
    first_data = second_data = b""
    while True:
        first_data, second_data = first_data or next(first, b""), second_data or next(second, b"")
        if not (size := min(len(first_data), len(second_data))):
            return bool(first_data) - bool(second_data)
        if first_data[:size] != second_data[:size]:
            return None
        first_data, second_data = first_data[size:], second_data[size:]


def _remove_null_bytes(data: bytes) -> bytes:
    """UTF-16 has them in its line terminators, and a truncated file at its start."""
    return data.replace(b"\0", b"")
