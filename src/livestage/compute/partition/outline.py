"""The unsplit module's structure around one stage's parameters, for `create_optimizer`."""

import weakref
from collections.abc import Callable, Container

import torch
from torch import nn

unsplit_builders: weakref.WeakKeyDictionary[nn.Module, Callable[[], nn.Module]] = weakref.WeakKeyDictionary()
"""By stage. An attribute of the stage would make the other stages' layers part of its state."""
other_layers: weakref.WeakKeyDictionary[nn.Module, weakref.WeakValueDictionary[str, nn.Module]] = (
    weakref.WeakKeyDictionary()
)
"""By result of `split_sequential`, the other stages' layers to which model code still refers."""


def create_outline(module: nn.Module, own_parameters: Container[nn.Parameter]) -> nn.Module:
    """Copy the tree of `module`, with every other parameter on the meta device."""
    copies: dict[int, nn.Module] = {}
    placeholders: dict[int, nn.Parameter] = {}

    def copy_parameter(parameter: nn.Parameter | None) -> nn.Parameter | None:
        if parameter is None or (isinstance(parameter, nn.Parameter) and parameter in own_parameters):
            return parameter
        data = torch.empty(parameter.shape, dtype=parameter.dtype, device="meta")
        return placeholders.setdefault(id(parameter), nn.Parameter(data, parameter.requires_grad))

    def copy_module(original: nn.Module) -> nn.Module:
        if id(original) not in copies:
            copies[id(original)] = object.__new__(type(original))
            # A tied parameter that an earlier stage stores is a plain attribute.
            tied = {name: item for name, item in vars(original).items() if type(item) is nn.Parameter}
            vars(copies[id(original)]).update(
                {name: item for name, item in vars(original).items() if name not in tied},
                _parameters={
                    name: copy_parameter(item) for name, item in (original._parameters | tied).items()
                },
                _modules={
                    name: None if item is None else copy_module(item)
                    for name, item in original._modules.items()
                },
            )
        return copies[id(original)]

    return copy_module(module)
