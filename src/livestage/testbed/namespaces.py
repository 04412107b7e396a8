"""Network namespaces without root.

`isolate_process` does what `unshare -Urn` does. Inside, the process may create further namespaces. Only
file descriptors and processes refer to them, so they end with the process, however it ends.
"""

import multiprocessing
import os
import shutil
import subprocess
import threading
import traceback
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.connection import Connection
from pathlib import Path
from typing import TypeVar

from livestage.executor.lifetime import exit_with_parent
from livestage.protocol.errors import LivestageError
from livestage.testbed import linux

T = TypeVar("T")

_COMMAND_TIMEOUT_S = 120
_isolated = threading.Event()


class NamespaceError(LivestageError):
    """This host does not allow network namespaces, or lacks a tool or kernel feature that they need."""


def isolate_process() -> None:
    """Move this process into its own user and network namespace. It must have a single thread."""
    if _isolated.is_set():
        return
    user_id, group_id = os.geteuid(), os.getegid()
    try:
        linux.unshare(linux.CLONE_NEWUSER | linux.CLONE_NEWNET)
        Path("/proc/self/setgroups").write_text("deny")
        Path("/proc/self/uid_map").write_text(f"0 {user_id} 1")
        Path("/proc/self/gid_map").write_text(f"0 {group_id} 1")
    except OSError as error:
        raise NamespaceError(
            f"cannot create a user and network namespace (`unshare -Urn`): {error}"
        ) from error
    run_batch("ip", ["link set lo up"])
    _isolated.set()


def is_isolated() -> bool:
    return _isolated.is_set()


def run_isolated(function: Callable[[], T]) -> T:
    """Call `function` in a forked, isolated process, and return its result or raise its exception.

    This is for callers that have threads or must keep their own network, such as tests.
    """
    context = multiprocessing.get_context("fork")
    receiver, sender = context.Pipe(duplex=False)
    process = context.Process(target=_call_isolated, args=(function, sender, os.getpid()))
    process.start()
    sender.close()
    try:
        result: T
        error, result = receiver.recv()
    except EOFError:
        raise NamespaceError("the isolated process exited without a result") from None
    finally:
        process.kill()
        process.join()
        receiver.close()
    if error is not None:
        raise error
    return result


def _call_isolated(function: Callable[[], object], sender: Connection, parent_pid: int) -> None:
    exit_with_parent(parent_pid)
    try:
        isolate_process()
        sender.send((None, function()))
    except BaseException as error:
        error.add_note(traceback.format_exc())
        sender.send((error, None))


def run_batch(tool: str, commands: Iterable[str]) -> None:
    """Run `ip` or `tc` commands in the calling thread's network namespace."""
    # Distributions install tc in a directory that only root's PATH has.
    executable = shutil.which(tool, path=os.environ.get("PATH", os.defpath) + ":/usr/sbin:/sbin")
    if executable is None:
        raise NamespaceError(f"`{tool}` was not found: install iproute2")
    result = subprocess.run(
        [executable, "-batch", "-"],
        input="".join(f"{command}\n" for command in commands),
        capture_output=True,
        text=True,
        timeout=_COMMAND_TIMEOUT_S,
        start_new_session=True,
    )
    if result.returncode != 0:
        raise NamespaceError(f"`{tool} -batch` exited with code {result.returncode}: {result.stderr.strip()}")


def _call_in_new_thread(function: Callable[[], T]) -> T:
    """A thread has its own network namespace, so `function` can change it without affecting the caller."""
    with ThreadPoolExecutor(1) as executor:
        return executor.submit(function).result()


class NetworkNamespace:
    """An empty network namespace, kept alive by a file descriptor of this process."""

    def __init__(self, settings: dict[str, str]) -> None:
        """`settings` maps paths under /proc/sys/net to values. Those that the kernel lacks are ignored."""

        def create() -> int:
            linux.unshare(linux.CLONE_NEWNET)
            for name, value in settings.items():
                if (path := Path("/proc/sys/net", name)).exists():
                    path.write_text(value)
            return os.open("/proc/thread-self/ns/net", os.O_RDONLY)

        try:
            self._descriptor = _call_in_new_thread(create)
        except OSError as error:
            raise NamespaceError(f"cannot create a network namespace: {error}") from error
        self.path = f"/proc/{os.getpid()}/fd/{self._descriptor}"

    def call(self, function: Callable[[], T]) -> T:
        """Call `function` in this namespace. Sockets and processes that it creates stay in it."""

        def enter_and_call() -> T:
            linux.enter_network_namespace(self.path)
            return function()

        return _call_in_new_thread(enter_and_call)

    def run_batch(self, tool: str, commands: Iterable[str]) -> None:
        self.call(lambda: run_batch(tool, commands))

    def close(self) -> None:
        os.close(self._descriptor)
