"""Bugs in the conversion of times. The test of an open one also passes without its trigger."""

from datetime import date, datetime, timedelta

import numpy as np
import pytest
from livestage.feed.csv_reader.options import DateOrder

from livestage.feed import read_log, sources
from livestage.feed.csv_reader import time_columns, times
from livestage.forecasting import time_scales
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_rows, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, append_text, feed_source
from tests.forecasting.test_misread_files import write_times
from tests.forecasting.test_numeric_times import describe_series, format_days

DAYS_SINCE_2019 = [(date(2019 + i // 12, i % 12 + 1, 1) - date(2019, 1, 1)).days for i in range(24)]


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def parametrize_trigger(reason, raises=AssertionError):
    mark = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    return pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=mark)])


def feed_rows(path, cluster, rows, **options):
    """Append `rows` to the file `path`, run its feed, and return the only series."""
    append_text(path, format_rows(rows))
    batcher, _ = feed_source(
        sources.FileSource(path), cluster, [path.with_name("log")], job=JOB, rows_per_batch=1, **options
    )
    (key,) = batcher._dataset.store.trainable_keys
    return batcher._dataset.get_series(key)


@pytest.mark.parametrize(
    ("title", "start", "offsets"),
    [
        ("date", date(2008, 1, 1), range(200)),
        ("date", date(2001, 3, 1), range(200)),
        ("time", date(2005, 1, 1), range(200)),
        ("date", date(2019, 1, 1), DAYS_SINCE_2019),
    ],
    ids=["2008", "2001", "2005", "monthly"],
)
def test_dates_with_a_short_year_equal_their_long_form(tmp_path, title, start, offsets):
    expected = describe_series(write_times(tmp_path, title, format_days(start, offsets, "%Y-%m-%d")))
    assert describe_series(write_times(tmp_path, title, format_days(start, offsets))) == expected


@parametrize_trigger("the numbers are also spreadsheet days, or YYYYWW")
@pytest.mark.parametrize(("start", "day_count"), [(date(2004, 6, 1), 61), (date(2020, 10, 1), 30)])
def test_short_dates_that_fit_another_notation_equal_their_long_form(tmp_path, start, day_count, has_trigger):
    offsets = range(day_count)
    expected = describe_series(write_times(tmp_path, "date", format_days(start, offsets, "%Y-%m-%d")))
    path = write_times(tmp_path, "date", format_days(start, offsets))
    assert describe_series(path, date_order=None if has_trigger else DateOrder.YEAR_FIRST) == expected


@pytest.mark.parametrize(
    ("cells", "expected"),
    [
        ([*range(41_105, 41_125), *range(41_205, 41_225)], (120, "2012-11-12T00:00:00Z")),
        (
            [100 * year + month for year in range(2001, 2013) for month in range(1, 13)],
            (144, "2013-01-01T00:00:00Z"),
        ),
        ([100 * year + 1 for year in range(1990, 2020)], (30, "2020-01-01T00:00:00Z")),
        (
            [100 * year + month for year in (1901, 2001) for month in range(1, 13)],
            (1212, "2002-01-01T00:00:00Z"),
        ),
    ],
    ids=["spreadsheet_days", "months", "years", "two_centuries"],
)
def test_numbers_that_resemble_short_dates_keep_their_notation(tmp_path, cells, expected):
    assert describe_series(write_times(tmp_path, "date", cells)) == expected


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


def test_feed_refuses_dates_that_end_with_the_year_beside_a_placeholder(tmp_path):
    cells, cluster = [0, *format_days(date(2024, 6, 14), range(120), "%d%m%y")], FakeCluster()
    with pytest.raises(InvalidInputError, match="may be a date that ends with its year"):
        feed_rows(write_times(tmp_path, "date", cells), cluster, [])
    assert not cluster.batches


@pytest.mark.parametrize("has_trigger", [False, True])
def test_quarterly_spreadsheet_days_are_dates(tmp_path, has_trigger):
    dates = [datetime(2010 + index // 4, 1 + 3 * (index % 4), 1, 12) for index in range(40)]
    cells = [(item - datetime(1899, 12, 30)) / timedelta(1) for item in dates]
    path = write_times(tmp_path, "timestamp" if has_trigger else "date", cells)
    assert describe_series(path) == (40, "2020-01-01T12:00:00Z")


@parametrize_trigger("only consecutive parts show that the time passes 10^11")
def test_parts_of_an_elapsed_time_may_be_in_any_order(tmp_path, has_trigger):
    for name, start in zip("acb" if has_trigger else "abc", (0, 30, 600), strict=True):
        indices = range(start, {0: 30, 30: 600, 600: 900}[start])
        rows = [(3 * 10**8 * index, "x", compute_traffic(index)) for index in indices]
        write_table(tmp_path / f"{name}.csv", "time,cell,load", rows)
    assert describe_series(tmp_path) == (900, str(27 * 10**10))


@parametrize_trigger("the first time is stored as seconds")
def test_first_row_of_an_elapsed_time_with_a_long_interval_keeps_its_slot(tmp_path, has_trigger):
    path, cluster = write_table(tmp_path / "a.csv", "time,load", []), FakeCluster()
    start = 10**9 if has_trigger else 0
    rows = [(start + 3 * 10**11 * index, compute_traffic(index)) for index in range(60)]
    series = feed_rows(path, cluster, rows)
    assert series.values.tolist() == [value for _, value in rows]


@parametrize_trigger("the date takes the first column of clock times")
def test_plain_date_takes_the_clock_time_that_changes_with_it(tmp_path, has_trigger):
    utc_clocks = [f"{(index - 2) % 24:02}:00" for index in range(100)]
    pattern = "%Y-%m-%d,{},%H:%M" if has_trigger else "%Y-%m-%d,%H:%M,{}"
    header = "date,time_utc,time_local" if has_trigger else "date,time_local,time_utc"
    cells = [format_time(index, 3600, pattern.format(clock)) for index, clock in enumerate(utc_clocks)]
    (series,) = load_series(write_times(tmp_path, header, cells))
    assert series.values.tolist() == list(map(compute_traffic, range(100)))


@pytest.mark.parametrize("has_trigger", [False, True])
def test_feed_continues_after_a_file_with_refused_dates_is_removed(tmp_path, has_trigger):
    spool, cluster = tmp_path / "spool", FakeCluster()
    spool.mkdir()

    def run_feed(name, pattern):
        rows = [(format_time(index, 86_400, pattern), compute_traffic(index)) for index in range(30)]
        for number in range(30 if name == "a" else 1):
            write_table(spool / f"{name}{number}.csv", "date,load", [(t, v + number) for t, v in rows])
        feed_source(sources.open_source(spool), cluster, [tmp_path / "log"], job=JOB, rows_per_batch=10)

    run_feed("a", "%Y-%m-%d")
    with pytest.raises(InvalidInputError, match=r"b0\.csv"):
        run_feed("b", "%d%m%y" if has_trigger else "2024-13-%d")
    (spool / "b0.csv").unlink()
    for name in "cdefghijklmn":
        run_feed(name, "%Y-%m-%d")
    assert len(cluster.batches) >= 88 + 12 * 3


def test_acknowledged_rows_with_refused_dates_do_not_stop_other_series(tmp_path, monkeypatch):
    (spool := tmp_path / "spool").mkdir()
    cluster = FakeCluster()

    def run_feed(name, pattern):
        rows = [(format_time(i, 86_400, pattern), compute_traffic(i) + ord(name)) for i in range(60)]
        write_table(spool / f"{name}.csv", "date,load", rows)
        return feed_source(
            sources.open_source(spool), cluster, [tmp_path / "log"], job=JOB, rows_per_batch=10
        )

    with monkeypatch.context() as patch:  # Release 5548648 reads the dates as an index.
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", 3)
        patch.setattr(time_scales, "convert_date_numbers", lambda *arguments: None)
        run_feed("a", "%Y-%m-%d")
        run_feed("b", "%d%m%y")
    batch_count = len(cluster.batches)
    _, notices = run_feed("c", "%Y-%m-%d")
    assert len(cluster.batches) == batch_count + 6
    assert "series that are not used, since their dates may end with the year: b/load" in notices


def feed_with_zone_column(path, cluster, rows, version):
    """Feed as release 5548648 does, which applies the zone column and writes a read log of version 3."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time_columns, "_has_offset", lambda title: False)
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", version)
        feed_rows(path, cluster, rows)


@pytest.mark.parametrize(
    ("title", "zone", "first_value"),
    [
        ("Time (UTC)", "America/New_York", 1200),
        ("Time (UTC)", "Asia/Tokyo", 1200),
        ("Time (UTC)", "UTC", 1000),
        ("time", "America/New_York", 1000),
    ],
)
def test_upgraded_feed_with_a_zone_column_averages_no_rows(tmp_path, title, zone, first_value):
    path, cluster = write_table(tmp_path / "a.csv", f"{title},timezone,load", []), FakeCluster()
    rows = [(format_time(i), zone, 1000 + i) for i in range(300)]
    feed_with_zone_column(path, cluster, rows[:200], version=3)
    for part in ([], rows[200:205]):
        append_text(path, format_rows(part))
        batcher, _ = feed_source(
            sources.FileSource(path), cluster, [tmp_path / "log"], job=JOB, rows_per_batch=1
        )
        batcher.check_usable(path.name)
    series = feed_rows(path, cluster, rows[205:])
    assert series.values.tolist() == list(range(first_value, 1300))
    assert series.slot_count == len(series.values)


@parametrize_trigger("the retained observations keep the site's offset")
def test_read_log_of_version_5_with_a_zone_column_averages_no_rows(tmp_path, has_trigger):
    path, cluster = write_table(tmp_path / "a.csv", "Time (UTC),timezone,load", []), FakeCluster()
    rows = [(format_time(i), "America/New_York" if has_trigger else "UTC", 1000 + i) for i in range(300)]
    feed_with_zone_column(path, cluster, rows[:200], version=5)
    assert not (np.diff(feed_rows(path, cluster, rows[200:]).values) - 1).any()


@pytest.mark.parametrize("has_trigger", [False, True])
def test_upgraded_feed_whose_first_zones_are_utc_averages_no_rows(tmp_path, has_trigger):
    path, cluster = write_table(tmp_path / "a.csv", "Time (UTC),cell,timezone,load", []), FakeCluster()
    rows = [(format_time(i), "x", "America/New_York", 1000 + i) for i in range(300)]
    first_rows = [(format_time(i), "y", "UTC", 1) for i in range(10 if has_trigger else 0)]
    feed_with_zone_column(path, cluster, first_rows + rows[:200], version=3)
    series = feed_rows(path, cluster, rows[200:])
    assert (np.diff(series.values) == 1).all() and series.slot_count == len(series.values)


@parametrize_trigger("the read log has only the first zones of a removed file")
def test_upgraded_feed_averages_no_rows_of_a_removed_file_whose_first_zones_are_utc(tmp_path, has_trigger):
    header, cluster = "Time (UTC),cell,timezone,load", FakeCluster()
    (spool := tmp_path / "spool").mkdir()
    first_rows = [(format_time(i), "y", "UTC", 1) for i in range(10)]
    rows = [(format_time(i), "x", "America/New_York", 1000 + i) for i in range(300)]
    path = write_table(spool / "a.csv", header, first_rows + rows[:200])
    write_table(spool / "b.csv", "time,cell,load", [(format_time(i), "z", i % 3) for i in range(10)])

    def run_feed():
        return feed_source(
            sources.open_source(spool),
            cluster,
            [tmp_path / "log"],
            job=JOB,
            rows_per_batch=10,
            merge_files=True,
        )

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(time_columns, "_has_offset", lambda title: False)
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", 3)
        run_feed()
    if has_trigger:
        path.unlink()
    run_feed()
    write_table(spool / "c.csv", header, rows[200:])
    batcher, _ = run_feed()
    (key,) = batcher._dataset.store.trainable_keys
    assert (np.diff(batcher._dataset.get_series(key).values) == 1).all()


@parametrize_trigger("the unsubmitted rows of a removed file cannot be parsed again")
def test_upgraded_feed_averages_no_rows_of_a_removed_file(tmp_path, monkeypatch, has_trigger):
    (spool := tmp_path / "spool").mkdir()
    cluster = FakeCluster()

    def run_feed(name, indices):
        rows = [(format_time(i), "x", "America/New_York", 1000 + i) for i in indices]
        write_table(spool / name, "Time (UTC),cell,timezone,load", rows)
        return feed_source(
            sources.open_source(spool), cluster, [tmp_path / "log"], job=JOB, rows_per_batch=10
        )

    with monkeypatch.context() as patch:
        patch.setattr(time_columns, "_has_offset", lambda title: False)
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", 3)
        run_feed("a.csv", range(203 if has_trigger else 200))
    (spool / "a.csv").unlink()
    batcher, _ = run_feed("b.csv", range(203, 300))
    (key,) = batcher._dataset.store.trainable_keys
    assert (np.diff(batcher._dataset.get_series(key).values) == 1).all()


@parametrize_trigger("the read log does not record the rules for times", sources.SourceChangedError)
@pytest.mark.parametrize("has_offset", [False, True])
def test_read_log_of_version_5_continues_with_new_rules(tmp_path, monkeypatch, has_offset, has_trigger):
    path, cluster = write_table(tmp_path / "a.csv", "time,load", []), FakeCluster()
    rows = [
        (format_time(i) + " -300" if has_offset else format_time(i, 86_400, "%y%m%d"), compute_traffic(i))
        for i in range(90)
    ]
    with monkeypatch.context() as patch:
        if has_trigger:  # The rules before b2e216a and 9b99776.
            patch.setattr(times, "find_minute_count", lambda text: None)
            patch.setattr(time_scales, "convert_date_numbers", lambda *arguments: None)
        feed_rows(path, cluster, rows[:60], ambiguous_zone=None if has_trigger else "America/Chicago")
    assert len(feed_rows(path, cluster, rows[60:], ambiguous_zone="America/Chicago").slots) == 90
