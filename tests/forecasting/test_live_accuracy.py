"""`validate --follow`: which values are scored against which forecasts, with a fake fleet."""

import contextlib

import numpy as np
import pytest

from livestage.feed.files import access, scanner
from livestage.feed.locations import parse_location
from livestage.feed.records import record_source
from livestage.feed.schema import Schema
from livestage.feed.source import Position
from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.jobs import create_forecaster_job
from livestage.forecasting.live_accuracy import MAX_PENDING_COUNT, AccuracyTracker
from livestage.forecasting.planning_options import load_forecaster_options
from livestage.forecasting.windows import get_planning
from tests.commands import run_command
from tests.forecasting.serving import follow_source

SEASON = 24
NORMALIZED_FORECAST = 0.5


def compute_values(slots):
    """Hourly. Each day repeats the one before, 3 higher."""
    return 100.0 + 10 * (slots % 4) + 3 * (slots // SEASON) + 7 * (slots % SEASON == 5)


class Fleet(FleetForecaster):
    """It is its own client. Each call has the next step, and runs `on_predict` before it returns."""

    def __init__(self, path, **options):
        job = create_forecaster_job(1, 2, patch_count=2, patch_length=4, **options)
        self.options, self._client, self._predict_options = load_forecaster_options(job), self, {}
        self._follow_update = lambda manifest: False
        self.path, self.slot_count, self.step, self.on_predict = path, 0, 0, lambda: None
        path.write_text("time,load\n")

    def append_values(self, count):
        slots = np.arange(self.slot_count, self.slot_count + count)
        with self.path.open("a") as file:
            file.writelines(f"{1_700_000_000 + 3600 * slot},{compute_values(slot)}\n" for slot in slots)
        self.slot_count += count

    def predict(self, build_batches, result_kind):
        levels = (
            [-100, NORMALIZED_FORECAST, 100] if get_planning(self.options).levels else NORMALIZED_FORECAST
        )
        outputs = [
            np.full((len(batch["history"]), self.options.horizon, *np.shape(levels)), levels)
            for batch in build_batches(None)
        ]
        self.step += 1
        self.on_predict()
        return outputs, self.step


@pytest.fixture
def start_tracker(tmp_path):
    def start(slot_count, interval_s=None, **options):
        (fleet := Fleet(tmp_path / "load.csv", **options)).append_values(slot_count)
        schema = Schema(interval=interval_s)
        series = stack.enter_context(follow_source(fleet.path, schema, fleet.options, retains_season=True))
        series._source.poll_interval_s = 0.01
        tracker = AccuracyTracker(fleet, series, "live")
        assert tracker.score_new_values() is None

        def score_values(count):
            fleet.append_values(count)
            series.wait_for_scan()
            return tracker.score_new_values()

        return fleet, score_values

    with contextlib.ExitStack() as stack:
        yield start


def compute_expected_errors(first_target, slots, scale_values=np.asarray):
    history = scale_values(compute_values(np.arange(first_target - 8, first_target)))
    scale, targets = np.abs(history - history.mean()).mean(), scale_values(compute_values(slots))
    season_counts = (slots - first_target) // SEASON + 1
    forecasts = {
        "mae": history[-1] + NORMALIZED_FORECAST * scale,
        "seasonal_mae": scale_values(compute_values(slots - SEASON * season_counts)),
        "last_value_mae": history[-1],
    }
    return {name: np.abs(targets - forecast) / scale for name, forecast in forecasts.items()}


def assert_has_errors(result, *parts):
    expected = {name: np.concatenate([part[name] for part in parts]).mean() for name in parts[0]}
    expected["relative_mae"] = expected["mae"] / expected["seasonal_mae"]
    assert result.metrics == pytest.approx(expected) and result.loss == result.metrics["mae"]


@pytest.mark.parametrize("log_scale", [False, True])
def test_each_new_value_is_scored_once_against_the_earlier_forecasts(start_tracker, log_scale):
    def get_errors(first_target, start, stop):
        return compute_expected_errors(
            first_target, np.arange(start, stop), np.log1p if log_scale else np.asarray
        )

    fleet, score_values = start_tracker(2000, horizon=32, log_scale=log_scale)
    assert score_values(0) is None
    assert_has_errors(score_values(3), get_errors(2000, 2000, 2003))
    assert fleet.step == 1  # The next forecast is due after an eighth of the horizon.
    result = score_values(1)
    assert (fleet.step, result.step, result.row_count) == (2, 1, 1)
    result = score_values(40)
    assert_has_errors(result, get_errors(2000, 2004, 2032), get_errors(2004, 2004, 2036))
    assert (result.step, result.row_count) == (2, 32)


def test_forecast_of_a_step_that_a_restore_has_abandoned_is_not_scored(start_tracker):
    fleet, score_values = start_tracker(2000, horizon=32)
    fleet.step = 99
    assert score_values(4).step == 1
    fleet.step = 9
    assert score_values(4).step == 1
    assert score_values(4).step == 10


def test_value_that_arrives_while_its_forecast_is_computed_is_not_scored_against_it(start_tracker):
    fleet, score_values = start_tracker(100, horizon=4)
    fleet.on_predict = lambda: fleet.append_values(2)  # The step of that call may have trained on them.
    assert_has_errors(score_values(4), compute_expected_errors(100, np.arange(100, 104)))
    fleet.on_predict = lambda: None
    assert_has_errors(score_values(2), compute_expected_errors(104, np.arange(106, 108)))


class FailingReader:
    """A record source that has `slot_count` values, and fails while `is_available` is false."""

    name, slot_count, is_available = "load", 100, True

    def read_blocks(self, positions):
        if not self.is_available:
            raise record_source.SourceUnavailableError("no connection")
        slots = range(positions.get("all", Position()).offset, self.slot_count)
        records = [{"time": 1_700_000_000 + 3600 * slot, "load": compute_values(slot)} for slot in slots]
        yield record_source.RecordBlock("all", list(map(record_source.Entry, np.add(slots, 1), records)))


@pytest.mark.parametrize("source_kind", ["records", "file"])
def test_forecast_is_not_scored_if_its_targets_may_have_been_unreadable(tmp_path, monkeypatch, source_kind):
    def open_file(file):
        if not FailingReader.is_available:
            raise access.ReadError("no connection")
        return access.open_file(file)

    def set_source(slot_count, is_available):
        monkeypatch.setattr(FailingReader, "is_available", is_available)
        monkeypatch.setattr(FailingReader, "slot_count", slot_count)
        fleet.append_values(slot_count - fleet.slot_count)
        series.wait_for_scan()

    monkeypatch.setattr(record_source, "POLL_INTERVAL_S", 0.01)
    monkeypatch.setattr(scanner, "open_file", open_file)
    (fleet := Fleet(tmp_path / "load.csv", horizon=4)).append_values(100)
    location = fleet.path if source_kind == "file" else parse_location(f"python://{__name__}/FailingReader")
    with follow_source(location, Schema(), fleet.options, retains_season=True) as series:
        series._source.poll_interval_s = 0.01
        tracker = AccuracyTracker(fleet, series, "live")
        series.wait_for_scan()
        for is_available in (False, True):
            set_source(104, is_available)  # The feed can read the last four values all the time.
            assert tracker.score_new_values() is None
        set_source(106, True)
        assert_has_errors(tracker.score_new_values(), compute_expected_errors(104, np.arange(104, 106)))


def test_forecasts_divide_the_horizon_and_quantiles_are_scored(start_tracker):
    fleet, score_values = start_tracker(100, horizon=2 * MAX_PENDING_COUNT, quantiles=[0.1, 0.9])
    results = [score_values(1) for _ in range(20)]
    assert fleet.step == 11
    assert {result.metrics["coverage"] for result in results} == {1}
    assert all(result.metrics["pinball"] > 0 for result in results)


def test_follow_refuses_the_options_of_fixed_batches(tmp_path):
    result = run_command("validate", tmp_path, "--follow", "--train-fraction", 0.8, exit_code=1)
    assert "--train-fraction needs fixed batches, and so no --follow" in result.stderr


def append_row(fleet, value):
    with fleet.path.open("a") as file:
        file.write(f"{1_700_000_000 + 3600 * fleet.slot_count},{value}\n")
    fleet.slot_count += 1


@pytest.mark.parametrize("factor", [100, 1e6])
def test_errors_beyond_the_limit_of_a_batch_are_not_clipped(start_tracker, factor):
    fleet, score_values = start_tracker(2000, horizon=4)
    append_row(fleet, value := factor * compute_values(2000))
    history = compute_values(np.arange(1992, 2000))
    expected = (value - history[-1]) / np.abs(history - history.mean()).mean()
    metrics = score_values(0).metrics
    assert metrics["last_value_mae"] == pytest.approx(expected) and expected > 1000
    assert metrics["mae"] == pytest.approx(expected - NORMALIZED_FORECAST)


def test_constant_history_has_no_score(start_tracker):
    fleet, score_values = start_tracker(2000, horizon=4)
    for _ in range(8):
        append_row(fleet, 0)
    score_values(0)
    assert score_values(1) is None


def test_value_that_can_still_be_corrected_is_scored_once_another_follows(start_tracker):
    fleet, score_values = start_tracker(2000, horizon=4)
    fleet.slot_count -= 1
    append_row(fleet, compute_values(1999) + 1)
    append_row(fleet, 1e9)
    assert score_values(0) is None
    fleet.slot_count -= 1
    assert score_values(1) is None
    result = score_values(1)
    assert result.row_count == 1 and result.metrics["mae"] < 10


def test_slot_of_several_polls_is_scored_once_it_is_complete(start_tracker):
    _, score_values = start_tracker(2001, interval_s=3 * 3600, horizon=4)
    first_result = next(filter(None, (score_values(1) for _ in range(7))))
    # Slots start with the polls 2, 5, 8 and so on. The poll 2000 has begun the last slot of the history.
    means = compute_values(np.arange(2000 - 21, 2006)).reshape(-1, 3).mean(axis=1)
    history = np.append(means[:-2], compute_values(2000))
    expected = abs(means[-1] - history[-1]) / np.abs(history - history.mean()).mean()
    assert first_result.metrics["last_value_mae"] == pytest.approx(expected)
