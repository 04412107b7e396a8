"""Refuses an update of options that a filled cache would ignore.

A stored cache cannot be told from trained state, so no revision drops one. This test changes no job's state.
"""

from collections.abc import Collection
from dataclasses import dataclass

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
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.protocol.batches import decode_batch
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.protocol.records import Reduction

_ROW_COUNT = 4
_OLD_INPUT_SCALES = (1.0, 0.75, 0.5)
"""Each step with the old options has other inputs, so that a statistic differs from a cache."""


@dataclass(frozen=True)
class _StepResult:
    outputs: list[Buffer]
    loss: str
    attributes: dict[str, object]
    """By path, the descriptions of those that the next step gets."""

    def find_equal_paths(self, other: "_StepResult") -> set[str]:
        return {path for path, value in self.attributes.items() if other.attributes.get(path) == value}


def check_no_stale_cache(old: JobConfig, new: JobConfig) -> None:
    """`old` and `new` differ only in `options`."""
    if old.options == new.options or is_built_in_forecaster(construct_model(new)):
        return
    paths: list[str] = []
    with suppress_model_errors(), suppress_output():  # The old options may name a file that has moved.
        for old_example, new_example in zip(*map(_list_examples, (old, new)), strict=True):
            with suppress_model_errors():  # The model rejects the variant, or `old` halted the job.
                paths = _find_stale_caches(old, new, old_example, new_example)
                break
    if paths:
        raise InvalidInputError(
            f"steps have cached values of the old options in {', '.join(paths)}, which would override "
            "the new options; rename those attributes in this update, compute them in the constructor, "
            "or start a new job from a weights-only export"
        )


def _list_examples(config: JobConfig) -> list[ExampleStep]:
    example = ExampleStep.create(construct_model(config).create_example_batch(), 1)
    return list(iterate_variants(example.resize(_ROW_COUNT, 1)))


def _create_step(example: ExampleStep, step: int, input_scale: float) -> ExampleStep:
    arrays = {
        name: array * input_scale if array.dtype.kind == "f" else array
        for name, array in decode_batch(example.batch).items()
    }
    scaled = ExampleStep.create(arrays, 1)
    return ExampleStep(replace(scaled.spec, step=step), scaled.batch)


def _find_stale_caches(
    old: JobConfig, new: JobConfig, old_example: ExampleStep, new_example: ExampleStep
) -> list[str]:
    """A cache is an attribute that a second step keeps, and that a third creates again if it is absent."""
    steps = [_create_step(old_example, *item) for item in enumerate(_OLD_INPUT_SCALES, 1)]
    new_step = _create_step(new_example, len(steps), 1.0)
    inputs: list[list[Buffer]] = [[b""]] * (len(steps) + 1)
    stale_paths: set[str] = set()
    for stage in range(new.stage_count):
        executor = TorchStageExecutor(old, stage, expects_pins=False)
        executor.initialize()
        first, second = _run_step(executor, steps[0], inputs[0]), _run_step(executor, steps[1], inputs[1])
        image, paths = executor.capture(), first.find_equal_paths(second)
        third = _run_step(executor, steps[2], inputs[2], paths)
        paths &= third.find_equal_paths(second)
        free_stage(executor)
        executor = TorchStageExecutor(new, stage, expects_pins=False, revision_number=1)
        executor.load(image)
        continued = _run_step(executor, new_step, inputs[3])
        if paths:
            executor.load(image)
            refilled = _run_step(executor, new_step, inputs[3], paths)
            if (continued.outputs, continued.loss) != (refilled.outputs, refilled.loss):
                stale_paths |= paths - refilled.find_equal_paths(continued)
        del image
        free_stage(executor)
        inputs = [result.outputs for result in (first, second, third, continued)]
    return sorted(stale_paths)


def _run_step(
    executor: TorchStageExecutor, step: ExampleStep, inputs: list[Buffer], reset_paths: Collection[str] = ()
) -> _StepResult:
    """The attributes `reset_paths` start from their built values."""
    state, executor.is_replaying = executor.built.state, True
    stored = state.stored_attributes
    values = [
        item
        for item in stored.values
        if StoredAttributes([item]).get_carried_values().keys().isdisjoint(reset_paths)
    ]
    state.attributes.restore(StoredAttributes(values, stored.tensors))
    run = run_stage_passes(executor, step, inputs)
    loss = complete_gradients(executor, run).loss
    executor.apply(Reduction())
    descriptions = state.attributes.describe_values(state.attributes.graph.nodes.values())
    paths = state.stored_attributes.get_carried_values().keys() & descriptions.keys()
    return _StepResult(run.outputs, repr(loss), {path: descriptions[path] for path in paths})
