"""Finds the buffers that a shard's passes only add to, such as counters. Every shard's increment applies.

The values cannot tell a counter from a running average, which keeps shard 0's value, but the operators can:
an average reads its buffer.
"""

import contextlib
from collections import Counter
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import nn
from torch.nn.modules.batchnorm import _NormBase
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

from livestage.compute.partition.absent import METADATA_FUNCTIONS
from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.module_state import ModuleState
from livestage.storage.state_layout import TensorEntry

_ADDITIONS = frozenset(
    getattr(torch.Tensor, name)
    for name in ("add_", "sub_", "__iadd__", "__isub__", "index_add_", "scatter_add_")
)


def _get_owner(entry: TensorEntry) -> str:
    return entry.name.rpartition(".")[0]


class Accumulators(TorchFunctionMode):
    def __init__(self, module: nn.Module, module_state: ModuleState, is_enabled: bool) -> None:
        super().__init__()
        self._module_state = module_state
        layers = (layer for layer in module.modules() if isinstance(layer, _NormBase))
        statistic_ids = {id(buffer) for layer in layers for buffer in layer.buffers()}
        self._candidates = {
            id(buffer): buffer
            for buffer in module_state.buffers.values()
            if is_enabled and id(buffer) not in statistic_ids and buffer.dtype is not torch.bool
        }
        self._unread_versions: dict[int, int] = {}
        """By `id`, the initial version counter of each buffer that has had no operator but additions."""
        self._addition_counts = Counter[int]()

    def reset_records(self) -> None:
        """Call it when the buffers have the parent version's values."""
        self._unread_versions = {key: buffer._version for key, buffer in self._candidates.items()}
        self._addition_counts.clear()

    def observe_operators(self) -> contextlib.AbstractContextManager[object]:
        """The mode slows every operator, so it ends once the passes have read every candidate."""
        return self if self._unread_versions else contextlib.nullcontext()

    def __torch_function__(
        self, func: Callable[..., Any], types: Any, args: Any = (), kwargs: dict[str, Any] | None = None
    ) -> Any:
        if self._unread_versions and func not in METADATA_FUNCTIONS:
            is_addition = func in _ADDITIONS and id(args[0]) in self._unread_versions
            if is_addition:
                self._addition_counts[id(args[0])] += 1
            for operand in tree_leaves((args[is_addition:], kwargs)):
                self._unread_versions.pop(id(operand), None)
        return func(*args, **(kwargs or {}))

    def compute_increments(
        self, changed: Mapping[TensorEntry, torch.Tensor], parent: ImageBuffer
    ) -> dict[TensorEntry, torch.Tensor]:
        """A count beside an average belongs to that average, so all of a module's changes must be sums."""
        mixed_owners = {_get_owner(entry) for entry in changed if not self._is_sum(entry, changed[entry])}
        return {
            entry: torch.where(parent.get_tensor(entry).isfinite(), value - parent.get_tensor(entry), 0)
            for entry, value in changed.items()
            if _get_owner(entry) not in mixed_owners
        }

    def _is_sum(self, entry: TensorEntry, value: torch.Tensor) -> bool:
        buffer = self._module_state.buffers[entry]
        count = self._addition_counts[id(buffer)]
        return (
            count > 0
            and self._unread_versions.get(id(buffer)) == buffer._version - count
            and value.is_set_to(buffer)
        )
