"""The coordinator process: it connects the protocol logic to sockets, the disk, the store and signals."""

import asyncio
import contextlib
import gc
import logging
import signal
import sys
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from livestage.coordinator.api.server import serve_api
from livestage.coordinator.context import Context
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.snapshots.initial import InitialSnapshot
from livestage.coordinator.stores import open_store
from livestage.protocol.config_files import load_manifest
from livestage.protocol.digests import compute_marker_checksum
from livestage.protocol.environment import FileSystem
from livestage.protocol.errors import CorruptDataError, InvalidInputError, InvariantError
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import CoordinatorConfig, CoordinatorEndpoint
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.files import (
    LocalFileSystem,
    lock_directory,
    read_small_file,
    write_file_atomically,
)
from livestage.storage.restore_files import install_uploads
from livestage.storage.snapshot_check import verify_snapshot
from livestage.transport.environment import AsyncioEnvironment, run_event_loop
from livestage.transport.event_log import abort_process
from livestage.transport.name_cache import NameCache

OWNER_FILE = "owner.json"
OWNER_FORMAT_VERSION = 1
RESIGN_TIMEOUT_S = 2.0
_LANE_EXIT_TIMEOUT_S = 1.0
_GIL_SWITCH_INTERVAL_S = 0.001
_COLLECTION_THRESHOLD = 100_000
"""More objects than one step's votes and views have at 1,000 workers, so that those cause no collection."""
_COLLECTION_INTERVAL_S = 60.0


class _Owner(Struct, frozen=True):
    """The contents of `OWNER_FILE`. The checksum tells a damaged file from another job's."""

    format_version: int
    job_id: str
    checksum: str


def run_coordinator(config: CoordinatorConfig, config_path: Path | None = None) -> int:
    """Run until SIGTERM or SIGINT, resign, and return the exit code. A join reads `config_path` again."""
    manifest = load_manifest(config.manifest)
    endpoint = next((endpoint for endpoint in config.coordinators if endpoint.name == config.name), None)
    if endpoint is None:
        raise InvalidInputError(f"name = {config.name!r}: it is not in the list of coordinators")
    sys.setswitchinterval(_GIL_SWITCH_INTERVAL_S)
    file_system = LocalFileSystem(Path(config.data_directory))
    with lock_directory(Path(config.data_directory)):
        damage = _claim_data_directory(file_system, config, manifest.job_id)
        if manifest.config.initial_snapshot is not None:
            InitialSnapshot(config, manifest).add_to_log()
        gc.freeze()
        gc.set_threshold(_COLLECTION_THRESHOLD)
        while True:
            install_uploads(Path(config.data_directory))
            if not run_event_loop(_serve(config, config_path, endpoint, manifest, file_system, damage)):
                return 0


def _claim_data_directory(file_system: FileSystem, config: CoordinatorConfig, job_id: str) -> str | None:
    """Return the damage that was repaired, if any."""
    damage = None
    with contextlib.suppress(FileNotFoundError, CorruptDataError, msgspec.DecodeError, UnicodeDecodeError):
        file_system.get_size(OWNER_FILE)  # A missing file is no damage.
        damage = f"{OWNER_FILE} was damaged, and was rewritten"
        owner = msgspec.json.decode(read_small_file(file_system, OWNER_FILE), type=_Owner)
        if owner.checksum == compute_marker_checksum(owner.format_version, owner.job_id):
            if owner.format_version != OWNER_FORMAT_VERSION:
                raise InvalidInputError(
                    f"data_directory = {config.data_directory!r}: {OWNER_FILE} has format_version "
                    f"{owner.format_version}, expected {OWNER_FORMAT_VERSION}"
                )
            if owner.job_id == job_id:
                return None
            raise InvalidInputError(
                f"data_directory = {config.data_directory!r}: it belongs to job_id {owner.job_id!r}, but the "
                f"manifest has {job_id!r}; give each job a directory of its own"
            )
    owner = _Owner(OWNER_FORMAT_VERSION, job_id, compute_marker_checksum(OWNER_FORMAT_VERSION, job_id))
    write_file_atomically(file_system, OWNER_FILE, [msgspec.json.encode(owner)])
    return damage


class _EventLogHandler(logging.Handler):
    """Keeps standard error one JSON object per line when aiohttp logs a failed request."""

    def __init__(self, environment: AsyncioEnvironment) -> None:
        super().__init__(logging.WARNING)
        self._environment = environment

    def emit(self, record: logging.LogRecord) -> None:
        self._environment.log_event("library_error", logger=record.name, message=self.format(record))


async def _resolve_own_host(context: Context, address: str) -> None:
    while not context.own_ip_addresses:
        try:
            targets = await NameCache().resolve_address(address)
            context.own_ip_addresses = frozenset(target[0] for _, target in targets)
        except OSError:
            await asyncio.sleep(TIMEOUTS.demotion_s)


async def _collect_garbage_periodically() -> None:
    """A follower needs days to reach `_COLLECTION_THRESHOLD`, and its reference cycles own native memory."""
    while True:
        await asyncio.sleep(_COLLECTION_INTERVAL_S)
        gc.collect()


async def _serve(
    config: CoordinatorConfig,
    config_path: Path | None,
    endpoint: CoordinatorEndpoint,
    manifest: JobManifest,
    file_system: FileSystem,
    damage: str | None,
) -> bool:
    """Return whether to start again, which installs a backup."""
    loop = asyncio.get_running_loop()
    stop_requested, resigned = asyncio.Event(), asyncio.Event()
    is_signalled = False

    def handle_signal() -> None:
        nonlocal is_signalled
        is_signalled = True
        stop_requested.set()

    for signal_number in (signal.SIGTERM, signal.SIGINT):
        loop.add_signal_handler(signal_number, handle_signal)
    async with contextlib.AsyncExitStack() as stack:
        stack.callback(loop.create_task(_collect_garbage_periodically()).cancel)
        store = open_store(config.store, manifest.job_id)
        stack.push_async_callback(store.close)
        environment = AsyncioEnvironment(config.name, config.tls, manifest.job_id)
        stack.callback(environment.join_lanes, _LANE_EXIT_TIMEOUT_S)
        stack.callback(environment.close)
        loop.set_exception_handler(lambda _, context: _handle_loop_error(environment, context))
        logging.getLogger().addHandler(log_handler := _EventLogHandler(environment))
        stack.callback(logging.getLogger().removeHandler, log_handler)
        store.on_error_changed = lambda error: environment.log_event("store_error", error=error)
        coordinator = Coordinator(
            environment,
            file_system,
            store,
            manifest,
            config,
            lambda path: verify_snapshot(Path(config.data_directory, path)),
        )
        stack.callback(loop.create_task(_resolve_own_host(coordinator.context, endpoint.address)).cancel)
        environment.set_message_handler(coordinator.handle_message)
        environment.defer_worker_reads()
        environment.listen(endpoint.address, config.listen_host)
        await stack.enter_async_context(
            serve_api(
                coordinator,
                store,
                config,
                endpoint.api_address,
                stop_requested.set,
                config_path,
            )
        )
        if damage is not None:
            coordinator.report_disk_problem(damage)
        coordinator.start()
        environment.log_event("coordinator_started", job_id=manifest.job_id, api_address=endpoint.api_address)
        await stop_requested.wait()
        environment.run_callback(coordinator.resign, resigned.set)
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(resigned.wait(), RESIGN_TIMEOUT_S)
        environment.log_event("coordinator_stopped", has_resigned=resigned.is_set())
    return not is_signalled


def _handle_loop_error(environment: AsyncioEnvironment, context: dict[str, Any]) -> None:
    error = context.get("exception")
    if isinstance(error, InvariantError):
        abort_process(error)
    environment.log_event("event_loop_error", message=context["message"], error=repr(error))
