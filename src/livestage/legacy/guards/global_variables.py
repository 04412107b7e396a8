"""The global variables and class attributes of a model's code. Each step starts from their built values."""

import functools
import inspect
import sys
import types
from collections.abc import Collection, Iterator
from typing import Any

from torch import nn

from livestage.compute.guards.cache_code import ALL_OFFSETS, find_filling_offsets
from livestage.compute.guards.generators import Generator
from livestage.compute.guards.interception import rebind_imported_functions
from livestage.compute.guards.logged_values import _FlowSearch
from livestage.compute.guards.source_index import SourceIndex
from livestage.compute.model import PipelineModel
from livestage.compute.sources import list_source_modules
from livestage.compute.state.object_graph import (
    Change,
    GeneratorNode,
    ObjectGraph,
    get_user_package,
)

_MEMOIZED_FUNCTION_TYPE = type(functools.cache(int))


def list_user_classes(model: PipelineModel, module: nn.Module) -> list[type]:
    classes = {base for owner in (model, *module.modules()) for base in type(owner).__mro__}
    return [item for item in classes if get_user_package(item) is not None]


class _GlobalGraph(ObjectGraph):
    def __init__(self, module_names: Collection[str], packages: Collection[str], is_extended: bool) -> None:
        self._module_names = module_names
        super().__init__({name: sys.modules.get(name) for name in sorted(module_names)}, packages)
        if is_extended:
            self.extend_coverage()

    def _enter_object(self, path: str, value: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(value, staticmethod | classmethod):
            return iter([(f"{path}.__func__", value.__func__)])
        return super()._enter_object(path, value)

    def _has_attributes(self, value: object) -> bool:
        if isinstance(value, types.ModuleType):
            return value.__name__ in self._module_names
        if isinstance(value, type):
            return value.__module__ in self._module_names
        return not isinstance(value, nn.Module | PipelineModel) and super()._has_attributes(value)


class GlobalVariables:
    def __init__(self, model: PipelineModel, module: nn.Module, is_extended: bool = False) -> None:
        """`is_extended` selects `ObjectGraph.extend_coverage`."""
        self._is_extended = is_extended
        classes = list_user_classes(model, module)
        self.packages = {str(get_user_package(item)) for item in classes}
        prefixes = tuple(f"{name}." for name in list_source_modules(type(model)))
        self._module_names = {item.__module__ for item in classes}
        self._module_names |= {name for name in list(sys.modules) if f"{name}.".startswith(prefixes)}
        rebind_imported_functions(self._module_names)
        self.get_source_index = functools.cache(functools.partial(SourceIndex, self._module_names))
        self._is_logged = functools.cache(self._follow_variable)
        self._graph = _GlobalGraph(self._module_names, self.packages, is_extended)
        self._memoized_functions = {
            path: value
            for path, value in self._graph.objects.items()
            if type(value) is _MEMOIZED_FUNCTION_TYPE and value.__module__ in self._module_names
        }
        self.cache_code = self._find_cache_code()
        self._accepted_sizes = dict.fromkeys(self._memoized_functions, 0)
        # A variable's path depends on the modules that this process has imported, but its name does not.
        self.generators: list[tuple[str, Generator]] = [
            (path.rpartition(".")[2], node.target)
            for path, node in self._graph.nodes.items()
            if isinstance(node, GeneratorNode)
        ]

    def _find_cache_code(self) -> dict[types.CodeType, list[range]]:
        """Return, by function, the bytecode offsets that fill a cache."""
        objects = self._graph.objects
        names = frozenset(path.rpartition(".")[2] for path, item in objects.items() if isinstance(item, dict))
        cache_code = {}
        for path, item in objects.items():
            if (is_memoized := path in self._memoized_functions) or isinstance(item, types.FunctionType):
                code = getattr(inspect.unwrap(item), "__code__", None)
                if code and (offsets := [ALL_OFFSETS] if is_memoized else find_filling_offsets(code, names)):
                    cache_code[code] = offsets
        return cache_code

    @property
    def objects(self) -> dict[str, Any]:
        return self._graph.objects

    def mentions_any(self, names: Collection[str]) -> bool:
        """Return whether the model's source has one of `names`."""
        return any(map(self.get_source_index().mentions.get, names))

    def list_mutable_objects(self) -> list[Any]:
        return [node.target for node in self._graph.nodes.values()]

    def find_changes(self) -> list[Change]:
        """Return the changes since `accept_changes`."""
        return [change for change in self._graph.find_changes() if not isinstance(change.node, GeneratorNode)]

    def accept_changes(self) -> None:
        if self._find_effective_changes():
            self._graph = _GlobalGraph(self._module_names, self.packages, self._is_extended)
        for path in self._list_grown_functions():
            self._accepted_sizes[path] = self._memoized_functions[path].cache_info().currsize

    def discard_changes(self) -> None:
        for change in self._find_effective_changes():
            change.node.write_value(change.name, change.initial)
        for path in self._list_grown_functions():
            self._memoized_functions[path].cache_clear()

    def _list_grown_functions(self) -> list[str]:
        functions = self._memoized_functions.items()
        return [path for path, item in functions if item.cache_info().currsize > self._accepted_sizes[path]]

    def _find_effective_changes(self) -> list[Change]:
        return [change for change in self.find_changes() if not self._is_inert(change)]

    def _follow_variable(self, name: str) -> bool:
        """Return whether the global variables and class attributes called `name` are only logged."""
        index = self.get_source_index()
        return bool(index.mentions[name]) and _FlowSearch(index).follow_variable(name)

    def _is_inert(self, change: Change) -> bool:
        name = change.path.rpartition(".")[2]
        if name.endswith("__") or isinstance(change.value, types.ModuleType):
            return True  # Python's own, such as `__warningregistry__` or a newly imported submodule.
        target = change.node.target
        if change.name is not None:  # A library may read the attributes of any other object.
            return isinstance(target, type | types.ModuleType) and self._is_logged(name)
        return self._is_logged(name)

    def discard_graph_tensors(self) -> None:
        """An aborted step may have left auxiliary losses in a list, which the next step would add."""
        for change in self.find_changes():
            if change.name is None and change.holds_graph:
                change.node.restore_initial()
