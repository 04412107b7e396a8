"""Adam and AdamW as one pass over memory: copy a block to the next image, update it, and hash it.

Each block stays in the cache between the three operations. The block size does not change the bits:
it is a multiple of the vector width, so only a parameter's last elements take the kernel's scalar path.
"""

import functools
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn

from livestage.compute.images import ImageBuffer
from livestage.compute.numerics import get_core_count, run_parallel
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind

BLOCK_ELEMENT_COUNT = 1 << 17
THREADED_BLOCK_ELEMENT_COUNT = 1 << 19
"""Threads hand over the GIL around every call, so they gain more from fewer calls than from the cache."""
_MOMENT_KEYS = ("exp_avg", "exp_avg_sq")
_FLOAT_SIZE = 4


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


@dataclass(frozen=True)
class _Segment:
    """Consecutive elements of one parameter."""

    parameter: nn.Parameter
    elements: slice
    ranges: tuple[slice, ...]
    """The float indices of the weights and of both moments in an image."""
    step_index: int


@dataclass
class _Block:
    group_index: int
    segments: list[_Segment]
    element_count: int = 0


class BlockwiseAdam:
    def __init__(self, layout: StateLayout, groups: list[dict[TensorEntry, nn.Parameter]]) -> None:
        self._blocks: list[_Block] = []
        self._step_indices: dict[nn.Parameter, int] = {}
        self._plans: dict[tuple[int, int], list[list[tuple[_Block, list[int]]]]] = {}
        written_entries = set()
        block_size = BLOCK_ELEMENT_COUNT if get_core_count() == 1 else THREADED_BLOCK_ELEMENT_COUNT
        for group_index, group in enumerate(groups):
            self._blocks.append(_Block(group_index, []))
            for weight, parameter in group.items():
                entries = [weight, *(_create_entry(key, weight) for key in (*_MOMENT_KEYS, "step"))]
                *offsets, step_index = (layout.ranges[entry].start // _FLOAT_SIZE for entry in entries)
                self._step_indices[parameter] = step_index
                written_entries.update(entries[:-1])
                for start in range(0, parameter.numel(), block_size):
                    stop = min(parameter.numel(), start + block_size)
                    if self._blocks[-1].element_count >= block_size:
                        self._blocks.append(_Block(group_index, []))
                    ranges = tuple(slice(offset + start, offset + stop) for offset in offsets)
                    self._blocks[-1].segments.append(
                        _Segment(parameter, slice(start, stop), ranges, step_index)
                    )
                    self._blocks[-1].element_count += stop - start
        self.written_entries = frozenset(written_entries)
        """`update` writes these. The caller first writes the rest of the target, step counts included."""

    def update(
        self, source: ImageBuffer, target: ImageBuffer, groups: list[dict[str, Any]], gradient_divisor: float
    ) -> dict[int, bytes]:
        """Write the updated weights and moments to `target`. Return the digests of the chunks hashed."""
        gradients = {
            parameter: parameter.grad.to_dense().reshape(-1)
            for parameter in self._step_indices
            if parameter.grad is not None
        }
        target.floats.numpy()[[self._step_indices[parameter] for parameter in gradients]] += 1
        divisor = None if gradient_divisor == 1 else torch.tensor(gradient_divisor, dtype=torch.float32)
        digests: dict[int, bytes] = {}

        def update_blocks(blocks: list[tuple[_Block, list[int]]]) -> None:
            for block, completed_chunks in blocks:
                _update_block(block, source, target, gradients, groups[block.group_index], divisor)
                digests.update({index: target.hash_chunk(index) for index in completed_chunks})

        key = (target.chunk_size, get_core_count())
        if key not in self._plans:
            self._plans[key] = self._plan_threads(*key)
        run_parallel([functools.partial(update_blocks, blocks) for blocks in self._plans[key]])
        return digests

    def _plan_threads(self, chunk_size: int, thread_count: int) -> list[list[tuple[_Block, list[int]]]]:
        """Give each thread consecutive blocks, each with the chunks that are complete after it.

        A chunk that two threads write is left to the caller.
        """
        threads = [index * thread_count // len(self._blocks) for index in range(len(self._blocks))]
        writers: dict[int, list[int]] = {}
        chunk_floats = chunk_size // _FLOAT_SIZE
        for index, block in enumerate(self._blocks):
            for floats in (floats for segment in block.segments for floats in segment.ranges):
                for chunk in range(floats.start // chunk_floats, (floats.stop - 1) // chunk_floats + 1):
                    writers.setdefault(chunk, []).append(index)
        completed: list[list[int]] = [[] for _ in self._blocks]
        for chunk, indices in writers.items():
            if threads[indices[0]] == threads[indices[-1]]:
                completed[indices[-1]].append(chunk)
        plan: list[list[tuple[_Block, list[int]]]] = [[] for _ in range(thread_count)]
        for thread, block, chunks in zip(threads, self._blocks, completed, strict=True):
            plan[thread].append((block, chunks))
        return plan


def _update_block(
    block: _Block,
    source: ImageBuffer,
    target: ImageBuffer,
    gradients: Mapping[nn.Parameter, torch.Tensor],
    group: dict[str, Any],
    divisor: torch.Tensor | None,
) -> None:
    rows = []
    for segment in block.segments:
        if (gradient := gradients.get(segment.parameter)) is not None:
            gradient = gradient[segment.elements]
            if target.contains(gradient):  # It occupies the weights that the copy below overwrites.
                gradient = gradient.clone()
        for floats in segment.ranges:
            byte_range = slice(floats.start * _FLOAT_SIZE, floats.stop * _FLOAT_SIZE)
            target.bytes[byte_range] = source.bytes[byte_range]
        if gradient is not None:
            weights, averages, squares = (target.floats[floats] for floats in segment.ranges)
            rows.append((weights, gradient, averages, squares, target.floats[segment.step_index]))
    if not rows:
        return
    all_weights, all_gradients, all_averages, all_squares, steps = zip(*rows, strict=True)
    kernel = torch._fused_adamw_ if group["decoupled_weight_decay"] else torch._fused_adam_
    kernel(
        all_weights,
        all_gradients,
        all_averages,
        all_squares,
        (),
        steps,
        lr=group["lr"],
        beta1=group["betas"][0],
        beta2=group["betas"][1],
        weight_decay=group["weight_decay"],
        eps=group["eps"],
        amsgrad=False,
        maximize=group["maximize"],
        grad_scale=divisor,
    )
