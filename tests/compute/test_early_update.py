"""A holder starts the update with each sum. The result equals that of an executor that only loads sums."""

import math
import random

import pytest

from livestage.compute.numerics import _native, activate_profile
from livestage.compute.step.linear import DeferredLinear
from livestage.protocol.records import Reduction
from tests.compute.models import create_batch
from tests.compute.pipeline import LocalPipeline
from tests.compute.sharded import Regressor, create_job

UNCLIPPED, CLIPPED, NON_FINITE = Reduction(1.0, 0.25), Reduction(1.0, 9.0), Reduction(1.0, math.inf)


@pytest.fixture(autouse=True)
def use_three_cores():
    activate_profile(3)
    yield
    activate_profile()


@pytest.fixture
def element_counts(monkeypatch):
    """Receives the size of each range that Adam updates."""
    counts, original = [], _native.update_parameters

    def update_parameters(updates, *arguments):
        counts.extend(update.stop - update.start for update in updates)
        return original(updates, *arguments)

    monkeypatch.setattr(_native, "update_parameters", update_parameters)
    return counts


def create_pipeline(width=640, precision="int8", structure="Smooth"):
    options = {"width": width, "structure": structure, "max_gradient_norm": 1}
    return LocalPipeline(create_job(Regressor, 2, 2, precision=precision, **options))


def begin_step(pipeline):
    pipeline.planned_state_bytes = 300 << 20
    spec = pipeline.create_spec(create_batch(0), learning_rate_scale=0.5)
    pipeline.step += 1
    for executor in pipeline.executors:
        executor.begin_step(spec, b"")
    return spec


def compute_sums(pipeline, spec):
    shards = [pipeline.run_shard(spec, shard, create_batch(0))[0] for shard in range(spec.shard_count)]
    return [
        [executor.sum_pieces(index, pieces) for index, pieces in enumerate(zip(*stage_pieces, strict=True))]
        for executor, *stage_pieces in zip(pipeline.executors, *shards, strict=True)
    ]


def load_sums(pipeline, sums):
    for executor, payloads in zip(pipeline.executors, sums, strict=True):
        for index in random.Random(pipeline.step).sample(range(len(payloads)), len(payloads)):
            executor.load_sum(index, payloads[index])


@pytest.mark.parametrize(("width", "precision"), [(640, "int8"), (213, "int8"), (213, "float32")])
@pytest.mark.parametrize("structure", ["Smooth", "Regressor"])
def test_early_update_changes_no_bits(width, precision, structure):
    holder, reference = (create_pipeline(width, precision, structure) for _ in range(2))
    for executor in reference.executors:
        executor.built.state.update_early = lambda *arguments: None
    for total in (UNCLIPPED, CLIPPED, UNCLIPPED, NON_FINITE, UNCLIPPED, None, UNCLIPPED, UNCLIPPED):
        results = []
        for pipeline in (holder, reference):
            load_sums(pipeline, sums := compute_sums(pipeline, begin_step(pipeline)))
            for executor in pipeline.executors:
                executor.abort_step() if total is None else executor.apply(total)
                assert executor.capture().find_corrupt_chunk() is None
            results.append((sums, [executor.capture().descriptor for executor in pipeline.executors]))
        assert results[0] == results[1]


@pytest.mark.parametrize("structure", ["Smooth", "Regressor"])
def test_later_sum_replaces_one_that_was_applied_early(structure):
    digests = []
    for has_wrong_sums in (True, False):
        pipeline = create_pipeline(structure=structure)
        sums, executor = compute_sums(pipeline, begin_step(pipeline)), pipeline.executors[1]
        for index, payload in enumerate(sums[1] if has_wrong_sums else ()):
            executor.load_sum(index, executor.sum_pieces(index, [payload, payload]))
        load_sums(pipeline, sums)
        digests.append(executor.apply(UNCLIPPED))
    assert digests[0] == digests[1]


def test_packed_gradients_give_the_sums_of_float32_gradients(monkeypatch):
    pipeline = create_pipeline()
    spec, gradients = begin_step(pipeline), pipeline.executors[1].built.gradients
    sums = compute_sums(pipeline, spec)
    assert {weight.grad for weight in gradients.packed_gradients} == {None}
    monkeypatch.setattr(DeferredLinear, "pack_gradient", lambda _: None)
    assert compute_sums(pipeline, spec) == sums
    assert not gradients.packed_gradients


def test_update_is_early_unless_most_recent_steps_were_clipped(element_counts):
    pipeline, fractions = create_pipeline(), []
    size = sum(item.numel() for executor in pipeline.executors for item in executor.module.parameters())
    for total in (UNCLIPPED, CLIPPED, CLIPPED, CLIPPED):
        element_counts.clear()
        load_sums(pipeline, compute_sums(pipeline, begin_step(pipeline)))
        early_count = sum(element_counts)
        for executor in pipeline.executors:
            executor.apply(total)
        fractions.append((round(early_count / size), round((sum(element_counts) - early_count) / size)))
    assert fractions == [(1, 0), (1, 1), (1, 1), (0, 1)]


def test_early_updates_cover_a_quarter_of_the_slices_and_then_fewer(element_counts):
    pipeline, updating_counts = create_pipeline(), []
    sums, executor = compute_sums(pipeline, begin_step(pipeline))[1], pipeline.executors[1]
    for index, payload in enumerate(sums):
        element_counts.clear()
        executor.load_sum(index, payload)
        updating_counts += [index + 1] if element_counts else []
    assert (len(sums), updating_counts) == (8, [2, 4, 6, 7, 8])


def test_early_update_keeps_its_memory_when_an_older_image_is_released(element_counts):
    """A holder references version n - 2 until step n - 1 is committed."""
    pipeline = create_pipeline()
    size = sum(item.numel() for executor in pipeline.executors for item in executor.module.parameters())
    settled_images = []
    for _ in range(4):
        element_counts.clear()
        load_sums(pipeline, compute_sums(pipeline, begin_step(pipeline)))
        settled_images[:] = [executor.capture() for executor in pipeline.executors]
        for executor in pipeline.executors:
            executor.apply(UNCLIPPED)
        assert sum(element_counts) == size
