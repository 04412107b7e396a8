"""The slots of a series follow absolute time, whatever the period of its rows."""

from datetime import datetime, timedelta
from types import SimpleNamespace
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from livestage.feed.schema import Role, Schema
from livestage.forecasting.covariates import compute_covariates
from livestage.forecasting.dataset import load_series
from livestage.forecasting.forecast import iterate_forecasts
from livestage.forecasting.planning_options import Planning
from livestage.forecasting.series import build_series, create_grid
from livestage.forecasting.time_scales import SECONDS

START_TIME = 20_000 * 86_400
FORECASTER = SimpleNamespace(
    options=SimpleNamespace(context_length=1, horizon=12, log_scale=False),
    predict_values=lambda history, *_: history.repeat(12, axis=1),
)


def build_clock_series(times, interval_s):
    """Each row's value is its time."""
    return build_series("a", create_grid("a", times, SECONDS, interval_s), times)


@pytest.mark.parametrize("period_s", [60, 300, 450, 600, 780, 860, 1200, 1350])
@pytest.mark.parametrize("first_row", [0, 1, 2])
def test_stated_slots_start_at_multiples_of_the_interval(period_s, first_row):
    times = START_TIME + period_s * np.arange(first_row, 900.0)
    series = build_clock_series(times, 900)
    assert (series.times % 900 == 0).all() and series.axis.last_time == series.times[-1]
    assert (series.slots == (series.times - series.times[0]) / 900).all()
    assert (np.abs(series.values - series.times - 400) <= 500).all()


@pytest.mark.parametrize("interval_s", [None, 900])
@pytest.mark.parametrize("period_s", [300, 450, 600, 720, 840, 1200, 1350])
@pytest.mark.parametrize("jitter_s", [0, 5])
def test_slots_keep_their_length_after_the_poll_period_changes(interval_s, period_s, jitter_s):
    times = START_TIME + np.cumsum(np.repeat([900.0, period_s], [1000, 300]))
    series = build_clock_series(times + np.random.default_rng(0).uniform(0, jitter_s, 1300), interval_s)
    assert series.interval_s == pytest.approx(900, abs=0.1)
    assert np.abs(series.values - times[0] - 900 * series.slots).max() <= 900
    assert abs(series.axis.last_time - times[0] - 900 * series.slots[-1]) <= 450


def load_local_series(tmp_path, times, zone, **keys):
    lines = [f"{time},{1000 + index * 37 % 11}\n" for index, time in enumerate(times)]
    (path := tmp_path / "a.csv").write_text("".join(["time,load\n", *lines]))
    return load_series(path, Schema(zone=zone, **keys))


def list_local_times(all_series, zone):
    times = (datetime.fromisoformat(row.time) for row in iterate_forecasts(FORECASTER, all_series))
    return [time.astimezone(ZoneInfo(zone)).replace(tzinfo=None) for time in times]


@pytest.mark.parametrize("zone", ["Europe/Rome", "Europe/London"])
@pytest.mark.parametrize("last_time", [datetime(2026, 10, 24), datetime(2026, 3, 28)])
@pytest.mark.parametrize(("hours", "count"), [(6, 100), (24, 40), (24, 400), (168, 60)])
def test_days_continue_on_the_local_clock(tmp_path, zone, last_time, hours, count):
    times = [last_time + timedelta(hours=hours * index) for index in range(-count, 13)]
    (series,) = load_local_series(tmp_path, times[:-12], zone)
    assert list_local_times([series], zone) == times[-12:]
    planning = Planning(calendar=("day_of_week",), time_zone=zone)
    covariates, _ = compute_covariates(series, np.arange(len(times)), len(times) - 12, planning)
    assert covariates.argmax(axis=1).tolist() == [time.weekday() for time in times]


def test_months_continue_on_the_local_clock(tmp_path):
    times = [datetime(2023 + index // 12, 1 + index % 12, 1) for index in range(43)]
    assert (
        list_local_times(load_local_series(tmp_path, times[:-12], "Europe/Rome"), "Europe/Rome")
        == times[-12:]
    )


def test_stated_interval_of_a_day_gives_local_days(tmp_path):
    times = [datetime(2026, 10, 1, 5) + timedelta(hours=index) for index in range(20 * 24)]
    all_series = load_local_series(tmp_path, times, "Europe/Rome", interval=86_400)
    expected = [datetime(2026, 10, 22) + timedelta(index) for index in range(12)]
    assert list_local_times(all_series, "Europe/Rome") == expected


def test_days_of_utc_stay_so_in_a_stated_zone(tmp_path):
    times = [f"{datetime(2026, 10, 20) - timedelta(index)}Z" for index in range(400)]
    local_times = list_local_times(load_local_series(tmp_path, times, "Europe/Rome"), "UTC")
    assert {time.hour for time in local_times} == {0}


@pytest.mark.parametrize(("role", "rate"), [(Role.COUNTER, 1e8), (Role.COUNTER32, 1e5)])
@pytest.mark.parametrize("period_s", [600, 900, 3600])
def test_counter_keeps_its_increases_after_the_poll_period_rises(role, rate, period_s):
    durations = np.repeat([300.0, period_s], [1000, 200])
    times, totals = (
        START_TIME + np.cumsum(durations),
        np.cumsum(durations * np.repeat([1, 3], [1000, 200]) * rate),
    )
    totals = totals % 2**32 if role is Role.COUNTER32 else totals
    series = build_series("a", create_grid("a", times, SECONDS), totals, role)
    assert series.values[-190:] == pytest.approx(3 * 300 * rate) and series.axis.last_time == times[-1]


def test_polls_that_a_stated_interval_averages_are_no_collisions(tmp_path):
    values = np.append(np.zeros(1440), np.random.default_rng(0).normal(1000, 100, 120).round(1))
    lines = [f"{START_TIME + 300 * index},{value}\n" for index, value in enumerate(values)]
    (path := tmp_path / "a.csv").write_text("".join(["time,load\n", *lines]))
    (series,) = load_series(path, Schema(interval=900))
    assert series.values == pytest.approx(values.reshape(-1, 3).mean(axis=1))
