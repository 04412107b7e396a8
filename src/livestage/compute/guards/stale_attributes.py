"""Refuses a batch in which a stage reads its own copy of an attribute that another stage has changed.

The last payload of a step names the changed attributes, so this covers branches that the example misses.
"""

import ast
import dis
from collections.abc import Collection, Mapping

import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.reachable_code import list_reachable_code
from livestage.compute.guards.source_index import SourceIndex, get_name
from livestage.compute.model import PipelineModel
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.object_graph import (
    ArrayNode,
    ContainerNode,
    NamespaceNode,
    Node,
)
from livestage.compute.state.stage_state import StageState
from livestage.protocol.errors import InvalidInputError

_MODULE_MEMBERS = frozenset(vars(nn.Module()))
_BUILDING_FUNCTIONS = frozenset({"__init__", "build_stage", "build_module"})
_HOST_VALUE_NAMES = frozenset(
    {
        *("time", "time_ns", "monotonic", "monotonic_ns", "perf_counter", "perf_counter_ns", "process_time"),
        *("thread_time", "default_timer", "localtime", "gmtime", "strftime", "now", "utcnow", "today"),
        *("getpid", "getppid", "gethostname", "platform", "environ", "getenv", "urandom", "secrets", "uuid4"),
    }
)


def create_stale_read_error(name: str, writer: int, reader: int) -> InvalidInputError:
    return InvalidInputError(
        f"stage {writer} changes {name} and stage {reader} reads it, but each stage has its own copy; "
        "pass the value as an output of the stage"
    )


def _list_assigned_names(function: object) -> set[str]:
    instructions = (item for code in list_reachable_code(function) for item in dis.get_instructions(code))
    return {item.argval for item in instructions if item.opname == "STORE_ATTR"}


def list_shared_input_attributes(model: PipelineModel) -> set[str]:
    """Return the attribute names that `get_inputs` may assign and `compute_loss` may read."""
    read_names = {name for code in list_reachable_code(model.compute_loss) for name in code.co_names}
    return read_names & _list_assigned_names(model.get_inputs)


def _may_assign_by_string(name: str, index: SourceIndex) -> bool:
    """As `setattr` and `vars(self)[name]` do."""
    uses = (index.parents[node] for node in index.mentions[name] if isinstance(node, ast.Constant))
    return any(
        not isinstance(use, ast.Call) or get_name(use.func) not in ("getattr", "hasattr") for use in uses
    )


def list_loss_feedback_attributes(model: PipelineModel, variables: GlobalVariables) -> set[str]:
    """Return the attribute names that `get_inputs` may read, and that only `compute_loss` changes."""
    codes = list_reachable_code(model.get_inputs)
    names = {name for code in codes for name in (*code.co_names, *code.co_consts) if isinstance(name, str)}
    if names := names & _list_assigned_names(model.compute_loss):
        for function in (model.get_inputs, model.create_optimizer, model.create_scheduler):
            names -= _list_assigned_names(function)
    writers = _BUILDING_FUNCTIONS | {code.co_name for code in list_reachable_code(model.compute_loss)}
    return {
        name
        for name in names
        if variables.list_assigning_functions(name) <= writers
        and not _may_assign_by_string(name, variables.get_source_index())
    }


class StaleAttributes:
    def __init__(self, module: nn.Module, state: StageState, stage: int) -> None:
        self._state, self._stage = state, stage
        graph = state.attributes.graph
        self._prefixes = {node: node.path for node in state.model_nodes if isinstance(node, NamespaceNode)}
        """For the objects of which every stage has a copy, a name that is equal in all stages."""
        for path, item in module.get_root().named_modules() if isinstance(module, ModuleStage) else ():
            if isinstance(node := graph.nodes.get(graph.paths.get(id(item), "")), NamespaceNode):
                self._prefixes[node] = f"module.{path}".rstrip(".")
        own_ids = set(map(id, module.modules()))
        self._layer_nodes = {node for node in self._prefixes if id(node.target) in own_ids}
        self._containers: dict[Node, tuple[NamespaceNode, str]] = {
            child: (node, name)
            for node in self._prefixes
            for name, value in node.initial.items()
            if isinstance(child := graph.nodes.get(graph.paths.get(id(value), "")), ContainerNode | ArrayNode)
        }

    def _find_name(self, node: Node, name: str | None, is_layer_only: bool = False) -> str | None:
        node, name = self._containers.get(node, (node, name))
        owners: Collection[Node] = self._layer_nodes if is_layer_only else self._prefixes
        if isinstance(node, NamespaceNode) and node in owners and name not in _MODULE_MEMBERS:
            return f"{self._prefixes[node]}.{name}"
        return None

    def list_changes(self, is_forward: bool, is_voted: bool) -> dict[str, int]:
        """Return this stage's number, by the name of each attribute that it has changed.

        With `is_voted`, all holders must return the same. A clock can decide whether a step assigns a number,
        so that counts only in the stage's own layers, and with a clock only once it is part of the state.
        """
        graph = self._state.attributes.graph
        changes = graph.find_changes()
        names = {
            # A later stage also runs the code outside the layers that follows this stage's part.
            self._find_name(change.node, change.name, is_layer_only=not is_forward)
            for change in changes
            if not is_voted or any(map(torch.is_tensor, tree_leaves(change.value)))
        }
        for path, name, _ in self._state.stored_attributes.values if is_voted else ():
            names.add(self._find_name(graph.nodes[path], name, is_layer_only=True))
        new_names = {self._find_name(item.node, item.name, is_layer_only=True) for item in changes} - names
        if any(new_names) and not self._state.global_variables.mentions_any(_HOST_VALUE_NAMES):
            names |= new_names
        return dict.fromkeys(sorted(filter(None, names)), self._stage)

    def check_reads(self, writers: Mapping[str, int]) -> None:
        """`writers` has the other stages' results of `list_changes`."""
        attributes = self._state.attributes
        reads = {
            self._find_name(*read) for read in attributes.list_reads() if read[0] not in self._layer_nodes
        }
        if names := writers.keys() & reads:
            own_names = {self._find_name(item.node, item.name) for item in attributes.graph.find_changes()}
            for name in sorted(names - own_names):
                owner, _, attribute = name.rpartition(".")
                logged_values = self._state.global_variables.logged_values
                if not logged_values.contains_attribute(attribute, is_of_layer="." in owner):
                    raise create_stale_read_error(name, writers[name], self._stage)
