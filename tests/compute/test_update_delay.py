"""`update_delay = 1`: its mathematics, its overlapped execution, and its refusals."""

import pytest
import torch
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.compute.model import load_model
from livestage.compute.numerics import _native, activate_profile
from livestage.compute.state.images import ImageBuffer
from livestage.forecasting.jobs import create_dense_job
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import InvalidInputError, InvariantError
from livestage.protocol.job import COMPUTE_VERSION
from livestage.protocol.records import Reduction
from livestage.storage.memory import get_address
from livestage.storage.snapshots import SnapshotReader
from livestage.storage.state_layout import TensorKind, read_trailer
from tests.compute import sharded
from tests.compute.delayed import (
    OverlappedRun,
    PlainDelayedTraining,
    create_batch,
    create_delayed_job,
    run_serial_steps,
)
from tests.compute.pipeline import LocalPipeline, create_executor
from tests.compute.revisions import update_pipeline
from tests.compute.validations import assert_loss_equals_unsplit


def read_tensors(pipeline, kind):
    tensors = {}
    for image in (executor.capture() for executor in pipeline.executors):
        assert image.find_corrupt_chunk() is None
        buffer = ImageBuffer.wrap(read_trailer(image.data).layout, image.data)
        tensors |= {
            item.name: buffer.get_tensor(item).clone() for item in buffer.layout.entries if item.kind is kind
        }
    return tensors


def create_runs(job):
    pipeline = LocalPipeline(job)
    return pipeline, PlainDelayedTraining(job, read_tensors(pipeline, TensorKind.WEIGHT))


def compare_steps(pipeline, plain, seeds, is_finite=True, **options):
    for seed in seeds:
        batch = create_batch(seed, is_finite)
        total, expected_loss = pipeline.run_step(batch, **options), plain.run_step(batch, **options)
        if is_finite and not options.get("is_skipped"):
            assert total.loss == pytest.approx(expected_loss, rel=1e-4)
        weights = read_tensors(pipeline, TensorKind.WEIGHT)
        torch.testing.assert_close(weights, dict(plain.module.state_dict()), rtol=1e-4, atol=1e-5)
        for name, values in read_tensors(pipeline, TensorKind.PREDICTION).items():
            section, _, weight_name = name.partition("/")
            expected = plain.predictions[["next", "following"].index(section)][weight_name]
            torch.testing.assert_close(values, expected, rtol=1e-4, atol=1e-5)


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"optimizer": "adam", "scheduler": "chain", "max_gradient_norm": 0.5},
        {"scheduler": "milestones", "kind": "frozen"},
    ],
    ids=str,
)
def test_training_equals_plain_pytorch(options):
    pipeline, plain = create_runs(create_delayed_job(**options))
    compare_steps(pipeline, plain, [0], is_skipped=True)
    compare_steps(pipeline, plain, range(4))
    compare_steps(pipeline, plain, [4], is_finite=False)
    compare_steps(pipeline, plain, [5, 6], learning_rate_scale=0.5)
    compare_steps(pipeline, plain, [7, 8], is_skipped=True)
    compare_steps(pipeline, plain, range(9, 12))
    assert read_tensors(pipeline, TensorKind.PREDICTION)


def test_update_drops_predictions_and_rollback_restores_them():
    pipeline, plain = create_runs(create_delayed_job())
    pipeline.keeps_revision = False  # As in 39ddf362's steps, so that every image has current sections.
    compare_steps(pipeline, plain, range(4))
    update_pipeline(pipeline)
    plain.drop_predictions()
    compare_steps(pipeline, plain, [4], is_finite=False)
    compare_steps(pipeline, plain, range(5, 8))
    images, step = [executor.capture() for executor in pipeline.executors], pipeline.step
    expected = run_serial_steps(pipeline, 3)[2]
    for executor, image in zip(pipeline.executors, images, strict=True):
        executor.load(image)
    pipeline.step = step
    assert run_serial_steps(pipeline, 3)[2] == expected


def test_update_turns_delay_on_and_off():
    job = create_delayed_job()
    pipeline, plain = create_runs(replace(job, update_delay=0))
    for number, update_delay in enumerate((0, 1, 0, 1), 1):
        pipeline.job = replace(job, update_delay=update_delay)
        update_pipeline(pipeline, number)
        for seed in range(3):
            if seed == 0 or not update_delay:
                plain.drop_predictions()
            compare_steps(pipeline, plain, [seed])
        assert bool(read_tensors(pipeline, TensorKind.PREDICTION)) == bool(update_delay)


@pytest.mark.parametrize("stage_count", [3, 2])
@pytest.mark.parametrize("update_delay", [0, 1])
def test_exports_and_successor(tmp_path, stage_count, update_delay):
    job = create_delayed_job()
    pipeline, plain = create_runs(job)
    compare_steps(pipeline, plain, range(4))
    expected = dict(plain.module.state_dict())
    torch.testing.assert_close(pipeline.load_weights(tmp_path), expected, rtol=1e-4, atol=1e-5)
    path = pipeline.export(tmp_path / "full.safetensors", full_state=True)
    with SnapshotReader(path) as reader:
        assert [reader.read_image(stage).data for stage in range(3)] == [
            executor.capture().data for executor in pipeline.executors
        ]
    changes = {"stage_count": stage_count, "update_delay": update_delay, "initial_snapshot": str(path)}
    manifest = build_manifest(replace(job, **changes))
    successor = LocalPipeline(manifest.config)
    assert successor.digests == [stage.initial_digest for stage in manifest.stages]
    for seed in range(4):
        if seed == 0 or not update_delay:
            plain.drop_predictions()
        compare_steps(successor, plain, [seed])


def test_int8_section_is_rounded_prediction_and_passes_read_it():
    """The plain optimizer gets the executor's own gradient, which the change of the first moment gives."""
    job = create_delayed_job("int8", bits=2, scheduler="milestones", kind="float_read")
    pipeline = LocalPipeline(job)
    pipeline.run_step(create_batch(0))
    old_state, old_sections = (
        read_tensors(pipeline, kind) for kind in (TensorKind.OPTIMIZER, TensorKind.PREDICTION)
    )
    pipeline.run_step(create_batch(1))
    weights, state, sections = (
        read_tensors(pipeline, kind)
        for kind in (TensorKind.WEIGHT, TensorKind.OPTIMIZER, TensorKind.PREDICTION)
    )
    next_weights = {}
    for name, weight in weights.items():
        weight.grad = (state[f"exp_avg/{name}"] - 0.9 * old_state[f"exp_avg/{name}"]) / 0.1
        optimizer = torch.optim.AdamW([weight], lr=0.01, eps=1e-3)
        optimizer.state[weight] = {key: state[f"{key}/{name}"] for key in ("step", "exp_avg", "exp_avg_sq")}
        optimizer.step()
        values, next_weights[name] = sections[f"following/{name}"], sections[f"next/{name}"]
        assert torch.equal(next_weights[name], old_sections[f"following/{name}"])
        assert (values.dtype is torch.uint8) == (weight.shape == (70, 70))
        if values.dtype is torch.uint8:
            scales = sections[f"following_scale/{name}"][:, None]
            torch.testing.assert_close(scales, weight.abs().amax(1, keepdim=True) / 127)
            assert (weight / scales + 128 - values).abs().max() < 0.501
            next_weights[name] = (next_weights[name] - 128.0) * old_sections[f"following_scale/{name}"][
                :, None
            ]
        else:
            torch.testing.assert_close(values, weight)
    model, batch = load_model(job), {name: torch.tensor(item) for name, item in create_batch(2).items()}
    losses = []
    for candidate in (next_weights, read_tensors(pipeline, TensorKind.WEIGHT)):
        (module := model.build_unsplit()).load_state_dict(candidate)
        losses.append(model.compute_loss(module(batch["features"]), batch).item())
    loss = pipeline.run_step(create_batch(2)).loss
    assert loss == pytest.approx(losses[0], rel=0.01) and loss != pytest.approx(losses[1], rel=0.05)


def create_forecaster_job():
    settings = {"data_parallel_size": 2, "matmul_precision": "int8", "gradient_bits": 2, "boundary_bits": 8}
    return replace(
        create_dense_job(3, 64, 64, 4), compute_version=COMPUTE_VERSION, update_delay=1, **settings
    )


@pytest.mark.parametrize(
    "options",
    [
        {"kind": "dropout", "max_gradient_norm": 3.0},
        {"precision": "int8", "bits": 2, "kind": "float_read"},
        {"precision": "int8", "bits": 2, "kind": "transposed"},
        {"precision": "int8", "bits": 4, "kind": "frozen", "scheduler": "chain"},
    ],
    ids=str,
)
@pytest.mark.parametrize("is_revised", [False, True])
def test_overlapped_steps_equal_serial_ones(options, is_revised):
    serial, overlapped = (LocalPipeline(create_delayed_job(**options)) for _ in range(2))
    for pipeline in (serial, overlapped) if is_revised else ():
        run_serial_steps(pipeline, 3)
        update_pipeline(pipeline)
    specs, batches, expected = run_serial_steps(serial)
    run = OverlappedRun(overlapped.executors, seed=0)
    run.run_steps(specs, batches)
    assert run.digests == expected and run.early_call_count > 100
    assert len({digests[1] for digests in expected}) == len(expected)


@pytest.mark.parametrize("model", ["forecaster", "WideTiedSequential", "Composed"])
def test_overlapped_steps_equal_those_of_new_executors(model):
    """A new executor has only the image, and packs the int8 weights from its section."""
    job = create_forecaster_job()
    if model != "forecaster":
        options = {"precision": "int8", "optimizer": "adamw", "layers": ["Caches"]}
        job = replace(sharded.create_job(getattr(sharded, model), 3, 2, **options), update_delay=1)
    serial, batch, specs, expected = LocalPipeline(job), load_model(job).create_example_batch(), [], []
    for _ in range(5):
        images = [executor.capture() for executor in serial.executors]
        serial.executors = [create_executor(job, stage) for stage in range(job.stage_count)]
        for executor, image in zip(serial.executors, images, strict=True):
            executor.load(image)
        assert serial.run_step(batch).squared_norm > 0
        specs.append(serial.spec)
        expected.append(serial.digests)
    run = OverlappedRun(LocalPipeline(job).executors, seed=1)
    run.run_steps(specs, [batch] * len(specs))
    assert run.digests == expected


@pytest.mark.parametrize("options", [{}, {"expert_count": 2}, {"freeze_feed_forward": True}], ids=str)
def test_forecaster_reads_no_float32_values_of_int8_weights(options):
    """Its first step reads the same weights with and without the delay."""
    job = create_forecaster_job()
    job = replace(job, options=job.options | options)
    batch = load_model(job).create_example_batch()
    delayed, undelayed = LocalPipeline(job), LocalPipeline(replace(job, update_delay=0))
    assert delayed.run_step(batch) == undelayed.run_step(batch)
    weights = [read_tensors(pipeline, TensorKind.WEIGHT) for pipeline in (delayed, undelayed)]
    torch.testing.assert_close(*weights, rtol=0, atol=0)


@pytest.mark.parametrize("precision", ["float32", "int8"])
def test_bits_are_independent_of_instruction_set_and_threads(precision):
    job, results = create_delayed_job(precision, bits=2, width=300), []
    try:
        for index, form in enumerate(_native.list_kernel_forms()):
            activate_profile(index + 1)
            pipeline = LocalPipeline(job)
            _native.select_kernel_form(form)
            results.append(run_serial_steps(pipeline, 5)[2])
    finally:
        _native.select_kernel_form(_native.list_kernel_forms()[0])
        activate_profile()
    assert len(results) > 1 and results == [results[0]] * len(results)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only two shard executors are prepared")
def test_second_shard_of_two_open_steps_waits_for_no_build(monkeypatch):
    pipeline, batch, builds = LocalPipeline(create_delayed_job()), create_batch(0), []
    (executor := pipeline.executors[0]).prepare()
    build_executor = executor._build_shard_executor
    monkeypatch.setattr(
        executor, "_build_shard_executor", lambda job: builds.append(job) or build_executor(job)
    )
    for step in (1, 2):
        executor.begin_step(replace(pipeline.create_spec(batch), step=step), b"")
        for shard in range(2):
            executor.begin_shard(shard, encode_batch(batch))
    assert not builds


def test_failure_in_newer_step_leaves_older_step_intact():
    job = replace(create_delayed_job("int8", bits=2), stage_count=1)
    serial, pipeline = LocalPipeline(job), LocalPipeline(job)
    (first, second), batches, expected = run_serial_steps(serial, 2)
    (executor,) = pipeline.executors
    executor.begin_step(first, b"")
    pieces = [pipeline.run_shard(first, 0, batches[0])[0][0]]
    executor.begin_step(second, b"")
    executor.begin_shard(0, encode_batch(batches[1] | {"features": batches[1]["features"][..., :3].copy()}))
    with pytest.raises(RuntimeError, match="shapes cannot be multiplied"):
        executor.forward(0, b"")
    with pytest.raises(InvariantError, match="step 2 does not have its parent"):
        executor.apply(Reduction())
    executor.select_shard(1, None)
    pieces.append(pipeline.run_shard(first, 1, batches[0])[0][0])
    total = Reduction()
    for index, terms in enumerate(zip(*pieces, strict=True)):
        total = total.add(executor.load_sum(index, executor.sum_pieces(index, terms)))
    assert [executor.apply(total)] == expected[0]
    executor.abort_step()
    pipeline.step = 1
    pipeline.run_step(batches[1])
    assert pipeline.digests == expected[1]


@pytest.mark.parametrize("precision", ["float32", "int8"])
def test_manifest_has_size_with_sections(precision):
    manifest = build_manifest(create_delayed_job(precision, width=300, kind="float_read"))
    pipeline = LocalPipeline(manifest.config)
    assert pipeline.digests == [stage.initial_digest for stage in manifest.stages]
    run_serial_steps(pipeline, 2)
    sizes = [executor.capture().descriptor.size for executor in pipeline.executors]
    assert [stage.state_bytes for stage in manifest.stages] == pytest.approx(sizes, abs=4096)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"optimizer": "sgd"}, "optimizer SGD is not stock Adam"),
        ({"optimizer": "amsgrad"}, "without amsgrad"),
        ({"kind": "optimizer_in_schedule"}, "scheduler LambdaLR can read the optimizer"),
        ({"kind": "stored_optimizer"}, "through model.stored_optimizer"),
        ({"kind": "batch_norm"}, "writes the buffer '1.running_mean'"),
        ({"kind": "scheduled_buffer"}, "scheduler writes the buffer '0.temperature'"),
        ({"kind": "assigned_buffer"}, "assigns .*offset"),
        ({}, "data_parallel_size is 1"),
    ],
    ids=str,
)
def test_check_and_executor_refuse_by_name(options, message):
    job = replace(create_delayed_job(**options), data_parallel_size=2 if options else 1)
    build_manifest(replace(job, update_delay=0))
    for run in (build_manifest, lambda job: LocalPipeline(job).run_step(create_batch(0))):
        with pytest.raises(InvalidInputError, match=f"{message}.*set update_delay = 0"):
            run(job)


def test_validation_reads_current_weights(tmp_path):
    job = create_delayed_job("int8", bits=2, scheduler="milestones")
    assert_loss_equals_unsplit(job, [create_batch(0), create_batch(1)], tmp_path)


def test_memory_of_version_0_serves_later_images():
    pipeline = LocalPipeline(create_delayed_job("int8", width=2048))
    addresses = [get_address(pipeline.executors[1].capture().data)]
    for seed in range(2):
        pipeline.run_step(create_batch(seed))
        addresses.append(get_address(pipeline.executors[1].capture().data))
    assert addresses[2] == addresses[0] != addresses[1]
