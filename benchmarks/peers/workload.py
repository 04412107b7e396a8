"""The models and batches that every system trains. It does not activate livestage's numerics profile."""

import dataclasses
from collections import OrderedDict

import numpy as np
import torch
from torch import nn
from torch.nn import functional

from livestage.forecasting.layers import DenseBlock, ForecastHead, PatchEmbedding

PATCH_LENGTH = 8
HORIZON = 12
GATED_HEAD_WIDTH = 64


@dataclasses.dataclass(frozen=True)
class Workload:
    model: str
    """A key of `BLOCK_BUILDERS`."""
    width: int
    token_count: int
    stage_count: int = 3
    blocks_per_stage: int = 1
    tokens_per_row: int = 16

    @property
    def row_count(self):
        return self.token_count // self.tokens_per_row

    @property
    def block_count(self):
        return self.stage_count * self.blocks_per_stage


class GatedBlock(nn.Module):
    """A decoder block with RMS normalization, causal attention and a SwiGLU feed-forward network."""

    def __init__(self, width):
        super().__init__()
        hidden_width = 8 * width // 3
        self.attention_norm, self.feed_forward_norm = nn.RMSNorm(width), nn.RMSNorm(width)
        self.query, self.key, self.value, self.output = (nn.Linear(width, width) for _ in range(4))
        self.gate, self.up = (nn.Linear(width, hidden_width, bias=False) for _ in range(2))
        self.down = nn.Linear(hidden_width, width, bias=False)

    def forward(self, hidden):
        normalized = self.attention_norm(hidden)
        heads = (
            layer(normalized).unflatten(2, (-1, GATED_HEAD_WIDTH)).transpose(1, 2)
            for layer in (self.query, self.key, self.value)
        )
        attended = functional.scaled_dot_product_attention(*heads, is_causal=True)
        hidden = hidden + self.output(attended.transpose(1, 2).flatten(2))
        normalized = self.feed_forward_norm(hidden)
        return hidden + self.down(functional.silu(self.gate(normalized)) * self.up(normalized))


BLOCK_BUILDERS = {
    "dense": lambda width: DenseBlock(width, width, 4 * width, output_scale=0.5),
    "gated": GatedBlock,
    "encoder": lambda width: nn.TransformerEncoderLayer(
        width, width // 64, 4 * width, dropout=0.0, batch_first=True, norm_first=True
    ),
}


def build_stage(workload, stage, stage_count):
    """Return one of `stage_count` equal parts. The initial weights do not depend on `stage_count`."""
    layers = OrderedDict()
    if stage == 0:
        torch.manual_seed(workload.block_count)
        layers["embedding"] = PatchEmbedding(workload.tokens_per_row, PATCH_LENGTH, workload.width, False)
    size = workload.block_count // stage_count
    for index in range(stage * size, (stage + 1) * size):
        torch.manual_seed(index)
        layers[f"block{index}"] = BLOCK_BUILDERS[workload.model](workload.width)
    if stage == stage_count - 1:
        layers["head"] = ForecastHead(workload.tokens_per_row, workload.width, HORIZON)
    return nn.Sequential(layers)


def create_optimizer(workload, parameters):
    return torch.optim.AdamW(parameters, lr=0.02 / workload.width, fused=True)


def create_batch(workload, step):
    """Return noisy sine waves, split into `history` and `target`."""
    generator = np.random.default_rng(step)
    length = workload.tokens_per_row * PATCH_LENGTH
    phases, periods = generator.uniform(4, 24, (2, workload.row_count, 1))
    values = np.sin(phases + np.arange(length + HORIZON) / periods)
    values = (values + generator.normal(0, 0.1, values.shape)).astype(np.float32)
    return {"history": values[:, :length].copy(), "target": values[:, length:].copy()}


compute_loss = functional.mse_loss
