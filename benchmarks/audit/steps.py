"""Executes a step on all stages in one process, and compares it with an unsharded float32 execution."""

import functools
import struct
from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from benchmarks.audit.history import GradientComparison
from livestage.compute.executor import TorchStageExecutor
from livestage.compute.step.gradient_codec import BLOCK_ELEMENT_COUNT, GradientCodec
from livestage.compute.step.passes import Phase, derive_seed
from livestage.protocol.records import Reduction, StepPlan, StepSpec
from livestage.protocol.schedule import iterate_passes

SLICE_PREFIX = struct.Struct("<ddI")
"""docs/formats.md, "Gradient slices"."""


@dataclass(frozen=True)
class StepGradients:
    total: Reduction
    sums_by_stage: list[list[bytes]]
    """Empty in an unsharded step."""


def compute_gradients(executors: list[TorchStageExecutor], spec: StepSpec, batch: bytes) -> StepGradients:
    """Run a step up to its update. The shards run in reverse order, unlike in a replay."""
    for executor in executors:
        executor.begin_step(spec, b"" if spec.is_sharded else batch)
    if not spec.is_sharded:
        _run_passes(executors, spec, 0)
        reductions = [] if spec.is_skipped else [executor.finish_backward() for executor in executors]
        return StepGradients(_add_reductions(reductions[::-1]), [])
    slices, pieces = range(spec.slice_count), {}
    for shard in reversed(range(spec.shard_count)):
        for executor in executors:
            executor.begin_shard(shard, batch)
        _run_passes(executors, spec, shard)
        for executor in executors:
            for index in slices:
                pieces.setdefault((executor, index), []).insert(0, bytes(executor.compute_piece(index)))
    sums_by_stage, reductions = [], []
    for executor in executors:
        sums_by_stage.append([bytes(executor.sum_pieces(index, pieces[executor, index])) for index in slices])
        reductions.append(_add_reductions(list(map(executor.load_sum, slices, sums_by_stage[-1]))))
    return StepGradients(_add_reductions(reductions[::-1]), sums_by_stage)


def compare_gradients(
    references: list[TorchStageExecutor], spec: StepSpec, batch: bytes, actual: StepGradients
) -> list[GradientComparison]:
    """`references` must have the parent version of the sharded step `spec`."""
    plain_spec = replace(spec, plan=StepPlan(spec.microbatch_count, spec.loss_mode))
    expected_loss, comparisons = compute_gradients(references, plain_spec, batch).total.loss, []
    for stage, (reference, sums) in enumerate(zip(references, actual.sums_by_stage, strict=True)):
        gradients = [parameter.grad.numpy().ravel() for parameter in reference.module.parameters()]
        block_size = 1 if spec.full_plan.gradient_bits == 32 else BLOCK_ELEMENT_COUNT
        expected = np.concatenate([np.pad(item, (0, -item.size % block_size)) for item in gradients])
        seed = derive_seed(reference.built.config, Phase.GRADIENT_CODEC, stage, spec.step)
        decoded = _decode_sums(GradientCodec(spec.full_plan.gradient_bits, seed), sums, expected.size)
        comparisons.append(
            GradientComparison(
                step=spec.step,
                stage=stage,
                loss_ratio=actual.total.loss / expected_loss,
                projection=float(decoded @ expected / (expected @ expected)),
                relative_error=float(np.linalg.norm(decoded - expected) / np.linalg.norm(expected)),
            )
        )
    return comparisons


def _decode_sums(codec: GradientCodec, sums: list[bytes], element_count: int) -> np.ndarray:
    bodies = [payload[SLICE_PREFIX.size + SLICE_PREFIX.unpack_from(payload)[2] :] for payload in sums]
    if codec.bits == 32:  # Such segments omit the padding.
        return np.frombuffer(b"".join(bodies), np.float32)
    values = np.zeros(element_count, np.float32)
    slice_length = -(-element_count // (BLOCK_ELEMENT_COUNT * len(sums))) * BLOCK_ELEMENT_COUNT
    for offset, body in zip(range(0, element_count, slice_length), bodies, strict=True):
        codec.decode(body, offset, values[offset : offset + slice_length])
    return values


def _run_passes(executors: list[TorchStageExecutor], spec: StepSpec, shard: int) -> None:
    for is_forward, index in iterate_passes(spec, shard):
        payload = b""
        for executor in executors if is_forward else reversed(executors):
            payload = (executor.forward if is_forward else executor.backward)(index, payload)


def _add_reductions(reductions: list[Reduction]) -> Reduction:
    return functools.reduce(Reduction.add, reductions, Reduction())
