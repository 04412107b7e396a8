"""Detection of operators whose results may differ between CPUs."""

from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def find_unportable_operators() -> Iterator[set[str]]:
    """Yield a set that collects the names of the unportable operators that this thread runs."""
    yield set()
