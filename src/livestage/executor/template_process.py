"""The template: `python -m livestage.executor.template_process WORKER_PID SOCKET CORE_COUNT < MANIFEST`.

It imports PyTorch and the model, checks the fingerprint and sends the result. It then forks an executor for
each request. It stops an executor whose channel the worker closes, and reports each exit on that channel.
"""

import gc
import io
import os
import select
import signal
import socket
import sys
import time
from dataclasses import dataclass
from functools import partial

import msgspec

from livestage.compute.manifest import find_refusal
from livestage.compute.numerics import activate_profile
from livestage.executor.channel import Channel, receive_packet, send_exit_code
from livestage.executor.lifetime import STACK_DUMP_SIGNAL, fork_child, ignore_worker_signals, run_as_child
from livestage.executor.messages import PING
from livestage.executor.stage_process import run_executor
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import COMPUTE_VERSION, JobManifest

_STACK_DUMP_TIMEOUT_S = 0.2
_MAX_REFUSAL_LENGTH = 8000


@dataclass
class _Child:
    connection: socket.socket
    """The executor's end of its channel."""
    kill_deadline: float | None = None
    """Set once the worker has closed the channel."""


def run_template(control: socket.socket, manifest: JobManifest, core_count: int) -> None:
    """Return when the worker closes `control`."""
    if isinstance(sys.stdout, io.TextIOWrapper):
        sys.stdout.reconfigure(line_buffering=True)  # No child exits through the interpreter's shutdown.
    try:
        activate_profile(core_count)
        refusal = find_refusal(manifest)
    except LivestageError as error:
        refusal = str(error)
    ignore_worker_signals()
    gc.collect()
    gc.enable()
    gc.freeze()  # A collection in an executor would copy every page that has an object header.
    control.send(msgspec.json.encode(refusal and refusal[-_MAX_REFUSAL_LENGTH:]))
    _Supervisor(control, manifest, refusal).serve_requests()


class _Supervisor:
    def __init__(self, control: socket.socket, manifest: JobManifest, refusal: str | None) -> None:
        self._control = control
        self._run_executor = partial(run_executor, manifest, refusal)
        self._children: dict[int, _Child] = {}

    def serve_requests(self) -> None:
        wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        signal.signal(signal.SIGCHLD, lambda *_: None)
        signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
        while True:
            ready_descriptors = self._wait_for_events(wakeup_reader)
            if wakeup_reader in ready_descriptors:
                os.read(wakeup_reader, select.PIPE_BUF)
            for pid, child in list(self._children.items()):
                self._supervise_child(pid, child, child.connection.fileno() in ready_descriptors)
            if self._control.fileno() in ready_descriptors:
                packet, descriptors = receive_packet(self._control)
                if not packet:
                    return
                if packet == PING:
                    self._control.send(PING)
                else:
                    stage, is_replaying = map(int, packet.split())
                    self._start_child(stage, bool(is_replaying), *descriptors)

    def _wait_for_events(self, wakeup_reader: int) -> set[int]:
        poller, timeout_ms = select.poll(), None
        poller.register(self._control, select.POLLIN)
        poller.register(wakeup_reader, select.POLLIN)
        for child in self._children.values():
            if child.kill_deadline is None:
                poller.register(child.connection, select.POLLHUP)
            else:
                timeout_ms = _STACK_DUMP_TIMEOUT_S * 1000
        return {descriptor for descriptor, _ in poller.poll(timeout_ms)}

    def _supervise_child(self, pid: int, child: _Child, is_channel_closed: bool) -> None:
        exited_pid, status = os.waitpid(pid, os.WNOHANG)
        if exited_pid:
            with self._children.pop(pid).connection as connection:
                send_exit_code(connection, os.waitstatus_to_exitcode(status))
        elif is_channel_closed:
            os.kill(pid, STACK_DUMP_SIGNAL)
            child.kill_deadline = time.monotonic() + _STACK_DUMP_TIMEOUT_S
        elif child.kill_deadline is not None and time.monotonic() >= child.kill_deadline:
            os.kill(pid, signal.SIGKILL)

    def _start_child(
        self,
        stage: int,
        is_replaying: bool,
        socket_descriptor: int,
        buffer_descriptor: int,
        stack_writer: int,
    ) -> None:
        connection = socket.socket(fileno=socket_descriptor)
        connection.setblocking(True)  # The model can have called `socket.setdefaulttimeout`.

        def run_child() -> None:
            signal.set_wakeup_fd(-1)
            signal.signal(signal.SIGCHLD, signal.SIG_DFL)
            for other in (self._control, *(child.connection for child in self._children.values())):
                other.close()
            self._run_executor(stage, is_replaying, Channel(connection, buffer_descriptor), stack_writer)

        self._children[fork_child(run_child)] = _Child(connection)
        os.close(buffer_descriptor)
        os.close(stack_writer)


def main() -> None:
    worker_pid, control_descriptor, core_count, compute_version = map(int, sys.argv[1:])
    if compute_version != COMPUTE_VERSION:
        sys.exit(f"the worker has compute_version {compute_version}, expected {COMPUTE_VERSION}")
    manifest = msgspec.json.decode(sys.stdin.buffer.read(), type=JobManifest)
    control = socket.socket(fileno=control_descriptor)
    control.set_inheritable(False)
    run_as_child(worker_pid, partial(run_template, control, manifest, core_count))


if __name__ == "__main__":
    main()
