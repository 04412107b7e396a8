"""Replays the copied log in a sequential loop, and compares every snapshot with that replay."""

import math
import subprocess
import sys
from collections import defaultdict
from pathlib import Path
from typing import Any

import blake3
import msgspec
import safetensors.torch

from benchmarks.audit.environments import select_environment
from benchmarks.audit.history import Evidence, History, LoggedStep
from benchmarks.audit.recorder import FINAL_SNAPSHOT_FILE, LOG_DIRECTORY
from benchmarks.audit.steps import compare_gradients, compute_gradients
from livestage.compute.delay.executor import DelayedExecutor
from livestage.compute.executor import TorchStageExecutor
from livestage.forecasting.options import parse_options
from livestage.protocol.digests import compute_stream_digest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.protocol.records import StepPlan
from livestage.protocol.revisions import apply_revision, get_revision_number
from livestage.protocol.state import StateImage
from livestage.storage.log import LogReader
from livestage.storage.snapshots import SnapshotReader

REPLAYED_SNAPSHOT_FILE = "replayed.safetensors"
COMPARISON_INTERVAL_STEPS = 16


def collect_evidence(directory: Path, history: History) -> Evidence:
    reader = LogReader.open_directory(directory / LOG_DIRECTORY)
    if reader.first_step != 1:
        raise InvalidInputError(f"the log starts at step {reader.first_step}; the audit needs it from step 1")
    output = directory / REPLAYED_SNAPSHOT_FILE
    output.unlink(missing_ok=True)
    arguments = ["replay", str(directory / LOG_DIRECTORY), f"--output={output}", "--full-state", "--cores=1"]
    command = subprocess.Popen([sys.executable, "-m", "livestage", *arguments], stdout=subprocess.DEVNULL)
    job = reader.manifest.config
    executors, references = create_executors(job, 0), create_executors(job, 0)
    rollbacks = (reader.read_record(step).spec.rollback for step in range(1, reader.last_step + 1))
    saved_states = {rollback.version: None for rollback in rollbacks if rollback is not None}
    revision, update_count = None, 0
    files_by_step = defaultdict(list)
    for export in history.list_successes("export"):
        files_by_step[export.result].append(export.request["file"])
    evidence = Evidence(
        genesis_hash=blake3.blake3(reader.manifest.job_id.encode()).hexdigest(),
        job_plans={0: get_job_plan(job)},
        initial_digests=[executor.initialize().hex() for executor in executors],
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
        if step - 1 in saved_states:
            saved_states[step - 1] = update_count, copy_images(executors)
        if record.spec.full_plan.revision != revision:
            revision, images = record.spec.full_plan.revision, copy_images(executors)
            job, number = apply_revision(reader.manifest, revision).config, get_revision_number(revision)
            evidence.job_plans[number] = get_job_plan(job)
            evidence.revised_jobs[number] = msgspec.json.decode(msgspec.json.encode(job))
            if job.python:
                select_environment(job.python)
            executors, references = create_executors(job, number), create_executors(job, number)
            load_images(executors, images)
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
                plan=describe_plan(record.spec.full_plan, job),
                sum_digests=[item.forward_input.hex() for item in record.results if record.spec.is_sharded],
                revision=get_revision_number(revision),
                restored_version=record.spec.rollback and record.spec.rollback.version,
            )
        )
        old_digest = compute_parameter_digest(executors)
        gradients = compute_gradients(executors, record.spec, bytes(batch))
        if not math.isfinite(gradients.total.loss + gradients.total.squared_norm):
            evidence.non_finite_steps.append(step)
        elif record.spec.is_sharded and not job.update_delay and step % COMPARISON_INTERVAL_STEPS == 0:
            for reference, executor in zip(references, executors, strict=True):
                reference.load(executor.capture())
            evidence.gradient_comparisons += compare_gradients(
                references, record.spec, bytes(batch), gradients
            )
        for rate in {
            executor.built.state.optimizer.optimizer.param_groups[0]["lr"] for executor in executors
        }:
            evidence.learning_rates.append((step, rate, compute_learning_rate(job, update_count)))
        digests = [executor.apply(gradients.total) for executor in executors]
        evidence.replayed_sum_digests.append(
            [compute_stream_digest(sums).hex() for sums in gradients.sums_by_stage]
        )
        if compute_parameter_digest(executors) == old_digest:
            evidence.unchanged_steps.append(step)
        else:
            update_count += 1
        if record.spec.rollback is not None:
            update_count, images = saved_states[record.spec.rollback.version]
            load_images(executors, images)
            digests = [image.descriptor.compute_state_digest() for image in images]
        evidence.replayed_digests.append([digest.hex() for digest in digests])
        compare_snapshots(step, files_by_step[step])
    if command.wait() == 0:
        compare_snapshots(reader.last_step, [REPLAYED_SNAPSHOT_FILE])
    evidence.snapshot_differences.setdefault(REPLAYED_SNAPSHOT_FILE, ["`livestage replay` failed"])
    evidence.snapshot_differences.setdefault(FINAL_SNAPSHOT_FILE, ["the final export failed"])
    return evidence


def get_job_plan(job: JobConfig) -> dict[str, Any]:
    return {
        "shard_count": job.data_parallel_size,
        "gradient_bits": job.gradient_bits if job.is_sharded else 32,
        "matmul_precision": job.matmul_precision,
        "boundary_bits": job.boundary_bits,
        "update_delay": job.update_delay,
    }


def describe_plan(plan: StepPlan, job: JobConfig) -> dict[str, Any]:
    """Like `get_job_plan`. The shard count is "auto" only for a layout that the job allows."""
    sizes = plan.shard_sizes
    ring_count = (job.target_holder_count + 3) // 2 if job.update_delay else 0
    max_count = max(job.max_shard_count, ring_count)
    is_layout = 2 <= len(sizes) == plan.shard_count <= max_count and sum(sizes) == plan.microbatch_count
    values = {key: getattr(plan, key) for key in get_job_plan(job)}
    return values | {"shard_count": "auto" if is_layout else sizes or plan.shard_count}


def compute_learning_rate(job: JobConfig, update_count: int) -> float:
    options = parse_options(job.options)
    decay = max(options.final_learning_rate_ratio, 1 - update_count / options.decay_steps)
    return options.learning_rate * min(1.0, (update_count + 1) / options.warmup_steps) * decay


def create_executors(job: JobConfig, revision_number: int) -> list[TorchStageExecutor]:
    executor_class = DelayedExecutor if job.update_delay else TorchStageExecutor
    return [executor_class(job, stage, revision_number=revision_number) for stage in range(job.stage_count)]


def copy_images(executors: list[TorchStageExecutor]) -> list[StateImage]:
    images = (executor.capture() for executor in executors)
    return [StateImage(image.descriptor, memoryview(bytes(image.data))) for image in images]


def load_images(executors: list[TorchStageExecutor], images: list[StateImage]) -> None:
    for executor, image in zip(executors, images, strict=True):
        executor.load(image)


def compute_parameter_digest(executors: list[TorchStageExecutor]) -> bytes:
    hasher = blake3.blake3()
    for executor in executors:
        for parameter in executor.module.parameters():
            hasher.update(parameter.detach().numpy().tobytes())
    return hasher.digest()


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
