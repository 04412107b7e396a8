"""Rebuilds the head from killed workers' files, by executing their step records on their checkpoints."""

import contextlib
import time
from pathlib import Path

from benchmarks.audit.history import DiskCensus
from livestage.compute.executor import TorchStageExecutor
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import Reduction
from livestage.storage.checkpoints import read_checkpoint
from livestage.storage.files import LocalFileSystem
from livestage.storage.step_records import decode_step_record
from livestage.storage.worker_disk import get_record_path
from livestage.testbed.cluster import LocalCluster

IN_FLIGHT_VOTE_S = 0.3


def take_disk_census(cluster: LocalCluster) -> DiskCensus:
    time.sleep(IN_FLIGHT_VOTE_S)
    record = cluster.client.get_commit_record(cluster.client.get_status().head)
    assert record is not None
    census = DiskCensus(record.step, [])
    for stage, result in enumerate(record.results):
        executor = TorchStageExecutor(cluster.manifest.config, stage)
        census.workers_by_stage.append([])
        for name in record.voters[stage]:
            with contextlib.suppress(CorruptDataError, FileNotFoundError):
                digest = rebuild_state(executor, cluster.get_data_directory(name), stage, record.step)
                if digest == result.state_digest:
                    census.workers_by_stage[stage].append(name)
    return census


def rebuild_state(executor: TorchStageExecutor, directory: Path, stage: int, step: int) -> bytes | None:
    """Return the digest of version `step` as computed from the files in `directory` alone."""
    paths = sorted(directory.glob(f"checkpoints/{stage:03d}-*.checkpoint"))
    paths = [path for path in paths if int(path.stem.partition("-")[2]) <= step]
    if not paths:
        return None
    header, image = read_checkpoint(LocalFileSystem(paths[-1].parent), paths[-1].name)
    executor.load(image)
    for next_step in range(header.version + 1, step + 1):
        path = directory / get_record_path(stage, next_step)
        record = decode_step_record(memoryview(path.read_bytes()), path.name)
        count = record.spec.microbatch_count
        executor.begin_step(record.spec, record.batch)
        for index in range(count):
            executor.forward(index, record.forward.payloads[index])
            executor.backward(index, record.backward.payloads[index])
        if count:
            executor.finish_backward()
        executor.apply(Reduction.decode(record.forward.payloads[count]) if count else Reduction())
    return executor.capture().descriptor.compute_state_digest()
