"""The schema of a source: how its text becomes typed columns. It is inferred once, stored, and then enforced.

This module does not import pyarrow.
"""

import codecs
import enum
import re
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct, structs

from livestage.feed.column_names import normalize_titles
from livestage.feed.csv_reader.zones import find_zone
from livestage.protocol.errors import InvalidInputError


class SchemaError(InvalidInputError):
    """The input does not fit the schema, or has two readings. Each of `settings` is a TOML line to add."""

    def __init__(self, cause: str, *settings: str) -> None:
        remedy = " or ".join(f"`{setting}`" for setting in settings)
        super().__init__(f"{cause}. Add {remedy} to the --schema file" if settings else cause)
        self.cause = cause
        self.settings = settings


class SampleTooSmallError(SchemaError):
    """More rows can decide the key. With `--follow`, the feed waits for them."""


class UnknownHeaderError(SchemaError):
    """No layout has the file's header. `propose_schema` can add one to the stored schema."""


class Role(enum.StrEnum):
    IGNORE = enum.auto()

    # For a model that takes rows:
    NUMBER = enum.auto()
    TEXT = enum.auto()
    TIME = enum.auto()

    # For the forecaster:
    ID = enum.auto()
    ATTRIBUTE = enum.auto()
    """Text that is not used. The feed stops if it turns out to tell series apart."""
    VALUE = enum.auto()
    """Each metric of the column gets one of the following roles once it has enough observations."""
    GAUGE = enum.auto()
    RISING_GAUGE = enum.auto()
    COUNTER = enum.auto()
    COUNTER32 = enum.auto()
    KNOWN = enum.auto()
    """Numbers that are known in advance. They are inputs for the series of their id, and are not forecast."""


VALUE_ROLES = frozenset({Role.VALUE, Role.GAUGE, Role.RISING_GAUGE, Role.COUNTER, Role.COUNTER32, Role.KNOWN})
INDEX_FORMAT = "index"
DATE_FORMATS = ("date", "dmy", "mdy", "ymd")
NAMED_TIME_FORMATS = (*DATE_FORMATS, "unix", "spreadsheet", "week", INDEX_FORMAT)
DateOrder = Literal["dmy", "mdy", "ymd"]


class Notation(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """The keys in which the files of one source may differ."""

    delimiter: Annotated[str, Meta(pattern=r"^[\t -!#-~]$")] | None = None
    header_line: Annotated[int, Meta(ge=1)] | None = None
    """Unset, the header is the first line with the names of a layout."""
    decimal: Literal[".", ","] | None = None
    """Unset, a number is valid if it has only one reading."""
    time_column: str | None = None
    """Only the forecaster has one."""
    clock_columns: tuple[str, ...] | None = None
    """A clock time, or further parts such as an hour and a minute, that complete `time_column`."""
    clock_width: Literal[4, 6] | None = None
    """The digits of a clock time such as 0015, which may have lost its leading zeros."""
    zone_column: str | None = None
    """Empty for none."""
    time_formats: Annotated[tuple[str, ...], Meta(min_length=1)] | None = None
    """Each is one of `NAMED_TIME_FORMATS`, or a pattern of `strptime`."""
    zone: str | None = None
    """Of the times that state none. Unset, it is the one that ends the column's title, or UTC."""
    has_time_ranges: bool | None = None
    """Whether the `-05:00` of `04:00-05:00` ends a range, or else is a UTC offset."""
    has_recent_times: bool | None = None
    """Whether a time before 1973 or after 2098 is a placeholder, whose row is not used."""
    has_text_values: bool | None = None
    """Whether any text in a column of values is a gap. Otherwise only text without digits is."""
    empty_columns: tuple[str, ...] | None = None
    """Columns of values that the sample left empty. In them, a code such as `INC-123` is a gap too."""
    required_column: str | None = None
    """A row in which it is filled is no summary. The default is `time_column`."""
    summary_rows: Literal["skip", "keep"] | None = None
    """What to do with a row that starts with a label such as `Average`, and lacks its required cell."""

    def __post_init__(self) -> None:
        _check_zone("zone", self.zone)
        if unknown := [f for f in self.time_formats or () if f not in NAMED_TIME_FORMATS and "%" not in f]:
            expected = f"{list(NAMED_TIME_FORMATS)} or a pattern such as %d%m%y"
            raise InvalidInputError(f"time_formats has {unknown}, expected {expected}")


class Layout(Notation, frozen=True, kw_only=True, omit_defaults=True):
    """The notation of the files that have one header."""

    header: tuple[str, ...]
    """The titles. A file has this layout if its titles give the same `names`."""
    time_index: str | None = None
    """Marks a time table, and names the column whose values the other files have as their time."""

    @property
    def names(self) -> tuple[str, ...]:
        return normalize_titles(self.header)

    def list_time_parts(self) -> list[str]:
        return list(filter(None, [self.time_column, *(self.clock_columns or ()), self.zone_column]))


class Schema(Notation, frozen=True, kw_only=True, omit_defaults=True):
    """A key of `Notation` that is set here applies to all layouts. Names of columns are normalized."""

    encoding: str = "utf-8"
    """Of files without a byte-order mark."""
    date_order: DateOrder | None = None
    """Restricts the `time_formats` that are proposed."""
    date_orders: dict[str, DateOrder] = {}
    decimal_marks: dict[str, Literal[".", ","]] = {}
    """Both override a layout's notation for the files whose name starts with the key."""
    ambiguous_zone: str | None = None
    """The zone that an abbreviation such as BST stands for."""
    missing: tuple[str, ...] = ()
    """Further cells that are a missing value."""
    skip_lines: tuple[str, ...] | None = None
    """Regular expressions. A line that contains a match is no row. Unless empty, it gains lines of units."""
    has_comments: bool | None = None
    """Whether a valid row that starts with `# ` is a comment."""
    has_multiline_cells: bool = False
    """Accepts a quoted cell whose lines have the form of rows."""
    has_final_terminator: bool | None = None
    """Whether the writer terminates a file's last line, so that an unterminated one is incomplete."""
    on_invalid: Literal["stop", "skip"] = "stop"
    large_integers: Literal["refuse", "round"] = "refuse"
    """For an integer in a column of the role `number` that float64 cannot hold."""
    identity: Literal["content", "path"] = "content"

    id_columns: tuple[str, ...] | None = None
    """If it is set, no other column is proposed as an id."""
    value_columns: tuple[str, ...] | None = None
    """If it is set, no other column is proposed as values."""
    counter_columns: tuple[str, ...] | None = None
    """If it is set, no other column or metric is proposed as a counter."""
    file_id: bool | None = None
    """Whether the file's name is a part of the series' id."""
    interval: Annotated[float, Meta(gt=0)] | None = None
    max_rate: Annotated[float, Meta(gt=0)] | None = None
    duplicates: Literal["limit", "mean"] = "limit"

    columns: dict[str, Role] = {}
    """All columns, except those that a layout names as a part of the time."""
    metrics: dict[str, Role] = {}
    """The role of each series that has this cell in its id."""
    layouts: tuple[Layout, ...] = ()

    def __post_init__(self) -> None:
        super().__post_init__()
        _check_zone("ambiguous_zone", self.ambiguous_zone)
        try:
            "".encode(codecs.lookup(self.encoding).name)
        except LookupError as error:
            raise InvalidInputError(f"encoding is {self.encoding!r}, expected a text encoding") from error

    def resolve_layout(self, layout: Layout) -> Layout:
        """Return `layout` with the keys that are set for all layouts."""
        values = {key: getattr(self, key) for key in Notation.__struct_fields__}
        if layout.time_index:
            values |= {"time_column": None, "time_formats": None}
        layout = structs.replace(layout, **{key: value for key, value in values.items() if value is not None})
        return structs.replace(layout, delimiter=layout.delimiter or ",")

    def resolve_file_layout(self, layout: Layout, name: str) -> Layout:
        """Return the resolved `layout` with the keys for the longest prefix of the file's `name`."""
        order, mark = (
            values.get(max(filter(name.startswith, values), key=len, default=""))
            for values in (self.date_orders, self.decimal_marks)
        )
        formats = tuple(order if order and f in DATE_FORMATS else f for f in layout.time_formats or ())
        return structs.replace(layout, time_formats=formats or None, decimal=mark or layout.decimal)

    def has_dates(self) -> bool:
        """Whether the times of the series are Unix times, directly or by a time table, and no index."""
        formats = [self.resolve_layout(layout).time_formats for layout in self.layouts]
        return any(item not in (None, (INDEX_FORMAT,)) for item in formats)


def format_setting(key: str, value: object) -> str:
    """Return the TOML line that sets `key`, which may be dotted, as in `columns.load`."""
    parts = (i if re.fullmatch(r"[\w-]+", i, re.ASCII) else _encode_value(i) for i in key.split(".", 1))
    return f"{'.'.join(parts)} = {_encode_value(value)}"


def encode_schema(schema: Schema) -> str:
    """Return TOML with dotted keys, so that a line of `format_setting` can be added at its start."""
    document = msgspec.to_builtins(schema)
    layouts, lines = document.pop("layouts", ()), []
    for key, value in document.items():
        items = {f"{key}.{name}": value[name] for name in value} if isinstance(value, dict) else {key: value}
        lines += [format_setting(*item) for item in items.items()]
    for layout in layouts:
        lines += ["", "[[layouts]]", *(format_setting(*item) for item in layout.items())]
    return "\n".join(lines) + "\n"


def decode_schema(text: str | bytes, source_name: str = "the schema") -> Schema:
    try:
        return msgspec.toml.decode(text, type=Schema)
    except (msgspec.DecodeError, UnicodeError, InvalidInputError) as error:
        raise InvalidInputError(f"{source_name}: {error}") from error


def load_schema(path: Path) -> Schema:
    try:
        return decode_schema(path.read_text("utf-8-sig"), str(path))
    except (OSError, UnicodeError) as error:
        raise InvalidInputError(f"cannot read the schema {path}: {error}") from error


def _encode_value(value: object) -> str:
    """The JSON of a string, a number, a boolean or a list of them is also TOML, except for DEL."""
    return msgspec.json.format(msgspec.json.encode(value).decode(), indent=0).replace("\x7f", "\\u007f")


def _check_zone(key: str, zone: str | None) -> None:
    if zone is not None and find_zone(zone) is None:
        raise InvalidInputError(f"{key} is {zone!r}, expected a zone such as UTC+01:00 or Europe/Paris")
