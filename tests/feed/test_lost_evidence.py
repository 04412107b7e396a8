"""No row is lost or repeated after an inode is reused, or a header, a file or the state file is deleted."""

import os
import random

import numpy as np
import pytest

from livestage.feed import cursors, used_schemas
from livestage.feed.files import access
from livestage.feed.schema import Layout, Role, SchemaError
from livestage.feed.source import Position, SourceChangedError
from livestage.feed.stated_keys import MAX_HISTORY_BYTES
from livestage.protocol.batches import (
    MAX_CURSOR_BYTES,
    attach_cursor,
    decode_batch,
    encode_batch,
    read_cursor,
)
from tests.feed.receivers import HEADER, ValueModel, append_text, format_rows
from tests.feed.trials import compress_file, replace_file, wait_for_stable_signatures


@pytest.mark.parametrize("is_state_lost", [False, True])
@pytest.mark.parametrize(("row_count", "stop"), [(1, 12), (10, 12), (10, 10)])
def test_file_in_the_inode_of_a_removed_one_needs_a_declaration(trial, row_count, stop, is_state_lost):
    path = trial.write_rows("port1.csv", 0, row_count)
    inode = path.stat().st_ino
    wait_for_stable_signatures()
    trial.run_feed()
    path.unlink()
    # ext4 assigns the lowest free inode. Other file systems may reuse none.
    for index in range(1000):
        (path := trial.spool / f".{index}").touch()
        if path.stat().st_ino == inode:
            break
    path.rename(trial.spool / "port2.csv").write_text(HEADER + format_rows(0, stop))
    if is_state_lost:
        trial.state_path.unlink()
    with pytest.raises(SourceChangedError, match=r"port2\.csv starts with .* --new-file port2\.csv"):
        trial.run_feed()
    trial.run_feed(new_files=["port2.csv"])
    trial.run_feed()
    assert trial.list_indices() == [*range(row_count), *range(stop)]


@pytest.mark.parametrize("missing", ["state", "birth_time"])
def test_renamed_file_that_has_grown_needs_a_declaration_without_its_birth_time(trial, monkeypatch, missing):
    if missing == "birth_time":
        monkeypatch.setattr(access, "_statx", lambda *_: -1)
    os.utime(path := trial.write_rows("port1.csv", 0, 10), (0, 1))
    trial.run_feed()
    append_text(path.rename(trial.spool / "port2.csv"), format_rows(10, 12))
    if missing == "state":
        trial.state_path.unlink()
    with pytest.raises(SourceChangedError, match=r"--continue-file port2\.csv"):
        trial.run_feed()
    trial.run_feed(continued_files=["port2.csv"])
    trial.run_feed()
    assert trial.list_indices() == list(range(12))


@pytest.mark.parametrize("is_removal_seen", [False, True])
def test_file_without_a_header_is_refused_after_all_files_with_one_were_deleted(trial, is_removal_seen):
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    path.unlink()
    if is_removal_seen:
        trial.run_feed()
    (trial.spool / "b.csv").write_text(format_rows(10, 20))
    with pytest.raises(SourceChangedError, match=r"b\.csv has no header"):
        trial.run_feed()
    trial.run_feed(new_files=["b.csv"])
    assert trial.list_indices() == list(range(20))


def test_source_without_any_header_takes_its_stated_layout(trial):
    (trial.spool / "a.csv").write_text(format_rows(0, 10))
    names = "time", "value"
    trial.run_feed(layouts=(Layout(header=names),), columns=dict.fromkeys(names, Role.NUMBER))
    replace_file(trial.spool / "a.csv", format_rows(10, 20), "b.csv")
    trial.run_feed()
    assert trial.list_indices() == list(range(20))


@pytest.mark.parametrize("keys", [{"columns": {"time": Role.IGNORE}}, {"missing": ("0",)}])
def test_stated_key_that_the_state_file_lacks_comes_from_the_cursor(trial, keys):
    trial.write_rows("a.csv", 0, 10)
    trial.run_feed(**keys)
    append_text(trial.spool / "a.csv", format_rows(10, 12))
    trial.run_feed()
    compress_file((trial.spool / "a.csv").rename(trial.spool / "zold" / "a.csv"))
    trial.state_path.unlink()
    trial.run_feed()
    trial.write_rows("b.csv", 12, 14)
    trial.run_feed()
    assert trial.list_indices() == list(range(14))


@pytest.mark.parametrize(
    ("keys", "is_state_lost"),
    [
        ({"missing": ("0",)}, False),
        ({"missing": ("1",)}, False),
        ({"columns": {"time": Role.IGNORE}}, False),
        ({"missing": ("0",)}, True),
        ({"columns": {"time": Role.IGNORE}}, True),
        ({"skip_lines": ("^[0-4],",)}, True),
    ],
)
def test_moved_file_is_refused_after_a_key_has_changed_its_values(trial, keys, is_state_lost):
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    compress_file(path.rename(trial.spool / "zold" / "a.csv"))
    if is_state_lost:
        trial.state_path.unlink()
    with pytest.raises(SourceChangedError, match=r"a\.csv\.gz starts with rows that were fed"):
        trial.follow_until_timeout(**keys)
    assert trial.list_indices() == list(range(10))


@pytest.mark.parametrize("text", ["0,1000\n1,1001\n", "0,1000\r\n", "0,1000"])
def test_moved_file_continues_with_an_older_value_of_a_key_in_an_old_state_file(trial, text):
    trial.write_rows("a.csv", 10, 12)
    trial.run_feed(missing=("0",))
    old_state = trial.state_path.read_bytes()
    (path := trial.spool / "b.csv").write_text(HEADER + text)
    trial.run_feed(missing=("-1",))
    append_text(path.rename(trial.spool / "c.csv"), "\n" + format_rows(2, 4))
    trial.state_path.write_bytes(old_state)
    with pytest.raises(SourceChangedError, match=r"c\.csv starts with the . rows that were read from b"):
        trial.run_feed()
    trial.run_feed(continued_files=["c.csv"])
    assert trial.list_indices() == [10, 11, *range(len(text.split())), 2, 3]


@pytest.mark.parametrize("should_forget", [False, True])
def test_keys_that_the_cursor_has_no_room_for_must_be_stated_again(trial, should_forget):
    path, cells = trial.write_rows("a.csv", 0, 4), ("x" * MAX_HISTORY_BYTES,)
    trial.run_feed(missing=(*cells, "0"))
    replace_file(path, path.read_text().replace(",", ";"))
    trial.write_rows("b.csv", 4, 6)
    trial.state_path.unlink()
    for keys in ({}, {"missing": cells}):
        with pytest.raises(SourceChangedError, match="lacks the schema's keys"):
            trial.run_feed(**keys)
    if should_forget:
        path.unlink()
    trial.run_feed(**{"should_forget": True} if should_forget else {"missing": (*cells, "0")})
    trial.write_rows("c.csv", 6, 8)
    trial.run_feed()
    assert trial.list_indices() == list(range(8))


def test_new_file_with_the_titles_of_a_removed_one_is_fed_after_a_key_has_changed(trial):
    titles = "Traffic report\n\n" + HEADER
    (path := trial.spool / "a.csv").write_text(titles + format_rows(0, 4))
    trial.run_feed()
    replace_file(path, titles + format_rows(4, 8), "b.csv")
    trial.state_path.unlink()
    trial.run_feed(missing=("0",))
    assert trial.list_indices() == list(range(8))


@pytest.mark.parametrize(
    ("identity", "expected"), [("content", range(12)), ("path", [*range(10), *range(12)])]
)
def test_file_with_the_rows_of_a_truncated_one_is_its_copy_unless_the_path_identifies(
    trial, identity, expected
):
    """The manual states this limit."""
    path = trial.write_rows("port1.csv", 0, 10)
    trial.run_feed(identity=identity)
    trial.write_rows("port2.csv", 0, 12)
    os.truncate(path, 0)
    trial.run_feed()
    assert trial.list_indices() == list(expected)


@pytest.mark.parametrize(("option", "start"), [("new_files", 10), ("continued_files", 0)])
def test_rotation_without_a_fed_part_has_the_files_of_an_edit(trial, option, start):
    """The file has new rows, or the fed ones with other values. The manual states this limit."""
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    replace_file(path, HEADER + format_rows(10, 22))
    with pytest.raises(SourceChangedError, match=r"a\.csv does not start with the 10 rows"):
        trial.run_feed()
    trial.run_feed(**{option: ["a.csv"]})
    assert trial.list_indices() == [*range(10), *range(20 - start, 22)]


def test_feed_continues_without_its_state_file_after_a_batch_of_many_files(trial):
    for index in range(100):
        trial.write_rows(f"{index}.csv", index, index + 1)
    trial.run_feed(rows_per_batch=100)
    trial.state_path.unlink()
    trial.write_rows("100.csv", 100, 102)
    trial.run_feed()
    assert trial.list_indices() == list(range(102))


@pytest.mark.parametrize("later_count", [2, 0])
def test_positions_that_a_batch_has_no_room_for_follow_in_later_ones(trial, monkeypatch, later_count):
    monkeypatch.setattr(cursors, "MAX_CURSOR_BYTES", 500)
    monkeypatch.setattr(cursors, "MAX_ATTACHED_POSITIONS", 8)
    for index in range(16):
        trial.write_rows(f"{index:02}.csv", index, index + 1)
    trial.run_feed(rows_per_batch=16)
    trial.write_rows("later.csv", 16, 16 + later_count)
    trial.run_feed()
    trial.state_path.unlink()
    trial.write_rows("last.csv", 16 + later_count, 20)
    trial.run_feed()
    assert trial.list_indices() == list(range(20))


def test_positions_that_neither_a_batch_nor_the_files_have_are_not_guessed(trial, monkeypatch):
    monkeypatch.setattr(cursors, "MAX_CURSOR_BYTES", 500)
    monkeypatch.setattr(cursors, "MAX_ATTACHED_POSITIONS", 1)
    paths = [trial.write_rows(f"{index:02}.csv", index, index + 1) for index in range(16)]
    trial.run_feed(rows_per_batch=16)
    for path in (trial.state_path, *paths[:2]):
        path.unlink()
    with pytest.raises(SourceChangedError, match="--forget-positions"):
        trial.run_feed()
    assert trial.list_indices() == list(range(16))


def test_runs_of_one_batch_each_log_the_remaining_positions(trial, monkeypatch):
    monkeypatch.setattr(cursors, "MAX_CURSOR_BYTES", 500)
    monkeypatch.setattr(cursors, "MAX_ATTACHED_POSITIONS", 8)
    for index in range(24):
        trial.write_rows(f"{index:02}.csv", index, index + 1)
    trial.run_feed(rows_per_batch=24)
    for index in range(24, 28):
        if index == 27:
            trial.state_path.unlink()
        trial.write_rows(f"{index}.csv", index, index + 1)
        trial.run_feed()
    assert trial.list_indices() == list(range(28))


def test_cursor_with_all_fields_has_at_most_the_maximum_size(trial, monkeypatch):
    for index, limit in enumerate(range(400, 480, 4)):
        monkeypatch.setattr(cursors, "MAX_CURSOR_BYTES", limit)
        trial.write_rows(f"{index:02}.csv", 2 * index, 2 * index + 2)
        trial.run_feed(rows_per_batch=2)
        assert len(read_cursor(trial.cluster.batches[-1])) <= limit


@pytest.mark.parametrize(("tensor_count", "attached_count"), [(1, 1024), (500, 512), (1000, 0)])
def test_attached_positions_leave_room_for_the_tensors_and_the_cursor(tensor_count, attached_count):
    table, generator = cursors.PositionTable(), random.Random(0)
    for index in range(2000):
        position = Position(96, generator.getrandbits(64), f"2024/cell-{index}.csv")
        table.set_position(generator.randbytes(14).hex(), position)
    batch, partitions = table.attach_positions(
        encode_batch({str(i): np.zeros(1) for i in range(tensor_count)})
    )
    assert len(partitions) == attached_count
    assert read_cursor(attach_cursor(batch, cursor := "x" * MAX_CURSOR_BYTES)) == cursor
    assert len(decode_batch(batch)) == tensor_count


@pytest.mark.parametrize("is_state_lost", [False, True])
@pytest.mark.parametrize("is_key_earlier", [False, True])
def test_moved_file_in_another_notation_is_refused_after_a_key_has_changed(
    trial, is_state_lost, is_key_earlier
):
    text = (path := trial.write_rows("a.csv", 0, 10)).read_text()
    trial.run_feed()
    path.unlink()
    if is_key_earlier:
        trial.write_rows("c.csv", 10, 12)
        trial.run_feed(missing=("0",))
    (trial.spool / "b.csv").write_text(text.replace(",", ";").replace("1000", "1e3"))
    if is_state_lost:
        trial.state_path.unlink()
    for _ in range(2):
        with pytest.raises(SourceChangedError, match=r"b\.csv starts with rows that were fed"):
            trial.run_feed(missing=("0",))


def test_key_of_the_cursor_may_name_a_column_that_no_file_has_any_more(trial):
    (path := trial.spool / "a.csv").write_text("time,value,note\n0,1000,x\n1,1001,y\n")
    trial.run_feed(columns={"note": Role.IGNORE})
    replace_file(path, HEADER + format_rows(2, 4), "b.csv")
    trial.state_path.unlink()
    trial.run_feed()
    (trial.spool / "c.csv").write_text("value;time\n1004;4\n1005;5\n")
    trial.run_feed()
    assert trial.list_indices() == list(range(6))


def test_moved_file_with_another_title_is_not_fed_again_without_a_state_file(trial):
    path = trial.write_rows("a.csv", 0, 4)
    trial.run_feed()
    replace_file(path, path.read_text().replace("time", "index"), "b.csv")
    trial.state_path.unlink()
    with pytest.raises(SourceChangedError, match=r"b\.csv starts with the 4 rows"):
        trial.run_feed()


def write_regions(path, indices, region):
    path.write_text("time,value,region\n" + "".join(f"{i}.50,{1000 + i},{region}\n" for i in indices))
    return path


@pytest.mark.parametrize(
    "replacement",
    [(",", ";"), ("NA", '"NA"'), (".50", ".5"), ("time", "tick")],
    ids=["delimiter", "quotes", "digits", "title"],
)
def test_moved_and_saved_file_is_not_fed_again_if_a_key_replaces_an_inferred_role(trial, replacement):
    """`region` is empty by the first file, and text by a key. The second loss needs the newer cursor."""
    path = write_regions(trial.spool / "a.csv", range(4), "NA")
    trial.run_feed()
    replace_file(path, path.read_text().replace(*replacement), "b.csv")
    write_regions(trial.spool / "a2.csv", range(4, 8), "EU")
    trial.state_path.unlink()
    with pytest.raises(SchemaError, match="'EU' is not a finite number"):
        trial.run_feed()
    for keys in ({"columns": {"region": Role.TEXT}}, {}):
        trial.state_path.unlink()
        with pytest.raises(SourceChangedError, match=r"b\.csv starts with rows that were fed"):
            trial.run_feed(**keys)
        assert trial.list_indices() == list(range(8))


@pytest.mark.parametrize("is_first_file_deleted", [False, True])
def test_model_gets_the_same_columns_without_a_state_file(trial, monkeypatch, is_first_file_deleted):
    """The later files have a numeric `site`, an ambiguous `day` and another order of columns."""
    frames = record_frames(monkeypatch)
    (path := trial.spool / "a.csv").write_text("value,site,day\n1000,A1,13/01/2024\n")
    trial.run_feed()
    if is_first_file_deleted:
        path.unlink()
    trial.state_path.unlink()
    (trial.spool / "b.csv").write_text("value,site,day\n1001,007,01/02/2024\n")
    (trial.spool / "a2.csv").write_text("site,value,day\n008,1002,14/02/2024\n")
    trial.run_feed()
    assert [list(frame) for frame in frames] == [["value", "site", "day"]] * 3
    assert [(frame.site[0], frame.day[0].month) for frame in frames] == [("A1", 1), ("008", 2), ("007", 2)]


@pytest.mark.parametrize("should_forget", [False, True])
def test_wide_table_in_another_order_is_refused_without_a_state_file(trial, monkeypatch, should_forget):
    monkeypatch.setattr(used_schemas, "MAX_PACKED_BYTES", 0)
    frames = record_frames(monkeypatch)
    (trial.spool / "a.csv").write_text("value,load\n1000,1\n1001,2\n")
    trial.run_feed()
    trial.state_path.unlink()
    (path := trial.spool / "b.csv").write_text("load,value\n3,1002\n")
    for _ in range(2):
        with pytest.raises(SourceChangedError, match=r"lacks the order of the model's columns, and .*b\.csv"):
            trial.run_feed()
    if not should_forget:
        path.write_text("value,load\n1002,3\n")
    trial.run_feed(should_forget=should_forget)
    assert trial.list_indices() == [0, 1, 2]
    assert list(frames[-1]) == (["load", "value"] if should_forget else ["value", "load"])


def record_frames(monkeypatch):
    frames, build_batch = [], ValueModel.build_batch

    def record_frame(model, rows):
        frames.append(rows)
        return build_batch(model, rows)

    monkeypatch.setattr(ValueModel, "build_batch", record_frame)
    return frames


@pytest.mark.parametrize("change", ["none", "file_is_missing", "schema_differs", "both"])
def test_schema_that_the_cursor_has_no_room_for_stops_only_a_feed_in_doubt(trial, monkeypatch, change):
    monkeypatch.setattr(used_schemas, "MAX_PACKED_BYTES", 0)
    path = write_regions(trial.spool / "a.csv", range(4), "NA")
    trial.run_feed()
    if change in ("file_is_missing", "both"):
        path.unlink()
    path = write_regions(trial.spool / "b.csv", range(4, 8), "NA")
    if change in ("schema_differs", "both"):
        path.write_text(path.read_text().replace(",", ";"))
    trial.state_path.unlink()
    if change == "both":
        with pytest.raises(SourceChangedError, match=r"lacks the schema by which .* --forget-positions"):
            trial.run_feed()
    trial.run_feed(should_forget=change == "both")
    write_regions(trial.spool / "c.csv", range(8, 10), "NA")
    trial.run_feed()
    assert trial.list_indices() == list(range(10))
