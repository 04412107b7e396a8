"""Handlers that read this coordinator's log, and that trim it behind a snapshot."""

import asyncio
import contextlib
import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TypeVar

from aiohttp import web
from msgspec import Struct

from livestage.coordinator.api.http import (
    ApiError,
    allows_peer_reads,
    await_callback,
    create_json_response,
    create_msgpack_response,
    iterate_body,
    parse_query,
    repeat_authorization,
)
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.log.base_snapshot import RESERVED_DISK_BYTES, compute_required_bytes
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.snapshots.keeper import SnapshotKeeper
from livestage.protocol import api
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.records import CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.batch_index import BatchIndexWriter, read_block
from livestage.storage.files import LocalFileSystem, open_private_file
from livestage.storage.log import BASE_SNAPSHOT_FILE, LOG_DIRECTORY, LogEntry
from livestage.storage.snapshot_check import read_snapshot_step
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE

_UPLOAD_FILE = "upload.tmp"
_BLOCK_BYTES = 1 << 20
_SYNC_INTERVAL_BYTES = 16 << 20
"""Bounds the dirty pages that a sync of the live log can have to wait for."""
_INDEX_PAUSE_S = 0.05
"""Between two segments, so that indexing a long log leaves the interpreter to the event loop."""
_FILE_EXECUTOR = ThreadPoolExecutor(8, thread_name_prefix="log-files")
"""On a hung volume each request blocks a thread. Submissions and probes need the default executor."""

T = TypeVar("T")


class _EntriesQuery(Struct, forbid_unknown_fields=True):
    first_step: api.PositiveCount
    last_step: api.PositiveCount


class _StepQuery(Struct, forbid_unknown_fields=True):
    step: api.PositiveCount


class LogRoutes:
    def __init__(self, coordinator: Coordinator, config: CoordinatorConfig, keeper: SnapshotKeeper) -> None:
        self._keeper = keeper
        self._coordinator = coordinator
        self._directory = Path(config.data_directory) / LOG_DIRECTORY
        self._file_system = LocalFileSystem(Path(config.data_directory))
        self._base_path = self._directory / BASE_SNAPSHOT_FILE
        self._upload_lock = asyncio.Lock()
        (self._directory / _UPLOAD_FILE).unlink(missing_ok=True)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/v1/log", self._get_info),
            web.get("/v1/log/entries", self._get_entries),
            web.get("/v1/log/index", self._get_index_block),
            web.get("/v1/log/base", partial(_send_file, self._base_path)),
            web.get("/v1/log/initial", partial(_send_file, self._directory / INITIAL_SNAPSHOT_FILE)),
            web.get("/v1/log/snapshot", self._get_snapshot),
            web.put("/v1/log/base", self._trim_log),
        ]

    async def maintain_batch_index(self) -> None:
        """Index each segment before a trim can delete it. A failed one is repeated while the log has it."""
        writer = BatchIndexWriter(self._file_system)
        while True:
            await asyncio.sleep(TIMEOUTS.silence_s)
            first_step, head = self._coordinator.get_first_local_log_step(), self._coordinator.get_head()
            for start in writer.list_pending_segments(first_step, head):
                with contextlib.suppress(OSError, CorruptDataError):
                    if not await run_file_operation(writer.index_segment, start):
                        continue
                await asyncio.sleep(_INDEX_PAUSE_S)

    async def _get_index_block(self, request: web.Request) -> web.Response:
        step = parse_query(request, _StepQuery).step
        return create_msgpack_response(await run_file_operation(read_block, self._file_system, step))

    def _read_base_step(self) -> int | None:
        try:
            return read_snapshot_step(self._base_path)
        except InvalidInputError:
            return None

    async def _get_info(self, request: web.Request) -> web.Response:
        coordinator, can_read_peers = self._coordinator, allows_peer_reads(request)
        local_step = coordinator.get_first_local_log_step()
        first_step = coordinator.get_first_log_step() if can_read_peers else local_step
        base_step = coordinator.get_peer_base_step()
        if first_step == local_step:
            has_fallback = can_read_peers and (base_step is not None or first_step == 1)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(TIMEOUTS.silence_s if has_fallback else None):
                    local_base_step = await run_file_operation(self._read_base_step)
                    if local_base_step is not None or first_step == 1 or not can_read_peers:
                        base_step = local_base_step
        return create_json_response(api.LogInfo(first_step, coordinator.get_head(), base_step))

    async def _get_entries(self, request: web.Request) -> web.Response:
        query, coordinator = parse_query(request, _EntriesQuery), self._coordinator
        read = coordinator.read_entries if allows_peer_reads(request) else coordinator.read_local_entries
        entries: list[LogEntry] = await await_callback(partial(read, query.first_step, query.last_step))
        if not entries:
            raise UnavailableError(
                f"first_step = {query.first_step}: this coordinator's log does not have it"
            )
        return create_msgpack_response(
            api.EntriesResponse([(e.record, memoryview(e.batch)) for e in entries])
        )

    async def _get_snapshot(self, request: web.Request) -> web.StreamResponse:
        return await _send_file(
            self._keeper.directory.get_path(parse_query(request, _StepQuery).step), request
        )

    async def _trim_log(self, request: web.Request) -> web.Response:
        """Trimming deletes old batches for good, so the snapshot is checked as stored on this disk."""
        step = parse_query(request, _StepQuery).step
        if self._upload_lock.locked():
            raise UnavailableError("another snapshot is being stored")
        async with self._upload_lock:
            base_step = await run_file_operation(self._read_base_step)
            if base_step is not None and step < base_step:
                raise InvalidInputError(
                    f"step = {step}: the log's base snapshot is newer, at step {base_step}"
                )
            records: list[CommitRecord] = await await_callback(
                lambda done: self._coordinator.read_local_commits(step, step, done)
            )
            if not records:
                raise UnavailableError(f"step = {step}: this coordinator's log does not have it yet")
            try:
                await self._receive_snapshot(request)
                await self._keeper.check_file(self._directory / _UPLOAD_FILE, step)
                try:
                    await self._keeper.trim_log(self._directory / _UPLOAD_FILE, step)
                except OSError as error:  # The step is stored, and the file can have been renamed.
                    raise UnavailableError(
                        f"the trim up to step {step} is incomplete, and can still take effect: {error}"
                    ) from None
            except (OSError, CorruptDataError) as error:
                raise InvalidInputError(f"the snapshot was not stored: {error}") from None
            finally:
                with contextlib.suppress(OSError):
                    await run_file_operation((self._directory / _UPLOAD_FILE).unlink)
        return create_json_response(
            api.LogInfo(self._coordinator.get_first_local_log_step(), self._coordinator.get_head(), step)
        )

    async def _receive_snapshot(self, request: web.Request) -> None:
        free_bytes = await self._keeper.free_space(compute_required_bytes(request.content_length or 0))
        max_bytes = max(free_bytes // 2, free_bytes - RESERVED_DISK_BYTES)
        unsynced_bytes = 0
        with open_private_file(self._directory / _UPLOAD_FILE) as file:
            async for block in iterate_body(request, max_bytes):
                unsynced_bytes += await run_file_operation(file.write, block)
                if unsynced_bytes >= _SYNC_INTERVAL_BYTES:
                    await run_file_operation(os.fdatasync, file.fileno())
                    unsynced_bytes = 0


async def run_file_operation(operation: Callable[..., T], *arguments: object) -> T:
    return await asyncio.get_running_loop().run_in_executor(_FILE_EXECUTOR, operation, *arguments)


async def _send_file(path: Path, request: web.Request) -> web.StreamResponse:
    try:
        file = await run_file_operation(lambda: path.open("rb"))
    except FileNotFoundError:
        raise ApiError(api.ErrorCode.NOT_FOUND, f"this coordinator's log has no {path.name}") from None
    response = web.StreamResponse()
    with file, contextlib.suppress(ConnectionError):  # The client sees that the body is short.
        response.content_length = os.fstat(file.fileno()).st_size
        await response.prepare(request)
        while block := await run_file_operation(file.read, _BLOCK_BYTES):
            try:
                repeat_authorization()
            except LivestageError:
                request.protocol.force_close()
                break
            await response.write(block)
    return response
