"""Loads the non-persistent buffers and the attributes of a full-state export into a module for inference."""

from collections.abc import Container

import torch
from torch import nn

from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.model import PipelineModel
from livestage.compute.state.attribute_values import DISCARDED, decode_attribute
from livestage.compute.state.image_values import ATTRIBUTES_KEY
from livestage.compute.state.object_graph import Change, ObjectGraph
from livestage.compute.state.resplit_attributes import add_root_paths, normalize_path, read_attribute_tensors
from livestage.compute.state.stage_state import MODEL_ROOT
from livestage.compute.state.values import decode_values
from livestage.compute.tensors import TORCH_DTYPES, read_tensor_bytes
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorKind


class TrainedStateLoader:
    """Create it directly after `module` is built, so that its objects have the paths that a worker's have."""

    def __init__(self, model: PipelineModel, module: nn.Module) -> None:
        self.module = module
        roots = {MODEL_ROOT: model, "stage": module}
        self._graph = ObjectGraph(roots, GlobalVariables(model, module).packages, module.buffers())
        self._graph.extend_coverage()
        self._graph.objects = add_root_paths(self._graph.objects)
        self._buffers = dict(module.named_buffers(remove_duplicate=False))

    def find_changes(self) -> list[Change]:
        return self._graph.find_changes()

    def restore_values(self, paths: Container[str]) -> None:
        for change in self._graph.find_changes():
            if change.path in paths:
                change.node.write_value(change.name, change.initial)

    def load_stage(self, reader: SnapshotReader, stage: int) -> None:
        """Assign the values of the exported `stage` to those of its objects that `module` has."""
        trailer, tensors = reader.get_trailer(stage), read_attribute_tensors(reader, stage)
        for entry in trailer.layout.entries:
            if entry.kind is TensorKind.BUFFER and entry.name in self._buffers:
                value = torch.empty(entry.shape, dtype=TORCH_DTYPES[entry.dtype])
                reader.read_tensor(entry, read_tensor_bytes(value), stage)
                self._buffers[entry.name].data = value
        shared: dict[int, object] = {}
        for path, name, data in decode_values(trailer.values).get(ATTRIBUTES_KEY, []):
            if (node := self._graph.nodes.get(normalize_path(path))) is not None:
                try:
                    value = decode_attribute(data, self._graph, tensors, shared)
                except KeyError:  # It refers to an object that only training has, such as the optimizer.
                    continue
                if value is not DISCARDED:
                    node.write_value(name, value)
