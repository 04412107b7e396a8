"""Fits the tensors of another revision's image to this revision's stage."""

from collections.abc import Collection, Mapping, Sequence

import torch

from livestage.compute.state.images import ImageBuffer
from livestage.protocol.errors import InvalidInputError
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind

_MODULE_KINDS = (TensorKind.WEIGHT, TensorKind.BUFFER)
_MAX_REPORTED_NAMES = 8


def create_layout_error(names: Collection[str]) -> InvalidInputError:
    return InvalidInputError(
        f"the stored state does not fit the model and its optimizer: tensors "
        f"{sorted(names)[:_MAX_REPORTED_NAMES]} differ in presence, dtype or shape, or the order of the "
        "tensors differs. `livestage update --initialize-missing` accepts new tensors"
    )


def _get_key(entry: TensorEntry) -> tuple[object, ...]:
    return entry.kind, entry.name, entry.dtype, entry.shape


def _get_owner(entry: TensorEntry) -> str:
    """Return the parameter's name for an optimizer tensor."""
    return entry.name.partition("/")[2]


def check_entries(
    stored: Sequence[TensorEntry],
    expected: Sequence[TensorEntry],
    tied_names: Collection[str],
    trained_names: Collection[str],
) -> None:
    """Refuse to lose a tensor, unless its parameter is now one of `tied_names` or no longer trained."""
    keys, expected_keys = set(map(_get_key, stored)), set(map(_get_key, expected))
    names = {entry.name for entry in expected if entry.kind in _MODULE_KINDS and _get_key(entry) not in keys}
    for entry in (entry for entry in stored if _get_key(entry) not in expected_keys):
        if (
            entry.name not in tied_names
            if entry.kind in _MODULE_KINDS
            else _get_owner(entry) in trained_names
        ):
            names.add(entry.name)
    if names:
        raise create_layout_error(names)


def select_entries(
    stored: Sequence[TensorEntry], kinds: Collection[TensorKind], parameter_names: Collection[str]
) -> list[TensorEntry]:
    """Return the entries of `kinds`, without the optimizer tensors of other parameters."""
    return [
        entry
        for entry in stored
        if entry.kind in kinds
        and (entry.kind is not TensorKind.OPTIMIZER or _get_owner(entry) in parameter_names)
    ]


def convert_image(
    source: ImageBuffer,
    entries: Sequence[TensorEntry],
    replacements: Mapping[TensorEntry, torch.Tensor],
) -> ImageBuffer:
    """Return `source`, or a copy with `entries`. A tensor that `source` lacks is zero, like a new moment."""
    if tuple(entries) == source.layout.entries and not replacements:
        return source
    layout = StateLayout(entries)
    target = ImageBuffer.allocate(
        layout, layout.trailer_offset + len(source.memory) - source.layout.trailer_offset
    )
    stored = {_get_key(entry): entry for entry in source.layout.entries}
    for entry in entries:
        if entry in replacements:
            target.get_tensor(entry).copy_(replacements[entry])
        elif (key := _get_key(entry)) in stored:
            target.get_tensor(entry).copy_(source.get_tensor(stored[key]))
    return target
