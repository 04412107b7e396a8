"""Gradient hooks of parameters. As in the unsplit model, each runs once a step, on the whole gradient."""

from collections.abc import Callable, Mapping
from typing import Any

from torch import nn

from livestage.protocol.errors import InvalidInputError

_Hooks = dict[int, Callable[..., Any]]


def _ignore_call(_: object) -> None:
    pass


def _get_hooks(parameter: nn.Parameter) -> tuple[_Hooks, _Hooks]:
    first, second = parameter._backward_hooks, parameter._post_accumulate_grad_hooks
    return {} if first is None else first, {} if second is None else second


def has_gradient_hooks(parameter: nn.Parameter) -> bool:
    return any(_get_hooks(parameter))


class SuspendedHooks:
    """Keeps autograd from calling the hooks of the parameters in `names` until `resume`."""

    def __init__(self, names: Mapping[nn.Parameter, str]) -> None:
        self._names = names
        self._hooks: dict[nn.Parameter, list[_Hooks]] = {}
        for parameter in names:
            if any(registered := _get_hooks(parameter)):
                self._hooks[parameter] = [dict(hooks) for hooks in registered]
                for hooks in registered:
                    hooks.update(dict.fromkeys(hooks, _ignore_call))

    def check_unchanged(self) -> None:
        for parameter, name in self._names.items():
            if list(map(list, _get_hooks(parameter))) != list(
                map(list, self._hooks.get(parameter, ({}, {})))
            ):
                raise InvalidInputError(
                    f"a step added or removed a gradient hook of parameter {name!r}, which another holder "
                    "could not restore; register it when the stage is built"
                )

    def run_hooks(self) -> None:
        for parameter, (gradient_hooks, post_accumulate_hooks) in reversed(self._hooks.items()):
            if (gradient := parameter.grad) is not None:
                parameter.grad = None
                for hook in gradient_hooks.values():
                    gradient = gradient if (result := hook(gradient)) is None else result
                # The update writes to the gradient, and a hook may return a tensor that it keeps.
                parameter.grad = gradient.clone() if gradient_hooks else gradient
                for hook in post_accumulate_hooks.values():
                    hook(parameter)

    def resume(self) -> None:
        for parameter in self._names:
            if any(registered := _get_hooks(parameter)) or parameter in self._hooks:
                for hooks, initial in zip(registered, self._hooks.get(parameter, ({}, {})), strict=True):
                    hooks.clear()
                    hooks.update(initial)
