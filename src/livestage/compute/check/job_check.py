"""Tries a job's model before a fleet does: shapes, determinism, sizes and compute time."""

import gc
import math
import time
from collections.abc import Callable

from msgspec import Struct
from msgspec.structs import replace

from livestage.compute.check.splitting import find_microbatch_effect
from livestage.compute.check.trial import ExampleStep, report_model_errors, run_stage_passes
from livestage.compute.executor import TorchStageExecutor, construct_model
from livestage.compute.manifest import build_manifest
from livestage.compute.tensors import decode_payload, get_dtype_name
from livestage.compute.training_mode import iterate_evaluation_modules
from livestage.protocol.digests import Buffer, compute_stream_digest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, JobManifest
from livestage.protocol.schedule import get_max_microbatch_count
from livestage.storage.memory import release_freed_memory


class StageProfile(Struct, frozen=True, kw_only=True):
    """One stage on the example batch. Times are per step, on this host."""

    output_shapes: list[str]
    """For the first microbatch."""
    state_bytes: int
    activation_bytes: int
    gradient_bytes: int
    """Sent to the previous stage."""
    forward_s: float
    backward_s: float
    update_s: float
    """Weight gradients, the optimizer and the digest."""
    attributes: list[str] = []
    """The plain attributes that are part of the state."""
    host_reads: list[str] = []
    """The reads of a clock or the like for which the stage computes each step twice."""
    evaluation_modules: list[str] = []
    """The submodules that stay in evaluation mode."""

    @property
    def compute_s(self) -> float:
        return self.forward_s + self.backward_s + self.update_s


class JobProfile(Struct, frozen=True):
    manifest: JobManifest
    row_count: int
    batch_bytes: int
    microbatch_count: int
    stages: list[StageProfile]
    microbatch_effect: str | None = None
    """A result that depends on the microbatch count, as batch normalization's does."""


def profile_job(config: JobConfig, on_progress: Callable[[], None] = lambda: None) -> JobProfile:
    """Raise `InvalidInputError` unless the model runs and is deterministic. Two progress calls per stage."""
    manifest = build_manifest(config, lambda stage: on_progress())
    model = construct_model(config)
    example = ExampleStep.create(model.create_example_batch(), get_max_microbatch_count(manifest))
    payloads: list[Buffer] = [b""] * example.spec.microbatch_count
    stages = []
    for stage in range(config.stage_count):
        with report_model_errors(f"stage {stage}"):
            profile, payloads = _profile_stage(manifest, stage, example, payloads)
        stages.append(profile)
        gc.collect()  # Modules and optimizers have reference cycles.
        release_freed_memory()
        on_progress()
    with report_model_errors("the whole example batch as one microbatch"):
        rows = example.resize(max(2, example.spec.row_count), get_max_microbatch_count(manifest))
        effect = find_microbatch_effect(manifest.config, rows)
    return JobProfile(manifest, example.spec.row_count, len(example.batch), len(payloads), stages, effect)


def _profile_stage(
    manifest: JobManifest, stage: int, example: ExampleStep, inputs: list[Buffer]
) -> tuple[StageProfile, list[Buffer]]:
    """Run two steps, then repeat the second in a new executor, as a server that takes over the stage does."""
    executor = TorchStageExecutor(manifest.config, stage, expects_pins=False)
    executor.prepare()
    if executor.initialize() != manifest.stages[stage].initial_digest:
        raise InvalidInputError(
            "two builds gave different initial weights; the model may read a file or a library's state"
        )
    _run_step(executor, example, inputs)
    image = executor.capture()
    example = ExampleStep(replace(example.spec, step=2), example.batch)
    profile, outputs, digests = _run_step(executor, example, inputs)
    executor = TorchStageExecutor(manifest.config, stage, expects_pins=False)
    gc.collect()
    executor.load(image)
    repeated_digests = _run_step(executor, example, inputs)[2]
    if differences := [name for name in digests if digests[name] != repeated_digests.get(name)]:
        raise InvalidInputError(
            f"the model is not deterministic: a repeated step gave different {differences[0]}. It may "
            "read a file, or keep state inside an object of another library"
        )
    return profile, outputs


def _run_step(
    executor: TorchStageExecutor, example: ExampleStep, inputs: list[Buffer]
) -> tuple[StageProfile, list[Buffer], dict[str, bytes]]:
    run = run_stage_passes(executor, example, inputs)
    started = time.perf_counter()
    reduction = executor.finish_backward()
    if not math.isfinite(reduction.loss + reduction.squared_norm):
        raise InvalidInputError(f"the example batch gives {reduction}; expected finite values")
    host_reads = executor.list_host_reads()
    state_digest = executor.apply(reduction)
    update_s = time.perf_counter() - started
    tensors = decode_payload(run.outputs[0]) if run.outputs[0] else []
    attributes = executor.built.state.capture_attributes(example.spec).get_carried_values()
    profile = StageProfile(
        output_shapes=[
            f"{get_dtype_name(item, 'output')}{list(item.shape)}" for item in tensors if item is not None
        ],
        state_bytes=executor.capture().descriptor.size,
        activation_bytes=sum(map(len, run.outputs)),
        gradient_bytes=sum(map(len, run.gradients)),
        forward_s=run.forward_s,
        backward_s=run.backward_s,
        update_s=update_s,
        attributes=list(attributes),
        host_reads=host_reads,
        evaluation_modules=[name for name, _ in iterate_evaluation_modules(executor.module)],
    )
    digests = {
        "activations": compute_stream_digest(run.outputs),
        "gradients": compute_stream_digest([*run.gradients, reduction.encode()]),
        **{f"values of {path}": repr(value).encode() for path, value in attributes.items()},
        "state": state_digest,
    }
    return profile, run.outputs, digests
