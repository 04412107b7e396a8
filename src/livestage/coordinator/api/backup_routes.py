"""Handlers for `livestage backup`, and for `livestage restore`, which needs no leader."""

import asyncio
import os
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec
import xxhash
from aiohttp import web
from msgspec import Struct

from livestage.coordinator import schema
from livestage.coordinator.api.http import (
    await_callback,
    create_json_response,
    create_msgpack_response,
    iterate_body,
    parse_json_body,
    parse_query,
    read_body,
)
from livestage.coordinator.api.log_routes import run_file_operation
from livestage.coordinator.errors import ConflictError, UnavailableError
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.restoration import assess_restore
from livestage.protocol import api
from livestage.protocol.backups import (
    MAX_STATE_BYTES,
    BackupRecord,
    RestoreReport,
    RestoreRequest,
    StoreState,
)
from livestage.protocol.errors import InvalidInputError
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, open_private_file, publish_file
from livestage.storage.restore_files import RESTORE_DIRECTORY, RestorePlan, get_upload_path, write_plan
from livestage.storage.store_copy_file import CopyContents

RESTORE_PATHS = ("/v1/restore/check", "/v1/restore/prepare", "/v1/restore/file", "/v1/restore/install")
_SYNC_INTERVAL_BYTES = 64 << 20


class _StepQuery(Struct, forbid_unknown_fields=True):
    step: api.PositiveCount


class _FileQuery(Struct, forbid_unknown_fields=True):
    path: str
    digest: str


class BackupRoutes:
    def __init__(self, coordinator: Coordinator, request_restart: Callable[[], None]) -> None:
        self._coordinator = coordinator
        self._request_restart = request_restart
        self._directory = Path(coordinator.context.config.data_directory)
        self._file_system = LocalFileSystem(self._directory)
        self._restore_lock = asyncio.Lock()
        self._has_plan = False

    def list_routes(self) -> list[web.RouteDef]:
        check_path, prepare_path, file_path, install_path = RESTORE_PATHS
        return [
            web.get("/v1/backup/state", self._get_state),
            web.get("/v1/backup/batch", self._get_queued_batch),
            web.post("/v1/backup", self._record_backup),
            web.delete("/v1/backup", self._forget_backups),
            web.post(check_path, self._check_restore),
            web.post(prepare_path, self._prepare_restore),
            web.put(file_path, self._receive_file),
            web.post(install_path, self._install_backup),
        ]

    async def _get_state(self, request: web.Request) -> web.Response:
        await await_callback(self._coordinator.confirm_leadership)
        return create_msgpack_response(StoreState(self._coordinator.get_node().stored_values, time.time()))

    async def _get_queued_batch(self, request: web.Request) -> web.Response:
        """The answer is null for a committed step."""
        step = parse_query(request, _StepQuery).step
        return create_msgpack_response(self._coordinator.get_queued_batch(step))

    async def _record_backup(self, request: web.Request) -> web.Response:
        record = await parse_json_body(request, BackupRecord)
        await await_callback(partial(self._coordinator.record_backup, record))
        return create_json_response({})

    async def _forget_backups(self, request: web.Request) -> web.Response:
        await await_callback(partial(self._coordinator.record_backup, None))
        return create_json_response({})

    async def _assess_request(self, request: web.Request) -> tuple[RestoreRequest, RestoreReport]:
        try:
            body = msgspec.msgpack.decode(await read_body(request, MAX_STATE_BYTES), type=RestoreRequest)
            return body, assess_restore(self._coordinator.context, self._coordinator.get_node(), body.values)
        except msgspec.DecodeError as error:
            raise InvalidInputError(f"request: {error}") from None

    async def _check_restore(self, request: web.Request) -> web.Response:
        if self._has_plan:
            raise UnavailableError(f"{self._coordinator.context.name} is installing a backup")
        return create_msgpack_response((await self._assess_request(request))[1])

    async def _prepare_restore(self, request: web.Request) -> web.Response:
        """Stop leading, so that the job without batches acknowledges none."""
        _, report = await self._assess_request(request)
        if report.problem is None and (report.is_empty or not report.has_log):
            self._coordinator.get_node().await_restore()
        return create_msgpack_response(report)

    def _check_prepared(self) -> None:
        name = self._coordinator.context.name
        if not self._coordinator.get_node().is_awaiting_restore:
            raise ConflictError(f"{name} has restarted during the restore; repeat the command")
        if self._restore_lock.locked():
            raise UnavailableError(f"{name} is receiving another file of a restore")

    async def _receive_file(self, request: web.Request) -> web.Response:
        query = parse_query(request, _FileQuery)
        path, hasher, unsynced_bytes = get_upload_path(query.path), xxhash.xxh3_128(), 0
        self._check_prepared()
        async with self._restore_lock:
            try:
                await run_file_operation(self._file_system.create_directory, RESTORE_DIRECTORY)
                with open_private_file(self._directory / (path + TEMPORARY_SUFFIX)) as file:
                    async for block in iterate_body(request, api.MAX_INTEGER):
                        hasher.update(block)
                        unsynced_bytes += await run_file_operation(file.write, block)
                        if unsynced_bytes >= _SYNC_INTERVAL_BYTES:
                            await run_file_operation(os.fdatasync, file.fileno())
                            unsynced_bytes = 0
                if hasher.hexdigest() != query.digest:
                    raise InvalidInputError(f"path = {query.path!r}: the body does not match digest")
                await run_file_operation(publish_file, self._file_system, path + TEMPORARY_SUFFIX, path)
            except OSError as error:
                raise InvalidInputError(f"{query.path} was not stored: {error}") from None
        return create_json_response({})

    async def _install_backup(self, request: web.Request) -> web.Response:
        """The coordinator then starts again in this process. A repeat after that has no effect."""
        body, report = await self._assess_request(request)
        context, node = self._coordinator.context, self._coordinator.get_node()
        if report.problem is not None:
            raise ConflictError(report.problem)
        if self._has_plan or not (report.is_empty or node.is_awaiting_restore):
            return create_json_response({})
        self._check_prepared()
        if body.paths and node.log.last_step:
            raise ConflictError(f"{context.name} has a log up to step {node.log.last_step}, expected none")
        state = schema.StoredState.decode(body.values)
        contents = CopyContents(
            coordinator=context.name,
            values=body.values,
            witnesses=(schema.decode_lineage(body.values).create_witness(state.head, state.tail),),
        )
        plan = RestorePlan(body.paths, contents if report.is_empty else None)
        async with self._restore_lock:
            try:
                await run_file_operation(write_plan, self._file_system, plan)
            except OSError as error:
                raise InvalidInputError(f"the backup was not installed: {error}") from None
        self._has_plan = True
        context.environment.log_event("backup_installed", head=state.head, tail=state.tail)
        self._request_restart()
        return create_json_response({})
