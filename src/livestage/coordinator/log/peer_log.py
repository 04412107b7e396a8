"""Reads entries from the other coordinators' logs, without any use of this coordinator's disk."""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from livestage.coordinator.errors import BackpressureError, ResultCallback, UnavailableError
from livestage.protocol.environment import Environment, Lane
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import ObjectKind
from livestage.storage.log import LogEntry
from livestage.storage.log_format import decode_intact_entries
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader

MAX_CONCURRENT_DOWNLOADS = 4


@dataclass
class _PeerRead:
    download: ObjectDownload
    callbacks: list[ResultCallback[list[LogEntry]]]
    tried_sources: set[str] = field(default_factory=set)
    entry_count: int = 0
    """How many entries of the current source are known to be of this history."""
    is_decoding: bool = False


class PeerLog:
    def __init__(
        self, environment: Environment, reader: RangeReader, find_sources: Callable[[int], dict[str, int]]
    ) -> None:
        """`find_sources` maps each peer that has a step to its last step known to be of this history."""
        self._environment = environment
        self._reader = reader
        self._find_sources = find_sources
        self._reads: dict[int, _PeerRead] = {}

    def read_entries(self, first_step: int, callback: ResultCallback[list[LogEntry]]) -> None:
        """Pass one or more entries from `first_step` on, or an error once each source has failed."""
        if first_step in self._reads:
            self._reads[first_step].callbacks.append(callback)
        elif len(self._reads) >= MAX_CONCURRENT_DOWNLOADS:
            callback(BackpressureError(f"{MAX_CONCURRENT_DOWNLOADS} reads of the peers' logs are running"))
        else:
            on_complete = partial(self._decode_entries, first_step)
            download = ObjectDownload(self._reader, ObjectKind.LOG_ENTRIES, first_step, on_complete)
            self._reads[first_step] = _PeerRead(download, [callback])
            self._continue_read(first_step)

    def handle_tick(self) -> None:
        for first_step in list(self._reads):
            self._continue_read(first_step)

    def _continue_read(self, first_step: int) -> None:
        """Use one source at a time, since the object's size depends on the length of the source's log."""
        read = self._reads[first_step]
        if read.is_decoding or read.download.has_sources:
            return
        read.download.cancel()
        last_steps = self._find_sources(first_step)
        if sources := [name for name in last_steps if name not in read.tried_sources]:
            read.tried_sources.add(sources[0])
            read.entry_count = last_steps[sources[0]] - first_step + 1
            read.download.add_source(sources[0])
        else:
            self._finish_read(first_step, UnavailableError(f"no other coordinator serves step {first_step}"))

    def _decode_entries(self, first_step: int, data: memoryview) -> None:
        def handle_result(entries: list[LogEntry] | Exception) -> None:
            self._reads[first_step].is_decoding = False
            if isinstance(entries, Exception):
                raise entries
            if entries:
                self._finish_read(first_step, entries[: self._reads[first_step].entry_count])

        self._reads[first_step].is_decoding = True
        decode = partial(decode_intact_entries, data, first_step)
        self._environment.submit(Lane.COMPUTE, decode, handle_result, handle_result)

    def _finish_read(self, first_step: int, result: list[LogEntry] | LivestageError) -> None:
        for callback in self._reads.pop(first_step).callbacks:
            callback(result)
