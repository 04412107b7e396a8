"""Finds a random update that combines stages. The stages draw other numbers, so it cannot equal theirs."""

import gc
from collections.abc import Callable, Collection, Sequence
from typing import NamedTuple

import torch

from livestage.compute.check.splitting import compute_norm
from livestage.compute.check.trial import suppress_model_errors
from livestage.compute.check.unsplit import UnsplitModel, UnsplitModelError
from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import compute_digest

LARGE_GRADIENT_NORM = 1e6
LARGE_LEARNING_RATE = 1e-2


class _Update(NamedTuple):
    digests: dict[str, bytes]
    """Of the parameters that share no stage with that of the enlarged gradient."""
    generator_states: bytes


def find_dependent_parameter(
    create_model: Callable[[], UnsplitModel],
    batch: bytes,
    stage_names: Sequence[Collection[str]],
    max_gradient_norm: float,
) -> str | None:
    """Name a parameter whose unsplit update, with equal draws, depends on a gradient of another stage."""
    with suppress_model_errors():  # The model may reject a large gradient.
        plain, enlarged, repeated = (
            _compute_update(create_model(), batch, stage_names, max_gradient_norm, is_enlarged)
            for is_enlarged in (False, True, False)
        )
        if plain == repeated and plain.generator_states == enlarged.generator_states:
            return next(
                (name for name, item in plain.digests.items() if item != enlarged.digests.get(name)), None
            )
    return None


def _compute_update(
    model: UnsplitModel,
    batch: bytes,
    stage_names: Sequence[Collection[str]],
    max_gradient_norm: float,
    is_enlarged: bool,
) -> _Update:
    """`is_enlarged` changes only the first nonzero float32 gradient of a parameter of exactly one stage."""
    gc.collect()  # An optimizer's hook can keep the previous model in a reference cycle.
    try:
        model.create_optimizer()
        model.compute_gradients(loss := model.compute_loss(batch))
        parameters = dict(model.module.named_parameters(remove_duplicate=False))
        stages = [{parameters[name] for name in names if name in parameters} for names in stage_names]
        gradients = {item: item.grad for item in parameters.values() if item.grad is not None}
        norms = {item: compute_norm(gradient.to_dense()) for item, gradient in gradients.items()}
        candidates = (
            item
            for item, norm in norms.items()
            if norm > 1e-12 and item.dtype is torch.float32 and sum(item in stage for stage in stages) == 1
        )
        if (selected := next(candidates, None)) is None:
            raise UnsplitModelError("no gradient")
        if is_enlarged:
            selected.grad = gradients[selected] * (LARGE_GRADIENT_NORM / norms[selected])
        model.divide_gradients(max(1.0, (LARGE_GRADIENT_NORM + sum(norms.values())) / max_gradient_norm))
        for group in model.groups:
            if isinstance(group.get("lr"), float) and (group["lr"] or group.get("initial_lr")):
                group["lr"] = max(group["lr"], LARGE_LEARNING_RATE)
        model.apply_update(loss.item())
    finally:
        model.global_variables.discard_changes()
    others = set().union(*stages).difference(*(stage for stage in stages if selected in stage))
    digests = {
        name: compute_digest(read_tensor_bytes(item)) for name, item in parameters.items() if item in others
    }
    return _Update(digests, model.generator_states)
