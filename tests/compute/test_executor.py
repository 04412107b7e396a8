"""The `StageExecutor` contract: the same bits whatever happens between and during steps."""

import math

import numpy as np
import pytest
import torch

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.numerics import activate_profile
from livestage.compute.tensors import TORCH_DTYPES, decode_payload, encode_payload
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import CorruptDataError, InvariantError
from livestage.protocol.state import StateImage, describe_state
from tests.compute.models import create_batch, create_job
from tests.compute.pipeline import LocalPipeline, misalign

BATCHES = [create_batch(seed) for seed in range(7)]


def run_undisturbed(job, batches=BATCHES):
    pipeline = LocalPipeline(job)
    for batch in batches:
        pipeline.run_step(batch)
    return pipeline


@pytest.mark.parametrize(
    ("optimizer", "scheduler"),
    [("adamw", "warmup"), ("sgd", "milestones"), ("amsgrad", "chain"), ("delayed", "warmup")],
)
def test_handoffs_during_warmup_keep_the_bits(optimizer, scheduler):
    job = create_job("Stochastic", max_gradient_norm=1, optimizer=optimizer, scheduler=scheduler)
    pipeline = LocalPipeline(job)
    for index, batch in enumerate(BATCHES):
        if index in (0, 1, 4):
            for stage, source in enumerate(pipeline.executors):
                image = source.capture()
                pipeline.executors[stage] = TorchStageExecutor(job, stage)
                pipeline.executors[stage].prepare()
                pipeline.executors[stage].load(StateImage(image.descriptor, misalign(image.data)))
        pipeline.run_step(batch)
    assert pipeline.results == run_undisturbed(job).results


@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_abort_and_rollback_keep_the_bits(optimizer):
    job = create_job("Stochastic", optimizer=optimizer, scheduler="chain")
    pipeline = LocalPipeline(job)
    for batch in BATCHES:
        images = [executor.capture() for executor in pipeline.executors]
        pipeline.run_step(create_batch(99))
        pipeline.step -= 1
        for executor, image in zip(pipeline.executors, images, strict=True):
            executor.load(image)
        pipeline.run_passes(pipeline.create_spec(batch), create_batch(98))
        for executor, image in zip(pipeline.executors, images, strict=True):
            assert describe_state(executor.capture().data) == image.descriptor
            executor.abort_step()
        pipeline.run_step(batch)
    assert pipeline.results == run_undisturbed(job).results


def test_retained_images_do_not_change_the_bits():
    """With no spare image, the gradients need memory of their own."""
    job = create_job(width=400, max_gradient_norm=0.1)
    pipeline = LocalPipeline(job)
    images = []
    for batch in BATCHES:
        images += [executor.capture() for executor in pipeline.executors]
        pipeline.run_step(batch)
    assert pipeline.results == run_undisturbed(job).results
    assert all(describe_state(image.data) == image.descriptor for image in images)


def test_seed_step_and_microbatch_select_the_random_stream():
    assert LocalPipeline(create_job(seed=1)).digests != LocalPipeline(create_job(seed=2)).digests
    pipeline = LocalPipeline(create_job("Stochastic", microbatch_count=2))
    batch = {name: np.concatenate([array, array]) for name, array in BATCHES[0].items()}
    payloads = []
    for pipeline.step in (0, 1):
        payloads += pipeline.run_passes(pipeline.create_spec(batch), batch)[1][1]
        for executor in pipeline.executors:
            executor.abort_step()
    assert len(set(payloads)) == 4


def test_core_count_does_not_change_the_bits():
    job = create_job(width=1301, max_gradient_norm=0.1)
    expected = run_undisturbed(job, BATCHES[:3])
    activate_profile(3)
    try:
        actual = run_undisturbed(job, BATCHES[:3])
    finally:
        activate_profile(1)
    assert actual.results == expected.results
    image = actual.executors[1].capture()
    assert describe_state(image.data) == image.descriptor


@pytest.mark.parametrize("value", [math.nan, math.inf, 1e30])
@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_non_finite_batches_leave_the_state_unchanged(tmp_path, value, optimizer):
    job = create_job("Stochastic", optimizer=optimizer)
    pipeline, skipping = run_undisturbed(job, BATCHES[:2]), run_undisturbed(job, BATCHES[:2])
    bad_batch = create_batch(50)
    bad_batch["features"][3, 1, 2] = value
    for repeat_count in (1, 3):
        digests = pipeline.digests
        for _ in range(repeat_count):
            total = pipeline.run_step(bad_batch)
            skipping.run_step(bad_batch, is_skipped=True)
            assert not math.isfinite(total.loss + total.squared_norm)
            assert pipeline.digests == skipping.digests == digests
        pipeline.run_step(BATCHES[2])
        skipping.run_step(BATCHES[2])
        assert pipeline.digests == skipping.digests != digests
    assert all(tensor.isfinite().all() for tensor in pipeline.load_weights(tmp_path).values())


@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_slice_of_a_captured_image_outlives_later_steps(optimizer):
    pipeline = run_undisturbed(create_job(optimizer=optimizer), BATCHES[:2])
    piece = pipeline.executors[1].capture().data[:600]
    expected = bytes(piece)
    addresses = set()
    for batch in BATCHES:
        pipeline.run_step(batch)
        image = pipeline.executors[1].capture()
        assert describe_state(image.data) == image.descriptor
        addresses.add(np.frombuffer(image.data, np.uint8).ctypes.data)
    assert piece == expected != image.data[:600]
    assert len(addresses) == 2


@pytest.mark.parametrize(("model", "optimizer"), [("Frozen", "adamw"), ("SparseEmbedding", "adagrad")])
def test_untouched_weights_keep_their_chunks(model, optimizer):
    job = create_job(model, stage_count=1, max_gradient_norm=0.1, width=600, optimizer=optimizer)
    pipeline = LocalPipeline(job)
    before = pipeline.executors[0].capture().descriptor
    pipeline.run_step(BATCHES[0])
    after = pipeline.executors[0].capture().descriptor
    changed = sum(
        before.get_chunk_digest(at) != after.get_chunk_digest(at) for at in range(after.chunk_count)
    )
    assert before.size == after.size
    assert 0 < changed < after.chunk_count / 10


def test_memory_fault_shows_as_a_chunk_that_does_not_match():
    executor = run_undisturbed(create_job(), BATCHES[:1]).executors[0]
    next(executor.module.parameters()).data[0, 0] += 1
    assert describe_state(executor.capture().data) != executor.capture().descriptor


@pytest.mark.parametrize("dtype", TORCH_DTYPES.values())
def test_payload_keeps_values_whatever_the_strides(dtype):
    matrix = torch.arange(6).view(2, 3).to(dtype)
    tensors = [matrix.T, None, matrix[1, 1], matrix[:0], matrix[:1, :1].expand(2, 2), matrix[:, 1][:1]]
    decoded = decode_payload(misalign(encode_payload(tensors)))
    assert decoded.pop(1) is tensors.pop(1)
    torch.testing.assert_close(decoded, tensors, rtol=0, atol=0)


@pytest.mark.parametrize("size", [1, 100])
def test_payload_has_one_encoding_of_nan(size):
    first, second = (torch.full([size], bits, dtype=torch.int32) for bits in (0x7FC00001, -0x400000))
    assert encode_payload([first.view(torch.float32)]) == encode_payload([second.view(torch.float32)])


def test_malformed_payloads_and_wrong_order_are_refused():
    payload = encode_payload([torch.zeros(3, 5, 12)])
    for damaged in (
        b"",
        payload[:-1],
        payload + b"\0",
        payload.replace(b"F32", b"F64"),
        payload.replace(b"F32", b"X32"),
    ):
        with pytest.raises(CorruptDataError):
            decode_payload(damaged)
    pipeline = LocalPipeline(create_job())
    executor = pipeline.executors[0]
    executor.begin_step(pipeline.create_spec(BATCHES[0]), encode_batch(BATCHES[0]))
    with pytest.raises(InvariantError, match="out of order"):
        executor.forward(1, b"")
    executor.forward(0, b"")
    with pytest.raises(InvariantError, match="out of order"):
        executor.backward(0, payload)
    executor.forward(1, b"")
    executor.forward(2, b"")
    with pytest.raises(CorruptDataError, match=r"\[2, 5, 12\], expected torch.float32 \[3, 5, 12\]"):
        executor.backward(0, encode_payload([torch.zeros(2, 5, 12)]))
