"""Numeric times and offsets that resemble another notation give their true series, or are refused."""

from datetime import date, timedelta

import numpy as np
import pytest
from livestage.feed.csv_reader.options import CsvOptions, DateOrder

from livestage.feed import sources
from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_rows, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, append_text, feed_source
from tests.forecasting.test_misread_files import LAST_VALUE_FORECASTER, write_times

ELAPSED_TIMES = [(0, 3 * 10**8), (0, 3 * 10**11), (10**9, 10**9), (99 * 10**12, 10**10), (10**11 - 60, 1)]


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def describe_series(path, **options):
    """Return the number of slots, and the time of the first forecast."""
    (series,) = load_series(path, CsvOptions(**options))
    (row,) = iterate_forecasts(LAST_VALUE_FORECASTER, [series])
    return series.slot_count, row.time


def format_days(start, offsets, pattern="%y%m%d"):
    return [(start + timedelta(int(offset))).strftime(pattern) for offset in offsets]


@pytest.mark.parametrize("extent_size", [60, 1000, 1 << 20])
@pytest.mark.parametrize("direction", [1, -1])
@pytest.mark.parametrize(("start", "step"), ELAPSED_TIMES)
def test_elapsed_time_keeps_its_unit(tmp_path, monkeypatch, start, step, direction, extent_size):
    monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", extent_size)
    path = write_times(tmp_path, "time", [start + step * index for index in range(600)][::direction])
    assert describe_series(path) == (600, str(start + 600 * step))


@pytest.mark.parametrize(("start", "step", "last_index"), [(0, 3 * 10**8, 333), (99 * 10**12, 10**10, 99)])
def test_feed_that_restarts_at_a_unit_boundary_keeps_the_elapsed_time(tmp_path, start, step, last_index):
    path, cluster = write_table(tmp_path / "a.csv", "time,load", []), FakeCluster()
    times = [start + step * index for index in range(last_index + 60)]
    for part in np.split(np.array(times), [last_index + offset for offset in (1, 2, 3, 55)]):
        append_text(path, format_rows((time, compute_traffic(time // step)) for time in part.tolist()))
        batcher, _ = feed_source(
            sources.FileSource(path), cluster, [tmp_path / "log"], job=JOB, rows_per_batch=1
        )
    (stored,) = batcher._dataset.store.export_observations()
    assert np.frombuffer(stored.times).tolist() == times


def test_empty_last_rows_of_an_elapsed_time_are_counted(tmp_path):
    rows = [(3 * 10**8 * i, compute_traffic(i) if i < 390 else "", i % 7) for i in range(400)]
    all_series = load_series(
        write_table(tmp_path / "a.csv", "time,load,users", [*rows, (4 * 10**11, "", "")])
    )
    assert {row.time for row in iterate_forecasts(LAST_VALUE_FORECASTER, all_series)} == {str(12 * 10**10)}


@pytest.mark.parametrize("extent_size", [60, 1 << 20])
@pytest.mark.parametrize("placeholder", [None, 0, 9_999_999_999, 99_999_999_999, 253_402_300_799])
@pytest.mark.parametrize("factors", [(1, 1000), (1000, 1), (1000, 1000), (10**9, 10**6)])
def test_unix_times_in_two_units_remain_dates(tmp_path, monkeypatch, factors, placeholder, extent_size):
    monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", extent_size)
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
def test_six_digit_dates_that_end_with_the_year_are_refused(tmp_path, pattern, day_count, month):
    path = write_times(tmp_path, "date", format_days(date(2024, month, 1), range(day_count), pattern))
    with pytest.raises(InvalidInputError, match="may be a date that ends with its year"):
        load_series(path)


def test_date_order_decides_unsorted_six_digit_dates(tmp_path):
    offsets = np.random.default_rng(0).permutation(3000)
    path = write_times(tmp_path, "date", format_days(date(2016, 1, 1), offsets))
    with pytest.raises(InvalidInputError, match="--date-order ymd"):
        load_series(path)
    assert describe_series(path, date_order=DateOrder.YEAR_FIRST) == (3000, "2024-03-19T00:00:00Z")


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
