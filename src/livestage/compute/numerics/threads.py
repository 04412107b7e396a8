"""Parallelism that cannot change bits: independent functions on a shared thread pool."""

import os
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

from livestage.protocol.errors import InvalidInputError

MAX_CORE_COUNT = 256

Result = TypeVar("Result")

_core_count = 1
_executor: ThreadPoolExecutor | None = None


def get_core_count() -> int:
    return _core_count


def set_core_count(core_count: int) -> None:
    global _core_count
    if not 1 <= core_count <= MAX_CORE_COUNT:
        raise InvalidInputError(f"core_count must be between 1 and {MAX_CORE_COUNT}, got {core_count}")
    if core_count != _core_count:
        _core_count = core_count
        _discard_executor()


def run_parallel(functions: Sequence[Callable[[], Result]]) -> list[Result]:
    """Call independent `functions` on up to `core_count` threads and return their results in order."""
    global _executor
    if _core_count == 1 or len(functions) < 2:
        return [function() for function in functions]
    if _executor is None:
        _executor = ThreadPoolExecutor(_core_count, "numerics")
    futures = [_executor.submit(function) for function in functions]
    wait(futures)
    return [future.result() for future in futures]


def _discard_executor() -> None:
    global _executor
    _executor = None


os.register_at_fork(after_in_child=_discard_executor)
