"""Sharded steps equal the unsplit model or are refused, and their bits do not depend on the holder."""

import math
import random

import pytest
import safetensors.torch
import torch
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.executor import TorchStageExecutor
from livestage.compute.manifest import build_manifest
from livestage.compute.model import load_model
from livestage.compute.step import passes
from livestage.compute.tensors import decode_payload, encode_gradients, encode_payload
from livestage.protocol.batches import encode_batch
from livestage.protocol.errors import CorruptDataError, InvalidInputError, InvariantError
from livestage.protocol.job import JobConfig, LegacyRevision
from livestage.protocol.records import Reduction
from livestage.protocol.schedule import get_shard_microbatches
from tests.compute import components, composed, models, process_state
from tests.compute.composed import assert_equals_unsplit, create_batch, start_pipeline
from tests.compute.hazards import TRIGGER_VALUE, create_triggering_batch
from tests.compute.pipeline import LocalPipeline
from tests.compute.revisions import update_pipeline
from tests.compute.sharded import (
    AuditedStateful,
    Composed,
    CountingSigns,
    ProcessModel,
    ProcessModule,
    Regressor,
    Stateful,
    TiedAverages,
    TiedSequential,
    Triggered,
    WeightedAbsoluteLoss,
    create_job,
)

BATCHES = [create_batch(seed, row_count) for seed, row_count in enumerate([10, 2, 1, 7])]
REGRESSOR_BATCHES = [models.create_batch(seed, row_count) for seed, row_count in enumerate([8, 2, 7])]
REFUSED_LAYERS = {
    **dict.fromkeys(["ParameterHook", "PostAccumulateHook"], "has a gradient hook"),
    **dict.fromkeys(
        ["BalancingLoss", "InjectingHook", "NormalizingHook", "InnerBackward"], "microbatch_count"
    ),
    **dict.fromkeys(["ScaledGradient", "InPlaceHook", "FixedPoint"], "gets the gradient of one microbatch"),
    **dict.fromkeys(["Counter", "RunningStatistics"], "rule 'rows'"),
    **dict.fromkeys(["AveragedTeacher", "ClampedWeights", "RenormalizedEmbedding"], "writes parameter"),
}


@pytest.mark.parametrize("layer", [*components.LAYERS, *components.LAYER_PAIRS])
def test_each_layer_equals_the_unsplit_model_or_is_refused(tmp_path, layer):
    job = create_job(layers=[layer], max_gradient_norm=0.5)
    if layer in REFUSED_LAYERS:
        with pytest.raises(InvalidInputError, match=f"{REFUSED_LAYERS[layer]}.*data_parallel_size = 1"):
            build_manifest(job)
    else:
        assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)


@pytest.mark.parametrize("optimizer", components.OPTIMIZERS)
def test_each_optimizer_equals_the_unsplit_model(tmp_path, optimizer):
    job = create_job(optimizer=optimizer, max_gradient_norm=0.5)
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)
    assert_bits_independent_of_holder(job, BATCHES[:2])


@pytest.mark.parametrize(
    "options",
    [
        *({"structure": name} for name in ("TiedWithinStage", "Routed", "Frozen", "Recurrent", "Attention")),
        {"structure": "SparseEmbedding", "optimizer": "sgd"},
        {"width": 613, "max_gradient_norm": 1},
        {"stage_count": 6, "shard_count": 16},
    ],
    ids=str,
)
def test_model_structures_equal_the_unsplit_model(tmp_path, options):
    assert_equals_unsplit(start_pipeline(create_job(Regressor, **options)), REGRESSOR_BATCHES, tmp_path)


@pytest.mark.parametrize("model", [Composed, TiedSequential])
def test_changing_layouts_equal_the_unsplit_model(tmp_path, model):
    pipeline = start_pipeline(replace(create_job(model, "auto", max_gradient_norm=0.5), holders_per_stage=8))
    pipeline.layouts = [(3, 1), (1, 1, 1, 1), (1, 3), (1, 2, 1)]
    assert_equals_unsplit(pipeline, BATCHES, tmp_path)


@pytest.mark.parametrize(("limit", "expected_order"), [(0, "fbfb"), (1 << 20, "ffbb")])
def test_last_stage_runs_a_backward_pass_early_only_for_large_outputs(
    monkeypatch, tmp_path, limit, expected_order
):
    monkeypatch.setattr(passes, "MAX_RETAINED_OUTPUT_BYTES", limit)
    pipeline = start_pipeline(create_job(shard_count=2, stage_count=1))
    pipeline.executors[0].is_replaying = True  # Otherwise the row audit adds a forward pass.
    order, original = [], passes.StepPasses.run_model_code

    def record_phase(self, phase, index=0):
        order.append({passes.Phase.FORWARD: "f", passes.Phase.BACKWARD: "b"}.get(phase, ""))
        return original(self, phase, index)

    monkeypatch.setattr(passes.StepPasses, "run_model_code", record_phase)
    assert_equals_unsplit(pipeline, BATCHES[:1], tmp_path)
    assert "".join(order) == 2 * expected_order


def assert_bits_independent_of_holder(job, batches):
    """One pipeline computes all shards, one computes a random selection, and new executors only load sums."""
    reference, holder, generator = LocalPipeline(job), LocalPipeline(job), random.Random(0)
    for batch in batches:
        learners = [TorchStageExecutor(job, stage) for stage in range(job.stage_count)]
        for learner, executor in zip(learners, reference.executors, strict=True):
            learner.load(executor.capture())
        total, spec = reference.run_step(batch), reference.spec
        for index, executor in enumerate([*holder.executors, *learners]):
            executor.begin_step(spec, b"")
            for slice_index in generator.sample(range(spec.slice_count), spec.slice_count):
                executor.load_sum(slice_index, reference.sums[index % job.stage_count][slice_index])
        for shard in generator.choices(range(spec.shard_count), k=3):
            assert holder.run_shard(spec, shard, batch)[0] == reference.pieces[shard]
            holder.executors[0].begin_shard(1, encode_batch(batch))
            for index in get_shard_microbatches(spec, 1):
                holder.executors[0].forward(index, b"")
        for executors in (holder.executors, learners):
            assert [executor.apply(total) for executor in executors] == reference.digests


@pytest.mark.parametrize("gradient_bits", [32, 8, 4, 2])
@pytest.mark.parametrize(
    "options",
    [
        {"structure": "Stochastic"},
        *({"width": 613, "boundary_bits": bits, "precision": "int8"} for bits in (16, 8)),
    ],
    ids=str,
)
def test_bits_are_independent_of_the_shards_that_a_holder_computed(gradient_bits, options):
    job = create_job(Regressor, gradient_bits=gradient_bits, **options)
    assert_bits_independent_of_holder(build_manifest(job).config, REGRESSOR_BATCHES)


@pytest.mark.parametrize("gradient_bits", [8, 4, 2])
def test_blockwise_adam_and_pytorch_decode_the_same_gradient(tmp_path, gradient_bits):
    """In the first step, AMSGrad equals Adam."""
    updates = []
    for amsgrad in (False, True):
        job = create_job(Regressor, gradient_bits=gradient_bits, width=1031, amsgrad=amsgrad)
        pipeline = LocalPipeline(job)
        assert pipeline.executors[1].built.state.has_fixed_layout != amsgrad
        pipeline.run_step(REGRESSOR_BATCHES[0])
        updates.append(pipeline.load_weights(tmp_path))
    torch.testing.assert_close(*updates, rtol=1e-5, atol=1e-7)


def test_state_has_the_buffers_of_shard_zero(tmp_path):
    job, batch = create_job(Regressor, shard_count=2, structure="Stochastic"), models.create_batch(0)
    sharded, first_half = (
        LocalPipeline(job),
        LocalPipeline(replace(job, data_parallel_size=1, microbatch_count=2)),
    )
    sharded.run_step(batch)
    first_half.run_step({name: array[:4] for name, array in batch.items()})
    actual, expected = sharded.load_weights(tmp_path), first_half.load_weights(tmp_path)
    assert actual["6.running_mean"].any()
    assert torch.equal(actual["6.running_mean"], expected["6.running_mean"])


def test_attribute_that_each_pass_assigns_before_reading_may_differ_between_shards(tmp_path):
    """In the second step, shard 1 first assigns the value that the attribute already has."""
    batches = [create_batch(0, 12), create_batch(1, 11)]
    assert_equals_unsplit(start_pipeline(create_job(Stateful, 2, action="store_rows")), batches, tmp_path)


def test_scratch_cache_trains_beside_a_write_only_attribute(tmp_path):
    job = create_job(Stateful, action="cache", microbatch_count=3)
    assert_equals_unsplit(start_pipeline(job), BATCHES, tmp_path)
    assert_bits_independent_of_holder(job, BATCHES)


@pytest.mark.parametrize(
    ("action", "value"), [("none", math.nan), ("overflow", TRIGGER_VALUE), ("overflow_half", TRIGGER_VALUE)]
)
@pytest.mark.parametrize("gradient_bits", [32, 4])
def test_non_finite_gradient_or_buffer_skips_the_update(action, value, gradient_bits):
    pipeline = LocalPipeline(create_job(Stateful, 3, gradient_bits, action=action, threshold=TRIGGER_VALUE))
    digests, batch = pipeline.digests, create_batch(0)
    # Each shard's float16 gradient is finite, and their sum is not.
    batch["features"][slice(None) if action == "overflow_half" else -1] = value
    assert pipeline.run_step(batch).squared_norm == math.inf
    assert pipeline.digests == digests
    assert math.isfinite(pipeline.run_step(create_batch(1)).squared_norm)
    assert pipeline.digests != digests


REFUSALS = [
    (Stateful, "hook", "'0.linear.bias' has a gradient hook"),
    (Stateful, "clamp", "writes parameter '0.linear.bias'"),
    (Stateful, "sparse", "sparse gradient for SparseAdam"),
    (Triggered, "inject", "injects a gradient"),
    (Triggered, "unfreeze", "'0.frozen' was built with requires_grad=False"),
    (ProcessModel, "time.time", r"reads time.time\(\)"),
]


@pytest.mark.parametrize(("model", "action", "message"), REFUSALS)
def test_trial_and_running_job_refuse_by_name(model, action, message):
    process_state.TABLES.clear()
    pattern = f"{message}.*data_parallel_size = 1"
    with pytest.raises(InvalidInputError, match=pattern):
        build_manifest(create_job(model, action=action, threshold=0))
    with pytest.raises(InvalidInputError, match=pattern):
        LocalPipeline(create_job(model, action=action, threshold=TRIGGER_VALUE)).run_step(
            create_triggering_batch(9)
        )


def test_global_cache_is_refused_again_after_a_load():
    process_state.STATISTICS.clear()
    pipeline = LocalPipeline(create_job(ProcessModel, action="cache_input_mean"))
    for _ in range(2):
        with pytest.raises(InvalidInputError, match=r"changes \S+STATISTICS"):
            pipeline.run_step(create_triggering_batch(9))
        for executor in pipeline.executors:
            executor.load(executor.capture())


def test_trial_refuses_a_global_cache_that_splitting_the_module_has_filled():
    with pytest.raises(InvalidInputError, match=r"changes \S+class_tables"):
        build_manifest(create_job(ProcessModule, stage_count=2, action="cache_weights", threshold=0))


def test_counter_of_rows_in_an_attribute_is_refused():
    with pytest.raises(InvalidInputError, match=r"reads module\.0\.row_count before the pass writes it"):
        build_manifest(create_job(Stateful, action="count_rows"))


def train_total(directory, action, shard_count, batch):
    """The example batch does not reach `action`."""
    job = create_job(Stateful, shard_count, action=action, threshold=TRIGGER_VALUE)
    pipeline = LocalPipeline(replace(job, microbatch_count=shard_count))
    pipeline.run_step(batch)
    return pipeline.load_weights(directory)["0.total"].item()


def create_rising_batch():
    batch = create_batch(0, 9)
    batch["features"][:, 0, 0] = range(int(TRIGGER_VALUE), int(TRIGGER_VALUE) + 9)
    return batch


@pytest.mark.parametrize("rows", [slice(None), slice(-1, None)], ids=["all_shards", "last_row"])
@pytest.mark.parametrize(
    "action", ["sum_rows", "maximum", "minimum", "count_outliers", "add_row_count", "set_flag", "count_calls"]
)
def test_buffer_that_only_a_later_batch_changes_is_refused(action, rows):
    pipeline = LocalPipeline(create_job(AuditedStateful, action=action, threshold=TRIGGER_VALUE))
    pipeline.run_step(batch := create_batch(0, 9))
    batch["features"][rows] = create_rising_batch()["features"][rows]
    with pytest.raises(
        InvalidInputError, match=r"each microbatch writes the buffer module\.0\.(total|minimum)"
    ):
        pipeline.run_step(batch)


@pytest.mark.parametrize("action", ["count_calls", "set_flag", "count_and_average"])
def test_legacy_step_counts_the_rare_calls_of_all_shards(tmp_path, action):
    job = create_job(Stateful, action=action, threshold=TRIGGER_VALUE)
    pipeline, batch = LocalPipeline(replace(job, microbatch_count=3, compute_version=2)), create_batch(0, 9)
    batch["features"][-1, 0, 0] = TRIGGER_VALUE
    pipeline.run_step(batch)
    assert pipeline.load_weights(tmp_path)["0.total"].item() == 1


def test_rare_sum_that_a_snapshot_has_changed_is_refused(tmp_path):
    job = create_job(AuditedStateful, action="sum_rows", threshold=TRIGGER_VALUE)
    weights = LocalPipeline(job).load_weights(tmp_path)
    safetensors.torch.save_file(weights | {"0.total": torch.tensor(100.0)}, path := tmp_path / "initial")
    pipeline = LocalPipeline(replace(job, initial_snapshot=str(path)))
    pipeline.run_step(create_batch(0, 9))
    with pytest.raises(InvalidInputError, match=r"each microbatch writes the buffer module\.0\.total"):
        pipeline.run_step(create_rising_batch())


@pytest.mark.parametrize("stage", range(3))
def test_trial_refuses_a_sum_that_the_example_batch_leaves_unchanged(stage):
    with pytest.raises(InvalidInputError, match=f"stage {stage}: contract rule 'rows': .* writes the buffer"):
        build_manifest(create_job(CountingSigns, stage=stage))


def test_upgraded_job_that_counts_rows_with_shards_halts(tmp_path):
    job = create_job(AuditedStateful, action="add_row_count", threshold=TRIGGER_VALUE)
    pipeline = LocalPipeline(replace(job, compute_version=UNSET, build_version=UNSET))
    pipeline.run_step(create_rising_batch())
    assert (row_count := pipeline.load_weights(tmp_path)["0.total"].item()) > 0
    update_pipeline(pipeline, 1, LegacyRevision(0, {}))
    with pytest.raises(InvalidInputError, match=r"rule 'rows'.*total"):
        pipeline.run_step(create_rising_batch())
    assert pipeline.load_weights(tmp_path)["0.total"] == row_count


@pytest.mark.parametrize("boundary_bits", [32, 8])
def test_replay_of_tied_layers_with_averages_has_the_same_bits(boundary_bits):
    job = create_job(TiedAverages, boundary_bits=boundary_bits)
    training, replaying = LocalPipeline(job), LocalPipeline(job)
    for executor in replaying.executors:
        executor.is_replaying = True
    for batch in BATCHES[:2]:
        training.run_step(batch)
        replaying.run_step(batch)
        assert training.results == replaying.results


def test_loss_keeps_its_weights_in_a_stage_with_a_buffer(tmp_path):
    assert_equals_unsplit(LocalPipeline(create_job(WeightedAbsoluteLoss)), BATCHES, tmp_path)


@pytest.mark.parametrize(
    "action",
    [
        "average",
        "slow_average",
        "exit_on_variant",
        "count_and_average",
        "count_calls",
        "store_mean",
        "store_row_count",
        "random_walk",
        "initialize",
    ],
)
def test_average_and_its_count_are_those_of_shard_0(tmp_path, action):
    batch = create_rising_batch()
    first_rows = {name: array[:3] for name, array in batch.items()}
    assert train_total(tmp_path, action, 3, batch) == train_total(tmp_path, action, 1, first_rows) != 0


def test_model_without_loss_weight_is_refused():
    job = create_job(composed.Composed)
    with pytest.raises(InvalidInputError, match="define compute_loss_weight"):
        build_manifest(job)
    with pytest.raises(InvalidInputError, match="define compute_loss_weight"):
        LocalPipeline(job).run_step(BATCHES[0])


@pytest.mark.parametrize("expert_count", [1, 4])
def test_forecaster_has_the_same_losses_with_shards(expert_count):
    model, losses = "livestage.forecasting.model:TrafficForecaster", []
    for shard_count in (1, 3):
        options = {"expert_count": expert_count}
        job = JobConfig(
            name="test", model=model, stage_count=2, data_parallel_size=shard_count, options=options
        )
        pipeline, batch = start_pipeline(job), load_model(job).create_example_batch()
        losses.append([pipeline.run_step(batch).loss for _ in range(3)])
    assert losses[1] == pytest.approx(losses[0], rel=1e-5)
    assert losses[1][-1] < losses[1][0]


def test_malformed_payloads_raise_corrupt_data_error_and_change_nothing():
    job = create_job(Stateful, gradient_bits=4, action="cache")
    pipeline, executor = LocalPipeline(job), LocalPipeline(job).executors[0]
    total, generator = pipeline.run_step(BATCHES[0]), random.Random(0)
    sums = list(map(bytes, pipeline.sums[0]))
    executor.begin_step(pipeline.spec, b"")
    for payload in (b"", sums[0][:18], sums[0][:40], sums[0][:-1], sums[0] + b"\0", sums[1], bytes(500)):
        with pytest.raises(CorruptDataError):
            executor.load_sum(0, payload)
        with pytest.raises(CorruptDataError):
            executor.sum_pieces(0, [pipeline.pieces[0][0][0], payload, pipeline.pieces[2][0][0]])
    with pytest.raises(InvariantError, match="0 of"):
        executor.apply(Reduction())
    error_count = 0
    for index in range(len(sums[0])):
        payload = bytearray(sums[0])
        payload[index] ^= 1 << generator.randrange(8)
        try:
            executor.load_sum(0, payload)
        except CorruptDataError:
            error_count += 1
    assert error_count > 50
    for index, payload in enumerate(sums):
        executor.load_sum(index, payload)
    assert executor.apply(total) == pipeline.digests[0]


def test_16_bit_boundary_rounds_only_differentiable_float32_tensors():
    values = torch.linspace(-3, 3, 1000)
    tensors = [values.clone().requires_grad_(), values, values.double().requires_grad_(), None]
    decoded = decode_payload(encode_payload(tensors, bits=16))
    torch.testing.assert_close(decoded, [values.bfloat16().float(), *tensors[1:]], rtol=0, atol=0)
    assert decoded[0].requires_grad
    assert len(encode_gradients([values], 16)) < 2050
    special = torch.tensor([torch.finfo().min, math.inf, math.nan])
    assert decode_payload(encode_gradients([special], 16))[0].isfinite().tolist() == [True, False, False]
    assert encode_gradients([special[2:]], 16) == encode_gradients([-special[2:]], 16)


@pytest.mark.parametrize("boundary_bits", [16, 8])
def test_boundary_bits_change_a_step_only_by_rounding(boundary_bits):
    exact, rounded = (
        LocalPipeline(create_job(shard_count=1, boundary_bits=bits)).run_step(BATCHES[0])
        for bits in (32, boundary_bits)
    )
    assert rounded.squared_norm != exact.squared_norm
    assert rounded.squared_norm == pytest.approx(exact.squared_norm, rel=0.01)
