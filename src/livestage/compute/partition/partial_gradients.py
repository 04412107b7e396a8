"""Activations of which a later stage gets only a part of the gradient, as an earlier one also uses them."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch

from livestage.protocol.errors import InvalidInputError

Edge = tuple[Any, int]
"""An autograd node, and the index of one of its outputs."""


def get_gradient_edges(tensors: Mapping[int, torch.Tensor]) -> dict[int, Edge]:
    return {key: (item.grad_fn, item.output_nr) for key, item in tensors.items() if item.grad_fn is not None}


def find_dependencies(
    sent: Mapping[int, Edge], received: Mapping[int, Edge], earlier: Iterable[tuple[int, int]]
) -> list[tuple[int, int]]:
    """Return each pair of keys of `sent` in which the first tensor gets a gradient through the second.

    `earlier` has the pairs of `received`.
    """
    if len(sent) < 2:
        return []
    consumers: dict[Any, list[tuple[int, Any]]] = defaultdict(list)
    visited = {node for node, _ in sent.values()}
    pending = list(visited)
    while pending:
        for node, output_index in (consumer := pending.pop()).next_functions:
            consumers[node].append((output_index, consumer))
            if node is not None and node not in visited:
                visited.add(node)
                pending.append(node)
    start_edges = {key: [edge] for key, edge in sent.items()}
    for source, derived in earlier:
        if source in sent and derived in received:
            start_edges[source].append(received[derived])
    pairs = []
    for source, edges in start_edges.items():
        pending = [item for node, output in edges for index, item in consumers[node] if index == output]
        visited = set()
        while pending:
            if (node := pending.pop()) not in visited:
                visited.add(node)
                pending += [item for _, item in consumers[node]]
        pairs += [(source, key) for key, (node, _) in sent.items() if node in visited and key != source]
    return pairs


def register_observing_hook(
    derived_edges: Iterable[Edge], tensor: torch.Tensor, hook: Callable[..., Any]
) -> Any:
    """Like `Tensor.register_hook`, but the backward pass fails if `hook` changes a partial gradient.

    The gradient is partial if one of `derived_edges` gets a nonzero gradient, before or after `hook` runs.
    """
    is_changed = is_partial = False

    def check_gradient() -> None:
        if is_changed and is_partial:
            raise InvalidInputError(
                "a hook changes the gradient of a tensor that an earlier stage also uses, but gets "
                "only this stage's part of it; register the hook before forward calls the next layer"
            )

    def observe_gradients(output_index: int, gradients: tuple[torch.Tensor | None, ...]) -> None:
        nonlocal is_partial
        if (gradient := gradients[output_index]) is not None:
            is_partial |= bool(gradient.to_dense().any())
            check_gradient()

    def call_hook(gradient: torch.Tensor | None) -> Any:
        nonlocal is_changed
        if gradient is None:
            return hook(gradient)
        previous = gradient.detach().to_dense().clone()
        result = hook(gradient)
        actual = (gradient if result is None else result).to_dense()
        is_changed |= not torch.allclose(actual, previous, rtol=0, atol=0, equal_nan=True)
        check_gradient()
        return result

    for node, output_index in derived_edges:
        node.register_prehook(functools.partial(observe_gradients, output_index))
    return tensor.register_hook(call_hook)  # type: ignore[no-untyped-call]
