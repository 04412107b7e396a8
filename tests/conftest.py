"""Selects the numerics profile's CPU capability before any test module runs a PyTorch operator."""

import runpy
from pathlib import Path

import pytest

import livestage

# Importing the package would import PyTorch, which most tests do not need.
runpy.run_path(str(Path(livestage.__file__).parent / "compute" / "numerics" / "environment.py"))


@pytest.fixture(scope="session", autouse=True)
def isolate_user_state(tmp_path_factory):
    """`livestage feed` writes to this directory."""
    with pytest.MonkeyPatch.context() as monkeypatch:
        monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))
        yield
