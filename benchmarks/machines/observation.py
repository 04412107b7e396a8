"""Detects faults without the product: every machine sends heartbeats and disk reports to an observer.

A gap between heartbeats is a fault. It is a crash if the boot identifier changes, and otherwise a pause or a
partition. All times are the observer's.
"""

import contextlib
import json
import socket
import socketserver
import threading
import time
from collections import defaultdict
from itertools import pairwise
from pathlib import Path

import msgspec

from livestage.testbed.checking.history import Fault, History, WorkerDisk

PORT = 7600
HEARTBEAT_INTERVAL_S = 0.1
MAX_HEARTBEAT_GAP_S = 0.8
REPORT_ATTEMPT_COUNT = 120
OBSERVATIONS_FILE = "observations.jsonl"


def send_heartbeats(observer: str, node: str, boot_id: str, disk: str) -> None:
    payload = json.dumps({"node": node, "boot_id": boot_id, "disk": disk}).encode()
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            with contextlib.suppress(OSError):
                sender.sendto(payload, (observer, PORT))
            time.sleep(HEARTBEAT_INTERVAL_S)


def send_report(observer: str, report: dict) -> bytes:
    """Return the observer's reply."""
    for _ in range(REPORT_ATTEMPT_COUNT):
        with (
            contextlib.suppress(OSError),
            socket.create_connection((observer, PORT), timeout=5) as connection,
        ):
            connection.sendall(msgspec.json.encode(report))
            connection.shutdown(socket.SHUT_WR)
            return connection.recv(64)
        time.sleep(1)
    raise SystemExit(f"observer = {observer!r}: no connection in {REPORT_ATTEMPT_COUNT} attempts")


def claim_first_boot(observer: str, node: str, boot_id: str) -> bool:
    """Return whether `node` has never started before, which a machine with an empty disk cannot know."""
    return send_report(observer, {"kind": "boot", "node": node, "boot_id": boot_id}).decode() == boot_id


def serve_observer(listen_host: str, directory: Path) -> None:
    """Append what arrives to the observations file, until the process is stopped."""
    directory.mkdir(parents=True, exist_ok=True)
    output, lock = (directory / OBSERVATIONS_FILE).open("w", buffering=1), threading.Lock()
    first_boot_ids: dict[str, str] = {}

    def append_observation(payload: bytes) -> None:
        with contextlib.suppress(ValueError), lock:  # A report that a power loss cut short.
            output.write(json.dumps(json.loads(payload) | {"unix_s": time.time()}) + "\n")

    class ReportHandler(socketserver.StreamRequestHandler):
        def handle(self) -> None:
            payload = self.rfile.read()
            with contextlib.suppress(ValueError):
                report = json.loads(payload)
                if report["kind"] == "boot":
                    self.wfile.write(first_boot_ids.setdefault(report["node"], report["boot_id"]).encode())
                else:
                    append_observation(payload)

    class ReportServer(socketserver.ThreadingTCPServer):
        allow_reuse_address, request_queue_size = True, 1024

    threading.Thread(
        target=ReportServer((listen_host, PORT), ReportHandler).serve_forever, daemon=True
    ).start()
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((listen_host, PORT))
        while True:
            append_observation(receiver.recv(1024))


def add_observations(history: History, directory: Path, time_zero_unix_s: float) -> None:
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
            elif end_s - start_s > MAX_HEARTBEAT_GAP_S and end_s > 0 and start_s < history.end_s:
                history.faults.append(Fault(node=node, kind="unreachable", start_s=start_s, end_s=end_s))
        if items[-1]["time_s"] < history.end_s - MAX_HEARTBEAT_GAP_S:
            history.faults.append(Fault(node=node, kind="crash", start_s=items[-1]["time_s"]))
    history.faults.sort(key=lambda fault: fault.start_s)
    for report in reports:
        if report["kind"] == "log":
            history.coordinator_logs[report["node"]] = {
                int(step): value for step, value in report["hashes"].items()
            }
            continue
        disk = msgspec.convert(report["contents"], WorkerDisk)
        if report["boot_id"] is None:
            disk.time_s = report["time_s"]
            history.final_disks.append(disk)
        elif report["boot_id"] in crash_times_s:
            disk.time_s = crash_times_s[report["boot_id"]]
            history.crash_disks.append(disk)
