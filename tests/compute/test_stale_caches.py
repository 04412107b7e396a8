"""A change of an option keeps all trained state, and should refill the caches that were computed from it."""

from pathlib import Path

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import LegacyRevision
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.compute.components import LENGTH, WIDTH
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import create_configured_job, update_pipeline
from tests.compute.settings_models import Configured
from tests.compute.test_revision_merge import FIRST_BATCHES, run_steps, start_successor

INPUT = torch.ones(2, LENGTH, WIDTH)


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


class RandomTable(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = torch.randn(hidden.shape[2]) * self.gain
        return self.table


class DecayingTable(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = torch.ones(hidden.shape[2]) * self.gain
        return self.table.mul_(0.9).clone()


class AliasedAverage(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = torch.ones(hidden.shape[2]) * self.gain
        average = self.table
        return average.lerp_(hidden.detach().mean((0, 1)), 0.1).clone()


def update_average(average, hidden):
    average.lerp_(hidden.detach().mean((0, 1)), 0.1)


class HelperAverage(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = torch.ones(hidden.shape[2]) * self.gain
        view = self.table[:]
        update_average(view, hidden)
        return view.clone()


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


class OptionKeyedCache(LazyLayer):
    def get_table(self, hidden):
        return self.tables.setdefault(self.gain, create_table(self.gain))


class ConstantCache(LazyLayer):
    def get_table(self, hidden):
        if self.table is None:
            self.table = create_table(0.5)
        return self.table * self.gain


class CacheBesideCounter(FunctionCache):
    def get_table(self, hidden):
        self.length += 1
        return super().get_table(hidden) / self.length


class CacheWithFlagBuffer(LazyLayer):
    def __init__(self, gain):
        super().__init__(gain)
        self.register_buffer("is_filled", torch.tensor(False))

    def get_table(self, hidden):
        if not self.is_filled:
            self.table = create_table(self.gain)
            self.is_filled.fill_(True)
        return self.table


class PreallocatedCache(LazyLayer):
    def __init__(self, gain):
        super().__init__(gain)
        self.register_buffer("values", torch.zeros(WIDTH), persistent=False)

    def get_table(self, hidden):
        if not self.values.any():
            self.values.copy_(create_table(self.gain))
        return self.values


class RunningMaximum(FunctionCache):
    """Only inputs far above those of the example batch raise the maximum."""

    def get_table(self, hidden):
        self.table = torch.maximum(super().get_table(hidden), hidden.detach().max() / 100)
        return self.table


class InPlaceMaximum(PreallocatedCache):
    def get_table(self, hidden):
        return super().get_table(hidden).clamp_(min=hidden.detach().max() / 100).clone()


class ConditionalMaximum(FunctionCache):
    def get_table(self, hidden):
        if (peak := hidden.detach().max() / 100) > super().get_table(hidden).max():
            self.table = create_table(peak.item())
        return self.table


class FirstCallCache(LazyLayer):
    def get_table(self, hidden):
        self.length += 1
        if self.length == 1:
            self.table = create_table(self.gain)
        return self.table


class FixedRowsCache(CacheBesideCounter):
    def get_table(self, hidden):
        assert len(hidden) != 4
        return super().get_table(hidden)


class LazyModel(Configured):
    source_modules = (__name__, *Configured.source_modules)

    def build_unsplit(self):
        return super().build_unsplit().append(globals()[self.options["layer_class"]](self.options["gain"]))


def start_pipeline(layer_class, is_legacy=False):
    job = create_configured_job(LazyModel, is_legacy=is_legacy, layer_class=layer_class.__name__)
    run_steps(FIRST_BATCHES, pipeline := LocalPipeline(job))
    return pipeline


def assert_gain(pipeline, gain):
    layer = pipeline.executors[-1].module[-1]
    assert torch.equal(layer(INPUT), type(layer)(gain)(INPUT))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filled cache looks like trained state")
@pytest.mark.parametrize("change", ["update", "legacy_update", "successor"])
@pytest.mark.parametrize("layer_class", [RotaryCache, KeyedCache])
def test_cache_gets_the_new_option(tmp_path, layer_class, change):
    pipeline = start_pipeline(layer_class, is_legacy=change == "legacy_update")
    if change == "successor":
        pipeline = start_successor(tmp_path, pipeline, model=LazyModel, gain=2.0)
    else:
        update_pipeline(pipeline, 1, LegacyRevision(0, {"gain": [1.0]}), gain=2.0)
    assert_gain(pipeline, 2.0)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a filled cache looks like trained state")
def test_cache_that_a_function_fills_gets_the_new_option():
    update_pipeline(pipeline := start_pipeline(FunctionCache), gain=2.0)
    assert_gain(pipeline, 2.0)


@pytest.mark.parametrize(
    "layer_class", [FirstBatchMean, RandomTable, DecayingTable, AliasedAverage, HelperAverage]
)
def test_lazily_created_state_continues(layer_class):
    pipeline = start_pipeline(layer_class)
    expected = pipeline.executors[-1].module[-1].table.clone()
    update_pipeline(pipeline, gain=2.0)
    assert torch.equal(pipeline.executors[-1].module[-1].table, expected)


def test_buffer_that_is_updated_without_its_name_continues():
    pipeline = start_pipeline(IteratedAverage)
    expected = pipeline.executors[-1].module[-1].center.clone()
    update_pipeline(pipeline, gain=2.0)
    assert torch.equal(pipeline.executors[-1].module[-1].center, expected)


def revise_gain(layer_class):
    manifest = build_manifest(job := create_configured_job(LazyModel, layer_class=layer_class.__name__))
    return build_revised_manifest(manifest, replace(job, options=job.options | {"gain": 2.0}))


@pytest.mark.parametrize("layer_class", [RotaryCache, KeyedCache, FunctionCache, CacheBesideCounter])
def test_update_that_a_cache_would_ignore_is_refused(layer_class):
    with pytest.raises(InvalidInputError, match=r"of the old options in stage\S*\.(cosines|tables?),"):
        revise_gain(layer_class)


@pytest.mark.parametrize(
    "layer_class",
    [
        OptionKeyedCache,
        ConstantCache,
        FirstBatchMean,
        RandomTable,
        DecayingTable,
        HelperAverage,
        IteratedAverage,
    ],
)
def test_update_without_a_stale_cache_is_accepted(layer_class):
    assert revise_gain(layer_class).config.options["gain"] == 2.0


@pytest.mark.parametrize(
    "layer_class", [CacheWithFlagBuffer, PreallocatedCache, FirstCallCache, FixedRowsCache]
)
def test_cache_with_a_buffer_or_a_call_count_is_refused(layer_class):
    with pytest.raises(InvalidInputError, match=r"of the old options in stage\S*\.(table|values),"):
        revise_gain(layer_class)


@pytest.mark.parametrize(
    "layer_class",
    [
        RunningMaximum,
        InPlaceMaximum,
        pytest.param(
            ConditionalMaximum,
            marks=pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="it looks like a cache"),
        ),
    ],
)
def test_update_of_the_start_of_a_running_maximum_is_accepted(layer_class):
    assert revise_gain(layer_class).config.options["gain"] == 2.0


class RenamedCache(LazyLayer):
    def get_table(self, hidden):
        if not hasattr(self, "new_table"):
            self.new_table = create_table(self.gain)
        return self.new_table


class RefilledCache(LazyLayer):
    def get_table(self, hidden):
        if self.length == 0:
            self.table, self.length = create_table(self.gain), 1
        return self.table


class RevisedModel(LazyModel):
    """Another `model` counts as other code."""


class RenamingModel(LazyModel):
    def build_unsplit(self):
        return Configured.build_unsplit(self).append(RenamedCache(self.options["gain"]))


class RefillingModel(LazyModel):
    def build_unsplit(self):
        return Configured.build_unsplit(self).append(RefilledCache(self.options["gain"]))


def create_revised_job(job, model):
    return replace(job, model=f"{__name__}:{model.__name__}", options=job.options | {"gain": 2.0})


def revise_code_and_gain(directory, layer_class, model, batches=FIRST_BATCHES):
    manifest = build_manifest(job := create_configured_job(LazyModel, layer_class=layer_class.__name__))
    run_steps(batches, pipeline := LocalPipeline(manifest.config))
    path = pipeline.export(directory / "state.safetensors", full_state=True)
    return build_revised_manifest(manifest, create_revised_job(job, model), export_state=lambda: path)


@pytest.mark.parametrize("layer_class", [RotaryCache, KeyedCache, FunctionCache, PreallocatedCache])
def test_update_of_the_code_and_of_a_cached_option_is_refused(tmp_path, layer_class):
    with pytest.raises(InvalidInputError, match="cached values of the old options"):
        revise_code_and_gain(tmp_path, layer_class, RevisedModel)


@pytest.mark.parametrize("model", [RenamingModel, RefillingModel])
def test_update_whose_code_replaces_the_cache_is_accepted(tmp_path, model):
    assert revise_code_and_gain(tmp_path, FunctionCache, model).revision == 1


class UnreachedMaximum(FunctionCache):
    def get_table(self, hidden):
        if (peak := hidden.detach().max() / 1e6) > super().get_table(hidden).max():
            self.table = create_table(peak.item())
        return self.table


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="its state and steps equal those of a cache")
def test_update_of_the_code_and_of_the_start_of_an_unreached_maximum_is_accepted(tmp_path):
    assert revise_code_and_gain(tmp_path, UnreachedMaximum, RevisedModel).revision == 1


class RarelyHalvedTable(FunctionCache):
    def get_table(self, hidden):
        if len(hidden) == 1:
            self.table = super().get_table(hidden) / 2
        return super().get_table(hidden)


def test_update_of_the_code_keeps_a_table_that_a_rare_batch_has_changed(tmp_path):
    batch = {name: array[:1] for name, array in FIRST_BATCHES[0].items()}
    assert revise_code_and_gain(tmp_path, RarelyHalvedTable, RevisedModel, [batch]).revision == 1


@pytest.mark.cluster
def test_update_command_tests_the_cache_of_the_running_job(tmp_path):
    job = create_configured_job(LazyModel, layer_class="FunctionCache")
    save_config(job_path := tmp_path / "job.toml", create_revised_job(job, RevisedModel))
    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        cluster.client.wait_for_commit(cluster.client.submit_batch(FIRST_BATCHES[0], "feed", 1), 120)
        assert "cached values" in run_command("update", job_path, cluster=cluster, exit_code=1).stderr


class FileOptionModel(LazyModel):
    def __init__(self, gain_path, **options):
        super().__init__(**options | {"gain": float(Path(gain_path).read_text())})


def test_update_is_accepted_if_the_old_options_name_a_missing_file(tmp_path):
    (path := tmp_path / "old").write_text("1")
    job = create_configured_job(FileOptionModel, layer_class="ConstantCache", gain_path=str(path))
    manifest = build_manifest(job)
    options = job.options | {"gain_path": str(path.rename(tmp_path / "new"))}
    assert build_revised_manifest(manifest, replace(job, options=options)).config.options == options
