"""PatchTST from `transformers`, unmodified. It forecasts 24 values of 3 series from the previous 96."""

import numpy as np
from transformers import PatchTSTConfig, PatchTSTForPrediction

from livestage.compute.model import ModuleModel


class PatchTST(ModuleModel):
    def build_module(self):
        sizes = {"num_input_channels": 3, "context_length": 96, "prediction_length": 24}
        config = PatchTSTConfig(**sizes, patch_length=8, patch_stride=8, norm_type="layernorm")
        return PatchTSTForPrediction(config)

    def create_example_batch(self):
        return {"past": np.zeros((32, 96, 3), np.float32), "future": np.zeros((32, 24, 3), np.float32)}

    def get_inputs(self, batch):
        return {"past_values": batch["past"]}

    def compute_loss(self, output, batch):
        return (output.prediction_outputs - batch["future"]).square().mean()
