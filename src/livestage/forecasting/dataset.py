"""Collects rows into series, and lays each on its grid after checking it against the schema."""

import bisect
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from livestage.feed.column_names import normalize_name
from livestage.feed.csv_reader.zones import find_zone
from livestage.feed.locations import Location
from livestage.feed.notices import Notices
from livestage.feed.rows import Rows
from livestage.feed.schema import VALUE_ROLES, Role, Schema, SchemaError
from livestage.forecasting import collisions
from livestage.forecasting.metrics import (
    MAX_SAMPLE_COUNT,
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
    KnownColumn,
    Series,
    TimeScale,
    build_series,
    create_grid,
)
from livestage.forecasting.series_keys import SeriesIndex, SeriesKey
from livestage.forecasting.series_store import (
    Mask,
    Observations,
    SeriesStore,
    create_points,
    list_distinct,
)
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
MAX_STEP_RATIO = 3.5
"""A step between rows of more than this multiple of the usual one can be a wrong clock's."""
MIN_UNIX_TIME = 1e8
"""In a source that has both dates and indices, a smaller time is an index."""


class StoredPart(Struct, frozen=True):
    """Consecutive series of a data set. Arrays are little-endian."""

    encoded_keys: list[str]
    counts: bytes
    points: bytes
    file_labels: bytes
    read_labels: bytes = b""
    """The high 32 bits of the labels. Releases up to 0.5.0 wrote none."""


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
        self._first_known = SeriesStore()
        """Unless it is a stream's, the known columns before their revisions."""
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
        self._shrunk_indices: set[int] = set()
        """The trainable series that an edited file has left with under `MIN_OBSERVATION_COUNT`."""
        self._checked_keys: set[str] = set()
        """The metrics in which only a minority collides, as checked since the last observation."""

    @property
    def schema(self) -> Schema:
        assert self._schema is not None
        return self._schema

    @schema.setter
    def schema(self, schema: Schema) -> None:
        if schema is not self._schema:
            self._schema = schema
            self._known_names = [name for name, role in schema.columns.items() if role is Role.KNOWN]
            zones = {schema.resolve_layout(layout).zone for layout in schema.layouts} - {None}
            self._zone = find_zone(zones.pop()) if len(zones) == 1 else None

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

    def add_observations(self, observations: Observations, is_in_read_order: bool = True) -> Mask:
        """See `SeriesStore.add_observations`."""
        self._reserve_series()
        if self._max_observation_count and (count := len(self.index.encoded_keys)) > MAX_FULL_SERIES_COUNT:
            share = self._max_observation_count * MAX_FULL_SERIES_COUNT // count
            self.store.limit_count(max(share, self._min_observation_count))
        changed = list_distinct(observations.series_indices)
        was_short = self.store.counts[changed] < MIN_OBSERVATION_COUNT
        is_new = self.store.add_observations(observations, is_in_read_order)
        is_short = self.store.counts[changed] < MIN_OBSERVATION_COUNT
        self._shrunk_indices.update(changed[is_short & ~was_short].tolist())
        self._checked_keys.clear()
        if self._known_names and not self._is_stream:
            self._first_known.reserve_series(len(self.index.encoded_keys))
            is_first = is_new & self.store.is_known[observations.series_indices]
            self._first_known.add_observations(observations.select(is_first))
        for series_index in changed[np.isin(changed, list(self._cache))].tolist():
            del self._cache[series_index]
        for series_index in changed[was_short & ~is_short].tolist():
            role = get_stated_role(key := self.index.get_key(series_index), self.schema)
            if role is not Role.IGNORE and series_index not in self._shrunk_indices:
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
        preview.add_observations(self.store.export_observations(indices), is_in_read_order=False)
        preview.add_observations(observations.select(np.isin(observations.series_indices, indices)))
        return preview

    def extend_series(self, key: SeriesKey, times: FloatArray, values: FloatArray) -> None:
        """Add the observations that are before or after all that the series has."""
        (series_index,) = self.index.add_keys([key.encode()])
        self._reserve_series()
        stored_times = self._get_sample(series_index).times
        is_outside = (times < stored_times.min(initial=np.inf)) | (times > stored_times.max(initial=-np.inf))
        indices, labels = np.full(len(times), series_index), np.zeros(len(times), np.uint64)
        observations = Observations(indices, create_points(times, values), labels)
        self.add_observations(observations.select(is_outside), is_in_read_order=False)

    def get_series(self, series_index: int) -> Series:
        """A series that is not used has no slots. Raises `SchemaError`."""
        if series_index not in self._cache:
            if len(self._cache) == MAX_CACHED_SERIES:
                self._cache.clear()
            self._cache[series_index] = self._build_series(series_index)
        return self._add_known_columns(series_index, self._cache[series_index])

    def check_collisions(self, series_index: int) -> None:
        self._create_checked_grid(series_index)

    def compute_interval_s(self) -> float:
        """Return the median interval of a sample of the series, and at least the stated one."""
        indices, intervals_s = self.trainable_indices, []
        for series_index in indices[:: max(1, len(indices) // MAX_SAMPLE_COUNT)]:
            if (grid := self._create_poll_grid(series_index)).scale is not None:
                intervals_s.append(grid.interval * grid.scale.unit_s)
        return max(float(np.median(intervals_s or [0])), self.schema.interval or 0)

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
        end_times = self._find_end_times() if self._gaps.counts.any() else {}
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
                series = self._add_trailing_slots(series_index, series, end_times[series_index])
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
            _, points, labels = self.store.export_observations(indices)
            arrays = (
                self.store.counts[indices].astype("<i8"),
                points.astype("<c16"),
                labels.astype("<u4"),
                (labels >> np.uint64(32)).astype("<u4"),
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
            points = np.frombuffer(part.points, "<c16")
            labels = np.frombuffer(part.file_labels, "<u4").astype(np.uint64)
            if part.read_labels:
                labels |= np.frombuffer(part.read_labels, "<u4").astype(np.uint64) << np.uint64(32)
            self.add_observations(Observations(indices, points, labels), is_in_read_order=False)

    def _add_known_columns(self, series_index: int, series: Series) -> Series:
        if self.store.revised_count:
            self._notices.report_once(
                f"known_columns {self._known_names} have several values for one id and time; the one that "
                "was read last is used"
            )
        known: dict[str, KnownColumn] = {}
        first_known: dict[str, KnownColumn] = {}
        for name in self._known_names:
            known_index = self.index.find_series(self.index.get_key(series_index)._replace(column=name))
            if known_index is not None and self.store.counts[known_index]:
                times, values = self._get_sample(known_index)
                has_table = self._time_table.scale is not None and not self._has_dates(times)
                known[name] = self._time_table.convert_indices(times) if has_table else times, values
                if self.store.revised_count and not self._is_stream:
                    first_known[name] = known[name][0], self._first_known.get_observations(known_index)[1]
        return replace(series, known=known, first_known=first_known) if known else series

    def _get_sample(self, series_index: int) -> Sample:
        return Sample(*self.store.get_observations(series_index)[:2])

    def _has_dates(self, times: FloatArray) -> bool:
        formats = {self.schema.resolve_layout(layout).time_formats for layout in self.schema.layouts}
        return ("index",) not in formats or (self.schema.has_dates() and times[-1] >= MIN_UNIX_TIME)

    def _build_series(self, series_index: int) -> Series:
        name = self.index.get_key(series_index).get_name()
        unused = Series(name, np.zeros(0, np.int64), np.zeros(0), None)
        # Merged series also contradict their role, so that is checked later.
        if (grid := self._create_checked_grid(series_index)) is None:
            return unused
        if (role := self.roles.get_checked_role(series_index, self.schema)) is None:
            return unused
        _, values, labels = self.store.get_observations(series_index)
        is_used = np.ones(len(values), np.bool_)
        if self.omits_undecided_rows and self._has_slot_check(labels):
            if not (is_used := ~collisions.mark_undecided(grid, values)).all():
                message = "rows that share a slot are not used until later rows show that they are one series"
                self._notices.report_once(f"series {name}: {message}", message)
            if not is_used.any():
                return unused
        is_counter = role in COUNTER_ROLES
        if self.schema.interval or (is_counter and self._time_table.scale is not None):
            grid = self._create_grid(series_index, is_counter)
        indices = np.flatnonzero(is_used)
        is_superseded = self.store.mark_superseded(series_index)[indices]
        if self.schema.duplicates == "limit" and is_superseded.any():
            # A counter uses a slot's first poll, and needs the others to find the hour that a clock repeats.
            indices = indices[
                np.lexsort((is_superseded, grid.times[indices])) if is_counter else ~is_superseded
            ]
        return build_series(name, grid.select(indices), values[indices], role) if len(indices) else unused

    def _has_slot_check(self, labels: NDArray[np.uint32]) -> bool:
        """Files that are stated to be parts of one series may overlap."""
        is_merged = self.schema.file_id is False and np.ptp(labels)
        return self.schema.duplicates == "limit" and not is_merged

    def _scale_times(self, times: FloatArray, is_counter: bool) -> tuple[FloatArray, TimeScale | None]:
        if self._has_dates(times):
            return scale_unix_times(times, self._zone, self.schema.interval)
        if self._time_table.scale is not None and is_counter:  # It also rises during the table's gaps.
            return self._time_table.convert_indices(times), SECONDS
        return times, self._time_table.scale

    def _create_poll_grid(self, series_index: int) -> Grid:
        """Ignore a stated `interval`. The polls that it averages differ, and are no collisions."""
        times = self._get_sample(series_index).times
        times, scale = (
            scale_unix_times(times, self._zone) if self._has_dates(times) else (times, self._time_table.scale)
        )
        return create_grid(self.index.get_key(series_index).get_name(), times, scale)

    def _create_grid(self, series_index: int, is_counter: bool = False) -> Grid:
        times, scale = self._scale_times(self._get_sample(series_index).times, is_counter)
        interval = self.schema.interval and self.schema.interval / (scale.unit_s if scale else 1)
        return create_grid(self.index.get_key(series_index).get_name(), times, scale, interval)

    def _find_collision(
        self, series_index: int, grid: Grid, omits_superseded: bool = False
    ) -> SchemaError | None:
        name = self.index.get_key(series_index).get_name()
        times, values, labels = self.store.get_observations(series_index)
        if omits_superseded:
            indices = np.flatnonzero(~self.store.mark_superseded(series_index))
            grid, times, values, labels = (
                grid.select(indices),
                times[indices],
                values[indices],
                labels[indices],
            )
        try:
            if self.schema.file_id is None:
                collisions.check_files(name, grid, values, labels)
            if self._has_slot_check(labels):
                collisions.check_slots(name, times, grid.offsets, values)
        except SchemaError as error:
            return error
        return None

    def _create_checked_grid(self, series_index: int) -> Grid | None:
        """Return the poll grid, or `None` if it is not used. Raises `SchemaError` if most series collide."""
        if (
            error := self._find_collision(series_index, grid := self._create_poll_grid(series_index))
        ) is None:
            return grid
        key = self.index.get_key(series_index)
        if (role_key := get_role_key(key)) not in self._checked_keys:
            if self._has_colliding_majority(role_key):
                raise error
            self._checked_keys.add(role_key)
        is_correction = collisions.is_correction(
            *self._get_sample(series_index), self.store.mark_superseded(series_index)
        )
        if is_correction and not self._find_collision(series_index, grid, omits_superseded=True):
            message = f"series {key.get_name()} has several values for one time; the last one read is used"
            self._notices.report_once(message, ("corrected series", series_index))
            return grid
        self._notices.report_once(f"this series is not used: {error}", ("unused series", series_index))
        return None

    def _has_colliding_majority(self, role_key: str) -> bool:
        """A stream's first trainable series are those with the most rows, so its short ones count too."""
        sample, short_count = self.roles.select_members(role_key), 0
        if self._is_stream:
            short = np.flatnonzero(self.store.counts[: len(self.index.encoded_keys)] < MIN_OBSERVATION_COUNT)
            stride = max(1, len(short) // MAX_CACHED_SERIES)
            keys = map(self.index.get_key, short[::stride].tolist())
            short_count = stride * sum(get_role_key(key) == role_key for key in keys)
        share = np.mean(
            [self._find_collision(item, self._create_poll_grid(item)) is not None for item in sample]
        )
        member_count = len(self.roles.members[role_key])
        return bool(2 * share * member_count > member_count + short_count)

    def _find_end_times(self) -> dict[int, float]:
        """Return the time up to which each series' id was measured, or else most of the series.

        The latest time of all series would let one device's wrong clock move the forecasts of the others.
        If half of the series end earlier, their empty rows are failed polls, unless they can be a plan,
        or the other half has skipped the time after them.
        """
        indices = self.trainable_indices
        last_times = self.store.get_last_times(np.array(indices))
        common_time, later_time = (np.quantile(last_times, 0.5, method=item) for item in ("lower", "higher"))
        if later_time > common_time and not self._known_names:
            steps = np.diff(times := self._get_sample(indices[np.argmax(last_times == later_time)]).times)
            if steps[times[1:] > common_time].max() <= MAX_STEP_RATIO * np.quantile(steps, 0.75):
                common_time = later_time
        ids = [self.index.get_key(series_index)._replace(column="") for series_index in indices]
        id_times = dict.fromkeys(ids, float(common_time))
        for key, time in zip(ids, last_times.tolist(), strict=True):
            id_times[key] = max(id_times[key], time)
        return {series_index: id_times[key] for series_index, key in zip(indices, ids, strict=True)}

    def _add_trailing_slots(self, series_index: int, series: Series, end_time: float) -> Series:
        """Rows after `end_time` are not measured yet."""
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
        times, offsets, interval, *_ = self._create_grid(series_index)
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
