"""The position in each file that has been read, also in those that were removed since."""

import itertools
import posixpath
from collections.abc import Hashable, Iterable, Mapping

from livestage.feed.csv_reader.rows import RowPrefix
from livestage.feed.csv_reader.tables import HeaderHistory
from livestage.feed.file_content import compute_window_key, iterate_line_windows
from livestage.feed.file_names import get_unrotated_stem
from livestage.feed.file_reader import Position

MAX_REMOVED_FILES = 16_384
"""Positions of removed files that are kept, so that a file which returns is not read twice."""


class PositionTable:
    """A file gets an id with its first row."""

    def __init__(self) -> None:
        self.positions: dict[int, Position] = {}
        self.file_ids: dict[str, int] = {}
        """Of the files that are not removed, by name."""
        self.next_file_id = 0
        self.legacy_ids: set[int] = set()
        """Of the files that only the values of their legacy rows identify."""
        self.header_histories: dict[tuple[str, ...], HeaderHistory] = {}
        """By the titles."""
        self._removed_ids: dict[int, None] = {}
        """Oldest first."""
        self._ids_by_key: dict[Hashable, set[int]] = {}
        self._updated_ids: set[int] = set()

    def set_positions(self, positions: Mapping[int, Position]) -> None:
        for file_id, position in positions.items():
            self._delete_position(file_id)
            self.next_file_id = max(self.next_file_id, file_id + 1)
            if position.prefix.row_count:
                self.positions[file_id] = position
                self._updated_ids.add(file_id)
                if position.legacy_row_count and position.content is None:
                    self.legacy_ids.add(file_id)
                self._extend_header_history(position)
                for key in _list_keys(position):
                    self._ids_by_key.setdefault(key, set()).add(file_id)
                if position.is_removed:
                    self._removed_ids[file_id] = None
                else:
                    self.file_ids[position.name] = file_id

    def get_position(self, name: str) -> Position | None:
        return self.positions.get(self.file_ids.get(name, -1))

    def get_present_ids(self) -> set[int]:
        return set(self.file_ids.values())

    def pop_updated_positions(self) -> dict[int, Position]:
        updated_ids, self._updated_ids = self._updated_ids, set()
        return {file_id: self.positions[file_id] for file_id in sorted(updated_ids)}

    def find_candidates(self, line_checksums: Iterable[int], first_row: RowPrefix | None) -> set[int]:
        """Return the files that may share their first rows with a file that has these."""
        return set().union(*(self._ids_by_key.get(key, ()) for key in (*line_checksums, first_row)))

    def find_overlapping_ids(self, start: Position, chunks: Iterable[bytes]) -> set[int]:
        """Return the files with a tail or a window in `chunks`, the bytes of the new file `start`.

        `chunks` is read only if some file had the stem or the inode of `start`.
        """
        if start.content is None or self._ids_by_key.keys().isdisjoint(_list_file_system_keys(start)):
            return set()
        keys = (key for lines in iterate_line_windows(chunks) for key in (lines, compute_window_key(lines)))
        return {i for key in filter(self._ids_by_key.__contains__, keys) for i in self._ids_by_key[key]} | {
            file_id
            for file_id in self._ids_by_key.get(start.content.sample[:2], ())
            if (content := self.positions[file_id].content) and content.ends_with_start_of(start.content)
        }

    def evict_removed_positions(self, max_count: int) -> None:
        """Call it only when every listed file is identified."""
        for _ in range(min(max_count, len(self._removed_ids) - MAX_REMOVED_FILES)):
            self._delete_position(next(iter(self._removed_ids)))

    def _extend_header_history(self, position: Position) -> None:
        if position.anchor and (header := position.get_header()):
            titles, decisions = tuple(header.titles), position.decisions
            earlier = self.header_histories.get(titles, HeaderHistory(header, (), False, False))
            has_other_clock = position.anchor.reader_state.has_other_clock or decisions.is_other_clock_assumed
            rows = (record.cells for record in (*earlier.last_header.sample[:1], *header.sample[-1:]))
            varying_indices = {i for i, cells in enumerate(zip(*rows, strict=False)) if cells[0] != cells[-1]}
            self.header_histories[titles] = HeaderHistory(
                header,
                earlier.sql_clock_indices or decisions.sql_clock_indices,
                earlier.has_other_clock or has_other_clock,
                bool(position.anchor.reader_state.first_date),
                earlier.varying_indices | varying_indices,
            )

    def _delete_position(self, file_id: int) -> None:
        if (position := self.positions.pop(file_id, None)) is None:
            return
        if self.file_ids.get(position.name) == file_id:
            del self.file_ids[position.name]
        self._removed_ids.pop(file_id, None)
        self._updated_ids.discard(file_id)
        self.legacy_ids.discard(file_id)
        for key in _list_keys(position):
            self._ids_by_key[key].remove(file_id)
            if not self._ids_by_key[key]:
                del self._ids_by_key[key]


def _list_keys(position: Position) -> set[Hashable]:
    """The last sampled line finds a file whose first line was edited."""
    sample = position.content.sample if position.content else ()
    keys = {position.first_row, *sample[:1], *sample[-1:], *_list_file_system_keys(position)}
    if position.content and position.content.has_distinct_tail():
        keys |= {position.content.tail, *itertools.pairwise(position.content.tail)}
    return keys | set(filter(None, position.content.windows if position.content else ()))


def _list_file_system_keys(position: Position) -> set[Hashable]:
    stems = (posixpath.basename(get_unrotated_stem(name)) for name in position.list_names())
    return {("inode", position.signature.inode), *stems}
