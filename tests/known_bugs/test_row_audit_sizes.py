"""The contract's rule 'rows' accepts independent rows, whatever the other dimensions are."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from tests.compute.models import Regressor, create_job


class Projection(nn.Module):
    def __init__(self, width):
        super().__init__()
        self.linear = nn.Linear(4, width)

    def forward(self, features):
        return self.linear(features)


class ProjectedRegressor(Regressor):
    def build_unsplit(self):
        return nn.Sequential(Projection(self.width), nn.Linear(self.width, 1))


@pytest.mark.parametrize(
    "width",
    [
        153,
        pytest.param(
            154,
            marks=pytest.mark.xfail(
                reason="both audited row counts, 7 and 11, divide the width",
                raises=AssertionError,
                strict=True,
            ),
        ),
    ],
)
def test_linear_layer_of_any_width_keeps_the_microbatches(width):
    job = create_job(stage_count=1, width=width)
    job = replace(job, model=f"{__name__}:ProjectedRegressor", build_version=UNSET, compute_version=UNSET)
    assert build_manifest(job).microbatch_count == job.microbatch_count
