"""Gives a learner a checkpoint at or below the retention floor, and the step records that follow it.

    waiting -> downloading -> verifying -> fetching records -> publishing -> waiting

A copy has the head, so its promotion waits for the floor. A lagging holder of a lost stage blocks the floor,
and needs the later steps' outputs from the successors of draining holders. The learner keeps its own
checkpoint, and the earlier one gets its final name only once those step records are durable.
"""

import enum
from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.messages import NO_VERSION, ObjectKind, ReadRequest, ReadResponse, View
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.storage.checkpoints import CheckpointHeader, read_checkpoint
from livestage.storage.files import publish_file
from livestage.storage.worker_disk import get_backfill_path, get_checkpoint_path
from livestage.transfer.download import is_descriptor_valid
from livestage.transfer.pins import create_refusal, is_range_valid
from livestage.transfer.reader import RangeReader
from livestage.worker.actions import DeleteFiles, DiskTask, TaskFinished
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.record_fetcher import FileDownload, RecordFetcher
from livestage.worker.record_store import RecordStore
from livestage.worker.report import FileKind

BASE_CHECKPOINT_VERSION = NO_VERSION
"""As the version of a state, it requests the oldest checkpoint's file."""


@dataclass(eq=False)
class ReadCheckpointRange(DiskTask):
    lane = Lane.DISK_READ
    peer: str
    request: ReadRequest
    path: str

    def run(self, file_system: FileSystem) -> ReadResponse:
        request, size = self.request, file_system.get_size(self.path)
        if not is_range_valid(request, request.stage, size):
            return create_refusal(request)
        return ReadResponse(
            request.request_id, size, file_system.read(self.path, request.offset, request.length)
        )


class BackfillTask(DiskTask):
    """An operation on the downloaded checkpoint."""


@dataclass(eq=False)
class _WriteFile(BackfillTask):
    stage: int
    data: memoryview

    def run(self, file_system: FileSystem) -> CheckpointHeader:
        file_system.write(get_backfill_path(self.stage), 0, [self.data])
        return read_checkpoint(file_system, get_backfill_path(self.stage))[0]


@dataclass(eq=False)
class _PublishFile(BackfillTask):
    stage: int
    version: int

    def run(self, file_system: FileSystem) -> None:
        publish_file(
            file_system, get_backfill_path(self.stage), get_checkpoint_path(self.stage, self.version)
        )


class _Phase(enum.Enum):
    WAITING = "waiting"
    DOWNLOADING = "downloading"
    VERIFYING = "verifying"
    FETCHING_RECORDS = "fetching records"
    PUBLISHING = "publishing"


class Backfill:
    def __init__(self, context: StageContext, records: RecordStore, reader: RangeReader) -> None:
        self._context = context
        self._records = records
        self._reader = reader
        self._record_fetcher = RecordFetcher(context, records, reader)
        self._phase = _Phase.WAITING
        self._blocked_versions: tuple[int, ...] = ()
        self._start_time = self._progress_time = 0.0
        self._attempt_count = 0
        self._source = ""
        self._download: FileDownload | None = None
        self._header: CheckpointHeader | None = None
        self._version = self._stored_step = NO_VERSION
        """Of the verified checkpoint, and of the last consecutive durable record after it."""
        self._progress: object = None

    @property
    def is_active(self) -> bool:
        return self._phase is not _Phase.WAITING

    def continue_backfill(self, view: View, version: int, base_version: int, commits: CommitCache) -> None:
        """`version` is the worker's settled version, or `NO_VERSION` while a copy runs."""
        now, floor = self._context.outbox.now, view.retention_floor
        holders = [peer for peer in view.get_other_members() if peer.is_holder and peer.is_responsive]
        is_blocked = not view.is_holder and floor < base_version <= version
        if not is_blocked or self._blocked_versions != (floor, version, base_version):
            self._blocked_versions = (floor, version, base_version) if is_blocked else ()
            self.stop_backfill(view)
            self._start_time = now + TIMEOUTS.backfill_s
        elif not self.is_active:
            if now >= self._start_time and any(peer.is_draining for peer in holders):
                self._start_download(holders[self._attempt_count % len(holders)].name)
        elif self._download is not None:
            self._continue_download(self._download, view)
        elif self._phase is _Phase.VERIFYING and self._header is not None:
            self._verify_header(self._header, view, commits)
        if self._phase is _Phase.FETCHING_RECORDS:
            self._store_records(view, base_version, commits)

    def handle_task(self, event: TaskFinished, view: View) -> int | None:
        """Return the version of a checkpoint that has become durable."""
        if isinstance(event.result, CorruptDataError | InvalidInputError):
            self._fail_attempt(view, str(event.result))
        elif isinstance(event.result, Exception):
            self._context.report.record_write_error(FileKind.COPY, event.result)
            self._fail_attempt(view, str(event.result))
        elif isinstance(event.task, _PublishFile):
            self._context.outbox.log_event("backfill_finished", version=self._version)
            self._phase = _Phase.WAITING
            return self._version
        else:
            self._header = event.result
        return None

    def stop_backfill(self, view: View) -> None:
        if not self.is_active:
            return
        paths = [get_backfill_path(self._context.stage)]
        if self._phase is _Phase.PUBLISHING:
            paths.append(get_checkpoint_path(self._context.stage, self._version))
        self._phase = _Phase.WAITING
        self._stop_download()
        self._record_fetcher.fetch_records(view, [], can_download=False)
        self._context.outbox.cancel_tasks(BackfillTask)
        self._context.outbox.start_task(DeleteFiles(paths))

    def _start_download(self, source: str) -> None:
        self._context.outbox.log_event("backfill_started", source=source)
        self._phase, self._source, self._header, self._progress = _Phase.DOWNLOADING, source, None, None
        self._download = FileDownload(ObjectKind.STATE, BASE_CHECKPOINT_VERSION)
        self._download.read.add_source(source)
        self._reader.add_read(self._download.read)

    def _continue_download(self, download: FileDownload, view: View) -> None:
        """Holders have checkpoints of different versions, so all ranges come from one."""
        try:
            data = download.assemble_file()
        except CorruptDataError as error:
            self._fail_attempt(view, str(error))
            return
        is_responsive = any(peer.name == self._source and peer.is_responsive for peer in view.members)
        if data is not None:
            self._stop_download()
            self._phase = _Phase.VERIFYING
            self._context.outbox.start_task(_WriteFile(self._context.stage, data))
        elif download.read.first_refusal_s is not None or not is_responsive or self._has_timed_out():
            self._fail_attempt(view, "the source does not send its checkpoint")
        else:
            download.read.add_source(self._source)
            self._reader.send_requests()

    def _verify_header(self, header: CheckpointHeader, view: View, commits: CommitCache) -> None:
        if header.stage != self._context.stage or not 0 <= header.version <= view.retention_floor:
            self._fail_attempt(view, f"the checkpoint has stage {header.stage}, version {header.version}")
        elif (digest := commits.fetch_state_digest(view, header.version)) is None:
            if header.version < commits.first_available_step:
                self._fail_attempt(view, f"the commit record of checkpoint {header.version} is trimmed")
        elif is_descriptor_valid(header.descriptor, digest):
            self._phase, self._version = _Phase.FETCHING_RECORDS, header.version
            self._stored_step = header.version
        else:
            self._fail_attempt(view, f"checkpoint {header.version} differs from the commit record")

    def _store_records(self, view: View, last_step: int, commits: CommitCache) -> None:
        fetcher = self._record_fetcher
        steps = range(self._stored_step + 1, last_step + 1)[: fetcher.get_prefetch_count()]
        available_commits = commits.fetch_commits(view, steps)
        fetcher.fetch_records(view, available_commits, can_download=True)
        while (record := fetcher.get_record(self._stored_step + 1)) and self._records.store_record(record):
            self._stored_step += 1
        if self._stored_step == last_step:
            self._phase = _Phase.PUBLISHING
            self._context.outbox.start_task(_PublishFile(self._context.stage, self._version))
        elif fetcher.is_unavailable(self._stored_step + 1):
            self._fail_attempt(view, f"no holder has step record {self._stored_step + 1}")
        elif not available_commits and steps.start < commits.first_available_step:
            self._fail_attempt(view, f"the commit record of step {steps.start} is trimmed")

    def _has_timed_out(self) -> bool:
        if self._progress != self._reader.received_bytes:
            self._progress, self._progress_time = self._reader.received_bytes, self._context.outbox.now
        return self._context.outbox.now - self._progress_time > TIMEOUTS.trend_s

    def _stop_download(self) -> None:
        if self._download is not None:
            self._reader.remove_read(self._download.read)
            self._download = None

    def _fail_attempt(self, view: View, error: str) -> None:
        self._context.outbox.log_event("backfill_failed", source=self._source, error=error)
        self.stop_backfill(view)
        delay_s = compute_backoff(TIMEOUTS.retry_s, self._attempt_count, TIMEOUTS.trend_s)
        self._start_time = self._context.outbox.now + delay_s
        self._attempt_count += 1
