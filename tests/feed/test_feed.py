"""The feed submits every batch exactly once, whatever happens to it and however its source grows."""

import gzip
import os
import random
import shutil
import threading
import time
import zipfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from livestage.client.errors import BackpressureError, UnavailableError
from livestage.feed import positions, read_log, source_reader, sources
from livestage.feed.csv_reader.options import DecimalMark
from livestage.feed.csv_reader.tables import TableReader
from livestage.feed.notices import Notices
from livestage.feed.read_log import ReadLog
from livestage.feed.sources import FileSource, SourceChangedError, StreamSource
from livestage.feed.submission import Submitter, feed_steps
from livestage.forecasting import batcher
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from tests.feed.receivers import (
    HEADER,
    JOB,
    CrashError,
    FakeCluster,
    append_text,
    create_test_batcher,
    feed_source,
    format_rows,
)


@pytest.fixture(autouse=True, params=["default_sizes", "small_sizes"])
def set_limits(monkeypatch, request):
    """Small sizes give the test files several extents and checkpoints."""
    monkeypatch.setattr(sources, "SETTLE_TIME_S", 0)
    if request.param == "small_sizes":
        monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", 50)
        monkeypatch.setattr(read_log, "MIN_UPDATE_BYTES", 1500)


@pytest.fixture
def read_whole_files(set_limits, monkeypatch):
    monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", 1 << 20)


def run_feed(tmp_path, source, cluster, is_forecaster=False, actions=None, **options):
    """With `actions`, follow the source. Run the next one whenever it is exhausted, and then crash."""

    def run_next_action(_):
        if not actions:
            raise CrashError
        actions.pop(0)()

    log_paths, job = [tmp_path / "state" / "log.jsonl"], JOB if is_forecaster else None
    with mock.patch.object(source_reader, "time", SimpleNamespace(sleep=run_next_action)):
        return feed_source(source, cluster, log_paths, actions is not None, job=job, **options)[1]


def follow_through_crashes(tmp_path, path, actions, cluster, is_forecaster=False):
    crash_count = 0
    while actions:
        with pytest.raises(CrashError):
            run_feed(tmp_path, FileSource(path), cluster, is_forecaster, actions)
        crash_count += 1
    assert crash_count > 2
    cluster.crash_probability = 0
    run_feed(tmp_path, FileSource(path), cluster, is_forecaster)


@pytest.mark.parametrize("is_forecaster", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_growing_file_with_crashes_gives_the_batches_of_the_finished_file(tmp_path, seed, is_forecaster):
    path, text = tmp_path / "data.csv", HEADER + "".join(f"{index},{index**3 % 97}\n" for index in range(160))
    path.touch()
    cuts = [0, *sorted(random.Random(seed).sample(range(len(text)), 20)), len(text)]
    actions = [lambda i=i: append_text(path, text[cuts[i] : cuts[i + 1]]) for i in range(len(cuts) - 1)]
    cluster, expected = FakeCluster(0.1, seed), FakeCluster()
    follow_through_crashes(tmp_path, path, actions, cluster, is_forecaster)
    run_feed(tmp_path / "other", FileSource(path), expected, is_forecaster)
    assert cluster.batches == expected.batches
    assert len(set(cluster.batches)) == (35 if is_forecaster else 40)


@pytest.mark.parametrize("seed", range(3))
def test_directory_whose_files_appear_and_grow_feeds_each_row_once(tmp_path, seed):
    directory, generator = tmp_path / "data", random.Random(seed)
    directory.mkdir()
    pending = {f"{index}.csv": HEADER + format_rows(40 * index, 40 * index + 40) for index in range(4)}
    actions = []
    while pending:
        name, size = generator.choice(sorted(pending)), generator.randrange(1, 120)
        actions.append(lambda name=name, text=pending[name][:size]: append_text(directory / name, text))
        pending = {key: rest for key, text in pending.items() if (rest := text[size * (key == name) :])}
    cluster = FakeCluster(0.1, seed)
    follow_through_crashes(tmp_path, directory, actions, cluster)
    assert sorted(cluster.list_values()) == list(range(1000, 1160))
    assert cluster.list_values() != sorted(cluster.list_values())


@pytest.fixture
def fed_file(tmp_path):
    path, cluster = tmp_path / "data" / "a.csv", FakeCluster()
    path.parent.mkdir()
    path.write_text(HEADER + format_rows(0, 10))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1008))
    return path, cluster


CHANGES = {
    "edited": lambda path: path.write_text(HEADER + format_rows(0, 20).replace("1001", "9001")),
    "row_inserted": lambda path: path.write_text(HEADER + format_rows(-1, 20)),
    "truncated": lambda path: path.write_text(HEADER + format_rows(0, 5)),
    "replaced": lambda path: path.write_text(HEADER + format_rows(50, 70)),
}


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("change", CHANGES)
def test_changed_source_is_refused(tmp_path, fed_file, change, is_running):
    path, cluster = fed_file
    actions = [lambda: CHANGES[change](path)] if is_running else []
    if not is_running:
        CHANGES[change](path)
    with pytest.raises(SourceChangedError, match=r"a\.csv"):
        run_feed(tmp_path, FileSource(path.parent), cluster, actions=actions)
    assert len(cluster.batches) == 2


def test_without_the_read_log_the_cluster_confirms_the_alignment(tmp_path, fed_file):
    path, cluster = fed_file
    for change, message in [("row_inserted", "batch 2 is not the one"), ("truncated", "yields 1 batches")]:
        CHANGES[change](path)
        with pytest.raises(SourceChangedError, match=message):
            run_feed(tmp_path / "new_host", FileSource(path), cluster)
    path.write_text(HEADER + format_rows(0, 20))
    run_feed(tmp_path / "new_host", FileSource(path), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_torn_read_log_entry_is_discarded(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(tmp_path / "state" / "log.jsonl", '[3,[["a.csv",12')
    for start in (10, 20):
        append_text(path, format_rows(start, start + 10))
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1028))


@pytest.mark.parametrize("partial_line", ["10", "10,10"])
def test_partial_last_line_is_read_again_by_the_next_run(tmp_path, fed_file, partial_line):
    path, cluster = fed_file
    append_text(path, partial_line)
    run_feed(tmp_path, FileSource(path.parent), cluster)
    append_text(path, format_rows(10, 16).removeprefix(partial_line))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1016))


def test_unterminated_line_that_was_submitted_may_be_terminated_but_not_extended(tmp_path, fed_file):
    path, cluster = fed_file
    text = HEADER + format_rows(0, 12).rstrip()
    path.write_text(text)
    run_feed(tmp_path, FileSource(path.parent), cluster)
    path.write_text(text + "5\n" + format_rows(12, 16))
    with pytest.raises(InvalidInputError, match="first 12 rows differ from those fed earlier"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    path.write_text(text + "\n" + format_rows(12, 16))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1016))


@pytest.mark.parametrize(
    ("cell", "message"),
    [("x", "line 15, column 'value': 'x'"), ("", "rows from line 14: build_batch raised")],
)
def test_invalid_row_can_be_corrected_and_nothing_is_lost(tmp_path, fed_file, cell, message):
    path, cluster = fed_file
    path.write_text(HEADER + format_rows(0, 20).replace("1013", cell))
    with pytest.raises(InvalidInputError, match=message):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    path.write_text(HEADER + format_rows(0, 20))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_rows_of_a_batch_that_the_cluster_refused_can_be_corrected(tmp_path, fed_file):
    path, cluster = fed_file
    path.write_text(HEADER + format_rows(0, 20).replace("1009", "7"))
    submit_batch = cluster.submit_batch

    def refuse_third_batch(batch, producer, sequence, timeout_s):
        if sequence == 3:
            raise InvalidInputError("refused")
        return submit_batch(batch, producer, sequence, timeout_s)

    cluster.submit_batch = refuse_third_batch
    with pytest.raises(InvalidInputError, match="refused"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    cluster.submit_batch = submit_batch
    for row_count in (20, 24):
        path.write_text(HEADER + format_rows(0, row_count))
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1024))


def run_feed_from_pipe(tmp_path, text, cluster):
    read_end, write_end = os.pipe()

    def write_bytes():
        for byte in text.encode():
            os.write(write_end, bytes([byte]))
        os.close(write_end)

    writer = threading.Thread(target=write_bytes)
    writer.start()
    try:
        run_feed(tmp_path, StreamSource(Path("stdin"), read_end), cluster)
    finally:
        writer.join()
        os.close(read_end)


def test_stream_resumes_only_if_it_repeats_from_its_start(tmp_path):
    cluster = FakeCluster()
    run_feed_from_pipe(tmp_path, HEADER + format_rows(0, 10), cluster)
    with pytest.raises(SourceChangedError, match="stdin: the first 8 rows differ"):
        run_feed_from_pipe(tmp_path, HEADER + format_rows(10, 30), cluster)
    run_feed_from_pipe(tmp_path, HEADER + format_rows(0, 20), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_backpressure_is_reported_once_and_awaited(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, format_rows(10, 16))
    cluster.errors = [BackpressureError("queue full")]
    with pytest.raises(BackpressureError):
        run_feed(tmp_path, FileSource(path.parent), cluster, timeout_s=0)
    cluster.errors = [UnavailableError("no leader"), *[BackpressureError("queue full")] * 3]
    notices = run_feed(tmp_path, FileSource(path.parent), cluster)
    assert [notice.partition(": ")[2] for notice in notices] == ["queue full", "no leader"]
    assert cluster.list_values() == list(range(1000, 1016))


def test_second_feed_of_one_producer_is_refused_after_the_log_was_replaced(tmp_path, fed_file):
    path, cluster = fed_file
    with pytest.raises(InvalidInputError, match="another feed"):
        run_feed(
            tmp_path,
            FileSource(path.parent),
            cluster,
            actions=[lambda: ReadLog(tmp_path / "state" / "log.jsonl")],
        )


@pytest.mark.parametrize("is_forecaster", [False, True])
def test_fixed_step_count_resumes_and_never_reads_past_the_train_fraction(tmp_path, is_forecaster):
    def run_steps(text, cluster, step_count):
        (path := tmp_path / "data.csv").write_text(text)
        steps_batcher = create_test_batcher(JOB if is_forecaster else None)
        feed_steps(FileSource(path), steps_batcher, Submitter(cluster, "test", print), step_count, 0.8)
        return cluster.batches

    cluster, text = FakeCluster(), HEADER + format_rows(0, 100)
    run_steps(text, cluster, 7)
    assert len(run_steps(text, cluster, 60)) == 60
    other_future = HEADER + format_rows(0, 80) + "".join(f"{index},-5\n" for index in range(80, 100))
    assert run_steps(other_future, FakeCluster(), 60) == cluster.batches
    assert run_steps(text.replace("1079", "5"), FakeCluster(), 60) != cluster.batches
    with pytest.raises(SourceChangedError, match="batch 60 is not the one"):
        run_steps(text.replace(",10", ",-10"), cluster, 70)


def test_lost_read_log_is_refused_if_only_earlier_batches_of_a_directory_differ(tmp_path):
    spool, cluster = tmp_path / "spool", FakeCluster()
    spool.mkdir()

    def feed_file(name, values, read_log_name):
        (spool / name).write_text(HEADER + "".join(f"{value},{value}\n" for value in values))
        feed_source(FileSource(spool), cluster, [tmp_path / read_log_name])

    for name, values in (("a.csv", range(4)), ("c.csv", range(20, 24)), ("b.csv", range(10, 14))):
        feed_file(name, values, "lost.jsonl")
    with pytest.raises(SourceChangedError, match="batch 2"):
        feed_file("a.csv", range(8), "new.jsonl")
    assert len(cluster.batches) == 3


def compress_file(path):
    path.with_name(path.name + ".gz").write_bytes(gzip.compress(path.read_bytes()))


def write_next_file(path):
    path.write_text(HEADER + format_rows(10, 20))


def move_file(path, old_name, new_name):
    (path.parent / old_name).rename(path.parent / new_name)


MAINTENANCE = {
    "deleted": [os.unlink, lambda path: write_next_file(path.with_name("b.csv"))],
    "renamed_and_grown": [
        lambda path: move_file(path, "a.csv", "b.csv"),
        lambda path: append_text(path.with_name("b.csv"), format_rows(10, 20)),
    ],
    "moved_out_and_back": [
        lambda path: move_file(path, "a.csv", "../a.csv"),
        lambda path: append_text(path.parent / "../a.csv", format_rows(10, 20)),
        lambda path: move_file(path, "../a.csv", "a.csv"),
    ],
    "compressed": [compress_file, os.unlink, write_next_file],
    "rotated": [lambda path: move_file(path, "a.csv", "a.csv.1"), write_next_file],
    "copied_and_truncated": [
        lambda path: shutil.copy(path, path.with_name("a.csv-20240131")),
        lambda path: path.write_text(""),
        write_next_file,
    ],
    "saved_in_another_notation": [
        lambda path: path.write_text((HEADER + format_rows(0, 20)).replace(",", ";"), newline="\r\n")
    ],
}


@pytest.mark.parametrize("is_running", [False, True])
@pytest.mark.parametrize("name", MAINTENANCE)
def test_spool_maintenance_loses_and_repeats_no_row(tmp_path, fed_file, name, is_running):
    """Rows 8 and 9 wait for a full batch when their file is changed."""
    path, cluster = fed_file
    actions = [lambda action=action: action(path) for action in MAINTENANCE[name]]
    while actions and not is_running:
        actions.pop(0)()
    for _ in range(2):
        with pytest.raises(CrashError):
            run_feed(tmp_path, FileSource(path.parent), cluster, actions=actions)
        assert cluster.list_values() == list(range(1000, 1020))


@pytest.mark.parametrize("seed", range(8))
def test_random_maintenance_and_crashes_feed_each_row_once(tmp_path, seed):
    directory, generator, cluster = tmp_path / "data", random.Random(seed), FakeCluster(0.08, seed)
    directory.mkdir()
    row_count = 0

    def maintain_spool(index):
        """The feed has read every row, so any file may be deleted before the next rows are written."""
        nonlocal row_count
        for path in sorted(directory.iterdir()):
            if generator.random() < 0.3 and path.suffix != ".csv":
                path.unlink()
        for path in generator.sample([directory / f"{name}.csv" for name in "abc"], 2):
            start, row_count = row_count, row_count + generator.randrange(1, 12)
            append_text(path, HEADER * (not path.exists()) + format_rows(start, row_count))
            if generator.random() < 0.5:
                rotated = path.rename(f"{path}.{index}")
                if generator.random() < 0.5:
                    compress_file(rotated)
                    rotated.unlink()
                if generator.random() < 0.5:
                    row_count += 1
                    path.write_text(HEADER + format_rows(row_count - 1, row_count))

    follow_through_crashes(tmp_path, directory, [lambda i=i: maintain_spool(i) for i in range(16)], cluster)
    (directory / "z.csv").write_text(HEADER + format_rows(row_count, 400))
    run_feed(tmp_path, FileSource(directory), cluster)
    assert sorted(cluster.list_values()) == list(range(1000, 1400))


def rotate_files(path, name_format, kept_count):
    """As logrotate does: shift the numbered files, and overwrite the oldest."""
    paths = [path, *(path.with_name(name_format.format(index + 1)) for index in range(kept_count))]
    for index in reversed(range(kept_count)):
        if paths[index].exists():
            paths[index].replace(paths[index + 1])


@pytest.mark.parametrize("kept_count", [1, 3])
@pytest.mark.parametrize("name_format", ["a.csv.{}", "a.{}.csv"])
def test_rotation_that_overwrites_the_oldest_file_feeds_each_row_once(
    tmp_path, fed_file, name_format, kept_count
):
    path, cluster = fed_file
    for start in range(10, 80, 10):
        rotate_files(path, name_format, kept_count)
        if start % 20:
            run_feed(tmp_path, FileSource(path.parent), cluster)
        path.write_text(HEADER + format_rows(start, start + 10))
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1080))


def copy_and_truncate(path, name_format="a.csv.{}"):
    """As logrotate's `copytruncate` does with `rotate 2`. `path` keeps its inode."""
    newer, older = (path.with_name(name_format.format(index)) for index in (1, 2))
    if newer.exists():
        newer.replace(older)
    shutil.copyfile(path, newer)
    os.truncate(path, 0)


@pytest.mark.parametrize("mode", ["a", "w"])
@pytest.mark.parametrize("name_format", ["a.csv.{}", "a.{}.csv"])
@pytest.mark.parametrize("seed", range(4))
def test_copytruncate_feeds_each_row_once_after_the_header_is_deleted(tmp_path, seed, name_format, mode):
    (spool := tmp_path / "spool").mkdir()
    generator, cluster = random.Random(seed), FakeCluster(0.1, seed)
    with (spool / "a.csv").open(mode, buffering=1) as writer:

        def write_and_rotate(start):
            middle = start + generator.choice([0, 1, 7, 19])
            writer.write(format_rows(start, middle))
            copy_and_truncate(spool / "a.csv", name_format)
            writer.write(format_rows(middle, start + 20))

        writer.write(HEADER + format_rows(0, 20))
        actions = [lambda start=start: write_and_rotate(start) for start in range(20, 160, 20)]
        follow_through_crashes(tmp_path, spool, actions, cluster)
        writer.write(format_rows(160, 180))
    # Another option makes the feed parse every file from its start.
    run_feed(tmp_path, FileSource(spool), cluster, decimal_mark=DecimalMark.POINT)
    assert cluster.list_values() == list(range(1000, 1180))


def test_copytruncate_within_a_row_is_refused_until_the_row_is_whole(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, "1")
    copy_and_truncate(path)
    append_text(path, "0,1010\n" + format_rows(11, 20))
    with pytest.raises(InvalidInputError, match=r"a\.csv\.1 ends within a row"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    append_text(path.with_name("a.csv.1"), "0,1010\n")
    path.write_text(format_rows(11, 20))
    run_feed(tmp_path, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_file_without_a_header_takes_none_from_an_unrelated_file(tmp_path, fed_file):
    path, cluster = fed_file
    path.with_name("b.csv").write_text(format_rows(10, 20))
    with pytest.raises(InvalidInputError, match="found no line of column names"):
        run_feed(tmp_path, FileSource(path.parent), cluster)


def test_rotation_while_the_feed_waits_for_the_cluster_repeats_no_row(tmp_path):
    (spool := tmp_path / "spool").mkdir()
    for index in (1, 2):
        (spool / f"a.{index}.csv").write_text(HEADER + format_rows(10 * index, 10 * index + 10))
    cluster = FakeCluster()
    submit_batch = cluster.submit_batch

    def rotate_at_first_batch(batch, producer, sequence, timeout_s):
        if not cluster.batches:
            rotate_files(spool / "a.csv", "a.{}.csv", 3)
        return submit_batch(batch, producer, sequence, timeout_s)

    cluster.submit_batch = rotate_at_first_batch
    run_feed(tmp_path, FileSource(spool), cluster)
    assert cluster.list_values() == list(range(1010, 1030))


def test_rotated_files_with_equal_first_rows_are_all_read_oldest_first(tmp_path):
    (spool := tmp_path / "spool").mkdir()
    for index, name in enumerate(["a.csv.2", "a.csv.1", "a.csv"], 1):
        (spool / name).write_text("value\n0\n" + f"{index}\n" * 3)
        os.utime(spool / name, (index, index))
    run_feed(tmp_path, FileSource(spool), cluster := FakeCluster())
    assert cluster.list_values() == [0, 1, 1, 1, 0, 2, 2, 2, 0, 3, 3, 3]


@pytest.mark.usefixtures("read_whole_files")
def test_incomplete_copy_of_a_removed_file_is_refused(tmp_path, fed_file):
    path, cluster = fed_file
    path.unlink()
    path.with_name("a.csv.1").write_text(HEADER + format_rows(0, 9))
    with pytest.raises(SourceChangedError, match="lacks some of its 10 rows"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert len(cluster.batches) == 2


def test_edit_far_from_both_ends_of_a_grown_file_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(sources, "VERIFIED_BYTES", 30)
    path, cluster, text = tmp_path / "a.csv", FakeCluster(), HEADER + format_rows(0, 48)
    path.write_text(HEADER + format_rows(0, 40))
    run_feed(tmp_path, FileSource(path), cluster)
    for replacement in ("", "20,1020\n20,9020\n", "20,9020\n"):
        path.write_text(text.replace("20,1020\n", replacement))
        with pytest.raises(SourceChangedError):
            run_feed(tmp_path, FileSource(path), cluster)
    path.write_text(text)
    run_feed(tmp_path, FileSource(path), cluster)
    assert cluster.list_values() == list(range(1000, 1048))


@pytest.mark.parametrize("name", ["rx_bytes", "load"])
@pytest.mark.usefixtures("read_whole_files")
def test_gauge_that_rises_in_its_first_rows_is_fed_as_a_gauge(tmp_path, name):
    path, cluster, expected = tmp_path / "a.csv", FakeCluster(0.1), FakeCluster()
    path.write_text(f"time,{name}\n" + "".join(f"{i},{i * (160 - i)}\n" for i in range(160)))
    follow_through_crashes(tmp_path, path, [path.touch], cluster, is_forecaster=True)
    run_feed(tmp_path / "other", FileSource(path), expected, True, counter_columns=("none",))
    assert cluster.batches == expected.batches


@pytest.mark.parametrize(
    ("row_format", "options"),
    [
        ("{0},b,1,{1}", {"counter_columns": ("load",)}),
        ("{0},b,1,{1}", {"counter_columns": ("none",)}),
        ("{0},a,1,{2}\n{0}.01,a,2,{2}", {"id_columns": ("host",)}),
    ],
)
@pytest.mark.usefixtures("read_whole_files")
def test_feed_that_meets_an_ambiguous_column_continues_with_the_option(tmp_path, row_format, options):
    path, cluster = tmp_path / "a.csv", FakeCluster()
    path.write_text("time,host,lane,load\n" + "".join(f"{i},a,1,{i**3 % 97}\n" for i in range(40)))
    run_feed(tmp_path, FileSource(path), cluster, True)
    append_text(path, "".join(row_format.format(i, i**2, i**3 % 97) + "\n" for i in range(40, 80)))
    with pytest.raises(InvalidInputError, match=r"pass --(counter|id)-column"):
        run_feed(tmp_path, FileSource(path), cluster, True)
    assert len(cluster.batches) == 5
    for _ in range(2):
        run_feed(tmp_path, FileSource(path), cluster, True, **options)
        assert len(cluster.batches) == 5 + 10 * len(row_format.splitlines())


def test_counter_gives_the_same_batches_across_crashes(tmp_path):
    path, cluster, expected = tmp_path / "a.csv", FakeCluster(0.2), FakeCluster()
    path.write_text("time,octets\n" + "".join(f"{i},{i**2}\n" for i in range(160)))
    follow_through_crashes(tmp_path, path, [path.touch], cluster, is_forecaster=True)
    run_feed(tmp_path / "other", FileSource(path), expected, True, counter_columns=("octets",))
    assert cluster.batches == expected.batches


def test_new_small_file_with_the_rows_of_a_deleted_one_is_fed(tmp_path):
    (spool := tmp_path / "spool").mkdir()
    cluster = FakeCluster()
    for index in range(4):
        (path := spool / f"{index}.csv").write_text("value\n7\n")
        os.utime(path, (index, index))
        run_feed(tmp_path, FileSource(spool), cluster)
        path.unlink()
        time.sleep(0.02)  # The next file may reuse the inode, and birth times advance by kernel ticks.
    assert cluster.list_values() == [7] * 4


def test_file_that_is_deleted_before_its_end_was_read_is_named(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, "10,10")
    with pytest.raises(CrashError):
        run_feed(tmp_path, FileSource(path.parent), cluster, actions=[])
    path.unlink()
    assert run_feed(tmp_path, FileSource(path.parent), cluster) == [
        "a.csv was removed or renamed before its end was read"
    ]


@pytest.mark.parametrize("is_copy", [False, True])
def test_unreadable_new_file_is_named_and_awaited_with_follow(tmp_path, monkeypatch, fed_file, is_copy):
    path, cluster = fed_file
    text = (path.read_text() if is_copy else HEADER) + format_rows(10, 20)
    (compressed := path.with_name("a.csv.gz" if is_copy else "b.csv.gz")).write_bytes(
        gzip.compress(text.encode())
    )
    unreadable_paths = {str(compressed)}

    def open_file(file_path, *arguments, **options):
        if file_path in unreadable_paths:
            raise PermissionError(13, "Permission denied", file_path)
        return open(file_path, *arguments, **options)

    monkeypatch.setattr(sources, "open", open_file, raising=False)
    with pytest.raises(PermissionError):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    with mock.patch.object(Notices, "report_once") as report_once, pytest.raises(CrashError):
        run_feed(tmp_path, FileSource(path.parent), cluster, actions=[unreadable_paths.clear])
    assert any(f"{compressed.name} is not read" in call.args[0] for call in report_once.call_args_list)
    assert cluster.list_values() == list(range(1000, 1020))


def test_incomplete_compressed_file_is_awaited_with_follow_and_otherwise_refused(tmp_path, fed_file):
    path, cluster = fed_file
    data, compressed = gzip.compress((HEADER + format_rows(10, 200)).encode()), path.with_name("b.csv.gz")
    compressed.write_bytes(data[:-100])
    with pytest.raises(InvalidInputError, match=r"b\.csv\.gz cannot be decompressed"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    with pytest.raises(CrashError):
        run_feed(tmp_path, FileSource(path.parent), cluster, actions=[lambda: compressed.write_bytes(data)])
    assert cluster.list_values() == list(range(1000, 1200))


def test_incomplete_zip_is_named_and_awaited_with_follow_and_otherwise_refused(tmp_path, fed_file):
    path, cluster = fed_file
    with zipfile.ZipFile(compressed := path.with_name("b.csv.zip"), "w") as archive:
        archive.writestr("b.csv", HEADER + format_rows(10, 200))
    compressed.write_bytes((data := compressed.read_bytes())[:-100])
    with pytest.raises(InvalidInputError, match=r"b\.csv\.zip cannot be decompressed"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    with mock.patch.object(Notices, "report_names") as report_names, pytest.raises(CrashError):
        run_feed(tmp_path, FileSource(path.parent), cluster, actions=[lambda: compressed.write_bytes(data)])
    report_names.assert_any_call("found no data rows in", ["b.csv.zip"])
    assert cluster.list_values() == list(range(1000, 1200))


@pytest.mark.parametrize("is_forecaster", [False, True])
@pytest.mark.parametrize("layout", ["one_file", "kept_files", "deleted_files"])
def test_restart_cost_does_not_grow_with_the_rows_fed(tmp_path, monkeypatch, layout, is_forecaster):
    monkeypatch.setattr(sources, "MAX_EXTENT_BYTES", 1000)
    monkeypatch.setattr(read_log, "MIN_UPDATE_BYTES", 5000)
    monkeypatch.setattr(positions, "MAX_REMOVED_FILES", 2)
    monkeypatch.setattr(batcher, "MAX_RETAINED_OBSERVATIONS", 100)
    (spool := tmp_path / "spool").mkdir()
    cluster = FakeCluster()
    for index in range(10):
        path = spool / ("a.csv" if layout == "one_file" else f"{index}.csv")
        append_text(path, text := HEADER + format_rows(1000 * index, 1000 * index + 1000))
        with mock.patch.object(
            TableReader, "read_rows", autospec=True, side_effect=TableReader.read_rows
        ) as spy:
            run_feed(
                tmp_path,
                FileSource(spool),
                cluster,
                is_forecaster,
                rows_per_batch=100,
                merge_files=is_forecaster,
            )
        assert sum(len(call.args[1]) for call in spy.call_args_list) == len(text)
        assert (tmp_path / "state" / "log.jsonl").stat().st_size < 20_000
        if layout == "deleted_files":
            path.unlink()
    assert len(cluster.batches) == 100


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"rows_per_batch": 5}, "--rows-per-batch is 5, but it was 4"),
        ({"merge_files": True}, "--merge-files differs"),
        ({"seed": 1}, "batch 5 is not the one"),
        ({"value_columns": ("a",)}, "rows differ"),
    ],
)
def test_changed_options_are_refused_and_leave_the_feed_resumable(tmp_path, options, message):
    path, cluster = tmp_path / "a.csv", FakeCluster()
    path.write_text("time,a,b\n" + "".join(f"{i},{i**3 % 97},{i**2 % 89}\n" for i in range(42)))
    run_feed(tmp_path, FileSource(path), cluster, True)
    with pytest.raises(SourceChangedError, match=message):
        run_feed(tmp_path, FileSource(path), cluster, True, **options)
    append_text(path, "42,1,1\n43,2,2\n")
    run_feed(tmp_path, FileSource(path), cluster, True, header_line=1)
    assert len(cluster.batches) == 6


def test_file_that_gives_no_valid_batch_can_be_deleted(tmp_path, fed_file):
    path, cluster = fed_file
    path.unlink()
    path.with_name("b.csv").write_text(HEADER + "10,1\n11,2\n12,3\n13,\n14,5\n15,6\n")
    with pytest.raises(InvalidInputError, match="build_batch raised"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    path.with_name("b.csv").unlink()
    path.with_name("c.csv").write_text(HEADER + format_rows(20, 24) + "24,\n")
    run_feed(tmp_path, FileSource(path.parent), cluster)

    path.with_name("c.csv").unlink()
    path.with_name("d.csv").write_text(HEADER + format_rows(24, 28))
    with pytest.raises(InvalidInputError, match="pass --discard-removed"):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    assert "discarded 1 rows of removed files" in run_feed(
        tmp_path, FileSource(path.parent), cluster, should_discard=True
    )
    assert cluster.list_values() == [*range(1000, 1010), 1, 2, *range(1020, 1028)]


def test_old_copy_of_the_read_log_catches_up(tmp_path, fed_file):
    path, cluster = fed_file
    shutil.copytree(tmp_path / "state", tmp_path / "backup" / "state")
    for start, directory in ((10, tmp_path), (20, tmp_path / "backup")):
        append_text(path, format_rows(start, start + 10))
        run_feed(directory, FileSource(path.parent), cluster)
    assert cluster.list_values() == list(range(1000, 1028))


def test_corrupt_read_log_is_refused(tmp_path, fed_file):
    path, cluster = fed_file
    log_path = tmp_path / "state" / "log.jsonl"
    log_path.write_bytes(log_path.read_bytes().replace(b"AAAA", b"AAAB", 1))
    with pytest.raises(CorruptDataError, match="does not match its checksum"):
        run_feed(tmp_path, FileSource(path.parent), cluster)


@pytest.mark.parametrize("rows_per_batch", [4, 3])
@pytest.mark.parametrize("change", ["none", "deleted", "moved", "new_input"])
def test_successor_receives_the_rows_that_its_predecessor_did_not_acknowledge(
    tmp_path, fed_file, change, rows_per_batch
):
    """The receiver keeps its sequence number, as a successor does."""
    path, cluster = fed_file
    if change in ("moved", "new_input"):
        path = path.parent.rename(tmp_path / "other") / path.name
    if change == "deleted":
        path.unlink()
        write_next_file(path.with_name("b.csv"))
    elif change == "new_input":
        write_next_file(path)
    else:
        append_text(path, format_rows(10, 20))
    log_paths = [tmp_path / "successor" / "log.jsonl", tmp_path / "state" / "log.jsonl"]
    for _ in range(2):
        feed_source(FileSource(path.parent), cluster, log_paths, rows_per_batch=rows_per_batch)
        assert cluster.list_values() == list(range(1000, 1020))


@pytest.mark.parametrize("rows_per_batch", [3, 6])
def test_successor_whose_read_log_is_lost_regenerates_its_own_batches(tmp_path, fed_file, rows_per_batch):
    path, cluster = fed_file
    log_paths = [tmp_path / "successor" / "log.jsonl", tmp_path / "state" / "log.jsonl"]
    options = {"rows_per_batch": rows_per_batch, "end_sequences": {log_paths[1]: 2}}
    append_text(path, format_rows(10, 40))
    # The predecessor has logged all rows, and submitted none of the new ones.
    cluster.errors.append(CrashError())
    with mock.patch.object(Submitter, "verify_last_batch"), pytest.raises(CrashError):
        run_feed(tmp_path, FileSource(path.parent), cluster)
    feed_source(FileSource(path.parent), cluster, log_paths, **options)
    del cluster.batches[4:]
    log_paths[0].unlink()
    feed_source(FileSource(path.parent), cluster, log_paths, **options)
    assert cluster.list_values() == list(range(1000, 1038))


def test_successor_that_has_not_inherited_the_producer_yet_is_refused(tmp_path, fed_file):
    path, _ = fed_file
    log_paths = [tmp_path / "successor" / "log.jsonl", tmp_path / "state" / "log.jsonl"]
    with pytest.raises(InvalidInputError, match="log resubmit` finish first"):
        feed_source(FileSource(path.parent), FakeCluster(), log_paths)
