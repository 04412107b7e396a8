"""Refuses a series whose observations evidently belong to several. The grid would average them."""

import re
import zlib

import numpy as np
from numpy.typing import NDArray

from livestage.feed.schema import SchemaError, format_setting
from livestage.forecasting.series import MIN_CONFLICT_COUNT, FloatArray, Grid

WINDOW_LENGTH = 48
MAX_COLLISION_SHARE = 0.4
"""Of any `WINDOW_LENGTH` consecutive observations. Two series that share all their slots have 0.5."""
CLOCK_CHANGE_S = 3600
MAX_ROUNDING_ERROR = 0.005
"""Of a value with three significant digits."""
MIN_JUMP_RATIO = 3.0
MAX_CORRECTED_SHARE = 1 / 3
"""Of a series' observations. Two series that were merged from their start have 0.5."""
STEM_LABEL_COUNT = 1 << 16

_NAME_TIMESTAMP = re.compile(r"(19|20)\d\d[-_]?\d\d[-_]?\d\d[-_T:\d]*|1\d{9}")


def compute_file_label(stem: str) -> int:
    """The high 16 bits identify the name without its timestamps, and the low ones the whole name."""
    device, file = (
        zlib.crc32(text.encode(errors="replace")) for text in (_NAME_TIMESTAMP.sub("", stem), stem)
    )
    return device % STEM_LABEL_COUNT * STEM_LABEL_COUNT + file % STEM_LABEL_COUNT


def check_files(name: str, grid: Grid, values: FloatArray, file_labels: NDArray[np.uint32]) -> None:
    """Refuse files that have different values in one slot, or that take turns.

    Exports that overlap agree, apart from their rounding and from a few revised rows.
    """
    is_switch = file_labels[1:] != file_labels[:-1]
    if np.count_nonzero(is_switch) < MIN_CONFLICT_COUNT:
        return
    is_turn = _mark_returns(file_labels) | _mark_returns(file_labels // STEM_LABEL_COUNT)
    if _is_dense(is_switch & _mark_distinct(grid.times, values) & (is_turn | (np.diff(grid.offsets) == 0))):
        raise SchemaError(
            f"several files have different values of series {name} in the same period. They are separate "
            "series (--id-column file, with the other ids), or parts of one (--merge-files)",
            format_setting("file_id", True),
            format_setting("file_id", False),
        )


def check_slots(name: str, times: FloatArray, offsets: FloatArray, values: FloatArray) -> None:
    """Refuse different values at one time, or values that differ much more within slots than between them.

    A repeated poll has another time, and a similar value. Local time repeats one hour each year.
    """
    is_shared = np.diff(offsets) == 0
    if np.count_nonzero(is_shared) < MIN_CONFLICT_COUNT:
        return
    differences, is_repeat = np.abs(np.diff(values)), np.diff(times) == 0
    slot_differences = np.abs(np.diff(values[np.append(True, ~is_shared)]))
    is_jump = differences > MIN_JUMP_RATIO * (slot_differences.mean() if len(slot_differences) else 0)
    is_collision = _mark_distinct(times, values) & (is_repeat | (is_shared & is_jump))
    if _is_dense(is_collision) and (
        np.ptp(times[1:][is_collision]) > CLOCK_CHANGE_S or is_shared.mean() > 1 / 3
    ):
        raise SchemaError(
            f"series {name}: {len(values)} rows have only {1 + np.count_nonzero(~is_shared)} distinct times, "
            "and rows with the same time have different values. If a column tells several series apart, pass "
            "--id-column. If another column has the exact time, pass --time-column. Otherwise the rows can "
            "be averaged",
            format_setting("duplicates", "mean"),
        )


def is_correction(times: FloatArray, values: FloatArray, is_superseded: NDArray[np.bool_]) -> bool:
    """Whether the values that were read last fit the rest of the series, which another device's need not."""
    if not 0 < is_superseded.mean() <= MAX_CORRECTED_SHARE:
        return False
    is_corrected = np.isin(times[~is_superseded], times[is_superseded])
    differences, is_edge = np.abs(np.diff(values[~is_superseded])), np.diff(is_corrected)
    if is_edge.all() or not is_edge.any():
        return False
    return bool(differences[is_edge].max() <= MIN_JUMP_RATIO * np.quantile(differences[~is_edge], 0.99))


def mark_undecided(grid: Grid, values: FloatArray) -> NDArray[np.bool_]:
    """Mark the observations in a stream's latest slots that have different values.

    Further rows can still lead to their refusal, so their mean is not yet used.
    """
    is_recent = np.arange(len(values)) >= len(values) - WINDOW_LENGTH
    is_recent |= grid.times >= grid.times[-1] - CLOCK_CHANGE_S
    is_collision = is_recent[1:] & (np.diff(grid.offsets) == 0) & _mark_distinct(grid.times, values)
    return np.isin(grid.offsets, grid.offsets[1:][is_collision])


def _mark_distinct(times: FloatArray, values: FloatArray) -> NDArray[np.bool_]:
    """Mark the later values that differ from an earlier one by more than their rounding.

    The values of one time are sorted, so adjacent ones are close if there are many. Each is compared with
    the first of its time, and that with its predecessor.
    """
    earlier = values[np.minimum(np.searchsorted(times, times[1:]), np.arange(len(times) - 1))]
    differences = np.abs(values[1:] - earlier)
    is_rounded = (differences < 1) & ((values[1:] % 1 == 0) != (earlier % 1 == 0))
    return np.asarray((differences > MAX_ROUNDING_ERROR * np.abs(values[1:])) & ~is_rounded)


def _is_dense(is_collision: NDArray[np.bool_]) -> bool:
    length = min(WINDOW_LENGTH, len(is_collision))
    totals = np.append(0, np.cumsum(is_collision))
    return bool((totals[length:] - totals[:-length]).max() >= MAX_COLLISION_SHARE * length)


def _mark_returns(labels: NDArray[np.uint32]) -> NDArray[np.bool_]:
    """Mark the changes to a label that occurred earlier."""
    is_first = np.zeros(len(labels), np.bool_)
    is_first[np.unique(labels, return_index=True)[1]] = True
    return np.asarray((labels[1:] != labels[:-1]) & ~is_first[1:])
