"""A clock anywhere in a model's source changes the guards, so these models have their own module."""

import contextlib
import logging
import time

import pytest

from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import assert_equals_unsplit, start_pipeline
from tests.compute.test_stage_copies import RareNumberRead
from tests.known_bugs.split_models import WeightedSplit
from tests.known_bugs.test_split_models import BATCHES, create_job


class TimedModel(WeightedSplit):
    def build_module(self):
        return RareNumberRead()

    def compute_loss(self, output, batch):
        logging.getLogger(__name__).debug("loss at %f", time.monotonic())
        return super().compute_loss(output, batch)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with a clock, no payload names a new number")
def test_new_number_of_a_model_with_a_clock_trains_or_is_refused(tmp_path):
    pipeline = start_pipeline(create_job(TimedModel))
    with contextlib.suppress(InvalidInputError):
        assert_equals_unsplit(pipeline, BATCHES, tmp_path)
