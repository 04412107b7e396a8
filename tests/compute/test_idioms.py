"""Idioms of published model code train as in plain PyTorch."""

import logging
import os
import sys
from datetime import datetime

import pytest
import torch
from msgspec.structs import replace
from torch.multiprocessing.reductions import StorageWeakRef

from livestage.compute.check.job_check import profile_job
from livestage.compute.guards.host_inputs import RecordedInputs
from livestage.compute.guards.repetition import suppress_output
from livestage.compute.manifest import build_manifest, find_refusal
from livestage.compute.step import linear, losses
from livestage.protocol.errors import InvalidInputError
from tests.compute import idioms
from tests.compute.composed import (
    Composed,
    assert_equals_unsplit,
    assert_restarts_keep_the_bits,
    create_batch,
    create_job,
    start_pipeline,
)
from tests.compute.pipeline import LocalPipeline

BATCHES = [idioms.create_batch(length) for length in (5, 9, 3, 14, 6)]
CACHING_NETWORKS = ["layer_rotary", "lazy_rotary", "shared_rotary", "root_rotary", "root_mask"]


def create_split_job(model=idioms.IdiomModel, **options):
    return replace(create_job(model, **options), split_points=("blocks.1", "head"))


@pytest.mark.parametrize(("example_length", "shard_count"), [(4, 1), (8, 1), (4, 2), (8, 2)])
@pytest.mark.parametrize("network", CACHING_NETWORKS)
def test_cache_follows_the_sequence_length(tmp_path, network, example_length, shard_count):
    job = create_split_job(network=network, example_length=example_length)
    profile = profile_job(replace(job, data_parallel_size=shard_count))
    assert (profile.microbatch_count, profile.microbatch_effect) == (4, None)
    pipeline = LocalPipeline(profile.manifest.config)
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize(
    ("network", "message"),
    [
        ("persistent_rotary", "register it with persistent=False"),
        ("late_buffer", "writes the non-persistent buffer module.offset"),
        ("shared_counter", "reads module.call_count before the pass writes it"),
    ],
)
def test_value_that_an_export_or_a_stage_would_lack_is_refused(network, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(create_split_job(network=network, example_length=8))


@pytest.mark.filterwarnings("ignore:.*torch.jit.script_method")
@pytest.mark.parametrize("network", ["compiled_function", "compiled_blocks"])
def test_compiled_code_runs_eagerly(tmp_path, network):
    job = profile_job(create_split_job(network=network)).manifest.config
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


@pytest.mark.parametrize("optimizer", ["SGD", "AdamW", "Adagrad"])
@pytest.mark.parametrize(
    "job",
    [
        create_split_job(idioms.LayerwiseRates),
        create_split_job(idioms.LayerwiseRates, network="tied_head"),
        create_job(idioms.TrainedOutput),
    ],
)
def test_optimizer_names_the_layers_of_the_unsplit_module(tmp_path, job, optimizer):
    pipeline = start_pipeline(replace(job, options=job.options | {"optimizer": optimizer}))
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES[:3], tmp_path)


def test_misspelled_layer_name_is_refused():
    with pytest.raises(InvalidInputError, match="'Network' object has no attribute 'haed'"):
        build_manifest(create_split_job(idioms.MisspelledLayer))


def test_repetition_writes_nothing_to_a_bound_stream(capsys, caplog):
    stream = sys.stderr
    with suppress_output():
        print("repeated", file=stream)
        logging.getLogger(__name__).error("repeated")
    print("next", file=stream)
    logging.getLogger(__name__).error("next")
    assert capsys.readouterr().err == "next\n" and caplog.messages == ["next"]


def test_timestamp_of_a_logging_library_repeats_no_step():
    inputs = RecordedInputs()
    with inputs.intercept():
        for module_name in ("loguru._datetime", "structlog.processors", "user_model"):
            eval("datetime.now()", {"__name__": module_name, "datetime": datetime})
    assert [site.module_name for site in inputs.reads] == ["user_model"]


@pytest.mark.parametrize("job", [create_job(loss="masked"), create_job(layers=["Gru"]), create_split_job()])
def test_freeing_large_outputs_keeps_the_bits(monkeypatch, job):
    expected = start_pipeline(job)
    batch, actual = BATCHES[0] if job.split_points else create_batch(0), LocalPipeline(expected.job)
    expected.run_step(batch)
    for module in (losses, linear):
        monkeypatch.setattr(module, "MIN_FREED_BYTES", 1)
    actual.run_step(batch)
    assert actual.results == expected.results


def test_large_outputs_are_freed_before_the_loss(monkeypatch):
    monkeypatch.setattr(Composed, "scratch_attributes", ("storages", "are_freed"))
    pipeline, storages, are_freed = LocalPipeline(create_job()), [], []
    pipeline.executors[-1].is_replaying = True  # Otherwise the row audit adds a forward pass.
    monkeypatch.setattr(losses, "MIN_FREED_BYTES", 1)

    def record_output(module, arguments, output):
        if module is pipeline.executors[-1].module:
            output = output + 1
            storages.append(StorageWeakRef(output.untyped_storage()))
        return output

    def compute_loss(model, output, batch):
        are_freed.extend(storage.expired() for storage in storages)
        return output.sum()

    monkeypatch.setattr(Composed, "compute_loss", compute_loss)
    with torch.nn.modules.module.register_module_forward_hook(record_output):
        pipeline.run_passes(pipeline.create_spec(create_batch(0)), create_batch(0))
    assert are_freed == [True] * 4


def test_worker_hides_gpus_before_it_loads_the_model(monkeypatch):
    manifest, values = build_manifest(create_split_job()), []
    monkeypatch.setenv("CUDA_VISIBLE_DEVICES", "0")
    monkeypatch.setattr(
        idioms.IdiomModel, "__init__", lambda _: values.append(os.environ["CUDA_VISIBLE_DEVICES"])
    )
    assert find_refusal(manifest) is None
    assert values == [""]
