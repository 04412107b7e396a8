"""Submits a coordinator's work on `Lane.DISK`, detects a write that hangs, and runs readiness probes."""

from collections.abc import Callable
from functools import partial
from typing import Any, TypeVar

from livestage.coordinator.readiness import STALLED_DISK_PROBLEM
from livestage.protocol.environment import Environment, FileSystem, Lane
from livestage.protocol.messages import ReadinessProbe
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.files import sync_probe_file
from livestage.storage.log_pending import PENDING_DIRECTORY

T = TypeVar("T")


class DiskLane:
    def __init__(self, environment: Environment, get_time: Callable[[], float]) -> None:
        self.passed_probe = ReadinessProbe()
        self._environment = environment
        self._get_time = get_time
        self._pending_count = 0
        self._progress_time = 0.0
        self._is_probing = False

    def find_problem(self) -> str | None:
        is_stalled = self._pending_count and self._get_time() - self._progress_time > TIMEOUTS.trend_s
        return STALLED_DISK_PROBLEM if is_stalled else None

    def submit_function(
        self,
        function: Callable[[], T],
        on_success: Callable[[T], None],
        on_error: Callable[[Exception], None],
    ) -> None:
        def finish_function(callback: Callable[[Any], None], result: object) -> None:
            self._pending_count -= 1
            self._progress_time = self._get_time()
            callback(result)

        if not self._pending_count:
            self._progress_time = self._get_time()
        self._pending_count += 1
        self._environment.submit(
            Lane.DISK, function, partial(finish_function, on_success), partial(finish_function, on_error)
        )

    def run_probe(self, probe: ReadinessProbe, file_system: FileSystem) -> None:
        """Call it in each tick, which repeats a probe that failed."""

        def finish_probe(error: Exception | None) -> None:
            self._is_probing = False
            if error is None:
                self.passed_probe = probe

        if not self._is_probing and probe not in (self.passed_probe, ReadinessProbe()):
            self._is_probing = True
            self.submit_function(
                partial(sync_probe_file, file_system, PENDING_DIRECTORY), finish_probe, finish_probe
            )
