"""Rule 4: a stage's optimizer and scheduler change its parameters as they change the unsplit model's."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
from torch.utils._pytree import tree_leaves

from livestage.compute.contract.errors import ContractError
from livestage.compute.contract.update_isolation import REMEDY, isolate_stage
from livestage.compute.state.object_graph import ObjectGraph
from livestage.compute.state.optimizer import StageOptimizer


class UpdateRule:
    def __init__(self, optimizer: StageOptimizer, graph: ObjectGraph) -> None:
        self._optimizer = optimizer
        wrapped = (item for item in graph.objects.values() if isinstance(item, torch.optim.Optimizer))
        self._states = [optimizer.state, *(vars(item).get("state", {}) for item in wrapped)]

    def run_step(self, learning_rate_scale: float) -> None:
        optimizer = self._optimizer
        is_stock = optimizer.is_stock()
        if learning_rate_scale != 1 and not is_stock:
            raise ContractError(
                "update",
                f"the learning-rate scale is {learning_rate_scale:g}, but only a torch.optim class without "
                "hooks can be scaled; run `livestage learning-rate 1`, and change the rate with `update`",
            )
        with contextlib.nullcontext() if is_stock else self.observe_user_code():
            optimizer.step_with_scaled_update(learning_rate_scale)

    def check_gradients_cleared(self) -> None:
        """No gradient is part of the state, so `zero_grad` must not keep one for the next step."""
        optimizer = self._optimizer
        if optimizer.is_stock():
            return
        with self.observe_user_code(), optimizer.activate_view():
            getattr(optimizer.optimizer, "zero_grad", lambda: None)()
        listed = {parameter for group in optimizer.groups for parameter in group["params"]}
        for parameter, name in optimizer.names.items():
            gradient = parameter.grad if parameter in listed or not listed else None
            if gradient is not None and gradient.to_dense().any():
                raise ContractError(
                    "update",
                    f"the optimizer's zero_grad is absent or keeps the gradient of {name!r}; "
                    "let it clear the gradients, and sum them in the optimizer's state",
                )

    @contextlib.contextmanager
    def observe_user_code(self) -> Iterator[None]:
        """Other stages' parameters have gradients, as in the unsplit model, and their built state."""
        if not (placeholders := self._optimizer.placeholders):
            yield
            return
        built = [
            {key: _copy_item(state[key]) for key in placeholders if key in state} for state in self._states
        ]
        for parameter in placeholders:
            parameter.grad = torch.empty_like(parameter) if parameter.requires_grad else None
        try:
            with isolate_stage():
                yield
        finally:
            for parameter in placeholders:
                parameter.grad = None
            for state, items in zip(self._states, built, strict=True):
                for parameter in placeholders:
                    state.pop(parameter, None)
                state.update(items)
        self._check_own_state()

    def _check_own_state(self) -> None:
        for parameter, name in self._optimizer.names.items():
            values = tree_leaves([state.get(parameter) for state in self._states])
            if any(torch.is_tensor(item) and item.is_meta for item in values):
                raise ContractError("update", f"the state of {name!r} depends on another stage; {REMEDY}")


def _copy_item(item: Any) -> Any:
    """Each step advances the counters in a placeholder's state, which no image stores."""
    if not isinstance(item, dict):
        return item
    return {key: value.clone() if torch.is_tensor(value) else value for key, value in item.items()}
