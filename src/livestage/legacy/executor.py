"""The `StageExecutor` of a revision before `compute_version` 3. Each of its steps is a committed one."""

import contextlib
import math
from collections.abc import Sequence
from pathlib import Path

import torch
from msgspec import UNSET, UnsetType
from torch import nn

from livestage.compute.executor import CLIPPING_EPSILON, construct_model, zero_allocations
from livestage.compute.guards.generators import (
    get_python_generator_states,
)
from livestage.compute.guards.global_flags import read_flags, use_flags
from livestage.compute.guards.host_inputs import SubstitutedInputs
from livestage.compute.guards.torchscript import disable_script_optimization
from livestage.compute.model import (
    PipelineModel,
    build_seeded_stage,
    seed_build,
)
from livestage.compute.numerics import activate_profile, get_core_count
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.images import ImagePool
from livestage.compute.state.random_attributes import check_random_attributes
from livestage.compute.state.resplit import has_moved_attributes
from livestage.compute.state.revision_merge import NewBuild, RevisionContext
from livestage.compute.state.successor import has_same_tensors, list_other_layers
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.gradient_slices import GradientSlices
from livestage.compute.step.gradients import StageGradients
from livestage.compute.step.passes import MODEL_CODE_LOCK, Phase, derive_seed
from livestage.compute.step.recurrence import fuse_recurrent_layers
from livestage.compute.step.shard_state import list_custom_buffers
from livestage.compute.training_mode import set_training_mode
from livestage.legacy.passes import LegacyStage, LegacyStepPasses
from livestage.legacy.state.resplit import create_legacy_resplit_image
from livestage.legacy.state.stage_state import LegacyStageState
from livestage.legacy.state.successor import create_successor_image
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError, InvariantError, check_invariant
from livestage.protocol.job import JobConfig, LegacyRevision
from livestage.protocol.records import LossMode, Reduction, StepSpec
from livestage.protocol.releases import Release, get_release
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorEntry


def _refuse_conversion(*arguments: object) -> None:
    raise InvariantError("a revision before compute_version 3 converts no image")


class LegacyStageExecutor:
    """`protocol.state.StageExecutor` documents the methods."""

    built: LegacyStage
    state_class = LegacyStageState

    def __init__(
        self,
        config: JobConfig,
        stage: int,
        model: PipelineModel | None = None,
        *,
        expects_pins: bool = True,
        image_pool: ImagePool | None = None,
        revision_number: int = 0,
        legacy_revision: LegacyRevision | UnsetType = UNSET,
        is_of_first_release: bool = False,
    ) -> None:
        """With `expects_pins`, memory for one more image is kept ready."""
        check_invariant(0 <= stage < config.stage_count, f"stage {stage} is not below {config.stage_count}")
        self._config = config
        self._stage = stage
        self._expects_pins = expects_pins
        self._image_pool = image_pool
        activate_profile(get_core_count())
        self._model = model or construct_model(config)
        has_constant_buffers = config.has_compute_fixes and is_built_in_forecaster(self._model)
        self._revision = RevisionContext(
            revision_number,
            stage,
            legacy_revision or None,
            self._build_variant,
            _refuse_conversion,
            None,
            has_constant_buffers,
        )
        self._is_of_first_release = self._uses_import_seeds = is_of_first_release
        """Version 0.1 built a stage with NumPy's and Python's generators as the model's import left them."""
        self._has_build_draws = False
        self._is_built = False
        self._has_version = False
        self._passes: LegacyStepPasses | None = None
        self._slices: GradientSlices | None = None
        """Set during a sharded step."""

    def build_stage(self) -> None:
        config, seed = self._config, derive_seed(self._config, Phase.BUILD, self._stage)
        if self._is_built:
            self._end_step()
            self.built.state.attributes.graph.restore_initial()
        with (
            MODEL_CODE_LOCK,
            use_flags(read_flags()),
            disable_script_optimization() if config.has_compute_fixes else contextlib.nullcontext(),
            seed_build(config, seed, self._uses_import_seeds),
        ):
            generator_states = get_python_generator_states()
            with zero_allocations(config) as uninitialized:
                module = build_seeded_stage(
                    self._model, config, self._stage, derive_seed(config, Phase.BUILD)
                )
            self._has_build_draws = generator_states != get_python_generator_states()
            if not isinstance(module, nn.Module):
                raise InvalidInputError(f"build_stage returned {module!r}; expected an nn.Module")
            if config.training_mode is True and not isinstance(module, ModuleStage):
                set_training_mode(module, config.has_compute_fixes)
            if config.fused_recurrence is True:
                fuse_recurrent_layers(module)
            gradients = StageGradients(module)
            if is_built_in_forecaster(self._model):
                gradients.fuse_forecaster_blocks(module)
            else:
                gradients.mode.copies_operands = config.has_compute_fixes
            state = self.state_class(
                self._model,
                module,
                config,
                self._expects_pins,
                self._image_pool,
                self._revision,
                uninitialized.contains_tensor,
            )
            with torch.enable_grad():
                flags = read_flags()
        gradients.select_layers()
        if config.matmul_precision == "int8":  # Otherwise the stages would quantize one after another.
            gradients.set_quantized_weights(state.quantized_weights)
        self.built = LegacyStage(config, self._stage, self._model, module, state, gradients, flags)
        self._is_built, self._has_version = True, False

    def _build_variant(self, config: JobConfig, stage: int | None = None) -> NewBuild:
        variables = self.built.state.global_variables
        variables.accept_changes()
        try:
            with use_flags(read_flags()):
                executor = LegacyStageExecutor(
                    config,
                    self._stage if stage is None else stage,
                    expects_pins=False,
                    is_of_first_release=self._uses_import_seeds,
                )
                executor.build_stage()
        finally:
            variables.discard_changes()
        return NewBuild(executor.built.state.initial, executor.built.state.module_state.get_buffers())

    @property
    def module(self) -> nn.Module:
        return self.built.module

    @property
    def passes(self) -> LegacyStepPasses:
        if self._passes is None:
            raise InvariantError("no step is in progress")
        return self._passes

    def _get_slices(self) -> GradientSlices:
        if self._slices is None:
            raise InvariantError("no sharded step is in progress")
        return self._slices

    def prepare(self) -> None:
        if not self._is_built:
            self.build_stage()
        self.built.state.reserve_images()

    def initialize(self) -> bytes:
        """Set the state to version 0. If the job has an `initial_snapshot`, that file must be readable."""
        if self._has_version or not self._is_built:
            self.build_stage()
        state = self.built.state
        if self._config.initial_snapshot is None:
            state.initialize(None)
        else:
            with SnapshotReader(Path(self._config.initial_snapshot)) as reader:
                if reader.is_full_state and self._config.has_compute_fixes:
                    with MODEL_CODE_LOCK:
                        state.initialize_successor(self._read_successor_image(reader), reader.step or 0)
                        check_random_attributes(state, self._config, self._stage, reader, self._build_variant)
                elif reader.is_full_state:
                    self.load(self._read_successor_image(reader))
                else:
                    state.initialize(reader)
        self._has_version = True
        return state.image.descriptor.compute_state_digest()

    def _read_successor_image(self, reader: SnapshotReader) -> StateImage:
        state, stage = self.built.state, self._stage
        other_layers = list_other_layers(self._config, stage)
        has_fixes = self._config.has_compute_fixes
        if reader.stage_count == self._config.stage_count and has_same_tensors(state, reader, stage):
            if not has_fixes:
                return create_successor_image(state, reader.read_image(stage))
            if not has_moved_attributes(state, reader, stage, other_layers):
                return reader.read_image(stage)
        return create_legacy_resplit_image(state, reader, other_layers)

    def load(self, image: StateImage) -> None:
        if not self._is_built:
            self.build_stage()
        if self._passes is not None and self._passes.spec.loss_mode is LossMode.WHOLE_BATCH:
            self.built.state.global_variables.discard_changes()
        self._end_step()
        with MODEL_CODE_LOCK:  # Another revision's image runs the scheduler.
            self.built.state.load(image)
        self._has_version = True

    def capture(self) -> StateImage:
        check_invariant(self._has_version, "capture was called before initialize or load")
        return self.built.state.image

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        check_invariant(self._has_version, "begin_step was called before initialize or load")
        check_invariant(self._passes is None, f"step {spec.step} began while another step was in progress")
        self._select_build(self._is_of_first_release and get_release(spec) is Release.CURRENT)
        state = self.built.state
        with MODEL_CODE_LOCK:
            state.assume_update_count(spec.step - spec.full_plan.discarded_step_count)
        self._begin_run(spec, None if spec.is_sharded else 0, batch)
        built = self.built
        self._slices = GradientSlices(built, spec, self._list_custom_buffers()) if spec.is_sharded else None

    def _list_custom_buffers(self) -> list[TensorEntry]:
        if not self._config.has_compute_fixes or is_built_in_forecaster(self._model):
            return []
        return list_custom_buffers(self.module, self.built.state)

    def _select_build(self, uses_import_seeds: bool) -> None:
        """The image lacks the attributes that the build drew."""
        if self._has_build_draws and uses_import_seeds != self._uses_import_seeds:
            image, self._uses_import_seeds = self.capture(), uses_import_seeds
            self.build_stage()
            self.load(image)

    def select_shard(self, step: int, shard: int | None) -> None:
        """Only one step and one shard are open."""

    def begin_shard(self, shard: int, batch: Buffer) -> None:
        spec = self.passes.spec
        check_invariant(spec.is_sharded and 0 <= shard < spec.shard_count, f"{spec} has no shard {shard}")
        self._switch_shard(shard, batch)

    def _switch_shard(self, shard: int | None, batch: Buffer) -> None:
        """Return to the parent version, so that nothing depends on the shards that this holder computed."""
        passes, state = self.passes, self.built.state
        passes.guard.close()
        if passes.shard is not None:
            self.built.gradients.clear()
            state.restore_version()
            state.global_variables.discard_changes()
        self._begin_run(passes.spec, shard, batch)

    def _begin_run(self, spec: StepSpec, shard: int | None, batch: Buffer) -> None:
        batch = bytes(batch) if self.built.is_first or self.built.is_last else b""
        seed = derive_seed(self._config, Phase.HOST, self._stage, spec.step)
        self.built.state.begin_step(spec)
        self.built.gradients.mode.is_exact = spec.loss_mode is not LossMode.MICROBATCH_MEAN
        self._passes = LegacyStepPasses(self.built, spec, shard, batch, SubstitutedInputs(seed, spec.step))
        is_int8 = spec.full_plan.matmul_precision == "int8"
        self.built.gradients.set_quantized_weights(self.built.state.quantized_weights if is_int8 else None)

    def forward(self, index: int, activation: Buffer) -> Buffer:
        return self.passes.forward(index, activation)

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        return self.passes.backward(index, gradient)

    def finish_backward(self) -> Reduction:
        passes, state, gradients = self.passes, self.built.state, self.built.gradients
        check_invariant(self._slices is None, "finish_backward was called in a sharded step")
        passes.check_passes()
        gradients.compute_deferred(state.find_gradient_storage())
        with state.optimizer.activate_view():
            passes.run_parameter_hooks()
        squared_norm = gradients.compute_squared_norm()
        return Reduction(passes.loss, math.inf if state.has_overflowed_buffer() else squared_norm)

    def compute_piece(self, slice_index: int) -> Buffer:
        if (shard := self.passes.shard) is None:
            raise InvariantError(f"piece {slice_index} was requested before begin_shard")
        if slice_index == 0:
            self.passes.check_passes()
        return self._get_slices().compute_piece(shard, slice_index, self.passes.loss)

    def sum_pieces(self, slice_index: int, pieces: Sequence[Buffer]) -> Buffer:
        return self._get_slices().sum_pieces(slice_index, pieces)

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        return self._get_slices().load_sum(slice_index, payload)

    def apply(self, total: Reduction) -> bytes:
        state, spec = self.built.state, self.passes.spec
        if self._slices is not None:
            self._slices.check_complete()
            self._switch_shard(None, b"")
        self._apply_update(total)
        if spec.loss_mode is LossMode.WHOLE_BATCH:
            state.global_variables.discard_changes()
        return state.image.descriptor.compute_state_digest()

    def _apply_update(self, total: Reduction) -> None:
        passes, state = self.passes, self.built.state
        if not passes.spec.has_update(total):
            state.restore_version()
        else:
            limit = self._config.max_gradient_norm
            divisor = 1.0 if limit is None else (math.sqrt(total.squared_norm) + CLIPPING_EPSILON) / limit
            gradients = {} if self._slices is None else self._slices.prepare_update()
            with passes.run_model_code(Phase.UPDATE):
                state.update(passes.spec, total.loss, max(1.0, divisor), gradients)
        self._end_step()

    def _end_step(self) -> None:
        if self._passes is not None:
            self._passes.guard.close()
        self._passes = self._slices = None
        self.built.gradients.clear()

    def abort_step(self) -> None:
        if self._passes is not None:
            self.load(self.built.state.image)
