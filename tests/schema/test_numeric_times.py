"""Numeric times and offsets that resemble another notation give their true series, or name the key."""

import itertools
from datetime import date, datetime, timedelta

import numpy as np
import pytest

from livestage.feed.schema import SchemaError, decode_schema
from livestage.feed.schema_options import merge_schemas
from livestage.forecasting.dataset import load_series
from livestage.forecasting.proposal import propose_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_rows, format_time, write_table
from tests.forecasting.series_files import load_after_refusal, write_times
from tests.schema.tables import describe_series, propose_text, read_by_schema, summarize_series

ELAPSED_TIMES = [
    *((0, 3 * 10**8), (0, 3 * 10**11), (10**9, 10**9), (99 * 10**12, 10**10), (10**11 - 60, 1)),
    (10**9, 3 * 10**11),
]
DAYS_SINCE_2019 = [(date(2019 + i // 12, i % 12 + 1, 1) - date(2019, 1, 1)).days for i in range(24)]
TIME_FORMATTERS = {
    "dates": format_time,
    "days": lambda index: f"{45_457 + index / 288:.6f}",
    "unix": lambda index: 1_718_323_200 + 300 * index,
}


def format_days(start, offsets, pattern="%y%m%d"):
    return [(start + timedelta(int(offset))).strftime(pattern) for offset in offsets]


@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(("start", "step"), ELAPSED_TIMES)
def test_elapsed_time_keeps_its_unit(tmp_path, start, step, direction):
    path = write_times(tmp_path, "time", [start + step * index for index in range(600)][::direction])
    assert describe_series(path) == (600, str(start + 600 * step))


def test_empty_last_rows_of_an_elapsed_time_are_counted(tmp_path):
    rows = [(3 * 10**8 * i, compute_traffic(i) if i < 390 else "", i % 7) for i in range(400)]
    all_series = load_series(
        write_table(tmp_path / "a.csv", "time,load,users", [*rows, (4 * 10**11, "", "")])
    )
    assert {summarize_series(series)[1] for series in all_series} == {str(12 * 10**10)}


@pytest.mark.parametrize("placeholder", [None, 0, 9_999_999_999, 99_999_999_999, 253_402_300_799])
@pytest.mark.parametrize("factors", [(1, 1000), (1000, 1), (1000, 1000), (10**9, 10**6)])
def test_unix_times_in_two_units_remain_dates(tmp_path, factors, placeholder):
    cells = [(1718323200 + 300 * index) * factors[index // 144] for index in range(288)]
    cells[100] = cells[100] if placeholder is None else placeholder
    assert describe_series(write_times(tmp_path, "time", cells)) == (288, "2024-06-15T00:00:00Z")


@pytest.mark.parametrize("title", ["date", "time"])
@pytest.mark.parametrize("start", [date(2024, 6, 14), date(2020, 1, 1), date(2009, 11, 1)])
@pytest.mark.parametrize("offsets", [range(300), range(299, -1, -1), range(0, 700, 7), [1, 0, *range(2, 90)]])
def test_six_digit_dates_equal_their_long_form(tmp_path, title, start, offsets):
    expected = describe_series(write_times(tmp_path, title, format_days(start, offsets, "%Y-%m-%d")))
    assert describe_series(write_times(tmp_path, title, format_days(start, offsets))) == expected


def test_six_digit_dates_of_one_month_or_of_each_month_continue_as_dates(tmp_path):
    cells = format_days(date(2024, 6, 1), range(30))
    assert describe_series(write_times(tmp_path, "date", cells)) == (30, "2024-07-01T00:00:00Z")
    cells = [f"{22 + index // 12}{index % 12 + 1:02}01" for index in range(36)]
    assert describe_series(write_times(tmp_path, "date", cells)) == (36, "2025-01-01T00:00:00Z")


@pytest.mark.parametrize("pattern", ["%d%m%y", "%m%d%y"])
@pytest.mark.parametrize("day_count", [28, 200])
@pytest.mark.parametrize("month", [3, 10])
@pytest.mark.parametrize("placeholders", [[], [0]])
def test_six_digit_dates_that_end_with_the_year_equal_their_long_form(
    tmp_path, pattern, day_count, month, placeholders
):
    start = date(2024, month, 1)
    path = write_times(tmp_path, "date", [*placeholders, *format_days(start, range(day_count), pattern)])
    assert describe_series(path) == (day_count, f"{start + timedelta(day_count)}T00:00:00Z")


@pytest.mark.parametrize("order", [None, "ymd"])
def test_unsorted_six_digit_dates_have_the_order_that_fills_their_slots(tmp_path, order):
    offsets = np.random.default_rng(0).permutation(3000)
    path = write_times(tmp_path, "date", format_days(date(2016, 1, 1), offsets))
    assert describe_series(path, date_order=order) == (3000, "2024-03-19T00:00:00Z")


@pytest.mark.parametrize("start", [100_101, 240_601, 120_500])
@pytest.mark.parametrize("offsets", [range(28), range(600), [*range(200), *range(300, 600)]])
def test_six_digit_index_remains_an_index(tmp_path, start, offsets):
    path = write_times(tmp_path, "step", [start + offset for offset in offsets])
    assert describe_series(path) == (offsets[-1] + 1, str(start + offsets[-1] + 1))


@pytest.mark.parametrize(("title", "step"), [("time", 300.25), ("time_s", 0.5)])
def test_seconds_since_midnight_are_no_spreadsheet_days(tmp_path, title, step):
    path = write_times(tmp_path, title, [30_000 + step * index for index in range(100)])
    assert describe_series(path) == (100, f"{30_000 + 100 * step:g}")


@pytest.mark.parametrize("step", [60.9, 91.3, 365.25])
@pytest.mark.parametrize("jitter", [0.05, 1.5])
def test_seconds_with_the_interval_of_months_are_no_spreadsheet_days(tmp_path, step, jitter):
    cells = 36_000.25 + step * np.arange(100) + np.random.default_rng(0).uniform(0, jitter, 100)
    (series,) = load_series(write_times(tmp_path, "timestamp", cells.round(3).tolist()))
    assert (series.slot_count, series.axis.scale) == (100, None)


@pytest.mark.parametrize("month_count", [2, 3, 6, 12])
@pytest.mark.parametrize("day_offset", [0, 14, -1])
def test_fractional_spreadsheet_days_of_calendar_months_are_dates(tmp_path, month_count, day_offset):
    months = [month_count * index for index in range(31) if index != 7]
    *days, next_day = (
        date(1990 + month // 12, month % 12 + 1, 1) + timedelta(day_offset) for month in months
    )
    path = write_times(tmp_path, "timestamp", [(day - date(1899, 12, 30)).days + 0.5 for day in days])
    assert describe_series(path) == (30, f"{next_day}T12:00:00Z")


@pytest.mark.parametrize(
    ("title", "suffix", "zone", "hour"),
    [
        ("time,utc_offset", ",-300", "America/Chicago", "15T05:00"),
        ("time,utc_offset", ",-300", "UTC-03:00", "15T03:00"),
        ("time,utc_offset", ",-240", "America/New_York", "15T04:00"),
        ("Time (India Standard Time)(-330)", "", "Asia/Kolkata", "14T18:30"),
    ],
)
def test_offset_that_may_be_minutes_needs_its_zone(tmp_path, title, suffix, zone, hour):
    path = write_times(tmp_path, title, [format_time(index) + suffix for index in range(288)])
    for other_zone in (None, "UTC+09:00"):
        with pytest.raises(InvalidInputError, match="--ambiguous-zone"):
            describe_series(path, ambiguous_zone=other_zone)
    assert describe_series(path, ambiguous_zone=zone) == (288, f"2024-06-{hour}:00Z")


@pytest.mark.parametrize(("offset", "hour"), [("-0300", 3), ("-500", 5), ("GMT-300", 3), ("-3", 3)])
def test_definite_offset_needs_no_option(tmp_path, offset, hour):
    path = write_times(tmp_path, "time,utc_offset", [f"{format_time(i)},{offset}" for i in range(288)])
    assert describe_series(path) == (288, f"2024-06-15T{hour:02}:00:00Z")


@pytest.mark.parametrize(
    ("title", "start", "offsets"),
    [
        ("date", date(2008, 1, 1), range(200)),
        ("date", date(2001, 3, 1), range(200)),
        ("time", date(2005, 1, 1), range(200)),
        ("date", date(2019, 1, 1), DAYS_SINCE_2019),
        ("date", date(2004, 6, 1), range(61)),
    ],
    ids=["2008", "2001", "2005", "monthly", "2004"],
)
def test_dates_with_a_short_year_equal_their_long_form(tmp_path, title, start, offsets):
    expected = describe_series(write_times(tmp_path, title, format_days(start, offsets, "%Y-%m-%d")))
    assert describe_series(write_times(tmp_path, title, format_days(start, offsets))) == expected


@pytest.mark.parametrize("placeholder", [0, -1])
@pytest.mark.parametrize("index", [0, 20])
@pytest.mark.parametrize(
    "cells",
    [
        format_days(date(2024, 6, 14), range(120)),
        format_days(date(2019, 1, 1), range(0, 700, 7), "%G%V"),
        format_days(date(2019, 1, 15), range(0, 1200, 30), "%Y%m"),
        list(range(45_000, 45_100)),
    ],
    ids=["days", "weeks", "months", "spreadsheet_days"],
)
def test_placeholder_among_date_numbers_is_omitted(tmp_path, cells, index, placeholder):
    expected = describe_series(write_times(tmp_path, "date", cells))
    path = write_times(tmp_path, "date", [*cells[:index], placeholder, *cells[index:]])
    assert describe_series(path) == expected


@pytest.mark.parametrize(("start", "step"), [(0, 1), (-5, 1), (0, 10_101), (0, 20_000), (0, 10**8)])
def test_index_keeps_its_row_at_0(tmp_path, start, step):
    path = write_times(tmp_path, "time", [start + step * index for index in range(40)])
    assert describe_series(path) == (40, str(start + 40 * step))


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([100 * year + month for year in range(2001, 2013) for month in range(1, 13)], (144, "2013-01-01")),
        ([100 * year + 1 for year in range(1990, 2020)], (30, "2020-01-01")),
        (format_days(date(2020, 11, 2), range(0, 210, 7), "%G%V"), (30, "2021-05-31")),
    ],
    ids=["months", "years", "weeks"],
)
def test_numbers_that_resemble_short_dates_keep_their_notation(tmp_path, cells, expected):
    assert describe_series(write_times(tmp_path, "date", cells)) == (expected[0], f"{expected[1]}T00:00:00Z")


@pytest.mark.parametrize(
    ("cells", "time_format", "expected"),
    [
        (range(201_001, 201_031), "%y%m%d", (30, "2020-10-31")),
        (range(201_001, 201_031), "week", (30, "2010-08-02")),
        ([*range(41_105, 41_125), *range(41_205, 41_225)], "spreadsheet", (120, "2012-11-12")),
        ([*range(41_105, 41_125), *range(41_205, 41_225)], "%y%m%d", (50, "2004-12-25")),
        ([*range(190_101, 190_113), *range(200_101, 200_113)], "%Y%m", (1212, "2002-01-01")),
    ],
)
def test_numbers_with_two_readings_need_their_format(tmp_path, cells, time_format, expected):
    path = write_times(tmp_path, "date", cells)
    (series,) = load_after_refusal(path, f'time_formats = ["{time_format}"]', match="several readings")
    assert summarize_series(series) == (expected[0], f"{expected[1]}T00:00:00Z")


@pytest.mark.parametrize("week", [202_353, 202_400])
def test_week_that_iso_8601_lacks_is_invalid(tmp_path, week):
    path = write_times(tmp_path, "date", [*range(202_330, 202_353), week, *range(202_401, 202_413)])
    (series,) = load_after_refusal(path, 'on_invalid = "skip"', match=f"line 25, column 'date': '{week}'")
    assert summarize_series(series) == (35, "2024-03-25T00:00:00Z")


@pytest.mark.parametrize("name", ["timestamp", "date"])
def test_quarterly_spreadsheet_days_are_dates(tmp_path, name):
    dates = [datetime(2010 + index // 4, 1 + 3 * (index % 4), 1, 12) for index in range(40)]
    cells = [(item - datetime(1899, 12, 30)) / timedelta(1) for item in dates]
    assert describe_series(write_times(tmp_path, name, cells)) == (40, "2020-01-01T12:00:00Z")


@pytest.mark.parametrize("names", ["abc", "acb"])
def test_parts_of_an_elapsed_time_may_be_in_any_order(tmp_path, names):
    for name, indices in zip(names, (range(30), range(30, 600), range(600, 900)), strict=True):
        rows = [(3 * 10**8 * index, "x", compute_traffic(index)) for index in indices]
        write_table(tmp_path / f"{name}.csv", "time,cell,load", rows)
    assert describe_series(tmp_path) == (900, str(27 * 10**10))


@pytest.mark.parametrize("notations", list(itertools.permutations(TIME_FORMATTERS, 2)), ids="-".join)
def test_files_with_different_notations_are_one_series(tmp_path, notations):
    for part, notation in enumerate(notations):
        rows = [
            (TIME_FORMATTERS[notation](i), "a", compute_traffic(i)) for i in range(60 * part, 60 * part + 60)
        ]
        write_table(tmp_path / f"{part}.csv", "time,cell,traffic", rows)
    (series,) = load_series(tmp_path)
    assert series.values.tolist() == list(map(compute_traffic, range(120)))


def test_time_in_another_notation_than_the_stored_one_needs_its_format():
    text = "time,load\n" + format_rows((format_time(index), compute_traffic(index)) for index in range(30))
    later_text, stored = "time,load\n45457.5,1\n", propose_text(text, None, propose_series)
    with pytest.raises(SchemaError, match=r"line 2, column 'time': '45457\.5'") as caught:
        read_by_schema(later_text, stored)
    merged = merge_schemas(stored, decode_schema(caught.value.settings[0]))
    (rows,) = read_by_schema(later_text, propose_text(text, merged, propose_series))
    assert rows.times.tolist() == [1_718_366_400]


def test_date_beside_a_number_that_does_not_rise_is_no_time_table(tmp_path):
    rows = [(format_time(index), 20 + index % 3) for index in range(60)]
    (series,) = load_series(write_table(tmp_path / "ping.csv", "timestamp,time_ms", rows))
    assert series.values.tolist() == [value for _, value in rows]
