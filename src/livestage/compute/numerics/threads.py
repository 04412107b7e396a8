"""Parallelism that cannot change bits: independent functions on a shared thread pool."""

import os
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor, wait
from typing import TypeVar

import torch

from livestage.compute.numerics import _native
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import MAX_CORE_COUNT

Result = TypeVar("Result")

_core_count = 1
_executor: ThreadPoolExecutor | None = None
_thread_state = threading.local()


def get_core_count() -> int:
    """Return the `core_count` of the last `activate_profile` call."""
    return _core_count


def set_core_count(core_count: int) -> None:
    global _core_count
    if not 1 <= core_count <= MAX_CORE_COUNT:
        raise InvalidInputError(f"core_count must be between 1 and {MAX_CORE_COUNT}, got {core_count}")
    if core_count != _core_count:
        _core_count = core_count
        _native.set_thread_count(core_count)
        _discard_executor()


def run_parallel(functions: Sequence[Callable[[], Result]]) -> list[Result]:
    """Call independent `functions` on up to `core_count` threads, and return their results in order.

    The functions run with the caller's autograd mode. If some raise, the first of them in `functions`
    determines the exception, and none is still running. A nested call runs on its own thread.
    """
    global _executor
    if _core_count == 1 or len(functions) < 2 or getattr(_thread_state, "is_pool_thread", False):
        return [function() for function in functions]
    executor = _executor = _executor or ThreadPoolExecutor(_core_count, "numerics")
    is_grad_enabled = torch.is_grad_enabled()
    futures = [executor.submit(_run_on_pool_thread, function, is_grad_enabled) for function in functions]
    wait(futures)
    return [future.result() for future in futures]


def _run_on_pool_thread(function: Callable[[], Result], is_grad_enabled: bool) -> Result:
    _thread_state.is_pool_thread = True
    with torch.set_grad_enabled(is_grad_enabled):
        return function()


def _discard_executor() -> None:
    """The executor's threads exit once it is garbage-collected. A forked child has none of them."""
    global _executor
    _executor = None


os.register_at_fork(after_in_child=_discard_executor)
