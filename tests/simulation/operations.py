"""What operators and producers do during a run: drains, commands, retries and unusual batches."""

from collections.abc import Callable

import msgspec

from livestage.protocol.records import ControlKind
from livestage.storage.files import write_file_atomically
from livestage.storage.log import BASE_SNAPSHOT_FILE, LOG_DIRECTORY
from tests.simulation.commands import FAULT_PROBABILITY
from tests.simulation.executor import NON_FINITE_BATCH, RAISING_BATCH
from tests.simulation.node import Node
from tests.simulation.simulation import Simulation


class Operations:
    """Each `perform_*` method is one kind of operation."""

    def __init__(self, simulation: Simulation) -> None:
        self._simulation = simulation
        self._cluster = simulation.cluster
        self._random = simulation.cluster.create_generator("operations")

    def list_operations(self) -> list[Callable[[], None]]:
        """Return the operations, whose requests are delayed, duplicated and lost until the faults heal."""
        self._simulation.operator.set_fault_probability(FAULT_PROBABILITY)
        return [getattr(self, name) for name in dir(self) if name.startswith("perform_")]

    def drain_worker(self, node: Node, timeout_s: float, is_signal: bool) -> None:
        """Drain by SIGTERM or through the API."""
        self._cluster.scheduler.log_event(node.name, "simulator.drain", timeout_s=timeout_s, signal=is_signal)
        if not is_signal:
            self._simulation.operator.drain_workers([node.name], timeout_s)
        elif node.process is not None:
            node.process.run(node.process.machine.start_drain, (timeout_s,))

    def uncordon_workers(self, nodes: list[Node]) -> None:
        names = [node.name for node in nodes if node.name in self._cluster.history.members]
        self._simulation.operator.uncordon_workers(names)

    def perform_drain(self) -> None:
        workers = self._cluster.workers
        for node in self._random.sample(workers, self._random.randint(1, max(1, len(workers) // 6))):
            self.drain_worker(node, self._random.choice((0, 1, 5, 20)), self._random.random() < 0.6)

    def perform_export(self) -> None:
        client = self._simulation.start_export()
        if self._random.random() < 0.3:  # A killed client leaves its pins behind.
            self._cluster.scheduler.call_later(self._random.expovariate(3), client.node.kill)

    def perform_resignation(self) -> None:
        """Restart the leader as SIGTERM does."""
        if (node := self._cluster.get_leader()) is not None:
            process = node.process

            def restart_node() -> None:
                self._cluster.kill_node(node)
                self._cluster.scheduler.call_later(self._random.uniform(0, 2), self._cluster.start_node, node)

            process.log_event("simulator.resignation")
            process.machine.resign(restart_node)

    def perform_log_trim(self) -> None:
        self.trim_log(self._cluster.history.head)

    def trim_log(self, step: int) -> None:
        """Give each running coordinator a base snapshot of `step`, and have it trim its log."""
        cluster = self._cluster

        def handle_response(refusal: str | None) -> None:
            if refusal is not None:
                cluster.scheduler.log_event("operator", "simulator.log_trim_refused", refusal=refusal)
            elif step >= cluster.trimmed_step:
                cluster.scheduler.call_later(0, self._trim_logs, step)

        if not cluster.history.has_rollbacks:
            self._trim_logs(step)
        elif (node := cluster.get_leader()) and step <= (
            leader := node.process.machine.node.leader
        ).state.head:
            leader.controls.request_trim(step, handle_response)

    def _trim_logs(self, step: int) -> None:
        self._cluster.trimmed_step = step
        header = msgspec.json.encode({"__metadata__": {"step": str(step)}})
        parts = [len(header).to_bytes(8, "little"), header]
        for node in self._cluster.coordinators:
            is_usable = node.process and node.process.is_running and node.process.machine.node
            disk = node.disk
            if is_usable and not (disk.is_full or disk.before_operation or disk.has_transient_error):
                write_file_atomically(node.disk, f"{LOG_DIRECTORY}/{BASE_SNAPSHOT_FILE}", parts)
                node.process.log_event("simulator.log_trim", step=step)
                node.process.machine.trim_log(lambda result: None)

    def perform_uncordon(self) -> None:
        self.uncordon_workers([self._random.choice(self._cluster.workers)])

    def perform_pause_or_resume(self) -> None:
        self._simulation.apply_control(
            ControlKind.RESUME if self._simulation.is_paused else ControlKind.PAUSE
        )

    def perform_learning_rate_change(self) -> None:
        self._simulation.apply_control(ControlKind.SCALE_LEARNING_RATE, self._random.random())

    def perform_raising_batch(self) -> None:
        self._simulation.producers[0].next_kind = RAISING_BATCH

    def perform_non_finite_batch(self) -> None:
        self._simulation.producers[0].next_kind = NON_FINITE_BATCH

    def perform_resubmission(self) -> None:
        producer = self._random.choice(self._simulation.producers)
        producer.api.loss_probability = 0.2
        producer.resubmit_batch()
