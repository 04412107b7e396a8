"""A stage's state, kept in immutable images. An update reads one image and writes the next.

So capturing a version and loading one copy no weights, and a failed update cannot damage its parent.
"""

from typing import Any

import torch
from torch import nn

from livestage.compute.adam import BlockwiseAdam, create_adam_entries, is_blockwise_adam
from livestage.compute.images import MAX_POOLED_IMAGE_COUNT, ImageBuffer, ImagePool
from livestage.compute.model import PipelineModel
from livestage.compute.module_state import ModuleState
from livestage.compute.tensors import get_dtype_name
from livestage.compute.values import decode_values, encode_values
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import StateLayout, TensorEntry, TensorKind, read_trailer


class StageState:
    """`image` is the current version, and is unset until `initialize` or `load`."""

    image: StateImage

    def __init__(
        self, model: PipelineModel, module: nn.Module, fills_pool: bool, image_pool: ImagePool | None
    ) -> None:
        self._model = model
        self._module = module
        self.module_state = ModuleState(module)
        self._entries = {parameter: entry for entry, parameter in self.module_state.parameters.items()}
        self._pool = image_pool or ImagePool()
        self._fills_pool = fills_pool
        self._create_optimizer()
        self._layout = StateLayout(self.module_state.entries)
        self._adam: BlockwiseAdam | None = None
        if self._optimizer is not None and is_blockwise_adam(self._optimizer):
            groups = [
                {
                    self._entries[parameter]: parameter
                    for parameter in group["params"]
                    if parameter.requires_grad
                }
                for group in self._optimizer.param_groups
            ]
            adam_entries = create_adam_entries([entry for group in groups for entry in group])
            self._layout = StateLayout([*self.module_state.entries, *adam_entries])
            self._adam = BlockwiseAdam(self._layout, groups)

    @property
    def has_fixed_layout(self) -> bool:
        """Whether version 0 already has all optimizer tensors."""
        return self._optimizer is None or self._adam is not None

    def _create_optimizer(self) -> None:
        self._optimizer: torch.optim.Optimizer | None = None
        self._scheduler: torch.optim.lr_scheduler.LRScheduler | None = None
        if any(parameter.requires_grad for parameter in self._entries):
            self._optimizer = self._model.create_optimizer(self._module)
            self._scheduler = self._model.create_scheduler(self._optimizer)
            for group in self._optimizer.param_groups:
                if not all(parameter in self._entries for parameter in group["params"]):
                    raise InvalidInputError("create_optimizer used a parameter that is not in its module")

    def reserve_images(self) -> None:
        """Fault in the images that the first updates write, leaving room for a loaded one."""
        size = self._layout.trailer_offset + len(self._layout.encode_trailer(self._encode_values()))
        self._pool.reserve(self._layout, size, MAX_POOLED_IMAGE_COUNT - 1)
        # If a step is applied, its parent becomes the spare.
        self._pool.trim(MAX_POOLED_IMAGE_COUNT - 1, min_spare_count=0)

    def initialize(self, weights: SnapshotReader | None) -> None:
        """Make the newly built module the current version, with its `state_dict` read from `weights`."""
        tensors = {entry: parameter.detach() for entry, parameter in self.module_state.parameters.items()}
        target = self._write_tensors(
            tensors | self.module_state.get_buffers() | self._get_optimizer_tensors()
        )
        if weights is not None:
            for entry in self.module_state.entries:
                if entry.kind is TensorKind.WEIGHT:
                    weights.read_tensor(entry, target.memory[target.layout.ranges[entry]])
        self._set_version(target, target.publish({}))

    def load(self, image: StateImage) -> None:
        trailer = read_trailer(image.data)
        stored = trailer.layout.entries
        expected = self._layout.entries if self.has_fixed_layout else self.module_state.entries
        if not self.has_fixed_layout:
            stored = tuple(entry for entry in stored if entry.kind is not TensorKind.OPTIMIZER)
        if stored != expected:
            differences = sorted({entry.name for entry in set(stored) ^ set(expected)})
            raise InvalidInputError(
                f"the stored state does not fit the model and its optimizer: tensors {differences[:8]} "
                "differ in presence, dtype or shape, or the order of the tensors differs"
            )
        if trailer.layout.entries != self._layout.entries:
            self._layout = trailer.layout
        buffer = self._pool.adopt_image(self._layout, image)
        self.module_state.bind_parameters(buffer)
        self._restore_optimizer(buffer, decode_values(trailer.values))
        self._set_version(buffer, image)

    def restore_buffers(self) -> None:
        self.module_state.load_buffers(self._buffer)

    def has_overflowed_buffer(self) -> bool:
        return self.module_state.has_overflowed_buffer(self._buffer)

    def find_gradient_storage(self) -> dict[nn.Parameter, torch.Tensor]:
        """Lend out the next image's weights, which are unused until `update`, to hold gradients."""
        if self._adam is None or not self._pool.can_acquire(MAX_POOLED_IMAGE_COUNT - 1):
            return {}
        target = self._pool.acquire(self._layout, len(self._buffer.memory))
        return {
            parameter: target.get_tensor(entry)
            for parameter, entry in self._entries.items()
            if entry in self._adam.written_entries
        }

    def update(self, learning_rate_scale: float, gradient_divisor: float) -> None:
        """Apply the parameters' gradients and advance the scheduler. After a failure, call `load`."""
        if self._adam is not None:
            self._update_blockwise(self._adam, learning_rate_scale, gradient_divisor)
        else:
            self._update_with_optimizer(learning_rate_scale, gradient_divisor)
        if self._fills_pool:
            # Otherwise the first pin, at any later time, would make a step wait for a new image's pages.
            self._pool.reserve_all(self._layout, len(self._buffer.memory))

    def _update_blockwise(self, adam: BlockwiseAdam, learning_rate_scale: float, divisor: float) -> None:
        groups = [{**group, "lr": group["lr"] * learning_rate_scale} for group in self._get_groups()]
        self._advance_scheduler()
        buffers = self.module_state.get_buffers()
        target = self._write_tensors(
            {
                entry: buffers[entry] if entry in buffers else self._buffer.get_tensor(entry)
                for entry in self._layout.entries
                if entry not in adam.written_entries
            }
        )
        self._set_version(target, target.publish(adam.update(self._buffer, target, groups, divisor)))

    def _update_with_optimizer(self, learning_rate_scale: float, divisor: float) -> None:
        target = self._pool.acquire(self._layout, len(self._buffer.bytes))
        target.bytes[:] = self._buffer.bytes
        self.module_state.bind_parameters(target)
        if self._optimizer is not None:
            self._bind_optimizer_tensors(target)
            for parameter in self._entries:
                if parameter.grad is not None and divisor != 1:
                    parameter.grad.div_(divisor)
            learning_rates = [group["lr"] for group in self._get_groups()]
            for group in self._get_groups():
                group["lr"] = None if group["lr"] is None else group["lr"] * learning_rate_scale
            self._optimizer.step()
            # Many schedulers derive the next rate from the current one, so the scale must not stay in it.
            for group, learning_rate in zip(self._get_groups(), learning_rates, strict=True):
                group["lr"] = learning_rate
            self._advance_scheduler()
        tensors = {entry: parameter.detach() for entry, parameter in self.module_state.parameters.items()}
        target = self._write_tensors(
            tensors | self.module_state.get_buffers() | self._get_optimizer_tensors()
        )
        self._bind_optimizer_tensors(target)
        self._set_version(target, target.publish({}))

    def _advance_scheduler(self) -> None:
        if self._scheduler is not None:
            vars(self._optimizer)["_opt_called"] = True  # The scheduler warns unless step() has set this.
            self._scheduler.step()

    def _write_tensors(self, tensors: dict[TensorEntry, torch.Tensor]) -> ImageBuffer:
        """Return a pooled buffer with `tensors` and the trailer. The optimizer may have added tensors."""
        if not self.has_fixed_layout:
            optimizer_entries = (entry for entry in tensors if entry.kind is TensorKind.OPTIMIZER)
            entries = (*self.module_state.entries, *optimizer_entries)
            if entries != self._layout.entries:
                self._layout = StateLayout(entries)
        trailer = self._layout.encode_trailer(self._encode_values())
        target = self._pool.acquire(self._layout, self._layout.trailer_offset + len(trailer))
        target.memory[self._layout.trailer_offset :] = trailer
        # An optimizer may move a tensor from one key to another, so a copy could overwrite a later source.
        moved = {
            entry: tensor.clone() if target.contains(tensor) else tensor
            for entry, tensor in tensors.items()
            if not tensor.is_set_to(target.get_tensor(entry))
        }
        for entry, tensor in moved.items():
            target.get_tensor(entry).copy_(tensor)
        return target

    def _set_version(self, buffer: ImageBuffer, image: StateImage) -> None:
        self._buffer, self.image = buffer, image
        self.module_state.bind_parameters(buffer)
        self.module_state.load_buffers(buffer)

    def _get_groups(self) -> list[dict[str, Any]]:
        return [] if self._optimizer is None else self._optimizer.param_groups

    def _list_optimizer_state(self) -> list[tuple[str, Any]]:
        """Return the values of `optimizer.state` as (`key/parameter`, value), in a fixed order."""
        state = {} if self._optimizer is None else self._optimizer.state
        keys = sorted({key for values in state.values() for key in values})
        return [
            (f"{key}/{entry.name}", state[parameter][key])
            for key in keys
            for parameter, entry in self._entries.items()
            if key in state.get(parameter, ())
        ]

    def _get_optimizer_tensors(self) -> dict[TensorEntry, torch.Tensor]:
        return {
            TensorEntry(TensorKind.OPTIMIZER, name, get_dtype_name(value, name), tuple(value.shape)): value
            for name, value in self._list_optimizer_state()
            if isinstance(value, torch.Tensor)
        }

    def _set_optimizer_state(self, state: dict[str, Any]) -> None:
        parameters = {entry.name: parameter for parameter, entry in self._entries.items()}
        for name, value in state.items():
            key, _, parameter_name = name.partition("/")
            if self._optimizer is not None:
                self._optimizer.state[parameters[parameter_name]][key] = value

    def _bind_optimizer_tensors(self, buffer: ImageBuffer) -> None:
        entries = (entry for entry in buffer.layout.entries if entry.kind is TensorKind.OPTIMIZER)
        self._set_optimizer_state({entry.name: buffer.get_tensor(entry) for entry in entries})

    def _encode_values(self) -> str:
        state = self._list_optimizer_state()
        return encode_values(
            {
                "types": self._get_type_names(),
                "groups": [
                    {key: group[key] for key in group if key != "params"} for group in self._get_groups()
                ],
                "optimizer": {name: value for name, value in state if not isinstance(value, torch.Tensor)},
                "scheduler": None if self._scheduler is None else self._scheduler.state_dict(),
            }
        )

    def _get_type_names(self) -> list[str]:
        return [type(self._optimizer).__name__, type(self._scheduler).__name__]

    def _restore_optimizer(self, buffer: ImageBuffer, values: dict[str, Any]) -> None:
        self._create_optimizer()  # New objects hold nothing that a later version added.
        stored = (values["types"], len(values["groups"]))
        if stored != (expected := (self._get_type_names(), len(self._get_groups()))):
            raise InvalidInputError(
                f"the stored optimizer, scheduler and group count are {stored}, but the model has {expected}"
            )
        if self._scheduler is not None:
            self._scheduler.load_state_dict(values["scheduler"])
        for group, stored_group in zip(self._get_groups(), values["groups"], strict=True):
            group.update(stored_group)
        if not self.has_fixed_layout:
            self._set_optimizer_state(values["optimizer"])
            self._bind_optimizer_tensors(buffer)
