"""Reads of the job's log. One that this coordinator's disk fails or delays is served from a peer's log."""

from collections import deque
from collections.abc import Callable
from functools import partial
from typing import Any, Generic, TypeVar

from livestage.coordinator.context import Context
from livestage.coordinator.errors import BackpressureError, ResultCallback, UnavailableError
from livestage.coordinator.log.access import BatchQuery, LogAccess, create_trimmed_range_error
from livestage.coordinator.log.peer_log import PeerLog
from livestage.protocol.errors import LivestageError
from livestage.protocol.messages import MAX_COMMITS_PER_MESSAGE
from livestage.protocol.records import BatchRecord, CommitRecord
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.log import LogEntry

T = TypeVar("T")
_Read = Callable[[ResultCallback[T]], None]
_SearchRequests = deque[tuple[float, ResultCallback[BatchRecord]]]
"""The deadline and the callback of each request that waits for one search, the oldest first."""

SEARCH_TIMEOUT_S = TIMEOUTS.trend_s
"""Exceeds the timeout of an API request, so that the client's retry joins the running search."""


class _HedgedRead(Generic[T]):
    """Passes the first answer of the local log or a peer's to `callback`, or the local error if both fail."""

    def __init__(self, read_from_peer: _Read[T], callback: ResultCallback[T], first_step: int | None) -> None:
        self._first_step = first_step
        """`None` for a search."""
        self._read_from_peer = read_from_peer
        self._callback: ResultCallback[T] | None = callback
        self._local_error: LivestageError | None = None
        self.has_peer_failed = False
        self.is_reading_peer = False
        self.peer_read_count = 0

    def start_peer_read(self) -> None:
        if self.peer_read_count == 0:
            self.run_peer_read()

    def run_peer_read(self) -> None:
        self.peer_read_count += 1
        self.has_peer_failed, self.is_reading_peer = False, True
        self._read_from_peer(self._handle_peer_result)

    def reject_trimmed_step(self, first_log_step: int) -> None:
        if self._first_step is not None and self._first_step < first_log_step:
            self._finish_read(create_trimmed_range_error(self._first_step, first_log_step))

    def handle_local_result(self, result: T | LivestageError) -> None:
        if isinstance(result, UnavailableError | BackpressureError) and not self.has_peer_failed:
            self._local_error = result
            self.start_peer_read()
        else:
            self._finish_read(result)

    def _handle_peer_result(self, result: T | LivestageError) -> None:
        self.is_reading_peer = False
        if not isinstance(result, UnavailableError | BackpressureError):
            self._finish_read(result)
        elif self._local_error is not None:
            self._finish_read(self._local_error)
        else:
            self.has_peer_failed = True

    def _finish_read(self, result: T | LivestageError) -> None:
        callback, self._callback = self._callback, None
        if callback is not None:
            callback(result)


def _find_first_step(ranges: list[tuple[int, int]]) -> int:
    """Return where the newest gap-free part of `ranges` starts. Each has a last and a first step."""
    step = max(ranges)[1]
    for last_step, first_step in sorted(ranges, reverse=True):
        if last_step + 1 >= step:
            step = min(step, first_step)
    return step


class ReplicatedLogReader:
    """The methods take the arguments of those of `LogAccess`."""

    def __init__(self, context: Context, log: LogAccess, peer_log: PeerLog) -> None:
        self._context = context
        self._log = log
        self._peer_log = peer_log
        self._deadlines: dict[_HedgedRead[Any], float] = {}
        """Of the reads that wait for the local disk, the oldest first."""
        self._searches: dict[tuple[str, int], _SearchRequests] = {}
        """By producer and sequence number."""
        self._min_first_step = 1
        """Where the peers' logs started during an overdue read. This disk will repeat their trim."""

    def handle_tick(self) -> None:
        self._expire_searches()
        self._peer_log.handle_tick()
        self._repeat_failed_read()
        self._hedge_overdue_reads()

    def get_first_step(self) -> int:
        """Return the local log's first step, unless the peers have trimmed steps that it cannot read."""
        log = self._log
        step = _find_first_step([*self._list_peer_ranges(), (log.last_step, log.first_step)])
        return max(step, log.first_step, self._min_first_step)

    def get_peer_base_step(self) -> int | None:
        """Return the step of the newest base snapshot that a live peer has verified."""
        steps = (peer.status.base_step for peer in self._peer_log.get_sources().values())
        return max(steps, default=0) or None

    def read_records(
        self, first_step: int, last_step: int, callback: ResultCallback[list[CommitRecord]]
    ) -> None:
        self._run_read(
            partial(self._log.read_records, first_step, last_step),
            partial(self._peer_log.read_records, first_step, self._limit_last_step(first_step, last_step)),
            callback,
            first_step,
        )

    def read_entries(self, first_step: int, last_step: int, callback: ResultCallback[list[LogEntry]]) -> None:
        self._run_read(
            partial(self._log.read_entries, first_step, last_step),
            partial(self._peer_log.read_entries, first_step, self._limit_last_step(first_step, last_step)),
            callback,
            first_step,
        )

    def find_batch_record(
        self,
        start: int,
        producer: str,
        sequence: int,
        count_later_steps: Callable[[int], int],
        callback: ResultCallback[BatchRecord],
    ) -> None:
        key, query = (producer, sequence), BatchQuery(producer, sequence, count_later_steps)
        requests = self._searches.setdefault(key, deque())
        requests.append((self._context.get_time() + SEARCH_TIMEOUT_S, callback))

        def finish_search(result: BatchRecord | LivestageError) -> None:
            if self._searches.get(key) is requests:
                for _, waiting_callback in self._searches.pop(key):
                    waiting_callback(result)

        if len(requests) == 1:
            self._run_read(
                partial(self._log.find_batch_record, start, producer, sequence, count_later_steps),
                partial(self._search_peer_log, query, requests, start, []),
                finish_search,
            )

    def _expire_searches(self) -> None:
        now_time, callbacks = self._context.get_time(), []
        for key, requests in list(self._searches.items()):
            while requests and requests[0][0] < now_time:
                callbacks.append(requests.popleft()[1])
            if not requests:
                del self._searches[key]
        for callback in callbacks:
            callback(UnavailableError(f"the batch's step was not found within {SEARCH_TIMEOUT_S} s"))

    def _run_read(
        self,
        read_locally: _Read[T],
        read_from_peer: _Read[T],
        callback: ResultCallback[T],
        first_step: int | None = None,
    ) -> None:
        read = _HedgedRead(read_from_peer, callback, first_step)

        def handle_local_result(result: T | LivestageError) -> None:
            del self._deadlines[read]
            read.handle_local_result(result)

        self._deadlines[read] = self._context.get_time() + TIMEOUTS.silence_s
        read_locally(handle_local_result)
        self._hedge_overdue_reads()

    def _hedge_overdue_reads(self) -> None:
        """Local reads run in order, so an overdue one delays all others."""
        now_time = self._context.get_time()
        if next(iter(self._deadlines.values()), now_time) < now_time:
            if ranges := self._list_peer_ranges():
                self._min_first_step = max(self._min_first_step, _find_first_step(ranges))
            for read in list(self._deadlines):
                read.reject_trimmed_step(self._min_first_step)
                read.start_peer_read()

    def _list_peer_ranges(self) -> list[tuple[int, int]]:
        peers = self._peer_log.get_sources().values()
        return [(peer.status.last_log_step, peer.first_log_step) for peer in peers]

    def _repeat_failed_read(self) -> None:
        """The local read may never end. One repeat runs at a time, which leaves downloads to new requests."""
        if any(read.is_reading_peer and read.peer_read_count > 1 for read in self._deadlines):
            return
        if failed_reads := [read for read in self._deadlines if read.has_peer_failed]:
            min(failed_reads, key=lambda read: read.peer_read_count).run_peer_read()

    def _limit_last_step(self, first_step: int, last_step: int) -> int:
        return min(last_step, self._log.head, first_step + MAX_COMMITS_PER_MESSAGE - 1)

    def _search_peer_log(
        self,
        query: BatchQuery,
        requests: _SearchRequests,
        start: int,
        downloaded: list[CommitRecord],
        callback: ResultCallback[BatchRecord],
    ) -> None:
        """Search the recent and the `downloaded` records, and download the step that they lack."""
        if not requests:  # Unlike `UnavailableError`, this one is not followed by a repeat.
            callback(LivestageError("no request waits for the search"))
            return
        records = self._log.records | {record.step: record for record in downloaded}
        step = query.search_records(start, self._log.first_step, records.get)
        if not isinstance(step, int):
            callback(step)
            return

        def handle_result(result: list[CommitRecord] | LivestageError) -> None:
            if not isinstance(result, LivestageError):
                self._search_peer_log(query, requests, step, result, callback)
            elif first_step < step:  # The peers may have trimmed `first_step`.
                self._search_peer_log(query, requests, step, [], callback)
            else:
                callback(result)

        # The search runs backward and a download forward, so one that ends near `step` serves it longest.
        first_step = max(1, step - len(downloaded) // 2) if step < start else step
        self._peer_log.read_records(first_step, first_step + MAX_COMMITS_PER_MESSAGE - 1, handle_result)
