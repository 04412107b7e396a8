"""Native kernels, in int8 steps, for layers that are written as a sequence of elementwise operators.

A layer qualifies if its function has the instructions of a *formula* below, whatever its name. Logged int8
steps depend on the formulas. See journal/user-model-speed.md.
"""

import dis
import functools
import inspect
import math
import sys
from collections.abc import Callable, Sequence
from types import CodeType
from typing import Any, NamedTuple

import torch
from torch import Tensor, nn

from livestage.compute.numerics import _native
from livestage.compute.numerics.arrays import allocate_like, view_array, view_contiguous_arrays
from livestage.compute.numerics.fast_operators import (
    are_fast_operators_enabled,
    are_version_3_kernels_enabled,
)
from livestage.compute.partition.forward_run import active_run
from livestage.compute.step.recurrence import is_plain_tensor

_SILU_COEFFICIENTS = 1.0, 0.0
_CUSTOMIZING_ATTRIBUTES = (
    *("forward", "inplace", "_forward_hooks", "_forward_pre_hooks", "_backward_hooks", "_backward_pre_hooks"),
)
_ROTARY_NAME = "apply_rotary_pos_emb"


def _compute_rms_norm(layer: Any, values: Tensor) -> Any:
    dtype = values.dtype
    values = values.to(torch.float32)
    variance = values.pow(2).mean(-1, keepdim=True)
    values = values * torch.rsqrt(variance + layer.variance_epsilon)
    return layer.weight * values.to(dtype)


def _compute_tanh_gelu(layer: Any, x: Tensor) -> Tensor:
    return 0.5 * x * (1.0 + torch.tanh(math.sqrt(2.0 / math.pi) * (x + 0.044715 * torch.pow(x, 3.0))))


def _compute_silu(layer: Any, values: Tensor) -> Tensor:
    return nn.functional.silu(values)


def _compute_gated_layer(layer: Any, values: Tensor) -> Any:
    output = layer.down_proj(layer.act_fn(layer.gate_proj(values)) * layer.up_proj(values))
    return output  # noqa: RET504


def rotate_half(values: Tensor) -> Tensor:
    first = values[..., : values.shape[-1] // 2]
    second = values[..., values.shape[-1] // 2 :]
    return torch.cat((-second, first), dim=-1)


def _compute_rotations(query: Tensor, key: Tensor, cos: Tensor, sin: Tensor, dimension: int = 1) -> Any:
    cos = cos.unsqueeze(dimension)
    sin = sin.unsqueeze(dimension)
    rotated_query = query * cos + rotate_half(query) * sin
    rotated_key = key * cos + rotate_half(key) * sin
    return rotated_query, rotated_key


def _list_instructions(code: CodeType) -> Sequence[object]:
    """Omit the names of local variables, and the docstring."""
    return [
        (item.opname, item.arg if item.opcode in dis.haslocal else item.argrepr or item.arg)
        for item in dis.get_instructions(code)
        if item.opname not in ("NOP", "KW_NAMES")
    ] + [item for item in code.co_consts if type(item) is tuple]


@functools.cache
def _has_formula(function: Any, formula: Any) -> bool:
    """The globals that it uses must be the formula's too."""
    if not (
        isinstance(code := getattr(function, "__code__", None), CodeType)
        and (code.co_names, code.co_argcount) == (formula.__code__.co_names, formula.__code__.co_argcount)
        and function.__defaults__ == formula.__defaults__
        and _list_instructions(code) == _list_instructions(formula.__code__)
    ):
        return False
    pairs = [(function.__globals__.get(name), globals()[name]) for name in globals().keys() & code.co_names]
    return all(
        own is expected or (callable(expected) and _has_formula(own, expected)) for own, expected in pairs
    )


class _Kernel(NamedTuple):
    compute_formula: Callable[..., Tensor]
    compute_output: Callable[..., Tensor]
    compute_gradients: Callable[..., Sequence[Tensor | None]]
    """It gets the output's gradient, and then the inputs."""


class _FusedFunction(torch.autograd.Function):
    @staticmethod
    def forward(context: Any, kernel: _Kernel, *inputs: Tensor) -> Tensor:
        context.save_for_backward(*inputs)
        context.kernel = kernel
        return kernel.compute_output(*inputs)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        if torch.is_grad_enabled() or not is_plain_tensor(gradients[0]):
            # Model code differentiates or batches a backward pass that it has started.
            compute_gradients = torch.func.vjp(context.kernel.compute_formula, *context.saved_tensors)[1]
            return None, *compute_gradients(gradients[0])
        return None, *context.kernel.compute_gradients(gradients[0], *context.saved_tensors)


def _run_kernel(kernel: _Kernel, *inputs: Tensor) -> Any:
    return _FusedFunction.apply(kernel, *inputs)  # type: ignore[no-untyped-call]


def _is_enabled(*inputs: Any) -> bool:
    """Between the layers of a split module, every stage must call the same operators."""
    return (
        are_fast_operators_enabled.get()
        and are_version_3_kernels_enabled.get()
        and active_run.get() is None
        and all(map(is_plain_tensor, inputs))
    )


def _is_row_major(values: Tensor) -> bool:
    """Only then is the formula's result contiguous, as a kernel's is. A later `view` depends on that."""
    return values.is_contiguous() or list(values.stride()) == sorted(values.stride(), reverse=True)


@functools.cache
def _create_norm_kernel(epsilon: float) -> _Kernel:
    def compute_formula(values: Tensor, weight: Tensor) -> Tensor:
        return nn.functional.rms_norm(values, weight.shape, weight, epsilon)

    def compute_output(values: Tensor, weight: Tensor) -> Tensor:
        output = allocate_like(values)
        _native.compute_rms_norm(epsilon, *view_contiguous_arrays(output, values, weight))
        return output

    def compute_gradients(gradient: Tensor, values: Tensor, weight: Tensor) -> list[Tensor]:
        results = [allocate_like(values), allocate_like(weight)]
        _native.compute_rms_norm(
            epsilon, *view_contiguous_arrays(results[0], values, weight, gradient, results[1])
        )
        return results

    return _Kernel(compute_formula, compute_output, compute_gradients)


def _compute_gated_output(gates: Tensor, factors: Tensor) -> Tensor:
    output = allocate_like(gates)
    _native.compute_activation(_SILU_COEFFICIENTS, *view_contiguous_arrays(output, gates, factors))
    return output


def _compute_gated_gradients(gradient: Tensor, gates: Tensor, factors: Tensor) -> list[Tensor]:
    results = [allocate_like(gates), allocate_like(factors)]
    arrays = view_contiguous_arrays(results[0], gates, factors, gradient, results[1])
    _native.compute_activation(_SILU_COEFFICIENTS, *arrays)
    return results


_GATE_KERNEL = _Kernel(
    lambda gates, factors: nn.functional.silu(gates) * factors,
    _compute_gated_output,
    _compute_gated_gradients,
)


def _rotate_heads(values: Tensor, cos: Tensor, sin: Tensor, is_backward: bool) -> Tensor:
    _, head_count, length, width = shape = values.shape
    strides = length * head_count * width, width, head_count * width, 1  # Those of a projection's heads.
    output = values.new_empty_strided(shape, strides)
    array = view_array(values if values.stride(3) == 1 else values.contiguous())
    cosines, sines = view_contiguous_arrays(cos, sin)
    _native.rotate_halves(view_array(output).transpose(0, 2, 1, 3), array, cosines, sines, is_backward)
    return output


class _Rotation(torch.autograd.Function):
    """Unlike `_FusedFunction`, it does not keep its input. Its derivative is a rotation too."""

    @staticmethod
    def forward(context: Any, values: Tensor, cos: Tensor, sin: Tensor) -> Tensor:
        context.save_for_backward(cos, sin)
        output = _rotate_heads(values, cos, sin, is_backward=False)
        # The formula's result has the dimension order of its input.
        return output if _is_row_major(values.transpose(1, 2)) else torch.empty_like(values).copy_(output)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor, None, None]:
        (gradient,), (cos, sin) = gradients, context.saved_tensors
        if torch.is_grad_enabled() or not is_plain_tensor(gradient):
            return gradient * cos[:, None] - rotate_half(gradient * sin[:, None]), None, None
        return _rotate_heads(gradient, cos, sin, is_backward=True), None, None


def _run_rotations(original: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    if len(arguments) == 4 and not options and _is_enabled(*arguments):
        *heads, cos, sin = arguments
        if (
            not (cos.requires_grad or sin.requires_grad)
            and (cos.ndim, cos.shape[-1] % 2, cos.shape) == (3, 0, sin.shape)
            and all(item.shape[2:] == cos.shape[1:] and len(cos) in (1, len(item)) for item in heads)
        ):
            return tuple(_Rotation.apply(item, cos, sin) for item in heads)  # type: ignore[no-untyped-call]
    return original(*arguments, **options)


def _run_norm(layer: Any, values: Tensor) -> Any:
    weight, epsilon = layer.weight, layer.eps if type(layer) is nn.RMSNorm else layer.variance_epsilon
    epsilon = torch.finfo(torch.float32).eps if epsilon is None else epsilon
    is_supported = type(epsilon) is float and _is_enabled(values, weight) and _is_row_major(values)
    if is_supported and values.shape[-1:] == weight.shape:
        return _run_kernel(_create_norm_kernel(epsilon), values, weight)
    return type(layer).forward(layer, values)


def _run_tanh_gelu(layer: Any, values: Tensor) -> Any:
    is_enabled = _is_enabled(values)
    return (
        nn.functional.gelu(values, approximate="tanh") if is_enabled else type(layer).forward(layer, values)
    )


def _run_gated_layer(layer: Any, values: Tensor) -> Any:
    if not (_is_enabled() and _is_plain_silu(layer.act_fn)):
        return type(layer).forward(layer, values)
    gates, factors = layer.gate_proj(values), layer.up_proj(values)
    is_supported = _is_enabled(gates, factors) and gates.shape == factors.shape and _is_row_major(gates)
    gated = _run_kernel(_GATE_KERNEL, gates, factors) if is_supported else layer.act_fn(gates) * factors
    return layer.down_proj(gated)


def _get_forward(layer: object) -> object:
    """The `forward` of a TorchScript class raises an `AttributeError` without an instance."""
    return getattr(type(layer), "forward", None)


def _is_plain_silu(layer: Any) -> bool:
    """Return whether calling it has no other effect."""
    is_silu = type(layer) is nn.SiLU or _has_formula(_get_forward(layer), _compute_silu)
    return is_silu and not any(map(vars(layer).get, _CUSTOMIZING_ATTRIBUTES))


def _run_forward(run_fused: Callable[..., Any], layer: Any, /, *arguments: Any, **options: Any) -> Any:
    is_fused = len(arguments) == 1 and not options
    return (run_fused if is_fused else type(layer).forward)(layer, *arguments, **options)


def fuse_layers(module: nn.Module) -> None:
    for layer in module.modules():
        forward, run_fused = _get_forward(layer), None
        if type(layer) is nn.RMSNorm or _has_formula(forward, _compute_rms_norm):
            run_fused = _run_norm
        elif _has_formula(forward, _compute_tanh_gelu):
            run_fused = _run_tanh_gelu
        elif _has_formula(forward, _compute_gated_layer):
            run_fused = _run_gated_layer
        if run_fused is not None:
            vars(layer).setdefault("forward", functools.partial(_run_forward, run_fused, layer))
    _fuse_rotations()


def _fuse_rotations() -> None:
    """It covers every imported model, so that the result does not depend on the stages of a process."""
    for name in [name for name in sys.modules if name.startswith("transformers.models.")]:
        original: Any = vars(sys.modules[name]).get(_ROTARY_NAME)
        function = original
        forward: Any = _get_forward(original)
        if getattr(forward, "__module__", "").startswith("kernels."):  # If installed, it wraps the function.
            function = inspect.getclosurevars(forward).nonlocals.get("func")
        if _has_formula(function, _compute_rotations):
            vars(sys.modules[name])[_ROTARY_NAME] = functools.partial(_run_rotations, original)
