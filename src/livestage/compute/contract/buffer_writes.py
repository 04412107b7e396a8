"""Finds the buffers of the user's modules that a step writes."""

from collections.abc import Collection, Mapping

import torch
from torch import nn
from torch.nn.modules.batchnorm import _NormBase

from livestage.compute.contract.errors import AUDITED_PACKAGES, get_package
from livestage.compute.contract.frozen_objects import hash_tensor

_CONTAINER_MODULES = (nn.Module.__module__, nn.Sequential.__module__, "livestage.compute.model")
"""A buffer of their classes is one that the user has registered."""
_RUNNING_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")


def _is_user_module(module: nn.Module) -> bool:
    return get_package(type(module)) not in AUDITED_PACKAGES or type(module).__module__ in _CONTAINER_MODULES


class BufferWrites:
    def __init__(self, modules: Mapping[str, nn.Module], scratch_names: Collection[str]) -> None:
        """A path that starts with `model.` is that of a module outside the stages, such as a loss."""
        self._modules = {path: item for path, item in modules.items() if _is_user_module(item)}
        self._scratch_names = scratch_names
        self._scratch_buffers = [
            (module, name, buffer, buffer.clone())
            for module in modules.values()
            for name, buffer in module._buffers.items()
            if name in scratch_names and name in module._non_persistent_buffers_set
            if type(buffer) is torch.Tensor
        ]
        self._built_digests = self._hash_buffers()
        self.begin_step()

    def _hash_buffers(self) -> dict[tuple[str, str], object]:
        with torch._C.DisableTorchFunction():
            return {
                (path, name): hash_tensor(buffer) if type(buffer) is torch.Tensor and buffer.is_cpu else None
                for path, module in self._modules.items()
                for name, buffer in module._buffers.items()
                if name not in self._scratch_names or name not in module._non_persistent_buffers_set
                if name not in _RUNNING_STATISTICS or not isinstance(module, _NormBase)
            }

    def begin_step(self) -> None:
        self._descriptions = self._describe_buffers()

    def _describe_buffers(self) -> dict[tuple[str, str], object]:
        """The identity and the version counter show a write that the example batch leaves without effect."""
        descriptions = self._hash_buffers()
        with torch._C.DisableTorchFunction():
            for (path, name), digest in descriptions.items():
                if digest is not None and (buffer := self._modules[path]._buffers[name]) is not None:
                    descriptions[path, name] = digest, id(buffer), buffer._version
        return descriptions

    def list_new_writes(self) -> list[tuple[str, bool]]:
        """Return the path of each buffer that was written since the last call, and if it is persistent."""
        previous, self._descriptions = self._descriptions, self._describe_buffers()
        return [
            (f"{path}.{name}", name not in self._modules[path]._non_persistent_buffers_set)
            for (path, name), description in self._descriptions.items()
            if description != previous.get((path, name))
        ]

    def list_shared_writes(self) -> dict[str, bool]:
        """Return the buffers outside the stages that differ from the build. Each stage has its own copy."""
        if not any(path.startswith("model.") for path, _ in self._descriptions):
            return {}
        return {
            f"{path}.{name}": True
            for (path, name), digest in self._hash_buffers().items()
            if path.startswith("model.") and digest != self._built_digests.get((path, name))
        }

    def reset_scratch_buffers(self) -> None:
        for module, name, buffer, value in self._scratch_buffers:
            if not torch.equal(buffer, value):  # An expanded constant cannot be written.
                buffer.detach().copy_(value)
            module._buffers[name] = buffer
