"""Runs readiness probes: a sync on the step records' lane, and polls of the executor and adjacent stages."""

import math
from collections.abc import Sequence

from msgspec.structs import replace

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.messages import ReadinessProbe, View
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.files import sync_probe_file
from livestage.worker.actions import DiskTask, Outbox, Task
from livestage.worker.context import NeighborLink
from livestage.worker.stepper import Stepper


class SyncProbeFile(DiskTask):
    lane = Lane.DISK
    is_cancellable = False

    def run(self, file_system: FileSystem) -> None:
        sync_probe_file(file_system)


class ReadinessProber:
    def __init__(self, outbox: Outbox) -> None:
        self.passed_probe = self._started_probe = ReadinessProbe()
        self._has_passed = True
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
        now, requested = self._outbox.now, view.probe
        if self._has_passed:
            if requested in (self._started_probe, ReadinessProbe()):
                if now < self._start_time + TIMEOUTS.demotion_s:  # Further holders can answer later.
                    self._record_pass(links)
                return
            self._started_probe, self._has_synced, self._has_passed = requested, False, False
            self._start_time = self._retry_time = now
            self._has_executor_replied = False
        self._has_executor_replied |= stepper.is_executor_responsive(self._start_time, view)
        has_answers = all(link.has_answer_since(self._start_time) for link in links)
        if self._has_synced and has_answers and self._has_executor_replied:
            self._record_pass(links)
        elif now >= self._retry_time:
            self._retry_time = now + TIMEOUTS.retry_s
            if not has_answers:
                for link in links:
                    link.poll_stage()
            if not self._has_executor_replied:
                stepper.ping_executor()
            if not (self._has_synced or self._is_syncing):
                self._is_syncing = True
                self._outbox.start_task(SyncProbeFile())

    def _record_pass(self, links: Sequence[NeighborLink]) -> None:
        names = sorted(name for link in links for name in link.list_answering_holders(self._start_time))
        self.passed_probe, self._has_passed = replace(self._started_probe, reached_holders=tuple(names)), True
