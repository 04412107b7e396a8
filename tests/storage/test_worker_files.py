"""The formats of a worker's files, on the real disk."""

import errno
import fcntl
import os
import random

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.records import Reduction, StepSpec
from livestage.protocol.revisions import StoredStage
from livestage.protocol.state import StateImage, describe_state
from livestage.protocol.streams import PayloadStream
from livestage.storage import checkpoints, worker_disk
from livestage.storage.files import LocalFileSystem, lock_directory
from livestage.storage.headers import HeaderFormat
from livestage.storage.step_records import StepRecord, decode_step_record, encode_step_record

seeded = settings(derandomize=True, max_examples=200, deadline=None, database=None)


def encode_record(payloads, batch=b"batch"):
    streams = [PayloadStream([*payloads, Reduction(1.0, 2.0).encode()]) for _ in range(2)]
    record = StepRecord(2, StepSpec(9, b"d" * 32, 8, len(payloads)), batch, *streams)
    return bytearray(b"".join(encode_step_record(record)))


@seeded
@given(st.lists(st.binary(max_size=40), min_size=1, max_size=5), st.binary(max_size=40))
def test_step_record_round_trips(payloads, batch):
    record = decode_step_record(memoryview(encode_record(payloads, batch)), "record")
    assert (record.stage, record.spec.step, record.batch) == (2, 9, batch)
    assert record.forward.payloads[:-1] == record.backward.payloads[:-1] == payloads


def test_every_flipped_bit_and_truncation_of_a_step_record_is_detected():
    data = encode_record([b"first", b"", b"third"])
    for offset in range(len(data)):
        flipped = bytearray(data)
        flipped[offset] ^= 1 << offset % 8
        for damaged in (flipped, data[:offset]):
            with pytest.raises(CorruptDataError, match="record 9"):
                decode_step_record(memoryview(damaged), "record 9")


@seeded
@given(st.binary(max_size=200))
def test_arbitrary_bytes_are_not_a_step_record(data):
    with pytest.raises(CorruptDataError):
        decode_step_record(memoryview(b"LVSTGREC" + data), "record")


def test_newer_format_version_is_refused_and_not_treated_as_damage():
    data = HeaderFormat(b"LVSTGREC", 2, int).encode(5)
    with pytest.raises(InvalidInputError, match="format version 2"):
        decode_step_record(memoryview(data), "record")


@pytest.mark.parametrize("size", [1, 100_000, (9 << 20) + 13])
def test_checkpoint_round_trips_and_detects_a_flipped_bit(tmp_path, size):
    file_system = LocalFileSystem(tmp_path)
    data = memoryview(random.Random(size).randbytes(size))
    image = StateImage(describe_state(data), data)
    header = checkpoints.CheckpointHeader(1, 40, image.descriptor)
    checkpoints.write_checkpoint_header(file_system, "file", header)
    checkpoints.write_checkpoint_chunks(file_system, "file", image, range(image.descriptor.chunk_count))
    loaded_header, loaded = checkpoints.read_checkpoint(file_system, "file")
    assert (loaded_header, loaded.data) == (header, data)
    file_system.write("file", file_system.get_size("file") - 1, [bytes([data[-1] ^ 4])])
    with pytest.raises(CorruptDataError, match=f"chunk {image.descriptor.chunk_count - 1} "):
        checkpoints.read_checkpoint(file_system, "file")


def test_large_write_of_uneven_parts_keeps_every_byte(tmp_path):
    generator = random.Random(1)
    parts = [generator.randbytes(size) for size in (77, 0, 5 << 20, 1, (3 << 20) + 5, 9)]
    LocalFileSystem(tmp_path).write("file", 4096, parts)
    assert (tmp_path / "file").read_bytes() == bytes(4096) + b"".join(parts)


def test_data_directory_is_tied_to_one_job_and_one_process(tmp_path):
    file_system = LocalFileSystem(tmp_path)
    assert worker_disk.open_worker_disk(file_system, "job-a") == (None, None)
    with pytest.raises(InvalidInputError, match=r"job-a.*job-b"):
        worker_disk.open_worker_disk(file_system, "job-b")
    with lock_directory(tmp_path), pytest.raises(InvalidInputError, match="in use"), lock_directory(tmp_path):
        pass


def test_claiming_a_stage_keeps_its_files_and_foreign_files_only(tmp_path):
    file_system = LocalFileSystem(tmp_path)
    worker_disk.open_worker_disk(file_system, "job")
    kept = [worker_disk.get_checkpoint_path(1, 5), worker_disk.get_record_path(1, 6), "records/notes.txt"]
    for path in [*kept, worker_disk.get_checkpoint_path(2, 5), worker_disk.get_record_path(1, 7) + ".tmp"]:
        file_system.write(path, 0, [b"abc"])
    assert worker_disk.claim_stage_files(file_system, 1) == worker_disk.StageFiles([5], {6: 3})
    assert sorted(str(path.relative_to(tmp_path)) for path in tmp_path.glob("*/*")) == sorted(kept)


def test_large_write_completes_where_direct_writes_need_a_larger_alignment(tmp_path, monkeypatch):
    write = os.pwrite

    def refuse_direct_write(descriptor, data, offset):
        if offset and fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT:
            raise OSError(errno.EINVAL, "Invalid argument")
        return write(descriptor, data, offset)

    monkeypatch.setattr(os, "pwrite", refuse_direct_write)
    data = random.Random(1).randbytes(9 << 20)
    LocalFileSystem(tmp_path).write("file", 0, [data])
    assert (tmp_path / "file").read_bytes() == data


def test_directory_with_an_unreadable_parent_is_usable(tmp_path, monkeypatch):
    open_path = os.open

    def refuse_parent(path, *arguments):
        if path == tmp_path:
            raise PermissionError(errno.EACCES, "Permission denied")
        return open_path(path, *arguments)

    (tmp_path / "home").mkdir()
    monkeypatch.setattr(os, "open", refuse_parent)
    LocalFileSystem(tmp_path / "home").write("file", 0, [b"data"])
    assert (tmp_path / "home" / "file").read_bytes() == b"data"


def test_damaged_identity_on_a_full_disk_leaves_the_checkpoint_available(tmp_path, monkeypatch):
    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    file_system = LocalFileSystem(tmp_path)
    worker_disk.open_worker_disk(file_system, "job")
    for path in ("identity", worker_disk.get_checkpoint_path(3, 5)):
        file_system.write(path, 0, [b"abc"])
    monkeypatch.setattr(file_system, "write", fail_write)
    checkpoint, damage = worker_disk.open_worker_disk(file_system, "job")
    assert checkpoint.stage == 3 and "identity" in damage


def test_failed_sync_evicts_the_cached_pages(tmp_path, monkeypatch):
    def fail_sync(descriptor):
        raise OSError(errno.EIO, "Input/output error")

    file_system, calls = LocalFileSystem(tmp_path), []
    file_system.write("file", 0, [b"data"])
    monkeypatch.setattr(os, "fsync", fail_sync)
    monkeypatch.setattr(os, "posix_fadvise", lambda _, *arguments: calls.append(arguments))
    with pytest.raises(OSError, match="Input/output"):
        file_system.sync_file("file")
    assert calls == [(0, 0, os.POSIX_FADV_DONTNEED)]


def test_image_of_a_committed_split_is_reported_and_outlasts_the_loss_of_the_stage(tmp_path):
    file_system = LocalFileSystem(tmp_path)
    worker_disk.open_worker_disk(file_system, "job")
    for path in (worker_disk.get_checkpoint_path(0, 4), worker_disk.get_split_path(2, 9)):
        file_system.write(path, 0, [b"state"])
    assert worker_disk.open_worker_disk(file_system, "job") == (StoredStage(0, 4), None)
    worker_disk.delete_incomplete_files(file_system, split_step=9)
    assert worker_disk.find_split_image(file_system) == StoredStage(2, 9)
    worker_disk.delete_incomplete_files(file_system, split_step=0)
    assert worker_disk.find_split_image(file_system) is None


def test_interrupted_claim_reports_the_checkpoint_of_the_newer_split(tmp_path):
    file_system = LocalFileSystem(tmp_path)
    worker_disk.open_worker_disk(file_system, "job")
    for stage, version in ((0, 4), (1, 9), (2, 4)):
        file_system.write(worker_disk.get_checkpoint_path(stage, version), 0, [b"state"])
    assert worker_disk.open_worker_disk(file_system, "job") == (StoredStage(1, 9), None)
