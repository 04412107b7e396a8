"""The number of samples that were read in each range of time, in a size that a cursor has room for."""

import itertools

HOUR_MS = 3_600_000
MAX_RANGE_COUNT = 64
UNMERGED_RANGE_COUNT = 3
"""Most late samples are recent, and their whole range is read again."""


class SampleCounts:
    """Each range ends where the next one starts, at a full hour. The last one ends at the position."""

    def __init__(self, counts: dict[int, int]) -> None:
        self.counts = counts
        """By the range's start in milliseconds, in ascending order."""

    @classmethod
    def decode(cls, summary: str, last_count: int) -> "SampleCounts":
        first_ms, *numbers = map(int, summary.split())
        hours = itertools.accumulate(numbers[1::2], initial=first_ms // HOUR_MS)
        starts = [max(first_ms, hour * HOUR_MS) for hour in hours]
        return cls(dict(zip(starts, [*numbers[::2], last_count], strict=True)))

    def encode(self) -> str:
        """Return the first start, and then the count and the hours of each range but the last."""
        pairs = itertools.pairwise(self.counts)
        ranges = (f"{self.counts[start]} {stop // HOUR_MS - start // HOUR_MS}" for start, stop in pairs)
        return " ".join([str(min(self.counts)), *ranges])

    def add_samples(self, time_ms: int, count: int) -> int:
        """Return the earlier count of their range. No counted sample may be in a later hour."""
        if (start_ms := max(time_ms - time_ms % HOUR_MS, max(self.counts))) not in self.counts:
            self.counts[start_ms] = 0
            if len(self.counts) > MAX_RANGE_COUNT:
                self._merge_ranges()
        self.counts[start_ms] += count
        return self.counts[start_ms] - count

    def _merge_ranges(self) -> None:
        """Merge two empty ones, such as those that retention has deleted, or else the shortest two."""
        counts, starts = self.counts, list(self.counts)[: 1 - UNMERGED_RANGE_COUNT]
        triples = zip(starts, starts[1:], starts[2:], strict=False)
        first, second, _ = min(triples, key=lambda t: (t[2] - t[0]) * bool(counts[t[0]] + counts[t[1]]))
        counts[first] += counts.pop(second)
