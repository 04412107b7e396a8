"""A `transformers` model that is built from the configuration in a checkpoint's directory."""

from typing import ClassVar

import numpy as np
import torch
import transformers

from livestage.compute.model import ModuleModel


class CheckpointModel(ModuleModel):
    source_modules = (__name__,)

    def __init__(self, directory, task="CausalLM", overrides=None):
        self.directory, self.task, self.overrides = directory, task, overrides or {}

    def build_module(self):
        config = transformers.AutoConfig.from_pretrained(self.directory, use_cache=False, **self.overrides)
        auto_class = getattr(transformers, f"AutoModelFor{self.task}")
        return auto_class.from_config(config, dtype=torch.float32, experts_implementation="eager")

    def create_example_batch(self):
        generator = np.random.default_rng(0)
        if self.task == "ImageClassification":
            return {"pixel_values": generator.random((4, 3, 8, 8), np.float32)}
        return {"input_ids": generator.integers(1, 50, (4, 6))}

    def get_inputs(self, batch):
        return dict(batch)

    def compute_loss(self, output, batch):
        return (output.logits - 1).square().mean()


class NewHeadModel(CheckpointModel):
    snapshot_names: ClassVar = {"classifier.weight": None, "classifier.bias": None}
