"""Collects one stage's plain attributes from all stages of a snapshot that has another split."""

import copy
import re
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Any

import numpy as np
import torch

from livestage.compute.partition.stage import list_prefixes
from livestage.compute.state.attribute_values import (
    DISCARDED,
    UnsupportedValueError,
    decode_attribute,
    encode_attribute,
)
from livestage.compute.state.object_graph import Node
from livestage.compute.state.stage_state import StageState
from livestage.protocol.errors import InvalidInputError
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorKind


def normalize_path(path: str) -> str:
    """A `ModuleStage` reaches a module through `_root` unless that module is wholly in the stage."""
    return re.sub(r"^stage\._root\b", "stage", path)


def add_root_paths(objects: dict[str, Any]) -> dict[str, Any]:
    """Return `objects` under their normalized paths and under those through `_root`."""
    return objects | {re.sub("^stage", "stage._root", key): value for key, value in objects.items()}


def read_attribute_tensors(reader: SnapshotReader, stage: int) -> list[torch.Tensor]:
    image = reader.read_image(stage)
    return [
        torch.from_numpy(np.frombuffer(image.data[span], np.uint8).copy())
        for entry, span in reader.get_trailer(stage).layout.ranges.items()
        if entry.kind is TensorKind.ATTRIBUTE
    ]


def _index_paths(paths: Iterable[str], other_layers: Collection[str]) -> dict[str, str]:
    """Map the normalized paths to `paths`. One through `_root` replaces that of an empty container."""
    excluded = {f"stage.{name}" for name in other_layers}
    normalized = {normalize_path(path): path for path in sorted(paths, key=len)}
    return {key: path for key, path in normalized.items() if excluded.isdisjoint(list_prefixes(key))}


def _create_error(node: Node, name: str | None, reason: str) -> InvalidInputError:
    return InvalidInputError(
        f"attribute {node.path}{'' if name is None else f'.{name}'} of initial_snapshot {reason}; "
        "keep its split, or start from a weights-only export"
    )


class AttributeMerger:
    """`values` and `tensors` are those of `StoredAttributes`."""

    def __init__(self, state: StageState, other_layers: Collection[str]) -> None:
        self.values: list[Any] = []
        self.tensors: list[torch.Tensor] = []
        self._graph = graph = state.attributes.graph
        self._parameter_ids = set(map(id, state.module_state.parameter_names))
        self._nodes = {
            key: graph.nodes[path] for key, path in _index_paths(graph.nodes, other_layers).items()
        }
        objects = {
            key: graph.objects[path] for key, path in _index_paths(graph.objects, other_layers).items()
        }
        for entry, parameter in state.module_state.parameters.items():
            objects |= {f"stage.{name}": parameter for name in (entry.name, *entry.aliases)}
        self._stored_graph = copy.copy(graph)
        """Resolves the snapshot's paths. An object of another stage becomes a plain `object`."""
        self._stored_graph.objects = defaultdict(object, add_root_paths(objects))
        self._descriptions: dict[tuple[Node, str | None], object] = {}

    def find_path(self, stored_path: str) -> str | None:
        """Return this stage's path for one of the snapshot, or `None` if that is of another stage."""
        node = self._nodes.get(normalize_path(stored_path))
        return None if node is None else node.path

    def add_stage(self, reader: SnapshotReader, stage: int, values: list[Any]) -> None:
        own_values = [item for item in values if normalize_path(item[0]) in self._nodes]
        if not own_values:
            return
        tensors = read_attribute_tensors(reader, stage)
        for path, name, data in own_values:
            node, value = (
                self._nodes[normalize_path(path)],
                decode_attribute(data, self._stored_graph, tensors),
            )
            try:
                self._add_value(node, name, value)
            except UnsupportedValueError:
                raise _create_error(node, name, "refers to an object of another stage") from None

    def _add_value(self, node: Node, name: str | None, value: Any) -> None:
        if value is DISCARDED:
            self.values.insert(0, [node.path, name, encode_attribute(value, self._graph, [])])
            return
        is_of_optimizer = node.path.startswith("optimizer")
        if is_of_optimizer and isinstance(node.target, dict) and all(map(_is_parameter, value[::2])):
            self._add_parameter_states(node, value)
            return
        tensors: list[torch.Tensor] = []
        text = repr(encode_attribute(value, self._graph, tensors))
        description = text, [tensor.numpy().tobytes() for tensor in tensors]
        if is_of_optimizer and (tensors or isinstance(value, list | tuple | dict)):
            raise _create_error(node, name, "is not keyed by parameter, and so cannot be divided")
        if (node, name) not in self._descriptions:
            self._descriptions[node, name] = description
            self.values.append([node.path, name, encode_attribute(value, self._graph, self.tensors)])
        elif self._descriptions[node, name] != description:
            raise _create_error(node, name, "differs between its stages")

    def _add_parameter_states(self, node: Node, items: list[Any]) -> None:
        """Add to a dict such as a wrapped optimizer's `state`. Keys and values alternate in `items`."""
        own_items = [item for index, item in enumerate(items) if id(items[index & ~1]) in self._parameter_ids]
        data = encode_attribute(own_items, self._graph, self.tensors)
        if earlier := next((item for item in self.values if item[0] == node.path), None):
            earlier[2][1] += data[1]
        else:
            self.values.append([node.path, None, data])


def _is_parameter(key: object) -> bool:
    return type(key) is object or isinstance(key, torch.nn.Parameter)
