"""The built-in forecaster. Workers import this module as the job's model, which applies the case's form."""

import os

from benchmarks.migration.forms import PATCHES, PATCHES_VARIABLE
from livestage.forecasting.model import TrafficForecaster

__all__ = ["TrafficForecaster"]

for _name in PATCHES.keys() & os.environ.get(PATCHES_VARIABLE, "").split():
    PATCHES[_name]()
