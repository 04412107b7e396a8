"""Production coordinators and workers on simulated servers."""

import contextlib
import dataclasses
import random
from collections.abc import Callable
from functools import partial

import msgspec

from livestage.coordinator.errors import NotLeaderError, UnavailableError
from livestage.coordinator.machine import Coordinator
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.job import COMPUTE_VERSION, JobConfig, JobManifest, StageManifest
from livestage.protocol.nodes import (
    CoordinatorConfig,
    CoordinatorEndpoint,
    StoreConfig,
    TlsConfig,
    WorkerConfig,
)
from livestage.protocol.records import CommitRecord
from livestage.protocol.revisions import apply_revision
from livestage.protocol.state import StateImage
from livestage.protocol.status import ClusterStatus
from livestage.storage.snapshot_check import SnapshotSummary
from livestage.worker.driver import Worker
from tests.simulation.disk import VirtualDisk
from tests.simulation.executor import HashExecutor, ReferenceExecution
from tests.simulation.history import History
from tests.simulation.network import Network
from tests.simulation.node import Node, Process
from tests.simulation.scheduler import Scheduler
from tests.simulation.settings import Settings
from tests.simulation.store import StoreClient, VirtualStore
from tests.simulation.supervision import SimulatedExecutor, SimulatedInstallations

COORDINATOR_BYTES_PER_S = 1e9
EXIT_POLL_S = 1.0


class Cluster:
    def __init__(self, seed: int, settings: Settings, trace: Callable[[str], None] | None = None) -> None:
        self.seed = seed
        self.settings = settings
        self.scheduler = Scheduler(trace)
        self.network = Network(self.scheduler, self.create_generator("network"))
        self.store = VirtualStore(self.scheduler, self.create_generator("store"))
        self.reference = ReferenceExecution(settings.shape)
        self.manifest = _build_manifest(settings, self.reference)
        self.current_manifest = self.manifest
        """That of the last split. `settings` also has its stage count."""
        self.split_step = 0
        self._shapes = {0: settings.shape}
        """By the step of a split."""
        self.history = History(self.store, self.scheduler)
        self.coordinators = [
            self.add_node(f"c{index}", COORDINATOR_BYTES_PER_S) for index in range(settings.coordinator_count)
        ]
        self.workers: list[Node] = []
        self.remote_workers: tuple[str, ...] = ()
        self.uncertified_names: set[str] = set()
        self.executors: dict[str, HashExecutor] = {}
        """Each worker's newest executor."""
        self.on_capture: Callable[[Node, StateImage], None] = lambda node, image: None
        self.disk_fault_times: dict[str, float] = {}
        """When a fault last replaced or damaged each node's disk."""
        self.trimmed_step = 0
        """The step of the newest base snapshot. Earlier steps may be absent from the logs."""
        self.endpoints = tuple(
            CoordinatorEndpoint(name=node.name, address=f"{host}:{port}", api_address=f"{host}:{port + 1}")
            for index, node in enumerate(self.coordinators)
            for host, port in [("localhost", 1 + 2 * index) if settings.is_single_machine else (node.name, 1)]
        )
        self.added_endpoints: dict[str, CoordinatorEndpoint] = {}
        """Of the coordinators that were added or moved. All other nodes keep their first configuration."""
        for _ in range(settings.server_count):
            self.add_worker()

    def create_generator(self, purpose: str) -> random.Random:
        return random.Random(f"{self.seed} {purpose}")

    def add_node(self, name: str, bytes_per_s: float | None = None) -> Node:
        generator = self.create_generator(name)
        bytes_per_s = bytes_per_s or generator.choice(self.settings.link_bytes_per_s)
        latency_s = self.settings.max_latency_s * generator.uniform(0.1, 0.5)
        return Node(name, self.scheduler, self.network, generator, bytes_per_s, latency_s)

    def add_worker(self) -> Node:
        self.workers.append(self.add_node(f"w{len(self.workers)}"))
        return self.workers[-1]

    def record_split(self, record: CommitRecord) -> None:
        self.current_manifest = apply_revision(self.manifest, record.spec.full_plan.revision)
        self.split_step = record.step
        shape = self._shapes[0].with_stage_count(self.current_manifest.config.stage_count)
        self._shapes[record.step], self.settings = shape, dataclasses.replace(self.settings, shape=shape)

    def get_voters(self) -> list[Node]:
        """`coordinators` also has the hosts that are not yet added, or were removed."""
        stored = self.history.coordinator_set or CoordinatorSet.from_config(self.endpoints)
        return [self.get_node(name) for name in stored.voters]

    def get_address(self, name: str) -> str:
        """A worker that is added later has its own host."""
        index, settings = int(name[1:]), self.settings
        offset = index % settings.host_worker_count if index < settings.server_count else 0
        return f"w{index - offset}:{1 + offset}"

    def get_zone(self, worker: Node) -> str:
        return f"zone{int(worker.name[1:]) % self.settings.zone_count}"

    def get_node(self, name: str) -> Node:
        return self.network.nodes[name]

    def start_stopped_nodes(self) -> None:
        for node in self.coordinators + self.workers:
            self.start_node(node)

    def start_node(self, node: Node) -> None:
        """Start the node's process, unless it has one, or must first join."""
        if node.process is not None or node.name in self.uncertified_names:
            return
        self.scheduler.log_event(node.name, "simulator.start")
        process = node.create_process()
        common = {
            "tls": TlsConfig(authority="", certificate="", key=""),
            "coordinators": self.endpoints,
            "name": node.name,
            "manifest": "",
            "data_directory": "",
        }
        if node in self.coordinators:
            if is_added := node.name in self.added_endpoints:
                common["coordinators"] = (self.added_endpoints[node.name],)
            config = CoordinatorConfig(
                **common,
                is_added=is_added,
                store=StoreConfig(kind="etcd"),
                max_pending_batches=self.settings.max_pending_batches,
                workers=tuple(worker.name for worker in self.workers[: self.settings.server_count]),
                remote_workers=self.remote_workers,
            )
            store = StoreClient(self.store, process)
            process.machine = Coordinator(
                process, node.disk, store, self.manifest, config, partial(self._verify_snapshot, node.disk)
            )
            process.check_invariants = partial(_check_coordinator_invariants, process.machine)
        else:
            config = WorkerConfig(**common, address=self.get_address(node.name), zone=self.get_zone(node))
            process.machine = Worker(
                process,
                node.disk,
                self.manifest,
                config,
                lambda stage: self._create_executor(process, stage),
                SimulatedInstallations(),
            )
            process.check_invariants = process.machine.machine.check_invariants
            self.history.start_times[process.machine.incarnation] = self.scheduler.now
            process.call_later(EXIT_POLL_S, self._poll_exit, process)
        try:
            process.machine.start()
        except OSError as error:  # The process exits, and its supervisor starts it again.
            self.scheduler.log_event(node.name, "simulator.start_failed", error=error)
            node.kill()
            self.scheduler.call_later(EXIT_POLL_S, self.start_node, node)

    def kill_node(self, node: Node, is_power_loss: bool = False) -> None:
        self.scheduler.log_event(node.name, "simulator.power_loss" if is_power_loss else "simulator.kill")
        node.kill(is_power_loss)

    def replace_disk(self, node: Node, disk: VirtualDisk | None = None) -> None:
        """Kill the node and give it `disk`, or an empty one."""
        self.scheduler.log_event(node.name, "simulator.old_disk" if disk else "simulator.empty_disk")
        node.kill()
        node.disk = disk or VirtualDisk()
        self.disk_fault_times[node.name] = self.scheduler.now

    def get_leader(self) -> Node | None:
        """Return the owner of the stored term, if its process runs and leads."""
        node = self.network.nodes.get(self.history.leader)
        if node and node.process and node.process.is_running and node.process.machine.is_leader:
            return node
        return None

    def get_status(self) -> ClusterStatus | None:
        leader = self.get_leader()
        with contextlib.suppress(NotLeaderError, UnavailableError):
            return leader and leader.process.machine.get_status()
        return None

    def get_holders(self, stage: int) -> list[Node]:
        """Return the holders in the stored membership, running or not."""
        return [self.get_node(name) for name in self.history.get_holders(stage)]

    def _create_executor(self, process: Process, stage: int) -> HashExecutor:
        def add_time(duration_s: float) -> None:
            process.compute_s += duration_s * process.node.compute_slowdown
            if process.node.has_faulty_processor:
                executor.output_fault = process.random.randbytes(8)

        shape = self._shapes[process.machine.machine.view.split_step]
        executor = self.executors[process.node.name] = SimulatedExecutor(shape, stage, process, add_time)
        executor.on_capture = lambda image: self.on_capture(process.node, image)
        return executor

    def _verify_snapshot(self, disk: VirtualDisk, path: str) -> SnapshotSummary:
        """A simulated snapshot has a header with its step and, optionally, the digest of the other bytes."""
        data = disk.read(path)
        header_end = 8 + int.from_bytes(data[:8], "little")
        try:
            metadata = msgspec.json.decode(data[8:header_end])["__metadata__"]
            step = int(metadata["step"])
            summary = SnapshotSummary(step, list(self.reference.state_digests[step]))
        except (msgspec.DecodeError, LookupError, ValueError) as error:
            raise CorruptDataError(f"{path} has a malformed header: {error}") from error
        if metadata.get("digest") not in (None, compute_digest(data[header_end:]).hex()):
            raise CorruptDataError(f"{path} does not match its digest")
        return summary

    def _poll_exit(self, process: Process) -> None:
        if process.machine.should_exit:
            self.scheduler.log_event(process.node.name, "simulator.exit")
            process.node.kill()
        else:
            process.call_later(EXIT_POLL_S, self._poll_exit, process)


def _check_coordinator_invariants(coordinator: Coordinator) -> None:
    if coordinator.node is not None:
        coordinator.node.check_invariants()


def _build_manifest(settings: Settings, reference: ReferenceExecution) -> JobManifest:
    shape = settings.shape
    config = JobConfig(
        name="simulation",
        model="simulation:HashModel",
        compute_version=COMPUTE_VERSION,
        stage_count=shape.stage_count,
        microbatch_count=settings.microbatch_count,
        data_parallel_size=settings.data_parallel_size,
        computations_per_shard=settings.computations_per_shard,
        update_delay=settings.update_delay,
        holders_per_stage=settings.holders_per_stage,
        max_lag_steps=settings.max_lag_steps,
    )
    activation_bytes = shape.activation_bytes * settings.microbatch_count
    return JobManifest(
        job_id="simulation",
        config=config,
        numerics_profile="hash",
        fingerprint={},
        batch_schema={},
        stages=tuple(
            StageManifest(digest, shape.state_bytes, activation_bytes)
            for digest in reference.state_digests[0]
        ),
    )
