"""A trial of a job's model on its example batch, with one stage in memory at a time."""

import contextlib
import time
import traceback
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import safetensors

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.model import PipelineModel
from livestage.compute.tensors import decode_payload, encode_payload
from livestage.protocol.batches import encode_batch
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobConfig, TensorSchema
from livestage.protocol.records import StepSpec


@dataclass(frozen=True)
class ExampleStep:
    spec: StepSpec
    batch: bytes
    schema: dict[str, TensorSchema]


@dataclass(frozen=True)
class StageRun:
    outputs: list[Buffer]
    gradients: list[Buffer]
    forward_s: float
    backward_s: float


def create_example_step(config: JobConfig, model: PipelineModel) -> ExampleStep:
    batch = encode_batch(model.create_example_batch())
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
    row_count = next(iter(tensors.values()))["shape"][0]
    spec = StepSpec(1, compute_secure_digest(batch), row_count, min(row_count, config.microbatch_count))
    return ExampleStep(spec, batch, schema)


def run_stage_alone(executor: TorchStageExecutor, example: ExampleStep, inputs: Sequence[Buffer]) -> StageRun:
    """Run the forward and backward passes, with a stage's own outputs in place of their gradients."""
    executor.begin_step(example.spec, example.batch)
    started = time.perf_counter()
    outputs = [executor.forward(index, payload) for index, payload in enumerate(inputs)]
    forward_s = time.perf_counter() - started
    received = [_create_gradient(output) for output in outputs]
    started = time.perf_counter()
    gradients = [executor.backward(index, payload) for index, payload in enumerate(received)]
    return StageRun(outputs, gradients, forward_s, time.perf_counter() - started)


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
    except InvalidInputError as error:
        raise InvalidInputError(f"{description}: {error}") from error
    except LivestageError:
        raise
    except Exception as error:
        raise InvalidInputError(f"{description} failed:\n{traceback.format_exc()}") from error
