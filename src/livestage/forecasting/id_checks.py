"""Refuses a column that may be an id, in the proposer's sample and in the recent rows of a source."""

import re
from collections import deque
from collections.abc import Sequence

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from livestage.feed.proposer.names import COMMENT_NAME
from livestage.feed.rows import Rows
from livestage.feed.schema import Role, Schema, SchemaError, format_setting
from livestage.forecasting import hidden_ids
from livestage.forecasting.hidden_ids import ColumnSample
from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray, IndexArray
from livestage.forecasting.series_keys import get_file_stem, has_file_id

MAX_COMPARED_COLUMNS = 16
MAX_RECENT_CELLS = 1 << 20
MAX_RECENT_READS = 512
CHECKS_PER_ROW = 4
"""The recent rows are checked when one in this many is new, so the cost per row is constant."""

ATTRIBUTE_NAME = re.compile(
    r"((src|dst|source|destination|switch)_?)?(asn|pci)(_?(id|no|number|index))?|band|carrier|channel"
)
TEXT_ATTRIBUTE_NAME = re.compile(r"if_?alias|zone|rack|peer|city|country|antenna|technology|protocol")
_STATE_NAME = re.compile(
    r"stat(e|us)|mod(e|ulation)|version|firmware|release|label|class|level|phase|profile|plan|tier|event|alarm|"
    r"severity|quality|speed|capacity|weather|season|year|quarter|week|day|month|shift|peak|anomal|"
    r"reason|cause|message|(^|_)(rat|is|has|flag|dow|doy|hour|msg|info)(_|$)"
)
"""Columns that describe a series' state, which may change once and for all."""
_NUMERIC_LABEL_NAME = re.compile(rf"{ATTRIBUTE_NAME.pattern}|{TEXT_ATTRIBUTE_NAME.pattern}|slot|index|no")
_NUMBER = r"^-?\d+([.,]\d+)?$"
_SOURCE_NAME = re.compile(r"descr|export")
"""Text that describes a device or a file. It changes with an upgrade, or with a replacement."""


class Table:
    """Rows with the same columns."""

    def __init__(self, parts: Sequence[Rows], cells: Sequence[pa.Table], has_dates: bool) -> None:
        """`cells` has the text of each part. It may have numbers for the columns of values."""
        self.has_dates = has_dates
        self.names: list[str] = cells[0].column_names
        self.id_columns: Sequence[str] = ()
        self._cells = pa.concat_tables(table.select(self.names) for table in cells)
        self._times = np.concatenate([rows.times for rows in parts if rows.times is not None])
        stems = np.unique(list(map(get_file_stem, parts)), return_inverse=True)[1]
        self._stems = np.repeat(stems, list(map(len, parts)))
        self._id_indices = self._order = np.zeros(0, np.int64)
        self.numbers: dict[str, FloatArray] = {}
        for name in self.names:
            columns = [rows.table[name] for rows in parts]
            if all(pa.types.is_floating(column.type) for column in columns):
                self.numbers[name] = np.concatenate([column.to_numpy() for column in columns])

    def compute_share(self, name: str, pattern: str) -> float:
        """Return the share of the column's cells that match `pattern`."""
        return float(pc.mean(pc.match_substring_regex(self._cells[name], pattern)).as_py() or 0)

    def sort_rows(self, id_columns: Sequence[str], should_divide_files: bool) -> None:
        id_indices = self._stems * should_divide_files
        for labels in map(self.encode_cells, id_columns):
            id_indices = np.unique(id_indices * len(labels) + labels, return_inverse=True)[1]
        self.id_columns, self._id_indices, self._order = (
            id_columns,
            id_indices,
            np.lexsort((self._times, id_indices)),
        )

    def get_column(self, name: str, is_text: bool) -> ColumnSample:
        """Return the sorted rows. Empty text is a label, and a missing number is omitted."""
        values, rows = (
            self.encode_cells(name) if is_text else self.numbers[name],
            self.list_rows(name, is_text),
        )
        return ColumnSample(self._id_indices[rows], self._times[rows], values[rows].astype(np.float64))

    def list_rows(self, name: str, is_text: bool) -> IndexArray:
        return self._order if is_text else self._order[~np.isnan(self.numbers[name][self._order])]

    def encode_cells(self, name: str) -> IndexArray:
        return np.asarray(self._cells[name].combine_chunks().dictionary_encode().indices, np.int64)


class IdMonitor:
    """Checks the attributes and gauges of the rows that follow the sample."""

    def __init__(self, is_stream: bool = False) -> None:
        self._is_stream = is_stream
        self._parts: dict[pa.Schema, deque[Rows]] = {}
        """The recent rows, by their columns."""
        self._unchecked_counts: dict[pa.Schema, int] = {}

    def check_rows(self, rows: Rows, schema: Schema) -> None:
        if rows.is_time_table or schema.id_columns is not None or not len(rows):
            return
        roles = {name: schema.columns[name] for name in rows.table.column_names}
        candidates = [name for name in roles if roles[name] in (Role.ATTRIBUTE, Role.GAUGE)]
        id_columns = [name for name in roles if roles[name] is Role.ID]
        if not candidates or len(roles) - len(id_columns) < 2:
            return
        parts = self._parts.setdefault(key := rows.table.schema, deque(maxlen=MAX_RECENT_READS))
        row_count = sum(map(len, parts))
        while row_count * len(roles) > MAX_RECENT_CELLS and len(parts) > 1:
            row_count -= len(parts.popleft())
        parts.append(rows)
        self._unchecked_counts[key] = self._unchecked_counts.get(key, 0) + len(rows)
        if CHECKS_PER_ROW * self._unchecked_counts[key] >= row_count:
            table = Table(parts, [part.table for part in parts], schema.has_dates())
            table.sort_rows(id_columns, has_file_id(schema, id_columns))
            for name in candidates if self._is_stream and schema.value_columns is None else ():
                _check_late_numbers(table, name)
            check_hidden_ids(table, candidates, list(table.numbers), is_sample=False)
            self._unchecked_counts[key] = 0

    def encode_rows(self) -> bytes:
        """A stream stores the recent rows, so that many short runs are checked as one long run is."""
        return msgspec.msgpack.encode(
            [_encode_part(rows) for parts in self._parts.values() for rows in parts]
        )

    def restore_rows(self, data: bytes) -> None:
        for stem, times, stream in msgspec.msgpack.decode(data, type=list[tuple[str, bytes, bytes]]):
            table = pa.ipc.open_stream(stream).read_all()
            rows = Rows(stem, np.zeros(len(table), np.int64), table, np.frombuffer(times, "<f8"), stem=stem)
            self._parts.setdefault(table.schema, deque(maxlen=MAX_RECENT_READS)).append(rows)
            self._unchecked_counts[table.schema] = MAX_RECENT_CELLS


def _check_late_numbers(table: Table, name: str) -> None:
    """Refuse an attribute that had only words such as `offline` in the sample, and now has measurements."""
    if name in table.numbers or is_description(name) or _NUMERIC_LABEL_NAME.fullmatch(name):
        return
    count = table.compute_share(name, _NUMBER) * len(table.encode_cells(name))
    if count >= MIN_CONFLICT_COUNT and table.compute_share(name, rf"{_NUMBER}|^\D*$") == 1:
        settings = (format_setting(f"columns.{name}", role) for role in (Role.VALUE, Role.ID, Role.IGNORE))
        raise SchemaError(
            f"column {name!r} is not used, as it began with words, but it has numbers", *settings
        )


def _encode_part(rows: Rows) -> tuple[str, bytes, bytes]:
    with pa.ipc.new_stream(sink := pa.BufferOutputStream(), rows.table.schema) as writer:
        writer.write_table(rows.table)
    return get_file_stem(rows), np.asarray(rows.times, "<f8").tobytes(), sink.getvalue().to_pybytes()


def check_hidden_ids(table: Table, names: Sequence[str], value_names: Sequence[str], is_sample: bool) -> None:
    """Refuse one of `names` whose values share slots or follow each other. The rows of `table` are sorted.

    Any gauge has runs of equal length in some rows, so only a sample's numbers are checked for following.
    """
    shares, consecutive_names = {}, []
    for name in names:
        is_text = name not in table.numbers
        if not is_text and np.nanmax(table.numbers[name] % 1, initial=0):
            continue
        column, rows = table.get_column(name, is_text), table.list_rows(name, is_text)
        others = [other for other in value_names[:MAX_COMPARED_COLUMNS] if other != name]
        if not (others and len(rows) and np.ptp(column.values)):
            continue
        measurements = [table.numbers[other][rows] for other in others]
        filled_share = table.compute_share(name, ".") if is_text else 1.0
        is_label = is_text and not COMMENT_NAME.fullmatch(name) and filled_share >= 0.5
        shares[name] = hidden_ids.compute_conflict_share(column, is_label, table.has_dates, measurements)
        # A single label beside empty cells marks a period.
        is_exempt = (
            is_description(name)
            or ATTRIBUTE_NAME.fullmatch(name)
            or (filled_share < 1 and np.ptp(column.values) == 1)
        )
        is_exempt = (
            is_exempt or (is_text and TEXT_ATTRIBUTE_NAME.fullmatch(name)) or not (is_text or is_sample)
        )
        if not is_exempt and _has_consecutive_series(name, column, is_text, measurements):
            consecutive_names.append(name)
    if any(shares.values()):
        name, problem = max(shares, key=shares.__getitem__), "its values share the slots of one series"
    elif consecutive_names:
        name, problem = consecutive_names[0], "its values follow each other, as separate series do"
    else:
        return
    other_role = Role.VALUE if name in value_names else Role.IGNORE
    raise create_id_error(table, name, other_role, f"is not read as an id, but {problem}")


def is_description(name: str) -> bool:
    return bool(_STATE_NAME.search(name) or COMMENT_NAME.fullmatch(name))


def create_id_error(table: Table, name: str, other_role: Role, problem: str) -> SchemaError:
    with_name, without_name = (
        " ".join(f"--id-column {item}" for item in names or ["none"])
        for names in ([*table.id_columns, name], table.id_columns)
    )
    return SchemaError(
        f"column {name!r} {problem}. If its values are separate series, pass {with_name}. Otherwise pass "
        f"{without_name}",
        *(format_setting(f"columns.{name}", role) for role in (Role.ID, other_role)),
    )


def _has_consecutive_series(
    name: str, column: ColumnSample, is_text: bool, measurements: list[FloatArray]
) -> bool:
    """A gauge that changes in steps has consecutive values too, so numbers need further evidence."""
    if (runs := hidden_ids.find_consecutive_runs(column)) is None:
        return False
    changes, lengths = runs
    is_evident = not _SOURCE_NAME.search(name) if is_text else not np.ptp(lengths)
    return is_evident or any(hidden_ids.has_jumps_at(changes, column.times, item) for item in measurements)
