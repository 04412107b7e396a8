"""Finds state in another library's object on which only later steps depend, as after a warm-up."""

import _thread
import functools
import io
import queue
import socket
import threading
import types
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.check.counter_effects import find_effective_step_count
from livestage.compute.check.trial import (
    ExampleStep,
    complete_gradients,
    run_stage_passes,
    suppress_model_errors,
)
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.guards.repetition import StepTranscript, suppress_output
from livestage.compute.state.counters import Counter, Location, find_counters, write_numbers
from livestage.compute.state.object_graph import (
    MISSING,
    SCALAR_TYPES,
    Change,
    ContainerNode,
    GeneratorNode,
    ObjectGraph,
)
from livestage.protocol.digests import Buffer, compute_stream_digest
from livestage.protocol.errors import InvalidInputError

_SKIPPED_TYPES = (type, types.ModuleType, queue.Queue, threading.Thread, nn.Module, torch.Tensor)
_SKIPPED_PACKAGES = ("livestage", "logging")
_RESOURCE_TYPES = (
    *(io.IOBase, queue.Queue, socket.socket, threading.Thread, threading.Condition, threading.Event),
    *(_thread.LockType, _thread.RLock),
)
_MAX_NODE_COUNT = 10_000
_MAX_ARRAY_ELEMENTS = 1 << 20


def _is_foreign_object(value: object) -> bool:
    return (
        not isinstance(value, _SKIPPED_TYPES)
        and str(type(value).__module__).partition(".")[0] not in _SKIPPED_PACKAGES
        and type(getattr(value, "__dict__", None)) is dict
    )


class ForeignGraph(ObjectGraph):
    """It omits the members of an object that has a file, a thread or a lock, which a write could harm."""

    def __init__(self, executor: TorchStageExecutor) -> None:
        graph, variables = executor.built.state.attributes.graph, executor.built.state.global_variables
        entered = [*(node.target for node in graph.nodes.values()), *variables.list_mutable_objects()]
        objects, entered_ids = graph.objects | variables.objects, set(map(id, entered))
        roots = {
            path: item
            for path, item in objects.items()
            if id(item) not in entered_ids and _is_foreign_object(item)
        }
        self._root_ids = set(map(id, roots.values()))
        super().__init__(roots, (), (item for item in objects.values() if id(item) not in self._root_ids))

    def _enter_object(self, path: str, value: Any) -> Iterator[tuple[str, Any]]:
        is_large = type(value) in (torch.Tensor, np.ndarray) and np.prod(value.shape) > _MAX_ARRAY_ELEMENTS
        if is_large or (len(self.nodes) > _MAX_NODE_COUNT and id(value) not in self._root_ids):
            return iter(())
        if isinstance(value, list | set | dict) or not _is_foreign_object(value):
            with suppress_model_errors():  # A library's container or tensor may not be readable.
                return iter(list(super()._enter_object(path, value)))
            return iter(())
        members = list(self._enter_attributes(path, value))
        return iter(() if any(isinstance(item, _RESOURCE_TYPES) for _, item in members) else members)

    def _has_attributes(self, value: object) -> bool:
        return False

    def find_data_changes(self) -> list[Change]:
        """Omit new objects, such as a file that a library opens at its first use."""
        return list(filter(_is_data_change, self.find_changes()))

    def restore_data(self) -> None:
        for change in self.find_data_changes():
            change.node.write_value(change.name, change.initial)


def _is_data_change(change: Change) -> bool:
    built_ids = set(map(id, change.initial)) if isinstance(change.node, ContainerNode) else set()
    items = change.value if isinstance(change.node, ContainerNode) else [change.value]
    leaves = tree_leaves([item for item in items if id(item) not in built_ids])
    return not isinstance(change.node, GeneratorNode) and all(map(_is_data, leaves))


def _is_data(value: object) -> bool:
    return (
        value is MISSING
        or type(value) in SCALAR_TYPES
        or isinstance(value, int | torch.Tensor | np.ndarray | np.generic)
    )


class ForeignCounters:
    """Create it before the stage's first step. A value that is only logged or displayed is accepted."""

    def __init__(self, executor: TorchStageExecutor) -> None:
        self._executor, self._graph = executor, ForeignGraph(executor)
        self.counters: dict[Location, Counter] = {}
        """Set by `check_later_steps`."""

    def check_later_steps(self, example: ExampleStep, inputs: Sequence[Buffer]) -> None:
        """Call it after a step. Raise `InvalidInputError` if the objects' changes affect a later step."""
        if not (changes := self._graph.find_data_changes()):
            return
        cause = None
        for find_cause in (self._find_counter_effect, self._find_stored_value_effect):
            with suppress_model_errors(), suppress_output():  # The model may reject the values.
                cause = cause or find_cause(example, inputs, changes)
        self._restore_changes(changes)
        if cause is not None:
            raise InvalidInputError(
                f"{cause}. Another holder could not restore state in another library's object; "
                "keep it in a module"
            )

    def _restore_changes(self, changes: Sequence[Change]) -> None:
        self._graph.restore_data()
        for change in changes:
            change.node.write_value(change.name, change.value)

    def _find_counter_effect(
        self, example: ExampleStep, inputs: Sequence[Buffer], changes: list[Change]
    ) -> str | None:
        run_step = functools.partial(self._run_step, example, inputs, changes)
        run_step({})
        self.counters = find_counters(changes, self._graph.find_data_changes())
        if (count := find_effective_step_count(self.counters, run_step)) is None:
            return None
        paths = ", ".join(map(str, self.counters))
        return f"each step changes {paths}, which changes the result within {count} steps"

    def _find_stored_value_effect(
        self, example: ExampleStep, inputs: Sequence[Buffer], changes: list[Change]
    ) -> str | None:
        """A new holder has the built values. With the same inputs, it would store the same values again."""
        variant = StepTranscript(example.spec, example.batch, list(map(bytes, inputs))).create_variant()
        example = ExampleStep(variant.spec, variant.batch)
        run_step = functools.partial(self._run_step, example, variant.inputs, numbers={})
        expected = run_step(changes)
        if run_step([]) != expected and run_step(changes) == expected:
            return f"a step changes {', '.join(change.path for change in changes)}, which a later step uses"
        return None

    def _run_step(
        self,
        example: ExampleStep,
        inputs: Sequence[Buffer],
        changes: Sequence[Change],
        numbers: Mapping[Location, Any],
    ) -> bytes:
        """Return a digest of the step's results, and discard them."""
        executor, image = self._executor, self._executor.capture()
        self._restore_changes(changes)
        write_numbers(self._graph, numbers)
        executor.load(image)  # It overwrites any value that is part of the state.
        try:
            run = run_stage_passes(executor, example, inputs)
            reduction = complete_gradients(executor, run)
            results = [*run.outputs, *run.gradients, reduction.encode(), executor.apply(reduction)]
            return compute_stream_digest(results)
        finally:
            executor.load(image)
