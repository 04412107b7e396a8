"""Finds a counter in another library's object on which only later steps depend, as after a warm-up."""

import queue
import types
from collections.abc import Sequence
from typing import Any, NamedTuple

from livestage.compute.check.trial import (
    ExampleStep,
    complete_gradients,
    run_stage_passes,
    suppress_model_errors,
)
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.guards.repetition import suppress_output
from livestage.protocol.digests import Buffer, compute_stream_digest
from livestage.protocol.errors import InvalidInputError

_STEP_COUNTS = (59, 60, 7_199_999, 7_200_000)
"""Multiples of the usual periods, for a counter that is read before or after its increment."""
_SKIPPED_TYPES = (type, types.ModuleType, queue.Queue)


class _Number(NamedTuple):
    namespace: dict[str, Any]
    name: str


class ForeignCounters:
    """Create it before the stage's first step. A counter that is only logged or displayed is accepted."""

    def __init__(self, executor: TorchStageExecutor) -> None:
        self._executor = executor
        graph, variables = executor.built.state.attributes.graph, executor.built.state.global_variables
        entered = [*(node.target for node in graph.nodes.values()), *variables.list_mutable_objects()]
        entered_ids = set(map(id, entered))
        self._numbers = {
            f"{path}.{name}": _Number(namespace, name)
            for path, owner in (graph.objects | variables.objects).items()
            if id(owner) not in entered_ids
            and not isinstance(owner, _SKIPPED_TYPES)
            and type(namespace := getattr(owner, "__dict__", None)) is dict
            for name, value in list(namespace.items())
            if type(value) in (int, float)
        }
        self._initial_values = self._read_values()

    def _read_values(self) -> dict[str, float]:
        return {
            path: value
            for path, (namespace, name) in self._numbers.items()
            if isinstance(value := namespace.get(name), int | float)
        }

    def _write_values(self, values: dict[str, float]) -> None:
        for path, value in values.items():
            namespace, name = self._numbers[path]
            namespace[name] = value

    def check_later_steps(self, example: ExampleStep, inputs: Sequence[Buffer]) -> None:
        """Call it after a step. Raise `InvalidInputError` if extrapolated counters change a step's bits."""
        values = self._read_values()
        values = {path: value for path, value in values.items() if value != self._initial_values[path]}
        if not values:
            return
        step_count = 0
        with suppress_model_errors(), suppress_output():  # The model may reject a large value.
            expected = self._run_step(example, inputs, values)
            current = self._read_values()
            increments = {path: current.get(path, value) - value for path, value in values.items()}
            paths = [path for path in values if increments[path]]
            for count in _STEP_COUNTS if paths else ():
                extrapolated = {path: self._initial_values[path] + count * increments[path] for path in paths}
                if self._run_step(example, inputs, extrapolated) != expected:
                    step_count = count if self._run_step(example, inputs, values) == expected else 0
                    break
        self._write_values(values)
        if step_count:
            raise InvalidInputError(
                f"each step changes {', '.join(paths)}, which changes the result within {step_count} steps. "
                "Another holder could not restore state in another library's object; keep it in a module"
            )

    def _run_step(self, example: ExampleStep, inputs: Sequence[Buffer], values: dict[str, float]) -> bytes:
        """Return a digest of the step's results, and discard them."""
        executor, image = self._executor, self._executor.capture()
        self._write_values(values)
        executor.load(image)  # It overwrites any of `values` that is part of the state.
        try:
            run = run_stage_passes(executor, example, inputs)
            reduction = complete_gradients(executor, run)
            results = [*run.outputs, *run.gradients, reduction.encode(), executor.apply(reduction)]
            return compute_stream_digest(results)
        finally:
            executor.load(image)
