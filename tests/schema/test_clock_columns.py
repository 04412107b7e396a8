"""Dates at midnight are SQL dates, which another column completes, or timestamps. The sample decides."""

import itertools
from datetime import datetime

import numpy as np
import pandas as pd
import pytest

from livestage.feed.schema import SampleTooSmallError, Schema, decode_schema
from livestage.forecasting.dataset import load_series
from livestage.forecasting.proposal import propose_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import START_TIME, compute_traffic, format_rows, format_time, write_table
from tests.schema.tables import propose_text, read_by_schema, summarize_series

HEADER = "date,cell,hour,load"


def create_rows(hours, is_sql_date=False, clock_pattern="%H", cells="abc"):
    """Beside a timestamp, the clock is local."""
    return [
        (
            format_time(index - index % 24 * is_sql_date, 3600),
            cell,
            format_time(index + 2 * (not is_sql_date), 3600, clock_pattern),
            compute_traffic(index),
        )
        for index in hours
        for cell in cells
    ]


def load_hours(directory):
    """Return the hours of the first series of `load`, from the start of `format_time`."""
    series = next(item for item in load_series(directory) if item.name.endswith("load"))
    next_time = datetime.fromisoformat(summarize_series(series)[1]).replace(tzinfo=None)
    offsets_s = (series.slots - series.slot_count) * series.interval_s + (
        next_time - START_TIME
    ).total_seconds()
    return (offsets_s / 3600).tolist()


@pytest.mark.parametrize("date_name", ["date", "time"])
@pytest.mark.parametrize(("name", "pattern"), [("hour", "%H"), ("local_time", "%H:%M"), ("hhmm", "%H%M")])
def test_midnight_rows_of_a_date_column_ignore_a_local_hour(tmp_path, date_name, name, pattern):
    rows = create_rows(range(72), clock_pattern=pattern)
    path = write_table(tmp_path / "a.csv", f"{date_name},cell,{name},load", rows)
    assert {len(series.slots) for series in load_series(path)} == {72}


@pytest.mark.parametrize("bounds", [(22, 24, 72), (23, 24, 72), (0, 1, 72), range(0, 74, 2)])
@pytest.mark.parametrize("cells", ["a", "abc"])
def test_short_first_file_does_not_disable_sql_dates(tmp_path, bounds, cells):
    for start, stop in itertools.pairwise(bounds):
        rows = create_rows(range(start, stop), is_sql_date=True, cells=cells)
        write_table(tmp_path / f"day{start}.csv", "time,cell,hour,load", rows)
    assert load_hours(tmp_path) == list(range(bounds[0], 72))


@pytest.mark.parametrize("header", ["date,site,peak_start,load", "time,site,start_time,load"])
@pytest.mark.parametrize("revision_count", [1, 2])
def test_revised_daily_row_is_no_evidence_of_sql_dates(tmp_path, header, revision_count):
    for day in range(60):
        rows = [
            (format_time(day, 86_400), "LEEDS", f"{18 + day % 3 + index}:00", compute_traffic(day) + index)
            for index in range(1 + revision_count * (day in (40, 50)))
        ]
        write_table(tmp_path / format_time(day, 86_400, "%Y%m%d.csv"), header, rows)
    assert load_hours(tmp_path) == list(range(0, 24 * 60, 24))


def test_peaks_of_series_with_an_unknown_id_are_no_evidence_of_sql_dates(tmp_path):
    generator = np.random.default_rng(0)
    rows = [
        (format_time(day, 86_400), node, f"{generator.integers(24):02}:30", generator.random())
        for day in range(40)
        for node in range(8)
    ]
    with pytest.raises(InvalidInputError, match="--id-column"):
        load_series(write_table(tmp_path / "a.csv", "date,enodeb,peak_start,load", rows))


def test_later_timestamp_among_sql_dates_changes_no_other_row(tmp_path):
    rows = [row for hour in range(72) for row in create_rows([hour], is_sql_date=hour != 30)]
    assert {len(series.slots) for series in load_series(write_table(tmp_path / "a.csv", HEADER, rows))} == {
        72
    }


@pytest.mark.parametrize("interval_s", [900, 86_400])
@pytest.mark.parametrize(
    ("header", "pattern"),
    [
        ("timestamp,cell,peak_start", "%H:30"),
        ("date,cell,peak_start", "%H:30"),
        ("timestamp,cell,hour", "%H"),
    ],
)
@pytest.mark.parametrize("cells", ["ab", "abc"])
def test_timestamps_take_no_clock_time_from_an_attribute(tmp_path, header, pattern, interval_s, cells):
    rows = [
        (format_time(index, interval_s), cell, format_time(offset + index // 2, 3600, pattern), 5 + index % 7)
        for index in range(200)
        for offset, cell in enumerate(cells)
    ]
    path = write_table(tmp_path / "a.csv", f"{header},load", rows)
    all_series = load_series(path, Schema(value_columns=("load",)))
    assert [(s.interval_s, s.slots.tolist()) for s in all_series] == [(interval_s, list(range(200)))] * len(
        cells
    )


def test_values_with_units_do_not_make_the_hour_of_sql_dates_an_attribute(tmp_path):
    rows = [(format_time(i // 24, 86_400), i % 24, f"{compute_traffic(i)} kb/s") for i in range(72)]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,hour,load", rows))
    assert (series.interval_s, len(series.slots)) == (3600, 72)


@pytest.mark.parametrize(
    ("header", "pattern", "cells", "first_hour"),
    [
        ("date,rop_start", "%H:%M", "a", 5),
        ("time,hour", "%H", "a", 0),
        ("time,hour", "%H", "a", 23),
        ("date,rop_start", "%H:%M", "abc", 0),
        ("time,hour", "%H", "ab", 23),
    ],
)
def test_sql_date_takes_the_clock_time_of_its_row(tmp_path, header, pattern, cells, first_hour):
    rows = [
        (i, format_time(i // 24, 86_400), format_time(i, 3600, pattern), cell, compute_traffic(i))
        for i in range(first_hour, 72)
        for cell in cells
    ]
    path = write_table(tmp_path / "a.csv", f"record_id,{header},cell,load", rows)
    assert {series.interval_s for series in load_series(path, Schema(id_columns=("cell",)))} == {3600}


@pytest.mark.parametrize("time_name", ["date", "timestamp"])
@pytest.mark.parametrize("starts_at_midnight", [False, True])
@pytest.mark.parametrize("ids", [["Xa", "Xb", "Ya", "Yb"], ["X1", "X2", "X3"]])
def test_daily_rows_with_composite_ids_ignore_peak_start(tmp_path, time_name, starts_at_midnight, ids):
    rows = [
        (
            format_time(day, 86_400),
            site,
            cell,
            "00:00" if starts_at_midnight and not day else f"{(7 * day + index) % 24:02}:30",
            5 + day % 7,
        )
        for day in range(96)
        for index, (site, cell) in enumerate(ids)
    ]
    all_series = load_series(write_table(tmp_path / "a.csv", f"{time_name},site,cell,peak_start,load", rows))
    assert [(s.interval_s, s.slots.tolist()) for s in all_series] == [(86_400, list(range(96)))] * len(ids)


@pytest.mark.parametrize("is_sql_date", [False, True])
@pytest.mark.parametrize("header", [HEADER, "time,cell,hour,load"])
@pytest.mark.parametrize("first_hour", [0, 23])
def test_files_with_one_poll_each_have_their_true_times(tmp_path, is_sql_date, header, first_hour):
    for hour, cell in itertools.product(range(first_hour, 51), "ab"):
        write_table(tmp_path / f"{hour}{cell}.csv", header, create_rows([hour], is_sql_date, cells=cell))
    assert load_hours(tmp_path) == list(range(first_hour, 51))


@pytest.mark.parametrize(("header", "pattern"), [("date,rop_start", "%H:%M"), ("time,hour", "%H")])
def test_sql_dates_in_files_with_one_row_take_their_clock_time(tmp_path, header, pattern):
    for index in range(23, 120):
        row = (format_time(index // 24, 86_400), format_time(index, 3600, pattern), "a", 5 + index % 7)
        write_table(tmp_path / format_time(index, 3600, "pm_%Y%m%d_%H%M.csv"), f"{header},cell,load", [row])
    assert load_hours(tmp_path) == list(range(23, 120))


@pytest.mark.parametrize(("setting", "hour"), [('clock_columns = ["hour"]', 2), ("clock_columns = []", 0)])
def test_first_poll_at_midnight_waits_for_more_rows_or_its_key(setting, hour):
    text = f"{HEADER}\n" + format_rows(create_rows([0]))
    with pytest.raises(SampleTooSmallError, match="is a time, or a date whose clock time is in") as caught:
        propose_text(text, None, propose_series)
    assert setting in caught.value.settings
    later_text = f"{HEADER}\n" + format_rows(create_rows(range(30)))
    (rows,) = read_by_schema(text, propose_text(later_text, decode_schema(setting), propose_series))
    assert set(rows.times) == {pd.Timestamp(format_time(hour, 3600)).timestamp()}


@pytest.mark.parametrize("is_sql_date", [False, True])
def test_later_poll_at_midnight_is_read_like_the_sample(is_sql_date):
    schema = propose_text(
        f"{HEADER}\n" + format_rows(create_rows(range(30), is_sql_date)), None, propose_series
    )
    for hour in (48, 49):
        (rows,) = read_by_schema(f"{HEADER}\n" + format_rows(create_rows([hour], is_sql_date)), schema)
        assert set(rows.times) == {pd.Timestamp(format_time(hour, 3600)).timestamp()}
