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
    if get_user_package(type(optimizer.optimizer)) is None:
        return False  # `StageOptimizer.list_missing_entries` covers PyTorch's classes.
    stored_keys = _list_state_keys(state)
    # A parameter without state may never get a gradient.
    parameters = {owner for owner, values in _list_states(state) if values}
    key = _find_missing_key(state, parameters)
    if key is not None and key not in stored_keys:
        state.attributes.restore(StoredAttributes())
        optimizer.load_state_values({})
        if _find_missing_key(state, parameters) is None and key in _list_state_keys(state):
            raise InvalidInputError(
                f"the stored state does not fit: the optimizer needs {key!r}, which only its first step "
                "creates; keep its settings, or start a new job from a weights-only export"
            )
    return True


def _find_missing_key(state: StageState, parameters: set[object]) -> str | None:
    optimizer = state.optimizer
    optimizer.set_state({entry.name: value.clone() for entry, value in optimizer.get_tensors().items()})
    for parameter in state.module_state.parameter_names:
        parameter.data = parameter.data.clone()
        has_gradient = parameter.requires_grad and parameter in parameters
        parameter.grad = torch.ones_like(parameter) if has_gradient else None
    with contextlib.suppress(Exception), suppress_output():
        try:
            state.update_rule.run_step(1.0)
        except KeyError as error:
            return str(error.args[0])
    return None


def _list_states(state: StageState) -> list[tuple[object, dict[object, object]]]:
    """Return the items of the optimizer's `state`, and of those of wrapped optimizers."""
    return [
        (owner, values)
        for item in state.attributes.graph.objects.values()
        if isinstance(item, torch.optim.Optimizer)
        for owner, values in getattr(item, "state", {}).items()
        if isinstance(values, dict) and not getattr(owner, "is_meta", False)
    ]


def _list_state_keys(state: StageState) -> set[str]:
    return {str(key) for _, values in _list_states(state) for key in values}
