"""A step that the example batch misses assigns a new container to an attribute."""

from collections import Counter, defaultdict, namedtuple

import pytest
from torch import nn

from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.compute.revisions import assert_same_bits, update_pipeline
from tests.compute.split_jobs import BATCHES, create_job
from tests.compute.split_models import Sequence

Counts = namedtuple("Counts", ["steps"])
CONTAINERS = {
    "counter": Counter,
    "defaultdict": lambda: defaultdict(int),
    "nested": lambda: {"steps": 0, "losses": defaultdict(list, {"mse": [1.0]})},
    "lambda": lambda: defaultdict(lambda: 0),
    "named_tuple": lambda: {"steps": 0, "best": Counts(0)},
}


class Model(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def __init__(self, kind):
        super().__init__()
        self.kind, self.counts = kind, Counter()

    def build_unsplit(self):
        return nn.Sequential(Dense(), Dense())

    def compute_loss(self, output, batch):
        self.counts["steps"] += 1
        if self.counts["steps"] == 6:
            self.counts = CONTAINERS[self.kind]()
        return super().compute_loss(output, batch)


_OPEN_BUG = pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="an image has no tag for it")


@pytest.mark.parametrize(
    "kind",
    [
        *("counter", "defaultdict", "nested"),
        *(pytest.param(kind, marks=_OPEN_BUG) for kind in ("lambda", "named_tuple")),
    ],
)
def test_container_that_a_later_step_assigns_is_restored(tmp_path, kind):
    job = start_pipeline(create_job(Model, kind=kind)).job
    assert_restarts_keep_the_bits(job, [BATCHES[0]] * 8, tmp_path)


class AliasModel(Model):
    """The loss depends on the items of a new `defaultdict`, to which `alias` refers too."""

    def __init__(self):
        super().__init__("defaultdict")
        self.counts = self.alias = defaultdict(int)

    def compute_loss(self, output, batch):
        self.alias["reads"] += 1
        weight = 1 + self.counts["reads"]
        if self.counts["reads"] == 6:
            self.counts = self.alias = defaultdict(int)
        return Sequence.compute_loss(self, output, batch) / weight


@pytest.mark.parametrize("has_update", [False, True])
def test_new_defaultdict_keeps_its_items_and_references(tmp_path, has_update):
    pipeline = start_pipeline(create_job(AliasModel))
    if not has_update:
        assert_equals_unsplit(pipeline, [BATCHES[0]] * 9, tmp_path)
        return
    expected = start_pipeline(pipeline.job)
    for number in range(1, 10):
        update_pipeline(pipeline, number)
        pipeline.run_step(BATCHES[0])
        expected.run_step(BATCHES[0])
    assert_same_bits(pipeline, expected, tmp_path)
