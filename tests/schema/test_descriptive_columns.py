"""A column that describes a row, such as its site's zone or its busy hour, changes no time."""

import numpy as np
import pytest

from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import compute_totals, compute_traffic, format_time, write_table
from tests.forecasting.series_files import assert_forecast_time, write_times


@pytest.mark.parametrize("zone", [("timezone", "America/New_York"), ("utc_offset", "-04:00"), ("zone", "ET")])
@pytest.mark.parametrize(
    ("title", "hour"), [("Time (UTC)", 0), ("time_utc", 0), ("utc_time", 0), ("Time (UTC-02:00)", 2)]
)
def test_offset_in_the_title_precedes_a_zone_column(tmp_path, title, hour, zone):
    path = write_times(tmp_path, f"{title},{zone[0]}", [f"{format_time(i)},{zone[1]}" for i in range(288)])
    assert_forecast_time(path, f"2024-06-15T{hour:02}:00:00Z", False)


def test_zone_column_gives_the_summer_time_of_an_abbreviation_in_the_title(tmp_path):
    path = write_times(tmp_path, "Time (CET),tz", [f"{format_time(i)},Europe/Paris" for i in range(288)])
    assert_forecast_time(path, "2024-06-14T22:00:00Z", False)


@pytest.mark.parametrize("name", ["busy_hour", "peak_time", "BusyHour", "time_of_max"])
@pytest.mark.parametrize("is_hourly", [False, True])
@pytest.mark.parametrize("cells", ["a", "abc"])
def test_time_of_a_peak_is_not_the_time_of_its_row(tmp_path, name, is_hourly, cells):
    generator, interval_s = np.random.default_rng(0), 3600 if is_hourly else 86_400
    rows = [
        (
            format_time(index, interval_s, "%Y-%m-%d" + ",%H" * is_hourly),
            cell,
            generator.choice(["09:00", "12:00", "20:00", "21:00"]),
            compute_traffic(index),
        )
        for index in range(200)
        for cell in cells
    ]
    all_series = load_series(
        write_table(tmp_path / "a.csv", f"date{',hour' * is_hourly},cell,{name},load", rows)
    )
    assert [(s.interval_s, len(s.slots), s.slot_count) for s in all_series] == [(interval_s, 200, 200)] * len(
        cells
    )


@pytest.mark.parametrize("header", ["date_utc,local_time,time_utc", "local_date,time_utc,time_local"])
def test_date_takes_the_clock_time_of_its_own_zone(tmp_path, header):
    cells = [format_time(i, 3600, f"%Y-%m-%d,{(i + 2) % 24:02}:00,%H:%M") for i in range(100)]
    (series,) = load_series(write_times(tmp_path, header, cells))
    assert series.values.tolist() == list(map(compute_traffic, range(100)))


def test_column_named_like_a_clock_precedes_other_clock_times_in_any_zone(tmp_path):
    cells = [format_time(i, 3600, "%Y-%m-%d,%H:%M,05:12") for i in range(100)]
    (series,) = load_series(write_times(tmp_path, "local_date,time_utc,sunrise", cells))
    assert series.values.tolist() == list(map(compute_traffic, range(100)))


@pytest.mark.parametrize("failed_indices", [[0], [50], [50, 51], [99]])
def test_failed_poll_in_an_unsigned_field_is_a_gap(tmp_path, failed_indices):
    rows = [
        (format_time(index), 2**64 - 1 if index in failed_indices else 10**12 + total)
        for index, total in enumerate(compute_totals(100, 1e8))
    ]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,ifHCInOctets", rows))
    assert 0.9e8 < series.values.min() <= series.values.max() < 1.4e8


def test_zone_column_that_starts_with_empty_cells_applies(tmp_path):
    rows = [(format_time(index), "", compute_traffic(index)) for index in range(3)]
    rows += [(format_time(index + 24), "CEST", compute_traffic(index)) for index in range(3, 100)]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,tz,traffic", rows))
    assert series.slot_count == 100


@pytest.mark.parametrize("is_utc_first", [False, True])
def test_plain_date_takes_the_clock_time_that_changes_with_it(tmp_path, is_utc_first):
    utc_clocks = [f"{(index - 2) % 24:02}:00" for index in range(100)]
    pattern = "%Y-%m-%d,{},%H:%M" if is_utc_first else "%Y-%m-%d,%H:%M,{}"
    header = "date,time_utc,time_local" if is_utc_first else "date,time_local,time_utc"
    cells = [format_time(index, 3600, pattern.format(clock)) for index, clock in enumerate(utc_clocks)]
    (series,) = load_series(write_times(tmp_path, header, cells))
    assert series.values.tolist() == list(map(compute_traffic, range(100)))
