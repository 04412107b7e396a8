"""Runs the `livestage feed` command in this process, so that its submissions are paced and recorded."""

import contextlib
import threading
from collections.abc import Callable, Iterator, Sequence
from unittest import mock

import blake3

from livestage.cli import feed
from livestage.client import Client
from livestage.testbed.checking.history import Submission
from livestage.testbed.checking.recorder import PRODUCER, Recorder

UNLIMITED_STEP_COUNT = 10**9


class ScheduleEndedError(Exception):
    pass


class FeedRecorder(Recorder):
    def __init__(
        self,
        create_client: Callable[[], Client],
        coordinators: Sequence[str],
        feed_arguments: Sequence[str],
        step_period_s: float,
        duration_s: float,
        settling_step_count: int,
    ) -> None:
        super().__init__(create_client, coordinators, iter(()), step_period_s, duration_s)
        self._feed_arguments = [*feed_arguments, f"--producer={PRODUCER}", f"--steps={UNLIMITED_STEP_COUNT}"]
        self._settling_step_count = settling_step_count
        self.history.warmup_step_count += settling_step_count
        self._is_started = threading.Event()
        self._threads[0].start()  # The feed reads its files while the workers start.

    def start(self) -> None:
        for thread in self._threads[1:]:
            thread.start()
        self._is_started.set()

    def _iterate_due_times(self) -> Iterator[float]:
        """Commit the settling steps first, so that the slow first step leaves no backlog in the baseline."""
        self._is_started.wait()
        for step in range(1, self._settling_step_count + 1):
            yield self.get_time()
            if not self._wait_for_step(step):
                return
        yield from super()._iterate_due_times()

    def _feed_batches(self, client: Client) -> None:
        schedule, submissions = self._iterate_due_times(), self.history.submissions
        submit_batch = client.submit_batch

        def submit_when_due(batch: bytes, producer: str, sequence: int, timeout_s: float | None) -> int:
            if sequence > len(submissions):  # Otherwise the feed repeats a submission that timed out.
                digest = blake3.blake3(batch).hexdigest()
                if (due_s := next(schedule, None)) is None:
                    raise ScheduleEndedError
                submissions.append(
                    Submission(producer=producer, sequence=sequence, batch_digest=digest, due_s=due_s)
                )
            submissions[-1].step = step = submit_batch(batch, producer, sequence, timeout_s)
            return step

        try:
            with (
                mock.patch.object(client, "submit_batch", submit_when_due),
                mock.patch.object(feed, "create_client", return_value=client),
                contextlib.suppress(ScheduleEndedError),
            ):
                feed.app(self._feed_arguments, standalone_mode=False)
            self.has_fed_all.set()
        finally:
            self._record_unsent_batches()
