"""Reads a stage's initial weights from a safetensors file that any program may have written."""

from collections.abc import Mapping

import torch
from msgspec.structs import replace

from livestage.compute.tensors import TORCH_DTYPES, read_tensor_bytes
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorEntry

_EXACT_CONVERSIONS = {"F32": ("BF16", "F16"), "F64": ("BF16", "F16", "F32")}
"""The model's dtype, to the stored dtypes whose values it can represent."""


def read_weight(
    reader: SnapshotReader, entry: TensorEntry, snapshot_names: Mapping[str, str], target: torch.Tensor
) -> None:
    names = (entry.name, *entry.aliases)
    entry = replace(entry, aliases=(*entry.aliases, *(snapshot_names.get(name, name) for name in names)))
    if (dtype := reader.get_dtype(entry)) in _EXACT_CONVERSIONS.get(entry.dtype, ()):
        stored = torch.empty(entry.shape, dtype=TORCH_DTYPES[dtype])
        reader.read_tensor(replace(entry, dtype=dtype), read_tensor_bytes(stored))
        target.copy_(stored)
    else:
        reader.read_tensor(entry, read_tensor_bytes(target))
