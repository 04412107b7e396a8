"""The stream of a model that takes windows of series. A row that is read again adds nothing.

The state file has the observations as of some chunk, and the chunks after it.
"""

import time
from collections.abc import Iterator
from dataclasses import replace

from livestage.feed.batcher import BatchBuilder, SeriesBatcher, SeriesCursor
from livestage.feed.cursors import WindowsCursor, decode_cursor
from livestage.feed.model_updates import ModelCodeError
from livestage.feed.source import Chunk
from livestage.feed.stream import Stream
from livestage.protocol.errors import InvalidInputError

MIN_CHUNK_BYTES = 1 << 20
MAX_CHUNK_RATIO = 1.0
"""The observations are written again once the chunks exceed `MIN_CHUNK_BYTES` and this multiple of them."""
CHUNK_OVERHEAD_BYTES = 1 << 12
"""Limits the number of small chunks that a restart adds."""
MAX_PACING_DEBT_S = 30.0
"""The batches of this much time that was spent on reading or waiting are made up for."""
MAX_PACING_RUN_S = 2.0
"""After submitting for this long, the feed reads again, however slow the job is."""
IDLE_INTERVAL_COUNT = 3
MIN_IDLE_S = 900.0
"""Pacing pauses after this long without a new row, and at least `IDLE_INTERVAL_COUNT` intervals."""


class SeriesStream(Stream):
    batcher: SeriesBatcher

    def __post_init__(self) -> None:
        super().__post_init__()
        self._stored_chunks: list[tuple[int, str]] = []
        self._chunk_bytes = self._series_bytes = 0
        self._reported_row_count = 0
        self._step_period_s = 0.0
        self._due_time: float | None = None
        self._paced_row_count, self._last_row_time = 0, time.monotonic()
        self._idle_s: float | None = None
        """The time without a new row after which pacing pauses. It is computed once `MIN_IDLE_S` is over."""

    def pace_batches(self, steps_per_second: float) -> None:
        """Make batches due by the clock instead of by rows. It precedes `run`."""
        self._step_period_s, self.batcher.is_paced = 1 / steps_per_second, True

    def finish_run(self) -> int:
        self.batcher.report_unused_data()
        if not self._submitter.progress.last_sequence:
            self.batcher.check_usable(self._source.name)
        return max(0, self.batcher.get_waiting_row_count())

    def _resume(self, cursor: str | None) -> None:
        state, schema, producer = self._state, self._source.schema, self._submitter.progress.producer
        if (earlier := state.properties.schema) and not self.batcher.can_keep_state(earlier, schema):
            self._notices.report_once("the schema has changed, so the series are read again from the source")
            state.clear_progress()
        state.properties.schema = schema
        self._read_positions, parts = state.read_series()
        series = SeriesCursor() if cursor is None else decode_cursor(cursor, WindowsCursor, producer).series
        self.batcher.resume_stream(series, parts, schema)
        # The chunks are no larger than the observations.
        chunks = list(state.read_chunks())
        if self._options.should_discard_removed:
            chunks = self._discard_removed(chunks)
        self._stored_chunks = [(chunk_id, chunk.partition) for chunk_id, chunk in chunks]
        self._submit_batches(self.batcher.add_rows(None, schema))
        for _, chunk in chunks:
            self._add_rows(chunk)
        if chunks:
            self._write_series()

    def _discard_removed(self, chunks: list[tuple[int, Chunk]]) -> list[tuple[int, Chunk]]:
        positions = self._read_positions | {chunk.partition: chunk.get_position() for _, chunk in chunks}
        existing = self._source.check_partitions({}, positions)
        discarded = self._select_discarded({chunk.partition for _, chunk in chunks}, existing)
        row_count = sum(len(chunk) for _, chunk in chunks if chunk.partition in discarded)
        self._notices.report_once(f"discarded {row_count} rows of removed files")
        self._state.delete_chunks(chunk_id for chunk_id, chunk in chunks if chunk.partition in discarded)
        return [item for item in chunks if item[1].partition not in discarded]

    def _add_chunk(self, chunk: Chunk) -> None:
        chunk_id, size = self._state.append_chunk(chunk)
        self._state.commit()
        self._stored_chunks.append((chunk_id, chunk.partition))
        self._chunk_bytes += size + CHUNK_OVERHEAD_BYTES
        self._add_rows(chunk)
        if self._chunk_bytes > max(MIN_CHUNK_BYTES, MAX_CHUNK_RATIO * self._series_bytes):
            self._write_series()

    def _add_rows(self, chunk: Chunk) -> None:
        self._advance_position(chunk)
        rows = replace(chunk.rows, partition=chunk.partition) if len(chunk) else None
        try:
            self._submit_batches(self.batcher.add_rows(rows, self._source.schema))
        except ModelCodeError:
            raise
        except InvalidInputError as error:
            if (path := self._state.path) is not None:
                self._notices.report_once(f"if you correct rows that were fed, also delete {path}")
            self._reject_rows(error, self._stored_chunks, {chunk.partition}, set())

    def _submit_batches(self, batches: Iterator[tuple[BatchBuilder, SeriesCursor]]) -> None:
        for build_batch, series in batches:
            self._submitter.submit_next(build_batch, lambda _: WindowsCursor(series))  # noqa: B023

    def _write_series(self) -> None:
        self._series_bytes = self._state.write_series(self._read_positions, self.batcher.encode_state())
        self._state.commit()
        self._stored_chunks, self._chunk_bytes = [], 0

    def _finish_pass(self) -> None:
        self._state.commit()
        if self._source.is_scan_complete:
            self.batcher.check_source(self._source.name)
        if (row_count := self.batcher.get_cursor().row_count) > 2 * self._reported_row_count:
            self._reported_row_count = row_count
            self.batcher.report_unused_data()
        if self.batcher.is_paced:
            self._submit_paced_batches(row_count)

    def _submit_paced_batches(self, row_count: int) -> None:
        """A source that has stopped must stop the training too, which would overfit and hide the outage."""
        now = time.monotonic()
        if row_count != self._paced_row_count:
            self._paced_row_count, self._last_row_time = row_count, now
            self._idle_s = None
        if self._idle_s is None and now - self._last_row_time > MIN_IDLE_S:
            self._idle_s = max(MIN_IDLE_S, IDLE_INTERVAL_COUNT * self.batcher.compute_interval_s())
        due_time = now if self._due_time is None else max(self._due_time, now - MAX_PACING_DEBT_S)
        self._due_time = None
        if self._idle_s is not None and now - self._last_row_time > self._idle_s:
            message = f"pausing, since {self._source.name} has had no new row for {self._idle_s:.0f} s"
            self._notices.report_once(message, ("pause", row_count))
            return
        while due_time <= now and time.monotonic() < now + MAX_PACING_RUN_S:
            if (batch := self.batcher.draw_paced_batch(self._submitter.progress.last_sequence + 1)) is None:
                return
            self._submit_batches(iter([batch]))
            due_time += self._step_period_s
        self._due_time = due_time
