"""Damage to a manifest, a sector or an initial snapshot is detected, and destroys no intact copy."""

import errno
import io
import json
from pathlib import Path
from unittest.mock import Mock

import numpy
import pytest
import safetensors.numpy
from msgspec import UNSET
from msgspec.structs import replace

from livestage.coordinator.process import OWNER_FILE, _claim_data_directory
from livestage.coordinator.snapshots.directory import SnapshotDirectory
from livestage.coordinator.snapshots.initial import InitialSnapshot
from livestage.protocol.config_files import load_config, load_manifest, save_manifest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.provisioning.fleet import FleetCoordinator, create_fleet, update_fleet
from livestage.storage import log_format
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LogDamageError, LogReader, LogWriter
from livestage.storage.snapshots import INITIAL_SNAPSHOT_FILE, SnapshotReader
from tests.support.bit_flips import flip_byte
from tests.support.fleets import FLEET
from tests.support.log_files import MANIFEST, create_entries, open_writer, read_entries


def test_damaged_job_id_of_a_trimmed_log_is_rewritten(tmp_path):
    open_writer(tmp_path).discard_prefix(257)
    with pytest.raises(InvalidInputError, match="'job', expected 'other'"):
        open_writer(tmp_path, replace(MANIFEST, job_id="other"))
    path = tmp_path / "manifest.json"
    flip_byte(path, path.read_bytes().index(b'"job_id": "job"') + 12)
    assert len(open_writer(tmp_path).problems) == 1
    assert LogReader.open_directory(tmp_path).manifest == MANIFEST


def test_damaged_node_manifest_is_refused(tmp_path):
    save_manifest(path := tmp_path / "node.json", MANIFEST)
    path.write_text(path.read_text().replace('"seed": 0', '"seed": 4'))
    with pytest.raises(CorruptDataError, match=r"node\.json does not match its checksum"):
        load_manifest(path)


def test_log_of_an_earlier_release_gains_a_checksum_and_then_refuses_a_damaged_node_manifest(tmp_path):
    open_writer(tmp_path)
    document = json.loads((path := tmp_path / "manifest.json").read_text())
    path.write_text(json.dumps({key: value for key, value in document.items() if key != "checksum"}))
    assert open_writer(tmp_path).problems == []
    with pytest.raises(InvalidInputError, match="the node's manifest differs"):
        open_writer(tmp_path, replace(MANIFEST, config=replace(MANIFEST.config, seed=4)))
    assert json.loads(path.read_text()) == document


class BadSectorFileSystem(LocalFileSystem):
    """Reads of `bad_offset` in a segment fail until it is written."""

    bad_offset = -1

    def read(self, path, offset=0, length=None):
        data = super().read(path, offset, length)
        if path.endswith(".segment") and offset <= self.bad_offset < offset + len(data):
            raise OSError(errno.EIO, "Input/output error")
        return data

    def write(self, path, offset, parts):
        if path.endswith(".segment") and offset <= self.bad_offset < offset + sum(map(len, parts)):
            self.bad_offset = -1
        super().write(path, offset, parts)


@pytest.mark.parametrize("step", [2, 3])
@pytest.mark.parametrize("entry_offset", [0, log_format.HEADER_SIZE])
def test_unreadable_entry_is_damage_and_is_never_truncated(tmp_path, step, entry_offset):
    file_system, entries = BadSectorFileSystem(tmp_path), create_entries(3)
    writer = LogWriter(file_system, MANIFEST, "")
    writer.append_entries(entries)
    file_system.bad_offset = writer.segments.find_offset(step) + entry_offset
    with pytest.raises(LogDamageError, match=f"step {step} .*Input/output error"):
        writer.segments.read_entry(step)
    writer = LogWriter(file_system, MANIFEST, "")
    assert writer.last_step == step - 1 and read_entries(tmp_path) == entries
    writer.append_entries(entries[:step])
    assert (writer.last_step, file_system.bad_offset) == (3, -1)


def test_unreadable_trim_marker_is_rewritten(tmp_path, monkeypatch):
    monkeypatch.setattr(log_format, "STEPS_PER_SEGMENT", 4)
    path = tmp_path / log_format.TRIM_FILE

    class BadMarkerFileSystem(LocalFileSystem):
        def read(self, name, offset=0, length=None):
            if name == log_format.TRIM_FILE and path.stat().st_ino == bad_inode:
                raise OSError(errno.EIO, "Input/output error")
            return super().read(name, offset, length)

    writer, entries = open_writer(tmp_path), create_entries(7)
    writer.discard_prefix(5)
    writer.append_entries(entries)
    bad_inode = path.stat().st_ino
    writer = LogWriter(BadMarkerFileSystem(tmp_path), MANIFEST, "")
    assert (writer.first_step, writer.last_step, len(writer.problems)) == (5, 7, 1)
    assert writer.segments.read_first_step() == 5


def test_snapshots_are_deleted_only_if_that_frees_enough_space(tmp_path, monkeypatch):
    directory = SnapshotDirectory(tmp_path)
    directory.create_directory()
    for step in (1, 2, 3):
        directory.get_path(step).write_bytes(bytes(10))
    monkeypatch.setattr(directory, "get_free_bytes", lambda: 100 - 10 * len(directory.list_steps()))
    assert (directory.reserve_space(91, [2, 1]), directory.list_steps()) == (70, (1, 2, 3))
    assert (directory.reserve_space(80, [2, 1]), directory.list_steps()) == (80, (2, 3))


def create_snapshot_fleet(directory: Path, has_checksum: bool):
    path = directory / "weights.safetensors"
    safetensors.numpy.save_file({"weight": numpy.arange(8.0)}, path)
    with SnapshotReader(path) as reader:
        checksum = reader.compute_checksum() if has_checksum else UNSET
    config = replace(MANIFEST.config, initial_snapshot=str(path))
    manifest = replace(MANIFEST, config=config, initial_snapshot_checksum=checksum)
    return create_fleet(directory / "fleet", manifest, FLEET), manifest, path


@pytest.mark.parametrize("has_checksum", [True, False])
def test_added_coordinator_never_gets_a_replaced_initial_snapshot(tmp_path, has_checksum):
    fleet, _, path = create_snapshot_fleet(tmp_path, has_checksum)
    expected, nodes = path.read_bytes(), fleet.directory / "nodes"
    flip_byte(path, -1)
    added = FleetCoordinator(name="added", host="127.0.0.2")
    changed = replace(FLEET, coordinators=(*FLEET.coordinators, added))
    (nodes / "core").rename(tmp_path / "core")
    with pytest.raises(InvalidInputError, match="needs the job's initial_snapshot"):
        update_fleet(fleet.directory, changed)
    (tmp_path / "core").rename(nodes / "core")
    update_fleet(fleet.directory, changed)
    assert (nodes / "added" / INITIAL_SNAPSHOT_FILE).read_bytes() == expected


@pytest.mark.parametrize("has_checksum", [True, False])
def test_scrub_repairs_the_initial_snapshot_only_from_an_intact_file(tmp_path, has_checksum):
    fleet, manifest, path = create_snapshot_fleet(tmp_path, has_checksum)
    config = load_config(fleet.coordinator_config_paths["core"], CoordinatorConfig)
    source = Path(config.manifest).with_name(INITIAL_SNAPSHOT_FILE)
    target = Path(config.data_directory, "log", INITIAL_SNAPSHOT_FILE)
    snapshot = InitialSnapshot(config, manifest)
    snapshot.add_to_log()
    assert snapshot.scrub_files() is None
    flip_byte(target, -1)
    assert "rewritten" in snapshot.scrub_files()
    flip_byte(source, -1)
    InitialSnapshot(config, manifest).add_to_log()
    assert str(source) in snapshot.scrub_files()
    assert target.read_bytes() == path.read_bytes()
    flip_byte(target, -1)
    with pytest.raises(CorruptDataError, match="another coordinator's file"):
        snapshot.scrub_files()


def test_bad_sector_in_a_snapshot_header_is_found_before_the_file_is_mapped(tmp_path, monkeypatch):
    """The kernel reports a bad sector of a mapped file with SIGBUS."""

    class BadSectorFile(io.BytesIO):
        def read(self, size):
            if self.tell() + size > 20:
                raise OSError(errno.EIO, "Input/output error")
            return super().read(size)

    safetensors.numpy.save_file({"weight": numpy.ones(2)}, path := tmp_path / "base.safetensors")
    file = BadSectorFile(path.read_bytes())
    monkeypatch.setattr(Path, "open", lambda *_: file)
    monkeypatch.setattr(safetensors, "safe_open", Mock(side_effect=AssertionError("the file was mapped")))
    with pytest.raises(InvalidInputError, match="Input/output error"):
        SnapshotReader(path)
    assert file.closed


def test_bad_sector_in_the_owner_file_is_repaired(tmp_path, monkeypatch):
    file_system = LocalFileSystem(tmp_path)
    assert _claim_data_directory(file_system, Mock(), "job") is None
    monkeypatch.setattr(file_system, "read", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
    assert f"{OWNER_FILE} was damaged" in _claim_data_directory(file_system, Mock(), "job")
