"""A library that differs from the job's is named before a worker computes anything with it."""

import importlib

import pytest

from livestage.compute.manifest import build_manifest, find_refusal
from livestage.compute.sources import describe_library
from tests.compute.libraries import install_library, install_model


@pytest.fixture
def manifest(tmp_path, monkeypatch):
    with install_model(tmp_path, monkeypatch) as job:
        yield build_manifest(job)


def find_refusal_after_restart(manifest):
    describe_library.cache_clear()
    importlib.invalidate_caches()
    return find_refusal(manifest)


def test_upgraded_library_is_named(tmp_path, manifest):
    assert find_refusal_after_restart(manifest) is None
    install_library(tmp_path, "1.1")
    assert find_refusal_after_restart(manifest) == "library activation_library is 1.1, but the job has 1.0"


def test_edited_file_that_a_helper_imports_is_named(tmp_path, manifest):
    (tmp_path / "loss_constants.py").write_text("SCALE = 2")
    assert find_refusal_after_restart(manifest).startswith("library loss_constants is (files ")
