"""Finds a buffer that accumulates rows, of which a sharded step would keep only those of shard 0.

The test repeats a shard's passes with other inputs and other initial values of the buffers. It runs in the
step that first changes a buffer, in step 1, and if the change looks like a count of rows. That is a function
of the state and the step, so a restart never refuses a committed step.
"""

import math
from collections.abc import Callable

import torch
from torch.nn.modules.batchnorm import _NormBase

from livestage.compute.state.baseline import compute_tensor_digest
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.passes import BuiltStage
from livestage.storage.state_layout import TensorEntry

Buffers = dict[TensorEntry, torch.Tensor]

_SCALE = 1024
_TOLERANCE = 1e-3
"""A moving average differs from a sum if its momentum exceeds `_TOLERANCE / _SCALE`."""


def list_tested_buffers(stage: BuiltStage) -> list[TensorEntry]:
    """Omit the running statistics of PyTorch's normalization layers, which are averages."""
    if not stage.config.has_compute_fixes or is_built_in_forecaster(stage.model):
        return []
    layers = (layer for layer in stage.module.modules() if isinstance(layer, _NormBase))
    excluded_ids = {id(buffer) for layer in layers for buffer in layer.buffers(recurse=False)}
    return [entry for entry, item in stage.state.module_state.buffers.items() if id(item) not in excluded_ids]


def find_changes(
    stage: BuiltStage, entries: list[TensorEntry], is_first_only: bool, max_call_count: float = math.inf
) -> tuple[Buffers, Buffers]:
    """Return the old and new values of the `entries` that the passes have changed.

    With `is_first_only`, the old value must be the built one, or an element must gain over `max_call_count`
    in a buffer of integers that only rise.
    """
    state, old, new = stage.state, {}, {}
    digests = state.initial.create_baseline().buffers
    for entry, value in state.find_changed_buffers().items():
        previous = state.get_stored_tensor(entry)
        if entry in entries and (
            not is_first_only
            or compute_tensor_digest(previous) == digests.get(entry.name)
            or _is_count(convert_buffer(previous), convert_buffer(value), max_call_count)
        ):
            old[entry], new[entry] = convert_buffer(previous), convert_buffer(value)
    return old, new


def _is_count(old: torch.Tensor, new: torch.Tensor, max_call_count: float) -> bool:
    increments = new - old
    return bool(increments.max() > max_call_count and increments.min() >= 0) and not any(
        item.frac().any() for item in (old, new)
    )


def convert_buffer(value: torch.Tensor) -> torch.Tensor:
    return value.to(torch.float64, copy=True)


def find_row_sum(
    old: Buffers, new: Buffers, repeat_rows: Callable[[int, Buffers], Buffers | None]
) -> TensorEntry | None:
    """Return a buffer to which each copy of the rows adds the same amount, whatever its previous value.

    `repeat_rows(copy_count, initial_buffers)` returns the resulting buffers, or `None` if the model fails.
    """
    if not (doubled := repeat_rows(1, {})):
        return None
    gains = {entry: doubled[entry] - new[entry] for entry in old}
    entries = [item for item in old if gains[item].norm() > (new[item] - old[item]).norm() / 2]
    starts = {entry: old[entry] + _SCALE * gains[entry] for entry in entries}
    if not entries or not (tripled := repeat_rows(2, starts)):
        return None
    for entry in entries:
        expected = starts[entry] + (doubled[entry] - old[entry]) + gains[entry]
        if (tripled[entry] - expected).norm() < _TOLERANCE * gains[entry].norm():
            return entry
    return None


def find_accumulator(
    old: Buffers, new: Buffers, microbatch_count: int, repeat_passes: Callable[[int, Buffers], Buffers | None]
) -> TensorEntry | None:
    """Return a buffer that is a sum, a maximum or a minimum of values that depend on the inputs.

    `repeat_passes(input_scale, initial_buffers)` returns the resulting buffers, or `None` if the model fails.
    """
    # An extremum can start at infinity.
    starts = {entry: old[entry].where(old[entry].isfinite(), new[entry] + old[entry].sign()) for entry in old}
    increments = {entry: (new[entry] - start).nan_to_num(0, 0, 0) for entry, start in starts.items()}
    # A count of calls, such as that of an average, changes by at most 1 in each microbatch.
    counters = {
        entry
        for entry, item in increments.items()
        if item.numel() == 1 and item.item() in range(1, microbatch_count + 1)
    }
    if not (result := repeat_passes(_SCALE, {})):
        return None
    entries = [item for item in old if item in counters and result[item] - old[item] > microbatch_count]
    entries += [item for item in old if item not in counters and not result[item].equal(new[item])]
    distant = {entry: new[entry] + _SCALE * increments[entry] for entry in entries}
    if not entries or not (result := repeat_passes(1, distant)):
        return None
    midpoints = {}
    for entry in entries:
        change, increment = (result[entry] - distant[entry]).nan_to_num(0), increments[entry]
        limit = _TOLERANCE * increment.norm()
        if (change - increment).norm() < limit:
            return entry
        if change.norm() < limit:
            midpoints[entry] = new[entry] - increment / 2
    # Unlike an extremum, a value that is initialized once stays at any other value.
    if midpoints and (result := repeat_passes(1, new | midpoints)):
        return next((entry for entry in midpoints if result[entry].equal(new[entry])), None)
    return None
