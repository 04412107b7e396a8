"""The buffers and attributes that a shard's passes leave. Every holder adopts those of one shard."""

from collections.abc import Sequence, Set
from typing import Any

import numpy as np
import torch
from msgspec import Struct
from msgspec.structs import replace
from torch import nn
from torch.nn.modules.batchnorm import _NormBase

from livestage.compute.state.attribute_values import decode_attribute
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.image_values import ATTRIBUTES_KEY
from livestage.compute.state.stage_state import StageState
from livestage.compute.state.values import decode_values, encode_values
from livestage.compute.tensors import read_tensor_bytes, view_as_bytes
from livestage.protocol.errors import CorruptDataError
from livestage.storage.state_layout import TensorEntry

_SCHEDULE_KEY = "schedule"


class ShardState(Struct, frozen=True, array_like=True):
    buffers: dict[str, bytes]
    """Only those that differ from the parent version's."""
    attribute_values: str
    """Also has `ScheduleExchange.selected`, unless that is empty."""
    attribute_tensors: list[bytes | None]
    """`None` stands for the parent version's tensor at that index, such as a wrapped optimizer's moments."""


def list_custom_buffers(module: nn.Module, state: StageState) -> list[TensorEntry]:
    """Omit the running statistics of PyTorch's normalization layers, which are averages."""
    layers = (layer for layer in module.modules() if isinstance(layer, _NormBase))
    excluded_ids = {id(buffer) for layer in layers for buffer in layer.buffers(recurse=False)}
    return [entry for entry, item in state.module_state.buffers.items() if id(item) not in excluded_ids]


def encode_shard_state(state: StageState, attributes: StoredAttributes) -> ShardState:
    values: dict[str, Any] = {ATTRIBUTES_KEY: attributes.values}
    parent, schedule = state.stored_attributes.tensors, state.get_selected_schedule().decode()
    return ShardState(
        {entry.name: bytes(read_tensor_bytes(item)) for entry, item in state.find_changed_buffers().items()},
        encode_values(values | ({_SCHEDULE_KEY: schedule} if schedule else {})),
        [
            None
            if index < len(parent) and torch.equal(tensor, parent[index])
            else bytes(read_tensor_bytes(tensor))
            for index, tensor in enumerate(attributes.tensors)
        ],
    )


def select_shard_state(first: ShardState, others: Sequence[ShardState], names: Set[str]) -> ShardState:
    """Return `first`, unless a later shard changes the same buffers among `names` and a further one.

    A flag can mark a filled attribute, so both come from one shard. Buffers outside `names` are `first`'s.
    """
    selected = first
    for other in others:
        if other.buffers.keys() & names > selected.buffers.keys() & names:
            selected = other
    if selected is first:
        return first
    buffers = {name: data for name, data in first.buffers.items() if name not in names}
    buffers |= {name: data for name, data in selected.buffers.items() if name in names}
    return ShardState(buffers, selected.attribute_values, selected.attribute_tensors)


def list_discarded_values(values: Sequence[Any]) -> list[Any]:
    return [item for item in values if item[2] == ["discarded"]]


def add_discarded_values(selected: ShardState, others: Sequence[ShardState]) -> ShardState:
    """A later step must not read an attribute that any shard has written and discarded."""
    document = decode_values(selected.attribute_values)
    values = document[ATTRIBUTES_KEY]
    for other in others:
        keys = {(path, name) for path, name, _ in values}
        discarded = list_discarded_values(decode_values(other.attribute_values)[ATTRIBUTES_KEY])
        values += [item for item in discarded if tuple(item[:2]) not in keys]
    return replace(selected, attribute_values=encode_values(document))


def decode_shard_state(
    state: StageState, encoded: ShardState
) -> tuple[dict[TensorEntry, torch.Tensor], StoredAttributes, bytes]:
    """Return the changed buffers, all attributes and the schedule, or raise `CorruptDataError`."""
    known_buffers = {entry.name: (entry, value) for entry, value in state.module_state.get_buffers().items()}
    graph, buffers = state.attributes.graph, {}
    try:
        for name, data in encoded.buffers.items():
            entry, value = known_buffers[name]
            buffers[entry] = torch.empty(entry.shape, dtype=value.dtype)
            view_as_bytes(buffers[entry]).numpy().data[:] = data
        tensors = [
            state.stored_attributes.tensors[index]
            if data is None
            else torch.from_numpy(np.frombuffer(data, np.uint8).copy())
            for index, data in enumerate(encoded.attribute_tensors)
        ]
        document = decode_values(encoded.attribute_values)
        values, schedule = document[ATTRIBUTES_KEY], document.get(_SCHEDULE_KEY, "").encode()
        for path, _, data in values:
            if path not in graph.nodes:
                raise KeyError(path)
            decode_attribute(data, graph, tensors)
    except (AttributeError, LookupError, RuntimeError, TypeError, ValueError) as error:
        raise CorruptDataError(
            f"the buffers or attributes of a gradient sum are malformed: {error!r}"
        ) from error
    return buffers, StoredAttributes(values, tensors), schedule
