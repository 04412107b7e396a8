"""Supplies the step records of committed steps, from the worker's own disk or from its stage's members.

reading (its own file) -> downloading -> ready, for each step. A wrong record starts the download again.
"""

import enum
import math
from collections import deque
from collections.abc import Mapping
from dataclasses import dataclass, field

from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.messages import ObjectKind, View
from livestage.protocol.records import StageCommit
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.storage.files import allocate_buffer
from livestage.storage.memory import copy_bytes
from livestage.storage.step_records import StepRecord, decode_step_record
from livestage.transfer.reader import RangeReader, Read
from livestage.transfer.window import MIN_REQUEST_SIZE
from livestage.worker.context import StageContext
from livestage.worker.record_store import RecordStore

MAX_ATTEMPT_COUNT = 8
"""Wrong records or failed executions of one committed step, after which a learner copies the state."""
_PREFETCH_STEP_RANGE = (3, 16)
_PREFETCH_BYTES = 2 << 20
_MAX_FILE_BYTES = 8 << 30


class _FetchPhase(enum.Enum):
    READING = "reading"
    DOWNLOADING = "downloading"
    READY = "ready"


class FileDownload:
    """The ranges of one file. The first response gives its size."""

    def __init__(self, kind: ObjectKind, version: int) -> None:
        ranges: deque[tuple[str, int, memoryview, int]] = deque()
        self.read = Read(kind, version, lambda *response: ranges.append(response))
        self.read.ranges.append((0, MIN_REQUEST_SIZE))
        self._received_ranges = ranges
        self._buffer: memoryview | None = None
        self._received_bytes = 0
        self._name = ""

    def assemble_file(self) -> memoryview | None:
        """Return the file once it is complete. Raises `CorruptDataError`."""
        while self._received_ranges:
            source, offset, payload, size = self._received_ranges.popleft()
            self._name = f"{self.read.kind.name.lower().replace('_', ' ')} {self.read.version} from {source}"
            if self._buffer is None and size <= _MAX_FILE_BYTES:
                self._buffer = allocate_buffer(size)
                if size > len(payload):
                    self.read.ranges.append((len(payload), size - len(payload)))
            if self._buffer is None or size != len(self._buffer):
                raise CorruptDataError(f"{self._name}: unexpected size {size}")
            copy_bytes(self._buffer[offset : offset + len(payload)], payload)
            self._received_bytes += len(payload)
            if self._received_bytes == size:
                return self._buffer
        return None


class RecordDownload(FileDownload):
    def __init__(self, step: int) -> None:
        super().__init__(ObjectKind.STEP_RECORD, step)

    def assemble_record(self) -> StepRecord | None:
        """Return the record once it is complete. Raises `CorruptDataError` or `InvalidInputError`."""
        data = self.assemble_file()
        return None if data is None else decode_step_record(data, self._name)


@dataclass
class _Fetch:
    commit: StageCommit
    phase: _FetchPhase = _FetchPhase.READING
    download: RecordDownload | None = None
    record: StepRecord | None = None
    retry_time: float = field(default=-math.inf)
    request_count: int = 0
    mismatch_count: int = 0


class RecordFetcher:
    def __init__(
        self,
        context: StageContext,
        records: RecordStore,
        reader: RangeReader,
        prefetched_records: Mapping[int, StepRecord] | None = None,
    ) -> None:
        self._prefetched_records = {} if prefetched_records is None else prefetched_records
        self._context = context
        self._records = records
        self._reader = reader
        self._fetches: dict[int, _Fetch] = {}

    def get_sources(self) -> tuple[str, ...]:
        downloads = (fetch.download for fetch in self._fetches.values() if fetch.download is not None)
        return next((tuple(download.read.sources) for download in downloads), ())

    def get_prefetch_count(self) -> int:
        lowest, highest = _PREFETCH_STEP_RANGE
        return min(highest, max(lowest, _PREFETCH_BYTES // max(1, self._records.record_bytes)))

    def get_record(self, step: int) -> StepRecord | None:
        """Return a record that matches the commit of `step`."""
        fetch = self._fetches.get(step)
        return None if fetch is None else fetch.record

    def has_record(self, step: int) -> bool:
        """Return whether the committed `step` needs no peer, as far as is known."""
        phase = self._fetches[step].phase if step in self._fetches else _FetchPhase.READING
        return phase is _FetchPhase.READY or (phase is _FetchPhase.READING and step in self._records.sizes)

    def is_unavailable(self, step: int) -> bool:
        """Return whether sources keep refusing the record or sending a wrong one. Silence does not count."""
        fetch = self._fetches.get(step)
        if fetch is None or fetch.phase is not _FetchPhase.DOWNLOADING:
            return False
        refused_s = 0.0 if fetch.download is None else fetch.download.read.refused_duration_s
        return refused_s >= TIMEOUTS.demotion_s or fetch.mismatch_count >= MAX_ATTEMPT_COUNT

    def is_refused_by_all(self, step: int, sources: list[str]) -> bool:
        download = self._fetches[step].download if step in self._fetches else None
        return download is not None and download.read.refusing_sources.issuperset(sources)

    def fetch_records(self, view: View, commits: list[StageCommit], can_download: bool) -> None:
        """Work toward the records of `commits`, and forget all others."""
        old, self._fetches = self._fetches, {}
        for commit in commits:
            step = commit.spec.step
            self._fetches[step] = (
                old.pop(step) if step in old and old[step].commit.spec == commit.spec else _Fetch(commit)
            )
        for fetch in old.values():
            self._stop_download(fetch)
        for step, fetch in self._fetches.items():
            if fetch.phase is _FetchPhase.READING:
                if (record := self._prefetched_records.get(step)) is not None:
                    self._check_record(fetch, record)
                elif step not in self._records.sizes:
                    fetch.phase = _FetchPhase.DOWNLOADING
                elif (record := self._records.load_record(step)) is not None:
                    self._check_record(fetch, record)  # It can belong to an attempt that did not commit.
            if fetch.phase is _FetchPhase.DOWNLOADING and can_download:
                self._continue_download(fetch, view)
            else:
                self._stop_download(fetch)
        self._reader.send_requests()

    def _check_record(self, fetch: _Fetch, record: StepRecord) -> bool:
        context, spec = self._context, fetch.commit.spec
        has_batch = context.needs_batch(spec) and not spec.is_sharded
        is_valid = (
            record.stage == context.stage
            and record.matches_commit(fetch.commit)
            and (not has_batch or compute_secure_digest(record.batch) == spec.batch_digest)
        )
        fetch.phase, fetch.record = (
            (_FetchPhase.READY, record) if is_valid else (_FetchPhase.DOWNLOADING, None)
        )
        return is_valid

    def _continue_download(self, fetch: _Fetch, view: View) -> None:
        step, now = fetch.commit.spec.step, self._context.outbox.now
        if fetch.download is None:
            fetch.download = RecordDownload(step)
            self._reader.add_read(fetch.download.read)
        sources = view.get_copy_sources()
        fetch.download.read.sources = [name for name in fetch.download.read.sources if name in sources]
        if not fetch.download.read.sources and now >= fetch.retry_time:
            # A source that lacked the record may not have seen the commit yet.
            if sources and fetch.mismatch_count:  # Ask each one alone, since only some may be wrong.
                sources = [sources[fetch.request_count % len(sources)]]
            fetch.download.read.sources = sources
            fetch.retry_time = now + compute_backoff(
                TIMEOUTS.tick_s / 5, fetch.request_count, TIMEOUTS.retry_s
            )
            fetch.request_count += 1
        try:
            if (record := fetch.download.assemble_record()) is None:
                return
            if not self._check_record(fetch, record):
                raise CorruptDataError(f"the downloaded step record {step} does not match the commit record")
        except (CorruptDataError, InvalidInputError) as error:
            fetch.mismatch_count += 1
            self._context.report.record_corruption(str(error))
        self._stop_download(fetch)

    def _stop_download(self, fetch: _Fetch) -> None:
        if fetch.download is not None:
            self._reader.remove_read(fetch.download.read)
            fetch.download = None
