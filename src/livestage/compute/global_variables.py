"""The global variables and class attributes of a model's code.

They belong to a process and not to a stage, so they cannot be state. A step may fill a cache or set a flag
in them, and generators among them are seeded like the default ones. Any other change is refused.
"""

import sys
import types
from collections.abc import Collection
from typing import Any

import numpy as np
import torch
from torch import nn

from livestage.compute.generators import Generator, is_generator
from livestage.compute.model import PipelineModel
from livestage.compute.object_graph import Change, GeneratorNode, ObjectGraph, get_user_package
from livestage.compute.sources import list_source_modules
from livestage.protocol.errors import InvalidInputError

_NUMERIC_TYPES = (int, float, np.number, np.ndarray, torch.Tensor)


def list_user_classes(model: PipelineModel, module: nn.Module) -> list[type]:
    classes = {base for owner in (model, *module.modules()) for base in type(owner).__mro__}
    return [item for item in classes if get_user_package(item) is not None]


class _GlobalGraph(ObjectGraph):
    def __init__(self, module_names: Collection[str], packages: Collection[str]) -> None:
        self._module_names = module_names
        super().__init__({name: sys.modules.get(name) for name in sorted(module_names)}, packages)

    def _has_attributes(self, value: object) -> bool:
        if isinstance(value, types.ModuleType):
            return value.__name__ in self._module_names
        if isinstance(value, type):
            return value.__module__ in self._module_names
        return not isinstance(value, nn.Module | PipelineModel) and super()._has_attributes(value)


class GlobalVariables:
    def __init__(self, model: PipelineModel, module: nn.Module) -> None:
        classes = list_user_classes(model, module)
        self.packages = {str(get_user_package(item)) for item in classes}
        prefixes = tuple(f"{name}." for name in list_source_modules(type(model)))
        self._module_names = {item.__module__ for item in classes}
        self._module_names |= {name for name in list(sys.modules) if f"{name}.".startswith(prefixes)}
        self._graph = _GlobalGraph(self._module_names, self.packages)
        # A variable's path depends on the modules that this process has imported, but its name does not.
        self.generators: list[tuple[str, Generator]] = [
            (path.rpartition(".")[2], node.target)
            for path, node in self._graph.nodes.items()
            if isinstance(node, GeneratorNode)
        ]

    @property
    def objects(self) -> dict[str, Any]:
        return self._graph.objects

    def list_mutable_objects(self) -> list[Any]:
        return [node.target for node in self._graph.nodes.values()]

    def find_changes(self) -> list[Change]:
        """Return the changes since `accept_changes`."""
        return [change for change in self._graph.find_changes() if not isinstance(change.node, GeneratorNode)]

    def accept_changes(self) -> None:
        if self.find_changes():
            self._graph = _GlobalGraph(self._module_names, self.packages)

    def discard_graph_tensors(self) -> None:
        """An aborted step may have left auxiliary losses in a list, which the next step would add."""
        for change in self.find_changes():
            if change.name is None and change.holds_graph:
                change.node.restore_initial()

    def check_no_state(self) -> None:
        for change in self.find_changes():
            if _is_state(change):
                raise InvalidInputError(
                    f"a step changed the global variable or class attribute {change.path}, which another "
                    "holder could not restore; make it an attribute of a module"
                )


def _is_state(change: Change) -> bool:
    if change.name is not None:
        return _is_numeric(change.initial) or is_generator(change.value)
    if isinstance(target := change.node.target, dict):
        items = zip(change.initial[::2], change.initial[1::2], strict=True)
        return any(
            _is_numeric(value) and not _is_equal(target.get(key, value), value) for key, value in items
        )
    return not isinstance(target, set)


def _is_numeric(value: object) -> bool:
    return isinstance(value, _NUMERIC_TYPES) and not isinstance(value, bool)


def _is_equal(first: Any, second: Any) -> bool:
    return first is second or (np.isscalar(first) and np.isscalar(second) and bool(first == second))
