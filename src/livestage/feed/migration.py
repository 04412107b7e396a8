"""Continues a producer whose last batch has no cursor, because one of the first four releases submitted it.

Those kept a *read log* of JSON lines. Version 1 has the file, the count and a digest of each batch's rows.
Versions 2 to 5 have a checkpoint at one batch, the position in each file, and the later rows. This module
finds the files again, and writes a state file with the cursor that the last batch lacks.
"""

import contextlib
import fcntl
import functools
import itertools
import os
import sys
import zlib
from base64 import b64decode
from collections.abc import Collection, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import blake3
import msgspec
import numpy as np
import pyarrow as pa
from msgspec import structs

from livestage.feed.batcher import Batcher, SeriesBatcher, SeriesCursor
from livestage.feed.csv_reader.times import NUMERIC_FORMATS
from livestage.feed.cursors import Cursor, PositionTable, WindowsCursor, encode_cursor
from livestage.feed.files.access import ListedFile, open_file, read_start
from livestage.feed.files.file_source import FileSource
from livestage.feed.files.identity import create_partition, get_key
from livestage.feed.files.names import Rotations, get_stem
from livestage.feed.files.pipe_source import PipeSource
from livestage.feed.files.scanner import FileScanner, list_text_digests
from livestage.feed.proposer.samples import MAX_SAMPLE_BYTES, SampleFile
from livestage.feed.released_roles import find_released_roles
from livestage.feed.row_batcher import RowBatcher
from livestage.feed.rows import Rows
from livestage.feed.schema import INDEX_FORMAT, Role, Schema, SchemaError
from livestage.feed.schema_options import create_stated_schema, override_keys
from livestage.feed.source import Chunk, Position, SourceChangedError
from livestage.feed.state import FeedState
from livestage.feed.stated_keys import extend_history
from livestage.feed.steps import FixedBatches, create_mismatch_error
from livestage.feed.submission import Submitter
from livestage.protocol.digests import compute_digest, compute_stream_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError

READ_LOG_SUFFIX = ".jsonl"
BATCH_SIZES_SUFFIX = ".sizes"
LAST_READ_LOG_VERSION = 5
_ANCHOR_BYTES = 1 << 20
"""An anchor's digest covers this much at the start of the file, and before the anchor."""
_V1_DIGEST_BYTES = 12
_ABSENT_PREFIX = "absent-"
_ROLES = {"float64": Role.NUMBER, "object": Role.TEXT, "datetime64[us]": Role.TIME}

Columns = dict[str, np.ndarray]


@dataclass
class LoggedRows:
    source_name: str
    line_numbers: np.ndarray
    columns: Columns
    roles: dict[str, str]

    @classmethod
    def decode(cls, stored: list[Any]) -> "LoggedRows":
        name, line_numbers, items, *rest = stored
        items = [item for item in items if not item[0].startswith("#")]
        columns = {
            name: np.array(values, object) if kind == "object" else np.frombuffer(b64decode(values), kind)
            for name, _, kind, values in items
        }
        name, roles = (len(rest) > 1 and rest[1]) or name, {item[0]: item[1] for item in items}
        return cls(name, np.frombuffer(b64decode(line_numbers), np.int64), columns, roles)

    def select_rows(self, indices: slice | np.ndarray) -> "LoggedRows":
        columns = {name: values[indices] for name, values in self.columns.items()}
        return replace(self, line_numbers=self.line_numbers[indices], columns=columns)


@dataclass
class LoggedFile:
    name: str
    submitted_count: int = 0
    checksums: list[int] = field(default_factory=list)
    """The CRC-32 of each column of the submitted rows, in the order of the names."""
    ranges: list[tuple[int, bytes]] = field(default_factory=list)
    """In version 1, the count and the digest of the rows in each batch."""
    position: list[Any] = field(default_factory=list)
    """As it is stored, after all logged rows."""
    anchor: list[Any] | None = None
    """A byte offset, and the number of rows before it, that is near the end of the submitted rows."""
    submitted_rows: list[LoggedRows] = field(default_factory=list)
    """Those after the checkpoint."""
    unsubmitted_rows: list[LoggedRows] = field(default_factory=list)

    def is_removed(self) -> bool:
        return bool(self.position and self.position[6])


@dataclass
class ReadLog:
    files: list[LoggedFile]
    checkpoint: dict[str, Any] = field(default_factory=dict)
    is_complete: bool = True
    """Whether it shows where the job's last batch ends."""


def parse_read_log(path: Path, last_sequence: int) -> ReadLog | None:
    """Return `None` if it is empty. A crash may have torn the last line, before anything relied on it."""
    with path.open("rb") as file:
        try:
            fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InvalidInputError(f"the feed of an earlier release is running and holds {path}") from None
        lines = [line for line in file if line.endswith(b"\n")]
    try:
        if not lines:
            return None
        if not 1 <= (version := msgspec.json.decode(lines[0])["format_version"]) <= LAST_READ_LOG_VERSION:
            raise ValueError(f"its version is {version}")
        if version == 1:
            return _parse_version_1(lines[1:], last_sequence)
        bodies = [msgspec.json.decode(line, type=tuple[bytes, msgspec.Raw]) for line in lines[1:]]
        if any(checksum != compute_digest(memoryview(body)) for checksum, body in bodies):
            raise ValueError("a line does not match its checksum")
        checkpoint, *updates = (msgspec.json.decode(body) for _, body in bodies)
        return _parse_checkpoint(checkpoint, updates, last_sequence)
    except (ValueError, LookupError, TypeError) as error:
        raise CorruptDataError(f"{path} is corrupt: {error}. Restore or delete it, and feed again") from error


def _parse_version_1(lines: Sequence[bytes], last_sequence: int) -> ReadLog:
    files: dict[str, LoggedFile] = {}
    batches = [msgspec.json.decode(line, type=tuple[int, list[tuple[str, int, bytes]]]) for line in lines]
    ranges = (item for sequence, items in batches if sequence <= last_sequence for item in items)
    for name, count, digest in ranges:
        file = files.setdefault(name, LoggedFile(name))
        file.submitted_count += count
        file.ranges.append((count, digest))
    return ReadLog(list(files.values()), is_complete=len(batches) >= last_sequence)


def _parse_checkpoint(checkpoint: dict[str, Any], updates: list[Any], last_sequence: int) -> ReadLog:
    positions = {int(key): item for update in updates for key, item in update["positions"].items()}
    files = {key: LoggedFile(p[0], p[2][0], p[2][1], position=p, anchor=p[4]) for key, p in positions.items()}
    remaining_count = (last_sequence - checkpoint["sequence"]) * checkpoint["rows_per_batch"]
    is_complete, rejected_ids = remaining_count >= 0, updates[-1].get("rejected_file_ids", ())
    unsubmitted_ids = set()
    for key, start, stored in (entry for update in updates for entry in update.get("entries", ())):
        file, rows = files[key], LoggedRows.decode(stored)
        count = len(rows.line_numbers)
        if "time_index" not in rows.roles.values():  # The rows of a time table filled no batch.
            count = min(count, max(0, remaining_count))
            remaining_count -= count
        file.submitted_rows += [rows.select_rows(slice(count))] * bool(count)
        if count < len(rows.line_numbers):
            file.unsubmitted_rows += [rows.select_rows(slice(count, None))] * (key not in rejected_ids)
            if key not in unsubmitted_ids:
                unsubmitted_ids.add(key)
                file.submitted_count, file.anchor = start[2][0] + count, start[4]
                file.checksums = _extend_checksums(start[2][1], rows.select_rows(slice(count)).columns)
    return ReadLog(list(files.values()), checkpoint, is_complete and not remaining_count)


def _extend_checksums(checksums: list[int], columns: Columns) -> list[int]:
    arrays = (columns[name] for name in sorted(columns))
    data = ("\0".join([*a, ""]).encode() if a.dtype == object else a.tobytes() for a in arrays)
    return list(map(zlib.crc32, data, itertools.chain(checksums, itertools.repeat(0))))


class ChunkQueue:
    """Divides chunks at given numbers of rows."""

    def __init__(self, chunks: Iterable[Chunk | None]) -> None:
        self._chunks = iter(chunks)
        self._rest: Chunk | None = None

    def take_rows(self, count: int) -> Iterator[Chunk]:
        """Yield fewer rows if there are no more for now."""
        while count and (chunk := self._rest or next(self._chunks, None)) is not None:
            part, self._rest = chunk.slice_rows(0, count), chunk.slice_rows(count)
            count -= len(part)
            yield part


class Migration:
    def __init__(
        self, source: FileSource | PipeSource, batcher: Batcher, submitter: Submitter, state: FeedState
    ) -> None:
        assert isinstance(batcher, RowBatcher | SeriesBatcher)
        self._source, self._batcher, self._submitter, self._state = source, batcher, submitter, state
        self._sequence = submitter.progress.last_sequence
        self._is_series = isinstance(batcher, SeriesBatcher)
        self._table, self._rotations = PositionTable(), Rotations(())
        self._removed_files: list[LoggedFile] = []
        self._has_misread_times = False
        self._absent_counts: set[int] | None = None

    def find_cursor(self, state_paths: Sequence[tuple[Path, int | None]]) -> str | None:
        """Return the cursor of a last batch that has none, or `None` for a new producer."""
        sequence, properties = self._sequence, self._state.properties
        if properties.base_cursor is not None and properties.base_cursor[0] == sequence:
            return properties.base_cursor[1]
        log = _find_read_log(state_paths, sequence)
        is_new = not sequence and (properties.schema or not (log and log.is_complete and log.files))
        return None if is_new else self._convert_log(log)

    def is_absent_file(self, file: ListedFile, partitions: Collection[str]) -> bool:
        """Whether `file` starts like one that an earlier release fed, and that the migration did not find."""
        if (counts := self._absent_counts) is None:
            keys = (key for key in partitions if key.startswith(_ABSENT_PREFIX))
            counts = self._absent_counts = {int(key.split("-")[1]) for key in keys}
        chunks = list(ChunkQueue(self._read_file(file)).take_rows(max(counts, default=0)))
        starts = ((count, list(ChunkQueue(chunks).take_rows(count))) for count in counts)
        methods = self._compute_range_digest, self._compute_checksums
        return any(_get_absent_partition(n, f(start)) in partitions for n, start in starts for f in methods)

    def _convert_log(self, log: ReadLog | None) -> str:
        """Return the cursor. The state changes only if it succeeds, and a crash only repeats it."""
        self._state.clear_progress()
        self._prepare_schema(log)
        cursor: Cursor
        log = log if log and log.is_complete else None
        if isinstance(batcher := self._batcher, SeriesBatcher):
            batcher.resume_stream(SeriesCursor(), (), self._source.schema)
            series = self._convert_series(batcher, log) if log else self._count_batches(batcher)
            cursor = WindowsCursor(series)
        else:
            self._convert_files(log) if log else self._compare_batches(batcher)
            cursor, evicted = self._table.create_cursor(self._state.properties.stated_keys)
            self._state.write_positions(self._sequence, evicted)
        self._state.properties.schema = self._source.schema
        self._state.properties.base_cursor = self._sequence, (text := encode_cursor(cursor))
        self._state.commit()
        return text

    def _prepare_schema(self, log: ReadLog | None) -> None:
        """The log's options set the keys, and so do its roles if the files still have their columns."""
        source, roles = self._source, dict[str, Role]()
        keys = create_stated_schema(**log.checkpoint["options"]) if log and log.checkpoint else Schema()
        if not self._is_series:
            keys = structs.replace(keys, large_integers="round")  # As the earlier releases did.
        source.schema = override_keys(keys, source.schema)
        if log and log.checkpoint:
            stored = log.checkpoint["batcher_state"][1]
            has_series = isinstance(stored, dict) or any(len(item) > 5 for item in stored)
            if stored and has_series != self._is_series:
                raise SourceChangedError("the read log is that of another kind of model")
            if not self._is_series:
                parts = [*map(LoggedRows.decode, stored), *(r for f in log.files for r in f.unsubmitted_rows)]
                roles = {name: _ROLES[a.dtype.name] for rows in parts for name, a in rows.columns.items()}
                self._state.properties.column_orders = [tuple(rows.columns) for rows in parts[:1]]
            elif isinstance(stored, dict) and source.schema.id_columns is None:
                roles = {name: Role.ID for name, is_id in stored["roles"]["is_id"].items() if is_id}
        stated, source.is_schema_proposed = source.schema, False
        released_roles = dict[str, Role]()

        def set_released_roles(files: Sequence[SampleFile]) -> None:
            released_roles.update(find_released_roles(files, stated, roles))
            source.schema = structs.replace(source.schema, columns=released_roles | source.schema.columns)

        if not self._is_series:
            source.before_proposal = set_released_roles
        source.schema = structs.replace(stated, columns=roles | stated.columns)
        try:
            source.prepare_schema()
        except SchemaError:
            source.schema = stated
            roles.clear()
            released_roles.clear()
            source.prepare_schema()
        source.before_proposal, properties = lambda _: None, self._state.properties
        keys = structs.replace(keys, columns=released_roles | keys.columns)  # They outlast the state file.
        properties.stated_keys = extend_history((), override_keys(keys, properties.stated_keys[-1]))

    def _compare_batches(self, batcher: RowBatcher) -> None:
        """Without a read log, the job confirms the batches of the files in their present order."""
        queue = ChunkQueue(self._source.read_chunks(positions := dict[str, Position]()))
        is_directory = isinstance(self._source, FileSource) and Path(self._source.name).is_dir()
        for sequence in range(1, self._sequence + 1):
            chunks = []
            for chunk in queue.take_rows(batcher.rows_per_batch):
                positions[chunk.partition] = chunk.get_position()
                self._table.set_position(chunk.partition, chunk.get_position())
                chunks.append(chunk)
            if sum(map(len, chunks)) < batcher.rows_per_batch:
                raise SourceChangedError(
                    f"the source yields {sequence - 1} batches, but an earlier release has submitted "
                    f"{self._sequence}, and the state directory lacks their read log"
                )
            parts, is_compared = [chunk.rows for chunk in chunks], is_directory or sequence == self._sequence
            if is_compared and not self._submitter.has_batch(batcher.build_batch(parts), sequence):
                raise create_mismatch_error(self._submitter, sequence)

    def _count_batches(self, batcher: SeriesBatcher) -> SeriesCursor:
        """Without a read log, the first rows of the source count as those of the job's batches."""
        positions, count = dict[str, Position](), 0
        for chunk in ChunkQueue(self._source.read_chunks(positions)).take_rows(sys.maxsize):
            positions[chunk.partition] = chunk.get_position()
            for _, cursor in batcher.add_rows(chunk.rows, self._source.schema):
                if (count := count + 1) == self._sequence:
                    return cursor
        return batcher.get_cursor()

    def _convert_series(self, batcher: SeriesBatcher, log: ReadLog) -> SeriesCursor:
        """Submitted rows are read again. The log supplies only what no file has any more."""
        schema = self._source.schema
        self._convert_files(log)
        stored = log.checkpoint["batcher_state"][1] if log.checkpoint else []
        if self._has_misread_times:
            batcher.notices.report_once("the read log has misread times, so its observations are dropped")
            stored = []
        for key, role, id_names, _, *arrays in stored["observations"] if isinstance(stored, dict) else stored:
            times, values = (np.frombuffer(b64decode(array), np.float64) for array in arrays[:2])
            *cells, column = key
            stems, ids = cells[: len(cells) - len(id_names)], cells[len(cells) - len(id_names) :]
            has_stem = not id_names if schema.file_id is None else schema.file_id
            is_valid = np.isfinite(times := self._convert_times(times))
            if role == "value" and (stems or not has_stem):
                stem, cells = stems[-1] if has_stem else None, dict(zip(id_names, ids, strict=True))
                batcher.import_observations(cells, stem, column, times[is_valid], values[is_valid], schema)
        self._state.write_series({}, batcher.encode_state())
        self._store_unsubmitted_rows()
        return batcher.get_cursor()

    def _convert_files(self, log: ReadLog) -> None:
        """Set the position of each file that exists."""
        if isinstance(source := self._source, PipeSource):
            present = [file for file in log.files if not file.is_removed()][-1:]
            is_repeated = present and not source.options.declarations.is_new(source.name)
            self._removed_files = [file for file in log.files if not (is_repeated and file is present[0])]
            if is_repeated:
                self._continue_pipe(source, present[0])
        else:
            self._continue_files(source, log.files)
        if isinstance(self._batcher, SeriesBatcher):
            files = [] if self._has_misread_times else self._removed_files
            for rows in (rows for file in files for rows in file.submitted_rows):
                self._batcher.add_submitted_rows(self._convert_rows(rows), source.schema)
        else:
            self._store_unsubmitted_rows()
            fed = (f for f in self._removed_files if f.submitted_count or f.unsubmitted_rows)
            starts = (f.ranges[0] if f.ranges else max(f.position[3], f.position[7]) for f in fed)
            absent = {_get_absent_partition(*s): Position() for s in starts if isinstance(source, FileSource)}
            self._table = PositionTable((positions := absent | self._table.positions).items(), positions)

    def _continue_pipe(self, source: PipeSource, logged: LoggedFile) -> None:
        def iterate_chunks() -> Iterator[Chunk]:
            for chunk in ChunkQueue(filter(None, source.read_chunks({}))).take_rows(logged.submitted_count):
                self._add_submitted_chunk(chunk)
                yield chunk

        is_equal = self._has_values(logged, chunks := iterate_chunks())
        for _ in chunks:
            pass
        if not (is_equal or self._is_series or source.options.declarations.is_continued(source.name)):
            raise _create_changed_error(source.name, logged)

    def _continue_files(self, source: FileSource, logged_files: Sequence[LoggedFile]) -> None:
        files, declarations = source.list_files(), source.options.declarations
        self._rotations = Rotations([*files, *(logged.name for logged in logged_files)])
        groups = self._rotations.sort_names(files)
        inode_names = {file.signature.inode: name for name, file in files.items()}
        logged_names = {logged.name for logged in logged_files if not logged.is_removed()}
        new_names, unmatched = [name for name in files if name not in logged_names], []
        for logged in sorted(logged_files, key=LoggedFile.is_removed):
            related = groups.get(self._rotations.get_current_name(logged.name), [])
            inode_name = inode_names.get(logged.position[1][0] if logged.position else -1, "")
            moved = [] if logged.is_removed() else [inode_name, *new_names]
            names = [name for name in dict.fromkeys([logged.name, *related, *moved]) if name in files]
            if name := next((name for name in names if self._is_same_file(logged, files[name])), None):
                self._continue_file(logged, files.pop(name))
            else:
                unmatched.append((logged, related))
        for logged, related in unmatched:
            # A part that the log lacks is from a later rotation.
            parts = () if self._rotations.is_rotated(logged.name) else set(new_names)
            names = [n for n in related if n in files and (n == logged.name or n in parts)]
            names = [name for name in names if not declarations.is_new(name)]
            renamed = [name for name in declarations.continued_files if name in files and name in new_names]
            declared = [*filter(declarations.is_continued, names), *renamed]
            if logged.is_removed():
                self._removed_files.append(logged)
            elif name := next(iter(declared or (names if self._is_series and logged.ranges else ())), None):
                self._continue_file(logged, files.pop(name))
            elif names and not self._is_series and any(next(self._read_file(files[n]), None) for n in names):
                raise _create_changed_error(names[0], logged)
            else:
                self._removed_files.append(logged)

    def _is_same_file(self, logged: LoggedFile, file: ListedFile) -> bool:
        if self._has_bytes(logged, file):
            return True
        with contextlib.suppress(SchemaError):
            return bool(logged.submitted_count) and self._has_values(logged, self._read_file(file))
        return False

    def _has_bytes(self, logged: LoggedFile, file: ListedFile) -> bool:
        """Since version 4, a position has the size and the CRC-32 of the bytes that were read."""
        content = logged.position[8] if len(logged.position) > 8 else None
        if not content:
            return bool(logged.position) and self._has_anchor(logged.position[4], file)
        with open_file(file) as opened:
            blocks = opened.iterate_blocks(content[0])
            return bool(functools.reduce(lambda crc, block: zlib.crc32(block, crc), blocks, 0) == content[1])

    def _has_anchor(self, anchor: list[Any] | None, file: ListedFile) -> bool:
        if not anchor or not anchor[2][0]:
            return False
        (offset, digest), size = anchor[0], min(anchor[0][0], _ANCHOR_BYTES)
        with open_file(file) as opened:
            parts = [opened.read_bytes(start, size) for start in (0, offset - size)]
        return compute_stream_digest(parts) == b64decode(digest)

    def _has_values(self, logged: LoggedFile, chunks: Iterable[Chunk]) -> bool:
        queue, count = ChunkQueue(chunks), logged.submitted_count
        if logged.ranges:
            return all(self._compute_range_digest(queue.take_rows(n)) == item for n, item in logged.ranges)
        return not count or self._compute_checksums(queue.take_rows(count)) == logged.checksums

    def _compute_range_digest(self, chunks: Iterable[Chunk]) -> bytes:
        parts, hasher = [self._get_columns(chunk.rows) for chunk in chunks], blake3.blake3()
        for name in sorted(parts[0] if parts else ()):
            array = np.concatenate([part[name] for part in parts])
            hasher.update(msgspec.json.encode(array.tolist()) if array.dtype == object else array.tobytes())
        return hasher.digest(_V1_DIGEST_BYTES)

    def _compute_checksums(self, chunks: Iterable[Chunk]) -> list[int]:
        return functools.reduce(_extend_checksums, (self._get_columns(c.rows) for c in chunks), list[int]())

    def _get_columns(self, rows: Rows) -> Columns:
        """Return the columns as the earlier releases had them, if they read the same values."""
        columns = {name: rows.table[name].to_numpy() for name in rows.table.column_names}
        if rows.times is not None:
            layouts = list(map(self._source.schema.resolve_layout, self._source.schema.layouts))
            layout = next(item for item in layouts if columns.keys() <= set(item.names))
            is_number = set(layout.time_formats or ()) <= NUMERIC_FORMATS.keys()
            times = rows.times if is_number else (rows.times * 1e6).round().astype("datetime64[us]")
            columns[layout.time_column or ""] = times
        return columns

    def _continue_file(self, logged: LoggedFile, file: ListedFile) -> None:
        self._source.check_notation(file.name, data := read_start(file, MAX_SAMPLE_BYTES))
        count, partition = logged.submitted_count + self._count_recovered_rows(logged.anchor, file), ""
        for chunk in ChunkQueue(self._read_file(file)).take_rows(max(0, count)):
            if not partition:
                texts = list_text_digests(data, self._source.schema.encoding, chunk.rows.line_numbers[:2][-1])
                partition = create_partition(get_key(chunk.digests[0]) + texts[-1], self._table.positions)
                # Early releases misread some zones. A position has the checksums of the first row.
                dates = (a for a in self._get_columns(chunk.rows[:1]).values() if a.dtype.kind == "M")
                checksums = {zlib.crc32(array.tobytes()) for array in dates}
                self._has_misread_times |= bool(logged.position and checksums - set(logged.position[3][1]))
            self._add_submitted_chunk(replace(chunk, partition=partition))

    def _count_recovered_rows(self, anchor: list[Any] | None, file: ListedFile) -> int:
        """Return how many more rows the bytes before `anchor` have now. Totals once counted as rows."""
        records = anchor and anchor[1][0]
        if not (anchor and records and not records[4] and self._has_anchor(anchor, file)):
            return 0
        scanner = self._create_scanner(file)
        with open_file(file) as opened:
            for block in opened.iterate_blocks(anchor[0][0]):
                scanner.scan_bytes(block)
        return int(scanner.position.offset - anchor[2][0])

    def _add_submitted_chunk(self, chunk: Chunk) -> None:
        self._table.set_position(chunk.partition, chunk.get_position())
        if isinstance(self._batcher, SeriesBatcher):
            self._batcher.add_submitted_rows(chunk.rows, self._source.schema)

    def _create_scanner(self, file: ListedFile) -> FileScanner:
        reader = self._source.create_reader(file.name, is_quiet=True)
        return FileScanner(reader, self._rotations.get_stem(file.name))

    def _read_file(self, file: ListedFile) -> Iterator[Chunk]:
        yield from (scanner := self._create_scanner(file)).iterate_chunks(file)
        with contextlib.suppress(SchemaError):
            yield from scanner.scan_last_line()

    def _store_unsubmitted_rows(self) -> None:
        parts = (rows for file in self._removed_files for rows in file.unsubmitted_rows)
        for index, rows in enumerate(map(self._convert_rows, parts)):
            offsets, partition = np.arange(1, len(rows) + 1), f"removed-{self._sequence}-{index}"
            self._state.append_chunk(Chunk(partition, Position(), rows, offsets, offsets.astype(np.uint64)))

    def _convert_rows(self, logged: LoggedRows) -> Rows:
        schema, times, names = self._source.schema, None, list(logged.columns)
        if self._is_series:
            (time_name,) = (name for name in names if logged.roles[name] == "time")
            times = self._convert_times(logged.columns[time_name])
            logged, times = logged.select_rows(np.isfinite(times)), times[np.isfinite(times)]
            names = [name for name in names if schema.columns.get(name, Role.IGNORE) is not Role.IGNORE]
        arrays = {name: logged.columns[name] for name in names}
        table = pa.table({name: pa.array(a, from_pandas=a.dtype.kind == "M") for name, a in arrays.items()})
        rows = Rows(logged.source_name, logged.line_numbers, table, times, schema.has_dates())
        is_time_table = "time_index" in logged.roles.values()
        return replace(rows, is_time_table=is_time_table, stem=get_stem(logged.source_name))

    def _convert_times(self, times: np.ndarray) -> np.ndarray:
        """Return Unix seconds or indices. The log has dates, or numbers as the files had them."""
        if times.dtype.kind == "M":
            return np.where(np.isnat(times), np.nan, times.astype(np.int64) / 1e6)
        layouts = map(self._source.schema.resolve_layout, self._source.schema.layouts)
        if any(INDEX_FORMAT in (layout.time_formats or ()) for layout in layouts):
            return times
        return np.asarray(np.fmax.reduce([NUMERIC_FORMATS[name](times) for name in ("unix", "spreadsheet")]))


def _get_absent_partition(row_count: int, checksum: bytes | list[int]) -> str:
    """It has no rows, and keeps the logged checksum of a missing file's first rows in the cursors."""
    return f"{_ABSENT_PREFIX}{row_count}-{compute_digest(msgspec.json.encode(checksum)).hex():.16}"


def _create_changed_error(name: str, logged: LoggedFile) -> SourceChangedError:
    return SourceChangedError(
        f"{name} does not start with the {logged.submitted_count} rows that an earlier release submitted "
        f"from {logged.name}, or that release read them differently",
        f"Restore the file, or pass --continue-file {name} to skip that many rows, or --new-file {name} to "
        "feed all its rows",
    )


def _find_read_log(state_paths: Sequence[tuple[Path, int | None]], sequence: int) -> ReadLog | None:
    for path, end_sequence in state_paths:
        log_path = path.with_suffix(READ_LOG_SUFFIX)
        if log_path.exists() and (log := parse_read_log(log_path, sequence)):
            # The batches after a predecessor's last one can have another size.
            return replace(log, is_complete=log.is_complete and end_sequence in (None, sequence))
    return None


def migrate_steps(
    batches: FixedBatches,
    submitter: Submitter,
    state_paths: Iterable[Path],
    stated_ranges: Sequence[tuple[int, int]],
    has_earlier_model: bool,
) -> int:
    """Return the row after the last batch of a `--steps` producer. It depends on all earlier sizes."""
    sequence, size = submitter.progress.last_sequence, batches.rows_per_batch
    if not (sequence and size) or submitter.resumed_cursor is not None:
        return 0
    if (stated_count := sum(count for count, _ in stated_ranges)) > sequence:
        raise InvalidInputError(f"--earlier-batches has {stated_count} batches, expected at most {sequence}")
    ranges, paths = list(stated_ranges), (path.with_suffix(BATCH_SIZES_SUFFIX) for path in state_paths)
    if not ranges and (path := next(filter(os.path.exists, paths), None)):
        try:
            sizes = msgspec.json.decode(path.read_bytes(), type=dict[int, int])
        except msgspec.DecodeError as error:
            raise CorruptDataError(f"{path} is corrupt: {error}. Restore or delete it") from error
        bounds = [*(start for start in sizes if start < sequence), sequence]
        ranges = [(stop - start, sizes[start]) for start, stop in itertools.pairwise(bounds)]
    start = stop = 0
    earlier_sizes = (row_count for count, row_count in ranges for _ in range(count))
    for row_count in itertools.islice(itertools.chain(earlier_sizes, itertools.repeat(size)), sequence):
        start = batches.get_next_start(stop, row_count)
        stop = start + row_count
    if stated_ranges or (ranges and has_earlier_model):
        return stop
    batch = batches.build_batch(sequence, start, stop) if stop <= batches.row_count else None
    if batch and submitter.has_batch(batch, sequence):
        return stop
    raise SourceChangedError(
        f"batch {sequence} of these rows is not the one that an earlier release submitted",
        f"Restore the data and the options. If the model or its batch size was updated, pass "
        f"--earlier-batches {sequence}xROWS, where ROWS is the earlier --rows-per-batch, or COUNTxROWS for "
        "each size, in order",
    )
