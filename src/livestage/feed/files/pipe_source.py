"""The source of a pipe. After a restart it must repeat from its start, or be declared new."""

import itertools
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
from livestage.feed.proposer.samples import MAX_SAMPLE_BYTES, SampleFile
from livestage.feed.schema import Schema, UnknownHeaderError
from livestage.feed.source import Chunk, Position, SourceChangedError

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
        self._chunks = self._iterate_chunks()
        self._last_chunks: list[Chunk] = []
        self._key = ""

    def prepare_schema(self) -> None:
        while not self.is_schema_proposed:
            samples = self.read_samples()
            self.extend_schema(samples, not self._has_ended and len(self._sample) < MAX_SAMPLE_BYTES)

    def check_partitions(
        self, submitted: Mapping[str, Position], read: Mapping[str, Position]
    ) -> Mapping[str, bool]:
        partition = self._find_repeated_partition(read)
        return {} if partition is None else {partition: False}

    def read_chunks(self, positions: Mapping[str, Position]) -> Iterator[Chunk | None]:
        """A further call continues within the last chunk of this one."""
        partition = self._find_repeated_partition(positions)
        start = Position() if partition is None else positions[partition]
        error = SourceChangedError(
            f"{self.name} does not start with the {start.offset or 'last'} rows that were read from it",
            f"Repeat them, or pass --continue-file {self.name} to skip that many rows, or --new-file "
            f"{self.name} to feed all its rows",
        )
        chunks = itertools.chain(list(self._last_chunks), self._chunks)
        partition = None if (is_declared := self.options.declarations.is_continued(self.name)) else partition
        for chunk in skip_rows(chunks, start, None if is_declared else error):
            partition = partition or create_partition(self._key, positions)
            if not partition.startswith(self._key):
                raise error
            yield replace(chunk, partition=partition)
            if not self._poller.poll(0):
                yield None
        if sum(chunk.get_position().offset for chunk in self._last_chunks) < start.offset:
            raise error

    def read_samples(self) -> list[SampleFile]:
        """Extend the sample by what arrives in `SAMPLE_TIME_S`, after waiting for the first byte."""
        self._poller.poll()
        deadline, is_stream = time.monotonic() + SAMPLE_TIME_S, self.options.is_stream
        while not self._has_ended and len(self._sample) < MAX_SAMPLE_BYTES:
            timeout_s = deadline - time.monotonic()
            if is_stream and (timeout_s <= 0 or not self._poller.poll(1000 * timeout_s)):
                break
            self._sample += self._read_bytes()
        is_complete = self._has_ended and self._is_last_line_complete()
        return [SampleFile(self.name, lambda size: bytes(self._sample[:size]), is_complete)]

    def _find_repeated_partition(self, positions: Mapping[str, Position]) -> str | None:
        """Series need no identity, since their repeated rows add nothing."""
        is_repeated = self.options.is_strict() and not self.options.declarations.is_new(self.name)
        return next(reversed(list(positions)), None) if is_repeated else None

    def _scan_sample(self) -> tuple[RowScanner, list[Chunk]]:
        """The pipe may have a header that a stored schema lacks."""
        while True:
            self.check_notation(self.name, bytes(self._sample))
            scanner = RowScanner(self.create_reader(self.name, is_quiet=False), get_stem(self.name))
            try:
                is_end = self._has_ended and self._is_last_line_complete()
                chunks = scanner.scan_bytes(bytes(self._sample), is_end)
            except UnknownHeaderError:
                schema, self.is_schema_proposed = self.schema, False
                self.prepare_schema()
                if self.schema == schema:
                    raise
            else:
                if chunks or self._has_ended:
                    return scanner, chunks
                self._sample += self._read_bytes()

    def _iterate_chunks(self) -> Iterator[Chunk]:
        scanner, chunks = self._scan_sample()
        self._sample.clear()
        for chunk in itertools.chain(chunks, self._scan_rest(scanner)):
            self._key, self._last_chunks = get_key(scanner.first_digest or 0), [chunk]
            yield chunk

    def _scan_rest(self, scanner: RowScanner) -> Iterator[Chunk]:
        while not self._has_ended:
            yield from scanner.scan_bytes(self._read_bytes())
        if not self._is_last_line_complete() and scanner.reader.has_partial_line():
            self.notices.report_once(f"{self.name} ends with an unterminated line, which is not read")
        else:
            yield from scanner.scan_bytes(b"", is_end=True)

    def _is_last_line_complete(self) -> bool:
        has_terminator = self.schema.has_final_terminator
        return not (self.options.should_follow if has_terminator is None else has_terminator)

    def _read_bytes(self) -> bytes:
        """Wait for the first byte, and then take what has arrived."""
        data = bytearray()
        while not self._has_ended and len(data) < MAX_BLOCK_BYTES and (not data or self._poller.poll(0)):
            data += (part := os.read(self._descriptor, MAX_BLOCK_BYTES))
            self._has_ended = not part
        return bytes(data)
