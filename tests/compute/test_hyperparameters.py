"""A successor's new settings, and the operator's learning-rate scale."""

import pytest
import torch
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest, create_initial_image
from livestage.compute.model import load_model
from livestage.protocol.errors import InvalidInputError
from tests.compute.composed import create_batch, create_job
from tests.compute.hazards import Tuned
from tests.compute.pipeline import LocalPipeline

BATCHES = [create_batch(seed) for seed in range(10)]
EXPORTED_STEP = 4


def start_successor(directory, job, **new_options):
    original = LocalPipeline(job)
    for batch in BATCHES[:EXPORTED_STEP]:
        original.run_step(batch)
    path = original.export(directory / "full.safetensors", full_state=True)
    return original, LocalPipeline(
        replace(job, initial_snapshot=str(path), options=job.options | new_options)
    )


def train_unsplit(model, module, optimizer, scheduler, batches):
    for batch in batches:
        tensors = {name: torch.tensor(array) for name, array in batch.items()}
        module.zero_grad()
        model.compute_loss(module(tensors["features"]), tensors).backward()
        optimizer.step()
        if scheduler is not None:
            scheduler.step()


@pytest.mark.parametrize("optimizer_name", ["AdamW", "SGD"])
@pytest.mark.parametrize(
    ("schedule", "new_schedule"),
    [(None, None), ("cycle", "cycle"), ("warmup", "warmup"), ("chained", "restarts"), ("cycle", None)],
)
def test_successor_trains_with_its_new_settings(tmp_path, optimizer_name, schedule, new_schedule):
    job = create_job(Tuned, optimizer=optimizer_name, schedule=schedule)
    options = {"learning_rate": 0.03, "weight_decay": 0.2, "schedule": new_schedule, "total_steps": 30}
    original, successor = start_successor(tmp_path, job, **options)
    for batch in BATCHES[EXPORTED_STEP:]:
        successor.run_step(batch)

    model, new_model = load_model(job), load_model(successor.job)
    module = model.build_unsplit()
    module.load_state_dict(LocalPipeline(job).load_weights(tmp_path))
    optimizer, new_optimizer = model.create_optimizer(module), new_model.create_optimizer(module)
    new_scheduler = new_model.create_scheduler(new_optimizer)
    for _ in range(EXPORTED_STEP if new_scheduler else 0):
        new_optimizer.step()
        new_scheduler.step()
    train_unsplit(model, module, optimizer, model.create_scheduler(optimizer), BATCHES[:EXPORTED_STEP])
    new_optimizer.state = optimizer.state
    train_unsplit(model, module, new_optimizer, new_scheduler, BATCHES[EXPORTED_STEP:])
    torch.testing.assert_close(successor.load_weights(tmp_path), dict(module.state_dict()))
    assert build_manifest(successor.job).is_initial_snapshot(original.digests)


@pytest.mark.parametrize(
    ("optimizer", "scheduler"),
    [("adamw", "cycle"), ("sgd", "chained"), ("two", "restarts"), ("relative", "none"), ("adam", "plateau")],
)
def test_successor_with_the_same_settings_has_the_same_bits(tmp_path, optimizer, scheduler):
    job = create_job(layers=["Caches"], optimizer=optimizer, scheduler=scheduler)
    original, successor = start_successor(tmp_path, job)
    assert successor.digests == original.digests


def test_successor_keeps_the_reductions_of_a_plateau_schedule(tmp_path):
    pipelines = start_successor(tmp_path, create_job(Tuned, schedule="plateau"), learning_rate=0.04)
    assert [item.executors[0].built.state.optimizer.groups[0]["lr"] for item in pipelines] == [0.005, 0.02]


def test_schedule_that_ends_before_the_snapshot_is_refused(tmp_path):
    with pytest.raises(InvalidInputError, match="must extend beyond the 4 updates of the stored state"):
        start_successor(tmp_path, create_job(Tuned, schedule="cycle"), total_steps=2)


def test_successor_that_version_0_1_started_keeps_its_initial_state(tmp_path):
    original, successor = start_successor(tmp_path, create_job(Tuned), learning_rate=0.04)
    manifest = build_manifest(successor.job)
    manifest = replace(manifest, stages=(replace(manifest.stages[0], initial_digest=original.digests[0]),))
    assert create_initial_image(manifest, 0).data == original.executors[0].capture().data


@pytest.mark.parametrize("scale", [0, 0.25])
@pytest.mark.parametrize(
    "job",
    [
        create_job(Tuned, optimizer="Rprop"),
        create_job(optimizer="asgd"),
        create_job(Tuned, optimizer="Adafactor", learning_rate=4.0),
    ],
)
def test_scale_applies_to_an_optimizer_without_a_fixed_rate(tmp_path, job, scale):
    updates = []
    for current_scale in (1, scale):
        pipeline = LocalPipeline(job)
        pipeline.run_step(BATCHES[0])
        before = pipeline.load_weights(tmp_path)["1.linear.weight"]
        pipeline.run_step(BATCHES[1], learning_rate_scale=current_scale)
        updates.append(pipeline.load_weights(tmp_path)["1.linear.weight"] - before)
    assert updates[0].abs().max() > 1e-3
    torch.testing.assert_close(updates[1], updates[0] * scale)
