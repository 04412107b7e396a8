"""Finds values that one stage leaves in a Python object for another. Each stage has its own copy of that."""

import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.stale_attributes import create_stale_read_error
from livestage.compute.guards.step_guard import create_lost_tensor_error
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.object_graph import BufferNode
from livestage.compute.step.passes import BuiltStage


def _name_by_class(module: nn.Module, attribute: str | None) -> str:
    """A module's path differs between its own stage and one that merely refers to it."""
    return f"{type(module).__qualname__}.{attribute}"


class SideChannels:
    def __init__(self) -> None:
        self._writers: dict[str, int] = {}
        self._readers: dict[str, set[int]] = {}
        self._outer_values: dict[tuple[str, str | None], object] = {}
        """Every stage runs the code outside the layers, and so can fill its own copy of a cache alike."""

    def add_stage(self, stage: BuiltStage) -> None:
        """Record what the passes of the step in progress have read and written."""
        model_nodes = set(stage.state.model_nodes)
        modules = set(stage.module.modules()) - stage.gradients.tied.shared_modules
        stored = stage.state.stored_attributes
        # A snapshot with another split gives each stage the attributes that any stage has written.
        restored_paths = stored.get_carried_values().keys() - stage.state.attributes.compute_input_digests(
            stored
        )
        root = stage.module.get_root() if isinstance(stage.module, ModuleStage) else stage.module
        layers = set(stage.module.modules()) | stage.gradients.tied.shared_modules
        outer_paths = {module: path for path, module in root.named_modules() if module not in layers}
        repeated_writes, caching_modules = set(), set()
        for change in stage.state.attributes.graph.find_changes():
            if change.path in restored_paths:
                continue
            if change.node in model_nodes:
                self._writers.setdefault(change.path, stage.index)
            owner = change.node.module if isinstance(change.node, BufferNode) else change.node.target
            if isinstance(owner, nn.Module):
                self._writers.setdefault(_name_by_class(owner, change.name), stage.index)
                if owner in outer_paths:
                    value = stage.state.attributes.describe_values([change.node])[change.path]
                    if self._outer_values.setdefault((outer_paths[owner], change.name), value) == value:
                        repeated_writes.add((owner, change.name))
                        if any(map(torch.is_tensor, tree_leaves(change.value))):
                            caching_modules.add(owner)  # Two stages' counters can be equal by coincidence.
            elif change.holds_graph and not stage.is_last:
                raise create_lost_tensor_error(change)
        for node, attribute in stage.state.attributes.list_reads():
            if node in model_nodes:
                self._readers.setdefault(f"{node.path}.{attribute}", set()).add(stage.index)
            is_foreign = isinstance(node.target, nn.Module) and node.target not in modules
            if is_foreign and not (
                node.target in caching_modules and (node.target, attribute) in repeated_writes
            ):
                self._readers.setdefault(_name_by_class(node.target, attribute), set()).add(stage.index)

    def check_stages(self) -> None:
        for name, writer in self._writers.items():
            if readers := self._readers.get(name, set()) - {writer}:
                raise create_stale_read_error(name, writer, min(readers))
