"""The sizes of a `--steps` producer's batches, which locate its next row after a change of the size."""

import contextlib
import itertools
import os
from collections.abc import Iterator, Sequence
from pathlib import Path

import msgspec

from livestage.protocol.errors import CorruptDataError
from livestage.storage.files import TEMPORARY_SUFFIX, LocalFileSystem, publish_file


class BatchSizes:
    """`paths` are the producer's files in this job and in its predecessors, newest first."""

    def __init__(self, paths: Sequence[Path]) -> None:
        self._paths = paths
        self._sizes: dict[int, int] = {}
        """By the last sequence number before the batches of each size, in ascending order."""
        if path := next(filter(os.path.exists, paths), None):
            try:
                self._sizes = msgspec.json.decode(path.read_bytes(), type=dict[int, int])
            except msgspec.DecodeError as error:
                raise CorruptDataError(f"{path} is corrupt: {error}. Restore or delete it") from error

    def set_size(self, last_sequence: int, row_count: int, includes_last_batch: bool) -> None:
        """Without a record, all earlier batches are taken to have `row_count` rows."""
        sizes = self._sizes = {start: size for start, size in self._sizes.items() if start < last_sequence}
        sizes[max(sizes, default=0) if includes_last_batch or not sizes else last_sequence] = row_count

    def iterate_earlier_sizes(self) -> Iterator[int]:
        """Yield the row count of each batch before the last change of the size."""
        for start, stop in itertools.pairwise(self._sizes):
            yield from itertools.repeat(self._sizes[start], stop - start)

    def write_file(self) -> None:
        """`--steps` also runs without a writable directory."""
        for path in self._paths[:1]:
            with contextlib.suppress(OSError):
                directory, temporary_name = LocalFileSystem(path.parent), path.name + TEMPORARY_SUFFIX
                path.with_name(temporary_name).write_bytes(msgspec.json.encode(self._sizes))
                publish_file(directory, temporary_name, path.name)
