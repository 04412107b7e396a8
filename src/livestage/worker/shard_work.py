"""A worker's share of one sharded step: it computes shards, adds pieces, and loads all sums.

Shards run one at a time, in the order of `Work.shards`. If that order changes, an interrupted shard later
starts again from the inputs that it has. Its outputs stay, since the repetition gives the same ones.
"""

import functools
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from livestage.protocol.digests import DIGEST_SIZE, Buffer
from livestage.protocol.messages import SUM_SHARD, GradientPart
from livestage.protocol.records import Reduction
from livestage.protocol.shards import ShardResult, SumResult, join_output_digests
from livestage.protocol.streams import PayloadStream
from livestage.worker import step_tasks
from livestage.worker.actions import TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.pass_run import PassRun
from livestage.worker.step_outputs import StepOutputs, StreamPair
from livestage.worker.step_tasks import StepTask

_MAX_QUEUED_CALLS = 3
"""Enough to keep the executor busy. A sum that other holders wait for queues behind no more than these."""


class Work(NamedTuple):
    shards: tuple[int, ...] = ()
    slices: tuple[int, ...] = ()
    """The slices to add."""
    needs_pieces: bool = True
    """False if only the adjacent stages need the shards."""


@dataclass
class _Shard:
    passes: PassRun
    started_piece_count: int = 0
    piece_digests: dict[int, bytes] = field(default_factory=dict)


class ShardWork:
    def __init__(
        self,
        context: StageContext,
        outputs: StepOutputs,
        inputs: Mapping[int, StreamPair],
        sums: PayloadStream,
    ) -> None:
        """`sums` is the step record's forward stream, and receives the sums that it lacks."""
        self.work = Work()
        self.batch: Buffer | None = None
        self.shard_results: dict[int, ShardResult] = {}
        self.sum_results: dict[int, SumResult] = {}
        self.reduction: Reduction | None = None
        """The stage's own, once all sums are loaded."""
        self._context = context
        self._outputs = outputs
        self._inputs = inputs
        self._sums = sums
        self._slice_count = outputs.spec.slice_count
        self._shards: dict[int, _Shard] = {}
        self._executor_shard: int | None = None
        self._started_slices: set[int] = set()
        self._unloaded_slices: list[int] = []
        self._reductions: dict[int, Reduction] = {}
        self._queued_count = self._shard_call_count = 0
        self._shard_calls_s = 0.0
        self.add_sums(sums)

    @property
    def has_all_sums(self) -> bool:
        return len(self._sums) >= self._slice_count

    @property
    def is_finished(self) -> bool:
        return self.find_current_shard() is None and self.sum_results.keys() >= set(self.work.slices)

    def find_current_shard(self) -> int | None:
        return next((shard for shard in self.work.shards if not self._is_computed(shard)), None)

    def estimate_shard_s(self) -> float | None:
        """Return the executor's time for one whole shard, however many it has computed."""
        if not self._shard_call_count:
            return None
        spec = self._outputs.spec
        call_count = 2 * spec.microbatch_count / spec.shard_count + self._slice_count
        return self._shard_calls_s * call_count / self._shard_call_count

    def add_part(self, part: GradientPart, payload: Buffer) -> None:
        shard, slice_index = part
        if part not in self._outputs.parts:
            self._outputs.parts[part] = payload
            if shard == SUM_SHARD:
                self._sums.insert(slice_index, payload)
                self._unloaded_slices.append(slice_index)

    def add_sums(self, sums: PayloadStream) -> None:
        for slice_index, payload in enumerate(sums.payloads[: self._slice_count]):
            self.add_part((SUM_SHARD, slice_index), payload)

    def forget_started_calls(self) -> None:
        """The executor has left the step, and begins it again."""
        self._executor_shard, self._started_slices, self._queued_count = None, set(self.sum_results), 0
        for shard in self._shards.values():
            shard.passes.started_count = shard.started_piece_count = 0

    def start_calls(self) -> None:
        while self._queued_count < _MAX_QUEUED_CALLS and (
            task := self._take_sum_call(self._count_started_pieces())
            or self._take_shard_call()
            or self._take_sum_call(None)
        ):
            self._queued_count += 1
            self._context.outbox.start_task(task)

    def handle_task(self, event: TaskFinished) -> None:
        self._queued_count -= 1
        if isinstance(event.task, step_tasks.RunPass | step_tasks.ComputePiece):
            self._shard_call_count += 1
            self._shard_calls_s += event.duration_s
        match event.task:
            case step_tasks.RunPass(shard) as task:
                self._shards[shard].passes.finish_pass(task, event.result)
            case step_tasks.ComputePiece(shard, slice_index):
                self._finish_piece(shard, slice_index, *event.result)
            case step_tasks.SumPieces(slice_index):
                payload, self.sum_results[slice_index] = event.result
                self.add_part((SUM_SHARD, slice_index), payload)
            case step_tasks.LoadSum(slice_index):
                self._reductions[slice_index] = event.result
                if len(self._reductions) == self._slice_count:
                    reductions = (self._reductions[index] for index in range(self._slice_count))
                    self.reduction = functools.reduce(Reduction.add, reductions, Reduction())

    def discard_unverified_outputs(self, output_digests: bytes) -> None:
        """Keep the sums, and the streams that have their digest in the commit record's `output_digests`."""
        outputs = self._outputs
        outputs.parts = {part: payload for part, payload in outputs.parts.items() if part[0] == SUM_SHARD}
        for index, shard in self._shards.items():
            _, forward_output, _, backward_output = shard.passes.compute_digests(has_reduction=False)
            expected = output_digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE]
            if join_output_digests([(forward_output, backward_output)]) != expected:
                outputs.streams.pop(index, None)

    def _is_computed(self, shard: int) -> bool:
        return shard in self.shard_results if self.work.needs_pieces else self._outputs.is_complete(shard)

    def _count_started_pieces(self) -> int | None:
        """Return `None` unless the next call of the executor's shard is a piece."""
        index = self._executor_shard
        if index is None or index not in self.work.shards or self._is_computed(index):
            return None
        shard = self._shards[index]
        has_next_piece = self.work.needs_pieces and shard.started_piece_count < self._slice_count
        return shard.started_piece_count if shard.passes.has_started_all and has_next_piece else None

    def _take_sum_call(self, piece_count: int | None) -> StepTask | None:
        """A piece has two transfers ahead and a sum one, so sums trail the `piece_count` started pieces."""
        parts, shards = self._outputs.parts, range(self._outputs.spec.shard_count)
        for index in self.work.slices if parts else ():
            if piece_count is not None and index + self._slice_count // 2 >= piece_count:
                break
            if index not in self._started_slices and all((shard, index) in parts for shard in shards):
                self._started_slices.add(index)
                return step_tasks.SumPieces(index, [parts[shard, index] for shard in shards])
        if self._unloaded_slices and piece_count is None:
            index = self._unloaded_slices.pop(0)
            return step_tasks.LoadSum(index, parts[SUM_SHARD, index])
        return None

    def _take_shard_call(self) -> StepTask | None:
        piece_count = self._slice_count * self.work.needs_pieces
        for index in self.work.shards:
            if index not in self._shards:
                self._shards[index] = _Shard(
                    PassRun(self._context, self._outputs, index, self._inputs[index])
                )
            shard = self._shards[index]
            has_started_all = shard.passes.has_started_all and shard.started_piece_count >= piece_count
            if has_started_all or self._is_computed(index):
                continue
            if index != self._executor_shard:
                if self.batch is None:
                    return None
                self._executor_shard, shard.passes.started_count, shard.started_piece_count = index, 0, 0
                return step_tasks.BeginShard(index, self.batch)
            if not shard.passes.has_started_all:
                return shard.passes.take_pass()
            shard.started_piece_count += 1
            return step_tasks.ComputePiece(index, shard.started_piece_count - 1)
        return None

    def _finish_piece(self, index: int, slice_index: int, payload: Buffer, digest: bytes) -> None:
        shard = self._shards[index]
        shard.piece_digests.setdefault(slice_index, digest)
        self.add_part((index, slice_index), payload)
        if len(shard.piece_digests) == self._slice_count:
            digests = shard.passes.compute_digests(has_reduction=False)
            self.shard_results[index] = ShardResult(index, *digests, tuple(shard.piece_digests.values()))
