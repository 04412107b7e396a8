"""Finds tensors and tensor names that two stages share, without keeping the stages in memory."""

import contextlib
import itertools
import weakref
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

import torch
from torch import nn
from torch.overrides import TorchFunctionMode
from torch.utils.weak import WeakIdKeyDictionary

from livestage.compute.check.overlaps import MemoryRange, get_memory_range, iterate_overlaps
from livestage.compute.model import create_tied_weights_error
from livestage.compute.partition.tied_parameters import hide_received_parameters
from livestage.compute.state.module_state import create_shared_memory_error
from livestage.protocol.errors import InvalidInputError

_DATA: Any = torch.Tensor.data


class _DataAssignments(TorchFunctionMode):
    def __init__(self, on_assignment: Callable[[torch.Tensor], None]) -> None:
        self._on_assignment = on_assignment

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = func(*args, **kwargs or {})
        if func == _DATA.__set__:
            self._on_assignment(args[0])
        return result


class TensorRegistry:
    """A stage may build the whole model and keep a slice. Each stage then has its own copy of a tied
    parameter, which is recognized by the positions at which both builds assigned it to modules.
    """

    def __init__(self) -> None:
        self.stages_by_name: dict[str, int] = {}
        self._names = WeakIdKeyDictionary()
        self._assignments: MutableMapping[torch.Tensor, dict[int, weakref.ref[nn.Module]]]
        self._assignments = WeakIdKeyDictionary()
        self._split_ties: dict[tuple[int, ...], tuple[set[int], str]] = {}
        self._memory_ranges: dict[int, MemoryRange | None] = {}
        """Of the latest build's parameters, by the position of their first assignment."""
        self._split_overlaps: dict[tuple[int, int], tuple[int, str]] = {}

    @contextlib.contextmanager
    def record_parameters(self) -> Iterator[None]:
        """Record to which modules each parameter is assigned while a stage is built."""
        positions = itertools.count()
        self._memory_ranges.clear()

        def record_memory(tensor: torch.Tensor) -> None:
            if owners := self._assignments.get(tensor):
                self._memory_ranges[min(owners)] = get_memory_range(tensor)

        def record_assignment(module: nn.Module, name: str, parameter: nn.Parameter) -> None:
            self._assignments.setdefault(parameter, {})[next(positions)] = weakref.ref(module)
            record_memory(parameter)

        with (
            nn.modules.module.register_module_parameter_registration_hook(record_assignment),
            _DataAssignments(record_memory),
        ):
            yield

    def add_stage(self, stage: int, module: nn.Module) -> None:
        with hide_received_parameters(module):
            tensors: dict[str, torch.Tensor] = module.state_dict(keep_vars=True)
        modules = set(module.modules())
        for name, tensor in tensors.items():
            if tensor in self._names:
                raise create_tied_weights_error(self._names[tensor], name)
            owners = self._assignments.get(tensor, {})
            own_positions = {position for position, owner in owners.items() if owner() in modules}
            if len(own_positions) < len(owners):
                positions, other_name = self._split_ties.setdefault(tuple(owners), (own_positions, name))
                if positions != own_positions:
                    raise create_tied_weights_error(other_name, name)
        self._check_overlaps(tensors)
        for name in tensors:
            if (other := self.stages_by_name.setdefault(name, stage)) != stage:
                raise InvalidInputError(
                    f"tensor name {name!r} is also in stage {other}; a stage's tensors must have the names "
                    "that they have in the unsplit model"
                )
        for name, tensor in tensors.items():
            self._names[tensor] = name

    def _check_overlaps(self, tensors: dict[str, torch.Tensor]) -> None:
        names = {
            min(owners): name for name, item in tensors.items() if (owners := self._assignments.get(item))
        }
        for pair in iterate_overlaps(self._memory_ranges):
            for position in filter(names.__contains__, pair):
                other_position, other_name = self._split_overlaps.setdefault(
                    pair, (position, names[position])
                )
                if other_position != position:
                    raise create_shared_memory_error(other_name, names[position])
