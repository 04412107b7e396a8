"""A split model must be the user's model, or be refused before a wrong step commits."""

import contextlib
import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from livestage.cli.main import main
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.forecasting.evaluation import load_forecaster
from livestage.forecasting.windows import build_window_batch, compute_normalization
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from tests.compute import composed
from tests.compute import split_models as models
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.compute.split_jobs import BATCHES, UNEVEN_BATCHES, create_job
from tests.compute.validations import assert_loss_equals_unsplit, train_and_validate
from tests.support.projecting_model import ProjectingForecaster


@pytest.mark.parametrize(
    "job",
    [
        pytest.param(create_job(), id="control"),
        pytest.param(create_job(module_class="FrozenStart"), id="frozen_stage"),
        pytest.param(
            replace(
                composed.create_job(models.Split, 2, module_class="HookedFeatures"),
                stage_layers=(("first",), ("second",)),
            ),
            id="stage_layers",
        ),
        pytest.param(create_job(module_class="HookedFeatures", threshold=5.0), id="later_branch"),
        pytest.param(create_job(module_class="DrawnScale"), id="drawn_constant"),
        pytest.param(create_job(module_class="LateHook"), id="late_hook"),
        pytest.param(create_job(module_class="CheckpointedNoise"), id="checkpointed_noise"),
        pytest.param(create_job(module_class="Memory"), id="memory"),
        pytest.param(create_job(module_class="OwnGenerator"), id="own_generator"),
        pytest.param(create_job(models.SharedStatistics), id="shared_object"),
        pytest.param(create_job(models.TargetEncoder), id="loss_parameter"),
        pytest.param(create_job(models.TargetScale), id="loss_buffer"),
        pytest.param(create_job(models.GlobalNorm), id="global_norm"),
        pytest.param(
            create_job(models.WeightedSplit, 2, 2, module_class="WithFirst", layer="OutlierCounter"),
            id="sharded_counter",
        ),
    ],
)
def test_model_trains_as_unsplit_or_is_refused(tmp_path, job):
    with contextlib.suppress(InvalidInputError):
        assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


@pytest.mark.parametrize(
    "job",
    [
        pytest.param(create_job(), id="control"),
        pytest.param(create_job(models.Pruning, optimizer="adamw"), id="pruning_scheduler"),
        pytest.param(create_job(module_class="SeededConstant"), id="seeded_constant"),
        pytest.param(
            create_job(models.UndecayedGroup, module_class="DeclaredExclusions"), id="module_method"
        ),
        pytest.param(create_job(models.GradientHooks), id="hook_twice"),
        pytest.param(create_job(models.RateByName, module_class="ReversedTie"), id="tied_name"),
        pytest.param(create_job(module_class="FrozenNormalization"), id="train_override"),
        pytest.param(create_job(module_class="WeightedDistance", has_weight=False), id="plain_l1_loss"),
        pytest.param(create_job(module_class="WeightedDistance"), id="weighted_l1_loss"),
    ],
)
def test_model_trains_as_unsplit(tmp_path, job):
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


@pytest.mark.parametrize(
    "job",
    [
        pytest.param(create_job(microbatch_count=4), id="control"),
        pytest.param(create_job(models.RowLoss, 4, module_class="Squeezed"), id="squeeze"),
        pytest.param(
            create_job(microbatch_count=4, module_class="WithFirst", layer="RowNormalization"),
            id="batch_normalization",
        ),
        pytest.param(create_job(microbatch_count=4, module_class="IndexedSum"), id="indexed_sum"),
        pytest.param(create_job(module_class="CachedMask"), id="cached_mask"),
        pytest.param(
            composed.create_job(models.Split, 1, 1, module_class="WithFirst", layer="GrowingMask"),
            id="growing_mask",
        ),
    ],
)
def test_accepted_model_commits_every_batch(job):
    pipeline = start_pipeline(job)
    models.get_mask.cache_clear()  # As in a worker's process.
    models.GROWING_MASK = None
    assert all(pipeline.run_step(batch).is_finite for batch in UNEVEN_BATCHES)


def test_update_refuses_what_check_refuses():
    with pytest.raises(InvalidInputError):
        build_revised_manifest(build_manifest(create_job()), create_job(module_class="HookedFeatures"))


@pytest.mark.parametrize(
    ("module_class", "are_equal"),
    [
        pytest.param("Pair", False, id="control"),
        pytest.param("Seeded", False, id="manual_seed"),
        pytest.param("Copied", True, id="deepcopy"),
    ],
)
def test_initial_weights_relate_as_unsplit(tmp_path, module_class, are_equal):
    weights = start_pipeline(create_job(module_class=module_class)).load_weights(tmp_path)
    assert torch.equal(weights["first.linear.weight"], weights["second.linear.weight"]) == are_equal


@pytest.mark.parametrize(
    ("job", "name"),
    [
        pytest.param(
            create_job(module_class="WithFirst", layer="LazyMean"), "first.mean", id="assigned_buffer"
        ),
        pytest.param(create_job(module_class="ExtraState"), "_extra_state", id="extra_state"),
    ],
)
def test_export_has_every_key_or_the_model_is_refused(tmp_path, job, name):
    with contextlib.suppress(InvalidInputError):
        (pipeline := start_pipeline(job)).run_step(BATCHES[0])
        assert name in pipeline.load_weights(tmp_path)


def test_non_finite_assigned_buffer_skips_its_step():
    pipeline, batch = start_pipeline(create_job(module_class="WithFirst", layer="LazyMean")), create_batch(0)
    batch["features"][0, 0, 0] = math.nan
    pipeline.run_step(batch)
    assert pipeline.run_step(BATCHES[0]).is_finite


@pytest.mark.parametrize(
    "job",
    [
        pytest.param(create_job(), id="control"),
        pytest.param(
            create_job(module_class="PaddedEncoder", split_point="encoder.layers.1"), id="padded_encoder"
        ),
        pytest.param(create_job(module_class="WithFirst", layer="MergingLinear"), id="merged_adapter"),
        pytest.param(
            create_job(models.FirstOutput, 2, module_class="EvaluationMemory"), id="time_major_output"
        ),
    ],
)
def test_validation_equals_pytorch_on_the_export(tmp_path, job):
    assert_loss_equals_unsplit(job, BATCHES[:2], tmp_path)


def test_metric_reads_trained_weights_or_is_refused(tmp_path):
    with contextlib.suppress(InvalidInputError):
        values, _, unsplit = train_and_validate(create_job(models.WeightMetric), BATCHES[:1], tmp_path)
        assert values["norm"] == pytest.approx(unsplit[0].linear.weight.norm().item(), rel=1e-5)


def test_check_accepts_a_finite_sgd_model(tmp_path):
    save_config(path := tmp_path / "job.toml", create_job(models.WideSgd))
    with pytest.raises(SystemExit) as exit_info:
        main(["check", str(path)])
    assert exit_info.value.code == 0


def test_update_that_turns_on_amsgrad_trains_or_is_refused():
    job = create_job(optimizer_settings={})
    manifest, pipeline = build_manifest(job), start_pipeline(job)
    pipeline.run_step(BATCHES[0])
    with contextlib.suppress(InvalidInputError):
        config = build_revised_manifest(manifest, create_job(optimizer_settings={"amsgrad": True})).config
        executors = [TorchStageExecutor(config, stage, revision_number=1) for stage in range(2)]
        for executor, previous in zip(executors, pipeline.executors, strict=True):
            executor.load(previous.capture())
        pipeline.executors = executors
    assert pipeline.run_step(BATCHES[2]).is_finite


def test_forecast_has_the_drawn_constant_of_a_module_model(tmp_path):
    save_config(job_path := tmp_path / "job.toml", job := create_job(ProjectingForecaster, split_point="1"))
    pipeline, windows = start_pipeline(job), np.random.default_rng(0).normal(size=(32, 28))
    forecaster = load_forecaster(pipeline.export(tmp_path / "snapshot"), job_path)
    history, targets = np.hsplit(windows, [24])
    errors = np.abs(forecaster.predict_values(history) - targets) / compute_normalization(history)[1]
    batch = build_window_batch(windows, np.ones(windows.shape, bool), forecaster.options)
    assert errors.mean() == pytest.approx(pipeline.run_step(batch).loss, rel=1e-4)
