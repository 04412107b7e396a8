"""Matrix products with a fixed summation order. `native/matmul.h` defines the order."""

import torch

from livestage.compute.numerics import _native


def multiply_matrices(
    a: torch.Tensor, b: torch.Tensor, out: torch.Tensor | None = None, accumulate: bool = False
) -> torch.Tensor:
    """Return `a @ b` for matrices of any strides, stored in `out` or, with `accumulate`, added to it.

    Under the active profile, each output is one FMA chain over the inner dimension, starting from 0 or from
    `out`. Accumulating consecutive slices of that dimension therefore gives the bits of one whole product.
    Releases the GIL, uses up to `core_count` threads, and is not recorded by autograd.
    """
    if accumulate and out is None:
        raise ValueError("accumulate=True needs out, got out=None")
    with torch.no_grad():
        if out is not None and accumulate:
            return out.addmm_(a, b)
        return torch.mm(a, b, out=out)


def compute_squared_norm(values: torch.Tensor) -> float:
    """Return the sum of the squares of `values`. Its bits do not depend on `core_count`."""
    values = values.detach().to(torch.promote_types(values.dtype, torch.float32)).contiguous().view(-1)
    if values.dtype is torch.float32:
        return _native.compute_squared_norm(values.numpy())
    return torch.dot(values, values).item()
