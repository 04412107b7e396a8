"""The processes of one machine: a worker, or a coordinator with its etcd member."""

import collections
import contextlib
import os
import secrets
import signal
import subprocess
import sys
import threading
from collections.abc import Iterator
from functools import partial
from pathlib import Path
from typing import BinaryIO

from benchmarks.machines import observation
from livestage.executor.lifetime import exit_with_parent
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_NEW_CONFIG_NAME
from livestage.testbed import linux
from livestage.testbed.checking.disk_inspection import (
    inspect_coordinator_log,
    inspect_membership,
    inspect_worker_disk,
)


class Node:
    def __init__(
        self,
        name: str,
        config_directory: Path,
        data_directory: Path,
        observer: observation.Address,
        log_file: BinaryIO | None = None,
        heartbeat_interval_s: float = observation.HEARTBEAT_INTERVAL_S,
    ) -> None:
        self._name = name
        self._config_directory = config_directory
        self._data_directory = data_directory
        self._observer = observer
        self._log_file = log_file
        self._heartbeat_interval_s = heartbeat_interval_s
        self._kind = "worker" if (config_directory / "worker.toml").exists() else "coordinator"
        self._processes: list[subprocess.Popen[bytes]] = []
        self._freeze_lock = threading.Lock()

    def start_processes(self, should_check_disk: bool = False) -> subprocess.Popen[bytes]:
        """Return the livestage process. The observer gets heartbeats until it exits."""
        name, observer = self._name, self._observer
        boot_id, has_data = secrets.token_hex(8), self._data_directory.exists()
        if self._kind == "coordinator":
            is_new = not has_data and observation.claim_first_boot(observer, name, boot_id)
            config_name = ETCD_NEW_CONFIG_NAME if is_new else ETCD_CONFIG_NAME
            self._start_process(["etcd", "--config-file", config_name], self._config_directory)
        elif has_data and should_check_disk:
            report = self._create_disk_report(boot_id)
            threading.Thread(target=observation.send_report, args=(observer, report), daemon=True).start()
        config_path = self._config_directory / f"{self._kind}.toml"
        process = self._start_process(
            [sys.executable, "-m", "livestage", self._kind, f"--config={config_path}"]
        )

        def is_running() -> bool:
            with self._freeze_lock:
                return process.poll() is None

        arguments = (observer, name, boot_id, "keep" if has_data else "empty", is_running)
        send_heartbeats = partial(observation.send_heartbeats, interval_s=self._heartbeat_interval_s)
        threading.Thread(target=send_heartbeats, args=arguments, daemon=True).start()
        return process

    def kill_processes(self) -> list[int]:
        """Return the exit codes of the processes that had already exited."""
        exit_codes = [code for process in self._processes if (code := process.poll()) is not None]
        self._send_signal(signal.SIGKILL)
        while self._processes:
            self._processes.pop().wait()
        return exit_codes

    @contextlib.contextmanager
    def freeze_processes(self) -> Iterator[None]:
        """Suspend the processes and the heartbeats."""
        with self._freeze_lock:
            self._send_signal(signal.SIGSTOP)
            yield
            self._send_signal(signal.SIGCONT)

    def read_usage(self) -> linux.ResourceUsage:
        return linux.read_resource_usage(self._list_pids())

    def read_cpu_times(self) -> tuple[float, float]:
        """Return the CPU seconds of all processes, and of the livestage process alone."""
        main_usage = linux.read_resource_usage([process.pid for process in self._processes[-1:]])
        return self.read_usage().cpu_s, main_usage.cpu_s

    def report_disk(self) -> None:
        """Call it only while the node is stopped."""
        observation.send_report(self._observer, self._create_disk_report(None))

    def _create_disk_report(self, boot_id: str | None) -> dict[str, object]:
        if self._kind == "coordinator":
            return {
                "kind": "log",
                "node": self._name,
                "boot_id": boot_id,
                "hashes": inspect_coordinator_log(self._data_directory),
                "membership": inspect_membership(self._data_directory),
            }
        contents = inspect_worker_disk(self._name, self._data_directory, 0.0)
        return {"kind": "disk", "node": self._name, "boot_id": boot_id, "contents": contents}

    def _list_pids(self) -> list[int]:
        """Follow the children, since a worker's executors are in a session of their own."""
        children = collections.defaultdict(list)
        for path in (Path("/proc", name, "stat") for name in os.listdir("/proc") if name.isdigit()):
            with contextlib.suppress(OSError):
                children[int(path.read_text().rpartition(")")[2].split()[1])].append(int(path.parent.name))
        pids = [process.pid for process in self._processes if process.returncode is None]
        for pid in pids:
            pids += children[pid]
        return pids

    def _send_signal(self, signal_number: int) -> None:
        for pid in self._list_pids():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal_number)

    def _start_process(self, arguments: list[str], directory: Path | None = None) -> subprocess.Popen[bytes]:
        process = subprocess.Popen(
            arguments,
            cwd=directory,
            stdout=self._log_file,
            stderr=self._log_file,
            start_new_session=True,
            preexec_fn=partial(exit_with_parent, os.getpid()),
        )
        self._processes.append(process)
        return process
