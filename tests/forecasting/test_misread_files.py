"""A file gives its true series and times, or is refused. Without the trigger it must not be refused."""

from datetime import UTC, datetime, timedelta
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from livestage.feed.schema import Role, Schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import (
    WITH_AND_WITHOUT_TRIGGER,
    compute_totals,
    compute_traffic,
    format_time,
    write_table,
)
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.series_files import (
    LAST_VALUE_FORECASTER,
    assert_forecast_time,
    load_unless_refused,
    write_cabinets,
    write_times,
)


def assert_series_count(path, expected_count, is_refusal_allowed):
    if (all_series := load_unless_refused(path, is_refusal_allowed)) is not None:
        assert len(all_series) == expected_count, [series.name for series in all_series]


def assert_three_series_or_id_error(path, is_refusal_allowed, options=None):
    try:
        lengths, message = [len(series.values) for series in load_series(path, options)], ""
    except InvalidInputError as error:
        lengths, message = [], str(error)
    assert lengths == [288] * 3 or (is_refusal_allowed and "--id-column" in message)


def write_consecutive_sites(directory, id_name, levels):
    rows = [
        (format_time(288 * day + index), name, compute_traffic(index, levels[day]))
        for day, name in enumerate(["LEEDS", "YORK", "HULL"])
        for index in range(288)
    ]
    return write_table(directory / "sites.csv", f"time,{id_name},traffic", rows)


@WITH_AND_WITHOUT_TRIGGER
@pytest.mark.parametrize(
    ("name", "offset", "modulus", "failed_polls"),
    [("ifHCInOctets", 10**12, 2**64, {37: -1, 38: 0}), ("ifInOctets", 39 * 10**8, 2**32, {0: -1})],
    ids=["consecutive", "first"],
)
def test_failed_poll_is_a_gap(tmp_path, name, offset, modulus, failed_polls, has_trigger):
    cells = [(offset + total) % modulus for total in compute_totals(40, 1e8)]
    for index, cell in failed_polls.items():
        cells[index] = cell if has_trigger else ""
    rows = [(format_time(index), cell) for index, cell in enumerate(cells)]
    (series,) = load_series(write_table(tmp_path / "port.csv", f"time,{name}", rows))
    assert 0.9e8 < series.values.min() <= series.values.max() < 1.4e8


@WITH_AND_WITHOUT_TRIGGER
def test_counter_has_no_peak_at_the_clock_change(tmp_path, has_trigger):
    zone, start_time = ZoneInfo("Europe/London") if has_trigger else UTC, datetime(2024, 10, 26, tzinfo=UTC)
    rows = [
        (f"{(start_time + timedelta(minutes=5 * index)).astimezone(zone):%Y-%m-%d %H:%M:%S}", total)
        for index, total in enumerate(compute_totals(400, 1000))
    ]
    path = write_table(tmp_path / "port.csv", "time,ifHCInOctets", rows)
    for series in load_unless_refused(path, has_trigger) or ():
        assert series.values.max() < 1400


@WITH_AND_WITHOUT_TRIGGER
@pytest.mark.parametrize("polls", ["repeated", "late"])
def test_irregular_polls_keep_the_interval(tmp_path, polls, has_trigger):
    offsets_s = [300 * index + 90 * (index % 2) * (has_trigger and polls == "late") for index in range(289)]
    if has_trigger and polls == "repeated":
        offsets_s = sorted(offsets_s + [offset_s + 2 for offset_s in offsets_s])
    rows = [
        (format_time(time_s, 1), int(1e6 * (time_s + 500 * np.sin(time_s / 1e4)))) for time_s in offsets_s
    ]
    path = write_table(tmp_path / "port.csv", "time,ifHCInOctets", rows)
    for series in load_unless_refused(path, has_trigger) or ():
        assert series.interval_s == pytest.approx(300, abs=5)


@WITH_AND_WITHOUT_TRIGGER
def test_cell_and_site_with_equal_ids_are_two_series(tmp_path, has_trigger):
    cell_rows = [(format_time(index, 900), 1, compute_traffic(index, 100)) for index in range(385)]
    site_id = 1 if has_trigger else 501
    site_rows = [(format_time(index, 3600), site_id, compute_traffic(index, 9000)) for index in range(97)]
    write_table(tmp_path / "cells.csv", "time,cell_id,traffic", cell_rows)
    write_table(tmp_path / "sites.csv", "time,site_id,traffic", site_rows)
    assert_series_count(tmp_path, 2, has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_devices_with_equal_interface_names_are_separate_series(tmp_path, has_trigger):
    assert_three_series_or_id_error(write_cabinets(tmp_path, has_trigger), has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_unknown_id_column_divides_the_series(tmp_path, has_trigger):
    path = write_consecutive_sites(tmp_path, "enodeb" if has_trigger else "enodeb_id", [10, 1000, 100_000])
    assert_three_series_or_id_error(path, has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_influx_string_field_divides_no_series(tmp_path, has_trigger):
    header = (
        "#group,false,false,true,true,false,true,true,false,false\n"
        "#datatype,string,long,dateTime:RFC3339,dateTime:RFC3339,dateTime:RFC3339,string,string,double,string\n"
        "#default,_result,,,,,,,,\n"
        ",result,table,_start,_stop,_time,_measurement,host,throughput,modulation"
    )
    times = [format_time(index, pattern="%Y-%m-%dT%H:%M:%SZ") for index in range(600)]
    modulations = np.random.default_rng(0).choice(["QPSK", "BPSK", "QAM"] if has_trigger else ["QPSK"], 600)
    rows = [
        ("", "", 0, times[0], times[-1], times[index], "radio", "a", compute_traffic(index), modulation)
        for index, modulation in enumerate(modulations)
    ]
    assert_series_count(write_table(tmp_path / "radio.csv", header, rows), 1, has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_bytes_and_bits_of_two_files_are_not_mixed(tmp_path, has_trigger):
    for day, (level, unit) in enumerate([(800, "Mb/s"), (100, "MB/s") if has_trigger else (800, "Mb/s")]):
        rows = [
            (format_time(288 * day + index), "uplink", f"{compute_traffic(index, level)} {unit}")
            for index in range(288)
        ]
        write_table(tmp_path / f"day{day}.csv", "time,link,rate", rows)
    for series in load_unless_refused(tmp_path, has_trigger) or ():
        np.testing.assert_allclose(series.values[288:], series.values[:288], rtol=1e-3)


@WITH_AND_WITHOUT_TRIGGER
def test_total_row_is_not_trained_on(tmp_path, has_trigger):
    values, cluster = list(range(100, 111)), FakeCluster()
    rows = [("cell", "time", "value"), *(("LEEDS", format_time(value), value) for value in values)]
    header, *rows = rows if has_trigger else [(time, cell, value) for cell, time, value in rows]
    path = write_table(tmp_path / "report.csv", ",".join(header), rows, f"Total,,{sum(values)}\n")
    feed_source(path, cluster, None, rows_per_batch=1)
    assert cluster.list_values() == values


@WITH_AND_WITHOUT_TRIGGER
@pytest.mark.parametrize("location", ["title", "column"])
def test_ambiguous_zone_is_not_utc(tmp_path, location, has_trigger):
    zone = "BST" if has_trigger else "UTC+01:00"
    title, suffix = (f"Time ({zone})", "") if location == "title" else ("time,timezone", f",{zone}")
    path = write_times(tmp_path, title, [format_time(index) + suffix for index in range(288)])
    assert_forecast_time(path, "2024-06-14T23:00:00Z", has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_end_of_a_time_range_is_no_offset(tmp_path, has_trigger):
    separator = "-" if has_trigger else " - "
    cells = [
        format_time(index, 900, "%Y-%m-%d %H:%M") + separator + format_time(index + 1, 900, "%H:%M")
        for index in range(44)
    ]
    assert_forecast_time(write_times(tmp_path, "period", cells), "2024-06-14T11:00:00Z", has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_duration_is_no_clock_time(tmp_path, has_trigger):
    rows = [("date", "avg_call_duration", "time")]
    for index in range(288):
        duration = format_time(60 + index * 37 % 149, 1, "%H:%M:%S")
        rows.append((format_time(index, 3600, "%Y-%m-%d"), duration, format_time(index, 3600, "%H:%M")))
    title, *cells = (",".join(row if has_trigger else (row[0], row[2], row[1])) for row in rows)
    assert_forecast_time(write_times(tmp_path, title, cells), "2024-06-26T00:00:00Z", has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_time_table_with_a_gap_gives_its_times(tmp_path, has_trigger):
    hours = [index + 48 * (has_trigger and index >= 100) for index in range(288)]
    write_table(tmp_path / "times.csv", "id_time,time", enumerate(format_time(hour, 3600) for hour in hours))
    write_times(tmp_path, "id_time", range(200))
    assert_forecast_time(tmp_path, format_time(hours[200], 3600, "%Y-%m-%dT%H:%M:%SZ"), has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_two_digit_year_before_a_month_name_is_no_day(tmp_path, has_trigger):
    pattern = "%y-%b-%d %H:%M" if has_trigger else "%Y-%b-%d %H:%M"
    path = write_times(tmp_path, "time", [format_time(index, 3600, pattern) for index in range(200)])
    assert_forecast_time(path, "2024-06-22T08:00:00Z", has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_unix_time_of_zero_keeps_the_dates(tmp_path, has_trigger):
    cells = [0 if has_trigger and index == 100 else 1718323200 + 300 * index for index in range(600)]
    assert_forecast_time(write_times(tmp_path, "time", cells), "2024-06-16T02:00:00Z", has_trigger)


@WITH_AND_WITHOUT_TRIGGER
def test_placeholder_date_is_not_the_last_time(tmp_path, has_trigger):
    cells = ["9999-12-31 23:59:59" if has_trigger and i == 100 else format_time(i) for i in range(600)]
    assert_forecast_time(write_times(tmp_path, "time", cells), "2024-06-16T02:00:00Z", has_trigger)


@pytest.mark.parametrize("pattern", ["{}-{:02}-01", "{}{:02}"], ids=["dates", "yyyymm"])
def test_monthly_series_continues_with_the_next_month(tmp_path, pattern):
    cells = [pattern.format(2019 + index // 12, index % 12 + 1) for index in range(60)]
    assert_forecast_time(write_times(tmp_path, "date", cells), ("2024-01-01T00:00:00Z", "202401"), True)


@pytest.mark.parametrize(
    ("header", "interval_s", "expected_time"),
    [
        ("timestamp,cell,peak_time", 3600, "2024-06-17T01:00:00Z"),
        ("timestamp,cell,local_time", 3600, "2024-06-17T01:00:00Z"),
        ("date,cell,busy_hour", 86_400, "2024-08-26T00:00:00Z"),
    ],
)
def test_midnight_takes_no_other_clock_time(tmp_path, header, interval_s, expected_time):
    rows = [
        (format_time(index, interval_s), cell, format_time(index + 2 + offset, 3600, "%H:%M"), 5 + index % 7)
        for index in range(73)
        for offset, cell in enumerate("abc")
    ]
    all_series = load_series(write_table(tmp_path / "a.csv", f"{header},load", rows))
    assert [series.slots.tolist() for series in all_series] == [list(range(73))] * 3
    assert {row.time for row in iterate_forecasts(LAST_VALUE_FORECASTER, all_series)} == {expected_time}


@pytest.mark.parametrize(("zone", "hour"), [("West", "15T00"), ("WEST", "14T23"), ("cet", "14T23")])
def test_region_named_west_is_no_time_zone(tmp_path, zone, hour):
    path = write_times(tmp_path, "time,zone", [f"{format_time(index)},{zone}" for index in range(288)])
    assert_forecast_time(path, f"2024-06-{hour}:00:00Z", False)


@pytest.mark.parametrize(
    "zones", [("ET", "PT", "HT"), ("PT", "HT", "AT"), ("PT", "AK", "HI"), ("ET", "PT", "UK")]
)
def test_unknown_code_does_not_prove_that_zone_has_regions(tmp_path, zones):
    path = write_times(tmp_path, "time,zone", [f"{format_time(i)},{z}" for z in zones for i in range(288)])
    with pytest.raises(InvalidInputError, match="either a time zone or a region"):
        load_series(path)
    assert_three_series_or_id_error(path, False, Schema(id_columns=("zone",)))


def test_country_codes_that_start_like_a_time_zone_are_ids(tmp_path):
    cells = [f"{format_time(index)},{zone}" for zone in ("PT", "ES", "FR") for index in range(288)]
    assert_three_series_or_id_error(write_times(tmp_path, "time,zone", cells), False)


def test_only_country_code_that_may_be_a_time_zone_is_refused_until_it_is_declared(tmp_path):
    path = write_times(tmp_path, "time,zone", [f"{format_time(index)},PT" for index in range(288)])
    with pytest.raises(InvalidInputError, match=r"--ambiguous-zone"):
        load_series(path)
    for options, hour in (
        (Schema(ambiguous_zone="UTC-07:00"), 7),
        (Schema(id_columns=("zone",)), 0),
        (Schema(columns={"zone": Role.IGNORE}), 0),
    ):
        (row,) = iterate_forecasts(LAST_VALUE_FORECASTER, load_series(path, options))
        assert row.time == f"2024-06-15T{hour:02}:00:00Z"


def test_feed_of_dates_in_1970_restarts_repeatedly(tmp_path):
    times = [datetime(1970, 1, 1) + timedelta(seconds=i // 2 * 300 + i % 2 * 5) for i in range(200)]
    source, cluster = write_times(tmp_path, "time", times), FakeCluster()
    for _ in range(4):
        feed_source(source, cluster, tmp_path / "state", job=JOB, rows_per_batch=20)
    assert len(cluster.batches) == 9
