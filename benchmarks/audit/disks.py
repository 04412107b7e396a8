"""Reads what nodes store. It rebuilds a worker's state by executing its step records on its checkpoint."""

import contextlib
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import blake3
import msgspec

from benchmarks.audit.history import DiskCensus
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.executor_factory import create_stage_executor
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import CorruptDataError, LivestageError
from livestage.protocol.nodes import CoordinatorConfig, StoreConfig
from livestage.protocol.records import Reduction
from livestage.protocol.schedule import iterate_passes
from livestage.storage.checkpoints import read_checkpoint
from livestage.storage.files import LocalFileSystem
from livestage.storage.log import LogReader
from livestage.storage.step_records import decode_step_record
from livestage.storage.worker_disk import get_record_path
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.etcd import query_member

IN_FLIGHT_VOTE_S = 0.3


def take_disk_census(cluster: LocalCluster) -> DiskCensus:
    time.sleep(IN_FLIGHT_VOTE_S)
    record = cluster.client.get_commit_record(cluster.client.get_status().head)
    assert record is not None
    copies = [
        list_state_copies(
            cluster, {name: cluster.get_data_directory(name) for name in names}, stage, record.step
        )
        for stage, names in enumerate(record.voters)
    ]
    return DiskCensus(record.step, copies)


def list_state_copies(
    cluster: LocalCluster, directories: dict[str, Path], stage: int, step: int
) -> list[str]:
    """Return the workers whose `directories` rebuild the committed version `step`."""
    expected = cluster.client.get_commit_record(step).results[stage].state_digest
    executor, copies = create_stage_executor(cluster.manifest, stage, is_replaying=False), []
    for name, directory in directories.items():
        with contextlib.suppress(CorruptDataError, FileNotFoundError):
            if rebuild_state(executor, directory, stage, step) == expected:
                copies.append(name)
    return copies


def list_log_copies(cluster: LocalCluster, names: Sequence[str], step: int) -> list[str]:
    """Return those of the coordinators `names` whose log files have the steps 1 to `step`."""
    copies = []
    for name in names:
        with contextlib.suppress(LivestageError, FileNotFoundError):
            reader = LogReader.open_directory(cluster.get_data_directory(name) / "log")
            if reader.first_step == 1 and reader.last_step >= step:
                copies.append(name)
    return copies


def load_store_config(cluster: LocalCluster, name: str) -> StoreConfig:
    """The first endpoint is that of the etcd member on the host `name`."""
    return load_config(cluster.get_config_path(name), CoordinatorConfig).store


def compute_store_digests(cluster: LocalCluster) -> dict[str, str]:
    """Return the digest of each etcd member's own keys, at the newest revision that all members have."""
    stores = {name: load_store_config(cluster, name) for name in cluster.coordinator_names}

    def read_keys(store: StoreConfig, revision: int = 0) -> dict[str, Any]:
        request = {"key": "AA==", "range_end": "AA==", "revision": revision, "serializable": True}
        return query_member(store.endpoints[0], store.tls, "kv/range", request)

    revision = min(int(read_keys(store)["header"]["revision"]) for store in stores.values())
    return {
        name: blake3.blake3(msgspec.json.encode(read_keys(store, revision).get("kvs"))).hexdigest(8)
        for name, store in stores.items()
    }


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
        if record.spec.is_sharded:
            *sums, total = record.forward.payloads
            for index, payload in enumerate(sums):
                executor.load_sum(index, payload)
            executor.apply(Reduction.decode(total))
            continue
        for is_forward, index in iterate_passes(record.spec):
            if is_forward:
                executor.forward(index, record.forward.payloads[index])
            else:
                executor.backward(index, record.backward.payloads[index])
        if count:
            executor.finish_backward()
        executor.apply(Reduction.decode(record.forward.payloads[count]) if count else Reduction())
    return executor.capture().descriptor.compute_state_digest()
