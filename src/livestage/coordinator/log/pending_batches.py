"""A coordinator's batches that are not yet in its log, in memory and on disk."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

from livestage.coordinator.context import Context
from livestage.protocol.environment import FileSystem, Lane
from livestage.storage.log_pending import delete_pending_batch, write_pending_batch


@dataclass
class _Batch:
    payload: memoryview
    is_durable: bool = False
    waiters: dict[str, Callable[[], None]] = field(default_factory=dict)
    """Not empty while a write is in progress."""


class PendingBatches:
    """A step can have several batches, because a deposed leader's were never accepted."""

    def __init__(self, context: Context, file_system: FileSystem) -> None:
        self._context = context
        self._file_system = file_system
        self._batches: dict[int, dict[bytes, _Batch]] = {}
        self.byte_count = 0
        self.discarded_step = 0

    def add_loaded(self, batches: Iterable[tuple[int, bytes, memoryview]]) -> None:
        for step, batch_digest, payload in batches:
            self._add_batch(step, batch_digest, payload).is_durable = True

    def get_payload(self, step: int, batch_digest: bytes) -> memoryview | None:
        batch = self._batches.get(step, {}).get(batch_digest)
        return None if batch is None else batch.payload

    def store_batch(
        self,
        step: int,
        batch_digest: bytes,
        payload: memoryview,
        requester: str,
        on_durable: Callable[[], None],
    ) -> None:
        """Call `on_durable` once the batch is on disk, or never if the write fails. A repeat retries it."""
        if step <= self.discarded_step:
            return
        batch = self._add_batch(step, batch_digest, payload)
        if batch.is_durable:
            on_durable()
            return
        is_writing = bool(batch.waiters)
        batch.waiters[requester] = on_durable
        if is_writing:
            return

        def handle_success(_: None) -> None:
            batch.is_durable = True
            waiters, batch.waiters = batch.waiters, {}
            for waiter in waiters.values():
                waiter()

        def handle_error(error: Exception) -> None:
            batch.waiters = {}
            self._context.report_disk_problem(f"cannot store a batch: {error}")

        self._context.environment.submit(
            Lane.DISK,
            lambda: write_pending_batch(self._file_system, step, batch_digest, batch.payload),
            handle_success,
            handle_error,
        )

    def discard_batches(self, last_step: int) -> None:
        """Delete the batches up to `last_step`, which are in this log or in a majority's."""
        if last_step <= self.discarded_step:
            return
        self.discarded_step = last_step
        keys = []
        for step in [step for step in self._batches if step <= last_step]:
            for batch_digest, batch in self._batches.pop(step).items():
                self.byte_count -= len(batch.payload)
                keys.append((step, batch_digest))

        def delete_files() -> None:
            for key in keys:
                delete_pending_batch(self._file_system, *key)

        if keys:
            self._context.environment.submit(
                Lane.DISK, delete_files, lambda _: None, self._context.report_disk_problem
            )

    def _add_batch(self, step: int, batch_digest: bytes, payload: memoryview) -> _Batch:
        batches = self._batches.setdefault(step, {})
        if batch_digest not in batches:
            batches[batch_digest] = _Batch(payload)
            self.byte_count += len(payload)
        return batches[batch_digest]
