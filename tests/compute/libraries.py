"""A model that uses an installed library and two files beside it."""

import contextlib
import sys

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
    metadata = directory / "site-packages" / "activations-0.dist-info"
    metadata.mkdir(parents=True, exist_ok=True)
    (metadata / "METADATA").write_text(f"Name: activations\nVersion: {version}\n")
    (metadata / "top_level.txt").write_text("activation_library\n")
    package = metadata.parent / "activation_library"
    package.mkdir(exist_ok=True)
    (package / "__init__.py").write_text(f"SLOPE = {version}")
    (package / "kernels.so").touch()


@contextlib.contextmanager
def install_model(directory, monkeypatch):
    install_library(directory, "1.0")
    (directory / "library_model.py").write_text(MODEL_SOURCE)
    (directory / "loss_helpers.py").write_text("from loss_constants import SCALE")
    (directory / "loss_constants.py").write_text("SCALE = 1")
    monkeypatch.syspath_prepend(directory)
    monkeypatch.syspath_prepend(directory / "site-packages")
    describe_library.cache_clear()
    try:
        yield JobConfig(name="test", model="library_model:Model", stage_count=2, holders_per_stage=2)
    finally:
        for name in ("library_model", "activation_library", "loss_helpers", "loss_constants"):
            sys.modules.pop(name, None)
