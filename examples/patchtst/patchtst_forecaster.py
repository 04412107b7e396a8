"""PatchTST from `transformers`, on the windows that `livestage feed` draws from CSV series."""

from transformers import PatchTSTConfig, PatchTSTForPrediction

from livestage.compute.model import ModuleModel
from livestage.forecasting.window_model import WindowModel


class PatchTSTForecaster(WindowModel, ModuleModel):
    context_length, horizon = 336, 12

    def build_module(self):
        sizes = {"context_length": self.context_length, "prediction_length": self.horizon}
        layers = {"d_model": 48, "ffn_dim": 96, "norm_type": "layernorm", "pooling_type": None}
        return PatchTSTForPrediction(PatchTSTConfig(**sizes, **layers, patch_length=24, patch_stride=24))

    def get_inputs(self, batch):
        return batch["history"].unsqueeze(-1)

    def get_forecast(self, output):
        return output.prediction_outputs.squeeze(-1)
