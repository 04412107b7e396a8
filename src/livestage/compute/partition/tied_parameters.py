"""Parameters that several stages use, such as a tied embedding. See journal/tied-parameters.md.

The first of those stages *owns* the parameter, and alone stores and updates it. The values travel forward
with the first microbatch of a shard, and the later stages' gradient returns with the last one.
"""

import contextlib
import functools
import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import torch
from torch import nn

from livestage.compute.partition.outline import first_names
from livestage.compute.tensors import decode_payload, encode_gradients, encode_payload, read_tensor_bytes
from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.job import BoundaryBits

_ATTRIBUTE_NAME = "_tied_parameters"

TiedPayloads = dict[str, memoryview]
"""By a parameter's first name in the unsplit model, a payload of one tensor."""


class ParameterUse(NamedTuple):
    stage: int
    name: str
    """In the unsplit model."""
    module: nn.Module
    """A module that contains the parameter."""
    parameter: nn.Parameter


@dataclass
class TiedParameters:
    """One stage's share. The keys are those of `TiedPayloads`."""

    owned: dict[str, nn.Parameter] = field(default_factory=dict)
    aliases: dict[str, nn.Parameter] = field(default_factory=dict)
    """The owned parameters, by the names under which later stages use them."""
    received: dict[str, nn.Parameter] = field(default_factory=dict)
    """These are no part of the stage's state, and have values only during a step."""
    input_names: list[str] = field(default_factory=list)
    output_names: list[str] = field(default_factory=list)
    """With `input_names`, the parameters that cross the stage's two boundaries."""
    _descriptions: dict[str, object] = field(default_factory=dict)

    def is_received(self, value: object) -> bool:
        return any(value is parameter for parameter in self.received.values())

    def load_weights(self, payloads: TiedPayloads) -> None:
        if list(payloads) != self.input_names:
            raise CorruptDataError(
                f"tensor payload has weights {list(payloads)}, expected {self.input_names}"
            )
        self.check_unchanged()
        for name, parameter in self.received.items():
            values = _decode_tensor(name, payloads[name], parameter)
            parameter.data = values
            parameter.requires_grad_(values.requires_grad)
        self._record_descriptions()

    def encode_weights(self, payloads: TiedPayloads, bits: BoundaryBits) -> TiedPayloads:
        """`payloads` is from the previous stage."""
        own = {name: memoryview(encode_payload([item], bits=bits)) for name, item in self.owned.items()}
        return {name: (payloads | own)[name] for name in self.output_names}

    def add_gradients(self, payloads: TiedPayloads) -> None:
        """Add the later stages' gradients to this stage's. `payloads` lacks a parameter that got none."""
        for name, parameter in (self.owned | self.received).items():
            if name in payloads and parameter.requires_grad:
                gradient = _decode_tensor(name, payloads[name], parameter).detach()
                parameter.grad = gradient if parameter.grad is None else gradient.add_(parameter.grad)

    def encode_gradients(self, payloads: TiedPayloads, bits: BoundaryBits) -> TiedPayloads:
        """`payloads` is from the next stage. Call `add_gradients` first."""
        self.check_unchanged()
        payloads = payloads | {
            name: memoryview(encode_gradients([parameter.grad.to_dense()], bits))
            for name, parameter in self.received.items()
            if parameter.grad is not None
        }
        return {name: payloads[name] for name in self.input_names if name in payloads}

    def release_weights(self) -> None:
        for parameter in self.received.values():
            parameter.data, parameter.grad = _create_placeholder(parameter), None
        self._record_descriptions()

    def _record_descriptions(self) -> None:
        self._descriptions = {name: _describe_parameter(item) for name, item in self.received.items()}

    def check_unchanged(self) -> None:
        for name, parameter in self.received.items():
            if _describe_parameter(parameter) != self._descriptions[name]:
                raise InvalidInputError(
                    f"model code writes, freezes or hooks the tied parameter {name!r}, which an earlier "
                    "stage stores; do that in the first layer that uses it"
                )


def tie_parameters(module: nn.Module, stage: int, uses: Iterable[ParameterUse]) -> None:
    """Give `module` its share of the parameters that several stages use. `uses` covers all stages."""
    uses_by_parameter: dict[nn.Parameter, list[ParameterUse]] = {}
    names = first_names[module] = {}
    for use in uses:
        uses_by_parameter.setdefault(use.parameter, []).append(use)
        names[use.name] = uses_by_parameter[use.parameter][0].name
    tied = TiedParameters()
    for parameter, group in uses_by_parameter.items():
        name, stages = group[0].name, {use.stage for use in group}
        own_uses = [use for use in group if use.stage == stage]
        other_uses = [use for use in group if use.stage != stage]
        if min(stages) < stage <= max(stages):
            tied.input_names.append(name)
        if min(stages) <= stage < max(stages):
            tied.output_names.append(name)
        if own_uses and stage > min(stages):
            tied.received[name] = _replace_parameter(module, parameter, own_uses)
        elif own_uses and other_uses:
            tied.owned[name] = parameter
            aliases = dict.fromkeys((use.name for use in other_uses), own_uses[0].name)
            tied.aliases |= dict.fromkeys(aliases, parameter)
            module.register_state_dict_post_hook(functools.partial(_add_aliases, aliases))  # type: ignore[no-untyped-call]
    if tied.input_names or tied.output_names:
        tied.release_weights()
        vars(module)[_ATTRIBUTE_NAME] = tied


def find_tied_parameters(module: nn.Module) -> TiedParameters:
    """`build_stage` may have wrapped the argument of `tie_parameters` in another module."""
    found: list[TiedParameters] = [
        vars(item)[_ATTRIBUTE_NAME] for item in module.modules() if _ATTRIBUTE_NAME in vars(item)
    ]
    if len(found) > 1:
        raise InvalidInputError(
            f"{len(found)} results of split_sequential in one stage have tied parameters; expected at most 1"
        )
    return found[0] if found else TiedParameters()


@contextlib.contextmanager
def hide_received_parameters(module: nn.Module) -> Iterator[None]:
    """In the block they are plain attributes, which `parameters()` and `state_dict()` omit."""
    tied = find_tied_parameters(module)
    originals = {
        owner: dict(owner._parameters)
        for owner in module.modules()
        if any(map(tied.is_received, owner._parameters.values()))
    }
    hidden = [
        (owner, name) for owner, items in originals.items() for name in items if tied.is_received(items[name])
    ]
    for owner, name in hidden:
        vars(owner)[name] = owner._parameters.pop(name)
    try:
        yield
    finally:
        for owner, name in hidden:
            del vars(owner)[name]
            owner._parameters = originals[owner]


def _add_aliases(
    aliases: Mapping[str, str], module: nn.Module, state_dict: dict[str, Any], prefix: str, metadata: object
) -> None:
    """The owner's `state_dict` has the later stages' names too, so that snapshots have them."""
    state_dict.update({prefix + alias: state_dict[prefix + name] for alias, name in aliases.items()})


def _replace_parameter(module: nn.Module, parameter: nn.Parameter, uses: list[ParameterUse]) -> nn.Parameter:
    """The replacement has no memory and no hooks."""
    replacement = nn.Parameter(_create_placeholder(parameter), parameter.requires_grad)
    for owner in (*module.modules(), *(use.module for use in uses)):
        owner._parameters.update(
            {name: replacement for name, item in owner._parameters.items() if item is parameter}
        )
    return replacement


def _create_placeholder(parameter: nn.Parameter) -> torch.Tensor:
    value = math.nan if parameter.is_floating_point() else 0
    return torch.full((), value, dtype=parameter.dtype).expand(parameter.shape)


def _describe_parameter(parameter: nn.Parameter) -> object:
    """A write through `.data` changes no version counter. A placeholder is not contiguous."""
    digest = compute_digest(read_tensor_bytes(parameter)) if parameter.is_contiguous() else None
    hooks = (parameter._backward_hooks, parameter._post_accumulate_grad_hooks)
    return digest, parameter._version, parameter.requires_grad, [len(item or ()) for item in hooks]


def _decode_tensor(name: str, payload: memoryview, parameter: nn.Parameter) -> torch.Tensor:
    match decode_payload(payload):
        case [torch.Tensor() as tensor] if (tensor.dtype, tensor.shape) == (parameter.dtype, parameter.shape):
            return tensor
    raise CorruptDataError(
        f"the payload of tied parameter {name!r} is not one {parameter.dtype} {list(parameter.shape)}"
    )
