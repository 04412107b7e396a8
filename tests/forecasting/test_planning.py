"""Quantiles, calendar features and known columns, for the built-in forecaster and a `WindowModel`."""

import csv
import io
from datetime import date, datetime
from pathlib import Path
from types import SimpleNamespace
from zoneinfo import ZoneInfo

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.compute.model import load_model
from livestage.feed.schema import Role, Schema
from livestage.forecasting.covariates import compute_covariates, load_holidays
from livestage.forecasting.dataset import load_series
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.forecast import iterate_forecasts
from livestage.forecasting.jobs import create_forecaster_job, iterate_batches
from livestage.forecasting.losses import compute_window_metrics
from livestage.forecasting.planning_options import Planning, load_forecaster_options
from livestage.forecasting.scoring import evaluate_forecaster
from livestage.forecasting.series import Series, build_series, create_grid
from livestage.forecasting.time_scales import SECONDS
from livestage.forecasting.window_model import WindowModel
from livestage.forecasting.windows import WindowOptions
from livestage.protocol.batches import decode_batch
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from tests.commands import ROOT, read_json, run_command
from tests.compute.composed import start_pipeline
from tests.forecasting.planning import (
    EVENT_INCREASE,
    NOISE_DEVIATION,
    START_TIME,
    EventForecaster,
    write_events,
)

SIZES = {"patch_count": 6, "patch_length": 4, "horizon": 4}
JOB = create_forecaster_job(2, **SIZES, quantiles=[0.1, 0.5, 0.9], known_columns=["Planned Event"])
WINDOW_JOB = replace(JOB, model="tests.forecasting.planning:EventForecaster", options={})
KNOWN_SCHEMA = Schema(columns={"planned_event": Role.KNOWN})
ROME = ZoneInfo("Europe/Rome")


def save_weights(path, job):
    safetensors.torch.save_file(load_model(job).build_stage(0, 1).state_dict(), path)
    return path


def read_forecasts(*arguments):
    result = run_command("forecast", *arguments)
    return list(csv.DictReader(io.StringIO(result.stdout))), result.stderr


def create_series(times):
    return build_series("a", create_grid("a", np.array(times, float), SECONDS), np.sin(times))


def test_model_learns_a_planned_event_and_the_spread_of_the_noise(tmp_path):
    job = replace(JOB, options=JOB.options | {"decay_steps": 500})
    data = write_events(tmp_path / "load.csv", 1500, [[0, 1, 1, 0], [1, 0, 0, 0]])
    model, batches = load_model(job), iterate_batches(job, data, 0)
    torch.manual_seed(0)
    optimizer = model.create_optimizer(module := model.build_stage(0, 1))
    scheduler = model.create_scheduler(optimizer)
    for _ in range(500):
        batch = safetensors.torch.load(next(batches))
        optimizer.zero_grad()
        model.compute_loss(module(*model.get_inputs(batch)), batch).backward()
        optimizer.step()
        scheduler.step()
    safetensors.torch.save_file(module.state_dict(), snapshot := tmp_path / "snapshot")

    rows, _ = read_forecasts(snapshot, "--data", data)
    assert list(rows[0]) == ["series", "time", "value", "q0.1", "q0.5", "q0.9"]
    assert [row["series"] for row in rows] == ["cell0/load"] * 4 + ["cell1/load"] * 4
    assert datetime.fromisoformat(rows[0]["time"]).timestamp() == START_TIME + 1500 * 3600
    for row, event in zip(rows, [0, 1, 1, 0, 1, 0, 0, 0], strict=True):
        assert float(row["q0.1"]) < float(row["q0.5"]) == float(row["value"]) < float(row["q0.9"])
        assert float(row["value"]) == pytest.approx(500 + EVENT_INCREASE * event, abs=4 * NOISE_DEVIATION)
    score = read_json("evaluate", snapshot, "--data", data)["mean"]
    assert score["model"] < score["linear"] / 4 and 0.7 < score["coverage"] < 0.9
    assert (
        "week before   linear  pinball  coverage" in run_command("evaluate", snapshot, "--data", data).stdout
    )


@pytest.mark.parametrize("job", [JOB, WINDOW_JOB], ids=["built-in", "window-model"])
def test_quantiles_do_not_cross_and_a_series_without_known_values_is_named(tmp_path, job):
    save_config(job_path := tmp_path / "job.toml", job)
    start_pipeline(job).export(snapshot := tmp_path / "snapshot")
    data = write_events(tmp_path / "load.csv", 50, [[0, 1, 1, 0], [1, "", 0, 0], [1, 0, 0], [0] * 9], 5)
    rows, notices = read_forecasts(snapshot, "--data", data, "--job", job_path)
    assert [row["series"] for row in rows] == ["cell0/load"] * 4 + ["cell3/load"] * 4
    assert "4 next slots: cell1/load, cell2/load, cell4/load" in notices
    assert all(float(row["q0.1"]) < float(row["value"]) < float(row["q0.9"]) for row in rows)

    all_series = load_series(write_events(data, 50, []), KNOWN_SCHEMA)
    with pytest.raises(
        InvalidInputError, match=r"no series, such as cell0/load, has numbers in known_columns"
    ):
        list(iterate_forecasts(load_forecaster(snapshot, job_path), all_series))


def test_stream_has_the_known_column_of_each_target_and_does_not_forecast_it(tmp_path):
    save_config(job_path := tmp_path / "job.toml", JOB)
    data = write_events(tmp_path / "load.csv", 200, [])
    result = run_command("feed", data, "--dry-run", job_path)
    assert "gauges, whose values are used: load\n" in result.stderr and "11 batches" in result.stdout
    batch = decode_batch(next(iterate_batches(JOB, data, 0)))
    is_event = batch["covariates"][:, 24:, 0] > 0
    is_high = batch["target"] > (batch["history"].min(axis=1) + batch["history"].max(axis=1))[:, None] / 2
    assert batch["is_observed"].sum() > 100 and (is_event == is_high)[batch["is_observed"]].all()
    data.write_text(data.read_text().replace("Planned Event", "other"))
    assert (
        "has 'planned_event', but the columns"
        in run_command("feed", data, "--dry-run", job_path, exit_code=1).stderr
    )


@pytest.mark.parametrize("month", [3, 10])
def test_calendar_follows_the_local_clock_through_a_change_and_a_gap(tmp_path, month):
    (path := tmp_path / "holidays").write_text(f"2027-{month:02}-29\n")
    planning = Planning(
        calendar=("time_of_day", "day_of_week", "holiday"), time_zone="Europe/Rome", holidays_file=str(path)
    )
    times = datetime(2027, month, 24, tzinfo=ROME).timestamp() + 900 * np.arange(-50, 1000)
    series = create_series(np.delete(times[50:500], np.s_[100:200]))
    expected = [
        [
            *(function(2 * np.pi * (item.hour + item.minute / 60) / 24) for function in (np.sin, np.cos)),
            *np.eye(7)[item.weekday()],
            item.day == 29,
        ]
        for item in (datetime.fromtimestamp(time, ROME) for time in times)
    ]
    np.testing.assert_allclose(
        compute_covariates(series, np.arange(-50, 1000), 9, planning)[0], expected, atol=1e-6
    )


def test_daily_series_continues_with_the_next_weekday_after_a_day_of_25_hours():
    series = create_series([datetime(2027, 10, day, tzinfo=ROME).timestamp() for day in range(1, 30)])
    planning = Planning(calendar=("day_of_week",), time_zone="Europe/Rome")
    weekdays = compute_covariates(series, np.arange(40), 9, planning)[0].argmax(axis=1)
    assert weekdays.tolist() == [(date(2027, 10, 1).weekday() + index) % 7 for index in range(40)]


def test_calendar_and_known_columns_use_the_dates_of_a_time_table(tmp_path):
    (tmp_path / "a.csv").write_text(
        "id_time,load,planned_event\n" + "".join(f"{i},{i * 7 % 11 + 0.5},{i % 3}\n" for i in range(60))
    )
    schema, planning = KNOWN_SCHEMA, Planning(calendar=("day_of_week",), known_columns=("planned_event",))
    with pytest.raises(InvalidInputError, match="has an index and no dates"):
        compute_covariates(load_series(tmp_path, schema)[0], np.arange(60), 9, planning)
    (tmp_path / "times.csv").write_text(
        "id_time,time\n" + "".join(f"{i},2026-11-{2 + i // 24:02} {i % 24:02}:00:00\n" for i in range(60))
    )
    covariates, is_known = compute_covariates(load_series(tmp_path, schema)[0], np.arange(62), 9, planning)
    assert covariates[:, :7].argmax(axis=1).tolist() == [index // 24 for index in range(62)]
    np.testing.assert_allclose(np.sinh(covariates[:60, 7]), np.arange(60) % 3, atol=1e-6)
    assert is_known.tolist() == [True] * 60 + [False] * 2


@pytest.mark.parametrize(
    ("text", "error"),
    [
        ("2027-12-26\n2027-12-25", None),
        ('\ufeffDate;Name\r\n"2027-12-25";Christmas Day\r\n\r\n# Italy\r\n2027-12-26,S. Stefano\r\n', None),
        ("25/12/2027\n", "line 1 starts with '25/12/2027'"),
        ("2027-12-25\nEaster\n", "line 2 starts with 'Easter'"),
        ("date\n", "has no line with a date"),
        (None, "cannot be read"),
    ],
)
def test_holidays_file_is_read_as_it_is_saved_or_refused(tmp_path, text, error):
    planning = Planning(calendar=("holiday",), holidays_file=str(path := tmp_path / "holidays.csv"))
    if text is not None:
        path.write_bytes(text.encode())
    if error is None:
        assert load_holidays(planning).astype("datetime64[D]").tolist() == [
            date(2027, 12, 25),
            date(2027, 12, 26),
        ]
        path.write_text("2028-01-01")
        assert len(load_holidays(planning)) == 1
    else:
        with pytest.raises(InvalidInputError, match=error):
            load_holidays(planning)


def test_snapshot_has_the_calendar_and_the_job_can_name_another_holidays_file(tmp_path, capsys):
    options = {
        "calendar": ["holiday"],
        "time_zone": "UTC-05:00",
        "holidays_file": "absent",
        "expert_count": 2,
    }
    job = create_forecaster_job(1, **SIZES, **options, quantiles=[0.9])
    forecaster = load_forecaster(snapshot := save_weights(tmp_path / "snapshot", job))
    assert forecaster.options.planning == load_forecaster_options(job).planning
    all_series = [create_series(START_TIME + 3600 * np.arange(48))]
    with pytest.raises(InvalidInputError, match="holidays_file 'absent' cannot be read"):
        list(iterate_forecasts(forecaster, all_series))
    (path := tmp_path / "holidays").write_text("2025-12-25")
    save_config(tmp_path / "job.toml", replace(job, options=job.options | {"holidays_file": str(path)}))
    assert len(list(iterate_forecasts(load_forecaster(snapshot, tmp_path / "job.toml"), all_series))) == 4
    assert "ends in 2025, so later days count as no holidays" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("options", "error"),
    [
        ({"quantiles": [0.9, 0.1]}, "expected increasing values"),
        ({"quantiles": [10, 90]}, r"< 1.0 - at `\$.quantiles\[0\]`"),
        ({"calendar": ["month"]}, "Invalid enum value 'month'"),
        ({"calendar": ["holiday"]}, "holidays_file need each other"),
        ({"holidays_file": "days.txt"}, "holidays_file need each other"),
        ({"time_zone": "Rome"}, "time_zone is 'Rome'"),
        ({"known_columns": ["Event", "event"]}, "expected each name once"),
        ({"known_columns": ["a" * 5000]}, "expected at most 4096"),
        ({"quantiles": [0.5], "planning": {}}, "unknown field `planning`"),
    ],
)
def test_invalid_option_is_refused(options, error):
    with pytest.raises(InvalidInputError, match=error):
        load_model(replace(JOB, options=options))


@pytest.mark.parametrize(
    "job",
    [
        create_forecaster_job(
            2, **SIZES | {"horizon": 5}, quantiles=[0.2], calendar=["day_of_week"], expert_count=2
        ),
        WINDOW_JOB,
        replace(JOB, model="tests.forecasting.serving:SqueezingForecaster", options={}),
    ],
    ids=["built-in", "window-model", "point-forecast"],
)
def test_shards_give_the_loss_and_the_weights_of_the_whole_batch(tmp_path, job):
    batch, weights = dict(load_model(job).create_example_batch()), []
    batch["is_observed"] = np.random.default_rng(0).random(batch["target"].shape) < 0.6
    batch["is_observed"][:2] = False
    for shard_count in (1, 2):
        sharded_job = replace(job, data_parallel_size=shard_count, microbatch_count=4)
        assert build_manifest(sharded_job).microbatch_count == 4
        pipeline = start_pipeline(sharded_job)
        for _ in range(3):
            pipeline.run_step(batch)
        pipeline.export(tmp_path / str(shard_count))
        weights.append(safetensors.torch.load_file(tmp_path / str(shard_count)))
    torch.testing.assert_close(*weights, rtol=0, atol=2e-5)


class RootMeanSquareForecaster(EventForecaster):
    source_modules = (__name__, *EventForecaster.source_modules)

    def compute_loss(self, output, batch):
        return (self.get_forecast(output)[..., 1] - batch["target"]).square().mean().sqrt()


def test_shards_refuse_another_loss_without_its_weight():
    job = replace(WINDOW_JOB, model=f"{__name__}:RootMeanSquareForecaster", data_parallel_size=2)
    with pytest.raises(InvalidInputError, match="has no compute_loss_weight"):
        build_manifest(job)


def test_point_forecaster_with_its_own_quantiles_attribute_keeps_its_loss():
    class ReleasedForecaster(WindowModel):
        quantiles = torch.tensor([0.9, 0.1])
        build_stage = None

    batch = {name: torch.tensor(array) for name, array in ReleasedForecaster().create_example_batch().items()}
    assert ReleasedForecaster().compute_loss(batch["target"] + 2, batch).item() == pytest.approx(2)


def test_quantile_scores_equal_a_direct_computation():
    options = WindowOptions(5, 1, 1, False, Planning(quantiles=(0.2, 0.9), backtest_count=0))
    values, offsets = np.random.default_rng(0).normal(size=500), np.array([-1.0, 0.25, 2.0])
    forecaster = SimpleNamespace(
        options=options, predict_values=lambda history, *_: history[:, -1:, None] + offsets
    )
    score = evaluate_forecaster(forecaster, [Series("a", np.arange(500), values, 3600)]).mean
    changes, deviation = np.diff(values)[399:], values[:400].std()
    pinball = np.mean(
        [max(q * (c - o), (q - 1) * (c - o)) for c in changes for q, o in [(0.2, -1), (0.9, 2)]]
    )
    coverage = np.mean((changes >= -1) & (changes <= 2))
    assert (score.model, score.pinball) == pytest.approx(
        (np.abs(changes - 0.25).mean() / deviation, pinball / deviation)
    )
    assert (score.coverage, *score.shares_below) == pytest.approx(
        (coverage, np.mean(changes <= -1), np.mean(changes <= 2))
    )
    assert score.week_before == pytest.approx(np.abs(values[400:] - values[232:332]).mean() / deviation)

    batch = {"target": torch.tensor([*changes, 99])[:, None], "is_observed": torch.arange(101)[:, None] < 100}
    metrics = compute_window_metrics(torch.tensor(offsets).expand(101, 1, 3), batch, options.planning)
    means = [float(metrics[name][0] / metrics[name][1]) for name in ("mae", "pinball", "coverage")]
    assert means == pytest.approx([np.abs(changes - 0.25).mean(), pinball, coverage])


def create_level_forecaster(horizon, offsets, **planning):
    """Its forecast of each level is the last value plus that level's offset."""
    return SimpleNamespace(
        options=WindowOptions(5, horizon, 1, False, Planning(**planning)),
        predict_values=lambda history, *_: history[:, -1:, None] + np.tile(offsets, (horizon, 1)),
    )


@pytest.mark.parametrize(
    ("last_values", "backtest_count", "expected"),
    [
        ([100] * 10, 1, [99, 101, 102]),
        # The interval misses by 49, 19, 11 and less. The level 0.95 misses by up to 18.
        ([50, 120, 112, 105, 104, 103, 102, 101, 100, 100], 1, [88, 112, 120]),
        ([50, 120, 112, 105, 104, 103, 102, 101, 100, 100], 0, [99, 101, 102]),
        ([50, 120, 112, 105, 104, 103, 102, 101, 100, 100], 2, [96, 104, 112]),
        ([np.nan] * 8 + [130, 100], 1, [70, 130, 130]),
        ([900] * 9 + [100], 1, [0, 900, 900]),
    ],
)
def test_quantiles_are_widened_by_their_latest_misses(last_values, backtest_count, expected):
    planning = {"quantiles": (0.1, 0.9, 0.95), "backtest_count": backtest_count}
    forecaster, values = (
        create_level_forecaster(10, [-1, 0, 1, 2], **planning),
        np.r_[[100] * 50, last_values],
    )
    series = Series("a", np.flatnonzero(values > 0), values[values > 0], None)
    rows = list(iterate_forecasts(forecaster, [series]))
    assert [(row.value, row.quantiles) for row in rows] == [(100, expected)] * 10


def test_interval_keeps_its_coverage_when_the_noise_grows_and_uses_no_later_value():
    noise, scores = np.random.default_rng(0).normal(size=3000), []
    series = Series("a", np.arange(3000), noise * np.where(np.arange(3000) < 1200, 1, 5), None)
    for backtest_count in (0, 1):
        planning = Planning(quantiles=(0.1, 0.9), backtest_count=backtest_count)
        forecaster = SimpleNamespace(
            options=WindowOptions(50, 100, 1, False, planning),
            predict_values=lambda history, *_: np.tile([-1.28, 0, 1.28], (len(history), 100, 1)),
        )
        scores.append(evaluate_forecaster(forecaster, [series], 0.5).mean)
    assert scores[0].coverage < 0.25 and 0.77 < scores[1].coverage < 0.82
    assert scores[1].pinball < scores[0].pinball and scores[1].model == scores[0].model
    series.values[-100:] *= 100
    assert evaluate_forecaster(forecaster, [series], 2900 / 3000).mean.coverage < 0.05


def test_linear_baseline_learns_only_from_the_values_before_the_split():
    options, slots = WindowOptions(48, 6, 1, False), np.arange(2000)
    forecaster = SimpleNamespace(options=options, predict_values=lambda history, *_: history[:, -6:])
    errors = [
        evaluate_forecaster(forecaster, [Series("a", slots, values, None)], 0.5).mean.linear
        for values in (np.sin(slots / 3), np.where(slots < 1000, np.sin(slots / 3), np.sin(slots / 1.5)))
    ]
    assert errors[0] < 0.02 and errors[1] > 0.5


def test_reference_job_sees_a_week_of_15_minute_data_in_16_tokens():
    options = load_forecaster_options(load_config(Path(ROOT, "examples", "burnmoor.toml"), JobConfig))
    assert (options.patch_count, options.context_length) == (16, 7 * 24 * 4)
