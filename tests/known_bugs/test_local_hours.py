"""Rows with one date do not tell SQL dates from timestamps at midnight."""

from livestage.feed import sources
from tests.feed.csv_files import write_table
from tests.feed.receivers import FakeCluster
from tests.forecasting.test_midnight_rows import HEADER, create_rows, feed_hours
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger(
    "a single poll at midnight with a local `hour` has the bytes of an SQL date with its hour"
)
def test_first_poll_at_midnight_ignores_a_local_hour(tmp_path, monkeypatch, has_trigger):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    hours = [0] if has_trigger else [0, 1]
    write_table(tmp_path / "a.csv", HEADER, create_rows(hours))
    assert feed_hours(tmp_path, FakeCluster()) == hours
