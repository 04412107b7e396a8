"""Unmodified modules, split by name and by measurement, against plain PyTorch."""

import numpy as np
import pytest
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.check.job_check import profile_job
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest
from livestage.compute.partition.planning import balance_stages, resolve_stage_layers
from livestage.compute.tensors import decode_payload
from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import (
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)
from tests.compute.modules import Unmodified
from tests.support.compute_jobs import MODULE_CLASSES, create_named_job

BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([10, 3, 12])]


@pytest.mark.parametrize(
    "job",
    [
        *map(create_named_job, MODULE_CLASSES),
        create_named_job("CopiedLayers", ("layers.1.linear2", "layers.3")),
        *(create_job(Unmodified, 4, module_class=name) for name in (*MODULE_CLASSES, "CopiedLayers")),
        *(create_job(Unmodified, stage_count, module_class="Tied") for stage_count in (1, 2)),
    ],
    ids=lambda job: f"{job.options['module_class']}-{job.stage_count}",
)
def test_split_module_equals_the_unsplit_one(tmp_path, job):
    pipeline = start_pipeline(job)
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize("split_points", [UNSET, ("blocks.2", "head")])
def test_all_stages_take_the_same_random_branches(tmp_path, split_points):
    """The example batch skips `blocks.1`, which is then between two stages."""
    job = profile_job(create_named_job("LayerDrop", split_points)).manifest.config
    assert_restarts_keep_the_bits(job, [create_batch(seed) for seed in range(6)], tmp_path)


def test_stage_initializes_and_sends_only_what_it_needs(monkeypatch):
    pipeline = start_pipeline(create_named_job())
    assert pipeline.job.stage_layers == (
        ("positions", "blocks.0"),
        ("blocks.1", "blocks.2"),
        ("head", "blocks.3"),
    )
    streams = pipeline.run_passes(pipeline.create_spec(BATCHES[0]), BATCHES[0])[1]
    for stream in streams[1:3]:
        _, *tensors = (tensor for tensor in decode_payload(stream[0]) if tensor is not None)
        assert [tensor.requires_grad for tensor in tensors] == [False, True]  # `values` and `hidden`

    devices = []
    monkeypatch.setattr(nn.init, "kaiming_uniform_", lambda weight, a: devices.append(weight.device.type))
    TorchStageExecutor(pipeline.job, 1).prepare()
    assert devices.count("cpu") == 2


def test_stages_start_with_different_weights(tmp_path):
    weights = start_pipeline(create_named_job()).load_weights(tmp_path)
    assert len({weights[f"blocks.{index}.linear.weight"].sum().item() for index in range(4)}) == 4


def test_balance_respects_both_size_and_time():
    def balance_costs(*costs):
        return balance_stages(np.cumsum([[0, *row] for row in costs], axis=1), 3)

    assert balance_costs([1] * 6, [1] * 6) == [2, 4]
    assert balance_costs([9, 1, 1, 1, 1, 1], [1, 1, 1, 1, 1, 9]) == [1, 5]


def test_full_state_successor_keeps_the_split(tmp_path):
    pipeline = start_pipeline(create_named_job("SharedConstant", ("blocks.0", "blocks.1")))
    pipeline.run_step(BATCHES[0])
    path = pipeline.export(tmp_path / "state.safetensors", full_state=True)
    job = replace(create_job(Unmodified, module_class="SharedConstant"), initial_snapshot=str(path))
    assert [stage.initial_digest for stage in build_manifest(job).stages] == pipeline.digests


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_named_job(split_points=("blocks.1",)), "has 1 names, but stage_count = 3 needs 2"),
        (create_named_job(split_points=("block.1", "head")), r"'block.1', .* the closest are \['blocks.1'"),
        (create_named_job(split_points=("head", "blocks.1")), "expected layers in call order"),
        (create_named_job("SharedBuffer"), r"stages \[0, 2\] would all use buffer 'scale'"),
        (create_job(Unmodified, module_class="SharedBuffer"), "at most 1 stages; all uses of 'scale'"),
        (
            create_named_job("AppendingLayers"),
            "layer blocks.0, which AppendingLayers.forward .* changes argument 1",
        ),
        (create_named_job("StoredActivations"), "differs from the unsplit module's.* an attribute"),
        (create_named_job("CollectingHooks"), "differs from the unsplit module's.* a hook"),
        (replace(create_job(), split_points=("1", "2")), "need a ModuleModel"),
    ],
)
def test_impossible_split_is_refused_with_the_cause(job, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(job)


def test_layers_that_do_not_fit_the_module_are_refused():
    job = resolve_stage_layers(create_named_job())
    first, second, third = job.stage_layers
    for layers, message in [
        ((first, second, (*third, "tail")), "'tail', which the module lacks"),
        ((first, second, third[1:]), "puts 'head.weight' in no stage"),
        ((first, third, second), "stage 2: forward uses 'blocks.3' of stage 1"),
    ]:
        with pytest.raises(InvalidInputError, match=message):
            build_manifest(replace(job, stage_layers=layers))
