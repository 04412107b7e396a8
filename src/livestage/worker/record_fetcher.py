"""Supplies the step records of committed steps, from the worker's own disk or from its stage's members."""

from collections import Counter
from dataclasses import dataclass
from functools import partial

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.messages import ObjectKind
from livestage.protocol.records import StageCommit
from livestage.storage.files import allocate_buffer
from livestage.storage.memory import copy_bytes
from livestage.storage.step_records import StepRecord, decode_step_record
from livestage.transfer.reader import RangeReader, Read
from livestage.transfer.window import MIN_REQUEST_SIZE
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.inbox import Inbox
from livestage.worker.record_store import RecordStore
from livestage.worker.scope import ignore_result

_MIN_PREFETCH_STEPS = 3
_MAX_PREFETCH_STEPS = 16
_PREFETCH_BYTES = 2 << 20
_MIN_RETRY_DELAY_S = 0.02
_MAX_RETRY_DELAY_S = 0.5
_REFUSAL_TIMEOUT_S = 1.0
_MAX_RECORD_BYTES = 8 << 30
_MAX_MISMATCH_COUNT = 10


@dataclass
class _Fetch:
    commit: StageCommit
    read: Read
    retry_s: float = 0.0
    retry_delay_s: float = _MIN_RETRY_DELAY_S
    buffer: memoryview | None = None
    received_bytes: int = 0
    attempt_count: int = 0


class RecordFetcher:
    def __init__(
        self,
        context: StageContext,
        commits: CommitCache,
        inbox: Inbox,
        records: RecordStore,
        reader: RangeReader,
    ) -> None:
        self._context = context
        self._commits = commits
        self._inbox = inbox
        self._records = records
        self._reader = reader
        self._fetches: dict[int, _Fetch] = {}
        self._local_reads: set[int] = set()
        self._unusable_steps: set[int] = set()
        """Steps whose local record is damaged or belongs to an attempt that did not commit."""
        self._mismatch_counts: Counter[int] = Counter()
        """Step to the number of downloads that were damaged or did not match the commit record."""

    @property
    def sources(self) -> tuple[str, ...]:
        return next((tuple(fetch.read.sources) for fetch in self._fetches.values()), ())

    def has_local_record(self, step: int) -> bool:
        return step in self._records.sizes and step not in self._unusable_steps

    def is_record_refused(self, step: int) -> bool:
        """Return whether sources keep answering that they lack the record. Silence is only a dropped link."""
        fetch = self._fetches.get(step)
        return fetch is not None and fetch.read.refused_duration_s >= _REFUSAL_TIMEOUT_S

    def is_record_invalid(self, step: int) -> bool:
        """Return whether sources keep sending a record of `step` that does not match the commit record."""
        return self._mismatch_counts[step] >= _MAX_MISMATCH_COUNT and not self._inbox.has_record(step)

    def advance(self, first_step: int, can_download: bool) -> None:
        count = _PREFETCH_BYTES // max(1, self._records.record_bytes)
        count = min(_MAX_PREFETCH_STEPS, max(_MIN_PREFETCH_STEPS, count))
        steps = range(first_step, min(first_step + count, self._context.view.head + 1))
        for step in [step for step in self._fetches if not can_download or step not in steps]:
            self._reader.remove_read(self._fetches.pop(step).read)
        if self._unusable_steps:
            self._unusable_steps = {step for step in self._unusable_steps if step >= self._inbox.next_step}
        for step in [step for step in self._mismatch_counts if step < self._inbox.next_step]:
            del self._mismatch_counts[step]
        for step in steps:
            if self._inbox.has_record(step) or step in self._local_reads:
                continue
            if (commit := self._commits.get_commit(step)) is None:
                break
            if self.has_local_record(step):
                self._local_reads.add(step)
                self._records.read_record(step, partial(self._finish_local_read, commit))
            elif can_download:
                self._download_record(commit)

    def _finish_local_read(self, commit: StageCommit, record: StepRecord | None) -> None:
        self._local_reads.remove(commit.spec.step)
        if record is None or not self._inbox.add_record(record, commit, is_on_disk=True):
            self._unusable_steps.add(commit.spec.step)

    def _download_record(self, commit: StageCommit) -> None:
        step, environment = commit.spec.step, self._context.environment
        now_s = environment.get_time()
        if (fetch := self._fetches.get(step)) is None:
            # The first response gives the record's size.
            read = Read(ObjectKind.STEP_RECORD, step, partial(self._store_range, step))
            read.ranges.append((0, MIN_REQUEST_SIZE))
            fetch = self._fetches[step] = _Fetch(commit, read)
            fetch.retry_s = now_s + min(_MAX_RETRY_DELAY_S, self._mismatch_counts[step] * _MIN_RETRY_DELAY_S)
            self._reader.add_read(read)
        if not fetch.read.sources and now_s >= fetch.retry_s:
            # A source that lacked the record may not have seen the commit yet.
            members = self._context.get_other_members()
            sources = [peer.name for peer in [p for p in members if p.is_holder] or members]
            if sources and (mismatch_count := self._mismatch_counts[step]):
                # A source can have the record of an attempt that did not commit, so try each one alone.
                sources = [sources[(mismatch_count + fetch.attempt_count) % len(sources)]]
            fetch.read.sources = sources
            fetch.attempt_count += 1
            fetch.retry_s = now_s + fetch.retry_delay_s * 0.9
            environment.call_later(fetch.retry_delay_s, ignore_result)
            fetch.retry_delay_s = min(_MAX_RETRY_DELAY_S, 2 * fetch.retry_delay_s)
            self._reader.send_requests()

    def _store_range(self, step: int, source: str, offset: int, payload: memoryview, size: int) -> None:
        fetch = self._fetches[step]
        if fetch.buffer is None and size <= _MAX_RECORD_BYTES:
            fetch.buffer = allocate_buffer(size)
            if size > len(payload):
                fetch.read.ranges.append((len(payload), size - len(payload)))
        try:
            if fetch.buffer is None or size != len(fetch.buffer):
                raise CorruptDataError(f"step record {step} from {source}: unexpected size {size}")
            copy_bytes(fetch.buffer[offset : offset + len(payload)], payload)
            fetch.received_bytes += len(payload)
            if fetch.received_bytes < size:
                return
            record = decode_step_record(fetch.buffer, f"step record {step} from {source}")
            if not self._inbox.add_record(record, fetch.commit, is_on_disk=False):
                raise CorruptDataError(f"step record {step} from {source} does not match the commit record")
            self._records.record_bytes = size
        except (CorruptDataError, InvalidInputError) as error:
            self._mismatch_counts[step] += 1
            self._context.report_corruption(str(error))
        self._reader.remove_read(self._fetches.pop(step).read)
