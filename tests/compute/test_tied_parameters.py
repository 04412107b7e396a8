"""Parameters that several stages use, against plain PyTorch and on real workers."""

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.check import job_trial
from livestage.compute.check.job_check import profile_job
from livestage.compute.manifest import build_manifest
from livestage.compute.tensors import decode_arguments
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.replay import replay_log
from livestage.storage.snapshots import SnapshotReader
from livestage.testbed.cluster import LocalCluster
from tests.compute import sharded
from tests.compute.composed import (
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    start_pipeline,
)
from tests.compute.pipeline import LocalPipeline
from tests.support.pipeline_successors import load_version

BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([10, 1, 3, 12])]
MAX_GRADIENT_NORM = 0.05
"""Clips every step, so that a wrong norm changes the weights."""


def create_job(module_class="Tied", shard_count=1, split_points=("blocks.1", "blocks.3"), **options):
    job = sharded.create_job(sharded.Unmodified, shard_count, module_class=module_class, **options)
    return replace(job, split_points=split_points, max_gradient_norm=MAX_GRADIENT_NORM)


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize(
    "job",
    [
        *map(create_job, ["Tied", "TiedThreeTimes", "FunctionalHead", "RepeatedBlock", "FrozenTied"]),
        create_job("TiedThreeTimes", split_points=UNSET, stage_count=5, optimizer="sgd"),
        create_job("RegularizedTied"),
        create_job("TiedOnlyHead", split_points=("head",), stage_count=2),
        sharded.create_job(sharded.TiedSequential, stage_count=4, max_gradient_norm=MAX_GRADIENT_NORM),
    ],
    ids=lambda job: f"{job.options.get('module_class', 'Sequential')}-{job.stage_count}",
)
def test_tied_parameter_trains_as_in_the_unsplit_model(tmp_path, job, shard_count):
    pipeline = start_pipeline(replace(job, data_parallel_size=shard_count))
    assert pipeline.job.microbatch_count == 4 and pipeline.executors[-1].built.gradients.tied.received
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert pipeline.run_step(BATCHES[0]).squared_norm > MAX_GRADIENT_NORM**2
    if shard_count == 1:
        assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


class ListedTwice(sharded.Unmodified):
    def create_optimizer(self, module):
        groups = [*module.blocks.parameters(), *module.head.parameters(), module.positions]
        return torch.optim.AdamW(groups, lr=0.01, eps=1e-3)


@pytest.mark.filterwarnings("ignore:optimizer contains a parameter group with duplicate")
def test_tied_parameter_that_a_group_lists_under_both_names_is_updated_twice(tmp_path):
    job = replace(create_job(), model=f"{__name__}:ListedTwice")
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


def test_gradient_hook_runs_once_on_the_sum(tmp_path):
    assert_equals_unsplit(start_pipeline(create_job("HookedTied", optimizer="sgd")), BATCHES, tmp_path)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_approximations_keep_the_bits_in_a_new_executor(shard_count):
    job = sharded.create_job(sharded.WideTiedSequential, shard_count, 8, 8, "int8", optimizer="adamw")
    exact = LocalPipeline(replace(job, gradient_bits=32, boundary_bits=32, matmul_precision="float32"))
    running = LocalPipeline(job)
    for batch in BATCHES:
        restarted = load_version(LocalPipeline(job), running)
        expected = load_version(exact, running).run_step(batch)
        total = running.run_step(batch)
        assert restarted.run_step(batch) == total != expected and restarted.results == running.results
        assert total.squared_norm == pytest.approx(expected.squared_norm, rel=0.02)


def test_weights_and_gradient_cross_each_boundary_once():
    pipeline = start_pipeline(create_job())
    _, forward, backward = pipeline.run_passes(pipeline.create_spec(BATCHES[0]), BATCHES[0])
    for boundary in (1, 2):
        payloads = forward[boundary] + backward[boundary][:-1]
        names = [list(decode_arguments(payload)[1].get("tied", ())) for payload in payloads]
        assert names == [["head.weight"], *[[]] * 6, ["head.weight"]]
    middle = pipeline.executors[1]
    middle.abort_step()
    middle.begin_step(pipeline.create_spec(BATCHES[0]), b"")
    with pytest.raises(CorruptDataError, match=r"has weights \[\], expected \['head.weight'\]"):
        middle.forward(0, forward[1][1])


def test_check_counts_the_tied_bytes_in_both_directions():
    tied, untied = (profile_job(create_job(name)).stages[1] for name in ("Tied", "Residual"))
    size = start_pipeline(create_job()).executors[0].module.state_dict()["head.weight"].nbytes
    assert size < tied.activation_bytes - untied.activation_bytes < 2 * size
    assert size < tied.gradient_bytes - untied.gradient_bytes < 2 * size


def test_check_sends_the_tied_weights_to_each_shard_of_an_uneven_layout():
    job = replace(create_job(), data_parallel_size="auto", holders_per_stage=4, microbatch_count=4)
    assert all(stage.sum_bytes for stage in profile_job(job).stages[:2])


def test_export_has_one_optimizer_state_and_its_successor_keeps_the_split(tmp_path):
    pipeline = start_pipeline(create_job(split_points=("blocks.1", "head")))
    pipeline.run_step(BATCHES[0])
    weights = pipeline.load_weights(tmp_path)
    assert torch.equal(weights["head.weight"], weights["blocks.0.linear.weight"])
    with SnapshotReader(pipeline.export(tmp_path / "state.safetensors", full_state=True)) as reader:
        assert sum("/exp_avg/" in name for name in reader.tensor_names) == len(weights) - 1
    successor = build_manifest(replace(create_job(split_points=UNSET), initial_snapshot=str(reader.path)))
    assert successor.config.stage_layers == pipeline.job.stage_layers
    assert [stage.initial_digest for stage in successor.stages] == pipeline.digests


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job("WrittenTied"), "stage 2: model code writes.* tied parameter 'head.weight'"),
        (
            sharded.create_job(sharded.TiedSequential, 1, layers=["Counter"], stage_count=4),
            "'1.call_count' and '3.call_count' are one tensor tied across stages",
        ),
    ],
)
def test_state_that_the_owner_would_not_see_is_refused(job, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(job)


def test_tied_parameter_that_exceeds_a_frame_is_refused(monkeypatch):
    monkeypatch.setattr(job_trial, "MAX_PAYLOAD_BYTES", 100)
    with pytest.raises(InvalidInputError, match=r"tied parameters \['head.weight'\] take \d+ bytes"):
        build_manifest(create_job())


@pytest.mark.cluster
@pytest.mark.parametrize("shard_count", [1, 2])
def test_crashes_and_replay_keep_the_bits(tmp_path, shard_count):
    batches = [create_batch(seed) for seed in range(9)]
    with LocalCluster(tmp_path / "cluster", create_job("TiedThreeTimes", shard_count), 6) as cluster:
        for step, batch in enumerate(batches, 1):
            cluster.client.submit_batch(batch, "feed", step)
            if step in (3, 6):
                status = cluster.wait_for_step(step - 1)
                names = cluster.worker_names if step == 6 else [item.holders[0] for item in status.stages]
                cluster.kill_nodes(names)
                for name in names:
                    cluster.start_node(name)
        assert not any(worker.is_quarantined for worker in cluster.wait_for_step(len(batches)).workers)
        cluster.client.export_snapshot(tmp_path / "exported", full_state=True)
        cluster.client.copy_log(tmp_path / "log")
    replay_log(tmp_path / "log", tmp_path / "replayed", full_state=True, core_count=2)
    pipeline = LocalPipeline(cluster.manifest.config)
    pipeline.planned_state_bytes = max(stage.state_bytes for stage in cluster.manifest.stages)
    assert_equals_unsplit(pipeline, batches, tmp_path)
    expected = pipeline.export(tmp_path / "expected", full_state=True).read_bytes()
    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "exported").read_bytes() == expected
