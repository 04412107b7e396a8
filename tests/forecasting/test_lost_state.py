"""Which rows count after the state file of a stream of series is lost."""

import pytest

from livestage.feed.schema import Role, Schema
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.forecasting.planning import START_TIME


def write_rows(path, slots, cells="ab", column="load"):
    path.parent.mkdir(exist_ok=True)
    lines = [f"{START_TIME + 300 * slot},{cell},{slot * 37 % 101}\n" for slot in slots for cell in cells]
    path.write_text("".join([f"time,cell,{column}\n", *lines]))


def feed_rows(source, cluster, state_directory):
    """Return the number of new batches."""
    count = len(cluster.batches)
    has_plan = any("event" in path.read_text() for path in source.iterdir())
    schema = Schema(columns={"event": Role.KNOWN} if has_plan else {})
    feed_source(source, cluster, state_directory, job=JOB, rows_per_batch=50, schema=schema)
    return len(cluster.batches) - count


@pytest.mark.parametrize(
    ("slots", "cells", "column"),
    [
        (range(5000, 5100), "ab", "event"),
        ([100_000], "a", "load"),
        (range(100_000, 100_050), "a", "load"),
        (range(100_000, 100_100), "a", "load"),
        (range(100_000, 128_800, 288), "a", "load"),
        pytest.param(
            range(190, 400),
            "c",
            "load",
            marks=pytest.mark.xfail(strict=True, reason="Another series has already had rows of these times"),
        ),
    ],
)
def test_new_rows_count_although_a_future_row_was_fed(tmp_path, slots, cells, column):
    source, cluster = tmp_path / "spool", FakeCluster()
    write_rows(source / "day0.csv", range(100))
    write_rows(source / "day1.csv", slots, cells, column)
    write_rows(source / "day2.csv", range(100, 200))
    assert feed_rows(source, cluster, tmp_path / "first") >= 8
    assert feed_rows(source, cluster, tmp_path / "second") == 0
    for name in ("day0.csv", "day1.csv"):
        (source / name).unlink()
    write_rows(source / "day3.csv", range(200, 400))
    assert 7 <= feed_rows(source, cluster, tmp_path / "third") <= 8


def test_other_source_of_the_same_producer_is_refused(tmp_path):
    write_rows(tmp_path / "north" / "a.csv", range(100))
    write_rows(tmp_path / "south" / "a.csv", range(100), "cd")
    cluster = FakeCluster()
    assert feed_rows(tmp_path / "north", cluster, tmp_path / "first") == 4
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=r"200 rows would count as already fed.*--producer"):
            feed_rows(tmp_path / "south", cluster, tmp_path / "second")
    assert feed_rows(tmp_path / "north", cluster, tmp_path / "third") == 0
