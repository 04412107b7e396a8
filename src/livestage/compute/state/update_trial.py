"""Tests that a revision's optimizer finds every item that it needs in the state of the previous revision."""

import contextlib

import torch

from livestage.compute.guards.repetition import suppress_output
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.object_graph import get_user_package
from livestage.compute.state.stage_state import StageState
from livestage.protocol.errors import InvalidInputError


def try_update(state: StageState) -> bool:
    """Return whether a step was needed. It changes `state` arbitrarily, so the process must then end.

    The step has no passes and may fail for that reason, so only the lack of a key is refused.
    """
    optimizer = state.optimizer
    if optimizer.optimizer is None or get_user_package(type(optimizer.optimizer)) is None:
        return False  # `StageOptimizer.list_missing_entries` covers PyTorch's classes.
    key = _find_missing_key(state)
    if key is not None:
        state.attributes.restore(StoredAttributes())
        optimizer.load_state_values({})
        if _find_missing_key(state) is None and key in _list_state_keys(state):
            raise InvalidInputError(
                f"the stored state does not fit: the optimizer needs {key!r}, which only its first step "
                "creates; keep its settings, or start a new job from a weights-only export"
            )
    return True


def _find_missing_key(state: StageState) -> str | None:
    optimizer = state.optimizer
    optimizer.set_state({entry.name: value.clone() for entry, value in optimizer.get_tensors().items()})
    for parameter in state.module_state.parameter_names:
        parameter.data = parameter.data.clone()
        parameter.grad = torch.ones_like(parameter) if parameter.requires_grad else None
    with contextlib.suppress(Exception), suppress_output():
        try:
            optimizer.step_with_scaled_update(1.0)
        except KeyError as error:
            return str(error.args[0])
    return None


def _list_state_keys(state: StageState) -> set[str]:
    """Include those of wrapped optimizers."""
    objects = state.attributes.graph.objects.values()
    return {
        str(key)
        for item in objects
        if isinstance(item, torch.optim.Optimizer)
        for values in getattr(item, "state", {}).values()
        if isinstance(values, dict)
        for key in values
    }
