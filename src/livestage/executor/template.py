"""The worker's handle to a template process, from which an executor starts in milliseconds."""

import contextlib
import gc
import os
import signal
import socket
import sys
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec

from livestage.executor.channel import create_socket_pair
from livestage.executor.lifetime import DRAIN_SIGNALS, describe_exit_code, fork_child
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.storage.memory import create_memory_file

_MAX_RESULT_SIZE = 1 << 16
_CONTROL_DESCRIPTOR = 3


class ExecutorTemplate:
    """Starts the template process, and replaces it when an executor is needed after it has exited."""

    def __init__(self, manifest: JobManifest, core_count: int, *, should_fork: bool = False) -> None:
        """`should_fork` shares the caller's imports with the first process.

        The caller must then have one thread, and no open lock or socket.
        """
        self._manifest = manifest
        self._core_count = core_count
        self._lock = threading.Lock()
        self._exit_code: int | None = None
        # A child dies with the thread that started it, and this pool's thread lives until `close`.
        self._parent_thread = ThreadPoolExecutor(1, "template-parent")
        self._control, child_control = create_socket_pair()
        with child_control:
            self.pid = (self._fork_process if should_fork else self._spawn_process)(child_control)

    def wait_for_refusal(self) -> str | None:
        """Wait for the fingerprint check. Return why this server must not compute the job, or `None`.

        Raises `LivestageError` if the process exits first.
        """
        with self._lock:
            with contextlib.suppress(ConnectionError):
                if result := self._control.recv(_MAX_RESULT_SIZE, socket.MSG_PEEK):
                    refusal: str | None = msgspec.json.decode(result)
                    return refusal
            cause = describe_exit_code(self._stop_process())
        raise LivestageError(f"the process that loads model {self._manifest.config.model!r} {cause}")

    def start_executor(self, stage: int, descriptors: Sequence[int]) -> None:
        """Request an executor, without waiting. `descriptors` are its socket, buffer and stack pipe."""
        request = [b"%d" % stage]
        try:
            socket.send_fds(self._control, request, descriptors)
        except ConnectionError:
            with self._lock:
                self._stop_process()
                self._control.close()
                self._control, child_control = create_socket_pair()
                with child_control:
                    socket.send_fds(self._control, request, descriptors)
                    self.pid, self._exit_code = self._spawn_process(child_control), None

    def close(self) -> None:
        """Kill the process, and with it all its executors."""
        self._parent_thread.shutdown()
        if self._exit_code is None:
            os.kill(self.pid, signal.SIGKILL)  # Ends a `wait_for_refusal`, which holds the lock.
        with self._lock:
            self._stop_process()
            self._control.close()

    def _stop_process(self) -> int:
        if self._exit_code is None:
            os.kill(self.pid, signal.SIGKILL)
            self._exit_code = os.waitstatus_to_exitcode(os.waitpid(self.pid, 0)[1])
        return self._exit_code

    def _fork_process(self, child_control: socket.socket) -> int:
        def run_child() -> None:
            self._control.close()
            gc.disable()  # Collections would take a fifth of the imports' time.
            from livestage.executor.template_process import run_template  # This imports PyTorch.

            run_template(child_control, self._manifest, self._core_count)

        return fork_child(run_child)

    def _spawn_process(self, child_control: socket.socket) -> int:
        arguments = map(str, (os.getpid(), _CONTROL_DESCRIPTOR, self._core_count))
        with open(create_memory_file("livestage-manifest"), "w+b") as manifest_file:
            manifest_file.write(msgspec.json.encode(self._manifest))
            manifest_file.seek(0)
            return self._parent_thread.submit(
                os.posix_spawn,
                sys.executable,
                [sys.executable, "-P", "-m", "livestage.executor.template_process", *arguments],
                os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
                file_actions=[
                    (os.POSIX_SPAWN_DUP2, manifest_file.fileno(), 0),
                    (os.POSIX_SPAWN_DUP2, child_control.fileno(), _CONTROL_DESCRIPTOR),
                ],
                setsigmask=DRAIN_SIGNALS,
            ).result()
