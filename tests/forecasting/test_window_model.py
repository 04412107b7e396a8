"""A user's forecasting model gets the built-in forecaster's windows, `evaluate` and `forecast`."""

import argparse
import contextlib
from pathlib import Path

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.compute.model import ModuleModel, split_sequential
from livestage.compute.partition.planning import resolve_stage_layers
from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.forecasting.batcher import create_batcher
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.jobs import create_forecaster_job
from livestage.forecasting.proposal import propose_series
from livestage.forecasting.window_model import WindowModel
from livestage.forecasting.windows import build_window_batch, compute_normalization
from livestage.protocol import hash_seed
from livestage.protocol.batches import decode_batch
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from tests.commands import read_json, run_command
from tests.compute.composed import start_pipeline
from tests.compute.pipeline import LocalPipeline

ROOT = Path(__file__).parents[2]
EXAMPLE_DIRECTORY = ROOT / "examples" / "patchtst"


class RandomFeatures(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("projection", torch.randn(16, 16), persistent=False)

    def forward(self, inputs):
        return inputs @ self.projection


class FeatureForecaster(WindowModel):
    source_modules = (__name__,)
    context_length = 24

    def __init__(self, horizon=4, output_width=4):
        self.horizon, self.output_width = horizon, output_width

    def build_stage(self, stage, stage_count):
        layers = [lambda: nn.Linear(24, 16), RandomFeatures, lambda: nn.Linear(16, self.output_width)]
        return split_sequential(layers, stage, stage_count)


def create_job(**options):
    return JobConfig(name="test", model=f"{__name__}:FeatureForecaster", stage_count=2, options=options)


@pytest.fixture
def data_path(tmp_path):
    rows = (f"{index},{100 + 30 * np.sin(index / 4):.3f}\n" for index in range(1000))
    (path := tmp_path / "load.csv").write_text("time,load\n" + "".join(rows))
    return path


def list_batches(job, data_path, count):
    source = open_source(data_path, Schema(), Notices(), propose_series)
    return list(
        map(create_batcher(job, None, 0, Notices()).load_fixed_batches(source, 0.8), range(1, count + 1))
    )


def test_patchtst_trains_on_the_built_in_windows_and_beats_the_naive_forecast(
    tmp_path, data_path, monkeypatch
):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    monkeypatch.setenv("PYTHONPATH", str(EXAMPLE_DIRECTORY), prepend=":")
    source = (EXAMPLE_DIRECTORY / "patchtst_forecaster.py").read_text()
    assert source.partition("\n\n")[2] in (ROOT / "docs" / "forecaster.md").read_text()
    job = load_config(job_path := EXAMPLE_DIRECTORY / "forecaster.toml", JobConfig)
    batches, pipeline = list_batches(job, data_path, 40), start_pipeline(job)
    assert batches == list_batches(create_forecaster_job(), data_path, 40)
    for batch in batches:
        pipeline.run_step(decode_batch(batch))
    pipeline.export(snapshot := tmp_path / "snapshot")
    assert read_json("evaluate", snapshot, "--job", job_path, "--data", data_path)["improvement"] > 0.5


def test_forecast_has_the_trained_model_with_its_random_constants(tmp_path, data_path):
    save_config(job_path := tmp_path / "job.toml", create_job())
    pipeline = start_pipeline(create_job())
    pipeline.run_step(decode_batch(list_batches(create_job(), data_path, 1)[0]))
    pipeline.export(snapshot := tmp_path / "snapshot")
    forecaster, windows = load_forecaster(snapshot, job_path), np.random.default_rng(0).normal(size=(32, 28))
    history, targets = np.hsplit(windows, [24])
    errors = np.abs(forecaster.predict_values(history) - targets) / compute_normalization(history)[1]
    batch = build_window_batch(windows, np.ones(windows.shape, bool), forecaster.options)
    assert errors.mean() == pytest.approx(pipeline.run_step(batch).loss, rel=1e-4)

    lines = run_command("forecast", snapshot, "--job", job_path, "--data", data_path).stdout.splitlines()
    assert [line.split(",")[1] for line in lines] == ["time", "1000", "1001", "1002", "1003"]
    with pytest.raises(InvalidInputError, match="pass --job"):
        load_forecaster(snapshot)
    save_config(job_path := tmp_path / "other.toml", create_job(output_width=5))
    with pytest.raises(InvalidInputError, match="size mismatch"):
        load_forecaster(snapshot, job_path)


class ListedLinear(nn.Linear):
    def __init__(self, *sizes):
        super().__init__(*sizes)
        self.operands = [self.weight, self.bias]

    def forward(self, inputs):
        return nn.functional.linear(inputs, *self.operands)


class ListingForecaster(FeatureForecaster):
    """Reaches its parameters through a list, and its last layer through an attribute."""

    def build_stage(self, stage, stage_count):
        self.layer = ListedLinear(24, 4)
        return self.layer

    def get_forecast(self, output):
        return output + 0 * self.layer.bias


class SqueezingLinear(nn.Linear):
    mixes_rows = False

    def forward(self, history):
        output = super().forward(history).squeeze()
        return output - output.mean(0) if self.mixes_rows else output


class SqueezingForecaster(FeatureForecaster):
    def build_stage(self, stage, stage_count):
        return SqueezingLinear(24, 4)


def test_model_that_squeezes_forecasts_one_row(tmp_path, monkeypatch):
    job = replace(create_job(), model=f"{__name__}:SqueezingForecaster", stage_count=1)
    save_config(job_path := tmp_path / "job.toml", job)
    safetensors.torch.save_file(nn.Linear(24, 4).state_dict(), tmp_path / "snapshot")
    forecaster = load_forecaster(tmp_path / "snapshot", job_path)
    history = np.random.default_rng(0).normal(size=(3, 24))
    expected = forecaster.predict_values(history)[:1]
    np.testing.assert_allclose(forecaster.predict_values(history[:1]), expected, atol=1e-5)
    monkeypatch.setattr(SqueezingLinear, "mixes_rows", True)
    with pytest.raises(InvalidInputError, match=r"returned shape \[4\]"):
        forecaster.predict_values(history[:1])


@pytest.mark.parametrize("dtype", ["uint8", "uint32", "uint64", "int8"])
def test_forecast_of_integers_equals_that_of_floats(tmp_path, dtype):
    save_config(job_path := tmp_path / "job.toml", job := create_job())
    forecaster = load_forecaster(start_pipeline(job).export(tmp_path / "snapshot"), job_path)
    history = np.random.default_rng(0).integers(-128 if dtype == "int8" else 0, 128, (3, 24), dtype)
    expected = forecaster.predict_values(history.astype(np.float64))
    np.testing.assert_array_equal(forecaster.predict_values(history), expected)


def test_forecast_with_another_hash_seed_is_refused(tmp_path, monkeypatch):
    save_config(job_path := tmp_path / "job.toml", job := create_job())
    monkeypatch.setattr(hash_seed, "_STARTUP_VALUE", "42")
    load_forecaster(snapshot := start_pipeline(job).export(tmp_path / "snapshot"), job_path)
    monkeypatch.setattr(hash_seed, "_STARTUP_VALUE", "")
    with pytest.raises(InvalidInputError, match="run this command with PYTHONHASHSEED=42"):
        load_forecaster(snapshot, job_path)


def test_forecast_uses_the_trained_parameters_under_every_reference(tmp_path):
    job = replace(create_job(), model=f"{__name__}:ListingForecaster", stage_count=1)
    save_config(job_path := tmp_path / "job.toml", job)
    safetensors.torch.save_file({"weight": torch.zeros(4, 24), "bias": torch.zeros(4)}, tmp_path / "snapshot")
    history = np.random.default_rng(0).normal(size=(2, 24))
    forecast = load_forecaster(tmp_path / "snapshot", job_path).predict_values(history)
    np.testing.assert_allclose(forecast, np.tile(compute_normalization(history)[0], 4))


@pytest.mark.parametrize(
    ("options", "message"),
    [({"output_width": 1}, r"returned shape \[32, 1\], expected .* \[32, 4\]"), ({"horizon": 0}, "horizon")],
)
def test_invalid_dimensions_are_refused(options, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(create_job(**options))


class FirstBatchOffset(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("offset", None)

    def forward(self, inputs):
        if self.offset is None:
            self.offset = inputs.detach().abs().mean(0)
        return inputs - self.offset


class OffsetForecaster(FeatureForecaster):
    def build_stage(self, stage, stage_count):
        layers = [lambda: nn.Linear(24, 16), FirstBatchOffset, lambda: nn.Linear(16, 4), FirstBatchOffset]
        return split_sequential(layers, stage, stage_count)


def test_forecast_has_the_trained_value_of_a_buffer_that_starts_as_none(tmp_path, data_path):
    job = replace(create_job(), model=f"{__name__}:OffsetForecaster", microbatch_count=1)
    save_config(job_path := tmp_path / "job.toml", job)
    pipeline = start_pipeline(job)
    pipeline.run_step(decode_batch(list_batches(job, data_path, 1)[0]))
    pipeline.export(snapshot := tmp_path / "snapshot")
    forecaster, windows = load_forecaster(snapshot, job_path), np.random.default_rng(0).normal(size=(32, 28))
    history, targets = np.hsplit(windows, [24])
    errors = np.abs(forecaster.predict_values(history) - targets) / compute_normalization(history)[1]
    batch = build_window_batch(windows, np.ones(windows.shape, bool), forecaster.options)
    assert errors.mean() == pytest.approx(pipeline.run_step(batch).loss, rel=1e-4)


def start_legacy_pipeline(job):
    """Only earlier releases train attributes and non-persistent buffers."""
    job = replace(job, compute_version=2, build_version=2, training_mode=True, fused_recurrence=True)
    return LocalPipeline(resolve_stage_layers(job))


class TransientState(nn.Module):
    """Keeps state of the given `kind` outside its `state_dict`."""

    def __init__(self, kind):
        super().__init__()
        self.kind, self.call_count, self.hidden = kind.removeprefix("carried_"), 0, None
        self.carries_rows = kind.startswith("carried_")
        self.register_buffer("offset", torch.zeros(16) if kind == "filled" else None, persistent=False)

    def forward(self, inputs):
        if self.offset is None:
            self.offset = inputs.detach().abs().mean(0) if self.kind == "lazy" else torch.ones(16)
        if self.kind == "filled" and not self.offset.any():
            self.offset.copy_(inputs.detach().abs().mean(0))
        gain = 1 + self.call_count if self.kind == "counter" else 1
        gain += self.kind == "late" and self.call_count >= 5
        self.call_count += self.training
        if self.hidden is not None:
            inputs = inputs + self.hidden
        if self.carries_rows and self.training:
            self.hidden = inputs.detach()
        return (inputs - self.offset) * gain


class TransientForecaster(FeatureForecaster):
    def __init__(self, kind):
        super().__init__()
        self.layers = [lambda: nn.Linear(24, 16), lambda: TransientState(kind), lambda: nn.Linear(16, 16)]
        self.layers += [lambda: TransientState(kind), lambda: nn.Linear(16, 4)]

    def build_stage(self, stage, stage_count):
        return split_sequential(self.layers, stage, stage_count)


class TransientModuleForecaster(TransientForecaster, ModuleModel):
    build_stage = ModuleModel.build_stage

    def build_module(self):
        return nn.Sequential(*(build() for build in self.layers))


@pytest.mark.parametrize("model_class", [TransientForecaster, TransientModuleForecaster])
@pytest.mark.parametrize("kind", ["lazy", "filled", "counter", "constant"])
def test_forecast_has_the_trained_state_outside_the_state_dict(tmp_path, data_path, model_class, kind):
    job = replace(create_job(kind=kind), model=f"{__name__}:{model_class.__name__}", microbatch_count=1)
    save_config(job_path := tmp_path / "job.toml", job)
    pipeline = start_legacy_pipeline(job)
    pipeline.run_step(decode_batch(list_batches(job, data_path, 1)[0]))
    pipeline.export(weights := tmp_path / "weights")
    pipeline.export(full_state := tmp_path / "full_state", full_state=True)
    forecaster, windows = (
        load_forecaster(full_state, job_path),
        np.random.default_rng(0).normal(size=(32, 28)),
    )
    history, targets = np.hsplit(windows, [24])
    forecast = forecaster.predict_values(history)
    errors = np.abs(forecast - targets) / compute_normalization(history)[1]
    batch = build_window_batch(windows, np.ones(windows.shape, bool), forecaster.options)
    assert errors.mean() == pytest.approx(pipeline.run_step(batch).loss, rel=1e-5)
    if kind == "constant":
        np.testing.assert_array_equal(load_forecaster(weights, job_path).predict_values(history), forecast)
    else:
        with pytest.raises(InvalidInputError, match="--full-state"):
            load_forecaster(weights, job_path)


class LateGain(nn.Module):
    """Its gain changes after five steps, or with `rare`, in a branch that the example batch misses."""

    def __init__(self, kind):
        super().__init__()
        self.kind, self.gain, self.linear = kind, 1.0, nn.Linear(24, 4)
        self.register_buffer("count", torch.tensor(0), persistent=False)

    def forward(self, inputs):
        if self.training and self.kind == "assigned_buffer":
            self.count = self.count + 1
        elif self.training:
            self.count += 1
        is_due = {"gated": self.count >= 5, "once": self.count == 4, "rare": inputs.diff().abs().mean() < 0.5}
        if self.training and is_due.get(self.kind):
            self.gain = 2.0
        return self.linear(inputs) * (2 if "buffer" in self.kind and self.count >= 5 else self.gain)


class LateForecaster(FeatureForecaster):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def build_stage(self, stage, stage_count):
        self.layer = LateGain(self.kind)
        return self.layer

    def create_scheduler(self, optimizer):
        def compute_factor(step):
            if self.kind == "scheduler" and step >= 5:
                self.layer.gain = 2.0
            return 1.0

        return torch.optim.lr_scheduler.LambdaLR(optimizer, compute_factor)


@pytest.mark.parametrize("kind", ["once", "rare"])
def test_state_that_a_weights_only_export_would_lack_halts_the_job(data_path, kind):
    job = replace(create_job(kind=kind), model=f"{__name__}:CountingForecaster", stage_count=1)
    pipeline = start_pipeline(job)
    with pytest.raises(InvalidInputError, match=r"rule 'state': .*module\.gain"):
        for batch in list_batches(job, data_path, 5):
            pipeline.run_step(decode_batch(batch))
        pipeline.run_step(pipeline.executors[0].built.model.create_example_batch())


class CountingForecaster(LateForecaster):
    def build_stage(self, stage, stage_count):
        layer = LateGain(self.kind)
        layer.register_buffer("count", layer.count, persistent=True)
        return layer


@pytest.mark.parametrize("kind", ["late", "buffer", "assigned_buffer", "gated", "scheduler"])
def test_weights_only_export_without_late_state_is_refused(tmp_path, data_path, kind):
    name, stage_count = ("TransientForecaster", 2) if kind == "late" else ("LateForecaster", 1)
    job = replace(
        create_job(kind=kind), model=f"{__name__}:{name}", microbatch_count=1, stage_count=stage_count
    )
    save_config(job_path := tmp_path / "job.toml", job)
    pipeline = start_legacy_pipeline(job)
    for batch in list_batches(job, data_path, 5):
        if pipeline.step == 3:
            load_forecaster(pipeline.export(tmp_path / "early_snapshot"), job_path)
        pipeline.run_step(decode_batch(batch))
    pipeline.export(snapshot := tmp_path / "snapshot")
    with pytest.raises(InvalidInputError, match="--full-state"):
        load_forecaster(snapshot, job_path)


@pytest.mark.parametrize("model_class", [TransientForecaster, TransientModuleForecaster])
@pytest.mark.parametrize("kind", ["lazy", "constant"])
def test_forecast_omits_the_state_of_the_training_rows(tmp_path, data_path, model_class, kind):
    history, forecasts = np.random.default_rng(0).normal(size=(3, 24)), []
    for name in (kind, f"carried_{kind}"):
        job = replace(create_job(kind=name), model=f"{__name__}:{model_class.__name__}", microbatch_count=1)
        save_config(job_path := tmp_path / f"{name}.toml", job)
        pipeline = start_legacy_pipeline(job)
        pipeline.run_step(decode_batch(list_batches(job, data_path, 1)[0]))
        pipeline.export(full_state := tmp_path / name, full_state=True)
        forecasts.append(load_forecaster(full_state, job_path).predict_values(history))
    np.testing.assert_array_equal(*forecasts)
    pipeline.export(weights := tmp_path / "weights")
    if kind == "constant":
        np.testing.assert_array_equal(
            load_forecaster(weights, job_path).predict_values(history), forecasts[0]
        )
    else:
        with pytest.raises(InvalidInputError, match="--full-state"):
            load_forecaster(weights, job_path)


class MixedState(nn.Linear):
    def __init__(self, is_count_used):
        super().__init__(24, 4)
        self.state, self.is_count_used = None, is_count_used

    def forward(self, inputs):
        state = self.state or {"hidden": 0.0, "step_count": 0}
        output = super().forward(inputs) + state["hidden"]
        if self.training:
            self.state = {"hidden": output.detach(), "step_count": state["step_count"] + 1}
        return output * (1 + state["step_count"] * self.is_count_used)


class MixedStateForecaster(LateForecaster):
    def build_stage(self, stage, stage_count):
        return MixedState(self.kind == "used")


def train_one_step(model_class, tmp_path, data_path, **options):
    model = f"{__name__}:{model_class.__name__}"
    job = replace(create_job(**options), model=model, microbatch_count=1, stage_count=1)
    save_config(job_path := tmp_path / "job.toml", job)
    (pipeline := start_legacy_pipeline(job)).run_step(decode_batch(list_batches(job, data_path, 1)[0]))
    return pipeline, job_path


@pytest.mark.parametrize("kind", ["used", "unused"])
def test_trained_state_in_the_attribute_of_the_training_rows_is_refused(tmp_path, data_path, kind):
    pipeline, job_path = train_one_step(MixedStateForecaster, tmp_path, data_path, kind=kind)
    pipeline.export(full_state := tmp_path / "full_state", full_state=True)
    with pytest.raises(InvalidInputError, match="separate") if kind == "used" else contextlib.nullcontext():
        load_forecaster(full_state, job_path)


class PatchState(nn.LSTMCell):
    """Its state has two rows for each row of the batch."""

    def __init__(self):
        super().__init__(12, 2)
        self.state = None

    def forward(self, inputs):
        hidden, cell = super().forward(inputs.reshape(-1, 12), self.state)
        if self.training:
            self.state = (hidden.detach(), cell.detach())
        return hidden.reshape(-1, 4)


class PatchStateForecaster(FeatureForecaster):
    def build_stage(self, stage, stage_count):
        return PatchState()


def test_forecast_omits_a_state_with_several_rows_for_each_training_row(tmp_path, data_path):
    pipeline, job_path = train_one_step(PatchStateForecaster, tmp_path, data_path)
    forecaster = load_forecaster(pipeline.export(tmp_path / "full_state", full_state=True), job_path)
    assert forecaster.predict_values(np.ones((3, 24))).shape == (3, 4)


class FlaggedState(nn.Linear):
    def __init__(self):
        super().__init__(24, 4)
        self.hidden, self.has_hidden, self.step_count = None, False, 0

    def forward(self, inputs):
        output = (super().forward(inputs) + (self.hidden if self.has_hidden else 0)) * (1 + self.step_count)
        if self.training:
            self.hidden, self.has_hidden, self.step_count = output.detach(), True, self.step_count + 1
        return output


class FlaggedStateForecaster(FeatureForecaster):
    def build_stage(self, stage, stage_count):
        return FlaggedState()


def test_forecast_omits_the_flag_of_the_state_of_the_training_rows(tmp_path, data_path):
    pipeline, job_path = train_one_step(FlaggedStateForecaster, tmp_path, data_path)
    forecaster = load_forecaster(pipeline.export(tmp_path / "full_state", full_state=True), job_path)
    assert forecaster.predict_values(np.ones((3, 24))).shape == (3, 4)
    assert [change.name for change in forecaster.find_changes().values()] == ["step_count", "training"]
    with pytest.raises(InvalidInputError, match="--full-state"):
        load_forecaster(pipeline.export(tmp_path / "weights"), job_path)


class NamespaceOffset(nn.Module):
    def __init__(self):
        super().__init__()
        self.arguments = argparse.Namespace(offset=None)

    def forward(self, inputs):
        if self.arguments.offset is None:
            self.arguments.offset = inputs.abs().mean().item()
        return inputs - self.arguments.offset


class NamespaceForecaster(FeatureForecaster):
    def build_stage(self, stage, stage_count):
        layers = [NamespaceOffset, lambda: nn.Linear(24, 16), lambda: nn.Linear(16, 4)]
        return split_sequential(layers, stage, stage_count)


def test_forecast_has_the_trained_value_in_an_argparse_namespace_or_is_refused(tmp_path, data_path):
    job = replace(create_job(), model=f"{__name__}:NamespaceForecaster", microbatch_count=1)
    save_config(job_path := tmp_path / "job.toml", job)
    with contextlib.suppress(InvalidInputError):
        build_manifest(job)
        pipeline = start_pipeline(job)
        pipeline.run_step(decode_batch(list_batches(job, data_path, 1)[0]))
        pipeline.export(full_state := tmp_path / "full_state", full_state=True)
        forecaster = load_forecaster(full_state, job_path)
        windows = np.random.default_rng(0).normal(size=(32, 28))
        history, targets = np.hsplit(windows, [24])
        errors = np.abs(forecaster.predict_values(history) - targets) / compute_normalization(history)[1]
        batch = build_window_batch(windows, np.ones(windows.shape, bool), forecaster.options)
        assert errors.mean() == pytest.approx(pipeline.run_step(batch).loss, rel=1e-5)
