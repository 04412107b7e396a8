"""PyTorch's global flags. They belong to a process, so a new holder would lack one that a step had set."""

import contextlib
import functools
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import torch

from livestage.compute.interception import intercept_function
from livestage.protocol.errors import InvalidInputError

Flags = dict[str, Any]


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
_is_profile_locked: ContextVar[bool] = ContextVar("is_profile_locked", default=False)
_is_in_step: ContextVar[bool] = ContextVar("is_in_step", default=False)


def read_flags() -> Flags:
    return {name: get_flag() for name, (get_flag, _) in _ACCESSORS.items()}


def _write_flags(flags: Flags) -> Flags:
    """Return the previous values."""
    previous = read_flags()
    if previous != flags:
        for name, value in flags.items():
            if value != previous[name]:
                _ACCESSORS[name][1](value)
    return previous


@contextlib.contextmanager
def use_flags(flags: Flags) -> Iterator[None]:
    """Run the block with `flags`, and then restore the process's own."""
    previous = _write_flags(flags)
    try:
        yield
    finally:
        _write_flags(previous)


@contextlib.contextmanager
def lock_profile() -> Iterator[None]:
    """Ignore changes of the numerics profile's settings, which would affect only speed and rounding."""
    _intercept_setters()
    token = _is_profile_locked.set(True)
    try:
        yield
    finally:
        _is_profile_locked.reset(token)


@contextlib.contextmanager
def refuse_flag_changes(flags: Flags) -> Iterator[None]:
    """The block starts with `flags`, and must end with them."""
    token = _is_in_step.set(True)
    try:
        with lock_profile():
            yield
    finally:
        _is_in_step.reset(token)
    for name, value in read_flags().items():
        if value != flags[name]:
            raise InvalidInputError(
                f"a step changed {name} from {flags[name]} to {value}, which would reach neither the other "
                "stages nor a new holder; restore it in the same call, or set it in the model's constructor"
            )


@functools.cache
def _intercept_setters() -> None:
    def set_unless_locked(original: Callable[..., Any], *arguments: Any) -> Any:
        return None if _is_profile_locked.get() else original(*arguments)

    def set_autocast(original: Callable[..., Any], *arguments: Any) -> Any:
        if _is_in_step.get() and arguments == ("cpu", True):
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
