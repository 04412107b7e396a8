"""Activation of the numerics profile.

With one CPU capability and one intra-op thread, PyTorch's own kernels run the same instructions on every
CPU. The libraries that choose code at run time are turned off (oneDNN, NNPACK) or replaced (MKL's BLAS and
vector math). `audit` names the operators that reach any other.
"""

import functools
import os
from collections.abc import Callable

import torch

from livestage.compute.numerics import _native, fourier
from livestage.compute.numerics.convolution import CONVOLUTION_KERNELS
from livestage.compute.numerics.kernel_registry import replace_kernel, wrap_kernel
from livestage.compute.numerics.linear_algebra import decompose_qr
from livestage.compute.numerics.threaded_operators import install_threaded_operators
from livestage.compute.numerics.threads import set_core_count
from livestage.protocol.errors import LivestageError

NUMERICS_PROFILE = "x86-64-v3/1"
"""Recorded in every log. Any change to an operator's bits needs a new version."""

_PYTHON_KERNELS: dict[str, Callable[..., object]] = {
    "linalg_qr": decompose_qr,
    "_fft_c2c": fourier.transform_complex,
    "_fft_r2c": fourier.transform_real,
    "_fft_c2r": fourier.transform_to_real,
}


def activate_profile(core_count: int = 1) -> None:
    """Make PyTorch's results independent of the CPU in all threads, and use up to `core_count` cores.

    Starts no thread, so it is safe before a fork. It may be called again, with any `core_count`.
    """
    # A CUDA build of PyTorch would initialize the driver in its first backward pass. That takes memory from
    # the GPU's owner, does not survive a fork, and gives model code another branch on some servers.
    os.environ["CUDA_VISIBLE_DEVICES"] = ""
    set_core_count(core_count)
    apply_settings()
    if core_count > 1:
        install_threaded_operators()


def apply_settings() -> None:
    """Activate the profile without changing the core count."""
    _replace_kernels()
    torch.set_num_threads(1)
    torch.set_flush_denormal(False)
    torch._C._set_mkldnn_enabled(False)
    torch._C._set_nnpack_enabled(False)


def find_changed_settings() -> set[str]:
    """Name the settings that no longer have the profile's value in the calling thread."""
    smallest_denormal = torch.ones(1, dtype=torch.int32).view(torch.float32)
    is_changed = {
        "torch.set_num_threads": torch.get_num_threads() != 1,
        "torch.set_flush_denormal": (smallest_denormal * 2).view(torch.int32).item() == 0,
        "torch.backends.mkldnn.enabled": torch._C._get_mkldnn_enabled(),
        "torch.backends.nnpack.enabled": torch._C._get_nnpack_enabled(),
    }
    return {name for name in is_changed if is_changed[name]}


@functools.cache
def _replace_kernels() -> None:
    if "avx2" not in _native.list_kernel_forms():
        raise LivestageError(f"numerics profile {NUMERICS_PROFILE} needs a CPU with AVX2 and FMA")
    capability = torch.backends.cpu.get_cpu_capability()
    if capability != "AVX2":
        raise LivestageError(
            f"PyTorch has already selected CPU capability {capability}, but numerics profile "
            f"{NUMERICS_PROFILE} needs AVX2: import livestage.compute before the first PyTorch operator runs"
        )
    try:
        _native.replace_library_functions()
    except RuntimeError as error:
        raise LivestageError(
            f"numerics profile {NUMERICS_PROFILE} cannot replace MKL in libtorch_cpu.so of PyTorch "
            f"{torch.__version__}: {error}. Install the official Linux x86-64 wheel"
        ) from error
    for name, kernel in _PYTHON_KERNELS.items():
        replace_kernel(name, "CPU", kernel)
    for name, wrapper in CONVOLUTION_KERNELS.items():
        wrap_kernel(name, "CPU", wrapper)
