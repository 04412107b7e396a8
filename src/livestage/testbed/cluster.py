"""Real coordinator, worker and etcd processes on one host.

    with LocalCluster(tmp_path, job, worker_count=6) as cluster:
        step = cluster.client.submit_batch(batch, "test", 1)
        cluster.wait_for_step(step)
        cluster.kill_node(cluster.get_holders(0)[0])

With `link_mbps`, each node has its own network namespace, and the caller must be isolated: see
`namespaces.run_isolated`. Otherwise all nodes share one loopback address that is private to the cluster.
"""

import contextlib
import random
import signal
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any, Literal, Self, TypeVar

import msgspec
import yaml  # type: ignore[import-untyped]
from msgspec.structs import replace

from livestage.client import Client, UnavailableError
from livestage.coordinator.schema import StoredState
from livestage.protocol.config_files import load_config, load_manifest, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, JobManifest
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.revisions import apply_revision, get_revision_number
from livestage.protocol.status import ClusterStatus
from livestage.provisioning import fleet as fleet_files
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_JOIN_CONFIG_NAME, ETCD_NEW_CONFIG_NAME
from livestage.provisioning.fleet import FleetConfig, FleetCoordinator, FleetWorker, WorkerSettings
from livestage.storage.files import LocalFileSystem, lock_directory
from livestage.storage.revision_file import read_revision
from livestage.storage.store_copy_file import CopyContents, read_store_copy
from livestage.testbed import disks, linux
from livestage.testbed.etcd import find_etcd
from livestage.testbed.fork_server import ProcessKind, SpawnRequest
from livestage.testbed.network import ShapedNetwork
from livestage.testbed.processes import ClusterError, NodeProcess, ProcessLauncher

T = TypeVar("T")
StoreKind = Literal["etcd", "sqlite"]

COORDINATOR_LINK_MBPS = 10_000.0
DEFAULT_TIMEOUT_S = 60.0
_POLL_INTERVAL_S = 0.05
_STATUS_POLL_INTERVAL_S = 0.2
_STATUS_TIMEOUT_S = 2.0
_FIRST_COORDINATOR_PORT = 17000
_FIRST_WORKER_PORT = 17100
"""Below the ephemeral range, so that no outgoing connection takes the port of a stopped node."""


def get_worker_name(index: int) -> str:
    return f"server-{index}"


class LocalCluster:
    """A context manager. Leaving it kills every process, and raises if a node exited without being told to.

    Servers are `server-0`, `server-1`, ... and server i is in zone i % `zone_count`. Coordinators are
    `coordinator-0`, ... With etcd, each has a member on its host, which node methods affect too. A
    `directory` that has a cluster is restarted with its data.
    """

    client: Client
    manifest: JobManifest

    def __init__(
        self,
        directory: Path,
        job: JobConfig | JobManifest,
        worker_count: int,
        *,
        coordinator_count: int | None = None,
        zone_count: int | None = None,
        store: StoreKind = "sqlite",
        link_mbps: float | Sequence[float] | None = None,
        is_loopback: bool = False,
        worker_settings: WorkerSettings | None = None,
        log_directory: Path | None = None,
        stopped_nodes: Sequence[str] = (),
    ) -> None:
        """By default there are three coordinators with etcd and one with SQLite, and a zone per server.

        `link_mbps` is one rate, or one per server. With `is_loopback`, the workers' own bandwidth cap applies
        it, and there are no namespaces. `stopped_nodes` are configured but not started.
        """
        if store == "etcd":
            find_etcd()
        self.directory = directory.absolute()
        self.log_directory = (log_directory or directory / "logs").absolute()
        self.client_config_path = self.directory / "operator" / "client.toml"
        self.store = store
        self.worker_names = [get_worker_name(index) for index in range(worker_count)]
        coordinator_count = coordinator_count or (3 if store == "etcd" else 1)
        self.coordinator_names = [f"coordinator-{index}" for index in range(coordinator_count)]
        self.node_names = self.coordinator_names + self.worker_names
        self.zone_count = zone_count or worker_count
        self._job = job
        self._link_mbps = [link_mbps] * worker_count if isinstance(link_mbps, int | float) else link_mbps
        self._is_loopback = is_loopback or link_mbps is None
        worker_settings = worker_settings or WorkerSettings()
        # Idle executors would starve behind this host's other nodes, and leave their node's process group.
        self._worker_settings = replace(
            worker_settings,
            host_worker_count=max(1, worker_count),
            priority=worker_settings.priority or "normal",
        )
        self._stopped_nodes = set(stopped_nodes)
        self.revoked_names: set[str] = set()
        """As of the cluster's start."""
        self._new_etcd_members: set[str] = set()
        self._network: ShapedNetwork | None = None
        self._processes: dict[str, list[NodeProcess]] = {}
        """Every process started under each name, the newest last."""
        self._random = random.Random(0)
        self._cleanup = contextlib.ExitStack()

    def __enter__(self) -> Self:
        try:
            self._start_cluster()
        except BaseException:
            self._cleanup.close()
            raise
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        self._cleanup.close()
        if error_type is None:
            self.check_processes()

    def _start_cluster(self) -> None:
        linux.raise_descriptor_limit()
        self.directory.mkdir(parents=True, exist_ok=True)
        self.log_directory.mkdir(parents=True, exist_ok=True)
        self._cleanup.enter_context(lock_directory(self.directory))
        config = self._job if isinstance(self._job, JobConfig) else self._job.config
        self._launcher = ProcessLauncher(config.model, self.log_directory / "fork-server.log")
        self._cleanup.callback(self._launcher.close)
        if self._link_mbps is not None and not self._is_loopback:
            rates = [COORDINATOR_LINK_MBPS] * len(self.coordinator_names) + list(self._link_mbps)
            self._network = ShapedNetwork(dict(zip(self.node_names, rates, strict=True)))
            self._cleanup.callback(self._network.close)
        if (self.directory / fleet_files.FLEET_NAME).exists():
            self._reopen_fleet(config)
        else:
            self._create_fleet()
        self.client = self._cleanup.enter_context(self.create_client())
        for name in self.node_names:
            if name not in self._stopped_nodes:
                self.start_node(name)

    def _create_fleet(self) -> None:
        if isinstance(self._job, JobManifest):
            self.manifest = self._job
        else:
            from livestage.compute.manifest import build_manifest

            self.manifest = build_manifest(self._job)
        # Linux answers on all of 127/8. A random address keeps concurrent clusters' ports apart.
        loopback_host = "127." + ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(3))
        fleet = fleet_files.create_fleet(self.directory, self.manifest, self._describe_fleet(loopback_host))
        if started_names := [name for name in self.worker_names if name not in self._stopped_nodes]:
            fleet_files.write_worker_list(fleet, started_names)  # The others join a running job.
        self._new_etcd_members = set(self.coordinator_names)

    def _reopen_fleet(self, config: JobConfig) -> None:
        self.manifest = load_manifest(self.directory / fleet_files.MANIFEST_NAME)
        previous = load_config(self.directory / fleet_files.FLEET_NAME, FleetConfig)
        disks = (LocalFileSystem(self.get_data_directory(worker.name)) for worker in previous.workers)
        revision = max(map(read_revision, disks), key=get_revision_number, default=None)
        previous_values = msgspec.json.decode(
            msgspec.json.encode(apply_revision(self.manifest, revision).config)
        )
        previous_values |= {"store": previous.store, "coordinator_count": len(previous.coordinators)}
        values = msgspec.json.decode(msgspec.json.encode(config))
        values |= {"store": self.store, "coordinator_count": len(self.coordinator_names)}
        for field, value in values.items():
            if value != (previous_value := previous_values.get(field)):
                raise InvalidInputError(
                    f"{field} = {value!r}: the cluster in {self.directory} has {previous_value!r}; "
                    "use another directory for a new job"
                )
        fleet = replace(
            self._describe_fleet(previous.coordinators[0].host),
            operators=previous.operators,
            producers=previous.producers,
            monitors=previous.monitors,
        )
        fleet_files.update_fleet(self.directory, fleet)
        for name in self.coordinator_names:
            self.revoked_names.update(StoredState.decode(self._read_store_copy(name).values).settings.revoked)
        if self.store == "sqlite":
            fleet_files.write_sqlite_path(self.directory, fleet)
        elif not any(self._read_store_copy(name).values for name in self.coordinator_names):
            # The first start was interrupted. A member that already has data ignores the bootstrap settings.
            self._new_etcd_members = set(self.coordinator_names)

    def _read_store_copy(self, name: str) -> CopyContents:
        return read_store_copy(LocalFileSystem(self.get_data_directory(name)))[0]

    def _describe_fleet(self, loopback_host: str) -> FleetConfig:
        def get_host(name: str) -> str:
            return loopback_host if self._network is None else self._network.get_address(name)

        coordinators = tuple(
            FleetCoordinator(
                name=name,
                host=get_host(name),
                port=(port := _FIRST_COORDINATOR_PORT + 4 * index),
                api_port=port + 1,
                etcd_client_port=port + 2,
                etcd_peer_port=port + 3,
            )
            for index, name in enumerate(self.coordinator_names)
        )
        workers = tuple(
            FleetWorker(
                name=name,
                host=get_host(name),
                port=_FIRST_WORKER_PORT + index,
                zone=str(index % self.zone_count),
                max_bandwidth_mbps=self._link_mbps[index] if self._link_mbps and self._is_loopback else None,
            )
            for index, name in enumerate(self.worker_names)
        )
        return FleetConfig(
            coordinators=coordinators,
            workers=workers,
            worker_defaults=self._worker_settings,
            store=self.store,
        )

    # Files and handles.

    @property
    def network(self) -> ShapedNetwork:
        if self._network is None:
            raise InvalidInputError("a cluster on loopback has no network faults: set link_mbps")
        return self._network

    @property
    def has_network(self) -> bool:
        return self._network is not None

    def create_client(self, timeout_s: float | None = DEFAULT_TIMEOUT_S) -> Client:
        return Client.from_file(self.client_config_path, timeout_s)

    def get_config_path(self, name: str) -> Path:
        return self.directory / "nodes" / name / f"{self._get_kind(name)}.toml"

    def get_data_directory(self, name: str) -> Path:
        return self.directory / "nodes" / name / "data"

    def get_log_path(self, name: str) -> Path:
        """Return the file with the output of all starts of `name`."""
        return self.log_directory / f"{name}.log"

    def configure_worker(self, name: str, /, **fields: Any) -> None:
        """Override fields of `WorkerConfig`, from the worker's next start on."""
        path = self.get_config_path(name)
        save_config(path, msgspec.structs.replace(load_config(path, WorkerConfig), **fields))

    def _get_kind(self, name: str) -> ProcessKind:
        return "coordinator" if name in self.coordinator_names else "worker"

    # Processes.

    def get_process(self, name: str) -> NodeProcess:
        """Return the newest process of a node, or of an etcd member such as `coordinator-0-etcd`."""
        return self._processes[name][-1]

    def get_pid(self, name: str) -> int:
        return self.get_process(name).pid

    def list_pids(self, name: str) -> list[int]:
        """Return the ids of all of a node's processes, such as a worker's template and executor."""
        return linux.list_process_groups().get(self.get_pid(name), [])

    def is_running(self, name: str) -> bool:
        return name in self._processes and self.get_process(name).is_running

    def get_host_processes(self, name: str) -> list[NodeProcess]:
        return [self.get_process(key) for key in (name, f"{name}-etcd") if key in self._processes]

    def start_node(self, name: str, disk: disks.DiskMode = "keep") -> None:
        """Start a stopped node. `stale` restores the image of the last `save_disk_image`."""
        if name not in self.node_names or self.is_running(name):
            raise InvalidInputError(f"name = {name!r}: expected a stopped node of the cluster")
        if name in self._processes:
            self.get_process(name).exited.wait(DEFAULT_TIMEOUT_S)
        data_directory = self.get_data_directory(name)
        if disk == "empty":
            disks.erase_disk(data_directory)
        elif disk == "corrupt":
            disks.corrupt_disk(data_directory, self._random)
        elif disk == "stale":
            if not (image := self.directory / "images" / name).exists():
                raise InvalidInputError(f"disk = 'stale': save_disk_image({name!r}) was never called")
            disks.copy_disk(image, data_directory)
        config_path = self.get_config_path(name)
        if self.store == "etcd" and name in self.coordinator_names and not self.is_running(f"{name}-etcd"):
            self._spawn_process(name, "etcd", self.choose_etcd_config(name))
        self._spawn_process(name, self._get_kind(name), config_path)

    def restart_with_empty_disks(self, kept_names: Sequence[str] = ()) -> None:
        """Kill all nodes, erase the store and every disk but those of `kept_names`, and start them."""
        self.kill_nodes(list(filter(self.is_running, self.node_names)))
        for path in self.directory.glob("metadata.sqlite*"):
            path.unlink()
        for name in self.coordinator_names if self.store == "etcd" else ():
            settings = yaml.safe_load(self.get_config_path(name).with_name(ETCD_CONFIG_NAME).read_text())
            disks.erase_disk(self.get_config_path(name).parent / settings["data-dir"])
        self._new_etcd_members = set(self.coordinator_names)
        for name in self.node_names:
            self.start_node(name, "keep" if name in kept_names else "empty")

    def start_added_coordinator(self, name: str) -> None:
        """Start a coordinator from `init --update`, once `change-coordinators` asks for its etcd member."""
        if name not in self.coordinator_names:
            self.coordinator_names.append(name)
            self.node_names.append(name)
        if self.store == "etcd":
            self._spawn_process(name, "etcd", self.get_config_path(name).with_name(ETCD_JOIN_CONFIG_NAME))
        self.start_node(name)

    def choose_etcd_config(self, name: str) -> Path:
        """Return the file for the next start of a member. Only a new fleet's first start creates its data."""
        is_new = name in self._new_etcd_members
        self._new_etcd_members.discard(name)
        file_name = ETCD_NEW_CONFIG_NAME if is_new else ETCD_CONFIG_NAME
        return self.get_config_path(name).with_name(file_name)

    def _spawn_process(self, host: str, kind: ProcessKind, config_path: Path) -> None:
        name = f"{host}-etcd" if kind == "etcd" else host
        if name in self._processes:
            self.get_process(name).exited.wait(DEFAULT_TIMEOUT_S)
        namespace_path = None if self._network is None else self._network.get_namespace(host).path
        self.get_log_path(name).touch()
        request = SpawnRequest(kind, str(config_path), str(self.get_log_path(name)), namespace_path)
        process = self._launcher.spawn_process(name, request)
        self._processes[name] = [*self._processes.get(name, ()), process]

    def save_disk_image(self, name: str) -> None:
        disks.copy_disk(self.get_data_directory(name), self.directory / "images" / name)

    def send_signal(self, name: str, number: signal.Signals) -> None:
        for process in self.get_host_processes(name):
            process.send_signal(number)

    def kill_nodes(self, names: Sequence[str]) -> None:
        """Send SIGKILL to all `names` at once, and return when they are gone. Their disks stay."""
        for name in names:
            self.send_signal(name, signal.SIGKILL)
        for name in names:
            for process in self.get_host_processes(name):
                process.exited.wait(DEFAULT_TIMEOUT_S)

    def kill_node(self, name: str) -> None:
        self.kill_nodes([name])

    def terminate_node(self, name: str) -> None:
        """Send SIGTERM, which drains a worker. `wait_for_exit` waits for the result."""
        self.send_signal(name, signal.SIGTERM)

    def pause_node(self, name: str) -> None:
        self.send_signal(name, signal.SIGSTOP)

    def resume_node(self, name: str) -> None:
        self.send_signal(name, signal.SIGCONT)

    def wait_for_exit(self, name: str, timeout_s: float = DEFAULT_TIMEOUT_S) -> int:
        """Return the node's exit code, which then counts as expected."""
        process = self.get_process(name)
        if not process.exited.wait(timeout_s) or process.exit_code is None:
            raise TimeoutError(f"{name} did not exit within timeout_s={timeout_s}")
        process.expected_exit_codes.add(process.exit_code)
        return process.exit_code

    def get_failed_processes(self) -> list[NodeProcess]:
        """Return the processes that exited without being told to."""
        return [
            process for starts in list(self._processes.values()) for process in starts if process.has_failed
        ]

    def pop_failed_processes(self) -> list[NodeProcess]:
        """Return the failed processes, whose exits then count as expected."""
        failed = self.get_failed_processes()
        for process in failed:
            process.expected_exit_codes.add(process.exit_code or 0)
        return failed

    def check_processes(self) -> None:
        if failed := self.get_failed_processes():
            raise ClusterError(failed[0].describe_exit())

    def read_usage(self) -> dict[str, linux.ResourceUsage]:
        """Return the totals over all starts of each node and etcd member."""
        totals, process_groups = {}, linux.list_process_groups()
        for name, starts in list(self._processes.items()):
            totals[name] = linux.ResourceUsage()
            for process in starts:
                totals[name] = totals[name].add(process.read_usage(process_groups))
        return totals

    # Waiting. Each method raises `ClusterError` as soon as a node exits unexpectedly.

    def wait_until(
        self,
        condition: Callable[[], T | None],
        timeout_s: float = DEFAULT_TIMEOUT_S,
        description: str = "the condition",
        interval_s: float = _POLL_INTERVAL_S,
    ) -> T:
        """Return the first true result of `condition`. `UnavailableError` counts as false."""
        deadline = time.monotonic() + timeout_s
        while True:
            self.check_processes()
            with contextlib.suppress(UnavailableError):
                if result := condition():
                    return result
            if time.monotonic() >= deadline:
                raise TimeoutError(
                    f"timeout_s={timeout_s} passed while waiting for {description}. "
                    f"Status: {self._describe_status()} Logs: {self.log_directory}"
                )
            time.sleep(interval_s)

    def wait_for_status(
        self,
        predicate: Callable[[ClusterStatus], object] = bool,
        timeout_s: float = DEFAULT_TIMEOUT_S,
        description: str = "the status",
    ) -> ClusterStatus:
        def poll_status() -> ClusterStatus | None:
            status = self.client.get_status(_STATUS_TIMEOUT_S)
            return status if predicate(status) else None

        return self.wait_until(poll_status, timeout_s, description, _STATUS_POLL_INTERVAL_S)

    def wait_for_step(self, step: int, timeout_s: float = DEFAULT_TIMEOUT_S) -> ClusterStatus:
        return self.wait_for_status(lambda status: status.head >= step, timeout_s, f"step {step}")

    def wait_for_holders(self, timeout_s: float = DEFAULT_TIMEOUT_S) -> ClusterStatus:
        """Wait until all running workers are live and every stage has all its holders and no learner."""

        def has_all_holders(status: ClusterStatus) -> bool:
            live_names = {worker.name for worker in status.workers if worker.is_live}
            return live_names == set(filter(self.is_running, self.worker_names)) and all(
                len(stage.holders) >= max(2, status.holders_per_stage) and not stage.learners
                for stage in status.stages
            )

        return self.wait_for_status(has_all_holders, timeout_s, "all holders")

    def get_holders(self, stage: int) -> tuple[str, ...]:
        return self.client.get_status().stages[stage].holders

    def get_leader(self) -> str:
        return self.client.get_status().leader

    def _describe_status(self) -> str:
        try:
            return self.client.get_status(_STATUS_TIMEOUT_S).summary
        except UnavailableError as error:
            return f"{error}."
