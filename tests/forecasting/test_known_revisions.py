"""Known columns in sources that grow or change: revised values, long plans and updates of the job."""

import contextlib
import random
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from livestage.cli import forecast as command
from livestage.cli import repetition
from livestage.feed import series_stream
from livestage.feed.files import scanner
from livestage.feed.model_updates import ModelCodeError
from livestage.feed.schema import Role, Schema
from livestage.forecasting import batcher, live_series
from livestage.forecasting.dataset import load_series
from livestage.forecasting.fleet_forecast import Refresh
from livestage.forecasting.forecast import create_forecasts, iterate_groups, list_columns
from livestage.forecasting.jobs import create_forecaster_job
from livestage.forecasting.planning_options import load_forecaster_options
from livestage.protocol.batches import decode_batch
from tests.feed.receivers import CrashError, FakeCluster, append_text, create_test_batcher, feed_source
from tests.feed.trials import replace_file
from tests.forecasting.planning import START_TIME, write_events
from tests.forecasting.serving import follow_source, wait_until

JOB = create_forecaster_job(patch_count=2, patch_length=4, horizon=4, known_columns=["Planned Event"])
OPTIONS = load_forecaster_options(JOB)
SCHEMA = Schema(columns={"planned_event": Role.KNOWN})


def format_plan(first_hour, values):
    return "".join(
        f"{START_TIME + 3600 * hour},cell0,,{value}\n" for hour, value in enumerate(values, first_hour)
    )


def list_known_values(all_series):
    (series,) = all_series
    return series.known["planned_event"][1].tolist()


def feed_plan(path, cluster, state_directory):
    return feed_source(path, cluster, state_directory, job=JOB, rows_per_batch=4, schema=SCHEMA)[0]


@pytest.mark.parametrize("revisions", [[1], [1, 0], [3, 1], [1, 3, 1]])
def test_last_of_several_known_values_is_used_with_a_notice(tmp_path, capsys, revisions):
    data = write_events(tmp_path / "load.csv", 50, [[0, 1]], 1)
    append_text(data, format_plan(50, [0]))
    assert list_known_values(load_series(data, SCHEMA))[50:] == [0, 1]
    assert "several values" not in capsys.readouterr().err
    append_text(data, "".join(format_plan(50, [value]) for value in revisions))
    assert list_known_values(load_series(data, SCHEMA))[50:] == [revisions[-1], 1]
    assert "the one that was read last is used" in capsys.readouterr().err


def test_rewritten_plan_replaces_the_earlier_one_also_if_it_restores_the_first(tmp_path):
    (spool := tmp_path / "spool").mkdir()
    header = write_events(spool / "load.csv", 50, [], 1).read_text().splitlines(keepends=True)[0]
    (path := spool / "plan.csv").touch()
    cluster = FakeCluster()
    with follow_source(spool, SCHEMA, OPTIONS) as live:
        for plan in ([0, 0, 1, 1], [0, 0, 0, 0], [0, 0, 1, 1], [2, 0, 1, 1], [0, 0, 0, 0]):
            replace_file(path, header + format_plan(50, plan))
            wait_until(lambda: list_known_values(live.iterate_series(OPTIONS))[50:] == plan)  # noqa: B023
            dataset = feed_plan(spool, cluster, tmp_path / "state").dataset
            assert list_known_values(dataset.iterate_series("spool"))[50:] == plan


@pytest.mark.parametrize("seed", range(3))
def test_batches_with_revisions_do_not_depend_on_chunks_or_crashes(tmp_path, monkeypatch, seed):
    generator, expected_values = random.Random(seed), {}
    lines = write_events(path := tmp_path / "load.csv", 30, [], 1).read_text().splitlines(keepends=True)
    for hour in range(30, 120):
        expected_values[hour] = generator.randrange(3)
        lines.append(f"{START_TIME + 3600 * hour},cell0,{generator.random():.3f},{expected_values[hour]}\n")
        for revised_hour in generator.choices(range(max(30, hour - 9), hour + 4), k=3):
            expected_values[revised_hour] = generator.randrange(3)
            lines.append(format_plan(revised_hour, [expected_values[revised_hour]]))
    path.write_text("".join(lines))
    feed_plan(path, expected := FakeCluster(), tmp_path / "other")

    monkeypatch.setattr(scanner, "MAX_BLOCK_BYTES", 300)
    monkeypatch.setattr(series_stream, "MIN_CHUNK_BYTES", 1500)
    cluster, stream = FakeCluster(0.1, seed), None
    while stream is None:
        with contextlib.suppress(CrashError):
            stream = feed_plan(path, cluster, tmp_path / "state")
    assert cluster.list_tensors() == expected.list_tensors() and len(cluster.batches) > 20
    values = list_known_values(stream.dataset.iterate_series("load"))
    assert values[30:] == [expected_values[hour] for hour in sorted(expected_values)]


@pytest.mark.parametrize("plan_name", ["a.csv", "plan.csv"])
def test_plan_that_is_longer_than_the_retention_keeps_its_past(tmp_path, monkeypatch, plan_name):
    for module in (batcher, live_series):
        monkeypatch.setattr(module, "MAX_RETAINED_OBSERVATIONS", 40)
    (spool := tmp_path / "spool").mkdir()
    header = write_events(spool / "load.csv", 100, [], 1).read_text().splitlines(keepends=True)[0]
    (spool / plan_name).write_text(header + format_plan(100, [1] * 200))
    expected = list_known_values(load_series(spool, SCHEMA))[60:]
    dataset = feed_plan(spool, cluster := FakeCluster(), tmp_path / "state").dataset
    assert list_known_values(dataset.iterate_series("spool")) == expected
    assert decode_batch(cluster.batches[-1])["is_observed"][:, 0].all()
    with follow_source(spool, SCHEMA, OPTIONS) as live:
        assert list_known_values(live.iterate_series(OPTIONS)) == expected


@pytest.mark.parametrize("plan_row_count", [50, 1])
@pytest.mark.parametrize("plan_name", ["a.csv", "plan.csv"])
def test_batch_is_reported_only_if_no_file_has_known_values_for_its_targets(
    tmp_path, plan_name, plan_row_count
):
    rows = [line.split(",") for line in write_events(tmp_path / "load.csv", 50, []).read_text().splitlines()]
    for name, column, count in (("load.csv", 2, 50), (plan_name, 3, plan_row_count)):
        (tmp_path / name).write_text(
            "".join(f"{row[0]},{row[1]},{row[column]}\n" for row in rows[: count + 1])
        )
    _, notices = feed_source(tmp_path, FakeCluster(), job=JOB, rows_per_batch=4, schema=SCHEMA)
    assert any("a batch has no loss" in notice for notice in notices) == (plan_row_count == 1)


def test_update_to_another_known_column_stops_a_feed_and_a_followed_forecast(tmp_path):
    job = replace(JOB, options=JOB.options | {"known_columns": ["load"]})
    with pytest.raises(ModelCodeError, match=r"known_columns to \['load'\]"):
        create_test_batcher(JOB).copy_model(create_test_batcher(job))
    data = write_events(tmp_path / "load.csv", 50, [])
    with (
        follow_source(data, SCHEMA, OPTIONS) as live,
        pytest.raises(ModelCodeError, match="start this command"),
    ):
        next(live.iterate_series(load_forecaster_options(job)))


def test_followed_forecast_waits_for_a_plan_that_ends_within_the_horizon(tmp_path, monkeypatch, capsys):
    data, output = write_events(tmp_path / "load.csv", 50, [[0, 1, 1]], 1), tmp_path / "forecasts.csv"

    def forecast_series(read_series):
        (group,) = iterate_groups(read_series(OPTIONS), OPTIONS)
        return Refresh(1, 0, list(create_forecasts(group, [np.ones((1, 4))], OPTIONS)), list_columns(OPTIONS))

    def extend_plan(_):
        if output.exists():
            raise CrashError
        append_text(data, format_plan(53, [0]))
        wait_until(lambda: len(list_known_values(live.iterate_series(OPTIONS))) == 54)

    with follow_source(data, SCHEMA, OPTIONS) as live, pytest.raises(CrashError):
        monkeypatch.setattr(live_series, "LiveSeries", lambda *_: live)
        monkeypatch.setattr(repetition, "time", SimpleNamespace(sleep=extend_plan, monotonic=lambda: 0))
        monkeypatch.setattr(repetition.signal, "signal", lambda *_: None)
        forecaster = SimpleNamespace(options=OPTIONS, forecast_series=forecast_series)
        command._follow_source(forecaster, data, SCHEMA, output, None, 1, None)
    assert "error: no series, such as cell0/load, has numbers" in capsys.readouterr().err
    assert len(output.read_text().splitlines()) == 5
