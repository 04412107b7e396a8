"""Selects the numerics profile's CPU capability before any test module runs a PyTorch operator."""

import runpy
from pathlib import Path

import livestage

# Importing the package would import PyTorch, which most tests do not need.
runpy.run_path(str(Path(livestage.__file__).parent / "compute" / "numerics" / "environment.py"))
