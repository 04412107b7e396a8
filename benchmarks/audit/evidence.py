"""Replays the copied log in a sequential loop, and compares every snapshot with that replay."""

import math
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

import blake3
import safetensors.torch

from benchmarks.audit.history import Evidence, History, LoggedStep
from benchmarks.audit.recorder import FINAL_SNAPSHOT_FILE, LOG_DIRECTORY
from livestage.compute.executor import TorchStageExecutor
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.records import Reduction, StepSpec
from livestage.protocol.schedule import iterate_passes
from livestage.storage.log import LogReader
from livestage.storage.snapshots import SnapshotReader

REPLAYED_SNAPSHOT_FILE = "replayed.safetensors"


def collect_evidence(directory: Path, history: History) -> Evidence:
    reader = LogReader.open_directory(directory / LOG_DIRECTORY)
    if reader.first_step != 1:
        raise InvalidInputError(f"the log starts at step {reader.first_step}; the audit needs it from step 1")
    output = directory / REPLAYED_SNAPSHOT_FILE
    output.unlink(missing_ok=True)
    arguments = ["replay", str(directory / LOG_DIRECTORY), "--output", str(output), "--full-state"]
    command = subprocess.Popen([sys.executable, "-m", "livestage", *arguments], stdout=subprocess.DEVNULL)
    job = reader.manifest.config
    executors = [TorchStageExecutor(job, stage) for stage in range(job.stage_count)]
    for executor in executors:
        executor.initialize()
    files_by_step = defaultdict(list)
    for export in history.list_successes("export"):
        files_by_step[export.result].append(export.request["file"])
    evidence = Evidence(
        genesis_hash=blake3.blake3(reader.manifest.job_id.encode()).hexdigest(),
        log=[],
        coordinator_hashes={
            read.request["coordinator"]: read.result or [] for read in history.list_operations("read_log")
        },
        replayed_digests=[],
        snapshot_differences={},
    )

    def compare_snapshots(step: int, names: list[str]) -> None:
        for name in names:
            evidence.snapshot_differences[name] = find_snapshot_differences(directory / name, step, executors)

    compare_snapshots(0, files_by_step[0])
    for step in range(1, reader.last_step + 1):
        record, batch = reader.read_entry(step)
        evidence.log.append(
            LoggedStep(
                step=record.step,
                producer=record.batch.producer,
                sequence=record.batch.sequence,
                batch_digest=blake3.blake3(bytes(batch)).hexdigest(),
                previous_hash=record.previous_hash.hex(),
                record_hash=record.compute_hash().hex(),
                voters=[list(voters) for voters in record.voters],
                state_digests=[result.state_digest.hex() for result in record.results],
                learning_rate_scale=record.spec.learning_rate_scale,
                is_skipped=record.spec.is_skipped,
                controls=[(control.kind.value, control.value) for control in record.controls],
            )
        )
        old_digest = compute_parameter_digest(executors)
        digests, total = execute_step(executors, record.spec, bytes(batch))
        evidence.replayed_digests.append(digests)
        if compute_parameter_digest(executors) == old_digest:
            evidence.unchanged_steps.append(step)
        if not math.isfinite(total.loss + total.squared_norm):
            evidence.non_finite_steps.append(step)
        compare_snapshots(step, files_by_step[step])
    if command.wait() == 0:
        compare_snapshots(reader.last_step, [REPLAYED_SNAPSHOT_FILE])
    evidence.snapshot_differences.setdefault(REPLAYED_SNAPSHOT_FILE, ["`livestage replay` failed"])
    evidence.snapshot_differences.setdefault(FINAL_SNAPSHOT_FILE, ["the final export failed"])
    return evidence


def compute_parameter_digest(executors: list[TorchStageExecutor]) -> bytes:
    hasher = blake3.blake3()
    for executor in executors:
        for parameter in executor.module.parameters():
            hasher.update(parameter.detach().numpy().tobytes())
    return hasher.digest()


def execute_step(
    executors: list[TorchStageExecutor], spec: StepSpec, batch: bytes
) -> tuple[list[str], Reduction]:
    for executor in executors:
        executor.begin_step(spec, batch)
    for is_forward, index in iterate_passes(spec):
        payload = b""
        for executor in executors if is_forward else reversed(executors):
            payload = (executor.forward if is_forward else executor.backward)(index, payload)
    total = Reduction()
    for executor in [] if spec.is_skipped else reversed(executors):
        total = total.add(executor.finish_backward())
    return [executor.apply(total).hex() for executor in executors], total


def find_snapshot_differences(path: Path, step: int, executors: list[TorchStageExecutor]) -> list[str]:
    """Compare the weights as the safetensors library reads them, and the images of a full-state snapshot."""
    actual = {k: v for k, v in safetensors.torch.load_file(path).items() if not k.startswith("livestage/")}
    expected = {k: v for executor in executors for k, v in executor.module.state_dict().items()}
    differences = sorted(actual.keys() ^ expected.keys())
    for name in sorted(actual.keys() & expected.keys()):
        if actual[name].numpy().tobytes() != expected[name].numpy().tobytes():
            differences.append(name)
    with SnapshotReader(path) as reader:
        if reader.step != step:
            differences.append(f"the file names step {reader.step}")
        for stage in range(reader.stage_count):
            if bytes(reader.read_image(stage).data) != bytes(executors[stage].capture().data):
                differences.append(f"the state of stage {stage}")
    return differences
