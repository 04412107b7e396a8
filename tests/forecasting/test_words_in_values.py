"""Words in a file's first rows do not silently turn a column of values, such as `cpu`, into an id."""

import pytest

from livestage.feed.schema import SchemaError
from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.series_files import list_stored_values


def write_part(directory, part, offline_rows=(), unit="%"):
    rows = [
        (
            format_time(index),
            "a",
            "offline" if row in offline_rows else f"{40 + row % 7}{unit}",
            compute_traffic(index),
        )
        for row, index in enumerate(range(200 * part, 200 * part + 200))
    ]
    write_table(directory / f"part{part}.csv", "time,host,cpu,traffic", rows)


def count_observations(directory):
    return {series.name: len(series.slots) for series in load_series(directory)}


@pytest.mark.parametrize("offline_rows", [[0], [1], [0, 2]])
@pytest.mark.parametrize("offline_part", [0, 1])
def test_word_beside_percentages_is_a_gap(tmp_path, offline_rows, offline_part):
    for part in range(2):
        write_part(tmp_path, part, offline_rows if part == offline_part else ())
    assert count_observations(tmp_path) == {"a/cpu": 400 - len(offline_rows), "a/traffic": 400}


@pytest.mark.parametrize(("offline_rows", "unit"), [(range(3), "%"), (range(3), ""), ([1], " ms")])
def test_feed_continues_with_a_file_whose_value_column_starts_with_words(tmp_path, offline_rows, unit):
    (directory := tmp_path / "data").mkdir()
    cluster = FakeCluster()
    for part in range(2):
        write_part(directory, part, offline_rows if part else (), unit)
        batcher, _ = feed_source(directory, cluster, tmp_path / "state", job=JOB, rows_per_batch=50)
    expected = {"a/cpu": 400 - len(offline_rows), "a/traffic": 400}
    assert {name: len(values) for name, values in list_stored_values(batcher).items()} == expected
    assert count_observations(directory) == expected
    assert len(cluster.batches) == 8


@pytest.mark.parametrize(
    ("header", "cells"),
    [
        ("time,host,cpu,traffic", ["cpu0", "cpu1", "total"]),
        ("time,host,cpu,usage", ["all", "fast", "slow", "0", "1"]),
        ("time,host,service,traffic", ["100M", "basic"]),
    ],
)
def test_id_with_the_name_of_a_value_column_remains_an_id(tmp_path, header, cells):
    rows = [(format_time(index), "b", cell, compute_traffic(index)) for index in range(50) for cell in cells]
    write_table(tmp_path / "parts.csv", header, rows)
    assert list(count_observations(tmp_path).values()) == [50] * len(cells)
    write_part(tmp_path, 0)
    if "cpu" in header:
        with pytest.raises(SchemaError, match="column 'cpu'"):
            load_series(tmp_path)
    else:
        assert sorted(count_observations(tmp_path).values()) == [50] * len(cells) + [200, 200]


def test_only_file_that_starts_with_three_words_has_gaps(tmp_path):
    write_part(tmp_path, 0, range(3))
    assert count_observations(tmp_path) == {"a/cpu": 197, "a/traffic": 200}
