"""Reports the values that can select a path in the user's code: elements of tensors, and random numbers.

The methods are replaced, because a `TorchFunctionMode` would slow every operator of every step.
"""

import contextlib
import functools
import random
import sys
from collections.abc import Callable, Iterator
from contextvars import ContextVar
from typing import Any

import numpy as np
import torch

from livestage.compute.contract.errors import describe_frame, find_user_line, is_user_frame
from livestage.compute.guards.interception import intercept_function

_READING_METHODS = (
    *("item", "tolist", "numpy", "equal", "allclose", "is_nonzero", "__array__", "__dlpack__"),
    *("__bool__", "__int__", "__float__", "__index__", "__complex__", "__contains__"),
)
_GENERATOR_TYPES = (random.Random, np.random.RandomState)
_findings: ContextVar[list[str] | None] = ContextVar("python_values", default=None)


@contextlib.contextmanager
def record_python_values(findings: list[str]) -> Iterator[None]:
    """Append a description of the block's first read or draw to an empty `findings`."""
    token = _findings.set(findings)
    try:
        yield
    finally:
        _findings.reset(token)


def report_draw(name: str) -> None:
    if (findings := _findings.get()) == [] and (line := find_user_line()):
        findings.append(f"{name} in {line} draws a random number in Python")


@functools.cache
def intercept_python_values() -> None:
    """Outside `record_python_values`, the replacements behave as the originals do."""

    def wrap_method(method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def report_read(*arguments: Any, **options: Any) -> Any:
            # PyTorch's own reads validate arguments, or choose between equivalent kernels.
            if (findings := _findings.get()) == [] and is_user_frame(caller := sys._getframe(1)):
                findings.append(f"{method.__name__} in {describe_frame(caller)} reads a tensor into Python")
            return method(*arguments, **options)

        return report_read

    def draw_value(name: str, original: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
        report_draw(name)
        return original(*arguments, **options)

    for name in _READING_METHODS:
        setattr(torch.Tensor, name, wrap_method(getattr(torch.Tensor, name)))
    for module in (random, np.random):
        for name in module.__all__:
            is_method = isinstance(getattr(getattr(module, name), "__self__", None), _GENERATOR_TYPES)
            if is_method and name != "seed" and not name.endswith("state"):
                intercept_function(module, name, functools.partial(draw_value, f"{module.__name__}.{name}"))
