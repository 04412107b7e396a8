"""A trial of a job's model on its example batch, with one stage in memory at a time."""

import contextlib
import gc
import time
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from typing import Self

import safetensors
import torch
from msgspec.structs import replace

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.model import Batch, PipelineModel
from livestage.compute.step.losses import UnsplittableError
from livestage.compute.tensors import PayloadLayout, decode_arguments, decode_payload, encode_gradients
from livestage.protocol.batches import decode_batch, encode_batch
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import InvalidInputError, InvariantError, LivestageError
from livestage.protocol.job import JobConfig, TensorSchema
from livestage.protocol.records import LossMode, Reduction, StepPlan, StepSpec
from livestage.protocol.schedule import create_plan, get_shard_microbatches, iterate_passes
from livestage.storage.memory import release_freed_memory

_COLLECTED_STATE_BYTES = 64 << 20
_SUBSTITUTE_GRADIENT_NORM = 1e-3
"""Unscaled outputs as gradients would make SGD diverge within a few steps."""


@dataclass(frozen=True)
class ExampleStep:
    spec: StepSpec
    batch: bytes

    @classmethod
    def create(cls, arrays: Batch, max_microbatch_count: int) -> Self:
        batch = encode_batch(arrays)
        row_count = len(next(iter(arrays.values())))
        plan = StepPlan(min(row_count, max_microbatch_count), LossMode.WHOLE_BATCH)
        return cls(StepSpec(1, compute_secure_digest(batch), row_count, plan), batch)

    def resize(self, row_count: int, max_microbatch_count: int) -> Self:
        """Return a step with the first `row_count` rows, repeated if there are fewer."""
        rows = [index % self.spec.row_count for index in range(row_count)]
        return self.create(
            {name: array[rows] for name, array in decode_batch(self.batch).items()}, max_microbatch_count
        )

    def apply_config(self, config: JobConfig, state_bytes: int = 0, layout: Sequence[int] = ()) -> Self:
        """Return the step with the job's shards and precisions. Otherwise it has one shard, in float32."""
        spec = self.spec
        plan = create_plan(
            config, spec.row_count, spec.microbatch_count, spec.loss_mode, state_bytes, layout=layout
        )
        return type(self)(replace(spec, plan=plan), self.batch)


@dataclass
class StageRun:
    """The first four lists are by microbatch."""

    outputs: list[Buffer]
    gradients: list[Buffer]
    forward_durations_s: list[float]
    backward_durations_s: list[float]
    pieces: list[list[Buffer]] = field(default_factory=list)
    """In a sharded step, by shard and slice."""
    sums_s: float = 0.0
    pieces_s: float = 0.0
    """Of shard 0."""
    sum_bytes: int = 0
    """Set by `complete_gradients`."""


def create_batch_schema(model: PipelineModel, batch: bytes) -> dict[str, TensorSchema]:
    tensors = dict(sorted(safetensors.deserialize(batch)))  # type: ignore[no-untyped-call,unused-ignore]
    for name, dimensions in model.variable_dimensions.items():
        if name not in tensors or not all(0 < index < len(tensors[name]["shape"]) for index in dimensions):
            raise InvalidInputError(
                f"variable_dimensions[{name!r}] is {list(dimensions)}; expected dimensions from 1 up "
                f"of one of the example batch's tensors {list(tensors)}"
            )
    schema = {}
    for name, tensor in tensors.items():
        variable = model.variable_dimensions.get(name, ())
        shape = [None if index in variable else size for index, size in enumerate(tensor["shape"])]
        schema[name] = TensorSchema(tensor["dtype"], tuple(shape[1:]))
    return schema


def _iterate_shards(executor: TorchStageExecutor, example: ExampleStep) -> Iterator[int]:
    """Begin the step and each shard. Shard 0 is last, and leaves the buffers and attributes of the step."""
    spec = example.spec
    executor.begin_step(spec, b"" if spec.is_sharded else example.batch)
    for shard in reversed(range(spec.shard_count)):
        if spec.is_sharded:
            executor.begin_shard(shard, example.batch)
        yield shard


def run_stage_passes(
    executor: TorchStageExecutor,
    example: ExampleStep,
    inputs: Sequence[Buffer],
    output_gradients: Sequence[Buffer] | None = None,
) -> StageRun:
    """Begin a step and run its passes. By default, the scaled outputs stand in for their gradients."""
    spec = example.spec
    count = spec.microbatch_count
    run = StageRun([b""] * count, [b""] * count, [0.0] * count, [0.0] * count)
    for shard in _iterate_shards(executor, example):
        for is_forward, index in iterate_passes(spec, shard):
            if is_forward:
                start_time = time.perf_counter()
                run.outputs[index] = executor.forward(index, inputs[index])
                run.forward_durations_s[index] = time.perf_counter() - start_time
            else:
                received = (
                    output_gradients[index]
                    if output_gradients
                    else _create_gradient(run.outputs, index, spec, shard)
                )
                start_time = time.perf_counter()
                run.gradients[index] = executor.backward(index, received)
                run.backward_durations_s[index] = time.perf_counter() - start_time
        if spec.is_sharded:
            start_time = time.perf_counter()
            run.pieces.insert(0, list(map(executor.compute_piece, range(spec.slice_count))))
            run.pieces_s = time.perf_counter() - start_time
    return run


def complete_gradients(executor: TorchStageExecutor, run: StageRun) -> Reduction:
    """Do what remains between `run_stage_passes` and `apply`. Return the stage's own `Reduction`."""
    if not run.pieces:
        return executor.finish_backward()
    reduction = Reduction()
    for index, pieces in enumerate(zip(*run.pieces, strict=True)):
        start_time = time.perf_counter()
        payload = executor.sum_pieces(index, pieces)
        run.sums_s += time.perf_counter() - start_time
        run.sum_bytes += len(payload)
        reduction = reduction.add(executor.load_sum(index, payload))
    return reduction


def run_forward_passes(
    executor: TorchStageExecutor, example: ExampleStep, inputs: Sequence[Buffer]
) -> list[Buffer]:
    """Return the outputs of a step, and discard it."""
    outputs = list(inputs)
    try:
        for shard in _iterate_shards(executor, example):
            for index in get_shard_microbatches(example.spec, shard):
                outputs[index] = executor.forward(index, inputs[index])
        return outputs
    finally:
        executor.abort_step()


def free_stage(executor: TorchStageExecutor) -> None:
    """Release a large stage's memory at once. Modules and optimizers have reference cycles."""
    is_large = executor.capture().descriptor.size >= _COLLECTED_STATE_BYTES
    vars(executor).clear()
    if is_large:
        gc.collect()
        release_freed_memory()


def _scale_output(output: torch.Tensor) -> torch.Tensor:
    values = output.detach().nan_to_num(0, 0, 0)
    return values * (_SUBSTITUTE_GRADIENT_NORM / max(1.0, float(values.norm())))


def _create_gradient(outputs: Sequence[Buffer], index: int, spec: StepSpec, shard: int) -> Buffer:
    def convert_payload(payload: Buffer, layout: PayloadLayout | None = None) -> memoryview:
        tensors = decode_payload(payload)
        gradients = [
            _scale_output(item) if item is not None and item.requires_grad else None for item in tensors
        ]
        return memoryview(encode_gradients(gradients, spec.full_plan.boundary_bits, layout))

    if not outputs[index]:
        return b""
    microbatches = get_shard_microbatches(spec, shard)
    layout = decode_arguments(outputs[microbatches[0]])[1] if index == microbatches[-1] else PayloadLayout()
    tied = {name: convert_payload(payload) for name, payload in layout.get("tied", {}).items()}
    return convert_payload(outputs[index], PayloadLayout(tied=tied) if tied else None)


@contextlib.contextmanager
def report_model_errors(description: str) -> Iterator[None]:
    """Turn an exception of model code into an `InvalidInputError` that includes its traceback."""
    try:
        yield
    except UnsplittableError as error:
        raise UnsplittableError(f"{description}: {error.reason}") from error
    except InvalidInputError as error:
        raise InvalidInputError(f"{description}: {error}") from error
    except LivestageError:
        raise
    except Exception as error:
        raise InvalidInputError(f"{description} failed:\n{traceback.format_exc()}") from error


@contextlib.contextmanager
def suppress_model_errors() -> Iterator[None]:
    try:
        yield
    except (MemoryError, InvariantError):
        raise
    except (Exception, SystemExit):
        pass
