"""What a worker can send of one step: its streams, and the parts of a sharded step's gradient."""

from dataclasses import dataclass, field

from livestage.protocol.digests import Buffer
from livestage.protocol.messages import MAIN_STREAM, Direction, GradientPart
from livestage.protocol.records import StepSpec
from livestage.protocol.schedule import get_shard_microbatches
from livestage.protocol.streams import PayloadStream

StreamPair = tuple[PayloadStream, PayloadStream]
"""Indexed by `Direction`."""


def create_streams() -> StreamPair:
    return PayloadStream(), PayloadStream()


def get_stream_microbatches(spec: StepSpec, stream: int) -> range:
    is_empty = (stream == MAIN_STREAM) == spec.is_sharded
    return range(0) if is_empty else get_shard_microbatches(spec, max(0, stream))


def get_stream_length(spec: StepSpec, stream: int) -> int:
    return len(get_stream_microbatches(spec, stream)) + (stream == MAIN_STREAM and not spec.is_skipped)


@dataclass(eq=False)
class StepOutputs:
    spec: StepSpec
    generation: int
    """`VERIFIED_GENERATION` once they match the commit record."""
    start_time: float
    streams: dict[int, StreamPair] = field(default_factory=dict)
    parts: dict[GradientPart, Buffer] = field(default_factory=dict)
    """Computed or received."""

    def get_payloads(self, stream: int, direction: Direction) -> list[Buffer]:
        return self.streams[stream][direction].payloads if stream in self.streams else []

    def is_complete(self, stream: int) -> bool:
        length = get_stream_length(self.spec, stream)
        return all(len(self.get_payloads(stream, direction)) == length for direction in Direction)
