"""Probes whose results a server must reproduce before it joins a job."""

import functools
import math
import struct
from collections.abc import Callable

import torch
import xxhash
from torch import Tensor
from torch.nn import functional

from livestage.compute.numerics.profile import apply_settings

# No size is a multiple of a vector width or tile height, so each probe also runs its kernel's remainder loop.
ROW_COUNT = 42
COLUMN_COUNT = 75

_UNARY_OPERATORS = (
    *("acos", "asin", "atan", "cos", "erf", "erfc", "erfinv", "exp", "expm1", "lgamma", "log", "log10"),
    *("log1p", "log2", "reciprocal", "rsqrt", "sigmoid", "sin", "sqrt", "tan", "tanh", "sum", "var", "norm"),
)


def compute_fingerprint() -> dict[str, str]:
    """Activate the profile, and return the PyTorch build and a digest of each probe's result, by name.

    Computed once per process. Leaves the global random generator unchanged.
    """
    apply_settings()
    return dict(_run_probes())


@functools.cache
def _run_probes() -> dict[str, str]:
    integers = torch.arange(ROW_COUNT * COLUMN_COUNT).view(ROW_COUNT, COLUMN_COUNT) * 7919 % 10007 + 1
    # The local version, such as `+cpu`, names the accelerator, which the profile does not use.
    fingerprint = {"torch": f"{torch.__version__.partition('+')[0]} ({torch.version.git_version})"}
    with torch.autocast("cpu", enabled=False):
        for name, probe in _create_probes().items():
            results = (probe(integers.to(dtype) / 10009) for dtype in (torch.float32, torch.float64))
            fingerprint[name] = xxhash.xxh3_64_hexdigest(b"".join(r.numpy().tobytes() for r in results))
    fingerprint["Python math"] = xxhash.xxh3_64_hexdigest(_evaluate_python_math())
    return fingerprint


def _create_probes() -> dict[str, Callable[[Tensor], Tensor]]:
    """Each probe maps a matrix of values between 0 and 1 to its result."""
    return {
        **{name: getattr(torch, name) for name in _UNARY_OPERATORS},
        "pow": lambda x: x ** x.flip(0),
        "mm": lambda x: x.T @ x,
        "addmm": lambda x: functional.linear(x[:9], x, x[0, :ROW_COUNT]),
        "bmm": lambda x: x.view(2, -1, COLUMN_COUNT) @ x.view(2, COLUMN_COUNT, -1),
        "mv": lambda x: x @ x[0],
        "dot": lambda x: x.flatten() @ x.flatten(),
        "convolution": lambda x: functional.conv2d(x.view(1, 3, 14, -1), x[:6, :9].reshape(2, 3, 3, 3)),
        "attention": lambda x: functional.scaled_dot_product_attention(*x.view(3, 1, 1, -1, 25).unbind()),
        "lstm": lambda x: torch.lstm_cell(x - 0.5, (x[:, :9], x[:, 9:18]), x[:36], x[:36, :9])[0],
        "softmax": lambda x: x.softmax(1),
        "log_softmax": lambda x: x.log_softmax(1),
        "gelu": lambda x: functional.gelu(x * 6 - 3),
        "gelu_backward": lambda x: torch.ops.aten.gelu_backward(x, x * 6 - 3),
        "silu": lambda x: functional.silu(x * 6 - 3),
        "layer_norm": lambda x: functional.layer_norm(x, (COLUMN_COUNT,)),
        "batch_norm": lambda x: functional.batch_norm(x, None, None, training=True),
        "normal": lambda x: x.normal_(generator=torch.Generator().manual_seed(0)),
        "uniform": lambda x: x.uniform_(-0.3, 0.7, generator=torch.Generator().manual_seed(0)),
        "bernoulli": lambda x: x.bernoulli_(0.9, generator=torch.Generator().manual_seed(0)),
        "fused_adamw": _apply_adamw,
    }


def _apply_adamw(weights: Tensor) -> Tensor:
    gradients, averages, squares = weights - 0.5, weights.flip(0), weights.flip(1)
    torch._fused_adamw_(
        [weights],
        [gradients],
        [averages],
        [squares],
        [],
        [torch.tensor(3, dtype=torch.float32)],
        lr=0.7,
        beta1=0.9,
        beta2=0.999,
        weight_decay=0.01,
        eps=1e-8,
        amsgrad=False,
        maximize=False,
    )
    return weights


def _evaluate_python_math() -> bytes:
    """Learning-rate schedules and optimizers call the operating system's C library through Python."""
    return b"".join(
        struct.pack("4d", math.cos(index / 317), math.exp(-index / 317), math.log(index), 0.999**index)
        for index in range(1, 2000)
    )
