"""Finds the buffers that a step writes."""

from collections.abc import Collection, Iterable, Iterator, Sequence

import torch
from torch.nn.modules.batchnorm import _NormBase

from livestage.compute.contract.frozen_objects import hash_tensor
from livestage.compute.contract.object_copies import MODEL_PREFIX, ObjectCopy, is_user_module

_RUNNING_STATISTICS = ("running_mean", "running_var", "num_batches_tracked")


class BufferWrites:
    def __init__(self, copies: Sequence[ObjectCopy], scratch_names: Collection[str]) -> None:
        self._user_copies = [copy for copy in copies if is_user_module(copy.target)]
        self._stored_copies = [copy for copy in copies if (copy.key or "").startswith(MODEL_PREFIX)]
        self._scratch_names = scratch_names
        self._scratch_buffers = [
            (copy.target, name, buffer, buffer.clone())
            for copy in copies
            for name, buffer in copy.target._buffers.items()
            if self._is_scratch(copy, name) and type(buffer) is torch.Tensor
        ]
        self._built_digests = self._hash_stored_buffers()
        self.begin_step()

    def _is_scratch(self, copy: ObjectCopy, name: str) -> bool:
        return name in self._scratch_names and name in copy.target._non_persistent_buffers_set

    def _iterate_buffers(
        self, copies: Iterable[ObjectCopy]
    ) -> Iterator[tuple[ObjectCopy, str, torch.Tensor]]:
        """Omit scratch buffers, and the placeholders for those of other stages."""
        for copy in copies:
            for name, buffer in copy.target._buffers.items():
                if type(buffer) is torch.Tensor and buffer.is_cpu and not self._is_scratch(copy, name):
                    yield copy, name, buffer

    def _describe_user_buffers(self) -> dict[tuple[str, bool], object]:
        """A persistent one's identity and version show a write that has no effect on the example batch."""
        descriptions: dict[tuple[str, bool], object] = {}
        for copy, name, buffer in self._iterate_buffers(self._user_copies):
            if name not in _RUNNING_STATISTICS or not isinstance(copy.target, _NormBase):
                is_persistent = name not in copy.target._non_persistent_buffers_set
                version = (id(buffer), buffer._version) if is_persistent else None
                descriptions[f"{copy.path}.{name}", is_persistent] = hash_tensor(buffer), version
        return descriptions

    def _hash_stored_buffers(self) -> dict[str, object]:
        buffers = self._iterate_buffers(self._stored_copies)
        return {f"{copy.key}.{name}": hash_tensor(buffer) for copy, name, buffer in buffers}

    def begin_step(self) -> None:
        self._descriptions = self._describe_user_buffers()

    def list_new_writes(self) -> list[tuple[str, bool]]:
        """Return the path of each buffer that was written since the last call, and if it is persistent."""
        previous, self._descriptions = self._descriptions, self._describe_user_buffers()
        return [
            key for key in previous | self._descriptions if previous.get(key) != self._descriptions.get(key)
        ]

    def list_shared_writes(self) -> dict[str, bool]:
        """Return the changed buffers that the model object reaches. The other stages' copies are stale."""
        digests = self._hash_stored_buffers()
        return {path: True for path, digest in digests.items() if digest != self._built_digests.get(path)}

    def reset_scratch_buffers(self) -> None:
        for module, name, buffer, value in self._scratch_buffers:
            if not torch.equal(buffer, value):  # An expanded constant cannot be written.
                buffer.detach().copy_(value)
            module._buffers[name] = buffer
