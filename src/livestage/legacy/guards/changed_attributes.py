"""Lists the attributes that a stage has changed. With `compute_version` 2, its last payloads name them."""

from collections.abc import Collection

import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.object_graph import (
    ArrayNode,
    ContainerNode,
    NamespaceNode,
    Node,
)
from livestage.legacy.state.stage_state import LegacyStageState

_MODULE_MEMBERS = frozenset(vars(nn.Module()))
_HOST_VALUE_NAMES = frozenset(
    {
        *("time", "time_ns", "monotonic", "monotonic_ns", "perf_counter", "perf_counter_ns", "process_time"),
        *("thread_time", "default_timer", "localtime", "gmtime", "strftime", "now", "utcnow", "today"),
        *("getpid", "getppid", "gethostname", "platform", "environ", "getenv", "urandom", "secrets", "uuid4"),
    }
)


class ChangedAttributes:
    def __init__(self, module: nn.Module, state: LegacyStageState, stage: int) -> None:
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

    def list_changes(self, is_forward: bool) -> dict[str, int]:
        """Return this stage's number, by the name of each attribute that it has changed.

        All holders must return the same. A clock can decide whether a step assigns a number,
        so that counts only in the stage's own layers, and with a clock only once it is part of the state.
        """
        graph = self._state.attributes.graph
        changes = graph.find_changes()
        names = {
            # A later stage also runs the code outside the layers that follows this stage's part.
            self._find_name(change.node, change.name, is_layer_only=not is_forward)
            for change in changes
            if any(map(torch.is_tensor, tree_leaves(change.value)))
        }
        for path, name, _ in self._state.stored_attributes.values:
            names.add(self._find_name(graph.nodes[path], name, is_layer_only=True))
        new_names = {self._find_name(item.node, item.name, is_layer_only=True) for item in changes} - names
        if any(new_names) and not self._state.global_variables.mentions_any(_HOST_VALUE_NAMES):
            names |= new_names
        return dict.fromkeys(sorted(filter(None, names)), self._stage)
