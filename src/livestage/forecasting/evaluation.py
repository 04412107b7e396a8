"""Loads a snapshot as an unsplit forecaster, for `evaluate` and `forecast`."""

import contextvars
import functools
import os
from collections.abc import Callable, Container, Iterable, Mapping, Sequence
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
import safetensors
import torch
from msgspec.structs import replace
from torch import nn
from torch.utils._pytree import tree_leaves, tree_map

from livestage.compute.check.trial import report_model_errors, suppress_model_errors
from livestage.compute.executor import TorchStageExecutor, construct_model
from livestage.compute.guards.generators import seed_generators
from livestage.compute.guards.global_variables import GlobalVariables
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.int8_layers import quantize_linear_layers
from livestage.compute.model import ModuleModel, StageSequential
from livestage.compute.numerics import activate_profile, get_core_count
from livestage.compute.numerics.fast_operators import are_fast_operators_enabled
from livestage.compute.numerics.threaded_operators import install_threaded_operators
from livestage.compute.partition.building import build_partial_module
from livestage.compute.partition.forward_run import call_module
from livestage.compute.state.assigned_buffers import AssignedBuffers
from livestage.compute.state.counters import extrapolate_counters, find_counters, write_numbers
from livestage.compute.state.initial_weights import resolve_build_version
from livestage.compute.state.object_graph import Change, ObjectGraph
from livestage.compute.state.optimizer import step_scheduler
from livestage.executor.cores import count_usable_cores
from livestage.forecasting.covariates import Covariates
from livestage.forecasting.model import TrafficForecaster
from livestage.forecasting.options import FORECASTER_MODEL
from livestage.forecasting.outliers import Mask, fill_gaps, mark_outliers
from livestage.forecasting.planning_model import SETTINGS_NAME, PlanningForecaster, decode_settings
from livestage.forecasting.planning_options import load_forecaster_options
from livestage.forecasting.series import FloatArray, IndexArray
from livestage.forecasting.trained_state import TrainedStateLoader
from livestage.forecasting.window_model import WindowModel, check_forecast
from livestage.forecasting.windows import (
    AnyWindowOptions,
    build_history_batch,
    create_example_covariates,
    get_planning,
    restore_values,
)
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig, MatmulPrecision
from livestage.protocol.text import format_names
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import UNTRAINED_TENSORS_KEY

_MIN_BYTES_PER_THREAD = 1 << 20
_MIN_META_BUILD_BYTES = 64 << 20
"""PyTorch's first operator on the meta device imports its compiler, which takes 2 s and 76 MB."""
_TRIAL_ROW_COUNT = 32
_LONG_STEP_COUNT = 10_000_000


class Forecaster:
    """The unsplit model, on values in a series' own units (after the logarithm, if `options.log_scale`)."""

    def __init__(
        self,
        model: TrafficForecaster | WindowModel,
        module: nn.Module,
        loaders: Sequence[TrainedStateLoader] = (),
    ) -> None:
        self.options: AnyWindowOptions = (
            model.get_window_options() if isinstance(model, WindowModel) else model.options
        )
        self._model = model
        self._module = module
        self._loaders = loaders
        self._is_int8 = False

    def quantize_layers(self) -> None:
        """Use int8 products from now on, as the fleet does with that `matmul_precision`."""
        quantize_linear_layers(self._module, self._model)
        install_threaded_operators()
        self._is_int8 = True

    def predict_values(
        self,
        history: FloatArray,
        covariates: Covariates | None = None,
        is_outlier: Mask | None = None,
        series_digests: IndexArray | None = None,
    ) -> FloatArray:
        """Map [rows, context_length] values to the [rows, horizon] values that follow them.

        With `quantiles`, the result is [rows, horizon, levels]. `windows.read_windows` gives `covariates`.
        Only a row with a negative value can have a negative forecast. See `calibration.ModelInput`.
        """
        history = np.asanyarray(history, np.float64)  # Differences of integers can overflow.
        is_outlier = mark_outliers(history, self.options.log_scale) if is_outlier is None else is_outlier
        history = fill_gaps(history, is_outlier)
        try:
            return self._predict_rows(history, covariates, series_digests)
        except InvalidInputError:
            if len(history) == 1:  # A model with `squeeze()` needs a second row, which must have no effect.
                with suppress_model_errors():
                    repeated = None if covariates is None else np.repeat(covariates, 2, axis=0)
                    first, second = (
                        self._predict_rows(np.concatenate([history, row]), repeated)[:1]
                        for row in (history, _create_inputs(self, 1)[0])
                    )
                    if not _are_different(first, second):
                        return first
            raise

    def _predict_rows(
        self, history: FloatArray, covariates: Covariates | None, series_digests: IndexArray | None = None
    ) -> FloatArray:
        batch = build_history_batch(history, self.options, covariates, series_digests)
        with torch.no_grad(), report_model_errors("the forecast"):
            tensors = {name: torch.from_numpy(array) for name, array in batch.items()}
            context = contextvars.copy_context()
            context.run(are_fast_operators_enabled.set, self._is_int8)
            output = context.run(self._call_module, tensors)
            if isinstance(self._model, WindowModel):
                sizes = len(history), self.options.horizon, get_planning(self.options).levels
                output = check_forecast(self._model.get_forecast(output), *sizes)
        return restore_values(history, output.double().numpy(), self.options.log_scale)

    def find_changes(self) -> dict[str, Change]:
        return {change.path: change for loader in self._loaders for change in loader.find_changes()}

    def get_changed_shapes(self) -> dict[str, list[torch.Size]]:
        """Map the path of each changed value to the shapes of its tensors."""
        return {
            path: [leaf.shape for leaf in tree_leaves(change.value) if torch.is_tensor(leaf)]
            for path, change in self.find_changes().items()
        }

    def restore_values(self, paths: Container[str]) -> None:
        """Give the attributes at `paths` their built values."""
        for loader in self._loaders:
            loader.restore_values(paths)

    def train_transient_state(self, row_count: int = _TRIAL_ROW_COUNT, step_count: int = 1) -> None:
        """Train on the example batch, and undo the changes of the `state_dict`.

        Of `step_count` steps, only the first two and the last run. The counters skip the others.
        """
        model, module = self._model, self._module.train()
        weights = {name: tensor.clone() for name, tensor in module.state_dict().items()}
        arrays = model.create_example_batch()
        optimizer = scheduler = None
        with suppress_model_errors():  # `create_optimizer` may work only for a stage.
            scheduler = model.create_scheduler(optimizer := model.create_optimizer(module))
        roots = {"model": model, "stage": module, "optimizer": optimizer, "scheduler": scheduler}
        packages = GlobalVariables(model, module).packages
        graph = ObjectGraph(roots, packages, module.state_dict(keep_vars=True).values())
        graph.extend_coverage()
        changes: list[list[Change]] = []
        for index in range(min(step_count, 3)):
            if index == 2:
                values = extrapolate_counters(find_counters(changes[0], changes[1]), step_count - 1)
                # A parameter group's rate could become negative.
                write_numbers(
                    graph, {key: item for key, item in values.items() if "param_groups" not in key.node_path}
                )
            batch = {
                name: torch.tensor(array[np.arange(row_count) % len(array)]) for name, array in arrays.items()
            }
            with torch.enable_grad():
                torch.autograd.backward(loss := model.compute_loss(self._call_module(batch), batch))
            if optimizer is not None:
                optimizer.step()
            if scheduler is not None:
                with suppress_model_errors():  # The schedule may end before `step_count`.
                    step_scheduler(scheduler, loss.item())
            module.zero_grad()
            changes.append(graph.find_changes())
        module.load_state_dict(weights, strict=False)
        module.eval()

    def _call_module(self, batch: Mapping[str, torch.Tensor]) -> Any:
        inputs = self._model.get_inputs(batch)
        return call_module(self._module, inputs if isinstance(inputs, tuple) else (inputs,))


def _create_inputs(forecaster: Forecaster, row_count: int) -> tuple[FloatArray, Covariates]:
    history = np.random.default_rng(1).normal(size=(row_count, forecaster.options.context_length))
    return history, create_example_covariates(forecaster.options, row_count)


def _find_row_state(load_copy: Callable[[], Forecaster]) -> set[str]:
    """Return the paths of state whose shape follows the batch's, if a forecast of more rows fails with it."""
    with suppress_model_errors(), suppress_output(), seed_generators(1):  # The model may reject these rows.
        forecaster = load_copy()
        forecaster.train_transient_state()
        if not (shapes := forecaster.get_changed_shapes()):
            return set()
        with suppress_model_errors():
            forecaster.predict_values(*_create_inputs(forecaster, _TRIAL_ROW_COUNT + 1))
            return set()
        forecaster = load_copy()
        forecaster.train_transient_state(_TRIAL_ROW_COUNT // 2)
        changes = forecaster.find_changes()
        paths = {
            path
            for path, value in forecaster.get_changed_shapes().items()
            if shapes.get(path, value) != value
        }
        forecaster.restore_values(paths)
        with suppress_model_errors():
            forecaster.predict_values(*_create_inputs(forecaster, _TRIAL_ROW_COUNT + 1))
            return paths
        # A flag of the same object marks that state as present.
        nodes = {changes[path].node for path in paths}
        return paths | {
            path
            for path, item in changes.items()
            if item.node in nodes and type(item.value) is bool and item.name != "training"
        }
    return set()


def _are_different(first: FloatArray, second: FloatArray) -> bool:
    return not np.allclose(first, second, rtol=1e-4, atol=1e-5, equal_nan=True)


def _find_mixed_state(load_copy: Callable[[], Forecaster], row_paths: Iterable[str]) -> str | None:
    """Name a value among `row_paths` that also has trained state on which the forecasts depend."""

    def select_leaf(own: Any, later: Any, halved: Any) -> Any:
        return own if torch.is_tensor(own) and own.shape != halved.shape else later

    with suppress_model_errors(), suppress_output():  # The model may reject these rows.
        with seed_generators(1):
            (later := load_copy()).train_transient_state(step_count=3)
            (halved := load_copy()).train_transient_state(_TRIAL_ROW_COUNT // 2)
        later_changes, halved_changes = later.find_changes(), halved.find_changes()
        for path in sorted(row_paths):
            if isinstance(later_changes[path].value, torch.Tensor | bool):
                continue
            forecasts = []
            for is_mixed in (False, True):
                with seed_generators(1):
                    (forecaster := load_copy()).train_transient_state()
                if is_mixed:
                    change = forecaster.find_changes()[path]
                    value = tree_map(
                        select_leaf, change.value, later_changes[path].value, halved_changes[path].value
                    )
                    change.node.write_value(change.name, value)
                with seed_generators(2):
                    forecasts.append(forecaster.predict_values(*_create_inputs(forecaster, _TRIAL_ROW_COUNT)))
            if _are_different(*forecasts):
                return path
    return None


def _needs_full_state(
    load_copy: Callable[[], Forecaster], row_paths: Container[str], step_counts: Iterable[int]
) -> bool:
    """Return whether that many training steps change the forecasts through state outside the `state_dict`."""

    def compute_forecast(step_count: int) -> FloatArray | None:
        forecaster = load_copy()
        with suppress_model_errors(), suppress_output():  # The model may reject these rows.
            if step_count:
                with seed_generators(1):
                    forecaster.train_transient_state(step_count=step_count)
            forecaster.restore_values(row_paths)
            with seed_generators(2):
                return forecaster.predict_values(*_create_inputs(forecaster, _TRIAL_ROW_COUNT))
        return None

    return (expected := compute_forecast(0)) is not None and any(
        actual is not None and _are_different(actual, expected)
        for actual in map(compute_forecast, step_counts)
    )


def load_forecaster(
    snapshot: Path, job_path: Path | None = None, matmul_precision: MatmulPrecision = "float32"
) -> Forecaster:
    """A `WindowModel` needs its job file. The built-in model's dimensions follow from the tensors' shapes."""
    useful_count = os.path.getsize(snapshot) // _MIN_BYTES_PER_THREAD if os.path.isfile(snapshot) else 0
    activate_profile(max(get_core_count(), min(count_usable_cores(), useful_count)))
    forecaster = _load_float_forecaster(snapshot, job_path)
    if matmul_precision == "int8":
        forecaster.quantize_layers()
    return forecaster


def _load_float_forecaster(snapshot: Path, job_path: Path | None) -> Forecaster:
    try:
        with safetensors.safe_open(snapshot, framework="pt") as file:
            names = [name for name in list(file.keys()) if not name.startswith("livestage/")]
            weights = {name: file.get_tensor(name) for name in names}
            metadata = file.metadata() or {}
    except (OSError, safetensors.SafetensorError) as error:
        raise InvalidInputError(f"snapshot {str(snapshot)!r} cannot be read: {error}") from error
    if UNTRAINED_TENSORS_KEY in metadata:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} has untrained tensors from `update --initialize-missing`; use an "
            "earlier export, or export again once a step has trained"
        )
    job = None if job_path is None else load_config(job_path, JobConfig)
    if job is not None and job.model != FORECASTER_MODEL:
        with SnapshotReader(snapshot) as reader:
            load_copy = functools.partial(
                _load_window_model, resolve_build_version(job, snapshot), weights, reader
            )
            build_copy = functools.partial(load_copy, loads_attributes=False)
            row_paths = _find_row_state(build_copy) if reader.step else set()
            if row_paths and (path := _find_mixed_state(build_copy, row_paths)):
                raise InvalidInputError(
                    f"{path} of {job.model!r} has both the state of the training rows, which a forecast "
                    "omits, and other trained state; keep them in separate attributes"
                )
            # A successor's counters continue from those of its `initial_snapshot`.
            step_counts = sorted({1, reader.step or 1, _LONG_STEP_COUNT if job.initial_snapshot else 1})
            if (
                reader.step
                and not reader.is_full_state
                and _needs_full_state(load_copy, row_paths, step_counts)
            ):
                raise InvalidInputError(
                    f"the forecasts of {job.model!r} depend on attributes or non-persistent buffers that "
                    f"training changes, which snapshot {str(snapshot)!r} lacks; export with --full-state"
                )
            forecaster = load_copy()
            forecaster.restore_values(row_paths)
            return forecaster
    try:
        model = _create_built_in_model(weights, job)
        is_large = sum(tensor.nbytes for tensor in weights.values()) >= _MIN_META_BUILD_BYTES
        with torch.device("meta" if is_large else "cpu"), seed_generators(0):
            module = model.build_stage(0, 1)
        module.load_state_dict(weights, assign=True)
    except (KeyError, IndexError, RuntimeError, InvalidInputError, msgspec.DecodeError) as error:
        raise InvalidInputError(
            f"snapshot {str(snapshot)!r} is not of the built-in forecaster; loading it raised {error!r}. "
            "For a WindowModel, pass --job"
        ) from error
    return Forecaster(model, module.eval())


def _load_window_model(
    job: JobConfig, weights: dict[str, torch.Tensor], reader: SnapshotReader, loads_attributes: bool = True
) -> Forecaster:
    model = construct_model(job)
    if not isinstance(model, WindowModel):
        raise InvalidInputError(f"model is {job.model!r}, expected a subclass of WindowModel")
    with report_model_errors(f"loading snapshot {str(reader.path)!r} into {job.model!r}"):
        # The job's seeds give the random constants that a snapshot lacks, such as non-persistent buffers.
        if isinstance(model, ModuleModel):
            module = build_partial_module(
                model.build_module, job.seed, lambda name: True, job.has_build_fixes
            )
            loaders = [TrainedStateLoader(model, module)]
        else:
            loaders = [
                TrainedStateLoader(model, _build_stage(job, stage, model)) for stage in range(job.stage_count)
            ]
        parts = [loader.module for loader in loaders]
        for part in parts:
            AssignedBuffers(part).read_snapshot(reader)
        if different := weights.keys() ^ {name for part in parts for name in part.state_dict()}:
            raise InvalidInputError(f"only one of them has {format_names(sorted(different))}")
        for part in parts:
            for tensor in part.state_dict(keep_vars=True).values():
                tensor.data = tensor.data.clone()  # A stage's image is read-only.
            part.load_state_dict(weights, strict=False)
        for index, loader in enumerate(loaders if loads_attributes else ()):
            # Every stage runs a module's code outside its layers, but only the last runs all of it.
            for stage in [index] if reader.stage_count == len(loaders) else range(reader.stage_count):
                loader.load_stage(reader, stage)
    return Forecaster(model, (parts[0] if len(parts) == 1 else StageSequential(*parts)).eval(), loaders)


def _build_stage(job: JobConfig, stage: int, model: WindowModel) -> nn.Module:
    config = replace(job, initial_snapshot=None, matmul_precision="float32")
    executor = TorchStageExecutor(config, stage, model, expects_pins=False)
    executor.initialize()
    return executor.module


def _create_built_in_model(weights: dict[str, torch.Tensor], job: JobConfig | None) -> TrafficForecaster:
    """`job` can name another `holidays_file`, for a host that lacks the path in the snapshot."""
    options = _infer_options(weights)
    if SETTINGS_NAME not in weights:
        return TrafficForecaster(**options)
    planning = decode_settings(weights)
    if job is not None and (path := get_planning(load_forecaster_options(job)).holidays_file):
        planning = replace(planning, holidays_file=planning.holidays_file and path)
    options["horizon"] //= len(planning.levels) or 1
    return PlanningForecaster(**options, **msgspec.structs.asdict(planning))


def _infer_options(weights: dict[str, torch.Tensor]) -> dict[str, Any]:
    width, patch_length = weights["embedding.projection.weight"].shape[0:2]
    block_count = sum(name.endswith(".norm.weight") for name in weights)
    expert_count = sum(name.startswith("block0.feed_forward.") for name in weights) // 2
    first_layer = "feed_forward.0.weight" if expert_count == 1 else "feed_forward.0.0.weight"
    return {
        "patch_count": len(weights["embedding.positions"]),
        "patch_length": patch_length,
        "horizon": len(weights["head.projection.weight"]),
        "log_scale": bool(weights["embedding.is_log_scale"]),
        "block_count": block_count,
        "width": width,
        "attention_width": weights["block0.attention.output.weight"].shape[1],
        "hidden_width": [len(weights[f"block{index}.{first_layer}"]) for index in range(block_count)],
        "expert_count": expert_count,
        "batch_rows": expert_count,
    }
