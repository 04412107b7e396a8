"""Carries edits of the batch to the loss, which in the unsplit model reads the same tensors.

A batch tensor crosses a boundary, after the stage's outputs, if model code has edited or replaced it, or if
it shares memory with an output, through which a later stage could edit it.
"""

from collections.abc import Iterable, Mapping

import torch

from livestage.compute.tensors import read_tensor_bytes
from livestage.protocol.digests import compute_digest
from livestage.protocol.errors import InvalidInputError


def _describe_tensor(tensor: torch.Tensor) -> object:
    """A write through `.data` or NumPy does not advance the version counter, so this hashes the values."""
    return tensor.dtype, tensor.shape, tensor.requires_grad, compute_digest(read_tensor_bytes(tensor))


class BatchEdits:
    """One microbatch's edits in one stage. `edited_names` are those of the earlier stages."""

    def __init__(self, rows: Mapping[str, torch.Tensor], edited_names: Iterable[str]) -> None:
        self._rows = rows
        self._initial = {name: _describe_tensor(rows[name]) for name in rows.keys() - edited_names}

    def select_tensors(self, outputs: Iterable[object]) -> dict[str, bool]:
        """Return the names of the tensors that the next stage needs, and whether each has been edited."""
        if not self._rows:
            return {}
        storages = {
            output.untyped_storage().data_ptr()
            for output in outputs
            if isinstance(output, torch.Tensor) and output.layout is torch.strided and output.numel()
        }
        selected = {}
        for name, tensor in self._rows.items():
            if not isinstance(tensor, torch.Tensor):
                raise InvalidInputError(
                    f"get_inputs put a {type(tensor).__name__} in batch[{name!r}], but only tensors reach "
                    "compute_loss in another stage"
                )
            is_edited = name not in self._initial or _describe_tensor(tensor) != self._initial[name]
            if is_edited or tensor.untyped_storage().data_ptr() in storages:
                selected[name] = is_edited
        return selected
