"""`nn.LSTM` and `nn.GRU` with a native time loop. Without oneDNN, PyTorch runs 30 operators a time step."""

import functools
from collections.abc import Callable, Sequence
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from livestage.compute.numerics import _native

_ARGUMENT_COUNT = 9


def fuse_recurrent_layers(module: nn.Module) -> None:
    for layer in module.modules():
        if type(layer) in (nn.LSTM, nn.GRU) and not layer.proj_size and "forward" not in vars(layer):
            vars(layer)["forward"] = functools.partial(_run_forward, layer.forward)


def _run_forward(forward: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    with _FusingMode():  # The layer's own `forward` checks the shapes, and creates the initial state.
        return forward(*arguments, **options)


class _FusingMode(TorchFunctionMode):
    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        # For a packed sequence, argument 3 is the weights.
        if func in (torch.lstm, torch.gru) and len(args) == _ARGUMENT_COUNT and isinstance(args[3], bool):
            states = list(args[1]) if func is torch.lstm else [args[1]]
            if _is_supported(args[0], states, args[2], args[3]):
                return _run_layers(args[0], states, *args[2:])
        return func(*args, **kwargs or {})


def is_plain_tensor(tensor: Tensor) -> bool:
    return (
        type(tensor) in (Tensor, nn.Parameter)
        and tensor.dtype is torch.float32
        and tensor.is_cpu
        and tensor.numel() > 0
        and torch._C._has_storage(tensor)
        and not torch._C._are_functorch_transforms_active()
        and torch.autograd.forward_ad.unpack_dual(tensor).tangent is None  # type: ignore[no-untyped-call]
    )


def _is_supported(input: Tensor, states: list[Tensor], weights: list[Tensor], has_biases: bool) -> bool:
    """Model code may have replaced a weight with one of a wrong shape, which PyTorch then reports."""
    width = states[0].shape[2]
    return (
        all(map(is_plain_tensor, (input, *states, *weights)))
        and all(len(weight) == (2 + len(states)) * width for weight in weights)
        and all(weight.shape[1:] == (width,) for weight in weights[1 :: 4 if has_biases else 2])
    )


def _run_layers(
    values: Tensor, states: list[Tensor], weights: list[Tensor], *settings: Any
) -> tuple[Tensor, ...]:
    has_biases, layer_count, dropout, is_training, is_bidirectional, is_batch_first = settings
    values, weight_count = values.transpose(0, int(is_batch_first)), 4 if has_biases else 2
    final_states: list[Sequence[Tensor]] = []
    for layer in range(layer_count):
        values, outputs = nn.functional.dropout(values, dropout, is_training and layer > 0), []
        for is_reversed in range(1 + is_bidirectional):
            index = len(final_states)
            output, *final_state = _RecurrenceFunction.apply(  # type: ignore[no-untyped-call]
                len(states),
                values.flip(0) if is_reversed else values,
                *(state[index] for state in states),
                *weights[index * weight_count : (index + 1) * weight_count],
            )
            outputs.append(output.flip(0) if is_reversed else output)
            final_states.append(final_state)
        values = torch.cat(outputs, 2) if is_bidirectional else outputs[0]
    return values.transpose(0, int(is_batch_first)), *map(torch.stack, zip(*final_states, strict=True))


def _run_kernel(shape: Sequence[int], state_count: int, *tensors: Tensor) -> None:
    _native.run_recurrence(*shape, 2 + state_count, *(tensor.data_ptr() for tensor in tensors))


class _RecurrenceFunction(torch.autograd.Function):
    """One layer in one direction. An LSTM has two states and four gates, and a GRU one and three."""

    @staticmethod
    def forward(context: Any, state_count: int, input: Tensor, *tensors: Tensor) -> tuple[Tensor, ...]:
        states, (input_weight, weight, *biases) = tensors[:state_count], tensors[state_count:]
        input_gates = nn.functional.linear(input.contiguous(), input_weight, *biases[:1]).contiguous()
        gates, tangents = torch.empty_like(input_gates), input.new_empty(len(input), *states[0].shape)
        gates[...] = biases[1] if biases else 0
        histories = input.new_empty(state_count, len(input) + 1, *states[0].shape)
        histories[:, 0] = torch.stack(states)
        saved = (gates, histories[0], histories[-1], tangents)
        _run_kernel(tangents.shape, state_count, weight.T.contiguous(), input_gates, *saved)
        context.save_for_backward(*saved, input, *tensors)
        return histories[0, 1:].clone(), *(history[-1].clone() for history in histories)

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> tuple[Tensor | None, ...]:
        gates, hidden, cells, tangents, input, *tensors = context.saved_tensors
        if torch.is_grad_enabled() or not all(map(is_plain_tensor, gradients)):
            return None, *_differentiate_with_pytorch([input, *tensors], gradients)
        state_count = len(gradients) - 1
        input_weight, weight, *biases = tensors[state_count:]
        state_gradients = [item.clone(memory_format=torch.contiguous_format) for item in gradients[1:]]
        hidden_gates = torch.empty_like(gates).flatten(0, 1)
        input_gates = hidden_gates if state_count > 1 else torch.empty_like(hidden_gates)
        _run_kernel(
            tangents.shape,
            state_count,
            *(weight.contiguous(), input_gates, gates, hidden, cells, tangents),
            *(gradients[0].contiguous(), hidden_gates, state_gradients[0], state_gradients[-1]),
        )
        return (
            None,
            (input_gates @ input_weight).view(input.shape) if context.needs_input_grad[1] else None,
            *state_gradients,
            input_gates.T @ input.flatten(0, 1),
            hidden_gates.T @ hidden[:-1].flatten(0, 1),
            *((input_gates.sum(0), hidden_gates.sum(0)) if biases else ()),
        )


def _differentiate_with_pytorch(operands: list[Tensor], gradients: Sequence[Tensor]) -> list[Tensor | None]:
    """Model code may differentiate or batch a backward pass that it starts."""
    creates_graph, state_count = torch.is_grad_enabled(), len(gradients) - 1
    with torch.enable_grad():
        views = [item.view_as(item) for item in operands]  # One operand may be computed from another.
        states, weights = [item[None] for item in views[1 : 1 + state_count]], views[1 + state_count :]
        settings = (len(weights) > 2, 1, 0.0, False, False, False)
        output, *final_states = (
            torch.lstm(views[0], states, weights, *settings)
            if state_count > 1
            else torch.gru(views[0], states[0], weights, *settings)
        )
        outputs, inputs = (
            [output, *(item[0] for item in final_states)],
            [item for item in views if item.requires_grad],
        )
        results = iter(torch.autograd.grad(outputs, inputs, gradients, create_graph=creates_graph))
    return [next(results) if item.requires_grad else None for item in views]
