"""Files that are still being written, and tables whose rows or columns the feed misreads."""

import bz2
import gzip
import lzma

import numpy as np
import pytest

from livestage.feed import sources
from livestage.feed.sources import FileSource, SourceChangedError
from livestage.protocol.batches import decode_batch
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import compute_totals, format_time, write_table
from tests.feed.receivers import HEADER, JOB, CrashError, FakeCluster, feed_source, format_rows
from tests.feed.test_feed import run_feed
from tests.known_bugs.triggers import parametrize_trigger

COMPRESSORS = {"gz": gzip.compress, "bz2": bz2.compress, "xz": lzma.compress}


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


@pytest.fixture
def source_directory(tmp_path):
    (path := tmp_path / "data").mkdir()
    return path


def append_bytes(path, data):
    with path.open("ab") as file:
        file.write(data)


def follow_directory(directory, actions):
    """Run one of `actions` after each scan, and return the submitted values."""
    cluster = FakeCluster()
    with pytest.raises(CrashError):
        run_feed(directory.parent, FileSource(directory), cluster, actions=actions)
    return cluster.list_values()


def list_appends(path, data, is_split):
    parts = [data[: len(data) // 2], data[len(data) // 2 :]] if is_split else [data]
    return [lambda part=part: append_bytes(path, part) for part in parts]


@parametrize_trigger("an incomplete last member hides the bytes before it", raises=SourceChangedError)
@pytest.mark.parametrize("suffix", COMPRESSORS)
def test_follow_waits_for_a_member_that_is_being_appended(source_directory, suffix, has_trigger):
    path, compress = source_directory / f"a.csv.{suffix}", COMPRESSORS[suffix]
    path.write_bytes(compress((HEADER + format_rows(0, 20)).encode()))
    actions = list_appends(path, compress(format_rows(20, 40).encode()), has_trigger)
    assert follow_directory(source_directory, actions) == list(range(1000, 1040))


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
