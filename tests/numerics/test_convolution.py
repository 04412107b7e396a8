"""Logged steps depend on the bits of PyTorch's own convolution kernels."""

import random

import pytest
import torch

from livestage.compute.numerics import _native, activate_profile, convolution


def compute_results(seed):
    """Return the output, the gradients and the second-order gradients of a random convolution."""
    choices = random.Random(seed)
    torch.manual_seed(seed)
    rank, group_count = choices.choice([1, 2]), choices.choice([1, 1, 2, 5, 19])
    input_count, output_count = choices.choice([(1, 1), (1, 1), (1, 3), (3, 1), (2, 9), (20, 17)])
    kernel, stride, dilation = (
        choices.choices(values, k=rank) for values in ([1, 2, 3], [1, 1, 3], [1, 1, 2])
    )
    padding, extra_sizes = (
        choices.choices([0, 0, 1, 3], k=rank),
        choices.choices([0, 0, 2, 8, 37, 70], k=rank),
    )
    sizes = [
        (size - 1) * spacing + 1 + extra
        for size, spacing, extra in zip(kernel, dilation, extra_sizes, strict=True)
    ]

    def create_tensor(*shape):
        values = torch.randn(shape) * (torch.rand(shape) < 0.8)  # Includes zeros of both signs.
        if len(shape) > 1 and choices.random() < 0.15:
            return values.movedim(1, -1).clone(memory_format=torch.contiguous_format).movedim(-1, 1)
        return values

    operands = [
        create_tensor(choices.choice([1, 3, 20]), group_count * input_count, *sizes).requires_grad_(),
        create_tensor(group_count * output_count, input_count, *kernel).requires_grad_(),
        create_tensor(group_count * output_count).requires_grad_(),
    ][: choices.choice([2, 3, 3])]
    function = torch.conv1d if rank == 1 else torch.conv2d
    output = function(*operands, stride=stride, padding=padding, dilation=dilation, groups=group_count)
    output.relu_()
    gradients = torch.autograd.grad(output, operands, create_tensor(*output.shape), create_graph=True)
    return [output, *gradients, *torch.autograd.grad(gradients[0].square().sum(), operands[1])]


def describe_results(seed):
    return [(item.is_contiguous(), item.detach().numpy().tobytes()) for item in compute_results(seed)]


def test_native_kernels_have_the_bits_of_pytorchs(monkeypatch):
    activate_profile()
    seeds, calls, convolve = range(150), [], _native.convolve
    monkeypatch.setattr(_native, "convolve", lambda *arguments: calls.append(convolve(*arguments)))
    actual = [hash(tuple(describe_results(seed))) for seed in seeds]
    assert len(calls) > len(seeds)
    calls.clear()
    monkeypatch.setattr(convolution, "_has_default_strides", lambda tensor: False)
    assert [seed for seed in seeds if hash(tuple(describe_results(seed))) != actual[seed]] == []
    assert not calls


@pytest.mark.parametrize(
    ("shapes", "options", "message"),
    [
        ([(2, 3, 8), (4, 2, 3)], {}, "to have 2 channels"),
        ([(2, 2, 2), (4, 2, 3)], {}, "Kernel size can't be greater"),
        ([(2, 2, 8), (4, 2, 3), (3,)], {}, "expected bias"),
        ([(2, 2, 8), (4, 2, 3)], {"padding": -1}, "negative padding"),
        ([(2, 2, 8), (4, 2, 3)], {"stride": 0}, "non-positive stride"),
    ],
)
def test_invalid_arguments_raise_pytorchs_error(shapes, options, message):
    activate_profile()
    with pytest.raises(RuntimeError, match=message):
        torch.conv1d(*map(torch.ones, shapes), **options)
