"""`Client.predict` and `livestage forecast` on a real cluster, against the exports of their steps."""

import contextlib
import csv
import io
import json
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.client import ConflictError, UnavailableError
from livestage.client.updates import apply_manifest
from livestage.client.validation import store_fleet_result
from livestage.compute.manifest import build_revised_manifest
from livestage.compute.model import load_model
from livestage.forecasting.dataset import load_series
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.fleet_forecast import FleetForecaster
from livestage.forecasting.forecast import iterate_forecasts
from livestage.forecasting.jobs import create_forecaster_job
from livestage.forecasting.windows import build_window_batch
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inference import InferenceCall
from livestage.testbed.cluster import LocalCluster
from livestage.testbed.ports import reserve_port
from livestage.transport.environment import AsyncioEnvironment
from tests.commands import build_command, run_command
from tests.compute.pipeline import LocalPipeline
from tests.forecasting.planning import write_events
from tests.forecasting.serving import INTERVAL_S, append_rows, send_request
from tests.operations.helpers import create_job

pytestmark = pytest.mark.cluster

JOB = create_forecaster_job(2, 3, patch_count=4, patch_length=8, horizon=3, batch_rows=8)
SHARDED_JOB = replace(JOB, data_parallel_size=2, matmul_precision="int8", gradient_bits=4, boundary_bits=8)
OPTIONS = load_model(JOB).options
HISTORIES = np.random.default_rng(0).normal(size=(120, 4, OPTIONS.context_length)).astype(np.float32)


def create_batch(step):
    windows = np.random.default_rng(step).uniform(1, 9, (8, OPTIONS.context_length + OPTIONS.horizon))
    return build_window_batch(windows, np.ones(windows.shape, bool), OPTIONS)


@contextlib.contextmanager
def train_continuously(client):
    should_stop = threading.Event()

    def commit_steps():
        while not should_stop.wait(0.05):
            step = client.get_last_sequence("test") + 1
            client.wait_for_commit(client.submit_batch(create_batch(step), "test", step), 60)

    with ThreadPoolExecutor() as pool:
        producer = pool.submit(commit_steps)
        try:
            client.wait_for_commit(1, 60)
            yield
        finally:
            should_stop.set()
    producer.result()


def export_steps(cluster, steps, directory):
    """Repeat the job without a fleet and without forecasts. Assert that every commit has the same digests."""
    pipeline = LocalPipeline(cluster.manifest.config)
    pipeline.planned_state_bytes = max(stage.state_bytes for stage in cluster.manifest.stages)
    for step in range(1, cluster.client.get_status().head + 1):
        pipeline.run_step(create_batch(step))
        assert cluster.client.wait_for_commit(step).state_digests == tuple(map(bytes.hex, pipeline.digests))
        if step in steps:
            pipeline.export(directory / str(step))


@torch.no_grad()
def assert_equals_export(prediction, directory):
    module = load_model(JOB).build_stage(0, 1).eval()
    module.load_state_dict(safetensors.torch.load_file(directory / str(prediction.step)))
    np.testing.assert_array_equal(prediction.outputs, [module(torch.tensor(item)) for item in HISTORIES])


class FaultInjector:
    """Calls `faults[n]` with the recipient before the client's `n`th forward call of stage `stage`."""

    def __init__(self, monkeypatch):
        self.faults, self.stage, self.counts, self.payload_sizes = {}, 0, Counter(), set()
        send_message = AsyncioEnvironment.send

        def send_after_fault(environment, peer, message):
            if getattr(message, "call", None) is InferenceCall.FORWARD:
                self.payload_sizes.add(len(message.payload))
                if message.stage == self.stage:
                    self.counts[peer] += 1
                    self.faults.pop(self.counts.total(), lambda peer: None)(peer)
            send_message(environment, peer, message)

        monkeypatch.setattr(AsyncioEnvironment, "send", send_after_fault)

    def predict(self, client, stage, faults):
        """Return the prediction, and the causes of its repeated attempts."""
        self.faults, self.stage, self.counts, causes = faults, stage, Counter(), []
        prediction = client.predict([{"history": item} for item in HISTORIES], on_retry=causes.append)
        assert not faults
        return prediction, causes


@pytest.mark.parametrize(
    "job", [JOB, replace(SHARDED_JOB, update_delay=1)], ids=["float32", "shards-int8-delay"]
)
def test_prediction_equals_its_export_through_a_drain_a_crash_and_a_freeze(tmp_path, monkeypatch, job):
    def drain_holder(name):
        cluster.terminate_node(name)
        assert cluster.wait_for_exit(name) == 0

    def freeze_holder(name):
        frozen_names.append(name)
        cluster.pause_node(name)

    with LocalCluster(tmp_path / "cluster", job, 2 * job.target_holder_count + 3) as cluster:
        client, injector, predictions, frozen_names = cluster.client, FaultInjector(monkeypatch), [], []
        with train_continuously(client):
            for stage, fault in [
                (1, lambda _: None),
                (0, drain_holder),
                (0, cluster.kill_node),
                (1, freeze_holder),
            ]:
                holders = cluster.wait_for_holders().stages[stage].holders
                prediction, causes = injector.predict(client, stage, {40: fault})
                predictions.append(prediction)
                assert not causes
                assert len(injector.counts.keys() & set(holders)) > 1
            cluster.resume_node(*frozen_names)
        assert max(injector.payload_sizes) < 2 * HISTORIES[0].nbytes  # The client sends no activations.
        export_steps(cluster, {item.step for item in predictions}, tmp_path)
    assert predictions[0].step < predictions[-1].step
    for prediction in predictions:
        assert_equals_export(prediction, tmp_path)


def test_prediction_restarts_at_one_newer_step_if_a_stage_loses_all_its_sessions(tmp_path, monkeypatch):
    def replace_holders(_):
        names = cluster.get_holders(1)
        client.drain_workers(names)
        client.wait_for_release(names, 60)
        steps.append(client.get_status().head)

    with LocalCluster(tmp_path / "cluster", replace(JOB, holders_per_stage=2), 6) as cluster:
        client, steps = cluster.client, []
        cluster.wait_for_holders()
        with train_continuously(client):
            prediction, causes = FaultInjector(monkeypatch).predict(client, 1, {40: replace_holders})
        export_steps(cluster, {prediction.step}, tmp_path)
    assert causes and prediction.step >= steps[0]
    assert_equals_export(prediction, tmp_path)


def read_rows(text):
    return list(csv.DictReader(io.StringIO(text)))


def test_served_forecasts_equal_their_exports_through_a_drain_and_a_crash(tmp_path):
    data, output, port = tmp_path / "load.csv", tmp_path / "forecasts.csv", reserve_port()
    names, end_time = [f"cell{index}" for index in range(600)], int(time.time()) - INTERVAL_S
    append_rows(data, names, range(-40, -9), end_time)
    append_rows(data, names[1:], range(-9, 1), end_time)
    series_by_last_time, refreshes, responses = {"first": load_series(data)}, {}, []

    def read_refresh():
        assert process.poll() is None, log_path.read_text()
        if output.exists():
            rows = read_rows(output.read_text())
            refreshes[int(rows[0]["step"])] = rows
            responses.append(send_request(port, "/v1/forecasts?series=cell0/load&series=cell99/load"))

    def wait_for_refresh():
        head = cluster.client.get_status().head
        cluster.wait_until(lambda: read_refresh() or max(refreshes, default=0) > head, 90, interval_s=0.1)
        return refreshes[max(refreshes)]

    with LocalCluster(tmp_path / "cluster", JOB, 8) as cluster, contextlib.ExitStack() as stack:
        cluster.wait_for_holders()
        options = ["--data", data, "--output", output, "--follow", "--every", 1, "--listen", port]
        with train_continuously(cluster.client):
            log = stack.enter_context((log_path := tmp_path / "log").open("w"))
            process = stack.enter_context(
                subprocess.Popen(build_command("forecast", *options, cluster=cluster), stderr=log)
            )
            stack.callback(process.kill)
            first_time = wait_for_refresh()[-1]["time"]
            cluster.terminate_node(drained := cluster.get_holders(0)[-1])
            wait_for_refresh()
            cluster.kill_node(cluster.get_holders(1)[-1])
            wait_for_refresh()
            assert cluster.wait_for_exit(drained) == 0
            append_rows(data, ["cell99"], [1], end_time)  # It is the last in the order of names.
            cluster.wait_until(lambda: wait_for_refresh()[-1]["time"] != first_time)
            metrics = send_request(port, "/metrics")[1].splitlines()
            process.terminate()
            assert process.wait(30) == 128 + signal.SIGTERM
            rows = read_rows(output.read_text())
            refreshes[int(rows[0]["step"])] = rows
        export_steps(cluster, {*refreshes, *(body["step"] for _, body in responses)}, tmp_path)

    assert {"livestage_forecast_series 600.0", "livestage_forecast_stale_series 1.0"} <= set(metrics)
    assert "Traceback" not in log_path.read_text() and len(refreshes) >= 4
    series_by_last_time = {first_time: series_by_last_time["first"], rows[-1]["time"]: load_series(data)}

    def list_expected_rows(step, last_time):
        rows = iterate_forecasts(load_forecaster(tmp_path / str(step)), series_by_last_time[last_time])
        return [row.get_cells() for row in rows]

    for step, rows in refreshes.items():
        expected = list_expected_rows(step, rows[-1]["time"])
        assert [(row["series"], row["time"], float(row["value"])) for row in rows] == expected
        assert len({(row["step"], row["issued_at"]) for row in rows}) == 1
        assert {row["series"] for row in rows if row["is_stale"] != "false"} == {"cell0/load"}
    for status, body in {body["step"]: (status, body) for status, body in responses}.values():
        rows = body["forecasts"]
        expected = list_expected_rows(body["step"], rows[-1]["time"])
        assert status == 200 and [row["is_stale"] for row in rows] == [True] * 3 + [False] * 3
        assert [(row["series"], row["time"], row["value"]) for row in rows] == [
            row for row in expected if row[0] in ("cell0/load", "cell99/load")
        ]


@pytest.mark.parametrize(
    ("job", "series_count"),
    [
        (replace(JOB, options=JOB.options | {"log_scale": True, "freeze_feed_forward": True}), 300),
        (replace(JOB, options=JOB.options | {"expert_count": 3}), 257),
        (replace(JOB, model="tests.forecasting.serving:SqueezingForecaster", options={}), 1),
    ],
    ids=["frozen", "experts", "window-model"],
)
def test_command_adds_the_step_to_the_forecasts_of_its_export(tmp_path, job, series_count):
    data, snapshot, job_path = tmp_path / "load.csv", tmp_path / "snapshot", tmp_path / "job.toml"
    append_rows(data, [f"cell{index}" for index in range(series_count)], range(-60, 0), 1_700_000_000)
    save_config(job_path, job := replace(job, holders_per_stage=2))
    precisions = ["float32", "int8"] if job.model == JOB.model else ["float32"]
    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        run_command("feed", data, "--steps", 3, "--wait", cluster=cluster)
        cluster.client.export_snapshot(snapshot)
        results = [
            read_rows(
                run_command("forecast", "--data", data, "--matmul-precision", item, cluster=cluster).stdout
            )
            for item in precisions
        ]
    for precision, rows in zip(precisions, results, strict=True):
        options = ["--data", data, "--job", job_path, "--matmul-precision", precision]
        expected = read_rows(run_command("forecast", snapshot, *options).stdout)
        assert rows == [row | {"step": "3", "issued_at": rows[0]["issued_at"]} for row in expected]
    values = np.array([[float(row["value"]) for row in rows] for rows in results])
    assert len(np.unique(values, axis=0)) == len(precisions)
    np.testing.assert_allclose(values[-1], values[0], rtol=0.05)


@pytest.mark.parametrize("model", [JOB.model, "tests.forecasting.planning:EventForecaster"])
def test_fleet_has_the_quantiles_and_covariates_of_its_export(tmp_path, model):
    data = write_events(tmp_path / "load.csv", 60, [[0, 1, 1, 0]] * 257, 257)
    (holidays := tmp_path / "holidays.txt").write_text("2026-11-04\n")
    options = JOB.options | {"quantiles": [0.1, 0.9], "known_columns": ["planned_event"]}
    options |= {"calendar": ["time_of_day", "holiday"], "holidays_file": str(holidays)}
    job = replace(
        SHARDED_JOB, model=model, options=options if model == JOB.model else {}, holders_per_stage=2
    )
    save_config(job_path := tmp_path / "job.toml", job)
    with LocalCluster(tmp_path / "cluster", job, 2 * job.target_holder_count) as cluster:
        state = ["--state-directory", tmp_path / "state"]
        run_command("feed", data, "--rows-per-batch", 3000, *state, "--wait", cluster=cluster)
        cluster.client.export_snapshot(snapshot := tmp_path / "snapshot")
        rows = read_rows(run_command("forecast", "--data", data, cluster=cluster).stdout)
        validation = run_command("validate", data, "--train-fraction", 0.8, cluster=cluster).stdout
    expected = read_rows(run_command("forecast", snapshot, "--data", data, "--job", job_path).stdout)
    assert list(rows[0]) == ["series", "time", "value", "q0.1", "q0.9", "step", "issued_at"]
    assert rows == [row | {"step": "4", "issued_at": rows[0]["issued_at"]} for row in expected]
    assert (
        len({row["series"] for row in rows}) == 257 and "pinball" in validation and "coverage" in validation
    )


def test_fleet_that_waits_for_a_restore_gives_no_forecast_and_ends_no_periodic_command(tmp_path):
    append_rows(data := tmp_path / "load.csv", ["cell0"], range(-60, 0), 1_700_000_000)
    with LocalCluster(tmp_path / "cluster", replace(JOB, holders_per_stage=2), 4) as cluster:
        client, series = cluster.client, load_series(data)
        client.wait_for_commit(client.submit_batch(create_batch(1), "test", 1), 60)
        forecaster = FleetForecaster(client)
        assert forecaster.forecast_series(lambda _: series).step == 1
        result = client.validate_model([create_batch(0)])
        cluster.restart_with_empty_disks()
        cluster.wait_for_holders()
        for item in (forecaster, FleetForecaster(client)):
            with pytest.raises(LivestageError, match="step 0") as error:
                item.forecast_series(lambda _: series)
            assert not isinstance(error.value, InvalidInputError)
        with pytest.raises(ConflictError, match="no longer has step 1"):
            store_fleet_result(client, result)
        assert json.loads(run_command("validate", data, "--json", cluster=cluster).stdout)["step"] == 0


def test_forecast_after_an_update_or_a_rollback_equals_the_export_or_is_refused(tmp_path, monkeypatch):
    monkeypatch.setattr("livestage.client.inference.runner.MAX_RETRY_COUNT", 0)
    append_rows(data := tmp_path / "load.csv", ["cell0"], range(-60, 0), 1_700_000_000)
    job, series = replace(JOB, holders_per_stage=2), load_series(data)

    def update_job(config):
        apply_manifest(client, build_revised_manifest(client.get_current_manifest(), config))

    def train_step():
        sequence = client.get_last_sequence("test") + 1
        client.wait_for_commit(client.submit_batch(create_batch(sequence), "test", sequence), 60)

    def assert_forecast_equals_export():
        refresh = forecaster.forecast_series(lambda _: series)
        path = tmp_path / "export.safetensors"
        assert client.export_snapshot(path) == refresh.step
        expected = [row.value for row in iterate_forecasts(load_forecaster(path), series)]
        assert refresh.forecasts[0].values[:, 0].tolist() == expected

    def assert_refusal_until_next_step():
        with pytest.raises(
            UnavailableError, match=r"failed: the weights are those of revision [01], and revision 2"
        ):
            forecaster.forecast_series(lambda _: series)
        with pytest.raises(
            UnavailableError, match=r"validation failed: .* the weights are those of revision"
        ):
            client.validate_model([create_batch(0)])
        train_step()
        assert client.validate_model([create_batch(0)]).loss > 0
        assert_forecast_equals_export()

    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        client, forecaster = cluster.client, FleetForecaster(cluster.client)
        train_step()
        update_job(replace(job, spike_factor=20.0))
        assert_forecast_equals_export()
        update_job(job := replace(job, options=job.options | {"log_scale": not OPTIONS.log_scale}))
        update_job(replace(job, spike_factor=30.0))
        assert_refusal_until_next_step()
        run_command("rollback", "--to-step", 1, "--yes", cluster=cluster)
        assert_refusal_until_next_step()


def test_command_refuses_a_model_without_windows(tmp_path):
    append_rows(data := tmp_path / "load.csv", ["cell0"], range(-60, 0), 1_700_000_000)
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        result = run_command("forecast", "--data", data, cluster=cluster, exit_code=1)
    assert "expected the built-in forecaster or a WindowModel" in result.stderr
