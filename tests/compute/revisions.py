"""Moves a `LocalPipeline` to a new revision, and does the same in plain PyTorch."""

import warnings

import torch
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.model import load_model
from livestage.protocol.job import COMPUTE_VERSION
from tests.compute.composed import create_batch, create_job
from tests.compute.pipeline import LocalPipeline, create_executor
from tests.compute.settings_models import Configured

BATCHES = [create_batch(seed) for seed in range(8)]
FIRST_BATCHES, LATER_BATCHES = BATCHES[:4], BATCHES[4:]


def create_configured_job(model=Configured, stage_count=2, is_legacy=False, **options):
    job = create_job(model, stage_count, microbatch_count=1, **options)
    return replace(job, compute_version=UNSET, build_version=UNSET) if is_legacy else job


def update_pipeline(pipeline, number=1, legacy_revision=UNSET, **options):
    images = [executor.capture() for executor in pipeline.executors]
    job = replace(pipeline.job, compute_version=COMPUTE_VERSION, options=pipeline.job.options | options)
    pipeline.job, pipeline.executors = job, []
    for stage, image in enumerate(images):
        executor = create_executor(job, stage, revision_number=number, legacy_revision=legacy_revision)
        executor.load(image)
        assert executor.capture() is image
        pipeline.executors.append(executor)


class PlainTraining:
    def __init__(self, job, weights):
        self.job, self.model, self.update_count = job, load_model(job), 0
        self.module = self.model.build_unsplit()
        self.module.load_state_dict(weights)
        self.optimizer = self.model.create_optimizer(self.module)
        self.scheduler = self.model.create_scheduler(self.optimizer)

    def run_step(self, batch):
        tensors = {name: torch.tensor(array) for name, array in batch.items()}
        self.module.zero_grad()
        self.model.compute_loss(self.module(tensors["features"]), tensors).backward()
        self.optimizer.step()
        if self.scheduler is not None:
            self.scheduler.step()
        self.update_count += 1

    def replace_optimizer(self, **options):
        """Keep the optimizer's state, and continue the new schedule at the update count."""
        self.model.options |= options
        optimizer = self.model.create_optimizer(self.module)
        optimizer.state.update(self.optimizer.state)
        self.optimizer, self.scheduler = optimizer, self.model.create_scheduler(optimizer)
        with warnings.catch_warnings(action="ignore"):
            for _ in range(self.update_count if self.scheduler else 0):
                self.scheduler.step()

    def assert_same_weights(self, pipeline, directory):
        expected = dict(self.module.state_dict())
        torch.testing.assert_close(pipeline.load_weights(directory), expected, rtol=1e-4, atol=1e-5)


def run_steps(batches, *runs):
    for batch in batches:
        for run in runs:
            run.run_step(batch)


def start_successor(directory, pipeline, stage_count=2, seed=0, **options):
    path = pipeline.export(directory / "full.safetensors", full_state=True)
    job = create_configured_job(stage_count=stage_count, **pipeline.job.options | options)
    successor = LocalPipeline(replace(job, initial_snapshot=str(path), seed=seed))
    successor.step = pipeline.step
    return successor


def assert_same_bits(first, second, directory):
    torch.testing.assert_close(first.load_weights(directory), second.load_weights(directory), rtol=0, atol=0)
