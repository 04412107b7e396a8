"""A feed resumes from the read log of each release with every row once, however it parses them now."""

import gzip
import re
import shutil
from pathlib import Path
from unittest import mock

import pytest

from livestage.feed.sources import FileSource, SourceChangedError
from livestage.forecasting import series_columns
from livestage.forecasting.dataset import SeriesDataset
from livestage.protocol.errors import InvalidInputError
from tests.feed.receivers import FakeCluster, feed_source
from tests.feed.write_misread_log import MISREAD_FORMATS
from tests.feed.write_read_log import FED_BATCH_COUNT, FED_ROW_COUNT, JOB, ROW_FORMATS, append_rows

READ_LOGS = Path(__file__).parent / "read_logs"
VERSIONS = [1, 2, 3, "3-5548648"]
UNSUBMITTED_LINES = [("c.csv", line_number) for line_number in range(30, 46)]


def create_cluster(version):
    """No batch of release 0.1 equals a rebuilt one. For later versions, the last one is taken to."""
    cluster = FakeCluster()
    cluster.batches = [b""] * (FED_BATCH_COUNT - 1) + [b"" if version == 1 else mock.ANY]
    return cluster


@pytest.fixture
def spool(tmp_path):
    (directory := tmp_path / "spool").mkdir()
    for name in ROW_FORMATS:
        append_rows(directory / name, range(FED_ROW_COUNT))
    return directory


@pytest.fixture
def stored_lines(monkeypatch):
    """The file and line of each row that the forecaster's batcher receives."""
    lines, add_rows = [], SeriesDataset.add_rows

    def record_rows(store, rows):
        lines.extend((rows.source_name, line_number) for line_number in rows.line_numbers.tolist())
        add_rows(store, rows)

    monkeypatch.setattr(SeriesDataset, "add_rows", record_rows)
    return lines


def compress_file(path):
    path.with_name("old.csv.gz").write_bytes(gzip.compress(path.read_bytes()))
    path.unlink()


@pytest.mark.parametrize("change", [Path.touch, Path.unlink, compress_file])
@pytest.mark.parametrize("version", VERSIONS)
def test_next_batch_has_exactly_the_unsubmitted_rows(tmp_path, spool, stored_lines, version, change):
    log_paths = [Path(shutil.copy(READ_LOGS / f"v{version}.jsonl", tmp_path))]
    cluster = create_cluster(version)
    change(spool / "a.csv")
    batcher, _ = feed_source(FileSource(spool), cluster, log_paths, job=JOB)
    assert (len(cluster.batches), batcher.waiting_row_count) == (FED_BATCH_COUNT, 14)

    stored_lines.clear()
    append_rows(spool / "c.csv", range(FED_ROW_COUNT, FED_ROW_COUNT + 2))
    feed_source(FileSource(spool), cluster, log_paths, job=JOB)
    assert len(cluster.batches) == FED_BATCH_COUNT + 1
    assert stored_lines == UNSUBMITTED_LINES


@pytest.mark.parametrize("name", ROW_FORMATS)
@pytest.mark.parametrize("version", VERSIONS)
def test_file_without_its_first_row_is_refused_and_the_log_is_kept(tmp_path, spool, version, name):
    log_path = Path(shutil.copy(READ_LOGS / f"v{version}.jsonl", tmp_path))
    (spool / name).unlink()
    append_rows(spool / name, range(1, FED_ROW_COUNT + 5))
    with pytest.raises(SourceChangedError, match=f"{name}: .* differ from those fed earlier"):
        feed_source(FileSource(spool), create_cluster(version), [log_path], job=JOB)
    assert log_path.read_bytes() == (READ_LOGS / log_path.name).read_bytes()


@pytest.mark.parametrize("version", VERSIONS)
def test_successor_without_the_logged_batches_is_not_fed_from_the_start(tmp_path, spool, version):
    log_paths = [tmp_path / "successor.jsonl", Path(shutil.copy(READ_LOGS / f"v{version}.jsonl", tmp_path))]
    with pytest.raises(InvalidInputError, match="the job has only 0"):
        feed_source(FileSource(spool), FakeCluster(), log_paths, job=JOB)


@pytest.mark.parametrize("version", VERSIONS)
def test_resumed_feed_has_the_roles_and_batches_of_a_new_one(tmp_path, spool, version):
    clusters = {
        Path(shutil.copy(READ_LOGS / f"v{version}.jsonl", tmp_path)): create_cluster(version),
        tmp_path / "new.jsonl": FakeCluster(),
    }
    for indices in (range(0), range(FED_ROW_COUNT, FED_ROW_COUNT + 18)):
        append_rows(spool / "c.csv", indices)
        for log_path, cluster in clusters.items():
            _, notices = feed_source(FileSource(spool), cluster, [log_path], job=JOB)
            assert not indices or any(n.startswith("cumulative") and n.endswith(": octets") for n in notices)
    resumed, expected = (cluster.batches[FED_BATCH_COUNT:] for cluster in clusters.values())
    assert len(resumed) == 2
    assert resumed == expected


def test_unchanged_file_that_an_earlier_release_parsed_differently_is_refused(tmp_path, spool, monkeypatch):
    monkeypatch.setattr(series_columns, "ROW_NUMBER_NAME", re.compile("users"))
    log_path = Path(shutil.copy(READ_LOGS / "v2.jsonl", tmp_path))
    with pytest.raises(SourceChangedError, match="differ from those fed earlier"):
        feed_source(FileSource(spool), create_cluster(2), [log_path], job=JOB)


@pytest.mark.parametrize("change", [Path.touch, compress_file])
@pytest.mark.parametrize("release", ["88917a0", "ac6e081", "5548648"])
def test_rows_after_misread_ones_are_fed_once(tmp_path, stored_lines, release, change):
    (spool := tmp_path / "spool").mkdir()
    log_paths = [Path(shutil.copy(READ_LOGS / f"misread-{release}.jsonl", tmp_path))]
    cluster, options = create_cluster(1), {"job": JOB, "ambiguous_zone": "UTC+01:00"}
    with mock.patch.dict(ROW_FORMATS, MISREAD_FORMATS):
        for name in ROW_FORMATS:
            append_rows(spool / name, range(FED_ROW_COUNT))
        change(spool / "a.csv")
        with pytest.raises(InvalidInputError, match="--ambiguous-zone"):
            feed_source(FileSource(spool), cluster, log_paths, job=JOB)
        feed_source(FileSource(spool), cluster, log_paths, **options)
        stored_lines.clear()
        append_rows(spool / "b.csv", range(FED_ROW_COUNT, FED_ROW_COUNT + 2))
    feed_source(FileSource(spool), cluster, log_paths, **options)
    assert len(cluster.batches) == FED_BATCH_COUNT + 1
    assert stored_lines == [*UNSUBMITTED_LINES[:-2], ("b.csv", 44), ("b.csv", 45)]


@pytest.mark.parametrize("is_rotated", [True, False])
@pytest.mark.parametrize("version", VERSIONS)
def test_name_that_got_a_new_file_during_the_upgrade_is_fed(tmp_path, spool, version, is_rotated):
    log_paths = [Path(shutil.copy(READ_LOGS / f"v{version}.jsonl", tmp_path))]
    cluster, new_files = create_cluster(version), [] if is_rotated else ["a.csv"]
    (spool / "a.csv").rename((spool if is_rotated else tmp_path) / "a.csv.1")
    append_rows(spool / "a.csv", range(FED_ROW_COUNT, FED_ROW_COUNT + 5))
    batcher, _ = feed_source(FileSource(spool), cluster, log_paths, job=JOB, new_files=new_files)
    assert (len(cluster.batches), batcher.waiting_row_count) == (FED_BATCH_COUNT + 1, 3)
