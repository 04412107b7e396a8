"""Finds model code that adds a gradient of its own in a backward pass, as an injected auxiliary loss does.

Such a gradient's weight in a microbatch is unknown: the loss may be a mean, a sum, or a function of the
whole batch. The test is to call the code again with zeros, which any derivative maps to zeros.
"""

import contextlib
import functools
from collections.abc import Callable, Iterator, Sequence
from contextvars import ContextVar
from typing import Any, NamedTuple

import torch
import torch.utils.checkpoint
from torch.autograd.function import BackwardCFunction
from torch.utils._pytree import tree_leaves, tree_map_only

_UNRECORDED_MODULES = (
    *(f"livestage.compute.step.{name}" for name in ("linear", "dense_block", "recurrence")),
    torch.utils.checkpoint.__name__,
)


class BackwardCall(NamedTuple):
    name: str
    function: Callable[..., Any]
    gradients: Sequence[Any]

    def is_injecting(self) -> bool:
        try:
            with torch.no_grad():
                results = self.function(*tree_map_only(torch.Tensor, torch.zeros_like, self.gradients))
        except (AttributeError, LookupError, TypeError):  # The first call released what the function saved.
            return False
        tensors = (item for item in tree_leaves(results) if isinstance(item, torch.Tensor))
        return any(bool((tensor.to_dense().abs() > 0).any()) for tensor in tensors)


class BackwardRecorder(NamedTuple):
    calls: list[BackwardCall]
    """Gets each call of an autograd function's `backward`, and of a hook that changes a gradient."""
    on_exposure: Callable[[torch.Tensor], None]
    """Called with each gradient before model code receives it."""


_recorder: ContextVar[BackwardRecorder | None] = ContextVar("backward_recorder", default=None)


@contextlib.contextmanager
def record_backward_calls(recorder: BackwardRecorder) -> Iterator[None]:
    _intercept_backward_code()
    token = _recorder.set(recorder)
    try:
        yield
    finally:
        _recorder.reset(token)


def _record_call(call: BackwardCall) -> None:
    if (recorder := _recorder.get()) is not None:
        recorder.calls.append(call)


def _expose_gradients(*gradients: object) -> None:
    if (recorder := _recorder.get()) is not None:
        for gradient in gradients:
            if isinstance(gradient, torch.Tensor) and gradient.layout is torch.strided:
                recorder.on_exposure(gradient)


@functools.cache
def _intercept_backward_code() -> None:
    """Outside `record_backward_calls`, the replacements behave as the originals do."""
    apply_backward: Callable[..., Any] = BackwardCFunction.apply
    register_hook: Callable[..., Any] = torch.Tensor.register_hook

    def apply_and_record(context: Any, *gradients: Any) -> Any:
        function = context._forward_cls
        if function.__module__ not in _UNRECORDED_MODULES:
            _expose_gradients(*gradients)
            name = f"{function.__qualname__}.backward"
            _record_call(BackwardCall(name, functools.partial(apply_backward, context), gradients))
        return apply_backward(context, *gradients)

    def register_recorded_hook(tensor: torch.Tensor, hook: Callable[..., Any]) -> Any:
        def call_and_record(gradient: torch.Tensor | None) -> Any:
            _expose_gradients(gradient)
            version = getattr(gradient, "_version", None)
            result = hook(gradient)
            if (result is not None and result is not gradient) or version != getattr(
                gradient, "_version", None
            ):
                name = f"the hook {getattr(hook, '__qualname__', type(hook).__name__)}"
                _record_call(BackwardCall(name, hook, [gradient]))
            return result

        return register_hook(tensor, hook if _recorder.get() is None else call_and_record)

    BackwardCFunction.apply = apply_and_record  # type: ignore[method-assign]
    torch.Tensor.register_hook = register_recorded_hook  # type: ignore[method-assign]
