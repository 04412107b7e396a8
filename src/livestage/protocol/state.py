"""A stage's state as chunked bytes, and the executor interface that produces and consumes it."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Protocol

from msgspec import Struct

from livestage.protocol.digests import DIGEST_SIZE, Buffer, compute_digest
from livestage.protocol.errors import CorruptDataError
from livestage.protocol.records import Reduction, StepSpec

MIN_CHUNK_SIZE = 16 << 10
MAX_CHUNK_SIZE = 1 << 20
_TARGET_CHUNK_COUNT = 256


def choose_chunk_size(image_size: int) -> int:
    """Return the chunk size of an image: a power of two that gives a few hundred chunks or more."""
    return min(
        MAX_CHUNK_SIZE, max(MIN_CHUNK_SIZE, 1 << (image_size // _TARGET_CHUNK_COUNT // 2).bit_length())
    )


class StateDescriptor(Struct, frozen=True, array_like=True):
    """The chunk digests of a state image. Its own digest is the state digest in commit records."""

    size: int
    chunk_digests: bytes
    """`DIGEST_SIZE` bytes per chunk."""

    @property
    def chunk_size(self) -> int:
        return choose_chunk_size(self.size)

    @property
    def chunk_count(self) -> int:
        return len(self.chunk_digests) // DIGEST_SIZE

    def get_chunk_digest(self, index: int) -> bytes:
        return self.chunk_digests[index * DIGEST_SIZE : (index + 1) * DIGEST_SIZE]

    def get_chunk_range(self, index: int) -> slice:
        chunk_size = self.chunk_size
        return slice(index * chunk_size, min(self.size, (index + 1) * chunk_size))

    def find_equal_chunks(self, other: "StateDescriptor") -> list[int]:
        indexes = range(min(self.chunk_count, other.chunk_count))
        return [index for index in indexes if self.get_chunk_digest(index) == other.get_chunk_digest(index)]

    def compute_state_digest(self) -> bytes:
        return compute_digest(self.size.to_bytes(8, "little") + self.chunk_digests)


def describe_state(data: Buffer) -> StateDescriptor:
    """Hash every chunk of `data`."""
    view = memoryview(data)
    chunk_size = choose_chunk_size(len(view))
    offsets = range(0, len(view), chunk_size)
    return StateDescriptor(len(view), b"".join(compute_digest(view[at : at + chunk_size]) for at in offsets))


@dataclass(frozen=True, eq=False)
class StateImage:
    """An immutable copy of a stage's state. `data` stays valid while it or any slice of it is referenced."""

    descriptor: StateDescriptor
    data: memoryview

    def is_chunk_intact(self, index: int) -> bool:
        chunk = self.data[self.descriptor.get_chunk_range(index)]
        return compute_digest(chunk) == self.descriptor.get_chunk_digest(index)

    def check_chunks(self) -> None:
        if (index := self.find_corrupt_chunk()) is not None:
            raise CorruptDataError(f"chunk {index} of the state in memory does not match its digest")

    def find_corrupt_chunk(self) -> int | None:
        indexes = range(self.descriptor.chunk_count)
        return next((index for index in indexes if not self.is_chunk_intact(index)), None)


class StageExecutor(Protocol):
    """One stage's tensor math. All methods block, and one thread calls them.

    A step is `begin_step`; `forward` and `backward` in the order of `schedule.iterate_passes`;
    `finish_backward`; `apply`. Payloads at the ends of the pipeline are empty, and a returned
    payload is never modified later. A skipped step is `begin_step`, then `apply(Reduction())`.
    Exceptions of model code propagate, after which the caller uses `abort_step` or `load`.

    In a sharded step, `begin_step` gets an empty batch and starts no shard. A shard is `begin_shard`; its
    passes; `compute_piece` for each slice in order. `finish_backward` is not used. A step computes any number
    of shards, one at a time, and can leave one unfinished. `sum_pieces` and `load_sum` can come at any time
    between `begin_step` and `apply`, which needs every sum loaded. For a malformed payload they raise
    `CorruptDataError` and change nothing. A later `load_sum` of a slice replaces the earlier one.
    """

    def prepare(self) -> None:
        """Build the module and optimizer, and leave memory for the image of a later `load`. Idempotent."""

    def initialize(self) -> bytes:
        """Set the state to version 0, from the job's seed, and return its state digest."""

    def load(self, image: StateImage) -> None:
        """Replace the state with `image`, discarding any step in progress. The caller checked `image`."""

    def capture(self) -> StateImage:
        """Return the image of the last applied or loaded version. This takes no time and copies nothing.

        The descriptor is the one computed when that version was applied, so a later memory fault
        shows as a chunk that does not match it.
        """

    def begin_step(self, spec: StepSpec, batch: Buffer) -> None:
        """Start a step. `batch` is empty except on the first and the last stage."""

    def forward(self, index: int, activation: Buffer) -> Buffer:
        """Return the activation payload for the next stage."""

    def backward(self, index: int, gradient: Buffer) -> Buffer:
        """Return the gradient payload for the previous stage."""

    def finish_backward(self) -> Reduction:
        """Complete the weight gradients. Return this stage's squared norm and, if it is last, the loss."""

    def apply(self, total: Reduction) -> bytes:
        """Clip and apply the update, or skip it if `total` is not finite. Return the new state digest."""

    def abort_step(self) -> None:
        """Discard the step in progress, if any, and restore the buffers that it changed."""

    def begin_shard(self, shard: int, batch: Buffer) -> None:
        """Start a shard from the parent version's buffers and attributes. `batch` is the whole step's."""

    def compute_piece(self, slice_index: int) -> Buffer:
        """Return a slice of the shard's encoded gradient. Slices also carry loss, buffers and attributes."""

    def sum_pieces(self, slice_index: int, pieces: Sequence[Buffer]) -> Buffer:
        """Return the encoded sum of all shards' pieces, given in shard order."""

    def load_sum(self, slice_index: int, payload: Buffer) -> Reduction:
        """Keep a sum for `apply`, and return the `Reduction` at its start. These add in slice order."""
