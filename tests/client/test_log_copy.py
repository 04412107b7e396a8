"""`log copy` works together with trims: one that runs concurrently, and the manual's next one."""

from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from livestage.client import log_transfer
from livestage.client.errors import UnavailableError
from livestage.client.log_sources import ClusterLog, DirectoryLog, verify_sources
from livestage.compute.manifest import build_manifest
from livestage.protocol.api import LogInfo
from livestage.protocol.errors import InvalidInputError
from livestage.storage import log_format
from livestage.storage.log import LogReader
from tests.compute.models import create_batch, create_job
from tests.compute.pipeline import LocalPipeline
from tests.replay.logs import create_entry, write_log

STEP_COUNT = 10
STEPS_PER_SEGMENT = 2


class TrimmingClient:
    """Serves one entry for each request, and trims a segment after each of the first `trim_count`."""

    def __init__(self, directory: Path, trim_count: int) -> None:
        job = replace(create_job(stage_count=1), microbatch_count=1)
        self.manifest, pipeline = build_manifest(job), LocalPipeline(job)
        entries = [create_entry(pipeline, create_batch(step)) for step in range(STEP_COUNT)]
        write_log(directory / "log", self.manifest, entries)
        self.reader = LogReader.open_directory(directory / "log")
        self.base_snapshot = pipeline.export(directory / "base", full_state=True)
        self.first_step, self.trim_count = 1, trim_count

    def get_manifest(self):
        return self.manifest

    def get_status(self):
        return SimpleNamespace(
            head=STEP_COUNT,
            leader="core",
            coordinators=[SimpleNamespace(name="core", is_live=True, is_writable=True)],
        )

    def get_log_info(self):
        return LogInfo(self.first_step, STEP_COUNT, STEP_COUNT)

    def get_commit_record(self, step):
        return self.reader.read_record(step)

    def get_log_entries(self, first_step, last_step):
        if first_step < self.first_step:
            raise InvalidInputError(f"first_step is {first_step}, but the log starts at {self.first_step}")
        if self.trim_count > 0:
            self.first_step, self.trim_count = self.first_step + STEPS_PER_SEGMENT, self.trim_count - 1
        return list(self.reader.iterate_entries(first_step, first_step))


@pytest.fixture
def create_client(tmp_path, monkeypatch):
    def download_file(client, route, path, coordinator):
        path.write_bytes(client.base_snapshot.read_bytes())

    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", STEPS_PER_SEGMENT)
    monkeypatch.setattr(log_transfer, "_compare_manifests", lambda client, manifest: None)
    monkeypatch.setattr(log_transfer, "_download_file", download_file)
    return lambda trim_count: TrimmingClient(tmp_path, trim_count)


@pytest.mark.parametrize("trim_count", [1, 2])
def test_copy_restarts_at_the_first_step_that_a_trim_left(tmp_path, create_client, trim_count):
    client = create_client(trim_count)
    assert log_transfer.copy_log(client, tmp_path / "copy", None) == STEP_COUNT
    (result,) = verify_sources([DirectoryLog(tmp_path / "copy", lambda *_: None)], lambda *_: None)
    assert (result.first_step, result.last_step, result.problem) == (client.first_step, STEP_COUNT, None)


def test_copy_that_is_slower_than_the_trims_fails_and_leaves_no_directory(tmp_path, create_client):
    with pytest.raises(UnavailableError, match="log_retention_steps"):
        log_transfer.copy_log(create_client(4), tmp_path / "copy", None)
    assert sorted(path.name for path in tmp_path.iterdir()) == ["base", "log"]


@pytest.mark.parametrize("trim_count", [0, 1])
def test_copy_into_an_empty_directory_neither_replaces_it_nor_writes_to_its_parent(
    tmp_path, create_client, trim_count
):
    """Neither is possible for a mount point."""
    client, directory = create_client(trim_count), tmp_path / "volumes/copy"
    (directory / "lost+found").mkdir(parents=True)
    (directory / log_transfer.STAGING_DIRECTORY).mkdir()
    (directory / log_transfer.STAGING_DIRECTORY / "000000000099.segment").write_bytes(b"of a killed copy")
    inode = directory.stat().st_ino

    def check_directories(*_):
        assert list(directory.parent.iterdir()) == [directory] and not (directory / "manifest.json").exists()
        with pytest.raises(InvalidInputError, match="in use"):
            log_transfer.copy_log(client, directory, None)

    log_transfer.copy_log(client, directory, check_directories)
    assert directory.stat().st_ino == inode and not (directory / log_transfer.STAGING_DIRECTORY).exists()
    (result,) = verify_sources([DirectoryLog(directory, lambda *_: None)], lambda *_: None)
    assert (result.first_step, result.last_step, result.problem) == (client.first_step, STEP_COUNT, None)


def test_unconfirmed_copy_stays_in_an_existing_directory_and_allows_a_repeat(
    tmp_path, create_client, monkeypatch
):
    """The parent of a mount point can be read-only."""
    client, directory = create_client(0), tmp_path / "volumes/copy"
    directory.mkdir(parents=True)
    with monkeypatch.context() as patch:
        patch.setattr(log_transfer, "_compare_manifests", Mock(side_effect=UnavailableError("no majority")))
        with pytest.raises(UnavailableError, match=f"up to step {STEP_COUNT} to .*copy/unconfirmed"):
            log_transfer.copy_log(client, directory, None)
    assert list(directory.parent.iterdir()) == [directory] and not (directory / "manifest.json").exists()
    assert log_transfer.copy_log(client, directory, None) == STEP_COUNT
    sources = [DirectoryLog(path, lambda *_: None) for path in (directory, directory / "unconfirmed")]
    results = verify_sources(sources, lambda *_: None)
    assert [(result.last_step, result.problem) for result in results] == [(STEP_COUNT, None)] * 2


def test_verify_reads_a_base_snapshot_whose_step_the_coordinator_cannot_read(tmp_path, monkeypatch):
    """A trim of a short log deletes no step, so `first_step` does not show that it has a base snapshot."""
    client = Mock(**{"get_log_info.return_value": LogInfo(1, STEP_COUNT, None)})
    source = ClusterLog(client, lambda *_: None, "core")
    monkeypatch.setattr(log_transfer, "_download_file", Mock(side_effect=InvalidInputError("no such file")))
    assert source.get_base_snapshot(tmp_path) is None
    monkeypatch.setattr(log_transfer, "_download_file", lambda _, __, path, ___: path.write_bytes(bytes(16)))
    with pytest.raises(InvalidInputError, match="cannot be read"):
        source.get_base_snapshot(tmp_path)


@pytest.mark.parametrize("is_intact", [True, False])
def test_copy_from_step_1_has_the_base_snapshot_if_it_is_intact(tmp_path, create_client, is_intact):
    client, directory = create_client(0), tmp_path / "copy"
    if not is_intact:
        client.base_snapshot.write_bytes(bytes(16))
    assert log_transfer.copy_log(client, directory, None) == STEP_COUNT
    assert LogReader.open_directory(directory).has_base_snapshot == is_intact
    (result,) = verify_sources([DirectoryLog(directory, lambda *_: None)], lambda *_: None)
    assert (result.first_step, result.last_step, result.problem) == (1, STEP_COUNT, None)


def test_failed_copy_leaves_an_empty_directory_empty(tmp_path, create_client):
    (directory := tmp_path / "copy").mkdir()
    with pytest.raises(UnavailableError, match="log_retention_steps"):
        log_transfer.copy_log(create_client(4), directory, None)
    assert list(directory.iterdir()) == []


def test_manual_copies_the_log_between_the_export_and_the_trim():
    """A trim behind a later export deletes steps that were committed after the copy."""
    section = (Path(__file__).parents[2] / "docs/operations.md").read_text().partition("## The log\n")[2]
    offsets = [section.index(f"\nlivestage {command} ") for command in ("export", "log copy", "log trim")]
    assert offsets == sorted(offsets)
