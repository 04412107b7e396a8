"""Finds a counter that one stage advances and another uses, in an object whose reads are not tracked."""

from collections.abc import Mapping, Sequence
from typing import Any

from livestage.compute.check.counter_effects import find_effective_step_count
from livestage.compute.check.foreign_counters import ForeignGraph
from livestage.compute.check.trial import (
    ExampleStep,
    complete_gradients,
    free_stage,
    run_forward_passes,
    run_stage_passes,
    suppress_model_errors,
)
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.guards.stale_attributes import create_stale_read_error
from livestage.compute.model import PipelineModel
from livestage.compute.state.counters import Counter, Location, find_counters, write_numbers
from livestage.compute.state.object_graph import SCHEDULE_ROOTS, NamespaceNode, get_user_package
from livestage.protocol.digests import Buffer, compute_stream_digest
from livestage.protocol.job import JobConfig

_STAGE_ROOTS = ("stage", "optimizer", *SCHEDULE_ROOTS)


class SharedCounters:
    def __init__(self) -> None:
        self._counters: list[dict[Location, Counter]] = []
        """By stage, those in objects of which every stage has a copy."""

    def add_stage(self, executor: TorchStageExecutor, foreign_counters: Mapping[Location, Counter]) -> None:
        """Call it after the stage's first step."""
        state = executor.built.state
        untracked_nodes = [  # `SideChannels` covers the attributes of the user's classes.
            node
            for node in state.model_nodes
            if not (isinstance(node, NamespaceNode) and get_user_package(type(node.target)))
        ]
        counters = find_counters((), state.attributes.graph.find_changes(untracked_nodes))
        for location, counter in foreign_counters.items():
            if location.node_path.partition(".")[0].partition("[")[0] not in _STAGE_ROOTS:
                counters[location] = counter
        self._counters.append(counters)

    def check_stages(self, config: JobConfig, model: PipelineModel, example: ExampleStep) -> None:
        """Raise `InvalidInputError` if a counter that a stage does not advance changes its results."""
        writers = {location: stage for stage, items in enumerate(self._counters) for location in items}
        stale_counters = [
            {key: self._counters[writer][key] for key, writer in writers.items() if key not in own}
            for own in self._counters
        ]
        while stale_counters and not stale_counters[-1]:
            stale_counters.pop()
        inputs: list[Buffer] = [b""] * example.spec.microbatch_count
        for stage, counters in enumerate(stale_counters):
            executor, location = TorchStageExecutor(config, stage, model, expects_pins=False), None
            with suppress_output():
                executor.initialize()
                with suppress_model_errors():
                    location = _find_used_counter(executor, example, inputs, counters)
                inputs = run_forward_passes(executor, example, inputs)
            executor.built.state.attributes.graph.restore_initial()  # The next stage uses the same `model`.
            free_stage(executor)
            if location is not None:
                raise create_stale_read_error(str(location), writers[location], stage)


def _find_used_counter(
    executor: TorchStageExecutor,
    example: ExampleStep,
    inputs: Sequence[Buffer],
    counters: Mapping[Location, Counter],
) -> Location | None:
    state, image, foreign_graph = executor.built.state, executor.capture(), ForeignGraph(executor)

    def run_step(values: Mapping[Location, Any]) -> object:
        try:
            write_numbers(state.attributes.graph, values)
            write_numbers(foreign_graph, values)
            run = run_stage_passes(executor, example, inputs)
            executor.apply(reduction := complete_gradients(executor, run))
            results = [*run.outputs, *run.gradients, reduction.encode()]
            return compute_stream_digest(results), state.describe_trained_state()
        finally:
            executor.load(image)
            foreign_graph.restore_data()

    if find_effective_step_count(counters, run_step) is None:
        return None
    used = (key for key, item in counters.items() if find_effective_step_count({key: item}, run_step))
    return next(used, next(iter(counters)))
