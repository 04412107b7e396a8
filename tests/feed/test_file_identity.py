"""The feed continues a file that it can identify, stops if it is in doubt, and continues after each stop."""

import gzip
import itertools
import os
import shutil
import time
from pathlib import Path
from types import SimpleNamespace

import pytest

from livestage.feed import cursors
from livestage.feed.files import access, scan, scanner
from livestage.feed.schema import Role
from livestage.feed.source import SourceChangedError
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import HEADER, JOB, append_text, format_rows
from tests.feed.trials import compress_file, copy_and_truncate, replace_file


@pytest.mark.parametrize("create_link", [Path.symlink_to, Path.hardlink_to])
def test_file_with_two_names_is_fed_once(trial, create_link):
    for day in range(3):
        path = trial.write_rows(f"traffic{day}.csv", 10 * day, 10 * day + 10)
        (trial.spool / "latest.csv").unlink(missing_ok=True)
        create_link(trial.spool / "latest.csv", path)
        trial.run_feed()
    assert trial.list_indices() == list(range(30))


def test_link_to_the_current_file_outside_the_spool_may_get_another_target(trial):
    for day in range(2):
        path = trial.write_rows(f"../{day}.csv", 10 * day, 10 * day + 10)
        (trial.spool / "latest.csv").unlink(missing_ok=True)
        (trial.spool / "latest.csv").symlink_to(path)
        trial.run_feed()
    assert trial.list_indices() == list(range(20))


def test_more_compressed_files_than_a_cursor_has_are_recognized(trial, monkeypatch):
    monkeypatch.setattr(cursors, "RECENT_PARTITION_COUNT", 1)
    paths = [trial.write_rows(f"b{index}.csv", 4 * index, 4 * index + 4) for index in range(5)]
    trial.run_feed()
    for path in paths:
        compress_file(path)
    trial.write_rows("a.csv", 20, 24)
    trial.run_feed()
    assert trial.list_indices() == list(range(24))


@pytest.mark.parametrize("should_compress", [False, True])
def test_short_file_that_grows_and_is_renamed_is_continued(trial, should_compress):
    path = trial.write_rows("current.csv", 0, 1)
    trial.run_feed()
    append_text(path, format_rows(1, 10))
    renamed_path = path.rename(trial.spool / "18.csv")
    if should_compress:
        compress_file(renamed_path)
    trial.write_rows("current.csv", 10, 12)
    trial.run_feed()
    assert trial.list_indices() == list(range(12))


def test_file_whose_columns_were_decided_from_one_row_is_recognized_after_compression(trial):
    lines = [f"{i},{'LTE' if i else ''},{i**3 % 97}\n" for i in range(40)]
    (path := trial.spool / "a.csv").write_text("time,technology,downlink\n" + lines[0])
    actions = [lambda: append_text(path, "".join(lines[1:])), lambda: compress_file(path)]
    trial.follow_spool(*actions, job=JOB, rows_per_batch=4)
    assert len(trial.cluster.batches) == 5


@pytest.mark.parametrize("edit", [Path.write_text, replace_file])
@pytest.mark.parametrize("name", ["a.csv", "a.csv.1", "a.csv-20240614"])
def test_edited_first_row_is_refused_until_the_file_is_declared(trial, name, edit):
    path = trial.write_rows(name, 0, 20)
    trial.run_feed()
    edit(path, HEADER + format_rows(0, 24).replace("1000", "5"))
    with pytest.raises(SourceChangedError, match=f"--continue-file {name} to skip its first 20 rows"):
        trial.run_feed()
    trial.run_feed(continued_files=[name])
    append_text(path, format_rows(24, 26))
    trial.run_feed()
    assert trial.list_indices() == list(range(26))


def test_edit_of_every_row_of_a_numbered_part_is_not_taken_for_a_rotation(trial):
    path = trial.write_rows("a.csv.1", 0, 10)
    trial.write_rows("a.csv", 10, 20)
    trial.run_feed()
    replace_file(path, path.read_text().replace(",1", ",2"))
    with pytest.raises(SourceChangedError, match=r"a\.csv\.1"):
        trial.run_feed()


def test_edited_file_is_refused_although_its_backup_continues_it(trial):
    path = trial.write_rows("a.csv", 0, 20)
    trial.run_feed()
    path.rename(trial.spool / "a.csv.1")
    path.write_text(HEADER + format_rows(0, 24).replace("1003", "5"))
    with pytest.raises(SourceChangedError, match=r"a\.csv starts like, but differs from, the 20 rows"):
        trial.run_feed()
    trial.run_feed(continued_files=["a.csv"])
    assert trial.list_indices() == list(range(24))


def test_only_a_wildcard_declares_later_files(trial):
    path = trial.write_rows("a.csv", 0, 4)
    trial.follow_spool(lambda: path.write_text(HEADER + format_rows(4, 8)), new_files=["*.csv"])
    with pytest.raises(SourceChangedError, match=r"--new-file a\.csv"):
        trial.follow_until_timeout(lambda: path.write_text(HEADER + format_rows(8, 12)), new_files=["a.csv"])
    trial.run_feed(new_files=["a.csv"])
    assert trial.list_indices() == list(range(12))


@pytest.mark.parametrize("row_count", [1, 5, 15])
def test_removed_file_that_is_uploaded_again_is_awaited_until_the_timeout(trial, monkeypatch, row_count):
    path = trial.write_rows("a.csv", 0, 20)
    upload_start = [path.unlink, lambda: trial.write_rows("a.csv", 0, row_count)]
    trial.follow_spool(*upload_start, lambda: append_text(path, format_rows(row_count, 22)))
    with pytest.raises(SourceChangedError, match="lacks some of the 22 rows"):
        trial.follow_until_timeout(*upload_start)
    trial.run_feed(continued_files=["a.csv"])
    assert trial.list_indices() == list(range(22))


@pytest.mark.parametrize("name", ["a.csv.1", "a.1.csv", "zold/a.csv.1"])
def test_rows_between_the_copy_and_the_truncation_are_fed_once(trial, name):
    path = trial.write_rows("a.csv", 0, 10)
    trial.follow_spool(
        lambda: shutil.copyfile(path, trial.spool / name),
        lambda: append_text(path, format_rows(10, 13)),
        lambda: path.write_text(format_rows(13, 20)),
        lambda: compress_file(trial.spool / name),
    )
    trial.run_feed()
    assert trial.list_indices() == list(range(20))


@pytest.mark.parametrize("is_first_run", [False, True])
@pytest.mark.parametrize("name_format", ["a.{}.csv", "zold/a.csv.{}"])
def test_parts_without_a_header_follow_the_part_that_has_it(trial, name_format, is_first_run):
    path = trial.write_rows("a.csv", 0, 10)
    if not is_first_run:
        trial.run_feed()
    for index, start in ((2, 10), (1, 20)):
        copy_and_truncate(path, name_format.format(index))
        append_text(path, format_rows(start, start + 10))
    trial.run_feed()
    assert trial.list_indices() == list(range(30))


def test_part_without_a_header_waits_until_a_short_earlier_part_has_settled(trial, monkeypatch):
    monkeypatch.setattr(access, "SETTLE_TIME_S", 1000)
    path = trial.write_rows("a.csv", 0, 2)
    copy_and_truncate(path, "a.csv.1")
    append_text(path, format_rows(2, 200))
    trial.follow_spool(lambda: os.utime(trial.spool / "a.csv.1", (0, 0)))
    assert trial.list_indices() == list(range(200))


def test_short_file_with_a_future_modification_time_settles(trial, monkeypatch):
    monkeypatch.setattr(access, "SETTLE_TIME_S", 0.05)
    os.utime(trial.write_rows("a.csv", 0, 2), (time.time() + 3600,) * 2)
    trial.follow_spool(lambda: time.sleep(0.06))
    assert trial.list_indices() == [0, 1]


def test_rows_are_durable_in_their_file_before_they_are_submitted(trial, monkeypatch):
    path, events = trial.write_rows("a.csv", 0, 4), []
    monkeypatch.setattr(os, "fdatasync", lambda descriptor: events.append(os.fstat(descriptor).st_ino))
    monkeypatch.setattr(trial.cluster, "submit_batch", lambda *_: events.append("submit"))
    trial.run_feed()
    assert events.index(path.stat().st_ino) < events.index("submit")


def test_unterminated_last_row_of_a_part_is_fed_if_the_next_part_has_a_header(trial):
    for index, name in enumerate(["a.csv.2", "a.csv.1", "a.csv"]):
        (trial.spool / name).write_text(HEADER + format_rows(10 * index, 10 * index + 10).rstrip())
    trial.run_feed()
    assert trial.list_indices() == list(range(30))


def test_unterminated_line_is_not_fed_while_its_writer_has_the_file_open(trial):
    with (trial.spool / "a.csv").open("w") as writer:
        print(HEADER + format_rows(0, 10)[:-3], end="", file=writer, flush=True)
        assert "waiting for the rest of: a.csv" in trial.run_feed()
        writer.write("09")
    trial.run_feed()
    assert trial.list_indices() == list(range(10))


def test_last_line_of_an_interrupted_pipe_is_not_fed_with_follow(trial):
    text = HEADER + format_rows(0, 20)
    trial.feed_pipe(text[: text.index("1009") + 2], should_follow=True)
    trial.feed_pipe(text, should_follow=True)
    assert trial.list_indices() == list(range(20))


def test_pipe_that_does_not_repeat_its_rows_can_be_declared(trial):
    trial.feed_pipe(HEADER + format_rows(0, 10))
    trial.feed_pipe(HEADER + format_rows(0, 14).replace("1009", "7"), continued_files=["stdin"])
    trial.feed_pipe(HEADER + format_rows(14, 20), new_files=["stdin"])
    trial.feed_pipe(HEADER + format_rows(14, 22))
    assert trial.list_indices() == list(range(22))


@pytest.mark.parametrize("line_end", ["\n", "\r\n", "\r"])
@pytest.mark.parametrize("encoding", ["utf-16-le", "utf-16-be", "utf-32-le"])
def test_terminated_last_row_of_a_wide_encoding_is_fed_with_follow(trial, encoding, line_end):
    (trial.spool / "a.csv").write_text(HEADER + format_rows(0, 10), encoding, newline=line_end)
    trial.follow_spool(encoding=encoding)
    assert trial.list_indices() == list(range(10))


@pytest.mark.parametrize("later_cell", ['"Uplink', '19"'])
def test_stray_quote_that_joins_rows_is_refused(trial, later_cell):
    cells = ["port", "port", "port", '"Two\nlines, and a ""quote""" ', '"Uplink', "port", later_cell, "port"]
    text = "time,description,value\n" + "".join(f"{i},{cell},{1000 + i}\n" for i, cell in enumerate(cells))
    (path := trial.spool / "a.csv").write_text(text)
    with pytest.raises(InvalidInputError, match=r"line [78]: .*quote"):
        trial.run_feed()
    path.write_text(text.replace('"Uplink', "Uplink"))
    trial.run_feed()
    assert trial.list_indices() == list(range(8))


@pytest.mark.parametrize("remedy", ["correct", "remove"])
def test_valid_rows_of_a_removed_file_survive_the_error_of_another(trial, remedy):
    valid_path = trial.write_rows("a.csv", 0, 7)
    (invalid_path := trial.spool / "b.csv").write_text(HEADER + "7,\n" + format_rows(8, 12))
    with pytest.raises(InvalidInputError, match="build_batch raised"):
        trial.run_feed(rows_per_batch=4)
    valid_path.unlink()
    invalid_path.unlink()
    trial.write_rows("b.csv" if remedy == "correct" else "c.csv", 7, 12)
    trial.run_feed(rows_per_batch=4)
    assert trial.list_indices() == list(range(12))


def test_waiting_rows_of_a_replaced_file_are_kept(trial):
    path = trial.write_rows("a.csv", 0, 3)
    trial.run_feed(rows_per_batch=4)
    replace_file(path, HEADER + format_rows(3, 8))
    with pytest.raises(SourceChangedError, match=r"--new-file a\.csv"):
        trial.run_feed(rows_per_batch=4)
    trial.run_feed(rows_per_batch=4, new_files=["a.csv"])
    assert trial.list_indices() == list(range(8))


def test_discard_removed_keeps_the_valid_rows_of_other_removed_files(trial):
    paths = [trial.write_rows("a.csv", 0, 6), trial.spool / "b.csv"]
    paths[1].write_text(HEADER + "6,1006\n")
    paths.append(trial.spool / "c.csv")
    paths[2].write_text(HEADER + "7,\n8,1\n")
    trial.run_feed(rows_per_batch=10)
    for path in paths:
        path.unlink()
    trial.write_rows("d.csv", 7, 10)
    with pytest.raises(InvalidInputError, match="pass --discard-removed"):
        trial.run_feed(rows_per_batch=10)
    trial.run_feed(rows_per_batch=10, should_discard=True)
    assert trial.list_indices() == list(range(10))


@pytest.mark.parametrize("write_file", [Path.write_text, replace_file])
@pytest.mark.parametrize("names", [["10.0.0.1.csv"], ["10.0.0.1.csv", "10.0.0.2.csv"], ["export.2024.csv"]])
def test_overwritten_file_with_a_numbered_stem_is_refused(trial, names, write_file):
    paths = [trial.write_rows(name, 100 * index, 100 * index + 40) for index, name in enumerate(names)]
    trial.run_feed()
    for index, path in enumerate(paths):
        write_file(path, HEADER + format_rows(100 * index + 20, 100 * index + 61))
    with pytest.raises(SourceChangedError, match=f"--continue-file {names[0]}"):
        trial.run_feed()
    assert len(trial.list_indices()) == 40 * len(names)


@pytest.mark.parametrize("name", ["a_20240614.csv.gz", "a_2024-06-14.csv"])
def test_copy_with_an_unrelated_name_waits_for_its_original(trial, name):
    data, is_archive = (path := trial.write_rows("a.csv", 0, 20)).read_bytes(), name.endswith(".gz")
    trial.follow_spool(
        lambda: (trial.spool / name).write_bytes(gzip.compress(data) if is_archive else data),
        path.unlink if is_archive else lambda: os.truncate(path, 0),
        lambda: trial.write_rows("b.csv", 20, 30),
    )
    assert trial.list_indices() == list(range(30))


@pytest.mark.parametrize(
    ("operation", "start", "stop"),
    [
        *itertools.product(["compress", "rename", "replace"], [10, 400, 497], [500, 510]),
        *itertools.product(["compress", "rename"], [10], [490]),
    ],
)
def test_related_file_without_the_first_rows_is_refused(trial, operation, start, stop):
    path = trial.write_rows("a.csv", 0, 500)
    trial.run_feed(rows_per_batch=10)
    if operation == "compress":
        compress_file(trial.write_rows("a.csv", start, stop))
    elif operation == "rename":
        trial.write_rows("a.csv", start, stop).rename(trial.spool / "a.csv.1")
    else:
        replace_file(path, HEADER + format_rows(start, stop), "a.csv.1")
    with pytest.raises(SourceChangedError, match=r"--continue-file a\.csv\.(gz|1)"):
        trial.run_feed(rows_per_batch=10)
    trial.write_rows("b.csv", 500, 510)
    trial.run_feed(rows_per_batch=10, continued_files=["a.csv.*"])
    assert trial.list_indices() == list(range(510))


@pytest.mark.parametrize(("start", "stop"), [(10, 40), (9, 150), (200, 340), (350, 490), (70, 100)])
def test_rotated_copy_without_the_first_and_the_last_rows_is_refused(trial, start, stop):
    row_count = 50 if stop == 40 else 500
    for count in (row_count // 5, row_count // 2, row_count):
        path = trial.write_rows("a.csv", 0, count)
        trial.run_feed(rows_per_batch=5)
    replace_file(path, HEADER + format_rows(start, stop), "a.csv.1")
    with pytest.raises(SourceChangedError, match="does not start with the"):
        trial.run_feed(rows_per_batch=5)
    assert trial.list_indices() == list(range(row_count))


def test_file_that_is_replaced_during_the_listing_is_not_fed_again_through_its_link(trial, monkeypatch):
    path, read_status = trial.write_rows("a.csv", 0, 10), os.stat
    (trial.spool / "latest.csv").symlink_to(path)
    trial.run_feed()
    replacements = [path.read_text()]

    def replace_and_read_status(name, **options):
        if str(name).endswith("latest.csv") and replacements:
            replace_file(path, replacements.pop())
        return read_status(name, **options)

    monkeypatch.setattr(os, "stat", replace_and_read_status)
    trial.follow_spool(lambda: None)
    assert not replacements
    assert trial.list_indices() == list(range(10))


def test_changed_column_option_repeats_no_row_after_a_rotation(trial):
    rows = "".join(f"{i},{i**3 % 97},{i**2 % 89}\n" for i in range(44))
    (path := trial.spool / "a.csv").write_text("time,a,b\n" + rows[: rows.index("\n40,") + 1])
    trial.run_feed(job=JOB, rows_per_batch=4)
    compress_file(path.rename(trial.spool / "a.csv.1"))
    trial.run_feed(job=JOB, rows_per_batch=4, value_columns=("a",))
    assert len(trial.cluster.batches) == 5
    path.write_text("time,a,b" + rows[rows.index("\n40,") :])
    trial.run_feed(job=JOB, rows_per_batch=4)
    assert len(trial.cluster.batches) == 6


def test_ignoring_a_fed_column_is_refused_and_is_not_stored(trial):
    path = trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    with pytest.raises(SourceChangedError, match=r"--continue-file a\.csv"):
        trial.run_feed(columns={"time": Role.IGNORE})
    append_text(path, format_rows(10, 12))
    trial.run_feed()
    assert trial.list_indices() == list(range(12))


def test_edit_in_the_middle_of_a_growing_file_is_found_by_the_deferred_verification(trial, monkeypatch):
    monkeypatch.setattr(scanner, "TAIL_BYTES", 30)
    path, clock = trial.write_rows("a.csv", 0, 40), SimpleNamespace(time_s=1.0)

    def get_time():
        clock.time_s += 1
        return clock.time_s

    monkeypatch.setattr(scan, "time", SimpleNamespace(monotonic=get_time, time_ns=time.time_ns))
    with pytest.raises(SourceChangedError, match=r"a\.csv"):
        trial.follow_until_timeout(
            lambda: append_text(path, format_rows(40, 42)),
            lambda: path.write_text(HEADER + format_rows(0, 44).replace("1020", "9020")),
            lambda: setattr(clock, "time_s", 1000),
        )
    assert trial.list_indices() == list(range(44))


@pytest.mark.parametrize(
    ("option", "expected"), [("new_files", [*range(10), *range(12)]), ("continued_files", list(range(12)))]
)
@pytest.mark.parametrize("is_removal_seen", [False, True])
def test_unrelated_file_with_the_rows_of_a_removed_one_needs_a_declaration(
    trial, option, expected, is_removal_seen
):
    path = trial.write_rows("port1.csv", 0, 10)
    os.utime(path, (0, 1))
    trial.run_feed()
    if is_removal_seen:
        path.unlink()
        trial.run_feed()
        trial.write_rows("port2.csv", 0, 12)
    else:
        replace_file(path, HEADER + format_rows(0, 12), "port2.csv")
    with pytest.raises(SourceChangedError, match=r"port2\.csv starts with the 10 rows .* from port1"):
        trial.run_feed()
    trial.run_feed(**{option: ["port2.csv"]})
    trial.run_feed()
    assert trial.list_indices() == expected


@pytest.mark.parametrize(
    ("identity", "expected"), [("content", range(12)), ("path", [*range(10), *range(12)])]
)
def test_renamed_file_that_has_grown_is_continued_unless_the_path_identifies(trial, identity, expected):
    path = trial.write_rows("port1.csv", 0, 10)
    trial.run_feed()
    append_text(path.rename(trial.spool / "port2.csv"), format_rows(10, 12))
    notices = trial.run_feed(identity=identity)
    assert any("is read as that file" in notice for notice in notices) == (identity == "content")
    assert trial.list_indices() == list(expected)


def test_renamed_file_with_another_modification_time_is_continued(trial):
    os.utime(path := trial.write_rows("port1.csv", 0, 10), (0, 1))
    trial.run_feed()
    path.rename(trial.spool / "port2.csv").touch()
    trial.run_feed()
    assert trial.list_indices() == list(range(10))


@pytest.mark.parametrize("options", [{"identity": "path"}, {"new_files": ["*"]}])
def test_equal_files_of_separate_writers_are_all_fed_once_after_a_declaration(trial, options):
    paths = []
    for directory in ("cabinet1", "cabinet2"):
        (trial.spool / directory).mkdir()
        paths += [trial.write_rows(f"{directory}/port{index}.csv", 0, 10) for index in range(2)]
    with pytest.raises(SourceChangedError, match=r"port1\.csv is either a copy of cabinet1/port0\.csv"):
        trial.run_feed()
    trial.run_feed(**options)
    for path in paths:
        compress_file(path)
    trial.run_feed()
    assert trial.list_indices() == list(range(10)) * 4


def test_declared_copy_stays_a_copy(trial):
    path = trial.write_rows("a.csv", 0, 10)
    shutil.copy(path, trial.spool / "backup.csv")
    trial.run_feed(continued_files=["backup.csv"])
    append_text(path, format_rows(10, 12))
    (trial.spool / "backup.csv").touch()
    trial.run_feed()
    assert trial.list_indices() == list(range(12))


@pytest.mark.parametrize(("start", "stop"), [(10, 500), (400, 510), (497, 500), (70, 100)])
def test_part_that_starts_with_rows_of_its_intact_current_file_is_refused(trial, start, stop):
    trial.write_rows("a.csv", 0, 500)
    trial.run_feed(rows_per_batch=10)
    trial.write_rows("a.csv.1", start, stop)
    with pytest.raises(SourceChangedError, match=r"a\.csv\.1 starts with rows that were fed"):
        trial.run_feed(rows_per_batch=10)
    trial.write_rows("a.csv.1", 500, 510)
    trial.write_rows("a.csv.2", 10, 20)
    trial.run_feed(rows_per_batch=10, new_files=["a.csv.2"])
    assert trial.list_indices() == [*range(500), *range(10, 20), *range(500, 510)]


def test_file_without_a_header_takes_that_of_an_unrelated_file_only_after_a_declaration(trial):
    trial.write_rows("a.csv", 0, 10)
    trial.run_feed()
    (path := trial.spool / "b.csv").write_text(format_rows(10, 20))
    with pytest.raises(SourceChangedError, match=r"b\.csv has no header"):
        trial.run_feed()
    trial.run_feed(new_files=["b.csv"])
    append_text(path, format_rows(20, 22))
    trial.run_feed()
    assert trial.list_indices() == list(range(22))


@pytest.mark.parametrize("is_compressed", [False, True])
def test_copy_that_lacks_the_last_rows_before_the_truncation_repeats_no_row(trial, is_compressed):
    path = trial.write_rows("a.csv", 0, 13)

    def finish_rotation():
        copy_path = trial.write_rows("a.csv.1", 0, 10)
        path.write_text(format_rows(13, 20))
        if is_compressed:
            compress_file(copy_path)

    trial.follow_until_timeout(finish_rotation)
    assert trial.list_indices() == list(range(20))


@pytest.mark.parametrize("should_follow", [False, True])
@pytest.mark.parametrize("should_compress", [False, True])
def test_row_that_a_rotation_cut_in_its_last_cell_is_not_fed(trial, should_compress, should_follow):
    run_feed = trial.follow_until_timeout if should_follow else trial.run_feed
    (path := trial.spool / "a.csv").write_text(HEADER + format_rows(0, 10)[:-3])
    copy_and_truncate(path, "a.csv.1")
    if should_compress:
        compress_file(trial.spool / "a.csv.1")
    run_feed()
    append_text(path, "09\n" + format_rows(10, 20))
    with pytest.raises(InvalidInputError, match="ends within a row"):
        run_feed()
    path.write_text(format_rows(10, 20))
    run_feed(new_files=["a.csv"])
    run_feed()
    assert trial.list_indices() == [*range(9), *range(10, 20)]


def test_file_with_a_header_above_each_row_is_continued(trial):
    for start in (0, 5):
        append_text(
            trial.spool / "a.csv", "".join(HEADER + format_rows(i, i + 1) for i in range(start, start + 5))
        )
        trial.run_feed()
    assert trial.list_indices() == list(range(10))
