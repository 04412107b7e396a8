"""What the models in the tests of the rule 'rows' share. A subclass defines `build_unsplit`."""

import numpy as np
import torch

from livestage.compute.model import PipelineModel, split_sequential

WIDTH, EXAMPLE_LENGTH, ROW_COUNT = 8, 6, 16


def create_batch(length=EXAMPLE_LENGTH, is_masked=False):
    generator = np.random.default_rng(length)
    mask = np.arange(length) < (
        1 + np.arange(ROW_COUNT)[:, None] // 3 if is_masked else np.full((ROW_COUNT, 1), length)
    )
    return {"values": generator.standard_normal((ROW_COUNT, length, WIDTH), np.float32), "mask": mask}


class SequenceModel(PipelineModel):
    variable_dimensions = {"values": [1], "mask": [1]}  # noqa: RUF012

    def __init__(self, name="log", min_length=0):
        self.name, self.min_length = name, min_length

    def build_stage(self, stage, stage_count):
        return split_sequential(self.build_unsplit(), stage, stage_count)

    def create_example_batch(self):
        return create_batch()

    def get_inputs(self, batch):
        return batch["values"]

    def compute_loss(self, output, batch):
        return (output[..., 0] - batch["values"].sum(2))[batch["mask"]].square().mean()

    def create_optimizer(self, module):
        return torch.optim.SGD(module.parameters(), lr=0.003)
