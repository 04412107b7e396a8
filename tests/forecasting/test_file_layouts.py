"""Files whose first rows or notations differ from the rest are read correctly, or refused."""

import itertools

import pytest

from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.series_files import load_after_refusal

TIME_FORMATTERS = {
    "dates": format_time,
    "days": lambda index: f"{45_457 + index / 288:.6f}",
    "unix": lambda index: 1_718_323_200 + 300 * index,
}


def write_part(directory, part, notation):
    rows = [(TIME_FORMATTERS[notation](i), "a", compute_traffic(i)) for i in range(60 * part, 60 * part + 60)]
    write_table(directory / f"{part}.csv", "time,cell,traffic", rows)


def run_feed(directory, cluster):
    feed_source(directory, cluster, directory / ".state", job=JOB, rows_per_batch=30)


@pytest.mark.parametrize("notations", list(itertools.permutations(TIME_FORMATTERS, 2)), ids="-".join)
def test_files_with_two_notations_of_the_time_are_one_series(tmp_path, notations):
    for part, notation in enumerate(notations):
        write_part(tmp_path, part, notation)
    assert [series.slots.tolist() for series in load_series(tmp_path)] == [list(range(120))]
    run_feed(tmp_path, cluster := FakeCluster())
    assert len(cluster.batches) == 4


def test_files_with_different_columns_need_no_schema(tmp_path):
    rows = [(format_time(index), compute_traffic(index)) for index in range(60)]
    write_table(tmp_path / "a.csv", "time,load,cell", [(*row, "x") for row in rows])
    run_feed(tmp_path, cluster := FakeCluster())
    write_table(tmp_path / "b.csv", "time,users", rows)
    write_table(tmp_path / "c.csv", "time,load,host,status", [(*row, "h", "up") for row in rows])
    run_feed(tmp_path, cluster)
    assert len(cluster.batches) == 6
    assert [series.name for series in load_series(tmp_path)] == ["b/users", "h/load", "x/load"]


def write_interfaces(directory, names):
    rows = [
        (format_time(300 * index + 20 * number, 1), "a", name, 5**number * compute_traffic(index))
        for number, name in enumerate(names)
        for index in range(100)
    ]
    return write_table(directory / "a.csv", "time,host,ifName,traffic", rows)


@pytest.mark.parametrize("names", [["", "lan", "wan"], ["", "lan"]])
def test_id_column_that_starts_with_empty_cells_divides_series(tmp_path, names):
    all_series = load_series(write_interfaces(tmp_path, names))
    assert {series.name: series.slot_count for series in all_series} == {f"a/{n}/traffic": 100 for n in names}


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
    name = "tags" if periods[0][0] == "" else "circuit_ref"
    path.write_text(path.read_text().replace("tags", name))
    all_series = load_after_refusal(path, f'columns.{name} = "id"', match="its values follow each other")
    assert sorted(series.slot_count for series in all_series) == sorted(period[2] for period in periods)


def test_two_annotations_that_often_share_a_slot_need_their_role(tmp_path):
    rows = [
        (format_time(300 * index + 6 * number, 1), "a", compute_traffic(index + number), tag)
        for index in range(600)
        for number, tag in enumerate(["timeout", "retry"] if index % 25 == 24 else [""])
    ]
    path = write_table(tmp_path / "a.csv", "time,host,traffic,tags", rows)
    (series,) = load_after_refusal(path, 'columns.tags = "ignore"')
    assert series.slot_count == 600


@pytest.mark.parametrize("name", ["", "lan"])
def test_one_series_whose_id_column_starts_with_empty_cells_is_read(tmp_path, name):
    rows = [(format_time(i), "a", name if i > 9 else "", compute_traffic(i)) for i in range(100)]
    (series,) = load_series(write_table(tmp_path / "a.csv", "time,host,ifName,traffic", rows))
    assert (series.name, series.slot_count) == (("a/lan/traffic", 90) if name else ("a/traffic", 100))
