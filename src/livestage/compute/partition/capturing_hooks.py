"""Installs at the build the hooks that `transformers` would install in the first forward pass."""

import inspect
import sys
from typing import Any

from torch import nn

_DECORATOR_NAME = "filter_output_hidden_states"
"""It requests the hidden states in every pass, so the example batch shows whether they cross stages."""


def install_capturing_hooks(root: nn.Module) -> None:
    library = sys.modules.get("transformers.utils.output_capturing")
    if (install_hooks := getattr(library, "maybe_install_capturing_hooks", None)) is None:
        return
    for outer in root.modules():
        for module in outer.modules() if _has_decorator(outer, _DECORATOR_NAME) else ():
            if _has_decorator(module, "capture_outputs"):
                install_hooks(module)


def _has_decorator(module: nn.Module, name: str) -> bool:
    function: Any = inspect.getattr_static(type(module), "forward")
    while inspect.isfunction(function):
        if function.__code__.co_qualname.startswith(f"{name}."):
            return True
        function = getattr(function, "__wrapped__", None)
    return False
