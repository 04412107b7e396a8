"""Activations of which a later stage gets only a part of the gradient, as an earlier one also uses them."""

import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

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
    """Like `Tensor.register_hook`, with `_observe_hook`."""
    return tensor.register_hook(_observe_hook(derived_edges, hook))  # type: ignore[no-untyped-call]


def observe_node_hooks(derived_edges: list[Edge], node: Any) -> None:
    """Replace the hooks of `node`, which is a `grad_fn`. No mode sees their registration."""
    for register_hook in (node.register_prehook, node.register_hook):
        with register_hook(lambda *arguments: None) as handle:
            hooks = handle.hooks_dict_ref()
        for key, hook in hooks.items():
            hooks[key] = _observe_hook(derived_edges, hook)


def _observe_hook(derived_edges: Iterable[Edge], hook: Callable[..., Any]) -> Callable[..., Any]:
    """Wrap `hook`, so that the backward pass fails if it changes a partial gradient.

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

    def call_hook(gradients: Any, *arguments: Any) -> Any:
        nonlocal is_changed
        previous = [item.clone() for item in _list_dense_tensors(gradients)]
        result = hook(gradients, *arguments)
        actual = _list_dense_tensors(gradients if result is None else result)
        is_changed |= len(actual) < len(previous) or not all(
            torch.allclose(*pair, rtol=0, atol=0, equal_nan=True)
            for pair in zip(actual, previous, strict=False)
        )
        check_gradient()
        return result

    for node, output_index in derived_edges:
        node.register_prehook(functools.partial(observe_gradients, output_index))
    return call_hook


def _list_dense_tensors(gradients: Any) -> list[torch.Tensor]:
    return [item.detach().to_dense() for item in tree_leaves(gradients) if isinstance(item, torch.Tensor)]
