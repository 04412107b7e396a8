"""Buffers that steps have created or resized. They are stored as attributes, but checked and exported too."""

import safetensors.torch
import torch
from torch import nn

from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.object_graph import describe_buffer
from livestage.compute.tensors import TORCH_DTYPES, get_dtype_name
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorEntry, TensorKind


class AssignedBuffers:
    def __init__(self, module: nn.Module) -> None:
        root = module.get_root() if isinstance(module, ModuleStage) else module
        own_modules = set(module.modules())
        layers = (item for item in root.modules() if item._compiled_call_impl and item is not root)
        other_modules = {item for layer in layers for item in layer.modules()} - own_modules
        self._owners = {
            path: owner
            for path, owner in root.named_modules(remove_duplicate=False)
            if owner not in other_modules
        }
        self._built = {
            (owner, name): describe_buffer(value)
            for owner in self._owners.values()
            for name, value in owner._buffers.items()
        }
        self._were_finite: dict[str, bool] = {}

    def _find_buffers(self) -> list[tuple[str, torch.Tensor, bool]]:
        """Return each one's name, its value, and whether it is persistent."""
        return [
            (f"{path}.{name}".lstrip("."), value.detach(), name not in owner._non_persistent_buffers_set)
            for path, owner in self._owners.items()
            for name, value in owner._buffers.items()
            if type(value) is torch.Tensor
            and describe_buffer(value) != self._built.get((owner, name))
            and value.layout is torch.strided
            and value.dtype in TORCH_DTYPES.values()
        ]

    def record_version(self) -> None:
        self._were_finite = {name: _is_finite(value) for name, value, _ in self._find_buffers()}

    def has_overflowed(self) -> bool:
        return any(
            self._were_finite.get(name, True) and not _is_finite(value)
            for name, value, _ in self._find_buffers()
        )

    def get_exported_tensors(self) -> dict[TensorEntry, torch.Tensor]:
        return {
            TensorEntry(
                TensorKind.ATTRIBUTE, name, get_dtype_name(value, name), tuple(value.shape), (name,)
            ): value
            for name, value, is_persistent in sorted(self._find_buffers(), key=lambda item: item[0])
            if is_persistent
        }

    def read_snapshot(self, reader: SnapshotReader) -> bool:
        """Assign the buffers that an export has, and return whether there are any."""
        names = [name for name in reader.assigned_names if name.rpartition(".")[0] in self._owners]
        for name in names:
            path, _, attribute = name.rpartition(".")
            if self._built.get((self._owners[path], attribute)) is None:
                self._owners[path]._buffers[attribute] = safetensors.torch.load_file(reader.path)[
                    name
                ].clone()
        return bool(names)


def _is_finite(value: torch.Tensor) -> bool:
    """Negative infinity counts as finite, because a new attention mask has it."""
    return not value.is_floating_point() or bool((value < torch.inf).all())
