"""Finds tensors and tensor names that two stages share, without keeping the stages in memory."""

import contextlib
import itertools
import weakref
from collections.abc import Iterator, MutableMapping

import torch
from torch import nn
from torch.utils.weak import WeakIdKeyDictionary

from livestage.compute.model import create_tied_weights_error
from livestage.compute.partition.tied_parameters import hide_received_parameters
from livestage.protocol.errors import InvalidInputError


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

    @contextlib.contextmanager
    def record_parameters(self) -> Iterator[None]:
        """Record to which modules each parameter is assigned while a stage is built."""
        positions = itertools.count()

        def record(module: nn.Module, name: str, parameter: nn.Parameter) -> None:
            self._assignments.setdefault(parameter, {})[next(positions)] = weakref.ref(module)

        with nn.modules.module.register_module_parameter_registration_hook(record):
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
        for name in tensors:
            if (other := self.stages_by_name.setdefault(name, stage)) != stage:
                raise InvalidInputError(
                    f"tensor name {name!r} is also in stage {other}; a stage's tensors must have the names "
                    "that they have in the unsplit model"
                )
        for name, tensor in tensors.items():
            self._names[tensor] = name
