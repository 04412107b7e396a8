"""Measures how a job's costs change with the microbatch size, the precision and the gradient's encoding."""

import contextlib
import functools
import time
import timeit
from collections.abc import Callable
from typing import get_args

import numpy as np
from msgspec.structs import replace

from livestage.compute.check.job_trial import JobTrial
from livestage.compute.check.profiles import (
    SAMPLE_MICROBATCH_COUNT,
    CodecProfile,
    JobProfile,
    JobScaling,
    MicrobatchSample,
    StageScaling,
)
from livestage.compute.check.splitting import find_microbatch_effect
from livestage.compute.check.trial import ExampleStep, free_stage, report_model_errors, run_stage_passes
from livestage.compute.executor import TorchStageExecutor, construct_model
from livestage.compute.step.gradient_codec import GradientCodec
from livestage.compute.tensors import decode_arguments
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import GradientBits, JobConfig, MatmulPrecision
from livestage.protocol.records import Reduction

_CODEC_ELEMENT_COUNT = 1 << 21
_CODEC_PIECE_COUNT = 4
_MIN_LARGEST_ROW_COUNT = 4


def find_shard_refusal(profile: JobProfile) -> str | None:
    """Return why the model cannot have several shards, or `None`."""
    config = profile.manifest.config
    if not config.is_sharded:
        try:
            JobTrial(replace(config, data_parallel_size=2), config.microbatch_count).run_stages(
                lambda _: None
            )
        except InvalidInputError as error:
            return str(error)
    return None


def measure_scaling(profile: JobProfile, on_progress: Callable[[], None] = lambda: None) -> JobScaling:
    """Holds one stage in memory at a time, and calls `on_progress` for each."""
    config = replace(profile.manifest.config, data_parallel_size=1, boundary_bits=32, update_delay=0)
    payloads: dict[ExampleStep, list[Buffer]] = {
        example: [b""] * example.spec.microbatch_count for example in _create_examples(config, profile)
    }
    stages = []
    for stage in range(config.stage_count):
        with report_model_errors(f"stage {stage}"):
            stages.append(_measure_stage(config, stage, payloads))
        on_progress()
    codecs = {bits: _measure_codec(bits) for bits in get_args(GradientBits)}
    return JobScaling(stages, codecs, _is_microbatch_count_fixed(config, profile))


def _is_microbatch_count_fixed(config: JobConfig, profile: JobProfile) -> bool:
    if profile.microbatch_count > 1:
        return profile.microbatch_effect is not None
    try:
        (trial := JobTrial(config, 2)).run_stages(lambda _: None)
        example = ExampleStep.create(trial.model.create_example_batch(), 2)
        with report_model_errors("the example batch in two microbatches"):
            return find_microbatch_effect(config, example.resize(max(2, profile.row_count), 2)) is not None
    except InvalidInputError:
        return True


def _create_examples(config: JobConfig, profile: JobProfile) -> list[ExampleStep]:
    """Vary the rows of a microbatch up to eight times the job's, within the example batch's memory."""
    example = ExampleStep.create(construct_model(config).create_example_batch(), 1)
    count = min(SAMPLE_MICROBATCH_COUNT, profile.microbatch_count)
    own_row_count = profile.row_count // profile.microbatch_count
    largest = max(_MIN_LARGEST_ROW_COUNT, min(8 * own_row_count, profile.row_count // count))
    examples = []
    for row_count in sorted({max(1, largest // 16), largest // 4, largest // 2, largest, own_row_count}):
        with contextlib.suppress(InvalidInputError):  # The batch would exceed its size limit.
            resized = example.resize(count * row_count, count)
            examples += [
                resized.apply_config(replace(config, matmul_precision=precision))
                for precision in get_args(MatmulPrecision)
            ]
    return examples


def _measure_stage(config: JobConfig, stage: int, payloads: dict[ExampleStep, list[Buffer]]) -> StageScaling:
    """Replace each example's `payloads` with the stage's outputs, or remove it if the model rejects it."""
    executor = TorchStageExecutor(config, stage, expects_pins=False)
    executor.prepare()
    executor.initialize()
    samples: dict[MatmulPrecision, list[MicrobatchSample]] = {}
    apply_durations_s = []
    for example, inputs in list(payloads.items()):
        precision = example.spec.full_plan.matmul_precision
        try:
            sample, payloads[example] = _measure_sample(executor, example, inputs)
            if precision == config.matmul_precision:
                apply_durations_s.append(timeit.timeit(lambda: executor.apply(Reduction()), number=1))
            samples.setdefault(precision, []).append(sample)
        except Exception:  # Batch normalization, for example, rejects one row.
            del payloads[example]
        executor.abort_step()
    if not apply_durations_s:
        raise InvalidInputError(
            "the model rejects every row count but the example batch's, so none is measured"
        )
    parameter_count = sum(parameter.numel() for parameter in executor.built.gradients.trainable_parameters)
    state_bytes = executor.capture().descriptor.size
    free_stage(executor)
    return StageScaling(
        state_bytes=state_bytes,
        parameter_count=parameter_count,
        apply_s=min(apply_durations_s),
        samples=samples,
    )


def _measure_sample(
    executor: TorchStageExecutor, example: ExampleStep, inputs: list[Buffer]
) -> tuple[MicrobatchSample, list[Buffer]]:
    """Take the shortest times of two runs, since the first faults in memory. The second is left unapplied."""
    runs, weight_gradient_durations_s = [], []
    for _ in range(2):
        executor.abort_step()
        runs.append(run_stage_passes(executor, example, inputs))
        start_time = time.perf_counter()
        executor.finish_backward()
        weight_gradient_durations_s.append(time.perf_counter() - start_time)
    count = example.spec.microbatch_count
    activation, gradient = runs[0].outputs[0], runs[0].gradients[-1]
    tied_weight_bytes, tied_gradient_bytes = map(_count_tied_bytes, (activation, gradient))
    sample = MicrobatchSample(
        row_count=example.spec.row_count // count,
        activation_bytes=len(activation) - tied_weight_bytes,
        gradient_bytes=len(gradient) - tied_gradient_bytes,
        tied_weight_bytes=tied_weight_bytes,
        tied_gradient_bytes=tied_gradient_bytes,
        forward_s=min(min(run.forward_durations_s) for run in runs),
        backward_s=min(min(run.backward_durations_s) for run in runs),
        weight_gradient_s=min(weight_gradient_durations_s) * SAMPLE_MICROBATCH_COUNT / count,
    )
    return sample, runs[0].outputs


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
