"""The pipeline against an unsplit model in a plain PyTorch loop."""

import pytest
import torch

from livestage.compute.model import load_model
from tests.compute import composed
from tests.compute.models import create_batch, create_job
from tests.compute.pipeline import LocalPipeline


def assert_matches_plain_pytorch(job, batches, directory, scales=None):
    pipeline = LocalPipeline(job)
    model = load_model(job)
    unsplit = model.build_unsplit()
    initial_weights = pipeline.load_weights(directory)
    unsplit.load_state_dict(initial_weights)
    optimizer = model.create_optimizer(unsplit)
    scheduler = model.create_scheduler(optimizer)
    norms = []
    for batch, scale in zip(batches, scales or [1.0] * len(batches), strict=True):
        optimizer.zero_grad()
        output = unsplit(torch.tensor(batch["features"]))
        loss = torch.nn.functional.mse_loss(output, torch.tensor(batch["target"]))
        loss.backward()
        norms.append(
            torch.nn.utils.clip_grad_norm_(unsplit.parameters(), job.max_gradient_norm or 1e30).item()
        )
        learning_rate = optimizer.param_groups[0]["lr"]
        optimizer.param_groups[0]["lr"] *= scale
        optimizer.step()
        optimizer.param_groups[0]["lr"] = learning_rate
        scheduler.step()

        total = pipeline.run_step(batch, learning_rate_scale=scale)
        assert total.loss == pytest.approx(loss.item(), rel=1e-4)
        assert total.squared_norm**0.5 == pytest.approx(norms[-1], rel=1e-4)
    weights = pipeline.load_weights(directory)
    torch.testing.assert_close(weights, dict(unsplit.state_dict()), rtol=1e-4, atol=2e-6)
    assert max((weights[name] - initial_weights[name]).abs().max() for name in weights) > 1e-3
    return norms


@pytest.mark.parametrize("microbatch_count", [1, 3, 8])
@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_gradients_and_clipping_match(tmp_path, microbatch_count, optimizer):
    job = create_job(microbatch_count=microbatch_count, max_gradient_norm=0.5, optimizer=optimizer)
    norms = assert_matches_plain_pytorch(job, [create_batch(seed) for seed in range(6)], tmp_path)
    assert max(norms) > 1


@pytest.mark.parametrize("stage_count", [1, 2, 6])
def test_uneven_microbatches_one_row_and_changing_shapes_match(tmp_path, stage_count):
    shapes = [(7, 5), (1, 5), (2, 9), (11, 1), (1, 1), (4, 3)]
    batches = [create_batch(seed, *shape) for seed, shape in enumerate(shapes)]
    assert_matches_plain_pytorch(
        create_job(stage_count=stage_count, max_gradient_norm=100), batches, tmp_path
    )


@pytest.mark.parametrize("optimizer", ["adamw", "adam", "amsgrad", "sgd", "adagrad", "delayed"])
@pytest.mark.parametrize("scheduler", ["milestones", "chain"])
def test_optimizers_schedulers_and_learning_rate_scale_match(tmp_path, optimizer, scheduler):
    job = create_job(optimizer=optimizer, scheduler=scheduler)
    scales = (
        [1] * 6 if optimizer == "delayed" else [1, 0.1, 0.1, 0, 2, 1]
    )  # Only a stock optimizer is scaled.
    assert_matches_plain_pytorch(job, [create_batch(seed) for seed in range(6)], tmp_path, scales)


@pytest.mark.parametrize(
    "model", ["TiedWithinStage", "Routed", "Frozen", "InnerGradient", "Recurrent", "Attention"]
)
@pytest.mark.parametrize("optimizer", ["adamw", "sgd"])
def test_model_structures_match(tmp_path, model, optimizer):
    job = create_job(model, max_gradient_norm=1, optimizer=optimizer)
    assert_matches_plain_pytorch(job, [create_batch(seed) for seed in range(4)], tmp_path)


def test_weights_larger_than_an_update_block_match(tmp_path):
    job = create_job(width=613, max_gradient_norm=1)
    assert_matches_plain_pytorch(job, [create_batch(seed) for seed in range(3)], tmp_path)


def test_sparse_embedding_with_momentum_matches(tmp_path):
    job = create_job("SparseEmbedding", optimizer="sgd")
    batches = [create_batch(seed) for seed in range(4)]
    composed.assert_equals_unsplit(composed.start_pipeline(job), batches, tmp_path)
    composed.assert_restarts_keep_the_bits(job, batches, tmp_path)
