"""Adam and AdamW as one native pass over memory, which also decodes, hashes and quantizes.

The division of an update into ranges and threads does not change the bits.
"""

import gc
import math
import sys
import types
from collections import defaultdict
from collections.abc import Mapping
from typing import Any, NamedTuple

import numpy as np
import torch
from torch import nn

from livestage.compute.numerics import _native
from livestage.compute.numerics.int8 import PANEL_ROW_COUNT, QuantizedWeight
from livestage.compute.state.images import ImageBuffer
from livestage.compute.step.gradient_codec import BLOCK_ELEMENT_COUNT, EncodedGradient, Floats
from livestage.protocol.digests import DIGEST_SIZE
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind

_MOMENT_KEYS = ("exp_avg", "exp_avg_sq")
_FLOAT_SIZE = 4
_UNQUANTIZED_UNIT_SIZE = 8 * BLOCK_ELEMENT_COUNT

Gradients = Mapping[nn.Parameter, EncodedGradient]
Elements = Mapping[nn.Parameter, list[range]]
"""Those whose gradient is known."""


def is_blockwise_adam(optimizer: torch.optim.Optimizer) -> bool:
    """Return whether `BlockwiseAdam` has the optimizer's class and settings. See also `is_plain_step`."""
    return (
        type(optimizer) in (torch.optim.Adam, torch.optim.AdamW)
        and not (optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks)
        and all(
            not group["amsgrad"]
            and all(isinstance(value, int | float) for value in (group["lr"], *group["betas"]))
            and all(parameter.dtype is torch.float32 for parameter in group["params"])
            for group in optimizer.param_groups
        )
    )


def runs_only_pytorch(optimizer: torch.optim.Optimizer) -> bool:
    """Return whether `optimizer.step()` runs no hook, and no method that model code defines."""
    if not _is_pytorch_function(type(optimizer).step):  # A wrapper need not call `Optimizer.__init__`.
        return False
    base = sys.modules[torch.optim.Optimizer.__module__]
    hooks = (
        *(base._global_optimizer_pre_hooks, base._global_optimizer_post_hooks),
        *(optimizer._optimizer_step_pre_hooks, optimizer._optimizer_step_post_hooks),
    )
    return not any(hooks) and all(map(_is_pytorch_function, filter(callable, vars(optimizer).values())))


def is_plain_step(optimizer: torch.optim.Optimizer) -> bool:
    """Return whether `optimizer.step()` runs only PyTorch's code, from no state, once for each parameter."""
    if not runs_only_pytorch(optimizer):
        return False
    parameters = [parameter for group in optimizer.param_groups for parameter in group["params"]]
    return not any(optimizer.state.values()) and len(set(parameters)) == len(parameters)


def can_schedule_see_update(scheduler: object) -> bool:
    """Return whether a scheduler's own code can reach an optimizer or a parameter.

    The native update runs after the scheduler's step, and keeps its state out of `optimizer.state`.
    """
    pending, visited = [scheduler], {}
    while pending:
        if id(value := pending.pop()) in visited or isinstance(value, type | types.ModuleType):
            continue
        visited[id(value)] = value
        if isinstance(value, torch.optim.Optimizer | nn.Parameter):
            return True
        if type(value).__module__ == torch.optim.lr_scheduler.__name__:
            pending += [item for name, item in vars(value).items() if name != "optimizer"]
        elif isinstance(value, types.FunctionType):
            pending += [value.__closure__, value.__defaults__, value.__kwdefaults__, vars(value)]
            pending += map(value.__globals__.get, value.__code__.co_names)
        else:
            pending += gc.get_referents(value)
    return False


def _is_pytorch_function(function: object) -> bool:
    """A scheduler wraps `step`, and `functools.wraps` gives any wrapper the wrapped function's module."""
    is_own = str(getattr(function, "__globals__", {}).get("__name__")).startswith("torch.")
    wrapped = getattr(function, "__wrapped__", None)
    return is_own and (wrapped is None or _is_pytorch_function(wrapped))


def _create_entry(key: str, weight: TensorEntry) -> TensorEntry:
    shape = () if key == "step" else weight.shape
    return TensorEntry(TensorKind.OPTIMIZER, f"{key}/{weight.name}", "F32", shape)


def create_adam_entries(weights: list[TensorEntry]) -> list[TensorEntry]:
    """List Adam's state. All zeros equals the state that PyTorch creates lazily, so the layout is fixed."""
    return [_create_entry(key, weight) for key in (*_MOMENT_KEYS, "step") for weight in weights]


class AdamCoefficients(NamedTuple):
    """The fields of `AdamUpdate` in `native/kernels.h`, in its order."""

    gradient_divisor: float
    penalty: float
    weight_factor: float
    average_fraction: float
    square_decay: float
    square_fraction: float
    root_correction: float
    epsilon: float
    step_size: float


def compute_coefficients(group: dict[str, Any], step: float, gradient_divisor: float) -> AdamCoefficients:
    """`group` is an optimizer's parameter group, and `step` counts this update."""
    (beta1, beta2), decay = group["betas"], group["weight_decay"]
    return AdamCoefficients(
        gradient_divisor=-gradient_divisor if group["maximize"] else gradient_divisor,
        penalty=0 if group["decoupled_weight_decay"] else decay,
        weight_factor=1 - group["lr"] * decay if group["decoupled_weight_decay"] else 1,
        average_fraction=1 - beta1,
        square_decay=beta2,
        square_fraction=1 - beta2,
        root_correction=math.sqrt(1 - beta2**step),
        epsilon=group["eps"],
        step_size=group["lr"] / (1 - beta1**step),
    )


class Prediction(NamedTuple):
    """See `native/update.h`."""

    previous: memoryview
    target_offsets: tuple[int, int, int]
    coefficients: AdamCoefficients | None = None


class ParameterUpdate(NamedTuple):
    """See `native/update.h`."""

    start: int
    stop: int
    unit_size: int
    sources: list[Floats]
    """The weights and both moments."""
    target_offsets: list[int]
    step: tuple[EncodedGradient, AdamCoefficients] | None
    quantized_weight: object
    """`QuantizedWeight.native_arguments` or `None`."""
    prediction: Prediction | None = None


class BlockwiseAdam:
    """The location of Adam's state in an image."""

    def __init__(self, layout: StateLayout, groups: list[dict[TensorEntry, nn.Parameter]]) -> None:
        self.byte_ranges: dict[nn.Parameter, list[slice]] = {}
        """Of the weights and both moments."""
        self.step_indices: dict[nn.Parameter, int] = {}
        self.written_entries: set[TensorEntry] = set()
        """The entries of `byte_ranges`."""
        for group in groups:
            for weight, parameter in group.items():
                entries = [weight, *(_create_entry(key, weight) for key in (*_MOMENT_KEYS, "step"))]
                *self.byte_ranges[parameter], step_range = (layout.ranges[entry] for entry in entries)
                self.step_indices[parameter] = step_range.start // _FLOAT_SIZE
                self.written_entries.update(entries[:-1])


class ImageUpdate:
    """Writes the weights and moments that follow `source` to `target` and to `quantized_weights`."""

    def __init__(
        self,
        adam: BlockwiseAdam,
        source: ImageBuffer,
        target: ImageBuffer,
        quantized_weights: Mapping[nn.Parameter, QuantizedWeight],
        predictions: Mapping[nn.Parameter, Prediction] | None = None,
    ) -> None:
        """With `predictions`, `quantized_weights` get the weights after a second step with each gradient."""
        self.target = target
        self._adam = adam
        self._source = source
        self._quantized_weights = quantized_weights
        self._predictions = predictions or {}
        self._second_coefficients: dict[nn.Parameter, AdamCoefficients] = {}
        self._discard_progress()

    def _get_chunk_layout(self) -> tuple[int, int]:
        """Return the target's chunk size and count, which its new trailer can change."""
        return self.target.chunk_size, -(-len(self.target.memory) // self.target.chunk_size)

    def _discard_progress(self) -> None:
        _, chunk_count = self._chunk_layout = self._get_chunk_layout()
        self._written_ranges: dict[nn.Parameter, list[range]] = defaultdict(list)
        self._used_coefficients: set[tuple[nn.Parameter, AdamCoefficients]] = set()
        self._written_sizes = np.zeros(chunk_count, np.int64)
        self._digests = np.zeros((chunk_count, DIGEST_SIZE), np.uint8)

    def update_early(self, groups: list[dict[str, Any]], gradients: Gradients, elements: Elements) -> None:
        """Update the units that `elements` complete, assuming no clipping. The int8 weights become stale."""
        self._check_quantized_weights()
        all_coefficients, updates = self._advance_steps(groups, gradients, 1.0), []
        for parameter in filter(elements.__contains__, all_coefficients):
            size, coefficients = self._get_unit_size(parameter), all_coefficients[parameter]
            self._used_coefficients.add((parameter, coefficients))
            incomplete_units = [
                range(gap.start - gap.start % size, gap.stop + -gap.stop % size)
                for gap in _list_gaps(elements[parameter], parameter.numel())
            ]
            for gap in _list_gaps(incomplete_units + self._written_ranges[parameter], parameter.numel()):
                updates.append(self._describe_update(parameter, gap, gradients, coefficients))
                self._written_ranges[parameter].append(gap)
        self._run_updates(updates)

    def finish_update(
        self,
        groups: list[dict[str, Any]],
        gradients: Gradients,
        gradient_divisor: float,
        written_weights: Mapping[nn.Parameter, torch.Tensor],
    ) -> dict[int, bytes]:
        """Write what `update_early` has not, or got wrong. Return the digests of the chunks hashed.

        The caller first writes the rest of the target.
        `gradients` has those that are not in a parameter's `grad`.
        `written_weights` replaces the weights in the source that model code has changed.
        """
        gradients = dict(gradients)
        for parameter in self._adam.byte_ranges:
            if parameter.grad is not None:
                values = parameter.grad.detach().to_dense().numpy().ravel()
                gradients[parameter] = EncodedGradient(32, 0, 0, values.data)
        self._check_quantized_weights()
        all_coefficients = self._advance_steps(groups, gradients, gradient_divisor)
        is_resized = self._chunk_layout != self._get_chunk_layout()
        if written_weights or is_resized or not self._used_coefficients <= set(all_coefficients.items()):
            self._discard_progress()
        updates = []
        for parameter in self._adam.byte_ranges:
            coefficients = all_coefficients.get(parameter)
            for gap in _list_gaps(self._written_ranges[parameter], parameter.numel()):
                updates.append(self._describe_update(parameter, gap, gradients, coefficients))
                if parameter in written_weights:
                    updates[-1].sources[0] = written_weights[parameter].numpy().ravel()
        self._run_updates(updates)
        for parameter, entry in self._quantized_weights.items():
            entry.is_stale = parameter not in self._adam.byte_ranges
        indices = np.flatnonzero(self._written_sizes == self.target.chunk_size).tolist()
        return {index: self._digests[index].tobytes() for index in indices}

    def _check_quantized_weights(self) -> None:
        """A product since `update_early` has quantized the source's weights again."""
        if not all(entry.is_stale for entry in self._quantized_weights.values()):
            self._discard_progress()

    def _advance_steps(
        self, groups: list[dict[str, Any]], gradients: Gradients, gradient_divisor: float
    ) -> dict[nn.Parameter, AdamCoefficients]:
        """Write the target's step counts. A parameter that a group lists twice counts two steps."""
        old, new = self._source.bytes.view(np.float32), self.target.bytes.view(np.float32)
        indices, coefficients = list(self._adam.step_indices.values()), {}
        new[indices] = old[indices]
        for group in groups:
            for parameter in group["params"]:
                if parameter in gradients and (index := self._adam.step_indices.get(parameter)) is not None:
                    new[index] += 1
                    coefficients[parameter] = compute_coefficients(group, float(new[index]), gradient_divisor)
                    if parameter in self._predictions:
                        second = compute_coefficients(group, float(new[index]) + 1, gradient_divisor)
                        self._second_coefficients[parameter] = second
        return coefficients

    def _get_unit_size(self, parameter: nn.Parameter) -> int:
        if parameter not in self._quantized_weights:
            return _UNQUANTIZED_UNIT_SIZE
        return math.lcm(PANEL_ROW_COUNT * parameter.shape[1], BLOCK_ELEMENT_COUNT)

    def _describe_update(
        self,
        parameter: nn.Parameter,
        elements: range,
        gradients: Gradients,
        coefficients: AdamCoefficients | None,
    ) -> ParameterUpdate:
        ranges, entry = self._adam.byte_ranges[parameter], self._quantized_weights.get(parameter)
        if (prediction := self._predictions.get(parameter)) is not None:
            prediction = prediction._replace(coefficients=self._second_coefficients.get(parameter))
        return ParameterUpdate(
            elements.start,
            elements.stop,
            self._get_unit_size(parameter),
            [self._source.bytes[span].view(np.float32) for span in ranges],
            [span.start for span in ranges],
            None if coefficients is None else (gradients[parameter], coefficients),
            None if entry is None else entry.native_arguments,
            prediction,
        )

    def _run_updates(self, updates: list[ParameterUpdate]) -> None:
        for entry in self._quantized_weights.values():
            entry.invalidate_rows()
        target = self.target
        _native.update_parameters(
            updates, target.memory, target.chunk_size, self._written_sizes, self._digests
        )


def _list_gaps(ranges: list[range], element_count: int) -> list[range]:
    """Return the parts of `range(element_count)` that are in none of `ranges`."""
    gaps, gap_start = [], 0
    for item in [*sorted(ranges, key=lambda item: item.start), range(element_count, element_count)]:
        if gap_start < item.start:
            gaps.append(range(gap_start, item.start))
        gap_start = max(gap_start, item.stop)
    return gaps
