"""Gets every batch that is not yet in this coordinator's log onto its disk."""

import itertools
from collections.abc import Callable, Sequence

from livestage.coordinator.context import Context
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.schema import StoredState
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.messages import ReadResponse
from livestage.protocol.records import BatchRecord
from livestage.protocol.replication import BatchStored, FetchBatch, StoreBatch
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.batch_fetcher import BatchFetcher, BatchKey

MAX_CONCURRENT_DOWNLOADS = 16
MAX_CHECKED_BATCHES = 1024


class BatchReplica:
    def __init__(self, context: Context, pending: PendingBatches, on_batch: Callable[[], None]) -> None:
        self._context = context
        self._pending = pending
        self._on_batch = on_batch
        self._fetcher = BatchFetcher(context.environment, context.peer_names)
        self._requests: dict[BatchKey, tuple[str, float]] = {}
        """The leader that waits for each batch, and when its request lapses."""
        self._accepted: list[BatchKey] = []
        """The accepted batches that were not on disk at the last tick, in step order."""
        self._last_stored: BatchRecord | None = None
        """It is on disk, and so are all queued batches before it."""

    def list_unconfirmed_batches(self, state: StoredState) -> list[BatchRecord]:
        """Return some queued batches, from the first that is not on disk. The queue can be long."""
        last, step = self._last_stored, state.head + 1
        if last is not None and state.batches.get(last.step) is last:  # Another history has other objects.
            step = last.step + 1
        while step <= state.tail and not self._pending.is_missing_on_disk(
            step, state.batches[step].batch_digest
        ):
            self._last_stored, step = state.batches[step], step + 1
        return [state.batches[step] for step in range(step, state.tail + 1)[:MAX_CHECKED_BATCHES]]

    def has_batches(self, last_step: int) -> bool:
        return self.find_last_stored_step(last_step) == last_step

    def find_last_stored_step(self, max_step: int) -> int:
        """Return the step, at most `max_step`, up to which every batch was on disk at the last tick."""
        return min(max_step, self._accepted[0][0] - 1) if self._accepted else max_step

    def handle_tick(self, accepted_batches: Sequence[BatchRecord]) -> None:
        now_time = self._context.get_time()
        self._requests = {key: request for key, request in self._requests.items() if request[1] > now_time}
        keys = ((batch.step, batch.batch_digest) for batch in accepted_batches)
        self._accepted = sorted(key for key in keys if self._pending.is_missing_on_disk(*key))
        for key in self._accepted[:MAX_CONCURRENT_DOWNLOADS]:
            if (payload := self._pending.get_payload(*key)) is not None:
                self._pending.store_batch(*key, payload)  # Repeats a failed write.
        self._update_downloads()

    def handle_store_batch(self, sender: str, message: StoreBatch) -> None:
        if compute_secure_digest(message.payload) == message.batch_digest:
            self._pending.store_batch(message.step, message.batch_digest, message.payload)
        else:
            problem = f"the batch of step {message.step} from {sender} is corrupt"
            self._context.report_incident("batch_corrupt", problem)
        self.handle_fetch_batch(sender, message)

    def handle_fetch_batch(self, sender: str, message: FetchBatch | StoreBatch) -> None:
        key = (message.step, message.batch_digest)
        self._requests[key] = (sender, self._context.get_time() + TIMEOUTS.demotion_s)
        if (payload := self._pending.get_payload(*key)) is None:
            self._update_downloads()
        else:
            self._add_batch(*key, payload)

    def handle_response(self, sender: str, response: ReadResponse) -> None:
        for key, payload in self._fetcher.handle_response(sender, response).items():
            self._add_batch(*key, payload)

    def _add_batch(self, step: int, batch_digest: bytes, payload: memoryview) -> None:
        def acknowledge_batch() -> None:
            if (request := self._requests.pop((step, batch_digest), None)) is not None:
                reply = BatchStored(self._context.incarnation, step, batch_digest)
                self._context.environment.send(request[0], reply)

        self._pending.store_batch(step, batch_digest, payload, acknowledge_batch)
        self._update_downloads()
        self._on_batch()

    def _update_downloads(self) -> None:
        keys = (
            key
            for key in itertools.chain(self._requests, self._accepted)
            if self._pending.is_missing_on_disk(*key) and self._pending.get_payload(*key) is None
        )
        self._fetcher.set_missing_batches(list(itertools.islice(keys, MAX_CONCURRENT_DOWNLOADS)))
