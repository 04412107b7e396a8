"""Converts cells to times by the `time_formats` of a layout."""

import functools
import math
import re
from collections.abc import Callable, Sequence
from datetime import UTC, datetime, timedelta, tzinfo
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from livestage.feed.csv_reader.dates import DATE_ORDERS, MIDNIGHT, TIME_RANGE, parse_date
from livestage.feed.csv_reader.numbers import is_missing, parse_numbers
from livestage.feed.csv_reader.records import Mask, match_cells, to_numpy
from livestage.feed.csv_reader.zones import find_minute_count, find_zone, is_ambiguous_zone
from livestage.feed.schema import DATE_FORMATS, INDEX_FORMAT, Layout, SchemaError, format_setting

FloatArray = NDArray[np.float64]

SECONDS_PER_DAY = 86_400
UNIX_TIME_RANGE = (1e8, 4_070_908_800.0)
"""1973 to 2098. Its multiples for milliseconds, microseconds and nanoseconds do not overlap."""
SPREADSHEET_DAY_RANGE = (20_000, 80_000)
SPREADSHEET_DAY_OF_1970 = 25_569
PLACEHOLDER = r"^(0+(\.0*)?|-1|9{10,}|253402300799(999|000)?|0000-00-00.*)$"
"""Stands for no time, unless the format is an index."""

_EPOCH = datetime(1970, 1, 1, tzinfo=UTC)
_ISO_TIME = r"^\d{4}-\d\d-\d\d([T ]\d\d:\d\d(:\d\d(\.\d{1,6})?)?)?$"


class TimeNotation(NamedTuple):
    layout: Layout
    zone: str
    """Of the cells that state none."""
    ambiguous_zone: str | None = None


def join_time_cells(
    dates: pa.Array, clocks: Sequence[pa.Array], zones: pa.Array | None, clock_width: int | None = None
) -> pa.Array:
    """Return one cell for each row. A date with a clock time other than midnight keeps it."""
    if clocks:
        days = pc.replace_substring_regex(dates, MIDNIGHT.pattern, "")
        padded = pc.utf8_lpad(clocks[0], clock_width or 0, "0")
        clock = pc.if_else(match_cells(clocks[0], r"^\d+$"), padded, clocks[0])
        # Without a width, only a number such as 930 shows that it has lost a zero.
        clock = pc.replace_substring_regex(clock, r"^(\d{3}|\d{5})$", r"0\1")
        joined = pc.binary_join_element_wise(days, clock, *clocks[1:], " ")
        dates = pc.if_else(match_cells(days, ":|^$") | match_cells(clock, "^$"), dates, joined)
    if zones is not None:
        joined = pc.binary_join_element_wise(dates, zones, "\0")
        dates = pc.if_else(match_cells(dates, "^$") | match_cells(zones, "^$"), dates, joined)
    return dates


def parse_times(cells: pa.Array, notation: TimeNotation) -> FloatArray:
    """Return Unix times or indices. A cell is NaN if no format fits it, or if two give different times."""
    encoded, formats = cells.dictionary_encode(), notation.layout.time_formats or ()
    readings = [_parse_format(encoded.dictionary, item, notation) for item in formats]
    earliest, latest = np.fmin.reduce(readings), np.fmax.reduce(readings)
    return np.asarray(np.where(earliest == latest, earliest, np.nan)[to_numpy(encoded.indices)])


def mark_placeholders(cells: pa.Array, times: FloatArray, layout: Layout) -> Mask:
    if layout.time_formats == (INDEX_FORMAT,):
        return np.zeros(len(cells), bool)
    is_outside = (times < UNIX_TIME_RANGE[0]) | (times >= UNIX_TIME_RANGE[1])
    encoded = cells.dictionary_encode()
    is_placeholder: Mask = match_cells(encoded.dictionary, PLACEHOLDER)[to_numpy(encoded.indices)]
    return is_placeholder | (is_outside & bool(layout.has_recent_times))


def explain_invalid_time(cell: str, notation: TimeNotation) -> SchemaError:
    """Return the reason why `parse_times` gives NaN for `cell`."""
    formats = list(notation.layout.time_formats or ())
    for time_format in formats:
        try:
            if time_format in DATE_FORMATS or "%" in time_format:
                _parse_text(cell, time_format, notation)
        except SchemaError as error:
            return error
    if is_missing(cell):
        return SchemaError("is empty")
    others = [f for f in ("date", "unix", "spreadsheet") if {f, INDEX_FORMAT}.isdisjoint(formats)]
    fitting = [item for item in others if np.isfinite(_parse_format(pa.array([cell]), item, notation)[0])]
    settings = (format_setting("time_formats", [*formats, item]) for item in fitting)
    return SchemaError(f"is not a valid time of the time_formats {formats}", *settings)


def _parse_format(cells: pa.Array, time_format: str, notation: TimeNotation) -> FloatArray:
    if convert_numbers := NUMERIC_FORMATS.get(time_format):
        layout = notation.layout
        is_grouped = time_format == INDEX_FORMAT  # The other numbers have over three integer digits.
        numbers = parse_numbers(cells, layout.decimal if is_grouped else None, layout.delimiter)
        times = convert_numbers(numbers.values)
        return times if numbers.units is None else np.where(numbers.units == "", times, np.nan)
    times, is_iso = np.full(len(cells), np.nan), np.zeros(len(cells), bool)
    if time_format in DATE_FORMATS and notation.zone == "UTC":
        try:
            plain = pc.utf8_rtrim(cells, "Z")
            is_iso = match_cells(plain, _ISO_TIME)
            times[is_iso] = to_numpy(plain.filter(is_iso).cast(pa.timestamp("us")).cast(pa.int64())) / 1e6
        except pa.ArrowInvalid:
            is_iso = np.zeros(len(cells), bool)

    def parse_cell(cell: str) -> float:
        try:
            return _parse_text(cell, time_format, notation)
        except SchemaError:
            return math.nan

    times[~is_iso] = list(map(parse_cell, cells.filter(~is_iso).to_pylist()))
    return times


def _parse_text(cell: str, time_format: str, notation: TimeNotation) -> float:
    """Return NaN if `cell` lacks the format. Raise `SchemaError` if a key can give it a time."""
    cell, _, row_zone = cell.partition("\0")
    if time_format in DATE_FORMATS and (match := TIME_RANGE.fullmatch(cell)):
        if notation.layout.has_time_ranges is None:
            settings = (format_setting("has_time_ranges", value) for value in (True, False))
            raise SchemaError("may end with a time range or a UTC offset", *settings)
        cell = match[1] if notation.layout.has_time_ranges else cell
    if time_format == "date":
        orders = DATE_ORDERS if re.match(r"\d\d?[-/.] ?\d", cell) else DATE_ORDERS[:1]
        readings = {parsed: order for order in orders if (parsed := parse_date(cell, order))}
        if len(readings) > 1:
            raise create_order_error("is a date with several readings", list(readings.values()))
        parsed = next(iter(readings), None)
    elif time_format in DATE_ORDERS:
        parsed = parse_date(cell, time_format)
    else:
        parsed = _parse_pattern(cell, time_format)
    if parsed is None:
        return math.nan
    time, zone_text = parsed
    if time.tzinfo is None:
        zone_text = zone_text or ("" if is_missing(row_zone) else row_zone) or notation.zone
        time = _apply_zone(time, zone_text, notation.ambiguous_zone)
    return (time - _EPOCH).total_seconds()


def create_order_error(
    cause: str, orders: Sequence[str], error_type: type[SchemaError] = SchemaError
) -> SchemaError:
    settings = [format_setting("date_order", order) for order in orders]
    return error_type(f"{cause}, so pass --date-order {' or '.join(orders)}", *settings)


def _parse_pattern(cell: str, pattern: str) -> tuple[datetime, str] | None:
    # A number may have lost a leading zero, and `strptime` alone would also accept 2431 as 240301.
    is_number = cell.isdigit() and _get_digit_count(pattern) > 0
    cell = cell.zfill(min(len(cell) + 1, _get_digit_count(pattern))) if is_number else cell
    try:
        time = datetime.strptime(cell, pattern)
    except (ValueError, re.error):
        return None
    return None if is_number and len(cell) != _get_digit_count(pattern) else (time, "")


@functools.cache
def _get_digit_count(pattern: str) -> int:
    """Return 0 unless the times of `pattern` have only digits."""
    return len(text) if (text := _EPOCH.strftime(pattern)).isdigit() else 0


def _apply_zone(time: datetime, text: str, ambiguous_zone: str | None) -> datetime:
    minute_count = find_minute_count(text)
    zone: tzinfo | None = find_zone(text)
    if minute_count or (zone is None and is_ambiguous_zone(text)):
        if ambiguous_zone is None:
            raise SchemaError(
                f"has the zone {text!r}, which is not one definite time zone; pass its offset or name, as "
                "in --ambiguous-zone UTC+01:00",
                format_setting("ambiguous_zone", "Europe/London"),
            )
        zone = find_zone(ambiguous_zone)
    if zone is None:
        raise SchemaError(
            f"ends with {text[:40]!r}, which is neither a clock time nor one definite time zone; write a "
            "zone as +02:00 or Europe/London, and a time range as 18:00 - 18:05"
        )
    time = time.replace(tzinfo=zone)
    if (offset := time.utcoffset()) != time.replace(fold=1).utcoffset():
        raise SchemaError(f"is skipped or repeated by a clock change in {zone}; write it with its offset")
    if minute_count and offset is not None:
        stated = find_zone(text)
        if abs(offset) != timedelta(minutes=minute_count) and offset != (stated and stated.utcoffset(time)):
            raise SchemaError(
                f"has the offset {text!r}, which --ambiguous-zone {ambiguous_zone} does not have then; pass "
                "a name such as America/New_York, or write each offset as -05:00"
            )
    return time


def _convert_unix_times(numbers: FloatArray) -> FloatArray:
    times = numbers / 1000.0 ** np.searchsorted([1e11, 1e14, 1e17], numbers, side="right")
    return np.where((UNIX_TIME_RANGE[0] <= times) & (times < UNIX_TIME_RANGE[1]), times, np.nan)


def _convert_spreadsheet_days(days: FloatArray) -> FloatArray:
    is_valid = (SPREADSHEET_DAY_RANGE[0] < days) & (days < SPREADSHEET_DAY_RANGE[1])
    return np.where(is_valid, ((days - SPREADSHEET_DAY_OF_1970) * SECONDS_PER_DAY).round(3), np.nan)


def _convert_week_numbers(numbers: FloatArray) -> FloatArray:
    """Return the Mondays of the ISO weeks YYYYWW."""
    is_valid = (numbers > 190_000) & (numbers < 210_000) & np.isin(numbers % 100, range(1, 54))
    years = (np.where(is_valid, numbers // 100, 1970).astype(np.int64) - 1970).astype("datetime64[Y]")
    # January 4 is always in week 1, and day 4 since 1970 is a Monday.
    days = years.astype("datetime64[D]").astype(np.int64) + 3
    mondays = days - (days - 4) % 7 + 7 * (numbers % 100 - 1)
    thursdays = np.where(is_valid, mondays + 3, 0).astype("datetime64[D]")
    is_valid &= thursdays.astype("datetime64[Y]") == years
    return np.where(is_valid, mondays * SECONDS_PER_DAY, np.nan)


NUMERIC_FORMATS: dict[str, Callable[[FloatArray], FloatArray]] = {
    INDEX_FORMAT: lambda numbers: numbers,
    "unix": _convert_unix_times,
    "spreadsheet": _convert_spreadsheet_days,
    "week": _convert_week_numbers,
}
