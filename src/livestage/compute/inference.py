"""One stage's forward passes in evaluation mode, without the approximations that the job trains with."""

import contextlib
import dataclasses
import re
from collections.abc import Iterator, Mapping
from typing import Any

import msgspec
import safetensors.numpy
import torch
from torch import nn
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from livestage.compute.contract.errors import ContractError
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.guards.host_inputs import SubstitutedInputs
from livestage.compute.int8_layers import quantize_linear_layers
from livestage.compute.model import Metrics, PipelineModel
from livestage.compute.partition.building import iterate_tensors
from livestage.compute.partition.evaluation_mode import set_evaluation_mode
from livestage.compute.partition.stage import ModuleStage
from livestage.compute.state.attributes import StoredAttributes
from livestage.compute.state.image_values import read_image_revision
from livestage.compute.state.stage_state import MODEL_ROOT
from livestage.compute.step.losses import (
    compute_scalar_loss,
    declares_loss_weight,
    join_outputs,
    normalize_loss_weights,
)
from livestage.compute.step.passes import MODEL_CODE_LOCK, BuiltStage, Phase, StepPasses, derive_seed
from livestage.compute.tensors import PayloadLayout, read_tensor_bytes
from livestage.protocol.digests import Buffer, compute_digest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.executors import OutdatedWeightsError
from livestage.protocol.inference import TENSOR_EXTENSION_CODE, TENSOR_NAME, InferenceOptions, ResultKind
from livestage.protocol.job import JobManifest
from livestage.protocol.records import StepSpec
from livestage.protocol.releases import resolve_import_seeds
from livestage.protocol.revisions import get_model_revision
from livestage.protocol.state import StateImage
from livestage.protocol.validation import LOSS_NAME, MAX_METRIC_COUNT, METRIC_NAME_PATTERN, MetricSums
from livestage.storage.state_layout import TensorKind
from livestage.transport.frames import MAX_PAYLOAD_BYTES

MAX_BATCH_OUTPUT_BYTES = MAX_PAYLOAD_BYTES - (1 << 20)
"""The microbatches' outputs travel in one message, with a header for each."""


class InferenceExecutor(TorchStageExecutor):
    """A step is one batch's forward passes. In the last stage, each returns an encoded `ResultKind`."""

    def __init__(self, manifest: JobManifest, stage: int, options: InferenceOptions) -> None:
        self._options = options
        self._model_revision = get_model_revision(manifest)
        self._output_bytes = 0
        config = msgspec.structs.replace(
            manifest.config, matmul_precision="float32", uses_import_seeds=resolve_import_seeds(manifest)
        )
        super().__init__(
            config, stage, revision_number=manifest.revision or 0, legacy_revision=manifest.legacy_revision
        )

    def prepare(self) -> None:
        """Also fault in the memory for `load`, so that the pin lasts only as long as a plain copy."""
        self._build()
        state = self.built.state
        state.schedule_exchange.is_enabled = False
        self._built_buffers = {
            entry: buffer.clone()
            for entry, buffer in state.module_state.buffers.items()
            if entry.kind is TensorKind.BUFFER
        }
        self._built_digests = {
            path: _hash_tensor(tensor) for path, tensor in self._select_tensors(True).items()
        }
        for parameter in self.module.parameters():
            parameter.data = torch.zeros(parameter.shape, dtype=parameter.dtype)

    def _select_tensors(self, is_own: bool) -> dict[str, torch.Tensor]:
        """Return, by path, the tensors that the `PipelineModel` reaches in this stage, or outside it."""
        own_ids = {id(tensor) for _, tensor in iterate_tensors(self.module)}
        tied = self.built.gradients.tied
        return {
            path: value
            for path, value in self.built.state.attributes.graph.objects.items()
            if path.startswith(MODEL_ROOT)
            and type(value) in (nn.Parameter, torch.Tensor)
            and (id(value) in own_ids) == is_own
            and not tied.is_received(value)
        }

    def load(self, image: StateImage) -> None:
        """Copy the weights, so that training can reuse the memory of `image`."""
        self._check_revision(image)
        module = self.module
        own_tensors = {parameter: parameter.data for parameter in module.parameters()}
        self.built.state.contract = None
        super().load(image)
        for parameter, tensor in own_tensors.items():
            parameter.data = tensor.copy_(parameter.data)
        self._discard_unexported_state()
        self._other_tensors = self._select_tensors(False)
        self._trained_paths = [
            path
            for path, tensor in self._select_tensors(True).items()
            if _hash_tensor(tensor) != self._built_digests[path]
        ]
        with MODEL_CODE_LOCK:
            set_evaluation_mode(module)
        if self._options.matmul_precision == "int8":
            quantize_linear_layers(module, self._model)
        self._create_contract()  # Its snapshot has the evaluation mode.

    def _check_revision(self, image: StateImage) -> None:
        if (revision := read_image_revision(image)) < self._model_revision:
            raise OutdatedWeightsError(
                f"the weights are those of revision {revision}, and revision {self._model_revision} has "
                "other model code or options; they run on the weights once a step has trained"
            )

    def _discard_unexported_state(self) -> None:
        """An export has only the `state_dict`, which includes the persistent buffers that steps assigned."""
        module, state = self.module, self.built.state
        exported = [
            (owner, name, buffer)
            for owner in (module.get_root() if isinstance(module, ModuleStage) else module).modules()
            for name, buffer in owner._buffers.items()
            if name not in owner._non_persistent_buffers_set
        ]
        state.attributes.restore(StoredAttributes())
        state.module_state.set_buffers(state.module_state.get_buffers() | self._built_buffers)
        for owner, name, buffer in exported:
            owner._buffers[name] = buffer

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        self._end_step()
        if (contract := self.built.state.contract) is not None:
            contract.reset_scratch_attributes()
        seed = derive_seed(self._config, Phase.HOST, self._stage, spec.step)
        self._output_bytes = 0
        self._passes = _ForwardPasses(
            self.built,
            spec,
            batch,
            SubstitutedInputs(seed, spec.step),
            self._trained_paths,
            self._other_tensors,
            self._options.result_kind,
        )

    def forward(self, index: int, activation: Buffer) -> Buffer:
        output = self.passes.forward(index, activation)
        self._output_bytes += len(output)
        if self._output_bytes > MAX_BATCH_OUTPUT_BYTES:
            raise InvalidInputError(
                f"the outputs of stage {self._stage} for a batch of {self.passes.spec.row_count} rows exceed "
                f"{MAX_BATCH_OUTPUT_BYTES} bytes; use smaller batches"
            )
        return output


def _hash_tensor(tensor: torch.Tensor) -> bytes:
    return compute_digest(read_tensor_bytes(tensor))


class _TensorUses(TorchDispatchMode):
    """Records the paths of those `tensors` whose memory an operator gets.

    A `TorchFunctionMode` would make `l1_loss` drop its `weight`.
    """

    def __init__(self, tensors: Mapping[str, torch.Tensor]) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.paths: set[str] = set()
        self._paths_by_address = {_get_address(tensor): path for path, tensor in tensors.items()}

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        for address in filter(None, map(_get_address, tree_leaves((args, kwargs)))):
            if address in self._paths_by_address:
                self.paths.add(self._paths_by_address[address])
        return operator(*args, **kwargs or {})


def _get_address(value: object) -> int:
    if isinstance(value, torch.Tensor) and value.layout is torch.strided:
        return value.untyped_storage().data_ptr()
    return 0


class _ForwardPasses(StepPasses):
    def __init__(
        self,
        stage: BuiltStage,
        spec: StepSpec,
        batch: Buffer,
        host_inputs: SubstitutedInputs,
        trained_paths: list[str],
        other_tensors: Mapping[str, torch.Tensor],
        result_kind: ResultKind,
    ) -> None:
        """The paths start at the `PipelineModel`, which has a copy in every stage."""
        super().__init__(stage, spec, 0, batch, host_inputs)
        self._rules = self._rules._replace(is_validation=True)
        self._result_kind = result_kind
        self._has_other_tensors = bool(other_tensors)
        self._own_paths = dict.fromkeys(trained_paths, stage.index)
        self._writers: dict[str, int] = {}
        """The earlier stages' `PayloadLayout.changed`."""
        self._uses = _TensorUses(other_tensors)

    def _receive_layout(self, layout: PayloadLayout) -> None:
        super()._receive_layout(layout)
        self._writers |= layout.get("changed", {})

    def _extend_layout(self, layout: PayloadLayout) -> None:
        super()._extend_layout(layout)
        if changed := self._own_paths | self._writers:
            layout["changed"] = changed

    def _check_reads(self) -> None:
        self._stage.gradients.tied.check_unchanged()
        for path in sorted(self._uses.paths & self._writers.keys()):
            raise ContractError(
                "boundary",
                f"stage {self._writers[path]} changes {path} and stage {self._stage.index} reads it, but "
                "each stage has its own copy; pass the value as an output of the stage",
            )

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
            self._check_reads()
            return payload
        result = msgspec.msgpack.encode({})
        if declares_loss_weight(model) or index == self.spec.microbatch_count - 1:
            parts = [(item.output, item.rows) for item in self._microbatches.values()]
            output, batch = parts[0] if len(parts) == 1 else join_outputs(parts, self._row_counts)[0]
            self._microbatches.clear()
            with (
                self.run_model_code(Phase.LOSS, index),
                self._uses if self._has_other_tensors else contextlib.nullcontext(),
            ):
                result = msgspec.msgpack.encode(self._compute_result(output, batch))
        self._check_reads()
        return result

    def _compute_result(self, output: Any, batch: Mapping[str, torch.Tensor]) -> object:
        model = self._stage.model
        if self._result_kind is ResultKind.METRICS:
            return _compute_sums(model, output, batch)
        if self._result_kind is ResultKind.FORECAST and hasattr(model, "get_forecast"):
            output = model.get_forecast(output)
        return _convert_output(output)


def _convert_output(value: object) -> object:
    """Return what `decode_output` reads. An object that is no data, such as a cache, becomes `None`."""
    if isinstance(value, torch.Tensor):
        tensor = value.detach().to_dense()
        array = (tensor.float() if tensor.dtype is torch.bfloat16 else tensor).numpy(force=True)
        data = safetensors.numpy.save({TENSOR_NAME: array.copy()})
        return msgspec.msgpack.Ext(TENSOR_EXTENSION_CODE, data)
    if isinstance(value, Mapping):
        return {key if type(key) is int else str(key): _convert_output(item) for key, item in value.items()}
    if dataclasses.is_dataclass(value):
        return {item.name: _convert_output(getattr(value, item.name)) for item in dataclasses.fields(value)}
    if isinstance(value, tuple | list):
        return list(map(_convert_output, value))
    return value if type(value) in (bool, int, float, str) else None


def _compute_sums(model: PipelineModel, output: Any, batch: Mapping[str, torch.Tensor]) -> MetricSums:
    weight = float(model.compute_loss_weight(batch))
    normalize_loss_weights([weight])  # Refuses a negative weight.
    is_released_forecaster = type(model).__module__ == "livestage.forecasting.model"
    compute_metrics = compute_forecast_metrics if is_released_forecaster else model.compute_metrics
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
    """The targets are relative to the last value of the history, so the naive forecast is 0."""
    is_observed = batch["is_observed"]
    errors = {"mae": output - batch["target"], "last_value_mae": batch["target"]}
    return {name: (error[is_observed].abs().sum(), is_observed.sum()) for name, error in errors.items()}
