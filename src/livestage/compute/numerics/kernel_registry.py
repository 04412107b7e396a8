"""Overrides the kernels of ATen operators for the rest of the process."""

import functools
import warnings
from collections.abc import Callable
from typing import Any

import torch

_library = torch.library.Library("aten", "IMPL")  # type: ignore[no-untyped-call]


def replace_kernel(
    name: str, dispatch_key: str, kernel: Callable[..., Any], with_keyset: bool = False
) -> None:
    with warnings.catch_warnings():
        warnings.filterwarnings("ignore", "(?s).*Overriding a previously registered kernel")
        _library.impl(name, kernel, dispatch_key, with_keyset=with_keyset)  # type: ignore[no-untyped-call]


def wrap_kernel(name: str, dispatch_key: str, wrapper: Callable[..., Any], *arguments: object) -> None:
    """`wrapper` gets the previous kernel, `arguments`, the dispatch key set and the operator's arguments."""
    previous_kernel = torch.library.get_kernel(f"aten::{name}", dispatch_key)
    kernel = functools.partial(wrapper, previous_kernel, *arguments)
    replace_kernel(name, dispatch_key, kernel, with_keyset=True)
