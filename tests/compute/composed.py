"""A model made of named components, and its comparison with plain PyTorch and with a restarted holder."""

import numpy as np
import pytest
import torch
from msgspec.structs import replace
from torch import nn

from livestage.compute.check.shape_audit import ShapeAudit
from livestage.compute.manifest import build_manifest
from livestage.compute.model import PipelineModel, load_model, split_sequential
from livestage.protocol.job import BUILD_VERSION, COMPUTE_VERSION, JobConfig
from livestage.protocol.state import describe_state
from livestage.storage.snapshots import SnapshotReader
from tests.compute import components
from tests.compute.components import LENGTH, WIDTH
from tests.compute.pipeline import LocalPipeline, create_executor

IGNORED_LABEL = -100


def create_batch(seed, row_count=10):
    """The first rows have no label, so that a microbatch can have none."""
    generator = np.random.default_rng(seed)
    features = generator.standard_normal((row_count, LENGTH, WIDTH), np.float32)
    labels = np.where(generator.random((row_count, LENGTH)) < 0.3, IGNORED_LABEL, features.argmax(2))
    labels[: row_count // 3], labels[-1, 0] = IGNORED_LABEL, 1
    return {"features": features, "target": np.roll(features, 1, 2), "labels": labels}


class Composed(PipelineModel):
    source_modules = (__name__, components.__name__)
    scratch_attributes = components.CACHE_NAMES

    def __init__(self, layers=("Dense",), loss="squared", optimizer="sgd", scheduler="none"):
        self.layers, self.loss, self.optimizer, self.scheduler = layers, loss, optimizer, scheduler

    def build_unsplit(self):
        single = components.LAYERS | components.BATCH_DEPENDENT_LAYERS | components.RANDOM_LAYERS
        factories = [
            item for name in self.layers for item in components.LAYER_PAIRS.get(name) or [single[name]]
        ]
        return nn.Sequential(components.Dense(), *(factory() for factory in factories), components.Dense())

    def build_stage(self, stage, stage_count):
        return split_sequential(self.build_unsplit(), stage, stage_count)

    def create_example_batch(self):
        return {name: np.zeros_like(array) for name, array in create_batch(0, 12).items()}

    def get_inputs(self, batch):
        return batch["features"]

    def compute_loss(self, output, batch):
        return components.LOSSES[self.loss](output, batch)

    def create_optimizer(self, module):
        return components.OPTIMIZERS[self.optimizer](module.parameters())

    def create_scheduler(self, optimizer):
        return (components.SCHEDULERS | components.OBSERVING_SCHEDULERS)[self.scheduler](optimizer)


def create_job(model=Composed, stage_count=3, microbatch_count=4, max_gradient_norm=None, **options):
    return JobConfig(
        compute_version=COMPUTE_VERSION,
        build_version=BUILD_VERSION,
        name="test",
        model=f"{model.__module__}:{model.__name__}",
        stage_count=stage_count,
        microbatch_count=microbatch_count,
        holders_per_stage=2,
        max_gradient_norm=max_gradient_norm,
        options=options,
    )


def start_pipeline(job):
    """Return a pipeline with the split and the microbatch count that the job's manifest gives."""
    manifest = build_manifest(job)
    config = replace(manifest.config, microbatch_count=manifest.microbatch_count)
    pipeline = LocalPipeline(config, min_microbatch_rows=manifest.min_microbatch_rows)
    pipeline.executors[0].check_rows = ShapeAudit(config).check_rows
    return pipeline


def assert_equals_unsplit(pipeline, batches, directory):
    job, model = pipeline.job, load_model(pipeline.job)
    unsplit = model.build_unsplit()
    initial_weights = pipeline.load_weights(directory)
    unsplit.load_state_dict(initial_weights)
    optimizer = model.create_optimizer(unsplit)
    scheduler = model.create_scheduler(optimizer)
    for batch in batches:
        tensors = {name: torch.tensor(array) for name, array in batch.items()}
        unsplit.zero_grad()
        inputs = model.get_inputs(tensors)
        loss = model.compute_loss(unsplit(**inputs) if isinstance(inputs, dict) else unsplit(inputs), tensors)
        loss.backward()
        for parameter in unsplit.parameters():  # Clipping would scale twice the gradients that share memory.
            parameter.grad = None if parameter.grad is None else parameter.grad.clone()
        if job.max_gradient_norm is not None:
            nn.utils.clip_grad_norm_(unsplit.parameters(), job.max_gradient_norm)
        optimizer.step()
        if isinstance(scheduler, torch.optim.lr_scheduler.ReduceLROnPlateau):
            scheduler.step(loss.item())
        elif scheduler is not None:
            scheduler.step()
        assert pipeline.run_step(batch).loss == pytest.approx(loss.item(), rel=1e-4, abs=1e-6)
    weights = pipeline.load_weights(directory)
    torch.testing.assert_close(weights, dict(unsplit.state_dict()), rtol=1e-4, atol=1e-5)
    assert max((weights[name] - initial_weights[name]).abs().max() for name in weights) > 1e-4


def assert_restarts_keep_the_bits(job, batches, directory):
    """Before each step, one stage moves to a new executor through a snapshot, and the others roll back."""
    undisturbed, disturbed = LocalPipeline(job), LocalPipeline(job)
    for index, batch in enumerate(batches):
        images = [executor.capture() for executor in disturbed.executors]
        path = disturbed.export(directory / "state.safetensors", full_state=True)
        disturbed.run_step(batches[index - 1])
        if job.data_parallel_size == 1:
            disturbed.run_passes(disturbed.create_spec(batch), batch)
        disturbed.step -= 1
        for executor, image in zip(disturbed.executors, images, strict=True):
            assert describe_state(image.data) == image.descriptor
            executor.load(image)
        stage = index % job.stage_count
        disturbed.executors[stage] = create_executor(job, stage)
        with SnapshotReader(path) as reader:
            disturbed.executors[stage].load(reader.read_image(stage))
        undisturbed.run_step(batch)
        disturbed.run_step(batch)
        assert disturbed.results == undisturbed.results
