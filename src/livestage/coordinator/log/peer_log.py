"""Reads entries and records from the other coordinators' logs, without any use of this coordinator's disk.

A log is a hash chain. So a peer is read up to a step whose record it has sent, and whose hash this
coordinator knows.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from livestage.coordinator.errors import BackpressureError, ResultCallback, UnavailableError
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.object_server import encode_record_count
from livestage.protocol.environment import Environment, Lane
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import ObjectKind
from livestage.protocol.records import CommitRecord
from livestage.protocol.replication import CoordinatorHeartbeat
from livestage.storage.log import LogEntry
from livestage.storage.log_format import decode_intact_entries
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader

MAX_CONCURRENT_DOWNLOADS = 4


class _Request(NamedTuple):
    first_step: int
    record_count: int = 0
    """0 requests entries with their batches."""


class _Source(NamedTuple):
    name: str
    incarnation: int


@dataclass
class _PeerRead:
    request: _Request
    callbacks: list[ResultCallback[list[LogEntry]]]
    download: ObjectDownload | None = None
    tried_sources: set[str] = field(default_factory=set)
    is_decoding: bool = False


class PeerLog:
    def __init__(
        self,
        environment: Environment,
        reader: RangeReader,
        log: LogAccess,
        get_sources: Callable[[], dict[str, CoordinatorHeartbeat]],
    ) -> None:
        self.get_sources = get_sources
        self._environment = environment
        self._reader = reader
        self._log = log
        self._reads: dict[_Request, _PeerRead] = {}
        self._verified_steps: dict[str, tuple[int, int]] = {}
        """By peer, an incarnation and the step up to which its log is known to be of this history."""

    def read_entries(self, first_step: int, last_step: int, callback: ResultCallback[list[LogEntry]]) -> None:
        """Pass a non-empty prefix of the range, or an error once each source has failed."""

        def handle_result(result: list[LogEntry] | LivestageError) -> None:
            callback(result if isinstance(result, LivestageError) else result[: last_step - first_step + 1])

        self._start_read(_Request(first_step), handle_result)

    def read_records(
        self, first_step: int, last_step: int, callback: ResultCallback[list[CommitRecord]]
    ) -> None:
        """Like `read_entries`, without the batches."""
        count = last_step - first_step + 1

        def handle_result(result: list[LogEntry] | LivestageError) -> None:
            callback(
                result if isinstance(result, LivestageError) else [item.record for item in result[:count]]
            )

        self._start_read(_Request(first_step, count), handle_result)

    def handle_tick(self) -> None:
        for read in list(self._reads.values()):
            self._continue_read(read)

    def _start_read(self, request: _Request, callback: ResultCallback[list[LogEntry]]) -> None:
        if request in self._reads:
            self._reads[request].callbacks.append(callback)
        elif len(self._reads) >= MAX_CONCURRENT_DOWNLOADS:
            callback(BackpressureError(f"{MAX_CONCURRENT_DOWNLOADS} reads of the peers' logs are running"))
        else:
            self._reads[request] = _PeerRead(request, [callback])
            self._continue_read(self._reads[request])

    def _continue_read(self, read: _PeerRead) -> None:
        """Use one source at a time, since the object's size depends on the length of the source's log."""
        if read.download is not None:
            if read.is_decoding or read.download.has_sources:
                return
            read.download.cancel()
        first_step = read.request.first_step
        for name, peer in self.get_sources().items():
            source, last_step = (
                _Source(name, peer.incarnation),
                min(peer.status.last_log_step, self._log.head),
            )
            if name in read.tried_sources or not peer.first_log_step <= first_step <= last_step:
                continue
            read.tried_sources.add(name)
            if first_step <= self._get_verified_step(source):
                self._download_entries(
                    read, source, read.request, partial(self._accept_entries, read, source)
                )
                return
            if (expected_hash := self._find_hash(last_step)) is not None:
                verify_source = partial(self._verify_source, read, source, expected_hash)
                self._download_entries(read, source, _Request(last_step, 1), verify_source)
                return
        self._finish_read(read, UnavailableError(f"no other coordinator serves step {first_step}"))

    def _find_hash(self, step: int) -> bytes | None:
        records = self._log.records
        if step + 1 in records:
            return records[step + 1].previous_hash
        return records[step].compute_hash() if step in records else None

    def _get_verified_step(self, source: _Source) -> int:
        """A peer that has restarted can have another disk."""
        incarnation, step = self._verified_steps.get(source.name, (None, 0))
        peer = self.get_sources().get(source.name)
        return step if peer is not None and peer.incarnation == source.incarnation == incarnation else 0

    def _verify_source(
        self, read: _PeerRead, source: _Source, expected_hash: bytes, entries: list[LogEntry]
    ) -> None:
        if entries[0].record.compute_hash() == expected_hash:
            step = max(entries[0].record.step, self._get_verified_step(source))
            self._verified_steps[source.name] = source.incarnation, step
            self._download_entries(read, source, read.request, partial(self._accept_entries, read, source))

    def _accept_entries(self, read: _PeerRead, source: _Source, entries: list[LogEntry]) -> None:
        if (count := self._get_verified_step(source) - read.request.first_step + 1) > 0:
            self._finish_read(read, entries[:count])

    def _download_entries(
        self,
        read: _PeerRead,
        source: _Source,
        request: _Request,
        on_entries: Callable[[list[LogEntry]], None],
    ) -> None:
        """Unless `on_entries` continues or finishes `read`, a later tick tries the next source."""

        def handle_result(entries: list[LogEntry] | Exception) -> None:
            read.is_decoding = False
            if isinstance(entries, Exception):
                raise entries
            if entries:
                on_entries(entries)

        def decode_entries(data: memoryview) -> None:
            read.is_decoding = True
            decode = partial(decode_intact_entries, data, request.first_step, not request.record_count)
            self._environment.submit(Lane.COMPUTE, decode, handle_result, handle_result)

        digest = encode_record_count(request.record_count) if request.record_count else b""
        read.download = ObjectDownload(
            self._reader, ObjectKind.LOG_ENTRIES, request.first_step, decode_entries, digest
        )
        read.download.add_source(source.name)

    def _finish_read(self, read: _PeerRead, result: list[LogEntry] | LivestageError) -> None:
        for callback in self._reads.pop(read.request).callbacks:
            callback(result)
