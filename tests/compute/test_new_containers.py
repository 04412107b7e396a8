"""A step that the example batch misses assigns a new container to an attribute.

The contract refuses that. The steps of `compute_version` 2 stored the container, and must be repeatable.
"""

from collections import Counter, defaultdict, namedtuple

import pytest
from msgspec.structs import replace
from torch import nn

from livestage.protocol.errors import InvalidInputError
from tests.compute.components import Dense
from tests.compute.composed import assert_equals_unsplit, assert_restarts_keep_the_bits, start_pipeline
from tests.compute.pipeline import LocalPipeline, create_executor
from tests.compute.revisions import assert_same_bits, run_steps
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


class LateModel(Model):
    def compute_loss(self, output, batch):
        weight = 1 + len(self.counts)
        if batch["features"].max() > 5:
            self.counts = CONTAINERS[self.kind]()
        return Sequence.compute_loss(self, output, batch) / weight


def create_version_2_job(model, **options):
    return replace(create_job(model, **options), compute_version=2)


@pytest.mark.parametrize("kind", CONTAINERS)
def test_step_that_replaces_a_container_that_it_has_read_is_refused(kind):
    pipeline = start_pipeline(create_job(LateModel, kind=kind))
    pipeline.run_step(BATCHES[0])
    with pytest.raises(InvalidInputError, match=r"contract rule 'state'.*counts"):
        pipeline.run_step(BATCHES[1])


@pytest.mark.parametrize("kind", ["counter", "defaultdict", "nested"])
def test_container_that_a_step_of_version_2_assigns_is_restored(tmp_path, kind):
    assert_restarts_keep_the_bits(create_version_2_job(Model, kind=kind), [BATCHES[0]] * 8, tmp_path)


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
def test_new_defaultdict_of_version_2_keeps_its_items_and_references(tmp_path, has_update):
    pipeline = LocalPipeline(job := create_version_2_job(AliasModel))
    if not has_update:
        assert_equals_unsplit(pipeline, [BATCHES[0]] * 9, tmp_path)
        return
    expected = LocalPipeline(job)
    for number in range(1, 10):
        for stage, executor in enumerate(pipeline.executors):
            pipeline.executors[stage] = create_executor(job, stage, revision_number=number)
            pipeline.executors[stage].load(executor.capture())
        run_steps(BATCHES[:1], pipeline, expected)
    assert_same_bits(pipeline, expected, tmp_path)
