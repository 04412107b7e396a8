"""A schema is stored as TOML, extended by new headers, changed by options, and enforced."""

import csv

import pytest

from livestage.cli.main import main
from livestage.feed.notices import Notices
from livestage.feed.producer import create_rejection_writer
from livestage.feed.proposer import samples
from livestage.feed.proposer.proposal import propose_schema
from livestage.feed.schema import Role, Schema, UnknownHeaderError, decode_schema, encode_schema
from livestage.feed.schema_options import create_stated_schema, merge_schemas
from livestage.forecasting.dataset import load_series
from livestage.forecasting.proposal import propose_series
from tests.feed.csv_files import format_time
from tests.schema.tables import (
    create_sample,
    expect_refusal,
    list_rows,
    propose_text,
    read_by_schema,
    read_column,
)

REPORT = "Report 7\n\nDate;Time;Cell;Last (%);Last\n" + "".join(
    f"{format_time(index, 3600, '%d.%m.%Y;%H:%M')};{cell};{index % 7},5;{index % 5}\n"
    for index in range(48)
    for cell in ("007", "7")
)


def run_schema_command(capsys, *arguments):
    with pytest.raises(SystemExit) as caught:
        main(["schema", *map(str, arguments)])
    output = capsys.readouterr()
    return output.err if caught.value.code else output.out


def test_printed_schema_reads_the_file_as_the_proposal_does(tmp_path, capsys):
    (path := tmp_path / "a.csv").write_text(REPORT)
    (schema_path := tmp_path / "schema.toml").write_text(text := run_schema_command(capsys, path))
    (layout,) = (schema := decode_schema(text)).layouts
    assert (layout.delimiter, layout.decimal, layout.time_formats) == (";", ",", ("dmy",))
    assert layout.list_time_parts() == ["date", "time"]
    assert run_schema_command(capsys, path, "--schema", schema_path) == text
    names = ["007/last", "007/last_percent", "7/last", "7/last_percent"]
    assert sorted(series.name for series in load_series(path, schema)) == names
    assert 'columns.cell = "text"' in run_schema_command(capsys, path, "--rows", "--text-column", "Cell")


@pytest.mark.parametrize(
    ("line", "message"),
    [
        ("decimals = ','", "unknown field `decimals`"),
        ("delimiter = ';;'", "delimiter"),
        ("zone = 'Mars'", "zone is 'Mars'"),
        ("encoding = 'hex'", "encoding is 'hex'"),
        ("time_formats = ['iso8601']", "time_formats has ['iso8601']"),
        ("skip_lines = ['(']", "skip_lines"),
        ("columns.cell = 'key'", "columns"),
        ("columns.site = 'id'", "columns has 'site', but the columns are"),
        ("time_column = 'when'", "--time-column) has 'when'"),
        ("decimal =", "schema.toml"),
    ],
)
def test_invalid_schema_file_names_the_key(tmp_path, capsys, line, message):
    (path := tmp_path / "a.csv").write_text(REPORT)
    (schema_path := tmp_path / "schema.toml").write_text(line)
    assert message in run_schema_command(capsys, path, "--schema", schema_path)


def test_toml_keeps_any_title():
    schema = propose_text('"a.b ""c"" \\","Größe\x7f\n"\t,\u65e5\n1,2,3\n')
    assert decode_schema(encode_schema(schema)) == schema


def test_new_header_adds_a_layout_and_changes_no_key():
    stored, text = propose_text("site,load\na,1.5\n"), "load;site;drops\n2,5;7;1\n"
    with pytest.raises(UnknownHeaderError):
        read_by_schema(text, stored)
    extended = propose_text(text, stored)
    assert extended.layouts[:1] == stored.layouts
    assert list_rows(read_by_schema(text, extended)) == [{"load": 2.5, "site": "7", "drops": 1}]


def test_file_beyond_the_sample_gets_its_layout(monkeypatch):
    monkeypatch.setattr(samples, "MAX_SAMPLE_BYTES", 10)
    files = [create_sample(f"site,{name}\na,1\nb,2\n") for name in ("load", "load", "drops")]
    assert list(propose_schema(files, Schema(), Notices()).columns) == ["site", "load", "drops"]


def test_cell_far_from_the_start_decides_the_notation():
    text = "row;load\n" + "1;1,234\n" * 100_000 + "2;1,5\n"
    assert propose_text(text).layouts[0].decimal == ","


def test_unterminated_line_of_a_growing_file_decides_nothing():
    schema = propose_schema([create_sample("row;load\n1;5\n2;1,2", is_complete=False)], Schema(), Notices())
    assert schema.layouts[0].decimal is None


def test_merge_drops_only_the_keys_that_a_changed_option_had_decided():
    stated = create_stated_schema(value_columns=["Last (%)"], id_columns=["Cell"])
    stored = propose_text(REPORT, stated, propose_series)
    assert merge_schemas(stored, stated) == merge_schemas(stored, Schema()) == stored
    merged = merge_schemas(stored, create_stated_schema(value_columns=["Last"]))
    assert merged.layouts == stored.layouts
    changed = propose_text(REPORT, merged, propose_series)
    assert [schema.columns["last"] is Role.IGNORE for schema in (stored, changed)] == [True, False]


def test_changed_date_order_replaces_the_stored_format():
    text = "day,load\n01/02/2024,1\n"
    merged = merge_schemas(propose_text(text, Schema(date_order="dmy")), Schema(date_order="mdy"))
    assert list_rows(read_by_schema(text, propose_text(text, merged)))[0]["day"].month == 1


def test_zone_applies_to_the_times_that_state_none():
    text = "time,load\n2024-01-14 12:00,1\n2024-06-14 12:00,1\n2024-06-14 12:00Z,1\n"
    assert [time.hour for time in read_column(text, "time", 'zone = "Europe/Berlin"')] == [11, 10, 12]


def test_skipped_rows_are_written_and_counted(tmp_path):
    lines = [f"{format_time(index)},{index}" for index in range(8)]
    invalid = {2: f"{format_time(2)},2x", 4: "2024-13-01 00:00:00,4", 5: f"{format_time(5)},5,5"}
    text = "time,load\n" + "".join(f"{invalid.get(index, line)}\n" for index, line in enumerate(lines))
    expect_refusal(text, "line 4, column 'load': '2x'", setting := 'on_invalid = "skip"')
    path, notices = tmp_path / "rejected.csv", []
    schema = propose_text(text, decode_schema(setting))
    parts = read_by_schema(text, schema, notices.append, on_rejected=create_rejection_writer(path))
    assert [row["load"] for row in list_rows(parts)] == [0, 1, 3, 6, 7]
    rejected = list(csv.DictReader(path.read_text().splitlines()))
    assert {int(row["line_number"]) - 2: row["text"] for row in rejected} == invalid
    assert "3 invalid rows are skipped" in notices[0]
