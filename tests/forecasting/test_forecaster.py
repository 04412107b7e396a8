"""The forecaster learns, is scored as documented, and has the sizes that a job requests."""

import io
import itertools
import json
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import safetensors.torch
import torch

from livestage.cli.main import main
from livestage.compute.model import load_model
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.jobs import (
    create_dense_job,
    create_forecaster_job,
    create_sized_job,
    iterate_batches,
    iterate_series_batches,
)
from livestage.forecasting.options import ForecasterOptions, get_forecaster_options
from livestage.forecasting.scoring import evaluate_forecaster
from livestage.forecasting.series import Series
from livestage.forecasting.synthetic import generate_traffic
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples"


def compute_loss(model, module, payload):
    batch = safetensors.torch.load(payload)
    inputs = model.get_inputs(batch)
    return model.compute_loss(module(*inputs) if isinstance(inputs, tuple) else module(inputs), batch)


def test_trained_snapshot_beats_the_naive_forecasts_on_unseen_traffic(tmp_path, capsys):
    job = create_forecaster_job(1, decay_steps=200, log_scale=True)
    torch.manual_seed(0)
    model = load_model(job)
    module = model.build_stage(0, 1)
    snapshot = tmp_path / "model.safetensors"

    def evaluate_module():
        safetensors.torch.save_file(module.state_dict(), snapshot)
        main_arguments = ["evaluate", str(snapshot), "--json", "--train-fraction", "0.95"]
        with pytest.raises(SystemExit, match="0"):
            main(main_arguments)
        return json.loads(capsys.readouterr().out)

    assert evaluate_module()["improvement"] < 0.05
    optimizer = model.create_optimizer(module)
    scheduler = model.create_scheduler(optimizer)
    for payload in itertools.islice(iterate_series_batches(job, generate_traffic(0), 0, 0.8), 200):
        optimizer.zero_grad()
        compute_loss(model, module, payload).backward()
        optimizer.step()
        scheduler.step()
    evaluation = evaluate_module()
    assert evaluation["log_scale"]
    assert evaluation["improvement"] > 0.1


def test_scores_equal_a_direct_computation():
    class MeanForecaster:
        options = ForecasterOptions(patch_count=1, patch_length=5, horizon=3)

        def predict_values(self, history, *_):
            return history.mean(axis=1, keepdims=True)

    generator = np.random.default_rng(0)
    values, is_observed = generator.normal(size=203), generator.random(203) < 0.7
    is_observed[[0, -1]] = True
    filled = values[np.maximum.accumulate(np.where(is_observed, np.arange(203), 0))]
    errors = [
        np.abs(
            np.array([filled[origin - 4 : origin + 1].mean(), filled[origin], filled[slot - 24]])
            - values[slot]
        )
        for origin in range(161, 200)
        for slot in range(origin + 1, origin + 4)
        if is_observed[slot]
    ]
    expected = np.mean(errors, axis=0) / values[:162][is_observed[:162]].std()

    series = Series("a", np.flatnonzero(is_observed), values[is_observed], 3600)
    constant = Series("constant", np.arange(203), np.ones(203), 3600)
    evaluation = evaluate_forecaster(MeanForecaster(), [series, constant])
    assert [evaluation.mean.model, evaluation.mean.last_value, evaluation.mean.day_before] == pytest.approx(
        expected
    )
    assert evaluation.improvement == pytest.approx(1 - expected[0] / expected[1:].min())
    assert evaluation.skipped_series == ["constant"]


def save_constant_forecaster(path, output, **options):
    """Save a model that forecasts the last value plus `output` mean absolute deviations."""
    weights = (
        load_model(create_forecaster_job(1, patch_count=2, horizon=3, **options))
        .build_stage(0, 1)
        .state_dict()
    )
    weights["head.projection.weight"].zero_()
    weights["head.projection.bias"].copy_(torch.tensor(output))
    safetensors.torch.save_file(weights, path)
    return path


@pytest.mark.parametrize(
    ("slots", "has_score"),
    [(np.r_[:100], False), (np.r_[:320], False), (np.r_[:100, 1000:1100], False), (np.r_[:400], True)],
    ids=["hours", "barely_a_day", "gap", "enough"],
)
def test_day_before_is_scored_only_if_the_data_has_that_day(tmp_path, slots, has_score):
    forecaster = load_forecaster(save_constant_forecaster(tmp_path / "snapshot", 0))
    evaluation = evaluate_forecaster(forecaster, [Series("a", slots, np.sin(slots), 300)])
    assert (evaluation.mean.day_before is not None) == has_score


def test_only_a_series_with_negative_values_has_negative_forecasts(tmp_path):
    forecaster = load_forecaster(save_constant_forecaster(tmp_path / "snapshot", [-5, -1, 1]))
    history = np.tile([[0.0, 2.0], [-1.0, 1.0]], 24)
    assert forecaster.predict_values(history).tolist() == [[0, 1, 3], [-4, 0, 2]]


@pytest.mark.parametrize(("log_scale", "expected"), [(False, [0, 99, 198]), (True, [0, 99, 9999])])
@pytest.mark.parametrize("time_form", ["dates", "index", "time_table"])
def test_forecast_command_continues_each_series_in_its_unit(tmp_path, capsys, log_scale, expected, time_form):
    snapshot = save_constant_forecaster(tmp_path / "snapshot", [-3, 0, 2], log_scale=log_scale)
    (directory := tmp_path / "data").mkdir()
    times = pd.DataFrame({"time": pd.date_range("2024-01-01", periods=48, freq="h"), "id_time": range(48)})
    table = times[["time" if time_form == "dates" else "id_time"]].assign(
        received=[0, 99] * 24, sent=[0, 99] * 24
    )
    table.to_csv(directory / "link.csv", index=False)
    if time_form == "time_table":
        times.to_csv(directory / "times.csv", index=False)
    with pytest.raises(SystemExit, match="0"):
        main(["forecast", str(snapshot), "--data", str(directory)])
    output = pd.read_csv(io.StringIO(capsys.readouterr().out))
    next_times = [48, 49, 50] if time_form == "index" else [f"2024-01-03T0{hour}:00:00Z" for hour in range(3)]
    assert output.to_dict("list") == {
        "series": ["link/received"] * 3 + ["link/sent"] * 3,
        "time": next_times * 2,
        "value": pytest.approx(expected * 2),
    }


def test_schema_file_applies_to_forecast_and_to_a_scenario_s_batches(tmp_path, capsys):
    snapshot = save_constant_forecaster(tmp_path / "snapshot", [0, 0, 0])
    table = pd.DataFrame({"step": range(96), "disk_used": np.arange(96) ** 2})
    table.to_csv(data_path := tmp_path / "a.csv", index=False)
    with pytest.raises(InvalidInputError, match="rising_gauge"):
        iterate_batches(create_forecaster_job(), data_path, 0)
    (schema_path := tmp_path / "schema.toml").write_text('columns.disk_used = "rising_gauge"')
    assert next(iterate_batches(create_forecaster_job(), data_path, 0, schema_path))
    with pytest.raises(SystemExit, match="0"):
        main(["forecast", str(snapshot), "--data", str(data_path), "--schema", str(schema_path)])
    assert capsys.readouterr().out.splitlines()[1] == f"a/disk_used,96,{95.0**2}"


def test_snapshot_alone_rebuilds_an_expert_model(tmp_path):
    job = create_forecaster_job(2, expert_count=3, hidden_width=[8, 12], horizon=5, attention_width=6)
    model = load_model(job)
    stages = [model.build_stage(stage, 2) for stage in range(2)]
    safetensors.torch.save_file(stages[0].state_dict() | stages[1].state_dict(), tmp_path / "snapshot")
    history = np.tile([-1.0, 1.0], (4, model.options.context_length // 2))
    expected = stages[1](*stages[0](torch.tensor(history - 1).float(), torch.arange(4) % 3)) + 1
    actual = load_forecaster(tmp_path / "snapshot").predict_values(history)
    np.testing.assert_allclose(actual, expected.detach().numpy(), atol=1e-6)

    safetensors.torch.save_file(stages[1].state_dict(), tmp_path / "snapshot")
    with pytest.raises(InvalidInputError, match="is not of the built-in forecaster"):
        load_forecaster(tmp_path / "snapshot")


@pytest.mark.parametrize("is_mostly_frozen", [False, True])
@pytest.mark.parametrize(
    ("stage_count", "state_mb", "activation_mb", "step_period_s"),
    [
        (24, 15, 0.16, 2),
        (96, 15, 0.16, 2),
        (6, 15, 0.16, 0),
        (4, 3, 0.16, 1),
        (3, 1500, 16, 2),
        (1, 0.2, 0.05, 1),
    ],
)
def test_sized_job_has_the_requested_sizes(
    tmp_path, stage_count, state_mb, activation_mb, step_period_s, is_mostly_frozen
):
    sizes = (stage_count, int(state_mb * 1e6), int(activation_mb * 1e6), step_period_s)
    job = create_sized_job(*sizes, is_mostly_frozen=is_mostly_frozen)
    save_config(tmp_path / "job.toml", job)
    assert load_config(tmp_path / "job.toml", JobConfig) == create_sized_job(
        *sizes, is_mostly_frozen=is_mostly_frozen
    )
    model, options = load_model(job), get_forecaster_options(job)
    for stage in {0, stage_count // 2, stage_count - 1}:
        with torch.device("meta"):
            parameters = list(model.build_stage(stage, stage_count).parameters())
        trained_bytes = sum(12 * parameter.numel() for parameter in parameters if parameter.requires_grad)
        frozen_bytes = sum(4 * parameter.numel() for parameter in parameters if not parameter.requires_grad)
        assert trained_bytes + frozen_bytes == pytest.approx(state_mb * 1e6, rel=0.05)
        assert frozen_bytes > trained_bytes if is_mostly_frozen else frozen_bytes == 0
    payload = next(iterate_batches(job, None, 0))
    with torch.device("meta"):
        embedding = model.build_stage(0, stage_count).embedding
    hidden = embedding(safetensors.torch.load(payload)["history"].to("meta"))
    assert hidden.nbytes == pytest.approx(activation_mb * 1e6, rel=0.05)
    assert state_mb < 1 or len(payload) < 0.06 * hidden.nbytes
    assert (options.expert_count > 1) == (state_mb == 1500)


@pytest.mark.parametrize(("step_period_s", "has_experts"), [(1.0, False), (0.002, True)])
def test_every_weight_of_a_sized_job_gets_a_gradient_in_every_step(step_period_s, has_experts):
    job = create_sized_job(3, 1_500_000, 160_000, step_period_s)
    assert (get_forecaster_options(job).expert_count > 1) == has_experts
    torch.manual_seed(0)
    model = load_model(job)
    module = model.build_stage(0, 1)
    for payload in itertools.islice(iterate_batches(job, None, 0), 3):
        module.zero_grad()
        compute_loss(model, module, payload).backward()
        for name, parameter in module.named_parameters():
            assert name == "head.projection.bias" or (parameter.grad != 0).float().mean() > 0.99, name


def test_dense_job_has_the_requested_width_and_tokens():
    job = create_dense_job(3, width=64, token_count=128)
    model = load_model(job)
    history = safetensors.torch.load(next(iterate_batches(job, None, 0)))["history"]
    assert model.build_stage(0, 3)(history).flatten(0, 1).shape == (128, 64)
    assert sum(parameter.numel() for parameter in model.build_stage(1, 3).parameters()) == 12 * 64**2 + 2 * 64


def test_synthetic_batches_follow_the_seed_and_traffic_is_uneven():
    def list_batches(seed):
        return list(itertools.islice(iterate_batches(create_forecaster_job(), None, seed), 3))

    assert list_batches(1) == list_batches(1)
    assert len({*list_batches(1), *list_batches(2)}) == 6
    traffic = generate_traffic(1)
    means = [series.values.mean() for series in traffic]
    assert max(means) > 100 * min(means)
    assert any(len(series.slots) < series.slot_count for series in traffic)


@pytest.mark.parametrize("values", [np.zeros(50), np.full(50, 6e10), np.repeat([0, 1e90], 25)])
def test_degenerate_series_give_finite_batches(values):
    payload = next(
        iterate_series_batches(create_forecaster_job(), [Series("a", np.arange(50), values, 60)], 0)
    )
    assert all(tensor.isfinite().all() for tensor in safetensors.torch.load(payload).values())


@pytest.mark.parametrize(
    ("create_job", "message"),
    [
        (lambda: create_forecaster_job(width=0), r"'width': 0.*\$\.width"),
        (lambda: create_forecaster_job(depth=2), "unknown field `depth`"),
        (
            lambda: create_forecaster_job(3, hidden_width=[4]),
            "hidden_width has 1 values, but block_count is 3",
        ),
        (lambda: load_model(create_forecaster_job(3, block_count=2)).build_stage(0, 3), "block_count is 2"),
        (lambda: create_sized_job(3, 100, 160_000, 1), "state_bytes=100 "),
        (lambda: create_dense_job(3, 64, 100), "token_count is 100"),
    ],
)
def test_invalid_job_names_the_field_and_the_value(create_job, message):
    with pytest.raises(InvalidInputError, match=message):
        create_job()


@pytest.mark.parametrize(
    "path", sorted(EXAMPLE_DIRECTORY.glob("forecaster*.toml")), ids=lambda path: path.name
)
def test_example_job_computes_a_loss(path):
    job = load_config(path, JobConfig)
    model = load_model(job)
    module = torch.nn.Sequential(
        *(model.build_stage(stage, job.stage_count) for stage in range(job.stage_count))
    )
    assert 0 < compute_loss(model, module, next(iterate_batches(job, None, 0))) < 5
