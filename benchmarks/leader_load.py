"""The load of a large fleet on three real coordinators with etcd, over TLS on loopback.

The workers compute nothing. They send a holder's heartbeats, witnesses and votes, and all vote `VOTE_DELAY_S`
after a view lists a step. A step's *overhead* is its time from submission to commit, less that delay.
"""

import asyncio
import contextlib
import gc
import math
import multiprocessing
import os
import statistics
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial
from pathlib import Path
from typing import TextIO

import msgspec
import typer
from msgspec.structs import replace

from benchmarks.peers.launch import create_job
from benchmarks.peers.workload import Workload, create_batch
from livestage.compute.manifest import build_manifest
from livestage.protocol.config_files import load_config
from livestage.protocol.digests import combine_digests, compute_digest
from livestage.protocol.heartbeats import compute_heartbeat_interval
from livestage.protocol.job import JobManifest
from livestage.protocol.messages import NO_VERSION, Heartbeat, Message, View, ViewDelta, Vote, WorkerCounters
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.records import Reduction, StageResult, StepSpec
from livestage.protocol.replication import StoreWitness
from livestage.protocol.shards import ShardResult, SumResult
from livestage.protocol.timeouts import TIMEOUTS
from livestage.protocol.view_deltas import apply_delta
from livestage.testbed.cluster import LocalCluster, get_worker_name
from livestage.transport.environment import AsyncioEnvironment, run_event_loop

STEP_PERIOD_S = 2.0
VOTE_DELAY_S = 1.2
STATE_BYTES = 990_000_000
"""As in the reference job. It determines the number of slices, and so the size of a vote."""
WARM_UP_STEP_COUNT = 3
CRASH_STEP_COUNT = 4
START_INTERVAL_S = 0.03
"""Between two workers of a process, whose TLS handshakes would otherwise exceed their timeout."""
TIMEOUT_S = 120.0
DIGEST = compute_digest(b"")


@cache
def create_sums(shard_count: int, slice_count: int) -> tuple[tuple[SumResult, ...], bytes]:
    input_digest = combine_digests([DIGEST] * shard_count)
    sums = tuple(SumResult(index, input_digest, DIGEST) for index in range(slice_count))
    return sums, combine_digests([DIGEST] * slice_count)


def create_vote(view: View, spec: StepSpec, state_digest: bytes) -> Vote:
    result = StageResult(DIGEST, DIGEST, DIGEST, DIGEST, state_digest)
    vote = Vote(
        view.incarnation,
        view.epoch,
        spec.step,
        view.generation,
        spec.compute_digest(),
        state_digest,
        result,
        Reduction(),
    )
    if (assignment := view.get_assignment(spec.step)) is None:
        return vote
    name, (sums, sums_digest) = view.recipient, create_sums(spec.shard_count, spec.slice_count)
    return replace(
        vote,
        result=replace(result, forward_input=sums_digest, forward_output=b""),
        shards=tuple(
            ShardResult(shard, DIGEST, DIGEST, DIGEST, DIGEST, (DIGEST,) * spec.slice_count)
            for shard in assignment.own.list_shards(name)
        ),
        sums=tuple(item for item in sums if name in assignment.own.get_reducers(item.slice_index)),
    )


class SyntheticWorker:
    def __init__(self, config: WorkerConfig, manifest: JobManifest, log_stream: TextIO) -> None:
        self._config = config
        self._manifest = manifest
        self._environment = AsyncioEnvironment(
            config.name, config.tls, manifest.job_id, log_stream=log_stream
        )
        self._view: View | None = None
        self._listed_step = self._finished_step = 0
        self._heartbeat_interval_s = compute_heartbeat_interval(manifest.config)
        self._broadcast_time, self._vote_time = 0.0, math.inf
        self._heartbeat = Heartbeat(
            incarnation=1,
            address=config.address,
            zone=config.zone,
            is_permanent=False,
            refusal=None,
            drain_remaining_s=None,
            term=0,
            view_sequence=0,
            membership_version=0,
            epoch=0,
            disk_stage=None,
            base_version=NO_VERSION,
            durable_version=NO_VERSION,
            durable_digest=b"",
            step_busy_s=VOTE_DELAY_S,
            progress=None,
            failure=None,
            disk_error=None,
            last_corruption=None,
            is_waiting_for_input=False,
            is_computing=False,
            link_mbps=None,
            counters=WorkerCounters(),
            skipped_tick_count=round(self._heartbeat_interval_s / TIMEOUTS.tick_s) - 1,
        )

    def start(self) -> None:
        environment = self._environment
        environment.set_message_handler(self._handle_message)
        environment.listen(self._config.address)
        for coordinator in self._config.coordinators:
            environment.set_address(coordinator.name, coordinator.address)
        environment.call_later(environment.random.uniform(0, TIMEOUTS.silence_s), self._handle_tick)

    def _handle_tick(self) -> None:
        """It skips the ticks without a heartbeat, so that thousands of workers fit on a few cores."""
        now = self._environment.get_time()
        self._environment.call_later(self._heartbeat_interval_s, self._handle_tick)
        if self._view is None or now >= self._broadcast_time:
            self._broadcast_time = now + TIMEOUTS.silence_s - self._heartbeat_interval_s / 2
            for coordinator in self._config.coordinators:
                self._environment.send(coordinator.name, self._heartbeat)
        else:
            self._environment.send(self._view.leader, self._heartbeat)
        if now >= self._vote_time:
            self._send_vote()

    def _handle_message(self, sender: str, message: Message) -> None:
        if isinstance(message, View):
            self._handle_view(message)
        elif isinstance(message, ViewDelta):
            if (view := apply_delta(self._view, message)) is None:
                self._heartbeat = replace(self._heartbeat, has_missed_view=True)
            else:
                self._handle_view(view)
        elif isinstance(message, StoreWitness) and message.witness > self._heartbeat.witness:
            self._heartbeat = replace(self._heartbeat, witness=message.witness)
            if message.is_awaited:
                self._environment.send(sender, self._heartbeat)

    def _handle_view(self, view: View) -> None:
        old = self._view
        if old is not None and (view.term, view.sequence) <= (old.term, old.sequence):
            return
        self._view = view
        self._heartbeat = replace(
            self._heartbeat,
            term=view.term,
            has_missed_view=False,
            view_sequence=view.sequence,
            membership_version=view.membership_version,
            epoch=view.epoch,
            passed_probe=view.probe,
            revocation_tag=view.revocation_tag,
            disk_stage=view.stage,
            base_version=NO_VERSION if view.stage is None else 0,
            durable_version=NO_VERSION if view.stage is None else view.head,
            durable_digest=b"" if view.stage is None else self._manifest.stages[view.stage].initial_digest,
        )
        for spec in view.pending:
            if spec.step > self._listed_step:
                self._listed_step = spec.step
                self._environment.call_later(VOTE_DELAY_S, partial(self._finish_step, spec.step))
        if old is None or (view.term, view.role) != (old.term, old.role):
            self._environment.send(view.leader, self._heartbeat)
        if old is None or (view.term, view.head) != (old.term, old.head):
            self._send_vote()

    def _finish_step(self, step: int) -> None:
        self._finished_step = max(self._finished_step, step)
        self._send_vote()

    def _send_vote(self) -> None:
        view = self._view
        if view is not None and view.pending and view.head < self._finished_step:
            self._vote_time = self._environment.get_time() + TIMEOUTS.retry_s
            vote = create_vote(view, view.pending[0], self._heartbeat.durable_digest)
            self._environment.send(view.leader, vote)


def run_workers(config_paths: list[Path], manifest: JobManifest) -> None:
    async def serve(log_stream: TextIO) -> None:
        configs = [load_config(path, WorkerConfig) for path in config_paths]
        for worker in [SyntheticWorker(config, manifest, log_stream) for config in configs]:
            worker.start()
            await asyncio.sleep(START_INTERVAL_S)
        gc.disable()  # A collection would pause hundreds of workers at once.
        await asyncio.Future()

    with open(os.devnull, "w") as log_stream:
        run_event_loop(serve(log_stream))


def create_manifest(workload: Workload, stage_count: int, holder_count: int, shard_count: int) -> JobManifest:
    manifest = build_manifest(create_job(workload, shard_count, holder_count))
    job = replace(manifest.config, stage_count=stage_count, data_parallel_size=shard_count, gradient_bits=2)
    stage = replace(manifest.stages[0], state_bytes=STATE_BYTES)
    return replace(manifest, config=job, stages=(stage,) * stage_count)


def measure_overheads(cluster: LocalCluster, workload: Workload, step_count: int) -> list[float]:
    first_step, start_time = cluster.client.get_status().tail + 1, time.monotonic()

    def measure_overhead(step: int, due_time: float) -> float:
        with cluster.create_client() as client:
            client.wait_for_commit(step, TIMEOUT_S)
        return time.monotonic() - due_time - VOTE_DELAY_S

    with ThreadPoolExecutor(step_count) as pool:
        futures = []
        for index, step in enumerate(range(first_step, first_step + step_count)):
            cluster.client.submit_batch(create_batch(workload, step), "load", step)
            futures.append(pool.submit(measure_overhead, step, start_time + index * STEP_PERIOD_S))
            time.sleep(max(0.0, start_time + (index + 1) * STEP_PERIOD_S - time.monotonic()))
    return [future.result() for future in futures]


def print_figures(cluster: LocalCluster, workload: Workload, step_count: int) -> None:
    cluster.wait_for_status(
        lambda status: all(len(stage.holders) == status.configured_holders for stage in status.stages),
        TIMEOUT_S,
    )
    measure_overheads(cluster, workload, WARM_UP_STEP_COUNT)
    leader, before, start_time = cluster.get_leader(), cluster.read_usage(), time.monotonic()
    print(f"{leader} leads, with process id {cluster.get_pid(leader)}", flush=True)
    overheads_s = measure_overheads(cluster, workload, step_count)
    elapsed_s = time.monotonic() - start_time
    for name, usage in cluster.read_usage().items():
        print(f"{name}: {(usage.cpu_s - before[name].cpu_s) / elapsed_s:.3f} cores")
    status = cluster.client.get_status()
    print(f"holders: {sum(len(stage.holders) for stage in status.stages)}")
    print(
        f"commit record: {len(msgspec.msgpack.encode(cluster.client.get_commit_record(status.head)))} bytes"
    )
    print(f"overhead: median {statistics.median(overheads_s):.3f} s, longest {max(overheads_s):.3f} s")
    with ThreadPoolExecutor(1) as pool:
        crash_overheads_s = pool.submit(measure_overheads, cluster, workload, CRASH_STEP_COUNT)
        time.sleep(STEP_PERIOD_S + VOTE_DELAY_S)
        cluster.kill_node(leader)
    print(f"overhead with a crash of the leader as the votes arrive: {max(crash_overheads_s.result()):.3f} s")


def main(stages: int = 96, holders: int = 10, shards: int = 4, steps: int = 10, processes: int = 4) -> None:
    workload = Workload("dense", 16, 16 * shards, stage_count=1)
    manifest, worker_count = create_manifest(workload, stages, holders, shards), stages * holders
    names = [get_worker_name(index) for index in range(worker_count)]
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(
            LocalCluster(directory, manifest, worker_count, zone_count=30, store="etcd", stopped_nodes=names)
        )
        for index in range(processes):
            paths = list(map(cluster.get_config_path, names[index::processes]))
            process = multiprocessing.get_context("spawn").Process(target=run_workers, args=(paths, manifest))
            process.start()
            stack.callback(process.kill)
        for name in cluster.coordinator_names:
            cluster.wait_until(partial(cluster.client.override_start, name))
        print_figures(cluster, workload, steps)


if __name__ == "__main__":
    typer.run(main)
