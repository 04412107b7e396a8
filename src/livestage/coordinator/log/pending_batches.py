"""A coordinator's batches that are not yet in its log, in memory and on disk."""

import bisect
from collections.abc import Callable, Iterable
from dataclasses import dataclass

from livestage.coordinator.context import Context
from livestage.protocol.environment import FileSystem
from livestage.storage.log_pending import delete_pending_batch, write_pending_batch


@dataclass
class _Batch:
    payload: memoryview
    is_durable: bool = False
    is_writing: bool = False
    has_file: bool = False
    on_durable: Callable[[], None] | None = None

    def report_durable(self) -> None:
        callback, self.on_durable = self.on_durable, None
        if callback is not None:
            callback()


class PendingBatches:
    """A step can have several batches, because a deposed leader's were never accepted.

    One batch is written at a time. So the copy of the store waits for at most one write on the same lane,
    and a slow disk skips the batches that are discarded before their turn.
    """

    def __init__(self, context: Context, file_system: FileSystem) -> None:
        self._context = context
        self._file_system = file_system
        self._batches: dict[int, dict[bytes, _Batch]] = {}
        self.damaged_keys: set[tuple[int, bytes]] = set()
        """The step and digest of each file that failed its digest at the start, until it is discarded."""
        self.byte_count = 0
        self.discarded_step = 0
        self.write_problem: str | None = None
        """Set if the last write failed."""
        self._failed_write: tuple[tuple[int, bytes], memoryview] | None = None
        self._unwritten: dict[tuple[int, bytes], _Batch] = {}
        self._unwritten_keys: list[tuple[int, bytes]] = []
        """In order, since a slow disk can be behind by the whole queue."""
        self._accepted_step = 0
        self._is_writing = self._was_accepted_last = False

    def add_loaded(
        self, batches: Iterable[tuple[int, bytes, memoryview]], damaged_keys: Iterable[tuple[int, bytes]]
    ) -> None:
        self.damaged_keys.update(damaged_keys)
        for step, batch_digest, payload in batches:
            batch = self._add_batch(step, batch_digest, payload)
            batch.is_durable = batch.has_file = True

    def get_payload(self, step: int, batch_digest: bytes) -> memoryview | None:
        batch = self._batches.get(step, {}).get(batch_digest)
        return None if batch is None else batch.payload

    def is_missing_on_disk(self, step: int, batch_digest: bytes) -> bool:
        batch = self._batches.get(step, {}).get(batch_digest)
        return step > self.discarded_step and (batch is None or not batch.is_durable)

    def store_batch(
        self,
        step: int,
        batch_digest: bytes,
        payload: memoryview,
        on_durable: Callable[[], None] | None = None,
    ) -> None:
        """Call the batch's newest `on_durable` once it is on disk. A repeat retries a failed write."""
        if step <= self.discarded_step:
            return
        batch = self._add_batch(step, batch_digest, payload)
        batch.on_durable = on_durable or batch.on_durable

        if batch.is_durable:
            batch.report_durable()
        elif not batch.is_writing:
            self._queue_write((step, batch_digest), batch)

    def handle_tick(self, accepted_step: int) -> None:
        """Keep `write_problem` current, also after the batch's producer has disconnected.

        A discarded batch is written again only as a probe, unless another write has ended or is running.
        """
        self._accepted_step = accepted_step
        if self._failed_write is None:
            return
        (key, payload), self._failed_write = self._failed_write, None
        if key[0] > self.discarded_step:
            self.store_batch(*key, payload)
        elif self.write_problem is not None and not self._is_writing:
            self._queue_write(key, _Batch(payload))

    def discard_batches(self, last_step: int) -> None:
        """Delete the batches up to `last_step`, which are in this log or in a majority's."""
        if last_step <= self.discarded_step:
            return
        self.discarded_step = last_step
        keys = {key for key in self.damaged_keys if key[0] <= last_step}
        self.damaged_keys -= keys
        for step in [step for step in self._batches if step <= last_step]:
            for batch_digest, batch in self._batches.pop(step).items():
                self.byte_count -= len(batch.payload)
                if self._unwritten.pop((step, batch_digest), None) is not None:
                    self._unwritten_keys.remove((step, batch_digest))
                if batch.has_file:
                    keys.add((step, batch_digest))

        def delete_files() -> None:
            for key in sorted(keys):
                delete_pending_batch(self._file_system, *key)

        if keys:
            self._context.disk_lane.submit_function(
                delete_files, lambda _: None, self._context.report_disk_problem
            )

    def _queue_write(self, key: tuple[int, bytes], batch: _Batch) -> None:
        if key not in self._unwritten:
            bisect.insort(self._unwritten_keys, key)
        self._unwritten[key] = batch
        self._start_write()

    def _start_write(self) -> None:
        """Batches that wait for acceptance take turns with accepted ones, of which there can be many."""
        if self._is_writing or not self._unwritten:
            return
        accepted_count = bisect.bisect_left(self._unwritten_keys, (self._accepted_step + 1, b""))
        is_waiting_next = self._was_accepted_last and accepted_count < len(self._unwritten_keys)
        key = self._unwritten_keys.pop(accepted_count if is_waiting_next else 0)
        batch, self._was_accepted_last = self._unwritten.pop(key), key[0] <= self._accepted_step
        is_probe = key[0] <= self.discarded_step

        def write_file() -> None:
            try:
                write_pending_batch(self._file_system, *key, batch.payload)
            finally:
                if is_probe:
                    delete_pending_batch(self._file_system, *key)

        def handle_success(_: None) -> None:
            self._is_writing = batch.is_writing = False
            batch.is_durable, self.write_problem = True, None
            self._start_write()
            batch.report_durable()

        def handle_error(error: Exception) -> None:
            self._is_writing = batch.is_writing = False
            self.write_problem, self._failed_write = f"cannot store a batch: {error}", (key, batch.payload)
            self._context.report_disk_problem(self.write_problem)
            self._start_write()

        self._is_writing = batch.is_writing = batch.has_file = True
        self._context.disk_lane.submit_function(write_file, handle_success, handle_error)

    def _add_batch(self, step: int, batch_digest: bytes, payload: memoryview) -> _Batch:
        batches = self._batches.setdefault(step, {})
        if batch_digest not in batches:
            batches[batch_digest] = _Batch(payload)
            self.byte_count += len(payload)
        return batches[batch_digest]
