"""A stage's state before `compute_version` 3."""

from collections.abc import Callable, Sequence
from typing import Any

import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.compute.state.adam import (
    BlockwiseAdam,
    is_blockwise_adam,
)
from livestage.compute.state.assigned_buffers import AssignedBuffers
from livestage.compute.state.attributes import AttributeState, StoredAttributes
from livestage.compute.state.baseline import Baseline, InitialValues
from livestage.compute.state.groups import find_unscheduled_keys
from livestage.compute.state.image_values import (
    ATTRIBUTES_KEY,
    BASELINE_KEY,
    COMPUTE_VERSION_KEY,
    REVISION_KEY,
    read_attributes,
)
from livestage.compute.state.object_graph import ObjectGraph
from livestage.compute.state.stage_state import MODEL_ROOT, StageState
from livestage.compute.state.values import decode_values, encode_values
from livestage.legacy.guards.global_variables import GlobalVariables
from livestage.legacy.state.optimizer import LegacyStageOptimizer
from livestage.legacy.state.reconfiguration import Reconfiguration
from livestage.legacy.state.revision_merge import FAILED_SCHEDULER_KEY, LegacyRevisionMerge
from livestage.protocol.records import LossMode, StepSpec
from livestage.protocol.state import StateImage
from livestage.storage.state_layout import (
    TensorEntry,
    TensorKind,
    read_trailer,
)


class LegacyStageState(StageState):
    _optimizer_class = LegacyStageOptimizer
    _has_untracked_attributes = False
    optimizer: LegacyStageOptimizer
    merge: LegacyRevisionMerge
    """Like `initial`, set only with `compute_version`."""
    global_variables: GlobalVariables  # type: ignore[assignment]

    def _create_global_variables(self, model: PipelineModel, module: nn.Module) -> GlobalVariables:
        self._reconfiguration = Reconfiguration(self.optimizer)
        return GlobalVariables(model, module, self.has_compute_fixes)

    def _create_parts(self, graph: ObjectGraph, is_uninitialized: Callable[[torch.Tensor], bool]) -> None:
        config, module_state, optimizer = self._config, self.module_state, self.optimizer
        if self.has_compute_fixes:
            self._add_schedule(graph)
        graph.add_namespace("optimizer.state", optimizer.shared_state)
        self.model_nodes = [node for path, node in graph.nodes.items() if path.startswith(MODEL_ROOT)]
        self.attributes = AttributeState(graph, module_state if self.has_compute_fixes else None)
        self._assigned_buffers = AssignedBuffers(self._module if self.has_compute_fixes else nn.Module())
        if self.has_compute_fixes:
            self.initial = InitialValues(
                self._module, module_state, optimizer, graph, config, is_uninitialized
            )
            self.merge = LegacyRevisionMerge(
                config,
                self._context,
                module_state,
                optimizer,
                self.attributes,
                self.initial,
                self.global_variables,
            )

    def _can_passes_read_state(self, model: PipelineModel) -> bool:
        return self.has_compute_fixes and super()._can_passes_read_state(model)

    def _can_update_blockwise(self) -> bool:
        if self.optimizer.optimizer is None or self.optimizer.starts_frozen:
            return False
        if self.has_compute_fixes:
            return super()._can_update_blockwise()
        return is_blockwise_adam(self.optimizer.optimizer)

    def _select_frozen_moments(self, entries: Sequence[TensorEntry]) -> list[TensorEntry]:
        return super()._select_frozen_moments(entries) if self.has_compute_fixes else []

    def load(self, image: StateImage) -> None:
        trailer = read_trailer(image.data)
        values = decode_values(trailer.values)
        is_own_revision = values.get(REVISION_KEY, 0) == self._context.number
        if self.has_compute_fixes and is_own_revision and BASELINE_KEY in values:
            self._load_own_image(image, trailer.layout, values)
        elif self.has_compute_fixes:
            self._continue_image(image, is_successor=False, step=None)
        else:
            buffer = self._adopt_image(image, trailer.layout)
            values = values if is_own_revision else self.reconfigure_values(values)
            self.optimizer.load_values(values)
            if not self.has_fixed_layout:
                self._bind_optimizer_tensors(buffer)
            self._set_version(buffer, image, read_attributes(buffer, values))

    def _continue_image(self, image: StateImage, is_successor: bool, step: int | None) -> None:
        trailer = read_trailer(image.data)
        values = decode_values(trailer.values)
        if (values["types"][0] == "NoneType") != (self.optimizer.optimizer is None) and not any(
            entry.kind is TensorKind.OPTIMIZER for entry in trailer.layout.entries
        ):
            self._add_optimizer_values(values)
        source = self._pool.adopt_image(trailer.layout, image)
        buffer, differences = self._fit_image(source, values, is_successor)
        self._update_count, is_assumed = self.merge.find_update_count(differences, values, source, step)
        self._unscheduled_keys = self.merge.apply_differences(differences, values, self._update_count)
        self._set_version(buffer, image, self.attributes.capture())
        self._has_assumed_update_count = is_assumed

    def convert_image(
        self, image: StateImage, is_successor: bool, step: int | None
    ) -> tuple[StateImage, bool]:
        """`conversion.convert_image` documents it."""
        self._continue_image(image, is_successor, step)
        return self._write_version(), self._has_assumed_update_count

    def _check_blockwise_update(self, adam: BlockwiseAdam) -> None:
        """The step is committed."""

    def _run_optimizer(self, spec: StepSpec, loss: float) -> None:
        if spec.loss_mode is LossMode.MICROBATCH_MEAN:
            self.optimizer.step_with_scaled_rate(spec.learning_rate_scale)
        else:
            self.optimizer.step_with_scaled_update(spec.learning_rate_scale)
        self._advance_scheduler(loss)

    def _reload_state_values(self) -> None:
        if self.has_compute_fixes:
            super()._reload_state_values()

    def _describe_history(self, attributes: StoredAttributes) -> dict[str, Any]:
        values = super()._describe_history(attributes) if self.has_compute_fixes else {}
        values.pop(COMPUTE_VERSION_KEY, None)
        return values

    def get_selected_schedule(self) -> bytes:
        return b""

    def _select_schedule(self, schedule: bytes) -> None:
        """The stages exchanged no schedule."""

    def _record_schedule(self) -> None:
        if self.has_compute_fixes:
            self._version_settings = encode_values(self.optimizer.get_settings())

    @property
    def has_compute_fixes(self) -> bool:
        return self._config.has_compute_fixes

    @property
    def has_fixed_layout(self) -> bool:
        """Whether version 0 already has all optimizer tensors."""
        return self.optimizer.optimizer is None or self._adam is not None

    def reconfigure_values(self, stored: dict[str, Any]) -> dict[str, Any]:
        """Without `compute_version`: return another revision's or job's values with this one's settings."""
        values = stored | self._reconfiguration.merge_values(stored)
        values.pop(REVISION_KEY, None)
        if ATTRIBUTES_KEY in values:  # The new code may lack an object of the old one.
            nodes = self.attributes.graph.nodes
            values[ATTRIBUTES_KEY] = [item for item in values[ATTRIBUTES_KEY] if item[0] in nodes]
        return values

    def begin_step(self, spec: StepSpec) -> None:
        """Version 0.1 neither stored nor reset attributes, so the first later step resets them."""
        was_untracked = self._has_untracked_attributes
        self._has_untracked_attributes = spec.loss_mode is LossMode.MICROBATCH_MEAN
        if was_untracked and not self._has_untracked_attributes:
            self.restore_version()

    def restore_version(self) -> None:
        """Undo what the passes of a step changed."""
        self.module_state.bind_parameters(self._buffer)
        self.module_state.load_buffers(self._buffer)
        if not self._has_untracked_attributes:
            self.attributes.restore(self._stored_attributes)

    def _add_optimizer_values(self, values: dict[str, Any]) -> None:
        """A frozen stage starts an optimizer, at the job's count of updates, or drops a stateless one."""
        values.update(decode_values(settings := self.initial.create_baseline().settings))
        values["types"] = [self.optimizer.get_type_names()[0], "NoneType"]
        values["scheduler"] = None
        if BASELINE_KEY in values:
            values[BASELINE_KEY] = replace(Baseline.decode(values[BASELINE_KEY]), settings=settings).encode()

    def _advance_scheduler(self, loss: float) -> None:
        self._update_count += 1  # A later revision can give a frozen stage an optimizer.
        if (
            self._config.has_compute_fixes
            and self.optimizer.optimizer is not None
            and encode_values(settings := self.optimizer.get_settings()) != self._version_settings
        ):
            self._unscheduled_keys |= find_unscheduled_keys(decode_values(self._version_settings), settings)
        if self.optimizer.scheduler is not None:
            try:
                with self.optimizer.activate_view():
                    self.optimizer.advance_scheduler(loss)
            except Exception as error:
                if not self.optimizer.tolerates_error(error):
                    raise
                self._unscheduled_keys.add(FAILED_SCHEDULER_KEY)

    def capture_attributes(self, spec: StepSpec) -> StoredAttributes:
        """Return the attributes as they are now, or refuse a change that cannot be stored."""
        if spec.loss_mode is LossMode.MICROBATCH_MEAN:
            return self._stored_attributes
        return self.attributes.capture(keeps_unread=spec.is_sharded and self._config.has_compute_fixes)
