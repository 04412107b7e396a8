"""A successor has its predecessor's random constants, or is refused."""

import contextlib
import random

import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.model import split_sequential
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import WIDTH
from tests.compute.composed import Composed, create_job
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import update_pipeline
from tests.support.pipeline_successors import BATCHES, export_successor


class Projection(nn.Module):
    def __init__(self, kind, gain):
        super().__init__()
        self.kind, self.order = kind, list(range(WIDTH))
        self.matrix = torch.randn(WIDTH, WIDTH) if kind in ("tensor", "trained") else torch.eye(WIDTH)
        self.matrix *= gain
        if kind == "trained":
            self.register_buffer("matrix", vars(self).pop("matrix"))
        self.scale = random.random() if kind == "number" else 1.0
        self.excluded_ids = [id(self.matrix)]
        if kind == "list":
            random.shuffle(self.order)

    def forward(self, hidden):
        if self.kind == "trained":
            self.matrix = self.matrix * 0.9
        return hidden[..., self.order] @ self.matrix * self.scale


class ProjectionModel(Composed):
    def __init__(self, kind, gain=1.0):
        super().__init__()
        self.kind, self.gain = kind, gain

    def build_stage(self, stage, stage_count):
        layers = [
            lambda: nn.Linear(WIDTH, WIDTH),
            lambda: Projection(self.kind, self.gain),
            lambda: nn.utils.spectral_norm(nn.Linear(WIDTH, WIDTH)),
        ]
        return split_sequential(layers, stage, stage_count)


@pytest.mark.parametrize("changes", [{"stage_count": 2}, {"seed": 1}], ids=str)
@pytest.mark.parametrize("kind", ["tensor", "list", "trained", "constant"])
def test_random_attribute_continues_or_is_refused(tmp_path, kind, changes):
    pipeline = LocalPipeline(create_job(ProjectionModel, 1, 1, kind=kind))
    pipeline.run_step(BATCHES[0])
    job = replace(export_successor(pipeline, tmp_path / "full", 1), **changes)
    if kind in ("tensor", "list"):
        with pytest.raises(InvalidInputError, match=r"attribute stage\.1\.(matrix|order) is drawn at random"):
            LocalPipeline(job)
    else:
        assert LocalPipeline(job).run_step(BATCHES[1]).loss == pipeline.run_step(BATCHES[1]).loss


def test_state_does_not_depend_on_addresses():
    first, second = (LocalPipeline(create_job(ProjectionModel, 1, 1, kind="tensor")) for _ in range(2))
    assert first.digests == second.digests


@pytest.mark.parametrize(("kind", "stage_count"), [("tensor", 1), ("constant", 2)])
def test_option_changes_a_constant_whose_draws_stay(tmp_path, kind, stage_count):
    pipeline = LocalPipeline(create_job(ProjectionModel, 1, 1, kind=kind))
    job = export_successor(pipeline, tmp_path / "full", stage_count)
    successor = LocalPipeline(replace(job, options=job.options | {"gain": 2.0}))
    old, new = (item.executors[-1].module.get_submodule("1").matrix for item in (pipeline, successor))
    assert torch.equal(new, 2 * old)


@pytest.mark.parametrize("case", ["number", "legacy"])
def test_undescribed_random_attribute_continues_or_is_refused(tmp_path, case):
    job = create_job(ProjectionModel, 1, 1, kind="number" if case == "number" else "tensor")
    pipeline = LocalPipeline(replace(job, compute_version=UNSET) if case == "legacy" else job)
    job = replace(export_successor(pipeline, tmp_path / "full", 2), compute_version=job.compute_version)
    with contextlib.suppress(InvalidInputError):
        assert LocalPipeline(job).run_step(BATCHES[0]).loss == pipeline.run_step(BATCHES[0]).loss


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_random_number_is_refused_with_another_seed(tmp_path, is_upgraded):
    """An export without `compute_version` has no seed. One step after the upgrade records it."""
    job = create_job(ProjectionModel, 1, 1, kind="number")
    pipeline = LocalPipeline(replace(job, compute_version=UNSET) if is_upgraded else job)
    if is_upgraded:
        update_pipeline(pipeline)
        pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=r"attribute stage\.1\.scale is drawn at random"):
        LocalPipeline(replace(export_successor(pipeline, tmp_path / "full", 1), seed=1))


def test_export_without_compute_version_does_not_show_its_seed(tmp_path):
    """So no successor can tell whether it draws the constants of its predecessor."""
    job = replace(
        create_job(ProjectionModel, 1, 1, kind="number"), compute_version=UNSET, build_version=UNSET
    )
    job = replace(job, initial_snapshot=str(LocalPipeline(job).export(tmp_path / "weights")))
    first, second = (LocalPipeline(replace(job, seed=seed)) for seed in (0, 1))
    assert first.digests == second.digests
    assert first.executors[0].module[1].scale != second.executors[0].module[1].scale
