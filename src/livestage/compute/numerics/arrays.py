"""The operands of native kernels. The guards wrap these methods of `Tensor`, which these calls bypass."""

from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray


def view_array(tensor: torch.Tensor) -> NDArray[np.float32]:
    """Unlike `Parameter.detach` during a pass, it does not copy a parameter."""
    return torch._C.TensorBase.numpy(tensor, force=True)


def view_contiguous_arrays(*tensors: torch.Tensor) -> list[NDArray[np.float32]]:
    """Only a tensor that is not contiguous is copied."""
    return [view_array(tensor.contiguous()) for tensor in tensors]


def allocate_like(tensor: torch.Tensor, shape: Sequence[int] | None = None) -> torch.Tensor:
    return torch._C.TensorBase.new_empty(tensor, tensor.shape if shape is None else shape)
