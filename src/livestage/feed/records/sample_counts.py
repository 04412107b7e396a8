"""The number and the sum of the samples that were read in each range of time, in the size of a cursor."""

import itertools
import math
from collections.abc import Sequence

HOUR_MS = 3_600_000
MAX_RANGE_COUNT = 64
UNMERGED_RANGE_COUNT = 3
"""Most late samples are recent, and their whole range is read again."""
SUM_TOLERANCE = 1e-8
"""Relative. A cursor has nine digits of a sum, and the server adds in another order."""


class SampleCounts:
    """Each range ends where the next one starts, at a full hour. The last one ends at the position."""

    def __init__(self, counts: dict[int, int], sums: dict[int, float] | None = None) -> None:
        self.counts = counts
        """By the range's start in milliseconds, in ascending order."""
        self.sums = {
            start: _discard_negative((sums or {}).get(start, math.nan if counts[start] else 0))
            for start in counts
        }
        """Of the values. It is NaN if it is unknown, or if negative values could amplify its rounding."""

    @classmethod
    def decode(cls, summary: str, last_count: int) -> "SampleCounts":
        ranges, _, sums = summary.partition("/")
        first_ms, *numbers = map(int, ranges.split())
        hours = itertools.accumulate(numbers[1::2], initial=first_ms // HOUR_MS)
        starts = [max(first_ms, hour * HOUR_MS) for hour in hours]
        summed_count, *totals = sums.split() or ["0"]
        # The last sum covers a whole block, and the position may be within it.
        summed_starts = starts if int(summed_count) == last_count else starts[:-1]
        counts = dict(zip(starts, [*numbers[::2], last_count], strict=True))
        return cls(counts, dict(zip(summed_starts, map(float, totals), strict=False)))

    def encode(self) -> str:
        """Return the first start, and then the count and the hours of each range but the last.

        A slash, the last count and all sums follow, which release 0.5.0 did not write.
        """
        pairs = itertools.pairwise(self.counts)
        ranges = (f"{self.counts[start]} {stop // HOUR_MS - start // HOUR_MS}" for start, stop in pairs)
        sums = (f"{total:.9g}" for total in self.sums.values())
        return " ".join([str(min(self.counts)), *ranges, f"/{self.counts[max(self.counts)]}", *sums])

    def has_other_sum(self, start_ms: int, total: float) -> bool:
        expected, min_difference = self.sums[start_ms], SUM_TOLERANCE * self.counts[start_ms]
        return abs(total - expected) > max(SUM_TOLERANCE * expected, min_difference)

    def add_samples(self, time_ms: int, count: int, values: Sequence[float] = (math.nan,)) -> int:
        """Return the earlier count of their range. No counted sample may be in a later hour."""
        if (start_ms := max(time_ms - time_ms % HOUR_MS, max(self.counts))) not in self.counts:
            self.counts[start_ms], self.sums[start_ms] = 0, 0.0
            if len(self.counts) > MAX_RANGE_COUNT:
                self._merge_ranges()
        self.counts[start_ms] += count
        self.sums[start_ms] += sum(map(_discard_negative, values))
        return self.counts[start_ms] - count

    def _merge_ranges(self) -> None:
        """Merge two empty ones, such as those that retention has deleted, or else the shortest two."""
        counts, starts = self.counts, list(self.counts)[: 1 - UNMERGED_RANGE_COUNT]
        triples = zip(starts, starts[1:], starts[2:], strict=False)
        first, second, _ = min(triples, key=lambda t: (t[2] - t[0]) * bool(counts[t[0]] + counts[t[1]]))
        counts[first] += counts.pop(second)
        self.sums[first] += self.sums.pop(second)


def _discard_negative(value: float) -> float:
    return value if value >= 0 else math.nan
