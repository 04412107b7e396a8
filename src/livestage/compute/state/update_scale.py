"""Applies `learning_rate_scale` to a step's change of the weights, but not to a constraint around it."""

import contextlib
import dis
import functools
import inspect
from collections.abc import Iterator, Sequence
from types import MethodType
from typing import Any

import torch
from torch import nn

from livestage.compute.guards.reachable_code import list_reachable_code

_RATE_WORDS = frozenset({"lr", "rate"})


class _ScaledChange:
    def __init__(self, parameters: Sequence[nn.Parameter], scale: float) -> None:
        self._parameters, self._scale = parameters, scale
        self.is_applied = False
        self.record_weights()

    def record_weights(self, *_: object) -> None:
        self._previous: list[torch.Tensor] = []  # Frees the earlier copies first.
        self._previous += [parameter.detach().clone() for parameter in self._parameters]

    def apply_scale(self, *_: object) -> None:
        self.is_applied = True
        for parameter, weights in zip(self._parameters, self._previous, strict=True):
            parameter.detach().sub_(weights).mul_(self._scale).add_(weights)


@contextlib.contextmanager
def scale_update(
    optimizer: Any, parameters: Sequence[nn.Parameter], scale: float, keeps_constraints: bool
) -> Iterator[None]:
    """Scale the change of `parameters` in the block.

    With `keeps_constraints`, only that of PyTorch's `step`, unless the code around it names the rate.
    """
    change = _ScaledChange(parameters, scale)
    with contextlib.ExitStack() as stack:
        if keeps_constraints and parameters and hasattr(optimizer, "_optimizer_step_post_hooks"):
            _intercept_step(optimizer, change, stack)
        yield
    if not change.is_applied:
        change.apply_scale()


def _may_update_weights(functions: list[object], override_count: int) -> bool:
    """Return whether `functions` name the rate, or a `step` besides the one that each override extends."""
    codes = {code for function in functions for code in list_reachable_code(function)}
    instructions = (item for code in codes for item in dis.get_instructions(code))
    step_count = sum(item.opcode in dis.hasname and item.argval == "step" for item in instructions)
    return step_count > override_count or any(
        isinstance(name, str) and name.isidentifier() and not _RATE_WORDS.isdisjoint(name.lower().split("_"))
        for code in codes
        for name in (*code.co_consts, *code.co_names, *code.co_freevars)
    )


def _intercept_step(optimizer: Any, change: _ScaledChange, stack: contextlib.ExitStack) -> None:
    classes: list[Any] = [kind for kind in type(optimizer).__mro__ if "step" in vars(kind)]
    base: Any = next(
        (kind for kind in classes if kind.__module__.startswith("torch.optim.")), torch.optim.Optimizer
    )
    post_hooks = optimizer._optimizer_step_post_hooks
    functions = [optimizer.step, *optimizer._optimizer_step_pre_hooks.values(), *post_hooks.values()]
    if base is torch.optim.Optimizer or _may_update_weights(
        [MethodType(classes[0].step, optimizer), *functions], classes.index(base)
    ):
        return
    if inspect.unwrap(classes[0].step) is inspect.unwrap(base.step):
        stack.enter_context(optimizer.register_step_pre_hook(change.record_weights))
        handle = stack.enter_context(optimizer.register_step_post_hook(change.apply_scale))
        post_hooks.move_to_end(handle.id, last=False)
        return
    # PyTorch wraps a class's `step` with the hooks once the process has created an instance of that class.
    is_hooked = getattr(original := base.step, "hooked", False)
    step = original.__wrapped__ if is_hooked else original

    @functools.wraps(step)
    def run_scaled_step(*arguments: Any, **options: Any) -> Any:
        change.record_weights()
        result = step(*arguments, **options)
        change.apply_scale()
        return result

    stack.callback(setattr, base, "step", original)
    base.step = base.profile_hook_step(run_scaled_step) if is_hooked else run_scaled_step
