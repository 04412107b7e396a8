"""Decides which listed file continues which position.

A file continues a position if it starts with the bytes that were read (or with their rows in another
notation), and the file system relates the two: see `Relation`. A file without such a start is new. Where
the content and the file system disagree, the identity is in doubt, and the user has to declare it.
"""

import contextlib
import enum
import fnmatch
import glob
import itertools
import shlex
import sys
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from msgspec import structs

from livestage.feed.csv_reader.rows import RowPrefix
from livestage.feed.file_content import compare_streams, compute_line_checksums, limit_chunks, read_head
from livestage.feed.file_names import (
    COMPRESSION_SUFFIX,
    get_rotation_index,
    get_uncompressed_base,
    get_unrotated_stem,
    is_compressed,
    is_later_part,
    is_rotated,
    may_be_derived,
    may_be_renumbered,
    may_have_other_writer,
    remove_rotation_suffix,
)
from livestage.feed.file_reader import HEAD_ROW_COUNT, FileReader, Position
from livestage.feed.file_status import Signature
from livestage.feed.notices import Notices
from livestage.feed.positions import PositionTable
from livestage.feed.sources import Source, SourceChangedError, StaleCursorError
from livestage.protocol.errors import InvalidInputError

INCOMPLETE_COPY_TIMEOUT_S = 60.0
"""With --follow, an incomplete copy of a removed file may be unchanged for this long."""
MAX_VERIFICATION_SHARE = 0.05
"""Of the time, for rereading a growing file. In between, the digest of its cursor is compared."""
MIN_INCOMPLETE_COPY_ROW_COUNT = 4
"""Without timestamps, fewer rows are often the start of some removed file."""
SCAN_ATTEMPT_COUNT = 3
"""A listing is not atomic, so a file that is being rotated can look deleted or overwritten."""

ReaderFactory = Callable[[Position, int], FileReader]
"""Takes the start, and the number of further rows to skip without comparing them."""


class Declarations(NamedTuple):
    """Patterns of names. They apply only to a file whose identity is in doubt."""

    new_files: Sequence[str] = ()
    continued_files: Sequence[str] = ()

    def is_new(self, name: str) -> bool:
        return _matches_any(name, self.new_files)

    def is_new_by_name(self, name: str) -> bool:
        """Unlike a wildcard, the name shows that the user has inspected this file."""
        return glob.escape(name) in self.new_files

    def is_continued(self, name: str) -> bool:
        return _matches_any(name, self.continued_files)

    def drop_single_files(self) -> "Declarations":
        """Return what still applies after the first pass: a later change of a named file is another case."""
        return Declarations([pattern for pattern in self.new_files if "*" in pattern])


class Relation(enum.IntEnum):
    """What relates a listed file to a position, weakest first."""

    NONE = 0
    CONVERSION = 1
    """Since the last scan, the position's file was truncated, or gave way to this (de)compressed one."""
    DERIVED_NAME = 2
    NAME = 3
    INODE = 4


class FileIdentifier:
    """Its methods raise `StaleCursorError` or `FileNotFoundError` if a file has changed since the scan."""

    def __init__(
        self, source: Source, table: PositionTable, create_reader: ReaderFactory, notices: Notices
    ) -> None:
        self._source = source
        self._table = table
        self._create_reader = create_reader
        self._notices = notices
        self.declarations = Declarations()
        self.should_follow = False
        self.may_files_overlap = False
        """A file that is no copy of another listed one is new, whatever rows the two share."""
        self.signatures: dict[str, Signature] = {}
        """From the last scan."""
        self.move_count = 0
        """Increases whenever a position gets another file, or loses its file."""
        self._verification_times: dict[int, float] = {}
        """When each file may be reread."""
        self._unverified_ids: set[int] = set()
        self._rewritten_ids: set[int] = set()
        """Of the files that got another name and other rows between the same two scans."""
        self._last_reader: FileReader | None = None
        """Reopening is slow for a compressed file, and impossible for a pipe."""

    def open_reader(self, position: Position, skip_count: int = 0) -> FileReader:
        if self._last_reader is None or self._last_reader.position is not position:
            self._last_reader = self._create_reader(position, skip_count)
        return self._last_reader

    def open_new_reader(self, name: str, skip_count: int = 0, legacy_row_count: int = 0) -> FileReader:
        start = Position(name, self.signatures[name], legacy_row_count=legacy_row_count)
        return self.open_reader(start, skip_count)

    def iterate_bytes(self, name: str) -> Iterator[bytes]:
        """An incomplete member at the end of a known file does not hide the bytes that were read.

        Any other file must not show more bytes than a reader gets, or a declaration would skip too few rows.
        """
        position = self._table.get_position(name)
        is_known = position is not None and self._has_inode(position)
        return self._source.iterate_bytes(name, self.signatures[name].inode, is_known)

    def scan_files(self) -> dict[int, InvalidInputError]:
        """List the files, and return the error of each position whose name has other content."""
        if not self._source.is_seekable:
            self._scan_stream()
            return {}
        attempt_count = 0
        while True:
            self.signatures, self._last_reader = self._source.list_files(self._notices), None
            with contextlib.suppress(FileNotFoundError, StaleCursorError):
                errors, attempt_count = self._match_files(), attempt_count + 1
                if not errors or attempt_count == SCAN_ATTEMPT_COUNT:
                    return errors

    def remove_replaced_files(self) -> None:
        """Take each changed file that has other first rows for a new one, and not for an edited one."""
        for file_id in self.scan_files():
            if not self.is_edited(file_id):
                self._remove_file(file_id)

    def is_edited(self, file_id: int) -> bool:
        """Whether a changed file may still have some of its first rows."""
        position = self._table.positions[file_id]
        try:
            return self._is_similar(position.name, position)
        except (FileNotFoundError, StaleCursorError):
            return True

    def may_be_rotating(self, file_id: int) -> bool:
        """Whether another file has a changed file's name, so that its rotated copy may still appear."""
        return not (self._has_inode(self._table.positions[file_id]) or self.is_edited(file_id))

    def verify_rows(self, file_id: int) -> FileReader:
        """Open a file that the last scan has identified. Raises if its rows are now parsed differently."""
        position = self._table.positions[file_id]
        try:
            reader = self.open_reader(position)
        except SourceChangedError as error:
            if not self.declarations.is_continued(position.name):
                raise _create_doubt_error(error.change, position.name, position) from error
            reader = self._open_declared_file(position.name, position)
        self._table.set_positions({file_id: reader.position})
        return reader

    def identify_file(self, start: Position) -> bool:
        """Return whether a file without a position is new. `start` is after its first rows.

        Otherwise it either has a position now, or is not to be read for now.
        """
        name, positions = start.name, self._table.positions
        if start.content is None:
            return True
        candidate_ids = self._table.find_candidates(start.content.sample, start.first_row)
        if self._table.legacy_ids:
            candidate_ids |= self._table.find_candidates((), self._peek_first_row(name, is_legacy=True))
        overlapping_ids = self._table.find_overlapping_ids(start, self.iterate_bytes(name))
        file_ids = {i for i in candidate_ids if _may_share_rows(start, positions[i])} | overlapping_ids
        if not file_ids:
            return True
        relations = {file_id: self._get_relation(name, positions[file_id]) for file_id in file_ids}
        ordered_ids = sorted(file_ids, key=lambda i: (-relations[i], -positions[i].prefix.row_count))
        removed_ids = [i for i in ordered_ids if positions[i].is_removed]
        present_ids = [i for i in ordered_ids if not positions[i].is_removed]
        original_ids = [
            i
            for i in present_ids
            if relations[i] and not all(may_have_other_writer(name, n) for n in positions[i].list_names())
        ]
        if any(self._continue_file(name, i) for i in removed_ids if relations[i]):
            return False
        if not self.declarations.is_new_by_name(name) and (
            any(self._is_copy(start, file_id) for file_id in original_ids)
            or any(self._may_be_moving(name, positions[i]) for i in present_ids if i not in original_ids)
        ):
            return False
        if not self.declarations.is_new(name) and any(
            self._resolve_doubt(start, i, relations[i], i in overlapping_ids)
            for i in (*removed_ids, *(() if self.may_files_overlap else original_ids))
        ):
            return False
        # A listing is not atomic. A file is a copy beside another only if both exist at once.
        present_names = [positions[i].name for i in present_ids]
        if not (
            all(self._source.read_signature(n).has_inode_of(self.signatures[n]) for n in present_names)
            and start.content.is_start_of(self.iterate_bytes(name))
        ):
            raise StaleCursorError
        return True

    def _skip_read_rows(self, name: str, position: Position) -> FileReader:
        return self.open_new_reader(name, position.prefix.row_count, position.legacy_row_count)

    def _open_declared_file(self, name: str, position: Position) -> FileReader:
        reader = self._skip_read_rows(name, position)
        row_count = reader.position.prefix.row_count
        is_incomplete = is_compressed(name) and not (reader.has_reached_end and self.signatures[name].size)
        if is_incomplete and row_count < position.prefix.row_count:
            raise InvalidInputError(
                f"{name} is an incomplete compressed file, so --continue-file cannot skip its first "
                f"{position.prefix.row_count} rows. Run the feed again once the file is complete"
            )
        self._notices.report_once(f"--continue-file skips the first {row_count} rows of {name}")
        return reader

    def _scan_stream(self) -> None:
        self.signatures = self._source.list_files(self._notices)
        for name, file_id in list(self._table.file_ids.items()):
            if name not in self.signatures:
                raise SourceChangedError(f"the source is {self._source.path}, but it was {name} earlier")
            position = self._table.positions[file_id]
            if position.signature == self.signatures[name]:
                continue
            if self.declarations.is_new(name):
                self._remove_file(file_id)
            elif self.declarations.is_continued(name):
                self._move_file(file_id, self._open_declared_file(name, position).position)
            else:
                self._move_file(file_id, position.move_to(name, self.signatures[name]))
                self.verify_rows(file_id)

    def _match_files(self) -> dict[int, InvalidInputError]:
        table = self._table
        displaced_ids = {i for i in table.get_present_ids() if not self._verify_bytes(i)}
        if not displaced_ids:
            return {}
        free_names = {
            name
            for name in self.signatures
            if name not in table.file_ids or table.file_ids[name] in displaced_ids
        }
        pairs = self._list_related_pairs(free_names, displaced_ids)
        moved_ids: set[int] = set()
        for name, file_id in pairs:
            if name in free_names and file_id not in moved_ids and self._continue_file(name, file_id):
                free_names.remove(name)
                moved_ids.add(file_id)
        errors = {}
        for name, file_id in pairs:
            position = table.positions[file_id]
            if name not in table.file_ids and self._is_rewritten_and_renamed(name, position):
                table.set_positions({file_id: position.move_to(name, position.signature)})
                self._rewritten_ids.add(file_id)
        new_parts = {
            get_unrotated_stem(name): name for name in sorted(free_names) if get_rotation_index(name)
        }
        for file_id in sorted(displaced_ids - moved_ids):
            if table.file_ids.get(name := table.positions[file_id].name) != file_id or name not in free_names:
                if not is_rotated(name) and (part := new_parts.get(get_unrotated_stem(name))):
                    self._notices.report_once(
                        f"{name} was removed, and {part} does not continue it. If that is an edited copy, "
                        "its rows may be fed again"
                    )
                self._remove_file(file_id)
            elif error := self._handle_changed_file(
                file_id,
                [other for other, i in pairs if i == file_id and other not in table.file_ids],
                displaced_ids,
            ):
                errors[file_id] = error
        return errors

    def _is_rewritten_and_renamed(self, name: str, position: Position) -> bool:
        """Whether the position's file has just been rotated or (de)compressed to `name`, with other rows."""
        if position.is_removed or position.name in self.signatures:
            return False
        signature = self.signatures[name]
        is_renamed = COMPRESSION_SUFFIX.sub("", name) == COMPRESSION_SUFFIX.sub("", position.name) or (
            signature.inode == position.signature.inode
            and signature.birth_time_ns == position.signature.birth_time_ns != 0
            and may_be_derived(name, position.name, self.signatures)
        )
        return is_renamed and self._peek_first_row(name) is not None and not self._is_similar(name, position)

    def _verify_bytes(self, file_id: int) -> bool:
        """Return whether the position's name still starts with the bytes that were read."""
        position, start_time = self._table.positions[file_id], time.monotonic()
        if (signature := self.signatures.get(position.name)) is None:
            return False
        is_due = start_time >= self._verification_times.get(file_id, 0.0)
        if signature == position.signature and not (is_due and file_id in self._unverified_ids):
            return True
        # The next part of a repetitive file has its name and its bytes, so an equal inode takes precedence.
        if position.content is None or (position.is_repetitive() and not self._has_inode(position)):
            return False
        moved = position.move_to(position.name, signature)
        has_grown = signature.has_inode_of(position.signature) and signature.size > position.signature.size
        if has_grown and not is_due and self._source.is_cursor_valid(position.name, position.get_end()):
            self._unverified_ids.add(file_id)
        elif position.content.is_start_of(self.iterate_bytes(position.name)):
            self._unverified_ids.discard(file_id)
            delay_s = (time.monotonic() - start_time) / MAX_VERIFICATION_SHARE
            self._verification_times[file_id] = start_time + delay_s
        else:
            return False
        self._table.set_positions({file_id: moved})
        return True

    def _list_related_pairs(self, names: Iterable[str], displaced_ids: set[int]) -> list[tuple[str, int]]:
        """Return each name with each position that it may continue, the strongest relation first."""
        positions, pairs = self._table.positions, []
        ids_by_inode = {positions[i].signature.inode: i for i in displaced_ids}
        ids_by_name = {COMPRESSION_SUFFIX.sub("", positions[i].name): i for i in displaced_ids}
        is_legacy = any(positions[i].content is None for i in displaced_ids)
        for name in sorted(names):
            first_row = self._peek_first_row(name, is_legacy) if is_legacy else None
            file_ids = self._table.find_candidates(self._read_line_checksums(name), first_row)
            file_ids |= {
                self._table.file_ids.get(name, -1),
                ids_by_name.get(COMPRESSION_SUFFIX.sub("", name), -1),
                ids_by_inode.get(self.signatures[name].inode, -1),
            }
            for file_id in file_ids - {-1}:
                position = positions[file_id]
                if (file_id in displaced_ids or position.is_removed) and (
                    relation := self._get_relation(name, position, file_id in displaced_ids)
                ):
                    # Compression keeps the modification time, while a rotation passes the name on.
                    is_unmodified = relation == Relation.INODE or not self._is_modified(name, position)
                    pairs.append((not is_unmodified, -relation, -position.prefix.row_count, name, file_id))
        return [(name, file_id) for *_, name, file_id in sorted(pairs)]

    def _get_relation(self, name: str, position: Position, is_displaced: bool = False) -> Relation:
        signature, earlier = self.signatures[name], position.signature
        is_modified = self._is_modified(name, position)
        may_reuse_inode = not (signature.birth_time_ns and earlier.birth_time_ns) and (
            is_modified and (position.is_removed or signature.size == earlier.size)
        )
        if signature.has_inode_of(earlier) and not may_reuse_inode:
            return Relation.INODE
        is_next_file = (position.is_removed and name == position.name) or (
            (position.is_removed or is_displaced) and is_later_part(name, position.name)
        )
        if is_next_file and is_modified and position.is_repetitive():
            return Relation.NONE
        if name == position.name:
            return Relation.NAME
        # A copy may have been read before its original.
        is_symmetric = is_rotated(position.name) or not (position.is_removed or is_displaced)
        if any(may_be_derived(name, original, self.signatures) for original in position.list_names()) or (
            is_symmetric and may_be_derived(position.name, name, self.signatures)
        ):
            return Relation.DERIVED_NAME
        if (
            (position.is_removed or is_displaced)
            and may_be_renumbered(name, position.name)
            and (
                position.name in self.signatures
                or (self._has_current_file(name) and not (is_modified and position.is_repetitive()))
            )
        ):
            return Relation.DERIVED_NAME
        if is_displaced and (
            is_compressed(name) != is_compressed(position.name) or self._has_inode(position)
        ):
            return Relation.CONVERSION
        return Relation.NONE

    def _is_modified(self, name: str, position: Position) -> bool:
        return self.signatures[name].modification_time_ns != position.signature.modification_time_ns

    def _has_inode(self, position: Position) -> bool:
        """Whether the position's name still has its inode."""
        signature = self.signatures.get(position.name)
        return signature is not None and signature.has_inode_of(position.signature)

    def _match_content(self, name: str, position: Position) -> Position:
        """Return `position` in the file `name`. Raises `InvalidInputError` if that starts otherwise."""
        moved = position.move_to(name, self.signatures[name])
        if position.content is None:  # Before format version 4, only the anchor identified the bytes.
            is_edited = moved.signature[:3] != position.signature[:3] and (
                moved.signature.size == position.signature.size
            )
            return self.open_reader(moved.invalidate_anchor() if is_edited else moved).position
        if position.content.is_start_of(self.iterate_bytes(name)):
            return moved
        return self.open_reader(moved.invalidate_anchor()).position

    def _continue_file(self, name: str, file_id: int) -> bool:
        position = self._table.positions[file_id]
        try:
            self._move_file(file_id, self._match_content(name, position))
        except InvalidInputError:
            return False
        if name != position.name or position.is_removed:
            row_count = position.prefix.row_count
            self._notices.report_once(
                f"{name} continues after the {row_count} rows that were read from {position.name}"
            )
        return True

    def _handle_changed_file(
        self, file_id: int, related_names: list[str], displaced_ids: set[int]
    ) -> InvalidInputError | None:
        """Handle a position that no file continues, and whose name has unknown content."""
        position = self._table.positions[file_id]
        name = position.name
        is_similar = self._is_similar(name, position)
        if self._has_inode(position) and not is_similar:
            # `copytruncate` loses the rows that are written between its copy and its truncation.
            for copy_name in related_names:
                if self._is_incomplete_copy(copy_name, position):
                    copy = self._skip_read_rows(copy_name, position).position
                    self._remove_file(file_id)
                    self._move_file(self._table.next_file_id, structs.replace(copy, earlier_names=(name,)))
                    return None
        is_same_file = file_id in self._rewritten_ids and self._has_inode(position)
        is_name_reused = (not is_same_file and self._may_be_rotated_over(name, displaced_ids)) or (
            position.signature.is_symbolic_link and not self._has_inode(position)
        )
        is_being_written = (
            self.should_follow
            and not self._has_inode(position)
            and (self._peek_first_row(name) is None or self._is_incomplete_copy(name, position))
        )
        if (is_name_reused and not is_similar) or is_being_written or self.declarations.is_new(name):
            self._remove_file(file_id)
            return None
        try:
            if self.declarations.is_continued(name):
                self._move_file(file_id, self._open_declared_file(name, position).position)
            else:
                self._move_file(file_id, self._match_content(name, position))
        except SourceChangedError as error:
            return _create_doubt_error(error.change, name, position)
        except InvalidInputError as error:
            return _create_doubt_error(f"{name} has changed since it was read ({error})", name, position)
        return None

    def _may_be_rotated_over(self, name: str, displaced_ids: set[int]) -> bool:
        """Whether a rotation may have given the name of its oldest file to another."""
        if (index := get_rotation_index(name)) is None:
            return False
        is_replaced_part = remove_rotation_suffix(name) != name and not self._has_inode(
            self._table.positions[self._table.file_ids[name]]
        )
        if not (is_replaced_part or self._has_current_file(name)):
            return False  # The number may belong to the name, as in `10.0.0.1.csv`.
        has_unmoved_successor = any(
            get_unrotated_stem(other) == get_unrotated_stem(name) and (get_rotation_index(other) or 0) < index
            for other, file_id in self._table.file_ids.items()
            if file_id not in displaced_ids
        )
        if not has_unmoved_successor or self._peek_first_row(name) is None:
            return True
        return bool(self._table.find_candidates(self._read_line_checksums(name), None))

    def _has_current_file(self, name: str) -> bool:
        """Whether a file whose rotation gives `name` is listed, or was read."""
        read_names = (other for position in self._table.positions.values() for other in position.list_names())
        return any(
            get_uncompressed_base(other) != get_uncompressed_base(name)
            and may_be_derived(name, other, self.signatures)
            for other in itertools.chain(self.signatures, read_names)
        )

    def _is_copy(self, start: Position, file_id: int) -> bool:
        """Compression and rotation write the copy before they remove the original. The longer one is read."""
        name, position = start.name, self._table.positions[file_id]
        difference = compare_streams(self.iterate_bytes(name), self.iterate_bytes(position.name))
        if difference is not None and self._may_be_equal_part(start, position):
            return self._resolve_equal_part(name, position, is_shorter=difference < 0)
        if difference is None or difference > 0:
            if difference and self._continue_file(name, file_id):
                return True
            if position.content and not position.content.is_start_of(self.iterate_bytes(position.name)):
                self._unverified_ids.add(file_id)
                raise StaleCursorError
            return False
        self._notices.report_once(
            f"{name} is not read while {position.name} exists, of which it is a copy. If it has another "
            f"writer, pass --new-file {format_pattern(name)}"
        )
        return True

    def _may_be_equal_part(self, start: Position, position: Position) -> bool:
        """Whether a file may have the bytes of the position's file without being its copy."""
        if not self._is_modified(start.name, position):
            return False
        if is_later_part(start.name, position.name):
            return position.is_repetitive() or start.is_repetitive()
        return is_later_part(position.name, start.name) and position.is_repetitive()

    def _resolve_equal_part(self, name: str, position: Position, is_shorter: bool) -> bool:
        """Return `False` if `name` is declared new. Raises unless it can wait or is declared."""
        signature = self.signatures[name]
        may_await_truncation = (
            not (is_rotated(position.name) or is_compressed(name))
            and signature.birth_time_ns >= position.signature.birth_time_ns
            and signature.get_lifetime_s() < INCOMPLETE_COPY_TIMEOUT_S
        )
        if (self.may_files_overlap or self.declarations.is_new(name)) and not may_await_truncation:
            return False
        change = f"{name} is either a copy of {position.name} or another part with equal rows"
        if self.declarations.is_continued(name) and not may_await_truncation:
            self._move_file(self._table.next_file_id, self._open_declared_file(name, position).position)
        elif may_await_truncation or (is_shorter and not is_rotated(name)):
            self._notices.report_once(f"{change}; it is not read yet")
        else:
            raise _create_doubt_error(change, name, position)
        return True

    def _may_be_moving(self, name: str, position: Position) -> bool:
        """With --follow, a recent copy of the position's file waits for the original's removal."""
        is_moving = (
            self.should_follow
            and self.signatures[name].get_lifetime_s() < INCOMPLETE_COPY_TIMEOUT_S
            and compare_streams(self.iterate_bytes(name), self.iterate_bytes(position.name)) is not None
        )
        if is_moving:
            self._notices.report_once(f"{name} is not read yet, since it may replace {position.name}")
        return is_moving

    def _resolve_doubt(self, start: Position, file_id: int, relation: Relation, has_tail: bool) -> bool:
        """Return whether a file may have rows of the position. Raises unless it can wait or is declared."""
        name, position = start.name, self._table.positions[file_id]
        signature, row_count = self.signatures[name], position.prefix.row_count
        is_same_time = not self._is_modified(name, position)
        is_older = signature.modification_time_ns < position.signature.modification_time_ns
        is_coincidence = position.is_repetitive() and not (relation or is_same_time or name == position.name)
        if is_coincidence and row_count < HEAD_ROW_COUNT:
            if start.content == position.content:
                self._notices.report_once(
                    f"{name} has the bytes of the removed {position.name}. It is too short to "
                    "identify a copy, so it is fed, and so is each later such file",
                    "equal short file",
                )
            return False  # Files with one poll each, or with a few idle ones, are often equal.
        if not (relation or row_count > 1 or is_same_time or name == position.name):
            return False  # The same for a position from before format version 4, which has no sample.
        is_incomplete = (
            position.is_removed and not is_coincidence and self._is_incomplete_copy(name, position)
        )
        if is_incomplete:
            change = f"{name} starts like {position.name}, but lacks some of its {row_count} rows"
        elif relation and (has_tail or self._may_be_edited_copy(name, position)):
            change = (
                f"{name} has some of the {row_count} rows that were fed from {position.name}, but not all"
            )
        elif not relation and self._has_content(name, position):
            change = (
                f"{name} starts with the {row_count} rows of the removed {position.name}, but is another file"
            )
        else:
            return False
        if self.declarations.is_continued(name):
            continued = self._open_declared_file(name, position).position
            is_replacement = position.is_removed and not is_incomplete
            self._move_file(file_id if is_replacement else self._table.next_file_id, continued)
        elif is_incomplete and self.should_follow and signature.get_age_s() < INCOMPLETE_COPY_TIMEOUT_S:
            self._notices.report_once(f"{change}; waiting for the rest")
        elif (
            is_incomplete
            and start.prefix.row_count < MIN_INCOMPLETE_COPY_ROW_COUNT
            and (not relation or (is_later_part(name, position.name) and not is_older))
        ):
            return False
        else:
            raise _create_doubt_error(change, name, position)
        return True

    def _may_be_edited_copy(self, name: str, position: Position) -> bool:
        """Without timestamps, the parts of a rotated file share lines, but in another order."""
        is_other_part = is_later_part(name, position.name) or (
            not position.is_removed and is_later_part(position.name, name)
        )
        if is_other_part and position.content:
            lines = self._read_line_checksums(name)
            return position.content.is_similar_to(lines) and position.content.has_sample_in_order(lines)
        return self._is_similar(name, position, should_compare_first_row=False)

    def _has_content(self, name: str, position: Position) -> bool:
        try:
            self._match_content(name, position)
        except InvalidInputError:
            return False
        return True

    def _is_incomplete_copy(self, name: str, position: Position) -> bool:
        if (content := position.content) is None:
            skipped = self._skip_read_rows(name, position).position
            return skipped.prefix.row_count < position.prefix.row_count and (
                skipped.head == position.head
                or (
                    skipped.first_row == position.first_row
                    and skipped.head.row_count < position.head.row_count
                )
            )
        head = read_head(self.iterate_bytes(name))
        lines = compute_line_checksums(head[: max(head.rfind(b"\n"), head.rfind(b"\r")) + 1])
        return (
            content.has_sample_at_start(lines)
            and sum(map(len, limit_chunks(self.iterate_bytes(name), content.size))) < content.size
        )

    def _is_similar(self, name: str, position: Position, should_compare_first_row: bool = True) -> bool:
        if position.content and position.content.is_similar_to(self._read_line_checksums(name)):
            return True
        return (should_compare_first_row or not position.content) and (
            self._peek_first_row(name, position.legacy_row_count > 0) == position.first_row
        )

    def _read_line_checksums(self, name: str) -> tuple[int, ...]:
        return compute_line_checksums(read_head(self.iterate_bytes(name)))

    def _peek_first_row(self, name: str, is_legacy: bool = False) -> RowPrefix | None:
        # The later rows of the same read may be valid only by the legacy rules, or only by the current ones.
        for legacy_row_count in (sys.maxsize, 1) if is_legacy else (0,):
            with contextlib.suppress(InvalidInputError):
                reader = self.open_new_reader(name, legacy_row_count=legacy_row_count)
                return reader.position.first_row if reader.read_rows() else None
        return None

    def _move_file(self, file_id: int, position: Position) -> None:
        if (replaced_id := self._table.file_ids.get(position.name, file_id)) != file_id:
            self._table.set_positions(
                {replaced_id: structs.replace(self._table.positions[replaced_id], is_removed=True)}
            )
        self._table.set_positions({file_id: position})
        self._unverified_ids.discard(file_id)
        self.move_count += 1

    def _remove_file(self, file_id: int) -> None:
        position = self._table.positions[file_id]
        offset = position.anchor.cursor.offset if position.anchor else 0
        if not position.is_complete and offset != position.signature.size:
            self._notices.report_once(f"{position.name} was removed or renamed before its end was read")
        self._table.set_positions({file_id: structs.replace(position, is_removed=True)})
        self._verification_times.pop(file_id, None)
        self._unverified_ids.discard(file_id)
        self.move_count += 1


def _may_share_rows(start: Position, position: Position) -> bool:
    """Exclude a position without reading a file. Many files may have the same first row."""
    if start.content is None or position.content is None:
        return True
    is_short = min(start.head.row_count, position.head.row_count) < HEAD_ROW_COUNT
    return (
        is_short
        or start.head == position.head
        or not set(start.content.sample).isdisjoint(position.content.sample[1:])
    )


def _matches_any(name: str, patterns: Iterable[str]) -> bool:
    return any(fnmatch.fnmatchcase(name, pattern) for pattern in patterns)


def format_pattern(name: str) -> str:
    """Return the command-line argument that declares `name`."""
    return shlex.quote(glob.escape(name))


def _create_doubt_error(change: str, name: str, position: Position) -> SourceChangedError:
    return SourceChangedError(
        change,
        f"Restore the data and the options, or pass --continue-file {format_pattern(name)} to skip its first "
        f"{position.prefix.row_count} rows, or --new-file {format_pattern(name)} to feed all its rows",
    )
