"""A job of version 0.1 keeps the constants that it drew from a generator which its import had seeded."""

import subprocess
import sys

import numpy
import pytest
import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.guards.generators import get_python_generator_states, seed_default_generators
from livestage.compute.inference import InferenceExecutor
from livestage.compute.manifest import build_manifest, build_revised_manifest
from livestage.compute.model import (
    generator_states_after_import,
    import_model_class,
    seeding_module_names,
    split_sequential,
)
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inference import InferenceOptions
from tests.compute.components import WIDTH
from tests.compute.composed import Composed, create_job
from tests.compute.pipeline import LocalPipeline

EXPECTED_MATRIX = torch.from_numpy(numpy.random.RandomState(0).randn(WIDTH, WIDTH)).float()


class RandomFeatures(nn.Linear):
    def __init__(self):
        super().__init__(WIDTH, WIDTH)
        self.matrix = torch.from_numpy(numpy.random.randn(WIDTH, WIDTH)).float()

    def forward(self, hidden):
        return super().forward(hidden) @ self.matrix


class FeatureModel(Composed):
    def build_stage(self, stage, stage_count):
        return split_sequential([RandomFeatures, RandomFeatures], stage, stage_count)


JOB = replace(create_job(FeatureModel, 1, 1), compute_version=UNSET, build_version=UNSET)


@pytest.fixture
def manifest(monkeypatch):
    numpy.random.seed(0)
    monkeypatch.setitem(generator_states_after_import, __name__, get_python_generator_states())
    monkeypatch.setattr("livestage.compute.check.import_seeds.seeding_module_names", {__name__})
    return replace(build_manifest(JOB), config=JOB, microbatch_count=UNSET)


def has_expected_matrix(executor):
    executor.prepare()
    return torch.equal(executor.module[0].matrix, EXPECTED_MATRIX)


def test_updates_and_validations_keep_the_constant(manifest):
    assert has_expected_matrix(InferenceExecutor(manifest, 0, InferenceOptions()))
    for retention_steps in (100, 200):
        manifest = build_revised_manifest(manifest, replace(JOB, log_retention_steps=retention_steps))
        assert has_expected_matrix(TorchStageExecutor(manifest.config, 0))
        assert has_expected_matrix(InferenceExecutor(manifest, 0, InferenceOptions()))


@pytest.mark.parametrize("full_state", [False, True])
def test_successors_keep_the_constant(tmp_path, manifest, full_state):
    config = build_revised_manifest(manifest, JOB).config
    for name in ("first", "second"):
        snapshot = LocalPipeline(config).export(tmp_path / name, full_state=full_state)
        config = build_manifest(replace(JOB, initial_snapshot=str(snapshot))).config
        assert has_expected_matrix(TorchStageExecutor(config, 0))


def test_successor_whose_split_changes_the_draws_is_refused(tmp_path, manifest):
    pipeline = LocalPipeline(build_revised_manifest(manifest, JOB).config)
    snapshot = pipeline.export(tmp_path / "full", full_state=True)
    with pytest.raises(InvalidInputError, match="matrix is drawn at random"):
        build_manifest(replace(JOB, initial_snapshot=str(snapshot), stage_count=2))


@pytest.mark.parametrize("full_state", [False, True])
def test_successor_of_an_unmarked_export_keeps_the_constant_or_is_refused(tmp_path, manifest, full_state):
    snapshot = LocalPipeline(manifest.config).export(tmp_path / "export", full_state=full_state)
    job = replace(JOB, initial_snapshot=str(snapshot))
    with pytest.raises(InvalidInputError, match=r"stage\.0\.matrix is drawn .* set uses_import_seeds"):
        build_manifest(job)
    for value in (False, True):
        config = build_manifest(replace(job, uses_import_seeds=value)).config
        assert has_expected_matrix(TorchStageExecutor(config, 0)) == value


@pytest.mark.parametrize("statement", ["pass", "numpy.random.seed(1)", "numpy.random.rand()"])
def test_generator_states_after_an_import_do_not_depend_on_the_process(tmp_path, monkeypatch, statement):
    source = f"import numpy\nfrom {__name__} import FeatureModel\n{statement}\n"
    (tmp_path / "imported_model.py").write_text(source)
    monkeypatch.syspath_prepend(tmp_path)
    states = []
    for process_seed in (2, 3):
        seed_default_generators(process_seed)
        import_model_class("imported_model:FeatureModel")
        del sys.modules["imported_model"]
        states.append(generator_states_after_import.pop("imported_model"))
        assert ("imported_model" in seeding_module_names) == (statement != "pass")
        seeding_module_names.discard("imported_model")
    assert len(set(states)) == 1


def test_unseeded_random_instances_of_an_import_draw_the_same_values_in_every_process(tmp_path, monkeypatch):
    source = f"import random\nfrom {__name__} import FeatureModel\n"
    (tmp_path / "instance_model.py").write_text(source + "VALUES = [random.Random().random() for _ in 'ab']")
    monkeypatch.syspath_prepend(tmp_path)
    values = []
    for _ in range(2):
        import_model_class("instance_model:FeatureModel")
        values.append(sys.modules.pop("instance_model").VALUES)
    assert values[0] == values[1] and len(set(values[0])) == 2


def test_unseeded_generator_of_an_import_draws_the_value_of_5548648(tmp_path):
    (tmp_path / "drawing_model.py").write_text(
        "import numpy\nprint(numpy.random.default_rng().random())\nraise SystemExit\n"
    )
    program = (
        "from livestage.compute.model import import_model_class; import_model_class('drawing_model:Model')"
    )
    output = subprocess.check_output([sys.executable, "-c", program], cwd=tmp_path)
    assert float(output) == pytest.approx(0.5967, abs=1e-4)
