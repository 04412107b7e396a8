"""Injects a scenario's events into a local cluster, and records them.

One thread selects each event's targets on time and in order. Every action then runs in its own thread, so
a request to an unreachable leader delays no other event.
"""

import contextlib
import random
import signal
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, Literal

from msgspec import Struct

from livestage.client import UnavailableError
from livestage.protocol.errors import LivestageError
from livestage.protocol.status import ClusterStatus
from livestage.testbed.checking.disk_inspection import inspect_worker_disk
from livestage.testbed.checking.history import Export, Fault
from livestage.testbed.checking.recorder import Recorder
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.processes import NodeProcess
from livestage.testbed.scenarios.schema import Scenario, ScenarioEvent
from livestage.testbed.scenarios.selectors import MIGRATION_SELECTORS, describe_role, select_targets

MIGRATION_WAIT_S = 10.0
_POLL_INTERVAL_S = 0.05
_THROTTLE_PERIOD_S = 0.05
_JOIN_TIMEOUT_S = 10.0
_PARAMETER_FIELDS = ("label", "notice_s", "duration_s", "disk", "cpu_share", "direction", "link_mbps")


class InjectedEvent(Struct, kw_only=True):
    """A line of `events.jsonl`. Besides the scenario's actions: `release`, `deadline_kill` and `heal`."""

    at_s: float
    event_index: int
    action: str
    nodes: list[str]
    roles: dict[str, str]
    parameters: dict[str, Any]


class Drain(Struct, kw_only=True):
    node: str
    event_index: int
    start_s: float
    notice_s: float
    is_accepted: bool = False
    risk: str | None = None
    is_released: bool = False
    end_s: float | None = None
    """The release, or else the end of the process."""


class Injector:
    def __init__(
        self,
        scenario: Scenario,
        cluster: LocalCluster,
        recorder: Recorder,
        output_directory: Path,
        on_event: Callable[[InjectedEvent], None],
    ) -> None:
        self.events: list[InjectedEvent] = []
        self.drains: list[Drain] = []
        self.errors: list[str] = []
        self._scenario = scenario
        self._definitions = list(scenario.events)
        self._cluster = cluster
        self._recorder = recorder
        self._history = recorder.history
        self._output_directory = output_directory
        self._on_event = on_event
        self._client = cluster.create_client(timeout_s=None)
        self._lock = threading.RLock()
        self._is_stopped = threading.Event()
        self._threads: list[threading.Thread] = []
        self._labels: dict[str, set[str]] = defaultdict(set)
        self._leavers: dict[str, NodeProcess] = {}
        self._pause_counts: Counter[NodeProcess] = Counter()
        self._link_overrides: dict[str, list[float]] = {}
        """For each host, its own rate and then those of its active `set_link` events."""
        self._inspector = ThreadPoolExecutor(1, "disk-inspector")
        self._inspections: dict[str, Future[None]] = {}

    def start(self) -> None:
        self._start_thread(0.0, self._dispatch_events)
        self._start_thread(0.0, self._watch_drains)

    def stop(self, export_timeout_s: float = 0.0) -> None:
        """Cancel future events and deadlines, and end the timed faults."""
        self._is_stopped.set()
        deadline = time.monotonic() + export_timeout_s
        while any(item.ended_s is None for item in self._history.exports) and time.monotonic() < deadline:
            time.sleep(_POLL_INTERVAL_S)
        self._client.close()
        deadline = time.monotonic() + _JOIN_TIMEOUT_S
        for thread in self._threads:
            thread.join(max(0.0, deadline - time.monotonic()))
        self._inspector.shutdown(cancel_futures=export_timeout_s == 0)

    def inject_event(self, event: ScenarioEvent, names: Sequence[str]) -> None:
        """Apply an event that is not in the scenario to `names`, now. Return when its `duration_s` ends."""
        with self._lock:
            index = len(self._definitions)
            self._definitions.append(event)
        self._apply_event(index, list(names))

    def list_unexercised_events(self) -> list[dict[str, Any]]:
        exercised = {event.event_index for event in self.events}
        return [
            {"event_index": index, "at_s": event.at_s, "action": event.action, "select": event.select}
            for index, event in enumerate(self._scenario.events)
            if index not in exercised
        ]

    def _start_thread(self, start_s: float, function: Callable[[], None]) -> None:
        def run() -> None:
            try:
                if self._sleep_until(start_s):
                    function()
            except Exception as error:
                if not (isinstance(error, UnavailableError) and self._is_stopped.is_set()):
                    self.errors.append(f"an event failed at {self._recorder.get_time():.1f} s: {error!r}")

        thread = threading.Thread(target=run, daemon=True)
        thread.start()
        with self._lock:
            self._threads = [*filter(threading.Thread.is_alive, self._threads), thread]

    def _sleep_until(self, time_s: float) -> bool:
        return not self._is_stopped.wait(max(0.0, time_s - self._recorder.get_time()))

    def _get_status(self) -> ClusterStatus:
        """Return the last polled status. A request of its own would block while there is no leader."""
        assert self._recorder.status is not None
        return self._recorder.status

    def _record_event(self, index: int, action: str, names: Sequence[str]) -> float:
        source, status = self._definitions[index], self._get_status()
        fields = _PARAMETER_FIELDS if action == source.action else ()
        event = InjectedEvent(
            at_s=self._recorder.get_time(),
            event_index=index,
            action=action,
            nodes=list(names),
            roles={name: describe_role(name, status) for name in names},
            parameters={field: value for field in fields if (value := getattr(source, field)) is not None},
        )
        self.events.append(event)
        self._on_event(event)
        return event.at_s

    # Selection.

    def _dispatch_events(self) -> None:
        for index, event in self._scenario.sort_events():
            if not self._sleep_until(event.at_s):
                return
            generator = random.Random(f"{self._scenario.seed}/events/{index}")
            if event.action == "export":
                start_s = event.at_s + generator.uniform(0, event.spread_s or 0)
                self._start_thread(start_s, partial(self._export_snapshot, index))
            elif not self._schedule_event(index, generator) and set(event.selectors) & {*MIGRATION_SELECTORS}:
                self._start_thread(0.0, partial(self._wait_for_migration, index, generator))

    def _wait_for_migration(self, index: int, generator: random.Random) -> None:
        deadline_s = self._definitions[index].at_s + MIGRATION_WAIT_S
        while self._recorder.get_time() < deadline_s and not self._is_stopped.wait(_POLL_INTERVAL_S):
            if self._schedule_event(index, generator):
                return

    def _schedule_event(self, index: int, generator: random.Random) -> bool:
        event = self._definitions[index]
        with self._lock:
            running = set(filter(self._cluster.is_running, self._cluster.node_names))
            under_notice = {name for name, process in self._leavers.items() if process.is_running}
            names = select_targets(event, self._get_status(), running, under_notice, self._labels, generator)
            if event.action == "leave":
                self._leavers |= {name: self._cluster.get_process(name) for name in names}
            if event.label is not None:
                self._labels[event.label].update(names)
        now_s = self._recorder.get_time()
        if event.spread_s:
            for name in names:
                self._start_thread(
                    now_s + generator.uniform(0, event.spread_s), partial(self._apply_event, index, [name])
                )
        elif event.action == "kill":
            self._apply_event(index, names)  # Here, so that the next event's selection sees the result.
        elif names:
            self._start_thread(now_s, partial(self._apply_event, index, names))
        return bool(names)

    def _apply_event(self, index: int, names: list[str]) -> None:
        event = self._definitions[index]
        names = [name for name in names if self._cluster.is_running(name) != (event.action == "start")]
        if not names:
            return
        if event.action == "kill":
            self._crash_nodes(index, "kill", names)
        elif event.action == "start":
            self._start_nodes(index, names)
        elif event.action == "leave":
            self._begin_drains(index, names)
        else:
            self._run_timed_fault(index, names)

    # Crashes and starts.

    def _crash_nodes(self, index: int, action: str, names: list[str]) -> None:
        with self._lock:
            start_s = self._recorder.get_time()
            for name in names:
                self._cluster.send_signal(name, signal.SIGKILL)
            self._record_event(index, action, names)
            self._history.faults += [Fault(node=name, kind="crash", start_s=start_s) for name in names]
            for name in set(names) & set(self._cluster.worker_names):
                process = self._cluster.get_process(name)
                self._inspections[name] = self._inspector.submit(self._inspect_disk, process, start_s)

    def _inspect_disk(self, process: NodeProcess, time_s: float) -> None:
        process.exited.wait()
        directory = self._cluster.get_data_directory(process.name)
        self._history.crash_disks.append(inspect_worker_disk(process.name, directory, time_s))

    def _start_nodes(self, index: int, names: list[str]) -> None:
        disk = self._definitions[index].disk or "keep"
        self._record_event(index, "start", names)
        for name in names:
            if name in self._inspections:
                self._inspections[name].result()
            if self._is_stopped.is_set() or self._cluster.is_running(name):
                continue
            self._cluster.start_node(name, disk)
            for fault in self._history.faults:
                if fault.node == name and fault.kind == "crash" and fault.end_s is None:
                    fault.end_s, fault.disk = self._recorder.get_time(), disk

    # Drains.

    def _begin_drains(self, index: int, names: list[str]) -> None:
        notice_s = self._definitions[index].notice_s or 0.0
        start_s = self._record_event(index, "leave", names)
        drains = {
            name: Drain(node=name, event_index=index, start_s=start_s, notice_s=notice_s) for name in names
        }
        self.drains += drains.values()
        processes = [self._cluster.get_process(name) for name in names]
        self._start_thread(start_s + notice_s, partial(self._enforce_deadline, index, drains, processes))
        for name in set(names) & set(self._cluster.coordinator_names):
            self._release_node(drains[name])
        if workers := [name for name in names if name not in self._cluster.coordinator_names]:
            for status in self._client.drain_workers(workers, notice_s):
                drain = drains[status.worker]
                drain.risk = status.risk
                if status.is_released:
                    self._release_node(drain)
                drain.is_accepted = True

    def _watch_drains(self) -> None:
        while not self._is_stopped.wait(2 * _POLL_INTERVAL_S):
            pending = {
                drain.node: drain for drain in self.drains if drain.is_accepted and drain.end_s is None
            }
            for status in self._client.get_drain_statuses(list(pending)) if pending else ():
                drain = pending[status.worker]
                if not self._cluster.is_running(drain.node):
                    drain.end_s = drain.end_s or self._recorder.get_time()
                elif status.is_released:
                    self._release_node(drain)

    def _release_node(self, drain: Drain) -> None:
        with self._lock:
            if drain.end_s is None:
                drain.is_released = True
                drain.end_s = self._record_event(drain.event_index, "release", [drain.node])
                self._cluster.terminate_node(drain.node)

    def _enforce_deadline(self, index: int, drains: dict[str, Drain], processes: list[NodeProcess]) -> None:
        with self._lock:
            names = [process.name for process in processes if process.is_running]
            for name in names:
                if drains[name].is_released:
                    self._cluster.send_signal(name, signal.SIGKILL)
            if unreleased := [name for name in names if not drains[name].is_released]:
                self._crash_nodes(index, "deadline_kill", unreleased)
            for drain in drains.values():
                drain.end_s = drain.end_s or self._recorder.get_time()

    # Faults with a duration.

    def _run_timed_fault(self, index: int, names: list[str]) -> None:
        event = self._definitions[index]
        kind: Literal["slow", "unreachable"]
        kind = "slow" if event.action in ("throttle_cpu", "set_link") else "unreachable"
        with contextlib.ExitStack() as stack:
            self._apply_fault(event, names, stack)
            start_s = self._record_event(index, event.action, names)
            faults = [Fault(node=name, kind=kind, start_s=start_s) for name in names]
            self._history.faults += faults
            end_s = start_s + (event.duration_s or 0.0)
            if event.cpu_share is not None:
                self._throttle_nodes(names, event.cpu_share, end_s)
            self._sleep_until(end_s)
            for fault in faults:
                fault.end_s = self._recorder.get_time()
        self._record_event(index, "heal", names)

    def _apply_fault(self, event: ScenarioEvent, names: list[str], stack: contextlib.ExitStack) -> None:
        if event.action == "pause":
            stack.enter_context(self._pause_nodes(names))
        elif event.action == "drop_packets":
            stack.callback(self._cluster.network.drop_packets(names, event.direction or "both"))
        elif event.action == "partition":
            stack.callback(self._cluster.network.partition(names))
        elif event.link_mbps is not None:
            stack.enter_context(self._override_links(names, event.link_mbps / self._scenario.fleet.scale))

    @contextlib.contextmanager
    def _pause_nodes(self, names: list[str]) -> Iterator[None]:
        """Pauses of one process can overlap, and the last to end resumes it."""
        processes = [process for name in names for process in self._cluster.get_host_processes(name)]
        with self._lock:
            self._pause_counts.update(processes)
            for process in processes:
                process.send_signal(signal.SIGSTOP)
        try:
            yield
        finally:
            with self._lock:
                self._pause_counts.subtract(processes)
                for process in processes:
                    if self._pause_counts[process] == 0:
                        process.send_signal(signal.SIGCONT)

    def _throttle_nodes(self, names: list[str], cpu_share: float, end_s: float) -> None:
        while self._recorder.get_time() < end_s and not self._is_stopped.wait(cpu_share * _THROTTLE_PERIOD_S):
            with self._pause_nodes(names):
                time.sleep((1 - cpu_share) * _THROTTLE_PERIOD_S)

    @contextlib.contextmanager
    def _override_links(self, names: list[str], link_mbps: float) -> Iterator[None]:
        network, overrides = self._cluster.network, self._link_overrides
        for name in names:
            overrides.setdefault(name, [network.get_link_mbps(name)]).append(link_mbps)
        network.set_links({name: overrides[name][-1] for name in names})
        try:
            yield
        finally:
            for name in names:
                del overrides[name][overrides[name].index(link_mbps, 1)]
            network.set_links({name: overrides[name][-1] for name in names})

    def _export_snapshot(self, index: int) -> None:
        requested_s = self._record_event(index, "export", [])
        export = Export(path=f"exports/event-{index}.safetensors", requested_s=requested_s)
        self._history.exports.append(export)
        try:
            export.step = self._client.export_snapshot(self._output_directory / export.path)
        except LivestageError as error:
            export.error = str(error)
        finally:
            export.ended_s = self._recorder.get_time()
