"""Reads a stage's initial weights from safetensors files that any program may have written."""

import re
from collections.abc import Collection, Mapping
from pathlib import Path

import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.pretrained import convert_checkpoint
from livestage.compute.tensors import TORCH_DTYPES, read_tensor_bytes, view_as_bytes
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.hash_seed import check_recorded_hash_seed
from livestage.protocol.job import BUILD_VERSION, JobConfig
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorEntry

_EXACT_CONVERSIONS = {"F32": ("BF16", "F16"), "F64": ("BF16", "F16", "F32")}
"""The model's dtype, to the stored dtypes whose values it can represent."""


def resolve_build_version(config: JobConfig, snapshot: Path | str | None) -> JobConfig:
    """The weights of an export fit only the random constants and the hash seed of their training."""
    if snapshot is not None:
        with SnapshotReader(Path(snapshot)) as reader:
            check_recorded_hash_seed(reader.hash_seed, f"snapshot {str(snapshot)!r}")
            if reader.has_legacy_build:
                return replace(config, uses_import_seeds=reader.uses_import_seeds or config.uses_import_seeds)
    return replace(config, build_version=BUILD_VERSION, uses_import_seeds=UNSET)


def read_weights(
    reader: SnapshotReader,
    module: nn.Module,
    snapshot_names: Mapping[str, str | None],
    targets: Mapping[TensorEntry, torch.Tensor],
    compares_aliases: bool,
) -> None:
    """`targets` has the values with which the module was built."""
    converted, stored_names = convert_checkpoint(module, reader)[0], set(reader.tensor_names)

    def read_source(entry: TensorEntry, name: str, target: torch.Tensor) -> None:
        if name in converted:
            target.copy_(converted[name].view_as(target))
        else:
            _read_tensor(reader, replace(entry, name=name, aliases=()), target)

    for entry, target in targets.items():
        names = (entry.name, *entry.aliases)
        sources = [*names, *(snapshot_names.get(name, name) for name in names)]
        found = [name for name in sources if name in converted or name in stored_names]
        if found:
            first, *others = dict.fromkeys(map(str, [name for name in names if name in found] or found))
            read_source(entry, first, target)
            for name in others if compares_aliases else ():
                read_source(entry, name, other := torch.empty_like(target))
                if not torch.equal(view_as_bytes(other), view_as_bytes(target)):
                    raise InvalidInputError(
                        f"snapshot {str(reader.path)!r} has different values for {first!r} and {name!r}, "
                        "which are one tensor in the model; untie them, or remove one from the snapshot"
                    )
        elif None not in sources:
            raise InvalidInputError(
                f"snapshot {str(reader.path)!r} has no tensor {entry.name!r}; in the model's snapshot_names, "
                "map it to a stored tensor, or to None to keep its initial value"
            )


def _read_tensor(reader: SnapshotReader, entry: TensorEntry, target: torch.Tensor) -> None:
    if (dtype := reader.get_dtype(entry)) in _EXACT_CONVERSIONS.get(entry.dtype, ()):
        stored = torch.empty(entry.shape, dtype=TORCH_DTYPES[dtype])
        reader.read_tensor(replace(entry, dtype=dtype), read_tensor_bytes(stored))
        target.copy_(stored)
    else:
        reader.read_tensor(entry, read_tensor_bytes(target))


def select_layer_tensors(unused_names: list[str], model_names: Collection[str]) -> list[str]:
    """Return the names that show another configuration, such as a further block or a layer's bias.

    Apart from indices, they belong to a module that has tensors in the model. Obsolete masks and other
    tasks' heads do not. A checkpoint of a base model lacks the start of each name.
    """
    paths = set(map(_get_layer_path, model_names))
    suffixes = paths | {path[start:] for path in paths for start in range(len(path))}
    return [name for name in unused_names if _get_layer_path(name) in suffixes]


def _get_layer_path(name: str) -> tuple[str, ...]:
    return tuple(re.sub(r"\d+", "0", name).split(".")[:-1])
