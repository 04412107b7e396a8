"""A holder that kept running and one that loaded the state compute the same bits."""

import collections

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.executor import TorchStageExecutor
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import WIDTH
from tests.compute.composed import assert_restarts_keep_the_bits, create_batch, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import PlainTraining, create_configured_job, update_pipeline
from tests.compute.settings_models import Configured, IntegerKeys

BATCHES = [create_batch(seed) for seed in range(6)]


@pytest.mark.parametrize(
    ("optimizer", "scheduler"),
    [
        *(("adamw", name) for name in ("none", "piecewise", "omitted", "closure")),
        *(("tensor_rate", name) for name in ("step", "sequential")),
        *((name, "none") for name in ("history", "growing")),
    ],
)
def test_state_is_stored_exactly(tmp_path, optimizer, scheduler):
    pipeline = start_pipeline(create_configured_job(optimizer=optimizer, scheduler=scheduler))
    plain = PlainTraining(pipeline.job, pipeline.load_weights(tmp_path))
    for batch in BATCHES:
        pipeline.run_step(batch)
        plain.run_step(batch)
    plain.assert_same_weights(pipeline, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


Statistics = collections.namedtuple("Statistics", ["count"])


class Unstorable(Configured):
    def create_optimizer(self, module):
        optimizer, kind = super().create_optimizer(module), self.options["kind"]

        def write_state(optimizer, *arguments):
            parameter = optimizer.param_groups[0]["params"][0]
            if kind == "owner":
                optimizer.state[id(optimizer)]["count"] = 1
            elif kind == "key":
                optimizer.state[parameter][0.5] = 1
            else:
                optimizer.state[parameter]["statistics"] = Statistics(1)

        optimizer.register_step_post_hook(write_state)
        return optimizer


@pytest.mark.parametrize(
    ("kind", "message"),
    [("owner", "maps a int to a dict"), ("key", "has the key 0.5"), ("type", "is a Statistics")],
)
def test_step_whose_optimizer_state_would_load_differently_is_refused(kind, message):
    pipeline = LocalPipeline(create_configured_job(Unstorable, kind=kind))
    with pytest.raises(InvalidInputError, match=message):
        pipeline.run_step(BATCHES[0])


@pytest.mark.parametrize("kind", ["owner", "key"])
def test_integer_keys_are_stored_exactly(tmp_path, kind):
    pipeline = start_pipeline(create_configured_job(IntegerKeys, kind=kind, has_tensor=True, stage_count=1))
    plain = PlainTraining(pipeline.job, pipeline.load_weights(tmp_path))
    for number, batch in enumerate(BATCHES, 1):
        pipeline.run_step(batch)
        plain.run_step(batch)
        if number == 3:
            update_pipeline(pipeline)
    plain.assert_same_weights(pipeline, tmp_path)
    assert_restarts_keep_the_bits(pipeline.job, BATCHES, tmp_path)


@pytest.mark.parametrize("kind", ["owner", "key"])
def test_upgrade_continues_an_optimizer_with_an_integer_key(kind):
    pipeline = LocalPipeline(create_configured_job(IntegerKeys, is_legacy=True, kind=kind))
    pipeline.run_step(BATCHES[0])
    update_pipeline(pipeline)
    assert all(pipeline.run_step(batch).is_finite for batch in BATCHES[1:3])


class ScriptedLayer(nn.Module):
    def __init__(self):
        super().__init__()
        # Each build gets a function that has not been profiled.
        source = (
            "def gelu(x):\n  return x * 0.5 * (1.0 + torch.tanh(0.79788456 * x * (1 + 0.044715 * x * x)))\n"
        )
        self.function = torch.jit.CompilationUnit(source).gelu

    def forward(self, hidden):
        return self.function(hidden)


class Scripted(Configured):
    def build_unsplit(self):
        return nn.Sequential(
            nn.Linear(WIDTH, WIDTH), ScriptedLayer(), nn.Linear(WIDTH, WIDTH), ScriptedLayer()
        )


def test_scripted_function_gives_the_same_bits_at_any_age(tmp_path):
    assert_restarts_keep_the_bits(create_configured_job(Scripted), BATCHES, tmp_path)


ALLOCATIONS = {
    "empty": lambda like: torch.empty(like.shape),
    "empty_like": lambda like: torch.empty_like(like),
    "new_empty": lambda like: like.new_empty(like.shape),
    "new": lambda like: like.new(*like.shape),
    "numpy": lambda like: np.empty(like.numel(), np.float32),
    "constructor": lambda like: torch.Tensor(*like.shape),
}


class Allocating(nn.Module):
    def __init__(self, name):
        super().__init__()
        self.name = name
        self.forward(torch.ones(100))

    def forward(self, hidden):
        for _ in range(8):
            freed = [(torch.ones_like(hidden), np.ones(hidden.numel(), np.float32)) for _ in range(8)]
            del freed
            assert not ALLOCATIONS[self.name](hidden).any()
        return hidden


_GARBAGE_VALUES = list(range(1000))


class Uninitialized(Configured):
    def build_unsplit(self):
        module = super().build_unsplit().append(Allocating(self.options["allocation"]))
        module[0].register_buffer("loaded", torch.FloatTensor(1 << 19))
        module[0].loaded.numpy()[:] = _GARBAGE_VALUES.pop()
        return module


@pytest.mark.parametrize("allocation", ALLOCATIONS)
def test_model_code_allocates_no_uninitialized_tensor(allocation):
    assert (
        LocalPipeline(create_configured_job(Uninitialized, allocation=allocation))
        .run_step(BATCHES[0])
        .is_finite
    )
    with torch.device("meta"):
        assert torch.empty(3).is_meta


def test_buffer_that_only_the_snapshot_initializes_leaves_no_trace(tmp_path):
    job = create_configured_job(Uninitialized, allocation="empty")
    job = replace(job, initial_snapshot=str(LocalPipeline(job).export(tmp_path / "weights.safetensors")))
    assert TorchStageExecutor(job, 0).initialize() == TorchStageExecutor(job, 0).initialize()
