"""Model code whose effect shows only in a worker's own build, after many steps, or with a larger gradient."""

import random

import numpy as np
import pytest

from livestage.compute.manifest import build_manifest, create_initial_image
from livestage.protocol.errors import InvalidInputError
from tests.known_bugs.split_models import Sequence
from tests.known_bugs.test_split_models import create_job

GLOBAL_GENERATOR = random.Random(0)


class Base(Sequence):
    source_modules = (__name__, *Sequence.source_modules)

    def __init__(self, kind=""):
        super().__init__()
        self.kind = kind


class StatefulBuild(Base):
    def __init__(self, kind, drawing_stages):
        super().__init__(kind)
        self.drawing_stages, self.generator, self.layer_count = drawing_stages, np.random.default_rng(0), 0

    def draw_value(self):
        self.layer_count += 1
        generator = {"constructor": self.generator, "global": GLOBAL_GENERATOR}.get(self.kind)
        return generator.random() if generator else self.layer_count

    def build_stage(self, stage, stage_count):
        module = super().build_stage(stage, stage_count)
        for name, layer in module.named_children():
            if int(name) in self.drawing_stages:
                layer.linear.weight.data *= self.draw_value()
        return module


@pytest.mark.parametrize("kind", ["constructor", "global", "counter"])
def test_build_that_depends_on_an_earlier_build_is_refused(kind):
    with pytest.raises(InvalidInputError, match="stage 1: two builds gave different initial weights"):
        build_manifest(create_job(StatefulBuild, kind=kind, drawing_stages=[0, 1]))


@pytest.mark.parametrize(("kind", "stage"), [("constructor", 1), ("global", 0), ("counter", 1)])
def test_generator_that_only_one_stage_uses_is_accepted(kind, stage):
    GLOBAL_GENERATOR.seed(0)
    manifest = build_manifest(create_job(StatefulBuild, kind=kind, drawing_stages=[stage]))
    GLOBAL_GENERATOR.seed(0)
    create_initial_image(manifest, stage)
