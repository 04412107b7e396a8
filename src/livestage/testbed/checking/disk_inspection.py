"""Reads stopped nodes' data directories. It shares the file decoders with the product, and no decision."""

import contextlib
import mmap
from pathlib import Path

import msgspec

from livestage.protocol.digests import compute_stream_digest
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import Role
from livestage.protocol.state import describe_state
from livestage.storage import checkpoints, step_records, worker_disk
from livestage.storage.files import LocalFileSystem
from livestage.storage.log_format import LOG_DIRECTORY
from livestage.storage.log_reader import LogReader
from livestage.storage.store_copy_file import read_store_copy
from livestage.testbed.checking.history import StoredCheckpoint, StoredMembership, StoredRecord, WorkerDisk


class _Member(msgspec.Struct, array_like=True):
    """The leading fields of an item of the stored membership."""

    name: str
    address: str
    zone: str
    is_permanent: bool
    incarnation: int
    role: Role
    stage: int | None


class _MembershipDelta(msgspec.Struct):
    changed: list[_Member] = []
    removed: list[str] = []


def inspect_worker_disk(node: str, data_directory: Path, time_s: float) -> WorkerDisk:
    """Hash every checkpoint and step record, and leave out those that cannot be decoded."""
    disk = WorkerDisk(node=node, time_s=time_s, checkpoints=[], records=[])
    for path in sorted((data_directory / worker_disk.CHECKPOINT_DIRECTORY).glob("*.checkpoint")):
        with contextlib.suppress(LivestageError):
            disk.checkpoints.append(_inspect_checkpoint(path))
    for path in sorted((data_directory / worker_disk.RECORD_DIRECTORY).glob("*.record")):
        with contextlib.suppress(LivestageError):
            disk.records.append(_inspect_record(path))
    return disk


def _inspect_checkpoint(path: Path) -> StoredCheckpoint:
    header = checkpoints.read_checkpoint_header(LocalFileSystem(path.parent), path.name)
    offset = checkpoints.get_image_offset(header.descriptor)
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as mapping:
        descriptor = describe_state(memoryview(mapping)[offset : offset + header.descriptor.size])
    return StoredCheckpoint(header.stage, header.version, descriptor.compute_state_digest().hex())


def _inspect_record(path: Path) -> StoredRecord:
    record = step_records.decode_step_record(memoryview(path.read_bytes()), path.name)
    payload_count = record.spec.slice_count if record.spec.is_sharded else record.spec.microbatch_count
    forward = compute_stream_digest(record.forward.payloads[:payload_count])
    backward = compute_stream_digest(record.backward.payloads)
    return StoredRecord(record.stage, record.spec.step, forward.hex(), backward.hex())


def inspect_coordinator_log(data_directory: Path) -> dict[int, str]:
    """Return the record hash of every step that can be read."""
    hashes: dict[int, str] = {}
    with contextlib.suppress(LivestageError, OSError):
        reader = LogReader.open_directory(data_directory / LOG_DIRECTORY)
        for step in range(reader.first_step, reader.last_step + 1):
            with contextlib.suppress(LivestageError, OSError):
                hashes[step] = reader.read_record(step).compute_hash().hex()
    return hashes


def inspect_membership(data_directory: Path) -> StoredMembership:
    """Return version 0 if the coordinator has no copy of the metadata store."""
    values = read_store_copy(LocalFileSystem(data_directory))[0].values
    if "data/membership" not in values:
        return StoredMembership(version=0, stages={})
    delta = _MembershipDelta()
    if "data/membership_delta" in values:
        delta = msgspec.msgpack.decode(values["data/membership_delta"], type=_MembershipDelta)
    base = msgspec.msgpack.decode(values["data/membership"], type=list[_Member])
    stages = {
        name: member.stage
        for name, member in {member.name: member for member in base + delta.changed}.items()
        if name not in delta.removed
        and member.role in (Role.HOLDER, Role.LEARNER)
        and member.stage is not None
    }
    version = msgspec.msgpack.decode(values["guard/membership_version"], type=int)
    return StoredMembership(version=version, stages=stages)
