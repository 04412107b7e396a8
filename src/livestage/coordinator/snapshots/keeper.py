"""Applies `policy` to this coordinator's disk, and reports that disk's space."""

import asyncio
import contextlib
import math
import secrets
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

from msgspec.structs import replace

from livestage.coordinator.api.http import OPERATION_TIMEOUT_S, await_callback
from livestage.coordinator.context import TICK_INTERVAL_S
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.leader.controls import find_trim_refusal
from livestage.coordinator.log.base_snapshot import (
    RESERVED_DISK_BYTES,
    compute_required_bytes,
    compute_scrub_interval,
)
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.snapshots import policy
from livestage.coordinator.snapshots.directory import SnapshotDirectory
from livestage.coordinator.snapshots.export import list_live_members, read_record, run_export
from livestage.coordinator.snapshots.initial import InitialSnapshot
from livestage.protocol.environment import Lane
from livestage.protocol.errors import CorruptDataError, InvalidInputError, LivestageError
from livestage.protocol.messages import Role
from livestage.protocol.records import Revision
from livestage.protocol.replication import TrimRequest
from livestage.protocol.revisions import apply_revision
from livestage.protocol.snapshots import ExportTask
from livestage.protocol.text import format_size
from livestage.storage.files import LocalFileSystem, publish_file
from livestage.storage.log import BASE_SNAPSHOT_FILE, LOG_DIRECTORY
from livestage.storage.log_growth import LogGrowth, estimate_growth
from livestage.storage.log_segments import LogSegments
from livestage.storage.snapshot_check import check_snapshot

T = TypeVar("T")

POLL_INTERVAL_S = 1.0
GROWTH_INTERVAL_S = 10.0
MIN_FREE_BYTES = 4 * RESERVED_DISK_BYTES
"""Snapshots are deleted to keep this much free for the log. A new one must leave twice as much."""
FIRST_RETRY_DELAY_S = 2.0
REPORTED_FAILURE_COUNT = 3
"""Any fault of the fleet can fail an export, so only this many failures in a row are a problem."""


class SnapshotKeeper:
    def __init__(self, coordinator: Coordinator) -> None:
        self._coordinator = coordinator
        self._context = coordinator.context
        self._data_directory = Path(self._context.config.data_directory)
        self._file_system = LocalFileSystem(self._data_directory)
        self.directory = SnapshotDirectory(self._data_directory)
        self._manifest = coordinator.initial_manifest
        self._revision: Revision | None = None
        self._trim_lock = asyncio.Lock()
        self._growth = LogGrowth()
        self._growth_time = self._retry_time = self._retention_time = -math.inf
        self._failure_count = 0
        self._scrub_time = time.monotonic()
        self._scrubbed_step = 0

    async def watch_disk(self) -> None:
        """Runs beside `maintain_snapshots`, since the log also grows during an export."""
        while True:
            with contextlib.suppress(OSError, LivestageError):  # The log's own writes report a faulty disk.
                await self._update_storage()
                await self._delete_snapshots()
            await asyncio.sleep(POLL_INTERVAL_S)

    async def maintain_snapshots(self) -> None:
        with contextlib.suppress(OSError):
            await asyncio.to_thread(self.directory.delete_partial_files)
        while True:
            await asyncio.sleep(POLL_INTERVAL_S)
            node, leader = self._coordinator.node, self._coordinator.get_leader()
            is_ready = node is not None and node.has_caught_up and time.monotonic() >= self._retry_time
            self._set_storage(can_take_snapshot=is_ready and self._has_all_stages())
            if not is_ready or leader is None:
                continue
            try:
                self._update_manifest()
                await self._apply_retention()
                await self._scrub_snapshot()
                if await self._is_snapshot_due(leader):
                    await self._take_snapshot()
            except (OSError, LivestageError) as error:
                self._record_failure(error)
            else:
                self._failure_count = 0
                self._set_storage(snapshot_problem=None)

    async def scrub_initial_snapshot(self) -> None:
        """Return once the log is trimmed, since no replay then starts from that file."""
        if self._manifest.config.initial_snapshot is None:
            return
        snapshot = InitialSnapshot(self._context.config, self._coordinator.initial_manifest)
        while (node := self._coordinator.node) is None:
            await asyncio.sleep(POLL_INTERVAL_S)
        scrub_time = -math.inf
        while node.log.first_step == 1:
            if time.monotonic() >= scrub_time:
                try:
                    damage = await self._run_on_read_lane(snapshot.scrub_files)
                    node.base_snapshot.initial_problem = None
                except (OSError, LivestageError) as error:
                    damage = node.base_snapshot.initial_problem = f"its initial snapshot is damaged: {error}"
                if damage is not None:
                    self._context.report_disk_problem(damage)
                scrub_time = time.monotonic() + compute_scrub_interval(self._manifest)
            await asyncio.sleep(POLL_INTERVAL_S)
        node.base_snapshot.initial_problem = None

    async def free_space(self, byte_count: int) -> int:
        """Delete snapshots until `byte_count` bytes are free, if that suffices. Return the free bytes."""
        return await asyncio.to_thread(self.directory.reserve_space, byte_count, self._rank_steps())

    async def check_file(self, path: Path, step: int) -> None:
        """Raise unless the tensors in `path`, as this disk has them, are those that `step` committed."""
        if (record := await read_record(self._coordinator, step)) is None:
            raise UnavailableError(f"step = {step}: this coordinator's log does not have it yet")
        await self._run_on_read_lane(partial(check_snapshot, path, record))

    async def _run_on_read_lane(self, function: Callable[[], T]) -> T:
        """Unlike a thread of asyncio, a lane does not delay the exit of the process."""
        outcomes: asyncio.Queue[T | Exception] = asyncio.Queue()
        self._context.environment.submit(Lane.DISK_READ, function, outcomes.put_nowait, outcomes.put_nowait)
        if isinstance(outcome := await outcomes.get(), Exception):
            raise outcome
        return outcome

    async def trim_log(self, path: Path, step: int) -> None:
        """Move the checked snapshot `path` into the log, and trim behind it. The peers then copy it."""
        async with self._trim_lock:
            if step < (base_step := self._coordinator.get_node().base_snapshot.step):
                raise InvalidInputError(
                    f"step = {step}: the log's base snapshot is newer, at step {base_step}"
                )
            request_id = await self._reserve_base_step(step)
            source = str(path.relative_to(self._data_directory))
            target = f"{LOG_DIRECTORY}/{BASE_SNAPSHOT_FILE}"
            try:
                await asyncio.to_thread(publish_file, self._file_system, source, target)
            except OSError:
                if await asyncio.to_thread(path.exists):  # It was not renamed.
                    await self._reserve_base_step(0, withdrawn_id=request_id)
                raise
            await await_callback(self._coordinator.trim_log)
        self._context.environment.log_event("log_trimmed", base_step=step)

    async def _reserve_base_step(self, step: int, withdrawn_id: int | None = None) -> int:
        """Return the request's ID once the leader has stored that no rollback discards `step`."""
        request = TrimRequest(secrets.randbits(63), step, withdrawn_id)
        deadline = time.monotonic() + OPERATION_TIMEOUT_S
        while (response := self._coordinator.get_node().poll_trim_request(request)) is None:
            if time.monotonic() > deadline:
                raise UnavailableError(f"no leader has answered the request to trim up to step {step}")
            await asyncio.sleep(TICK_INTERVAL_S)
        if response.refusal is not None:
            raise InvalidInputError(response.refusal)
        return request.request_id

    def _set_storage(self, **changes: Any) -> None:
        self._context.storage = replace(self._context.storage, **changes)

    def _update_manifest(self) -> None:
        """Use the head's revision. A follower's copy of the store can have one that never takes effect."""
        log = self._coordinator.get_node().log
        if (record := log.records.get(log.head)) and record.spec.full_plan.revision != self._revision:
            self._revision = record.spec.full_plan.revision
            self._manifest = apply_revision(self._coordinator.initial_manifest, self._revision)

    async def _update_storage(self) -> None:
        steps, free_bytes = await asyncio.to_thread(
            lambda: (self.directory.list_steps(), self.directory.get_free_bytes())
        )
        rate = self._growth.bytes_per_s
        self._set_storage(
            snapshot_steps=steps,
            free_bytes=free_bytes,
            daily_log_bytes=self._growth.daily_bytes,
            time_to_full_s=free_bytes / rate if rate else None,
        )
        node = self._coordinator.node
        if node is not None and (not rate or time.monotonic() - self._growth_time > GROWTH_INTERVAL_S):
            self._growth_time, segments = time.monotonic(), LogSegments(self._file_system, LOG_DIRECTORY)
            with contextlib.suppress(CorruptDataError):  # The entry is trimmed, or the scrub repairs it.
                self._growth = await asyncio.to_thread(
                    estimate_growth, segments, node.log.first_step, node.log.last_step, time.time()
                )

    def _has_all_stages(self) -> bool:
        members = list_live_members(self._coordinator.get_node())
        return len({member.stage for member in members if member.role is Role.HOLDER}) == len(
            self._manifest.stages
        )

    def _get_rollbacks(self) -> policy.Rollbacks:
        return self._coordinator.get_node().copy.get_state().progress.rollbacks

    def _find_next_base(self) -> int | None:
        return policy.find_next_base(
            self._context.storage.snapshot_steps,
            self._coordinator.get_node().copy.get_state().settings.base_step,
            self._manifest.config.log_retention_steps or None,
            self._get_rollbacks(),
        )

    def _rank_steps(self) -> list[int]:
        self._update_manifest()
        steps, base_step = (
            self._context.storage.snapshot_steps,
            self._coordinator.get_node().base_snapshot.step,
        )
        revision_step = self._coordinator.get_node().copy.get_state().settings.revision_step
        return policy.rank_retained_steps(
            steps, base_step, self._find_next_base(), self._get_rollbacks(), revision_step
        )

    async def _delete_snapshots(self) -> None:
        if not (steps := self._context.storage.snapshot_steps):
            return
        retained = self._rank_steps()
        for step in set(steps).difference(retained):
            await asyncio.to_thread(self.directory.delete_snapshot, step)
        await asyncio.to_thread(self.directory.free_space, MIN_FREE_BYTES, retained)
        if missing_bytes := self._coordinator.get_node().base_snapshot.count_missing_bytes():
            await self.free_space(compute_required_bytes(missing_bytes))

    async def _apply_retention(self) -> None:
        """A refusal delays no snapshot. The next attempt waits, since each reads the whole snapshot."""
        if time.monotonic() < self._retention_time:
            return
        try:
            await self._advance_base_step()
        except InvalidInputError as error:
            self._context.environment.log_event("log_trim_refused", error=str(error))
            delay_s = self._manifest.state_bytes / policy.WRITE_BYTES_PER_S
            self._retention_time = time.monotonic() + max(FIRST_RETRY_DELAY_S, delay_s)

    async def _advance_base_step(self) -> None:
        node, step = self._coordinator.get_node(), self._find_next_base()
        state = node.copy.get_state()
        if state.get_active_rollback() is not None:
            return
        if node.base_snapshot.step > state.settings.base_step:  # An earlier version has trimmed this log.
            await self._reserve_base_step(node.base_snapshot.step)
        retention_steps = self._manifest.config.log_retention_steps or math.inf
        if step is None or not node.base_snapshot.step < step <= node.log.head - retention_steps:
            return
        if find_trim_refusal(state, step) is None and await self._verify_snapshot(step):
            await self.trim_log(self.directory.get_path(step), step)

    async def _scrub_snapshot(self) -> None:
        steps = self._rank_steps()
        if steps and time.monotonic() - self._scrub_time >= compute_scrub_interval(self._manifest):
            self._scrubbed_step = min(steps, key=lambda step: (step <= self._scrubbed_step, step))
            self._scrub_time = time.monotonic()
            await self._verify_snapshot(self._scrubbed_step)

    async def _verify_snapshot(self, step: int) -> bool:
        """Return whether the snapshot is known to be intact. A damaged one is deleted, and so replaced."""
        try:
            await self.check_file(path := self.directory.get_path(step), step)
        except UnavailableError:
            return False
        except (OSError, CorruptDataError, InvalidInputError) as error:
            if await asyncio.to_thread(path.exists):
                self._context.report_disk_problem(f"the snapshot of step {step} is damaged: {error}")
                await asyncio.to_thread(self.directory.delete_snapshot, step)
            return False
        return True

    async def _is_snapshot_due(self, leader: str) -> bool:
        if self._manifest.config.snapshot_interval_steps == 0 or not self._context.storage.can_take_snapshot:
            return False
        node, rollbacks, name = self._coordinator.get_node(), self._get_rollbacks(), self._context.name
        statuses = node.get_coordinator_statuses()
        newest_step = next(status for status in statuses if status.name == name).find_newest_snapshot(
            rollbacks
        )
        if (
            self._context.storage.snapshot_problem is None
        ):  # Only an own attempt shows that a problem has ended.
            if policy.choose_exporter(statuses, leader, rollbacks) != name:
                return False
            newest_step = max(newest_step, policy.find_replicated_step(statuses, rollbacks))
        required_steps = (node.copy.get_state().settings.revision_step, *(step for _, step in rollbacks[-1:]))
        if any(newest_step < step <= node.log.head for step in required_steps):
            return True
        interval_steps, interval_s = policy.compute_interval(self._manifest)
        if node.log.head - newest_step < interval_steps:
            return False
        record = await read_record(self._coordinator, max(newest_step + 1, node.log.first_step))
        return record is not None and abs(time.time() - record.committed_unix_s) >= interval_s

    async def _take_snapshot(self) -> None:
        directory, start_time = self.directory, time.monotonic()
        required_bytes = self._manifest.state_bytes + 2 * MIN_FREE_BYTES
        free_bytes = await asyncio.to_thread(directory.reserve_space, required_bytes, self._rank_steps()[1:])
        if free_bytes < required_bytes:
            self._failure_count = max(self._failure_count, REPORTED_FAILURE_COUNT - 1)
            raise LivestageError(
                f"it needs {format_size(required_bytes)}, and {format_size(free_bytes)} are free"
            )
        task = ExportTask(self._context.config.tls, self._manifest, str(directory.partial_path))
        try:
            await asyncio.to_thread(directory.create_directory)
            step = await run_export(self._coordinator, task)
            await self.check_file(directory.partial_path, step)
            await asyncio.to_thread(directory.publish_snapshot, step)
        finally:
            await asyncio.to_thread(directory.delete_partial_files)
        await self._update_storage()
        self._context.environment.log_event(
            "snapshot_taken", step=step, duration_s=time.monotonic() - start_time
        )

    def _record_failure(self, error: Exception) -> None:
        """Another coordinator takes the snapshots until the next attempt."""
        self._context.environment.log_event("snapshot_failed", error=str(error))
        max_delay_s = max(policy.MIN_INTERVAL_S, self._manifest.state_bytes / policy.WRITE_BYTES_PER_S)
        delay_s = min(max_delay_s, FIRST_RETRY_DELAY_S * 2 ** min(self._failure_count, 32))
        self._retry_time = time.monotonic() + delay_s
        self._failure_count += 1
        problem = str(error) if self._failure_count >= REPORTED_FAILURE_COUNT else None
        self._set_storage(can_take_snapshot=False, snapshot_problem=problem)
