"""Verifies `compute_loss_weight` on a step's own rows, since the example batch may have no masked value."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

import torch
from torch.utils._pytree import tree_leaves, tree_map_only

from livestage.compute.guards.generators import encode_generator_states
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.model import PipelineModel
from livestage.compute.step.losses import compute_scalar_loss, find_row_mismatch

_RELATIVE_TOLERANCE = 1e-3


class WeightedRows(NamedTuple):
    rows: Mapping[str, torch.Tensor]
    weight: float

    @property
    def row_count(self) -> int:
        return len(next(iter(self.rows.values())))


def find_wrong_share(model: PipelineModel, output: Any, own: WeightedRows, other: WeightedRows) -> str | None:
    """Beside the `other` rows, the gradient of `output` must shrink by the factor that the weights give."""
    if find_row_mismatch((output, dict(own.rows)), own.row_count) or own.rows.keys() != other.rows.keys():
        return None
    output = tree_map_only(
        torch.Tensor, lambda item: item.detach().requires_grad_(item.requires_grad), output
    )
    if not (leaves := [item for item in tree_leaves(output) if item is not None and item.requires_grad]):
        return None

    def compute_norm(parts: list[WeightedRows]) -> float:
        indices = torch.arange(sum(part.row_count for part in parts[1:])) % own.row_count
        joined = tree_map_only(torch.Tensor, lambda item: torch.cat([item, item.detach()[indices]]), output)
        batch = {name: torch.cat([part.rows[name].detach() for part in parts]) for name in own.rows}
        loss = compute_scalar_loss(model, joined, batch)
        gradients = torch.autograd.grad(loss, leaves, materialize_grads=True) if loss.requires_grad else ()
        return math.hypot(*(float(item.norm(dtype=torch.float64)) for item in gradients))

    generator_states = encode_generator_states(())
    try:
        with suppress_output():
            actual = compute_norm([own, other])
            alone = compute_norm([own]) if own.weight else actual  # A mean over no elements is NaN.
    except (RuntimeError, ValueError, IndexError):  # The first dimension equals the row count by coincidence.
        return None
    share = own.weight / (own.weight + other.weight)
    is_random = generator_states != encode_generator_states(())
    if is_random or not abs(actual - alone * share) > _RELATIVE_TOLERANCE * alone * share:
        return None
    found = f"{actual / alone:.4f}" if own.weight and alone else "another one"
    return (
        f"compute_loss_weight gives a microbatch the share {share:.4f} of two, but compute_loss gives it "
        f"{found}; return the denominator of the loss's mean"
    )
