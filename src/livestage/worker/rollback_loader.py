"""Downloads the image that a rollback will restore, while the holder continues to train.

    none -> downloading -> verifying -> complete        A wrong image starts the download again.

The sources are the command, if it has sent an offer, and the holders of the stage that have the image.
"""

import math
from dataclasses import dataclass

from livestage.protocol.environment import FileSystem, Lane
from livestage.protocol.messages import ObjectKind, ReadRequest, ReadResponse, RollbackReport, View
from livestage.protocol.records import Rollback, StepSpec
from livestage.protocol.state import describe_state
from livestage.protocol.streams import PayloadStream
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.step_records import StepRecord
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader
from livestage.transfer.rollback_offers import read_image_range
from livestage.worker.actions import DiskTask
from livestage.worker.context import StageContext

MIN_DISK_STATE_COUNT = 3.2
"""A rollback's step record is a whole state, and is kept until a second checkpoint follows it."""


@dataclass(eq=False)
class DigestImage(DiskTask):
    lane = Lane.DISK_READ
    data: memoryview

    def run(self, file_system: FileSystem) -> bytes:
        return describe_state(self.data).compute_state_digest()


class RollbackLoader:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        self._reader = RangeReader(context.outbox, context.stage)
        self._target: Rollback | None = None
        self._download: ObjectDownload | None = None
        self._downloaded: list[memoryview] = []
        """Receives the download's result, so that no reference cycle keeps the image in memory."""
        self._image: memoryview | None = None
        self._is_verifying = False
        self._operator: str | None = None
        self._request_time = -math.inf
        self._start_bytes = 0

    @property
    def reserved_disk_bytes(self) -> int:
        """The size of the step record that the rollback will write."""
        return 0 if self._target is None or self._find_refusal() else self._context.state_bytes

    def set_target(self, target: Rollback | None) -> None:
        if target != self._target:
            if self._download is not None:
                self._download.cancel()
            self._context.outbox.cancel_tasks(DigestImage)
            self._target, self._start_bytes = target, self._reader.received_bytes
            self._download = self._image = self._operator = None
            self._is_verifying = False

    def handle_offer(self, operator: str, version: int) -> None:
        if self._target is not None and self._target.version == version:
            self._operator = operator

    def handle_tick(self, view: View) -> None:
        target, now = self._target, self._context.outbox.now
        is_needed = view.is_holder and self._image is None and not self._is_verifying
        if target is None or not is_needed or self._find_refusal():
            return
        if self._download is None:
            digest = target.state_digests[self._context.stage]
            self._download = ObjectDownload(
                self._reader, ObjectKind.STATE, target.version, self._downloaded.append, digest
            )
        if now - self._request_time >= TIMEOUTS.lag_s:
            self._request_time = now
            for source in view.get_other_holders() + ([self._operator] if self._operator else []):
                self._download.add_source(source)

    def handle_response(self, sender: str, response: ReadResponse) -> None:
        self._reader.handle_response(sender, response)
        if self._downloaded:
            self._download, self._is_verifying = None, True
            self._context.outbox.start_task(DigestImage(self._downloaded.pop()))

    def finish_verification(self, task: DigestImage, result: bytes | Exception) -> None:
        self._is_verifying = False
        if self._target is not None and result == self._target.state_digests[self._context.stage]:
            self._image = task.data
        else:
            self._start_bytes = self._reader.received_bytes
            self._context.report.record_corruption("the downloaded state of a rollback has a wrong digest")

    def is_target(self, digest: bytes) -> bool:
        return self._target is not None and digest == self._target.state_digests[self._context.stage]

    def read_range(self, request: ReadRequest) -> ReadResponse:
        return read_image_range(request, self._context.stage, self._image)

    def create_record(self, spec: StepSpec) -> StepRecord | None:
        """Return the step record of `spec`, if that step restores the downloaded image."""
        if self._image is None or spec.rollback != self._target:
            return None
        return StepRecord(self._context.stage, spec, self._image, PayloadStream(), PayloadStream())

    def create_report(self, has_disk_space: bool) -> RollbackReport | None:
        if self._target is None:
            return None
        return RollbackReport(
            self._target.version,
            self._reader.received_bytes - self._start_bytes,
            self._image is not None and has_disk_space,
            self._find_refusal(),
        )

    def _find_refusal(self) -> str | None:
        max_disk_mb = self._context.config.max_disk_mb
        needed_mb = MIN_DISK_STATE_COUNT * self._context.state_bytes / 1e6
        if max_disk_mb is not None and max_disk_mb < needed_mb:
            return f"max_disk_mb = {max_disk_mb:g}, but a rollback needs {needed_mb:.1f}"
        return None
