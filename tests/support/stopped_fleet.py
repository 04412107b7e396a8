"""A simulated fleet after a power loss, with old images of its disks."""

import contextlib
from collections.abc import Sequence

from livestage.coordinator.machine import Coordinator
from livestage.protocol.errors import LivestageError
from livestage.protocol.status import ClusterStatus
from tests.coordinator.calls import call_method, wait_until
from tests.simulation.executor import NORMAL_BATCH
from tests.simulation.node import Node
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import Simulation


class StoppedFleet:
    """A job after a power loss, with images of all disks from a few steps earlier."""

    def __init__(self, simulation: Simulation) -> None:
        self.simulation, self.cluster = simulation, (cluster := simulation.cluster)
        nodes = cluster.coordinators + cluster.workers
        simulation.warm_up()
        self._images, self._backups = {"empty": dict.fromkeys(nodes)}, {"empty": {}}
        self.save_images("old")
        simulation.require_progress("start")
        for producer in simulation.producers:
            producer.is_stopped = True
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        self.head = simulation.history.head
        self.holders = [cluster.get_holders(stage) for stage in range(simulation.settings.shape.stage_count)]
        self.spares = [node for node in cluster.workers if not any(node in nodes for nodes in self.holders)]
        self.stop_nodes(nodes)
        self.save_images("current")
        cluster.store.on_apply = lambda name, transaction: None  # The checkers assume one history.
        cluster.on_capture = lambda node, image: None

    def save_images(self, image: str) -> None:
        nodes = self.cluster.coordinators + self.cluster.workers
        self._images[image] = {node: node.disk.copy_durable() for node in nodes}
        self._backups[image] = dict(self.cluster.store.values)

    def stop_nodes(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            self.cluster.kill_node(node, is_power_loss=True)

    def boot_nodes(
        self, nodes: Sequence[Node], image: str, restores_store: bool = False, duration_s: float = 3
    ) -> None:
        if restores_store:
            self.cluster.store.values = dict(self._backups[image])
        for node in nodes:
            self.cluster.replace_disk(node, (disk := self._images[image][node]) and disk.copy_durable())
            self.cluster.start_node(node)
        self.simulation.scheduler.run_for(duration_s)

    def list_machines(self) -> list[Coordinator]:
        return [node.process.machine for node in self.cluster.coordinators if node.process]

    def override_start(self) -> None:
        for machine in self.list_machines():
            machine.node.override_start()
        wait_until(self.simulation, self.get_status)

    def get_status(self) -> ClusterStatus | None:
        for machine in self.list_machines():
            with contextlib.suppress(LivestageError):
                return machine.get_status()
        return None

    def submit_batch(self, producer: str) -> int:
        wait_until(self.simulation, self.get_status)
        leader, payload = self.cluster.get_node(self.get_status().leader), NORMAL_BATCH + producer.encode()
        return call_method(self.simulation, "submit_batch", producer, 1, payload, 8, node=leader)

    def commit_batch(self, producer: str) -> int:
        step = self.submit_batch(producer)
        wait_until(self.simulation, lambda: (status := self.get_status()) and status.head == step)
        return step

    def get_leader(self) -> Node:
        wait_until(self.simulation, self.get_status)
        return self.cluster.get_node(self.get_status().leader)

    def run_elections(self, election_count: int) -> None:
        for _ in range(election_count):
            leader = self.get_leader().process.machine.node
            leader.election.release_term()
            leader.send_heartbeats()
        self.get_leader()
        self.simulation.scheduler.run_for(2)

    def fork_history(self, image: str) -> Node:
        """Start a second history from `image`, then all other nodes. Return the first one's coordinator."""
        *second_hosts, first_host = self.cluster.coordinators
        second_holders, first_holders = map(list, zip(*self.holders, strict=True))
        self.boot_nodes(second_hosts + second_holders + self.spares, image, True)
        self.override_start()
        self.commit_batch("second")
        self.simulation.scheduler.run_for(3)
        self.boot_nodes([first_host, *first_holders], "current")
        self.simulation.scheduler.run_for(10)
        return first_host

    def assert_one_history(self, expected_step: int) -> None:
        def is_whole() -> bool:
            status = self.get_status()
            return bool(status) and sum(w.is_live for w in status.workers) == len(self.cluster.workers)

        wait_until(self.simulation, is_whole)
        assert self.commit_batch("last") == expected_step
        nodes = [machine.node for machine in self.list_machines()]
        wait_until(self.simulation, lambda: all(node.log.last_step == expected_step for node in nodes))
        assert [node.find_history_problem() for node in nodes] == [None] * len(self.cluster.coordinators)
        assert len({node.log.records[expected_step].compute_hash() for node in nodes}) == 1
