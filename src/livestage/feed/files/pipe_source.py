"""The source of a pipe. It is read once, so after a restart it must repeat from its start, or be declared new."""

import os
import select
import time
from collections.abc import Iterator, Mapping
from dataclasses import replace

from livestage.feed.files.csv_input import CsvInput, ReadOptions
from livestage.feed.files.identity import create_partition, get_key
from livestage.feed.files.names import get_stem
from livestage.feed.files.scanner import MAX_BLOCK_BYTES, RowScanner, skip_rows
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import MAX_SAMPLE_BYTES, SampleFile
from livestage.feed.schema import Schema
from livestage.feed.source import Chunk, Position, SourceChangedError, create_empty_chunk

SAMPLE_TIME_S = 2.0
"""The schema is proposed from what arrives in this time. It is also the interval between attempts."""


class PipeSource(CsvInput):
    def __init__(
        self, name: str, descriptor: int, schema: Schema, notices: Notices, options: ReadOptions
    ) -> None:
        super().__init__(name, schema, notices, options)
        self._descriptor = descriptor
        self._poller = select.poll()
        self._poller.register(descriptor, select.POLLIN)
        self._sample = bytearray()
        self._has_ended = False

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        partition = self._find_repeated_partition(read)
        return {} if partition is None else {partition: False}

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        scanner = self._create_scanner()
        chunks = self._iterate_chunks(scanner)
        partition = self._find_repeated_partition(positions)
        if partition is not None:
            start = positions[partition]
            error = SourceChangedError(
                f"{self.name} does not start with the {start.offset} rows that were read from it",
                f"Repeat them, or pass --continue-file {self.name} to skip that many rows, or --new-file "
                f"{self.name} to feed all its rows",
            )
            if self.options.declarations.is_continued(self.name):
                partition, chunks = None, _declare_start(chunks, start.offset)
            else:
                chunks = skip_rows(chunks, start, error)
        for chunk in chunks:
            partition = partition or create_partition(get_key(scanner.first_digest or 0), positions)
            yield replace(chunk, partition=partition)
            if not self._poller.poll(0):
                yield None
        if partition is not None and scanner.position.offset < positions[partition].offset:
            raise error

    def read_sample(self) -> SampleFile:
        """Extend the sample by what arrives in `SAMPLE_TIME_S`, after waiting for the first byte."""
        self._poller.poll()
        deadline, is_stream = time.monotonic() + SAMPLE_TIME_S, self.options.is_stream
        while not self._has_ended and len(self._sample) < MAX_SAMPLE_BYTES:
            timeout_s = deadline - time.monotonic()
            if is_stream and (timeout_s <= 0 or not self._poller.poll(1000 * timeout_s)):
                break
            self._sample += self._read_bytes()
        is_complete = self._has_ended and not self.options.should_follow
        return SampleFile(self.name, lambda size: bytes(self._sample[:size]), is_complete)

    def _find_repeated_partition(self, positions: Mapping[str, Position]) -> str | None:
        """Series need no identity, since their repeated rows add nothing."""
        is_repeated = self.options.is_strict() and not self.options.declarations.is_new(self.name)
        return next(reversed(list(positions)), None) if is_repeated else None

    def _create_scanner(self) -> RowScanner:
        """The sample may have a header that a stored schema lacks."""
        while True:
            sample = self.read_sample()
            can_wait = not self._has_ended and len(self._sample) < MAX_SAMPLE_BYTES
            if self.extend_schema([sample], can_wait):
                return RowScanner(self.create_reader(self.name), get_stem(self.name))

    def _iterate_chunks(self, scanner: RowScanner) -> Iterator[Chunk]:
        for offset in range(0, len(self._sample), MAX_BLOCK_BYTES):
            yield from scanner.scan_bytes(bytes(self._sample[offset : offset + MAX_BLOCK_BYTES]))
        self._sample.clear()
        while not self._has_ended:
            yield from scanner.scan_bytes(self._read_bytes())
        if self.options.should_follow and scanner.reader.has_partial_line():
            self.notices.report_once(f"{self.name} ends with an unterminated line, which is not read")
        else:
            yield from scanner.scan_bytes(b"", is_end=True)

    def _read_bytes(self) -> bytes:
        """Wait for the first byte, and then take what has arrived."""
        data = bytearray()
        while not self._has_ended and len(data) < MAX_BLOCK_BYTES and (not data or self._poller.poll(0)):
            data += (part := os.read(self._descriptor, MAX_BLOCK_BYTES))
            self._has_ended = not part
        return bytes(data)


def _declare_start(chunks: Iterator[Chunk], skipped_count: int) -> Iterator[Chunk]:
    for chunk in chunks:
        count = skipped_count - chunk.start.offset
        if 0 < count <= len(chunk):
            yield create_empty_chunk("", chunk.get_position(count))
        if count < len(chunk):
            yield chunk.slice_rows(max(0, count))
