"""The executor calls of a step. A call that yields a piece or a sum hashes it, off the protocol thread."""

from dataclasses import dataclass

from livestage.protocol.digests import Buffer, compute_digest, compute_stream_digest
from livestage.protocol.executors import ExecutorCall
from livestage.protocol.messages import Direction
from livestage.protocol.records import Reduction, StepSpec
from livestage.protocol.shards import SumResult
from livestage.protocol.state import StageExecutor, StateImage, describe_state
from livestage.worker.actions import ComputeTask


class StepTask(ComputeTask):
    """A call that changes the executor's state."""

    step = 0
    """Set when the task starts, if it belongs to a step."""

    @property
    def is_preemptible(self) -> bool:
        """Whether a forward pass of another shard or step may run first, although it is queued later."""
        return isinstance(self, ComputePiece | SumPieces | LoadSum)

    def get_open_shard(self) -> int | None:
        """Return the shard that the call continues."""
        return None


@dataclass(eq=False)
class BeginStep(StepTask):
    spec: StepSpec
    batch: Buffer

    def run(self, executor: StageExecutor) -> None:
        executor.begin_step(self.spec, self.batch)


@dataclass(eq=False)
class BeginShard(StepTask):
    shard: int
    batch: Buffer

    def run(self, executor: StageExecutor) -> None:
        executor.begin_shard(self.shard, self.batch)

    def describe_call(self) -> ExecutorCall:
        return ExecutorCall("begin_shard", self.shard, [self.batch])


@dataclass(eq=False)
class RunPass(StepTask):
    stream: int
    direction: Direction
    microbatch: int
    payload: Buffer

    @property
    def is_preemptible(self) -> bool:
        return self.direction is Direction.BACKWARD

    def get_open_shard(self) -> int:
        return self.stream

    def run(self, executor: StageExecutor) -> Buffer:
        run_pass = executor.forward if self.direction is Direction.FORWARD else executor.backward
        return run_pass(self.microbatch, self.payload)

    def describe_call(self) -> ExecutorCall:
        return ExecutorCall(
            "forward" if self.direction is Direction.FORWARD else "backward", self.microbatch, [self.payload]
        )


class FinishBackward(StepTask):
    def run(self, executor: StageExecutor) -> Reduction:
        return executor.finish_backward()

    def describe_call(self) -> ExecutorCall:
        return ExecutorCall("finish_backward")


@dataclass(eq=False)
class ComputePiece(StepTask):
    shard: int
    slice_index: int

    def get_open_shard(self) -> int:
        return self.shard

    def run(self, executor: StageExecutor) -> tuple[Buffer, bytes]:
        piece = executor.compute_piece(self.slice_index)
        return piece, compute_digest(piece)

    def describe_call(self) -> ExecutorCall:
        return ExecutorCall("compute_piece", self.slice_index)


@dataclass(eq=False)
class SumPieces(StepTask):
    slice_index: int
    pieces: list[Buffer]

    def run(self, executor: StageExecutor) -> tuple[Buffer, SumResult]:
        input_digest = compute_stream_digest(self.pieces)
        payload = executor.sum_pieces(self.slice_index, self.pieces)
        return payload, SumResult(self.slice_index, input_digest, compute_digest(payload))

    def describe_call(self) -> ExecutorCall:
        return ExecutorCall("sum_pieces", self.slice_index, self.pieces)


@dataclass(eq=False)
class LoadSum(StepTask):
    slice_index: int
    payload: Buffer

    def run(self, executor: StageExecutor) -> Reduction:
        return executor.load_sum(self.slice_index, self.payload)

    def describe_call(self) -> ExecutorCall:
        return ExecutorCall("load_sum", self.slice_index, [self.payload])


@dataclass(eq=False)
class ApplyUpdate(StepTask):
    total: Reduction

    def run(self, executor: StageExecutor) -> StateImage:
        executor.apply(self.total)
        return executor.capture()


@dataclass(eq=False)
class RestoreImage(ApplyUpdate):
    data: Buffer

    def run(self, executor: StageExecutor) -> StateImage:
        executor.load(StateImage(describe_state(self.data), memoryview(self.data)))
        return executor.capture()
