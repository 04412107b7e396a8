"""Activations of which a later stage gets only a part of the gradient, as an earlier one also uses them."""

from collections.abc import Callable, Mapping
from typing import Any

import torch

from livestage.protocol.errors import InvalidInputError


def find_used_tensors(tensors: Mapping[int, torch.Tensor]) -> set[int]:
    """Return the keys of the `tensors` that get a gradient through another one of them."""
    edges = {(item.grad_fn, item.output_nr): key for key, item in tensors.items() if item.grad_fn is not None}
    if len(edges) < 2:
        return set()
    visited = {node for node, _ in edges}
    pending, keys = list(visited), set()
    while pending:
        for node, output_index in pending.pop().next_functions:
            if node is None:
                continue
            if (node, output_index) in edges:
                keys.add(edges[node, output_index])
            if node not in visited:
                visited.add(node)
                pending.append(node)
    return keys


def register_observing_hook(tensor: torch.Tensor, hook: Callable[..., Any]) -> Any:
    """Like `Tensor.register_hook`, but the backward pass fails if `hook` changes the gradient's values."""

    def call_hook(gradient: torch.Tensor | None) -> Any:
        if gradient is None:
            return hook(gradient)
        previous = gradient.detach().to_dense().clone()
        result = hook(gradient)
        actual = (gradient if result is None else result).to_dense()
        if not torch.allclose(actual, previous, rtol=0, atol=0, equal_nan=True):
            raise InvalidInputError(
                "a hook changes the gradient of a tensor that an earlier stage also uses, but gets "
                "only this stage's part of it; register the hook before forward calls the next layer"
            )
        return result

    return tensor.register_hook(call_hook)  # type: ignore[no-untyped-call]
