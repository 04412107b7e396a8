"""A feed continues after the read log of each release with every row once, however it parses them now."""

import fcntl
import gzip
import itertools
import shutil
from pathlib import Path
from unittest import mock

import numpy as np
import pytest

from livestage.feed.row_batcher import RowBatcher
from livestage.feed.source import SourceChangedError
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from tests.feed import write_notation_log, write_row_log
from tests.feed.receivers import CrashError, FakeCluster, feed_source
from tests.feed.trials import append_bytes, compress_file
from tests.feed.write_misread_log import MISREAD_FORMATS
from tests.feed.write_read_log import FED_BATCH_COUNT, FED_ROW_COUNT, JOB, ROW_FORMATS, append_rows

READ_LOGS = Path(__file__).parent / "read_logs"
VERSIONS = [1, 2, 3, "3-5548648", 5]
RELEASES = ["88917a0", "ac6e081", "5548648", "4c704af5"]
ROW_OPTIONS = {"rows_per_batch": write_row_log.ROWS_PER_BATCH}


def install_read_log(trial, name):
    trial.state_path.parent.mkdir(exist_ok=True)
    return Path(shutil.copy(READ_LOGS / f"{name}.jsonl", trial.state_path.with_suffix(".jsonl")))


def prepare_series(trial, name):
    for file_name in ROW_FORMATS:
        append_rows(trial.spool / file_name, range(FED_ROW_COUNT))
    trial.cluster.batches = [b""] * FED_BATCH_COUNT
    return install_read_log(trial, name)


def prepare_rows(trial, release):
    for name, indices in (item for writes in write_row_log.WRITES for item in writes.items()):
        write_row_log.append_rows(trial.spool / name, indices)
    trial.cluster.batches = [encode_batch({"value": np.arange(i, i + 4)}) for i in range(1000, 1016, 4)]
    return install_read_log(trial, f"rows-{release}")


def feed_series(trial, **options):
    return feed_source(trial.spool, trial.cluster, trial.state_path.parent, job=JOB, **options)[0]


def archive_file(path):
    path.with_name("old.csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()


def rotate_file(path):
    compress_file(path.rename(f"{path}.1"))


def save_with_semicolons(path):
    path.write_text(path.read_text().replace(",", ";"), newline="\r\n")


@pytest.mark.parametrize("change", [Path.touch, Path.unlink, archive_file, rotate_file, save_with_semicolons])
@pytest.mark.parametrize("name", ["a.csv", "c.csv"])
@pytest.mark.parametrize("release", RELEASES)
def test_each_row_is_fed_once(trial, release, name, change):
    log_path = prepare_rows(trial, release)
    change(trial.spool / name)
    trial.run_feed(**ROW_OPTIONS)
    write_row_log.append_rows(trial.spool / "b.csv", range(19, 27))
    trial.run_feed()
    # The first release kept no copy of the rows that awaited a batch.
    lost = range(16, 19) if (release, name, change) == ("88917a0", "c.csv", Path.unlink) else ()
    assert trial.list_indices() == [index for index in range(27) if index not in lost]
    assert log_path.read_bytes() == (READ_LOGS / f"rows-{release}.jsonl").read_bytes()


@pytest.mark.parametrize("release", RELEASES)
def test_migration_is_repeated_after_a_crash_a_lost_state_file_and_a_restore(trial, release):
    prepare_rows(trial, release)
    trial.cluster.errors.append(CrashError())
    with pytest.raises(CrashError):
        trial.run_feed()
    for _ in range(2):
        trial.state_path.unlink()
        trial.run_feed()
        del trial.cluster.batches[4:]
        trial.run_feed()
        assert trial.list_indices() == list(range(19))


@pytest.mark.parametrize(
    ("option", "added"), [("continued_files", [19, 20]), ("new_files", [30, *range(6, 10), 19, 20])]
)
@pytest.mark.parametrize("release", RELEASES)
def test_edited_file_is_refused_until_it_is_declared(trial, release, option, added):
    prepare_rows(trial, release)
    write_row_log.append_rows(path := trial.spool / "b.csv", range(19, 21))
    path.write_text(path.read_text().replace("1005", "1030"))
    with pytest.raises(SourceChangedError, match=r"--continue-file b\.csv"):
        trial.run_feed()
    trial.run_feed(**{option: ["b.csv"]})
    assert trial.list_indices() == [*range(16), *added, 16, 17, 18]


@pytest.mark.parametrize("release", RELEASES)
def test_name_that_a_rotation_gave_to_a_new_file_is_fed(trial, release):
    prepare_rows(trial, release)
    rotate_file(trial.spool / "c.csv")
    write_row_log.append_rows(trial.spool / "c.csv", range(19, 22))
    trial.run_feed()
    assert trial.list_indices() == list(range(22))


@pytest.mark.parametrize("release", RELEASES)
def test_follow_waits_for_a_member_that_is_being_appended(trial, release):
    prepare_rows(trial, release)
    compress_file(trial.spool / "c.csv")
    member, path = gzip.compress(b"2024-10-24 12:19,site 1,1019,1\n"), trial.spool / "c.csv.gz"
    append_bytes(path, member[:12])
    trial.follow_spool(lambda: append_bytes(path, member[12:]))
    assert trial.list_indices() == list(range(20))


@pytest.mark.parametrize("release", RELEASES)
def test_successor_continues_after_the_read_log_of_its_predecessor(trial, tmp_path, release):
    prepare_rows(trial, release)
    predecessors = [(trial.state_path.parent, 4)]
    feed_source(
        trial.spool, trial.cluster, tmp_path / "successor", rows_per_batch=3, predecessors=predecessors
    )
    assert trial.list_indices() == list(range(19))


def test_large_integer_is_still_rounded_after_the_migration(trial):
    prepare_rows(trial, RELEASES[-1])
    for index in (19, 20):
        append_bytes(trial.spool / "c.csv", f"2024-10-24 12:{index},a,{1000 + index},{2**53 + 1}\n".encode())
        trial.run_feed()
        trial.state_path.unlink()
    assert trial.list_indices() == list(range(21))


def test_without_the_read_log_the_job_confirms_each_batch_of_a_directory(trial):
    trial.cluster.batches = [encode_batch({"value": np.arange(i, i + 4)}) for i in (1000, 1004, 1008)]
    for name, start in (("a.csv", 4), ("b.csv", 0), ("c.csv", 8)):
        trial.write_rows(name, start, start + 4)
    with pytest.raises(SourceChangedError, match="batch 1 is not the one"):
        trial.run_feed(**ROW_OPTIONS)
    (trial.spool / "b.csv").rename(trial.spool / "0.csv")
    trial.write_rows("c.csv", 8, 10)
    with pytest.raises(SourceChangedError, match="the source yields 2 batches"):
        trial.run_feed(**ROW_OPTIONS)
    trial.write_rows("c.csv", 8, 16)
    trial.run_feed(**ROW_OPTIONS)
    assert trial.list_indices() == list(range(16))


def test_without_the_read_log_a_pipe_repeats_from_its_start(trial):
    trial.cluster.batches = [encode_batch({"value": np.arange(i, i + 4)}) for i in (1000, 1004)]
    trial.feed_pipe(trial.write_rows("a.csv", 0, 16).read_text(), **ROW_OPTIONS)
    assert trial.list_indices() == list(range(16))


def test_damaged_or_locked_read_log_is_refused(trial):
    log_path = prepare_rows(trial, "4c704af5")
    with log_path.open() as file, pytest.raises(InvalidInputError, match="earlier release is running"):
        fcntl.flock(file, fcntl.LOCK_EX)
        trial.run_feed()
    log_path.write_bytes((data := log_path.read_bytes()).replace(b"a.csv", b"z.csv", 1))
    with pytest.raises(CorruptDataError, match="does not match its checksum"):
        trial.run_feed()
    log_path.write_bytes(data + b'["torn')
    trial.run_feed()
    assert trial.list_indices() == list(range(19))


@pytest.mark.parametrize("change", [Path.touch, Path.unlink, rotate_file])
@pytest.mark.parametrize("name", ["a.csv", "c.csv"])
@pytest.mark.parametrize("version", VERSIONS)
def test_next_batch_of_series_has_exactly_the_unsubmitted_rows(trial, version, name, change):
    prepare_series(trial, f"v{version}")
    change(trial.spool / name)
    waiting_count = 0 if (version, name, change) == (1, "c.csv", Path.unlink) else 14
    assert feed_series(trial).get_waiting_row_count() == waiting_count
    assert len(trial.cluster.batches) == FED_BATCH_COUNT
    append_rows(trial.spool / "b.csv", range(FED_ROW_COUNT, FED_ROW_COUNT + 17 - waiting_count))
    assert feed_series(trial).get_waiting_row_count() == 1
    assert len(trial.cluster.batches) == FED_BATCH_COUNT + 1


@pytest.mark.parametrize("has_read_log", [True, False])
@pytest.mark.parametrize("version", VERSIONS)
def test_migrated_series_give_the_batches_of_a_new_feed(trial, tmp_path, version, has_read_log):
    log_path, expected = prepare_series(trial, f"v{version}"), FakeCluster()
    if not has_read_log:
        log_path.unlink()
    for indices in (range(0), range(FED_ROW_COUNT, FED_ROW_COUNT + 18)):
        append_rows(trial.spool / "c.csv", indices)
        feed_series(trial)
        feed_source(trial.spool, expected, tmp_path / "new", job=JOB)
    assert len(expected.batches) == FED_BATCH_COUNT + 2
    assert trial.cluster.batches[FED_BATCH_COUNT:] == expected.batches[FED_BATCH_COUNT:]


@pytest.mark.parametrize("version", VERSIONS[1:])
def test_observations_of_a_deleted_file_are_kept(trial, version):
    prepare_series(trial, f"v{version}")
    (path := trial.spool / "a.csv").unlink()
    append_rows(path, range(FED_ROW_COUNT, FED_ROW_COUNT + 2))
    dataset = feed_series(trial).dataset
    (series,) = (
        item for item in map(dataset.get_series, dataset.trainable_indices) if item.name == "a/octets"
    )
    assert series.values.tolist() == [2 * index - 1 for index in range(1, FED_ROW_COUNT + 2)]
    assert len(trial.cluster.batches) == FED_BATCH_COUNT + 1


@pytest.mark.parametrize("change", [Path.touch, rotate_file])
@pytest.mark.parametrize("release", RELEASES[:3])
def test_misread_times_are_read_again_and_no_row_is_repeated(trial, tmp_path, release, change):
    options, expected = {"ambiguous_zone": "UTC+01:00"}, FakeCluster()
    with mock.patch.dict(ROW_FORMATS, MISREAD_FORMATS):
        prepare_series(trial, f"misread-{release}")
        change(trial.spool / "a.csv")
        with pytest.raises(InvalidInputError, match=r"ambiguous.zone"):
            feed_series(trial)
        assert feed_series(trial, **options).get_waiting_row_count() == 14
        append_rows(trial.spool / "b.csv", range(FED_ROW_COUNT, FED_ROW_COUNT + 2))
    dataset = feed_series(trial).dataset
    assert len(trial.cluster.batches) == FED_BATCH_COUNT + 1
    new_dataset = feed_source(trial.spool, expected, job=JOB, **options)[0].dataset
    for item, other in zip(dataset.trainable_indices, new_dataset.trainable_indices, strict=True):
        assert dataset.get_series(item).values.tolist() == new_dataset.get_series(other).values.tolist()


@pytest.mark.parametrize("is_state_lost", [False, True])
@pytest.mark.parametrize("name", ["a.csv", "zold/a.csv.1", "other.csv"])
@pytest.mark.parametrize("release", RELEASES)
def test_fed_file_that_returns_after_the_migration_is_refused(trial, release, name, is_state_lost):
    prepare_rows(trial, release)
    text = (path := trial.spool / "a.csv").read_text()
    path.unlink()
    trial.run_feed()
    if is_state_lost:
        shutil.rmtree(trial.state_path.parent)
    (trial.spool / name).write_text(text)
    with pytest.raises(SourceChangedError, match=f"{name} starts with rows that were fed"):
        trial.run_feed()
    (trial.spool / name).unlink()
    write_row_log.append_rows(trial.spool / name, range(19, 25))
    trial.run_feed()
    assert trial.list_indices() == list(range(25))


@pytest.mark.parametrize(
    ("release", "change"),
    [*itertools.product(RELEASES, [Path.touch, rotate_file, Path.unlink]), (None, None)],
)
def test_notations_that_a_release_read_as_text_remain_text(trial, monkeypatch, release, change):
    """Without a release, the read log is lost."""
    write_notation_log.append_rows(path := trial.spool / "a.csv", range(4))
    trial.cluster.batches = [encode_batch({"value": np.arange(1000, 1004)})]
    if release:
        install_read_log(trial, f"notations-{release}")
        change(path)
    types, build_batch = set(), RowBatcher.build_batch

    def record_types(batcher, parts):
        types.update(tuple(map(str, rows.table.schema.types)) for rows in parts)
        return build_batch(batcher, parts)

    monkeypatch.setattr(RowBatcher, "build_batch", record_types)
    for start in (4, 8):
        write_notation_log.append_rows(trial.spool / "b.csv", range(start, start + 4))
        trial.run_feed(**ROW_OPTIONS)
        shutil.rmtree(trial.state_path.parent)
    assert trial.list_indices() == list(range(12))
    assert types == {("string", "string", "timestamp[us, tz=UTC]", "double", "double")}


def test_first_batch_after_the_migration_has_the_positions_in_all_files(trial):
    trial.cluster.batches = [encode_batch({"value": np.arange(1000, 1040)})]
    for index in range(40):
        trial.write_rows(f"{index:02}.csv", index, index + 1)
    trial.run_feed(rows_per_batch=40)
    for index in (40, 41):
        trial.write_rows(f"{index}.csv", index, index + 1)
        trial.run_feed()
        trial.state_path.unlink()
    assert trial.list_indices() == list(range(42))
