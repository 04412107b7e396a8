"""The last stage's outputs of a prediction against plain PyTorch in evaluation mode."""

from dataclasses import dataclass

import msgspec
import numpy as np
import pytest
import torch
from msgspec.structs import replace

from livestage.client.inference.runner import plan_batch
from livestage.compute import inference
from livestage.compute.manifest import build_manifest
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inference import InferenceOptions, ResultKind, decode_output
from tests.compute.composed import create_batch, create_job
from tests.compute.validations import run_unsplit, train_and_run
from tests.support.compute_jobs import LANGUAGE_JOB, create_named_job

BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([12, 1, 9])]
OPTIONS = InferenceOptions(ResultKind.OUTPUT)


@dataclass
class Scores:
    values: torch.Tensor
    cache: object


@pytest.mark.parametrize(
    "job",
    [
        create_job(),
        create_job(stage_count=1),
        replace(create_job(), matmul_precision="int8"),
        create_named_job("Tied"),
    ],
    ids=["three-stages", "one-stage", "trained-in-int8", "tied"],
)
def test_outputs_equal_those_of_the_unsplit_model(tmp_path, job):
    results, model, unsplit = train_and_run(job, BATCHES, tmp_path, OPTIONS)
    for result, batch in zip(results, BATCHES, strict=True):
        np.testing.assert_array_equal(decode_output(result), run_unsplit(model, unsplit, batch)[0])


def test_language_model_returns_a_dict_and_int8_approximates_it(tmp_path, monkeypatch):
    from tests.compute.pretrained import SIZES, create_token_batch

    monkeypatch.setitem(SIZES, "hidden_size", 32)
    job, batch = replace(LANGUAGE_JOB, options={"architecture": "llama"}), create_token_batch(0)
    (result,), model, unsplit = train_and_run(job, [batch], tmp_path, OPTIONS)
    expected = run_unsplit(model, unsplit, batch)[0].logits.numpy()
    np.testing.assert_allclose(decode_output(result)["logits"], expected, atol=1e-5)
    (result,), _, _ = train_and_run(job, [batch], tmp_path, replace(OPTIONS, matmul_precision="int8"))
    assert 1e-4 < np.abs(decode_output(result)["logits"] - expected).mean() / expected.std() < 0.05


def test_nested_output_keeps_its_structure_and_values():
    matrix = torch.arange(6).view(2, 3)
    output = {"pair": (matrix.T, None), 3: Scores(torch.tensor(1.5, dtype=torch.bfloat16), object())}
    actual = decode_output(msgspec.msgpack.encode(inference._convert_output(output)))
    np.testing.assert_equal(actual, {"pair": [matrix.T.numpy(), None], 3: {"values": 1.5, "cache": None}})
    assert (actual[3]["values"].shape, actual[3]["values"].dtype) == ((), np.float32)


def test_only_a_prediction_may_lack_tensors_and_none_may_add_one():
    manifest, batch = build_manifest(create_job()), dict(BATCHES[0])
    del batch["labels"]
    assert plan_batch(manifest, 0, encode_batch(batch), OPTIONS).row_count == 12
    for refused, options in [(batch, InferenceOptions()), (batch | {"other": np.ones(12)}, OPTIONS)]:
        with pytest.raises(InvalidInputError, match="tensor names are"):
            plan_batch(manifest, 0, encode_batch(refused), options)


def test_outputs_that_fit_no_message_are_refused(tmp_path, monkeypatch):
    monkeypatch.setattr(inference, "MAX_BATCH_OUTPUT_BYTES", 100)
    with pytest.raises(InvalidInputError, match="12 rows exceed 100 bytes; use smaller batches"):
        train_and_run(create_job(), BATCHES, tmp_path, OPTIONS)
