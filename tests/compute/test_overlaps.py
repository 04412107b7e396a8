"""Different parameters that share memory would silently train apart in two stages."""

import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.compute.model import ModuleModel
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import WIDTH
from tests.compute.composed import Composed, assert_equals_unsplit, create_batch, create_job, start_pipeline


class Sequential(Composed):
    def __init__(self, sharing):
        super().__init__()
        self.sharing = sharing

    def build_unsplit(self):
        first, last = nn.Linear(WIDTH, WIDTH), nn.Linear(WIDTH, WIDTH)
        values = torch.randn(2 * WIDTH, WIDTH) / WIDTH
        match self.sharing:
            case "data":
                last.weight.data = first.weight.data
            case "transposed":
                last.weight = nn.Parameter(first.weight.t())
            case "overlapping_rows":
                first.weight, last.weight = nn.Parameter(values[:WIDTH]), nn.Parameter(values[1 : WIDTH + 1])
            case "disjoint_rows":
                first.weight, last.weight = map(nn.Parameter, values.chunk(2))
            case "disjoint_columns":
                first.weight, last.weight = map(nn.Parameter, values.view(WIDTH, -1).chunk(2, dim=1))
            case "cloned_later":
                last.weight = nn.Parameter(first.weight)
                last.weight.data = last.weight.data.clone()
        return nn.Sequential(first, last)


class Sliced(Sequential):
    def build_stage(self, stage, stage_count):
        return self.build_unsplit()[stage : stage + 1]


class Unmodified(ModuleModel, Sequential):
    def build_module(self):
        return self.build_unsplit()


@pytest.mark.parametrize("model", [Sequential, Sliced, Unmodified])
@pytest.mark.parametrize("sharing", ["data", "transposed", "overlapping_rows"])
def test_parameters_that_share_memory_are_refused(model, sharing):
    with pytest.raises(
        InvalidInputError, match=r"'0.weight' and '1.weight' are different tensors that share"
    ):
        build_manifest(create_job(model, 2, sharing=sharing))


def test_explicit_stage_layers_are_checked_too():
    with pytest.raises(InvalidInputError, match="share memory"):
        build_manifest(
            replace(create_job(Unmodified, 2, sharing="transposed"), stage_layers=(("0",), ("1",)))
        )


@pytest.mark.parametrize("model", [Sequential, Sliced, Unmodified])
@pytest.mark.parametrize("sharing", ["disjoint_rows", "disjoint_columns", "cloned_later"])
def test_parameters_without_common_elements_train_as_in_the_unsplit_model(tmp_path, model, sharing):
    assert_equals_unsplit(start_pipeline(create_job(model, 2, sharing=sharing)), [create_batch(0)], tmp_path)
