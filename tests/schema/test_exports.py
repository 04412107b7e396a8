"""Files as operators' tools and spreadsheets export them give the values that were written."""

from datetime import datetime, timedelta

import numpy as np
import pytest

from livestage.feed.notices import Notices
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.schema import SampleTooSmallError, Schema, SchemaError
from livestage.forecasting.dataset import load_series
from livestage.forecasting.proposal import propose_series
from tests.forecasting.series_files import format_unix_time, list_values, load_after_refusal, load_values
from tests.schema.tables import (
    create_sample,
    expect_refusal,
    propose_text,
    read_column,
    read_rows,
    summarize_series,
)

PERIOD = timedelta(minutes=15)
TIMES = [datetime(2024, 6, 14) + index * PERIOD for index in range(120)]
LOADS = np.random.default_rng(0).uniform(900, 1100, (200, len(TIMES))).round(2).tolist()


def format_export(header, row, id_count=1):
    """`row` is a format string."""
    lines = [
        row.format(
            time=time, end=time + PERIOD, unix=format_unix_time(time), id=10 + key, load=LOADS[key][index]
        )
        for index, time in enumerate(TIMES)
        for key in range(id_count)
    ]
    return "\n".join([header, *lines, ""])


def write_export(directory, header, row, id_count=1, name="a.csv"):
    (directory / name).write_text(format_export(header, row, id_count))
    return directory


def assert_loads(directory, id_count=1):
    all_series = load_series(directory)
    assert list(list_values(all_series).values()) == LOADS[:id_count]
    assert {summarize_series(series) for series in all_series} == {(120, "2024-06-15T06:00:00Z")}


@pytest.mark.parametrize(
    ("header", "row"),
    [
        pytest.param("Result Time,Object Name,1526728261\n,,bit", "{time},ENB1,{load}", id="huawei"),
        pytest.param("time,4159,5G\n[UTC],[Mbps],[Mbps]", "{time},{load},", id="numeric_titles_and_units"),
        pytest.param(",load,users\n,mean,max\ntime,,", "{time},{load},", id="pandas_aggregates"),
        pytest.param("Sum of load,Column Labels,\nRow Labels,4159,4556", "{time},{load},", id="pivot_table"),
        pytest.param(" time | load\n------+-----", " {time} | {load}", id="psql"),
        pytest.param("time,load\n----,----", "{time},{load}", id="sqlcmd"),
        pytest.param("date,time,load", "{time:%Y%m%d,%H%M},{load}", id="compact_date_and_clock"),
        pytest.param(
            "date,interval,load", "{time:%Y-%m-%d,%H:%M}-{end:%H:%M},{load}", id="range_beside_date"
        ),
        pytest.param("Cas;Hodnota", "{time.day}. {time.month}. {time:%Y %H:%M};{load}", id="czech"),
        pytest.param("Vrijeme;Vrijednost", "{time:%d.%m.%Y. %H:%M};{load}", id="croatian"),
        pytest.param("timestamp,Datum,load", "{time},{time:%d.%m.%y},{load}", id="second_date"),
        pytest.param("timestamp,billing,load", "{time},{time:%m/%d/%y},{load}", id="second_date_by_its_days"),
        pytest.param("timestamp,firmware,load", "{unix},7.2.15,{load}", id="version"),
    ],
)
def test_export_has_one_series(tmp_path, header, row):
    assert_loads(write_export(tmp_path, header, row))


def test_spanish_half_of_the_day_is_read():
    times = read_column("time\n14/06/2024 12:05:00 a. m.\n14/06/2024 01:05:00 p. m.\n", "time")
    assert [time.hour for time in times] == [0, 13]


@pytest.mark.parametrize(
    ("header", "row"),
    [
        ("time,ifName,load", "{time},1/1/{id},{load}"),
        ("time,ifName,load", "{unix},1/1/{id},{load}"),
        ("time,pon,load", "{time},1-1-{id},{load}"),
        ("timestamp,site,install_date,load", "{unix},{id},2020-01-{id},{load}"),
        ("time,InterfaceID,load", "{time},{id},{load}"),
    ],
)
def test_export_has_a_series_for_each_id(tmp_path, header, row):
    assert_loads(write_export(tmp_path, header, row, 3), 3)


def test_counter_is_named_by_its_oid(tmp_path):
    values = load_values(
        write_export(tmp_path, "time,oid,value", "{time},IF-MIB::ifHCInOctets.{id},{unix}", 2)
    )
    assert list(values.values()) == [[900] * 119] * 2


def test_many_similar_values_at_one_time_are_not_averaged(tmp_path):
    with pytest.raises(SchemaError, match="rows with the same time"):
        load_series(write_export(tmp_path, "time,load", "{time},{load}", len(LOADS)))


def test_many_files_with_similar_values_of_one_id_are_not_averaged(tmp_path):
    for key, loads in enumerate(LOADS):
        rows = "".join(f"{time},eth0,{load}\n" for time, load in zip(TIMES[:30], loads, strict=False))
        (tmp_path / f"cabinet{key}.csv").write_text("time,interface,load\n" + rows)
    with pytest.raises(SchemaError, match="file_id = true"):
        load_series(tmp_path)


@pytest.mark.parametrize("cell", ["NaN", "null", "undefined"])
def test_column_that_is_missing_in_the_sample_has_values_later(tmp_path, cell):
    schema = propose_text(format_export("time,a,b", "{time},{load}," + cell), None, propose_series)
    all_series = load_series(write_export(tmp_path, "time,a,b", "{time},{load},{load}"), schema)
    assert list_values(all_series) == {"a/a": LOADS[0], "a/b": LOADS[0]}


def test_growing_file_starts_although_a_flow_is_still_constant():
    text = format_export("time,load,rx_bytes", "{time},{load},5000")
    schema = propose_schema([create_sample(text, is_complete=False)], Schema(), Notices(), propose_series)
    assert schema.columns == {"load": "gauge", "rx_bytes": "value"}


@pytest.mark.parametrize("text", ["time,load\n,LTE_5212A\n", "Title:,Traffic\nLabel:,bits per second\n"])
def test_growing_file_with_a_few_lines_of_text_waits_for_rows_or_its_key(text):
    files = [create_sample(text, is_complete=False)]
    with pytest.raises(SampleTooSmallError, match="header_line = 1"):
        propose_schema(files, Schema(), Notices())
    assert propose_schema(files, Schema(header_line=1), Notices()).layouts


@pytest.mark.parametrize("index", range(7))
@pytest.mark.parametrize("cell", ["42", "5 stars"])
def test_number_in_a_short_table_of_text_hides_no_row(index, cell):
    answers = [cell if row == index else f"answer {'x' * row}" for row in range(8)]
    text = "question,answer\n" + "".join(f"q{row},{answer}\n" for row, answer in enumerate(answers))
    assert read_column(text, "question") == [f"q{row}" for row in range(8)]


def test_tab_separated_text_without_quoting_keeps_its_quotes():
    text = 'label\ttext\n0\t"Down" again\n1\t"Up, ""they"" say"\n'
    assert read_column(text, "text") == ['"Down" again', 'Up, "they" say']


def test_hashtag_is_no_annotation():
    assert read_column("text,label\nup,1\n#group chat,0\n#default route,1\n", "label") == [1, 0, 1]


def test_heading_in_a_table_of_text_needs_its_key():
    text = "text,label\nup,good\n# Outage,bad\ndown,bad\n"
    expect_refusal(text, "line 3: .* either a comment or a row", "has_comments = false")
    assert read_column(text, "text", "has_comments = false") == ["up", "# Outage", "down"]


@pytest.mark.parametrize(
    "rows",
    [
        pytest.param("LEEDS,a,1\n,b,2\nLEEDS Total,,3\nYORK,c,4\n", id="pivot_table"),
        pytest.param("LEEDS Total,,3\nLEEDS,a,1\nLEEDS,,2\nYORK,c,4\n", id="above_its_group"),
        pytest.param("LEEDS,a,1\nLEEDS,,2\nYORK,c,4\nTotal traffic,,7\n", id="last_row"),
    ],
)
def test_subtotal_is_no_row_without_its_key(rows):
    text = "site,cell,load\n" + rows
    expect_refusal(text, "a summary or a category", 'summary_rows = "skip"')
    assert read_column(text, "load", 'summary_rows = "skip"') == [1, 2, 4]


def test_brand_named_total_beside_an_empty_cell_is_kept():
    assert len(read_rows("item,brand,price\noil,Total,1\ngas,Shell,2\n,Total,3\noil,BP,4\n")) == 4


def test_address_with_the_form_of_a_grouped_number_needs_its_role():
    text = "ip,load\n192.168.100.101,5\n"
    expect_refusal(text, "line 2", 'columns.ip = "text"')
    assert read_column(text, "ip", 'columns.ip = "text"') == ["192.168.100.101"]


@pytest.mark.parametrize("pattern", ["%H%M", "%H%M%S"])
def test_clock_time_without_its_leading_zeros_is_read(tmp_path, pattern):
    rows = [
        f"{time:%Y-%m-%d},{int(f'{time:{pattern}}')},{load}\n"
        for time, load in zip(TIMES, LOADS[0], strict=True)
    ]
    (tmp_path / "a.csv").write_text("date,time,load\n" + "".join(rows))
    assert_loads(tmp_path)


def test_days_of_a_report_beside_the_unix_times_of_its_export_need_their_key(tmp_path):
    days = np.arange("2024-06-14", "2024-10-12", dtype="datetime64[D]")
    rows = [
        f"{day},s{site},{1_780_000_000 + 3 * index + site},{LOADS[site][index]}\n"
        for index, day in enumerate(days)
        for site in range(3)
    ]
    (tmp_path / "a.csv").write_text("day,site,timestamp,load\n" + "".join(rows))
    all_series = load_after_refusal(tmp_path, 'time_column = "day"')
    assert [(item.interval_s, item.values.tolist()) for item in all_series] == [
        (86_400, i) for i in LOADS[:3]
    ]


@pytest.mark.parametrize("text_count", [2, 5, 8])
def test_short_table_whose_last_rows_have_its_only_numbers_needs_its_key(text_count):
    answers = [f"answer x{'x' * row}" for row in range(text_count)] + ["42", "43"]
    text = "question,answer\n" + "".join(f"q{row},{answer}\n" for row, answer in enumerate(answers))
    expect_refusal(text, "has the form of a header", "header_line = 1")
    assert read_column(text, "answer", "header_line = 1", 'columns.answer = "text"') == answers


def test_quotation_across_tab_separated_rows_of_text_does_not_join_them():
    text = 'source\ttarget\na\t"Down again\nb\tfor hours\nc\tthey say"\nd\tup\n'
    expect_refusal(text, "line 2: .* no closing quote", "has_multiline_cells = true")
