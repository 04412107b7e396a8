"""Collects rows into series, and lays each on its grid after checking it against the schema."""

import bisect
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace

import msgspec
import numpy as np
from msgspec import Struct

from livestage.feed.column_names import normalize_name
from livestage.feed.locations import Location
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import VALUE_ROLES, Role, Schema
from livestage.forecasting import collisions
from livestage.forecasting.metrics import (
    MAX_UNDECIDED_OBSERVATIONS,
    MetricRoles,
    get_role_key,
    get_stated_role,
)
from livestage.forecasting.series import (
    COUNTER_ROLES,
    FloatArray,
    Grid,
    IndexArray,
    Series,
    TimeScale,
    build_series,
    create_grid,
)
from livestage.forecasting.series_keys import SeriesIndex, SeriesKey
from livestage.forecasting.series_store import Mask, Observations, SeriesStore, create_points, list_distinct
from livestage.forecasting.time_scales import SECONDS, TimeTable, count_trailing_slots, scale_unix_times
from livestage.forecasting.trends import Sample
from livestage.forecasting.windows import MIN_OBSERVATION_COUNT
from livestage.protocol.errors import InvalidInputError

MAX_CACHED_SERIES = 1024
MAX_PREVIEWED_SERIES = 8
"""Of each metric."""
MAX_PART_OBSERVATIONS = 1 << 20
MAX_FULL_SERIES_COUNT = 100_000
"""More series of a stream share the observations that this many would retain."""
MAX_INSERTED_COUNT = 512
"""Sorting all series is faster than inserting more than this many."""
MAX_EXCESS_RATIO = 1.25
"""A series discards old slots once it has this multiple of those that it retains."""
MIN_UNIX_TIME = 1e8
"""In a source that has both dates and indices, a smaller time is an index."""


class StoredPart(Struct, frozen=True):
    """Consecutive series of a data set. Arrays are little-endian."""

    encoded_keys: list[str]
    counts: bytes
    points: bytes
    file_labels: bytes


class StoredSummary(Struct, frozen=True):
    roles: dict[str, Role]
    units: dict[int, str]
    table_indices: list[float]
    table_times: list[float]


class SeriesDataset:
    def __init__(
        self,
        schema: Schema,
        notices: Notices,
        max_observation_count: int | None = None,
        min_observation_count: int = 0,
    ) -> None:
        """With `max_observation_count`, it is a stream's, whose series retain that many observations.

        Above `MAX_FULL_SERIES_COUNT` series they retain fewer, but at least `min_observation_count`.
        """
        self._schema: Schema | None = None
        self._classified_count = 0
        """The first series, whose `store.is_known` is set."""
        self.schema = schema
        self.index = SeriesIndex()
        self.store = SeriesStore(max_observation_count)
        self._gaps = SeriesStore(max_observation_count)
        self._max_observation_count = max_observation_count
        self._min_observation_count = min_observation_count
        self._is_stream = max_observation_count is not None
        self.omits_undecided_rows = self._is_stream
        """Whether recent rows that share a slot wait for later ones. Training on them cannot be undone."""
        self.roles = MetricRoles(self.index, self._get_sample, notices, self._is_stream)
        self._sorted_indices: list[int] = []
        self._unsorted_indices: list[int] = []
        self._notices = notices
        self._time_table = TimeTable()
        self._cache: dict[int, Series] = {}

    @property
    def schema(self) -> Schema:
        assert self._schema is not None
        return self._schema

    @schema.setter
    def schema(self, schema: Schema) -> None:
        if schema is not self._schema:
            self._schema = schema
            self._known_names = [name for name, role in schema.columns.items() if role is Role.KNOWN]

    @property
    def trainable_indices(self) -> list[int]:
        """The series that have `MIN_OBSERVATION_COUNT` observations, in the order of their keys."""
        added, self._unsorted_indices = self._unsorted_indices, []
        if len(added) > MAX_INSERTED_COUNT:
            self._sorted_indices = sorted(
                self._sorted_indices + added, key=self.index.encoded_keys.__getitem__
            )
        else:
            for series_index in added:
                bisect.insort(self._sorted_indices, series_index, key=self.index.encoded_keys.__getitem__)
        return self._sorted_indices

    def convert_rows(self, rows: Rows) -> tuple[Observations, IndexArray]:
        """Return the observations and the row index of each. A time table takes effect now, and has none."""
        assert rows.times is not None
        if rows.is_time_table:
            self._time_table.add_rows(rows.source_name, rows.table.column(0).to_numpy(), rows.times)
            self._cache.clear()
            rows = replace(rows[:0], table=rows.table.select([]))
        result = self.index.convert_rows(rows, self.schema)
        self._reserve_series()
        return result

    def add_observations(self, observations: Observations) -> Mask:
        """See `SeriesStore.add_observations`."""
        self._reserve_series()
        if self._max_observation_count and (count := len(self.index.encoded_keys)) > MAX_FULL_SERIES_COUNT:
            share = self._max_observation_count * MAX_FULL_SERIES_COUNT // count
            self.store.limit_count(max(share, self._min_observation_count))
        changed = list_distinct(observations.series_indices)
        short = changed[self.store.counts[changed] < MIN_OBSERVATION_COUNT]
        is_new = self.store.add_observations(observations)
        for series_index in changed[np.isin(changed, list(self._cache))].tolist():
            del self._cache[series_index]
        for series_index in short[self.store.counts[short] >= MIN_OBSERVATION_COUNT].tolist():
            if get_stated_role(key := self.index.get_key(series_index), self.schema) is not Role.IGNORE:
                self._unsorted_indices.append(series_index)
                self.roles.members.setdefault(get_role_key(key), []).append(series_index)
        return is_new

    def _reserve_series(self) -> None:
        self.store.reserve_series(count := len(self.index.encoded_keys))
        for series_index in range(self._classified_count, count) if self._known_names else ():
            self.store.is_known[series_index] = self.index.get_key(series_index).column in self._known_names
        self._classified_count = count

    def check_roles(self, observations: Observations, batch_count: int) -> None:
        """Raise the `SchemaError` of a metric whose role `observations` will contradict. None is added.

        A contradiction needs several observations, and the batches in between would misread the first ones.
        The work is limited by `batch_count`, which is the number of those batches.
        """
        if (count := min(batch_count, MAX_PREVIEWED_SERIES)) <= 0 or not self.roles.members:
            return
        groups = [members[:: -(-len(members) // count)] for members in self.roles.members.values()]
        preview, schema = self._create_preview(np.concatenate(groups), observations), self.schema
        for indices in groups:
            suspects = [index for index in indices if preview.roles.has_contradiction(index, schema)]
            suspects = [index for index in suspects if not self.roles.has_contradiction(index, schema)]
            if 2 * len(suspects) >= len(indices):
                all_indices = np.arange(len(self.index.encoded_keys))
                self._create_preview(all_indices, observations).get_series(suspects[0])

    def _create_preview(self, indices: IndexArray, observations: Observations) -> "SeriesDataset":
        """Return a data set with the series `indices` as they are after `observations`."""
        notices = Notices(lambda _: None)
        preview = SeriesDataset(self.schema, notices, self._max_observation_count)
        preview.index, preview._time_table = self.index, self._time_table
        preview.roles = MetricRoles(self.index, preview._get_sample, notices, self._is_stream)
        preview.roles.decided = dict(self.roles.decided)
        preview.store.reserve_series(count := self._classified_count)
        preview.store.is_known[:count], preview._classified_count = self.store.is_known[:count], count
        preview.add_observations(self.store.export_observations(indices))
        preview.add_observations(observations.select(np.isin(observations.series_indices, indices)))
        return preview

    def extend_series(self, key: SeriesKey, times: FloatArray, values: FloatArray) -> None:
        """Add the observations that are before or after all that the series has."""
        (series_index,) = self.index.add_keys([key.encode()])
        self._reserve_series()
        stored_times = self._get_sample(series_index).times
        is_outside = (times < stored_times.min(initial=np.inf)) | (times > stored_times.max(initial=-np.inf))
        indices, labels = np.full(len(times), series_index), np.zeros(len(times), np.uint32)
        self.add_observations(Observations(indices, create_points(times, values), labels).select(is_outside))

    def get_series(self, series_index: int) -> Series:
        """A series that is not used has no slots. Raises `SchemaError`."""
        if series_index not in self._cache:
            if len(self._cache) == MAX_CACHED_SERIES:
                self._cache.clear()
            self._cache[series_index] = self._build_series(series_index)
        return self._add_known_columns(series_index, self._cache[series_index])

    def check_collisions(self, series_index: int) -> None:
        self._create_checked_grid(series_index, is_counter=False)

    def add_gaps(self, rows: Rows) -> None:
        """Record the missing values of the known series, which show the ones that end without a value."""
        self._gaps.reserve_series(len(self.index.encoded_keys))
        for items in self.index.iterate_gaps(rows, self.schema):
            self._gaps.add_observations(items)

    def iterate_series(
        self, source_name: str, count_retained_slots: Callable[[Series], int] | None = None
    ) -> Iterator[Series]:
        """Yield the usable series. Each then discards the observations before its retained slots."""
        self.check_trainable(source_name)
        self.report_unused_data()
        self._gaps.reserve_series(len(self.index.encoded_keys))
        end_time = self.store.get_last_times(np.array(self.trainable_indices)).max()
        name_counts = Counter(self.index.get_key(index).get_name() for index in self.trainable_indices)
        empty_names, gap_names = [], []
        for series_index in self.trainable_indices:
            series = self._add_known_columns(series_index, self._build_series(series_index))
            if name_counts[series.name] > 1:
                series = replace(
                    series, name=f"{','.join(self.index.get_key(series_index).kinds)}/{series.name}"
                )
            if not series.slot_count:
                empty_names.append(series.name)
                continue
            if self._gaps.counts[series_index]:
                series = self._add_trailing_slots(series_index, series, end_time)
            if series.axis.trailing_slot_count:
                gap_names.append(series.name)
            if count_retained_slots and series.slot_count > MAX_EXCESS_RATIO * count_retained_slots(series):
                self._discard_old_observations(series_index, count_retained_slots(series))
            yield series
        self._notices.report_names("series that have no usable value", empty_names)
        self._notices.report_names("series whose last rows have no value", gap_names)
        if len(empty_names) == len(self.trainable_indices):
            raise InvalidInputError(
                f"{source_name}: no counter has an increase between two consecutive polls"
            )

    def check_trainable(self, source_name: str) -> None:
        if not self.store.counts.any():
            raise InvalidInputError(f"{source_name} has no data rows with a time and a value")
        if not self.trainable_indices:
            name = self.index.get_key(int(self.store.counts.argmax())).get_name()
            raise InvalidInputError(
                f"{source_name}: the longest of {len(self.index.encoded_keys)} series, {name}, has "
                f"{self.store.counts.max()} observations, and {MIN_OBSERVATION_COUNT} are needed. "
                "--id-column and --merge-files set which rows form a series"
            )

    def report_unused_data(self) -> None:
        schema, keys = self.schema, self.index.encoded_keys
        short_indices = np.flatnonzero(self.store.counts[: len(keys)] < MIN_OBSERVATION_COUNT).tolist()
        short_keys = map(self.index.get_key, short_indices)
        self._notices.report_names(
            f"series that are not used until they have {MIN_OBSERVATION_COUNT} observations",
            [key.get_name() for key in short_keys if key.column not in self._known_names],
        )
        empty_names = {name for name, role in schema.columns.items() if role in VALUE_ROLES}
        empty_names -= self.index.list_columns()
        self._notices.report_names(
            "columns that are not used, because they have no number", sorted(empty_names)
        )
        if stated_names := set(schema.counter_columns or ()):
            for key in map(self.index.get_key, range(len(keys))):
                stated_names -= set(map(normalize_name, (*key.cells, key.column)))
            self._notices.report_names("--counter-column matches no series", sorted(stated_names))

    def encode_parts(self) -> Iterator[bytes]:
        table = self._time_table
        summary = StoredSummary(
            self.roles.decided, self.index.units, table.indices.tolist(), table.times.tolist()
        )
        yield msgspec.msgpack.encode(summary)
        keys = self.index.encoded_keys
        sizes = np.cumsum(self.store.counts[: len(keys)] + MIN_OBSERVATION_COUNT) // MAX_PART_OBSERVATIONS
        for indices in np.split(np.arange(len(keys)), np.flatnonzero(np.diff(sizes)) + 1):
            _, points, file_labels = self.store.export_observations(indices)
            arrays = (
                self.store.counts[indices].astype("<i8"),
                points.astype("<c16"),
                file_labels.astype("<u4"),
            )
            part = StoredPart([keys[index] for index in indices], *(array.tobytes() for array in arrays))
            yield msgspec.msgpack.encode(part)

    def restore_parts(self, parts: Iterable[bytes]) -> None:
        """The data set is empty."""
        parts = iter(parts)
        summary = msgspec.msgpack.decode(next(parts), type=StoredSummary)
        self.index.units = summary.units
        if self.schema.counter_columns is None:
            self.roles.decided = summary.roles
        self._time_table.add_rows("the state", np.array(summary.table_indices), np.array(summary.table_times))
        for part in (msgspec.msgpack.decode(data, type=StoredPart) for data in parts):
            indices = np.repeat(self.index.add_keys(part.encoded_keys), np.frombuffer(part.counts, "<i8"))
            points, file_labels = np.frombuffer(part.points, "<c16"), np.frombuffer(part.file_labels, "<u4")
            self.add_observations(Observations(indices, points, file_labels))

    def _add_known_columns(self, series_index: int, series: Series) -> Series:
        if self.store.revised_count:
            self._notices.report_once(
                f"known_columns {self._known_names} have several values for one id and time; the one that "
                "was read last is used"
            )
        known = {}
        for name in self._known_names:
            known_index = self.index.find_series(self.index.get_key(series_index)._replace(column=name))
            if known_index is not None and self.store.counts[known_index]:
                times, values = self._get_sample(known_index)
                has_table = self._time_table.scale is not None and not self._has_dates(times)
                known[name] = self._time_table.convert_indices(times) if has_table else times, values
        return replace(series, known=known) if known else series

    def _get_sample(self, series_index: int) -> Sample:
        return Sample(*self.store.get_observations(series_index)[:2])

    def _has_dates(self, times: FloatArray) -> bool:
        formats = {self.schema.resolve_layout(layout).time_formats for layout in self.schema.layouts}
        return ("index",) not in formats or (self.schema.has_dates() and times[-1] >= MIN_UNIX_TIME)

    def _build_series(self, series_index: int) -> Series:
        name = self.index.get_key(series_index).get_name()
        # Merged series also contradict their role, so that is checked later.
        grid, values = self._create_checked_grid(series_index, is_counter=False)
        if (role := self.roles.get_checked_role(series_index, self.schema)) is None:
            return Series(name, np.zeros(0, np.int64), np.zeros(0), None)
        if role in COUNTER_ROLES and self._time_table.scale is not None:
            grid, values = self._create_checked_grid(series_index, is_counter=True)
        if self.omits_undecided_rows and self._has_slot_check(series_index):
            if (is_undecided := collisions.mark_undecided(grid, values)).any():
                message = "rows that share a slot are not used until later rows show that they are one series"
                self._notices.report_once(f"series {name}: {message}", message)
            if is_undecided.all():
                return Series(name, np.zeros(0, np.int64), np.zeros(0), None)
            offsets, values = grid.offsets[~is_undecided], values[~is_undecided]
            grid = grid._replace(times=grid.times[~is_undecided], offsets=offsets - offsets[0])
        return build_series(name, grid, values, role)

    def _has_slot_check(self, series_index: int) -> bool:
        """Files that are stated to be parts of one series may overlap."""
        is_merged = self.schema.file_id is False and np.ptp(self.store.get_observations(series_index)[2])
        return self.schema.duplicates == "limit" and not is_merged

    def _create_checked_grid(self, series_index: int, is_counter: bool) -> tuple[Grid, FloatArray]:
        name, schema = self.index.get_key(series_index).get_name(), self.schema
        times, values, file_labels = self.store.get_observations(series_index)
        scale: TimeScale | None = self._time_table.scale
        if self._has_dates(times):
            times, scale = scale_unix_times(times)
        elif scale is not None and is_counter:  # It also rises during the table's gaps.
            times, scale = self._time_table.convert_indices(times), SECONDS
        interval = schema.interval and schema.interval / (scale.unit_s if scale else 1)
        grid = create_grid(name, times, scale, interval)
        if schema.file_id is None:
            collisions.check_files(name, grid, values, file_labels)
        if self._has_slot_check(series_index):
            collisions.check_slots(name, times, grid.offsets, values)
        return grid, values

    def _add_trailing_slots(self, series_index: int, series: Series, end_time: float) -> Series:
        """Rows after `end_time`, the last value of all series, are not measured yet."""
        times, gap_times = self._get_sample(series_index).times, self._gaps.get_observations(series_index)[0]
        gap_times = gap_times[gap_times <= end_time]
        if not len(gap_times) or gap_times[-1] <= times[-1]:
            return series
        has_dates = self._has_dates(times)
        if not has_dates and series.axis.scale is SECONDS:
            times, gap_times = map(self._time_table.convert_indices, (times, gap_times))
        slot_count = count_trailing_slots(series.axis, times, gap_times, has_dates)
        return replace(series, axis=series.axis._replace(trailing_slot_count=slot_count))

    def _discard_old_observations(self, series_index: int, slot_count: int) -> None:
        """Retain `slot_count` slots, and enough observations to check the series' role.

        Slots with several rows are counted from the first row, so the new first row must have its phase.
        """
        (times, offsets, interval, _), _ = self._create_checked_grid(series_index, is_counter=False)
        limit = min(offsets[-1] - slot_count, offsets[-min(len(times), MAX_UNDECIDED_OBSERVATIONS)])
        if len(earlier := offsets[offsets < limit]):
            candidates = np.flatnonzero(offsets == earlier[-1])
            phases = (times[candidates] - times[0]) / interval
            first_time = self._get_sample(series_index).times[
                candidates[np.abs(phases - np.rint(phases)).argmin()]
            ]
            for store in (self.store, self._gaps):
                store.discard_before(series_index, first_time)
            self._cache.pop(series_index, None)


def load_series(path: Location, stated: Schema | None = None, notices: Notices | None = None) -> list[Series]:
    """Read a CSV file, a directory of them, or standard input if `path` is `-`. Short series are omitted."""
    from livestage.forecasting.collector import load_collector  # It imports this module.

    return list(load_collector(path, stated, notices).iterate_series())
