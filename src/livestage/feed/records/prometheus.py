"""Reads the samples that Prometheus has stored, with range selectors. `query_range` would invent samples.

The samples are ordered by time and then by labels. An offset has the time, and the index within that time.

The API cannot list samples by their arrival, so a late one is found by counting. A position has the number of
samples that were read in each range of time: that of the last range in its digest, and the others in its
summary. The server counts them again. Each range has its own count, since retention lowers the oldest ones.
The sum of a range's values shows samples that have replaced as many others.
"""

import itertools
import math
import os
import re
import time
from collections.abc import Callable, Generator, Iterator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any, NamedTuple

import msgspec
import urllib3
import xxhash

from livestage.feed.locations import SourceUrl
from livestage.feed.records.record_source import Entry, RecordBlock, SourceUnavailableError
from livestage.feed.records.sample_counts import HOUR_MS, SampleCounts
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
MIN_WINDOW_MS, MAX_WINDOW_MS = 1000, HOUR_MS
WINDOW_SAMPLE_COUNT = 100_000
"""The next window is resized to have about as many."""
INDEX_BITS = 21
COUNT_MASK = (1 << 32) - 1
"""Of a digest. The other bits are those of the labels' hash."""
MIN_COUNT_INTERVAL_S = 60.0
MAX_COUNT_SHARE = 0.05
"""Of the time, for counting the samples again."""
MAX_COUNTED_SAMPLES = 20_000_000
"""A range that had more is counted by several queries."""
_EPOCH = datetime.fromtimestamp(0, UTC)


class _Series(msgspec.Struct):
    metric: dict[str, str]
    value: tuple[float, str] = (0, "0")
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
        self._counts = SampleCounts({})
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
        position = positions.get(PARTITION, Position())._replace(name="")
        late_offsets = itertools.count(positions.get(LATE_PARTITION, Position()).offset + 1)
        start_ms = _get_time_ms(position.offset) if position.offset else self._start_ms
        if not position.offset:
            self._counts, self._count_time = SampleCounts({start_ms: 0}), 0.0
        elif position != self._position:
            self._counts = SampleCounts.decode(position.summary, position.digest & COUNT_MASK)
            self._count_time = 0.0
        self._position = position
        if position.offset and time.monotonic() >= self._count_time:
            yield from self._read_late_blocks(position, late_offsets)
        for window in self._iterate_windows(start_ms, now_ms - self._delay_ms):
            entries, label_names = self._list_entries(window)
            if (entries := [item for item in entries if item.offset > position.offset]) and position.offset:
                last_time_ms, offset = _get_time_ms(position.offset), self._find_offset(position) or 0
                if offset < position.offset:  # Retention deletes the oldest samples first.
                    change = f"no longer has the samples of {_format_time(last_time_ms)} that were read"
                    self._handle_gap(PARTITION, f"{self.name} {change} with this query")
                elif offset > position.offset:
                    yield from self._read_late_blocks(position, late_offsets)
                    self._counts.add_samples(last_time_ms, offset - position.offset)
                    entries = [item for item in entries if item.offset > offset]
                    self._position = position = position._replace(offset=offset)
            self._read_time = window.stop_ms / 1000 + clock_offset_s
            for _, group in itertools.groupby(entries, lambda item: _get_time_ms(item.offset) // HOUR_MS):
                block = self._create_block(list(group), label_names)
                self._position = position = block.get_end()
                yield block
        if position.offset and time.monotonic() >= self._count_time:
            yield from self._read_late_blocks(position, late_offsets)

    def _create_block(self, entries: list[Entry], label_names: list[str]) -> RecordBlock:
        """Count `entries`, which are of one hour."""
        time_ms, values = _get_time_ms(entries[0].offset), _list_values(entries)
        counts = itertools.count(1 + self._counts.add_samples(time_ms, len(entries), values))
        entries = [Entry(item.offset, item.record, item.digest | next(counts)) for item in entries]
        return RecordBlock(PARTITION, entries, label_names, self._counts.encode())

    def _count_samples(self, start_ms: int, stop_ms: int, expected_count: int) -> dict[str, float]:
        """Return their `count` and their `sum`."""
        part_ms = max(1, (stop_ms - start_ms) // (1 + expected_count // MAX_COUNTED_SAMPLES))
        totals = {"count": 0.0, "sum": 0.0}
        for part_start_ms, part_stop_ms in itertools.pairwise([*range(start_ms, stop_ms, part_ms), stop_ms]):
            length_ms, fields = part_stop_ms - part_start_ms, {"time": f"{(part_stop_ms - 1) / 1000:.3f}"}
            # Both have one start, so their difference is the same whether or not the server includes that.
            ranges = f"[{length_ms + 1}ms]", f"[1ms] offset {length_ms}ms"
            for selector, name in itertools.product(self._list_metric_selectors(ranges[0], fields), totals):
                terms = (f"(sum({name}_over_time({selector}{item})) or vector(0))" for item in ranges)
                (total,) = self._run_query(fields | {"query": " - ".join(terms)}, tuple[_Series])
                totals[name] += float(total.value[1])
        return totals

    def _list_metric_selectors(self, time_range: str, fields: dict[str, str]) -> list[str]:
        """`count_over_time` drops the metric's name, and refuses series that then have equal labels."""
        if not self._selector.startswith("{"):
            return [self._selector]
        query = f"count by (__name__) (last_over_time({self._selector}{time_range}))"
        metrics = (item.metric for item in self._run_query(fields | {"query": query}, list[_Series]))
        names = (msgspec.json.encode(metric.get("__name__", "")).decode() for metric in metrics)
        return [f"{{__name__={name},{self._selector[1:]}" for name in names]

    def _read_late_blocks(self, position: Position, offsets: Iterator[int]) -> Iterator[RecordBlock]:
        """Read each range before `position` again that has other samples than were read."""
        start_time, time_ms = time.monotonic(), _get_time_ms(position.offset)
        read_counts, last_start_ms = self._counts.counts, max(self._counts.counts)
        stops = dict(itertools.pairwise([*read_counts, time_ms]))
        totals = {start: self._count_samples(start, stops[start], read_counts[start]) for start in stops}
        counts, sums = {s: round(totals[s]["count"]) for s in stops}, {s: totals[s]["sum"] for s in stops}
        last_entries = [item for item in self._read_time_entries(time_ms) if item.offset <= position.offset]
        is_last_time_stored = last_entries and last_entries[-1].offset == position.offset
        sums[last_start_ms] += sum(_list_values(last_entries)) if is_last_time_stored else math.nan
        counts[last_start_ms] += position.offset - (time_ms << INDEX_BITS)
        late_counts = {start: count - read_counts[start] for start, count in counts.items()}
        late_counts[last_start_ms] += max(0, (self._find_offset(position) or 0) - position.offset)
        interval_s = max(MIN_COUNT_INTERVAL_S, (time.monotonic() - start_time) / MAX_COUNT_SHARE)
        if (starts := [start for start, count in late_counts.items() if count > 0]) and not self._can_repeat:
            self._handle_gap(
                PARTITION,
                f"{self.name} has {sum(map(late_counts.__getitem__, starts))} more samples from "
                f"{_format_time(starts[0])} to {_format_time(stops[starts[-1]])} than were read (they were "
                f"backfilled, or stored later than the `delay` of {self._delay_ms / 1000:g} s)",
            )
        replaced_starts = [s for s in stops if not late_counts[s] and self._counts.has_other_sum(s, sums[s])]
        if replaced_starts and not self._can_repeat:
            start, stop = _format_time(replaced_starts[0]), _format_time(stops[replaced_starts[-1]])
            self._handle_gap(PARTITION, f"{self.name} has other values from {start} to {stop} than were read")
        # In a range that has lost samples, the count does not show whether it has also gained some.
        changed_starts = [s for s in stops if (late_counts[s] and counts[s]) or s in replaced_starts]
        for start_ms in changed_starts if self._can_repeat else ():
            for window in self._iterate_windows(start_ms, stops[start_ms] + 1):
                entries, label_names = self._list_entries(window)
                yield RecordBlock(
                    LATE_PARTITION, [Entry(next(offsets), e.record) for e in entries], label_names
                )
        self._counts, self._count_time = SampleCounts(counts, sums), time.monotonic() + interval_s

    def _find_offset(self, position: Position) -> int | None:
        """Return the present one of the sample before `position`. A late sample of its time can raise it."""
        entries = self._read_time_entries(_get_time_ms(position.offset))
        return next((item.offset for item in entries if item.digest == position.digest & ~COUNT_MASK), None)

    def _read_time_entries(self, time_ms: int) -> list[Entry]:
        return self._list_entries(next(self._iterate_windows(time_ms, time_ms + 1)))[0]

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


def _list_values(entries: list[Entry]) -> list[float]:
    return [float(item.record["value"]) for item in entries if isinstance(item.record, Mapping)]


def _get_time_ms(offset: int) -> int:
    return (offset - 1) >> INDEX_BITS


def _format_time(time_ms: int) -> str:
    return (_EPOCH + timedelta(milliseconds=time_ms)).isoformat(timespec="milliseconds")
