"""Finds a 32-bit counter that gains over 2^32 in every poll.

Its own values at regular times are exactly those of a slower counter. The evidence is in other columns of the
same interface, or in the lateness of polls.
"""

import re
from collections.abc import Iterable

import numpy as np

from livestage.forecasting import counters
from livestage.forecasting.classification import SeriesSample
from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray

MIN_PACKET_OCTETS = 20
"""An IPv4 header."""
MIN_SIGNIFICANCE = 8.0
"""In standard errors."""
MAX_WRAPS_PER_POLL = 100
"""Hiding more needs a rate that is constant within 1%. A steeper slope means that load delays the polls."""

_MODULUS = counters.COUNTER_MODULI[0]
_OCTETS_NAME = re.compile(r"(.*)if(in|out)octets(.*)")


def get_evidence_kind(name: str, other_name: str) -> str | None:
    """Return `octets` or `pkts` if the column `other_name` counts the traffic of the 32-bit column `name`."""
    if not (match := _OCTETS_NAME.fullmatch(name.replace("_", ""))):
        return None
    prefix, direction, suffix = map(re.escape, match.groups())
    pattern = rf"{prefix}if(?:hc{direction}(octets)|(?:hc)?{direction}[a-z]*(pkts)){suffix}"
    other = re.fullmatch(pattern, other_name.replace("_", ""))
    return (other[1] or other[2]) if other else None


class EvidenceIndex:
    """Counters by each possible prefix and suffix, so that a wide table needs no comparison of all pairs."""

    def __init__(self, counter_names: Iterable[str]) -> None:
        self._names: dict[tuple[str, str], list[str]] = {}
        for name in counter_names:
            text = name.replace("_", "")
            for start in re.finditer("if", text):
                for end in re.finditer("octets|pkts", text):
                    self._names.setdefault((text[: start.start()], text[end.end() :]), []).append(name)

    def find_evidence(self, name: str) -> dict[str, str]:
        """Return the kind of each counter that counts the traffic of the 32-bit column `name`."""
        match = _OCTETS_NAME.fullmatch(name.replace("_", ""))
        candidates = self._names.get((match[1], match[3]), []) if match else []
        return {other: kind for other in candidates if (kind := get_evidence_kind(name, other))}


def is_slower_than(sample: SeriesSample, other: SeriesSample, kind: str) -> bool:
    """Whether the increases of `sample` lack wraps that `other`, a counter of `kind`, shows."""
    times, indices, other_indices = np.intersect1d(sample.times, other.times, return_indices=True)
    if len(times) <= MIN_CONFLICT_COUNT or sample.values.max() >= _MODULUS:
        return False
    increases = counters.compute_increases(times, sample.values[indices])
    other_increases = counters.compute_increases(times, other.values[other_indices])
    bounds = other_increases - _MODULUS / 2 if kind == "octets" else MIN_PACKET_OCTETS * other_increases
    # An agent updates its counters at different times, so a few packets in a quiet poll are no evidence.
    is_slower = (increases > 0) & (increases < bounds) & (other_increases > _MODULUS / 2**16)
    return bool(np.count_nonzero(is_slower) >= MIN_CONFLICT_COUNT)


def gains_more_in_late_polls(times: FloatArray, values: FloatArray) -> bool:
    """Whether the increase per second of lateness is that of a counter with further wraps."""
    if not _MODULUS / 8 < values.max() < _MODULUS:
        return False
    durations, shares = np.diff(times), np.diff(values) / _MODULUS % 1
    interval = np.median(durations)
    is_valid = (np.abs(durations - interval) < interval / 2) & (values[1:] > 0) & (values[:-1] > 0)
    # Differences of adjacent polls remove the daily cycle.
    delays, gains = np.diff(durations[is_valid]) / interval, np.diff(shares[is_valid])
    if np.count_nonzero(delays) < 2 * MIN_CONFLICT_COUNT:
        return False
    slope = delays @ gains / (delays @ delays)
    residuals = gains - slope * delays
    error = max(np.std(residuals) * np.linalg.norm(delays), np.linalg.norm(residuals * delays)) / (
        delays @ delays
    )
    # A poll that its own load delays also gains more. But only wraps make the poll after it gain less.
    lateness = durations[is_valid] / interval - 1
    regressors = np.column_stack([lateness[1:], -lateness[:-1]])
    _, next_poll_slope = np.linalg.lstsq(regressors, gains, rcond=1e-3)[0]
    max_share = shares[is_valid].max()
    return bool(
        max_share + max(0.5, MIN_SIGNIFICANCE * error) < slope <= MAX_WRAPS_PER_POLL
        and max_share + 0.5 < next_poll_slope
    )
