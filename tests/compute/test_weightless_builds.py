"""A build without weights, for the row audit or for the optimizer's parameter list, changes no result."""

import functools

import pytest
import torch
from torch import nn

from livestage.compute.model import PipelineModel, split_sequential
from tests.compute.composed import assert_equals_unsplit, create_batch, create_job, start_pipeline

WIDTH = create_batch(0)["features"].shape[2]
POSITIONS = {}


@functools.cache
def compute_offsets():
    return torch.arange(WIDTH).sin()


class CachedPositions(nn.Linear):
    """A global cache keeps values of a frozen parameter."""

    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.table = nn.Embedding.from_pretrained(torch.arange(20.0 * WIDTH).view(20, WIDTH).sin())

    def forward(self, values):
        if (length := values.shape[1]) not in POSITIONS:
            POSITIONS[length] = self.table(torch.arange(length))
        return super().forward(values + POSITIONS[length])


class CachedOffsets(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.register_buffer("offsets", compute_offsets().clone())

    def forward(self, values):
        return super().forward(values + self.offsets)


class NormalizedWeight(nn.Linear):
    """With zeros for its weight, the constructor raises a `ZeroDivisionError`."""

    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.weight.data *= 1 / self.weight.norm().item()


LAYERS = {
    "cached_positions": CachedPositions,
    "cached_offsets": CachedOffsets,
    "normalized_weight": NormalizedWeight,
    "scripted": lambda: torch.jit.script(nn.Linear(WIDTH, WIDTH)),
}


class LayerModel(PipelineModel):
    source_modules = (__name__,)
    scratch_attributes = ("POSITIONS", "compute_offsets")
    variable_dimensions = {"features": [1]}  # noqa: RUF012

    def __init__(self, name, stage):
        self.layers = [lambda: nn.Linear(WIDTH, WIDTH)]
        self.layers.insert(stage, LAYERS[name])

    def build_unsplit(self):
        return nn.Sequential(*(create_layer() for create_layer in self.layers))

    def build_stage(self, stage, stage_count):
        return split_sequential(self.layers, stage, stage_count)

    def create_example_batch(self):
        return {"features": create_batch(0)["features"]}

    def get_inputs(self, batch):
        return batch["features"]

    def compute_loss(self, output, batch):
        return (output - batch["features"].roll(1, 2)).square().mean()

    def create_optimizer(self, module):
        return torch.optim.SGD(module.parameters(), lr=0.1)


@pytest.mark.filterwarnings("ignore::DeprecationWarning")
@pytest.mark.parametrize("stage", [0, 1])
@pytest.mark.parametrize("name", LAYERS)
def test_model_keeps_its_microbatches_and_trains_as_unsplit(tmp_path, name, stage):
    compute_offsets.cache_clear()
    pipeline = start_pipeline(create_job(LayerModel, 2, name=name, stage=stage))
    assert pipeline.job.microbatch_count == 4
    batch = {"features": create_batch(1)["features"][:, :2].copy()}
    losses = []
    for is_audited in (True, False):
        POSITIONS.clear()
        fresh = start_pipeline(pipeline.job)
        fresh.executors[0].is_replaying = not is_audited
        losses.append(fresh.run_step(batch).loss)
    assert losses[0] == losses[1]
    assert_equals_unsplit(pipeline, [batch], tmp_path)
