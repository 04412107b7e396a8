"""`--steps`: a number of batches from a fixed data set. It needs no state besides the cursor."""

from collections.abc import Callable
from functools import partial

from xxhash import xxh3_64_intdigest

from livestage.feed.batcher import Batcher, SeriesBatcher
from livestage.feed.cursors import StepsCursor, decode_cursor
from livestage.feed.row_batcher import RowBatcher
from livestage.feed.source import Source, SourceChangedError
from livestage.feed.submission import Submitter
from livestage.protocol.errors import InvalidInputError


class FixedBatches:
    """The batches of the first `train_fraction` of a source. Rows are taken in a cycle."""

    def __init__(self, source: Source, batcher: Batcher, train_fraction: float) -> None:
        self.build_batch: Callable[[int, int, int], bytes]
        """Takes the sequence number, and the range of rows."""
        self.row_count = self.rows_per_batch = 0
        """Both are 0 for windows."""
        if isinstance(batcher, SeriesBatcher):
            draw_batch = batcher.load_fixed_batches(source, train_fraction)
            self.build_batch = lambda sequence, start, stop: draw_batch(sequence)
            return
        assert isinstance(batcher, RowBatcher)
        rows = batcher.load_rows(source)
        batcher.check_row_count(source.name, rows.row_count)
        self.row_count, self.rows_per_batch = int(train_fraction * rows.row_count), batcher.rows_per_batch
        if self.row_count < self.rows_per_batch:
            raise InvalidInputError(
                f"--train-fraction {train_fraction} of {rows.row_count} rows is less than one batch of "
                f"{self.rows_per_batch}"
            )
        self.build_batch = lambda _, start, stop: batcher.build_batch(rows.select_rows(start, stop))

    def get_next_start(self, stop: int, size: int) -> int:
        return stop if stop + size <= self.row_count else 0


def feed_steps(
    batches: FixedBatches, submitter: Submitter, step_count: int, get_model: Callable[[], str], stop: int = 0
) -> None:
    """Submit batches until the producer has `step_count`. Without a cursor, the last one ended at `stop`."""
    progress, size = submitter.progress, batches.rows_per_batch
    if submitter.resumed_cursor is not None:
        last = decode_cursor(submitter.resumed_cursor, StepsCursor, progress.producer)
        sequence, stop = progress.last_sequence, last.stop
        if last.model == get_model() and (
            stop > batches.row_count
            or xxh3_64_intdigest(batches.build_batch(sequence, last.start, stop)) != last.digest
        ):
            raise create_mismatch_error(submitter, sequence)

    def create_cursor(batch: bytes) -> StepsCursor:
        return StepsCursor(start, stop, get_model(), xxh3_64_intdigest(batch))

    while progress.last_sequence < step_count:
        start = batches.get_next_start(stop, size)
        stop = start + size
        build_batch = partial(batches.build_batch, progress.last_sequence + 1, start, stop)
        submitter.submit_next(build_batch, create_cursor)


def create_mismatch_error(submitter: Submitter, sequence: int) -> SourceChangedError:
    producer = submitter.progress.producer
    return SourceChangedError(f"batch {sequence} is not the one that producer {producer!r} submitted earlier")
