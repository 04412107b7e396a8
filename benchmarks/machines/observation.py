"""Detects faults without the product: every machine sends heartbeats and disk reports to an observer.

A gap between heartbeats is a crash if the boot identifier changes. Any other gap can result from the job's
load, so it is a fault only on a node that was paused or partitioned on purpose. All times are the observer's.
"""

import contextlib
import json
import socket
import socketserver
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection
from itertools import pairwise
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from livestage.testbed.checking.history import Fault, History, StoredMembership, WorkerDisk

PORT = 7600
HEARTBEAT_INTERVAL_S = 0.1
MAX_HEARTBEAT_INTERVAL_S = 0.25
MAX_HEARTBEAT_GAP_S = 0.8
TARGET_HEARTBEATS_PER_S = 3000
REPORT_TIMEOUT_S = 600.0
LONG_POLL_S = 5.0
OBSERVATIONS_FILE = "observations.jsonl"

T = TypeVar("T")
Address = tuple[str, int]


def compute_heartbeat_interval(node_count: int) -> float:
    """A large fleet sends fewer each, because datagrams that the observer drops look like a gap."""
    return min(max(HEARTBEAT_INTERVAL_S, node_count / TARGET_HEARTBEATS_PER_S), MAX_HEARTBEAT_INTERVAL_S)


def send_heartbeats(
    observer: Address, node: str, boot_id: str, disk: str, is_up: Callable[[], bool], interval_s: float
) -> None:
    payload = json.dumps({"node": node, "boot_id": boot_id, "disk": disk}).encode()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while is_up():
            with contextlib.suppress(OSError):
                sender.sendto(payload, observer)
            time.sleep(interval_s)


def send_report(observer: Address, report: dict[str, Any]) -> bytes:
    """Return the observer's reply."""
    deadline = time.monotonic() + REPORT_TIMEOUT_S
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError), socket.create_connection(observer, 2 * LONG_POLL_S) as connection:
            connection.sendall(msgspec.json.encode(report))
            connection.shutdown(socket.SHUT_WR)
            return b"".join(iter(lambda: connection.recv(65536), b""))
        time.sleep(0.25)
    raise SystemExit(f"observer = {observer}: no connection within {REPORT_TIMEOUT_S} s")


def wait_for_value(observer: Address, key: str, value_type: type[T]) -> T:
    """Return the value of `Observer.publish_value`, once there is one."""
    while not (reply := send_report(observer, {"kind": "query", "key": key})):
        pass
    return msgspec.json.decode(reply, type=value_type)


def claim_first_boot(observer: Address, node: str, boot_id: str) -> bool:
    """Return whether `node` has never started before, which a machine with an empty disk cannot know."""
    return send_report(observer, {"kind": "boot", "node": node, "boot_id": boot_id}).decode() == boot_id


class Observer:
    """Appends what arrives to the observations file, on daemon threads."""

    def __init__(self, address: Address, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self.reports: list[dict[str, Any]] = []
        self._output = (directory / OBSERVATIONS_FILE).open("w", buffering=1)
        self._output_lock = threading.Lock()
        self._first_boot_ids: dict[str, str] = {}
        self._values: dict[str, bytes] = {}
        self._publications: dict[str, threading.Event] = {}
        """One for each key: waking all waiting queries for each value takes minutes with 1,000 nodes."""
        handle_report = self._handle_report

        class ReportHandler(socketserver.StreamRequestHandler):
            def handle(self) -> None:
                with contextlib.suppress(ValueError, OSError):  # A power loss truncated the report.
                    self.wfile.write(handle_report(json.loads(self.rfile.read())))

        class ReportServer(socketserver.ThreadingTCPServer):
            allow_reuse_address, daemon_threads, request_queue_size = True, True, 1024

        receiver = socket.socket(type=socket.SOCK_DGRAM)
        receiver.bind(address)
        threading.Thread(target=ReportServer(address, ReportHandler).serve_forever, daemon=True).start()
        threading.Thread(target=self._receive_heartbeats, args=(receiver,), daemon=True).start()

    def publish_value(self, key: str, value: object) -> None:
        self._values[key] = msgspec.json.encode(value)
        self._publications.setdefault(key, threading.Event()).set()

    def clear_values(self) -> None:
        for key in self._values:
            del self._publications[key]
        self._values.clear()

    def close_file(self) -> None:
        with self._output_lock:
            self._output.close()

    def _handle_report(self, report: dict[str, Any]) -> bytes:
        if report["kind"] == "boot":
            return self._first_boot_ids.setdefault(report["node"], report["boot_id"]).encode()
        if report["kind"] == "query":
            self._publications.setdefault(report["key"], threading.Event()).wait(LONG_POLL_S)
            return self._values.get(report["key"], b"")
        self._append_observation(report)
        self.reports.append(report)
        return b""

    def _receive_heartbeats(self, receiver: socket.socket) -> None:
        while True:
            with contextlib.suppress(ValueError):
                self._append_observation(json.loads(receiver.recv(1024)))

    def _append_observation(self, item: dict[str, Any]) -> None:
        with self._output_lock:
            self._output.write(json.dumps(item | {"unix_s": time.time()}) + "\n")


def add_observations(
    history: History, directory: Path, time_zero_unix_s: float, isolated_nodes: Collection[str]
) -> None:
    heartbeats, reports = defaultdict(list), []
    for line in (directory / OBSERVATIONS_FILE).read_text().splitlines():
        item = json.loads(line)
        item["time_s"] = item["unix_s"] - time_zero_unix_s
        (reports if "kind" in item else heartbeats[item["node"]]).append(item)
    crash_times_s = {}
    for node, items in heartbeats.items():
        for before, after in pairwise(items):
            start_s, end_s = before["time_s"], after["time_s"]
            if before["boot_id"] != after["boot_id"]:
                crash_times_s[after["boot_id"]] = start_s
                history.faults.append(
                    Fault(node=node, kind="crash", start_s=start_s, end_s=end_s, disk=after["disk"])
                )
            elif (
                node in isolated_nodes
                and end_s - start_s > MAX_HEARTBEAT_GAP_S
                and end_s > 0
                and start_s < history.end_s
            ):
                history.faults.append(Fault(node=node, kind="unreachable", start_s=start_s, end_s=end_s))
        if items[-1]["time_s"] < history.end_s - MAX_HEARTBEAT_GAP_S:
            history.faults.append(Fault(node=node, kind="crash", start_s=items[-1]["time_s"]))
    history.faults.sort(key=lambda fault: fault.start_s)
    for report in reports:
        if report["kind"] == "log":
            history.coordinator_logs[report["node"]] = {
                int(step): value for step, value in report["hashes"].items()
            }
            if report["boot_id"] is None:
                history.final_memberships.append(msgspec.convert(report["membership"], StoredMembership))
        if report["kind"] != "disk":
            continue
        disk = msgspec.convert(report["contents"], WorkerDisk)
        if report["boot_id"] is None:
            disk.time_s = report["time_s"]
            history.final_disks.append(disk)
        elif report["boot_id"] in crash_times_s:
            disk.time_s = crash_times_s[report["boot_id"]]
            history.crash_disks.append(disk)
