"""A summary is never a row, and a category that is named like one is never skipped."""

import pytest

from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.forecasting.dataset import load_series
from tests.feed.csv_files import compute_traffic, format_rows, format_time, write_table
from tests.schema.tables import (
    expect_refusal,
    list_rows,
    propose_text,
    read_by_schema,
    read_column,
    read_rows,
)

SKIP, KEEP = 'summary_rows = "skip"', 'summary_rows = "keep"'


def assert_key_decides(text, line_number, row_count):
    """`row_count` excludes the ambiguous row."""
    expect_refusal(text, f"line {line_number}: .* a summary or a category", SKIP, KEEP)
    assert [len(read_rows(text, setting)) for setting in (SKIP, KEEP)] == [row_count, row_count + 1]


@pytest.mark.parametrize("label", ["Average", "Mean", "Sum", "Total loss", "Bytes total"])
@pytest.mark.parametrize(
    "header", ["row_id,churn_date,quality", "quality,churn_date,row_id", "row_id,date,quality"]
)
def test_category_beside_an_empty_date_is_no_summary(header, label):
    rows = [{"row_id": index, "quality": label if index > 3 else "Good"} for index in range(8)]
    cells = [
        [*(row.get(name, "" if index > 2 else "2024-03-15") for name in header.split(",")), index]
        for index, row in enumerate(rows)
    ]
    assert read_column(f"{header},value\n{format_rows(cells)}", "value") == list(range(8))


@pytest.mark.parametrize(
    ("time_name", "footer"),
    [
        ("time", "Average,,,9"),
        ("time", "LEEDS Total,,,9"),
        ("time", "LEEDS,Total,,9"),
        ("time", "(3 rows)"),
        ("Period start", "Total,,,9"),
        ("Period start", "LEEDS,a,Average,9"),
    ],
)
def test_summary_row_is_skipped_in_the_sample_and_after_it(time_name, footer):
    text = f"site,cell,{time_name},value\n" + "".join(f"LEEDS,a,{format_time(i)},3\n" for i in range(3))
    assert read_column(text + footer, "value") == [3] * 3
    assert len(list_rows(read_by_schema(text + footer, propose_text(text)))) == 3


@pytest.mark.parametrize(
    "text",
    [
        "outage,load\nPartial,1\nTotal,2\nPartial,3\nTotal,4\n",
        "rating,end_date,load\nGood,2024-06-01,1\nAverage,,2\nGood,2024-06-01,3\nAverage,,4\n",
        "row_id,end_time,outage\n0,2024-06-01,Partial\n1,,Partial\n2,,Partial\n3,,Total\n",
        "metric,load\nDrops,1\nBytes total,2\nDrops,3\nBytes total,4\n",
    ],
    ids=["no_time", "optional_date", "late_category", "metric"],
)
def test_category_in_a_table_without_a_required_time_is_no_summary(text):
    assert len(read_rows(text)) == 4


@pytest.mark.parametrize("group_size", [1, 4])
@pytest.mark.parametrize("label", ["{} Total", "Subtotal: {}"])
def test_total_of_the_preceding_group_beside_an_optional_date_needs_its_key(label, group_size):
    rows = "".join(f"LEEDS,{format_time(index)},3\n" for index in range(group_size))
    text = f"site,Period start,value\n{rows}{label.format('LEEDS')},,9\n" + rows.replace("LEEDS", "YORK")
    assert_key_decides(text, group_size + 2, 2 * group_size)


@pytest.mark.parametrize(
    ("rows", "last_row"),
    [
        ("site,load\n" + "LEEDS,1\n" * 5, "LEEDS Total,5"),
        ("site,load\n" + "Partial,1\n" * 5, "Total,5"),
        ("site,load\n" + "LEEDS,1\n" * 5, "Average,1"),
        ("site,comment,load\nShell,ok,1\nShell,,1\nShell,,1\nShell,ok,1\n", "Total,,4"),
        ("site,comment,load\n" + "Shell,ok,1\n" * 3 + "Shell,,1\n", "Total,,4"),
        ("site,vendor,load\n" + "LEEDS,Nokia,1\n" * 4 + "LEEDS,,1\nLEEDS,Nokia,1\n", "Total,,6"),
        ("site,renewed_on,load\n" + "Fibre,2024-06-01,1\nFibre,,1\nFibre,2024-06-01,1\n", "Fibre Total,,1"),
        ("site,renewed_on,load\nFibre Total,2024-06-01,1\nFibre,2024-06-01,1\n", "Fibre Total,,1"),
    ],
)
def test_last_row_without_other_evidence_needs_its_key(rows, last_row):
    row_count = rows.count("\n") - 1
    assert_key_decides(f"{rows}{last_row}\n", row_count + 2, row_count)
    assert len(read_rows(f"{rows}{last_row}\n", 'columns.site = "text"')) == row_count + 1


def test_total_without_the_text_that_every_row_has_is_skipped():
    assert read_column("site,vendor,load\n" + "LEEDS,Nokia,1\n" * 6 + "Total,,6\n", "site") == ["LEEDS"] * 6


@pytest.mark.parametrize("label", ["Average", "LEEDS Total"])
@pytest.mark.parametrize("label_index", [0, 2, 5])
@pytest.mark.parametrize("title", ["site", ""])
def test_label_both_with_and_without_a_time_needs_its_key(label, label_index, title):
    rows = [(label if i == label_index else "LEEDS", format_time(i), i) for i in range(8)]
    assert_key_decides(f"{title},time,value\n" + format_rows([*rows, (label, "", 9999)]), 10, 8)


def test_forecaster_skips_a_grand_total_after_timed_totals(tmp_path):
    sites, notices = ["A", "B", "C", "D", "LEEDS Total"], []
    rows = [(site, format_time(index), 100 + index * 7 % 13) for index in range(40) for site in sites]
    path = write_table(tmp_path / "a.csv", "site,time,value", rows, "LEEDS Total,,9999\n")
    assert [len(series.values) for series in load_series(path, None, Notices(notices.append))] == [40] * 5
    assert "a.csv: the summary row 'LEEDS Total' is skipped" in notices


def test_forecaster_keeps_a_labelled_row_that_has_its_stated_time(tmp_path):
    rows = [
        (site, i, 20 if i < 40 else "", compute_traffic(i))
        for i in range(60)
        for site in ("North", "Average")
    ]
    stated = Schema(time_column="poll", id_columns=("site",), value_columns=("traffic",))
    all_series = load_series(write_table(tmp_path / "a.csv", "site,poll,t,traffic", rows), stated)
    assert [len(series.values) for series in all_series] == [60, 60]


@pytest.mark.parametrize("total_poll", [60, ""])
def test_total_with_a_number_in_the_time_column_is_skipped(tmp_path, total_poll):
    rows = [("Fri", format_time(index), index, compute_traffic(index)) for index in range(60)]
    total_row = ("Total", "", total_poll, sum(row[-1] for row in rows))
    path = write_table(tmp_path / "a.csv", "weekday,date,poll,traffic", [*rows, total_row])
    (series,) = load_series(path, Schema(time_column="poll"))
    assert series.values.tolist() == [row[-1] for row in rows]
