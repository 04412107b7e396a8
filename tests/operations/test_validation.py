"""`livestage validate` and `livestage tensorboard` on a real cluster."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy
import pandas
import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.client import UnavailableError
from livestage.feed.files.opening import open_source
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.forecasting.batcher import create_batcher
from livestage.forecasting.model import TrafficForecaster
from livestage.forecasting.proposal import propose_series
from livestage.protocol.batches import decode_batch
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inference import InferenceCall
from livestage.protocol.job import JobConfig
from livestage.protocol.validation import ValidationResult
from livestage.testbed.cluster import LocalCluster
from livestage.transport.environment import AsyncioEnvironment
from tests.commands import ROOT, read_json, run_command
from tests.compute.pipeline import LocalPipeline
from tests.executor.processes import read_stat
from tests.operations.helpers import commit_batches, create_job, send_request
from tests.operations.model import POISON_MESSAGE
from tests.operations.validated_model import CRASH_VALUE, HANG_VALUE, NormalizedRegressor, create_batch

JOB = replace(create_job(2, 3), model="tests.operations.validated_model:NormalizedRegressor")
FORECASTER_JOB = load_config(ROOT / "examples" / "forecaster.toml", JobConfig)
BATCHES = [create_batch(1000 + row_count, row_count) for row_count in (16, 7, 1)]
INPUTS = numpy.concatenate([batch["inputs"] for batch in BATCHES])
POLICY_FIELD_INDEX = 38


@torch.no_grad()
def assert_equals_pytorch(loss, metrics, snapshot):
    module, inputs = NormalizedRegressor().build_stage(0, 1).eval(), torch.from_numpy(INPUTS)
    module.load_state_dict(safetensors.torch.load_file(snapshot))
    errors = module(inputs) - inputs[:, :1]
    assert loss == pytest.approx(errors.square().mean().item(), rel=1e-5)
    assert metrics == pytest.approx({"mae": errors.abs().mean().item()}, rel=1e-5)


def commit_step(client):
    step = client.get_last_sequence("test") + 1
    return client.wait_for_commit(client.submit_batch(create_batch(step), "test", step), 60).step


def list_validation_pids(cluster):
    pids = [pid for name in cluster.worker_names for pid in cluster.list_pids(name)]
    return [pid for pid in pids if read_stat(pid)[POLICY_FIELD_INDEX:][:1] == [str(os.SCHED_BATCH)]]


@pytest.mark.cluster
@pytest.mark.parametrize(
    "job",
    [JOB, replace(JOB, data_parallel_size=2, matmul_precision="int8", gradient_bits=4, boundary_bits=8)],
    ids=["float32", "shards-int8"],
)
def test_results_during_training_equal_pytorch_and_change_no_digest(tmp_path, job):
    should_stop = threading.Event()

    def commit_steps():
        while not should_stop.wait(0.02):
            commit_step(client)

    with LocalCluster(tmp_path / "cluster", job, 2 * job.target_holder_count) as cluster:
        client = cluster.client
        cluster.wait_for_holders()
        results = [client.validate_model(BATCHES)]
        with ThreadPoolExecutor() as pool:
            producer = pool.submit(commit_steps)
            try:
                client.wait_for_commit(3, 60)
                results += pool.map(client.validate_model, [BATCHES] * 2, ["first", "second"])
                client.wait_for_commit(client.get_status().head + 3, 60)
            finally:
                should_stop.set()
        producer.result()
        commits = [client.wait_for_commit(step) for step in range(1, client.get_status().head + 1)]
        assert list(client.iterate_validations()) == sorted(results, key=lambda result: -result.number)

    pipeline = LocalPipeline(cluster.manifest.config)
    pipeline.planned_state_bytes = max(stage.state_bytes for stage in cluster.manifest.stages)
    pipeline.export(tmp_path / "0")
    for commit in commits:
        pipeline.run_step(create_batch(commit.step))
        assert commit.state_digests == tuple(digest.hex() for digest in pipeline.digests)
        if any(result.step == commit.step for result in results):
            pipeline.export(tmp_path / str(commit.step))
    assert [min(result.step, 3) for result in results] == [0, 3, 3]
    for result in results:
        assert_equals_pytorch(result.loss, result.metrics, tmp_path / str(result.step))


@pytest.mark.cluster
def test_faults_cause_a_repeated_call_or_an_error_and_training_continues(tmp_path, monkeypatch):
    send_message, faults = AsyncioEnvironment.send, []

    def send_or_inject_fault(environment, peer, message):
        if (
            faults
            and getattr(message, "call", None) is InferenceCall.FORWARD
            and message.stage == 1 == message.spec.step
        ):
            faults.pop()(peer)
        else:
            send_message(environment, peer, message)

    def kill_holder(name):
        killed_pids.extend(set(cluster.list_pids(name)).intersection(list_validation_pids(cluster)))
        cluster.kill_node(name)

    def validate_marked_batch(value, **options):
        client.validate_model([BATCHES[0] | {"inputs": numpy.full((16, 8), value, "float32")}], **options)

    with LocalCluster(tmp_path / "cluster", JOB, 6) as cluster:
        client, causes, killed_pids = cluster.client, [], []
        cluster.wait_for_holders()
        commit_step(client)
        monkeypatch.setattr(AsyncioEnvironment, "send", send_or_inject_fault)
        faults += [kill_holder, lambda peer: None]  # The second one only drops the request.
        result = client.validate_model(BATCHES, on_retry=causes.append)
        assert killed_pids and not faults and not causes  # The other holders have continued.
        assert client.export_snapshot(tmp_path / "weights") == result.step
        assert_equals_pytorch(result.loss, result.metrics, tmp_path / "weights")

        with pytest.raises(InvalidInputError, match=POISON_MESSAGE):
            validate_marked_batch(1000)
        with pytest.raises(UnavailableError, match=" 2 s"):
            validate_marked_batch(HANG_VALUE, timeout_s=2)
        monkeypatch.setattr("livestage.client.inference.runner.MAX_RETRY_COUNT", 1)
        with pytest.raises(UnavailableError) as error:
            validate_marked_batch(CRASH_VALUE, on_retry=causes.append)
        assert "SIGABRT" in causes[-1] + str(error.value)
        for batches, message in [
            ([], "is empty"),
            (BATCHES[0], "one batch"),
            ([{"inputs": INPUTS}], "names"),
        ]:
            with pytest.raises(InvalidInputError, match=message):
                client.validate_model(batches)

        cluster.wait_until(lambda: not list_validation_pids(cluster))
        assert commit_step(client) == 2
        assert list(client.iterate_validations()) == [result]


@pytest.mark.cluster
def test_command_validates_held_out_rows_and_the_result_outlives_the_coordinator(tmp_path):
    path = tmp_path / "held out.csv"
    pandas.DataFrame(numpy.vstack([INPUTS + 1] * 3 + [INPUTS]), columns=list("abcdefgh")).to_csv(
        path, index=False
    )
    with LocalCluster(tmp_path / "cluster", JOB, 4) as cluster:
        client = cluster.client
        commit_step(client)
        result = read_json("validate", path, "--train-fraction", 0.75, cluster=cluster)
        assert (result["name"], result["row_count"], result["step"]) == ("held_out.csv", len(INPUTS), 1)
        client.export_snapshot(tmp_path / "weights")
        assert_equals_pytorch(result["loss"], result["metrics"], tmp_path / "weights")

        cluster.kill_node("coordinator-0")
        cluster.start_node("coordinator-0")
        expected = ValidationResult(**result)
        assert client.store_validation(replace(expected, number=0)) == expected
        with pytest.raises(InvalidInputError, match="not committed"):
            client.store_validation(replace(expected, step=2))
        assert list(client.iterate_validations()) == [expected]
        line = f'livestage_validation_metric{{metric="mae",name="held_out.csv"}} {expected.metrics["mae"]}'
        request = client.config.tls, client.config.coordinators[0], "GET", "/metrics"
        cluster.wait_until(lambda: line in send_request(*request)[1].decode())


def write_series(path, values):
    pandas.DataFrame({"time": 1_700_000_000 + 600 * numpy.arange(len(values)), "load": values}).to_csv(
        path, index=False
    )


def build_forecaster_batch(path, train_fraction):
    batcher = create_batcher(FORECASTER_JOB, None, 0, Notices())
    source = open_source(path, Schema(), batcher.notices, propose_series)
    batches = list(map(decode_batch, batcher.build_validation_batches(source, train_fraction, 2)))
    return {name: torch.tensor(numpy.concatenate([batch[name] for batch in batches])) for name in batches[0]}


def test_forecaster_targets_follow_the_train_fraction(tmp_path):
    write_series(tmp_path / "load.csv", numpy.append(numpy.arange(900) % 7 + 200, numpy.arange(100, 0, -1)))
    for train_fraction, expected in [(0.9, True), (0.0, False)]:
        batch = build_forecaster_batch(tmp_path / "load.csv", train_fraction)
        assert bool((batch["target"] < 0).all()) is expected


@pytest.mark.cluster
def test_forecaster_reports_its_mae_over_the_observed_targets(tmp_path):
    path = tmp_path / "load.csv"
    write_series(path, numpy.random.default_rng(0).uniform(10, 20, 200))
    with LocalCluster(tmp_path / "cluster", replace(FORECASTER_JOB, stage_count=2), 4) as cluster:
        run_command("feed", path, "--steps", 3, "--train-fraction", 0.9, "--wait", cluster=cluster)
        result = read_json("validate", path, "--train-fraction", 0.9, "--batches", 2, cluster=cluster)
        cluster.client.export_snapshot(tmp_path / "weights")
    module, batch = (
        TrafficForecaster(**FORECASTER_JOB.options).build_stage(0, 1),
        build_forecaster_batch(path, 0.9),
    )
    module.load_state_dict(safetensors.torch.load_file(tmp_path / "weights"))
    forecasts = {"mae": module(batch["history"]), "last_value_mae": batch["history"][:, -1:]}
    errors = {name: (value - batch["target"])[batch["is_observed"]] for name, value in forecasts.items()}
    assert not batch["is_observed"].all()
    assert result["metrics"] == pytest.approx(
        {name: error.abs().mean().item() for name, error in errors.items()}, rel=1e-5
    )


@pytest.mark.cluster
def test_tensorboard_reads_each_point_once_after_two_runs(tmp_path):
    accumulators = pytest.importorskip("tensorboard.backend.event_processing.plugin_event_accumulator")
    with LocalCluster(tmp_path / "cluster", create_job(), 2) as cluster:
        for _ in range(2):
            step = commit_batches(cluster.client, 2)
            cluster.client.store_validation(
                ValidationResult(
                    name="june",
                    step=step,
                    loss=1 / step,
                    metrics={"mae": step, "auc": None},
                    row_count=1,
                    unix_time=step,
                )
            )
            run_command("tensorboard", tmp_path / "runs", cluster=cluster)
        commits = cluster.client.get_commits(1)
    (run_directory,) = (tmp_path / "runs").iterdir()
    events = accumulators.EventAccumulator(str(run_directory)).Reload()
    points = {
        tag: {e.step: e.tensor_proto.float_val[0] for e in events.Tensors(tag)}
        for tag in events.Tags()["tensors"]
    }
    assert points == {
        "train/loss": pytest.approx({commit.step: commit.loss for commit in commits}),
        "validation/june/loss": {2: 0.5, 4: 0.25},
        "validation/june/mae": {2: 2, 4: 4},
    }
    assert sum(len(events.Tensors(tag)) for tag in points) == 8
