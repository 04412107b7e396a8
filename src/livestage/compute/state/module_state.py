"""A module's parameters and buffers as entries of a state image.

Parameters are views of the current image, which `parameter_writes` copies before model code writes them.
Buffers have their own memory and are copied to and from images. A non-persistent buffer that model code has
replaced with a tensor of another shape or dtype is stored as an attribute.
"""

import contextlib
from collections.abc import Iterator, Mapping

import torch
from torch import nn

from livestage.compute.state.images import ImageBuffer
from livestage.compute.state.object_graph import describe_buffer
from livestage.compute.tensors import get_dtype_name
from livestage.protocol.errors import InvalidInputError
from livestage.storage.state_layout import TensorEntry, TensorKind


class ModuleState:
    def __init__(self, module: nn.Module) -> None:
        tensors = {id(tensor): tensor for tensor in (*module.parameters(), *module.buffers())}
        names: dict[int, list[str]] = {key: [] for key in tensors}
        for name, value in module.state_dict(keep_vars=True).items():
            if id(value) not in tensors or nn.parameter.is_lazy(value):
                raise InvalidInputError(
                    f"state_dict entry {name!r} is not an initialized parameter or buffer; "
                    "give lazy modules their sizes, and use buffers for extra state and state_dict hooks"
                )
            names[id(value)].append(name)
        entries: dict[int, TensorEntry] = {}
        for attribute, tensor in (*module.named_parameters(), *module.named_buffers()):
            name, *aliases = names[id(tensor)] or [attribute]
            kind = TensorKind.WEIGHT if names[id(tensor)] else TensorKind.BUFFER
            dtype = get_dtype_name(tensor, repr(name))
            entries[id(tensor)] = TensorEntry(kind, name, dtype, tuple(tensor.shape), tuple(aliases))
        _check_no_shared_memory({entries[key].name: tensor for key, tensor in tensors.items()})
        self.entries = tuple(entries.values())
        self.parameters = {entries[id(parameter)]: parameter for parameter in module.parameters()}
        self.buffers = {entries[id(buffer)]: buffer for buffer in module.buffers()}
        self._buffer_memory = {entry: buffer.detach() for entry, buffer in self.buffers.items()}
        self._attributes = [
            (owner, name, None if buffer is None else entries[id(buffer)])
            for owner in module.modules()
            for name, buffer in owner._buffers.items()
        ]
        self.parameter_names = {parameter: entry.name for entry, parameter in self.parameters.items()}

    def bind_parameters(self, image: ImageBuffer) -> None:
        for entry, parameter in self.parameters.items():
            parameter.data = image.get_tensor(entry)

    def find_written_parameters(self, image: ImageBuffer) -> dict[TensorEntry, torch.Tensor]:
        """Return the values of the parameters that are no longer views of `image`."""
        return {
            entry: parameter.detach()
            for entry, parameter in self.parameters.items()
            if parameter.data_ptr() != image.get_tensor(entry).data_ptr()
        }

    def get_tensors(self) -> dict[TensorEntry, torch.Tensor]:
        return {
            entry: parameter.detach() for entry, parameter in self.parameters.items()
        } | self.get_buffers()

    @contextlib.contextmanager
    def preserve_buffers(self) -> Iterator[None]:
        values = {entry: value.clone() for entry, value in self.get_buffers().items()}
        yield
        self.set_buffers(values)

    def load_buffers(self, image: ImageBuffer) -> None:
        self.set_buffers({entry: image.get_tensor(entry) for entry in self.buffers})

    def set_buffers(self, values: Mapping[TensorEntry, torch.Tensor]) -> None:
        for entry, buffer in self.buffers.items():
            # Model code may have assigned a view of some other tensor to `data`.
            buffer.data = self._buffer_memory[entry].copy_(values[entry])
        for owner, name, own_entry in self._attributes:
            if not self._is_attribute(owner._buffers.get(name), own_entry):
                owner._buffers[name] = None if own_entry is None else self.buffers[own_entry]

    def _is_attribute(self, value: torch.Tensor | None, entry: TensorEntry | None) -> bool:
        built = None if entry is None else self.buffers[entry]
        return (
            value is not built
            and (entry is None or entry.kind is TensorKind.BUFFER)
            and describe_buffer(value) != describe_buffer(built)
            and not (value is not None and value.requires_grad)
        )

    def get_buffers(self) -> dict[TensorEntry, torch.Tensor]:
        """Return the buffers' current values. The forward pass may have assigned other tensors to them."""
        values = {}
        for owner, name, entry in self._attributes:
            value = owner._buffers[name]
            if self._is_attribute(value, entry):
                value = None if entry is None else self.buffers[entry]
            actual = None if value is None else (get_dtype_name(value, repr(name)), tuple(value.shape))
            expected = None if entry is None else (entry.dtype, entry.shape)
            if actual != expected:
                raise InvalidInputError(
                    f"buffer {name!r} of {type(owner).__name__} changed from {expected} to {actual}; "
                    "register it with persistent=False, and assign it a new, detached tensor"
                )
            if entry is not None and value is not None:
                values[entry] = value.detach()
        return values

    def list_replaced_buffers(self) -> list[tuple[torch.Tensor, torch.Tensor]]:
        """Return each buffer to which `set_buffers` will copy an assigned tensor, with that tensor."""
        return [
            (self.buffers[entry], value)
            for owner, name, entry in self._attributes
            if entry is not None
            and (value := owner._buffers.get(name)) is not None
            and value is not self.buffers[entry]
            and not self._is_attribute(value, entry)
        ]

    def has_overflowed_buffer(self, previous: ImageBuffer) -> bool:
        """Return whether an element of a buffer is no longer finite, such as a running variance."""
        return any(
            value.is_floating_point()
            and not value.isfinite().all()
            and bool((previous.get_tensor(entry).isfinite() & ~value.isfinite()).any())
            for entry, value in self.get_buffers().items()
        )


def _check_no_shared_memory(tensors: dict[str, torch.Tensor]) -> None:
    """Refuse distinct tensors that start at one address: an image would give each its own copy."""
    names: dict[int, str] = {}
    for name, tensor in tensors.items():
        if tensor.numel() and (other := names.setdefault(tensor.data_ptr(), name)) != name:
            raise create_shared_memory_error(other, name)


def create_shared_memory_error(first_name: str, second_name: str) -> InvalidInputError:
    return InvalidInputError(
        f"{first_name!r} and {second_name!r} are different tensors that share memory; "
        "assign the same Parameter to both to tie them, or use clone() to separate them"
    )
