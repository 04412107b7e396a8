"""A summary row that has a number in the forecaster's `--time-column`."""

import pytest

from livestage.feed import sources
from tests.feed.csv_files import compute_traffic, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source


@pytest.mark.parametrize("total_poll", [60, ""])
def test_total_with_a_number_in_the_time_column_is_not_fed(tmp_path, monkeypatch, total_poll):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    rows = [("Fri", format_time(index), index, compute_traffic(index)) for index in range(60)]
    total_row = ("Total", "", total_poll, sum(row[-1] for row in rows))
    path = write_table(tmp_path / "a.csv", "weekday,date,poll,traffic", [*rows, total_row])
    batcher, _ = feed_source(sources.FileSource(path), FakeCluster(), [], job=JOB, time_column="poll")
    assert batcher.row_count == len(rows)
