"""A hook that collects features for `compute_loss` is no cache or log, also if the model declares it so."""

import pytest
from torch import nn

from livestage.compute.manifest import build_manifest
from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import assert_equals_unsplit, start_pipeline
from tests.compute.split_jobs import BATCHES, create_job
from tests.compute.split_models import Sequence

GLOBAL_FEATURES = {}


class HookedModel(Sequence):
    source_modules = (__name__, *Sequence.source_modules)
    scratch_attributes = ("features", "GLOBAL_FEATURES")

    def __init__(self, layer_index=1, is_global=False, is_detached=False, coefficient=1.0):
        super().__init__()
        self.layer_index, self.is_global, self.is_detached = layer_index, is_global, is_detached
        self.coefficient, self.features = coefficient, {}

    def get_features(self):
        return GLOBAL_FEATURES if self.is_global else self.features

    def store_features(self, layer, arguments, output):
        self.get_features()["hidden"] = output.detach() if self.is_detached else output

    def build_unsplit(self):
        module = nn.Sequential(Dense(), Dense())
        module[self.layer_index].register_forward_hook(self.store_features)
        return module

    def compute_loss(self, output, batch):
        penalty = sum(item.square().mean() for item in self.get_features().values())
        return super().compute_loss(output, batch) * (1 + self.coefficient * penalty)


@pytest.mark.parametrize("options", [{}, {"is_detached": True}, {"is_global": True}])
def test_features_of_the_last_stage_need_one_microbatch(tmp_path, options):
    pipeline = start_pipeline(create_job(HookedModel, microbatch_count=4, **options))
    assert pipeline.job.microbatch_count == 1
    assert_equals_unsplit(pipeline, BATCHES[:2], tmp_path)


def test_features_of_an_earlier_stage_are_refused_before_they_have_an_effect():
    with pytest.raises(
        InvalidInputError, match=r"rule 'boundary'.*model\.features.*return it from the layer"
    ):
        build_manifest(create_job(HookedModel, layer_index=0, coefficient=0.0))


def test_detached_log_of_an_earlier_stage_keeps_the_microbatches():
    job = create_job(HookedModel, microbatch_count=4, layer_index=0, is_detached=True, coefficient=0.0)
    assert build_manifest(job).microbatch_count == 4
