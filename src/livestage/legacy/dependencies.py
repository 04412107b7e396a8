"""Finds which sent tensors derive from which others. With `compute_version` 2, a payload lists that."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import Any

import torch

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
