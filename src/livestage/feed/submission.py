"""Submits a source's batches exactly once each, across restarts.

Batch n of a source is always the producer's sequence number n. A starting feed asks the cluster for the last
acknowledged number, regenerates the batches up to it, and submits that one again. The cluster accepts the
repetition only if it is the same batch, which proves the alignment before anything new is submitted.
"""

import itertools
import time
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

import pandas as pd

from livestage.client.errors import BackpressureError, ConflictError, UnavailableError
from livestage.feed.batchers import BatchBuilder, Batcher
from livestage.feed.csv_reader.sources import Extent, Source, SourceChangedError
from livestage.feed.read_log import ReadEntry, ReadLog, describe_rows
from livestage.protocol.errors import InvalidInputError

SUBMIT_ATTEMPT_TIMEOUT_S = 5.0
"""How long a submission is blocked before the feed reports why."""

Reporter = Callable[[str], None]


class BatchReceiver(Protocol):
    """The part of `Client` that the feed uses."""

    def get_last_sequence(self, producer: str) -> int: ...

    def submit_batch(self, batch: bytes, producer: str, sequence: int, timeout_s: float | None) -> int: ...


@dataclass
class FeedProgress:
    producer: str
    resumed_sequence: int
    """The last sequence number that an earlier run had submitted."""
    last_sequence: int = 0
    last_step: int | None = None


class Submitter:
    """Numbers the batches, skips the acknowledged ones, and waits under backpressure."""

    def __init__(
        self,
        receiver: BatchReceiver,
        producer: str,
        report: Reporter,
        period_s: float = 0.0,
        timeout_s: float | None = None,
        on_progress: Callable[[FeedProgress], None] = lambda _: None,
    ) -> None:
        self.progress = FeedProgress(producer, receiver.get_last_sequence(producer))
        self.report = report
        self._receiver = receiver
        self._period_s = period_s
        self._timeout_s = timeout_s
        self._on_progress = on_progress
        self._next_due_s = 0.0

    def submit_next(
        self,
        build_batch: BatchBuilder,
        before_new_batch: Callable[[], None] = lambda: None,
        should_verify: bool = False,
    ) -> None:
        """With `should_verify`, an acknowledged batch is submitted again, so that the cluster compares it."""
        progress = self.progress
        sequence = progress.last_sequence + 1
        if should_verify or sequence >= progress.resumed_sequence:
            payload = build_batch()
            if sequence > progress.resumed_sequence:
                time.sleep(max(0.0, self._next_due_s - time.monotonic()))
                self._next_due_s = time.monotonic() + self._period_s
                before_new_batch()
            progress.last_step = self._submit_batch(payload, sequence)
        progress.last_sequence = sequence
        if sequence > progress.resumed_sequence:
            self._on_progress(progress)

    def check_resumed(self) -> None:
        """Call it when the source is exhausted."""
        progress = self.progress
        if progress.last_sequence < progress.resumed_sequence:
            raise SourceChangedError(
                f"the source yields {progress.last_sequence} batches, but producer {progress.producer!r} "
                f"has already submitted {progress.resumed_sequence}"
            )

    def _submit_batch(self, payload: bytes, sequence: int) -> int:
        producer = self.progress.producer
        deadline_s = time.monotonic() + (float("inf") if self._timeout_s is None else self._timeout_s)
        reported_error = None
        while True:
            timeout_s = min(SUBMIT_ATTEMPT_TIMEOUT_S, max(0.0, deadline_s - time.monotonic()))
            try:
                return self._receiver.submit_batch(payload, producer, sequence, timeout_s)
            except ConflictError as error:
                raise SourceChangedError(
                    f"batch {sequence} is not the one that producer {producer!r} submitted earlier ({error})"
                ) from error
            except (BackpressureError, UnavailableError) as error:
                if time.monotonic() >= deadline_s:
                    raise
                if type(error) is not reported_error:
                    self.report(f"waiting to submit batch {sequence}: {error}")
                    reported_error = type(error)


class StreamFeed:
    """Submits each batch as soon as its rows exist. Rows that complete no batch are left for the next run."""

    def __init__(
        self, source: Source, batcher: Batcher, submitter: Submitter, read_log: ReadLog | None
    ) -> None:
        self._source = source
        self._batcher = batcher
        self._submitter = submitter
        self._read_log = read_log
        self._unlogged_entries: list[ReadEntry] = []
        self._read_ahead: dict[str, pd.DataFrame] = {}
        """Rows that were parsed while repeating the read log, and that it has not asked for yet."""

    def run(self, should_follow: bool) -> None:
        if self._read_log is not None:
            self._repeat_read_log(self._read_log)
        for name, rows in self._read_ahead.items():
            self._submit_rows(name, rows)
        self._read_ahead.clear()
        for extent in self._source.read_extents(should_follow):
            if extent is None:
                self._check_exhausted_source()
            elif (new_rows := self._parse_extent(extent)) is not None:
                self._submit_rows(extent.name, new_rows)
        self._check_exhausted_source()

    def _check_exhausted_source(self) -> None:
        self._batcher.check_unambiguous()
        self._submitter.check_resumed()

    def _parse_extent(self, extent: Extent) -> pd.DataFrame | None:
        try:
            return self._batcher.read_extent(extent)
        except InvalidInputError as error:
            if not (extent.is_end and extent.data):
                raise
            self._submitter.report(f"left an unterminated last line for the next run: {error}")
            return None

    def _submit_rows(self, name: str, rows: pd.DataFrame) -> None:
        for builder in self._batcher.add_rows(name, rows):
            parts = self._batcher.pop_parts()
            if self._read_log is not None:
                ranges = tuple(describe_rows(*part) for part in parts)
                self._unlogged_entries.append(ReadEntry(self._submitter.progress.last_sequence + 1, ranges))
            # Without the read log, an equal last batch does not prove the order of a directory's files.
            self._submitter.submit_next(builder, self._log_entries, should_verify=self._source.is_directory)

    def _log_entries(self) -> None:
        if self._read_log is not None:
            self._read_log.append_entries(self._unlogged_entries)
            self._unlogged_entries.clear()

    def _repeat_read_log(self, read_log: ReadLog) -> None:
        for entry in read_log.iterate_entries():
            try:
                parts = self._take_logged_rows(entry)
            except SourceChangedError:
                # The cluster did not acknowledge this batch, so the user may have corrected its rows.
                if entry.sequence <= self._submitter.progress.resumed_sequence:
                    raise
                read_log.truncate_at_entry()
                return
            for name, rows in parts:
                for builder in self._batcher.add_rows(name, rows):
                    self._batcher.pop_parts()
                    self._submitter.submit_next(builder)

    def _take_logged_rows(self, entry: ReadEntry) -> list[tuple[str, pd.DataFrame]]:
        """Remove the rows of `entry` from the read-ahead. If they differ, raise and remove none."""
        parts = []
        taken_counts: Counter[str] = Counter()
        for logged in entry.ranges:
            start = taken_counts[logged.name]
            taken_counts[logged.name] += logged.row_count
            rows = self._fill_read_ahead(logged.name, taken_counts[logged.name]).iloc[
                start : start + logged.row_count
            ]
            if describe_rows(logged.name, rows) != logged:
                raise SourceChangedError(
                    f"{logged.name}: lines {rows.index[0]} to {rows.index[-1]} differ from those fed earlier"
                )
            parts.append((logged.name, rows))
        for name, count in taken_counts.items():
            self._read_ahead[name] = self._read_ahead[name].iloc[count:]
        return parts

    def _fill_read_ahead(self, name: str, row_count: int) -> pd.DataFrame:
        extents = self._source.read_file(name)
        while len(self._read_ahead.get(name, ())) < row_count:
            if (extent := next(extents, None)) is None:
                raise SourceChangedError(f"{name} has fewer rows than were fed earlier")
            if (rows := self._batcher.read_extent(extent)) is not None:
                self._read_ahead[name] = pd.concat([self._read_ahead.get(name, rows.iloc[:0]), rows])
        return self._read_ahead[name]


def feed_steps(builders: Iterator[BatchBuilder], submitter: Submitter, step_count: int) -> None:
    """Submit batches until the producer has `step_count` in total."""
    for builder in itertools.islice(builders, max(step_count, submitter.progress.resumed_sequence)):
        submitter.submit_next(builder)
