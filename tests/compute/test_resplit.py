"""A full-state snapshot as the `initial_snapshot` of a job with another split."""

from unittest import mock

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.status import HaltReason
from livestage.replay import replay_log
from livestage.replay.recovery import recover_stages
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.compute import components, sharded
from tests.compute.composed import create_job, start_pipeline
from tests.compute.resplit_models import (
    SCHEDULERS,
    CountingModel,
    GroupedModel,
    GroupStatisticModel,
    IndexedOptimizerModel,
    ScheduledBlocks,
    StageBufferModel,
)
from tests.support.pipeline_successors import BATCHES, export_successor


def create_module_job(module_class):
    return replace(
        create_job(sharded.Unmodified, module_class=module_class), split_points=("blocks.1", "head")
    )


def load_trained_tensors(pipeline, directory):
    """A tied parameter's optimizer state has the name that its owner uses, so these are compared as a set."""
    tensors = safetensors.torch.load(pipeline.export(directory / "state", full_state=True).read_bytes())
    optimizer_tensors = (tensor for name, tensor in tensors.items() if "/optimizer/" in name)
    return pipeline.load_weights(directory), sorted(item.numpy().tobytes() for item in optimizer_tensors)


def assert_resplits_keep_the_bits(job, splits, directory):
    """Without clipping and random draws, the split does not change the arithmetic."""
    original, resplit = start_pipeline(job), start_pipeline(job)
    for index, batch in enumerate(BATCHES):
        if 2 <= index < 2 + len(splits):
            resplit = start_pipeline(
                export_successor(resplit, directory / f"full-{index}", *splits[index - 2])
            )
        assert resplit.run_step(batch).loss == original.run_step(batch).loss
    actual, expected = (load_trained_tensors(pipeline, directory) for pipeline in (resplit, original))
    torch.testing.assert_close(actual[0], expected[0], rtol=0, atol=0)
    assert actual[1] == expected[1]


@pytest.mark.parametrize(
    "options",
    [
        *({"optimizer": name} for name in components.OPTIMIZERS),
        *({"optimizer": "adamw", "scheduler": name} for name in components.SCHEDULERS if name != "none"),
        {"layers": ["Counter", "RunningStatistics", "Caches", "CheckpointedBatchNorm"]},
        {"model": GroupedModel, "scheduler": "plateau"},
    ],
    ids=str,
)
def test_training_continues_with_another_stage_count(tmp_path, options):
    job = create_job(**{"layers": ["Dense"] * 3} | options)
    assert_resplits_keep_the_bits(job, [(2,), (1,), (5,)], tmp_path)


@pytest.mark.parametrize("module_class", ["SharedConstant", "Normalized", "CountingBlocks", "Permuted"])
def test_training_continues_with_other_split_points(tmp_path, module_class):
    splits = [(3, ("blocks.1", "blocks.2")), (4,), (2, ("blocks.3",))]
    assert_resplits_keep_the_bits(create_module_job(module_class), splits, tmp_path)


@pytest.mark.parametrize("scheduler", SCHEDULERS)
def test_schedule_continues_if_one_stage_keeps_its_layers(tmp_path, scheduler):
    """That stage keeps its image, and the others must store the schedule in the same form."""
    job = create_job(ScheduledBlocks, module_class="Residual", scheduler=scheduler)
    splits = [(3, ("blocks.1", "blocks.3")), (3, ("blocks.2", "blocks.3"))]
    assert_resplits_keep_the_bits(replace(job, split_points=("blocks.1", "head")), splits, tmp_path)


@pytest.mark.parametrize(("stage_count", "new_stage_count"), [(3, 2), (1, 3)])
def test_attribute_of_the_model_continues(tmp_path, stage_count, new_stage_count):
    assert_resplits_keep_the_bits(create_job(CountingModel, stage_count), [(new_stage_count,)], tmp_path)


@pytest.mark.parametrize("optimizer", ["adamw", "two"])
def test_tied_parameter_keeps_its_optimizer_state(tmp_path, optimizer):
    job = replace(create_module_job("TiedThreeTimes"), max_gradient_norm=1.0)
    original = resplit = start_pipeline(replace(job, options=job.options | {"optimizer": optimizer}))
    original.run_step(BATCHES[0])
    for stage_count, batch in zip([1, 4, 2], BATCHES[1:], strict=False):
        resplit = start_pipeline(export_successor(resplit, tmp_path / f"full-{stage_count}", stage_count))
        for pipeline in (original, resplit):
            pipeline.run_step(batch)
    torch.testing.assert_close(resplit.load_weights(tmp_path), original.load_weights(tmp_path))


@pytest.mark.parametrize(
    ("job", "options", "message"),
    [
        (create_job(), {"layers": []}, r"2 tensors that the model lacks: \['2.linear.bias'"),
        (create_job(), {"layers": ["Dense"] * 2}, "has no tensor '3.linear.weight'"),
        (create_job(), {"optimizer": "adamw"}, "of optimizer SGD, but the model has AdamW"),
        (create_job(optimizer="amsgrad"), {"optimizer": "adam"}, "does not fit.*max_exp_avg_sq"),
        (
            create_module_job("Residual"),
            {"module_class": "Tied"},
            "expected blocks.0.linear.weight = head.weight",
        ),
        (create_job(IndexedOptimizerModel), {}, r"optimizer.averages\[0\] .* is not keyed by parameter"),
        (create_job(GroupStatisticModel), {}, r"optimizer's group value 'squared_norm' differs between"),
        (create_job(StageBufferModel), {}, r"buffer 'stage_index' differs between the stages \[0, 1, 2\]"),
    ],
)
# An earlier release accepted predecessors that differ from the unsplit model.
@mock.patch("livestage.compute.check.job_trial.check_training", lambda *arguments: None)
def test_state_that_does_not_fit_the_new_stages_is_refused(tmp_path, job, options, message):
    pipeline = start_pipeline(job)
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(
            replace(export_successor(pipeline, tmp_path / "full", 2), options=job.options | options)
        )


def test_damaged_snapshot_is_refused(tmp_path):
    job = export_successor(start_pipeline(create_job()), tmp_path / "full", 2)
    data = (tmp_path / "full").read_bytes()
    (tmp_path / "full").write_bytes(data[:-1] + bytes([data[-1] ^ 1]))
    with pytest.raises(CorruptDataError, match="stage 2 has state digest"):
        build_manifest(job)


@pytest.mark.cluster
def test_successor_with_another_split_resubmits_recovers_and_replays(tmp_path):
    job, snapshot = create_job(stage_count=1, optimizer="adamw", scheduler="warmup"), tmp_path / "full"
    with LocalCluster(tmp_path / "old", job, 2) as cluster:
        for step, batch in enumerate(BATCHES, 1):
            cluster.client.submit_batch(batch, "feed", step)
            if step == 2:
                cluster.wait_for_step(step)
                cluster.client.export_snapshot(snapshot, full_state=True)
        directories = [cluster.get_data_directory(name) for name in cluster.coordinator_names]
    with LocalCluster(
        tmp_path / "new", replace(job, stage_count=2, initial_snapshot=str(snapshot)), 4
    ) as cluster:
        recover_stages(cluster.client)
        run_command("log", "resubmit", *directories, "--after-snapshot", snapshot, cluster=cluster)
        names = cluster.wait_for_step(len(BATCHES) - 2).stages[1].holders
        snapshot.unlink()
        cluster.kill_nodes(names)
        cluster.wait_for_status(lambda status: status.halt and status.halt.reason is HaltReason.STAGE_LOST)
        for name in names:
            cluster.start_node(name, disk="empty")
        assert 1 in recover_stages(cluster.client).stages
        cluster.client.export_snapshot(tmp_path / "exported")
        cluster.client.copy_log(tmp_path / "log")
    replay_log(tmp_path / "log", tmp_path / "replayed", core_count=2)
    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "exported").read_bytes()
    original = start_pipeline(job)
    for batch in BATCHES:
        original.run_step(batch)
    weights = safetensors.torch.load_file(tmp_path / "exported")
    torch.testing.assert_close(weights, original.load_weights(tmp_path), rtol=0, atol=0)
