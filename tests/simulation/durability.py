"""Decides what a worker's disk would rebuild after a power loss that drops every unsynced operation."""

from livestage.protocol.digests import compute_stream_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.state import describe_state
from livestage.storage.checkpoints import read_checkpoint
from livestage.storage.step_records import decode_step_record
from livestage.storage.worker_disk import (
    CHECKPOINT_DIRECTORY,
    RECORD_DIRECTORY,
    get_record_path,
    get_split_path,
)
from tests.simulation.cluster import Cluster
from tests.simulation.disk import Inode, VirtualDisk


class DiskInspector:
    """A checkpoint must have the reference's state, and each later record the reference's inputs."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster

    def can_rebuild(self, disk: VirtualDisk, stage: int, version: int | None) -> bool:
        """`None` accepts any committed version."""
        if CHECKPOINT_DIRECTORY not in disk.directories:
            return False
        checkpoints, split_step = (
            disk.directories[CHECKPOINT_DIRECTORY].durable_entries,
            self._cluster.split_step,
        )
        starts = [
            self._inspect_checkpoint(inode, stage)
            for name, inode in checkpoints.items()
            if name.endswith(".checkpoint") or get_split_path(stage, split_step).endswith(f"/{name}")
        ]
        starts = [start for start in starts if start is not None and start >= split_step]
        starts = [start for start in starts if version is None or start <= version]
        if version is None or not starts:
            return bool(starts)
        records = disk.directories[RECORD_DIRECTORY].durable_entries
        return all(
            self._is_record_valid(records.get(get_record_path(stage, step).partition("/")[2]), stage, step)
            for step in range(version, max(starts), -1)
        )

    def _inspect_checkpoint(self, inode: Inode, stage: int) -> int | None:
        if inode.verdict is not None:
            return inode.verdict[1] if inode.verdict[0] == stage else None
        disk = VirtualDisk()
        disk.write("checkpoint", 0, [inode.durable_data])
        try:
            header, image = read_checkpoint(disk, "checkpoint")
        except CorruptDataError:
            return None
        expected = self._cluster.reference.state_digests[header.version : header.version + 1]
        if (
            not expected
            or (describe_state(image.data).compute_state_digest(),) != expected[0][stage : stage + 1]
        ):
            return None
        inode.verdict = (stage, header.version)
        return header.version

    def _is_record_valid(self, inode: Inode | None, stage: int, step: int) -> bool:
        if inode is None:
            return False
        if inode.verdict == (stage, step):
            return True
        try:
            record = decode_step_record(memoryview(bytes(inode.durable_data)), "record")
        except CorruptDataError:
            return False
        expected = self._cluster.reference.steps[step]
        result, is_sharded = expected.results[stage], expected.spec.is_sharded
        count = expected.spec.slice_count if is_sharded else expected.spec.microbatch_count
        needs_batch = count > 0 and not is_sharded and stage in (0, len(expected.results) - 1)
        has_batch = record.batch == (expected.batch if needs_batch else b"")
        if expected.spec.rollback is not None:
            has_batch = describe_state(record.batch).compute_state_digest() == result.state_digest
        is_valid = (
            record.spec == expected.spec
            and has_batch
            and compute_stream_digest(record.forward.payloads[:count]) == result.forward_input
            and compute_stream_digest(record.backward.payloads)
            == (compute_stream_digest(()) if is_sharded else result.backward_input)
            and (count == 0 or record.forward.payloads[count:] == [expected.reduction.encode()])
        )
        inode.verdict = (stage, step) if is_valid else None
        return is_valid
