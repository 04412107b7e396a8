"""The parent of a local cluster's processes: `python -m livestage.testbed.fork_server MODEL`.

It imports PyTorch once and has one thread, so a node starts in milliseconds and shares most of its memory.
It reads requests from the socket on its standard input, and kills its children when that socket closes. The
kernel kills them if it dies first. Each node is a process group, which includes a worker's executors.
"""

import contextlib
import gc
import importlib
import inspect
import os
import select
import signal
import sys
import time
import traceback
from functools import partial
from multiprocessing.connection import Connection
from pathlib import Path
from typing import Literal, NoReturn

import msgspec
from msgspec import Struct

from livestage.executor.lifetime import exit_with_parent
from livestage.testbed import linux

ProcessKind = Literal["worker", "coordinator", "etcd"]


class SpawnRequest(Struct, frozen=True):
    kind: ProcessKind
    config_path: str
    log_path: str
    namespace_path: str | None


class Spawned(Struct, frozen=True, tag=True):
    pid: int


class Exited(Struct, frozen=True, tag=True):
    pid: int
    exit_code: int
    """Negative for a signal."""
    usage: linux.ResourceUsage


def _preload_modules(model: str) -> None:
    gc.disable()  # Collections would take an eighth of the imports' time.
    importlib.import_module("livestage.transport.environment")  # It binds the original clock.
    from livestage.compute import numerics

    numerics.activate_profile()
    import torch

    from livestage.compute.manifest import compute_code_digest
    from livestage.compute.model import import_model_class

    importlib.import_module("livestage.worker.process")
    importlib.import_module("livestage.executor.template_process")
    importlib.import_module("livestage.coordinator.process")
    with contextlib.suppress(Exception):  # Each worker reports a model that it cannot load.
        compute_code_digest(import_model_class(model))
    numerics.compute_fingerprint()
    # The first optimizer step imports torch._dynamo, which takes over a second.
    parameter = torch.nn.Parameter(torch.zeros(1))
    optimizer = torch.optim.AdamW([parameter])
    torch.autograd.backward(parameter * 2, torch.ones(1))
    optimizer.step()
    # A collection in a child would otherwise write to, and so copy, every page that has an object header.
    gc.collect()
    gc.freeze()
    gc.enable()


def _run_node(request: SpawnRequest) -> int:
    from livestage.coordinator.process import run_coordinator
    from livestage.executor.startup_drain import StartupDrain
    from livestage.protocol.config_files import load_config
    from livestage.protocol.nodes import CoordinatorConfig, WorkerConfig
    from livestage.worker.process import run_worker

    if request.kind == "etcd":
        os.chdir(os.path.dirname(request.config_path))
        os.execvp("etcd", ["etcd", "--config-file", request.config_path])
    if request.kind == "worker":
        return run_worker(partial(load_config, request.config_path, WorkerConfig), StartupDrain())
    time.monotonic = inspect.unwrap(time.monotonic)  # A deployed coordinator has no guards for model code.
    return run_coordinator(load_config(request.config_path, CoordinatorConfig), Path(request.config_path))


def _run_child(request: SpawnRequest, parent_pid: int, parent_descriptors: tuple[int, ...]) -> NoReturn:
    exit_code = 1
    try:
        exit_with_parent(parent_pid)
        os.setpgid(0, 0)
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        for descriptor in parent_descriptors:
            os.close(descriptor)
        null_descriptor = os.open(os.devnull, os.O_RDONLY)
        log_descriptor = os.open(request.log_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        for target, source in enumerate((null_descriptor, log_descriptor, log_descriptor)):
            os.dup2(source, target)
        os.close(null_descriptor)
        os.close(log_descriptor)
        if request.namespace_path is not None:
            linux.enter_network_namespace(request.namespace_path)
        exit_code = _run_node(request)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(exit_code)


def _kill_group(group: int) -> linux.ResourceUsage:
    """Return the usage of a node's remaining processes, once they are gone."""
    total = linux.ResourceUsage()
    with contextlib.suppress(ProcessLookupError, ChildProcessError):
        os.killpg(group, signal.SIGKILL)
        while True:
            total = total.add(linux.convert_rusage(os.wait4(-group, 0)[2]))
    return total


def _serve_requests(connection: Connection, children: dict[int, linux.ResourceUsage]) -> None:
    """`children` has the process id of each node, with the usage of its processes that have exited."""
    wakeup_reader, wakeup_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    signal.signal(signal.SIGCHLD, lambda *_: None)
    signal.set_wakeup_fd(wakeup_writer, warn_on_full_buffer=False)
    parent_pid = os.getpid()
    while True:
        readable, _, _ = select.select([0, wakeup_reader], [], [])
        if wakeup_reader in readable:
            os.read(wakeup_reader, 1 << 16)
        while children and (result := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT)):
            group = os.getpgid(result.si_pid)
            pid, status, usage = os.wait4(result.si_pid, 0)
            if group in children:
                children[group] = children[group].add(linux.convert_rusage(usage))
            if pid in children:
                exited = Exited(
                    pid, os.waitstatus_to_exitcode(status), children.pop(pid).add(_kill_group(pid))
                )
                connection.send_bytes(msgspec.json.encode(exited))
        if 0 in readable:
            request = msgspec.json.decode(connection.recv_bytes(), type=SpawnRequest)
            if (pid := os.fork()) == 0:
                _run_child(request, parent_pid, (wakeup_reader, wakeup_writer))
            with contextlib.suppress(PermissionError):  # The child was first, and has called exec.
                os.setpgid(pid, pid)
            children[pid] = linux.ResourceUsage()
            connection.send_bytes(msgspec.json.encode(Spawned(pid)))


def main() -> NoReturn:
    _preload_modules(sys.argv[1])
    linux.adopt_orphans()
    children: dict[int, linux.ResourceUsage] = {}
    with contextlib.suppress(EOFError, ConnectionError):
        _serve_requests(Connection(0), children)
    for pid in children:
        _kill_group(pid)
    os._exit(0)


if __name__ == "__main__":
    main()
