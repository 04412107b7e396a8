"""A step allocates no image, also if the size or the layout of the state varies by step."""

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.model import PipelineModel
from livestage.compute.state.images import ImageBuffer, ImagePool
from livestage.compute.state.stage_state import StageState
from livestage.protocol.job import COMPUTE_VERSION, JobConfig
from livestage.storage import shared_memory
from livestage.storage.state_layout import StateLayout
from tests.compute.models import OPTIMIZERS
from tests.compute.pipeline import LocalPipeline

WIDTH = 1024
ROW_COUNTS = [2, 2, 2, 2, 7, 1, 5, 3, 7, 2, 6, 1]
WARM_UP_STEP_COUNT = 4


class RecordingLinear(nn.Linear):
    def __init__(self, has_array):
        super().__init__(WIDTH, WIDTH)
        self.has_array = has_array
        self.register_buffer("history", None)

    def forward(self, features):
        if self.has_array:
            self.history = torch.ones(999 * len(features), dtype=torch.uint8)
        return super().forward(features)


class RecordingSchedule:
    """Its text is in the image's trailer."""

    def __call__(self, position):
        self.history = "x" * 999 * ROW_COUNTS[position - 1]
        return 1.0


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

    def compute_loss_weight(self, batch):
        return len(batch["features"])

    def create_optimizer(self, module):
        return OPTIMIZERS[self.optimizer](module.parameters())

    def create_scheduler(self, optimizer):
        return None if self.has_array else torch.optim.lr_scheduler.LambdaLR(optimizer, RecordingSchedule())


def create_variable_job(optimizer, has_array, **fields):
    model, options = f"{__name__}:VariableStateModel", {"optimizer": optimizer, "has_array": has_array}
    return JobConfig(
        name="pool", model=model, stage_count=1, compute_version=COMPUTE_VERSION, options=options, **fields
    )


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
    job = create_variable_job(optimizer, has_array, microbatch_count=1)
    with monkeypatch.context() as patch:
        patch.setattr(ImagePool, "acquire", lambda _, layout, size: ImageBuffer.allocate(layout, size))
        expected = compute_descriptors(LocalPipeline(job), ROW_COUNTS)
    assert len({descriptor.size for descriptor in expected[WARM_UP_STEP_COUNT:]}) > 1

    pipeline = LocalPipeline(job)
    descriptors = compute_descriptors(pipeline, ROW_COUNTS[:WARM_UP_STEP_COUNT])
    monkeypatch.setattr(ImageBuffer, "allocate", lambda *_: pytest.fail("a step allocated an image"))
    assert descriptors + compute_descriptors(pipeline, ROW_COUNTS[WARM_UP_STEP_COUNT:]) == expected


def test_early_update_is_repeated_if_the_chunk_count_changes(monkeypatch):
    """The trailer's length alternates by more than a chunk."""
    encode_trailer = StateLayout.encode_trailer
    monkeypatch.setattr(shared_memory, "_HEADROOM_DIVISOR", 8)
    job = create_variable_job("adamw", False, microbatch_count=2, data_parallel_size=2)

    def compute_sharded_descriptors():
        monkeypatch.setattr(StateLayout, "encode_trailer", encode_trailer)
        pipeline, descriptors = LocalPipeline(job), []
        monkeypatch.setattr(
            StateLayout,
            "encode_trailer",
            lambda layout, values: encode_trailer(layout, values + " " * (pipeline.step % 2 << 17)),
        )
        for _ in range(5):
            pipeline.run_step(create_batch(2))
            descriptors.append(pipeline.executors[0].capture().descriptor)
        return descriptors

    with monkeypatch.context() as patch:
        patch.setattr(StageState, "update_early", lambda *_: None)
        expected = compute_sharded_descriptors()
    assert len({descriptor.chunk_count for descriptor in expected}) == 2
    assert compute_sharded_descriptors() == expected
