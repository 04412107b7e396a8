"""No cache is part of the state, so none can keep the values of an earlier option."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION
from tests.compute.components import WIDTH
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import (
    FIRST_BATCHES,
    LATER_BATCHES,
    PlainTraining,
    create_configured_job,
    run_steps,
    start_successor,
    update_pipeline,
)
from tests.compute.settings_models import Configured


class LazyLayer(nn.Module):
    def __init__(self, gain):
        super().__init__()
        self.gain, self.table, self.tables, self.length = gain, None, {}, 0
        self.register_buffer("frequency", torch.full((WIDTH,), gain), persistent=False)

    def forward(self, hidden):
        return hidden * self.get_table(hidden)


class RotaryCache(LazyLayer):
    def _fill_cache(self, length, device):
        self.length = length
        angles = torch.outer(torch.arange(self.length, device=device), self.frequency)
        self.register_buffer("cosines", angles.cos(), persistent=False)

    def get_table(self, hidden):
        _, count, _ = hidden.shape
        if count > self.length:
            self._fill_cache(count, hidden.device)
        return self.cosines[:count]


class KeyedCache(LazyLayer):
    def get_table(self, hidden):
        width = hidden.size(2)
        if width in self.tables:
            return self.tables[width]
        self.tables[width] = torch.ones(width) * self.gain
        return self.tables[width]


def create_table(gain):
    return torch.full((WIDTH,), gain)


class FunctionCache(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = create_table(self.gain)
        return self.table


class FirstBatchMean(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = hidden.detach().mean() * self.gain
        return self.table


class DecayingTable(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = torch.ones(hidden.shape[2]) * self.gain
        return self.table.mul_(0.9).clone()


def update_average(average, hidden):
    average.lerp_(hidden.detach().mean((0, 1)), 0.1)


class IteratedAverage(nn.Module):
    def __init__(self, gain):
        super().__init__()
        self.gain = gain
        self.register_buffer("center", None)

    def forward(self, hidden):
        if self.center is None:
            self.center = torch.ones(hidden.shape[2]) * self.gain
        for average in self.buffers():
            update_average(average, hidden)
        return hidden - self.center


class PreallocatedCache(LazyLayer):
    def __init__(self, gain):
        super().__init__(gain)
        self.register_buffer("values", torch.zeros(WIDTH), persistent=False)

    def get_table(self, hidden):
        if not self.values.any():
            self.values.copy_(create_table(self.gain))
        return self.values


class LazyModel(Configured):
    source_modules = (__name__, *Configured.source_modules)

    def build_unsplit(self):
        return super().build_unsplit().append(globals()[self.options["layer_class"]](self.options["gain"]))


class DeclaredModel(LazyModel):
    scratch_attributes = ("table", "tables", "length", "cosines", "values")


CACHES = [RotaryCache, KeyedCache, FunctionCache, PreallocatedCache]


def start_runs(directory, layer_class, model, compute_version):
    job = create_configured_job(model, layer_class=layer_class.__name__, weighs_loss=False)
    pipeline = LocalPipeline(replace(job, compute_version=compute_version))
    plain = PlainTraining(job, pipeline.load_weights(directory))
    run_steps(FIRST_BATCHES, pipeline, plain)
    return pipeline, plain


@pytest.mark.parametrize("is_successor", [False, True])
@pytest.mark.parametrize("compute_version", [2, COMPUTE_VERSION])
@pytest.mark.parametrize("layer_class", CACHES)
def test_cache_gets_the_new_option(tmp_path, layer_class, compute_version, is_successor):
    pipeline, plain = start_runs(tmp_path, layer_class, DeclaredModel, compute_version)
    if is_successor:
        pipeline = start_successor(tmp_path, pipeline, model=DeclaredModel, gain=2.0)
    else:
        update_pipeline(pipeline, gain=2.0)
    plain.module[-1] = layer_class(2.0)
    run_steps(LATER_BATCHES, pipeline, plain)
    plain.assert_same_weights(pipeline, tmp_path)


@pytest.mark.parametrize("layer_class", [*CACHES, FirstBatchMean, DecayingTable])
def test_undeclared_cache_is_refused(layer_class):
    with pytest.raises(InvalidInputError, match=r"rule 'state'.*scratch_attributes"):
        build_manifest(create_configured_job(LazyModel, layer_class=layer_class.__name__))


@pytest.mark.parametrize(
    "layer_class", [RotaryCache, KeyedCache, FunctionCache, FirstBatchMean, DecayingTable]
)
def test_upgrade_drops_no_undeclared_attribute(tmp_path, layer_class):
    pipeline, _ = start_runs(tmp_path, layer_class, LazyModel, 2)
    with pytest.raises(InvalidInputError, match=r"the stored state changes .*scratch_attributes"):
        update_pipeline(pipeline)


@pytest.mark.parametrize("compute_version", [2, COMPUTE_VERSION])
def test_lazily_created_persistent_buffer_continues(tmp_path, compute_version):
    job = create_configured_job(LazyModel, layer_class="IteratedAverage")
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(replace(job, compute_version=compute_version)))
    expected = pipeline.executors[-1].module[-1].center.clone()
    update_pipeline(pipeline, gain=2.0)
    assert torch.equal(pipeline.executors[-1].module[-1].center, expected)
