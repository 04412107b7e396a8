"""One stage's forward passes in evaluation mode, in float32 whatever approximations the job trains with."""

import contextlib
import re
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
import torch

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.guards.host_inputs import SubstitutedInputs
from livestage.compute.model import Metrics, PipelineModel
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.step.dense_block import is_built_in_forecaster
from livestage.compute.step.losses import (
    compute_scalar_loss,
    declares_loss_weight,
    join_outputs,
    normalize_loss_weights,
)
from livestage.compute.step.passes import Phase, StepPasses, derive_seed
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobManifest
from livestage.protocol.records import StepSpec
from livestage.protocol.state import StateImage
from livestage.protocol.validation import LOSS_NAME, MAX_METRIC_COUNT, METRIC_NAME_PATTERN, MetricSums


class ValidationExecutor(TorchStageExecutor):
    """A step is one batch's forward passes. In the last stage, each returns encoded `MetricSums`."""

    def __init__(self, manifest: JobManifest, stage: int) -> None:
        config = msgspec.structs.replace(manifest.config, matmul_precision="float32")
        super().__init__(
            config, stage, revision_number=manifest.revision or 0, legacy_revision=manifest.legacy_revision
        )

    def prepare(self) -> None:
        """Also fault in the memory for `load`, so that the pin lasts only as long as a plain copy."""
        self._build()
        for parameter in self.module.parameters():
            parameter.data = torch.zeros(parameter.shape, dtype=parameter.dtype)

    def load(self, image: StateImage) -> None:
        """Copy the weights, so that training can reuse the memory of `image`."""
        module = self.module
        own_tensors = {parameter: parameter.data for parameter in module.parameters()}
        super().load(image)
        for parameter, tensor in own_tensors.items():
            parameter.data = tensor.copy_(parameter.data)
        (module.get_root() if isinstance(module, ModuleStage) else module).eval()

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        self._end_step()
        seed = derive_seed(self._config, Phase.HOST, self._stage, spec.step)
        self._passes = _ForwardPasses(self.built, spec, 0, batch, SubstitutedInputs(seed, spec.step))

    def forward(self, index: int, activation: Buffer) -> Buffer:
        return self.passes.forward(index, activation)


class _ForwardPasses(StepPasses):
    @contextlib.contextmanager
    def run_model_code(self, phase: Phase, index: int = 0) -> Iterator[None]:
        with super().run_model_code(phase, index), torch.no_grad():
            yield

    def _choose_loss_weights(self, first_output: Any) -> None:
        """Without weights, the base class leaves the loss to `forward`."""

    def forward(self, index: int, activation: Buffer) -> Buffer:
        payload, model = super().forward(index, activation), self._stage.model
        if not self._stage.is_last:
            self._microbatches.clear()
            return payload
        sums: MetricSums = {}
        if declares_loss_weight(model) or index == self.spec.microbatch_count - 1:
            parts = [(item.output, item.rows) for item in self._microbatches.values()]
            output, batch = parts[0] if len(parts) == 1 else join_outputs(parts, self._row_counts)[0]
            self._microbatches.clear()
            with self.run_model_code(Phase.LOSS, index):
                sums = _compute_sums(model, output, batch)
        return msgspec.msgpack.encode(sums)


def _compute_sums(model: PipelineModel, output: Any, batch: Mapping[str, torch.Tensor]) -> MetricSums:
    weight = float(model.compute_loss_weight(batch))
    normalize_loss_weights([weight])  # Refuses a negative weight.
    compute_metrics = compute_forecast_metrics if is_built_in_forecaster(model) else model.compute_metrics
    metrics = compute_metrics(output, batch)  # Before the loss, which may write to its arguments.
    if not isinstance(metrics, Mapping) or len(metrics) > MAX_METRIC_COUNT:
        raise InvalidInputError(
            f"compute_metrics returned {metrics!r:.200}; expected a dict of at most {MAX_METRIC_COUNT} items"
        )
    for name in metrics:
        if not isinstance(name, str) or not re.fullmatch(METRIC_NAME_PATTERN, name) or name == LOSS_NAME:
            raise InvalidInputError(
                f"compute_metrics returned the name {name!r}; expected a match of {METRIC_NAME_PATTERN} "
                f"other than {LOSS_NAME!r}"
            )
    sums = {name: _convert_to_fraction(name, value, weight) for name, value in metrics.items()}
    loss = compute_scalar_loss(model, output, batch) if weight else 0.0
    return sums | {LOSS_NAME: _convert_to_fraction(LOSS_NAME, loss, weight)}


def _convert_to_fraction(name: str, value: Any, weight: float) -> tuple[float, float]:
    try:
        if isinstance(value, tuple):
            numerator, denominator = value
            return float(numerator), float(denominator)
        return float(value) * weight if weight else 0.0, weight  # The mean over no elements is NaN.
    except (TypeError, ValueError, RuntimeError) as error:
        raise InvalidInputError(
            f"compute_metrics returned {name} = {value!r:.200}; expected a scalar or a (sum, count) tuple"
        ) from error


def compute_forecast_metrics(output: Any, batch: Mapping[str, torch.Tensor]) -> Metrics:
    """It is no method of the forecaster, because the fingerprints of existing jobs cover that source.

    The targets are relative to the last value of the history, so the naive forecast is 0.
    """
    is_observed = batch["is_observed"]
    errors = {"mae": output - batch["target"], "last_value_mae": batch["target"]}
    return {name: (error[is_observed].abs().sum(), is_observed.sum()) for name, error in errors.items()}
