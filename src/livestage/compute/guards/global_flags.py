"""PyTorch's global flags. They belong to a process, so a new holder would lack one that a step had set."""

import contextlib
import functools
import operator
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any, Literal

import torch

from livestage.compute.guards.interception import intercept_function
from livestage.protocol.errors import InvalidInputError

Flags = tuple[Any, ...]


def _get_default_device() -> torch.device | None:
    """`torch.get_default_device` cannot tell that none is set, and setting any slows every operator."""
    return getattr(getattr(torch._GLOBAL_DEVICE_CONTEXT, "device_context", None), "device", None)


_ACCESSORS: dict[str, tuple[Callable[[], Any], Callable[[Any], object]]] = {
    "torch.set_default_dtype": (torch.get_default_dtype, torch.set_default_dtype),
    "torch.set_default_device": (_get_default_device, torch.set_default_device),
    "torch.set_grad_enabled": (torch.is_grad_enabled, torch._C._set_grad_enabled),
    "torch.set_autocast_enabled": (
        functools.partial(torch.is_autocast_enabled, "cpu"),
        functools.partial(torch.set_autocast_enabled, "cpu"),
    ),
    "torch.set_float32_matmul_precision": (
        functools.partial(torch._C._get_fp32_precision_getter, "mkldnn", "matmul"),
        functools.partial(torch._C._set_fp32_precision_setter, "mkldnn", "matmul"),
    ),
    "torch.use_deterministic_algorithms": (
        torch.are_deterministic_algorithms_enabled,
        torch._C._set_deterministic_algorithms,
    ),
    "torch.autograd.set_detect_anomaly": (torch.is_anomaly_enabled, torch.set_anomaly_enabled),
    "torch.backends.cuda.enable_flash_sdp": (torch._C._get_flash_sdp_enabled, torch._C._set_sdp_use_flash),
    "torch.backends.cuda.enable_math_sdp": (torch._C._get_math_sdp_enabled, torch._C._set_sdp_use_math),
    "torch.backends.mha.set_fastpath_enabled": (
        torch.backends.mha.get_fastpath_enabled,
        torch.backends.mha.set_fastpath_enabled,
    ),
}
_FLAG_GETTERS = [get_flag for get_flag, _ in _ACCESSORS.values()]
_scope: ContextVar[Literal["loading", "step"] | None] = ContextVar("flag_scope", default=None)


def read_flags() -> Flags:
    return tuple(map(operator.call, _FLAG_GETTERS))


def write_flags(flags: Flags) -> Flags:
    """Return the previous values."""
    previous = read_flags()
    if previous != flags:
        for (_, set_flag), value, previous_value in zip(_ACCESSORS.values(), flags, previous, strict=True):
            if value != previous_value:
                set_flag(value)
    return previous


@contextlib.contextmanager
def use_flags(flags: Flags) -> Iterator[None]:
    """Run the block with `flags`, and then restore the process's own."""
    previous = write_flags(flags)
    try:
        yield
    finally:
        write_flags(previous)


@contextlib.contextmanager
def lock_profile() -> Iterator[None]:
    """Ignore changes of the numerics profile's settings, which would affect only speed and rounding."""
    _intercept_setters()
    token = _scope.set("loading")
    try:
        yield
    finally:
        _scope.reset(token)


@contextlib.contextmanager
def refuse_flag_changes(flags: Flags) -> Iterator[None]:
    """Like `use_flags` and `lock_profile` together, but the block must also end with `flags`."""
    _intercept_setters()
    previous, token = write_flags(flags), _scope.set("step")
    try:
        yield
    finally:
        _scope.reset(token)
        final = write_flags(previous)
    for name, expected, value in zip(_ACCESSORS, flags, final, strict=True):
        if value != expected:
            raise InvalidInputError(
                f"a step changed {name} from {expected} to {value}, which would reach neither the other "
                "stages nor a new holder; restore it in the same call, or set it in the model's constructor"
            )


@functools.cache
def _intercept_setters() -> None:
    def set_unless_locked(original: Callable[..., Any], *arguments: Any) -> Any:
        return None if _scope.get() else original(*arguments)

    def set_autocast(original: Callable[..., Any], *arguments: Any) -> Any:
        if _scope.get() == "step" and arguments == ("cpu", True):
            raise InvalidInputError(
                "a step enabled torch.autocast, whose 16-bit products give different bits on different "
                "CPUs; pass enabled=False"
            )
        return original(*arguments)

    for name in ("set_num_threads", "set_flush_denormal"):
        intercept_function(torch, name, set_unless_locked)
    for name in ("_set_mkldnn_enabled", "_set_nnpack_enabled"):
        intercept_function(torch._C, name, set_unless_locked)
    vars(type(torch.backends.mkldnn))["enabled"].setter = torch._C._set_mkldnn_enabled
    intercept_function(torch, "set_autocast_enabled", set_autocast)
