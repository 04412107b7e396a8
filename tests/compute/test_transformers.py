"""Unmodified models from `transformers`, and a checkpoint in the form that it publishes."""

import subprocess
import sys
from pathlib import Path
from unittest import mock

import numpy as np
import pytest
import safetensors.torch
import torch
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.model import load_model
from livestage.compute.numerics import _native
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import JobConfig
from livestage.replay import replay_log
from livestage.testbed.cluster import LocalCluster
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.support.compute_jobs import LANGUAGE_JOB

ROOT = Path(__file__).parents[2]
EXAMPLE_DIRECTORY = ROOT / "examples" / "patchtst"


def create_series_batch(seed, row_count=12):
    phases = np.random.default_rng(seed).uniform(0, 6, (row_count, 1, 3))
    values = np.sin(phases + np.arange(120)[:, None] / 4).astype(np.float32)
    return {"past": values[:, :96].copy(), "future": values[:, 96:].copy()}


@pytest.fixture
def patchtst_job(monkeypatch):
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    return load_config(EXAMPLE_DIRECTORY / "job.toml", JobConfig)


@pytest.fixture
def pretrained():
    """Importing `transformers` takes seconds, which every test process would pay during collection."""
    from tests.compute import pretrained

    return pretrained


def test_patchtst_equals_the_unsplit_model(tmp_path, monkeypatch, patchtst_job):
    model_class = type(load_model(patchtst_job))
    monkeypatch.setattr(model_class, "build_unsplit", model_class.build_module, raising=False)
    # The gradient of a key's bias is only rounding error, which Adam would scale up to a full update.
    monkeypatch.setattr(
        model_class, "create_optimizer", lambda _, module: torch.optim.SGD(module.parameters(), 0.01)
    )
    batches = [create_series_batch(seed, row_count) for seed, row_count in enumerate([12, 3, 9])]
    pipeline = start_pipeline(patchtst_job)
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, batches, tmp_path)


@pytest.mark.parametrize("architecture", ["llama", "gpt2", "bert"])
def test_language_model_equals_the_unsplit_model(tmp_path, pretrained, architecture):
    pipeline = start_pipeline(replace(LANGUAGE_JOB, options={"architecture": architecture}))
    assert pipeline.job.microbatch_count == 4
    batches = [pretrained.create_token_batch(*shape) for shape in [(0, 8, 7), (1, 3, 12), (2, 9, 4, False)]]
    assert_equals_unsplit(pipeline, batches, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, batches, tmp_path)


@pytest.mark.parametrize(
    ("architecture", "kernels"),
    [
        ("llama", {"compute_activation", "compute_rms_norm", "rotate_halves"}),
        ("gpt2", {"compute_activation"}),
    ],
)
def test_int8_steps_with_fused_layers_follow_float32(tmp_path, pretrained, architecture, kernels):
    """The layers are too narrow for int8 products."""
    job, updates = replace(LANGUAGE_JOB, options={"architecture": architecture}), []
    batches = [pretrained.create_token_batch(seed) for seed in range(2)]
    for precision in ("float32", "int8"):
        pipeline = start_pipeline(replace(job, matmul_precision=precision))
        initial = pipeline.load_weights(tmp_path)
        mocks = {name: mock.Mock(wraps=getattr(_native, name)) for name in kernels}
        with mock.patch.multiple(_native, **mocks):
            pipeline.run_step(batches[0])
        assert {item.called for item in mocks.values()} == {precision == "int8"}
        weights = pipeline.load_weights(tmp_path)
        updates.append(torch.cat([(weights[name] - initial[name]).flatten() for name in sorted(initial)]))
    assert (updates[1] - updates[0]).norm() < 1e-4 * updates[0].norm()
    assert_restarts_keep_the_bits(pipeline.job, batches, tmp_path)


def test_job_starts_from_a_tied_bfloat16_checkpoint(tmp_path, pretrained):
    config = pretrained.create_config("llama", tie_word_embeddings=True)
    original = pretrained.transformers.AutoModelForCausalLM.from_config(config).bfloat16()
    original.save_pretrained(tmp_path)
    path = tmp_path / "model.safetensors"
    stored = safetensors.torch.load_file(path)
    assert "lm_head.weight" not in stored and {tensor.dtype for tensor in stored.values()} == {torch.bfloat16}
    pipeline = start_pipeline(replace(LANGUAGE_JOB, initial_snapshot=str(path)))
    torch.testing.assert_close(
        pipeline.load_weights(tmp_path), dict(original.float().state_dict()), rtol=0, atol=0
    )
    assert_equals_unsplit(pipeline, [pretrained.create_token_batch(seed) for seed in range(2)], tmp_path)


@pytest.mark.parametrize(("architecture", "shard_count"), [("llama", 1), ("gpt2", 2), ("bert", 1), ("t5", 2)])
def test_tied_embeddings_equal_the_unsplit_model(tmp_path, pretrained, architecture, shard_count):
    original = pretrained.TiedLanguageModel(architecture).build_module()
    original.save_pretrained(tmp_path)
    job = replace(
        LANGUAGE_JOB,
        model="tests.compute.pretrained:TiedLanguageModel",
        data_parallel_size=shard_count,
        max_gradient_norm=0.5,
        initial_snapshot=str(tmp_path / "model.safetensors"),
        options={"architecture": architecture},
    )
    pipeline = start_pipeline(job)
    torch.testing.assert_close(pipeline.load_weights(tmp_path), dict(original.state_dict()), rtol=0, atol=0)
    assert_equals_unsplit(pipeline, [pretrained.create_token_batch(seed) for seed in range(3)], tmp_path)


def test_core_does_not_import_transformers():
    modules = "livestage.compute.check.job_check, livestage.replay"
    code = f"import sys, {modules}; sys.exit('transformers' in sys.modules)"
    subprocess.run([sys.executable, "-c", code], check=True)


@pytest.mark.cluster
def test_measured_split_survives_a_restart_and_replays(tmp_path, patchtst_job):
    job = replace(patchtst_job, stage_count=2, split_points=UNSET)
    for steps in ([1, 2, 3], [4, 5]):
        with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
            for step in steps:
                cluster.client.submit_batch(create_series_batch(step), "feed", step)
            cluster.wait_for_step(step)
            cluster.client.export_snapshot(tmp_path / f"exported-{step}", full_state=True)
            cluster.client.copy_log(tmp_path / f"log-{step}")
    replay_log(tmp_path / "log-5", tmp_path / "replayed", full_state=True, core_count=2)
    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "exported-5").read_bytes()


def test_sharded_language_model_with_padding_equals_the_unsplit_model(tmp_path, pretrained):
    job = replace(LANGUAGE_JOB, model="tests.compute.pretrained:WeightedLanguageModel", data_parallel_size=3)
    batches = [pretrained.create_token_batch(seed) for seed in range(2)]
    assert_equals_unsplit(start_pipeline(job), batches, tmp_path)


def test_model_that_always_captures_hidden_states_equals_the_unsplit_model(tmp_path, pretrained):
    job = replace(LANGUAGE_JOB, model="tests.compute.pretrained:AudioClassifier", stage_count=2)
    pipeline = start_pipeline(replace(job, split_points=("wav2vec2.encoder.layers.1",)))
    assert_equals_unsplit(pipeline, [pretrained.AudioClassifier().create_example_batch()] * 2, tmp_path)


def test_classifier_with_a_stored_config_equals_the_unsplit_model(tmp_path, pretrained):
    job = replace(LANGUAGE_JOB, model="tests.compute.pretrained:StoredConfigClassifier", stage_count=2)
    assert_equals_unsplit(start_pipeline(job), [pretrained.create_token_batch(1)] * 2, tmp_path)


def test_new_head_of_from_pretrained_without_kernels_is_accepted(tmp_path, pretrained):
    pretrained.LanguageModel().build_module().save_pretrained(tmp_path)
    model, options = f"{pretrained.__name__}:LoadedClassifier", {"directory": str(tmp_path)}
    start_pipeline(replace(LANGUAGE_JOB, model=model, stage_count=2, options=options))


REPLACED_BUFFER = pytest.mark.xfail(
    strict=True,
    raises=InvalidInputError,
    reason="the trace sees no use of the buffer that `forward` replaces",
)


@pytest.mark.parametrize("max_length", [9, pytest.param(5, marks=REPLACED_BUFFER)])
def test_dynamic_rope_trains_as_unsplit(tmp_path, max_length):
    from tests.compute import pretrained

    model = f"{pretrained.__name__}:DynamicRopeModel"
    job = replace(LANGUAGE_JOB, model=model, stage_count=3, options={"max_length": max_length})
    batches = [pretrained.create_token_batch(length, length=length) for length in (7, 12, 4, 14)]
    assert_equals_unsplit(start_pipeline(job), batches, tmp_path)
