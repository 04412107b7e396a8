"""Steps with `matmul_precision = "int8"`: their accuracy, and the cache of quantized weights."""

import math
from contextvars import ContextVar

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn
from torch.utils.checkpoint import checkpoint

from livestage.cli.main import main
from livestage.compute.numerics import _native, activate_profile
from livestage.compute.step import passes
from livestage.compute.step.gradients import StageGradients
from livestage.compute.step.linear import DeferredLinear
from livestage.protocol.batches import encode_batch
from livestage.protocol.config_files import save_config
from tests.compute.models import Regressor, create_batch, create_job
from tests.compute.pipeline import LocalPipeline
from tests.support.pipeline_successors import load_version

WIDTH = 70


class Conv1D(nn.Module):
    """As in GPT-2."""

    def __init__(self, output_count, input_count):
        super().__init__()
        self.weight = nn.Parameter(torch.randn(input_count, output_count) / 8)
        self.bias = nn.Parameter(torch.randn(output_count))

    def forward(self, hidden):
        return torch.addmm(self.bias, hidden.flatten(0, 1), self.weight).unflatten(0, hidden.shape[:2])


class ExemptLinear(nn.Linear):
    pass


class ReverseGradient(torch.autograd.Function):
    @staticmethod
    def forward(context, matrix):
        return matrix.view_as(matrix)

    @staticmethod
    def backward(context, gradient):
        return -gradient


class Variant(nn.Module):
    def __init__(self, kind):
        super().__init__()
        self.kind = kind
        self.first, self.second = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH, bias=False)
        self.attention = nn.MultiheadAttention(WIDTH, 2, batch_first=True)
        if kind in ("conv1d", "table", "exempt"):
            self.up, self.down = Conv1D(96, WIDTH), Conv1D(WIDTH, 96)
            self.table, self.exempt = nn.Embedding(WIDTH, WIDTH), ExemptLinear(WIDTH, WIDTH)
        if kind == "frozen":
            self.first.requires_grad_(False)
        if kind == "tied":
            self.second.weight = self.first.weight

    def forward(self, hidden):
        if self.kind == "attention":
            return self.attention(hidden, hidden, hidden)[0]
        if self.kind == "checkpoint":
            return checkpoint(lambda values: self.first(values).tanh(), hidden, use_reentrant=False)
        if self.kind == "derivative":
            return torch.autograd.grad(self.first(hidden).tanh().sum(), hidden, create_graph=True)[0]
        if self.kind == "conv1d":
            return self.down(self.up(hidden).tanh())
        if self.kind == "functional":
            return nn.functional.linear(hidden, self.first.weight, self.second.weight[0]) @ self.second.weight
        if self.kind == "table":
            return self.first(hidden + self.table.weight[: hidden.shape[1]]) @ self.table.weight.T
        if self.kind == "reversed":
            return hidden @ ReverseGradient.apply(self.first.weight.T)
        if self.kind == "dropout":
            return checkpoint(nn.functional.dropout, self.first(hidden), use_reentrant=False)
        if self.kind == "exempt":
            return self.exempt(hidden)
        if self.kind == "empty":
            return self.first(hidden) + self.second(hidden[:0]).sum()
        if self.kind == "written":
            alias = self.second.weight.data
            with torch.no_grad():
                self.second(hidden)
            alias.neg_()
        return self.second(self.first(hidden).tanh_())


class WideRegressor(Regressor):
    def __init__(self, kind, optimizer):
        super().__init__(optimizer)
        self.kind, self.allows_microbatch_effects = kind, kind in ("derivative", "reversed")

    def build_unsplit(self):
        layers = nn.Linear(4, WIDTH), nn.Linear(WIDTH, WIDTH), Variant(self.kind), nn.Linear(WIDTH, 1)
        return nn.Sequential(*layers)


def create_wide_job(kind, optimizer="adamw", precision="int8"):
    job = create_job(
        stage_count=2, microbatch_count=1 if kind == "written" else 3, kind=kind, optimizer=optimizer
    )
    return replace(job, model=f"{__name__}:WideRegressor", matmul_precision=precision, build_version=UNSET)


def create_pipeline(kind="plain", optimizer="adamw", precision="int8"):
    return LocalPipeline(create_wide_job(kind, optimizer, precision))


def compute_gradients(pipeline):
    batch = create_batch(0)
    pipeline.run_passes(pipeline.create_spec(batch), batch)
    parameters = [parameter for executor in pipeline.executors for parameter in executor.module.parameters()]
    return [parameter.grad for parameter in parameters if parameter.grad is not None]


@pytest.fixture(params=[1, 3])
def select_core_count(request):
    activate_profile(request.param)
    yield
    activate_profile()


@pytest.mark.parametrize(
    "kind", ["plain", "tied", "attention", "checkpoint", "derivative", "empty", "written"]
)
def test_gradients_approximate_those_of_float32(kind):
    actual = compute_gradients(create_pipeline(kind))
    expected = compute_gradients(create_pipeline(kind, precision="float32"))
    assert not all(map(torch.equal, actual, expected))
    for actual_gradient, expected_gradient in zip(actual, expected, strict=True):
        assert (actual_gradient - expected_gradient).norm() <= 0.04 * expected_gradient.norm()


@pytest.mark.parametrize(("precision", "tolerance"), [("float32", 1e-5), ("int8", 0.04)])
@pytest.mark.parametrize(
    ("kind", "int8_names"),
    [
        ("conv1d", {"up", "down"}),
        ("functional", {"first", "second"}),
        ("table", {"first", "table"}),
        ("frozen", {"first", "second"}),
        ("reversed", set()),
        ("exempt", set()),
    ],
)
def test_products_are_recognized_by_their_operator(monkeypatch, kind, int8_names, precision, tolerance):
    pipeline, used_ids = create_pipeline(kind, precision=precision), set()
    quantize_weight = DeferredLinear.quantize_weight

    def record_weight(layer, cache):
        used_ids.add(id(layer.weight))
        return quantize_weight(layer, cache)

    monkeypatch.setattr(DeferredLinear, "quantize_weight", record_weight)
    actual = compute_gradients(pipeline)
    (variant,) = (item for item in pipeline.executors[1].module.modules() if isinstance(item, Variant))
    names = {name.partition(".")[0] for name, item in variant.named_parameters() if id(item) in used_ids}
    assert names == (int8_names if precision == "int8" else set())
    monkeypatch.setattr(StageGradients, "add_products", lambda *arguments: None)
    expected = compute_gradients(create_pipeline(kind, precision="float32"))
    for actual_gradient, expected_gradient in zip(actual, expected, strict=True):
        assert (actual_gradient - expected_gradient).norm() <= tolerance * expected_gradient.norm()


@pytest.mark.parametrize(("kind", "share"), [("conv1d", "98%"), ("exempt", "48%")])
def test_check_prints_the_share_of_int8(tmp_path, capsys, kind, share):
    """The float32 part is 5 x 70 weights in the outer layers, and 70 x 70 in an exempt one."""
    save_config(tmp_path / "job.toml", create_wide_job(kind))
    with pytest.raises(SystemExit, match="0"):
        main(["check", str(tmp_path / "job.toml")])
    assert f"\n{share} of the arithmetic" in capsys.readouterr().out


def test_narrow_layers_keep_the_bits_of_float32(monkeypatch):
    monkeypatch.setattr(passes, "are_fast_operators_enabled", ContextVar("unused"))  # Keeps PyTorch's GELU.
    monkeypatch.setattr(_native, "set_operator_splitting", lambda is_enabled: False)
    pipelines = [
        LocalPipeline(replace(create_job(width=31), matmul_precision=item)) for item in ("int8", "float32")
    ]
    for pipeline in pipelines:
        pipeline.run_step(create_batch(0))
    assert pipelines[0].results == pipelines[1].results


@pytest.mark.usefixtures("select_core_count")
@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
@pytest.mark.parametrize("kind", ["plain", "tied", "written", "conv1d", "table", "frozen", "dropout"])
def test_step_has_the_same_bits_after_an_update_a_load_and_an_abort(kind, optimizer):
    running, reloaded = create_pipeline(kind, optimizer), create_pipeline(kind, optimizer)
    for step in range(5):
        batch = create_batch(step)
        if step == 2:
            batch["features"][0, 0, 0] = math.nan
        if step == 1:
            compute_gradients(running)
            for executor in running.executors:
                executor.abort_step()
        reloaded.run_step(create_batch(99))
        others = load_version(reloaded, running), load_version(create_pipeline(kind, optimizer), running)
        for pipeline in running, *others:
            pipeline.run_step(batch)
            assert pipeline.results == running.results


@pytest.mark.parametrize("value", [math.nan, math.inf])
def test_non_finite_input_skips_the_update(value):
    pipeline, batch = create_pipeline(), create_batch(0)
    parent_digests = pipeline.digests
    batch["features"][3, 1, 2] = value
    assert not math.isfinite(pipeline.run_step(batch).loss)
    assert pipeline.digests == parent_digests


@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_passes_after_an_update_quantize_no_weight(optimizer, monkeypatch):
    pipeline, calls = create_pipeline(optimizer=optimizer), []
    pipeline.run_step(create_batch(0))
    monkeypatch.setattr(_native, "pack_int8_weight", lambda *arguments: calls.append(arguments))
    compute_gradients(pipeline)
    assert not calls


def test_executor_that_has_run_no_pass_quantizes_its_next_version(monkeypatch):
    pipeline, batch, calls = create_pipeline(), create_batch(0), []
    for executor in pipeline.executors:
        executor.begin_step(pipeline.create_spec(batch), encode_batch(batch))
    load_version(pipeline, pipeline)
    monkeypatch.setattr(_native, "pack_int8_weight", lambda *arguments: calls.append(arguments))
    compute_gradients(pipeline)
    assert not calls
