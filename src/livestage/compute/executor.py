"""The PyTorch implementation of `StageExecutor`."""

import math
import struct
import threading
from dataclasses import dataclass, field
from pathlib import Path

import safetensors.torch
import torch
from torch import nn

from livestage.compute.gradients import StageGradients
from livestage.compute.images import ImagePool
from livestage.compute.model import PipelineModel, load_model
from livestage.compute.numerics import activate_profile, get_core_count
from livestage.compute.stage_state import StageState
from livestage.compute.tensors import decode_payload, encode_payload
from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError, InvariantError, check_invariant
from livestage.protocol.job import JobConfig
from livestage.protocol.records import Reduction, StepSpec
from livestage.protocol.state import StateImage
from livestage.storage.snapshots import SnapshotReader

CLIPPING_EPSILON = 1e-6
"""The value in `torch.nn.utils.clip_grad_norm_`."""

_BUILD, _FORWARD, _BACKWARD, _UPDATE = range(4)
_GENERATOR_LOCK = threading.RLock()
"""PyTorch's default generator is global, so executors in one process take turns to run model code."""


@dataclass
class _Step:
    spec: StepSpec
    batch: dict[str, torch.Tensor]
    forward_count: int = 0
    backward_count: int = 0
    loss: float = 0.0
    pending: dict[int, tuple[list[torch.Tensor | None], list[torch.Tensor | None]]] = field(
        default_factory=dict
    )
    """The inputs and outputs of each microbatch that awaits its backward pass."""

    def get_microbatch(self, index: int) -> dict[str, torch.Tensor]:
        # Copies, because an in-place operator on one view would invalidate the graphs of the others.
        return {name: tensor[self.get_rows(index)].clone() for name, tensor in self.batch.items()}

    def get_rows(self, index: int) -> slice:
        """Split the rows as `torch.tensor_split` does: the first microbatches get one more."""
        size, remainder = divmod(self.spec.row_count, self.spec.microbatch_count)
        return slice(index * size + min(index, remainder), (index + 1) * size + min(index + 1, remainder))


class TorchStageExecutor:
    """Runs one stage. `protocol.state.StageExecutor` documents the methods.

    Captured and loaded images share memory with the module's parameters, and are never written.
    """

    module: nn.Module
    _state: StageState
    _gradients: StageGradients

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
        self._is_first = stage == 0
        self._is_last = stage == config.stage_count - 1
        activate_profile(get_core_count())
        self._model = model or load_model(config)
        self._is_built = False
        self._has_version = False
        self._step: _Step | None = None

    def _seed_generator(self, phase: int, step: int = 0, index: int = 0) -> None:
        key = struct.pack("<QQQQ", phase, step, self._stage, index) + str(self._config.seed).encode()
        torch.default_generator.manual_seed(int.from_bytes(compute_digest(key)[:8], "little"))

    def _build(self) -> None:
        with _GENERATOR_LOCK:
            self._seed_generator(_BUILD)
            self.module = self._model.build_stage(self._stage, self._config.stage_count)
            if not isinstance(self.module, nn.Module):
                raise InvalidInputError(f"build_stage returned {self.module!r}; expected an nn.Module")
            self._state = StageState(self._model, self.module, self._expects_pins, self._image_pool)
        self._gradients = StageGradients(self.module)
        self._is_built, self._has_version, self._step = True, False, None

    @property
    def has_fixed_layout(self) -> bool:
        return self._state.has_fixed_layout

    def check_parameters_unchanged(self) -> None:
        self._state.module_state.check_parameters_unchanged()

    def prepare(self) -> None:
        if not self._is_built:
            self._build()
        self._state.reserve_images()

    def initialize(self) -> bytes:
        """Set the state to version 0. If the job has an `initial_snapshot`, that file must be readable."""
        if self._has_version or not self._is_built:
            self._build()
        if self._config.initial_snapshot is None:
            self._state.initialize(None)
        else:
            with SnapshotReader(Path(self._config.initial_snapshot)) as reader:
                if not reader.is_full_state:
                    self._state.initialize(reader)
                elif reader.stage_count == self._config.stage_count:
                    self.load(reader.read_image(self._stage))
                else:
                    raise InvalidInputError(
                        f"initial_snapshot has optimizer state for {reader.stage_count} stages, but "
                        f"stage_count is {self._config.stage_count}; resplit a weights-only export"
                    )
        self._has_version = True
        return self._state.image.descriptor.compute_state_digest()

    def load(self, image: StateImage) -> None:
        if not self._is_built:
            self._build()
        self._step = None
        self._gradients.clear()
        with _GENERATOR_LOCK:
            self._state.load(image)
        self._has_version = True

    def capture(self) -> StateImage:
        check_invariant(self._has_version, "capture was called before initialize or load")
        return self._state.image

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        check_invariant(self._has_version, "begin_step was called before initialize or load")
        check_invariant(self._step is None, f"step {spec.step} began while another step was in progress")
        tensors: dict[str, torch.Tensor] = {}
        if not spec.is_skipped and (self._is_first or self._is_last):
            tensors = dict(sorted(safetensors.torch.load(bytes(batch)).items()))
            row_counts = {len(tensor) for tensor in tensors.values()}
            if row_counts != {spec.row_count} or spec.microbatch_count > spec.row_count:
                raise CorruptDataError(f"the batch has row counts {row_counts}, which do not fit {spec}")
        self._step = _Step(spec, tensors)

    def _get_step(self) -> _Step:
        if self._step is None:
            raise InvariantError("no step is in progress")
        return self._step

    def forward(self, index: int, activation: Buffer) -> Buffer:
        step = self._get_step()
        if index != step.forward_count or index >= step.spec.microbatch_count:
            raise InvariantError(f"forward({index}) is out of order after {step.forward_count} calls")
        inputs = [] if self._is_first else decode_payload(activation)
        microbatch = step.get_microbatch(index)
        with _GENERATOR_LOCK, torch.enable_grad():
            self._seed_generator(_FORWARD, step.spec.step, index)
            if self._is_first:
                arguments = _list_tensors(self._model.get_inputs(microbatch))
            else:  # Autograd forbids in-place operators on a leaf, such as ReLU(inplace=True).
                arguments = [
                    item.clone() if item is not None and item.requires_grad else item for item in inputs
                ]
            output = self.module(*arguments)
            outputs = _list_tensors(
                self._compute_loss(step, index, output, microbatch) if self._is_last else output
            )
        step.pending[index] = (inputs, outputs)
        step.forward_count += 1
        return b"" if self._is_last else encode_payload(outputs)

    def _compute_loss(
        self, step: _Step, index: int, output: object, microbatch: dict[str, torch.Tensor]
    ) -> torch.Tensor:
        loss = self._model.compute_loss(output, microbatch)
        if not isinstance(loss, torch.Tensor) or loss.ndim != 0:
            found = f"shape {list(loss.shape)}" if isinstance(loss, torch.Tensor) else type(loss).__name__
            raise InvalidInputError(f"compute_loss returned {found}; expected a scalar tensor")
        rows = step.get_rows(index)
        weight = (rows.stop - rows.start) / step.spec.row_count
        step.loss += loss.item() * weight
        weighted_loss: torch.Tensor = loss * weight
        return weighted_loss

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        step = self._get_step()
        if index != step.backward_count or index >= step.forward_count:
            raise InvariantError(f"backward({index}) is out of order after {step.backward_count} calls")
        inputs, outputs = step.pending[index]
        roots = _pair_gradients(outputs, None if self._is_last else decode_payload(gradient))
        if roots:
            with _GENERATOR_LOCK:
                self._seed_generator(_BACKWARD, step.spec.step, index)
                self._gradients.is_deferring = True
                try:
                    torch.autograd.backward([root for root, _ in roots], [value for _, value in roots])
                finally:
                    self._gradients.is_deferring = False
        del step.pending[index]
        step.backward_count += 1
        return (
            b""
            if self._is_first
            else encode_payload([None if item is None else item.grad for item in inputs])
        )

    def finish_backward(self) -> Reduction:
        step = self._get_step()
        check_invariant(step.backward_count == step.spec.microbatch_count, "a backward pass is missing")
        self.check_parameters_unchanged()
        squared_norm = self._gradients.finish(self._state.find_gradient_storage())
        return Reduction(step.loss, math.inf if self._state.has_overflowed_buffer() else squared_norm)

    def apply(self, total: Reduction) -> bytes:
        step = self._get_step()
        if step.spec.is_skipped or not (math.isfinite(total.loss) and math.isfinite(total.squared_norm)):
            self._state.restore_buffers()
        else:
            limit = self._config.max_gradient_norm
            divisor = 1.0 if limit is None else (math.sqrt(total.squared_norm) + CLIPPING_EPSILON) / limit
            with _GENERATOR_LOCK:
                self._seed_generator(_UPDATE, step.spec.step)
                self._state.update(step.spec.learning_rate_scale, max(1.0, divisor))
        self._step = None
        self._gradients.clear()
        return self._state.image.descriptor.compute_state_digest()

    def abort_step(self) -> None:
        if self._step is not None:
            self.load(self._state.image)


def _list_tensors(value: object) -> list[torch.Tensor | None]:
    return list(value) if isinstance(value, tuple) else [value]  # type: ignore[list-item]


def _pair_gradients(
    outputs: list[torch.Tensor | None], gradients: list[torch.Tensor | None] | None
) -> list[tuple[torch.Tensor, torch.Tensor]]:
    """Return the outputs that have a gradient, with it. `gradients` is `None` if the output is the loss."""
    if gradients is None:
        gradients = [None if output is None else torch.ones_like(output) for output in outputs]
    if len(gradients) != len(outputs):
        raise CorruptDataError(f"gradient payload has {len(gradients)} tensors, expected {len(outputs)}")
    pairs = []
    for output, gradient in zip(outputs, gradients, strict=True):
        if gradient is None or output is None or not output.requires_grad:
            continue
        if (gradient.dtype, gradient.shape) != (output.dtype, output.shape):
            raise CorruptDataError(
                f"gradient is {gradient.dtype} {list(gradient.shape)}, "
                f"expected {output.dtype} {list(output.shape)}"
            )
        pairs.append((output, gradient))
    return pairs
