"""A causal transformer that predicts the next byte. It has the forecaster's options and optimizer."""

from functools import partial

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from livestage.compute.model import split_sequential
from livestage.forecasting.layers import FeedForward, SelfAttention
from livestage.forecasting.model import TrafficForecaster

VOCABULARY_SIZE = 256


class ByteEmbedding(nn.Module):
    def __init__(self, token_count, width):
        super().__init__()
        self.tokens = nn.Embedding(VOCABULARY_SIZE, width)
        self.positions = nn.Parameter(torch.randn(token_count, width))

    def forward(self, tokens):
        return self.tokens(tokens) + self.positions


class CausalAttention(SelfAttention):
    def forward(self, hidden):
        projected = self.input(hidden).unflatten(2, (3, self.head_count, -1)).permute(2, 0, 3, 1, 4)
        attended = functional.scaled_dot_product_attention(*projected.unbind(), is_causal=True)
        return self.output(attended.transpose(1, 2).flatten(2))


class Block(nn.Module):
    def __init__(self, width, output_scale):
        super().__init__()
        self.attention = nn.Sequential(nn.LayerNorm(width), CausalAttention(width, width, output_scale))
        self.feed_forward = nn.Sequential(nn.LayerNorm(width), FeedForward(width, 4 * width, output_scale))

    def forward(self, hidden):
        hidden = hidden + self.attention(hidden)
        return hidden + self.feed_forward(hidden)


class TextModel(TrafficForecaster):
    def build_stage(self, stage, stage_count):
        width, block_count = self.options.width, self.options.block_count
        layers = [
            partial(ByteEmbedding, self.options.patch_count, width),
            *[partial(Block, width, block_count**-0.5)] * block_count,
            lambda: nn.Sequential(nn.LayerNorm(width), nn.Linear(width, VOCABULARY_SIZE)),
        ]
        boundaries = [1 + index * block_count // stage_count for index in range(1, stage_count)]
        return split_sequential(layers, stage, stage_count, boundaries)

    def create_example_batch(self):
        return {"tokens": np.zeros((self.options.batch_rows, self.options.patch_count + 1), np.int64)}

    def get_inputs(self, batch):
        return batch["tokens"][:, :-1]

    def compute_loss(self, output, batch):
        return functional.cross_entropy(output.flatten(0, 1), batch["tokens"][:, 1:].flatten())

    def compute_loss_weight(self, batch):
        return len(batch["tokens"])
