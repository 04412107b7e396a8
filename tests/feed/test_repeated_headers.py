"""A header that repeats within a file's first rows, as after `to_csv(mode="a")`, hides no row."""

import pytest

from livestage.feed import read_log, sources
from livestage.feed.csv_reader import records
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


@pytest.mark.parametrize(
    "later_row_counts",
    [
        [],
        pytest.param(
            [1] * 6,
            marks=pytest.mark.xfail(
                strict=True, raises=sources.SourceChangedError, reason="the legacy start is the last row"
            ),
        ),
    ],
)
def test_upgraded_feed_of_a_header_above_each_row_continues(tmp_path, monkeypatch, later_row_counts):
    path, cluster = tmp_path / "a.csv", FakeCluster()
    path.write_text(format_blocks([1] * 8))
    with monkeypatch.context() as patch:
        patch.setattr(read_log, "READ_LOG_FORMAT_VERSION", read_log.MAX_LEGACY_VERSION)
        patch.setattr(records, "_is_repeated_header", lambda *_: False)
        patch.setattr(RecordReader, "_check_preamble", lambda *_: None)
        feed_source(sources.FileSource(path), cluster, [tmp_path / "log"], rows_per_batch=1)
    # Other line terminators force a new parse, as the read logs of 88917a0 and ac6e081 do.
    path.write_text(format_blocks([1] * 8 + later_row_counts), newline="\r\n")
    feed_source(sources.FileSource(path), cluster, [tmp_path / "log"], rows_per_batch=1)
    assert cluster.list_values() == list(range(7, 8 + len(later_row_counts)))


def test_repeated_row_of_units_is_refused(tmp_path):
    (path := tmp_path / "a.csv").write_text(format_blocks([1, 7], "time,value\n[UTC],[ms]"))
    with pytest.raises(InvalidInputError, match="line 5"):
        feed_source(sources.FileSource(path), FakeCluster(), [])


@pytest.mark.parametrize("block", ["Total,5\n", "Total,5\nDetails\n"])
def test_header_of_a_leading_summary_is_a_title(block):
    text = f"site,value\n{block}site,value\na,1\nb,2\nc,3\n"
    assert read_first_cells(text) == ["a", "b", "c"]


@pytest.mark.parametrize("block", ["Min,700\nMax,1350\n\n", "Peak,1350\n", "95th,1200\n"])
def test_leading_statistics_below_the_same_header_are_titles(block):
    assert read_first_cells(f"time,value\n{block}" + format_blocks([8])) == list(map(format_time, range(8)))


def test_row_beside_leading_statistics_is_not_skipped():
    with pytest.raises(InvalidInputError, match="line 2 may be a row"):
        read_first_cells(format_blocks([1]) + "Max,7\n" + format_blocks([8], start=1))


def read_names(text, legacy_row_count=0):
    reader = RecordReader("a.csv", CsvOptions(), Notices(), None, lambda: None, legacy_row_count)
    assert len(reader.read_records(text.encode(), is_end=True)) == 8
    return reader.header.names


@pytest.mark.parametrize(
    "units",
    [
        "[UTC],[ms]",
        "UTC,ms",
        "s,Mbps",
        "yyyy-mm-dd hh:mm,kW",
        "datetime,float",
        pytest.param("TS,degC", marks=pytest.mark.xfail(strict=True, reason="it has the form of a header")),
    ],
)
def test_row_of_distinct_units_is_no_header(units):
    assert read_names(format_blocks([8], f"time,value\n{units}")) == ["time", "value"]


def test_line_below_repeated_group_titles_is_the_header():
    text = "Time,eth0,eth0\nUTC,bytes,packets\n" + "".join(f"{format_time(i)},{i},{i}\n" for i in range(8))
    assert read_names(text) == ["utc", "bytes", "packets"]


@pytest.mark.parametrize(
    "name",
    [
        "interval_start",
        "period",
        pytest.param(
            "zeit",
            marks=pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="it may be a stray line"),
        ),
    ],
)
@pytest.mark.parametrize("title", ["Generated,Rows\n2024-06-15 10:00,8", "Time,Rows\n2024-06-15 10:00,8\n"])
def test_parameters_with_the_types_of_the_data_are_skipped(title, name):
    assert read_names(format_blocks([8], f"{title}\n{name},value")) == [name, "value"]


def test_file_that_a_release_has_counted_keeps_its_column_names():
    assert read_names(format_blocks([8], "time,value\nUTC,ms"), legacy_row_count=3) == ["utc", "ms"]


@pytest.mark.parametrize("header", ["day,bytes", "time,bytes", "utc,load"])
@pytest.mark.parametrize(
    "title",
    [
        "Site,Leeds",
        "Time,hourly",
        "Report,Traffic\nInterval,300\nExported,2024-02-01",
        "from,to\n2024-01-01,2024-01-31",
        "latitude,longitude\n53.8,-1.5",
    ],
)
def test_title_of_the_same_width_is_skipped(title, header):
    assert read_names(format_blocks([8], f"{title}\n{header}")) == header.split(",")


@pytest.mark.parametrize(
    ("name", "separator"), [("time", "\n"), ("time", "Details\n"), ("time", "# rows\n"), ("date", "")]
)
def test_separate_block_of_parameters_is_skipped(name, separator):
    text = format_blocks([8], f"{name},row_count\n2024-01-01,8\n{separator}time,value")
    assert read_names(text) == ["time", "value"]


@pytest.mark.parametrize("row_count", [1, 2])
@pytest.mark.parametrize(
    "lines",
    [
        "ERROR,timeout",
        "\nTraceback\nERROR,timeout",
        "time,load",
        "\nReport\ntime,value",
    ],
)
def test_line_that_would_hide_the_rows_above_it_is_refused(tmp_path, lines, row_count):
    text = format_blocks([row_count]) + format_blocks([8], lines, start=row_count)
    (path := tmp_path / "a.csv").write_text(text)
    line_number = row_count + 2 + lines.count("\n")
    with pytest.raises(InvalidInputError, match=f"line {line_number}: .* but line 2 may be a row"):
        feed_source(sources.FileSource(path), FakeCluster(), [])
    assert len(read_first_cells(text, legacy_row_count=8)) == 8


@pytest.mark.parametrize(
    "rows",
    [
        "1,5\nERROR,timeout\n2,6\n3,7\n4,8",
        "a,5\nERROR,timeout\na,6\nb,7\nc,8",
        pytest.param(
            "a,5\nERROR,timeout\nb,6\nc,7\nd,8",
            marks=pytest.mark.xfail(strict=True, reason="`a,5` has the form of a parameter"),
        ),
    ],
)
def test_line_that_would_hide_rows_without_times_is_refused(rows):
    with pytest.raises(InvalidInputError, match="line 3: "):
        read_first_cells(f"id,value\n{rows}\n")


@pytest.mark.parametrize(
    "text",
    [
        "Traffic report\n\ntime,value\n",
        "time,value\n[s],[%]\n",
        "time,value\nUTC,ms\n",
        "time,value\n(0 rows)\n",
    ],
)
def test_export_without_rows_is_read_once_it_has_rows(tmp_path, text):
    (directory := tmp_path / "spool").mkdir()
    (directory / "a.csv").write_text(text)
    (directory / "b.csv").write_text(format_blocks([4]))
    cluster = FakeCluster()
    feed_source(sources.FileSource(directory), cluster, [tmp_path / "log"])
    assert cluster.list_values() == list(range(4))
    append_text(directory / "a.csv", format_blocks([4], "", start=4))
    feed_source(sources.FileSource(directory), cluster, [tmp_path / "log"])
    assert cluster.list_values() == list(range(8))


@pytest.mark.parametrize(
    "text",
    [
        "time,value\n(5 rows)\n",
        "time,state\nmorning,up\n",
        "name,role\nann,date\n",
        "time value\n1 5\n2 6\n",
        "1,5\n2,6\ntime,value,unit\n",
    ],
)
def test_file_with_unread_rows_is_no_empty_export(text):
    with pytest.raises(InvalidInputError, match="found no line of column names"):
        read_first_cells(text)
