"""The stages' validation passes against plain PyTorch in evaluation mode."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace

from livestage.protocol.errors import InvalidInputError
from tests.compute import components
from tests.compute.composed import IGNORED_LABEL, Composed, create_batch, create_job
from tests.compute.validations import assert_loss_equals_unsplit, run_unsplit, train_and_validate
from tests.support.compute_jobs import LANGUAGE_JOB, MODULE_CLASSES, create_named_job

BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([12, 3, 9])]
LAYERS_WITHOUT_REFERENCE = {
    *("FixedPoint", "InnerBackward"),  # They raise under `no_grad`.
    *("LayerDrop", "StatelessBatchNorm"),  # Random or mixing rows, in evaluation mode too.
}
LAYERS = {
    *components.LAYERS,
    *components.LAYER_PAIRS,
    *components.BATCH_DEPENDENT_LAYERS,
    *components.RANDOM_LAYERS,
} - LAYERS_WITHOUT_REFERENCE


class Measured(Composed):
    """Its loss is the mean over the labels, of which the first microbatch has none."""

    def compute_loss_weight(self, batch):
        return (batch["labels"] != IGNORED_LABEL).sum()

    def compute_metrics(self, output, batch):
        is_correct = (output.argmax(2) == batch["labels"])[batch["labels"] != IGNORED_LABEL]
        return {"accuracy": is_correct.float().mean(), "output": (output.sum(), output.numel())}


@pytest.mark.parametrize("layer", sorted(LAYERS))
def test_layer_equals_the_unsplit_model(tmp_path, layer):
    stage_count = 4 if layer in components.LAYER_PAIRS else 3
    assert_loss_equals_unsplit(create_job(stage_count=stage_count, layers=[layer]), BATCHES, tmp_path)


@pytest.mark.parametrize(
    "job",
    [
        *(create_job(loss=loss) for loss in components.LOSSES),
        create_job(stage_count=1),
        *map(create_named_job, [*MODULE_CLASSES, "Tied", "TiedThreeTimes", "FunctionalHead"]),
        create_named_job("CopiedLayers", ("layers.1.linear2", "layers.3")),
    ],
    ids=lambda job: "-".join(job.options.values()),
)
def test_loss_or_split_module_equals_the_unsplit_model(tmp_path, job):
    assert_loss_equals_unsplit(job, BATCHES, tmp_path)


@pytest.mark.parametrize("architecture", ["llama", "rwkv"])
def test_language_model_equals_the_unsplit_model(tmp_path, architecture):
    """In evaluation mode, RWKV's first `forward` rescales the weights of all stages."""
    from tests.compute.pretrained import create_token_batch

    job = replace(LANGUAGE_JOB, options={"architecture": architecture})
    assert_loss_equals_unsplit(job, [create_token_batch(0), create_token_batch(1, 3, 12)], tmp_path)


def test_weighted_loss_and_metrics_equal_those_of_one_large_batch(tmp_path):
    values, model, unsplit = train_and_validate(create_job(Measured, loss="masked"), BATCHES, tmp_path)
    joined = {name: np.concatenate([batch[name] for batch in BATCHES]) for name in BATCHES[0]}
    output, batch = run_unsplit(model, unsplit, joined)
    expected = model.compute_metrics(output, batch) | {
        "output": output.mean(),
        "loss": model.compute_loss(output, batch),
    }
    assert values == pytest.approx({name: float(value) for name, value in expected.items()}, abs=1e-6)


@pytest.mark.parametrize(
    ("metrics", "message"),
    [
        (None, "expected a dict"),
        ({"loss": 1.0}, "other than 'loss'"),
        ({"top 1": 1.0}, "the name 'top 1'"),
        ({"error": torch.ones(2)}, "error = tensor.*expected a scalar"),
        ({"error": (1, 2, 3)}, "expected a scalar or a"),
    ],
)
def test_malformed_metrics_are_refused(tmp_path, monkeypatch, metrics, message):
    monkeypatch.setattr(Measured, "compute_metrics", lambda *_: metrics)
    with pytest.raises(InvalidInputError, match=message):
        train_and_validate(create_job(Measured, loss="masked"), BATCHES, tmp_path)


def test_module_of_from_pretrained_validates(tmp_path):
    from tests.compute import pretrained

    pretrained.LanguageModel(architecture="bert").build_module().save_pretrained(tmp_path / "checkpoint")
    job = replace(
        LANGUAGE_JOB,
        model=f"{pretrained.__name__}:LoadedLanguageModel",
        stage_count=2,
        options={"directory": str(tmp_path / "checkpoint")},
    )
    values, model, unsplit = train_and_validate(job, [batch := pretrained.create_token_batch(0)], tmp_path)
    assert values["loss"] == pytest.approx(
        model.compute_loss(*run_unsplit(model, unsplit, batch)).item(), rel=1e-5
    )
