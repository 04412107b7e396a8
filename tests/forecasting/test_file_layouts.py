"""Files whose first rows or notations differ from the rest are read correctly, or refused."""

import pytest

from livestage.feed import sources
from livestage.feed.notices import Notices
from livestage.forecasting.dataset import load_series
from livestage.forecasting.series_store import SeriesStore
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.feed.test_row_selection import read_first_cells

TIME_FORMATTERS = {
    "dates": format_time,
    "days": lambda index: f"{45_457 + index / 288:.6f}",
    "unix": lambda index: 1_718_323_200 + 300 * index,
}


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def write_part(directory, part, notation):
    rows = [(TIME_FORMATTERS[notation](i), "a", compute_traffic(i)) for i in range(60 * part, 60 * part + 60)]
    write_table(directory / f"{part}.csv", "time,cell,traffic", rows)


def run_feed(directory, cluster):
    feed_source(sources.FileSource(directory), cluster, [directory / ".log"], job=JOB, rows_per_batch=30)


@pytest.mark.parametrize("notations", [("dates", "days"), ("days", "dates")])
def test_spreadsheet_days_beside_dates_are_refused_until_the_file_is_rewritten(tmp_path, notations):
    cluster = FakeCluster()
    for part, notation in enumerate(notations):
        write_part(tmp_path, part, notation)
    for read_files in (lambda: load_series(tmp_path), lambda: run_feed(tmp_path, cluster)):
        with pytest.raises(InvalidInputError, match=r"1\.csv: series a/traffic has dates in one file"):
            read_files()
    write_part(tmp_path, 1, notations[0])
    run_feed(tmp_path, cluster)
    assert len(cluster.batches) == 4


@pytest.mark.parametrize("notations", [("dates", "days"), ("days", "dates")])
def test_feed_that_has_acknowledged_both_notations_continues(tmp_path, monkeypatch, notations):
    cluster = FakeCluster()
    for part, notation in enumerate(notations):
        write_part(tmp_path, part, notation)
    with monkeypatch.context() as patch:
        patch.setattr(SeriesStore, "check_time_notations", lambda self: None)
        run_feed(tmp_path, cluster)
    write_part(tmp_path, 2, "dates")
    run_feed(tmp_path, cluster)
    assert len(cluster.batches) == 6


@pytest.mark.parametrize(
    "notations",
    [
        ("dates", "unix"),
        ("unix", "dates"),
        pytest.param(
            ("unix", "days"),
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="both are numbers"),
        ),
    ],
)
def test_unix_times_beside_another_notation_are_one_series(tmp_path, notations):
    for part, notation in enumerate(notations):
        write_part(tmp_path, part, notation)
    assert [series.slot_count for series in load_series(tmp_path)] == [120]


def write_interfaces(directory, names):
    rows = [
        (format_time(300 * index + 20 * number, 1), "a", name, 5**number * compute_traffic(index))
        for number, name in enumerate(names)
        for index in range(100)
    ]
    return write_table(directory / "a.csv", "time,host,ifName,traffic", rows)


@pytest.mark.parametrize(
    "names",
    [
        ["", "lan", "wan"],
        pytest.param(
            ["", "lan"],
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="an empty cell is no label"
            ),
        ),
    ],
)
def test_id_column_that_starts_with_empty_cells_is_refused(tmp_path, names):
    with pytest.raises(InvalidInputError, match="column 'ifname' is not read as an id"):
        load_series(write_interfaces(tmp_path, names))


def write_tags(directory, periods):
    """`periods` has a tag, a factor of the traffic and a row count for each period."""
    cells = [(tag, factor) for tag, factor, row_count in periods for _ in range(row_count)]
    rows = [(format_time(i), "a", factor * compute_traffic(i), tag) for i, (tag, factor) in enumerate(cells)]
    return write_table(directory / "a.csv", "time,host,traffic,tags", rows)


def test_sparse_annotations_are_no_ids(tmp_path):
    periods = [("", 1, 200), ("maintenance", 0.05, 40), ("", 1, 160), ("incident", 4, 40), ("", 1, 160)]
    cluster = FakeCluster()
    for period_count in (3, 5):
        path = write_tags(tmp_path, periods[:period_count])
        run_feed(tmp_path, cluster)
    assert len(cluster.batches) == 20
    assert [series.slot_count for series in load_series(path)] == [600]


@pytest.mark.parametrize(
    "periods",
    [
        [("", 1, 400), ("lan", 0.05, 100), ("wan", 4, 100)],
        [("lan", 0.05, 100), ("", 1, 100), ("wan", 4, 100)],
    ],
)
def test_consecutive_series_beside_an_unnamed_one_are_refused(tmp_path, periods):
    path = write_tags(tmp_path, periods)
    path.write_text(path.read_text().replace("tags", "tags" if periods[0][0] == "" else "circuit_ref"))
    with pytest.raises(InvalidInputError, match="the level of a series changes with it"):
        load_series(path)


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="two labels in one slot look like ids")
def test_two_annotations_in_one_slot_are_no_ids(tmp_path):
    rows = [
        (format_time(300 * index + 6 * number, 1), "a", compute_traffic(index + number), tag)
        for index in range(600)
        for number, tag in enumerate(["timeout", "retry"] if index % 25 == 24 else [""])
    ]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,host,traffic,tags", rows))
    assert series.slot_count == 600


@pytest.mark.parametrize("name", ["", "lan"])
def test_one_series_whose_id_column_starts_with_empty_cells_is_read(tmp_path, name):
    rows = [(format_time(i), "a", name if i > 9 else "", compute_traffic(i)) for i in range(100)]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,host,ifName,traffic", rows))
    assert (series.name, series.slot_count) == ("a/traffic", 100)


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Traffic report\n\ntime,load\n", []),
        ("time,load\n(0 rows)\n", []),
        pytest.param(
            "count,load\n4,\n,9\n1,5\n2,6\n3,7\n",
            ["4", "", "1", "2", "3"],
            marks=pytest.mark.xfail(
                strict=True, raises=InvalidInputError, reason="only complete rows identify a header"
            ),
        ),
    ],
)
def test_header_without_complete_rows_is_found(text, expected):
    assert read_first_cells(text) == expected


def test_time_table_is_named(tmp_path):
    write_part(tmp_path, 0, "dates")
    write_table(tmp_path / "ping.csv", "timestamp,time_ms", [(format_time(i), 20 + i % 3) for i in range(60)])
    notices = []
    load_series(tmp_path, notices=Notices(notices.append))
    assert any(
        item.startswith("ping.csv: the file is a time table for the index 'time_ms'") for item in notices
    )
