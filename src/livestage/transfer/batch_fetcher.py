"""Downloads batches by step and digest, from all coordinators that have them."""

import math
from collections.abc import Sequence
from functools import partial

from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.environment import Messenger
from livestage.protocol.messages import ObjectKind, ReadResponse
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.download import ObjectDownload
from livestage.transfer.reader import RangeReader
from livestage.transfer.window import ReadPriority

MAX_PUSHED_BATCH_BYTES = 256 << 10
"""The leader sends a batch up to this size unasked, which saves a round trip. Larger ones are fetched."""

BatchKey = tuple[int, bytes]
"""A step and its batch's digest."""


class BatchFetcher:
    """The owner calls `set_missing_batches` at every change and every tick, and passes every response."""

    def __init__(self, messenger: Messenger, sources: Sequence[str]) -> None:
        self._messenger = messenger
        self._sources = sources
        self._reader = RangeReader(messenger)
        self._reader.priority = ReadPriority.CRITICAL
        self._downloads: dict[BatchKey, tuple[ObjectDownload, Sequence[str]]] = {}
        """Each with the sources that it may use."""
        self._completed: dict[BatchKey, memoryview] = {}
        self._retry_time = -math.inf

    def set_missing_batches(self, keys: Sequence[BatchKey]) -> None:
        """Download these batches, the first one first, and cancel all others."""
        for key in [key for key in self._downloads if key not in keys]:
            self._downloads.pop(key)[0].cancel()
        if self._downloads and self._messenger.get_time() >= self._retry_time:
            self._retry_time = self._messenger.get_time() + TIMEOUTS.tick_s
            for download, sources in self._downloads.values():
                for source in sources if download.has_sources else self._sources:
                    download.add_source(source)
        for key in keys:
            if key not in self._downloads:
                self._start_download(key, self._sources)

    def handle_response(self, sender: str, response: ReadResponse) -> dict[BatchKey, memoryview]:
        """Return the batch that `response` completes, if any. It matches its digest."""
        self._reader.handle_response(sender, response)
        completed, self._completed = self._completed, {}
        return completed

    def _start_download(self, key: BatchKey, sources: Sequence[str]) -> None:
        step, batch_digest = key
        on_complete = partial(self._check_batch, key)
        download = ObjectDownload(self._reader, ObjectKind.BATCH, step, on_complete, batch_digest)
        self._downloads[key] = (download, sources)
        for source in sources:
            download.add_source(source)

    def _check_batch(self, key: BatchKey, payload: memoryview) -> None:
        step, batch_digest = key
        if compute_secure_digest(payload) == batch_digest:
            del self._downloads[key]
            self._completed[key] = payload
        else:
            self._messenger.log_event("batch_corrupt", step=step)
            # The digest does not say which source is at fault, so the next attempt uses only one.
            self._start_download(key, [self._messenger.random.choice(self._sources)])
