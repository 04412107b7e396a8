"""Parquet and JSON lines give the batches of the same rows in CSV, and have the identity of files."""

import gzip
import json

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

from livestage.feed.files import scan
from livestage.feed.files.opening import open_source
from livestage.feed.locations import parse_location
from livestage.feed.notices import Notices
from livestage.feed.records import encoding
from livestage.feed.schema import Role, Schema
from livestage.feed.source import SourceChangedError, iterate_all_rows
from livestage.forecasting.dataset import load_series
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import JOB, FakeCluster, append_text, feed_source
from tests.feed.servers import feed_through_crashes
from tests.feed.trials import compress_file


def format_lines(start, stop):
    return "".join(json.dumps({"time": index, "value": 1000 + index}) + "\n" for index in range(start, stop))


def write_frame(frame, path):
    if path.suffix == ".parquet":
        frame.to_parquet(path, row_group_size=50)
    elif path.suffix == ".csv":
        frame.to_csv(path, index=False)
    else:
        frame.to_json(path, orient="records", lines=True, date_format="iso")


def read_table(path, **keys):
    (rows,) = iterate_all_rows(open_source(path, Schema(**keys), Notices()))
    return rows.table.to_pydict()


@pytest.mark.parametrize("name", ["a.parquet", "a.jsonl", "a.ndjson", "a.jsonl.gz"])
@pytest.mark.parametrize("job", [None, JOB])
@pytest.mark.parametrize("zone", [None, "Europe/Berlin"])
def test_batches_equal_those_of_csv(tmp_path, name, job, zone):
    times = pd.date_range("2024-03-31", periods=100, freq="5min", tz=zone).repeat(2)
    values = np.random.default_rng(0).integers(1000, 9000, 200) / 1000
    frame = pd.DataFrame(
        {"time": times, "cell": ["é, 1", 'b"'] * 100, "load": values, "value": range(200)},
        np.arange(200) ** 2,
    )
    batches = []
    for path in (tmp_path / "a.csv", tmp_path / name):
        write_frame(frame, path)
        feed_source(path, cluster := FakeCluster(), job=job)
        batches.append(cluster.list_tensors())
    assert batches[0] == batches[1] and len(batches[0]) > 30
    assert read_table(tmp_path / name) == read_table(tmp_path / "a.csv")


@pytest.mark.parametrize("suffix", [".parquet", ".jsonl"])
def test_nested_and_absent_fields(tmp_path, suffix):
    records = [{"n": 1.5, "tags": {"site": "a\nb"}, "path": [1, 2]}, {"n": 2.5, "up": True}]
    write_frame(pd.DataFrame(records), path := tmp_path / f"a{suffix}")
    table = read_table(path, columns={"tags": Role.IGNORE} if suffix == ".jsonl" else {})
    assert table == {"n": [1.5, 2.5], "tags_site": ["a\nb", ""], "path": ["[1,2]", ""], "up": ["", "true"]}


@pytest.mark.parametrize("has_state_file", [False, True])
def test_growing_and_rotated_files_are_fed_once_through_crashes(trial, has_state_file, monkeypatch):
    monkeypatch.setattr(encoding, "HEADER_BYTES", 100)
    monkeypatch.setattr(encoding, "BLOCK_ROW_COUNT", 3)
    cluster, path, crash_count = FakeCluster(0.2), trial.spool / "a.jsonl", 0
    for start in range(0, 120, 20):
        if start == 40:
            compress_file(path.rename(path.with_name("a.jsonl.1")))
        append_text(path, format_lines(start, start + 10))
        indices = np.arange(start + 10, start + 20)
        write_frame(
            pd.DataFrame({"time": indices, "value": 1000 + indices}), trial.spool / f"{start}.parquet"
        )
        state_directory = trial.state_path.parent if has_state_file else None
        crash_count += feed_through_crashes(trial.spool, cluster, state_directory)
    assert crash_count and sorted(cluster.list_values()) == list(range(1000, 1120))


def test_follow_waits_for_the_rest_of_a_line_and_of_a_parquet_file(trial):
    text, data = format_lines(0, 6), pd.DataFrame({"time": [6], "value": [1006]}).to_parquet()
    (path := trial.spool / "a.jsonl").write_text(text[:-4])
    (parquet_path := trial.spool / "b.parquet").write_bytes(data[:-20])
    trial.follow_spool(lambda: append_text(path, text[-4:]), lambda: parquet_path.write_bytes(data))
    assert trial.list_indices() == list(range(7))


@pytest.mark.parametrize(
    ("index", "line", "message"),
    [
        (0, "{", "line 1: expected a JSON object"),
        (6, '{"time": 6, "value": ', "line 7: expected a JSON object"),
        (6, "[6, 1006]", "line 7: expected a JSON object"),
        (6, '{"time": 6, "value": "1x"}', "line 7, column 'value'"),
    ],
)
def test_malformed_line_is_named_and_loses_no_row(trial, index, line, message, monkeypatch):
    monkeypatch.setattr(encoding, "HEADER_BYTES", 100)
    (path := trial.spool / "a.jsonl").write_text(
        f"{format_lines(0, index)}{line}\n{format_lines(index + 1, 9)}"
    )
    with pytest.raises(InvalidInputError, match=f"a.jsonl, {message}"):
        trial.run_feed()
    path.write_text(format_lines(0, 9))
    trial.run_feed()
    assert trial.list_indices() == list(range(9))


def test_field_of_a_late_line_is_a_column(tmp_path, monkeypatch):
    monkeypatch.setattr(encoding, "HEADER_BYTES", 10)
    (path := tmp_path / "a.jsonl").write_text(
        '{"value": 1}\n{"value": 2, "a": null}\n{"value": 3, "b": "x"}\n'
    )
    assert read_table(path) == {"value": [1, 2, 3], "b": ["", "", "x"]}


@pytest.mark.parametrize(
    "line", [b"[1]", b"\xff", b'{"a": "', b'{"a": "' + b"x" * (3 << 20) + b'"}', b'"",NaN'], ids=range(5)
)
def test_lines_around_a_malformed_one_are_rows(tmp_path, line):
    lines = [b"\0" * (2 << 20) + b'{"a": "NaN, \\"x", "b": NaN}', line, b'{"a": "\\"\\"!y", "b": 2}']
    (path := tmp_path / "a.jsonl").write_bytes(b"\n".join(lines))
    parts = iterate_all_rows(open_source(path, Schema(on_invalid="skip"), Notices()))
    table = pa.concat_tables(rows.table for rows in parts).to_pydict()
    assert table["a"] == ['NaN, "x', '""!y'] and np.array_equal(table["b"], [np.nan, 2], equal_nan=True)


def test_rows_that_follow_the_listing_wait_for_the_next_scan(trial, monkeypatch):
    def read_and_append(file, size, read_start=scan.read_start):
        data = read_start(file, size)
        if file.name == "b.jsonl" and not data:
            append_text(path, format_lines(4, 8))
        return data

    (trial.spool / "a.jsonl").write_text(format_lines(0, 4))
    trial.run_feed()
    (path := trial.spool / "b.jsonl").touch()
    monkeypatch.setattr(scan, "read_start", read_and_append)
    trial.follow_spool(lambda: None)
    assert trial.list_indices() == list(range(8))


def test_line_numbers_count_blank_lines_and_no_line_break_in_a_value(tmp_path):
    lines = ['\ufeff{"a": 1, "b": "x\\ny"}', "", '{"a": 2}', '{"a": 3}', '{"a": "4x"}']
    (path := tmp_path / "a.jsonl.gz").write_bytes(gzip.compress("\r\n".join(lines).encode()))
    with pytest.raises(InvalidInputError, match="line 5, column 'a'"):
        read_table(path)
    with pytest.raises(InvalidInputError, match=r"keys \['decimal'\] do not apply"):
        read_table(path, decimal=",")


def test_file_that_is_no_parquet_is_named(tmp_path):
    (path := tmp_path / "a.parquet").write_text("time,value\n1,2\n")
    with pytest.raises(InvalidInputError, match=r"a\.parquet, the Parquet rows from 1 on"):
        read_table(path)


def test_other_formats_beside_csv_and_unfinished_parts_are_named_and_not_fed(trial):
    (trial.spool / "b.jsonl").write_text(format_lines(4, 8))
    (trial.spool / "_temporary").mkdir()
    (trial.spool / "_temporary" / "c.jsonl").write_text(format_lines(8, 12))
    feed_source(trial.spool, cluster := FakeCluster())
    assert cluster.list_values() == list(range(1004, 1008))
    trial.write_rows("a.csv", 0, 4)
    assert any("b.jsonl" in notice for notice in trial.run_feed())
    assert trial.list_indices() == list(range(4))


@pytest.mark.parametrize(
    "url",
    [
        "kafka://user:hunter2@127.0.0.1/topic",
        "kafka://user:12/hunter2@127.0.0.1/topic",
        "kafka://127.0.0.1/topic?sasl.password=hunter2",
        "prometheus+https://user:hunter2@127.0.0.1?query=up",
        "s3://key:hunter2/x@bucket/prefix",
        "https://user:hunter2@127.0.0.1/a.csv",
    ],
)
def test_credentials_in_a_url_are_refused_and_not_shown(url):
    with pytest.raises(InvalidInputError) as caught:
        parse_location(url)
    assert "hunter2" not in str(caught.value)


@pytest.mark.parametrize("suffix", [".parquet", ".jsonl"])
@pytest.mark.parametrize(
    ("columns", "names"),
    [
        ({"text": ["hello, world", "second"]}, ["text"]),
        ({"0": [1, 2], "1": [3, 4]}, ["0", "1"]),
        ({"a;b": ["x;2", "y;4"]}, ["a_b"]),
        ({"unit": ["Mbps", "x"], "zone": ["UTC", "y"]}, ["unit", "zone"]),
    ],
)
def test_header_is_not_guessed(tmp_path, suffix, columns, names):
    write_frame(pd.DataFrame(columns), path := tmp_path / f"a{suffix}")
    assert read_table(path) == dict(zip(names, columns.values(), strict=True))


@pytest.mark.parametrize("suffix", [".parquet", ".jsonl"])
@pytest.mark.parametrize("text", ["Text", "text", ",", '"', "3 records", "(2 rows)", "# a", "Total"])
def test_record_that_resembles_a_header_or_a_row_count_is_a_row(tmp_path, suffix, text):
    write_frame(pd.DataFrame({"text": ["a", text, None, "", "b", text]}), path := tmp_path / f"a{suffix}")
    assert read_table(path) == {"text": ["a", text, "b", text]}


@pytest.mark.parametrize("has_new_field", [False, True])
def test_renamed_json_lines_file_is_not_fed_again_without_a_state_file(trial, has_new_field):
    (path := trial.spool / "a.jsonl").write_text(format_lines(0, 8))
    feed_source(trial.spool, cluster := FakeCluster())
    append_text(path, json.dumps({"time": 8, "value": 1008} | ({"load": 1} if has_new_field else {})) + "\n")
    path.rename(trial.spool / "done.jsonl")
    with pytest.raises(SourceChangedError, match=r"done\.jsonl starts with the 8 rows"):
        feed_source(trial.spool, cluster)
    assert cluster.list_values() == list(range(1000, 1008))


def test_json_lines_file_continues_after_a_line_with_a_new_null_field(trial):
    (path := trial.spool / "a.jsonl").write_text(format_lines(0, 7))
    trial.run_feed()
    append_text(path, '{"time": 7, "value": 1007, "load": null}\n')
    trial.run_feed()
    append_text(path, '{"time": 8, "value": 1008, "load": 1}\n')
    with pytest.raises(InvalidInputError, match=r'columns\.NAME = "ignore"'):
        trial.run_feed()
    trial.run_feed(columns={"load": Role.IGNORE})
    assert trial.list_indices() == list(range(9))


@pytest.mark.parametrize(
    "keys", [["site"], ["date"], ["site", "date"], ["year", "month", "day", "site"], ["date", "hour"]]
)
@pytest.mark.parametrize("sites", [["x/é y", "z"], ["007", "7"], ["x"]])
def test_parts_of_a_parquet_partition_are_one_series(tmp_path, keys, sites):
    times = pd.date_range("2024-01-30", periods=96, freq="h").repeat(len(sites))
    frame = pd.DataFrame({"measured_at": times, "site": sites * 96, "load": np.arange(len(times)) % 7 + 0.5})
    frame = frame.drop(columns="site") if len(sites) == 1 and "site" not in keys else frame
    write_frame(frame, path := tmp_path / "dataset.csv")
    frame = frame.assign(**{key: getattr(times, key) for key in keys if key != "site"})
    for _, day_frame in frame.groupby(times.day):
        day_frame.to_parquet(tmp_path / "parts", partition_cols=keys, index=False)
    actual, expected = (
        [(s.name, list(s.values)) for s in load_series(p)] for p in (tmp_path / "parts", path)
    )
    assert actual == expected and len(actual) == len(sites)


@pytest.mark.parametrize("suffix", [".parquet", ".jsonl"])
def test_partition_keys_are_columns_unless_the_file_has_them(tmp_path, suffix):
    (directory := tmp_path / "site=a%3Db" / "zone=__HIVE_DEFAULT_PARTITION__" / "value=9").mkdir(parents=True)
    write_frame(pd.DataFrame({"value": [1, 2]}), directory / f"part-0{suffix}")
    table = read_table(tmp_path, columns={"zone": Role.TEXT})
    assert table == {"value": [1, 2], "site": ["a=b"] * 2, "zone": [""] * 2}


@pytest.mark.parametrize("suffix", [".parquet", ".jsonl", ".csv"])
def test_integer_above_2_to_the_53_is_exact_or_refused(tmp_path, suffix):
    values = [2**53, -(2**60), 1, 2**53 + 1]
    write_frame(pd.DataFrame({"value": values}), path := tmp_path / f"a{suffix}")
    with pytest.raises(InvalidInputError, match=r"'9007199254740993' is an integer.*columns\.value = .text"):
        feed_source(path, FakeCluster())
    assert read_table(path, large_integers="round") == {"value": list(map(float, values))}
    assert read_table(path, columns={"value": Role.TEXT}) == {"value": list(map(str, values))}


@pytest.mark.parametrize("text", ["# a", "Total", "Average"])
def test_record_with_only_a_label_is_no_comment_or_summary(tmp_path, text):
    write_frame(pd.DataFrame({"name": ["a", text], "time": [1, None]}), path := tmp_path / "a.jsonl")
    assert read_table(path)["name"] == ["a", text]


@pytest.mark.parametrize("text", ["1,234", "1,5"])
def test_string_with_a_comma_changes_the_reading_of_no_number(tmp_path, text):
    write_frame(pd.DataFrame({"a": [text] * 2, "b": [1.234, 2]}), path := tmp_path / "a.parquet")
    with pytest.raises(InvalidInputError, match=r'has a comma.*columns\.a = "text"'):
        read_table(path)
    assert read_table(path, columns={"a": Role.TEXT}) == {"a": [text] * 2, "b": [1.234, 2]}


def test_bytes_that_are_not_utf_8_are_escaped(tmp_path):
    write_frame(pd.DataFrame({"a": [b"\xff", "é".encode(), b""], "b": 1}), path := tmp_path / "a.parquet")
    assert read_table(path)["a"] == ["\\xff", "é", ""]


def test_files_whose_first_texts_share_their_first_lines_are_both_fed(trial):
    for start in (0, 2):
        texts = [f"Dear customer,\n\n\n{index}" for index in (start, start + 1)]
        write_frame(
            pd.DataFrame({"text": texts, "value": [1000 + start, 1001 + start]}),
            trial.spool / f"{start}.jsonl",
        )
        trial.run_feed()
    assert trial.list_indices() == list(range(4))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an id column replaces the file in the key")
def test_late_id_field_does_not_split_the_series_without_it(trial):
    def append_lines(indices, **fields):
        records = ({"time": 1_700_000_000 + 300 * i, "value": i % 7 + 0.5, **fields} for i in indices)
        append_text(trial.spool / "a.jsonl", "".join(json.dumps(record) + "\n" for record in records))
        return feed_source(trial.spool, trial.cluster, trial.state_path.parent, job=JOB)[0]

    append_lines(range(50))
    append_lines(range(50, 60), host="x")
    assert len(append_lines(range(60, 70)).dataset.index.encoded_keys) == 2
