"""A stage's trainable parameters as one flat gradient, and its division into slices."""

from collections.abc import Sequence
from dataclasses import dataclass

from torch import nn

from livestage.compute.step.gradient_codec import BLOCK_ELEMENT_COUNT


@dataclass(frozen=True, eq=False)
class Segment:
    """The elements from `start` to `stop` of one parameter, which lie in one slice."""

    parameter: nn.Parameter
    start: int
    stop: int
    offset: int
    """The index of element `start` in the flat gradient."""

    @property
    def element_count(self) -> int:
        return self.stop - self.start


class FlatGradient:
    """Each parameter and each slice starts at a codec block. A slice of a small stage can be empty."""

    def __init__(self, parameters: Sequence[nn.Parameter], slice_count: int) -> None:
        block_counts = [-(-parameter.numel() // BLOCK_ELEMENT_COUNT) for parameter in parameters]
        slice_size = max(1, -(-sum(block_counts) // slice_count)) * BLOCK_ELEMENT_COUNT
        self.slices: list[list[Segment]] = [[] for _ in range(slice_count)]
        self.segments: dict[nn.Parameter, list[Segment]] = {parameter: [] for parameter in parameters}
        offset = 0
        for parameter, block_count in zip(parameters, block_counts, strict=True):
            start = 0
            while start < parameter.numel():
                slice_index = (offset + start) // slice_size
                stop = min(parameter.numel(), (slice_index + 1) * slice_size - offset)
                segment = Segment(parameter, start, stop, offset + start)
                self.slices[slice_index].append(segment)
                self.segments[parameter].append(segment)
                start = stop
            offset += block_count * BLOCK_ELEMENT_COUNT
