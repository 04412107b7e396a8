"""Records the backward code of an earlier `compute_version`, including hooks that change a gradient."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import torch
from torch.autograd.function import BackwardCFunction

from livestage.compute.guards.backward_code import UNRECORDED_MODULES, BackwardCall, BackwardRecorder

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
        if function.__module__ not in UNRECORDED_MODULES:
            _expose_gradients(*gradients)
            name = f"{function.__qualname__}.backward"
            _record_call(
                BackwardCall(name, functools.partial(apply_backward, context), gradients, is_audited=False)
            )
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
                _record_call(BackwardCall(name, hook, [gradient], is_audited=False))
            return result

        return register_hook(tensor, hook if _recorder.get() is None else call_and_record)

    BackwardCFunction.apply = apply_and_record  # type: ignore[method-assign]
    torch.Tensor.register_hook = register_recorded_hook  # type: ignore[method-assign]
