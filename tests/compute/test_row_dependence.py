"""Code that combines no rows in one operator can still depend on the microbatches."""

import math

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

from livestage.compute.check.scaling import measure_scaling
from livestage.compute.check.shape_audit import ShapeAudit
from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import assert_equals_unsplit, create_job, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.row_models import WIDTH, SequenceModel, create_batch


def fill_steps(layer, values):
    result = torch.empty(values.shape)
    for index in range(values.shape[1]):
        result[:, index] = values[:, index].tanh()
    return result


def mask_heads(values, expand_mask):
    rows, length, _ = values.shape
    heads = values.view(rows, length, 2, -1).transpose(1, 2).flatten(0, 1)
    return (heads * expand_mask(values[..., :1])).view(rows, 2, length, -1).transpose(1, 2).flatten(2)


def add_flat_positions(layer, values):
    positions = torch.arange(len(values) * values.shape[1]) % values.shape[1]
    return (values.flatten(0, 1) + layer.table(positions)).view_as(values)


def copy_row_count(layer, values):
    sizes = torch.tensor(values.shape)
    sizes[1] = sizes[0]
    return values / sizes[1]


DEPENDENT_FUNCTIONS = {
    "count": lambda layer, x: x / len(x),
    "count_root": lambda layer, x: x * math.sqrt(x.numel()) / 20,
    "count_tensor": lambda layer, x: x / torch.tensor(x.shape[0]),
    "count_option": lambda layer, x: functional.leaky_relu(x, 1 / len(x)),
    "count_fill": lambda layer, x: x + x.new_full(x.shape, 1 / len(x)),
    "count_in_shape_tensor": lambda layer, x: x / torch.tensor(x.shape)[:2].prod(),
    "count_copied_in_shape_tensor": copy_row_count,
    "count_as_index": lambda layer, x: x + layer.table.weight[len(x)],
    "count_as_offset": lambda layer, x: x + layer.encoding[len(x) : len(x) + x.shape[1]],
    "count_as_shift": lambda layer, x: x.roll(len(x), 2),
    "count_as_diagonal": lambda layer, x: x.tril(len(x) - 4),
    "count_as_length": lambda layer, x: x + x[..., : 1 + len(x) // 4].mean(2, True),
    "count_as_rank": lambda layer, x: x + x.topk(min(len(x), 5)).values.mean(2, True),
    "index": lambda layer, x: x + torch.arange(len(x))[:, None, None] / 9,
    "index_list": lambda layer, x: x + torch.tensor([row % 3 for row in range(len(x))])[:, None, None],
    "index_array": lambda layer, x: x + torch.from_numpy(np.linspace(0, 1, len(x), dtype="f"))[:, None, None],
    "index_embedding": lambda layer, x: x + layer.table(torch.arange(len(x)))[:, None],
    "index_buffer": lambda layer, x: x + layer.encoding[: len(x), None],
    "index_parameter": lambda layer, x: x + layer.table.weight[: len(x), None],
    "reshape_as_transpose": lambda layer, x: x.reshape(x.shape[1], len(x), -1).transpose(0, 1),
    "reshape_back": lambda layer, x: x.transpose(0, 1).reshape(x.shape),
    "reshape_after_layer": lambda layer, x: layer.linear(x.transpose(0, 1).flatten(0, 1)).view(x.shape),
    "reshape_features": lambda layer, x: x.reshape(WIDTH, -1).T.reshape(x.shape),
    "repeated_mask": lambda layer, x: mask_heads(x, lambda mask: mask.repeat(2, 1, 1)),
}
BRANCHING_FUNCTIONS = {
    "large_batch": lambda layer, x: x.tanh() if len(x) > 12 else x,
    "large_batch_factor": lambda layer, x: x / (1 + len(x) // 12),
}
INDEPENDENT_FUNCTIONS = {
    "row_size": lambda layer, x: x / (x.numel() // len(x)),
    "shape_tensor": lambda layer, x: x / torch.tensor(x.shape)[1:].prod() * torch.tensor(x.shape)[-1],
    "offset_in_rows": lambda layer, x: x + torch.ones(2 * len(x), 1, 1)[len(x) :],
    "distances": lambda layer, x: x + torch.cdist(x.flatten(0, 1), layer.encoding[:WIDTH]).view_as(x) / 9,
    "unused_count": lambda layer, x: (x.detach() / len(x), x)[1],
    "expanded": lambda layer, x: x + layer.table.weight[:1].expand(len(x), 1, -1),
    "repeated": lambda layer, x: x + layer.table(torch.arange(x.shape[1]).repeat(len(x), 1)),
    "flat_positions": add_flat_positions,
    "zeros_buffer": lambda layer, x: x + layer.zeros[: len(x), None],
    "listed_rows": lambda layer, x: x + x[list(range(len(x))), x[..., 0].argmax(1)][:, None],
    "empty": fill_steps,
    "reshape_and_inverse": lambda layer, x: x.reshape(2, -1).tanh().view(x.shape),
    "interleaved_mask": lambda layer, x: mask_heads(x, lambda mask: mask.repeat_interleave(2, 0)),
    "frozen_normalization": lambda layer, x: functional.batch_norm(x.mT, layer.zeros[0], layer.ones).mT,
}
FUNCTIONS = DEPENDENT_FUNCTIONS | BRANCHING_FUNCTIONS | INDEPENDENT_FUNCTIONS
STOCK_LAYERS = {
    "batch_norm": lambda: nn.BatchNorm1d(WIDTH),
    "stateless_batch_norm": lambda: nn.BatchNorm1d(WIDTH, track_running_stats=False),
    "tracking_instance_norm": lambda: nn.InstanceNorm1d(WIDTH, track_running_stats=True),
    "spectral_norm": lambda: nn.utils.parametrizations.spectral_norm(nn.Conv1d(WIDTH, WIDTH, 1)),
}


class Layer(nn.Module):
    def __init__(self, name, min_length):
        super().__init__()
        self.name, self.min_length = name, min_length
        self.linear, self.table = nn.Linear(WIDTH, WIDTH), nn.Embedding(64, WIDTH)
        self.stock = STOCK_LAYERS.get(name, nn.Identity)()
        self.register_buffer("encoding", torch.arange(64.0 * WIDTH).sin().view(64, WIDTH))
        self.register_buffer("zeros", torch.zeros(64, WIDTH))
        self.register_buffer("ones", torch.ones(WIDTH))

    def forward(self, values):
        hidden = self.linear(values)
        if values.shape[1] < self.min_length:
            return hidden
        return FUNCTIONS[self.name](self, hidden) if self.name in FUNCTIONS else self.stock(hidden.mT).mT


class Model(SequenceModel):
    source_modules = (__name__,)

    def build_unsplit(self):
        return nn.Sequential(nn.Linear(WIDTH, WIDTH), Layer(self.name, self.min_length), nn.Linear(WIDTH, 1))


class WeightedModel(Model):
    def compute_loss_weight(self, batch):
        return batch["mask"].sum()


class DeclaringModel(WeightedModel):
    allows_microbatch_effects = True


@pytest.mark.parametrize("name", [*FUNCTIONS, *STOCK_LAYERS])
def test_model_trains_as_unsplit(tmp_path, name):
    pipeline = start_pipeline(create_job(Model, name=name))
    assert_equals_unsplit(pipeline, [create_batch(length) for length in (4, 7)], tmp_path)
    assert pipeline.job.microbatch_count == (4 if name in INDEPENDENT_FUNCTIONS else 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="sizes are compared only in results with rows")
def test_count_as_length_of_weights_gets_one_microbatch(monkeypatch):
    monkeypatch.setitem(FUNCTIONS, "prefix", lambda layer, x: x + layer.encoding[: len(x) // 2].mean(0))
    assert build_manifest(create_job(Model, name="prefix")).microbatch_count == 1


@pytest.mark.parametrize("name", ["count", "index_buffer", "reshape_back", *STOCK_LAYERS])
def test_branch_on_a_new_shape_halts(name):
    pipeline = start_pipeline(create_job(Model, name=name, min_length=9))
    pipeline.run_step(create_batch(5))
    with pytest.raises(InvalidInputError, match=r"rule 'rows': .*microbatch_count = 1"):
        pipeline.run_step(create_batch(9))


@pytest.mark.parametrize("name", ["count", "index", "reshape_back", "batch_norm"])
def test_shards_are_refused_without_the_declaration(name):
    with pytest.raises(InvalidInputError, match=r"rule 'rows': .*allows_microbatch_effects = True"):
        build_manifest(replace(create_job(WeightedModel, name=name), data_parallel_size=2))
    assert build_manifest(replace(create_job(DeclaringModel, name=name), data_parallel_size=2))


def test_no_shards_are_recommended_for_batch_normalization():
    assert (
        "batch normalization" in measure_scaling(create_job(WeightedModel, name="batch_norm")).shard_refusal
    )


@pytest.mark.parametrize("name", ["batch_norm", "spectral_norm"])
def test_job_of_an_earlier_release_continues_with_its_layers_in_microbatches(name):
    pipeline = LocalPipeline(job := create_job(Model, name=name))
    pipeline.executors[0].check_rows = ShapeAudit(job).check_rows
    assert all(pipeline.run_step(create_batch(length)).is_finite for length in (4, 7))


@pytest.mark.parametrize(
    "function",
    [
        lambda layer, x: x + layer.encoding[torch.randint(64, ())],
        lambda layer, x: x + (x @ layer.encoding[torch.rand(64) > 0.5].T).sum(2, True),
    ],
    ids=["index", "size"],
)
def test_random_value_is_no_row_count(monkeypatch, function):
    monkeypatch.setitem(FUNCTIONS, "drawn", function)
    rows = {name: torch.tensor(item[:4]) for name, item in create_batch().items()}
    assert ShapeAudit(create_job(Model, name="drawn")).check_rows(rows)


class MeanLayer(nn.Module):
    def forward(self, values):
        return (values.square() / len(values)).sum()


class InnerLoss(Model):
    def build_unsplit(self):
        return super().build_unsplit().append(MeanLayer())

    def compute_loss(self, output, batch):
        return output

    def compute_loss_weight(self, batch):
        return len(batch["mask"])


def test_loss_in_the_module_may_be_divided_by_the_row_count(tmp_path):
    pipeline = start_pipeline(create_job(InnerLoss, name="row_size"))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, [create_batch()], tmp_path)
