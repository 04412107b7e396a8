"""Validates a trained `LocalPipeline`, and compares the result with plain PyTorch."""

import msgspec
import pytest
import torch
from msgspec.structs import replace

from livestage.client.inference.runner import plan_batch
from livestage.compute.inference import InferenceExecutor
from livestage.compute.manifest import build_manifest
from livestage.compute.model import load_model
from livestage.protocol.batches import encode_batch
from livestage.protocol.inference import InferenceOptions
from livestage.protocol.state import StateImage
from livestage.storage.shared_memory import SharedMemory
from tests.compute.pipeline import LocalPipeline


def train_and_run(job, batches, directory, options):
    """Return each microbatch's result, the model, and the unsplit module with the exported weights."""
    manifest = build_manifest(job)
    pipeline = LocalPipeline(replace(manifest.config, microbatch_count=manifest.microbatch_count))
    pipeline.run_step(batches[0])
    executors = [InferenceExecutor(manifest, stage, options) for stage in range(job.stage_count)]
    for executor, trained in zip(executors, pipeline.executors, strict=True):
        memory = SharedMemory.copy_buffer(trained.capture().data).create_view()
        executor.prepare()
        executor.load(StateImage(trained.capture().descriptor, memory))
        memory[:] = b"\xff" * len(memory)  # Training reuses the image.
    results = []
    for batch_index, batch in enumerate(map(encode_batch, batches)):
        spec = plan_batch(manifest, batch_index, batch, options)
        payloads = [b""] * spec.microbatch_count
        for executor in executors:
            executor.begin_step(spec, batch)
            payloads = [executor.forward(index, payload) for index, payload in enumerate(payloads)]
        results += payloads
    model = load_model(manifest.config)
    unsplit = model.build_unsplit()
    unsplit.load_state_dict(pipeline.load_weights(directory))
    return results, model, unsplit.eval()


def train_and_validate(job, batches, directory):
    """Like `train_and_run`, with the validation's values."""
    results, model, unsplit = train_and_run(job, batches, directory, InferenceOptions())
    fractions = {}
    for sums in map(msgspec.msgpack.decode, results):
        for name, fraction in sums.items():
            fractions[name] = fractions.get(name, 0) + torch.tensor(fraction)
    return {name: float(total / count) for name, (total, count) in fractions.items()}, model, unsplit


@torch.no_grad()
def run_unsplit(model, unsplit, batch):
    tensors = {name: torch.tensor(array) for name, array in batch.items()}
    inputs = model.get_inputs(tensors)
    return unsplit(**inputs) if isinstance(inputs, dict) else unsplit(inputs), tensors


def assert_loss_equals_unsplit(job, batches, directory):
    values, model, unsplit = train_and_validate(job, batches, directory)
    losses = torch.stack([model.compute_loss(*run_unsplit(model, unsplit, batch)) for batch in batches])
    row_counts = torch.tensor([len(next(iter(batch.values()))) for batch in batches])
    assert values == {"loss": pytest.approx(float((losses * row_counts).sum() / row_counts.sum()), rel=1e-5)}
