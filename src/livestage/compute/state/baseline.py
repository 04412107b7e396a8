"""What a revision's newly built stage contains, as far as another revision needs it for comparison.

The revision that wrote an image may no longer be installed, so the image carries this description.
"""

import functools
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import msgspec
import numpy as np
import torch
from msgspec import Struct
from torch import nn

from livestage.compute.state.attribute_values import UnsupportedValueError, encode_attribute
from livestage.compute.state.module_state import ModuleState
from livestage.compute.state.object_graph import (
    MISSING,
    SCHEDULE_ROOTS,
    ArrayNode,
    BufferNode,
    ContainerNode,
    GeneratorNode,
    NamespaceNode,
    ObjectGraph,
    get_user_package,
)
from livestage.compute.state.optimizer import StageOptimizer
from livestage.compute.state.state_keys import MAX_INDEX
from livestage.compute.state.values import encode_values
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import compute_digest, compute_stream_digest
from livestage.protocol.job import JobConfig

_MAX_DESCRIBED_DEPTH = 3

AttributeKey = tuple[str, str | None]
"""A node's path, and the attribute's name in it."""
Description = str | dict[str, Any]
"""Equal for equal initial values. That of a dict has a description for the `repr` of each key."""


class Baseline(Struct, frozen=True):
    layers: str
    """The digest of the modules' names."""
    settings: str
    """The encoded `groups` and `scheduler` of `StageOptimizer.get_values`."""
    buffers: dict[str, str]
    """Digests by name. An uninitialized buffer has none."""
    attributes: list[tuple[str, str | None, Description]]
    """Of the attributes that the image stores."""
    constants: dict[str, str] = {}
    """By path, the digests of the built arrays and lists of numbers. The image has them once they change."""
    seed: int | None = None
    """The job's, if there are `constants`, or if a layer of the user's has a number."""
    build_version: int = 0

    @classmethod
    def decode(cls, text: str) -> "Baseline":
        return msgspec.json.decode(text, type=cls)

    def encode(self) -> str:
        return msgspec.json.encode(self).decode()

    def index_attributes(self) -> dict[AttributeKey, Description]:
        return {(path, name): description for path, name, description in self.attributes}


def compute_tensor_digest(tensor: torch.Tensor) -> str:
    return compute_digest(read_tensor_bytes(tensor)).hex()


def list_stored_prefixes(keys: Iterable[AttributeKey]) -> tuple[str, ...]:
    """`PATH.` starts with one of these if `PATH` is part of one of the attributes `keys`."""
    paths = (path if name is None else f"{path}.{name}" for path, name in keys)
    return tuple(path + separator for path in paths for separator in ".[")


def _is_portable_number(value: object) -> bool:
    return type(value) is float or (type(value) is int and abs(value) < MAX_INDEX)


def _has_user_number(owner: object) -> bool:
    return (
        isinstance(owner, nn.Module)
        and get_user_package(type(owner)) is not None
        and any(type(item) is int or isinstance(item, float | np.number) for item in vars(owner).values())
    )


def _iterate_constants(
    graph: ObjectGraph, module: nn.Module, is_uninitialized: Callable[[torch.Tensor], bool]
) -> Iterator[tuple[str, str]]:
    """A view of a parameter, as `spectral_norm` keeps, follows that parameter."""
    storages = {parameter.untyped_storage().data_ptr() for parameter in module.parameters()}
    for path, node in graph.nodes.items():
        value = node.target
        if path.startswith(("optimizer", *SCHEDULE_ROOTS)):
            continue
        if isinstance(node, ArrayNode):
            if not torch.is_tensor(value) or not (
                is_uninitialized(value) or value.untyped_storage().data_ptr() in storages
            ):
                yield path, node.initial_digest.hex()
        elif type(value) is list and node.initial and all(map(_is_portable_number, node.initial)):
            yield path, compute_digest(repr(node.initial).encode()).hex()


class InitialValues:
    """Create it before the stage loads a state. It gives the same answers afterwards."""

    def __init__(
        self,
        module: nn.Module,
        module_state: ModuleState,
        optimizer: StageOptimizer,
        graph: ObjectGraph,
        config: JobConfig,
        is_uninitialized: Callable[[torch.Tensor], bool],
    ) -> None:
        self._graph = graph
        self._is_uninitialized = is_uninitialized
        self._nodes = {
            id(node.target): node
            for node in graph.nodes.values()
            if isinstance(node, ArrayNode | ContainerNode | GeneratorNode)
        }
        self._buffer_digests = {
            id(buffer): compute_tensor_digest(buffer)
            for buffer in module.buffers()
            if not is_uninitialized(buffer)
        }
        values = optimizer.get_values()
        constants = dict(_iterate_constants(graph, module, is_uninitialized))
        self._baseline = Baseline(
            compute_digest(repr([name for name, _ in module.named_modules()]).encode()).hex(),
            encode_values({key: values[key] for key in ("groups", "scheduler")}),
            {
                entry.name: self._buffer_digests[id(buffer)]
                for entry, buffer in module_state.buffers.items()
                if id(buffer) in self._buffer_digests
            },
            [],
            constants,
            config.seed if constants or any(map(_has_user_number, graph.objects.values())) else None,
            config.build_version or 0,
        )
        self.describe_attribute = functools.cache(self._describe_attribute)

    def create_baseline(self, keys: Iterable[AttributeKey] = ()) -> Baseline:
        attributes = [(*key, self.describe_attribute(*key)) for key in keys if key[0] in self._graph.nodes]
        return msgspec.structs.replace(self._baseline, attributes=attributes)

    def describe_constants(self) -> dict[str, str]:
        """Return `Baseline.constants` and the attributes that are numbers, which may depend on the host."""
        return self._baseline.constants | {
            f"{path}.{name}": repr(value)
            for path, node in self._graph.nodes.items()
            if isinstance(node, NamespaceNode) and not path.startswith(("optimizer", *SCHEDULE_ROOTS))
            for name, value in node.initial.items()
            if all(
                isinstance(item, int | float | np.number)
                for item in (value if type(value) is tuple else [value])
            )
        }

    def get_value(self, path: str, name: str | None) -> Any:
        """Return the object that the attribute initially referred to, or the initial content of its node."""
        node = self._graph.nodes[path]
        if isinstance(node, NamespaceNode):
            return node.initial.get(name, MISSING)
        return node.target if id(node.target) in self._nodes and name is None else node.initial

    def _describe_attribute(self, path: str, name: str | None) -> Description:
        if isinstance(node := self._graph.nodes[path], BufferNode):
            return self._buffer_digests.get(id(node.built_buffers.get(str(name))), "")
        return self._describe_value(self.get_value(path, name), _MAX_DESCRIBED_DEPTH)

    def _describe_value(self, value: Any, depth: int) -> Description:
        node, kind = self._nodes.get(id(value)), type(value).__name__
        content = value if node is None else node.initial
        if isinstance(value, torch.Tensor | np.ndarray):
            # Steps have changed the array, so it is trained state. Only one number can be a setting.
            is_setting = node is not None and np.prod(content.shape) == 1
            if not is_setting or (isinstance(value, torch.Tensor) and self._is_uninitialized(value)):
                return kind if node is None else f"{content.dtype}{list(content.shape)}"
        elif isinstance(node, ContainerNode) or isinstance(value, tuple):
            if depth == 0:
                return kind
            parts = [self._describe_value(item, depth - 1) for item in content]
            if not isinstance(value, dict):
                # A dict in a list, such as a parameter group, is merged by itself.
                parts = ["dict" if isinstance(part, dict) else part for part in parts]
                return compute_digest(repr((kind, getattr(value, "maxlen", None), parts)).encode()).hex()
            if all(type(key) in (str, int) for key in content[::2]):
                return dict(zip(map(repr, content[::2]), parts[1::2], strict=True))
            return kind
        elif node is None and id(value) in self._graph.paths:
            return kind  # Its path depends on the split.
        tensors: list[torch.Tensor] = []
        try:
            data = encode_attribute(content, self._graph, tensors, allows_defaultdict=False)
            text = encode_values({"value": data})
        except UnsupportedValueError:
            return kind
        return compute_stream_digest([text.encode(), *map(read_tensor_bytes, tensors)]).hex()
