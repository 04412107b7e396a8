"""Reads the JSON objects of a Kafka topic. It joins no group: the job's cursor has the offsets."""

import contextlib
import os
import re
import time
from collections.abc import Callable, Generator, Iterator, Mapping
from pathlib import Path
from typing import Any

import xxhash

from livestage.feed.locations import SourceUrl
from livestage.feed.records.encoding import RecordError, decode_record
from livestage.feed.records.record_source import Entry, RecordBlock, SourceUnavailableError, get_next_offset
from livestage.feed.source import Lag, Position, SourceChangedError
from livestage.protocol.errors import InvalidInputError

try:
    import confluent_kafka as kafka
except ImportError as error:
    raise InvalidInputError("a kafka:// source needs `pip install 'livestage[kafka]'`") from error

CONFIG_VARIABLE = "LIVESTAGE_KAFKA_CONFIG"
REQUEST_TIMEOUT_S = 15.0
BLOCK_RECORD_COUNT = 10_000
BLOCK_TIMEOUT_S = 0.05

_REQUIRED_SETTINGS = {
    "enable.auto.commit": False,
    "enable.auto.offset.store": False,
    "enable.partition.eof": True,
    "auto.offset.reset": "error",
    "isolation.level": "read_committed",
    "allow.auto.create.topics": False,
    "check.crcs": True,
    "log_level": 0,
}


def load_settings() -> dict[str, str]:
    """Read librdkafka's properties. No error shows a line, since it may have a password."""
    if not (path := os.environ.get(CONFIG_VARIABLE)):
        return {}
    try:
        lines = Path(path).read_text("utf-8-sig").splitlines()
    except (OSError, UnicodeError) as error:
        cause = error.strerror if isinstance(error, OSError) else "it is not UTF-8"
        raise InvalidInputError(f"cannot read the file that {CONFIG_VARIABLE} names: {cause}") from None
    settings = {}
    for number, line in enumerate(map(str.strip, lines), 1):
        if match := re.fullmatch(r"([a-z]+(?:\.[a-z0-9_]+)+)\s*=\s*(.*)", line):
            settings[match[1]] = match[2]
        elif line and not line.startswith("#"):
            raise InvalidInputError(f"{path}, line {number}: expected a property such as client.id=feed")
    return settings


class KafkaReader:
    def __init__(self, url: SourceUrl, handle_gap: Callable[[str, str], None]) -> None:
        """`handle_gap` takes a partition whose unread records were deleted, and a message. It may raise."""
        if not re.fullmatch(r"[A-Za-z0-9._-]+", url.path):
            raise InvalidInputError(f"the source is {url}, expected kafka://BROKER/TOPIC")
        self.name, self._topic, self._handle_gap = str(url), url.path, handle_gap
        self._lags: dict[str, int] = {}
        self._verified_partitions: set[str] = set()
        """This reader has compared their last record, and fetches it again only with a further one."""
        self._offline_partitions: list[str] = []
        """Those that had no leader in the last `_find_ranges`."""
        self._client_error = ""
        stated = load_settings()
        self._secrets = [
            v for key, v in stated.items() if v and re.search("password|secret|key|sasl.user", key)
        ]
        settings: dict[str, Any] = {"group.id": "livestage", "fetch.wait.max.ms": 50, **stated}
        settings |= {**_REQUIRED_SETTINGS, "bootstrap.servers": url.address, "error_cb": self._record_error}
        try:
            self._consumer = kafka.Consumer(settings)
        except kafka.KafkaException as error:
            raise InvalidInputError(f"{CONFIG_VARIABLE}: {self._describe_error(error.args[0])}") from None

    def get_lag(self) -> Lag | None:
        return Lag(sum(list(self._lags.values())), "records") if self._lags else None

    def read_blocks(self, positions: Mapping[str, Position]) -> Generator[RecordBlock, None, None]:
        with self._convert_errors():
            firsts, ends = self._find_ranges(positions)
            yield from self._skip_deleted_offsets(positions, firsts)
            starts, unfinished = {}, set()
            for key, end in ends.items():
                position = positions.get(key, Position())
                # It is the last record that was read, whose digest shows a replaced topic.
                starts[key] = max(firsts[key], position.offset - 1)
                self._lags[key] = max(0, end - max(firsts[key], get_next_offset(position)))
                if self._lags[key] or (starts[key] < end and key not in self._verified_partitions):
                    unfinished.add(key)
            self._consumer.assign([kafka.TopicPartition(self._topic, int(k), starts[k]) for k in unfinished])
            deadline = time.monotonic() + REQUEST_TIMEOUT_S
            while unfinished:
                if not (messages := self._consumer.consume(BLOCK_RECORD_COUNT, BLOCK_TIMEOUT_S)):
                    if time.monotonic() >= deadline:
                        raise kafka.KafkaException(f"no record has arrived in {REQUEST_TIMEOUT_S:.0f} s")
                    continue
                blocks: dict[str, list[Entry]] = {}
                next_offsets: dict[str, int] = {}
                for message in messages:
                    key, error = str(message.partition()), message.error()
                    if error and error.code() != kafka.KafkaError._PARTITION_EOF:
                        raise kafka.KafkaException(error)
                    if key not in unfinished:
                        continue
                    entries = blocks.setdefault(key, [])
                    # The end of a partition follows its transaction markers and aborted records.
                    next_offsets[key] = (message.offset() or 0) + (not error)
                    if not error and self._is_new_entry(key, entry := _create_entry(message), positions):
                        entries.append(entry)
                    self._lags[key] = min(self._lags[key], max(0, ends[key] - next_offsets[key]))
                    if error or next_offsets[key] >= ends[key]:
                        self._lags[key] = 0
                        unfinished.remove(key)
                        self._verified_partitions.add(key)
                for key, entries in blocks.items():
                    if entries or next_offsets[key] > get_next_offset(positions.get(key, Position())):
                        yield RecordBlock(key, entries, next_offset=next_offsets[key])
                deadline = time.monotonic() + REQUEST_TIMEOUT_S
            self._consumer.unassign()
            if self._offline_partitions:
                raise kafka.KafkaException(f"partition {self._offline_partitions[0]} has no leader")

    def _find_ranges(self, positions: Mapping[str, Position]) -> tuple[dict[str, int], dict[str, int]]:
        """Return the first offset of each partition, and its end.

        One without a leader is omitted, except in the first pass, which gives each partition its position.
        """
        topic = self._consumer.list_topics(self._topic, timeout=REQUEST_TIMEOUT_S).topics[self._topic]
        if topic.error:
            raise kafka.KafkaException(topic.error)
        if missing := positions.keys() - set(map(str, topic.partitions)):
            raise SourceChangedError(f"{self.name} lacks partition {min(missing)}, from which rows were fed")
        firsts, ends, self._offline_partitions = {}, {}, []
        for key in map(str, sorted(topic.partitions)):
            if positions and topic.partitions[int(key)].leader < 0:
                self._offline_partitions.append(key)
                continue
            partition, offset = (
                kafka.TopicPartition(self._topic, int(key)),
                positions.get(key, Position()).offset,
            )
            offsets = self._consumer.get_watermark_offsets(partition, timeout=REQUEST_TIMEOUT_S)
            if offsets is None:
                raise kafka.KafkaException(f"the offsets of partition {key} have not arrived")
            firsts[key], ends[key] = offsets
            if offset > ends[key]:
                change = f"ends before offset {ends[key]}, but was read up to offset {offset - 1}"
                raise SourceChangedError(f"{self.name}, partition {key}, {change}")
        return firsts, ends

    def _skip_deleted_offsets(
        self, positions: Mapping[str, Position], firsts: Mapping[str, int]
    ) -> Iterator[RecordBlock]:
        """The first pass starts at the earliest records. After it, a partition without a position is at 0."""
        offsets = {key: get_next_offset(positions.get(key, Position())) for key in firsts}
        deleted = {key: first for key, first in firsts.items() if offsets[key] < first}
        has_rows = any(position.offset for position in positions.values())
        for key, first in deleted.items():
            if has_rows or key in positions:
                change = f"the offsets {offsets[key]} to {first - 1} were deleted unread"
                self._handle_gap(key, f"{self.name}, partition {key}: {change}")
        yield from (RecordBlock(key, [], next_offset=first) for key, first in deleted.items())

    def _is_new_entry(self, partition: str, entry: Entry, positions: Mapping[str, Position]) -> bool:
        position = positions.get(partition, Position())
        if entry.offset == position.offset and entry.digest != position.digest:
            change = f"has another record at offset {entry.offset - 1} than was read"
            raise SourceChangedError(f"{self.name}, partition {partition}, {change}")
        return entry.offset > position.offset

    @contextlib.contextmanager
    def _convert_errors(self) -> Iterator[None]:
        self._client_error = ""
        try:
            yield
        except kafka.KafkaException as error:
            self._consumer.unassign()
            self._consumer.poll(0)  # It calls `_record_error`.
            cause = self._describe_error(error.args[0]) + self._client_error
            raise SourceUnavailableError(f"{self.name} cannot be read: {cause}") from None

    def _record_error(self, error: kafka.KafkaError) -> None:
        if error.code() != kafka.KafkaError._ALL_BROKERS_DOWN:
            self._client_error = f" ({self._describe_error(error)})"

    def _describe_error(self, error: object) -> str:
        text = str(error.str() if isinstance(error, kafka.KafkaError) else error)
        for secret in sorted(self._secrets, key=len, reverse=True):
            text = text.replace(secret, "***")
        return text


def _create_entry(message: Any) -> Entry:
    value = message.value() or b""
    offset, digest = message.offset() + 1, xxhash.xxh3_64_intdigest(value)
    try:
        return Entry(offset, decode_record(value), digest)
    except RecordError as error:
        return Entry(offset, error, digest)
