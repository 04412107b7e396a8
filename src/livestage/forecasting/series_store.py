"""Holds the observations of all series in two arrays.

A series is a sorted set of (time, value). So adding an observation again changes nothing, and a late one is
inserted. Each series has a contiguous segment of the arrays, with spare capacity at its end. No operation
loops over observations or series in Python.

Of the values of one time, all but the one that was read last are marked as superseded. They stay, since many
of them show that two series were merged. But a file that is read again after an edit deletes its old ones.
A series of a known column has one value for each time instead, which a later observation replaces.
"""

import zlib
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from livestage.forecasting.series import FloatArray, IndexArray

MIN_SPARE_CAPACITY = 4
SPARE_CAPACITY_DIVISOR = 8
"""A segment that moves, and an array that is replaced, get this fraction of their size as spare capacity."""
MAX_MOVED_COUNT = 1 << 18
_ANY_VALUE = -np.inf
"""A point with this value precedes and matches every stored point of its time."""
_FILE_BITS = np.uint64((1 << 48) - 1)
_PARTITION_BITS = np.uint64(((1 << 15) - 1) << 48)
_SUPERSEDED_BIT = np.uint64(1 << 63)

PointArray = NDArray[np.complex128]
"""Time + 1j * value. NumPy orders complex numbers by their real part, and then by their imaginary part."""
LabelArray = NDArray[np.uint64]
"""See `create_label`."""
Mask = NDArray[np.bool_]


class Observations(NamedTuple):
    series_indices: IndexArray
    points: PointArray
    file_labels: LabelArray
    """Of the file that first had the observation. They are no part of its identity."""

    def select(self, indices: IndexArray | Mask | slice) -> "Observations":
        return Observations(self.series_indices[indices], self.points[indices], self.file_labels[indices])


class SeriesStore:
    def __init__(self, max_count: int | None = None) -> None:
        """With `max_count`, each series retains only that many of its latest observations.

        Those of a known column count only up to the latest time of the other series.
        """
        self.counts: IndexArray = np.zeros(0, np.int64)
        """Of the retained observations, by series index. It may be longer than the number of series."""
        self.is_known: Mask = np.zeros(0, np.bool_)
        """Whether a series is a known column's. The owner sets it before the series' first observation."""
        self.revised_count = 0
        """The observations of known columns that have replaced another value."""
        self.expired_count = 0
        """The added observations that were older than all retained ones of their full series."""
        self.max_count = max_count or np.iinfo(np.int64).max
        self._starts: IndexArray = np.zeros(0, np.int64)
        self._capacities: IndexArray = np.zeros(0, np.int64)
        self._points: PointArray = np.zeros(1, np.complex128)
        self._file_labels: LabelArray = np.zeros(1, np.uint64)
        self._allocated_count = 0
        self._latest_time = -np.inf
        """Of the series that are not known columns."""

    def reserve_series(self, series_count: int) -> None:
        """Make the series indices below `series_count` valid."""
        if series_count > len(self.counts):
            padding = (0, 2 * series_count - len(self.counts))
            self.counts, self._starts, self._capacities = (
                np.pad(array, padding) for array in (self.counts, self._starts, self._capacities)
            )
            self.is_known = np.pad(self.is_known, padding)

    def limit_count(self, max_count: int) -> None:
        """From now on, each series retains at most its latest `max_count` observations."""
        if max_count < self.max_count:
            self.max_count = max_count
            self._evict_observations(np.flatnonzero(self.counts > max_count))

    def get_observations(self, series_index: int) -> tuple[FloatArray, FloatArray, NDArray[np.uint32]]:
        """Return copies of the sorted times, the values and the file labels."""
        segment = slice(start := self._starts[series_index], start + self.counts[series_index])
        points = self._points[segment]
        return points.real.copy(), points.imag.copy(), self._file_labels[segment].astype(np.uint32)

    def mark_superseded(self, series_index: int) -> Mask:
        """Mark the observations of `get_observations` whose time has a value that was read later."""
        start = self._starts[series_index]
        return np.asarray(self._file_labels[start : start + self.counts[series_index]] >= _SUPERSEDED_BIT)

    def get_last_times(self, series_indices: IndexArray) -> FloatArray:
        """None of the series is empty."""
        return self._points[self._starts[series_indices] + self.counts[series_indices] - 1].real

    def discard_before(self, series_index: int, time: float) -> None:
        count = self.get_observations(series_index)[0].searchsorted(time)
        self._starts[series_index] += count
        self.counts[series_index] -= count
        self._capacities[series_index] -= count

    def export_observations(self, series_indices: IndexArray) -> Observations:
        counts = self.counts[series_indices]
        indices = _expand_ranges(self._starts[series_indices], counts)
        return Observations(
            np.repeat(series_indices, counts), self._points[indices], self._file_labels[indices]
        )

    def mark_stored(self, observations: Observations) -> Mask:
        """An observation of a known column is stored if its time is, with any value."""
        return self._find_offsets(self._mask_known_values(observations))[1]

    def add_observations(self, observations: Observations, is_in_read_order: bool = True) -> Mask:
        """Mark the observations that were new and are retained. Of equal ones, that is the first.

        Without `is_in_read_order`, they supersede nothing, as those of `export_observations` must not.
        """
        is_known, items = self.is_known[observations.series_indices], self._mask_known_values(observations)
        self._latest_time = observations.points.real.max(where=~is_known, initial=self._latest_time)
        items = items.select(order := _sort_observations(items))
        offsets, is_repeat = self._find_offsets(items)
        is_repeat[1:] |= (np.diff(items.series_indices) == 0) & (items.points[1:] == items.points[:-1])
        is_revision = np.zeros(len(order), np.bool_)
        is_revision[order] = self._mark_repeated_times(items, offsets) if is_in_read_order else False
        is_retained = self._insert_observations(items.select(~is_repeat), offsets[~is_repeat])
        self.expired_count += int(np.count_nonzero(~is_retained))
        is_new = np.zeros(len(order), np.bool_)
        is_new[order[~is_repeat]] = is_retained
        self._replace_known_values(observations.select(is_known))
        self._supersede_values(observations.select(is_revision & ~is_known))
        return is_new

    def _mark_repeated_times(self, items: Observations, offsets: IndexArray) -> Mask:
        """Mark the sorted `items` whose time is stored, or is that of another item."""
        times, counts = items.points.real, self.counts[items.series_indices]
        indices = self._starts[items.series_indices] + offsets
        is_repeated = (offsets > 0) & (self._points.real[indices - 1] == times)
        is_repeated |= (offsets < counts) & (self._points.take(indices, mode="clip").real == times)
        is_pair = (np.diff(items.series_indices) == 0) & (np.diff(times) == 0)
        is_repeated[1:] |= is_pair
        is_repeated[:-1] |= is_pair
        return np.asarray(is_repeated)

    def _supersede_values(self, observations: Observations) -> None:
        """`observations` were added, and are in the order of reading."""
        if not len(observations.points):
            return
        offsets, is_stored = self._find_offsets(observations)
        items, offsets = observations.select(is_stored), offsets[is_stored]
        indices, labels = self._starts[items.series_indices] + offsets, self._file_labels
        own = np.flatnonzero((labels[indices] ^ items.file_labels) & _FILE_BITS == 0)
        own = own[_find_last_items(indices[own])]
        labels[indices[own]] = items.file_labels[own]
        times, counts = items.points.real, self.counts[items.series_indices]
        has_others = (offsets > 0) & (self._points.real[indices - 1] == times)
        has_others |= (offsets + 1 < counts) & (self._points.take(indices + 1, mode="clip").real == times)
        items, indices = items.select(has_others), indices[has_others]
        first_offsets, stop_offsets = (
            self._find_offsets(items._replace(points=create_points(times[has_others], value)))[0]
            for value in (_ANY_VALUE, np.inf)
        )
        lasts = _find_last_items(firsts := self._starts[items.series_indices] + first_offsets)
        sizes = (stop_offsets - first_offsets)[lasts]
        members = _expand_ranges(firsts[lasts], sizes)
        labels[members] |= _SUPERSEDED_BIT
        labels[indices[lasts]] &= ~_SUPERSEDED_BIT
        differences = labels[members] ^ np.repeat(items.file_labels[lasts], sizes)
        is_edited = (differences & _FILE_BITS == 0) & (differences & _PARTITION_BITS != 0)
        self._delete_points(np.repeat(items.series_indices[lasts], sizes)[is_edited], members[is_edited])

    def _delete_points(self, series_indices: IndexArray, indices: IndexArray) -> None:
        """`indices` increase. Only the stored points after them move."""
        series, firsts, deleted_counts = np.unique(series_indices, return_index=True, return_counts=True)
        tail_counts = self._starts[series] + self.counts[series] - indices[firsts]
        old = _expand_ranges(indices[firsts], tail_counts)
        old, new = old[~np.isin(old, indices)], _expand_ranges(indices[firsts], tail_counts - deleted_counts)
        self._points[new], self._file_labels[new] = self._points[old], self._file_labels[old]
        self.counts[series] -= deleted_counts

    def _replace_known_values(self, observations: Observations) -> None:
        """Give each stored time the last value that `observations`, all of known columns, have for it."""
        if not len(observations.points):
            return
        offsets, is_stored = self._find_offsets(self._mask_known_values(observations))
        indices = (self._starts[observations.series_indices] + offsets)[is_stored]
        order = np.argsort(indices, kind="stable")
        indices, values = indices[order], observations.points.imag[is_stored][order]
        is_first, is_last = np.diff(indices, prepend=-1) != 0, np.diff(indices, append=-1) != 0
        earlier = np.where(is_first, self._points.imag[indices], np.roll(values, 1))
        self.revised_count += int(np.count_nonzero((earlier != values) & (earlier != _ANY_VALUE)))
        self._points.imag[indices[is_last]] = values[is_last]

    def _mask_known_values(self, observations: Observations) -> Observations:
        if not (is_known := self.is_known[observations.series_indices]).any():
            return observations
        values = np.where(is_known, _ANY_VALUE, observations.points.imag)
        return observations._replace(points=create_points(observations.points.real, values))

    def _find_offsets(self, observations: Observations) -> tuple[IndexArray, Mask]:
        """Return the number of smaller points in each observation's series, and whether it is stored."""
        points = observations.points
        starts, counts = self._starts[observations.series_indices], self.counts[observations.series_indices]
        low, high = counts.copy(), counts.copy()
        active = late = np.flatnonzero((counts > 0) & (points <= self._points[starts + counts - 1]))
        low[late] = 0
        while len(active):
            middle = (low[active] + high[active]) // 2
            is_after = self._points[starts[active] + middle] < points[active]
            low[active[is_after]], high[active[~is_after]] = middle[is_after] + 1, middle[~is_after]
            active = active[low[active] < high[active]]
        is_stored = np.zeros(len(points), np.bool_)
        found, points = self._points[starts[late] + low[late]], points[late]
        is_stored[late] = (found == points) | ((found.real == points.real) & (points.imag == _ANY_VALUE))
        return low, is_stored

    def _insert_observations(self, items: Observations, offsets: IndexArray) -> Mask:
        """`items` are new and sorted. Only the stored points after them move. Mark the retained `items`."""
        series, firsts, added_counts = np.unique(items.series_indices, return_index=True, return_counts=True)
        counts = self.counts[series] + added_counts
        self._reserve_capacity(series, counts)
        final_offsets = offsets + np.arange(len(offsets)) - np.repeat(firsts, added_counts)
        targets = self._starts[items.series_indices] + final_offsets
        tail_starts, tail_counts = (
            self._starts[series] + offsets[firsts],
            self.counts[series] - offsets[firsts],
        )
        if tail_counts.any():
            merged = _expand_ranges(tail_starts, tail_counts + added_counts)
            old, new = _expand_ranges(tail_starts, tail_counts), merged[~np.isin(merged, targets)]
            self._points[new], self._file_labels[new] = self._points[old], self._file_labels[old]
        self._points[targets], self._file_labels[targets] = items.points, items.file_labels
        self.counts[series] = counts
        evicted_counts = self._evict_observations(series)
        return np.asarray(final_offsets >= np.repeat(evicted_counts, added_counts))

    def _evict_observations(self, series: IndexArray) -> IndexArray:
        evicted_counts = np.maximum(self.counts[series] - self.max_count, 0)
        if len(known := np.flatnonzero(self.is_known[series] & (evicted_counts > 0))):
            limits = np.full(len(known), complex(self._latest_time, np.inf))
            past_counts, _ = self._find_offsets(
                Observations(series[known], limits, np.zeros(len(known), np.uint64))
            )
            evicted_counts[known] = np.maximum(past_counts - self.max_count, 0)
        self.counts[series] -= evicted_counts
        self._starts[series] += evicted_counts
        self._capacities[series] -= evicted_counts
        return evicted_counts

    def _reserve_capacity(self, series: IndexArray, counts: IndexArray) -> None:
        """Move the segments that cannot hold `counts` to the end of the arrays, or all to new arrays."""
        is_full = counts > self._capacities[series]
        if not is_full.any():
            return
        series, counts = series[is_full], counts[is_full]
        self._capacities[series] = counts + counts // SPARE_CAPACITY_DIVISOR + MIN_SPARE_CAPACITY
        points, file_labels = self._points, self._file_labels
        if self._allocated_count + self._capacities[series].sum() > len(points):
            series, self._allocated_count = np.argsort(self._starts, kind="stable"), 0
            size = (capacity := int(self._capacities.sum())) + capacity // SPARE_CAPACITY_DIVISOR
            self._points, self._file_labels = np.zeros(size, np.complex128), np.zeros(size, np.uint64)
        ends = self._allocated_count + np.cumsum(self._capacities[series])
        old_starts, counts = self._starts[series], self.counts[series]
        self._starts[series], self._allocated_count = ends - self._capacities[series], int(ends[-1])
        bounds = np.flatnonzero(np.diff(np.cumsum(counts) // MAX_MOVED_COUNT)) + 1
        for part in reversed(np.split(np.arange(len(series)), bounds)):
            old, new = (
                _expand_ranges(item, counts[part]) for item in (old_starts[part], self._starts[series[part]])
            )
            self._points[new], self._file_labels[new] = points[old], file_labels[old]
            if points is not self._points and len(old):  # Both arrays are never whole at once.
                for array in (points, file_labels):
                    array.resize(old[0], refcheck=False)


def _sort_observations(observations: Observations) -> IndexArray:
    """Return their stable order by series and point. Each series' points usually arrive in order."""
    series_indices, points, _ = observations
    order = np.argsort(series_indices, kind="stable")
    if ((np.diff(series_indices[order]) == 0) & (np.diff(points.real[order]) <= 0)).any():
        return np.lexsort((points.imag, points.real, series_indices))
    return order


def create_label(file_label: int, source_name: str, partition: str) -> int:
    """From the low bits: 32 of `file_label`, 16 of the name, 15 of the partition, and `_SUPERSEDED_BIT`."""
    name_hash, partition_hash = (
        zlib.crc32(text.encode(errors="replace")) for text in (source_name, partition)
    )
    return file_label | name_hash % (1 << 16) << 32 | partition_hash % (1 << 15) << 48


def _find_last_items(keys: IndexArray) -> IndexArray:
    """Return the index of each key's last occurrence, in the order of the keys."""
    order = np.argsort(keys, kind="stable")
    return np.asarray(order[np.diff(keys[order], append=-1) != 0])


def list_distinct(indices: IndexArray) -> IndexArray:
    """`np.unique` hashes integers, which is slower than sorting them."""
    indices = np.sort(indices)
    return np.asarray(indices[np.diff(indices, prepend=-1) != 0])


def create_points(times: FloatArray, values: FloatArray | float) -> PointArray:
    points = np.empty(len(times), np.complex128)
    points.real, points.imag = times, values
    return points


def _expand_ranges(starts: IndexArray, counts: IndexArray) -> IndexArray:
    """Return the concatenation of `range(start, start + count)` for all pairs."""
    return np.repeat(starts - np.cumsum(counts) + counts, counts) + np.arange(counts.sum())
