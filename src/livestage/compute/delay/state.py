"""A stage's state with predicted weights.

Step n copies the parent's section `following` to `next`, and writes a new `following`: the updated weights
after a second optimizer step with the same gradient, or the unchanged weights if the step has no update.
Version 0 and another revision's image have no sections that count, and their current weights stand for both.
So a step without an update keeps another revision's image, which names the revision that trained it.
"""

import contextlib
from collections.abc import Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
import torch
from msgspec import Struct

from livestage.compute.contract.schedule_exchange import StageSchedule
from livestage.compute.delay.limits import check_attributes, refuse_scheduled_buffers
from livestage.compute.delay.sections import (
    SECTION_NAMES,
    PassWeights,
    Section,
    create_section,
    create_section_layouts,
    list_int8_weights,
)
from livestage.compute.state.adam import BlockwiseAdam, Elements, Gradients, ImageUpdate, Prediction
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.conversion import create_layout_error
from livestage.compute.state.image_values import PASS_CONTEXT_KEY
from livestage.compute.state.images import MAX_POOLED_IMAGE_COUNT, ImageBuffer
from livestage.compute.state.stage_state import StageState
from livestage.compute.step.shard_state import list_discarded_values
from livestage.protocol.records import StepSpec
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import StateLayout, TensorEntry


class PassContext(Struct, frozen=True, array_like=True):
    """All that the passes of step n + 2 read of version n, besides tensors. Image n + 1 stores it."""

    schedule_digest: bytes
    schedule: StageSchedule | None
    discarded_attributes: list[Any]


class PassInputs(NamedTuple):
    weights: PassWeights
    context: PassContext


class DelayedStageState(StageState):
    """Its module runs no pass. Call `create_sections` after the build."""

    def create_sections(self, needs_floats: bool) -> None:
        """Take the int8 weights from `quantized_weights`. `PassWeights` documents `needs_floats`."""
        int8_weights, self._section_layouts = list_int8_weights(self), create_section_layouts(self)
        self.quantized_weights.entries.clear()
        self._section_entries = [entry for layout in self._section_layouts for entry in layout.entries]
        self._pass_weights = [
            PassWeights(self.module_state.entries, int8_weights, needs_floats) for _ in SECTION_NAMES
        ]
        self._parent_context: PassContext | None = None
        """`None` if the current version has no sections."""
        self._initial_section: Section | None = None
        self._is_advancing = False

    def prefault_pass_weights(self) -> None:
        """No step may be in progress."""
        for weights in self._pass_weights:
            weights.prefault_memory()

    def reserve_images(self) -> None:
        layout = StateLayout([*self._fixed_entries, *self._section_entries])
        size = layout.trailer_offset + len(layout.encode_trailer(""))
        self._pool.reserve(layout, size, MAX_POOLED_IMAGE_COUNT - 1)
        self._pool.trim(MAX_POOLED_IMAGE_COUNT - 1, min_spare_count=0)

    def initialize(self, weights: SnapshotReader | None) -> None:
        self._forget_sections()
        super().initialize(weights)

    def load(self, image: StateImage) -> None:
        self._forget_sections()
        super().load(image)
        check_attributes(self._stored_attributes, "the stored state has the assigned value")

    def _forget_sections(self) -> None:
        self._parent_context = self._initial_section = None
        for weights in self._pass_weights:
            weights.invalidate_all()

    def _load_own_image(self, image: StateImage, layout: StateLayout, values: dict[str, Any]) -> None:
        super()._load_own_image(image, layout, values)
        if PASS_CONTEXT_KEY in values:
            if missing := set(self._section_entries) - set(layout.entries):
                raise create_layout_error({entry.name for entry in missing})
            self._parent_context = msgspec.json.decode(values[PASS_CONTEXT_KEY], type=PassContext)

    def _record_schedule(self) -> None:
        super()._record_schedule()
        discarded = list_discarded_values(self._stored_attributes.values)
        self._own_context = PassContext(*self.schedule_exchange.get_version(), discarded)

    def _get_section(self, index: int) -> Section:
        if self._parent_context is not None:
            return Section(self._section_layouts[index], self._buffer)
        if self._initial_section is None:
            self._initial_section = create_section(self._section_layouts[0], self._buffer)
        return self._initial_section

    def load_pass_inputs(self, index: int) -> PassInputs:
        """`index` is 0 for the step that follows the current version, and 1 for the step after that."""
        if index == 0:
            self.discard_early_update()  # It overwrites the int8 weights of that step.
        self._pass_weights[index].load_stale(self._get_section(index), self._buffer)
        context = self._own_context if index else self._parent_context or self._own_context
        return PassInputs(self._pass_weights[index], context)

    def get_pass_tensors(self) -> ImageBuffer:
        """Return memory with the module's layout, to which an idle module can bind its parameters."""
        return self._pass_weights[0].tensors

    def adopt_pass_results(
        self, buffers: dict[TensorEntry, torch.Tensor], attributes: StoredAttributes, schedule: bytes
    ) -> None:
        """The passes' module has the optimizer and the scheduler as they were built."""
        self.schedule_exchange.selected = schedule
        discarded = StoredAttributes(list_discarded_values(attributes.values))
        self.attributes.restore(self._stored_attributes, discarded)

    def update_early(self, spec: StepSpec, gradients: Gradients, elements: Elements) -> None:
        if self._parent_context is not None:  # Otherwise the next image has another layout.
            super().update_early(spec, gradients, elements)

    def update(self, spec: StepSpec, loss: float, gradient_divisor: float, gradients: Gradients) -> None:
        with self._advance_sections():
            super().update(spec, loss, gradient_divisor, gradients)

    def _advance_scheduler(self, loss: float) -> None:
        with refuse_scheduled_buffers(self):
            super()._advance_scheduler(loss)

    def skip_prediction(self) -> None:
        """Write the image of a step that has ended without an update."""
        with self._advance_sections():
            if self._adam is not None:
                self._write_blockwise(self._adam, self._stored_attributes, [], {}, 1.0)
            else:
                tensors = self.module_state.get_tensors(), self.optimizer.get_tensors()
                target = self._write_tensors(*tensors, self._stored_attributes)
                self._bind_optimizer_tensors(target)
                self._set_version(target, target.publish({}), self._stored_attributes)

    @contextlib.contextmanager
    def _advance_sections(self) -> Iterator[None]:
        """Encloses the creation of a step's image."""
        context, self._is_advancing = self._own_context, True
        try:
            yield
        finally:
            self._is_advancing = False
        self._parent_context, self._initial_section = context, None
        self._pass_weights[0].invalidate_tensors()
        self._pass_weights.reverse()

    def _list_leading_entries(self) -> Sequence[TensorEntry]:
        return [*self._fixed_entries, *(self._section_entries if self._is_advancing else ())]

    def _describe_history(self, attributes: StoredAttributes) -> dict[str, Any]:
        values = super()._describe_history(attributes)
        if self._is_advancing:
            values[PASS_CONTEXT_KEY] = msgspec.json.encode(self._own_context).decode()
        return values

    def _create_update(self, adam: BlockwiseAdam, target: ImageBuffer) -> ImageUpdate:
        """The step's own `PassWeights` become those of the step after the next."""
        previous, (copy, new) = self._get_section(1), self._section_layouts
        for weight, entry in copy.scales.items():
            target.get_tensor(entry).copy_(previous.get_scales(weight))
        predictions, quantized, ranges = {}, {}, target.layout.ranges
        for weight, entry in new.values.items():
            parameter, scale_offset = self.module_state.parameters[weight], 0
            if weight in new.scales:
                quantized[parameter] = self._pass_weights[0].quantized[weight]
                scale_offset = ranges[new.scales[weight]].start
            offsets = ranges[copy.values[weight]].start, ranges[entry].start, scale_offset
            predictions[parameter] = Prediction(previous.get_padded_values(weight), offsets)
        return ImageUpdate(adam, self._buffer, target, quantized, predictions)
