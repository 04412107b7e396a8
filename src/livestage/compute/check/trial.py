"""A trial of a job's model on its example batch, with one stage in memory at a time."""

import contextlib
import gc
import time
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Self

import safetensors

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.model import Batch, PipelineModel
from livestage.compute.step.losses import UnsplittableError
from livestage.compute.tensors import decode_payload, encode_payload
from livestage.protocol.batches import decode_batch, encode_batch
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import TensorSchema
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.protocol.schedule import iterate_passes
from livestage.storage.memory import release_freed_memory

_COLLECTED_STATE_BYTES = 64 << 20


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


@dataclass(frozen=True)
class StageRun:
    outputs: list[Buffer]
    gradients: list[Buffer]
    forward_s: float
    backward_s: float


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


def run_stage_passes(
    executor: TorchStageExecutor,
    example: ExampleStep,
    inputs: Sequence[Buffer],
    output_gradients: Sequence[Buffer] | None = None,
) -> StageRun:
    """Begin a step and run its passes. By default, the stage's outputs stand in for their gradients."""
    executor.begin_step(example.spec, example.batch)
    outputs: list[Buffer] = []
    gradients: list[Buffer] = []
    durations_s = {True: 0.0, False: 0.0}
    for is_forward, index in iterate_passes(example.spec):
        if is_forward:
            start_time = time.perf_counter()
            outputs.append(executor.forward(index, inputs[index]))
        else:
            received = (
                _create_gradient(outputs[index]) if output_gradients is None else output_gradients[index]
            )
            start_time = time.perf_counter()
            gradients.append(executor.backward(index, received))
        durations_s[is_forward] += time.perf_counter() - start_time
    return StageRun(outputs, gradients, durations_s[True], durations_s[False])


def run_forward_passes(
    executor: TorchStageExecutor, example: ExampleStep, inputs: Sequence[Buffer]
) -> list[Buffer]:
    """Return the outputs of a step, and discard it."""
    executor.begin_step(example.spec, example.batch)
    try:
        return [executor.forward(index, payload) for index, payload in enumerate(inputs)]
    finally:
        executor.abort_step()


def free_stage(executor: TorchStageExecutor) -> None:
    """Release a large stage's memory at once. Modules and optimizers have reference cycles."""
    is_large = executor.capture().descriptor.size >= _COLLECTED_STATE_BYTES
    vars(executor).clear()
    if is_large:
        gc.collect()
        release_freed_memory()


def _create_gradient(output: Buffer) -> Buffer:
    if not output:
        return b""
    tensors = decode_payload(output)
    return encode_payload(
        [item.detach() if item is not None and item.requires_grad else None for item in tensors]
    )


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
