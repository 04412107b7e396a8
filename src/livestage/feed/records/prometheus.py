"""Reads the samples that Prometheus has stored, with range selectors. `query_range` would invent samples.

The samples are ordered by time and then by labels. An offset has the time, and the index within that time.

The API cannot list samples by their arrival, so a late one is found by counting. A position's digest has the
number of samples from the start of the hour before its own. That covers every late sample, since Prometheus
by default accepts none that is over an hour older than its newest.
"""

import itertools
import math
import os
import re
import time
from collections import Counter
from collections.abc import Callable, Generator, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

import msgspec
import urllib3
import xxhash

from livestage.feed.locations import SourceUrl
from livestage.feed.records.record_source import Entry, RecordBlock, SourceUnavailableError
from livestage.feed.source import Lag, Position
from livestage.protocol.errors import InvalidInputError

AUTHORIZATION_VARIABLE = "LIVESTAGE_PROMETHEUS_AUTHORIZATION"
PARTITION = "samples"
LATE_PARTITION = "late"
"""The samples that are read again, because some of them were stored late."""
DEFAULT_DELAY_S = 60.0
"""A sample has the time at which its scrape began, and is stored when that ends."""
DEFAULT_HISTORY_MS = 14 * 86_400_000
REQUEST_TIMEOUT_S = 130.0
"""Above the server's default for a query."""
HOUR_MS = 3_600_000
MIN_WINDOW_MS, MAX_WINDOW_MS = 1000, HOUR_MS
WINDOW_SAMPLE_COUNT = 100_000
"""The next window is resized to have about as many."""
INDEX_BITS = 21
COUNT_MASK = (1 << 32) - 1
"""Of a digest. The other bits are those of the labels' hash."""
MIN_COUNT_INTERVAL_S = 60.0
MAX_COUNT_SHARE = 0.05
"""Of the time, for counting the samples again within an hour."""
_EPOCH = datetime.fromtimestamp(0, UTC)


class _Series(msgspec.Struct):
    metric: dict[str, str]
    values: list[tuple[float, str]] = []
    histograms: list[Any] = []


class _Window(NamedTuple):
    start_ms: int
    stop_ms: int
    """Exclusive."""
    result: list[_Series]
    """It may have samples outside the window."""


class PrometheusReader:
    def __init__(self, url: SourceUrl, handle_gap: Callable[[str, str], None], can_repeat: bool) -> None:
        """`handle_gap` takes the partition and a message, if samples would be missed. It may raise.

        With `can_repeat`, a sample that is read twice counts once, so late samples are no gap.
        """
        self.name, self._handle_gap, self._can_repeat = str(url), handle_gap, can_repeat
        self._selector = url.parameters.get("query", "").strip()
        if not re.fullmatch(r"(?s)(?=.)[\w:]*\s*(\{.*\})?", self._selector):
            raise InvalidInputError(
                f'{url}: query is {self._selector!r}, expected a selector such as load{{job="edge"}}. An '
                "expression needs a recording rule"
            )
        try:
            self._delay_ms = round(1000 * float(url.parameters.get("delay", DEFAULT_DELAY_S)))
            start = datetime.fromisoformat(text) if (text := url.parameters.get("start")) else None
            if self._delay_ms < 0:
                raise ValueError("delay is negative")
        except (ValueError, OverflowError) as error:
            raise InvalidInputError(
                f"{url}: expected seconds as delay, and an ISO time as start: {error}"
            ) from None
        self._start_ms: int | None = None
        if start is not None:
            self._start_ms = round(1000 * start.replace(tzinfo=start.tzinfo or UTC).timestamp())
        authorization = os.environ.get(AUTHORIZATION_VARIABLE, "").strip()
        if not (authorization.isascii() and authorization.isprintable()):
            raise InvalidInputError(f"{AUTHORIZATION_VARIABLE} must be one line of ASCII text")
        self._headers = {"Accept-Encoding": "gzip"} | (
            {"Authorization": authorization} if authorization else {}
        )
        self._endpoint = f"{self.name.removeprefix('prometheus+')}/api/v1/query"
        self._pool = urllib3.PoolManager(
            retries=False, timeout=urllib3.Timeout(connect=10, read=REQUEST_TIMEOUT_S)
        )
        self._read_time: float | None = None
        """By the local clock, the time up to which the samples were read."""
        self._window_ms = MIN_WINDOW_MS
        self._position = Position()
        self._hour_counts = Counter[int]()
        """Of the samples up to `_position`."""
        self._count_time = 0.0
        """When the next count is due."""

    def get_lag(self) -> Lag | None:
        return None if self._read_time is None else Lag(time.time() - self._read_time, "seconds")

    def read_blocks(self, positions: Mapping[str, Position]) -> Generator[RecordBlock, None, None]:
        now_ms = round(1000 * self._run_query({"query": "time()"}, tuple[float, str])[0])
        clock_offset_s = time.time() - now_ms / 1000
        if self._start_ms is None:
            self._start_ms = now_ms - DEFAULT_HISTORY_MS
        position = Position(*positions.get(PARTITION, Position())[:2])
        late_offsets = itertools.count(positions.get(LATE_PARTITION, Position()).offset + 1)
        start_ms = _get_time_ms(position.offset) if position.offset else self._start_ms
        if not position.offset:
            self._position, self._hour_counts = position, self._count_samples(start_ms)
        elif position != self._position or time.monotonic() >= self._count_time:
            yield from self._read_late_blocks(position, late_offsets)
        for window in self._iterate_windows(start_ms, now_ms - self._delay_ms):
            entries, label_names = self._list_entries(window)
            if (entries := [item for item in entries if item.offset > position.offset]) and position.offset:
                last_time_ms, offset = _get_time_ms(position.offset), self._find_offset(position) or 0
                if offset < position.offset:  # Retention deletes the oldest samples first.
                    change = f"no longer has the samples of {_format_time(last_time_ms)} that were read"
                    self._handle_gap(PARTITION, f"{self.name} {change} with this query")
                is_next_hour = _get_time_ms(entries[-1].offset) // HOUR_MS > last_time_ms // HOUR_MS
                if is_next_hour or offset > position.offset:
                    yield from self._read_late_blocks(position, late_offsets)
                self._hour_counts[last_time_ms // HOUR_MS] += max(0, offset - position.offset)
                entries = [item for item in entries if item.offset > offset]
                position = position._replace(offset=max(offset, position.offset))
            if entries := list(map(self._count_entry, entries)):
                self._position = position = Position(entries[-1].offset, entries[-1].digest)
            self._read_time = window.stop_ms / 1000 + clock_offset_s
            yield RecordBlock(PARTITION, entries, label_names)

    def _count_entry(self, entry: Entry) -> Entry:
        counts, hour = self._hour_counts, _get_time_ms(entry.offset) // HOUR_MS
        counts[hour] += 1
        return Entry(
            entry.offset, entry.record, entry.digest | (counts[hour - 1] + counts[hour]) & COUNT_MASK
        )

    def _count_samples(self, stop_ms: int) -> Counter[int]:
        """Count those before `stop_ms` in its hour, and those of the hour before."""
        counts = Counter[int]()
        for hour in (stop_ms // HOUR_MS - 1, stop_ms // HOUR_MS):
            for start_ms, end_ms, result in self._iterate_windows(
                hour * HOUR_MS, min(stop_ms, (hour + 1) * HOUR_MS)
            ):
                start_s, end_s = (start_ms - 0.5) / 1000, (end_ms - 0.5) / 1000
                counts[hour] += sum(start_s < time_s < end_s for item in result for time_s, _ in item.values)
        return counts

    def _read_late_blocks(self, position: Position, offsets: Iterator[int]) -> Iterator[RecordBlock]:
        """Read the two hours before `position` again, if they have more samples than were read."""
        start_time, time_ms = time.monotonic(), _get_time_ms(position.offset)
        hour, counts = time_ms // HOUR_MS, self._count_samples(time_ms)
        counts[hour] += position.offset - (time_ms << INDEX_BITS)
        read_count = position.digest & COUNT_MASK
        if position == self._position:
            read_count = self._hour_counts[hour - 1] + self._hour_counts[hour]
        shift = max(0, (self._find_offset(position) or 0) - position.offset)
        late_count, start_ms = counts.total() + shift - read_count, (hour - 1) * HOUR_MS
        if late_count > 0 and not self._can_repeat:
            self._handle_gap(
                PARTITION,
                f"{self.name} has {late_count} more samples from {_format_time(start_ms)} to "
                f"{_format_time(time_ms)} than were read (raise `delay`, since they were stored over "
                f"{self._delay_ms / 1000:g} s after their time)",
            )
        elif late_count > 0:
            for window in self._iterate_windows(start_ms, time_ms + 1):
                entries, label_names = self._list_entries(window)
                yield RecordBlock(
                    LATE_PARTITION, [Entry(next(offsets), e.record) for e in entries], label_names
                )
        self._position, self._hour_counts, now = position, counts, time.monotonic()
        self._count_time = now + max(MIN_COUNT_INTERVAL_S, (now - start_time) / MAX_COUNT_SHARE)

    def _find_offset(self, position: Position) -> int | None:
        """Return the present one of the sample before `position`. A late sample of its time can raise it."""
        time_ms = _get_time_ms(position.offset)
        entries, _ = self._list_entries(next(self._iterate_windows(time_ms, time_ms + 1)))
        return next((item.offset for item in entries if item.digest == position.digest & ~COUNT_MASK), None)

    def _iterate_windows(self, start_ms: int, end_ms: int) -> Iterator[_Window]:
        while start_ms < (stop_ms := min(start_ms + self._window_ms, end_ms)):
            # Prometheus 2 includes the start of a range, and Prometheus 3 does not.
            query = f"{self._selector}[{math.ceil((stop_ms - start_ms) / 1000) + 1}s]"
            result = self._run_query({"query": query, "time": f"{stop_ms / 1000:.3f}"}, list[_Series])
            yield _Window(start_ms, stop_ms, result)
            factor = min(4, WINDOW_SAMPLE_COUNT / max(1, sum(len(series.values) for series in result)))
            if stop_ms < end_ms or factor < 1:
                self._window_ms = min(max(int(factor * (stop_ms - start_ms)), MIN_WINDOW_MS), MAX_WINDOW_MS)
            start_ms = stop_ms

    def _list_entries(self, window: _Window) -> tuple[list[Entry], list[str]]:
        """Also return the names of their labels. The digests have no count yet."""
        start_ms, stop_ms, result = window
        samples, label_names = [], set[str]()
        for series in result:
            if series.histograms:
                raise InvalidInputError(
                    f"{self.name}: {series.metric} is a native histogram, expected floats"
                )
            pairs = sorted(series.metric.items())
            labels = {f"label_{name}" if name in ("time", "value") else name: text for name, text in pairs}
            label_names.update(labels)
            key = msgspec.json.encode(pairs)
            samples += [(round(1000 * time_s), key, value, labels) for time_s, value in series.values]
        samples.sort(key=lambda sample: sample[:2])
        entries = []
        for time_ms, group in itertools.groupby(samples, lambda sample: sample[0]):
            time_text = _format_time(time_ms)
            for index, (_, key, value, labels) in enumerate(
                group if start_ms <= time_ms < stop_ms else (), 1
            ):
                if index >> INDEX_BITS:
                    raise InvalidInputError(
                        f"{self.name}: at least {index} series have a sample at {time_text}"
                    )
                record = {"time": time_text, **labels, "value": value}
                digest = xxhash.xxh3_64_intdigest(key) & ~COUNT_MASK
                entries.append(Entry((time_ms << INDEX_BITS) + index, record, digest))
        return entries, sorted(label_names)

    def _run_query(self, fields: dict[str, str], result_type: Any) -> Any:
        """No redirection is followed, and no body but Prometheus' is shown: a proxy may echo the request."""
        try:
            response = self._pool.request("GET", self._endpoint, fields=fields, headers=self._headers)
        except urllib3.exceptions.HTTPError as error:
            raise SourceUnavailableError(f"{self.name} cannot be read: {error}") from error
        try:
            body = msgspec.json.decode(response.data, type=dict[str, Any])
            if response.status in (400, 422):
                cause = self._redact_credential(body["error"])
                raise InvalidInputError(f"{self.name} refuses {fields['query']!r}: {cause}")
            if body.get("warnings"):
                cause = self._redact_credential(body["warnings"])
                raise SourceUnavailableError(f"{self.name} may have omitted samples: {cause}")
            return msgspec.convert(body["data"]["result"], result_type)
        except (msgspec.DecodeError, KeyError, TypeError):
            hint = f"; see {AUTHORIZATION_VARIABLE}" * (response.status in (401, 403))
            message = f"{self.name} has answered with HTTP status {response.status}, and no result{hint}"
            raise SourceUnavailableError(message) from None

    def _redact_credential(self, value: object) -> str:
        """A proxy's JSON body can have the same fields as that of Prometheus."""
        credential = self._headers.get("Authorization", "").rpartition(" ")[2]
        return str(value).replace(credential, "***") if credential else str(value)


def _get_time_ms(offset: int) -> int:
    return (offset - 1) >> INDEX_BITS


def _format_time(time_ms: int) -> str:
    return (_EPOCH + timedelta(milliseconds=time_ms)).isoformat(timespec="milliseconds")
