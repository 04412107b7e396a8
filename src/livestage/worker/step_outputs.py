"""What a worker can send of one step: its streams, and the parts of a sharded step's gradient."""

from dataclasses import dataclass, field
from typing import NamedTuple

from livestage.protocol.digests import Buffer
from livestage.protocol.messages import MAIN_STREAM, Direction, GradientPart
from livestage.protocol.records import StepSpec
from livestage.protocol.schedule import get_shard_microbatches
from livestage.protocol.streams import PayloadStream

STEP_SLOT_COUNT = 2
"""The steps that can run at once."""
StreamPair = tuple[PayloadStream, PayloadStream]
"""Indexed by `Direction`."""


class StreamKey(NamedTuple):
    """Identifies a subscription, or a publication."""

    stream: int
    direction: Direction
    slot: int = 0


def create_streams() -> StreamPair:
    return PayloadStream(), PayloadStream()


def get_stream_microbatches(spec: StepSpec, stream: int) -> range:
    is_empty = (stream == MAIN_STREAM) == spec.is_sharded or stream >= spec.shard_count
    return range(0) if is_empty else get_shard_microbatches(spec, max(0, stream))


@dataclass(eq=False)
class StepOutputs:
    spec: StepSpec
    generation: int
    """`VERIFIED_GENERATION` once they match the commit record."""
    start_time: float
    streams: dict[int, StreamPair] = field(default_factory=dict)
    parts: dict[GradientPart, Buffer] = field(default_factory=dict)
    """Computed or received."""

    def __post_init__(self) -> None:
        self.has_update_delay = self.spec.full_plan.update_delay > 0
        streams = range(MAIN_STREAM, self.spec.shard_count)
        self._lengths = {stream: len(get_stream_microbatches(self.spec, stream)) for stream in streams}
        self._lengths[MAIN_STREAM] += not self.spec.is_skipped

    def get_stream_length(self, stream: int) -> int:
        """Return the payload count of the complete stream, in either direction."""
        return self._lengths.get(stream, 0)

    def get_slot(self, stream: int) -> int:
        """See `Subscribe.slot`. The main stream of a step follows the previous step's, so it needs one."""
        return self.spec.step % STEP_SLOT_COUNT if self.has_update_delay and stream != MAIN_STREAM else 0

    def get_payloads(self, stream: int, direction: Direction) -> list[Buffer]:
        return self.streams[stream][direction].payloads if stream in self.streams else []

    def is_complete(self, stream: int) -> bool:
        length = self.get_stream_length(stream)
        return all(len(self.get_payloads(stream, direction)) == length for direction in Direction)
