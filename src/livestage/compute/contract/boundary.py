"""The rule 'boundary': a later stage gets only a layer's result, and its writes to tensors and arrays."""

import contextlib
from collections.abc import Container, Iterable, Iterator, Mapping
from typing import Any

import torch
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from livestage.compute.contract.errors import ContractError, find_user_line
from livestage.compute.contract.frozen_objects import FrozenObjects
from livestage.compute.partition.absent import METADATA_FUNCTIONS


def describe_layer(name: str) -> str:
    return f"layer {name}, which {line} calls," if (line := find_user_line()) else f"layer {name}"


def name_arguments(arguments: Iterable[Any], options: Mapping[str, Any]) -> dict[str, Any]:
    return {f"argument {key}": item for key, item in (*enumerate(arguments), *options.items())}


@contextlib.contextmanager
def refuse_argument_changes(
    name: str, roots: Mapping[str, Any], skipped_ids: Container[int]
) -> Iterator[None]:
    """Encloses the call of layer `name`, whose arguments are among `roots`."""
    objects = FrozenObjects(roots, skipped_ids, covers_tensors=False)
    with torch._C.DisableTorchFunction():
        numpy_tensors = [
            (item, item._version) for item in objects.objects.values() if _has_foreign_memory(item)
        ]
    try:
        yield
    finally:  # `forward` may catch the layer's exception.
        if path := objects.find_change():
            raise ContractError(
                "boundary",
                f"{describe_layer(name)} changes {path}, which a later stage would not see; return the new "
                "value, or turn the cache off with use_cache=False",
            )
        if any(item._version != version for item, version in numpy_tensors):
            raise ContractError(
                "boundary",
                f"{describe_layer(name)} writes to a tensor that shares memory with NumPy, which a later "
                "stage would not see; pass the array or a clone",
            )


def _has_foreign_memory(value: object) -> bool:
    return (
        type(value) is torch.Tensor
        and value.layout is torch.strided
        and not value.untyped_storage().resizable()
    )


class RefusedParameters(TorchFunctionMode):
    """Refuses every operator on `parameters`, which model code reaches through a stored module."""

    def __init__(self, parameters: Iterable[nn.Parameter]) -> None:
        self._ids = set(map(id, parameters))

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func not in METADATA_FUNCTIONS and not self._ids.isdisjoint(map(id, tree_leaves((args, kwargs)))):
            raise ContractError(
                "boundary",
                f"{find_user_line() or 'model code'} uses a parameter through a stored module, of which each "
                "stage trains only a part; return the term from its layer, or use weight_decay",
            )
        return func(*args, **kwargs or {})
