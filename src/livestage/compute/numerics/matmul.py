"""Matrix products with a fixed summation order."""

import torch


def multiply_matrices(
    a: torch.Tensor, b: torch.Tensor, out: torch.Tensor | None = None, accumulate: bool = False
) -> torch.Tensor:
    """Return `a @ b` for matrices of any strides, stored in `out` or, with `accumulate`, added to it.

    Autograd does not record the product.
    """
    with torch.no_grad():
        if out is None:
            return torch.mm(a, b)
        return out.addmm_(a, b) if accumulate else torch.mm(a, b, out=out)
