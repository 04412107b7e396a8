"""Submits a source's batches exactly once each, across restarts.

Batch n of a source is always the producer's sequence number n. A starting feed asks the cluster for the last
acknowledged number, regenerates the batches up to it, and submits that one again. The cluster accepts the
repetition only if it is the same batch, which proves the alignment before anything new is submitted.
"""

import itertools
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Protocol

from livestage.client.errors import BackpressureError, ConflictError, UnavailableError
from livestage.forecasting.batchers import BatchBuilder, Batcher
from livestage.forecasting.read_log import ReadEntry, ReadLog, describe_extent
from livestage.forecasting.sources import Extent, Source, SourceChangedError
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
        self, build_batch: BatchBuilder, before_new_batch: Callable[[], None] = lambda: None
    ) -> None:
        progress = self.progress
        sequence = progress.last_sequence + 1
        if sequence >= progress.resumed_sequence:
            payload = build_batch()
            if sequence > progress.resumed_sequence:
                time.sleep(max(0.0, self._next_due_s - time.monotonic()))
                self._next_due_s = time.monotonic() + self._period_s
                before_new_batch()
            progress.last_step = self._submit(payload, sequence)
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

    def _submit(self, payload: bytes, sequence: int) -> int:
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


def feed_stream(
    source: Source, batcher: Batcher, submitter: Submitter, read_log: ReadLog, should_follow: bool
) -> None:
    """Submit each batch as soon as its rows exist. Rows that complete no batch are left for the next run."""
    if submitter.progress.resumed_sequence == 0:
        read_log.clear()
    for extent in read_log.replay_extents(source):
        for builder in _iterate_builders(batcher, extent):
            submitter.submit_next(builder)

    # An extent is logged only once a batch depends on it, so until then the user may still correct it.
    entries: list[ReadEntry] = []

    def log_entries() -> None:
        if entries:
            read_log.append_entries(entries)
            entries.clear()

    for new_extent in source.read_extents(should_follow):
        if new_extent is None:
            batcher.check_unambiguous()
            submitter.check_resumed()
            continue
        try:
            builders = _iterate_builders(batcher, new_extent)
        except InvalidInputError as error:
            if not (new_extent.is_end and new_extent.data):
                raise
            submitter.report(f"left an unterminated last line for the next run: {error}")
            continue
        entries.append(describe_extent(new_extent))
        for builder in builders:
            submitter.submit_next(builder, log_entries)
    batcher.check_unambiguous()
    submitter.check_resumed()


def feed_steps(builders: Iterator[BatchBuilder], submitter: Submitter, step_count: int) -> None:
    """Submit batches until the producer has `step_count` in total."""
    for builder in itertools.islice(builders, max(step_count, submitter.progress.resumed_sequence)):
        submitter.submit_next(builder)


def _iterate_builders(batcher: Batcher, extent: Extent) -> Iterator[BatchBuilder]:
    """Parse `extent` now, and return the batches that it completes."""
    rows = batcher.read_extent(extent)
    return iter(()) if rows is None else batcher.add_rows(extent.name, rows)
