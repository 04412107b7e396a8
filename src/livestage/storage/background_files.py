"""A file system for checkpoints, which prefers to write while the executor is idle.

A checkpoint takes memory bandwidth and CPU time from the passes. See journal/critical-path.md.
"""

import contextlib
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from livestage.protocol.digests import Buffer
from livestage.storage.files import LocalFileSystem
from livestage.storage.io_priority import use_idle_io_priority

MIN_BYTES_PER_S = 250e6
"""The rate while the executor is busy. A slower disk never waits."""


class BackgroundFileSystem(LocalFileSystem):
    def __init__(self, root: Path, executor_idle: threading.Event, has_idle_priority: bool = False) -> None:
        super().__init__(root)
        self._executor_idle = executor_idle
        self._has_idle_priority = has_idle_priority
        self._next_write_time = 0.0

    def write(self, path: str, offset: int, parts: Sequence[Buffer]) -> None:
        self._executor_idle.wait(self._next_write_time - time.monotonic())
        self._next_write_time = time.monotonic() + sum(map(len, parts)) / MIN_BYTES_PER_S
        # Only the data waits for an idle disk. A sync could hold the journal, which step records need.
        with use_idle_io_priority() if self._has_idle_priority else contextlib.nullcontext():
            super().write(path, offset, parts)
