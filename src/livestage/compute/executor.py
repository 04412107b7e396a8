"""The PyTorch implementation of `StageExecutor`."""

import math
from pathlib import Path

import torch
from torch import nn

from livestage.compute.generators import seed_generators
from livestage.compute.gradients import StageGradients
from livestage.compute.images import ImagePool
from livestage.compute.model import PipelineModel, load_model
from livestage.compute.numerics import activate_profile, get_core_count
from livestage.compute.passes import MODEL_CODE_LOCK, BuiltStage, Phase, StepPasses, derive_seed
from livestage.compute.stage_state import StageState
from livestage.compute.successor import create_successor_image
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError, InvariantError, check_invariant
from livestage.protocol.job import JobConfig
from livestage.protocol.records import LossMode, Reduction, StepSpec
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader

CLIPPING_EPSILON = 1e-6
"""The value in `torch.nn.utils.clip_grad_norm_`."""


def construct_model(config: JobConfig) -> PipelineModel:
    """Like `load_model`, but a constructor that draws random numbers gets the same ones in every process."""
    with MODEL_CODE_LOCK:
        load_model(config)  # An import may draw random numbers too, but only the first time.
        with seed_generators(derive_seed(config, Phase.CONSTRUCT)):
            return load_model(config)


class TorchStageExecutor:
    """Runs one stage. `protocol.state.StageExecutor` documents the methods.

    Captured and loaded images share memory with the module's parameters, and are never written.
    """

    built: BuiltStage

    def __init__(
        self,
        config: JobConfig,
        stage: int,
        model: PipelineModel | None = None,
        *,
        expects_pins: bool = True,
        image_pool: ImagePool | None = None,
    ) -> None:
        """With `expects_pins`, memory for one more image is kept ready."""
        check_invariant(0 <= stage < config.stage_count, f"stage {stage} is not below {config.stage_count}")
        self._config = config
        self._stage = stage
        self._expects_pins = expects_pins
        self._image_pool = image_pool
        activate_profile(get_core_count())
        self._model = model or construct_model(config)
        self._is_built = False
        self._has_version = False
        self._passes: StepPasses | None = None

    def _build(self) -> None:
        config, seed = self._config, derive_seed(self._config, Phase.BUILD, self._stage)
        if self._is_built:
            self._end_step()
            self.built.state.attributes.graph.restore_initial()
        with MODEL_CODE_LOCK, seed_generators(seed):
            load_model(config)  # A constructor that seeds NumPy or `random` determines what the build draws.
            torch.default_generator.manual_seed(seed)
            module = self._model.build_stage(self._stage, config.stage_count)
            if not isinstance(module, nn.Module):
                raise InvalidInputError(f"build_stage returned {module!r}; expected an nn.Module")
            gradients = StageGradients(module)
            state = StageState(self._model, module, self._expects_pins, self._image_pool)
        gradients.select_layers()
        self.built = BuiltStage(config, self._stage, self._model, module, state, gradients)
        self._is_built, self._has_version = True, False

    @property
    def module(self) -> nn.Module:
        return self.built.module

    @property
    def passes(self) -> StepPasses:
        if self._passes is None:
            raise InvariantError("no step is in progress")
        return self._passes

    def prepare(self) -> None:
        if not self._is_built:
            self._build()
        self.built.state.reserve_images()

    def initialize(self) -> bytes:
        """Set the state to version 0. If the job has an `initial_snapshot`, that file must be readable."""
        if self._has_version or not self._is_built:
            self._build()
        state = self.built.state
        if self._config.initial_snapshot is None:
            state.initialize(None)
        else:
            with SnapshotReader(Path(self._config.initial_snapshot)) as reader:
                if not reader.is_full_state:
                    state.initialize(reader)
                elif reader.stage_count == self._config.stage_count:
                    self.load(create_successor_image(state, reader.read_image(self._stage)))
                else:
                    raise InvalidInputError(
                        f"initial_snapshot has optimizer state for {reader.stage_count} stages, but "
                        f"stage_count is {self._config.stage_count}; resplit a weights-only export"
                    )
        self._has_version = True
        return state.image.descriptor.compute_state_digest()

    def load(self, image: StateImage) -> None:
        if not self._is_built:
            self._build()
        self._end_step()
        self.built.state.load(image)
        self._has_version = True

    def capture(self) -> StateImage:
        check_invariant(self._has_version, "capture was called before initialize or load")
        return self.built.state.image

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        check_invariant(self._has_version, "begin_step was called before initialize or load")
        check_invariant(self._passes is None, f"step {spec.step} began while another step was in progress")
        self.built.state.begin_step(spec)
        self.built.gradients.is_exact = spec.loss_mode is not LossMode.MICROBATCH_MEAN
        self._passes = StepPasses(self.built, spec, batch)

    def forward(self, index: int, activation: Buffer) -> Buffer:
        return self.passes.forward(index, activation)

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        return self.passes.backward(index, gradient)

    def finish_backward(self) -> Reduction:
        passes, state, gradients = self.passes, self.built.state, self.built.gradients
        passes.check_passes()
        gradients.compute_deferred(state.find_gradient_storage())
        passes.run_parameter_hooks()
        squared_norm = gradients.compute_squared_norm()
        return Reduction(passes.loss, math.inf if state.has_overflowed_buffer() else squared_norm)

    def apply(self, total: Reduction) -> bytes:
        passes, state = self.passes, self.built.state
        if passes.spec.is_skipped or not (math.isfinite(total.loss) and math.isfinite(total.squared_norm)):
            state.restore_version()
        else:
            limit = self._config.max_gradient_norm
            divisor = 1.0 if limit is None else (math.sqrt(total.squared_norm) + CLIPPING_EPSILON) / limit
            with passes.run_model_code(Phase.UPDATE):
                state.update(passes.spec, total.loss, max(1.0, divisor))
        self._end_step()
        return state.image.descriptor.compute_state_digest()

    def _end_step(self) -> None:
        if self._passes is not None:
            self._passes.guard.close()
        self._passes = None
        self.built.gradients.clear()

    def abort_step(self) -> None:
        if self._passes is not None:
            self.load(self.built.state.image)
