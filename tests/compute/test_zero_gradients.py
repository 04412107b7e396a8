"""Rows without a loss weight, and weights without a gradient, train as they do in plain PyTorch."""

import numpy as np
import pytest
import torch
from torch import nn

from livestage.compute.step.zero_masks import apply_mask, decode_mask, encode_mask, find_zeros
from livestage.protocol.errors import CorruptDataError
from tests.compute import composed, sharded
from tests.compute.components import WIDTH, Dense
from tests.compute.composed import IGNORED_LABEL, assert_equals_unsplit, create_batch, start_pipeline


class Experts(nn.Module):
    """Rows whose first feature is above 5 use the second expert."""

    def __init__(self):
        super().__init__()
        self.experts, self.unused_head = nn.ModuleList([Dense(), Dense()]), Dense()

    def forward(self, pair):
        values, selectors = pair
        rows = [self.experts[int(selector > 5)](row) for selector, row in zip(selectors, values, strict=True)]
        return torch.stack(rows), self.unused_head(values)


class Selector(Dense):
    def forward(self, values):
        return super().forward(values), values[:, 0, 0].clone()


class Masked(composed.Composed):
    source_modules = (__name__, composed.__name__)
    allows_microbatch_effects = True  # The router reads each row's selector.

    def __init__(self, reduction):
        super().__init__(optimizer="adamw", scheduler="warmup")
        self.reduction = reduction

    def build_unsplit(self):
        return nn.Sequential(Selector(), Experts(), nn.Identity())

    def compute_loss(self, output, batch):
        errors, is_observed = (output[0] - batch["target"]).square().mean(2), batch["labels"] >= 0
        if self.reduction == "indexed":
            return errors[is_observed].mean()
        return (errors * is_observed).sum() / is_observed.sum().clamp(min=int(self.reduction == "clamped"))

    def compute_loss_weight(self, batch):
        return (batch["labels"] >= 0).sum()


def create_masked_batch(seed, masked_row_count):
    batch = create_batch(seed, 12)
    batch["features"][:3, 0, 0] = 6
    batch["labels"][:], batch["labels"][:masked_row_count] = 1, IGNORED_LABEL
    return batch


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize("reduction", ["indexed", "divided", "clamped"])
def test_layer_that_only_masked_rows_use_keeps_its_momentum(tmp_path, reduction, shard_count):
    pipeline = start_pipeline(sharded.create_job(Masked, shard_count, reduction=reduction))
    batches = [create_masked_batch(seed, count) for seed, count in enumerate([0, 3, 3, 0])]
    assert_equals_unsplit(pipeline, batches, tmp_path)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_fully_masked_batch_with_a_finite_loss_updates(tmp_path, shard_count):
    pipeline = start_pipeline(sharded.create_job(Masked, shard_count, reduction="clamped"))
    batches = [create_masked_batch(seed, count) for seed, count in enumerate([0, 12, 0])]
    assert_equals_unsplit(pipeline, batches, tmp_path)


def test_fully_masked_batch_with_an_undefined_loss_is_skipped():
    pipeline = start_pipeline(sharded.create_job(Masked, 1, reduction="divided"))
    digests = pipeline.digests
    assert not pipeline.run_step(create_masked_batch(0, 12)).is_finite
    assert pipeline.digests == digests


class SparseUse(nn.Module):
    """The odd embeddings, and the weights of the odd inputs of `wide`, never get a gradient."""

    def __init__(self):
        super().__init__()
        self.embedding, self.narrow = nn.Embedding(64, WIDTH), nn.Linear(WIDTH, 64)
        self.wide, self.head = nn.Linear(64, 64), nn.Linear(64, WIDTH)

    def forward(self, values):
        hidden = self.narrow(values + self.embedding(2 * (values[..., 0].abs() * 20).long().clamp(max=31)))
        return self.head(self.wide(hidden * (1 - torch.arange(64) % 2)))


class SparselyUsed(sharded.Composed):
    source_modules = (__name__, composed.__name__)
    allows_microbatch_effects = True  # The router reads each row's selector.

    def build_unsplit(self):
        return nn.Sequential(SparseUse())

    def create_optimizer(self, module):
        return torch.optim.Adam(module.parameters(), lr=0.01, amsgrad=self.optimizer == "amsgrad")


@pytest.mark.parametrize(
    ("bits", "precision", "optimizer"),
    [(8, "float32", "adam"), (4, "float32", "amsgrad"), (2, "int8", "adam")],
)
def test_encoded_zero_gradient_leaves_its_weight_unchanged(tmp_path, bits, precision, optimizer):
    job = sharded.create_job(SparselyUsed, 2, bits, precision=precision, stage_count=1, optimizer=optimizer)
    pipeline, batches = start_pipeline(job), [create_batch(seed, 16) for seed in range(3)]
    initial = pipeline.load_weights(tmp_path)
    for batch in batches:
        pipeline.run_step(batch)
    is_changed = {name: value != initial[name] for name, value in pipeline.load_weights(tmp_path).items()}
    assert is_changed["0.embedding.weight"][::2].any() and is_changed["0.wide.weight"][:, ::2].all()
    assert not is_changed["0.embedding.weight"][1::2].any()
    assert not is_changed["0.wide.weight"][:, 1::2].any()
    composed.assert_restarts_keep_the_bits(pipeline.job, batches, tmp_path)


@pytest.mark.parametrize("element_count", [1, 63, 64, 65, 1000])
def test_zero_mask_survives_its_encoding(element_count):
    expected = (np.random.default_rng(0).random(element_count) < 0.99).astype(np.float32)
    expected[-1] = 0
    data, values = encode_mask(find_zeros(expected)), np.ones(element_count, np.float32)
    apply_mask(decode_mask(data, element_count), values)
    np.testing.assert_array_equal(values, expected)
    with pytest.raises(CorruptDataError, match="zero mask"):
        decode_mask(data[:-1], element_count)
