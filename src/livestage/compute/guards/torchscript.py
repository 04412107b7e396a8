"""TorchScript profiles a function's first calls and then optimizes it, which changes its rounding."""

import contextlib
from collections.abc import Iterator

import torch
from torch.jit._fuser import optimized_execution


@contextlib.contextmanager
def disable_script_optimization() -> Iterator[None]:
    """Run scripted and traced code operator by operator, whatever the age of the process."""
    was_profiling = torch._C._jit_set_profiling_mode(False)
    try:
        with optimized_execution(False):
            yield
    finally:
        torch._C._jit_set_profiling_mode(was_profiling)
