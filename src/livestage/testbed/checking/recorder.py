"""Feeds a cluster and records a `History`, through the public client alone.

Three threads each have their own client, so that none waits for another: the feed, the commit observer,
which only long-polls and reads the clock, and the status poller.
"""

import itertools
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence

import blake3

from livestage.client import BackpressureError, Client, UnavailableError
from livestage.protocol.status import ClusterStatus, Incident, MigrationStatus
from livestage.testbed.checking.history import (
    WARMUP_STEP_COUNT,
    History,
    ObservedCommit,
    StatusSample,
    Submission,
)

PRODUCER = "scenario"
SATURATED_BACKLOG_STEPS = 4
_LONG_POLL_S = 2.0
_MIN_STATUS_INTERVAL_S = 0.25
_STATUS_INTERVAL_S_PER_WORKER = 0.001
"""The cost of a status response grows with the fleet, so this keeps the leader's share of it constant."""


class Recorder:
    """Times in `history` are relative to the recorder's start until the warm-up ends, then to time 0."""

    def __init__(
        self,
        create_client: Callable[[], Client],
        coordinators: Sequence[str],
        batches: Iterator[bytes],
        step_period_s: float,
        duration_s: float,
    ) -> None:
        """`create_client` returns clients without a timeout. A `step_period_s` of 0 saturates the cluster."""
        self.history = History(coordinators=list(coordinators), warmup_step_count=WARMUP_STEP_COUNT)
        self.status: ClusterStatus | None = None
        self.migrations: dict[str, MigrationStatus] = {}
        self.incidents: set[Incident] = set()
        self.errors: list[str] = []
        self.has_warmed_up = threading.Event()
        self.has_fed_all = threading.Event()
        self._batches = batches
        self._step_period_s = step_period_s
        self.duration_s = duration_s
        """When the feed ends. It can be lowered during the run."""
        self._origin = time.monotonic()
        self._condition = threading.Condition()
        self._is_feed_stopped = threading.Event()
        self._is_stopped = threading.Event()
        tasks = (self._feed_batches, self._observe_commits, self._poll_status)
        self._clients = [create_client() for _ in tasks]
        self._threads = [
            threading.Thread(target=self._run_task, args=pair, daemon=True)
            for pair in zip(tasks, self._clients, strict=True)
        ]

    def start(self) -> None:
        for thread in self._threads:
            thread.start()

    def stop_feed(self) -> None:
        self._is_feed_stopped.set()
        self._clients[0].close()
        with self._condition:
            self._condition.notify_all()
        self._threads[0].join()

    def stop(self) -> None:
        self._is_stopped.set()
        for client in self._clients:
            client.close()
        self.stop_feed()
        for thread in self._threads:
            thread.join()

    def get_time(self) -> float:
        return time.monotonic() - self._origin

    def convert_unix_time(self, unix_s: float) -> float:
        return unix_s - time.time() + self.get_time()

    @property
    def head(self) -> int:
        return self.history.commits[-1].summary.step if self.history.commits else 0

    @property
    def has_drained(self) -> bool:
        return self.has_fed_all.is_set() and len(self.history.commits) >= len(self.history.submissions)

    def _run_task(self, task: Callable[[Client], None], client: Client) -> None:
        try:
            task(client)
        except (UnavailableError, BackpressureError):
            pass  # Without a timeout, only closing the client raises these.
        except Exception as error:
            self.errors.append(f"the client failed in {task.__name__}: {error!r}")

    def _feed_batches(self, client: Client) -> None:
        schedule = self._iterate_due_times()
        try:
            for sequence in itertools.count(1):
                batch = next(self._batches)  # Before the due time, so that it is not part of the step.
                digest = blake3.blake3(batch).hexdigest()
                due_s = next(schedule, None)
                if due_s is None:
                    break
                submission = Submission(
                    producer=PRODUCER, sequence=sequence, batch_digest=digest, due_s=due_s
                )
                self.history.submissions.append(submission)
                submission.step = client.submit_batch(batch, PRODUCER, sequence, timeout_s=None)
            self.has_fed_all.set()
        finally:
            self._record_unsent_batches()

    def _iterate_due_times(self) -> Iterator[float]:
        """Block until each batch is due, and yield its due time."""
        submissions, period_s = self.history.submissions, self._step_period_s
        if period_s == 0:
            while self._wait_for_step(len(submissions) + 1 - SATURATED_BACKLOG_STEPS):
                if self.head >= self.history.warmup_step_count and not self.has_warmed_up.is_set():
                    self._end_warmup()
                if self.has_warmed_up.is_set() and self.get_time() >= self.duration_s:
                    return
                yield self.get_time()
            return
        start_s = self.get_time()
        for index in range(WARMUP_STEP_COUNT + 1):
            if not self._sleep_until(start_s + index * period_s):
                return
            if index < WARMUP_STEP_COUNT:
                yield start_s + index * period_s
        if self._wait_for_step(self.history.warmup_step_count):
            self._end_warmup()
            for due_s in self._list_due_times():
                if not self._sleep_until(due_s) or due_s >= self.duration_s:
                    return
                yield due_s

    def _list_due_times(self) -> list[float]:
        count = math.ceil(round(self.duration_s / self._step_period_s, 6))
        return [index * self._step_period_s for index in range(count)]

    def _record_unsent_batches(self) -> None:
        submissions = self.history.submissions
        if self._step_period_s > 0 and self.has_warmed_up.is_set():
            for due_s in self._list_due_times()[len(submissions) - self.history.warmup_step_count :]:
                submissions.append(Submission(producer=PRODUCER, sequence=len(submissions) + 1, due_s=due_s))

    def _sleep_until(self, time_s: float) -> bool:
        return not self._is_feed_stopped.wait(max(0.0, time_s - self.get_time()))

    def _wait_for_step(self, step: int) -> bool:
        with self._condition:
            self._condition.wait_for(lambda: self.head >= step or self._is_feed_stopped.is_set())
        return not self._is_feed_stopped.is_set()

    def _end_warmup(self) -> None:
        with self._condition:
            shift_s = self.get_time()
            self._origin += shift_s
            for submission in self.history.submissions:
                submission.due_s -= shift_s
            for commit in self.history.commits:
                commit.observed_s -= shift_s
            for sample in self.history.samples:
                sample.time_s -= shift_s
        self.has_warmed_up.set()

    def _observe_commits(self, client: Client) -> None:
        while not self._is_stopped.is_set():
            summaries = client.get_commits(self.head + 1, wait_s=_LONG_POLL_S)
            with self._condition:
                time_s = self.get_time()
                self.history.commits += [
                    ObservedCommit(observed_s=time_s, summary=item) for item in summaries
                ]
                self._condition.notify_all()

    def _poll_status(self, client: Client) -> None:
        while True:
            status = client.get_status()
            self._record_status(status)
            interval_s = max(_MIN_STATUS_INTERVAL_S, len(status.workers) * _STATUS_INTERVAL_S_PER_WORKER)
            if self._is_stopped.wait(interval_s):
                return

    def _record_status(self, status: ClusterStatus) -> None:
        fields = ("state", "halt", "leader", "term", "stages")
        values = {field: getattr(status, field) for field in fields}
        with self._condition:
            samples = self.history.samples
            if not samples or any(getattr(samples[-1], field) != values[field] for field in fields):
                samples.append(StatusSample(time_s=self.get_time(), **values))
        self.migrations |= {migration.migration_id: migration for migration in status.migrations}
        self.incidents.update(status.incidents)
        self.status = status
