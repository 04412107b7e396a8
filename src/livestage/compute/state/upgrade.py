"""Converts an image that a revision before `compute_version` 3 wrote. See journal/contract-upgrade.md."""

import importlib
import re
from collections.abc import Callable, Mapping
from types import ModuleType
from typing import Any

import torch

from livestage.compute.contract.errors import ContractError
from livestage.compute.state.attribute_values import decode_attribute, encode_attribute
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.image_values import ATTRIBUTES_KEY
from livestage.compute.state.images import assemble_image
from livestage.compute.state.module_state import ModuleState
from livestage.compute.state.object_graph import BufferNode, ObjectGraph
from livestage.compute.state.values import decode_values, encode_values
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import StateImage
from livestage.storage.state_layout import TensorEntry, TensorKind, read_trailer


def import_legacy_conversion() -> ModuleType:
    """Only an image without any `compute_version` needs `legacy`, which itself imports this package."""
    return importlib.import_module("livestage.legacy.conversion")


def _get_buffer_name(path: str, name: str | None) -> str:
    return re.sub(r"^stage(\._root)?\.|\b_buffers\.", "", path if name is None else f"{path}.{name}")


def move_attributes_to_buffers(
    image: StateImage,
    module_state: ModuleState,
    graph: ObjectGraph,
    build_buffers: Callable[[frozenset[str]], Mapping[TensorEntry, torch.Tensor]],
) -> StateImage:
    """Give a new buffer the stored attribute of its name, or else its built value."""
    trailer = read_trailer(image.data)
    contents: dict[TensorEntry, Buffer] = {
        entry: image.data[span] for entry, span in trailer.layout.ranges.items()
    }
    stored = {entry.name: entry for entry in contents if entry.kind in (TensorKind.WEIGHT, TensorKind.BUFFER)}
    entries = [
        entry for entry in module_state.buffers if getattr(stored.get(entry.name), "kind", None) != entry.kind
    ]
    values = decode_values(trailer.values)
    items = {_get_buffer_name(*item[:2]): item for item in values.get(ATTRIBUTES_KEY, [])}
    model_buffers = _match_model_buffers(items, graph)
    if not entries and not model_buffers:
        return image
    tensors = [
        torch.tensor(bytearray(data), dtype=torch.uint8)
        if not len(data)
        else torch.frombuffer(bytearray(data), dtype=torch.uint8)
        for entry, data in contents.items()
        if entry.kind is TensorKind.ATTRIBUTE and not entry.aliases
    ]
    for name, path in model_buffers.items():  # An image stores these buffers as attributes.
        built = graph.objects[path]
        value = _convert_value(name, decode_attribute(items.pop(name)[2], graph, tensors), built)
        items[path] = [path, None, encode_attribute(value, graph, tensors)]
        entry = TensorEntry(TensorKind.ATTRIBUTE, str(len(tensors) - 1), "U8", tuple(tensors[-1].shape))
        contents[entry] = read_tensor_bytes(tensors[-1])
    for entry, built in (build_buffers(frozenset(item.name for item in entries)) if entries else {}).items():
        old = stored.get(entry.name)
        item = items.pop(entry.name, None) or items.pop(f"model.{entry.name.rpartition('.')[2]}", None)
        if item is not None and item[2] != ["discarded"]:
            value = _convert_value(entry.name, decode_attribute(item[2], graph, tensors), built)
            contents[entry] = read_tensor_bytes(value)
        elif old is not None and (old.dtype, old.shape) == (entry.dtype, entry.shape):
            contents[entry] = contents[old]
        elif old is None:
            contents[entry] = read_tensor_bytes(built)
        if old is not None and entry in contents:
            del contents[old]
    return assemble_image(contents, encode_values(values | {ATTRIBUTES_KEY: list(items.values())}))


def _match_model_buffers(items: Mapping[str, Any], graph: ObjectGraph) -> dict[str, str]:
    """Map each stored attribute that the model no longer has to its buffer in a module outside the stage."""
    paths = [
        path
        for node in graph.nodes.values()
        if isinstance(node, BufferNode)
        for buffer in node.initial.values()
        if (path := graph.paths.get(id(buffer), "")) in graph.nodes
    ]
    matches = {}
    for key, (owner, name, data) in items.items():
        node = graph.nodes.get(owner)
        is_removed = node is None or (name is not None and name not in node.initial)
        if is_removed and key.startswith("model.") and data != ["discarded"]:
            suffix = key[key.rindex(".") :]
            similar = [path for path in paths if path.endswith(suffix) and path not in items]
            if key in paths or len(similar) == 1:
                matches[key] = key if key in paths else similar[0]
            elif similar:
                raise InvalidInputError(
                    f"the stored attribute {key} has the name of the buffers {similar}; rename all but one"
                )
    return matches


def _convert_value(name: str, value: Any, built: torch.Tensor) -> torch.Tensor:
    try:
        tensor = torch.as_tensor(value, dtype=built.dtype).reshape(built.shape)
        if not tensor.is_floating_point() and not torch.equal(tensor, torch.as_tensor(value).view_as(tensor)):
            raise ValueError(f"{built.dtype} cannot represent it")
    except (RuntimeError, TypeError, ValueError) as error:
        raise InvalidInputError(
            f"the stored attribute {name} does not fit the buffer of that name: {error}"
        ) from error
    return tensor


def check_optimizer_attributes(stored: StoredAttributes) -> None:
    """The optimizer now lists the whole model, so a position no longer means the same parameter."""
    for path, name, data in stored.values:
        match data:
            case ["list", [["object", _], *_]] | ["tensor", _, _, []]:  # By parameter, or one number.
                continue
        if path.startswith("optimizer") and (contains_tensor(data) or str(name).startswith("[")):
            raise ContractError(
                "update",
                f"the stored state has {path}{f'.{name}' if name else ''} by the position of a parameter in "
                "its stage; set is_update_stage_local = True",
            )


def contains_tensor(data: Any) -> bool:
    return isinstance(data, list) and (data[:1] == ["tensor"] or any(map(contains_tensor, data)))
