"""Submits each batch as soon as its rows exist. What the streams of rows and of series have in common.

A chunk is stored before any batch with its rows is submitted, so the deletion of its file loses none.
"""

import abc
import itertools
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import NamedTuple, NoReturn

from livestage.feed.batcher import Batcher
from livestage.feed.rows import RejectedRow
from livestage.feed.source import Chunk, Position, Source
from livestage.feed.state import FeedState
from livestage.feed.submission import Submitter
from livestage.protocol.errors import InvalidInputError


class ResumeOptions(NamedTuple):
    should_discard_removed: bool = False
    should_forget_positions: bool = False
    iterate_cursors: Callable[[], Iterable[str]] = tuple
    """Yields the producer's cursors that the job's log still has, oldest first."""
    on_rejected: Callable[[list[RejectedRow]], None] | None = None


@dataclass
class Stream(abc.ABC):
    _source: Source
    batcher: Batcher
    _submitter: Submitter
    _state: FeedState
    _options: ResumeOptions

    def __post_init__(self) -> None:
        self._notices = self.batcher.notices
        self._read_positions: dict[str, Position] = {}
        """After the stored chunks, the most recently advanced last."""

    def run(self, cursor: str | None) -> None:
        """Continue after `cursor`. Rows that complete no batch are left for the next run."""
        self._source.prepare_schema()
        self._resume(cursor)
        for chunk in itertools.chain(self._source.read_chunks(self._read_positions), [None]):
            self._state.properties.schema = self._source.schema
            if chunk is None:
                self._finish_pass()
            else:
                self._add_chunk(chunk)

    @abc.abstractmethod
    def finish_run(self) -> int:
        """Return the count of rows that await a batch. Raise if the source had too few for a first one."""

    @abc.abstractmethod
    def _resume(self, cursor: str | None) -> None:
        """Set `_read_positions`, and submit the batches of the stored chunks."""

    @abc.abstractmethod
    def _add_chunk(self, chunk: Chunk) -> None: ...

    @abc.abstractmethod
    def _finish_pass(self) -> None:
        """The source has no further rows for now."""

    def _advance_position(self, chunk: Chunk) -> None:
        self._read_positions.pop(chunk.partition, None)
        self._read_positions[chunk.partition] = chunk.get_position()

    def _select_discarded(self, stored: Collection[str], existing: Collection[str]) -> set[str]:
        """Return the partitions of `stored` whose rows `--discard-removed` drops."""
        removed = set(stored).difference(existing) if self._options.should_discard_removed else set()
        return removed & self._state.properties.invalid_partitions or removed

    def _reject_rows(
        self, error: Exception, chunks: Iterable[tuple[int, str]], invalid: set[str], suspect: set[str]
    ) -> NoReturn:
        """Delete the stored rows of the `invalid` partitions that exist, so that they can be corrected.

        `chunks` has the id and the partition of each stored chunk.
        """
        existing = self._source.check_partitions({}, self._read_positions).keys()
        self._state.delete_chunks(chunk_id for chunk_id, key in chunks if key in invalid and key in existing)
        self._state.properties.invalid_partitions = invalid - existing
        self._state.commit()
        if (invalid or suspect) <= existing:
            raise error
        raise InvalidInputError(
            f"{error}. If the rows from a removed file are the cause, pass --discard-removed"
        ) from error
