"""A seeded schedule of fault episodes on a local cluster. The fleet regains all holders after each.

The seed fixes the order of episodes and every draw. The targets also depend on the placement at that time.
"""

import contextlib
import random
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmarks.audit.disks import take_disk_census
from benchmarks.audit.history import Fault, ProgressWindow, StageLoss
from benchmarks.audit.recorder import Recorder
from livestage.client import UnavailableError
from livestage.protocol.status import ClusterStatus, JobState
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.disks import DiskMode
from livestage.testbed.network import CLIENT_HOST

MAX_PLANNED_STALL_S = 5.0
MAX_CRASH_STALL_S = 30.0
RECOVERY_TIMEOUT_S = 60.0
PROGRESS_STEP_COUNT = 6
"""More than can commit from votes that were sent before a fault."""
CRASH_KINDS = ("kill", "pause", "drop_both", "drop_in", "drop_out", "partition")
DAMAGED_DISKS: tuple[DiskMode, ...] = ("empty", "stale", "corrupt")


class FaultSchedule:
    def __init__(self, cluster: LocalCluster, recorder: Recorder) -> None:
        self._cluster = cluster
        self._recorder = recorder
        self._history = recorder.history
        self._random = random.Random()
        self._lock = threading.Lock()

    def run_episodes(self, duration_s: float) -> None:
        """Run every kind of episode in a shuffled order, and repeat until `duration_s` has passed."""
        episodes = [self._crash_holders, self._crash_leader, self._change_fleet, self._lose_stage]
        episodes += [self._keep_one_holder, self._isolate_leader_with_clients, *[self._overlap_faults] * 3]
        self._wait_for_recovery("start", RECOVERY_TIMEOUT_S)
        for name in self._cluster.node_names:
            self._cluster.save_disk_image(name)
        start_s, index = time.monotonic(), 0
        order = random.Random(f"{self._history.seed}/order")
        while True:
            for episode in order.sample(episodes, len(episodes)):
                self._random.seed(f"{self._history.seed}/episode/{(index := index + 1)}")
                name = episode.__name__.lstrip("_")
                print(f"{time.monotonic() - start_s:6.1f} s  step {self._recorder.head}  {name}", flush=True)
                episode()
                self._wait_for_recovery(f"after {name}", MAX_CRASH_STALL_S)
                for node in self._random.sample(self._cluster.node_names, 3):
                    self._cluster.save_disk_image(node)
                if time.monotonic() - start_s > duration_s and index >= len(episodes):
                    return

    # Episodes.

    def _crash_holders(self) -> None:
        """Leave some stages one holder each, and require progress while the others stay down."""
        stages = self._get_status().stages
        first, second = self._random.sample(stages, 2)
        names = [*self._random.sample(first.holders, len(first.holders) - 1), second.holders[0]]
        with self._require_progress("crash_holders", MAX_CRASH_STALL_S), contextlib.ExitStack() as stack:
            for name in names:
                kind, disk = self._random.choice(CRASH_KINDS), self._random.choice(DAMAGED_DISKS)
                stack.enter_context(self._hold_fault(kind, [name], disk))
            self._wait_for_commits()

    def _crash_leader(self) -> None:
        status = self._get_status()
        names = [status.leader, self._random.choice(status.stages).holders[0]]
        kind, disk = self._random.choice(("kill", *CRASH_KINDS)), self._random.choice(DAMAGED_DISKS)
        with self._require_progress("crash_leader", MAX_CRASH_STALL_S), self._hold_fault(kind, names, disk):
            time.sleep(self._random.uniform(1, 3))
            self._wait_for_commits()

    def _isolate_leader_with_clients(self) -> None:
        """The clients reach only the old leader, and then only its successor, and then alternate."""
        leader = self._get_status().leader
        others = [name for name in self._cluster.coordinator_names if name != leader]
        with self._block_routes([leader], others), self._block_routes(others, [leader]):
            for index in range(6):
                with self._block_routes(others if index % 2 == 0 else [leader], [CLIENT_HOST]):
                    time.sleep(self._random.uniform(0.5, 1.5))

    def _change_fleet(self) -> None:
        """Drain two holders of a stage and erase their disks. Restart another holder, and the leader."""
        first, second = self._random.sample(self._get_status().stages, 2)
        drained, stopped = self._random.sample(first.holders, 2), self._random.choice(second.holders)
        client = self._cluster.client
        with self._require_progress("change_fleet", MAX_PLANNED_STALL_S):
            self._cluster.terminate_node(stopped)
            self._recorder.record_call("drain", partial(client.drain_workers, drained), workers=drained)
            client.wait_for_release(drained, RECOVERY_TIMEOUT_S)
            with self._hold_fault("kill", drained, "empty"):
                self._cluster.wait_for_exit(stopped, RECOVERY_TIMEOUT_S + MAX_PLANNED_STALL_S)
                self._wait_for_commits()
            self._cluster.start_node(stopped)
            self._cluster.terminate_node(leader := self._get_status().leader)
            self._cluster.wait_for_exit(leader)
            self._cluster.kill_node(leader)  # Its etcd member.
            self._cluster.start_node(leader)
            self._wait_for_recovery("rejoin", MAX_PLANNED_STALL_S)

    def _lose_stage(self) -> None:
        """A recent stale disk can roll forward without a halt. In that case, repeat with empty disks."""
        if not self._damage_stage(self._random.choice(DAMAGED_DISKS)):
            self._wait_for_recovery("after lose_stage", MAX_CRASH_STALL_S)
            self._damage_stage("empty")

    def _damage_stage(self, disk: DiskMode) -> bool:
        """Kill a stage's members, and restart all but one with `disk`. Return whether the job halted."""
        stage = self._random.choice(self._get_status().stages)
        survivor = self._random.choice(stage.holders)
        others = [name for name in (*stage.holders, *stage.learners) if name != survivor]
        with self._hold_fault("kill", [survivor]):
            with self._hold_fault("kill", others, disk):
                start_s = time.time()
                head = self._get_status().head

            def is_resolved() -> bool:
                status = self._get_status()
                return status.state is JobState.HALTED or status.head > head + PROGRESS_STEP_COUNT

            self._poll_until(is_resolved, MAX_CRASH_STALL_S)
            time.sleep(2.0)
            self._history.stage_losses.append(StageLoss(stage.stage, start_s, time.time()))
            return self._get_status().state is JobState.HALTED

    def _keep_one_holder(self) -> None:
        """Kill all workers and keep one holder's disk per stage. Perhaps kill all coordinators too."""
        cluster = self._cluster
        survivors = [self._random.choice(stage.holders) for stage in self._get_status().stages]
        # A short pause makes one survivor lag, and is too short to demote it.
        cluster.pause_node(self._random.choice(survivors))
        time.sleep(0.3)
        erased = [name for name in cluster.worker_names if name not in survivors]
        with self._hold_fault("kill", survivors), self._hold_fault("kill", erased, "empty"):
            self._history.censuses.append(take_disk_census(cluster))
            if self._random.random() < 0.7:
                leader, disk = self._get_status().leader, self._random.choice(DAMAGED_DISKS)
                followers = [name for name in cluster.coordinator_names if name != leader]
                with self._hold_fault("kill", followers), self._hold_fault("kill", [leader], disk):
                    pass

    def _overlap_faults(self) -> None:
        """Overlap faults of any kind. Damage at most one coordinator's disk and one holder's per stage."""
        status, generator, cluster = self._get_status(), self._random, self._cluster
        damageable = {generator.choice(stage.holders) for stage in status.stages}
        damageable.add(generator.choice(cluster.coordinator_names))
        names = generator.sample(cluster.worker_names, 6) + generator.sample(cluster.coordinator_names, 2)
        faults: list[contextlib.AbstractContextManager[None]] = []
        for name in names:
            if name in damageable:
                faults.append(self._hold_fault("kill", [name], generator.choice(DAMAGED_DISKS)))
            else:
                faults.append(self._hold_fault(generator.choice(CRASH_KINDS), [name]))
        hosts = [*cluster.node_names, CLIENT_HOST]
        faults += [self._block_routes(generator.sample(hosts, 4), generator.sample(hosts, 4)) for _ in "ab"]
        faults.append(self._hold_drain(generator.sample(cluster.worker_names, 2)))

        def apply_fault(
            fault: contextlib.AbstractContextManager[None], delay_s: float, hold_s: float
        ) -> None:
            time.sleep(delay_s)
            with fault:
                time.sleep(hold_s)

        with ThreadPoolExecutor(len(faults)) as executor:
            futures = [
                executor.submit(apply_fault, fault, generator.uniform(0, 6), generator.uniform(0.1, 5))
                for fault in faults
            ]
        for future in futures:
            future.result()

    # Faults.

    @contextlib.contextmanager
    def _record_fault(self, kind: str, names: Sequence[str], detail: str = "") -> Iterator[None]:
        fault = Fault(kind, list(names), time.time(), detail=detail)
        self._history.faults.append(fault)
        try:
            yield
        finally:
            fault.end_s = time.time()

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
        deadline_s = time.monotonic() + timeout_s
        while time.monotonic() < deadline_s:
            with contextlib.suppress(UnavailableError):
                if condition():
                    return True
            time.sleep(0.1)
        return False

    @contextlib.contextmanager
    def _require_progress(self, name: str, max_stall_s: float) -> Iterator[None]:
        start_s = time.time()
        try:
            yield
        finally:
            self._history.windows.append(ProgressWindow(name, max_stall_s, start_s, time.time()))

    def _wait_for_commits(self) -> None:
        step = self._get_status().head + PROGRESS_STEP_COUNT
        if not self._poll_until(lambda: self._recorder.head >= step, RECOVERY_TIMEOUT_S):
            raise TimeoutError(f"step {step} did not commit: {self._get_status().summary}")

    def _wait_for_recovery(self, name: str, max_stall_s: float) -> None:
        cluster = self._cluster

        def has_recovered() -> bool:
            status = self._get_status()
            return (
                len(status.live_coordinators) == len(cluster.coordinator_names)
                and sum(w.is_live and not w.is_draining for w in status.workers) == len(cluster.worker_names)
                and all(
                    len(stage.holders) >= cluster.manifest.config.holders_per_stage and not stage.learners
                    for stage in status.stages
                )
            )

        with self._require_progress(name, max_stall_s):
            self._wait_for_commits()
            if not self._poll_until(has_recovered, RECOVERY_TIMEOUT_S):
                raise TimeoutError(f"{name}: the fleet did not recover: {self._get_status()}")
            self._wait_for_commits()
        cluster.check_processes()
