"""A linear layer's three products on int8 operands. `native/int8_matmul.h` defines their bits.

The functions take float32 tensors, release the GIL, use up to `core_count` threads, and bypass autograd.
"""

from collections.abc import Sequence

import numpy as np
import torch
from numpy.typing import NDArray

from livestage.compute.numerics import _native
from livestage.compute.numerics.arrays import allocate_like, view_array
from livestage.storage.files import allocate_buffer

PANEL_ROW_COUNT = 16
"""`PANEL_ROWS` in `native/int8_kernels.h`: the rows of a weight that are packed together."""
_NO_BIAS = np.empty(0, np.float32)


class QuantizedWeight:
    """A weight matrix with one scale per row, packed for both passes in 2 bytes per element."""

    def __init__(self, output_count: int, input_count: int) -> None:
        self._shape = output_count, input_count
        self._packed = np.frombuffer(allocate_buffer(_native.count_int8_weight_bytes(self._shape)), np.uint8)
        self.is_stale = True

    @property
    def native_arguments(self) -> tuple[tuple[int, int], NDArray[np.uint8]]:
        return self._shape, self._packed

    def invalidate_rows(self) -> None:
        self.is_stale = True

    def quantize_stale_rows(self, weight: torch.Tensor) -> None:
        """Call this before the first product, and between `invalidate_rows` and the next one."""
        if self.is_stale:
            _native.pack_int8_weight(self._shape, self._packed, _read_array(weight))
            self.is_stale = False

    def quantize_stale_columns(self, transpose: torch.Tensor) -> None:
        """Like `quantize_stale_rows` on `transpose.T`."""
        if self.is_stale:
            _native.pack_transposed_int8_weight(self._shape, self._packed, _read_array(transpose))
            self.is_stale = False

    def pack_stale_rows(self, integers: torch.Tensor, scales: torch.Tensor) -> None:
        """Like `quantize_stale_rows`, from the results of `_native.quantize_int8_weight`."""
        if self.is_stale:
            _native.pack_quantized_weight(self._shape, self._packed, integers.numpy(), scales.numpy())
            self.is_stale = False

    def compute_output(
        self, input: torch.Tensor, bias: torch.Tensor | None, refines_outliers: bool = False
    ) -> torch.Tensor:
        """Return `input @ weight.T + bias`.

        With `refines_outliers`, a row with outliers gets a second product, of its rounding errors.
        """
        return self._multiply(input, False, refines_outliers, _NO_BIAS if bias is None else _read_array(bias))

    def compute_input_gradient(
        self, output_gradient: torch.Tensor, refines_outliers: bool = False
    ) -> torch.Tensor:
        """Return `output_gradient @ weight`."""
        return self._multiply(output_gradient, True, refines_outliers, _NO_BIAS)

    def _multiply(
        self, rows: torch.Tensor, is_transposed: bool, refines_outliers: bool, bias: NDArray[np.float32]
    ) -> torch.Tensor:
        result = allocate_like(rows, (*rows.shape[:-1], self._shape[is_transposed]))
        _native.compute_int8_product(
            self._shape,
            self._packed,
            is_transposed,
            refines_outliers,
            _read_array(rows),
            bias,
            view_array(result),
        )
        return result


class WeightGradient:
    """`output_gradients.T @ inputs` or, with `is_transposed`, its transpose, kept as its quantized operands.

    The bits depend on the sequence of rows, and not on its division into tensors.
    """

    def __init__(
        self,
        output_gradients: Sequence[torch.Tensor],
        inputs: Sequence[torch.Tensor],
        is_transposed: bool = False,
    ) -> None:
        shape = output_gradients[0].shape[-1], inputs[0].shape[-1]
        self.bias_gradient = inputs[0].new_empty(shape[0])
        self.operands = _native.pack_int8_weight_gradient(
            shape,
            list(map(_read_array, output_gradients)),
            list(map(_read_array, inputs)),
            is_transposed,
            self.bias_gradient.numpy(),
        )

    def write_values(self, out: torch.Tensor, accumulate: bool) -> None:
        """Store the product in the contiguous `out` or, with `accumulate`, add it."""
        _native.write_int8_weight_gradient(self.operands, accumulate, out.detach().numpy())


def compute_parameter_gradients(
    output_gradients: Sequence[torch.Tensor],
    inputs: Sequence[torch.Tensor],
    out: torch.Tensor,
    accumulate: bool,
    is_transposed: bool = False,
) -> torch.Tensor:
    """Write the `WeightGradient` to `out`, and return the bias's gradient."""
    gradient = WeightGradient(output_gradients, inputs, is_transposed)
    gradient.write_values(out, accumulate)
    return gradient.bias_gradient


def _read_array(tensor: torch.Tensor) -> NDArray[np.float32]:
    if tensor.dtype is not torch.float32:
        raise ValueError(f"an operand of an int8 product has dtype {tensor.dtype}, expected torch.float32")
    return view_array(tensor.contiguous())
