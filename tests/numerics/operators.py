"""Runs a function with and without the native operators of int8 steps."""

import contextvars
import itertools

import torch

from livestage.compute.numerics import _native, activate_profile
from livestage.compute.numerics.fast_operators import (
    are_fast_operators_enabled,
    are_version_3_kernels_enabled,
)
from livestage.compute.numerics.threaded_operators import install_threaded_operators


def compute_results(function, inputs):
    """Return the output and the gradients."""
    leaves = [tensor.detach().requires_grad_() for tensor in inputs]
    output = function(*leaves)
    gradient = torch.randn(output.shape, generator=torch.Generator().manual_seed(0)).to(output.dtype)
    return [output.detach(), *torch.autograd.grad(output, leaves, gradient)]


def read_bits(tensors):
    return b"".join(tensor.numpy().tobytes() for tensor in tensors)


def compute_fast_results(function, inputs, is_legacy=False):
    """Also check that every form and core count gives the same bits."""
    install_threaded_operators()
    context = contextvars.copy_context()
    context.run(are_fast_operators_enabled.set, True)
    context.run(are_version_3_kernels_enabled.set, not is_legacy)
    runs = []
    for form, core_count in itertools.product(_native.list_kernel_forms(), (1, 3)):
        activate_profile(core_count)
        _native.select_kernel_form(form)
        runs.append(context.run(compute_results, function, inputs))
    assert len(set(map(read_bits, runs))) == 1
    return runs[0]
