"""Copies the batch index of trimmed steps from the peers, as a new disk or a damaged block requires."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path
from typing import NamedTuple

from livestage.coordinator.api.http import await_callback
from livestage.coordinator.api.log_routes import run_file_operation
from livestage.coordinator.machine import Coordinator
from livestage.protocol.errors import LivestageError
from livestage.protocol.records import CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage import log_format
from livestage.storage.batch_index import IndexBlock, decode_preceding_block, read_block, write_block
from livestage.storage.files import LocalFileSystem

_POLL_INTERVAL_S = 0.01


class _Range(NamedTuple):
    """Steps whose blocks are unchecked. The hash chain leads from the end to the start."""

    steps: range
    last_hash: bytes


class IndexCopier:
    def __init__(self, coordinator: Coordinator, data_directory: Path) -> None:
        self._coordinator = coordinator
        self._file_system = LocalFileSystem(data_directory)
        self._ranges: list[_Range] = []
        self._first_log_step = 1

    async def copy_missing_blocks(self) -> None:
        """Check each block once. One that no peer has, as after an earlier release's trim, is asked again."""
        while True:
            await asyncio.sleep(TIMEOUTS.trend_s if self._ranges else TIMEOUTS.silence_s)
            with contextlib.suppress(LivestageError, OSError):
                await self._add_trimmed_steps()
                self._ranges = [rest for item in self._ranges if (rest := await self._copy_range(item)).steps]

    async def _add_trimmed_steps(self) -> None:
        if (step := self._coordinator.get_first_local_log_step()) > self._first_log_step:
            records: list[CommitRecord] = await await_callback(
                partial(self._coordinator.read_local_commits, step, step)
            )
            for record in records:
                self._ranges.append(_Range(range(self._first_log_step, step), record.previous_hash))
                self._first_log_step = step

    async def _copy_range(self, item: _Range) -> _Range:
        """Return the part of `item` that ends with a block that no coordinator has supplied."""
        while item.steps:
            start = log_format.get_segment_start(item.steps[-1])
            data = await run_file_operation(read_block, self._file_system, start)
            block = decode_preceding_block(data, start, item.last_hash) or await self._copy_block(start, item)
            if block is None:
                break
            item = _Range(range(item.steps.start, start), block.previous_hash)
            await asyncio.sleep(_POLL_INTERVAL_S)  # A long index must leave the interpreter to the protocol.
        return item

    async def _copy_block(self, start: int, item: _Range) -> IndexBlock | None:
        node = self._coordinator.get_node()
        for name in node.peers.get_live_peers():
            results: list[memoryview] = []
            download = node.create_index_download(start, results.append)
            try:
                download.add_source(name)
                while download.has_sources and not results:
                    await asyncio.sleep(_POLL_INTERVAL_S)
            finally:
                download.cancel()
            if block := decode_preceding_block(data := b"".join(results), start, item.last_hash):
                await run_file_operation(write_block, self._file_system, start, data)
                return block
        return None
