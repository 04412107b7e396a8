"""The numbers in an `ObjectGraph` that a step changes, and their values after many steps."""

from collections.abc import Hashable, Iterable, Mapping
from typing import Any, NamedTuple

import numpy as np
import torch

from livestage.compute.state.object_graph import Change, ContainerNode, ObjectGraph


class Location(NamedTuple):
    node_path: str
    key: Any
    """An attribute's name, a container's key or index, or `None` for the node's whole content."""

    def __str__(self) -> str:
        return self.node_path if self.key is None else f"{self.node_path}.{self.key}"


class Counter(NamedTuple):
    initial: Any
    increment: Any


def _is_number(value: Any) -> bool:
    if isinstance(value, torch.Tensor):
        return value.numel() == 1 and value.dtype is not torch.bool and not value.requires_grad
    if isinstance(value, np.ndarray | np.generic):
        return value.size == 1 and value.dtype.kind in "iuf"
    return type(value) in (int, float)


def _index_numbers(change: Change, content: Any) -> dict[Location, Any]:
    items: Iterable[tuple[Hashable, Any]] = [(change.name, content)]
    if isinstance(change.node, ContainerNode):
        items = enumerate(content) if isinstance(change.node.target, list) else ()
        if isinstance(change.node.target, dict):
            items = zip(content[::2], content[1::2], strict=True)
    return {Location(change.node.path, key): value for key, value in items if _is_number(value)}


def find_counters(before: Iterable[Change], after: Iterable[Change]) -> dict[Location, Counter]:
    """`before` and `after` are a graph's changes around one step. An attribute that it lacked starts at 0."""
    previous = {key: value for item in before for key, value in _index_numbers(item, item.value).items()}
    counters = {}
    for change in after:
        initial = _index_numbers(change, change.initial)
        for location, value in _index_numbers(change, change.value).items():
            # An appended item of a list is no counter.
            if isinstance(change.node.target, list) and location not in initial:
                continue
            start = initial.get(location, 0)
            if increment := value - previous.get(location, start):
                counters[location] = Counter(start, increment)
    return counters


def extrapolate_counters(counters: Mapping[Location, Counter], step_count: int) -> dict[Location, Any]:
    return {location: item.initial + step_count * item.increment for location, item in counters.items()}


def write_numbers(graph: ObjectGraph, values: Mapping[Location, Any]) -> None:
    """Skip the locations that `graph` lacks."""
    for (path, key), value in values.items():
        if isinstance(node := graph.nodes.get(path), ContainerNode):
            node.target[key] = value
        elif node is not None:
            node.write_value(key, value)
