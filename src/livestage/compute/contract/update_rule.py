"""Rule 4: a stage's optimizer and scheduler change its parameters as they change the unsplit model's."""

import contextlib
from collections.abc import Iterator

import torch
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.utils._pytree import tree_leaves

from livestage.compute.contract.errors import ContractError
from livestage.compute.contract.parameter_states import ParameterStates
from livestage.compute.contract.update_isolation import REMEDY, isolate_stage
from livestage.compute.state.optimizer import StageOptimizer


class UpdateRule:
    def __init__(self, optimizer: StageOptimizer, states: ParameterStates) -> None:
        self._optimizer, self._states = optimizer, states
        self._stepped: list[torch.optim.Optimizer] = []
        """The optimizers that the last step of a wrapper has run."""

    @contextlib.contextmanager
    def observe_user_code(self) -> Iterator[None]:
        """In the block, the module is the whole model, and the other stages' parameters have gradients."""
        placeholders = self._optimizer.placeholders
        for parameter in placeholders:
            parameter.grad = torch.empty_like(parameter) if parameter.requires_grad else None
        try:
            with (
                self._optimizer.activate_view(),
                isolate_stage() if placeholders else contextlib.nullcontext(),
            ):
                yield
        finally:
            for parameter in placeholders:
                parameter.grad = None

    def run_step(self, learning_rate_scale: float) -> None:
        optimizer = self._optimizer
        if optimizer.is_stock():
            optimizer.step_with_scaled_update(learning_rate_scale)
            self._count_other_steps()
        elif learning_rate_scale == 1:
            self._stepped = stepped = []
            with (
                self.observe_user_code(),
                register_optimizer_step_post_hook(lambda item, *_: stepped.append(item)),
            ):
                optimizer.step_with_scaled_update(1.0)
        else:
            raise ContractError(
                "update",
                f"the learning-rate scale is {learning_rate_scale:g}, but only a torch.optim class without "
                "hooks can be scaled; run `livestage learning-rate --scale 1`, and change the rate "
                "with `update`",
            )

    def _count_other_steps(self) -> None:
        """A stock optimizer skips the placeholders, whose step counts a scheduler may read."""
        optimizer = self._optimizer
        for group in () if isinstance(optimizer.optimizer, torch.optim.SGD) else optimizer.groups:
            for parameter in group["params"] if optimizer.lists_other_stages else ():
                if parameter.is_meta and parameter.requires_grad:
                    state = optimizer.state[parameter]
                    state["step"] = state.get("step", torch.zeros(())) + 1

    def check_results(self) -> None:
        """Called after the scheduler's step."""
        self._check_gradients_cleared()
        for parameter, name in self._optimizer.names.items() if self._optimizer.placeholders else ():
            values = tree_leaves([state.get(parameter) for state in self._states.states])
            if any(torch.is_tensor(item) and item.is_meta for item in values):
                raise ContractError("update", f"the state of {name!r} depends on another stage; {REMEDY}")

    def _clear_used_gradients(self) -> None:
        """A wrapper without `zero_grad` leaves that to the optimizers that it runs."""
        for optimizer in self._stepped:
            optimizer.zero_grad()

    def _check_gradients_cleared(self) -> None:
        """No gradient is part of the state, so `zero_grad` must not keep one for the next step."""
        optimizer = self._optimizer
        zero_grad = getattr(optimizer.optimizer, "zero_grad", self._clear_used_gradients)
        if getattr(zero_grad, "__func__", None) is torch.optim.Optimizer.zero_grad:
            return
        with self.observe_user_code():
            zero_grad()
        listed = {parameter for group in optimizer.groups for parameter in group["params"]}
        for parameter, name in optimizer.names.items():
            gradient = parameter.grad if parameter in listed or not optimizer.groups else None
            if gradient is not None and gradient.to_dense().any():
                raise ContractError(
                    "update",
                    f"{type(optimizer.optimizer).__name__}.zero_grad is absent or keeps the gradient of "
                    f"{name!r}; let it clear the gradients, and sum them in the optimizer's state",
                )
