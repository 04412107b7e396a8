"""Titles, units, comments and repeated headers hide no row, and give no column a wrong name."""

import math

import pandas as pd
import pytest

from livestage.feed.csv_reader.headers import create_line_pattern
from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.schema import SampleTooSmallError, Schema, SchemaError, UnknownHeaderError, format_setting
from livestage.feed.schema_options import merge_schemas
from tests.feed.csv_files import format_rows, format_time
from tests.schema.tables import (
    create_sample,
    expect_refusal,
    list_rows,
    propose_text,
    read_by_schema,
    read_column,
    read_rows,
)


def format_blocks(row_counts, header="time,value", start=0):
    text = ""
    for row_count in row_counts:
        text += header + "\n" + "".join(f"{format_time(i)},{i}\n" for i in range(start, start + row_count))
        start += row_count
    return text


def read_values(text, *settings):
    return read_column(text, "value", *settings)


def read_names(text, *settings):
    rows = read_rows(text, *settings)
    assert len(rows) == 8
    return list(rows[0])


@pytest.mark.parametrize("row_counts", [[1, 1], [1] * 24, [2] * 80, [1, 5], [2, 0, 1, 4], [0, 1, 0, 0, 3]])
@pytest.mark.parametrize("header", ["time,value", ",value", "\ufefftime,value", "# poll\ntime,value"])
@pytest.mark.parametrize("title", ["", "Report of site 7\n\n"])
def test_rows_above_a_repeated_header_are_read(title, header, row_counts):
    assert read_values(title + format_blocks(row_counts, header)) == list(range(sum(row_counts)))


def test_repeated_row_of_units_is_skipped():
    assert read_values(format_blocks([1, 7], "time,value\n[UTC],[ms]")) == list(range(8))


def test_other_units_than_those_of_the_schema_are_refused():
    with pytest.raises(SchemaError, match="line 2"):
        read_by_schema(
            format_blocks([8], "time,value\nUTC,s"), propose_text(format_blocks([8], "time,value\nUTC,ms"))
        )


@pytest.mark.parametrize("block", ["Total,5\n", "Total,5\nDetails\n"])
def test_leading_summary_below_the_same_header_is_a_title_by_its_key(block):
    text = f"site,value\n{block}site,value\na,1\nb,2\nc,3\n"
    expect_refusal(text, "line 2: .* a summary or a category", 'summary_rows = "skip"')
    assert read_values(text, f"header_line = {2 + block.count(chr(10))}") == [1, 2, 3]


@pytest.mark.parametrize("block", ["Min,700\nMax,1350\n\n", "Peak,1350\n", "95th,1200\n"])
@pytest.mark.parametrize("row_count", [0, 1])
def test_statistics_in_place_of_a_time_are_skipped(block, row_count):
    text = format_blocks([row_count]) + block + format_blocks([8], start=row_count)
    assert read_values(text) == list(range(8 + row_count))


@pytest.mark.parametrize(
    "units",
    [
        "[UTC],[ms]",
        "UTC,ms",
        "s,Mbps",
        "yyyy-mm-dd hh:mm,kW",
        "datetime,float",
        "TS,degC",
        "TS,degC\n,Avg",
        ",Mbps",
    ],
)
def test_row_of_units_is_no_header(units):
    assert read_names(format_blocks([8], f"time,value\n{units}")) == ["time", "value"]


@pytest.mark.parametrize("line", ["ERROR,timeout", "utc,load"])
def test_unknown_words_below_a_header_are_a_header_or_skipped(line):
    text = format_blocks([8], f"time,value\n{line}")
    settings = "header_line = 2", f'skip_lines = ["^{line}$"]'
    expect_refusal(text, "line 2: .* has the form of a header, and so has line 1", *settings)
    assert read_names(text, settings[0]) == line.lower().split(",")
    assert read_names(text, settings[1]) == ["time", "value"]


def test_line_below_repeated_group_titles_is_the_header():
    text = "Time,eth0,eth0\nUTC,bytes,packets\n" + "".join(f"{format_time(i)},{i},{i}\n" for i in range(8))
    assert read_names(text) == ["utc", "bytes", "packets"]


@pytest.mark.parametrize("title", ["Generated,Rows\n2024-06-15 10:00,8", "Time,Rows\n2024-06-15 10:00,8\n"])
class TestParametersWithTheTypesOfTheData:
    @pytest.mark.parametrize("name", ["interval_start", "period"])
    def test_header_with_a_word_for_a_time_is_found(self, title, name):
        assert read_names(format_blocks([8], f"{title}\n{name},value")) == [name, "value"]

    def test_other_header_needs_its_line(self, title):
        text, setting = (
            format_blocks([8], f"{title}\nzeit,value"),
            f"header_line = {title.count(chr(10)) + 2}",
        )
        expect_refusal(text, "has the form of a header", setting)
        assert read_names(text, setting) == ["zeit", "value"]


@pytest.mark.parametrize("header", ["day,bytes", "time,bytes", "utc,load"])
@pytest.mark.parametrize(
    "title",
    [
        "Site,Leeds",
        "Time,hourly\n",
        "Report,Traffic\nInterval,300\nExported,2024-02-01",
        "from,to\n2024-01-01,2024-01-31",
        "latitude,longitude\n53.8,-1.5",
    ],
)
def test_title_of_the_same_width_is_skipped(title, header):
    assert read_names(format_blocks([8], f"{title}\n{header}")) == header.split(",")


@pytest.mark.parametrize(
    "title", ["Time,hourly", "date,row_count\n2024-01-01,8", "Site 7,,\nInterval,300,\n,,"]
)
def test_title_above_a_header_with_a_word_for_a_time_is_skipped(title):
    assert read_names(format_blocks([8], f"{title}\nday,bytes")) == ["day", "bytes"]


def test_parameter_with_the_form_of_a_row_is_a_title():
    text = "Interval,300\n\nsite,value\n" + format_rows(zip("abc", range(3), strict=True))
    assert read_values(text) == [0, 1, 2]
    expect_refusal(text := text.replace("\n\n", "\n"), "line 1 .* may be a row", "header_line = 2")
    assert read_values(text, "header_line = 2") == [0, 1, 2]


@pytest.mark.parametrize("separator", ["\n", "Details\n", "# rows\n"])
def test_block_with_the_same_time_column_needs_the_header_line(separator):
    text = format_blocks([8], f"time,row_count\n2024-01-01,8\n{separator}time,value")
    expect_refusal(text, "line 4: ", "header_line = 4")
    assert read_names(text, "header_line = 4") == ["time", "value"]


@pytest.mark.parametrize("row_count", [1, 5, 200])
def test_header_that_gains_a_column_hides_no_row(row_count):
    later_rows = format_rows((format_time(index), index, 7) for index in range(row_count, 300))
    expect_refusal(f"{format_blocks([row_count])}time,value,users\n{later_rows}", f"line {row_count + 2}: ")


@pytest.mark.parametrize("row_count", [1, 2, 50])
@pytest.mark.parametrize(
    "lines", ["ERROR,timeout", "\nTraceback\nERROR,timeout", "time,load", "\nReport\ntime,value"]
)
def test_line_that_would_hide_the_rows_above_it_is_refused_until_it_is_skipped(lines, row_count):
    text = format_blocks([row_count]) + format_blocks([8], lines, start=row_count)
    expect_refusal(text, "line .*(skip_lines|on_invalid)")
    assert read_values(text, 'skip_lines = ["^(ERROR|Traceback|Report|time,load)"]') == list(
        range(row_count + 8)
    )


@pytest.mark.parametrize(
    "rows",
    [
        "1,5\n{}\n2,6\n3,7\n4,8",
        "a,5\n{}\na,6\nb,7\nc,8",
        "a,5\n{}\nb,6\nc,7\nd,8",
        "a,5\n\n{}\nb,6\nc,7\nd,8",
    ],
)
def test_line_that_would_hide_rows_without_times_is_refused_until_it_is_skipped(rows):
    text, setting = f"id,value\n{rows.format('ERROR,timeout')}\n", 'skip_lines = ["^ERROR,timeout$"]'
    expect_refusal(text, "'ERROR,timeout' has the form of a header", setting)
    assert read_values(text, setting) == [5, 6, 7, 8]


@pytest.mark.parametrize(
    "text",
    [
        *(
            "",
            "time,value\n",
            "Traffic report\n\ntime,value\n",
            "time,value\n[s],[%]\n",
            "time,value\nUTC,ms\n",
        ),
        *(
            "time,value\n(0 rows)\n",
            "Traffic report\n\nsite,load\n",
            "site,load\n(0 rows)\n",
            "site,load\n-,[%]\n",
        ),
    ],
)
def test_export_without_rows_has_no_rows(text):
    with pytest.raises(SampleTooSmallError, match="has no data rows"):
        propose_text(text)
    schema = propose_schema([create_sample(text), create_sample(format_blocks([4]))], Schema(), Notices())
    assert (
        read_by_schema(
            text.replace("time,value\n[s]", "ts,value\n[s]").replace("time,value\nU", "t,value\nU"), schema
        )
        == []
    )


@pytest.mark.parametrize(
    "text", ["time value\n1 5\n2 6\n", "1,5\n2,6\ntime,value,unit\n", "site,2023\na,5\n"]
)
def test_file_without_a_header_is_refused(text):
    expect_refusal(text, "found no line of column names")


def test_keys_give_a_header_that_is_not_found():
    assert read_values("time value\n1 5\n2 6\n", 'delimiter = " "') == [5, 6]
    assert read_column("site,2023\na,5\n", "2023", "header_line = 1") == [5]


def test_header_without_complete_rows_is_found():
    loads = read_column("count,load\n4,\n,9\n1,5\n2,6\n3,7\n", "load")
    assert loads == pytest.approx([math.nan, 9, 5, 6, 7], nan_ok=True)


def test_table_of_only_text_starts_with_its_header():
    assert read_rows("name,role\nann,date\n") == [{"name": "ann", "role": "date"}]


@pytest.mark.parametrize(("index", "text"), [(1, "Ann,Leeds,unknown"), (20, "Cy,York,unknown")])
def test_row_with_a_word_for_its_number_is_no_header(index, text):
    lines = [f"Ann,Leeds,{age}\n" for age in range(30)]
    text = "".join(["name,city,age\n", *lines[:index], f"{text}\n", *lines[index:]])
    for setting in ('missing = ["unknown"]', 'columns.age = "text"'):
        expect_refusal(text, f"line {index + 2}", setting)
        assert len(read_rows(text, setting)) == 31


@pytest.mark.parametrize("period", [3, 20])
def test_quantity_in_a_table_of_text_starts_no_table(period):
    cells = ["5 stars" if index % period == 2 else f"phone x{'x' * index}" for index in range(60)]
    text = "text,label\n" + "".join(f"{cell},l{index}\n" for index, cell in enumerate(cells))
    assert read_column(text, "text") == cells


def test_cell_may_equal_its_title():
    assert read_column("word,count\nlink,7\nword,5\n", "word") == ["link", "word"]


def test_repeated_header_may_have_numbers():
    assert read_column("Report\n" + format_blocks([2, 3], "time,7"), "7") == list(range(5))


def test_header_may_be_a_comment():
    assert read_names("# Traffic\n" + format_blocks([8], "# time,value")) == ["time", "value"]


def test_title_of_several_lines_is_one_name():
    assert read_rows('site,"Traffic\n(Mb/s)"\na,5\n') == [{"site": "a", "traffic_mb_s": 5}]


@pytest.mark.parametrize(
    ("unit", "cell"), [("%", "35%"), ("bps", "5M"), ("mm:ss", "10:05"), ("flag", "true")]
)
def test_units_above_cells_that_are_no_plain_numbers_are_skipped(unit, cell):
    rows = "".join(f"{index},{cell},100\n" for index in range(3))
    assert len(read_rows(f"row_id,use,load\n-,{unit},-\n{rows}")) == 3
    assert len(read_rows(f"row_id,use,load\n-,{cell},-\n{rows}")) == 4


@pytest.mark.parametrize(
    ("line", "is_row"), [("c0,", True), ("0a,NA", True), (",Mbps", False), ("(name),(%)", False)]
)
def test_first_row_without_numbers_is_no_row_of_units(line, is_row):
    cells = read_column(f"cell,load\n{line}\nc1,1\nc2,2\nc3,3\n", "cell")
    assert cells == [line[:2]] * is_row + ["c1", "c2", "c3"]


class TestFileWithoutHeader:
    def test_rows_have_the_layout_and_the_zone_of_the_schema(self):
        schema = propose_text(format_blocks([4], "Time (UTC+02:00),value"))
        (row,) = list_rows(read_by_schema("\0\0" + format_rows([(format_time(24), 7)]), schema))
        assert list(row.values()) == [pd.Timestamp(format_time(0), tz="UTC"), 7]

    def test_earlier_part_decides_between_two_layouts(self):
        schema = propose_schema(
            [create_sample("a,b\n1,2\n"), create_sample("b,a\n1,2\n")], Schema(), Notices()
        )
        with pytest.raises(SchemaError, match="fits several layouts"):
            read_by_schema("3,4\n", schema)
        assert list_rows(read_by_schema("3,4\n", schema, default_header=("b", "a"))) == [{"b": 3, "a": 4}]

    def test_rows_above_the_first_header_are_read(self):
        assert read_values(format_rows([(format_time(0), 0)]) + format_blocks([4], start=1)) == list(range(5))

    def test_padded_date_above_the_header_is_a_title_also_beside_a_file_without_titles(self):
        texts = format_blocks([4]), "2024-06-15,\n" + format_blocks([4])
        schema = propose_schema(map(create_sample, texts), Schema(), Notices())
        assert [len(list_rows(read_by_schema(text, schema))) for text in texts] == [4, 4]

    def test_rows_between_a_title_and_a_header_are_not_skipped(self):
        text = "cut row\n" + format_rows([(format_time(0), 0)]) + format_blocks([4], start=1)
        with pytest.raises(UnknownHeaderError):
            read_by_schema(text, propose_text(format_blocks([4])))
        expect_refusal(text, "line 2 .*may be a row", "header_line = 3")


@pytest.mark.parametrize("index", [0, 1, 5])
class TestCommentPrefix:
    def insert_line(self, line, index):
        lines = [f"Link up,{value}\n" for value in range(5)]
        return "".join(["text,value\n", *lines[:index], line + "\n", *lines[index:]])

    @pytest.mark.parametrize("line", ['"# Outage\nThe link is down",5', '"# Outage",5', '"```\nping\n```",5'])
    def test_quoted_row_is_read(self, line, index):
        assert sorted(read_values(self.insert_line(line, index))) == list(range(6))

    @pytest.mark.parametrize("line", ["# Restart", "# Restart, planned", '"# Restart, planned",', "```"])
    def test_comment_is_skipped(self, line, index):
        assert read_values(self.insert_line(line, index)) == list(range(5))

    def test_complete_row_without_quotes_needs_its_key(self, index):
        text, settings = (
            self.insert_line("# Outage,5", index),
            ("has_comments = true", "has_comments = false"),
        )
        expect_refusal(text, f"line {index + 2}: .* either a comment or a row", *settings)
        assert [len(read_rows(text, setting)) for setting in settings] == [5, 6]


QUOTED_CELL_TABLE = 'row_id,text,load\n0,a,1\n1,a,1\n2,a,1\n3,"{}",1\n'


@pytest.mark.parametrize("cell", ["Urgent, Link down\n5,000 users affected", "Flat 3, Tower\n12, High St"])
def test_quoted_cell_whose_lines_have_the_field_count_of_rows_is_read(cell):
    assert read_column(QUOTED_CELL_TABLE.format(cell), "text")[3] == cell


@pytest.mark.parametrize("cell", ["a,1\n4,a", "a,\n4,a", "a,1\n4,a,offline\n5,a"])
def test_quoted_cell_whose_lines_are_rows_needs_its_key(cell):
    text, setting = QUOTED_CELL_TABLE.format(cell), "has_multiline_cells = true"
    expect_refusal(text, "line 5.*no closing quote", setting)
    assert read_column(text, "text", setting)[3] == cell


@pytest.mark.parametrize("row", ["[deleted],[removed],", '"[1, 2]",(none),NA', "[INFO] start,,", "(name),,-"])
def test_first_line_in_brackets_whose_numbers_are_missing_needs_its_key(row):
    text = f"author,body,score\n{row}\n" + "".join(f"user {i},some words,{i}\n" for i in range(20)) + row
    skip_setting = format_setting("skip_lines", [create_line_pattern(row)])
    expect_refusal(text, "line 2: .* has either units or the first row", skip_setting, "header_line = 1")
    assert read_column(text, "score", skip_setting) == list(range(20))
    scores = read_column(text, "score", "header_line = 1")
    assert (len(scores), scores[1:-1]) == (22, list(range(20)))


@pytest.mark.parametrize("settings", [(), ("header_line = 1",)])
@pytest.mark.parametrize("cell", ["(none)", "<1", "[x]"])
def test_first_row_with_a_remark_as_its_number_is_not_skipped(cell, settings):
    text, key = f"name,load\na,{cell}\nb,1\nc,2\n", format_setting("missing", [cell])
    with pytest.raises(SchemaError, match=r"line 2: .* has either units or the first row.*skip_lines = \[\]"):
        read_rows(text, *settings)
    with pytest.raises(SchemaError, match=r"line 2, column 'load': .* is not a finite number"):
        read_rows(text, *settings, "skip_lines = []")
    assert read_column(text, "name", *settings, "skip_lines = []", key) == ["a", "b", "c"]
    assert read_column(text, "name", *settings, 'skip_lines = ["^a,"]') == ["b", "c"]


def test_evident_units_are_skipped_with_a_notice_unless_skip_lines_is_empty():
    text, notices = "name,load\ntext,(Mb/s)\nb,1\nc,2\n", []
    stored = propose_schema([create_sample(text)], Schema(), Notices(notices.append))
    assert len(stored.skip_lines) == 1 and "lines of units are skipped" in notices[0]
    assert merge_schemas(stored, Schema()) == stored
    assert propose_text(text, merge_schemas(stored, Schema(skip_lines=()))).skip_lines == ()


def test_first_row_of_numbers_in_parentheses_is_not_skipped():
    text = "profit,cash\n(100),(0.5)\n" + "".join(f"{i},{i}\n" for i in range(20))
    expect_refusal(text, "line 2: .* has either units or the first row")
    with pytest.raises(SchemaError, match=r"line 2, column 'profit': '\(100\)' is not a finite number"):
        read_rows(text, "header_line = 1")
    assert read_column(text.replace("(100),(0.5)", "(000),(EUR)"), "cash") == list(range(20))
