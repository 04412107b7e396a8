"""Every stage starts with its part of one unsplit build."""

import copy

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.compute.model import ModuleModel, load_model, split_sequential
from livestage.compute.partition.building import build_partial_module
from livestage.forecasting.evaluation import load_forecaster
from livestage.protocol.config_files import save_config
from tests.compute.components import WIDTH
from tests.compute.composed import Composed, create_batch, create_job, start_pipeline
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import update_pipeline
from tests.support.projecting_model import ProjectingForecaster

INITIALIZERS = {
    "normal": nn.init.normal_,
    "truncated": lambda weight, generator: nn.init.trunc_normal_(weight, a=-1, b=1, generator=generator),
    "orthogonal": nn.init.orthogonal_,
    "sparse": lambda weight, generator: nn.init.sparse_(weight, 0.5, generator=generator),
    "view": lambda weight, generator: weight.data[:, 1:].uniform_(generator=generator),
    "like": lambda weight, generator: weight.data.add_(torch.randn_like(weight * 2)),
    "device": lambda weight, generator: weight.data.copy_(
        torch.randn(weight.shape, device=weight.device, generator=generator)
    ),
}


@pytest.mark.parametrize("seeding", ["none", "default_generator", "own_generator"])
@pytest.mark.parametrize("initializer", INITIALIZERS)
def test_partial_build_has_the_values_of_the_whole_build(initializer, seeding):
    def build_module():
        if seeding != "none":
            torch.manual_seed(1)
        generator = torch.Generator().manual_seed(2) if seeding == "own_generator" else None
        module = nn.Sequential(*(nn.Linear(8, 8) for _ in range(3)))
        for layer in module:
            INITIALIZERS[initializer](layer.weight, generator=generator)
        nn.utils.skip_init(nn.Linear, 2, 2)
        copy.deepcopy(module[0]).reset_parameters()
        module.constant = torch.empty(3).normal_() + torch.rand(3)
        return module

    whole = build_partial_module(build_module, 0, lambda name: True) if seeding == "none" else build_module()
    assert not torch.equal(whole[0].weight, whole[1].weight)
    for stage in range(3):
        part = build_partial_module(build_module, 0, {f"{stage}.weight", f"{stage}.bias"}.__contains__)
        assert [layer.weight.is_meta for layer in part] == [index != stage for index in range(3)]
        assert torch.equal(part[stage].weight, whole[stage].weight)
        assert torch.equal(part.constant, whole.constant)


class CopiedSequence(Composed):
    def build_unsplit(self):
        return nn.Sequential(layer := nn.Linear(WIDTH, WIDTH), copy.deepcopy(layer), nn.Linear(WIDTH, WIDTH))


def test_all_stages_split_the_same_sequential(tmp_path):
    weights = start_pipeline(create_job(CopiedSequence)).load_weights(tmp_path)
    assert [torch.equal(weights["0.weight"], weights[f"{index}.weight"]) for index in (1, 2)] == [True, False]


class SeededFactories(Composed):
    def build_stage(self, stage, stage_count):
        torch.manual_seed(1)
        return split_sequential([lambda: nn.Linear(WIDTH, WIDTH)] * 3, stage, stage_count)


def test_seeded_factories_give_the_unsplit_weights(tmp_path):
    weights = start_pipeline(job := create_job(SeededFactories)).load_weights(tmp_path)
    torch.testing.assert_close(weights, dict(load_model(job).build_stage(0, 1).state_dict()), rtol=0, atol=0)


class FactoryForecaster(ProjectingForecaster):
    def build_module(self):
        module = nn.Sequential(nn.Linear(24, 4))
        module.constant = torch.rand(())
        return module


def test_forecast_has_the_constant_of_a_legacy_export(tmp_path):
    job = replace(
        create_job(FactoryForecaster, 1), compute_version=UNSET, build_version=UNSET, stage_layers=(("0",),)
    )
    save_config(job_path := tmp_path / "job.toml", job)
    pipeline = LocalPipeline(job)
    forecaster = load_forecaster(pipeline.export(tmp_path / "export"), job_path)
    assert forecaster._module.constant == pipeline.executors[0].module.get_root().constant


class Constants(ModuleModel, Composed):
    def build_module(self):
        module = nn.Sequential(nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH))
        module.constants = [torch.rand(()).item(), torch.empty(()).uniform_().item()]
        return module


@pytest.mark.parametrize("is_full_state", [False, True])
@pytest.mark.parametrize("is_legacy", [False, True])
def test_revision_and_successor_keep_the_constants(tmp_path, is_legacy, is_full_state):
    def list_constants(pipeline):
        return [executor.module.get_root().constants for executor in pipeline.executors]

    job = replace(create_job(Constants, 2), compute_version=UNSET, build_version=UNSET)
    manifest = build_manifest(job)
    if is_legacy:
        manifest = replace(manifest, config=replace(job, stage_layers=manifest.config.stage_layers))
    expected = list_constants(pipeline := LocalPipeline(manifest.config))
    assert (expected[0] != expected[1]) == is_legacy
    pipeline.job = build_revised_manifest(manifest, job).config
    update_pipeline(pipeline)
    pipeline.run_step(create_batch(0))
    path = pipeline.export(tmp_path / "export", is_full_state)
    successor = start_pipeline(replace(job, initial_snapshot=str(path)))
    assert list_constants(pipeline) == list_constants(successor) == expected
