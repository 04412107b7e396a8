"""The profile's Fourier transforms against NumPy's."""

import numpy as np
import pytest
import torch


@pytest.mark.parametrize("name", ["fft", "ifft", "rfft", "irfft", "hfft", "ihfft"])
@pytest.mark.parametrize("length", [1, 2, 7, 64, 67, 96, 134, 4099])
def test_transform_equals_numpy(name: str, length: int) -> None:
    generator = torch.Generator().manual_seed(length)
    dtype = torch.float64 if name in ("rfft", "ihfft") else torch.complex128
    values = torch.randn(2, length, 3, dtype=dtype, generator=generator)
    for norm in ("backward", "ortho", "forward"):
        expected = getattr(np.fft, name)(values.numpy(), length, 1, norm)
        actual = getattr(torch.fft, name)(values, length, 1, norm)
        np.testing.assert_allclose(actual.numpy(force=True), expected, rtol=0, atol=1e-11, strict=True)


@pytest.mark.parametrize("name", ["fftn", "ifftn", "rfftn", "irfftn"])
def test_transform_of_several_dimensions_equals_numpy_and_has_its_gradient(name: str) -> None:
    values = torch.randn(5, 2, 6, generator=torch.Generator().manual_seed(0))

    def transform(inputs: torch.Tensor) -> torch.Tensor:
        return getattr(torch.fft, name)(inputs, dim=(2, 0))

    expected = getattr(np.fft, name)(values.numpy(), axes=(2, 0))
    np.testing.assert_allclose(transform(values).numpy(force=True), expected, atol=1e-5, strict=True)
    assert torch.autograd.gradcheck(transform, values.double().requires_grad_())
