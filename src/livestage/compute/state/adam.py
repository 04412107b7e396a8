"""Adam and AdamW as one pass over memory: write a block's update to the next image, and hash it.

Weights that have an int8 form are also quantized. Each block stays in the cache between these operations.
The block size does not change the bits.
"""

import functools
import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import numpy.typing as npt
import torch
from torch import nn

from livestage.compute.numerics import _native, get_core_count, run_parallel
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.quantized_weights import QuantizedWeights
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind

BLOCK_ELEMENT_COUNT = 1 << 17
THREADED_BLOCK_ELEMENT_COUNT = 1 << 19
"""Threads hand over the GIL around every call, so they gain more from fewer calls than from the cache."""
MAX_TASKS_PER_CORE = 4
"""With several tasks each, threads on fast cores take over work from those on slow or shared ones."""
MIN_BLOCKS_PER_EXTRA_TASK = 8
_MOMENT_KEYS = ("exp_avg", "exp_avg_sq")
_FLOAT_SIZE = 4

GradientReader = Callable[[slice], npt.NDArray[np.float32]]
"""Returns elements of a flattened gradient. They are valid until the thread's next call of any reader."""


def is_blockwise_adam(optimizer: torch.optim.Optimizer) -> bool:
    """Return whether `BlockwiseAdam` computes the update that `optimizer.step()` would."""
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


@dataclass(frozen=True)
class _Segment:
    """Consecutive elements of one parameter."""

    parameter: nn.Parameter
    elements: slice
    ranges: tuple[slice, ...]
    """The float indices of the weights and of both moments in an image."""


@dataclass
class _Block:
    segments: list[_Segment]
    element_count: int = 0


class BlockwiseAdam:
    def __init__(self, layout: StateLayout, groups: list[dict[TensorEntry, nn.Parameter]]) -> None:
        self._blocks: list[_Block] = [_Block([])]
        self._step_indices: dict[nn.Parameter, int] = {}
        self._plans: dict[tuple[int, int], list[list[tuple[_Block, list[int]]]]] = {}
        written_entries = set()
        block_size = BLOCK_ELEMENT_COUNT if get_core_count() == 1 else THREADED_BLOCK_ELEMENT_COUNT
        for group in groups:
            for weight, parameter in group.items():
                entries = [weight, *(_create_entry(key, weight) for key in (*_MOMENT_KEYS, "step"))]
                *offsets, step_index = (layout.ranges[entry].start // _FLOAT_SIZE for entry in entries)
                self._step_indices[parameter] = step_index
                written_entries.update(entries[:-1])
                for start in range(0, parameter.numel(), block_size):
                    stop = min(parameter.numel(), start + block_size)
                    if self._blocks[-1].element_count >= block_size:
                        self._blocks.append(_Block([]))
                    ranges = tuple(slice(offset + start, offset + stop) for offset in offsets)
                    self._blocks[-1].segments.append(_Segment(parameter, slice(start, stop), ranges))
                    self._blocks[-1].element_count += stop - start
        self.written_entries = frozenset(written_entries)
        """`update` writes these. The caller first writes the rest of the target, step counts included."""

    def update(
        self,
        source: ImageBuffer,
        written_weights: dict[nn.Parameter, torch.Tensor],
        target: ImageBuffer,
        groups: list[dict[str, Any]],
        gradient_divisor: float,
        readers: Mapping[nn.Parameter, GradientReader],
        quantized_weights: QuantizedWeights,
    ) -> dict[int, bytes]:
        """Write the updated weights and moments to `target`. Return the digests of the chunks hashed.

        `written_weights` replaces the weights in `source` that model code has changed.
        `readers` has the gradients that are not in a parameter's `grad`.
        `quantized_weights` gets the new weights, except for a few rows that stay stale.
        """
        replacements = {parameter: tensor.numpy().ravel() for parameter, tensor in written_weights.items()}
        old, new = source.bytes.view(np.float32), target.bytes.view(np.float32)
        updates = {}
        for group in groups:
            for parameter in group["params"]:
                reader = readers.get(parameter)
                if parameter.grad is not None:
                    reader = parameter.grad.detach().to_dense().numpy().ravel().__getitem__
                if reader is not None and (index := self._step_indices.get(parameter)) is not None:
                    new[index] += 1
                    coefficients = compute_coefficients(group, float(new[index]), gradient_divisor)
                    updates[parameter] = reader, coefficients
        digests: dict[int, bytes] = {}
        quantized_weights.invalidate_entries()

        def update_segment(segment: _Segment) -> None:
            weights, averages, squares = segment.ranges
            sources = old[weights], old[averages], old[squares]
            if replacements and segment.parameter in replacements:
                sources = replacements[segment.parameter][segment.elements], old[averages], old[squares]
            if segment.parameter in updates:
                read_gradient, coefficients = updates[segment.parameter]
                targets = new[weights], new[averages], new[squares]
                _native.update_adam(read_gradient(segment.elements), *sources, *targets, coefficients)
            else:
                new[weights], new[averages], new[squares] = sources

        def quantize_segment(segment: _Segment, first_element: int) -> None:
            """The calling task has written the parameter from `first_element` to the segment's end."""
            if (entry := quantized_weights.entries.get(segment.parameter)) is not None:
                weights = new[segment.ranges[0].start - segment.elements.start :][: segment.parameter.numel()]
                entry.quantize_range(weights, first_element, segment.elements.stop)

        def update_blocks(blocks: list[tuple[_Block, list[int]]]) -> None:
            starts: dict[nn.Parameter, int] = {}
            for block, completed_chunks in blocks:
                for segment in block.segments:
                    update_segment(segment)
                    quantize_segment(segment, starts.setdefault(segment.parameter, segment.elements.start))
                digests.update({index: target.hash_chunk(index) for index in completed_chunks})

        key = (target.chunk_size, get_core_count())
        if key not in self._plans:
            self._plans[key] = self._plan_tasks(*key)
        run_parallel([functools.partial(update_blocks, blocks) for blocks in self._plans[key]])
        return digests

    def _plan_tasks(self, chunk_size: int, core_count: int) -> list[list[tuple[_Block, list[int]]]]:
        """Give each task consecutive blocks, each with the chunks that are complete after it.

        A chunk that two tasks write is left to the caller.
        """
        tasks_per_core = (
            len(self._blocks) // (core_count * MIN_BLOCKS_PER_EXTRA_TASK) if core_count > 1 else 1
        )
        task_count = core_count * min(max(tasks_per_core, 1), MAX_TASKS_PER_CORE)
        tasks = [index * task_count // len(self._blocks) for index in range(len(self._blocks))]
        writers: dict[int, list[int]] = {}
        chunk_floats = chunk_size // _FLOAT_SIZE
        for index, block in enumerate(self._blocks):
            for floats in (floats for segment in block.segments for floats in segment.ranges):
                for chunk in range(floats.start // chunk_floats, (floats.stop - 1) // chunk_floats + 1):
                    writers.setdefault(chunk, []).append(index)
        completed: list[list[int]] = [[] for _ in self._blocks]
        for chunk, indices in writers.items():
            if tasks[indices[0]] == tasks[indices[-1]]:
                completed[indices[-1]].append(chunk)
        plan: list[list[tuple[_Block, list[int]]]] = [[] for _ in range(task_count)]
        for task, block, chunks in zip(tasks, self._blocks, completed, strict=True):
            plan[task].append((block, chunks))
        return plan
