"""Comparison of one replayed step with its commit record."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from livestage.protocol.digests import combine_digests, compute_digest, compute_stream_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import CommitRecord, Reduction, StageResult, StepSpec
from livestage.protocol.schedule import get_shard_microbatches
from livestage.protocol.shards import join_output_digests


class ReplayMismatchError(CorruptDataError):
    """Replay computed something other than what the log records."""

    def __init__(self, step: int, stage: int, name: str, actual: object, expected: object) -> None:
        super().__init__(f"step {step}, stage {stage}: {name} is {actual}, but the log has {expected}")
        self.step = step
        self.stage = stage


@dataclass
class StageReport:
    """What one stage computed in one step. The lists have one digest per microbatch or slice."""

    step: int
    stage: int
    activations: list[bytes] = field(default_factory=list)
    gradients: list[bytes] = field(default_factory=list)
    sums: list[bytes] = field(default_factory=list)
    reduction: Reduction = field(default_factory=Reduction)
    state_digest: bytes = b""


def compute_results(reports: Sequence[StageReport]) -> tuple[list[StageResult], Reduction]:
    """Return the results and the total that a commit record of these reports, one per stage, must have."""
    empty_payloads = [compute_digest(b"")] * len(reports[0].activations)
    forward = [combine_digests(digests) for digests in (empty_payloads, *(r.activations for r in reports))]
    total = Reduction()

    def combine_backward(digests: list[bytes]) -> bytes:
        return combine_digests([*digests, compute_digest(total.encode())] if digests else [])

    backward = [combine_backward(empty_payloads)]
    for report in reversed(reports):
        total = total.add(report.reduction)
        backward.insert(0, combine_backward(report.gradients))
    results = [
        StageResult(
            forward[stage], forward[stage + 1], backward[stage + 1], backward[stage], report.state_digest
        )
        for stage, report in enumerate(reports)
    ]
    return results, total


def compute_sharded_results(
    spec: StepSpec, reports: Sequence[StageReport]
) -> tuple[list[StageResult], Reduction]:
    """Like `compute_results`, for a sharded step."""
    shards = [get_shard_microbatches(spec, shard) for shard in range(spec.shard_count)]
    results: list[StageResult] = []
    total = Reduction()
    for report in reversed(reports):
        partial_input, total = total, total.add(report.reduction)
        outputs = (
            (
                combine_digests(report.activations[shard.start : shard.stop]),
                combine_digests(report.gradients[shard.start : shard.stop]),
            )
            for shard in shards
        )
        result = StageResult(
            combine_digests(report.sums),
            join_output_digests(outputs),
            compute_stream_digest([partial_input.encode()]),
            compute_stream_digest([total.encode()]),
            report.state_digest,
        )
        results.insert(0, result)
    return results, total


def verify_step(record: CommitRecord, reports: Sequence[StageReport]) -> None:
    """Raise `ReplayMismatchError` for the first difference in execution order, which causes the others."""
    spec = record.spec
    results, total = compute_sharded_results(spec, reports) if spec.is_sharded else compute_results(reports)
    stages = range(len(reports))

    def compare(stage: int, *names: str) -> None:
        for name in names:
            actual, expected = getattr(results[stage], name), getattr(record.results[stage], name)
            if actual != expected:
                raise ReplayMismatchError(record.step, stage, name, actual.hex(), expected.hex())

    for stage in stages if spec.is_sharded else ():  # The shards' streams precede the sums.
        compare(stage, "forward_output")
    for stage in stages:
        compare(stage, "forward_input", "forward_output")
    for stage in reversed(stages):
        compare(stage, "backward_input", "backward_output")
    if total.encode() != record.reduction.encode():
        raise ReplayMismatchError(record.step, 0, "the total", total, record.reduction)
    for stage in stages:
        compare(stage, "state_digest")
