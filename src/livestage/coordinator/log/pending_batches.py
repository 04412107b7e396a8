"""A coordinator's batches that are not yet in its log, in memory and on disk."""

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
    on_durable: Callable[[], None] | None = None


class PendingBatches:
    """A step can have several batches, because a deposed leader's were never accepted."""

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
        self._failed_key: tuple[int, bytes] | None = None

    def add_loaded(
        self, batches: Iterable[tuple[int, bytes, memoryview]], damaged_keys: Iterable[tuple[int, bytes]]
    ) -> None:
        self.damaged_keys.update(damaged_keys)
        for step, batch_digest, payload in batches:
            self._add_batch(step, batch_digest, payload).is_durable = True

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

        def handle_success(_: None) -> None:
            batch.is_durable, batch.is_writing = True, False
            callback, batch.on_durable = batch.on_durable, None
            if callback is not None:
                callback()

        def handle_write(_: None) -> None:
            self.write_problem = None
            handle_success(None)

        def handle_error(error: Exception) -> None:
            batch.is_writing = False
            self.write_problem, self._failed_key = f"cannot store a batch: {error}", (step, batch_digest)
            self._context.report_disk_problem(self.write_problem)

        if batch.is_durable:
            handle_success(None)
        if batch.is_durable or batch.is_writing:
            return
        batch.is_writing = True
        self._context.disk_lane.submit_function(
            lambda: write_pending_batch(self._file_system, step, batch_digest, batch.payload),
            handle_write,
            handle_error,
        )

    def retry_failed_write(self) -> None:
        """Keep `write_problem` current, also after the batch's producer has disconnected."""
        key, self._failed_key = self._failed_key, None
        if key is not None and (payload := self.get_payload(*key)) is not None:
            self.store_batch(*key, payload)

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
                keys.add((step, batch_digest))

        def delete_files() -> None:
            for key in sorted(keys):
                delete_pending_batch(self._file_system, *key)

        if keys:
            self._context.disk_lane.submit_function(
                delete_files, lambda _: None, self._context.report_disk_problem
            )

    def _add_batch(self, step: int, batch_digest: bytes, payload: memoryview) -> _Batch:
        batches = self._batches.setdefault(step, {})
        if batch_digest not in batches:
            batches[batch_digest] = _Batch(payload)
            self.byte_count += len(payload)
        return batches[batch_digest]
