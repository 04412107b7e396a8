"""A step that the example batch misses assigns a new container to an attribute."""

from collections import Counter, defaultdict

import pytest
from torch import nn

from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import assert_restarts_keep_the_bits, start_pipeline
from tests.known_bugs.split_models import Sequence
from tests.known_bugs.test_split_models import BATCHES, create_job


class Model(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def __init__(self, has_defaultdict):
        super().__init__()
        self.has_defaultdict, self.counts = has_defaultdict, Counter()

    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense())

    def compute_loss(self, output, batch):
        self.counts["steps"] += 1
        if self.counts["steps"] == 6:
            self.counts = defaultdict(int) if self.has_defaultdict else Counter()
        return super().compute_loss(output, batch)


_OPEN_BUG = pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="an image has no tag for it")


@pytest.mark.parametrize("has_defaultdict", [False, pytest.param(True, marks=_OPEN_BUG)])
def test_container_that_a_later_step_assigns_is_restored(tmp_path, has_defaultdict):
    job = start_pipeline(create_job(Model, has_defaultdict=has_defaultdict)).job
    assert_restarts_keep_the_bits(job, [BATCHES[0]] * 8, tmp_path)
