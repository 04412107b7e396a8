"""Proposes the roles of a table's columns for the forecaster, from their names and from a sample.

A name suggests a role, and the cells must fit it. If they fit two roles, the error names the key for each.
"""

import enum
import re
from collections.abc import Iterator, Sequence
from dataclasses import replace

import numpy as np
import pyarrow as pa
from msgspec import structs

from livestage.feed.csv_reader.numbers import LIST_OR_INDIAN_NUMBER, MISSING_CELL
from livestage.feed.notices import Notices
from livestage.feed.proposer.names import CALENDAR_NAME, COMMENT_NAME, TIME_NAME
from livestage.feed.proposer.samples import MAX_SAMPLE_BYTES, LayoutSample
from livestage.feed.schema import VALUE_ROLES, Role, SampleTooSmallError, Schema, SchemaError, format_setting
from livestage.forecasting import hidden_ids
from livestage.forecasting.dataset import SeriesDataset
from livestage.forecasting.id_checks import (
    ATTRIBUTE_NAME,
    TEXT_ATTRIBUTE_NAME,
    Table,
    check_hidden_ids,
    create_id_error,
    is_description,
)
from livestage.forecasting.layouts import SampleRows, prepare_samples
from livestage.forecasting.series_keys import METRIC_KIND, get_id_kind, has_file_id
from livestage.protocol.errors import InvalidInputError

MIN_LARGE_SAMPLE_BYTES = MAX_SAMPLE_BYTES // 16
"""Of cells. So many show the ids, even if each series has only a few polls."""
MIN_RECURRING_SHARE = 0.5

_ID_NAME = re.compile(
    r".*_(id|name)|id_.*|id|name|metric|direction|location|region|ip|address|(series|cell|square|site|"
    r"station|sensor|host|server|node|device|interface|link|router|cabinet|item)(id|name)?"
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


_ROLES = {
    _Kind.ID: Role.ID,
    _Kind.TAG: Role.ID,
    _Kind.VALUE: Role.VALUE,
    _Kind.ATTRIBUTE: Role.ATTRIBUTE,
    _Kind.LABEL: Role.ATTRIBUTE,
    _Kind.UNUSED: Role.IGNORE,
    _Kind.EMPTY: Role.VALUE,
}


def propose_series(schema: Schema, layouts: Sequence[LayoutSample], notices: Notices) -> Schema:
    """See `SeriesProposer`."""
    schema, samples = prepare_samples(schema, layouts)
    has_all_layouts = len({sample.titles for sample in samples}) >= len(schema.layouts)
    is_first = has_all_layouts and VALUE_ROLES.isdisjoint(schema.columns.values())
    samples = [sample for sample in samples if not sample.rows.is_time_table and len(sample.rows)]
    groups: dict[frozenset[str], list[SampleRows]] = {}
    for sample in samples:
        groups.setdefault(frozenset(sample.cells.column_names), []).append(sample)
    tables = [
        Table([s.rows for s in group], [s.cells for s in group], schema.has_dates())
        for group in groups.values()
    ]
    _check_counter_names(schema, {*schema.columns, *(name for table in tables for name in table.names)})
    kinds: dict[str, set[_Kind]] = {}
    keys = {key for layout in layouts for key in layout.partition_keys}
    for table in tables:
        for name, kind in _decide_ids(
            table, {n: _find_kind(table, n, schema, n in keys) for n in table.names}, schema
        ).items():
            kinds.setdefault(name, set()).add(kind)
            if min(kinds[name]) < _Kind.VALUE and _Kind.VALUE in kinds[name]:
                raise SchemaError(
                    f"column {name!r} has ids in some files, and values in others. Rename one of them",
                    *(format_setting(f"columns.{name}", role) for role in (Role.ID, Role.VALUE)),
                )
    proposed = {name: _ROLES[min(kinds[name])] for name in kinds if name not in schema.columns}
    roles = schema.columns | proposed
    id_names = [name for name in roles if roles[name] is Role.ID]
    notices.report_names("id columns, which divide series", id_names, max_name_count=100)
    unused_names = [name for name in roles if roles[name] in (Role.ATTRIBUTE, Role.IGNORE)]
    notices.report_names("columns that are not used", unused_names, max_name_count=100)
    if tables and VALUE_ROLES.isdisjoint(roles.values()):
        raise InvalidInputError(f"none of the columns {list(roles)} has values; pass --value-column")
    schema = structs.replace(schema, columns=roles)
    if (
        has_all_layouts
        and schema.file_id is None
        and min(map(min, kinds.values()), default=None) is _Kind.TAG
    ):
        schema = structs.replace(schema, file_id=True)
    # A stream does not stop for a metric that its next rows can decide.
    is_growing = not all(item.file.is_complete for layout in layouts for item in layout.tables)
    dataset = SeriesDataset(schema, notices, MAX_SAMPLE_BYTES if is_growing else None)
    decided = _decide_metrics(dataset, samples, is_first)
    roles |= {name: decided.get(f"columns.{name}", role) for name, role in proposed.items()}
    metrics = {key.removeprefix("metrics."): decided[key] for key in decided if key.startswith("metrics.")}
    return structs.replace(schema, columns=roles, metrics=schema.metrics | metrics)


def _check_counter_names(schema: Schema, names: set[str]) -> None:
    has_metrics = any(METRIC_KIND.fullmatch(get_id_kind(name)) for name in names)
    if not has_metrics and (unknown := sorted(set(schema.counter_columns or ()) - names)):
        raise SchemaError(
            f"counter_columns (--counter-column) has {unknown[0]!r}, but the columns are {sorted(names)}"
        )


def _find_kind(table: Table, name: str, schema: Schema, is_partition_key: bool) -> _Kind:
    roles = schema.columns
    if name in (schema.id_columns or ()):
        return _Kind.ID
    if name in (schema.value_columns or ()) or roles.get(name) in VALUE_ROLES:
        return _Kind.VALUE
    if name in roles:
        is_tag = any(pattern.fullmatch(name) for pattern in (_TAG_NAME, _TEXT_TAG_NAME, ATTRIBUTE_NAME))
        is_tag &= name != "measurement"  # InfluxDB's tags identify the device too.
        return _Kind.UNUSED if roles[name] is not Role.ID else _Kind.TAG if is_tag else _Kind.ID
    kind = _find_named_kind(table, name)
    if kind in (_Kind.VALUE, _Kind.EMPTY) and (is_partition_key or schema.value_columns is not None):
        kind = _Kind.LABEL
    return kind if kind in (_Kind.VALUE, _Kind.EMPTY) or schema.id_columns is None else _Kind.UNUSED


def _find_named_kind(table: Table, name: str) -> _Kind:
    is_number = name in table.numbers and not np.isnan(table.numbers[name]).all()
    if TIME_NAME.fullmatch(name.removesuffix("_raw")) or _ROW_NUMBER_NAME.fullmatch(name):
        # These may also number the parts of a device.
        return _Kind.LABEL if name in ("slot", "index", "no") else _Kind.UNUSED
    if _ID_NAME.fullmatch(name):
        return _Kind.UNUSED if CALENDAR_NAME.fullmatch(name.removesuffix("_name")) else _Kind.ID
    if _TAG_NAME.fullmatch(name):
        return _Kind.TAG
    if ATTRIBUTE_NAME.fullmatch(name) or (not is_number and TEXT_ATTRIBUTE_NAME.fullmatch(name)):
        return _Kind.ATTRIBUTE
    if COMMENT_NAME.fullmatch(name) or (_TIME_FRACTION_NAME.fullmatch(name) and len(table.numbers) > 1):
        return _Kind.LABEL if COMMENT_NAME.fullmatch(name) else _Kind.UNUSED
    if is_number:
        return _Kind.VALUE
    filled_share = table.compute_share(name, ".")
    if _TEXT_TAG_NAME.fullmatch(name) and filled_share:
        return _Kind.TAG if filled_share >= 0.5 else _Kind.LABEL
    if table.compute_share(name, MISSING_CELL) == 1:
        return _Kind.LABEL if is_description(name) else _Kind.EMPTY
    # The reader names the cells that keep it from being numeric.
    number_share = table.compute_share(name, _NUMBER) - table.compute_share(name, LIST_OR_INDIAN_NUMBER)
    return _Kind.VALUE if number_share > filled_share / 2 else _Kind.LABEL


def _decide_ids(table: Table, kinds: dict[str, _Kind], schema: Schema) -> dict[str, _Kind]:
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
                raise create_id_error(
                    table, name, Role.IGNORE, "is named like an id, but no slot repeats without it"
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
    value_names = [name for name in table.numbers if kinds[name] is _Kind.VALUE]
    check_hidden_ids(
        table, [n for n in candidates if kinds[n] is not _Kind.ATTRIBUTE], value_names, is_sample=True
    )
    return kinds


def _iterate_evident_ids(table: Table, names: list[str], kinds: dict[str, _Kind]) -> Iterator[str]:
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
                not is_description(name)
                and hidden_ids.has_simultaneous_values(column)
                and len(np.unique(column.values)) <= len(column.values) / 2
                and hidden_ids.compute_conflict_share(column, True, table.has_dates) >= MIN_RECURRING_SHARE
                and table.compute_share(name, r"\d:\d\d") < 0.5
            ):
                yield name


def _decide_metrics(dataset: SeriesDataset, samples: Sequence[SampleRows], is_first: bool) -> dict[str, Role]:
    """Return the roles of the metrics that have enough observations, by their dotted keys."""
    schema = dataset.schema
    for rows, cells, *_ in samples:
        columns = {name: cells[name] for name in cells.column_names if schema.columns[name] is Role.ID}
        for name in rows.table.column_names:
            if schema.columns[name] in VALUE_ROLES and pa.types.is_floating(rows.table[name].type):
                columns[name] = rows.table[name]
        dataset.add_observations(dataset.convert_rows(replace(rows, table=pa.table(columns)))[0])
    if is_first and samples and sum(sample.cells.nbytes for sample in samples) < MIN_LARGE_SAMPLE_BYTES:
        try:
            dataset.check_trainable(samples[0].rows.source_name)
        except InvalidInputError as error:
            raise SampleTooSmallError(str(error)) from error
    for members in dataset.roles.members.values():
        dataset.check_collisions(members[0])
    dataset.roles.decide_roles(schema)
    return dataset.roles.decided
