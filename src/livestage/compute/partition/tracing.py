"""Runs a whole module on synthetic weights, to learn when it uses each tensor."""

import functools
import math
import time
import zlib
from collections.abc import Callable
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.utils._pytree import tree_leaves, tree_map_only

from livestage.compute.partition.absent import AbsentTensor
from livestage.compute.partition.building import iterate_tensors, replace_tensor
from livestage.compute.partition.forward_run import intercept_l1_loss
from livestage.storage.files import allocate_buffer

_PATTERN_LENGTH = 1021


def _create_weights(tensor: torch.Tensor, name: str) -> torch.Tensor:
    """Repeats a short random pattern, which is much quicker than a draw for each element."""
    generator = torch.Generator().manual_seed(zlib.crc32(name.encode()))
    pattern = torch.randn(_PATTERN_LENGTH, generator=generator) / math.sqrt(math.prod(tensor.shape[1:]) or 1)
    count = tensor.numel() // _PATTERN_LENGTH + 1
    # With `malloc`, fragmentation would make the process as large as the whole module.
    values = torch.frombuffer(allocate_buffer(count * _PATTERN_LENGTH * tensor.itemsize), dtype=tensor.dtype)
    values.view(count, _PATTERN_LENGTH).copy_(pattern)
    return values[: tensor.numel()].view(tensor.shape)


class TensorUse(NamedTuple):
    name: str
    """The first name of a tied tensor."""
    attribute_names: list[str]
    """The names of the attribute that was used. It has several if its module has."""
    elapsed_s: float
    """The compute time before this use."""


class _TracedTensor(AbsentTensor):
    read_values: Callable[[], torch.Tensor]

    @classmethod
    def compute_result(cls, function: Callable[..., Any], arguments: Any, options: Any) -> Any:
        if any(type(leaf) is AbsentTensor for leaf in tree_leaves((arguments, options))):
            return super().compute_result(function, arguments, options)
        arguments, options = tree_map_only(cls, lambda tensor: tensor.read_values(), (arguments, options))
        return function(*arguments, **options)


class ModuleTrace:
    """A *position* is an index into `uses`."""

    def __init__(self, root: nn.Module) -> None:
        """Replaces the tensors of `root`. One on the meta device gets memory only while it is used."""
        self.root = root
        self.tensors = dict(iterate_tensors(root))
        self.first_names: dict[str, str] = {}
        self.uses: list[TensorUse] = []
        self.call_positions: dict[nn.Module, int] = {}
        """The position at each module's first call, in call order."""
        self.total_s = 0.0
        self._start_time = 0.0
        unsaved_names = self.tensors.keys() - root.state_dict().keys()
        self._versions = {name: self.tensors[name]._version for name in unsaved_names}
        self._placeholders: dict[str, _TracedTensor] = {}
        first_names: dict[int, str] = {}
        attributes: dict[object, list[str]] = {}
        for name, tensor in self.tensors.items():
            self.first_names[name] = first_names.setdefault(id(tensor), name)
            path, _, attribute = name.rpartition(".")
            key = (id(root.get_submodule(path)), attribute) if self.is_parameter(name) else id(tensor)
            attributes.setdefault(key, []).append(name)
        for names in attributes.values():
            tensor = self.tensors[names[0]]
            traced = _TracedTensor.create(tensor.shape, tensor.dtype, tensor.requires_grad, names[0])
            traced.read_values = functools.partial(self._record_use, self.first_names[names[0]], names)
            self._placeholders |= dict.fromkeys(names, traced)
        for module in root.modules():
            if not isinstance(module, torch.jit._script.RecursiveScriptModule):  # It accepts no hooks.
                module.register_forward_pre_hook(self._record_call, prepend=True)
        self._insert_placeholders()

    def is_parameter(self, name: str) -> bool:
        return isinstance(self.tensors[name], nn.Parameter)

    def _insert_placeholders(self) -> None:
        for name, placeholder in self._placeholders.items():
            replace_tensor(self.root, name, placeholder)

    def _record_call(self, module: nn.Module, arguments: object) -> None:
        self.call_positions.setdefault(module, len(self.uses))

    def _record_use(self, name: str, attribute_names: list[str]) -> torch.Tensor:
        self.uses.append(TensorUse(name, attribute_names, time.perf_counter() - self._start_time))
        tensor = self.tensors[name]
        if tensor.is_meta:
            tensor = _create_weights(tensor, name)
        self._start_time = time.perf_counter() - self.uses[-1].elapsed_s  # Omit the allocation's time.
        return tensor

    def record_forward(self, run_module: Callable[[nn.Module], object]) -> None:
        """Call this once."""
        intercept_l1_loss()
        self._start_time = time.perf_counter()
        run_module(self.root)
        self.total_s = time.perf_counter() - self._start_time

    def list_constant_buffers(self) -> set[str]:
        """Return the non-persistent buffers that `forward` kept or resized. Each stage can build its own."""
        current = dict(iterate_tensors(self.root))
        return {
            name
            for name, version in self._versions.items()
            if (isinstance(current.get(name), _TracedTensor) and self.tensors[name]._version == version)
            or (name in current and current[name].shape != self.tensors[name].shape)
        }
