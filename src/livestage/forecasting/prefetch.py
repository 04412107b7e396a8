"""Runs an iterator ahead on a thread. pyarrow, NumPy and PyTorch release the GIL, so both sides advance."""

import queue
import threading
from collections.abc import Iterable, Iterator
from typing import TypeVar

T = TypeVar("T")


def prefetch_items(items: Iterable[T], max_count: int) -> Iterator[T]:
    """Yield `items`, and raise their error after the earlier ones. At most `max_count` wait in memory.

    The thread is a daemon, since it can be blocked on a pipe when the consumer stops.
    """
    results: queue.SimpleQueue[tuple[T] | BaseException | None] = queue.SimpleQueue()
    capacity, is_abandoned = threading.Semaphore(max_count), threading.Event()

    def produce_items() -> None:
        try:
            for item in items:
                results.put((item,))
                capacity.acquire()
                if is_abandoned.is_set():
                    return
            results.put(None)
        except BaseException as error:
            results.put(error)

    threading.Thread(target=produce_items, name="prefetch", daemon=True).start()
    try:
        while (result := results.get()) is not None:
            if isinstance(result, BaseException):
                raise result
            capacity.release()
            yield result[0]
    finally:
        is_abandoned.set()
        capacity.release()
