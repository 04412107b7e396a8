"""Discrete Fourier transforms from portable operators, in double precision. They replace MKL's.

A short length is one matrix product, a composite one is split in two (Cooley and Tukey), and a long prime
one becomes a convolution (Bluestein).
"""

import math
from collections.abc import Sequence

import torch

MAX_DIRECT_LENGTH = 64


def transform_complex(
    values: torch.Tensor, dimensions: Sequence[int], normalization: int, is_forward: bool
) -> torch.Tensor:
    """The kernel of `aten::_fft_c2c`."""
    return _transform(values, dimensions, normalization, is_forward).to(values.dtype).contiguous()


def transform_real(
    values: torch.Tensor, dimensions: Sequence[int], normalization: int, is_one_sided: bool
) -> torch.Tensor:
    """The kernel of `aten::_fft_r2c`."""
    result = _transform(values, dimensions, normalization, is_forward=True)
    if is_one_sided:
        result = result.narrow(dimensions[-1], 0, values.shape[dimensions[-1]] // 2 + 1)
    return result.to(values.dtype.to_complex()).contiguous()


def transform_to_real(
    values: torch.Tensor, dimensions: Sequence[int], normalization: int, length: int
) -> torch.Tensor:
    """The kernel of `aten::_fft_c2r`."""
    *others, last = dimensions
    half = _transform(values.narrow(last, 0, length // 2 + 1), others, normalization, is_forward=False)
    mirrored = half.narrow(last, 1, (length - 1) // 2).flip(last).conj_physical()
    result = _transform(torch.cat([half, mirrored], last), [last], normalization, is_forward=False)
    return result.real.to(values.dtype.to_real(), copy=True).contiguous()


def _transform(
    values: torch.Tensor, dimensions: Sequence[int], normalization: int, is_forward: bool
) -> torch.Tensor:
    """For a `normalization` of 0, 1 or 2, the divisor is 1, the root of the length, or the length."""
    result = values.to(torch.complex128, copy=True)
    result = result if is_forward else result.conj_physical()
    for dimension in dimensions:
        result = _transform_rows(result.movedim(dimension, -1)).movedim(-1, dimension)
    result = result if is_forward else result.conj_physical()
    length = math.prod(values.shape[dimension] for dimension in dimensions)
    divisor = (1, math.sqrt(length), length)[normalization]
    return torch.view_as_complex(torch.view_as_real(result.contiguous()) / divisor)


def _compute_roots(exponents: torch.Tensor, order: int) -> torch.Tensor:
    """Return exp(-2 pi i `exponents` / `order`)."""
    steps = torch.arange(order, dtype=torch.float64)
    angles = steps * (-2 * math.pi / order)
    # An exact zero keeps the transform of a real signal real at the Nyquist frequency.
    return torch.complex(angles.cos(), angles.sin() * (2 * steps != order))[exponents % order]


def _transform_rows(values: torch.Tensor) -> torch.Tensor:
    length = values.shape[-1]
    indices = torch.arange(length)
    if length <= MAX_DIRECT_LENGTH:
        roots = _compute_roots(indices[:, None] * indices, length)
        matrix = torch.view_as_real(torch.stack([roots, roots * 1j], 1)).reshape(2 * length, 2 * length)
        product = torch.view_as_real(values.contiguous()).reshape(-1, 2 * length) @ matrix
        return torch.view_as_complex(product.view(*values.shape, 2))
    factor = next(divisor for divisor in range(math.isqrt(length), 0, -1) if length % divisor == 0)
    if factor > 1:
        columns = _transform_rows(values.reshape(*values.shape[:-1], factor, length // factor).mT)
        twiddles = _compute_roots(indices[: length // factor, None] * indices[:factor], length)
        return _transform_rows((columns * twiddles).mT).mT.reshape(values.shape)
    chirp = _compute_roots(indices * indices, 2 * length)
    padded_length = 1 << (2 * length - 1).bit_length()
    gap = chirp.new_zeros(padded_length - 2 * length + 1)
    kernel = torch.cat([chirp, gap, chirp[1:].flip(0)]).conj_physical()
    signal = torch.nn.functional.pad(values * chirp, (0, padded_length - length))
    spectrum = _transform_rows(signal) * _transform_rows(kernel)
    return _transform(spectrum, [-1], normalization=2, is_forward=False)[..., :length] * chirp
