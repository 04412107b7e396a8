"""A model's frames have each data row, in the order of writing, with the columns in one order."""

import os

import pytest
from msgspec import structs

from livestage.feed import batchers, sources
from livestage.feed.csv_reader.options import CsvOptions
from livestage.feed.csv_reader.records import RecordReader, RecordReaderState
from livestage.feed.notices import Notices
from livestage.protocol.errors import InvalidInputError
from tests.feed.csv_files import format_time, write_table
from tests.feed.receivers import HEADER, JOB, FakeCluster, ValueModel, append_text, feed_source, format_rows


@pytest.fixture(autouse=True)
def disable_settle_time(monkeypatch):
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)


def read_first_cells(text, legacy_row_count=0, **options):
    reader = RecordReader("a.csv", CsvOptions(**options), Notices(), None, lambda: None, legacy_row_count)
    return [record.cells[0] for record in reader.read_records(text.encode(), is_end=True)]


@pytest.mark.parametrize("label", ["Average", "Mean", "Sum", "Total loss", "Bytes total"])
@pytest.mark.parametrize(
    "header", ["row_id,churn_date,quality", "quality,churn_date,row_id", "row_id,date,quality"]
)
def test_category_beside_an_empty_date_is_no_summary(tmp_path, header, label):
    rows = [{"row_id": index, "quality": label if index > 3 else "Good"} for index in range(8)]
    cells = [
        [*(row.get(name, "" if index > 2 else "2024-03-15") for name in header.split(",")), index]
        for index, row in enumerate(rows)
    ]
    path, cluster = write_table(tmp_path / "a.csv", f"{header},value", cells), FakeCluster()
    feed_source(sources.FileSource(path), cluster, [])
    assert cluster.list_values() == list(range(8))


@pytest.mark.parametrize(
    ("time_name", "footer"),
    [
        ("time", "Average,,,9"),
        ("time", "LEEDS Total,,,9"),
        ("time", "LEEDS,Total,,9"),
        ("Period start", "Total,,,9"),
        ("Period start", "LEEDS,a,Average,9"),
    ],
)
def test_summary_row_is_skipped(time_name, footer):
    rows = "".join(f"LEEDS,a,{format_time(index)},3\n" for index in range(3))
    assert read_first_cells(f"site,cell,{time_name},value\n{rows}{footer}\n") == ["LEEDS"] * 3


@pytest.mark.parametrize(
    "text",
    [
        "outage,load\nPartial,1\nTotal,2\nPartial,3\nTotal,4\n",
        "rating,end_date,load\nGood,2024-06-01,1\nAverage,,2\nGood,2024-06-01,3\nAverage,,4\n",
        "row_id,end_time,outage\n0,2024-06-01,Partial\n1,,Partial\n2,,Partial\n3,,Total\n",
    ],
    ids=["no_time", "optional_date", "late_category"],
)
def test_category_in_a_table_without_a_required_time_is_no_summary(text):
    assert len(read_first_cells(text)) == 4


@pytest.mark.parametrize("group_size", [1, 4])
@pytest.mark.parametrize("label", ["{} Total", "Subtotal: {}"])
def test_total_of_the_preceding_group_beside_an_optional_date_is_refused(tmp_path, label, group_size):
    path, cluster = tmp_path / "a.csv", FakeCluster()
    rows = "".join(f"LEEDS,{format_time(index)},3\n" for index in range(group_size))
    path.write_text("site,Period start,value\n" + rows)

    def feed_file():
        feed_source(sources.FileSource(path), cluster, [tmp_path / "log.jsonl"], rows_per_batch=1)

    feed_file()
    append_text(path, f"{label.format('LEEDS')},,9\n" + rows.replace("LEEDS", "YORK"))
    with pytest.raises(InvalidInputError, match=r"summary or a category.*--text-column site"):
        feed_file()
    assert cluster.list_values() == [3] * group_size
    assert len(read_first_cells(path.read_text(), text_columns=("site",))) == 2 * group_size + 1
    path.write_text(path.read_text().replace(f"{label.format('LEEDS')},,9\n", ""))
    feed_file()
    assert cluster.list_values() == [3] * 2 * group_size


@pytest.mark.parametrize("label", ["Total", "Fibre Total"])
def test_category_after_rows_of_an_earlier_release_is_not_skipped(label):
    row = "Fibre,2024-06-01,1\n"
    legacy_text, new_text = f"plan,renewed_on,load\n{3 * row}Fibre,,1\n", f"{row}{label},,1\n"
    reader = RecordReader("a.csv", CsvOptions(), Notices(), None, lambda: None)
    reader.read_records(legacy_text.encode())
    legacy_state = RecordReaderState(*structs.astuple(reader.get_state())[:-2])
    reader = RecordReader("a.csv", CsvOptions(), Notices(), legacy_state, lambda: None)
    with pytest.raises(InvalidInputError, match=r"line 7.*summary or a category"):
        reader.read_records(new_text.encode())
    with pytest.raises(InvalidInputError, match=r"line 7.*summary or a category"):
        read_first_cells(legacy_text + new_text, legacy_row_count=4)


def test_total_of_the_preceding_group_without_other_evidence_is_refused():
    with pytest.raises(InvalidInputError, match=r"line 7.*summary or a category.*--text-column site"):
        read_first_cells("site,load\n" + "LEEDS,1\n" * 5 + "LEEDS Total,5\n")


@pytest.mark.parametrize("comments", [["ok", "", "", "ok"], ["ok", "ok", "ok", ""]])
def test_empty_optional_text_is_no_evidence_of_a_summary(comments):
    text = "customer,comment,load\n" + "".join(f"Shell,{comment},1\n" for comment in comments) + "Total,,4\n"
    with pytest.raises(InvalidInputError, match=r"line 6.*summary or a category.*--text-column customer"):
        read_first_cells(text)
    assert len(read_first_cells(text, text_columns=("customer",))) == 5


QUOTED_CELL_TABLE = 'row_id,text,load\n0,a,1\n1,a,1\n2,a,1\n3,"{}",1\n'


@pytest.mark.parametrize("cell", ["Urgent, Link down\n5,000 users affected", "Flat 3, Tower\n12, High St"])
def test_quoted_cell_whose_lines_have_the_field_count_of_rows_is_read(cell):
    assert read_first_cells(QUOTED_CELL_TABLE.format(cell)) == list("0123")


@pytest.mark.parametrize("cell", ["a,1\n4,a", "a,\n4,a", "a,1\n4,a,offline\n5,a"])
@pytest.mark.parametrize("text_columns", [(), ("text",)])
def test_quoted_cell_whose_lines_are_rows_is_refused(cell, text_columns):
    with pytest.raises(InvalidInputError, match=r"line 5.*no closing quote.*one row, join them"):
        read_first_cells(QUOTED_CELL_TABLE.format(cell), text_columns=text_columns)


def test_label_of_an_earlier_data_row_is_no_subtotal():
    row = "Fibre,2024-06-01,1\n"
    text = f"plan,renewed_on,load\n{3 * row}Fibre Total,2024-06-01,1\n{row}Fibre Total,,1\n"
    assert len(read_first_cells(text)) == 6


@pytest.mark.parametrize("first_index", [1, 5])
@pytest.mark.parametrize("rows_per_read", [1, 9])
def test_category_of_an_earlier_row_with_a_time_is_no_summary(tmp_path, first_index, rows_per_read):
    path, cluster = write_table(tmp_path / "a.csv", "rating,timestamp,value", []), FakeCluster()
    log_paths = [tmp_path / "log.jsonl"]
    for index in range(9):
        rating = "Average" if index in (first_index, 7) else "Good"
        append_text(path, f"{rating},{'' if index == 7 else 1718323200 + index},{index}\n")
        if index == 8:
            append_text(path, "Sum,,36\n")
        if (index + 1) % rows_per_read == 0:
            if index == max(7, rows_per_read - 1):
                with pytest.raises(InvalidInputError, match=r"line 9.*or a category.*--text-column rating"):
                    feed_source(sources.FileSource(path), cluster, log_paths, rows_per_batch=1)
            options = {"text_columns": ("rating",)} if index >= 7 else {}
            feed_source(sources.FileSource(path), cluster, log_paths, rows_per_batch=1, **options)
    assert cluster.list_values() == list(range(9))


def write_report(path, total_rows):
    """Write four sites and their total for each time, and then `total_rows`."""
    sites = ["A", "B", "C", "D", "LEEDS Total"]
    rows = [(site, format_time(index), 100 + index * 7 % 13) for index in range(40) for site in sites]
    return write_table(path, "site,time,value", [*rows, *total_rows])


def test_grand_total_after_timed_totals_is_not_fed(tmp_path):
    path, cluster, log_paths = write_report(tmp_path / "a.csv", []), FakeCluster(), [tmp_path / "log.jsonl"]
    feed_source(sources.FileSource(path), cluster, log_paths, rows_per_batch=1)
    values = cluster.list_values()
    append_text(path, "LEEDS Total,,9999\n")
    with pytest.raises(InvalidInputError, match=r"line 202.*summary or a category.*Delete the line"):
        feed_source(sources.FileSource(path), cluster, log_paths, rows_per_batch=1)
    write_report(path, [("A", format_time(40), 7)])
    feed_source(sources.FileSource(path), cluster, log_paths, rows_per_batch=1)
    assert cluster.list_values() == [*values, 7]


def test_forecaster_skips_a_grand_total_after_timed_totals(tmp_path):
    path, cluster, control = write_report(tmp_path / "a.csv", []), FakeCluster(), FakeCluster()
    feed_source(sources.FileSource(path), control, [], job=JOB)
    append_text(path, "LEEDS Total,,9999\n")
    _, notices = feed_source(sources.FileSource(path), cluster, [], job=JOB)
    assert cluster.batches == control.batches != []
    assert "a.csv: the summary row 'LEEDS Total' is skipped" in notices


@pytest.mark.parametrize(
    ("label_index", "options", "row_count"),
    [(1, {}, None), (4, {}, 6), (1, {"text_columns": ("rating",)}, 7), (4, {"text_columns": ("rating",)}, 6)],
)
def test_category_after_legacy_rows_does_not_depend_on_where_parsing_starts(label_index, options, row_count):
    """A `row_count` of `None` means that the last row is refused as ambiguous."""
    rows = [f"{'Average' if index == label_index else 'Good'},{index},1\n" for index in range(6)]
    legacy_text, new_text = "rating,time,load\n" + "".join(rows), "Average,,1\n"
    reader = RecordReader("a.csv", CsvOptions(), Notices(), None, lambda: None)
    reader.read_records(legacy_text.encode())
    legacy_state = RecordReaderState(*structs.astuple(reader.get_state())[:-2])
    reader = RecordReader("a.csv", CsvOptions(**options), Notices(), legacy_state, lambda: None)
    for count_rows in (
        lambda: 6 + len(reader.read_records(new_text.encode())),
        lambda: len(read_first_cells(legacy_text + new_text, legacy_row_count=6, **options)),
    ):
        if row_count is None:
            with pytest.raises(InvalidInputError, match=r"line 8.*summary or a category"):
                count_rows()
        else:
            assert count_rows() == row_count


def test_subtotal_after_any_row_without_a_date_is_refused():
    row = "Fibre,2024-06-01,1\n"
    with pytest.raises(InvalidInputError, match=r"line 7.*summary or a category"):
        read_first_cells(f"plan,renewed_on,load\n{3 * row}Fibre,,1\n{row}Fibre Total,,1\n")


def test_subtotal_whose_preceding_row_is_unknown_is_refused():
    reader = RecordReader("a.csv", CsvOptions(), Notices(), None, lambda: None)
    reader.read_records(b"site,Period start,load\n" + b"LEEDS,2024-06-01,1\n" * 4)
    legacy_state = structs.replace(reader.get_state(), previous_cells=[])
    reader = RecordReader("a.csv", CsvOptions(), Notices(), legacy_state, lambda: None)
    with pytest.raises(InvalidInputError, match=r"line 6.*summary or a category"):
        reader.read_records(b"LEEDS Total,,4\n")


def test_late_total_without_other_evidence_is_refused_until_it_is_declared():
    text = "outage,load\n" + "Partial,1\n" * 5 + "Total,5\n"
    with pytest.raises(InvalidInputError, match=r"line 7.*summary or a category.*--text-column outage"):
        read_first_cells(text)
    reader = RecordReader("a.csv", CsvOptions(text_columns=("outage",)), Notices(), None, lambda: None)
    assert len(reader.read_records(text.encode(), is_end=True)) == 6


@pytest.mark.parametrize(
    ("unit", "cell"), [("%", "35%"), ("bps", "5M"), ("mm:ss", "10:05"), ("flag", "true")]
)
def test_units_above_cells_that_are_no_plain_numbers_are_skipped(unit, cell):
    rows = "".join(f"{index},{cell},100\n" for index in range(3))
    assert read_first_cells(f"row_id,use,load\n-,{unit},-\n{rows}") == ["0", "1", "2"]
    assert read_first_cells(f"row_id,use,load\n-,{cell},-\n{rows}") == ["-", "0", "1", "2"]


@pytest.mark.parametrize(
    ("second_line", "legacy_row_count", "is_row"),
    [("c0,", 0, True), ("0a,NA", 0, True), ("c0,", 3, False), (",Mbps", 0, False), ("(name),-", 0, False)],
)
def test_first_row_without_numbers_is_no_row_of_units(second_line, legacy_row_count, is_row):
    cells = read_first_cells(f"cell,load\n{second_line}\nc1,1\nc2,2\nc3,3\n", legacy_row_count)
    assert cells == [second_line[:2]] * is_row + ["c1", "c2", "c3"]


@pytest.mark.parametrize("has_headers", [True, False])
@pytest.mark.parametrize(
    ("suffixes", "times"),
    [
        ([".10", ".2", ".1", ""], [3, 4, 2, 1]),
        ([".3", ".2", ".1", ""], [4, 3, 2, 1]),
        ([".3", ".2", ".1", ""], [1, 1, 1, 1]),
        (["-20240130", "-20240131", "-20240201", ""], [3, 1, 2, 4]),
        ([".1", ".2", ".3", ""], [1, 2, 3, 4]),
        (["_1", "_2", "_3", ""], [1, 2, 2, 4]),
    ],
    ids=["unordered_copy", "ordered_copy", "equal_times", "dates", "upward_rotation", "upward_with_a_tie"],
)
def test_rotated_parts_are_read_oldest_first(tmp_path, suffixes, times, has_headers):
    for index, (suffix, time_s) in enumerate(zip(suffixes, times, strict=True)):
        path = tmp_path / f"a.csv{suffix}"
        path.write_text(HEADER * (has_headers or not index) + format_rows(4 * index, 4 * index + 4))
        os.utime(path, (time_s, time_s))
    feed_source(sources.FileSource(tmp_path), cluster := FakeCluster(), [])
    assert cluster.list_values() == list(range(1000, 1016))


def test_columns_keep_the_order_of_the_first_file_across_restarts(tmp_path, monkeypatch):
    monkeypatch.setattr(ValueModel, "build_batch", lambda _, frame: {"value": frame.to_numpy("int64")[:, 0]})
    (spool := tmp_path / "spool").mkdir()
    cluster = FakeCluster()
    for index in range(4):
        rows = [(value, -1)[:: -1 if index else 1] for value in range(6 * index, 6 * index + 6)]
        write_table(spool / f"{index}.csv", "drops,load" if index else "load,drops", rows)
        feed_source(sources.FileSource(spool), cluster, [tmp_path / "log.jsonl"])
    assert cluster.list_values() == list(range(24))


class TestColumnNamedLikeComments:
    @pytest.fixture
    def frames(self, monkeypatch):
        frames = []
        monkeypatch.setattr(
            ValueModel,
            "build_batch",
            lambda _, f: frames.append(f) or {"value": f["value"].to_numpy("int64")},
        )
        return frames

    @pytest.mark.parametrize(
        ("cells", "is_numeric"),
        [
            (["10", "11", "12"], True),
            (["10", "", "12"], True),
            (["404", "down", ""], False),
            ([""] * 3, False),
        ],
    )
    def test_first_cells_decide_the_type(self, tmp_path, frames, cells, is_numeric):
        path = write_table(tmp_path / "a.csv", "value,num_comments", enumerate([*cells, "13"]))
        feed_source(sources.FileSource(path), FakeCluster(), [])
        assert frames[0]["num_comments"].iloc[3] == (13.0 if is_numeric else "13")

    def test_feed_that_started_with_text_continues(self, tmp_path, monkeypatch, frames):
        path = write_table(tmp_path / "a.csv", "value,num_comments", [(index, 7) for index in range(6)])
        cluster, log_paths = FakeCluster(), [tmp_path / "log.jsonl"]
        with monkeypatch.context() as patch:
            patch.setattr(batchers, "_infer_frame_columns", batchers.infer_columns, raising=False)
            feed_source(sources.FileSource(path), cluster, log_paths)
        append_text(path, "6,7\n7,7\n")
        path.write_text(path.read_text().replace(",", ";"))
        feed_source(sources.FileSource(path), cluster, log_paths)
        assert cluster.list_values() == list(range(8))
        assert frames[-1]["num_comments"].tolist() == ["7"] * 4
