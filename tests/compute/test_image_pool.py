"""A step allocates no image, also if the size or the layout of the state varies by step."""

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.compute.state.images import ImageBuffer, ImagePool
from livestage.protocol.job import JobConfig
from tests.compute.models import OPTIMIZERS
from tests.compute.pipeline import LocalPipeline

WIDTH = 1024
ROW_COUNTS = [2, 2, 2, 2, 7, 1, 5, 3, 7, 2, 6, 1]
WARM_UP_STEP_COUNT = 4


class RecordingLinear(nn.Linear):
    def __init__(self, has_array):
        super().__init__(WIDTH, WIDTH)
        self.has_array = has_array
        self.history = ""

    def forward(self, features):
        length = 999 * len(features) + len(self.history) % 7
        self.history = torch.ones(length, dtype=torch.uint8) if self.has_array else "x" * length
        return super().forward(features)


class VariableStateModel(PipelineModel):
    def __init__(self, optimizer, has_array):
        self.optimizer, self.has_array = optimizer, has_array

    def build_stage(self, stage, stage_count):
        return RecordingLinear(self.has_array)

    def create_example_batch(self):
        return create_batch(2)

    def get_inputs(self, batch):
        return batch["features"]

    def compute_loss(self, output, batch):
        return nn.functional.mse_loss(output, batch["features"])

    def create_optimizer(self, module):
        return OPTIMIZERS[self.optimizer](module.parameters())


def create_batch(row_count):
    return {"features": np.random.default_rng(row_count).standard_normal((row_count, WIDTH), np.float32)}


def compute_descriptors(pipeline, row_counts):
    descriptors = []
    for row_count in row_counts:
        pipeline.run_step(create_batch(row_count))
        descriptors.append(pipeline.executors[0].capture().descriptor)
    return descriptors


@pytest.mark.parametrize("has_array", [False, True])
@pytest.mark.parametrize("optimizer", ["adamw", "sgd", "delayed"])
def test_images_of_varying_size_reuse_memory_and_keep_their_bits(monkeypatch, optimizer, has_array):
    options = {"optimizer": optimizer, "has_array": has_array}
    model = f"{__name__}:VariableStateModel"
    job = JobConfig(name="pool", model=model, stage_count=1, microbatch_count=1, options=options)
    with monkeypatch.context() as patch:
        patch.setattr(ImagePool, "acquire", lambda _, layout, size: ImageBuffer.allocate(layout, size))
        expected = compute_descriptors(LocalPipeline(job), ROW_COUNTS)
    assert len({descriptor.size for descriptor in expected[WARM_UP_STEP_COUNT:]}) > 1

    pipeline = LocalPipeline(job)
    descriptors = compute_descriptors(pipeline, ROW_COUNTS[:WARM_UP_STEP_COUNT])
    monkeypatch.setattr(ImageBuffer, "allocate", lambda *_: pytest.fail("a step allocated an image"))
    assert descriptors + compute_descriptors(pipeline, ROW_COUNTS[WARM_UP_STEP_COUNT:]) == expected
