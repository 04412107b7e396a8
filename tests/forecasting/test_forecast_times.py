"""The times of a forecast follow the series' last row, by the calendar."""

import calendar
from datetime import date, timedelta
from types import SimpleNamespace

import numpy as np
import pytest

from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from tests.feed.csv_files import compute_traffic, format_time, write_table

ECHO_FORECASTER = SimpleNamespace(
    options=SimpleNamespace(context_length=12, horizon=12, log_scale=False),
    predict_values=lambda history, *_: history,
)
ISO_PATTERN = "%Y-%m-%dT%H:%M:%SZ"


def compute_forecasts(directory, header, rows):
    all_series = load_series(write_table(directory / "a.csv", header, rows))
    return [list(iterate_forecasts(ECHO_FORECASTER, [series])) for series in all_series]


def compute_forecast_times(directory, time_column, cells):
    values = [5 + index % 7 for index in range(len(cells))]
    (rows,) = compute_forecasts(directory, f"{time_column},load", list(zip(cells, values, strict=True)))
    assert [row.value for row in rows] == values[-12:]
    return [row.time.removesuffix("T00:00:00Z") for row in rows]


@pytest.mark.parametrize("day", [1, 28, 29, 30, 31])
def test_monthly_series_that_ends_in_february_keeps_its_day(tmp_path, day):
    months = [(2019 + index // 12, index % 12 + 1) for index in range(62)]
    cells = [str(date(*month, min(day, calendar.monthrange(*month)[1]))) for month in months]
    assert compute_forecast_times(tmp_path, "date", cells[:50]) == cells[50:]


@pytest.mark.parametrize("row_count", [48, 53, 58, 150])
def test_week_numbers_continue_in_the_next_year(tmp_path, row_count):
    mondays = [date(2019, 12, 30) + timedelta(weeks=index) for index in range(row_count + 12)]
    cells = [monday.strftime("%G%V") for monday in mondays[:row_count]]
    assert compute_forecast_times(tmp_path, "time", cells) == list(map(str, mondays[row_count:]))


@pytest.mark.parametrize(("start", "interval"), [(200_001, 1), (202_430, 1), (202_000, 50)])
def test_large_index_is_no_week_number(tmp_path, start, interval):
    cells = [start + interval * index for index in range(40)]
    assert compute_forecast_times(tmp_path, "time", cells)[0] == str(cells[-1] + interval)


@pytest.mark.parametrize("is_wide", [False, True])
def test_forecast_follows_trailing_rows_without_a_value(tmp_path, is_wide):
    """The rows from 100 on have no value in any series, and so are not yet measured."""
    rows = [
        (format_time(index), *(compute_traffic(index) if index < stop else "" for stop in (100, 95)))
        for index in range(110)
    ]
    expected_values = [float(rows[min(index, 94)][2]) for index in range(88, 100)]
    if not is_wide:
        rows = [(row[0], name, row[index]) for row in rows for index, name in enumerate("ab", 1)]
    first, second = compute_forecasts(tmp_path, "time,north,south" if is_wide else "time,cell,load", rows)
    assert first[0].time == second[0].time == format_time(100, pattern=ISO_PATTERN)
    assert [row.value for row in second] == expected_values


def test_forecast_follows_the_last_row_of_its_own_id(tmp_path):
    rows = [
        (format_time(index), name, compute_traffic(index))
        for name, row_count in (("a", 100), ("b", 60))
        for index in range(row_count)
    ]
    rows.append((format_time(80), "", ""))
    times = [rows[0].time for rows in compute_forecasts(tmp_path, "time,cell,load", rows)]
    assert times == [format_time(index, pattern=ISO_PATTERN) for index in (100, 60)]


def test_forecast_follows_the_reset_of_a_counter(tmp_path):
    totals = [*(10**12 + np.cumsum(1000 + np.arange(99) % 7)), 500]
    rows = [(format_time(index), total) for index, total in enumerate(totals)]
    (forecast,) = compute_forecasts(tmp_path, "time,ifHCInOctets", rows)
    assert forecast[0].time == format_time(100, pattern=ISO_PATTERN)


@pytest.mark.parametrize(("last_hour", "expected_day"), [(6, 21), (18, 21), (23, 21), (24, 22), (47, 22)])
def test_daily_column_of_an_hourly_table_keeps_its_next_slot(tmp_path, last_hour, expected_day):
    rows = [
        (1_704_067_200 + 3600 * hour, 5 + hour % 7, "" if hour % 24 or hour > 50 * 24 else 5 + hour % 11)
        for hour in range(50 * 24 + last_hour + 1)
    ]
    _, daily = compute_forecasts(tmp_path, "time,north,south", rows)
    assert daily[0].time == f"2024-02-{expected_day}T00:00:00Z"


@pytest.mark.parametrize(("last_day", "expected_month"), [(2, 2), (20, 2), (31, 2), (32, 3), (50, 3)])
def test_monthly_column_of_a_daily_table_keeps_its_next_slot(tmp_path, last_day, expected_month):
    days = [date(2022, 1, 1) + timedelta(index) for index in range(730 + last_day)]
    rows = [
        (str(day), 5 + index % 7, 5 + index % 11 if day.day == 1 and index <= 730 else "")
        for index, day in enumerate(days)
    ]
    _, monthly = compute_forecasts(tmp_path, "date,north,south", rows)
    assert monthly[0].time == f"2024-0{expected_month}-01T00:00:00Z"


def format_local_midnight(day):
    return f"{day}T00:00:00+0{1 + (date(day.year, 3, 31) < day < date(day.year, 10, 28))}:00"


@pytest.mark.parametrize(
    ("cells", "empty_count", "expected"),
    [
        (
            [format_local_midnight(date(2024, 1, 1) + timedelta(index)) for index in range(95)],
            6,
            "2024-04-04",
        ),
        ([1_704_067_200 + 300 * index + (index == 196) for index in range(200)], 3, "2024-01-01T16:40"),
        (
            [format_local_midnight(date(2021 + index // 12, index % 12 + 1, 1)) for index in range(40)],
            1,
            "2024-04-30",
        ),
    ],
    ids=["daily", "late_poll", "monthly"],
)
def test_empty_row_that_is_slightly_early_has_its_slot(tmp_path, cells, empty_count, expected):
    rows = [
        (cell, 5 + index % 7, 5 + index % 11 if index < len(cells) - empty_count else "")
        for index, cell in enumerate(cells)
    ]
    first, second = compute_forecasts(tmp_path, "time,north,south", rows)
    assert first[0].time.startswith(expected)
    assert second[0].time.startswith(expected)


@pytest.mark.parametrize(("interval_s", "offset_s"), [(300, 260), (3600, 3300), (86_400, 79_200)])
def test_row_of_another_series_shortly_before_a_slot_does_not_take_it(tmp_path, interval_s, offset_s):
    next_time, rows = 1_704_067_200, []
    for index in range(-100, 0):
        time = next_time + index * interval_s
        rows += [(time, 5 + index % 7, ""), (time + offset_s, "", 5 + index % 11)]
    north, _ = compute_forecasts(tmp_path, "time,north,south", rows)
    assert north[0].time == "2024-01-01T00:00:00Z"


def test_early_poll_without_a_value_has_its_slot(tmp_path):
    times = [1_704_067_200 + 300 * index + index % 3 for index in range(100)]
    rows = [(time, 5 + index % 7, 5 + index % 11 if index < 99 else "") for index, time in enumerate(times)]
    _, second = compute_forecasts(tmp_path, "time,north,south", rows)
    assert second[0].time.startswith("2024-01-01T08:20")


def insert_retries(rows, index, delays_s):
    """Make the last column of the poll at `index` empty, and give it its value in the last retry."""
    time, north, south = rows[index]
    failed_retries = [(time + delay_s, "", "") for delay_s in delays_s[:-1]]
    rows[index : index + 1] = [(time, north, ""), *failed_retries, (time + delays_s[-1], "", south)]


@pytest.mark.parametrize("retried_indices", [[20], [0], [196], [150, 21, 20]])
@pytest.mark.parametrize("delays_s", [[1], [1, 2]])
def test_early_empty_row_has_its_slot_after_a_retried_poll(tmp_path, retried_indices, delays_s):
    times = [1_704_067_200 + 300 * index + (index == 196) for index in range(200)]
    rows = [(time, 5 + index % 7, 5 + index % 11 if index < 197 else "") for index, time in enumerate(times)]
    for index in retried_indices:
        insert_retries(rows, index, delays_s)
    _, south = compute_forecasts(tmp_path, "time,north,south", rows)
    assert south[0].time.startswith("2024-01-01T16:40")


def test_retried_poll_does_not_give_a_slot_to_a_rare_row_of_another_series(tmp_path):
    next_time = 1_704_067_200
    rows = [(next_time + 3600 * index, "", 5 + index % 7) for index in range(-720, 0)]
    insert_retries(rows, 20, [1])
    rows += [(next_time - 86_400 * day - 300, 5 + day % 11, "") for day in range(30)]
    forecasts = compute_forecasts(tmp_path, "time,north,south", sorted(rows, key=lambda row: row[0]))
    assert {forecast[0].time for forecast in forecasts} == {"2024-01-01T23:55:00Z", "2024-01-01T00:00:00Z"}


def test_early_empty_row_has_its_slot_after_a_retry_between_late_polls(tmp_path):
    times = [1_704_067_200 + 300 * index + (index in (19, 21, 196)) for index in range(200)]
    rows = [(time, 5 + index % 7, 5 + index % 11 if index < 197 else "") for index, time in enumerate(times)]
    insert_retries(rows, 20, [1])
    _, south = compute_forecasts(tmp_path, "time,north,south", rows)
    assert south[0].time.startswith("2024-01-01T16:40")
