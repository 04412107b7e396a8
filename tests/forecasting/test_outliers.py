"""Forecasts and scores of series that have outliers, outages, revised plans or a short history."""

from types import SimpleNamespace

import numpy as np
import pytest
import torch

from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.schema import Role, Schema
from livestage.forecasting.batcher import WindowBatcher
from livestage.forecasting.dataset import load_series
from livestage.forecasting.evaluation import Forecaster
from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.forecast import iterate_forecasts, iterate_groups
from livestage.forecasting.model import TrafficForecaster
from livestage.forecasting.outliers import mark_outliers
from livestage.forecasting.planning_options import Planning
from livestage.forecasting.proposal import propose_series
from livestage.forecasting.scoring import evaluate_forecaster
from livestage.forecasting.series import Series
from livestage.forecasting.windows import WindowOptions, restore_values
from livestage.protocol.batches import decode_batch


def create_traffic(count=672, level=1000.0):
    noise = np.random.default_rng(0).normal(0, 0.03, count)
    return level * (1 + 0.6 * np.sin(2 * np.pi * np.arange(count) / 96) + noise)


def create_series(values, name="a"):
    return Series(name, np.arange(len(values)), values, 900.0)


def forecast_from_snapshot(model, module, series):
    return [row.value for row in iterate_forecasts(Forecaster(model, module), [series])]


def forecast_from_fleet(model, module, series):
    def predict(build_batches, result_kind):
        return [module(torch.tensor(batch["history"])).detach().numpy() for batch in build_batches(None)], 1

    fleet = FleetForecaster.__new__(FleetForecaster)
    fleet.options, fleet._client, fleet._predict_options = model.options, SimpleNamespace(predict=predict), {}
    fleet._follow_update = lambda manifest: False
    return fleet.forecast_series(lambda _: [series]).forecasts[0].values[:, 0]


@pytest.mark.parametrize("forecast", [forecast_from_snapshot, forecast_from_fleet])
@pytest.mark.parametrize(
    ("slots", "factor", "log_scale"),
    [
        ([-1], 100, False),
        ([-1], 10, False),
        ([-1], -100, False),
        ([-3, -2, -1], 1e4, False),
        ([-2], 100, False),
        ([-300, -96, -40], 1e6, False),
        (range(-60, -54), 1e6, False),
        ([*range(-60, -36), -1], 100, False),
        ([-3, -30, -41, -77, -90, -126, -180, -201, -260, -311], 1e6, False),
        (range(-40, -16), 100, True),
        ([-200, -199, -60, -59], 1e6, False),
        ([-1], 0, True),
        ([-1], 1e6, True),
        ([-1], 30, True),
        (range(-110, -10), 0, True),
        (range(-36, -12), 1e-6, True),
        ([*range(-136, -106), *range(-80, -56)], 0, True),
        ([*range(-300, -280), *range(-136, -106), -1], 0, True),
        ([-300, -200, -150, -70, -30], 1e4, False),
    ],
)
def test_outlier_is_forecast_as_a_gap_is(forecast, slots, factor, log_scale):
    model, values = TrafficForecaster(log_scale=log_scale, block_count=1), create_traffic(level=1e9)
    module, kept = model.build_stage(0, 1), np.delete(np.arange(672), slots)
    filled = Series("a", kept, values[kept], 900.0).get_values(np.arange(672))[0]
    values[slots] *= factor
    expected = forecast(model, module, create_series(filled))
    np.testing.assert_array_equal(forecast(model, module, create_series(values)), expected)


@pytest.mark.parametrize(
    ("slots", "factor"),
    [
        ([], 1),
        ([-1], 2),
        (range(-4, 0), 100),
        (range(-50, 0), 100),
        (range(-50, 0), 0),
        ([*range(-30, -2), -1], 1000),
        ([*range(-30, -2), -1], 0),
        (range(20, 336, 96), 100),
    ],
)
@pytest.mark.parametrize("log_scale", [False, True])
def test_new_level_or_daily_peak_is_no_outlier(slots, factor, log_scale):
    values = create_traffic(336)
    values[list(slots)] *= factor
    values = np.log1p(values) if log_scale else values
    assert not mark_outliers(values[None], log_scale).any()
    assert not mark_outliers(values[None], log_scale, [(create_series(values), 336)]).any()


def test_nightly_zeros_stay_and_bound_a_forecast_with_log_scale():
    history = np.log1p(create_traffic(336, 1e9) * (np.arange(336) % 96 > 20))[None]
    assert not mark_outliers(history, True).any()
    forecast = restore_values(history, np.array([[-0.5, 1.0]]), log_scale=True)[0]
    assert forecast[0] < history[0, -1] and forecast[1] == pytest.approx(history.max() + np.log(2))


def create_median_forecaster(log_scale):
    """Its interval is 5% around the value of the day before."""

    def predict_values(history, *_):
        spread = np.array([-0.05, 0, 0.05])
        values = history[:, -96:-84, None]
        return values + spread if log_scale else values * (1 + spread)

    options = WindowOptions(336, 12, 1, log_scale, Planning(quantiles=(0.1, 0.5, 0.9)))
    return SimpleNamespace(options=options, predict_values=predict_values)


@pytest.mark.parametrize("log_scale", [False, True])
@pytest.mark.parametrize(
    ("slots", "factor"), [(range(-9, -6), 0), (range(-108, -96), 0), (range(-9, -6), 1e6)]
)
def test_missed_outage_or_outlier_widens_no_quantile_beyond_the_traffic(log_scale, slots, factor):
    highest = (values := create_traffic(level=1e9)).max()
    values[slots] *= factor
    rows = list(iterate_forecasts(create_median_forecaster(log_scale), [create_series(values)]))
    assert all(1.2 * row.value < row.quantiles[-1] <= 2.2 * highest for row in rows)


def test_validation_has_unclipped_targets_and_no_constant_history(tmp_path):
    values = np.concatenate([np.zeros(40), 1000 + np.arange(40) % 2, [1e6], 1000 + np.arange(19) % 2])
    lines = [f"{1_800_000_000 + 900 * index},{value}\n" for index, value in enumerate(values)]
    (path := tmp_path / "a.csv").write_text("".join(["time,load\n", *lines]))
    batcher = WindowBatcher(WindowOptions(2, 1, 1000, False), None, 0, Notices())
    source = open_source(path, Schema(), Notices(), propose_series)
    batch = decode_batch(batcher.build_validation_batches(source, 0.0, 1)[0])
    assert batch["target"][batch["is_observed"]].max() == pytest.approx(1e6, rel=0.01)
    assert (batch["is_observed"][:, 0] == batch["history"].any(axis=1)).all()


def test_baseline_is_compared_on_the_series_that_have_it():
    forecaster = SimpleNamespace(
        options=WindowOptions(8, 12, 1, False),
        predict_values=lambda history, *_: history[:, -1:].repeat(12, 1),
    )
    older = [create_series(create_traffic(96 * 10), name) for name in "ab"]
    expected = evaluate_forecaster(forecaster, older)
    actual = evaluate_forecaster(forecaster, [*older, create_series(create_traffic(96), "new")])
    assert actual.improvement == pytest.approx(expected.improvement) and actual.improvement < -1
    daily, weekly = actual.partial_means
    assert (daily.name, daily.model) == ("mean of the 2 with day before", expected.mean.model)
    assert weekly.week_before == expected.mean.week_before is not None


def test_horizon_is_scored_without_the_hindsight_of_a_revised_plan(tmp_path):
    """The load is the known column's last value, and the model forecasts that column."""
    values, lines = create_traffic(200, 10).round(2), ["time,cell,load,weather\n"]
    lines += (f"{1_800_000_000 + 900 * index},a,,{value + 5}\n" for index, value in enumerate(values))
    lines += (f"{1_800_000_000 + 900 * index},a,{value},{value}\n" for index, value in enumerate(values))
    (path := tmp_path / "a.csv").write_text("".join(lines))
    forecaster = SimpleNamespace(
        options=WindowOptions(8, 4, 1, False, Planning(known_columns=("weather",))),
        predict_values=lambda _, covariates, *__: np.sinh(covariates[:, 8:, 0].astype(np.float64)),
    )
    evaluation = evaluate_forecaster(forecaster, load_series(path, Schema(columns={"weather": Role.KNOWN})))
    assert evaluation.mean.model == pytest.approx(5 / values[:160].std(), rel=1e-3)


@pytest.mark.parametrize(
    ("interval_s", "slots", "factor", "log_scale"),
    [
        (300, range(50, 98), 0, True),
        (600, range(20, 44), 0, True),
        (300, range(50, 56), 100, False),
        (900, [20, 52], 100, False),
    ],
    ids=["one-idle-night", "two-idle-nights", "one-nightly-peak", "two-daily-peaks"],
)
def test_daily_pattern_reaches_the_model_and_other_faults_do_not(interval_s, slots, factor, log_scale):
    day = 86_400 // interval_s
    values = create_traffic(8 * day, 1e9)
    values[np.isin(np.arange(8 * day) % day, slots)] *= factor
    for fault_count in (0, 1):
        expected = np.log1p(values) if log_scale else values.copy()
        if fault_count:
            values[-20], expected[-20] = values[-20] * factor * 100, expected[-21]
        series = Series("a", np.arange(len(values)), values, interval_s)
        (group,) = iterate_groups([series], WindowOptions(336, 12, 1, log_scale))
        np.testing.assert_array_equal(group.latest.replace_outliers()[0], expected[-336:])


def test_further_series_changes_no_forecast_of_a_model_with_experts():
    model = TrafficForecaster(expert_count=2, block_count=1)
    forecaster = Forecaster(model, model.build_stage(0, 1))
    all_series = [create_series(create_traffic(), name) for name in "abcdefgh"]
    expected = [row.value for row in iterate_forecasts(forecaster, all_series[1:])]
    actual = [row.value for row in iterate_forecasts(forecaster, all_series)]
    np.testing.assert_allclose(actual[12:], expected, rtol=1e-5)
    assert len(set(expected[::12])) == 2, "both experts are used"


@pytest.mark.xfail(strict=True, reason="A surge within 20 times the usual range becomes a part of that range")
def test_last_outlier_after_a_surge_of_its_size_is_a_gap():
    values = create_traffic(336)
    values[-60:-48] = values[-1] = 20_000
    assert mark_outliers(values[None], False, [(create_series(values), 336)])[0, -1]


@pytest.mark.xfail(strict=True, reason="0 is within twice the usual range")
def test_last_value_of_zero_is_a_gap_without_log_scale():
    values = create_traffic(336)
    values[-1] = 0
    assert mark_outliers(values[None], False, [(create_series(values), 336)])[0, -1]


def test_two_outages_are_gaps_with_log_scale():
    values = create_traffic(336, 1e9)
    values[200:230] = values[300:324] = 0
    history = np.log1p(values)
    assert (mark_outliers(history[None], True, [(create_series(history), 336)])[0] == (values == 0)).all()
