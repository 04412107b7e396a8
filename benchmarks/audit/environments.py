"""Python environments with one model package and different versions of a library that computes its loss."""

import importlib
import sys
import sysconfig
import venv
from pathlib import Path

import livestage

PACKAGED_MODEL = "audit_model:PackagedForecaster"
_MODEL_SOURCE = """
import audit_losses
from benchmarks.audit.model import ShardedFaultyForecaster

class PackagedForecaster(ShardedFaultyForecaster):
    source_modules = (*ShardedFaultyForecaster.source_modules, __name__)

    def compute_loss(self, output, batch):
        return (audit_losses.compute_errors(output - batch["target"]) * batch["is_observed"]).mean()
"""
_LIBRARY_SOURCE = """
def compute_errors(differences):
    return differences.abs() + 0.{version} * differences.relu()
"""


def create_environment(directory: Path, library_version: int) -> str:
    """Return its interpreter, which also has this process's packages."""
    venv.create(directory, symlinks=True)
    interpreter = str(directory.absolute() / "bin" / "python")
    packages = _get_package_directory(interpreter)
    (packages / "audit_model.py").write_text(_MODEL_SOURCE)
    (packages / "audit_losses.py").write_text(_LIBRARY_SOURCE.format(version=library_version))
    (metadata := packages / f"audit_losses-{library_version}.dist-info").mkdir()
    (metadata / "METADATA").write_text(f"Name: audit_losses\nVersion: {library_version}\n")
    (metadata / "RECORD").write_text("audit_losses.py,,\n")
    paths = [Path(livestage.__file__).parents[1], Path(__file__).parents[2], *filter(None, sys.path)]
    (packages / "parent.pth").write_text("\n".join(map(str, paths)))
    return interpreter


def select_environment(interpreter: str) -> None:
    """Make later imports of the model and its library in this process use those of `interpreter`."""
    sys.path.insert(0, str(_get_package_directory(interpreter)))
    for name in ("audit_model", "audit_losses"):
        sys.modules.pop(name, None)
    importlib.invalidate_caches()


def _get_package_directory(interpreter: str) -> Path:
    return Path(sysconfig.get_path("purelib", vars={"base": Path(interpreter).parents[1]}))
