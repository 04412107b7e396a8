"""Decides which columns of a long or wide table hold the time, the series ids and the values."""

import enum
import re
from collections.abc import Container
from dataclasses import replace

from livestage.feed.csv_reader import influx
from livestage.feed.csv_reader.cells import ANY_TEXT, Column, ColumnKind
from livestage.feed.csv_reader.numbers import are_quantities
from livestage.feed.csv_reader.options import FILE_COLUMN, NO_COLUMN, CsvOptions
from livestage.feed.csv_reader.records import Header
from livestage.feed.csv_reader.rows import AUXILIARY_PREFIX
from livestage.feed.csv_reader.tables import (
    COMMENT_NAME,
    find_column,
    get_sample_cells,
    infer_columns,
)
from livestage.feed.csv_reader.time_columns import (
    CALENDAR_NAME,
    UNIX_TIME,
    YEAR_AND_MONTH,
    complete_time_column,
)
from livestage.feed.csv_reader.times import TIME_NAME, is_date
from livestage.protocol.errors import InvalidInputError

ID_NAME = re.compile(
    r".*_(id|name)|id_.*|id|name|metric|direction|interface|location|region|ip|address|"
    r"(series|cell|square|site|station|sensor|host|server|node|device|link|router|cabinet|item)(id|name)?"
)
METRIC_NAME = re.compile(r"name|(metric|field|series|variable|kpi|oid|item|key|counter|sensor)(_?(id|name))?")
"""Id columns whose cells say what is measured."""
ROW_NUMBER_NAME = re.compile(r"index|row|row_(id|number)|no|unnamed_\d+")
_TAG_NAME = re.compile(
    r"((src|dst|source|destination|switch)_?)?(port|vlan|sector|shard|partition|if_?index)"
    r"(_?(id|no|number|index))?"
)
_TEXT_TAG_NAME = re.compile(
    r"if_?(name|descr)|iface|nic|instance|job|pod|container|namespace|service|cluster|switch|tenant|customer|"
    r"queue|cpu|core|disk|tags?|field|measurement|variable|kpi|oid|units?"
)
"""With numbers, these may be measurements."""
MEASUREMENT_TAG_NAME = re.compile(r"queue|cpu|core|disk|service")
"""Those that commonly are."""
_ATTRIBUTE_NAME = re.compile(r"((src|dst|source|destination|switch)_?)?(asn|pci)(_?(id|no|number|index))?")
_TEXT_ATTRIBUTE_NAME = re.compile(
    r"if_?alias|zone|rack|peer|city|country|band|carrier|channel|antenna|technology|protocol"
)
TIME_FRACTION_NAME = re.compile(r"ns|nanos|(tv_)?[nu]sec")
_FREQUENCY_NAME = re.compile(r"band|carrier|channel")
_PORT_NAME = re.compile(r"(.*_)?(port|interface)(_.*)?")
_PREFERRED_TIME_NAMES = ("timestamp", "datetime", "time", "date", "start_time")
_WORDS = re.compile(r"\D*")
_NOT_A_QUANTITY = re.compile(r"(?![(<>~]? ?[-+$]?\d[\d,]*(\.\d+)?(\)| \D*)?$).*", re.DOTALL)
_UNIX_TIME_NAME = re.compile(r"clock|.*(time|timestamp|_ts|_at)")


class Role(enum.StrEnum):
    TIME = enum.auto()
    TIME_INDEX = enum.auto()
    """Of a time table, which has no values and maps other files' time index to dates."""
    ID = enum.auto()
    TAG = enum.auto()
    """A further part of the id, which may be empty."""
    ATTRIBUTE = enum.auto()
    """A tag if slots repeat without it, and otherwise a property of one series that may change."""
    CALENDAR = enum.auto()
    """Named like an id, but describes the time. It is read because logged row checksums cover it."""
    UNUSED = enum.auto()
    """An InfluxDB string field, or an attribute that --id-column omits. It is read for the same reason."""
    VALUE = enum.auto()
    TEXT_LABEL = enum.auto()
    """An auxiliary column of unknown meaning, which is checked for being an id."""
    OTHER_LABEL = enum.auto()
    """The same for integers and comments, which need stronger evidence."""


def choose_series_columns(
    header: Header, options: CsvOptions, attribute_names: Container[str] = ()
) -> tuple[list[Column], list[str]]:
    """Return the columns to read, with their roles, and the names of the unused ones to report.

    `attribute_names` are those of the feed's earlier rows. They are still read after --id-column is added.
    """
    columns = infer_columns(header)
    # A port such as 1/2/10 has the form of a date.
    candidates = list_time_candidates(header, [c for c in columns if not _PORT_NAME.fullmatch(c.name)])
    if len(columns) == 2 and [column.kind for column in candidates] == [ColumnKind.TIME, ColumnKind.NUMBER]:
        return [replace(candidates[0], role=Role.TIME), replace(candidates[1], role=Role.TIME_INDEX)], []
    candidates = candidates or _list_implicit_times(header)
    time = choose_time_column(columns, candidates, options)
    time = complete_time_column(header, columns, time, options, (ID_NAME, _TAG_NAME, _ATTRIBUTE_NAME))
    others = [_recognize_units(header, column) for column in columns if column.indices[0] not in time.indices]
    reserved_names = {NO_COLUMN} | ({FILE_COLUMN} - set(header.names))
    id_names = [name for name in options.id_columns if name not in reserved_names]
    stated = {find_column(others, name, "--id-column"): Role.ID for name in id_names}
    stated |= {find_column(others, name, "--value-column"): Role.VALUE for name in options.value_columns}
    if not any(METRIC_NAME.fullmatch(column.name) for column in others):
        for name in set(options.counter_columns) - {NO_COLUMN}:
            find_column(others, name, "--counter-column")

    selected, unused = [replace(time, role=Role.TIME)], []
    is_influx, has_values = influx.is_influx_header(header.titles), False
    for column in others:
        role = stated.get(column) or _infer_role(header, column, options)
        if role is None and options.id_columns and column.name in attribute_names:
            role = Role.UNUSED
        if role is Role.VALUE:
            # InfluxDB has text fields in the same column as numeric ones.
            selected.append(
                Column(
                    column.name, ColumnKind.NUMBER, column.indices, role, ANY_TEXT if is_influx else _WORDS
                )
            )
            has_values = True
            if not options.id_columns and _may_be_empty_tag(header, column):
                name = AUXILIARY_PREFIX + column.name
                selected.append(Column(name, ColumnKind.TEXT, column.indices, Role.TEXT_LABEL))
        elif role in (Role.ID, Role.TAG, Role.ATTRIBUTE, Role.CALENDAR, Role.UNUSED):
            selected.append(Column(column.name, ColumnKind.TEXT, column.indices, role))
        else:
            if role is not None and not options.id_columns:
                selected.append(Column(AUXILIARY_PREFIX + column.name, ColumnKind.TEXT, column.indices, role))
            if role is Role.TEXT_LABEL and not options.value_columns:
                # Its first cells may be words for a missing value.
                selected.append(
                    Column(column.name, ColumnKind.NUMBER, column.indices, Role.VALUE, _NOT_A_QUANTITY)
                )
                has_values = True
            elif column.kind is not ColumnKind.NUMBER or not options.value_columns:
                unused.append(column.name)
    if not has_values:
        first_row = dict(zip(header.names, header.sample[0].cells, strict=False))
        raise InvalidInputError(f"no column of values in the row {first_row}; pass --value-column")
    return selected, unused


def list_time_candidates(header: Header, columns: list[Column]) -> list[Column]:
    """Return the columns of dates, and then the numeric columns that are named like a time."""
    return [column for column in columns if column.kind is ColumnKind.TIME] + [
        column
        for column in columns
        if column.kind is ColumnKind.NUMBER
        and TIME_NAME.fullmatch(column.name)
        and get_sample_cells(header, column.indices[0])
    ]


def _list_implicit_times(header: Header) -> list[Column]:
    """Return an unnamed column of dates, as pandas writes its index, and Unix times, or else months."""
    columns, months = [], []
    for index, name in enumerate(header.names):
        sample = get_sample_cells(header, index) or [""]
        if not name and all(map(is_date, sample)):
            columns.append(Column(f"column {index + 1}", ColumnKind.TIME, (index,)))
        elif _UNIX_TIME_NAME.fullmatch(name) and all(map(UNIX_TIME.fullmatch, sample)):
            columns.append(Column(name, ColumnKind.NUMBER, (index,)))
        elif name and all(map(YEAR_AND_MONTH.fullmatch, sample)):
            months.append(Column(name, ColumnKind.TIME, (index,)))
    return columns or months


def choose_time_column(columns: list[Column], candidates: list[Column], options: CsvOptions) -> Column:
    if options.time_column is not None:
        time = find_column(columns, options.time_column, "--time-column")
        return replace(time, kind=ColumnKind.TIME) if time.kind is ColumnKind.TEXT else time
    candidates = [column for column in candidates if column.kind is candidates[0].kind]
    preferred = [column for name in _PREFERRED_TIME_NAMES for column in candidates if column.name == name]
    candidates = preferred[:1] or candidates
    if len(candidates) != 1:
        problem = "several time columns" if candidates else "no time column"
        names = [column.name for column in candidates or columns]
        raise InvalidInputError(f"found {problem} in {names}; pass --time-column")
    return candidates[0]


def _may_be_empty_tag(header: Header, column: Column) -> bool:
    """A column whose first cells are empty counts as numeric, although it may have the names of series."""
    is_tag_name = _TEXT_TAG_NAME.fullmatch(column.name) and not MEASUREMENT_TAG_NAME.fullmatch(column.name)
    return bool(is_tag_name) and not get_sample_cells(header, column.indices[0])


def _recognize_units(header: Header, column: Column) -> Column:
    if (
        column.kind is not ColumnKind.TEXT
        or COMMENT_NAME.fullmatch(column.name)
        or _FREQUENCY_NAME.fullmatch(column.name)
    ):
        return column
    cells = get_sample_cells(header, column.indices[0])
    if MEASUREMENT_TAG_NAME.fullmatch(column.name) and not header.is_legacy:
        # A word beside percentages is a gap. Other quantities, such as 100M, may be names.
        numbers = [cell for cell in cells if not _WORDS.fullmatch(cell)]
        cells = numbers if numbers and all(cell.endswith("%") for cell in numbers) else cells
    return replace(column, kind=ColumnKind.NUMBER) if are_quantities(cells) else column


def _infer_role(header: Header, column: Column, options: CsvOptions) -> Role | None:
    name, is_number = column.name, column.kind is ColumnKind.NUMBER
    if influx.is_influx_header(header.titles):
        if name in influx.QUERY_COLUMNS:
            return None
        if not is_number and column.indices[0] in header.ungrouped_indices:
            # If the group key has no tag, group() may have removed the tags from it.
            has_tags = any(
                title[:1].isalnum() and i not in header.ungrouped_indices
                for i, title in enumerate(header.titles)
            )
            return None if options.id_columns else Role.UNUSED if has_tags else Role.ATTRIBUTE
        if name != "value" and ("_value" in header.titles or not is_number):
            return None if options.id_columns else Role.ID if name in ("field", "measurement") else Role.TAG
    if {"__name__", "value"} <= set(header.titles) and name != "value" and not TIME_NAME.fullmatch(name):
        # A Prometheus label is empty for the metrics that lack it.
        return None if options.id_columns else Role.ID if name == "name" else Role.TAG
    if TIME_NAME.fullmatch(name.removesuffix("_raw")) or ROW_NUMBER_NAME.fullmatch(name):
        # These may also number the parts of a device.
        return Role.OTHER_LABEL if name in ("slot", "index", "no") else None
    if ID_NAME.fullmatch(name):
        is_calendar = CALENDAR_NAME.fullmatch(name.removesuffix("_name"))
        return None if options.id_columns else Role.CALENDAR if is_calendar else Role.ID
    if _TAG_NAME.fullmatch(name) or (not is_number and _TEXT_TAG_NAME.fullmatch(name)):
        return None if options.id_columns else Role.TAG
    if _ATTRIBUTE_NAME.fullmatch(name) or (not is_number and _TEXT_ATTRIBUTE_NAME.fullmatch(name)):
        return None if options.id_columns else Role.ATTRIBUTE
    if not is_number:
        is_plain_text = column.kind is ColumnKind.TEXT and not COMMENT_NAME.fullmatch(name)
        return Role.TEXT_LABEL if is_plain_text else Role.OTHER_LABEL
    if not options.value_columns:
        return Role.VALUE
    return Role.OTHER_LABEL if all(map(str.isdigit, get_sample_cells(header, column.indices[0]))) else None
