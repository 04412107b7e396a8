"""Refuses an update of options that a filled cache would ignore.

A stored cache cannot be told from trained state, so no revision drops one. This test changes no job's state.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

import torch
from msgspec.structs import replace

from livestage.compute.check.splitting import iterate_variants
from livestage.compute.check.trial import (
    ExampleStep,
    complete_gradients,
    free_stage,
    run_stage_passes,
    suppress_model_errors,
)
from livestage.compute.executor import TorchStageExecutor, construct_model
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.baseline import compute_tensor_digest
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.protocol.batches import decode_batch
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.protocol.records import Reduction
from livestage.storage.snapshots import SnapshotReader

_ROW_COUNT = 4
_OLD_INPUT_SCALES = (1.0, 0.75, 0.5)
"""Each step with the old options has other inputs, so that a statistic differs from a cache."""


@dataclass(frozen=True)
class _StepResult:
    outputs: list[Buffer]
    loss: str
    attributes: dict[str, object]
    """By path, the descriptions of the attributes and buffers that the next step gets."""
    written_paths: set[str]
    """Of the tensors that the passes replaced or wrote in place, also with equal values."""
    changed_buffer_paths: set[str]

    def find_equal_paths(self, other: "_StepResult") -> set[str]:
        return {path for path, value in self.attributes.items() if other.attributes.get(path) == value}


@dataclass(frozen=True)
class _Values:
    attributes: StoredAttributes
    buffers: dict[str, torch.Tensor]


class StoredState(NamedTuple):
    export: Callable[[], Path | None]
    """Returns a full-state export of the job, if one is available. Only a suspected cache needs it."""
    next_revision: int


def check_no_stale_cache(old: JobConfig, new: JobConfig, stored: StoredState | None = None) -> None:
    """`old` and `new` differ only in `options`.

    Pass `stored` if other code has trained the job. The new code may have renamed or may refill a cache.
    """
    if old.options == new.options or is_built_in_forecaster(construct_model(new)):
        return
    paths: list[str] = []
    with suppress_model_errors(), suppress_output():  # The old options may name a file that has moved.
        for old_example, new_example in zip(*map(_list_examples, (old, new)), strict=True):
            with suppress_model_errors():  # The model rejects the variant, or `old` halted the job.
                paths = _find_stale_caches(old, new, old_example, new_example, stored)
                break
    if paths:
        raise InvalidInputError(
            f"steps have cached values of the old options in {', '.join(paths)}, which would override "
            "the new options; rename those attributes or refill those buffers in this update's code, "
            "or start a new job from a weights-only export"
        )


def _list_examples(config: JobConfig) -> list[ExampleStep]:
    example = ExampleStep.create(construct_model(config).create_example_batch(), 1)
    return [*iterate_variants(example.resize(_ROW_COUNT, 1)), *iterate_variants(example)]


def _create_step(example: ExampleStep, step: int, input_scale: float) -> ExampleStep:
    arrays = {
        name: array * input_scale if array.dtype.kind == "f" else array
        for name, array in decode_batch(example.batch).items()
    }
    scaled = ExampleStep.create(arrays, 1)
    return ExampleStep(replace(scaled.spec, step=step), scaled.batch)


def _find_stale_caches(
    old: JobConfig,
    new: JobConfig,
    old_example: ExampleStep,
    new_example: ExampleStep,
    stored: StoredState | None,
) -> list[str]:
    """A cache is a value that a second step does not write, and that a third creates again from built values.

    It is stale if the value that the new options give it changes the result of a step.
    """
    steps = [_create_step(old_example, *item) for item in enumerate(_OLD_INPUT_SCALES, 1)]
    new_step = _create_step(new_example, len(steps), 1.0)
    inputs: list[list[Buffer]] = [[b""]] * (len(steps) + 1)
    stale_paths: set[str] = set()
    for stage in range(new.stage_count):
        executor = TorchStageExecutor(old, stage, expects_pins=False)
        executor.initialize()
        built = _copy_values(executor)
        first, second = _run_step(executor, steps[0], inputs[0]), _run_step(executor, steps[1], inputs[1])
        image, paths = executor.capture(), first.find_equal_paths(second) - second.written_paths
        paths -= built.buffers.keys() - first.changed_buffer_paths
        _assign_values(executor, built)
        third = _run_step(executor, steps[2], inputs[2])
        paths &= third.find_equal_paths(second)
        free_stage(executor)
        executor = TorchStageExecutor(new, stage, expects_pins=False, revision_number=1)
        if paths:
            executor.initialize()
            built = _copy_values(executor)
        executor.load(image)
        continued = _run_step(executor, new_step, inputs[3])
        if paths:
            executor.load(image)
            _assign_values(executor, built)
            paths -= _run_step(executor, new_step, inputs[3]).find_equal_paths(continued)
        if paths:
            filled = _copy_values(executor)
            executor.load(image)
            _assign_values(executor, filled, paths)
            refilled = _run_step(executor, new_step, inputs[3])
            if (continued.outputs, continued.loss) == (refilled.outputs, refilled.loss):
                paths.clear()
        del image
        free_stage(executor)
        if paths and stored is not None:
            actual = _continue_stored_state(new, stage, stored, new_step, inputs[3])
            paths &= actual.find_equal_paths(second) if actual else set()
        stale_paths |= paths
        inputs = [result.outputs for result in (first, second, third, continued)]
    return sorted(stale_paths)


def _continue_stored_state(
    config: JobConfig, stage: int, stored: StoredState, step: ExampleStep, inputs: list[Buffer]
) -> _StepResult | None:
    if (path := stored.export()) is None:
        return None
    executor = TorchStageExecutor(config, stage, expects_pins=False, revision_number=stored.next_revision)
    with SnapshotReader(path) as reader:
        executor.load(reader.read_image(stage))
    result = _run_step(executor, step, inputs)
    free_stage(executor)
    return result


def _index_buffers(executor: TorchStageExecutor) -> dict[str, torch.Tensor]:
    return {
        f"stage.{entry.name}": item for entry, item in executor.built.state.module_state.get_buffers().items()
    }


def _copy_values(executor: TorchStageExecutor) -> _Values:
    stored = executor.built.state.stored_attributes
    attributes = StoredAttributes(stored.values, [tensor.clone() for tensor in stored.tensors])
    return _Values(attributes, {path: item.clone() for path, item in _index_buffers(executor).items()})


def _assign_values(
    executor: TorchStageExecutor, values: _Values, paths: Collection[str] | None = None
) -> None:
    """Replace the attributes and buffers `paths`, or by default all of them."""

    def select_attributes(stored: StoredAttributes, is_replaced: bool) -> StoredAttributes:
        items = [
            item
            for item in stored.values
            if is_replaced
            == any(paths is None or path in paths for path in StoredAttributes([item]).get_carried_values())
        ]
        return StoredAttributes(items, stored.tensors)

    state = executor.built.state
    kept = StoredAttributes() if paths is None else select_attributes(state.stored_attributes, False)
    state.attributes.restore(kept, select_attributes(values.attributes, True))
    for path, buffer in _index_buffers(executor).items():
        if paths is None or path in paths:
            buffer.copy_(values.buffers[path])


def _describe_writes(executor: TorchStageExecutor) -> dict[str, tuple[torch.Tensor, int]]:
    """Return each tensor with its count of in-place writes. The reference keeps its address unique."""
    changes = executor.built.state.attributes.graph.find_changes()
    tensors = {change.path: change.value for change in changes if change.name is not None} | _index_buffers(
        executor
    )
    return {
        path: (item, item._version)
        for path, item in tensors.items()
        if torch.is_tensor(item) and item.layout is torch.strided and not item.is_inference()
    }


def _run_step(executor: TorchStageExecutor, step: ExampleStep, inputs: list[Buffer]) -> _StepResult:
    state, executor.is_replaying = executor.built.state, True
    before = _describe_writes(executor)
    run = run_stage_passes(executor, step, inputs)
    loss = complete_gradients(executor, run).loss
    written_paths = {
        path
        for path, (tensor, version) in _describe_writes(executor).items()
        if path in before and (tensor.data_ptr(), version) != (before[path][0].data_ptr(), before[path][1])
    }
    changed_buffer_paths = {f"stage.{entry.name}" for entry in state.find_changed_buffers()}
    executor.apply(Reduction())
    descriptions = state.attributes.describe_values(state.attributes.graph.nodes.values())
    paths = state.stored_attributes.get_carried_values().keys() & descriptions.keys()
    values = {path: descriptions[path] for path in paths}
    values |= {path: compute_tensor_digest(item) for path, item in _index_buffers(executor).items()}
    return _StepResult(run.outputs, repr(loss), values, written_paths, changed_buffer_paths)
