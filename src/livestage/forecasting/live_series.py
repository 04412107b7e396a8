"""The recent values of a growing source's series, which a thread reads into memory, and their staleness."""

import math
import threading
import time
from collections.abc import Iterator
from dataclasses import replace

from livestage.feed.files.csv_input import ReadOptions
from livestage.feed.files.identity import FileIndex
from livestage.feed.files.opening import create_source
from livestage.feed.locations import Location
from livestage.feed.notices import Notices
from livestage.feed.schema import Schema
from livestage.feed.source import Position, Source
from livestage.forecasting.batcher import MAX_RETAINED_OBSERVATIONS, check_known_columns
from livestage.forecasting.calibration import count_history_slots
from livestage.forecasting.collector import SeriesCollector
from livestage.forecasting.forecast import SeriesForecast
from livestage.forecasting.proposal import propose_series
from livestage.forecasting.series import Series
from livestage.forecasting.windows import AnyWindowOptions, state_known_columns
from livestage.protocol.errors import InvalidInputError, LivestageError

RETAINED_CONTEXT_COUNT = 2
"""A series retains the slots of this many contexts, since the estimate of its interval can still change."""
STALE_INTERVAL_COUNT = 3
"""A row arrives up to one interval after its time, and the next one an interval later."""
STALE_REFRESH_COUNT = 2
"""A forecast is served until the next refresh has ended."""


class LiveSeries:
    def __init__(
        self, source: Source, notices: Notices, options: AnyWindowOptions, retains_season: bool = False
    ) -> None:
        self._retains_season = retains_season
        self._source = source
        self._slot_count = RETAINED_CONTEXT_COUNT * count_history_slots(options)
        self._collector = SeriesCollector(
            source, notices, max(MAX_RETAINED_OBSERVATIONS, self._slot_count), count_history_slots(options)
        )
        self._lock = threading.Lock()
        self._scan_ended = threading.Condition()
        self._scan_count = 0.0
        """How often the source has had no further rows. It is infinite once reading has ended."""
        self._complete_scan_number = 0.0
        """Of the last scan that could read all rows."""
        self._error: Exception | None = None
        self._is_closed = False
        self._options = options
        self._thread = threading.Thread(target=self._read_source, name="source", daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Wait for the source's next chunk or scan, and stop reading. A silent pipe has neither."""
        self._is_closed = True
        self._thread.join()

    def iterate_series(self, options: AnyWindowOptions) -> Iterator[Series]:
        """The first call waits for the source's existing rows. Reading pauses during the iteration."""
        self._wait_for_scan_count(1)
        if self._error is not None:
            raise InvalidInputError(str(self._error)) from self._error
        if (slot_count := count_history_slots(options)) > self._slot_count:
            raise InvalidInputError(
                f"an update has raised context_length to {options.context_length}, and needs {slot_count} "
                f"values, but the series retain {self._slot_count}; start this command again"
            )
        check_known_columns(options, self._options)
        with self._lock:
            if not self._collector.has_trainable_series():
                raise LivestageError(f"{self._source.name} has no series that is long enough yet")
            yield from self._collector.iterate_series(self._count_retained_slots)

    def wait_for_scan(self) -> bool:
        """Wait for a scan that starts after this call. Return whether such a scan could read all rows."""
        self._wait_for_scan_count(number := self._scan_count + 2)
        return self._complete_scan_number >= number

    def _wait_for_scan_count(self, count: float) -> None:
        with self._scan_ended:
            self._scan_ended.wait_for(lambda: self._scan_count >= count)

    def _add_scans(self, count: float) -> None:
        with self._scan_ended:
            self._scan_count += count
            if self._source.is_scan_complete:
                self._complete_scan_number = self._scan_count
            self._scan_ended.notify_all()

    def _count_retained_slots(self, series: Series) -> int:
        return max(self._slot_count, series.count_season_slots() if self._retains_season else 0)

    def _read_source(self) -> None:
        positions: dict[str, Position] = {}
        try:
            self._source.prepare_schema()
            for chunk in self._source.read_chunks(positions):
                if self._is_closed:
                    return
                if chunk is None:
                    self._add_scans(1)
                    continue
                positions[chunk.partition] = chunk.get_position()
                with self._lock:
                    self._collector.add_rows(replace(chunk.rows, partition=chunk.partition))
        except Exception as error:
            self._error = error
        finally:
            self._add_scans(math.inf)


def follow_series(
    location: Location, schema: Schema, options: AnyWindowOptions, retains_season: bool = False
) -> LiveSeries:
    notices, reading = Notices(), ReadOptions(propose_series, should_follow=True, is_stream=True)
    source = create_source(location, state_known_columns(schema, options), notices, reading, FileIndex())
    return LiveSeries(source, notices, options, retains_season)


class StalenessTracker:
    """A series' age counts from its last value's time, or from that value's first refresh if that is earlier.

    Without dates, the age of the values in the first refresh is unknown, so they are stale.
    """

    def __init__(self, every_s: float, stale_after_s: float | None) -> None:
        self._every_s = every_s
        self._stale_after_s = stale_after_s
        self._arrivals: dict[str, tuple[float, float]] = {}
        """By name, the `last_time` of the series' axis, and the Unix time from which its age counts."""

    def compute_stale_times(self, forecasts: list[SeriesForecast]) -> list[float]:
        """Return the Unix time from which each forecast of one refresh is stale."""
        now, earlier, stale_times = time.time(), self._arrivals, []
        self._arrivals = {}
        for name, axis, *_ in forecasts:
            if axis.scale is None:
                last_time, start_time, interval_s = axis.last_time, now if earlier else -math.inf, 0.0
            else:
                last_time = axis.scale.get_unix_time(axis.last_time)
                start_time, interval_s = min(now, last_time), axis.interval * axis.scale.unit_s
            if name in earlier and earlier[name][0] == last_time:
                start_time = earlier[name][1]
            self._arrivals[name] = last_time, start_time
            default_s = STALE_INTERVAL_COUNT * interval_s + STALE_REFRESH_COUNT * self._every_s
            stale_times.append(start_time + (self._stale_after_s or default_s))
        return stale_times
