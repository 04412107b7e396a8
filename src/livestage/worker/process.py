"""The worker process: it connects the protocol logic to sockets, the disk, executors and signals."""

import asyncio
import contextlib
import gc
import os
import signal
import sys
import time
from collections.abc import Callable, Coroutine, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import replace

from livestage.executor.call_queue import CallQueue
from livestage.executor.installations import RevisedExecutor, TemplateInstallations
from livestage.executor.startup_drain import StartupDrain
from livestage.executor.starvation import CpuSample, StarvationMeter, read_sample
from livestage.protocol.config_files import load_manifest
from livestage.protocol.errors import LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.background_files import BackgroundFileSystem
from livestage.storage.files import LocalFileSystem, lock_directory
from livestage.storage.memory import retain_freed_memory
from livestage.storage.revision_file import read_revision, write_revision
from livestage.storage.unavailable_hours import UnavailableHours
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.worker.actions import StarvationChanged
from livestage.worker.driver import Worker
from livestage.worker.limits import ConfigReloader, find_disk_limit_problem, resolve_core_count

_GIL_SWITCH_INTERVAL_S = 0.001
"""The longest that Python code on a lane keeps the network loop waiting."""
_EXIT_POLL_INTERVAL_S = 0.02
_LANE_EXIT_TIMEOUT_S = 0.5
_START_TIME_INDEX = 19
"""Of `starttime` among the fields of `/proc/self/stat` that follow the command name."""


Service = Callable[[Worker, AsyncioEnvironment], Coroutine[Any, Any, None]]
"""Runs on the worker's event loop until it is cancelled. An exception ends the worker."""


def run_worker(
    read_config: Callable[[], WorkerConfig], startup_drain: StartupDrain, services: Sequence[Service] = ()
) -> int:
    """Run until a drain ends or SIGINT arrives. Return the exit code. SIGHUP calls `read_config` again."""
    start_time, config = _read_process_start_time(), read_config()
    UnavailableHours(config.unavailable_hours, config.time_zone)
    startup_drain.set_timeout(config.drain_timeout_s)
    manifest = load_manifest(Path(config.manifest))
    retain_freed_memory()
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL_S)
    data_directory = Path(config.data_directory)
    file_system = LocalFileSystem(data_directory)
    # Importing `torch._dynamo` creates this directory, by default after a trial write to the temporary one.
    os.environ.setdefault("TORCHINDUCTOR_CACHE_DIR", str(data_directory.absolute()))
    installations = TemplateInstallations(
        manifest,
        resolve_core_count(config, manifest),
        read_revision(file_system),
        partial(write_revision, file_system),
        lambda revised: find_disk_limit_problem(reloader.config, revised),
        has_idle_priority=config.priority == "idle",
    )
    with contextlib.closing(installations), lock_directory(data_directory):
        reloader: ConfigReloader = ConfigReloader(config, read_config, manifest, installations)
        refusal = installations.find_refusal(installations.current)
        gc.freeze()  # Keeps the imported modules out of every full collection.
        run_event_loop(
            _serve(
                reloader, manifest, file_system, installations, refusal, start_time, startup_drain, services
            )
        )
    return 0


def _read_process_start_time() -> float:
    """Return the monotonic time of this process's fork, or the current time if the kernel does not give it.

    The kernel truncates it to a clock tick. It is rounded up, so that it never precedes an earlier release.
    """
    uptime_s = 0.0
    with contextlib.suppress(OSError):
        fields = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
        if tick_count := int(fields[_START_TIME_INDEX]):
            uptime_s = time.clock_gettime(time.CLOCK_BOOTTIME) - (tick_count + 1) / os.sysconf("SC_CLK_TCK")
    return time.monotonic() - max(0.0, uptime_s)


async def _report_starvation(worker: Worker, environment: AsyncioEnvironment, queue: CallQueue) -> None:
    meter, sample, reported = StarvationMeter(), CpuSample(time.monotonic()), StarvationChanged(False, 0.0)
    while True:
        sample = read_sample(queue.get_executor_pid(), not queue.executor_idle.is_set(), sample)
        meter.add_sample(sample)
        if (event := StarvationChanged(meter.is_starved, meter.wait_share)) != reported:
            environment.run_callback(worker.handle_event, reported := event)
        await asyncio.sleep(TIMEOUTS.tick_s)


async def _serve(
    reloader: ConfigReloader,
    manifest: JobManifest,
    file_system: LocalFileSystem,
    installations: TemplateInstallations,
    refusal: str | None,
    start_time: float,
    startup_drain: StartupDrain,
    services: Sequence[Service],
) -> None:
    config = reloader.config
    environment = AsyncioEnvironment(config.name, config.tls, manifest.job_id)
    environment.set_traffic_limits(config.max_bandwidth_mbps, config.dscp)
    port = environment.listen(config.address, config.listen_host)  # It differs for the port 0.
    config = reloader.config = replace(config, address=f"{config.address.rpartition(':')[0]}:{port}")
    queue, is_idle = CallQueue(environment), config.priority == "idle"
    create_executor = partial(
        RevisedExecutor, installations, get_view=lambda: worker.machine.view if is_idle else None
    )
    background_files = BackgroundFileSystem(Path(config.data_directory), queue.executor_idle, is_idle)
    worker: Worker = Worker(
        environment,
        file_system,
        manifest,
        config,
        create_executor,
        installations,
        installations.current,
        refusal,
        queue.submit,
        background_files,
    )
    signal_received = asyncio.Event()

    def start_drain(timeout_s: float) -> None:
        environment.run_callback(worker.start_drain, timeout_s)
        signal_received.set()

    async def wait_for_drain() -> None:
        await signal_received.wait()
        while not worker.should_exit:
            await asyncio.sleep(_EXIT_POLL_INTERVAL_S)

    async def serve_reloads() -> None:
        while await reload_requested.wait():
            reload_requested.clear()
            try:
                reloader.apply_config(await asyncio.to_thread(reloader.prepare_config), worker, environment)
            except (LivestageError, OSError) as error:
                environment.log_event("config_reload_failed", error=str(error))

    loop = asyncio.get_running_loop()
    loop.add_signal_handler(signal.SIGTERM, lambda: start_drain(reloader.config.drain_timeout_s))
    loop.add_signal_handler(signal.SIGINT, start_drain, 0.0)
    reload_requested = asyncio.Event()
    loop.add_signal_handler(signal.SIGHUP, reload_requested.set)
    if startup_drain.is_reload_requested:
        reload_requested.set()
    remaining_drain_s = startup_drain.finish_startup()
    tasks: list[asyncio.Task[None]] = []
    try:
        environment.set_message_handler(worker.handle_message)
        worker.start(time.monotonic() - start_time)
        environment.log_event("worker_started", incarnation=worker.incarnation, refusal=refusal)
        if remaining_drain_s is not None:
            start_drain(remaining_drain_s)
        tasks += [asyncio.create_task(service(worker, environment)) for service in services]
        if is_idle:
            tasks.append(asyncio.create_task(_report_starvation(worker, environment, queue)))
        tasks.append(asyncio.create_task(serve_reloads()))
        tasks.append(asyncio.create_task(wait_for_drain()))
        for task in (await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED))[0]:
            task.result()
        environment.log_event("worker_stopped", is_released=worker.is_released)
    finally:
        for task in tasks:
            task.cancel()
        environment.close()
        environment.join_lanes(_LANE_EXIT_TIMEOUT_S)
