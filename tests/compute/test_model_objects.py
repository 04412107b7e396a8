"""Objects that a model keeps outside its stages."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.cli.main import main
from livestage.protocol.config_files import save_config
from tests.compute import composed, sharded
from tests.compute.components import LENGTH, WIDTH
from tests.compute.composed import assert_equals_unsplit, create_batch, create_job, start_pipeline

BATCHES = [create_batch(seed) for seed in range(4)]


class CenteredLoss(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("center", torch.zeros(()))

    def forward(self, output, target):
        loss = nn.functional.mse_loss(output, target - self.center)
        self.center = 0.5 * self.center + target.abs().mean()
        return loss


class Centered(composed.Composed):
    def __init__(self):
        super().__init__()
        self.criterion = CenteredLoss()

    def compute_loss(self, output, batch):
        return self.criterion(output, batch["target"])


def test_assigned_buffer_of_a_loss_module_survives_a_restart(tmp_path):
    pipeline = start_pipeline(create_job(Centered, microbatch_count=1))
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)
    composed.assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


class HeadOnly(sharded.Unmodified):
    def create_optimizer(self, module):
        return torch.optim.SGD([item for name, item in module.named_parameters() if "head" in name], lr=0.1)


def test_optimizer_may_select_no_parameter_of_a_stage(tmp_path):
    job = replace(create_job(HeadOnly, 2, module_class="Residual"), split_points=("blocks.2",))
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


class RowMixer(nn.Module):
    def forward(self, values):
        return values + values.mean(0)


class Mixing(composed.Composed):
    def build_unsplit(self):
        return nn.Sequential(nn.Linear(WIDTH, WIDTH), RowMixer(), nn.Linear(WIDTH, WIDTH))

    def create_example_batch(self):
        return dict.fromkeys(("features", "target"), np.ones((12, LENGTH, WIDTH), np.float32))


def test_check_finds_row_mixing_with_a_constant_example_batch(tmp_path, capsys):
    save_config(path := tmp_path / "job.toml", create_job(Mixing))
    with pytest.raises(SystemExit, match="0"):
        main(["check", str(path)])
    assert "mean in RowMixer.forward (test_model_objects.py:" in "".join(capsys.readouterr())
