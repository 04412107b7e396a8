"""The unsplit module's structure around one stage's parameters, for `create_optimizer`."""

import weakref
from collections.abc import Callable, Container, Sequence
from typing import Any

import torch
from torch import nn

unsplit_builders: weakref.WeakKeyDictionary[nn.Module, Callable[[], nn.Module]] = weakref.WeakKeyDictionary()
"""By stage. An attribute of the stage would make the other stages' layers part of its state."""
other_layers: weakref.WeakKeyDictionary[nn.Module, weakref.WeakValueDictionary[str, nn.Module]] = (
    weakref.WeakKeyDictionary()
)
"""By result of `split_sequential`, the other stages' layers to which model code still refers."""
first_names: weakref.WeakKeyDictionary[nn.Module, dict[str, str]] = weakref.WeakKeyDictionary()
"""By stage, each parameter name of the unsplit model in order, to the first name of that parameter."""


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
            parameters = dict(original._parameters.items()) | tied  # TorchScript's is no dict.
            vars(copies[id(original)]).update(
                {name: item for name, item in vars(original).items() if name not in tied},
                _parameters={name: copy_parameter(item) for name, item in parameters.items()},
                _modules={
                    name: None if item is None else copy_module(item)
                    for name, item in original._modules.items()
                },
            )
        return copies[id(original)]

    return copy_module(module)


def merge_members(stages: Sequence[nn.Module], own: nn.Module | None) -> dict[str, dict[str, Any]]:
    """Return the `_parameters`, `_buffers` and `_modules` of a module that has those of all `stages`."""
    members: dict[str, dict[str, Any]] = {"_parameters": {}, "_buffers": {}, "_modules": {}}
    for kind, items in members.items():
        for stage in (*stages, *([] if own is None else [own])):
            items.update(vars(stage)[kind])
    for name in members["_modules"]:
        parts = [part for stage in stages if (part := stage._modules.get(name)) is not None]
        if len(parts) > 1:
            own_part = None if own is None else own._modules.get(name)
            merged = object.__new__(type(template := parts[-1] if own_part is None else own_part))
            vars(merged).update(vars(template) | merge_members(parts, own_part))
            members["_modules"][name] = merged
    return members
