"""A column named `date` that starts at midnight has SQL dates or timestamps. Its next value decides."""

import itertools

import numpy as np
import pytest
from livestage.feed.csv_reader.options import CsvOptions

from livestage.feed import sources
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_rows, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, append_text, feed_source
from tests.feed.test_file_identity import Trial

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


def feed_hours(directory, cluster, **options):
    """Return the hours of the first series of `load`, from the start of `format_time`."""
    batcher, _ = feed_source(sources.FileSource(directory), cluster, [directory / ".log"], job=JOB, **options)
    observations = batcher._dataset.store.export_observations()
    times = np.frombuffer(next(item.times for item in observations if item.key[-1] == "load"))
    return ((times - np.datetime64(format_time(0), "s").astype(float)) / 3600).tolist()


@pytest.mark.parametrize("date_name", ["date", "time"])
@pytest.mark.parametrize(("name", "pattern"), [("hour", "%H"), ("local_time", "%H:%M"), ("hhmm", "%H%M")])
def test_midnight_rows_of_a_date_column_ignore_a_local_hour(tmp_path, date_name, name, pattern):
    rows = create_rows(range(72), clock_pattern=pattern)
    path = write_table(tmp_path / "a.csv", f"{date_name},cell,{name},load", rows)
    assert {len(series.slots) for series in load_series(path)} == {72}


@pytest.mark.parametrize("is_sql_date", [False, True])
def test_daily_files_that_are_read_after_each_poll_have_their_true_times(tmp_path, monkeypatch, is_sql_date):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    cluster = FakeCluster()
    for hour in range(51):
        path = tmp_path / f"{hour // 24}.csv"
        append_text(
            path, ("" if hour % 24 else f"{HEADER}\n") + format_rows(create_rows([hour], is_sql_date))
        )
        if hour:
            assert feed_hours(tmp_path, cluster) == list(range(hour + 1))
    # A changed option makes the feed parse each file again.
    assert feed_hours(tmp_path, cluster, counter_columns=("none",)) == list(range(51))


@pytest.mark.parametrize("cells", ["a", "abc"])
@pytest.mark.parametrize("later_name", ["a.csv", "b.csv"])
def test_file_with_a_first_poll_at_midnight_can_be_parsed_again(tmp_path, monkeypatch, cells, later_name):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    cluster = FakeCluster()
    for name, hours in (("a.csv", [0]), (later_name, range(later_name != "a.csv", 40))):
        write_table(tmp_path / name, HEADER, create_rows(hours, cells=cells))
        expected = feed_hours(tmp_path, cluster)
    assert len(expected) == 40
    assert feed_hours(tmp_path, cluster, counter_columns=("none",)) == expected


def test_pipe_with_a_first_poll_at_midnight_can_be_repeated(tmp_path, monkeypatch):
    trial, first_poll = Trial(tmp_path, monkeypatch), f"{HEADER}\n" + format_rows(create_rows([0]))
    batch_counts = []
    for extent_size, hour_count in ((len(first_poll), 40), (1 << 20, 50)):
        monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", extent_size)
        trial.feed_pipe(
            first_poll + format_rows(create_rows(range(1, hour_count))), job=JOB, rows_per_batch=3
        )
        batch_counts.append(len(trial.cluster.batches))
    assert batch_counts == [17, 27]


@pytest.mark.parametrize("is_sql_date", [False, True])
def test_file_with_one_poll_at_midnight_is_read_like_the_earlier_polls(tmp_path, is_sql_date):
    cluster = FakeCluster()
    for hour in range(23, 51):
        for cell in "ab":
            write_table(tmp_path / f"{hour}{cell}.csv", HEADER, create_rows([hour], is_sql_date, cells=cell))
        assert feed_hours(tmp_path, cluster) == list(range(23, hour + 1))


@pytest.mark.parametrize("cells", ["a", "abc"])
def test_first_file_decides_that_later_polls_have_sql_dates(tmp_path, cells):
    cluster = FakeCluster()
    for start, stop in ((0, 24), (24, 25), (24, 48), (48, 49), (49, 50)):
        rows = create_rows(range(start, stop), is_sql_date=True, cells=cells)
        write_table(tmp_path / f"day{start}.csv", "time,cell,hour,load", rows)
        assert feed_hours(tmp_path, cluster) == list(range(stop))
    assert feed_hours(tmp_path, cluster, counter_columns=("none",)) == list(range(50))


@pytest.mark.parametrize("bounds", [(22, 24, 72), (0, 1, 72), range(0, 74, 2)])
@pytest.mark.parametrize("cells", ["a", "abc"])
def test_short_first_file_does_not_disable_sql_dates(tmp_path, bounds, cells):
    for start, stop in itertools.pairwise(bounds):
        rows = create_rows(range(start, stop), is_sql_date=True, cells=cells)
        write_table(tmp_path / f"day{start}.csv", "time,cell,hour,load", rows)
    assert feed_hours(tmp_path, FakeCluster()) == list(range(bounds[0], 72))


@pytest.mark.parametrize("header", ["date,site,peak_start,load", "time,site,start_time,load"])
@pytest.mark.parametrize("revision_count", [1, 2])
def test_revised_daily_row_is_no_evidence_of_sql_dates(tmp_path, header, revision_count):
    cluster = FakeCluster()
    for day in range(60):
        rows = [
            (format_time(day, 86_400), "LEEDS", f"{18 + day % 3 + index}:00", compute_traffic(day) + index)
            for index in range(1 + revision_count * (day in (40, 50)))
        ]
        write_table(tmp_path / format_time(day, 86_400, "%Y%m%d.csv"), header, rows)
        if day in (39, 59):
            assert set(feed_hours(tmp_path, cluster)) == set(range(0, 24 * day + 1, 24))
    assert set(feed_hours(tmp_path, cluster, counter_columns=("none",))) == set(range(0, 24 * 60, 24))


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="It fits a timestamp beside a local hour")
def test_single_first_poll_of_a_time_column_takes_its_hour(tmp_path):
    for start, stop in ((23, 24), (24, 72)):
        rows = create_rows(range(start, stop), is_sql_date=True)
        write_table(tmp_path / f"day{start}.csv", "time,cell,hour,load", rows)
    assert feed_hours(tmp_path, FakeCluster()) == list(range(23, 72))


def test_ambiguous_first_poll_is_reported(tmp_path):
    path = write_table(tmp_path / "a.csv", HEADER, create_rows([0]))
    _, notices = feed_source(sources.FileSource(path), FakeCluster(), [], job=JOB)
    assert any("takes its clock time from column 'hour'" in notice for notice in notices)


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
    all_series = load_series(path, CsvOptions(value_columns=("load",)))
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
    assert {series.interval_s for series in load_series(path, CsvOptions(id_columns=("cell",)))} == {3600}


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


@pytest.mark.parametrize(("header", "pattern"), [("date,rop_start", "%H:%M"), ("time,hour", "%H")])
def test_error_for_files_with_one_poll_names_the_columns_to_rename(tmp_path, header, pattern):
    def write_polls(title):
        for index in range(23, 120):
            row = (format_time(index // 24, 86_400), format_time(index, 3600, pattern), "a", 5 + index % 7)
            write_table(
                tmp_path / format_time(index, 3600, "pm_%Y%m%d_%H%M.csv"), f"{title},cell,load", [row]
            )

    write_polls(header)
    with pytest.raises(InvalidInputError, match="rename the columns to `date` and `start_time` or `hour`"):
        load_series(tmp_path)
    for merge_files in (False, True):
        with pytest.raises(InvalidInputError):
            load_series(tmp_path, CsvOptions(id_columns=("cell",), merge_files=merge_files))
    write_polls("date,hour" if pattern == "%H" else "date,start_time")
    assert [(series.interval_s, len(series.slots)) for series in load_series(tmp_path)] == [(3600, 97)]
