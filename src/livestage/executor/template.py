"""The worker's handle to a template process, from which an executor starts in milliseconds."""

import contextlib
import gc
import math
import os
import select
import signal
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor

import msgspec

from livestage.executor.channel import create_socket_pair
from livestage.executor.hash_seed import has_hash_seed
from livestage.executor.lifetime import WORKER_SIGNALS, describe_exit_code, fork_child
from livestage.executor.messages import PING
from livestage.protocol.errors import LivestageError
from livestage.protocol.hash_seed import HASH_SEED_VARIABLE, get_job_hash_seed
from livestage.protocol.job import COMPUTE_VERSION, JobConfig, JobManifest
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS
from livestage.storage.memory import create_memory_file

_MAX_RESULT_SIZE = 1 << 16
_CONTROL_DESCRIPTOR = 3
_VERSION_SCRIPT = "from livestage.protocol import job; print(getattr(job, 'COMPUTE_VERSION', 0))"


def find_other_interpreter(config: JobConfig) -> str | None:
    """Return the job's `python`, unless that is this process's interpreter."""
    return config.python if isinstance(config.python, str) and config.python != sys.executable else None


def _find_interpreter_problem(interpreter: str) -> str | None:
    """Explain a template's exit. That of another release exits before it reads the manifest."""
    command = [interpreter, "-P", "-c", _VERSION_SCRIPT]
    try:
        result = subprocess.run(
            command, input="", capture_output=True, errors="replace", timeout=TIMEOUTS.demotion_s, check=False
        )
    except (OSError, subprocess.TimeoutExpired):
        return None
    if result.returncode:
        cause = result.stderr.strip().rpartition("\n")[2] or describe_exit_code(result.returncode)
        return f"cannot import livestage ({cause})"
    return (
        None if result.stdout.split()[-1:] == [str(COMPUTE_VERSION)] else "has another release of livestage"
    )


class ExecutorTemplate:
    """Starts the template process, and replaces one that has exited, hangs or has refused the job."""

    def __init__(
        self,
        manifest: JobManifest,
        core_count: int,
        *,
        should_fork: bool = False,
        should_restart: bool = True,
    ) -> None:
        """`should_fork` shares the caller's imports with the first process, if its hash seed fits the job.

        The caller must then have one thread, and no open lock or socket. Without `should_restart`,
        `start_executor` never replaces the process, which would kill the other executors.
        """
        self._should_restart = should_restart
        self._manifest = manifest
        self.core_count = core_count
        """A change applies to each executor from its next call."""
        self._lock = threading.Lock()
        self._exit_code: int | None = None
        self._result = b""
        """The encoded result of the fingerprint check, once it has arrived."""
        self._first_request_time = math.inf
        # A child dies with the thread that started it, and this pool's thread lives until `close`.
        self._parent_thread = ThreadPoolExecutor(1, "template-parent")
        self._control, child_control = create_socket_pair()
        should_fork = should_fork and find_other_interpreter(manifest.config) is None
        should_fork = should_fork and has_hash_seed(get_job_hash_seed(manifest.fingerprint))
        with child_control:
            self.pid = (self._fork_process if should_fork else self._spawn_process)(child_control)

    def wait_for_refusal(self, timeout_s: float = TIMEOUTS.absence_s) -> str | None:
        """Wait for the fingerprint check. Return why this server must not compute the job, or `None`.

        A process that takes `timeout_s` is replaced by one with a longer timeout.
        Raises `LivestageError` if the process exits first. The next call then starts another.
        """
        with self._lock:
            if self._exit_code is not None:
                self._replace_process()
            while not self._wait_for_result(timeout_s):
                self._replace_process()
                timeout_s *= OVERDUE_STEP_FACTOR
            if self._result:
                return self._decode_refusal()
            cause = describe_exit_code(self._stop_process())
        message = f"the process that loads model {self._manifest.config.model!r} {cause}"
        if (interpreter := find_other_interpreter(self._manifest.config)) is not None:
            message += f" under python = {interpreter!r}"
            if (problem := _find_interpreter_problem(interpreter)) is not None:
                message += f", which {problem}: install this worker's release in that environment"
        raise LivestageError(message)

    def start_executor(self, stage: int, is_replaying: bool, descriptors: Sequence[int]) -> None:
        """Request an executor, without waiting for its start.

        `descriptors` are its socket, buffer and stack pipe.
        """
        with self._lock:
            if self._should_restart and not self._is_usable(is_replaying):
                self._replace_process()
            self._first_request_time = min(self._first_request_time, time.monotonic())
            with contextlib.suppress(ConnectionError):  # The executor's first call reports the exit.
                socket.send_fds(self._control, [b"%d %d" % (stage, is_replaying)], descriptors)

    def close(self) -> None:
        """Kill the process, and with it all its executors."""
        self._parent_thread.shutdown()
        if self._exit_code is None:
            os.kill(self.pid, signal.SIGKILL)  # Ends a `wait_for_refusal`, which holds the lock.
        with self._lock:
            self._stop_process()
            self._control.close()

    def _is_usable(self, is_replaying: bool) -> bool:
        if not self._wait_for_result(0.0):
            # A second request means that the worker has interrupted the first one.
            return time.monotonic() - self._first_request_time < TIMEOUTS.trend_s
        if not self._result or not (is_replaying or self._decode_refusal() is None):
            return False
        with contextlib.suppress(ConnectionError):
            self._control.send(PING)
        return self._receive_packet(TIMEOUTS.silence_s) == PING

    def _decode_refusal(self) -> str | None:
        refusal: str | None = msgspec.json.decode(self._result)
        return refusal

    def _wait_for_result(self, timeout_s: float) -> bool:
        """Return whether the process has sent its result or has exited."""
        result = self._result or self._receive_packet(timeout_s)
        self._result = result or b""
        return result is not None

    def _receive_packet(self, timeout_s: float) -> bytes | None:
        """Return `None` after `timeout_s`, and an empty packet if the process has exited."""
        poller = select.poll()
        poller.register(self._control, select.POLLIN)
        try:
            return self._control.recv(_MAX_RESULT_SIZE) if poller.poll(timeout_s * 1000) else None
        except ConnectionError:
            return b""

    def _replace_process(self) -> None:
        self._stop_process()
        control, child_control = create_socket_pair()  # If this fails, the next attempt needs a valid socket.
        self._control.close()
        self._control, self._result, self._first_request_time = control, b"", math.inf
        with child_control:
            self.pid, self._exit_code = self._spawn_process(child_control), None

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

            run_template(child_control, self._manifest, self.core_count)

        return fork_child(run_child)

    def _spawn_process(self, child_control: socket.socket) -> int:
        arguments = map(str, (os.getpid(), _CONTROL_DESCRIPTOR, self.core_count, COMPUTE_VERSION))
        interpreter = find_other_interpreter(self._manifest.config)
        environment = os.environ | {HASH_SEED_VARIABLE: get_job_hash_seed(self._manifest.fingerprint)}
        if interpreter is None:
            interpreter, environment["PYTHONPATH"] = sys.executable, os.pathsep.join(sys.path)
        elif not os.access(interpreter, os.X_OK):
            raise LivestageError(f"python = {interpreter!r}: this server has no such executable")
        with open(create_memory_file("livestage-manifest"), "w+b") as manifest_file:
            manifest_file.write(msgspec.json.encode(self._manifest))
            manifest_file.seek(0)
            return self._parent_thread.submit(
                os.posix_spawn,
                interpreter,
                [interpreter, "-P", "-m", "livestage.executor.template_process", *arguments],
                environment,
                file_actions=[
                    (os.POSIX_SPAWN_DUP2, manifest_file.fileno(), 0),
                    (os.POSIX_SPAWN_DUP2, child_control.fileno(), _CONTROL_DESCRIPTOR),
                ],
                setsigmask=WORKER_SIGNALS,
            ).result()
