"""The buffers of options, in a job that had an update under release 5548648."""

import torch
from msgspec import UNSET
from msgspec.structs import replace
from torch import nn

from livestage.protocol.job import LegacyRevision
from tests.compute.components import WIDTH
from tests.compute.composed import Composed, create_batch, create_job
from tests.compute.pipeline import LocalPipeline, create_executor


class ScaledModel(Composed):
    def __init__(self, scale):
        super().__init__()
        self.scale = scale

    def build_stage(self, stage, stage_count):
        module = nn.Linear(WIDTH, WIDTH)
        module.register_buffer("factors", torch.full((4,), self.scale))
        return module


def apply_updates(legacy_scale, scales, is_rolled_back=False):
    """Revision 0 has scale 1, and legacy revision 1 has `legacy_scale`. Return each update's buffer."""
    pipeline = LocalPipeline(replace(create_job(ScaledModel, 1, 1, scale=1.0), compute_version=UNSET))

    def run_revision(job, number, legacy=UNSET, **options):
        executor = create_executor(job, 0, revision_number=number, legacy_revision=legacy, **options)
        executor.load(pipeline.executors[0].capture())
        pipeline.executors = [executor]
        pipeline.run_step(create_batch(number))
        return executor.module.factors[0].item()

    if not is_rolled_back:
        run_revision(replace(pipeline.job, options={"scale": legacy_scale}), 1)
    values = []
    for number, scale in enumerate(scales, 2):
        legacy = LegacyRevision(1, {} if scale == legacy_scale else {"scale": [legacy_scale]})
        options = {"initial_options_patch": {"scale": [1.0]}} if number == 2 else {}  # As the leader sets it.
        values.append(run_revision(create_job(ScaledModel, 1, 1, scale=scale), number, legacy, **options))
    return values


def test_rollback_behind_a_legacy_update_keeps_the_buffer_of_the_current_option():
    assert apply_updates(1.0, [2.0, 3.0], is_rolled_back=True) == [2.0, 3.0]


def test_stale_buffer_follows_its_option_after_an_update_to_the_original_value():
    assert apply_updates(2.0, [2.0, 1.0, 2.0, 3.0])[1:] == [1.0, 2.0, 3.0]


def test_update_corrects_a_buffer_that_a_legacy_update_left_stale():
    assert apply_updates(2.0, [2.0, 3.0]) == [2.0, 3.0]
