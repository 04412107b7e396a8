"""A feed continues after a restore of the job, with an old or lost state file, and in a successor."""

import base64
import json
import shutil
import sqlite3
import struct
import zlib
from unittest import mock

import msgspec
import pytest
import xxhash

from livestage.client.errors import ConflictError
from livestage.feed import series_stream
from livestage.feed.csv_reader.reader import CsvReader
from livestage.feed.schema import Role, SchemaError
from livestage.feed.source import SourceChangedError
from livestage.feed.state import FeedState
from livestage.forecasting import batcher
from livestage.protocol.batches import MAX_CURSOR_BYTES, read_cursor
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from tests.feed.receivers import HEADER, JOB, CrashError, ValueModel, append_text, feed_source, format_rows
from tests.feed.trials import wait_for_stable_signatures


def feed_until_sequence(trial, last_sequence, **options):
    submit_batch = trial.cluster.submit_batch

    def submit_or_crash(batch, producer, sequence, timeout_s):
        if sequence > last_sequence:
            raise CrashError
        return submit_batch(batch, producer, sequence, timeout_s)

    with mock.patch.object(trial.cluster, "submit_batch", submit_or_crash), pytest.raises(CrashError):
        trial.run_feed(**options)


def format_series(start, stop):
    return "".join(f"{index},{index**3 % 97}\n" for index in range(start, stop))


@pytest.mark.parametrize("batch_count", [8, 10])
@pytest.mark.parametrize("has_backup", [True, False])
def test_feed_continues_after_a_restore_of_the_job(trial, has_backup, batch_count):
    deleted_path = trial.write_rows("a.csv", 0, 4)
    trial.write_rows("b.csv", 4, 8)
    trial.run_feed()
    backup = trial.state_path.read_bytes()
    deleted_path.unlink()
    for name, start in (("c.csv", 8), ("d.csv", 12)):
        trial.write_rows(name, start, start + 4)
        wait_for_stable_signatures()
        trial.run_feed()
    del trial.cluster.batches[batch_count:]
    if has_backup:
        trial.state_path.write_bytes(backup)
    trial.run_feed()
    assert trial.list_indices() == list(range(16))


@pytest.mark.parametrize("is_older", [False, True])
def test_older_state_file_misplaces_no_row_after_a_change_of_the_batch_size(trial, is_older):
    trial.write_rows("a.csv", 0, 32)
    feed_until_sequence(trial, 2, rows_per_batch=4)
    older_backup = trial.state_path.read_bytes()
    feed_until_sequence(trial, 4, rows_per_batch=2)
    backup = older_backup if is_older else trial.state_path.read_bytes()
    trial.run_feed(rows_per_batch=2)
    del trial.cluster.batches[4:]
    trial.state_path.write_bytes(backup)
    trial.run_feed(rows_per_batch=2)
    assert trial.list_indices() == list(range(32))


@pytest.mark.parametrize("is_older", [False, True])
def test_older_state_file_continues_with_two_growing_files(trial, is_older):
    paths, backups = [trial.write_rows("a.csv", 0, 4), trial.write_rows("b.csv", 4, 8)], []
    for start in (8, 16, 24):
        trial.run_feed()
        backups.append(trial.state_path.read_bytes())
        append_text(paths[0], format_rows(start, start + 4))
        append_text(paths[1], format_rows(start + 4, start + 8))
    trial.run_feed()
    del trial.cluster.batches[24:]
    trial.state_path.write_bytes(backups[0 if is_older else -1])
    trial.run_feed()
    assert trial.list_indices() == list(range(32))


def test_running_feed_stops_at_a_restore_and_then_continues(trial):
    path = trial.write_rows("a.csv", 0, 8)

    def restore_job():
        del trial.cluster.batches[5:]
        append_text(path, format_rows(8, 10))

    with pytest.raises(ConflictError, match="or the job was restored"):
        trial.follow_spool(restore_job)
    trial.run_feed()
    assert trial.list_indices() == list(range(10))


def test_feed_continues_without_its_state_file_after_a_file_was_deleted(trial):
    path = trial.write_rows("a.csv", 0, 4)
    trial.write_rows("b.csv", 4, 8)
    trial.run_feed()
    path.unlink()
    trial.state_path.unlink()
    trial.cluster.trimmed_count = 8
    trial.write_rows("b.csv", 4, 12)
    trial.run_feed()
    assert trial.list_indices() == list(range(12))


@pytest.mark.parametrize(("start", "stop"), [(-1, 20), (0, 5), (3, 20)])
def test_changed_file_is_refused_without_the_state_file(trial, start, stop):
    trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    trial.state_path.unlink()
    trial.write_rows("a.csv", start, stop)
    with pytest.raises(SourceChangedError, match="the 10 rows that were read from a"):
        trial.run_feed()
    trial.write_rows("a.csv", 0, 20)
    trial.run_feed()
    assert trial.list_indices() == list(range(20))


@pytest.mark.parametrize("rows_per_batch", [2, 200])
def test_cursor_is_bounded_with_many_files_and_long_names(trial, rows_per_batch):
    for start in range(0, 400, 200):
        for index in range(start, start + 200, 2):
            trial.write_rows(f"{'ö' * 60}{index}.csv", index, index + 2)
        trial.run_feed(rows_per_batch=rows_per_batch)
    assert trial.list_indices() == list(range(400))
    assert max(len(read_cursor(batch).encode()) for batch in trial.cluster.batches) <= MAX_CURSOR_BYTES


@pytest.mark.parametrize("is_trimmed", [False, True])
def test_positions_that_no_cursor_has_come_from_the_log_or_stop_the_feed(trial, is_trimmed):
    paths = [trial.write_rows(f"{index}.csv", 2 * index, 2 * index + 2) for index in range(40)]
    trial.run_feed()
    trial.state_path.unlink()
    append_text(paths[-1], format_rows(80, 82))
    if is_trimmed:
        trial.cluster.trimmed_count = 70
        with pytest.raises(SourceChangedError, match="pass --forget-positions"):
            trial.run_feed()
        for path in paths[:-1]:
            path.unlink()
    trial.run_feed(should_forget=is_trimmed)
    trial.cluster.trimmed_count = 82
    append_text(paths[-1], format_rows(82, 84))
    trial.run_feed()
    assert trial.list_indices() == list(range(84))


def test_declaration_outlasts_a_run_without_a_batch_and_a_restore(trial):
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    path.write_text(path.read_text().replace("1000", "5"))
    trial.run_feed(continued_files=["a.csv"])
    append_text(path, format_rows(10, 12))
    for _ in range(2):
        del trial.cluster.batches[10:]
        trial.run_feed()
        assert trial.list_indices() == list(range(12))


def test_waiting_rows_of_a_pipe_survive_a_refused_run(trial):
    trial.feed_pipe(HEADER + format_rows(0, 6), rows_per_batch=4)
    with pytest.raises(SourceChangedError, match="--new-file stdin"):
        trial.feed_pipe(HEADER + format_rows(6, 12), rows_per_batch=4)
    trial.feed_pipe(HEADER + format_rows(6, 12), rows_per_batch=4, new_files=["stdin"])
    assert trial.list_indices() == list(range(12))


def test_second_feed_of_one_producer_is_refused(trial):
    trial.write_rows("a.csv", 0, 4)
    with pytest.raises(InvalidInputError, match="another feed"):
        trial.follow_spool(lambda: FeedState(trial.state_path))


@pytest.mark.parametrize("damage", ["value", "header"])
def test_corrupt_state_file_is_refused_and_can_be_deleted(trial, damage):
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed(rows_per_batch=4)
    old, new = (b"=offsets", b"=offsetz") if damage == "value" else (b"SQLite format", b"other format ")
    trial.state_path.write_bytes(trial.state_path.read_bytes().replace(old, new))
    with pytest.raises(CorruptDataError, match="Restore or delete it"):
        trial.run_feed(rows_per_batch=4)
    trial.state_path.unlink()
    append_text(path, format_rows(10, 12))
    trial.run_feed(rows_per_batch=4)
    assert trial.list_indices() == list(range(12))


def test_state_file_of_a_later_version_is_refused(trial):
    trial.state_path.parent.mkdir()
    sqlite3.connect(trial.state_path).execute("PRAGMA user_version = 2").connection.close()
    with pytest.raises(InvalidInputError, match="has version 2, expected 1"):
        trial.run_feed()


@pytest.mark.parametrize("job", [None, JOB], ids=["rows", "series"])
@pytest.mark.parametrize("should_delete", [False, True])
def test_restart_cost_does_not_grow_with_the_rows_fed(trial, monkeypatch, should_delete, job):
    monkeypatch.setattr(series_stream, "MIN_CHUNK_BYTES", 5000)
    monkeypatch.setattr(batcher, "MAX_RETAINED_OBSERVATIONS", 100)
    options, sizes = {"job": job, "rows_per_batch": 100, "file_id": job and False}, []
    for index in range(10):
        (path := trial.spool / f"{index}.csv").write_text(
            HEADER + format_series(1000 * index, 1000 * index + 1000)
        )
        wait_for_stable_signatures()
        with mock.patch.object(CsvReader, "read_rows", autospec=True, side_effect=CsvReader.read_rows) as spy:
            trial.run_feed(**options)
        assert sum(len(call.args[1]) for call in spy.call_args_list) <= 3 * path.stat().st_size
        sizes.append(trial.state_path.stat().st_size)
        if should_delete:
            path.unlink()
    assert len(trial.cluster.batches) == 100
    assert sizes[-1] <= 2 * sizes[1]


@pytest.mark.parametrize(
    ("options", "batch_count"),
    [({"rows_per_batch": 2}, 9), ({"file_id": False}, 7), ({"seed": 1}, 7), ({"value_columns": ("a",)}, 7)],
)
def test_changed_options_of_series_repeat_no_row(trial, options, batch_count):
    rows = [f"{i},{i**3 % 97},{i**2 % 89}\n" for i in range(48)]
    (path := trial.spool / "a.csv").write_text("time,a,b\n" + "".join(rows[:41]))
    for run_options in ({}, options):
        trial.run_feed(**{"job": JOB, "rows_per_batch": 4} | run_options)
        assert len(trial.cluster.batches) == 5
    append_text(path, "".join(rows[41:]))
    trial.run_feed(**{"job": JOB, "rows_per_batch": 4} | options)
    assert len(trial.cluster.batches) == batch_count


@pytest.mark.parametrize("rows_per_batch", [4, 3])
@pytest.mark.parametrize("change", ["none", "deleted", "moved", "new_input", "lost_state"])
def test_successor_receives_the_rows_that_its_predecessor_did_not_acknowledge(
    trial, tmp_path, change, rows_per_batch
):
    """The receiver keeps its sequence number and its cursor, as a successor does."""
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed(rows_per_batch=4)
    if change in ("moved", "new_input"):
        path = path.parent.rename(tmp_path / "other") / path.name
    if change == "deleted":
        path.unlink()
    if change in ("deleted", "new_input"):
        path.with_name("b.csv" if change == "deleted" else "a.csv").write_text(HEADER + format_rows(10, 20))
    else:
        append_text(path, format_rows(10, 20))
    options = {"rows_per_batch": rows_per_batch, "predecessors": [(trial.state_path.parent, 2)]}
    for _ in range(2):
        feed_source(path.parent, trial.cluster, tmp_path / "successor", **options)
        assert trial.list_indices() == list(range(20))
        if change == "lost_state":
            shutil.rmtree(tmp_path / "successor")


def test_positions_are_those_up_to_the_resumed_cursor_while_another_feed_submits(trial, tmp_path):
    paths = [trial.write_rows(f"{index}.csv", index, index + 1) for index in range(40)]
    trial.run_feed()
    append_text(paths[0], format_rows(40, 41))
    iterate_cursors = trial.cluster.iterate_cursors

    def iterate_after_other_feed():
        feed_source(trial.spool, trial.cluster, trial.state_path.parent, rows_per_batch=1)
        return iterate_cursors()

    trial.cluster.iterate_cursors = iterate_after_other_feed
    feed_source(trial.spool, trial.cluster, tmp_path / "other", rows_per_batch=1)
    assert trial.list_indices() == list(range(41))


def test_files_that_the_refusal_names_continue_after_positions_are_forgotten(trial):
    paths = [trial.write_rows(f"{index}.csv", index, index + 1) for index in range(20)]
    trial.run_feed()
    trial.state_path.unlink()
    trial.cluster.trimmed_count = 20
    names = ", ".join(path.name for path in paths[4:])
    with pytest.raises(SourceChangedError, match=rf"except the last 16 \(read as {names}\)"):
        trial.run_feed()
    for path in paths[:4]:
        path.unlink()
    append_text(paths[4], format_rows(20, 22))
    trial.run_feed(should_forget=True)
    assert trial.list_indices() == list(range(22))


def format_codes(start, stop, code):
    return "".join(f"{1000 + index},{code}\n" for index in range(start, stop))


def test_column_becomes_text_after_a_rotation_and_in_the_rows_that_await_a_batch(trial, monkeypatch):
    codes, build_batch = [], ValueModel.build_batch

    def record_codes(model, frame):
        codes.extend(frame["code"])
        return build_batch(model, frame)

    monkeypatch.setattr(ValueModel, "build_batch", record_codes)
    (path := trial.spool / "a.csv").write_text("value,code\n" + format_codes(0, 6, "07"))
    trial.run_feed(rows_per_batch=4)
    append_text(path, format_codes(6, 9, "8a"))
    with pytest.raises(SchemaError, match='code = "text"'):
        trial.run_feed(rows_per_batch=4)
    path.rename(trial.spool / "a.csv.1")
    path.write_text("value,code\n" + format_codes(9, 12, "9"))
    trial.run_feed(rows_per_batch=4, columns={"code": Role.TEXT})
    assert trial.list_indices() == list(range(12))
    assert codes == [7.0] * 4 + ["07"] * 2 + ["8a"] * 3 + ["9"] * 3


def test_moved_file_is_recognized_after_a_lost_state_file_although_its_text_now_looks_numeric(trial):
    (trial.spool / "a.csv").write_text("value,code\n" + format_codes(0, 4, "7a"))
    (trial.spool / "b.csv").write_text("value,code\n" + format_codes(4, 6, "8"))
    trial.run_feed()
    (trial.spool / "a.csv").unlink()
    (trial.spool / "b.csv").rename(trial.spool / "zold" / "b.csv")
    trial.state_path.unlink()
    trial.run_feed()
    assert trial.list_indices() == list(range(6))


def test_text_with_more_digits_than_a_float_holds_distinguishes_files(trial):
    for name, code in (("a.csv", 2**53), ("b.csv", 2**53 + 1)):
        (trial.spool / name).write_text("value,code\n" + format_codes(0, 2, code))
    trial.run_feed(columns={"code": Role.TEXT})
    assert trial.list_indices() == [0, 1, 0, 1]


def test_new_rows_that_are_read_before_the_lost_observations_get_their_batches(trial):
    options = {"job": JOB, "rows_per_batch": 4, "file_id": False}
    (trial.spool / "b.csv").write_text(HEADER + format_series(0, 40))
    trial.run_feed(**options)
    trial.state_path.unlink()
    (trial.spool / "a.csv").write_text(HEADER + format_series(40, 48))
    trial.run_feed(**options)
    assert len(trial.cluster.batches) == 5 + 2


def test_cursor_has_the_documented_digests(trial):
    """Jobs store them, so a later release must compute the same ones."""
    (trial.spool / "a.csv").write_text("value,site,load\n1000,x,\n1001,07,0.5\n")
    trial.run_feed(rows_per_batch=2, columns={"site": Role.TEXT})
    first = xxhash.xxh3_64_intdigest(struct.pack("<d", 1000) + b"\xffx")
    second = xxhash.xxh3_64_intdigest(struct.pack("<3d", 0.5, 7, 1001), first)
    text_digest = 0
    for line in (b"value,site,load", b"1000,x", b"1001,07,0,5"):
        text_digest = xxhash.xxh3_64_intdigest(line, text_digest)
    partition = f"{first:016x}{text_digest >> 16:012x}"
    total = xxhash.xxh3_64_intdigest(f"{partition} 2 {second}".encode())
    expected = ["rows/1", total, {partition: [2, second, "a.csv", ""]}, [{"columns": {"site": "text"}}]]
    *items, (_, packed), unlogged_count, order_digests = json.loads(read_cursor(trial.cluster.batches[0]))
    (schema,), column_orders = msgspec.msgpack.decode(zlib.decompress(base64.b85decode(packed)))
    assert unlogged_count == 0 and column_orders == [["value", "site", "load"]]
    names = b'["load","site","value"]', b'["value","site","load"]'
    assert order_digests == list(map(xxhash.xxh32_intdigest, names))
    assert items == expected and schema["columns"] == {"value": "number", "site": "text", "load": "number"}
