"""A header that repeats within a file's first rows, as after `to_csv(mode="a")`, hides no row."""

import pytest

from livestage.feed import sources
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import RecordReader
from livestage.feed.notices import Notices
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import format_time
from tests.feed.receivers import FakeCluster, append_text, feed_source
from tests.feed.test_row_selection import read_first_cells


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def format_blocks(row_counts, header="time,value", start=0):
    text = ""
    for row_count in row_counts:
        text += header + "\n" + "".join(f"{format_time(i)},{i}\n" for i in range(start, start + row_count))
        start += row_count
    return text


@pytest.mark.parametrize("row_counts", [[1, 1], [1] * 24, [2] * 80, [1, 5], [2, 0, 1, 4], [0, 1, 0, 0, 3]])
@pytest.mark.parametrize("header", ["time,value", ",value", "\ufefftime,value", "# poll\ntime,value"])
@pytest.mark.parametrize("title", ["", "Report of site 7\n\n"])
def test_rows_above_a_repeated_header_are_read(title, header, row_counts):
    text = title + format_blocks(row_counts, header)
    assert read_first_cells(text) == list(map(format_time, range(sum(row_counts))))


def test_feed_of_a_file_that_gains_a_header_with_each_row_has_each_row_once(tmp_path):
    path, cluster = tmp_path / "a.csv", FakeCluster()
    for index in range(8):
        append_text(path, format_blocks([1], start=index))
        feed_source(sources.FileSource(path), cluster, [tmp_path / "log"])
    assert cluster.list_values() == list(range(8))


def test_rows_that_a_release_has_counted_keep_their_start():
    assert read_first_cells(format_blocks([1, 3]), legacy_row_count=3) == list(map(format_time, (1, 2, 3)))


def test_repeated_row_of_units_is_refused(tmp_path):
    (path := tmp_path / "a.csv").write_text(format_blocks([1, 7], "time,value\n[UTC],[ms]"))
    with pytest.raises(InvalidInputError, match="line 5"):
        feed_source(sources.FileSource(path), FakeCluster(), [])


@pytest.mark.parametrize("block", ["Total,5\n", "Total,5\nDetails\n"])
def test_header_of_a_leading_summary_is_a_title(block):
    text = f"site,value\n{block}site,value\na,1\nb,2\nc,3\n"
    assert read_first_cells(text) == ["a", "b", "c"]


@pytest.mark.parametrize(
    "units",
    [
        "[UTC],[ms]",
        pytest.param("UTC,ms", marks=pytest.mark.xfail(strict=True, reason="it has the form of a header")),
    ],
)
def test_row_of_distinct_units_is_no_header(units):
    reader = RecordReader("a.csv", CsvOptions(), Notices(), None, lambda: None)
    assert len(reader.read_records(format_blocks([8], f"time,value\n{units}").encode(), is_end=True)) == 8
    assert reader.header.names == ["time", "value"]
