"""Episodes of crashes, partitions, damaged disks and planned changes."""

import contextlib
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from benchmarks.audit.disks import take_disk_census
from benchmarks.audit.history import StageLoss
from benchmarks.audit.injector import (
    MAX_CRASH_STALL_S,
    MAX_PLANNED_STALL_S,
    PROGRESS_STEP_COUNT,
    RECOVERY_TIMEOUT_S,
    FaultInjector,
)
from benchmarks.audit.operator_checks import CRASH_KINDS
from livestage.protocol.status import JobState
from livestage.testbed.disks import DiskMode
from livestage.testbed.network import CLIENT_HOST

DAMAGED_DISKS: tuple[DiskMode, ...] = ("empty", "stale", "corrupt")
THROTTLE_PERIOD_S = 0.05


class FaultEpisodes(FaultInjector):
    def list_episodes(self) -> list[tuple[str, Callable[[], None]]]:
        episodes = [self._crash_holders, self._crash_leader, self._change_fleet, self._lose_stage]
        episodes += [self._slow_holders] if self._cluster.manifest.config.is_sharded else []
        episodes += [self._keep_one_holder, self._isolate_leader_with_clients, *[self._overlap_faults] * 3]
        return [(episode.__name__.lstrip("_"), episode) for episode in episodes]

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

    def _slow_holders(self) -> None:
        """Let one holder of each stage run for a third of the time, and then also crash another."""
        pairs = [self._random.sample(stage.holders, 2) for stage in self._get_status().stages]
        slow_names, is_done = [pair[0] for pair in pairs], threading.Event()

        def throttle_holders() -> None:
            while not is_done.wait(THROTTLE_PERIOD_S / 3):
                for name in slow_names:
                    self._cluster.pause_node(name)
                time.sleep(THROTTLE_PERIOD_S * 2 / 3)
                for name in slow_names:
                    self._cluster.resume_node(name)

        with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
            stack.callback(executor.submit(throttle_holders).result)
            stack.callback(is_done.set)
            stack.enter_context(self._record_fault("slow", slow_names))
            with self._require_progress("slow_holders", MAX_PLANNED_STALL_S):
                time.sleep(10)
            with self._require_progress("slow_crash", MAX_CRASH_STALL_S):
                stack.enter_context(self._hold_fault("kill", pairs[0][1:]))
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
            self.wait_for_recovery("rejoin", MAX_PLANNED_STALL_S)

    def _lose_stage(self) -> None:
        """A recent stale disk can roll forward without a halt. In that case, repeat with empty disks."""
        if not self._damage_stage(self._random.choice(DAMAGED_DISKS)):
            self.wait_for_recovery("after lose_stage", MAX_CRASH_STALL_S)
            self._damage_stage("empty")

    def _damage_stage(self, disk: DiskMode) -> bool:
        """Kill a stage's members, and restart all but one with `disk`. Return whether the job halted."""
        stage = self._random.choice(self._get_status().stages)
        survivor = self._random.choice(stage.holders)
        others = [name for name in (*stage.holders, *stage.learners) if name != survivor]
        with self._hold_fault("kill", [survivor]):
            with self._hold_fault("kill", others, disk):
                start_time = time.time()
                head = self._get_status().head

            def is_resolved() -> bool:
                status = self._get_status()
                return status.state is JobState.HALTED or status.head > head + PROGRESS_STEP_COUNT

            self._poll_until(is_resolved, MAX_CRASH_STALL_S)
            time.sleep(2.0)
            self._history.stage_losses.append(StageLoss(stage.stage, start_time, time.time()))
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
