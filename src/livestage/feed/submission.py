"""Numbers the batches of a producer, and submits each with its cursor.

The job accepts each sequence number once, and stores the cursor with the batch. So the last cursor says
exactly which rows the job has, whatever happened to the feed or to the job.
"""

import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from typing import Protocol

from livestage.client.errors import BackpressureError, ConflictError, UnavailableError
from livestage.feed.batcher import BatchBuilder
from livestage.feed.cursors import Cursor, encode_cursor
from livestage.feed.notices import Reporter
from livestage.feed.source import Lag
from livestage.protocol.api import ProducerResponse
from livestage.protocol.batches import attach_cursor
from livestage.protocol.errors import InvalidInputError

SUBMIT_ATTEMPT_TIMEOUT_S = 5.0
"""How long a submission is blocked before the feed reports why."""


class JobRestoredError(ConflictError):
    """The job no longer has batches or a revision that it had reported to this process."""


class BatchReceiver(Protocol):
    """The part of `Client` that the feed uses."""

    def get_producer(self, producer: str) -> ProducerResponse: ...

    def submit_batch(self, batch: bytes, producer: str, sequence: int, timeout_s: float | None) -> int: ...


@dataclass
class FeedProgress:
    producer: str
    resumed_sequence: int
    """The last sequence number that an earlier run had submitted."""
    last_sequence: int = 0
    last_step: int | None = None


class Submitter:
    """Waits under backpressure."""

    def __init__(
        self,
        receiver: BatchReceiver,
        producer: str,
        report: Reporter,
        period_s: float = 0.0,
        timeout_s: float | None = None,
        on_progress: Callable[[FeedProgress, Lag | None], None] = lambda *_: None,
    ) -> None:
        response = receiver.get_producer(producer)
        self.progress = FeedProgress(producer, response.last_sequence, response.last_sequence)
        self.resumed_cursor = response.cursor
        """`None` without an earlier batch, or if that is from a release without cursors."""
        self.refresh_model: Callable[[float], bool] = lambda _: False
        """Precedes each attempt at a new batch. Takes a timeout, and returns whether the job was updated."""
        self.get_lag: Callable[[], Lag | None] = lambda: None
        """Its result is the second argument of `on_progress`."""
        self.last_batch_time = 0.0
        """The Unix time at which the job accepted the last batch of this run."""
        self._report = report
        self._receiver = receiver
        self._period_s = period_s
        self._timeout_s = timeout_s
        self._on_progress = on_progress
        self._next_due_time = 0.0

    def submit_next(self, build_batch: BatchBuilder, create_cursor: Callable[[bytes], Cursor]) -> None:
        """`create_cursor` takes the batch."""

        def build_payload() -> bytes:
            return attach_cursor(batch := build_batch(), encode_cursor(create_cursor(batch)))

        progress, payloads = self.progress, [build_payload()]  # One for each model, the newest last.
        time.sleep(max(0.0, self._next_due_time - time.monotonic()))
        self._next_due_time = time.monotonic() + self._period_s

        def submit_payloads(timeout_s: float) -> int:
            if self.refresh_model(timeout_s):
                payloads.append(build_payload())
            while True:
                try:
                    return self._receiver.submit_batch(payloads[-1], progress.producer, sequence, timeout_s)
                except ConflictError as error:
                    payloads.pop()  # An attempt before the update may have been stored without a reply.
                    if not payloads:
                        is_restored = (
                            self._receiver.get_producer(progress.producer).last_sequence < sequence - 1
                        )
                        raise (JobRestoredError if is_restored else ConflictError)(
                            f"the job does not expect batch {sequence} of producer {progress.producer!r} "
                            f"({error}). Another feed has that producer, or the job was restored. Run one "
                            "feed again, which continues where the job is"
                        ) from error

        sequence = progress.last_sequence + 1
        progress.last_step = self._repeat_attempt(submit_payloads, sequence)
        progress.last_sequence, self.last_batch_time = sequence, time.time()
        self._on_progress(progress, self.get_lag())

    def has_batch(self, batch: bytes, sequence: int) -> bool:
        """Whether the job confirms that its acknowledged batch `sequence` is `batch`. It stores nothing."""
        attempt = partial(self._receiver.submit_batch, batch, self.progress.producer, sequence)
        try:
            self._repeat_attempt(attempt, sequence)
        except (ConflictError, InvalidInputError):
            return False
        return True

    def _repeat_attempt(self, attempt: Callable[[float], int], sequence: int) -> int:
        deadline = time.monotonic() + (float("inf") if self._timeout_s is None else self._timeout_s)
        reported_error = None
        while True:
            try:
                return attempt(min(SUBMIT_ATTEMPT_TIMEOUT_S, max(0.0, deadline - time.monotonic())))
            except (BackpressureError, UnavailableError) as error:
                if time.monotonic() >= deadline:
                    raise
                if type(error) is not reported_error:
                    self._report(f"waiting to submit batch {sequence}: {error}")
                    reported_error = type(error)
