"""A worker's share of one sharded step: it computes shards, adds pieces, and loads all sums.

With an update delay, all shards run concurrently, and the order of `Work.shards` is their priority. Otherwise
passes can write buffers, so shards run one at a time in that order. If it changes, an interrupted shard later
starts again from the inputs that it has. Its outputs stay, since the repetition gives the same ones.
"""

import functools
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from livestage.protocol.digests import DIGEST_SIZE, Buffer
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.messages import SUM_SHARD, GradientPart
from livestage.protocol.records import REDUCTION_SIZE, Reduction
from livestage.protocol.schedule import get_shard_microbatches
from livestage.protocol.shards import ShardResult, SumResult, join_output_digests
from livestage.protocol.streams import PayloadStream
from livestage.worker import step_tasks
from livestage.worker.actions import PREEMPTED, TaskFinished
from livestage.worker.context import StageContext
from livestage.worker.pass_run import PassRun
from livestage.worker.step_outputs import StepOutputs, StreamPair
from livestage.worker.step_tasks import StepTask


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
        self._context = context
        self._outputs = outputs
        self._inputs = inputs
        self._sums = sums
        self._slice_count = outputs.spec.slice_count
        self._shards: dict[int, _Shard] = {}
        self._open_shards: set[int] = set()
        """Those whose passes the executor has begun, and still holds."""
        self._started_slices: set[int] = set()
        self._unloaded_slices: list[int] = []
        self._loaded_count = 0
        self._preempted_calls: list[StepTask] = []
        self.add_sums(sums)

    @property
    def has_all_sums(self) -> bool:
        return len(self._sums) >= self._slice_count

    @property
    def has_loaded_sums(self) -> bool:
        return self._loaded_count == self._slice_count

    @property
    def awaits_forward(self) -> bool:
        """Whether a forward pass has yet to start."""
        shards = map(self._shards.get, self.work.shards)
        return not all(shard and shard.passes.has_started_forward for shard in shards)

    @property
    def is_standing_in(self) -> bool:
        """Whether it has much more than the largest shard. Two shards of half the size do not count."""
        spec = self._outputs.spec
        sizes = [len(get_shard_microbatches(spec, shard)) for shard in range(spec.shard_count)]
        return sum(sizes[shard] for shard in self.work.shards) > 1.5 * max(sizes)

    @property
    def is_finished(self) -> bool:
        has_shards = all(map(self._is_computed, self.work.shards))
        return has_shards and self.sum_results.keys() >= set(self.work.slices)

    def compute_reduction(self) -> Reduction:
        """Return the stage's own from the start of each sum, so that no other stage waits for the loads."""
        sums = self._sums.payloads[: self._slice_count]
        if min(map(len, sums)) < REDUCTION_SIZE:
            raise CorruptDataError(f"a sum has fewer than the {REDUCTION_SIZE} bytes of its reduction")
        reductions = (Reduction.decode(payload[:REDUCTION_SIZE]) for payload in sums)
        return functools.reduce(Reduction.add, reductions, Reduction())

    def list_running_shards(self) -> list[int]:
        """Leave out a shard that waits for another, since its streams would delay that one's."""
        shards = []
        for shard in self.work.shards:
            shards.append(shard)
            if not (self._outputs.has_update_delay or self._is_computed(shard)):
                break
        return shards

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
        self._open_shards, self._started_slices = set(), set(self.sum_results)
        self._preempted_calls.clear()
        for shard in self._shards.values():
            shard.passes.started_count = shard.started_piece_count = 0

    def take_forward_call(self) -> StepTask | None:
        """With an update delay, forward passes come first, since they are furthest from the commit."""
        return self._take_shard_call(is_forward_only=True) if self._outputs.has_update_delay else None

    def take_calls(self, has_parent: bool) -> list[StepTask]:
        """Return all preempted calls, which so keep their order, or else at most one new call."""
        calls, self._preempted_calls = self._preempted_calls, []
        return calls or ([call] if (call := self._take_new_call(has_parent)) else [])

    def _take_new_call(self, has_parent: bool) -> StepTask | None:
        """Return the most urgent call whose inputs have arrived. Loading a sum needs the parent version."""
        return (
            self._take_sum_call(self._count_started_pieces(), has_parent)
            or self._take_shard_call()
            or self._take_sum_call(None, has_parent)
        )

    def handle_task(self, event: TaskFinished) -> None:
        match event.task:
            case StepTask() as call if event.result is PREEMPTED:
                call.is_preempted = False
                self._preempted_calls.append(call)
            case step_tasks.RunPass(shard) as task:
                self._shards[shard].passes.finish_pass(task, event.result)
            case step_tasks.ComputePiece(shard, slice_index):
                self._finish_piece(shard, slice_index, *event.result)
            case step_tasks.SumPieces(slice_index):
                payload, self.sum_results[slice_index] = event.result
                self.add_part((SUM_SHARD, slice_index), payload)
            case step_tasks.LoadSum():
                self._loaded_count += 1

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
        """Return those of the first shard whose next call is a piece, or `None` if there is none."""
        for index in self.work.shards if self.work.needs_pieces else ():
            if index in self._open_shards and not self._is_computed(index):
                shard = self._shards[index]
                if shard.passes.has_started_all and shard.started_piece_count < self._slice_count:
                    return shard.started_piece_count
        return None

    def _take_sum_call(self, piece_count: int | None, has_parent: bool) -> StepTask | None:
        """A piece has two transfers ahead and a sum one, so sums trail the `piece_count` started pieces."""
        parts, shards = self._outputs.parts, range(self._outputs.spec.shard_count)
        for index in self.work.slices if parts else ():
            if piece_count is not None and index + self._slice_count // 2 >= piece_count:
                break
            if index not in self._started_slices and all((shard, index) in parts for shard in shards):
                self._started_slices.add(index)
                return step_tasks.SumPieces(index, [parts[shard, index] for shard in shards])
        if has_parent and self._unloaded_slices and piece_count is None:
            index = self._unloaded_slices.pop(0)
            return step_tasks.LoadSum(index, parts[SUM_SHARD, index])
        return None

    def _take_shard_call(self, is_forward_only: bool = False) -> StepTask | None:
        piece_count, is_concurrent = (
            self._slice_count * self.work.needs_pieces,
            self._outputs.has_update_delay,
        )
        for index in self.work.shards:
            if index not in self._shards:
                self._shards[index] = _Shard(
                    PassRun(self._context, self._outputs, index, self._inputs[index])
                )
            shard = self._shards[index]
            has_started_all = shard.passes.has_started_all and shard.started_piece_count >= piece_count
            if has_started_all or self._is_computed(index):
                continue
            if index not in self._open_shards:
                if self.batch is None:
                    return None
                self._open_shards = {index, *(self._open_shards if is_concurrent else ())}
                shard.passes.started_count = shard.started_piece_count = 0
                return step_tasks.BeginShard(index, self.batch)
            if is_forward_only and shard.passes.has_started_forward:
                continue
            if shard.passes.has_started_all:
                shard.started_piece_count += 1
                return step_tasks.ComputePiece(index, shard.started_piece_count - 1)
            if (task := shard.passes.take_pass()) is not None or not is_concurrent:
                return task
        return None

    def _finish_piece(self, index: int, slice_index: int, payload: Buffer, digest: bytes) -> None:
        shard = self._shards[index]
        shard.piece_digests.setdefault(slice_index, digest)
        self.add_part((index, slice_index), payload)
        if len(shard.piece_digests) == self._slice_count:
            digests = shard.passes.compute_digests(has_reduction=False)
            self.shard_results[index] = ShardResult(index, *digests, tuple(shard.piece_digests.values()))
