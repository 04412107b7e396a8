"""The contract's rule 'rows' finds code that can combine rows, and keeps ordinary code's microbatches."""

import itertools
import random
import resource

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn
from torch.nn import functional

from livestage.compute.check.shape_audit import ShapeAudit
from livestage.compute.executor_factory import create_stage_executor
from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import assert_equals_unsplit, create_job, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.row_models import EXAMPLE_LENGTH, ROW_COUNT, WIDTH, SequenceModel, create_batch

LINE = r"\(test_row_rule\.py:\d+\)"
GLOBAL_GENERATOR = np.random.default_rng(0)


def attend_by_heads(layer, values):
    rows, length, _ = values.shape
    heads = values.view(rows, length, 2, -1).transpose(1, 2).reshape(rows * 2, length, -1)
    scores = (heads @ heads.transpose(1, 2)).masked_fill(torch.ones(length, length).triu(1).bool(), -1e9)
    return (scores.softmax(-1) @ heads).view(rows, 2, length, -1).transpose(1, 2).flatten(2)


def encode_causally(layer, values):
    mask = nn.Transformer.generate_square_subsequent_mask(values.shape[1])
    return layer.encoder(values.transpose(0, 1), mask).transpose(0, 1)


def run_steps(layer, values):
    state, outputs = values.new_zeros(len(values), WIDTH), []
    for item in values.unbind(1):
        outputs.append(state := layer.cell(item, state))
    return torch.stack(outputs).transpose(0, 1)


def log_statistics(layer, values):
    layer.statistics = f"{values.mean():.2f}", values.detach().std(0)
    return values


def rotate_pairs(layer, values):
    """The rotary embedding of Llama's reference code."""
    angles = torch.arange(values.shape[1])[:, None] / torch.arange(1.0, 1 + WIDTH // 2)
    pairs = torch.view_as_complex(values.unflatten(2, (-1, 2)))
    return torch.view_as_real(pairs * torch.polar(torch.ones_like(angles), angles)).flatten(2)


def zero_outliers(layer, values):
    values = values.clone()
    values[values > 2] = 0
    return values


def convolve_channels_last(layer, values):
    """The meta kernel's result has other strides, which `view` would refuse."""
    image = values.unflatten(2, (4, 2)).permute(0, 3, 1, 2)
    return functional.conv2d(image, torch.eye(2)[..., None, None]).permute(0, 2, 3, 1).view(values.shape)


INDEPENDENT_FUNCTIONS = {
    "channels_last": convolve_channels_last,
    "heads": attend_by_heads,
    "time_major": encode_causally,
    "loop": run_steps,
    "log": log_statistics,
    "complex": rotate_pairs,
    "masked_assignment": zero_outliers,
    "recurrent": lambda layer, values: layer.lstm(values.transpose(0, 1))[0].transpose(0, 1),
    "convolution": lambda layer, values: layer.convolution(values.mT).mT,
    "instance_norm": lambda layer, values: (values - values.mean(1, True)) / values.std(1, keepdim=True),
    "functional_norm": lambda layer, values: functional.instance_norm(values.mT).mT,
    "last_token": lambda layer, values: values + values[torch.arange(len(values)), -1][:, None],
    "gather": lambda layer, values: values.gather(1, values.argsort(1)) + values.topk(1).values,
    "attention": lambda layer, values: functional.scaled_dot_product_attention(values, values, values),
    "einsum": lambda layer, values: torch.einsum("btc,bsc,bsd->btd", values, values, values) / 50,
    "spectrum": lambda layer, values: torch.fft.irfft(torch.fft.rfft(values, dim=1), values.shape[1], 1),
    "distribution": lambda layer, values: torch.distributions.Normal(values, 2.0).log_prob(values / 2),
    "padding": lambda layer, values: functional.pad(values, (0, 0, 1, 0))[:, :-1].cumsum(1).roll(1, 1),
    "classes": lambda layer, values: values * functional.one_hot(values.argmax(2), WIDTH),
    "functorch": lambda layer, values: torch.func.vjp(torch.sin, values)[1](values)[0],
    "inner_gradient": lambda layer, values: torch.autograd.grad(
        values.sin(), values, values, create_graph=True
    )[0],
    "flattened": lambda layer, values: torch.cat([values.flatten(0, 1)] * 2, 1)[:, :WIDTH].view_as(values),
}
COMBINING_FUNCTIONS = {
    "mean": lambda layer, values: values - values.mean(0),
    "total": lambda layer, values: values / values.abs().max(),
    "projected": lambda layer, values: values + layer.linear(values.flatten(0, 1).mean(0)),
    "softmax": lambda layer, values: values.transpose(0, 1).softmax(1).transpose(0, 1),
    "batch_norm": lambda layer, values: functional.batch_norm(values.mT, None, None, training=True).mT,
    "first_row": lambda layer, values: values - values[:1],
    "roll": lambda layer, values: values + values.roll(1, 0),
    "shift": lambda layer, values: functional.pad(values, (0, 0, 0, 0, 1, -1)),
    "lookup": lambda layer, values: functional.embedding((values[..., 0] > 0).long(), values[:, 0]),
    "take": lambda layer, values: values.take((values > 0).long()),
    "covariance": lambda layer, values: values @ (values[:, 0].T @ values[:, 0]) / 50,
    "similarity": lambda layer, values: ((values[:, 0] @ values[:, 0].T).softmax(1) @ values[:, 0])[:, None],
    "sorted": lambda layer, values: values[values[:, 0, 0].argsort()],
    "attention_over_rows": lambda layer, values: layer.encoder(values),
}
READING_FUNCTIONS = {
    "item": lambda layer, values: values * values[0, 0, 0].item(),
    "branch": lambda layer, values: values * 2 if (values > 0).any() else values,
    "numpy": lambda layer, values: values * float(np.asarray(values.detach()).max()),
    "random": lambda layer, values: values * random.uniform(1, 1),
    "numpy_random": lambda layer, values: values * np.random.uniform(1, 1),
    "unseeded": lambda layer, values: values * np.random.default_rng().uniform(1, 1),
}


def draw_globally(layer, values):
    return values * GLOBAL_GENERATOR.uniform(1, 1)


FUNCTIONS = INDEPENDENT_FUNCTIONS | COMBINING_FUNCTIONS | READING_FUNCTIONS | {"global": draw_globally}


class FunctionLayer(nn.Module):
    def __init__(self, name, min_length):
        super().__init__()
        self.name, self.min_length, self.linear = name, min_length, nn.Linear(WIDTH, WIDTH)
        layer = nn.TransformerEncoderLayer(WIDTH, 2, 16, dropout=0.0)
        self.encoder = nn.TransformerEncoder(layer, 1, enable_nested_tensor=False)
        self.cell, self.lstm = nn.GRUCell(WIDTH, WIDTH), nn.LSTM(WIDTH, WIDTH)
        self.convolution = nn.Sequential(
            nn.Conv1d(WIDTH, WIDTH, 3, padding=1), nn.GroupNorm(2, WIDTH), nn.InstanceNorm1d(WIDTH)
        )

    def forward(self, values):
        hidden = self.linear(values)
        return hidden + FUNCTIONS[self.name](self, hidden) if values.shape[1] >= self.min_length else hidden


class FunctionModel(SequenceModel):
    """The function runs in the middle stage, for sequences of at least `min_length`."""

    source_modules = (__name__,)

    def build_unsplit(self):
        return nn.Sequential(
            nn.Linear(WIDTH, WIDTH), FunctionLayer(self.name, self.min_length), nn.Linear(WIDTH, 1)
        )


@pytest.mark.parametrize("name", INDEPENDENT_FUNCTIONS)
def test_independent_rows_keep_the_microbatches_also_if_other_sizes_equal_their_count(tmp_path, name):
    pipeline = start_pipeline(create_job(FunctionModel, name=name))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, [create_batch(length) for length in (4, 7, 8)], tmp_path)


@pytest.mark.parametrize("name", [name for name in FUNCTIONS if name not in INDEPENDENT_FUNCTIONS])
def test_model_gets_one_microbatch_with_the_line(name):
    manifest = build_manifest(create_job(FunctionModel, name=name))
    assert manifest.microbatch_count == 1
    assert "test_row_rule.py:" in manifest.single_microbatch_reason


@pytest.mark.parametrize("name", [name for name in FUNCTIONS if name not in INDEPENDENT_FUNCTIONS])
def test_branch_on_a_new_shape_halts(name):
    pipeline = start_pipeline(create_job(FunctionModel, name=name, min_length=9))
    pipeline.run_step(create_batch(5))
    with pytest.raises(InvalidInputError, match=f"rule 'rows': .*{LINE}.*microbatch_count = 1"):
        pipeline.run_step(create_batch(9))


class FrozenStartModel(FunctionModel):
    def build_unsplit(self):
        module = super().build_unsplit()
        module[0].requires_grad_(False)
        return module


class TimeMajorModel(FunctionModel):
    class Input(nn.Linear):
        def forward(self, values):
            return super().forward(values).transpose(0, 1)

    class Layer(FunctionLayer):
        def forward(self, values):
            hidden = self.linear(values).tanh().transpose(0, 1)
            return hidden + FUNCTIONS[self.name](self, hidden) if len(values) >= self.min_length else hidden

    def build_unsplit(self):
        layer = self.Layer(self.name, self.min_length)
        return nn.Sequential(self.Input(WIDTH, WIDTH), layer, nn.Linear(WIDTH, 1))


class FlattenedModel(FunctionModel):
    class Input(nn.Linear):
        def forward(self, values):
            return super().forward(values).flatten(0, 1), torch.arange(values.shape[1])

    class Layer(FunctionLayer):
        def forward(self, arguments):
            return super().forward(arguments[0].unflatten(0, (-1, len(arguments[1]))))

    build_unsplit = TimeMajorModel.build_unsplit


class AlternatingModel(FunctionModel):
    """The first stage flattens a time-major tensor, and computes on it."""

    class Input(nn.Linear):
        def forward(self, values):
            return super().forward(values.transpose(0, 1).flatten(0, 1)).tanh(), torch.arange(values.shape[1])

    class Layer(FunctionLayer):
        def forward(self, arguments):
            return super().forward(arguments[0].relu().unflatten(0, (len(arguments[1]), -1)).transpose(0, 1))

    build_unsplit = TimeMajorModel.build_unsplit


class SmallInputModel(FunctionModel):
    """The function gets only the smaller one of the second stage's inputs."""

    class Input(nn.Linear):
        def forward(self, values):
            return super().forward(values).repeat(1, 1, 2), values.sin().transpose(0, 1)

    class Layer(FunctionLayer):
        def forward(self, arguments):
            return arguments[0][..., :WIDTH] + super().forward(arguments[1].transpose(0, 1))

    build_unsplit = TimeMajorModel.build_unsplit


class EnclosedModel(FunctionModel):
    """The first stage flattens the rows between the length and the features."""

    class Input(nn.Linear):
        def forward(self, values):
            return super().forward(values).transpose(0, 1).flatten(), torch.arange(values.shape[1])

    class Layer(FunctionLayer):
        def forward(self, arguments):
            return super().forward(arguments[0].view(len(arguments[1]), -1, WIDTH).transpose(0, 1))

    build_unsplit = TimeMajorModel.build_unsplit


LAYOUT_MODELS = [TimeMajorModel, FlattenedModel, AlternatingModel, SmallInputModel, EnclosedModel]


@pytest.mark.parametrize("length", [9, 12])
@pytest.mark.parametrize("model", [FrozenStartModel, *LAYOUT_MODELS])
def test_branch_on_a_new_shape_halts_with_another_input(model, length):
    pipeline = start_pipeline(create_job(model, name="mean", min_length=EXAMPLE_LENGTH + 1))
    pipeline.run_step(create_batch(5))
    with pytest.raises(InvalidInputError, match="rule 'rows'"):
        pipeline.run_step(create_batch(length))


@pytest.mark.parametrize("model", [FrozenStartModel, TimeMajorModel, FlattenedModel])
@pytest.mark.parametrize("min_length", [0, EXAMPLE_LENGTH + 1])
def test_branch_on_a_new_shape_halts_in_an_upgraded_job(model, min_length):
    """No trial has run the model that combines rows."""
    manifest = replace(
        build_manifest(create_job(model)), config=create_job(model, name="mean", min_length=min_length)
    )
    pipeline = LocalPipeline(manifest.config)
    pipeline.executors[0] = create_stage_executor(manifest, 0, is_replaying=False)
    pipeline.executors[0].initialize()
    if min_length:
        pipeline.run_step(create_batch(5))
    with pytest.raises(InvalidInputError, match="rule 'rows'"):
        pipeline.run_step(create_batch(9))


@pytest.mark.parametrize("name", ["time_major", "recurrent", "heads"])
@pytest.mark.parametrize("model", LAYOUT_MODELS)
def test_independent_rows_of_another_input_halt_at_no_length(tmp_path, model, name):
    pipeline = start_pipeline(create_job(model, name=name))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, [create_batch(length) for length in (1, 2, 4, 8, 9)], tmp_path)


class SizedModel(FunctionModel):
    """The middle layer has `min_length` features, and can combine the rows of some microbatches."""

    class Layer(nn.Linear):
        def forward(self, values):
            return super().forward(
                values - values.mean(0) if len(values) > 32 or len(values) == 6 else values
            )

    class CovarianceLayer(nn.Linear):
        def forward(self, values):
            hidden = super().forward(values)
            return hidden @ (hidden[:, 0].T @ hidden[:, 0])

    def build_unsplit(self):
        layer = (self.CovarianceLayer if self.name == "covariance" else self.Layer)(WIDTH, self.min_length)
        return nn.Sequential(nn.Linear(WIDTH, WIDTH), layer, nn.Linear(self.min_length, 1))


@pytest.mark.parametrize("width", [153, 154, 7 * 11 * 13])
def test_linear_layer_of_any_width_keeps_the_microbatches(width):
    assert build_manifest(create_job(SizedModel, min_length=width)).microbatch_count == 4


@pytest.mark.parametrize("width", [7, 11, 154])
def test_no_width_hides_a_product_over_the_rows(width):
    assert build_manifest(create_job(SizedModel, name="covariance", min_length=width)).microbatch_count == 1


@pytest.mark.parametrize(
    ("row_count", "message"),
    [
        (4 * 36, f"mean .*{LINE} combines"),
        *((count, f".*{LINE} runs on a microbatch but not on 7") for count in (4 * 6, 4 * 6 + 1, 4 * 6 - 1)),
    ],
)
def test_branch_on_a_new_row_count_halts(row_count, message):
    pipeline = start_pipeline(create_job(SizedModel, min_length=WIDTH))
    pipeline.run_step(create_batch())
    with pytest.raises(InvalidInputError, match=f"rule 'rows': {message}"):
        pipeline.run_step(
            {name: item[np.arange(row_count) % ROW_COUNT] for name, item in create_batch().items()}
        )


class HugeModel(FunctionModel):
    """It has 7 GB of weights, and autograd would keep 0.7 GB of masks."""

    class Mask(nn.Module):
        def forward(self, values):
            for _ in range(15):
                values = values * torch.ones(values.shape[1:])
            return values

    def build_stage(self, stage, stage_count):
        widths = [WIDTH if stage == 0 else 1 << 13, *[1 << 13] * 9]
        return nn.Sequential(
            *itertools.starmap(nn.Linear, itertools.pairwise(widths)), nn.Dropout(), self.Mask()
        )


def test_audit_needs_no_memory_for_the_weights():
    peak_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss
    assert ShapeAudit(create_job(HugeModel)).check_rows({"values": torch.zeros(4, 512, WIDTH)})
    assert resource.getrusage(resource.RUSAGE_SELF).ru_maxrss - peak_kib < 1 << 18


class PositionModel(FunctionModel):
    """The second stage also gets learned positions, which have no rows."""

    class Input(nn.Embedding):
        def forward(self, values):
            return values * self.weight[0], super().forward(torch.arange(values.shape[1]))

    class Layer(nn.Linear):
        def forward(self, arguments):
            values, positions = arguments
            return super().forward((values + positions).cumsum(1))

    def build_unsplit(self):
        return nn.Sequential(self.Input(9, WIDTH), self.Layer(WIDTH, WIDTH), nn.Linear(WIDTH, 1))


def test_length_that_equals_the_row_count_halts_no_step(tmp_path):
    pipeline = start_pipeline(create_job(PositionModel))
    assert pipeline.job.microbatch_count == 4
    assert_equals_unsplit(pipeline, [create_batch(ROW_COUNT // 4)], tmp_path)


class LayerNormOverRows(nn.Module):
    def forward(self, values):
        return functional.layer_norm(values, values.shape)


class StockLayerModel(FunctionModel):
    """Only a container calls the middle layer."""

    def build_unsplit(self):
        layers = {
            "batch_first": nn.TransformerEncoderLayer(WIDTH, 2, 16, dropout=0.0, batch_first=True),
            "time_major": nn.TransformerEncoderLayer(WIDTH, 2, 16, dropout=0.0),
            "softmax": nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Softmax(0)),
            "layer_norm": nn.Sequential(nn.Linear(WIDTH, WIDTH), LayerNormOverRows()),
        }
        return nn.Sequential(nn.Linear(WIDTH, WIDTH), layers[self.name], nn.Linear(WIDTH, 1))


@pytest.mark.parametrize("name", ["batch_first", "time_major", "softmax", "layer_norm"])
def test_layer_of_pytorch_in_a_container_trains_as_unsplit(tmp_path, name):
    pipeline = start_pipeline(create_job(StockLayerModel, name=name))
    assert pipeline.job.microbatch_count == (4 if name == "batch_first" else 1)
    assert_equals_unsplit(pipeline, [create_batch(length) for length in (4, 7)], tmp_path)


def test_audit_of_a_new_shape_changes_no_bit():
    job = replace(create_job(FunctionModel, name="heads"), matmul_precision="int8")
    auditing, replaying = start_pipeline(job), start_pipeline(job)
    for executor in replaying.executors:
        executor.is_replaying = True
    for length in (5, 9, 5):
        assert auditing.run_step(create_batch(length)) == replaying.run_step(create_batch(length))
        assert auditing.results == replaying.results
    audits = [item.executors[0].check_rows.__self__ for item in (auditing, replaying)]
    assert [len(audit.audited_shapes) for audit in audits] == [2, 0]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="holders do not share their audited shapes")
def test_new_holder_does_not_audit_the_shape_of_a_committed_step():
    job = create_job(FunctionModel, name="heads")
    old, new = start_pipeline(job), start_pipeline(job)
    old.run_step(create_batch(5))
    for source, target in zip(old.executors, new.executors, strict=True):
        target.load(source.capture())
    new.step = old.step
    audit, are_new = new.executors[0].check_rows, []
    new.executors[0].check_rows = lambda rows: are_new.append(audit(rows)) or are_new[-1]
    new.run_step(create_batch(5))
    assert not any(are_new)


class WeightedModel(FunctionModel):
    def __init__(self, counts_rows, edits_batch):
        super().__init__()
        self.counts_rows, self.edits_batch = counts_rows, edits_batch

    def get_inputs(self, batch):
        return batch["values"].clamp_(-2, 2) if self.edits_batch else batch["values"]

    def compute_loss_weight(self, batch):
        return len(batch["mask"]) if self.counts_rows else batch["mask"].sum()


@pytest.mark.parametrize("edits_batch", [False, True])
@pytest.mark.parametrize(("stage_count", "shard_count"), [(1, 1), (3, 1), (3, 2)])
def test_loss_weight_is_verified_on_each_batch(tmp_path, stage_count, shard_count, edits_batch):
    def start_weighted_pipeline(counts_rows):
        job = create_job(WeightedModel, stage_count, counts_rows=counts_rows, edits_batch=edits_batch)
        return start_pipeline(replace(job, data_parallel_size=shard_count))

    assert_equals_unsplit(start_weighted_pipeline(False), [create_batch(is_masked=True)], tmp_path)
    pipeline = start_weighted_pipeline(True)
    pipeline.run_step(create_batch())
    with pytest.raises(InvalidInputError, match=r"compute_loss_weight gives a microbatch the share 0\.5000"):
        pipeline.run_step(create_batch(is_masked=True))


class NoisyLoss(WeightedModel):
    def compute_loss(self, output, batch):
        return super().compute_loss(output * torch.rand_like(output), batch)


class MeanLayer(nn.Module):
    def forward(self, values):
        return values.square().mean() + values.abs().mean()


class InnerLoss(WeightedModel):
    def build_unsplit(self):
        return super().build_unsplit().append(MeanLayer())

    def compute_loss(self, output, batch):
        return output


@pytest.mark.parametrize("model", [NoisyLoss, InnerLoss])
def test_random_loss_and_loss_in_the_module_work_with_shards(model):
    job = create_job(model, counts_rows=True, edits_batch=False)
    assert start_pipeline(replace(job, data_parallel_size=2)).run_step(create_batch()).is_finite


class ScaledSeries(FunctionModel):
    """The scaler gives a series without observed values the mean scale of the batch."""

    class Layer(nn.Linear):
        def __init__(self, has_mask):
            from transformers import InformerConfig
            from transformers.models.informer.modeling_informer import InformerMeanScaler

            super().__init__(WIDTH, WIDTH)
            self.scaler, self.has_mask = InformerMeanScaler(InformerConfig(prediction_length=1)), has_mask

        def forward(self, values):
            mask = (values > -9).float() if self.has_mask else torch.ones_like(values)
            return super().forward(self.scaler(values, mask)[0])

    def build_unsplit(self):
        return super().build_unsplit().insert(0, self.Layer(self.min_length > 0))


@pytest.mark.parametrize(("has_mask", "expected_count"), [(True, 1), (False, 4)])
def test_mean_scaler_of_transformers_combines_rows_only_with_a_mask(has_mask, expected_count):
    assert (
        build_manifest(create_job(ScaledSeries, min_length=int(has_mask))).microbatch_count == expected_count
    )
