import subprocess
import sys

import pytest
import safetensors.torch
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest, create_initial_image, find_refusal
from livestage.compute.model import load_model, split_sequential
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION, TensorSchema
from tests.compute.models import create_batch, create_job
from tests.compute.pipeline import LocalPipeline


@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_manifest_describes_the_running_job(optimizer):
    job = create_job(optimizer=optimizer, width=100)
    manifest, pipeline = build_manifest(job), LocalPipeline(job)
    assert [stage.initial_digest for stage in manifest.stages] == pipeline.digests
    assert manifest.batch_schema["features"] == TensorSchema("F32", (None, 4))
    pipeline.run_step(create_batch(1))
    assert [stage.state_bytes for stage in manifest.stages] == [
        len(e.capture().data) for e in pipeline.executors
    ]
    assert manifest.stages[0].activation_bytes == pytest.approx(8 * 5 * 100 * 4, rel=0.01)
    assert manifest.stages[-1].activation_bytes == 0
    assert find_refusal(manifest) is None


@pytest.mark.parametrize("model", ["Stochastic", "TiedWithinStage", "Routed", "Recurrent", "InnerGradient"])
def test_ordinary_models_are_accepted(model):
    job = create_job(model)
    assert [stage.initial_digest for stage in build_manifest(job).stages] == LocalPipeline(job).digests


def test_refusal_names_what_differs():
    manifest = build_manifest(create_job())
    for name in ("model_code", "torch"):
        refusal = find_refusal(replace(manifest, fingerprint=manifest.fingerprint | {name: "other"}))
        assert refusal == f"{name} is {manifest.fingerprint[name]}, but the job has other"
    assert "other/9" in find_refusal(replace(manifest, numerics_profile="other/9"))
    assert "absent_package" in find_refusal(
        replace(manifest, config=replace(manifest.config, model="absent_package:A"))
    )


def test_code_digest_follows_the_code_and_not_its_location(tmp_path):
    for directory, helper in [("first", "A = 1"), ("second", "A = 1"), ("edited", "A = 2")]:
        package = tmp_path / directory / "shipped"
        package.mkdir(parents=True)
        (package / "__init__.py").touch()
        (package / "helper.py").write_text(helper)
        (package / "model.py").write_text("class Model:\n    source_modules = ()\n")
    script = """
import sys
from livestage.compute.sources import compute_code_digest
for directory in sys.argv[1:]:
    sys.path.insert(0, directory)
    from shipped.model import Model
    print(compute_code_digest(Model))
    del sys.modules["shipped"], sys.modules["shipped.model"]
"""
    directories = [tmp_path / name for name in ("first", "second", "edited")]
    first, second, edited = subprocess.check_output([sys.executable, "-c", script, *directories]).split()
    assert first == second != edited


@pytest.mark.parametrize("split", ["factories", "slice"])
def test_ties_that_the_split_cannot_see_are_refused(split):
    with pytest.raises(
        InvalidInputError, match=r"'0.weight' and '1.weight' are one tensor tied across stages"
    ):
        build_manifest(create_job("TiedAcrossStages", split=split))


@pytest.mark.parametrize(
    ("job", "message"),
    [
        (create_job("Faulty", fault="raises"), "(?s)stage 1 failed.*ZeroDivisionError: fault in model code"),
        (create_job("Faulty", fault="writes_parameter"), "wrote parameter '1.bias'"),
        (
            create_job("Faulty", fault="writes_data"),
            "stage 1: the forward or backward pass wrote a parameter",
        ),
        (create_job("Faulty", fault="unportable"), "stage 1: operators .*mm on torch.bfloat16"),
        (create_job("Faulty", fault="iterator"), r"1\.counter is a .*whose changes cannot be observed"),
        (create_job("Faulty", fault="returns_dict"), "stage 1: a stage returned a dict"),
        (create_job("Faulty", fault="repeated_names"), "'weight' is also in stage 0"),
        (create_job(stage_count=7), "stage_count is 7, but the model has only 6 layers"),
        (create_job(depth=3), "options is {'depth': 3}"),
        (create_job("RunningMean"), "not a PipelineModel subclass"),
        (replace(create_job(), model="models.Regressor"), "expected 'package.module:ClassName'"),
        (
            replace(create_job(), initial_snapshot="/absent.safetensors"),
            "'/absent.safetensors' cannot be read",
        ),
    ],
)
def test_faulty_jobs_are_refused_with_the_cause(job, message):
    with pytest.raises(InvalidInputError, match=message):
        build_manifest(job)


def test_split_builds_only_the_requested_stage():
    built = []
    factories = {
        name: lambda name=name: built.append(name) or nn.Linear(1, 1, bias=False) for name in "abcde"
    }
    assert list(split_sequential(factories, 1, 3, boundaries=[1, 4]).state_dict()) == [
        "b.weight",
        "c.weight",
        "d.weight",
    ]
    assert built == ["b", "c", "d"]
    with pytest.raises(InvalidInputError, match=r"boundaries is \[4, 1\]"):
        split_sequential(factories, 1, 3, boundaries=[4, 1])


def test_job_starts_from_plain_pytorch_weights(tmp_path):
    job = replace(create_job("Stochastic"), initial_snapshot=str(tmp_path / "initial.safetensors"))
    weights = dict(load_model(job).build_unsplit().state_dict())
    safetensors.torch.save_file(weights | {"3.attention.mask": torch.ones(2, 2)}, job.initial_snapshot)
    manifest, pipeline = build_manifest(job), LocalPipeline(job)
    torch.testing.assert_close(pipeline.load_weights(tmp_path), weights, rtol=0, atol=0)
    assert create_initial_image(manifest, 1).data == pipeline.executors[1].capture().data

    other_path = tmp_path / "other.safetensors"
    safetensors.torch.save_file(weights | {"3.bias": weights["3.bias"] + 1}, other_path)
    with pytest.raises(InvalidInputError, match="version 0 of stage 1"):
        create_initial_image(manifest, 1, other_path)
    for changed, message in [
        (weights | {"99.bias": torch.ones(1)}, r"tensors that the model lacks: \['99.bias'\]"),
        (weights | {"3.bias": torch.ones(2)}, r"'3.bias' is F32 \[2\], expected F32 \[12\]"),
        ({name: tensor for name, tensor in weights.items() if name != "3.bias"}, "no tensor '3.bias'"),
    ]:
        safetensors.torch.save_file(changed, job.initial_snapshot)
        with pytest.raises(InvalidInputError, match=message):
            build_manifest(job)


@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_successor_job_continues_with_the_optimizer_state(tmp_path, optimizer):
    original = LocalPipeline(replace(create_job(optimizer=optimizer), compute_version=COMPUTE_VERSION))
    for seed in range(3):
        original.run_step(create_batch(seed))
    path = original.export(tmp_path / "full.safetensors", full_state=True)
    job = replace(original.job, seed=99, initial_snapshot=str(path))
    assert [stage.initial_digest for stage in build_manifest(job).stages] == original.digests
    successor = LocalPipeline(job)
    for pipeline in (original, successor):
        pipeline.run_step(create_batch(3))
    assert successor.digests == original.digests

    with pytest.raises(InvalidInputError, match="but the model has Adagrad"):
        build_manifest(replace(job, options={"optimizer": "adagrad"}))
    with pytest.raises(InvalidInputError, match=r"0\.weight"):
        build_manifest(replace(job, options={"optimizer": optimizer, "width": 13}))
