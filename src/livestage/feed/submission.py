"""Submits a source's batches exactly once each, across restarts.

Batch n of a source is always the producer's sequence number n. A starting feed asks the cluster for the last
acknowledged number, regenerates the batches up to it, and submits that one again. The cluster accepts the
repetition only if it is the same batch, which proves the alignment before anything new is submitted.
"""

import itertools
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Protocol

from livestage.client.errors import BackpressureError, ConflictError, UnavailableError
from livestage.feed.batch_sizes import BatchRange, BatchSizes, LoggedSizes, iterate_sizes, recover_ranges
from livestage.feed.batchers import BatchBuilder, Batcher, RowBatcher
from livestage.feed.notices import Reporter
from livestage.feed.sources import Source, SourceChangedError
from livestage.protocol.errors import InvalidInputError

SUBMIT_ATTEMPT_TIMEOUT_S = 5.0
"""How long a submission is blocked before the feed reports why."""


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
        self._next_due_time = 0.0
        self.refresh_model: Callable[[float], bool] = lambda _: False
        """Precedes each attempt at a new batch. Takes a timeout, and returns whether the model changed."""

    def skip_batches(self, count: int) -> None:
        """Pass over batches that are known to be acknowledged."""
        self.progress.last_sequence += count

    def verify_last_batch(self, build_batch: BatchBuilder) -> None:
        """Submit the last acknowledged batch again, so that the cluster compares it."""
        self.progress.last_step = self._submit_batch(build_batch, self.progress.last_sequence)

    def is_resumed_batch(self, build_batch: BatchBuilder) -> bool:
        """Whether the cluster confirms the batch as the last one of an earlier run. It stores nothing."""
        try:
            self._submit_batch(build_batch, self.progress.resumed_sequence)
        except InvalidInputError:
            return False
        return True

    def submit_next(self, build_batch: BatchBuilder, should_verify: bool = False) -> None:
        """With `should_verify`, an acknowledged batch is submitted again, so that the cluster compares it."""
        progress = self.progress
        sequence = progress.last_sequence + 1
        if should_verify or sequence >= progress.resumed_sequence:
            progress.last_step = self._submit_batch(build_batch, sequence)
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

    def _submit_batch(self, build_batch: BatchBuilder, sequence: int) -> int:
        producer, is_new = self.progress.producer, sequence > self.progress.resumed_sequence
        payloads = [build_batch()]  # One for each model, the newest last.
        if is_new:
            time.sleep(max(0.0, self._next_due_time - time.monotonic()))
            self._next_due_time = time.monotonic() + self._period_s
        deadline = time.monotonic() + (float("inf") if self._timeout_s is None else self._timeout_s)
        reported_error = None
        while True:
            timeout_s = min(SUBMIT_ATTEMPT_TIMEOUT_S, max(0.0, deadline - time.monotonic()))
            try:
                if is_new and self.refresh_model(timeout_s):
                    payloads.append(build_batch())
                return self._receiver.submit_batch(payloads[-1], producer, sequence, timeout_s)
            except ConflictError as error:
                payloads.pop()
                if payloads:  # An attempt before the update may have been stored without a reply.
                    continue
                raise SourceChangedError(
                    f"batch {sequence} is not the one that producer {producer!r} submitted earlier ({error})"
                ) from error
            except (BackpressureError, UnavailableError) as error:
                if time.monotonic() >= deadline:
                    raise
                if type(error) is not reported_error:
                    self.report(f"waiting to submit batch {sequence}: {error}")
                    reported_error = type(error)


def feed_steps(
    source: Source,
    batcher: Batcher,
    submitter: Submitter,
    step_count: int,
    train_fraction: float,
    can_rebuild_batch: bool = True,
    size_paths: Sequence[Path] = (),
    read_logged_sizes: Callable[[], LoggedSizes] = LoggedSizes,
    stated_ranges: Sequence[BatchRange] = (),
) -> None:
    """Submit batches from a fixed data set until the producer has `step_count` in total.

    `stated_ranges`, or else `read_logged_sizes`, apply only if none of `size_paths` exists.
    """

    def is_last_batch_equal(ranges: Sequence[BatchRange]) -> bool:
        if max(item.row_count for item in ranges) > train_fraction * batcher.row_count:
            return False
        candidates = itertools.islice(iterate_builders(iterate_sizes(ranges)), resumed_sequence - 1, None)
        return submitter.is_resumed_batch(next(candidates))

    resumed_sequence, sizes = submitter.progress.resumed_sequence, BatchSizes(size_paths)
    if (stated_count := sum(item.batch_count for item in stated_ranges)) > resumed_sequence:
        raise InvalidInputError(
            f"--earlier-batches has {stated_count} batches, but producer {submitter.progress.producer!r} has "
            f"submitted {resumed_sequence}"
        )
    if isinstance(batcher, RowBatcher):
        iterate_builders = batcher.load_fixed_rows(source, train_fraction)
        if resumed_sequence and not sizes.has_record():
            current = BatchRange(resumed_sequence, batcher.rows_per_batch)
            ranges = stated_ranges or recover_ranges(
                current, read_logged_sizes, is_last_batch_equal, can_rebuild_batch
            )
            sizes.restore_ranges(ranges, batcher.rows_per_batch)
        sizes.set_size(resumed_sequence, batcher.rows_per_batch, can_rebuild_batch)
        builders = iterate_builders(sizes.iterate_earlier_sizes())
    else:
        builders = batcher.iterate_fixed_batches(source, train_fraction)
    skip_count = 0 if can_rebuild_batch else resumed_sequence
    submitter.skip_batches(skip_count)
    for builder in itertools.islice(builders, skip_count, max(step_count, resumed_sequence)):
        if submitter.progress.last_sequence == resumed_sequence:
            sizes.write_file()
        submitter.submit_next(builder)
