"""A library that differs from the job's is named before a worker computes anything with it."""

import importlib
import sys

import pytest

from livestage.compute.manifest import build_manifest, find_refusal
from livestage.compute.sources import describe_library
from livestage.protocol.job import JobConfig

MODEL_SOURCE = """
import activation_library
from tests.compute.composed import Composed


class Model(Composed):
    source_modules = ()

    def compute_loss(self, output, batch):
        from loss_helpers import SCALE

        return super().compute_loss(output, batch) * SCALE * activation_library.SLOPE
"""


def install_library(directory, version):
    (directory / "activation_library.py").write_text("SLOPE = 1")
    metadata = directory / "activations-0.dist-info"
    metadata.mkdir(exist_ok=True)
    (metadata / "METADATA").write_text(f"Name: activations\nVersion: {version}\n")
    (metadata / "top_level.txt").write_text("activation_library\n")


@pytest.fixture
def manifest(tmp_path, monkeypatch):
    (tmp_path / "site-packages").mkdir()
    install_library(tmp_path / "site-packages", "1.0")
    (tmp_path / "library_model.py").write_text(MODEL_SOURCE)
    (tmp_path / "loss_helpers.py").write_text("from loss_constants import SCALE")
    (tmp_path / "loss_constants.py").write_text("SCALE = 1")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    describe_library.cache_clear()
    yield build_manifest(JobConfig(name="test", model="library_model:Model", stage_count=2))
    for name in ("library_model", "activation_library", "loss_helpers", "loss_constants"):
        sys.modules.pop(name, None)


def find_refusal_after_restart(manifest):
    describe_library.cache_clear()
    importlib.invalidate_caches()
    return find_refusal(manifest)


def test_upgraded_library_is_named(tmp_path, manifest):
    assert find_refusal_after_restart(manifest) is None
    install_library(tmp_path / "site-packages", "1.1")
    assert find_refusal_after_restart(manifest) == "library activation_library is 1.1, but the job has 1.0"


def test_edited_file_that_a_helper_imports_is_named(tmp_path, manifest):
    (tmp_path / "loss_constants.py").write_text("SCALE = 2")
    assert find_refusal_after_restart(manifest).startswith("library loss_constants is (files ")
