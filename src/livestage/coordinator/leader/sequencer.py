"""Accepts batches: each gets one step, after a majority of coordinators has it on disk."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field

from livestage.coordinator import schema
from livestage.coordinator.context import Context
from livestage.coordinator.errors import BackpressureError, ResultCallback, SequenceConflictError
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.replica import LogReplica
from livestage.coordinator.peers import Peers
from livestage.coordinator.schema import StoredState, encode_value, get_step_key
from livestage.coordinator.transactions import Draft, TransactionWriter
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.records import BatchRecord
from livestage.protocol.replication import BatchStored, StoreBatch

MAX_PENDING_BYTES = 512 << 20
MAX_PRODUCER_COUNT = 4096
MAX_BATCHES_PER_TRANSACTION = 24
MAX_ARCHIVED_PER_TRANSACTION = 48
MAX_UNACKNOWLEDGED_COPIES = 16
"""For each coordinator, while backfilling."""
RESEND_INTERVAL_S = 0.5


@dataclass
class _Replication:
    """The copies of one batch, from its submission to its commit."""

    record: BatchRecord
    stored_by: dict[str, int] = field(default_factory=dict)
    """Coordinator name to the incarnation that acknowledged."""
    sent_s: dict[str, float] = field(default_factory=dict)
    callbacks: list[ResultCallback[int]] = field(default_factory=list)


class Sequencer:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        writer: TransactionWriter,
        peers: Peers,
        pending: PendingBatches,
        log: LogAccess,
        replica: LogReplica,
    ) -> None:
        self._context = context
        self._state = state
        self._writer = writer
        self._peers = peers
        self._pending = pending
        self._log = log
        self._replica = replica
        self._batches = {step: _Replication(record) for step, record in state.batches.items()}
        """In step order. Those after the tail wait for their transaction."""
        self._last_batches = dict(state.producers)
        """Like `state.producers`, with the batches that wait."""
        self._last_step = state.tail

    def submit_batch(
        self, producer: str, sequence: int, payload: memoryview, row_count: int, callback: ResultCallback[int]
    ) -> None:
        batch_digest = compute_secure_digest(payload)
        last = self._last_batches.get(producer)
        last_sequence = last.sequence if last else 0
        if last is not None and sequence <= last_sequence:
            self._handle_resubmission(last, sequence, batch_digest, payload, callback)
        elif sequence > last_sequence + 1:
            message = f"producer {producer!r} submitted sequence {sequence}, expected {last_sequence + 1}"
            # A deposed leader does not know the producer's last sequence number.
            self._writer.confirm_term(lambda: callback(SequenceConflictError(message, last_sequence)))
        elif last is None and len(self._last_batches) >= MAX_PRODUCER_COUNT:
            callback(
                InvalidInputError(
                    f"producer {producer!r} exceeds the limit of {MAX_PRODUCER_COUNT} producers"
                )
            )
        elif self._last_step - self._state.head >= self._context.config.max_pending_batches:
            callback(
                BackpressureError(
                    f"max_pending_batches ({self._context.config.max_pending_batches}) is reached"
                )
            )
        elif self._pending.byte_count + len(payload) > MAX_PENDING_BYTES:
            callback(
                BackpressureError(f"pending batches have reached the limit of {MAX_PENDING_BYTES} bytes")
            )
        else:
            self._last_step += 1
            record = self._last_batches[producer] = BatchRecord(
                self._last_step, batch_digest, row_count, producer, sequence
            )
            batch = self._batches[record.step] = _Replication(record, callbacks=[callback])
            for name in self._get_live_coordinators():
                self._send_copy(batch, name, payload)

    def handle_batch_stored(self, sender: str, message: BatchStored) -> None:
        batch = self._batches.get(message.step)
        if batch is not None and batch.record.batch_digest == message.batch_digest:
            batch.stored_by[sender] = message.incarnation
            if message.step > self._state.tail:
                self._writer.request_write()

    def handle_tick(self) -> None:
        """Fetch the pending batches that this coordinator lacks, and send the others theirs."""
        while self._batches and (step := next(iter(self._batches))) <= self._state.head:
            del self._batches[step]
        now_s = self._context.get_time()
        waiting = [self._batches[step] for step in range(self._state.tail + 1, self._last_step + 1)]
        for name in self._get_live_coordinators():
            incarnation = self._get_incarnation(name)
            batches = itertools.chain(waiting, self._batches.values())
            missing = (batch for batch in batches if batch.stored_by.get(name) != incarnation)
            for batch in itertools.islice(missing, MAX_UNACKNOWLEDGED_COPIES):
                if name in batch.sent_s and now_s - batch.sent_s[name] < RESEND_INTERVAL_S:
                    continue
                payload = self._pending.get_payload(batch.record.step, batch.record.batch_digest)
                if payload is not None:
                    self._send_copy(batch, name, payload)
                elif name == self._context.name:
                    batch.sent_s[name] = now_s
                    self._replica.request_batch(batch.record.step, batch.record.batch_digest)

    def add_accepted_batches(self, draft: Draft) -> None:
        """Append the waiting batches that a majority has stored."""
        for step in range(self._state.tail + 1, self._last_step + 1)[:MAX_BATCHES_PER_TRANSACTION]:
            batch = self._batches[step]
            copies = [copy for copy in batch.stored_by.items() if copy[1] == self._get_incarnation(copy[0])]
            if len(copies) < self._context.majority:
                return
            draft.incarnations += copies[: self._context.majority]
            draft.counters[schema.TAIL_KEY] = step
            value = encode_value(batch.record)
            draft.puts[get_step_key(schema.BATCH_PREFIX, step)] = value
            draft.puts[schema.PRODUCER_PREFIX + batch.record.producer.encode().hex()] = value
            draft.on_applied.append(self._create_acknowledgement(batch))

    def add_archived_records(self, draft: Draft) -> None:
        """Delete the commit records that a majority has in its logs, except the newest of them."""
        logs = [(self._log.last_step, self._context.name, self._context.incarnation)]
        for name, peer in self._peers.get_live_peers().items():
            if self._get_incarnation(name) is not None:
                logs.append((peer.last_log_step, name, peer.incarnation))
        majority = sorted(logs, reverse=True)[: self._context.majority]
        if len(majority) < self._context.majority:
            return
        previous_step = self._state.archived_step
        step = min(majority[-1][0], self._state.head, previous_step + MAX_ARCHIVED_PER_TRANSACTION)
        if step <= previous_step:
            return
        deleted_steps = range(max(1, previous_step), step)
        draft.incarnations += [(name, incarnation) for _, name, incarnation in majority]
        draft.counters[schema.ARCHIVED_KEY] = step
        draft.deletes += [get_step_key(schema.COMMIT_PREFIX, deleted_step) for deleted_step in deleted_steps]

        def forget_records() -> None:
            for deleted_step in deleted_steps:
                del self._state.commits[deleted_step]

        draft.on_applied.append(forget_records)

    def _create_acknowledgement(self, batch: _Replication) -> Callable[[], None]:
        def acknowledge() -> None:
            self._state.batches[batch.record.step] = self._state.producers[batch.record.producer] = (
                batch.record
            )
            callbacks, batch.callbacks = batch.callbacks, []
            for callback in callbacks:
                callback(batch.record.step)

        return acknowledge

    def _get_live_coordinators(self) -> list[str]:
        return [self._context.name, *self._peers.get_live_peers()]

    def _get_incarnation(self, name: str) -> int | None:
        """Return the incarnation of coordinator `name` whose acknowledgements count."""
        if name == self._context.name:
            incarnation = self._context.incarnation
        elif name in self._peers.heartbeats:
            incarnation = self._peers.heartbeats[name].incarnation
        else:
            return None
        return None if incarnation in self._state.stale_incarnations else incarnation

    def _send_copy(self, batch: _Replication, name: str, payload: memoryview) -> None:
        step, batch_digest = batch.record.step, batch.record.batch_digest
        batch.sent_s[name] = self._context.get_time()
        if name == self._context.name:
            reply = BatchStored(self._context.incarnation, step, batch_digest)
            self._pending.store_batch(
                step, batch_digest, payload, name, lambda: self.handle_batch_stored(name, reply)
            )
        else:
            self._context.environment.send(name, StoreBatch(step, batch_digest, payload))

    def _handle_resubmission(
        self,
        last: BatchRecord,
        sequence: int,
        batch_digest: bytes,
        payload: memoryview,
        callback: ResultCallback[int],
    ) -> None:
        def answer(record: BatchRecord | LivestageError) -> None:
            if isinstance(record, LivestageError):
                callback(record)
            elif record.batch_digest != batch_digest:
                message = (
                    f"sequence {sequence} of producer {last.producer!r} was accepted for step {record.step} "
                    "with a different batch"
                )
                callback(SequenceConflictError(message, last.sequence))
            else:
                # The producer's copy replaces one that every coordinator has lost.
                self._pending.store_batch(record.step, batch_digest, payload, "", lambda: None)
                callback(record.step)

        if sequence == last.sequence and last.step <= self._state.tail:
            answer(last)
            return
        latest_step = last.step - (last.sequence - sequence)
        for step in range(latest_step, self._state.head, -1):
            record = self._batches[step].record
            if record.producer == last.producer and record.sequence == sequence:
                if step <= self._state.tail:
                    answer(record)
                else:
                    self._batches[step].callbacks.append(lambda _: answer(record))  # noqa: B023
                return
        self._log.find_batch_record(min(latest_step, self._state.head), last.producer, sequence, answer)
