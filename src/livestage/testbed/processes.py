"""Starts, signals and accounts for the processes of a fork server."""

import contextlib
import os
import queue
import signal
import socket
import subprocess
import sys
import threading
from collections import deque
from dataclasses import dataclass, field
from multiprocessing.connection import Connection
from pathlib import Path

import msgspec

from livestage.protocol.errors import LivestageError
from livestage.protocol.hash_seed import HASH_SEED_VARIABLE, get_process_hash_seed
from livestage.testbed import linux
from livestage.testbed.fork_server import Exited, Spawned, SpawnRequest

SPAWN_TIMEOUT_S = 300.0
"""The first request also waits for the fork server's imports."""
SHUTDOWN_TIMEOUT_S = 60.0
_LOG_TAIL_LINES = 25


class ClusterError(LivestageError):
    """A local cluster's process failed to start, or exited without being told to."""


def read_log_tail(path: Path) -> str:
    with path.open(errors="replace") as file:
        return "".join(deque(file, _LOG_TAIL_LINES))


@dataclass(eq=False)
class NodeProcess:
    name: str
    log_path: Path
    pid: int = 0
    exit_code: int | None = None
    expected_exit_codes: set[int] = field(default_factory=set)
    exited: threading.Event = field(default_factory=threading.Event)
    usage: linux.ResourceUsage = field(default_factory=linux.ResourceUsage)

    @property
    def is_running(self) -> bool:
        """The process has neither exited nor been killed."""
        return self.exit_code is None and -signal.SIGKILL not in self.expected_exit_codes

    @property
    def has_failed(self) -> bool:
        return self.exit_code is not None and self.exit_code not in self.expected_exit_codes

    def send_signal(self, number: signal.Signals) -> None:
        """Signal the node's whole process group."""
        if self.exit_code is not None:
            return
        if number in (signal.SIGKILL, signal.SIGTERM):
            self.expected_exit_codes |= {0, -number}
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.pid, number)

    def read_usage(self, process_groups: dict[int, list[int]]) -> linux.ResourceUsage:
        if self.exit_code is not None:
            return self.usage
        return linux.read_resource_usage(process_groups.get(self.pid, ()))

    def describe_exit(self) -> str:
        summary = f"{self.name} exited unexpectedly with code {self.exit_code}"
        return f"{summary}. The end of {self.log_path}:\n{read_log_tail(self.log_path)}"


class ProcessLauncher:
    """The caller's end of a fork server. Thread-safe."""

    def __init__(self, model: str, log_path: Path) -> None:
        """Return at once, while the fork server imports PyTorch and the module of `model`."""
        self._log_path = log_path
        own_socket, server_socket = socket.socketpair()
        variables = {"PYTHONPATH": os.pathsep.join(sys.path), "OPENBLAS_NUM_THREADS": "1"}
        with server_socket, log_path.open("ab") as log_file:
            # In its own session, so that a terminal's Ctrl-C reaches only the caller.
            self._server = subprocess.Popen(
                [sys.executable, "-u", "-m", "livestage.testbed.fork_server", model],
                stdin=server_socket.fileno(),
                stdout=log_file,
                stderr=log_file,
                env=os.environ | variables | {HASH_SEED_VARIABLE: get_process_hash_seed()},
                start_new_session=True,
            )
        self._socket = own_socket
        self._connection = Connection(os.dup(own_socket.fileno()))
        self._send_lock = threading.Lock()
        self._requests: deque[tuple[NodeProcess, queue.SimpleQueue[bool]]] = deque()
        self._running: dict[int, NodeProcess] = {}
        self._has_spawned = False
        self._reader = threading.Thread(target=self._read_replies, name="fork-server-reader", daemon=True)
        self._reader.start()

    def spawn_process(self, name: str, request: SpawnRequest) -> NodeProcess:
        process = NodeProcess(name, Path(request.log_path))
        reply: queue.SimpleQueue[bool] = queue.SimpleQueue()
        with contextlib.suppress(OSError, queue.Empty):
            with self._send_lock:
                self._requests.append((process, reply))
                self._connection.send_bytes(msgspec.json.encode(request))
            if reply.get(timeout=SPAWN_TIMEOUT_S):
                return process
        raise ClusterError(f"the fork server did not start {name}:\n{read_log_tail(self._log_path)}")

    def _read_replies(self) -> None:
        decoder = msgspec.json.Decoder(Spawned | Exited)
        with contextlib.suppress(EOFError, OSError):
            while True:
                message = decoder.decode(self._connection.recv_bytes())
                if isinstance(message, Exited):
                    self._record_exit(message)
                    continue
                process, reply = self._requests.popleft()
                process.pid = message.pid
                self._running[message.pid] = process
                self._has_spawned = True
                reply.put(True)
        for _, reply in list(self._requests):
            reply.put(False)
        for pid, process in list(self._running.items()):
            self._record_exit(Exited(pid, -signal.SIGKILL, process.usage))

    def _record_exit(self, message: Exited) -> None:
        process = self._running.pop(message.pid)
        process.usage = message.usage
        process.exit_code = message.exit_code
        process.exited.set()

    def close(self) -> None:
        """Kill all processes, and return once they are gone."""
        for process in list(self._running.values()):
            process.send_signal(signal.SIGKILL)
        self._socket.shutdown(socket.SHUT_WR)
        with contextlib.suppress(subprocess.TimeoutExpired):
            self._server.wait(SHUTDOWN_TIMEOUT_S if self._has_spawned else 0)
        self._server.kill()
        self._server.wait()
        self._reader.join()
        self._connection.close()
        self._socket.close()
