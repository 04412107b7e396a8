"""A time series on a regular grid of slots, stored sparsely so that a long gap costs no memory."""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from livestage.protocol.errors import InvalidInputError

SLOT_TOLERANCE = 0.1
"""A timestamp that is early by up to this fraction of the interval still belongs to its slot."""
MAX_SLOT = 2**53
MIN_TIMES_FOR_CONFLICT_CHECK = 8

FloatArray = NDArray[np.float64]
IndexArray = NDArray[np.int64]


@dataclass(frozen=True)
class Series:
    name: str
    slots: IndexArray
    """The observed slots, increasing from 0."""
    values: FloatArray
    interval_s: float | None
    """`None` if the source has only an index for time."""

    @property
    def slot_count(self) -> int:
        return int(self.slots[-1]) + 1 if len(self.slots) else 0

    def get_values(self, slots: IndexArray) -> tuple[FloatArray, NDArray[np.bool_]]:
        """Return the values at `slots`, and which were observed. A gap repeats the value before it."""
        indices = np.maximum(np.searchsorted(self.slots, slots, side="right") - 1, 0)
        return self.values[indices], self.slots[indices] == slots

    def get_split_slot(self, fraction: float) -> int:
        # The addend compensates for binary rounding in products such as 0.7 * 90.
        return int(fraction * self.slot_count + 1e-9)

    def select_prefix(self, fraction: float) -> "Series":
        """Return the observations in the first `fraction` of the slots."""
        count = np.searchsorted(self.slots, self.get_split_slot(fraction))
        return replace(self, slots=self.slots[:count], values=self.values[:count])

    def apply_log_scale(self) -> "Series":
        return replace(self, values=np.sign(self.values) * np.log1p(np.abs(self.values)))


def build_series(name: str, times: FloatArray, values: FloatArray, time_unit_s: float | None) -> Series:
    """Lay observations, in any order, on the grid of their median interval. Repeats are averaged."""
    order = np.argsort(times, kind="stable")
    times, values = times[order], values[order]
    differences = np.diff(times)
    _check_repeated_times(name, differences, values)
    positive = differences[differences > 0]
    if not len(positive):
        return Series(name, np.zeros(1, np.int64), np.array([values.mean()]), None)
    interval = float(np.quantile(positive, 0.5, method="lower"))
    offsets = np.floor((times - times[0]) / interval + SLOT_TOLERANCE)
    if offsets[-1] > MAX_SLOT:
        raise InvalidInputError(
            f"series {name}: times run from {times[0]} to {times[-1]} with an interval of {interval}, "
            f"which exceeds the limit of {MAX_SLOT} slots"
        )
    slots, starts, counts = np.unique(offsets.astype(np.int64), return_index=True, return_counts=True)
    means = np.add.reduceat(values, starts) / counts
    return Series(name, slots, means, interval * time_unit_s if time_unit_s else None)


def _check_repeated_times(name: str, time_differences: FloatArray, values: FloatArray) -> None:
    """Refuse to average what is evidently several series, or times that lost their precision."""
    is_repeat = time_differences == 0
    conflict_count = int(np.sum(is_repeat & (np.diff(values) != 0)))
    distinct_count = len(values) - int(is_repeat.sum())
    if conflict_count >= max(MIN_TIMES_FOR_CONFLICT_CHECK, distinct_count // 2):
        raise InvalidInputError(
            f"series {name}: {len(values)} rows have only {distinct_count} distinct times, and rows with the "
            "same time have different values. If the table has several series, pass --id-column; "
            "if another column has the exact time, pass --time-column"
        )
