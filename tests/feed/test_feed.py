"""The feed submits every batch exactly once, whatever happens to it and however its source grows."""

import gzip
import os
import random
import shutil
import sys
import threading
import zipfile
from pathlib import Path
from types import SimpleNamespace
from unittest import mock

import pytest

from livestage.client.errors import BackpressureError, UnavailableError
from livestage.feed import series_stream
from livestage.feed.files import access, scanner
from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.feed.source import SourceChangedError
from livestage.feed.steps import FixedBatches, feed_steps
from livestage.feed.submission import Submitter
from livestage.forecasting.proposal import propose_series
from livestage.protocol.errors import InvalidInputError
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
from tests.feed.trials import compress_file, run_between_scans


@pytest.fixture(autouse=True, params=["default_sizes", "small_sizes"])
def set_limits(monkeypatch, request):
    """Small sizes give the test files several chunks and copies of the observations."""
    if request.param == "small_sizes":
        monkeypatch.setattr(scanner, "MAX_BLOCK_BYTES", 50)
        monkeypatch.setattr(scanner, "MIN_PREFETCH_BYTES", 0)
        monkeypatch.setattr(series_stream, "MIN_CHUNK_BYTES", 1500)


def run_feed(tmp_path, source, cluster, is_forecaster=False, actions=None, **options):
    """With `actions`, follow the source. Run the next one whenever it is exhausted, and then crash."""
    job = JOB if is_forecaster else None
    with run_between_scans(actions, options.pop("scan_time_s", 0)):
        return feed_source(source, cluster, tmp_path / "state", actions is not None, job=job, **options)[1]


def follow_through_crashes(tmp_path, path, actions, cluster, is_forecaster=False):
    crash_count = 0
    while actions:
        with pytest.raises(CrashError):
            run_feed(tmp_path, path, cluster, is_forecaster, actions)
        crash_count += 1
    assert crash_count > 2
    cluster.crash_probability = 0
    run_feed(tmp_path, path, cluster, is_forecaster)


@pytest.mark.parametrize("is_forecaster", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_growing_file_with_crashes_gives_the_batches_of_the_finished_file(tmp_path, seed, is_forecaster):
    path, text = tmp_path / "data.csv", HEADER + "".join(f"{index},{index**3 % 97}\n" for index in range(160))
    path.touch()
    cuts = [0, *sorted(random.Random(seed).sample(range(len(text)), 20)), len(text)]
    actions = [lambda i=i: append_text(path, text[cuts[i] : cuts[i + 1]]) for i in range(len(cuts) - 1)]
    cluster, expected = FakeCluster(0.1, seed), FakeCluster()
    follow_through_crashes(tmp_path, path, actions, cluster, is_forecaster)
    run_feed(tmp_path / "other", path, expected, is_forecaster)
    assert cluster.list_tensors() == expected.list_tensors()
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
    run_feed(tmp_path, path.parent, cluster)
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
        run_feed(tmp_path, path.parent, cluster, actions=[*actions, *[path.touch] * 2], scan_time_s=60)
    assert len(cluster.batches) == 2


@pytest.mark.parametrize("partial_line", ["10", "10,10"])
def test_partial_last_line_is_read_again_by_the_next_run(tmp_path, fed_file, partial_line):
    path, cluster = fed_file
    append_text(path, partial_line)
    run_feed(tmp_path, path.parent, cluster)
    append_text(path, format_rows(10, 16).removeprefix(partial_line))
    run_feed(tmp_path, path.parent, cluster)
    assert cluster.list_values() == list(range(1000, 1016))


def test_unterminated_line_that_was_submitted_may_be_terminated_but_not_extended(tmp_path, fed_file):
    path, cluster = fed_file
    text = HEADER + format_rows(0, 12).rstrip()
    path.write_text(text)
    run_feed(tmp_path, path.parent, cluster)
    path.write_text(text + "5\n" + format_rows(12, 16))
    with pytest.raises(InvalidInputError, match="differs from, the 12 rows"):
        run_feed(tmp_path, path.parent, cluster)
    path.write_text(text + "\n" + format_rows(12, 16))
    run_feed(tmp_path, path.parent, cluster)
    assert cluster.list_values() == list(range(1000, 1016))


@pytest.mark.parametrize(
    ("cell", "message"),
    [("x", "line 15, column 'value': 'x'"), ("", "rows from line 14: build_batch raised")],
)
def test_invalid_row_can_be_corrected_and_nothing_is_lost(tmp_path, fed_file, cell, message):
    path, cluster = fed_file
    path.write_text(HEADER + format_rows(0, 20).replace("1013", cell))
    with pytest.raises(InvalidInputError, match=message):
        run_feed(tmp_path, path.parent, cluster)
    path.write_text(HEADER + format_rows(0, 20))
    run_feed(tmp_path, path.parent, cluster)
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
        run_feed(tmp_path, path.parent, cluster)
    cluster.submit_batch = submit_batch
    for row_count in (20, 24):
        path.write_text(HEADER + format_rows(0, row_count))
        run_feed(tmp_path, path.parent, cluster)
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
        with mock.patch.object(sys, "stdin", SimpleNamespace(fileno=lambda: read_end)):
            run_feed(tmp_path, Path("-"), cluster)
    finally:
        writer.join()
        os.close(read_end)


def test_stream_resumes_only_if_it_repeats_from_its_start(tmp_path):
    cluster = FakeCluster()
    run_feed_from_pipe(tmp_path, HEADER + format_rows(0, 10), cluster)
    with pytest.raises(SourceChangedError, match="stdin does not start with the 8 rows"):
        run_feed_from_pipe(tmp_path, HEADER + format_rows(10, 30), cluster)
    run_feed_from_pipe(tmp_path, HEADER + format_rows(0, 20), cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_backpressure_is_reported_once_and_awaited(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, format_rows(10, 16))
    cluster.errors = [BackpressureError("queue full")]
    with pytest.raises(BackpressureError):
        run_feed(tmp_path, path.parent, cluster, timeout_s=0)
    cluster.errors = [UnavailableError("no leader"), *[BackpressureError("queue full")] * 3]
    notices = run_feed(tmp_path, path.parent, cluster)
    assert [notice.partition(": ")[2] for notice in notices] == ["queue full", "no leader"]
    assert cluster.list_values() == list(range(1000, 1016))


@pytest.mark.parametrize("is_forecaster", [False, True])
def test_fixed_step_count_resumes_and_never_reads_past_the_train_fraction(tmp_path, is_forecaster):
    def run_steps(text, cluster, step_count):
        (path := tmp_path / "data.csv").write_text(text)
        steps_batcher = create_test_batcher(JOB if is_forecaster else None)
        source = open_source(path, Schema(), Notices(), propose_series if is_forecaster else None)
        feed_steps(
            FixedBatches(source, steps_batcher, 0.8), Submitter(cluster, "test", print), step_count, str
        )
        return cluster.batches

    cluster, text = FakeCluster(), HEADER + format_rows(0, 100)
    run_steps(text, cluster, 7)
    assert len(run_steps(text, cluster, 60)) == 60
    other_future = HEADER + format_rows(0, 80) + "".join(f"{index},-5\n" for index in range(80, 100))
    assert run_steps(other_future, FakeCluster(), 60) == cluster.batches
    assert run_steps(text.replace("1079", "5"), FakeCluster(), 60) != cluster.batches
    with pytest.raises(SourceChangedError, match="batch 60 is not the one"):
        run_steps(text.replace(",10", ",-10"), cluster, 70)


def write_compressed_copy(path):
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
    "compressed": [write_compressed_copy, os.unlink, write_next_file],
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
            run_feed(tmp_path, path.parent, cluster, actions=actions)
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
                if generator.random() < 0.5:
                    row_count += 1
                    path.write_text(HEADER + format_rows(row_count - 1, row_count))

    follow_through_crashes(tmp_path, directory, [lambda i=i: maintain_spool(i) for i in range(16)], cluster)
    (directory / "z.csv").write_text(HEADER + format_rows(row_count, 400))
    run_feed(tmp_path, directory, cluster)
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
            run_feed(tmp_path, path.parent, cluster)
        path.write_text(HEADER + format_rows(start, start + 10))
        run_feed(tmp_path, path.parent, cluster)
    assert cluster.list_values() == list(range(1000, 1080))


def rotate_by_copy(path, name_format="a.csv.{}"):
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
            rotate_by_copy(spool / "a.csv", name_format)
            writer.write(format_rows(middle, start + 20))

        writer.write(HEADER + format_rows(0, 20))
        actions = [lambda start=start: write_and_rotate(start) for start in range(20, 160, 20)]
        follow_through_crashes(tmp_path, spool, actions, cluster)
        writer.write(format_rows(160, 180))
    # Another option makes the feed parse every file from its start.
    run_feed(tmp_path, spool, cluster, decimal=".")
    assert cluster.list_values() == list(range(1000, 1180))


def test_copytruncate_within_a_row_is_refused_until_the_row_is_whole(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, "1")
    rotate_by_copy(path)
    append_text(path, "0,1010\n" + format_rows(11, 20))
    with pytest.raises(InvalidInputError, match=r"a\.csv\.1 ends within a row"):
        run_feed(tmp_path, path.parent, cluster)
    append_text(path.with_name("a.csv.1"), "0,1010\n")
    path.write_text(format_rows(11, 20))
    run_feed(tmp_path, path.parent, cluster)
    assert cluster.list_values() == list(range(1000, 1020))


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
    run_feed(tmp_path, spool, cluster)
    assert cluster.list_values() == list(range(1010, 1030))


def test_rotated_files_with_equal_first_rows_are_all_read_oldest_first(tmp_path):
    (spool := tmp_path / "spool").mkdir()
    for index, name in enumerate(["a.csv.2", "a.csv.1", "a.csv"], 1):
        (spool / name).write_text("value\n0\n" + f"{index}\n" * 3)
        os.utime(spool / name, (index, index))
    run_feed(tmp_path, spool, cluster := FakeCluster())
    assert cluster.list_values() == [0, 1, 1, 1, 0, 2, 2, 2, 0, 3, 3, 3]


def test_edit_far_from_both_ends_of_a_grown_file_is_refused(tmp_path):
    path, cluster, text = tmp_path / "a.csv", FakeCluster(), HEADER + format_rows(0, 48)
    path.write_text(HEADER + format_rows(0, 40))
    run_feed(tmp_path, path, cluster)
    for replacement in ("", "20,1020\n20,9020\n", "20,9020\n"):
        path.write_text(text.replace("20,1020\n", replacement))
        with pytest.raises(SourceChangedError):
            run_feed(tmp_path, path, cluster)
    path.write_text(text)
    run_feed(tmp_path, path, cluster)
    assert cluster.list_values() == list(range(1000, 1048))


def test_counter_gives_the_same_batches_across_crashes(tmp_path):
    path, cluster, expected = tmp_path / "a.csv", FakeCluster(0.2), FakeCluster()
    path.write_text("time,octets\n" + "".join(f"{i},{i**2}\n" for i in range(160)))
    follow_through_crashes(tmp_path, path, [path.touch], cluster, is_forecaster=True)
    run_feed(tmp_path / "other", path, expected, True, counter_columns=("octets",))
    assert cluster.list_tensors() == expected.list_tensors()


def test_file_that_is_deleted_before_its_end_was_read_is_named(tmp_path, fed_file):
    path, cluster = fed_file
    append_text(path, "10,10")
    with pytest.raises(CrashError):
        run_feed(tmp_path, path.parent, cluster, actions=[])
    path.unlink()
    assert run_feed(tmp_path, path.parent, cluster) == ["a.csv was removed before its end was read"]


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

    monkeypatch.setattr(access, "open", open_file, raising=False)
    with pytest.raises(InvalidInputError, match=r"cannot be read: .*Permission denied"):
        run_feed(tmp_path, path.parent, cluster)
    with mock.patch.object(Notices, "report_once") as report_once, pytest.raises(CrashError):
        run_feed(tmp_path, path.parent, cluster, actions=[unreadable_paths.clear])
    assert any(f"waiting for {compressed.name}" in call.args[0] for call in report_once.call_args_list)
    assert cluster.list_values() == list(range(1000, 1020))


def test_incomplete_compressed_file_is_awaited_with_follow_and_otherwise_refused(tmp_path, fed_file):
    path, cluster = fed_file
    data, compressed = gzip.compress((HEADER + format_rows(10, 200)).encode()), path.with_name("b.csv.gz")
    compressed.write_bytes(data[:-100])
    with pytest.raises(InvalidInputError, match=r"b\.csv\.gz cannot be decompressed"):
        run_feed(tmp_path, path.parent, cluster)
    with pytest.raises(CrashError):
        run_feed(tmp_path, path.parent, cluster, actions=[lambda: compressed.write_bytes(data)])
    assert cluster.list_values() == list(range(1000, 1200))


def test_incomplete_zip_is_named_and_awaited_with_follow_and_otherwise_refused(tmp_path, fed_file):
    path, cluster = fed_file
    with zipfile.ZipFile(compressed := path.with_name("b.csv.zip"), "w") as archive:
        archive.writestr("b.csv", HEADER + format_rows(10, 200))
    compressed.write_bytes((data := compressed.read_bytes())[:-100])
    with pytest.raises(InvalidInputError, match=r"b\.csv\.zip cannot be decompressed"):
        run_feed(tmp_path, path.parent, cluster)
    with mock.patch.object(Notices, "report_once") as report_once, pytest.raises(CrashError):
        run_feed(tmp_path, path.parent, cluster, actions=[lambda: compressed.write_bytes(data)])
    assert any("waiting for b.csv.zip" in call.args[0] for call in report_once.call_args_list)
    assert cluster.list_values() == list(range(1000, 1200))


def test_file_that_gives_no_valid_batch_can_be_deleted(tmp_path, fed_file):
    path, cluster = fed_file
    path.unlink()
    path.with_name("b.csv").write_text(HEADER + "10,1\n11,2\n12,3\n13,\n14,5\n15,6\n")
    with pytest.raises(InvalidInputError, match="build_batch raised"):
        run_feed(tmp_path, path.parent, cluster)
    path.with_name("b.csv").unlink()
    path.with_name("c.csv").write_text(HEADER + format_rows(20, 24) + "24,\n")
    run_feed(tmp_path, path.parent, cluster)

    path.with_name("c.csv").unlink()
    path.with_name("d.csv").write_text(HEADER + format_rows(24, 28))
    with pytest.raises(InvalidInputError, match="pass --discard-removed"):
        run_feed(tmp_path, path.parent, cluster)
    assert "discarded 1 rows of removed files" in run_feed(
        tmp_path, path.parent, cluster, should_discard=True
    )
    assert cluster.list_values() == [*range(1000, 1010), 1, 2, *range(1020, 1028)]


def test_incomplete_copy_of_a_removed_file_repeats_and_loses_no_row(tmp_path, fed_file):
    path, cluster = fed_file
    path.unlink()
    path.with_name("a.csv.1").write_text(HEADER + format_rows(0, 9))
    write_next_file(path.with_name("b.csv"))
    run_feed(tmp_path, path.parent, cluster)
    assert cluster.list_values() == list(range(1000, 1020))


def test_follow_waits_for_the_unreadable_copy_of_a_renamed_file(trial, monkeypatch):
    path, rotated, compressed = (trial.spool / f"a.csv{suffix}" for suffix in ("", ".1", ".1.gz"))
    path.write_text(HEADER + format_rows(0, 20))
    unreadable_paths = {str(compressed)}

    def open_file(file_path, *arguments, **options):
        if file_path in unreadable_paths:
            raise PermissionError(13, "Permission denied", file_path)
        return open(file_path, *arguments, **options)

    def finish_rotation():
        unreadable_paths.clear()
        rotated.unlink()
        path.write_text(HEADER + format_rows(20, 40))

    monkeypatch.setattr(access, "open", open_file, raising=False)
    trial.follow_spool(lambda: write_compressed_copy(path.rename(rotated)), finish_rotation)
    assert trial.list_indices() == list(range(40))


@pytest.mark.parametrize("row_count", [1, 2])
def test_follow_waits_for_the_truncation_of_an_unread_file(trial, row_count):
    shutil.copy(path := trial.write_rows("a.csv", 0, row_count), trial.spool / "a.csv.1")
    trial.follow_spool(
        lambda: os.truncate(path, 0), lambda: append_text(path, HEADER + format_rows(row_count, 20))
    )
    assert trial.list_indices() == list(range(20))


def test_skipped_invalid_rows_are_written_once(trial):
    (path := trial.spool / "a.csv").write_text(
        HEADER + format_rows(0, 20) + "20,1020,7\n" + format_rows(21, 30)
    )
    for start in (30, 32):
        append_text(path, format_rows(start, start + 2))
        trial.run_feed(on_invalid="skip")
    assert trial.list_indices() == [*range(20), *range(21, 34)]
    _, row = trial.state_path.with_suffix(".rejected.csv").read_text().splitlines()
    assert row.startswith("a.csv,22,") and row.endswith('"20,1020,7"')
