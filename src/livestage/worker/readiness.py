"""Runs readiness probes: a poll of the adjacent stages, then a sync and a ping of the executor."""

import math
from collections.abc import Sequence

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.messages import ReadinessProbe, View
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.files import sync_probe_file
from livestage.storage.worker_disk import CHECKPOINT_DIRECTORY
from livestage.worker.actions import DiskTask, Outbox, Task
from livestage.worker.context import NeighborLink
from livestage.worker.stepper import Stepper


class SyncProbeFile(DiskTask):
    lane = Lane.DISK
    is_cancellable = False

    def run(self, file_system: FileSystem) -> None:
        sync_probe_file(file_system, CHECKPOINT_DIRECTORY)


class NeighborProber:
    """The first part of a probe. Its result depends on neither this worker's disk nor its executor."""

    def __init__(self, outbox: Outbox) -> None:
        self.answered_probe = self._started_probe = ReadinessProbe()
        self.reached_holders: tuple[str, ...] = ()
        self._outbox = outbox
        self._start_time = self._retry_time = -math.inf

    def continue_probe(self, requested: ReadinessProbe, links: Sequence[NeighborLink]) -> None:
        now = self._outbox.now
        if self.answered_probe == self._started_probe:
            if requested not in (self._started_probe, ReadinessProbe()):
                self._started_probe, self._start_time, self._retry_time = requested, now, now
            elif now >= self._start_time + TIMEOUTS.demotion_s:  # Until then, further holders can answer.
                return
        if all(link.has_answer_since(self._start_time) for link in links):
            names = sorted(name for link in links for name in link.list_answering_holders(self._start_time))
            self.answered_probe, self.reached_holders = self._started_probe, tuple(names)
        elif now >= self._retry_time and self.answered_probe != self._started_probe:
            self._retry_time = now + TIMEOUTS.retry_s
            for link in links:
                link.poll_stage()


class ReadinessProber:
    def __init__(self, outbox: Outbox) -> None:
        self.neighbors = NeighborProber(outbox)
        self.passed_probe = self._started_probe = ReadinessProbe()
        self._outbox = outbox
        self._start_time = self._retry_time = -math.inf
        self._is_syncing = self._has_synced = self._has_executor_replied = False
        self._disk_task: Task | None = None
        self._disk_task_time = 0.0

    @property
    def is_disk_stalled(self) -> bool:
        return self._disk_task is not None and self._outbox.now - self._disk_task_time > TIMEOUTS.hang_s

    def observe_disk(self) -> None:
        if (task := self._outbox.get_running_task(Lane.DISK)) is not self._disk_task:
            self._disk_task, self._disk_task_time = task, self._outbox.now

    def finish_sync(self, error: Exception | None) -> None:
        self._is_syncing, self._has_synced = False, error is None

    def continue_probe(self, view: View, links: Sequence[NeighborLink], stepper: Stepper) -> None:
        """A probe is repeated until it passes. Only then does a newer one start, so none is starved."""
        self.neighbors.continue_probe(view.probe, links)
        now, requested = self._outbox.now, self.neighbors.answered_probe
        if self.passed_probe == self._started_probe:
            if requested == self._started_probe:
                return
            self._started_probe, self._start_time, self._retry_time = requested, now, now
            self._has_synced = self._has_executor_replied = False
        self._has_executor_replied |= stepper.is_executor_responsive(self._start_time, view)
        if self._has_synced and self._has_executor_replied:
            self.passed_probe = self._started_probe
        elif now >= self._retry_time:
            self._retry_time = now + TIMEOUTS.retry_s
            if not self._has_executor_replied:
                stepper.ping_executor()
            if not (self._has_synced or self._is_syncing):
                self._is_syncing = True
                self._outbox.start_task(SyncProbeFile())
