"""Proposes the roles of a table's columns for the forecaster, from their names and from a sample.

A name suggests a role, and the cells must fit it. If they fit two roles, the error names the key for each.
"""

import enum
import re
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import structs

from livestage.feed.notices import Notices
from livestage.feed.proposer.names import CALENDAR_NAME, COMMENT_NAME, TIME_NAME
from livestage.feed.proposer.proposal import MAX_SAMPLE_BYTES, SampleRows
from livestage.feed.schema import VALUE_ROLES, Role, SampleTooSmallError, Schema, SchemaError, format_setting
from livestage.forecasting import hidden_ids
from livestage.forecasting.dataset import SeriesDataset
from livestage.forecasting.hidden_ids import ColumnSample
from livestage.forecasting.series import FloatArray
from livestage.forecasting.series_keys import METRIC_KIND, get_file_stem, get_id_kind, has_file_id
from livestage.protocol.errors import InvalidInputError

MIN_LARGE_SAMPLE_BYTES = MAX_SAMPLE_BYTES // 16
"""Of cells. So many show the ids, even if each series has only a few polls."""
MAX_COMPARED_COLUMNS = 16
MIN_RECURRING_SHARE = 0.5

_ID_NAME = re.compile(
    r".*_(id|name)|id_.*|id|name|metric|direction|interface|location|region|ip|address|"
    r"(series|cell|square|site|station|sensor|host|server|node|device|link|router|cabinet|item)(id|name)?"
)
_TAG_NAME = re.compile(
    r"((src|dst|source|destination|switch)_?)?(port|vlan|sector|shard|partition|if_?index)"
    r"(_?(id|no|number|index))?"
)
_TEXT_TAG_NAME = re.compile(
    r"if_?(name|descr)|iface|nic|instance|job|pod|container|namespace|service|cluster|switch|tenant|customer|"
    r"queue|cpu|core|disk|tags?|field|measurement|variable|kpi|oid|units?"
)
"""With numbers, these may be measurements."""
_ATTRIBUTE_NAME = re.compile(
    r"((src|dst|source|destination|switch)_?)?(asn|pci)(_?(id|no|number|index))?|band|carrier|channel"
)
_TEXT_ATTRIBUTE_NAME = re.compile(r"if_?alias|zone|rack|peer|city|country|antenna|technology|protocol")
_STATE_NAME = re.compile(
    r"stat(e|us)|mod(e|ulation)|version|firmware|release|label|class|level|phase|profile|plan|tier|event|alarm|"
    r"severity|quality|speed|capacity|weather|season|year|quarter|week|day|month|shift|peak|anomal|"
    r"reason|cause|message|(^|_)(rat|is|has|flag|dow|doy|hour|msg|info)(_|$)"
)
"""Columns that describe a series' state, which may change once and for all."""
_SOURCE_NAME = re.compile(r"descr|export")
"""Text that describes a device or a file. It changes with an upgrade, or with a replacement."""
_ROW_NUMBER_NAME = re.compile(r"index|row|row_(id|number)|no|unnamed_\d+")
_TIME_FRACTION_NAME = re.compile(r"ns|nanos|(tv_)?[nu]sec")
_NUMBER = r"^[(<>~]? ?[-+$]?\d[\d,]*(\.\d+)?([eE][-+]?\d+)?(\)| \D*)?$"


class _Kind(enum.IntEnum):
    """What a column's name and type suggest. If files differ, the lowest applies."""

    ID = enum.auto()
    TAG = enum.auto()
    """An id within a device, such as a port. Alone, it does not tell one device's file from another's."""
    VALUE = enum.auto()
    ATTRIBUTE = enum.auto()
    """A tag if slots repeat without it, and otherwise a property of one series that may change."""
    LABEL = enum.auto()
    """Not used, unless its cells show that it is an id."""
    UNUSED = enum.auto()
    EMPTY = enum.auto()
    """It may have values later."""


_ROLES = {_Kind.ID: Role.ID, _Kind.TAG: Role.ID, _Kind.VALUE: Role.VALUE, _Kind.EMPTY: Role.VALUE}


class _Table:
    """The samples that have the same columns."""

    def __init__(self, samples: Sequence[SampleRows], has_dates: bool) -> None:
        self.has_dates = has_dates
        self.names: list[str] = samples[0].cells.column_names
        self.cells = pa.concat_tables(sample.cells.select(self.names) for sample in samples)
        self.times = np.concatenate(
            [sample.rows.times for sample in samples if sample.rows.times is not None]
        )
        stems = np.unique([get_file_stem(sample.rows) for sample in samples], return_inverse=True)[1]
        self.stems = np.repeat(stems, [len(sample.rows) for sample in samples])
        self.numbers: dict[str, FloatArray] = {}
        for name in self.names:
            columns = [sample.rows.table[name] for sample in samples]
            if all(pa.types.is_floating(column.type) for column in columns):
                self.numbers[name] = np.concatenate([column.to_numpy() for column in columns])
        self.sort_rows([], False)

    def compute_share(self, name: str, pattern: str) -> float:
        """Return the share of the column's cells that match `pattern`."""
        return float(pc.mean(pc.match_substring_regex(self.cells[name], pattern)).as_py() or 0)

    def sort_rows(self, id_columns: Sequence[str], should_divide_files: bool) -> None:
        id_indices = self.stems * should_divide_files
        for labels in map(self.encode_cells, id_columns):
            id_indices = np.unique(id_indices * len(labels) + labels, return_inverse=True)[1]
        self.order = np.lexsort((self.times, id_indices))
        self._sorted = id_indices[self.order], self.times[self.order]

    def get_column(self, name: str, is_text: bool) -> ColumnSample:
        """Return the sorted rows. Empty text is a label, and a missing number is omitted."""
        values = (self.encode_cells(name) if is_text else self.numbers[name])[self.order].astype(np.float64)
        is_filled = ~np.isnan(values)
        return ColumnSample(self._sorted[0][is_filled], self._sorted[1][is_filled], values[is_filled])

    def encode_cells(self, name: str) -> np.ndarray:
        return np.asarray(self.cells[name].combine_chunks().dictionary_encode().indices, np.int64)


def propose_series(schema: Schema, samples: Sequence[SampleRows], notices: Notices) -> Schema:
    """See `SeriesProposer`."""
    has_all_layouts = len({sample.titles for sample in samples}) >= len(schema.layouts)
    is_first = has_all_layouts and VALUE_ROLES.isdisjoint(schema.columns.values())
    samples = [sample for sample in samples if not sample.rows.is_time_table and len(sample.rows)]
    groups: dict[frozenset[str], list[SampleRows]] = {}
    for sample in samples:
        groups.setdefault(frozenset(sample.cells.column_names), []).append(sample)
    tables = [_Table(group, schema.has_dates()) for group in groups.values()]
    _check_counter_names(schema, {*schema.columns, *(name for table in tables for name in table.names)})
    kinds: dict[str, set[_Kind]] = {}
    for table in tables:
        for name, kind in _decide_ids(
            table, {n: _find_kind(table, n, schema) for n in table.names}, schema
        ).items():
            kinds.setdefault(name, set()).add(kind)
            if min(kinds[name]) < _Kind.VALUE and _Kind.VALUE in kinds[name]:
                raise SchemaError(
                    f"column {name!r} has ids in some files, and values in others. Rename one of them",
                    *(format_setting(f"columns.{name}", role) for role in (Role.ID, Role.VALUE)),
                )
    roles = (
        schema.columns | {name: _ROLES.get(min(kinds[name]), Role.IGNORE) for name in kinds} | schema.columns
    )
    for description, role in (
        ("id columns, which divide series", Role.ID),
        ("columns that are not used", Role.IGNORE),
    ):
        notices.report_names(description, [name for name in roles if roles[name] is role], max_name_count=100)
    if tables and VALUE_ROLES.isdisjoint(roles.values()):
        raise InvalidInputError(f"none of the columns {list(roles)} has values; pass --value-column")
    schema = structs.replace(schema, columns=roles)
    if (
        has_all_layouts
        and schema.file_id is None
        and min(map(min, kinds.values()), default=None) is _Kind.TAG
    ):
        schema = structs.replace(schema, file_id=True)
    return _decide_metrics(schema, samples, notices, is_first)


def _check_counter_names(schema: Schema, names: set[str]) -> None:
    has_metrics = any(METRIC_KIND.fullmatch(get_id_kind(name)) for name in names)
    if not has_metrics and (unknown := sorted(set(schema.counter_columns or ()) - names)):
        raise SchemaError(
            f"counter_columns (--counter-column) has {unknown[0]!r}, but the columns are {sorted(names)}"
        )


def _find_kind(table: _Table, name: str, schema: Schema) -> _Kind:
    roles = schema.columns
    if name in (schema.id_columns or ()):
        return _Kind.ID
    if name in (schema.value_columns or ()) or roles.get(name) in VALUE_ROLES:
        return _Kind.VALUE
    if name in roles:
        is_tag = any(pattern.fullmatch(name) for pattern in (_TAG_NAME, _TEXT_TAG_NAME, _ATTRIBUTE_NAME))
        is_tag &= name != "measurement"  # InfluxDB's tags identify the device too.
        return _Kind.UNUSED if roles[name] is not Role.ID else _Kind.TAG if is_tag else _Kind.ID
    kind = _find_named_kind(table, name)
    if kind in (_Kind.VALUE, _Kind.EMPTY) and schema.value_columns is not None:
        kind = _Kind.LABEL
    return kind if kind in (_Kind.VALUE, _Kind.EMPTY) or schema.id_columns is None else _Kind.UNUSED


def _find_named_kind(table: _Table, name: str) -> _Kind:
    is_number = name in table.numbers and not np.isnan(table.numbers[name]).all()
    if TIME_NAME.fullmatch(name.removesuffix("_raw")) or _ROW_NUMBER_NAME.fullmatch(name):
        # These may also number the parts of a device.
        return _Kind.LABEL if name in ("slot", "index", "no") else _Kind.UNUSED
    if _ID_NAME.fullmatch(name):
        return _Kind.UNUSED if CALENDAR_NAME.fullmatch(name.removesuffix("_name")) else _Kind.ID
    if _TAG_NAME.fullmatch(name):
        return _Kind.TAG
    if _ATTRIBUTE_NAME.fullmatch(name) or (not is_number and _TEXT_ATTRIBUTE_NAME.fullmatch(name)):
        return _Kind.ATTRIBUTE
    if COMMENT_NAME.fullmatch(name) or (_TIME_FRACTION_NAME.fullmatch(name) and len(table.numbers) > 1):
        return _Kind.LABEL
    if is_number:
        return _Kind.VALUE
    filled_share = table.compute_share(name, ".")
    if _TEXT_TAG_NAME.fullmatch(name) and filled_share:
        return _Kind.TAG if filled_share >= 0.5 else _Kind.LABEL
    if not filled_share:
        return _Kind.LABEL if _STATE_NAME.search(name) else _Kind.EMPTY
    # The reader names the cells that keep it from being numeric.
    return _Kind.VALUE if table.compute_share(name, _NUMBER) > filled_share / 2 else _Kind.LABEL


def _decide_ids(table: _Table, kinds: dict[str, _Kind], schema: Schema) -> dict[str, _Kind]:
    """Return `kinds` with the ids that the cells show. Raises `SchemaError` for a column that may be one."""

    def sort_rows(omitted_name: str = "") -> list[str]:
        names = [name for name in kinds if kinds[name] in (_Kind.ID, _Kind.TAG) and name != omitted_name]
        table.sort_rows(names, has_file_id(schema, [name for name in names if kinds[name] is _Kind.ID]))
        return names

    open_names = [name for name in kinds if name not in (*schema.columns, *(schema.value_columns or ()))]
    if schema.id_columns is not None:
        return kinds
    if len(id_columns := sort_rows()) > 1:
        for name in (name for name in id_columns if name in open_names):
            sort_rows(name)
            if hidden_ids.has_recurring_runs(table.get_column(name, True), table.has_dates):
                raise _create_id_error(
                    name, Role.IGNORE, "is named like an id, but no slot repeats without it"
                )
    while True:
        sort_rows()
        candidates = [
            name for name in open_names if kinds[name] in (_Kind.ATTRIBUTE, _Kind.LABEL, _Kind.VALUE)
        ]
        if not (names := list(_iterate_evident_ids(table, candidates, kinds))):
            break
        name = max(names, key=lambda name: table.encode_cells(name).max())
        kinds = kinds | {name: _Kind.ID if kinds[name] is _Kind.LABEL else _Kind.TAG}
    _check_hidden_ids(table, candidates, kinds)
    return kinds


def _iterate_evident_ids(table: _Table, names: list[str], kinds: dict[str, _Kind]) -> Iterator[str]:
    """Yield the attributes whose values share slots, and the text whose values recur at the same times."""
    for name in names:
        if kinds[name] is _Kind.ATTRIBUTE:
            if hidden_ids.compute_conflict_share(table.get_column(name, True), True, table.has_dates):
                yield name
        elif name not in table.numbers or (
            _TEXT_TAG_NAME.fullmatch(name) and table.compute_share(name, r"^\D+$")
        ):
            column = table.get_column(name, True)
            if (
                not _is_description(name)
                and hidden_ids.has_simultaneous_values(column)
                and len(np.unique(column.values)) <= len(column.values) / 2
                and hidden_ids.compute_conflict_share(column, True, table.has_dates) >= MIN_RECURRING_SHARE
                and table.compute_share(name, r"\d:\d\d") < 0.5
            ):
                yield name


def _check_hidden_ids(table: _Table, names: list[str], kinds: dict[str, _Kind]) -> None:
    value_names = [name for name in table.numbers if kinds[name] is _Kind.VALUE][:MAX_COMPARED_COLUMNS]
    shares, consecutive_names = {}, []
    for name in (name for name in names if kinds[name] is not _Kind.ATTRIBUTE):
        is_text = name not in table.numbers
        column = table.get_column(name, is_text)
        if not len(column.values) or (column.values != np.rint(column.values)).any():
            continue
        rows = table.order if is_text else table.order[~np.isnan(table.numbers[name][table.order])]
        if measurements := [table.numbers[other][rows] for other in value_names if other != name]:
            is_label = is_text and not COMMENT_NAME.fullmatch(name) and table.compute_share(name, ".") >= 0.5
            shares[name] = hidden_ids.compute_conflict_share(column, is_label, table.has_dates, measurements)
            # A single label beside empty cells marks a period.
            is_marker = is_text and np.ptp(column.values) == 1 and table.compute_share(name, ".") < 1
            if (
                not is_marker
                and not _is_description(name)
                and _has_consecutive_series(name, column, is_text, measurements)
            ):
                consecutive_names.append(name)
    if any(shares.values()):
        name, problem = max(shares, key=shares.__getitem__), "its values share the slots of one series"
    elif consecutive_names:
        name, problem = consecutive_names[0], "its values follow each other, as separate series do"
    else:
        return
    other_role = Role.VALUE if kinds[name] is _Kind.VALUE else Role.IGNORE
    raise _create_id_error(name, other_role, f"is not read as an id, but {problem}")


def _has_consecutive_series(
    name: str, column: ColumnSample, is_text: bool, measurements: list[FloatArray]
) -> bool:
    """A gauge that changes in steps has consecutive values too, so numbers need further evidence."""
    if (runs := hidden_ids.find_consecutive_runs(column)) is None:
        return False
    changes, lengths = runs
    is_evident = not _SOURCE_NAME.search(name) if is_text else not np.ptp(lengths)
    return is_evident or any(hidden_ids.has_jumps_at(changes, column.times, item) for item in measurements)


def _is_description(name: str) -> bool:
    return bool(_STATE_NAME.search(name) or COMMENT_NAME.fullmatch(name))


def _create_id_error(name: str, other_role: Role, problem: str) -> SchemaError:
    return SchemaError(
        f"column {name!r} {problem}. To list all ids instead, pass --id-column for each",
        *(format_setting(f"columns.{name}", role) for role in (Role.ID, other_role)),
    )


def _decide_metrics(
    schema: Schema, samples: Sequence[SampleRows], notices: Notices, is_first: bool
) -> Schema:
    dataset = SeriesDataset(schema, notices)
    for rows, cells, *_ in samples:
        columns = {name: cells[name] for name in cells.column_names if schema.columns[name] is Role.ID}
        for name in rows.table.column_names:
            if schema.columns[name] in VALUE_ROLES and pa.types.is_floating(rows.table[name].type):
                columns[name] = rows.table[name]
        dataset.add_rows(replace(rows, table=pa.table(columns)))
    if is_first and samples and sum(sample.cells.nbytes for sample in samples) < MIN_LARGE_SAMPLE_BYTES:
        try:
            dataset.check_trainable(samples[0].rows.source_name)
        except InvalidInputError as error:
            raise SampleTooSmallError(str(error)) from error
    for members in dataset.roles.members.values():
        dataset.check_collisions(members[0])
    dataset.roles.decide_roles(schema)
    keys = {"columns": dict(schema.columns), "metrics": dict(schema.metrics)}
    for role_key, role in dataset.roles.decided.items():
        section, name = role_key.split(".", 1)
        keys[section][name] = role
    return structs.replace(schema, **keys)
