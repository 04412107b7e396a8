"""Tables whose rows or columns the feed misreads."""

import numpy as np
import pytest

from livestage.feed import sources
from livestage.feed.sources import FileSource
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_totals, format_time, write_table
from tests.feed.receivers import JOB, FakeCluster, feed_source
from tests.known_bugs.triggers import parametrize_trigger


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


@pytest.fixture
def source_directory(tmp_path):
    (path := tmp_path / "data").mkdir()
    return path


@parametrize_trigger("the csv module limits a cell to 131,072 characters", raises=InvalidInputError)
def test_long_cell_within_the_line_limit_is_fed(tmp_path, has_trigger):
    text = "a" * (200_000 if has_trigger else 100_000)
    rows = [(index, text if index == 5 else "a") for index in range(8)]
    feed_source(FileSource(write_table(tmp_path / "a.csv", "value,text", rows)), cluster := FakeCluster(), [])
    assert cluster.list_values() == list(range(8))


@parametrize_trigger("a stream discards the rows of a time table")
def test_stream_divides_a_counter_by_the_gap_of_its_time_table(source_directory, has_trigger):
    slots = [index + (24 if has_trigger and index >= 40 else 0) for index in range(80)]
    totals = compute_totals(slots[-1] + 1, 1000)
    write_table(source_directory / "a-times.csv", "id_time,time", enumerate(map(format_time, slots)))
    write_table(source_directory / "port.csv", "id_time,ifHCInOctets", enumerate(totals[i] for i in slots))
    feed_source(FileSource(source_directory), cluster := FakeCluster(), [], job=JOB, rows_per_batch=1)
    assert max(np.abs(decode_batch(batch)["target"]).max() for batch in cluster.batches) < 15
