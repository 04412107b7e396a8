"""int8 products of rows with outliers, as at the output layer of a pretrained language model."""

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.int8_layers import quantize_linear_layers
from livestage.forecasting.jobs import create_forecaster_job
from livestage.protocol.job import COMPUTE_VERSION
from tests.compute.models import Regressor, create_batch, create_job
from tests.compute.pipeline import LocalPipeline

WIDTH, CLASS_COUNT = 256, 1024


class Classifier(Regressor):
    """`kind` names the output layer's operand that has outliers. GPT-2 has both kinds."""

    def __init__(self, kind):
        super().__init__()
        self.kind = kind

    def build_unsplit(self):
        hidden, output = nn.Linear(4, WIDTH), nn.Linear(WIDTH, CLASS_COUNT)
        with torch.no_grad():
            if self.kind == "input":
                hidden.bias[0], output.weight[:, 0] = 300, 0
                output.weight.mul_(4)
            else:  # Softmax ignores what all rows of the weight share, so its gradient sums to zero.
                hidden.weight[:16], hidden.bias[:16], output.weight[:, :16] = 0, 0, 0.5
        return nn.Sequential(hidden, output)

    def compute_loss(self, output, batch):
        classes = (batch["target"].abs() * 100).long() % CLASS_COUNT
        return nn.functional.cross_entropy(output.flatten(0, 1), classes.flatten())


def create_pipeline(kind, precision, **changes):
    job = create_job(stage_count=1, kind=kind)
    return LocalPipeline(
        replace(
            job, model=f"{__name__}:Classifier", matmul_precision=precision, build_version=UNSET, **changes
        )
    )


def compute_gradient_error(kind, **changes):
    """Return the largest relative error of a parameter's gradient in int8."""
    batch, gradients = create_batch(0), []
    for precision in "int8", "float32":
        pipeline = create_pipeline(kind, precision, **changes)
        pipeline.run_passes(pipeline.create_spec(batch), batch)
        gradients.append([parameter.grad for parameter in pipeline.executors[0].module.parameters()])
    return max(
        (actual - expected).norm() / expected.norm() for actual, expected in zip(*gradients, strict=True)
    )


@pytest.mark.parametrize("kind", ["input", "gradient"])
def test_outliers_do_not_distort_gradients(kind):
    assert 0 < compute_gradient_error(kind) < 0.04


@pytest.mark.parametrize("kind", ["input", "gradient"])
def test_steps_of_an_earlier_version_keep_their_single_product(kind):
    assert compute_gradient_error(kind, compute_version=2) > 0.1


def test_outliers_do_not_distort_predictions():
    model, features = Classifier("input"), torch.from_numpy(create_batch(0)["features"])
    module = model.build_unsplit().requires_grad_(False)
    expected = module(features)
    quantize_linear_layers(module, model)
    assert 0 < (module(features) - expected).norm() < 0.02 * expected.norm()


def test_built_in_forecaster_keeps_its_single_product():
    job = replace(create_forecaster_job(1, 2, 0), matmul_precision="int8", compute_version=COMPUTE_VERSION)
    assert not LocalPipeline(job).executors[0].built.gradients.mode.refines_outliers
