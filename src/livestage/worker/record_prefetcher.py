"""Downloads the step records that commit during a copy, if the holders would delete them before it ends.

They stay in memory, since `max_disk_mb` limits the learner's disk too, and take at most one state's size.
"""

from livestage.protocol.messages import NO_VERSION, View
from livestage.storage.step_records import StepRecord
from livestage.transfer.reader import RangeReader
from livestage.worker.commit_cache import CommitCache
from livestage.worker.context import StageContext
from livestage.worker.record_fetcher import RecordFetcher
from livestage.worker.record_store import RecordStore, get_retained_bytes


class RecordPrefetcher:
    def __init__(self, context: StageContext, records: RecordStore, reader: RangeReader) -> None:
        self.records: dict[int, StepRecord] = {}
        """Consecutive steps, in order."""
        self._fetcher = RecordFetcher(context, records, reader)
        self._byte_count = 0
        self._byte_limit = get_retained_bytes(context.state_bytes)

    def get_last_step(self, version: int) -> int:
        """Return the step that `version` reaches with `records`."""
        return next(reversed(self.records)) if version + 1 in self.records else version

    def fetch_records(self, view: View, commits: CommitCache, version: int, can_download: bool) -> None:
        """Keep the records that follow `version`, and discard all others."""
        while self.records and next(iter(self.records)) != version + 1:
            self._byte_count -= _get_size(self.records.pop(next(iter(self.records))))
        while (record := self._fetcher.get_record(self.get_last_step(version) + 1)) is not None:
            self.records[record.spec.step] = record
            self._byte_count += _get_size(record)
        is_needed = can_download and version != NO_VERSION and self._byte_count < self._byte_limit
        steps = range(self.get_last_step(version) + 1, view.head + 1)[: self._fetcher.get_prefetch_count()]
        self._fetcher.fetch_records(view, commits.fetch_commits(view, steps) if is_needed else [], is_needed)


def _get_size(record: StepRecord) -> int:
    return len(record.batch) + sum(map(len, (*record.forward.payloads, *record.backward.payloads)))
