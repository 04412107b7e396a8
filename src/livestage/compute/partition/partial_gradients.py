"""Activations of which a later stage gets only a part of the gradient, as an earlier one also uses them."""

import contextlib
import functools
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from livestage.compute.guards.repetition import suppress_output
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


class _ObservedHook:
    """Calls `hook`, but fails the backward pass if that changes a partial gradient of `tensor`.

    The gradient is partial if one of `derived_edges` gets a nonzero gradient, before or after `hook` runs.
    If only earlier stages use `tensor`, then `hook` never runs, so it is tested on that edge's values.
    """

    def __init__(
        self,
        derived_edges: Iterable[Edge],
        tensor: torch.Tensor,
        hook: Callable[..., Any],
        tuple_count: int = 0,
    ) -> None:
        """A node's hook takes `tuple_count` tuples of gradients, and a tensor's hook takes one gradient."""
        self._hook, self._tuple_count = hook, tuple_count
        self._shape, self._dtype = tensor.shape, tensor.dtype
        self._has_run = self._is_changed = self._is_partial = False
        for node, output_index in derived_edges:
            node.register_prehook(functools.partial(self._observe_gradients, output_index))

    def __call__(self, gradients: Any, *arguments: Any) -> Any:
        previous = [item.clone() for item in _list_dense_tensors(gradients)]
        result = self._hook(gradients, *arguments)
        actual = _list_dense_tensors(gradients if result is None else result)
        self._has_run |= bool(previous)
        self._is_changed |= len(actual) < len(previous) or not all(
            torch.allclose(*pair, rtol=0, atol=0, equal_nan=True)
            for pair in zip(actual, previous, strict=False)
        )
        self._check_gradient()
        return result

    def _observe_gradients(self, output_index: int, gradients: tuple[torch.Tensor | None, ...]) -> None:
        gradient = gradients[output_index]
        if not self._is_partial and gradient is not None and gradient.to_dense().any():
            self._is_partial = True
            self._check_gradient()
            callback = functools.partial(self._test_unused_hook, gradient)
            torch.autograd.Variable._execution_engine.queue_callback(callback)

    def _test_unused_hook(self, derived_gradient: torch.Tensor) -> None:
        if self._has_run:
            return
        values = derived_gradient.detach().to_dense()
        values = values[values != 0]
        with contextlib.suppress(Exception), suppress_output():  # The hook may reject these values.
            gradient = (
                values[torch.arange(self._shape.numel()) % len(values)].to(self._dtype).view(self._shape)
            )
            arguments: list[Any] = [(gradient,)] * self._tuple_count or [gradient]
            self(*arguments)
        self._check_gradient()

    def _check_gradient(self) -> None:
        if self._is_changed and self._is_partial:
            raise InvalidInputError(
                "a hook changes the gradient of a tensor that an earlier stage also uses, but gets "
                "only this stage's part of it; register the hook before forward calls the next layer"
            )


def _list_dense_tensors(gradients: Any) -> list[torch.Tensor]:
    return [item.detach().to_dense() for item in tree_leaves(gradients) if isinstance(item, torch.Tensor)]


def register_observing_hook(
    derived_edges: Iterable[Edge], tensor: torch.Tensor, hook: Callable[..., Any]
) -> Any:
    """Like `Tensor.register_hook`, with an `_ObservedHook`."""
    observed = _ObservedHook(derived_edges, tensor, hook)
    return tensor.register_hook(observed)  # type: ignore[no-untyped-call]


def observe_node_hooks(derived_edges: list[Edge], tensor: torch.Tensor, node: Any) -> None:
    """Replace the hooks of `node`, a `grad_fn` of `tensor`. No mode sees their registration."""
    for tuple_count, register_hook in enumerate((node.register_prehook, node.register_hook), 1):
        with register_hook(lambda *arguments: None) as handle:
            hooks = handle.hooks_dict_ref()
        for key, hook in hooks.items():
            hooks[key] = _ObservedHook(derived_edges, tensor, hook, tuple_count)
