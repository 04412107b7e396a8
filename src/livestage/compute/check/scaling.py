"""Measures how a job's costs change with the split, the microbatch size, the precision and the encoding."""

import contextlib
import functools
import itertools
import time
import timeit
from collections.abc import Callable, Sequence
from typing import get_args

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from livestage.compute.check.blocks import BlockPlan, plan_blocks
from livestage.compute.check.profiles import (
    SAMPLE_MICROBATCH_COUNT,
    CodecProfile,
    JobScaling,
    MicrobatchSample,
    Split,
    StageScaling,
)
from livestage.compute.check.shape_audit import audit_example
from livestage.compute.check.trial import (
    ExampleStep,
    complete_gradients,
    free_stage,
    report_model_errors,
    run_stage_passes,
)
from livestage.compute.delay.limits import check_pass_effects, check_stage
from livestage.compute.delay.sections import count_section_bytes
from livestage.compute.executor import TorchStageExecutor, construct_model
from livestage.compute.step.gradient_codec import GradientCodec
from livestage.compute.step.losses import UnsplittableError
from livestage.compute.step.shard_limits import check_loss_weight_known
from livestage.compute.tensors import decode_arguments
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import COMPUTE_VERSION, GradientBits, JobConfig, MatmulPrecision
from livestage.protocol.records import Reduction
from livestage.storage.heap_reserve import read_allocated_bytes

_CODEC_ELEMENT_COUNT = 1 << 21
_CODEC_PIECE_COUNT = 4
_MIN_LARGEST_ROW_COUNT = 4
_ADDITIVE_FIELDS = ("forward_s", "backward_s", "weight_gradient_s", "memory_bytes")

ProgressCallback = Callable[[int, int], None]
"""Gets the number of timed blocks, and their total."""


class _RejectedRowsError(InvalidInputError):
    pass


def measure_scaling(job: JobConfig, on_progress: ProgressCallback = lambda *_: None) -> JobScaling:
    """Time each distinct block once, with one in memory at a time. This is no test of the model."""
    model = construct_model(job)
    with report_model_errors("create_example_batch"):
        example = ExampleStep.create(model.create_example_batch(), job.microbatch_count)
    plan = plan_blocks(
        replace(
            job,
            build_version=UNSET,  # That halves the builds of a module, and changes only its initial values.
            data_parallel_size=1,
            boundary_bits=32,
            update_delay=0,
            initial_snapshot=None,
            training_mode=job.training_mode is not False,
            fused_recurrence=job.fused_recurrence is not False,
            compute_version=COMPUTE_VERSION,
        )
    )
    trial = _BlockTrial(plan, example)
    try:
        measured = trial.measure_blocks(on_progress)
    except _RejectedRowsError:  # As in `build_manifest`, the model may need one microbatch.
        job, example = replace(job, microbatch_count=1), example.resize(example.spec.row_count, 1)
        measured = (trial := _BlockTrial(plan, example)).measure_blocks(on_progress)
        trial.has_microbatch_effect = True
    if trial.shard_refusal is None:
        try:
            audit_example(
                replace(job, compute_version=COMPUTE_VERSION, training_mode=plan.config.training_mode),
                model,
                example,
            )
        except UnsplittableError as error:
            trial.shard_refusal, trial.has_microbatch_effect = error.reason, True
    blocks = [measured[stage] for stage in plan.stages]
    costs = [(block.state_bytes, block.samples[job.matmul_precision][0].forward_s) for block in blocks]
    splits = {
        count: Split(
            [_join_blocks(blocks[start:end]) for start, end in itertools.pairwise([0, *starts, len(blocks)])],
            tuple(plan.start_names[start - 1] for start in starts) if plan.start_names else (),
        )
        for count, starts in plan.list_splits(costs).items()
    }
    return JobScaling(
        config=job,
        row_count=example.spec.row_count,
        batch_bytes=len(example.batch),
        splits=splits,
        codecs={bits: _measure_codec(bits) for bits in get_args(GradientBits)},
        is_microbatch_count_fixed=trial.has_microbatch_effect or model.allows_microbatch_effects,
        shard_refusal=trial.shard_refusal,
        allows_update_delay=trial.allows_update_delay,
    )


def _join_blocks(blocks: Sequence[StageScaling]) -> StageScaling:
    """A later block has no size that an earlier one has rejected."""
    samples: dict[MatmulPrecision, list[MicrobatchSample]] = {}
    for precision, last_samples in blocks[-1].samples.items():
        for last in last_samples:
            parts = [
                item
                for block in blocks
                for item in block.samples[precision]
                if item.row_count == last.row_count
            ]
            samples.setdefault(precision, []).append(
                replace(
                    last,
                    gradient_bytes=parts[0].gradient_bytes,
                    tied_gradient_bytes=parts[0].tied_gradient_bytes,
                    **{name: sum(getattr(part, name) for part in parts) for name in _ADDITIVE_FIELDS},
                )
            )
    names = ("state_bytes", "parameter_count", "apply_s", "int8_section_bytes")
    return StageScaling(
        samples=samples, **{name: sum(getattr(item, name) for item in blocks) for name in names}
    )


def _create_examples(config: JobConfig, example: ExampleStep) -> list[ExampleStep]:
    """Vary the rows of a microbatch up to eight times the job's, within the example batch's memory."""
    count = min(SAMPLE_MICROBATCH_COUNT, example.spec.microbatch_count)
    own_row_count = example.spec.row_count // example.spec.microbatch_count
    largest = max(_MIN_LARGEST_ROW_COUNT, min(8 * own_row_count, example.spec.row_count // count))
    examples = []
    for row_count in sorted({max(1, largest // 16), largest // 4, largest, own_row_count}):
        with contextlib.suppress(InvalidInputError):  # The batch would exceed its size limit.
            resized = example.resize(count * row_count, count)
            examples += [
                resized.apply_config(replace(config, matmul_precision=precision))
                for precision in get_args(MatmulPrecision)
            ]
    return examples


class _BlockTrial:
    def __init__(self, plan: BlockPlan, example: ExampleStep) -> None:
        self.has_microbatch_effect = False
        self.shard_refusal: str | None = None
        self.allows_update_delay = True
        self._plan = plan
        self._last_error = "their batches exceed the size limit"
        self._payloads: dict[ExampleStep, list[Buffer]] = {
            item: [b""] * item.spec.microbatch_count for item in _create_examples(plan.config, example)
        }
        """The outputs of the last timed block. An example that the model rejects is removed."""
        self._sharded_config = replace(plan.config, data_parallel_size=2)
        self._sharded_example = example.resize(2, 2).apply_config(self._sharded_config)
        self._sharded_payloads: list[Buffer] = [b""] * 2

    def measure_blocks(self, on_progress: ProgressCallback) -> dict[int, StageScaling]:
        stages, measured = sorted(set(self._plan.stages)), {}
        for index, stage in enumerate(stages):
            on_progress(index, len(stages))
            with report_model_errors(f"block {self._plan.stages.index(stage)}"):
                measured[stage] = self._measure_block(stage)
            if not measured[stage].samples.get(self._plan.config.matmul_precision):
                raise _RejectedRowsError(
                    f"the model fails with each of the timed row counts: {self._last_error}. "
                    "`livestage check` without --servers or --step-period-s tests the example batch itself"
                )
        on_progress(len(stages), len(stages))
        return measured

    def _measure_block(self, stage: int) -> StageScaling:
        config, model = self._plan.config, self._plan.create_model()
        executor = TorchStageExecutor(config, stage, model, expects_pins=False)
        executor.prepare()
        executor.initialize()
        state = executor.built.state
        state.schedule_exchange.is_enabled = False  # A block that rejects a row count skips its update.
        samples: dict[MatmulPrecision, list[MicrobatchSample]] = {}
        apply_durations_s: list[float] = []
        for example, inputs in list(self._payloads.items()):
            try:
                sample, self._payloads[example] = _measure_sample(executor, example, inputs)
                self.has_microbatch_effect |= bool(state.find_changed_buffers())
                if len(apply_durations_s) < 3:  # Only the third update writes to memory that is faulted in.
                    apply_durations_s.append(timeit.timeit(lambda: executor.apply(Reduction()), number=1))
                samples.setdefault(example.spec.full_plan.matmul_precision, []).append(sample)
            except Exception as error:  # Batch normalization, for example, rejects one row.
                if example.spec.full_plan.matmul_precision == config.matmul_precision:
                    self._last_error = f"{type(error).__name__}: {error}"
                del self._payloads[example]
            executor.abort_step()
        self._try_shards(executor)
        scaling = StageScaling(
            state_bytes=executor.capture().descriptor.size,
            parameter_count=sum(item.numel() for item in executor.built.gradients.trainable_parameters),
            apply_s=min(apply_durations_s, default=0.0),
            samples=samples,
            # The int8 samples have reserved the quantized weights.
            int8_section_bytes=count_section_bytes(state) if self.allows_update_delay else 0,
        )
        del state
        free_stage(executor)
        return scaling

    def _try_shards(self, executor: TorchStageExecutor) -> None:
        built = executor.built
        try:
            if self.shard_refusal is None:
                check_loss_weight_known(built.model)
                run = run_stage_passes(executor, self._sharded_example, self._sharded_payloads)
                self._sharded_payloads = run.outputs
                complete_gradients(executor, run)
                try:
                    check_stage(self._sharded_config, built.state, built.model, executor.module)
                    check_pass_effects(built.state)
                except InvalidInputError:
                    self.allows_update_delay = False
        except Exception as error:
            self.shard_refusal, self.allows_update_delay = str(error), False
        executor.abort_step()


def _measure_sample(
    executor: TorchStageExecutor, example: ExampleStep, inputs: list[Buffer]
) -> tuple[MicrobatchSample, list[Buffer]]:
    """The first microbatch also faults in memory, so the shortest times count. The step is left unapplied."""
    executor.begin_step(example.spec, example.batch)
    start_bytes = read_allocated_bytes()
    output_bytes = _count_tied_bytes(executor.forward(0, inputs[0]))
    memory_bytes = max(0, read_allocated_bytes() - start_bytes - output_bytes - _count_tied_bytes(inputs[0]))
    executor.abort_step()
    run = run_stage_passes(executor, example, inputs)
    start_time = time.perf_counter()
    executor.finish_backward()
    weight_gradient_s = time.perf_counter() - start_time
    count = example.spec.microbatch_count
    activation, gradient = run.outputs[0], run.gradients[-1]
    tied_weight_bytes, tied_gradient_bytes = map(_count_tied_bytes, (activation, gradient))
    sample = MicrobatchSample(
        row_count=example.spec.row_count // count,
        activation_bytes=len(activation) - tied_weight_bytes,
        gradient_bytes=len(gradient) - tied_gradient_bytes,
        tied_weight_bytes=tied_weight_bytes,
        tied_gradient_bytes=tied_gradient_bytes,
        forward_s=min(run.forward_durations_s),
        backward_s=min(run.backward_durations_s),
        weight_gradient_s=weight_gradient_s * SAMPLE_MICROBATCH_COUNT / count,
        memory_bytes=memory_bytes,
    )
    return sample, run.outputs


def _count_tied_bytes(payload: Buffer) -> int:
    return sum(map(len, decode_arguments(payload)[1].get("tied", {}).values())) if payload else 0


def _measure_codec(bits: GradientBits) -> CodecProfile:
    codec, count = GradientCodec(bits, 0), _CODEC_ELEMENT_COUNT
    values = np.random.default_rng(0).standard_normal(count, np.float32)
    piece, total = (memoryview(bytearray(codec.get_encoded_size(count))) for _ in range(2))
    measure_durations = functools.partial(timeit.repeat, number=1, repeat=3)
    encode_s = min(measure_durations(lambda: codec.encode(values, 0, 0, piece)))
    add_s = min(measure_durations(lambda: codec.add([piece] * _CODEC_PIECE_COUNT, 0, count, total)))
    return CodecProfile(
        size=len(piece) / count, encode_s=encode_s / count, add_s=add_s / count / _CODEC_PIECE_COUNT
    )
