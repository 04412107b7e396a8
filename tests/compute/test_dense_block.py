"""The forecaster's fused block against its separate operators."""

import contextlib
import itertools
import os

import pytest
import torch
from msgspec.structs import replace
from safetensors.torch import load

from livestage.compute import executor
from livestage.compute.numerics import _native, activate_profile
from livestage.forecasting.jobs import create_forecaster_job, iterate_batches
from livestage.protocol.job import COMPUTE_VERSION
from tests.compute.pipeline import LocalPipeline

OPTIONS = {"width": 70, "attention_width": 48, "hidden_width": 150, "patch_count": 7, "batch_rows": 5}
LARGE_OPTIONS = {"width": 272, "attention_width": 352, "hidden_width": 1088, "patch_count": 16}


def create_pipeline(options):
    """The middle stage runs without autograd."""
    job = create_forecaster_job(3, 2, 0, microbatch_count=2, **OPTIONS | options)
    job = replace(job, matmul_precision="int8", compute_version=COMPUTE_VERSION)
    return LocalPipeline(replace(job, compute_version=COMPUTE_VERSION)), map(
        load, iterate_batches(job, None, 0)
    )


def compute_gradients(options):
    pipeline, batches = create_pipeline(options)
    batch = next(batches)
    pipeline.run_passes(pipeline.create_spec(batch), batch)
    parameters = [item for stage in pipeline.executors for item in stage.module.named_parameters()]
    return {name: parameter.grad.clone() for name, parameter in parameters if parameter.requires_grad}


@pytest.fixture(autouse=True)
def randomize_norms(monkeypatch):
    """The initial ones and zeros would hide a missing weight or bias."""

    def reset_parameters(norm):
        torch.nn.init.uniform_(norm.weight, 0.5, 3)
        torch.nn.init.normal_(norm.bias)

    monkeypatch.setattr(torch.nn.LayerNorm, "reset_parameters", reset_parameters)
    yield
    activate_profile()
    _native.select_kernel_form(_native.list_kernel_forms()[0])


@pytest.mark.parametrize(
    ("options", "tolerance"),
    [
        ({}, 1e-5),
        (LARGE_OPTIONS, 0.01),  # Among so many values, the last bit of one changes its int8 level.
        ({"patch_count": 64, "block_count": 6}, 0.01),
        ({"patch_count": 128}, 0.01),
        ({"attention_width": 40}, 0),
        ({"hidden_width": 31}, 0),
        ({"freeze_feed_forward": True}, 0),
    ],
)
def test_gradients_equal_those_of_separate_operators(monkeypatch, options, tolerance):
    """A `tolerance` of 0 means that the block is not fused."""
    gradients = compute_gradients(options)
    monkeypatch.setattr(executor, "is_built_in_forecaster", lambda model: False)
    expected_gradients = compute_gradients(options)
    assert all(map(torch.equal, gradients.values(), expected_gradients.values())) == (tolerance == 0)
    for name, expected in expected_gradients.items():
        is_dithered = "attention" in name or "feed_forward" in name
        error = (gradients[name] - expected).norm() / expected.norm()
        assert error <= (0.03 if is_dithered else tolerance), name


@pytest.mark.parametrize(("compute_version", "max_length"), [(2, 64), (COMPUTE_VERSION, 2048)])
def test_each_compute_version_keeps_its_longest_fused_row(compute_version, max_length):
    """Logged steps depend on whether a block was fused."""
    job = replace(create_pipeline({})[0].job, compute_version=compute_version)
    (block,) = LocalPipeline(job).executors[1].built.gradients.direct_blocks
    assert block.supports_input(torch.empty(1, max_length, OPTIONS["width"]))
    assert not block.supports_input(torch.empty(1, max_length + 1, OPTIONS["width"]))


def test_bits_depend_on_neither_form_nor_core_count():
    results = set()
    for form, core_count in itertools.product(_native.list_kernel_forms(), (1, 3)):
        activate_profile(core_count)
        _native.select_kernel_form(form)
        pipeline, batches = create_pipeline(LARGE_OPTIONS)
        for batch in itertools.islice(batches, 2):
            pipeline.run_step(batch)
        results.add(pipeline.results)
    assert len(results) == 1


def test_preempted_threads_change_no_bits():
    """Eight threads on one CPU repeat each other's tasks, and finish theirs during later passes."""
    block = create_pipeline({"hidden_width": 2048})[0].executors[1].built.gradients.direct_blocks[0]
    inputs = torch.randn(3, 2, 64, 16, OPTIONS["width"])

    def run_passes(input, gradient):
        output, saved_tensors = block.run_forward(input)
        return torch.stack([output, block.run_backward(saved_tensors, gradient)])

    expected, cpus = list(itertools.starmap(run_passes, inputs)), os.sched_getaffinity(0)
    activate_profile(8)
    try:
        set_process_affinity({min(cpus)})
        for index in itertools.islice(itertools.cycle(range(len(inputs))), 60):
            assert torch.equal(run_passes(*inputs[index]), expected[index])
    finally:
        set_process_affinity(cpus)


def set_process_affinity(cpus):
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cpus)
