"""`--steps`: a number of batches from a fixed data set. It needs no state besides the cursor."""

from collections.abc import Callable
from functools import partial

from xxhash import xxh3_64_intdigest

from livestage.feed.batcher import Batcher, SeriesBatcher
from livestage.feed.cursors import StepsCursor, compute_order_digests, decode_cursor
from livestage.feed.packing import pack_value
from livestage.feed.row_batcher import RowBatcher
from livestage.feed.source import Source, SourceChangedError
from livestage.feed.submission import Submitter
from livestage.feed.used_schemas import MAX_PACKED_BYTES
from livestage.protocol.errors import InvalidInputError


class FixedBatches:
    """The batches of the first `train_fraction` of a source. Rows are taken in a cycle."""

    def __init__(self, source: Source, batcher: Batcher, train_fraction: float) -> None:
        self.build_batch: Callable[[int, int, int], bytes]
        """Takes the sequence number, and the range of rows, which can continue in the next cycle."""
        self.row_count, self._batcher = 0, batcher
        """It is 0 for windows."""
        self.order_digests, self.packed_order = (0, 0), ""
        """See `StepsCursor`."""
        if isinstance(batcher, SeriesBatcher):
            draw_batch = batcher.load_fixed_batches(source, train_fraction)
            self.build_batch = lambda sequence, start, stop: draw_batch(sequence)
            return
        assert isinstance(batcher, RowBatcher)
        rows, other_rows = batcher.load_rows(source, train_fraction)
        batcher.check_row_count(source.name, total_count := rows.row_count + other_rows.row_count)
        self.row_count = count = rows.row_count
        if count < batcher.rows_per_batch:
            raise InvalidInputError(
                f"--train-fraction {train_fraction} of {total_count} rows is less than one batch of "
                f"{batcher.rows_per_batch}"
            )
        self.order_digests = compute_order_digests(order := batcher.column_orders[-1])
        self.packed_order = text if len(text := pack_value(order)) <= MAX_PACKED_BYTES else ""

        def build_batch(_: int, start: int, stop: int) -> bytes:
            cycles = (rows.select_rows(max(0, start - i), stop - i) for i in range(0, stop, count))
            return batcher.build_batch([part for parts in cycles for part in parts])

        self.build_batch = build_batch

    @property
    def rows_per_batch(self) -> int:
        """It is 0 for windows. An update of the model can change it."""
        return self._batcher.rows_per_batch if self.row_count else 0

    def get_next_start(self, stop: int, size: int) -> int:
        """As in the releases without cursors, which omitted the rows after the last full batch."""
        return stop if stop + size <= self.row_count else 0


def feed_steps(
    batches: FixedBatches, submitter: Submitter, step_count: int, get_model: Callable[[], str], stop: int = 0
) -> None:
    """Submit batches until the producer has `step_count`. Without a cursor, the last one ended at `stop`."""
    progress = submitter.progress
    if submitter.resumed_cursor is not None:
        last = decode_cursor(submitter.resumed_cursor, StepsCursor, progress.producer)
        sequence, stop = progress.last_sequence, last.stop
        if last.model == get_model() and (
            last.start >= max(1, batches.row_count)
            or xxh3_64_intdigest(batches.build_batch(sequence, last.start, stop)) != last.digest
        ):
            raise create_mismatch_error(submitter, sequence)

    def create_cursor(batch: bytes) -> StepsCursor:
        digest = xxh3_64_intdigest(batch)
        return StepsCursor(start, stop, get_model(), digest, batches.order_digests, batches.packed_order)

    while progress.last_sequence < step_count:
        start = stop % max(1, batches.row_count)
        stop = start + batches.rows_per_batch
        build_batch = partial(batches.build_batch, progress.last_sequence + 1, start, stop)
        submitter.submit_next(build_batch, create_cursor)


def create_mismatch_error(submitter: Submitter, sequence: int) -> SourceChangedError:
    producer = submitter.progress.producer
    return SourceChangedError(f"batch {sequence} is not the one that producer {producer!r} submitted earlier")
