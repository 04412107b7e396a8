"""Reads the samples that Prometheus has stored, with range selectors. `query_range` would invent samples.

The samples are ordered by time and then by labels. An offset has the time, and the index within that time.
"""

import itertools
import math
import os
import re
from collections.abc import Callable, Generator, Mapping
from datetime import UTC, datetime, timedelta
from typing import Any

import msgspec
import urllib3
import xxhash

from livestage.feed.locations import SourceUrl
from livestage.feed.records.record_source import Entry, RecordBlock, SourceUnavailableError
from livestage.feed.source import Position
from livestage.protocol.errors import InvalidInputError

AUTHORIZATION_VARIABLE = "LIVESTAGE_PROMETHEUS_AUTHORIZATION"
PARTITION = "samples"
DEFAULT_DELAY_S = 60.0
"""A sample has the time at which its scrape began, and is stored when that ends."""
DEFAULT_HISTORY_MS = 14 * 86_400_000
REQUEST_TIMEOUT_S = 130.0
"""Above the server's default for a query."""
MIN_WINDOW_MS, MAX_WINDOW_MS = 1000, 3_600_000
WINDOW_SAMPLE_COUNT = 100_000
"""The next window is resized to have about as many."""
INDEX_BITS = 21
_EPOCH = datetime.fromtimestamp(0, UTC)


class _Series(msgspec.Struct):
    metric: dict[str, str]
    values: list[tuple[float, str]] = []
    histograms: list[Any] = []


class PrometheusReader:
    def __init__(self, url: SourceUrl, handle_gap: Callable[[str, str], None]) -> None:
        """`handle_gap` takes the partition and a message, if the last sample read is gone. It may raise."""
        self.name, self._handle_gap = str(url), handle_gap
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
        self._lag_ms = 0

    def describe_lag(self) -> str | None:
        return f"{self._lag_ms / 1000:,.0f} s"

    def read_blocks(self, positions: Mapping[str, Position]) -> Generator[RecordBlock, None, None]:
        now_ms = round(1000 * self._run_query({"query": "time()"}, tuple[float, str])[0])
        if self._start_ms is None:
            self._start_ms = now_ms - DEFAULT_HISTORY_MS
        position = positions.get(PARTITION, Position())
        start_ms = (position.offset - 1) >> INDEX_BITS if position.offset else self._start_ms
        window_ms = MIN_WINDOW_MS
        while start_ms < (stop_ms := min(start_ms + window_ms, now_ms - self._delay_ms)):
            entries, label_names = self._read_window(start_ms, stop_ms)
            new_entries = [entry for entry in entries if entry.offset > position.offset]
            if new_entries and position.offset:
                self._check_position(position)
            self._lag_ms = now_ms - stop_ms
            yield RecordBlock(PARTITION, new_entries, label_names)
            position = Position(new_entries[-1].offset, new_entries[-1].digest) if new_entries else position
            factor = min(4, WINDOW_SAMPLE_COUNT / max(1, len(entries)))
            start_ms, window_ms = stop_ms, min(max(int(factor * window_ms), MIN_WINDOW_MS), MAX_WINDOW_MS)

    def _check_position(self, position: Position) -> None:
        """Retention deletes the oldest samples first, so none is missing after one that still exists."""
        time_ms = (position.offset - 1) >> INDEX_BITS
        entries, _ = self._read_window(time_ms, time_ms + 1)
        if not any((entry.offset, entry.digest) == position[:2] for entry in entries):
            change = f"no longer has the samples of {_format_time(time_ms)} that were read with this query"
            self._handle_gap(PARTITION, f"{self.name} {change}")

    def _read_window(self, start_ms: int, stop_ms: int) -> tuple[list[Entry], list[str]]:
        """Return the samples from `start_ms` to before `stop_ms`, and the names of their labels."""
        # Prometheus 2 includes the start of a range, and Prometheus 3 does not.
        query = f"{self._selector}[{math.ceil((stop_ms - start_ms) / 1000) + 1}s]"
        result = self._run_query({"query": query, "time": f"{stop_ms / 1000:.3f}"}, list[_Series])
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
                entries.append(Entry((time_ms << INDEX_BITS) + index, record, xxhash.xxh3_64_intdigest(key)))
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


def _format_time(time_ms: int) -> str:
    return (_EPOCH + timedelta(milliseconds=time_ms)).isoformat(timespec="milliseconds")
