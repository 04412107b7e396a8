"""Gets the inputs of the uncommitted step from another holder of the worker's own stage.

A holder that is cut off from an adjacent stage can then still vote. Its vote has the inputs' digests, which
the leader compares with the adjacent stages' votes, as for any other source.
"""

from dataclasses import replace

from livestage.protocol.errors import CorruptDataError, InvalidInputError
from livestage.protocol.messages import View
from livestage.protocol.records import StepSpec
from livestage.protocol.streams import PayloadStream
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.step_records import StepRecord
from livestage.transfer.reader import RangeReader
from livestage.worker.context import StageContext
from livestage.worker.record_fetcher import RecordDownload


class InputRelay:
    def __init__(self, context: StageContext, reader: RangeReader) -> None:
        self._context = context
        self._reader = reader
        self._download: RecordDownload | None = None
        self._attempt: tuple[StepSpec, int] | None = None
        """The spec and the generation of `_download`."""
        self._retry_time = 0.0
        self._request_count = 0

    def fetch_record(self, view: View, spec: StepSpec) -> StepRecord | None:
        """Return the step's inputs once another holder has applied it. Call this until then."""
        if self._download is None or self._attempt != (spec, view.generation):
            self.stop_download()
            self._download, self._attempt = RecordDownload(spec.step), (spec, view.generation)
            self._reader.add_read(self._download.read)
        read, holders, now = self._download.read, view.get_other_holders(), self._context.outbox.now
        read.sources = [name for name in read.sources if name in holders]
        if holders and not read.sources and now >= self._retry_time:
            read.sources = [holders[self._request_count % len(holders)]]  # Uncommitted records can differ.
            self._retry_time, self._request_count = now + TIMEOUTS.tick_s / 2, self._request_count + 1
        try:
            record = self._download.assemble_record()
        except (CorruptDataError, InvalidInputError):  # A rerun can replace the file between two ranges.
            self.stop_download()
            return None
        if record is None:
            self._reader.send_requests()
            return None
        self.stop_download()
        if (record.stage, record.spec) != (self._context.stage, spec):
            return None
        # The first stage's forward input is the total, which each of its holders must compute itself.
        return replace(record, forward=PayloadStream()) if self._context.is_first_stage else record

    def stop_download(self) -> None:
        if self._download is not None:
            self._reader.remove_read(self._download.read)
            self._download = None
