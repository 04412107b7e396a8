"""Starts, records and ends faults on a local cluster, and waits for its recovery."""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from functools import partial

from benchmarks.audit.disks import compute_store_digests
from benchmarks.audit.history import Fault, ProgressWindow
from benchmarks.audit.recorder import Recorder
from livestage.client import UnavailableError
from livestage.protocol.status import ClusterStatus
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.disks import DiskMode

MAX_PLANNED_STALL_S = 5.0
MAX_CRASH_STALL_S = 30.0
RECOVERY_TIMEOUT_S = 60.0
PROGRESS_STEP_COUNT = 6
"""More than can commit from votes that were sent before a fault."""


class FaultInjector:
    def __init__(self, cluster: LocalCluster, recorder: Recorder, generator: random.Random) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._history = recorder.history
        self._random = generator
        self._lock = threading.Lock()

    # Faults.

    @contextlib.contextmanager
    def _record_fault(self, kind: str, names: Sequence[str], detail: str = "") -> Iterator[None]:
        fault = Fault(kind, list(names), time.time(), detail=detail)
        self._history.faults.append(fault)
        try:
            yield
        finally:
            fault.end_time = time.time()

    @contextlib.contextmanager
    def _hold_fault(self, kind: str, names: Sequence[str], disk: DiskMode = "keep") -> Iterator[None]:
        cluster = self._cluster
        undo: list[Callable[[], None]]
        with self._lock:
            if kind == "kill":
                cluster.kill_nodes(names)
                undo = [partial(cluster.start_node, name, disk) for name in names]
            elif kind == "pause":
                for name in names:
                    cluster.pause_node(name)
                undo = [partial(cluster.resume_node, name) for name in names]
            elif kind == "partition":
                undo = [cluster.network.partition(names)]
            else:
                undo = [cluster.network.drop_packets(names, kind.removeprefix("drop_"))]
        with self._record_fault(kind, names, disk if kind == "kill" else ""):
            yield
        with self._lock:
            for function in undo:
                function()

    @contextlib.contextmanager
    def _block_routes(self, sources: Sequence[str], destinations: Sequence[str]) -> Iterator[None]:
        heal = self._cluster.network.block_routes(sources, destinations)
        with self._record_fault("block_routes", sources, " ".join(destinations)):
            yield
        heal()

    @contextlib.contextmanager
    def _hold_drain(self, names: Sequence[str]) -> Iterator[None]:
        client = self._cluster.client
        self._recorder.record_call("drain", partial(client.drain_workers, names), workers=names)
        yield
        self._recorder.record_call("uncordon", partial(client.uncordon_workers, names), workers=names)

    # Waiting.

    def _get_status(self) -> ClusterStatus:
        return self._cluster.client.get_status()

    def _poll_until(self, condition: Callable[[], bool], timeout_s: float) -> bool:
        deadline = time.monotonic() + timeout_s
        while time.monotonic() < deadline:
            with contextlib.suppress(UnavailableError):
                if condition():
                    return True
            time.sleep(0.1)
        return False

    def _wait_until(self, condition: Callable[[], bool], description: str) -> None:
        if not self._poll_until(condition, RECOVERY_TIMEOUT_S):
            raise TimeoutError(f"waited {RECOVERY_TIMEOUT_S} s for {description}: {self._get_status()}")

    def _list_permitted_workers(self) -> list[str]:
        revoked = {operation.request["name"] for operation in self._history.list_operations("revoke")}
        return [name for name in self._cluster.worker_names if name not in revoked]

    @contextlib.contextmanager
    def _require_progress(self, name: str, max_stall_s: float) -> Iterator[None]:
        start_time = time.time()
        try:
            yield
        finally:
            self._history.windows.append(ProgressWindow(name, max_stall_s, start_time, time.time()))

    def _wait_for_commits(self) -> None:
        step = self._get_status().head + PROGRESS_STEP_COUNT
        if not self._poll_until(lambda: self._recorder.head >= step, RECOVERY_TIMEOUT_S):
            raise TimeoutError(f"step {step} did not commit: {self._get_status().summary}")

    def wait_for_recovery(self, name: str, max_stall_s: float) -> None:
        cluster, workers = self._cluster, set(self._list_permitted_workers())

        def has_recovered() -> bool:
            status = self._get_status()
            return (
                status.severity.is_healthy
                and len(status.live_coordinators) == len(cluster.coordinator_names)
                and {w.name for w in status.workers if w.is_live and not w.is_draining} >= workers
                and all(
                    len(stage.holders) >= cluster.manifest.config.target_holder_count and not stage.learners
                    for stage in status.stages
                )
            )

        with self._require_progress(name, max_stall_s):
            self._wait_for_commits()
            self._wait_until(has_recovered, f"the recovery {name}")
            self._wait_for_commits()
        cluster.check_processes()
        self._history.store_digests.append(compute_store_digests(cluster))
