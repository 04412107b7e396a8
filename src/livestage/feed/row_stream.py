"""The stream of a model that takes rows. Each row is in exactly one batch, which the cursor proves."""

import contextlib
import itertools
from collections import deque

from msgspec import structs

from livestage.feed.csv_reader.conversion import SKIP_INVALID
from livestage.feed.cursors import PositionTable, RowsCursor, compute_order_digests, decode_cursor
from livestage.feed.model_updates import ModelCodeError
from livestage.feed.row_batcher import RowBatcher, RowList
from livestage.feed.rows import RejectedRow
from livestage.feed.schema import SchemaError
from livestage.feed.source import Chunk, Position, SourceChangedError
from livestage.feed.stream import Stream
from livestage.feed.used_schemas import UsedSchemas
from livestage.protocol.errors import InvalidInputError

_REFUSAL_CAUSE = "build_batch refuses the row"


class RowStream(Stream):
    batcher: RowBatcher

    def __post_init__(self) -> None:
        super().__post_init__()
        self._table, self._schemas = PositionTable(), UsedSchemas(self._state)
        self._queue: deque[tuple[int, Chunk]] = deque()
        """The rows that no batch has, with the id of their stored chunk."""
        self._queued_count = 0
        self._obsolete_ids: list[int] = []
        """Of stored chunks that the source replaces. They stay until it has accepted its input."""
        self._summary_ids: dict[tuple[str, bool], int] = {}
        """By partition and whether it is after a row, the stored chunk that only has the latest summary."""
        self._order_digests: tuple[int, int] | None = None
        """Those of the cursor, if neither it nor the state file has the order of the columns."""

    def finish_run(self) -> int:
        if not self._submitter.progress.last_sequence:
            self.batcher.check_row_count(self._source.name, self._queued_count)
        return self._queued_count

    def _resume(self, cursor: str | None) -> None:
        self.batcher.column_orders = self._state.properties.column_orders
        producer = self._submitter.progress.producer
        decoded = RowsCursor() if cursor is None else decode_cursor(cursor, RowsCursor, producer)
        self._table = table = self._load_table(decoded, cursor)
        unlogged_count = decoded.unlogged_count if self._submitter.resumed_cursor else len(table.positions)
        table.unlogged = dict.fromkeys(sorted(table.positions, reverse=True)[:unlogged_count])
        self._restore_schemas(decoded)
        self._order_digests = None if self.batcher.column_orders else decoded.order_digests
        read = self._read_positions = dict(table.positions)
        for chunk_id, chunk in self._state.read_chunks():
            count = chunk.count_rows_before(read.get(chunk.partition, Position()))
            if not len(chunk):
                self._add_empty_chunk(chunk_id, chunk)
            elif count is None or count == len(chunk):
                self._state.delete_chunks([chunk_id])
            else:
                self._queue.append((chunk_id, chunk.slice_rows(count)))
                self._advance_position(chunk)
        if partitions := {chunk.partition for _, chunk in self._queue}:
            statuses = self._source.check_partitions(table.positions, read)
            if row_count := self._rewind_partitions(self._select_discarded(partitions, statuses)):
                self._notices.report_once(f"discarded {row_count} rows of removed files")
            is_same_schema = self._state.properties.schema == self._source.schema
            self._rewind_partitions({key for key in statuses if not (statuses[key] and is_same_schema)})
        self._queued_count = sum(len(chunk) for _, chunk in self._queue)
        self._submit_queue()

    def _restore_schemas(self, cursor: RowsCursor) -> None:
        """Without them, a fed file that is missing could be among the files that look new."""
        if self._schemas.restore_schemas(cursor.schemas, self._source.schema):
            return
        positions = self._table.positions
        missing = positions.keys() - self._source.check_partitions(positions, positions).keys()
        if missing and not self._options.should_forget_positions:
            raise SourceChangedError(
                f"{self._state.path} lacks the schema by which earlier rows were read, the cursor has only "
                f"its digest, and {len(missing)} files that were fed are missing or read differently",
                "Restore that file. Otherwise move away each file that was fed to its end, rename none of "
                "the others, and pass --forget-positions",
            )

    def _load_table(self, cursor: RowsCursor, text: str | None) -> PositionTable:
        progress, state = self._submitter.progress, self._state
        stored, recent = state.read_positions(progress.last_sequence), list(cursor.recent.items())
        if (table := PositionTable(stored + recent, cursor.recent)).digest == cursor.digest:
            return table
        if (table := PositionTable(recent, cursor.recent)).digest != cursor.digest:
            self._notices.report_once("the state file lacks positions, which are now read from the job's log")
            known = dict(stored)
            for earlier in itertools.takewhile(lambda item: item != text, self._options.iterate_cursors()):
                known |= decode_cursor(earlier, RowsCursor, progress.producer).recent
            table = PositionTable([*known.items(), *recent], cursor.recent)
        if table.digest != cursor.digest and not self._options.should_forget_positions:
            table = self._recover_positions(table, cursor)
        if table.digest != cursor.digest and not self._options.should_forget_positions:
            names = [position.name for _, position in recent if position.name]
            raise SourceChangedError(
                f"{state.path} and the readable cursors lack the positions in some files that were fed",
                "Restore the newest copy of that file. Otherwise move away each file from which any row was "
                f"fed, except the last {len(names)} (read as {', '.join(names)}), and pass "
                "--forget-positions",
            )
        state.write_positions(progress.last_sequence, table.positions, is_all=True)
        return table

    def _recover_positions(self, table: PositionTable, cursor: RowsCursor) -> PositionTable:
        """Read the source after `table` again, until the ends of its chunks give the cursor's digest."""
        read, heads = dict(table.positions), self._state.index.heads
        seen_partitions = set(heads)
        with contextlib.suppress(InvalidInputError):  # The missing positions can be its cause.
            for chunk in self._source.read_chunks(read) if cursor.unlogged_count else ():
                if chunk is None:
                    break
                read[chunk.partition] = chunk.get_position()
                if chunk.partition not in cursor.recent:
                    table.set_position(chunk.partition, chunk.get_position())
                if table.digest == cursor.digest:
                    break
        for partition in heads.keys() - seen_partitions:  # The interrupted scan has not recorded every file.
            del heads[partition]
        return PositionTable([*table.positions.items(), *cursor.recent.items()], cursor.recent)

    def _rewind_partitions(self, partitions: set[str]) -> int:
        """Make the queued rows of `partitions` unread, and return their number."""
        rewound = [item for item in self._queue if item[1].partition in partitions]
        self._queue = deque(item for item in self._queue if item[1].partition not in partitions)
        for _, chunk in reversed(rewound):
            self._read_positions[chunk.partition] = chunk.start._replace(name=chunk.rows.source_name)
        self._obsolete_ids += [chunk_id for chunk_id, _ in rewound]
        return sum(len(chunk) for _, chunk in rewound)

    def _add_empty_chunk(self, chunk_id: int, chunk: Chunk) -> None:
        """A partition's start stays stored, since a restore of the job can undo the cursor that has it."""
        partition, start = chunk.partition, chunk.start
        if not start.summary:
            if partition not in self._table.positions:
                self._table.set_position(partition, start)
                self._advance_position(chunk)
            return
        if self._table.positions.get(partition, Position())[:2] == start[:2]:
            self._table.set_position(partition, start)
        if self._read_positions.get(partition, Position())[:2] == start[:2]:
            self._advance_position(chunk)
        key = partition, bool(start.offset)
        self._state.delete_chunks(filter(None, [self._summary_ids.get(key)]))
        self._summary_ids[key] = chunk_id

    def _add_chunk(self, chunk: Chunk) -> None:
        if len(chunk):
            self._check_order(chunk.rows.source_name, self.batcher.check_columns(chunk.rows))
        chunk_id, _ = self._state.append_chunk(chunk)
        self._finish_pass()
        if not len(chunk):
            self._add_empty_chunk(chunk_id, chunk)
            return
        self._advance_position(chunk)
        self._queue.append((chunk_id, chunk))
        self._queued_count += len(chunk)
        self._submit_queue()

    def _check_order(self, source_name: str, order: tuple[str, ...]) -> None:
        if (expected := self._order_digests) is None or self._options.should_forget_positions:
            return
        if (digests := compute_order_digests(order))[0] == expected[0] and digests != expected:
            raise SourceChangedError(
                f"{self._state.path} lacks the order of the model's columns, and {source_name} has another",
                f"Restore that file, or give {source_name} the order of the first file that was fed. If the "
                "model selects columns by name, pass --forget-positions",
            )

    def _finish_pass(self) -> None:
        self._state.delete_chunks(self._obsolete_ids)
        self._obsolete_ids.clear()
        self._state.commit()

    def _submit_queue(self) -> None:
        while self._queued_count >= (missing_count := self.batcher.rows_per_batch):
            items = []
            while missing_count:
                chunk_id, chunk = self._queue.popleft()
                items.append((chunk_id, chunk.slice_rows(0, missing_count)))
                if missing_count < len(chunk):
                    self._queue.appendleft((chunk_id, chunk.slice_rows(missing_count)))
                missing_count -= len(items[-1][1])
            if not self._submit_batch(items):
                continue
            self._queued_count -= sum(len(chunk) for _, chunk in items)
            next_id = self._queue[0][0] if self._queue else None
            self._state.delete_chunks(chunk_id for chunk_id, _ in items if chunk_id != next_id)

    def _submit_batch(self, items: list[tuple[int, Chunk]]) -> bool:
        """Return `False` if `items` are in the queue again, without their invalid rows."""
        chunks = [chunk for _, chunk in items if len(chunk)]
        parts, prebuilt = [chunk.rows for chunk in chunks], list[bytes]()
        if self._source.schema.on_invalid == "skip":
            try:
                prebuilt.append(self.batcher.build_batch(parts))
            except InvalidInputError:
                if self._skip_invalid_rows(items, RowList(parts)):
                    return False
        for _, chunk in items:
            end, read = chunk.get_position(), self._read_positions[chunk.partition]
            self._table.set_position(chunk.partition, read if read[:2] == end[:2] else end)
        schemas = self._schemas.pack_schemas()
        cursor, evicted = self._table.create_cursor(self._state.properties.stated_keys, schemas)
        if evicted:
            self._state.write_positions(self._submitter.progress.last_sequence + 1, evicted)
            self._state.commit()
        attached: list[str] = []

        def build_batch() -> bytes:
            batch = prebuilt.pop() if prebuilt else self.batcher.build_batch(parts)
            batch, attached[:] = self._table.attach_positions(batch)
            return batch

        def create_cursor(_: bytes) -> RowsCursor:
            return structs.replace(
                cursor,
                unlogged_count=self._table.count_unlogged(attached),
                order_digests=compute_order_digests(self.batcher.column_orders[-1]),
            )

        try:
            self._submitter.submit_next(build_batch, create_cursor)
        except ModelCodeError:
            raise
        except InvalidInputError as error:
            named = self._name_invalid_row(error, RowList(parts))
            stored = [(chunk_id, chunk.partition) for chunk_id, chunk in itertools.chain(items, self._queue)]
            suspect = {chunk.partition for chunk in chunks}
            self._reject_rows(named, stored, self._find_invalid_partitions(chunks), suspect)
        for partition in attached:
            del self._table.unlogged[partition]
        return True

    def _name_invalid_row(self, error: InvalidInputError, rows: RowList) -> InvalidInputError:
        if (index := next(self.batcher.iterate_invalid_indices(rows), None)) is None:
            return error
        (row,) = rows.select_rows(index, index + 1)
        return SchemaError(f"{error}. It refuses {row.source_name}, line {row.line_numbers[0]}", SKIP_INVALID)

    def _skip_invalid_rows(self, items: list[tuple[int, Chunk]], rows: RowList) -> bool:
        """Return whether there are any. Each becomes an empty chunk, which has the position after it."""
        if not (indices := deque(self.batcher.iterate_invalid_indices(rows))):
            return False
        self._queued_count -= len(indices)
        remaining, rejected, start = [], [], 0
        for chunk_id, chunk in items:
            while indices and (index := indices[0] - start) < len(chunk):
                row, rest = chunk.rows[index : index + 1], chunk.slice_rows(index + 1)
                text = ",".join(str(column[0]) for column in row.table.columns)
                rejected.append(RejectedRow(row.source_name, int(row.line_numbers[0]), _REFUSAL_CAUSE, text))
                remaining += [(chunk_id, chunk.slice_rows(0, index)), (chunk_id, rest.slice_rows(0, 0))]
                chunk, start = rest, indices.popleft() + 1
            remaining.append((chunk_id, chunk))
            start += len(chunk)
        self._queue.extendleft(reversed(remaining))
        name, line_number, *_ = rejected[0]
        message = f"{name}: invalid rows are skipped, the first in line {line_number}: {_REFUSAL_CAUSE}"
        self._notices.report_once(message, (name, _REFUSAL_CAUSE))
        if self._options.on_rejected is not None:
            self._options.on_rejected(rejected)
        return True

    def _find_invalid_partitions(self, chunks: list[Chunk]) -> set[str]:
        """Return those that cause the error of a batch, as far as that can be determined."""
        parts = {key: [c.rows for c in chunks if c.partition == key] for key in {c.partition for c in chunks}}
        if len(parts) == 1:
            return set(parts)
        invalid = {key for key, rows in parts.items() if not self.batcher.are_rows_valid(rows)}
        return invalid if invalid != parts.keys() else set()
