"""The global variables and class attributes of a model's code. Each step starts from their built values."""

import functools
import types
from collections.abc import Collection
from typing import Any

from torch import nn

from livestage.compute.guards.global_variables import GlobalGraph, list_model_modules, list_user_classes
from livestage.compute.guards.interception import rebind_imported_functions
from livestage.compute.guards.logged_values import _FlowSearch
from livestage.compute.guards.source_index import SourceIndex
from livestage.compute.model import PipelineModel
from livestage.compute.state.object_graph import (
    Change,
    GeneratorNode,
    get_user_package,
)


class GlobalVariables:
    def __init__(self, model: PipelineModel, module: nn.Module, is_extended: bool = False) -> None:
        """`is_extended` selects `ObjectGraph.extend_coverage`."""
        self._is_extended = is_extended
        classes = list_user_classes(model, module)
        self.packages = {str(get_user_package(item)) for item in classes}
        self._module_names = list_model_modules(model, classes)
        rebind_imported_functions(self._module_names)
        self.get_source_index = functools.cache(functools.partial(SourceIndex, self._module_names))
        self._is_logged = functools.cache(self._follow_variable)
        self._graph = GlobalGraph(self._module_names, self.packages, is_extended)
        self._memoized_functions = self._graph.find_memoized_functions()
        self.cache_code = self._graph.find_cache_code()
        self._accepted_sizes = dict.fromkeys(self._memoized_functions, 0)
        self.generators = self._graph.list_generators()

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
            self._graph = GlobalGraph(self._module_names, self.packages, self._is_extended)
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
