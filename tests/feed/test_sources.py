"""A user's own `Source` gets exactly-once submission from its positions alone."""

import contextlib
import re

import numpy as np
import pyarrow as pa
import pytest

from livestage.feed.files import scanner
from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.identity import FileIndex
from livestage.feed.files.opening import create_source
from livestage.feed.notices import Notices
from livestage.feed.producer import create_stream
from livestage.feed.rows import Rows
from livestage.feed.schema import Schema
from livestage.feed.source import Chunk, Position
from livestage.feed.state import FeedState
from livestage.feed.stream import ResumeOptions
from livestage.feed.submission import Submitter
from livestage.protocol.errors import InvalidInputError
from tests.commands import ROOT
from tests.feed.receivers import CrashError, FakeCluster, append_text, create_test_batcher, format_rows
from tests.feed.servers import feed_through_crashes, feed_url


class TopicSource:
    """Each partition is a list of values, whose offsets have gaps."""

    name, schema = "topic", Schema()

    def __init__(self, partitions):
        self._partitions = partitions

    def prepare_schema(self):
        pass

    def check_partitions(self, submitted, read):
        return dict.fromkeys(self._partitions, True)

    def read_chunks(self, positions):
        for partition, values in self._partitions.items():
            start = positions.get(partition, Position())
            offsets = 3 * np.arange(1, len(values) + 1)
            if (is_new := offsets > start.offset).any():
                rows = Rows(self.name, offsets[is_new], pa.table({"value": np.array(values, float)[is_new]}))
                yield Chunk(partition, start, rows, offsets[is_new], np.zeros(len(rows), np.uint64))


@pytest.mark.parametrize("has_state_file", [False, True])
def test_partitions_with_offsets_are_fed_once_through_crashes(tmp_path, has_state_file):
    cluster, partitions = FakeCluster(0.15), {"0": [], "1": [], "2": []}
    for start in range(0, 200, 10):
        partitions[str(start % 3)] += range(start, start + 10)
        cluster.crash_probability *= start < 190
        path = tmp_path / "a.sqlite" if has_state_file else None
        with FeedState(path) as state, contextlib.suppress(CrashError):
            submitter = Submitter(cluster, "test", print)
            stream = create_stream(
                TopicSource(partitions), create_test_batcher(), submitter, state, ResumeOptions()
            )
            stream.run(submitter.resumed_cursor)
    assert sorted(cluster.list_values()) == list(range(200))


@pytest.fixture
def write_reader(tmp_path, monkeypatch):
    """Return a function that makes the manual's example importable, with a replacement in its code."""
    code = re.search(r"(?s)```python\n(.*?)```", (ROOT / "docs" / "sources.md").read_text())[1]
    monkeypatch.syspath_prepend(tmp_path)

    def write_module(name, old="", new=""):
        (tmp_path / f"{name}.py").write_text(code.replace(old, new))
        return f"python://{name}/Squares"

    return write_module


def test_reader_of_the_manual_is_fed_once_through_crashes(write_reader):
    assert feed_through_crashes(write_reader("squares"), cluster := FakeCluster(0.15), None)
    assert cluster.list_values() == [index**2 for index in range(100)]


def test_reader_that_ignores_its_position_repeats_no_row(write_reader):
    url = write_reader("repeated_squares", "range(start, 100)", "range(100)")
    feed_url(url, cluster := FakeCluster())
    with pytest.raises(InvalidInputError, match="offset is 1, expected more than 100"):
        feed_url(url, cluster)
    with pytest.raises(InvalidInputError, match="cannot load the source"):
        feed_url(f"{url}2", cluster)
    assert len(cluster.batches) == 25


def test_lag_of_a_growing_file_falls_with_each_block(trial, monkeypatch):
    monkeypatch.setattr(scanner, "MAX_BLOCK_BYTES", 90)
    path, lags, positions = trial.write_rows("a.csv", 100, 120), [], {}
    source = create_source(path, Schema(), Notices(), ReadOptions(should_follow=True), FileIndex())
    source.prepare_schema()
    for _, chunk in zip(range(7), source.read_chunks(positions), strict=False):
        lags.append(source.get_lag().value)
        if chunk is None:
            append_text(path, format_rows(120, 140))
        else:
            positions[chunk.partition] = chunk.get_position()
    assert lags == [101, 11, 0, 0, 90, 0, 0]
