"""Estimates how fast a log grows from its commit times, so a restart or a refill changes nothing."""

import bisect
from typing import NamedTuple

from livestage.storage import log_format
from livestage.storage.log_segments import LogSegments

WINDOW_S = 86400.0
MIN_DURATION_S = 60.0
SAMPLE_COUNT = 64


class LogGrowth(NamedTuple):
    bytes_per_s: float = 0.0
    daily_bytes: int = 0
    """Added within `WINDOW_S`. A younger log is not extrapolated."""


def estimate_growth(segments: LogSegments, first_step: int, last_step: int, unix_time: float) -> LogGrowth:
    def read_commit_time(step: int) -> float:
        return segments.read_record(step).committed_unix_s

    starts = range(first_step, last_step + 1, log_format.STEPS_PER_SEGMENT)
    if not starts:
        return LogGrowth()
    starts = starts[max(0, bisect.bisect(starts, unix_time - WINDOW_S, key=read_commit_time) - 1) :]
    sample = starts[:-1][:: 1 + len(starts) // SAMPLE_COUNT]
    mean_size = sum(map(segments.get_segment_size, sample)) / max(1, len(sample))
    byte_count = mean_size * (len(starts) - 1) + segments.get_segment_size(starts[-1])
    duration_s = max(MIN_DURATION_S, unix_time - read_commit_time(starts[0]))
    return LogGrowth(byte_count / duration_s, round(byte_count * min(1.0, WINDOW_S / duration_s)))
