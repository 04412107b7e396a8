"""Accepts batches: each gets one step, after a majority of coordinators has it on disk."""

import itertools
import math
import statistics
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.context import Context
from livestage.coordinator.errors import (
    BackpressureError,
    ConflictError,
    ForbiddenError,
    ResultCallback,
    SequenceConflictError,
    TrimmedBatchError,
    TrimmedStepError,
    UnavailableError,
)
from livestage.coordinator.leader.push_window import PushWindow
from livestage.coordinator.log.access import LogAccess
from livestage.coordinator.log.batch_replica import MAX_CONCURRENT_DOWNLOADS
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.log.reader import ReplicatedLogReader
from livestage.coordinator.schema import StoredState, encode_value, get_step_key
from livestage.coordinator.transactions import Draft, TransactionWriter
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inheritance import Inheritance, InheritedProducer, create_inherited_batch
from livestage.protocol.metadata import MAX_TRANSACTION_BYTES
from livestage.protocol.origins import ImportedSource, Origin
from livestage.protocol.records import EMPTY_BATCH, BatchRecord, CommitRecord
from livestage.protocol.replication import BatchStored, FetchBatch, StoreBatch
from livestage.protocol.revocations import get_revoked_name
from livestage.protocol.timeouts import TIMEOUTS
from livestage.storage.log import LogEntry
from livestage.storage.log_spool import find_last_consecutive_step

MAX_PENDING_BYTES = 512 << 20
MAX_PRODUCER_COUNT = 4096
MAX_BATCHES_PER_TRANSACTION = 24
MAX_ARCHIVED_PER_TRANSACTION = 48
MAX_INHERITANCE_BYTES = MAX_TRANSACTION_BYTES // 2
"""Of one request's writes, which include all `inherited_producers`."""
MAX_REQUESTS_PER_BATCH = 4
"""A producer repeats a request that timed out, so only the newest ones still have a recipient."""
_RESERVED_MESSAGE = "the next step is reserved for a pending rollback"


@dataclass
class _Replication:
    """The copies of one batch, from its submission to its commit."""

    record: BatchRecord
    cursor: str | None = None
    """Becomes the producer's cursor when the batch is accepted."""
    stored_by: dict[str, int] = field(default_factory=dict)
    """Coordinator name to the incarnation that acknowledged."""
    sent_times: dict[str, float] = field(default_factory=dict)
    callbacks: list[ResultCallback[int]] = field(default_factory=list)

    def add_callback(self, callback: ResultCallback[int]) -> None:
        self.callbacks.append(callback)
        if len(self.callbacks) > MAX_REQUESTS_PER_BATCH:
            message = f"no majority of coordinators has stored the batch of step {self.record.step} yet"
            self.callbacks.pop(0)(UnavailableError(message))


def create_batch_conflict(
    producer: str, sequence: int, step: int, last_sequence: int
) -> SequenceConflictError:
    return SequenceConflictError(
        f"sequence {sequence} of producer {producer!r} was accepted for step {step} with a different batch",
        last_sequence,
    )


def _count_put_bytes(puts: dict[str, bytes]) -> int:
    return sum(len(key) + len(value) for key, value in puts.items())


class Sequencer:
    def __init__(
        self,
        context: Context,
        state: StoredState,
        writer: TransactionWriter,
        peers: Peers,
        pending: PendingBatches,
        log: LogAccess,
        log_reader: ReplicatedLogReader,
    ) -> None:
        self._context = context
        self._state = state
        self._writer = writer
        self._peers = peers
        self._pending = pending
        self._log = log
        self._log_reader = log_reader
        self._batches = {step: _Replication(record) for step, record in state.batches.items()}
        """In step order. Those after the tail wait for their transaction."""
        self._last_batches = dict(state.producers)
        """Like `state.producers`, with the batches that wait."""
        self._owners = dict(state.producer_owners)
        """Likewise for `state.producer_owners`."""
        self._last_step = state.tail
        self._is_step_reserved = False
        """The only batch that waits is the empty one of a pending rollback, whose commit stores it."""
        self._inheritances: list[tuple[Inheritance, ResultCallback[None]]] = []
        self._push_windows: defaultdict[str, PushWindow] = defaultdict(PushWindow)

    def submit_batch(
        self,
        producer: str,
        sequence: int,
        payload: memoryview,
        row_count: int,
        cursor: str | None,
        origin: Origin | None,
        callback: ResultCallback[int],
        sender: str | None = None,
    ) -> None:
        """A batch with an `origin` is imported, so its cursor is another producer's and is not stored.

        `sender` is the name of a certificate with the role `producer`. The first one becomes the owner.
        """
        batch_digest = compute_secure_digest(payload)
        last = self._last_batches.get(producer)
        last_sequence = last.sequence if last else 0
        if (owner := self._find_other_owner(producer, sender)) is not None:
            callback(
                ForbiddenError(
                    f"producer {producer!r} belongs to certificate {owner!r}, not to {sender!r}. Use that "
                    f"certificate or another name, or remove {owner!r} with `livestage init --update`"
                )
            )
        elif self._inheritances:
            callback(BackpressureError("a predecessor job's sequence numbers are being stored"))
        elif last is not None and sequence <= last_sequence:
            self._restore_batch(batch_digest, payload)
            self._handle_resubmission(last, sequence, batch_digest, origin, callback)
        elif self._is_retraining_producer(producer):
            callback(
                ConflictError(f"producer {producer!r} is in use by the leader, for `rollback --retrain`")
            )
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
        elif (error := self._find_backpressure(len(payload))) is not None:
            callback(error)
        else:
            source = producer if origin is None else ImportedSource(producer, origin)
            record = BatchRecord(self._last_step + 1, batch_digest, row_count, source, sequence)
            if sender is not None:
                self._owners[producer] = sender
            self._append_batch(record, payload, [callback], cursor if origin is None else None)

    def submit_logged_batch(self, producer: str, entry: LogEntry) -> bool:
        """Submit the batch of `entry` as the next of `producer`. Return whether the queue had space."""
        if self._inheritances or self._find_backpressure(len(entry.batch)) is not None:
            return False
        sequence = self.get_last_sequence(producer) + 1
        record = replace(entry.record.batch.renumber(producer, sequence), step=self._last_step + 1)
        self._append_batch(record, memoryview(entry.batch), [])
        return True

    def submit_empty_batch(self, producer: str) -> int:
        """Return its step, or 0 if no batch can be added now. It may exceed `max_pending_batches`."""
        if self._inheritances or self._is_step_reserved:
            return 0
        sequence, digest = self.get_last_sequence(producer) + 1, compute_secure_digest(EMPTY_BATCH)
        self._append_batch(
            BatchRecord(self._last_step + 1, digest, 0, producer, sequence), memoryview(EMPTY_BATCH), []
        )
        return self._last_step

    def get_last_sequence(self, producer: str) -> int:
        """Unlike the stored number, it includes the batches that wait."""
        return self._last_batches[producer].sequence if producer in self._last_batches else 0

    def count_waiting_batches(self) -> int:
        """Count the batches with rows after the tail, which are being replicated."""
        steps = range(self._state.tail + 1, self._last_step + 1)
        return sum(self._batches[step].record.row_count > 0 for step in steps)

    def count_queued_batches(self, producer: str) -> int:
        return sum(batch.record.producer == producer for batch in self._batches.values())

    def count_free_bytes(self, producer: str, fraction: float) -> float:
        """Return `fraction` of `MAX_PENDING_BYTES`, minus the bytes of the queued batches of `producer`."""
        records = (batch.record for batch in self._batches.values() if batch.record.producer == producer)
        return fraction * MAX_PENDING_BYTES - self._count_bytes(records)

    def update_reserved_step(self) -> None:
        """Follow the start and the cancellation of a pending rollback that found no batch."""
        state = self._state
        if self._is_step_reserved == (is_reserved := state.last_step > state.tail):
            return
        dropped = [self._batches.pop(step) for step in range(state.tail + 1, self._last_step + 1)]
        self._is_step_reserved, self._last_step = is_reserved, state.tail
        self._last_batches = dict(state.producers)
        if is_reserved:
            self._append_batch(state.get_batch_record(state.last_step), memoryview(EMPTY_BATCH), [])
        for callback in (callback for batch in dropped for callback in batch.callbacks):
            callback(BackpressureError(_RESERVED_MESSAGE))

    def can_commit_step(self) -> bool:
        """Return whether a majority has the batch of step `head + 1`."""
        return not self._is_step_reserved or self._is_on_majority(self._batches[self._last_step])

    def add_commit(self, draft: Draft, record: CommitRecord) -> None:
        if self._is_step_reserved:
            draft.counters[schema.TAIL_KEY] = record.step
            draft.puts[schema.get_producer_key(record.batch.producer)] = encode_value(record.batch)
            draft.on_applied.append(self._create_acknowledgement(self._batches[record.step]))
        else:
            draft.deletes.append(get_step_key(schema.BATCH_PREFIX, record.step))

    def inherit_producers(self, inheritance: Inheritance, callback: ResultCallback[None]) -> None:
        """Advance each producer to its batch of a predecessor job, unless it is that far already."""
        names = {batch.producer for batch in inheritance.last_batches} | {*inheritance.predecessor_sequences}
        if len({*names, *self._last_batches, *self._state.inherited_producers}) > MAX_PRODUCER_COUNT:
            callback(InvalidInputError(f"last_batches exceeds the limit of {MAX_PRODUCER_COUNT} producers"))
        else:
            self._inheritances.append((inheritance, callback))

    def handle_batch_stored(self, sender: str, message: BatchStored) -> None:
        self._push_windows[sender].handle_acknowledgement(message.step)
        batch = self._batches.get(message.step)
        if batch is not None and batch.record.batch_digest == message.batch_digest:
            batch.stored_by[sender] = message.incarnation
            if message.step > self._state.tail:
                self._writer.request_write()

    def handle_commit(self, record: CommitRecord) -> None:
        self._state.commits[record.step], self._is_step_reserved = record, False
        del self._state.batches[record.step], self._batches[record.step]

    def handle_tick(self) -> None:
        """Repeat the requests for the batches that wait. Each coordinator fetches accepted ones by itself."""
        now_time = self._context.get_time()
        waiting = [self._batches[step] for step in range(self._state.tail + 1, self._last_step + 1)]
        for name in self._get_live_coordinators():
            incarnation = self._get_incarnation(name)
            missing = (batch for batch in waiting if batch.stored_by.get(name) != incarnation)
            for batch in itertools.islice(missing, MAX_CONCURRENT_DOWNLOADS):
                payload = self._pending.get_payload(batch.record.step, batch.record.batch_digest)
                if (
                    payload is not None
                    and now_time - batch.sent_times.get(name, -math.inf) >= TIMEOUTS.retry_s
                ):
                    self._send_copy(batch, name, payload)

    def add_accepted_batches(self, draft: Draft) -> None:
        """Append the waiting batches that a majority has stored, and then any inherited ones."""
        if self._is_step_reserved:
            return
        if self._inheritances and self._last_step == self._state.tail:
            self._add_inheritance(draft, *self._inheritances[0])
        for step in range(self._state.tail + 1, self._last_step + 1)[:MAX_BATCHES_PER_TRANSACTION]:
            batch = self._batches[step]
            if not self._is_on_majority(batch):
                return
            draft.counters[schema.TAIL_KEY] = step
            if step == self._state.head + 1:
                draft.puts[schema.BACKLOG_TIME_KEY] = encode_value(self._context.environment.get_unix_time())
            draft.puts[get_step_key(schema.BATCH_PREFIX, step)] = encode_value(batch.record)
            producer_key = schema.get_producer_key(batch.record.producer)
            owner = self._owners.get(batch.record.producer)
            draft.puts[producer_key] = schema.encode_producer(batch.record, batch.cursor, owner)
            draft.on_applied.append(self._create_acknowledgement(batch, owner))

    def add_archived_records(self, draft: Draft) -> None:
        """Delete the commit records that a majority has in its logs or spools, except the newest of them."""
        heartbeats, previous_step = self._peers.get_live_coordinators(), self._state.archived_step
        last_steps = {name: heartbeat.status.last_log_step for name, heartbeat in heartbeats.items()}
        last_steps[self._context.name] = self._log.last_step
        spool_ranges = (item for heartbeat in heartbeats.values() for item in heartbeat.spool_ranges)
        available_step = find_last_consecutive_step(max(last_steps.values()), spool_ranges)
        for name, heartbeat in heartbeats.items():
            if previous_step + 1 in (steps := range(*heartbeat.spooled_steps)):
                last_steps[name] = max(last_steps[name], min(steps[-1], available_step))
        voters = self._context.coordinator_set.voters
        majority_step = statistics.median_low(last_steps.get(name, 0) for name in voters)
        step = min(majority_step, self._state.head, previous_step + MAX_ARCHIVED_PER_TRANSACTION)
        if step <= previous_step:
            return
        deleted_steps = range(max(1, previous_step), step)
        draft.counters[schema.ARCHIVED_KEY] = step
        draft.deletes += [get_step_key(schema.COMMIT_PREFIX, deleted_step) for deleted_step in deleted_steps]

        def forget_records() -> None:
            for deleted_step in deleted_steps:
                del self._state.commits[deleted_step]

        draft.on_applied.append(forget_records)

    def _find_other_owner(self, producer: str, sender: str | None) -> str | None:
        """Return the owner of `producer`, unless that is `sender`, or is revoked or removed."""
        if sender is None or (owner := self._owners.get(producer, sender)) == sender:
            return None
        settings = self._state.settings
        removed_names = self._context.removed_names.union(map(get_revoked_name, settings.removed_keys))
        return None if owner in removed_names or owner in settings.revoked else owner

    def _is_retraining_producer(self, producer: str) -> bool:
        retraining = self._state.settings.retraining
        return bool(retraining and retraining.producer == producer and self._state.list_retrained_ranges())

    def compute_byte_share(self) -> float:
        return self._count_pending_bytes() / MAX_PENDING_BYTES

    def _find_backpressure(self, byte_count: int) -> BackpressureError | None:
        if self._is_step_reserved:
            return BackpressureError(_RESERVED_MESSAGE)
        if self._last_step - self._state.head >= (max_count := self._context.config.max_pending_batches):
            return BackpressureError(f"max_pending_batches ({max_count}) is reached")
        free_bytes = MAX_PENDING_BYTES - byte_count
        if self._pending.byte_count > free_bytes and self._count_pending_bytes() > free_bytes:
            return BackpressureError(f"pending batches have reached the limit of {MAX_PENDING_BYTES} bytes")
        return None

    def _list_unarchived_batches(self) -> list[BatchRecord]:
        committed = [record.batch for record in self._state.commits.values()]
        return committed + [batch.record for batch in self._batches.values()]

    def _count_pending_bytes(self) -> int:
        """Exclude what earlier terms never accepted: only the commits of further batches discard that."""
        return self._count_bytes(self._list_unarchived_batches())

    def _count_bytes(self, batches: Iterable[BatchRecord]) -> int:
        return sum(len(self._pending.get_payload(batch.step, batch.batch_digest) or b"") for batch in batches)

    def _restore_batch(self, batch_digest: bytes, payload: memoryview) -> None:
        """The producer's copy replaces one that every coordinator has lost."""
        for batch in self._list_unarchived_batches():
            if batch.batch_digest == batch_digest:
                self._pending.store_batch(batch.step, batch_digest, payload)

    def _append_batch(
        self,
        record: BatchRecord,
        payload: memoryview,
        callbacks: list[ResultCallback[int]],
        cursor: str | None = None,
    ) -> None:
        self._last_step, self._last_batches[record.producer] = record.step, record
        batch = self._batches[record.step] = _Replication(record, cursor, callbacks=callbacks)
        for name in self._get_live_coordinators():
            self._send_copy(batch, name, payload)

    def _is_on_majority(self, batch: _Replication) -> bool:
        names = [name for name in batch.stored_by if batch.stored_by[name] == self._get_incarnation(name)]
        return self._context.coordinator_set.is_majority(names)

    def _add_inheritance(
        self, draft: Draft, inheritance: Inheritance, callback: ResultCallback[None]
    ) -> None:
        state = self._state
        batches = {
            batch.producer: replace(batch, step=0)
            for batch in inheritance.last_batches
            if batch.sequence > state.get_last_sequence(batch.producer)
        }
        job_ids = inheritance.predecessor_job_ids or state.predecessor_job_ids
        inherited = dict(state.inherited_producers)
        for name, batch in batches.items():
            first_sequence = state.get_last_sequence(name) + 1
            inherited[name] = inherited.get(name, InheritedProducer()).add_range(
                first_sequence, batch.sequence
            )
        for name, sequences in inheritance.predecessor_sequences.items():
            inherited[name] = replace(
                inherited.get(name, InheritedProducer()), predecessor_sequences=sequences
            )
        puts = {
            schema.get_producer_key(name): schema.encode_producer(
                batch, inheritance.cursors.get(name), state.producer_owners.get(name)
            )
            for name, batch in batches.items()
        }
        puts[schema.PREDECESSORS_KEY] = encode_value(job_ids)
        puts[schema.INHERITED_PRODUCERS_KEY] = encode_value(inherited)
        if (size := _count_put_bytes(puts)) > MAX_INHERITANCE_BYTES:
            del self._inheritances[0]
            message = (
                f"the inherited sequence numbers take {size} bytes; the limit is {MAX_INHERITANCE_BYTES}"
            )
            draft.on_applied.append(partial(callback, InvalidInputError(message)))
            return
        if _count_put_bytes(draft.puts) > MAX_INHERITANCE_BYTES // 2:
            return  # It joins the next transaction.
        draft.counters[schema.SETTINGS_VERSION_KEY] = state.counters[schema.SETTINGS_VERSION_KEY] + 1
        draft.puts |= puts

        def apply_inheritance() -> None:
            del self._inheritances[0]
            state.predecessor_job_ids, state.inherited_producers = job_ids, inherited
            for name, batch in batches.items():
                state.set_last_batch(batch, inheritance.cursors.get(name))
            self._last_batches |= batches
            callback(None)

        draft.on_applied.append(apply_inheritance)

    def _create_acknowledgement(self, batch: _Replication, owner: str | None = None) -> Callable[[], None]:
        def acknowledge() -> None:
            if owner is not None:
                self._state.producer_owners[batch.record.producer] = owner
            self._state.batches[batch.record.step] = batch.record
            self._state.set_last_batch(batch.record, batch.cursor)
            callbacks, batch.callbacks = batch.callbacks, []
            for callback in callbacks:
                callback(batch.record.step)

        return acknowledge

    def _get_live_coordinators(self) -> list[str]:
        return [self._context.name, *self._peers.get_live_peers()]

    def _get_incarnation(self, name: str) -> int | None:
        """Return the incarnation of coordinator `name` whose acknowledgements count."""
        if name == self._context.name:
            return self._context.incarnation
        return self._peers.heartbeats[name].incarnation if name in self._peers.heartbeats else None

    def _send_copy(self, batch: _Replication, name: str, payload: memoryview) -> None:
        """Only the first request has the payload, since the link may be too slow for repeats of it."""
        step, batch_digest = batch.record.step, batch.record.batch_digest
        is_first_request, now_time = name not in batch.sent_times, self._context.get_time()
        batch.sent_times[name] = now_time
        if name == self._context.name:
            reply = BatchStored(self._context.incarnation, step, batch_digest)
            self._pending.store_batch(
                step, batch_digest, payload, lambda: self.handle_batch_stored(name, reply)
            )
        elif is_first_request and self._push_windows[name].admit_batch(step, len(payload), now_time):
            self._context.environment.send(name, StoreBatch(step, batch_digest, payload))
        else:
            self._context.environment.send(name, FetchBatch(step, batch_digest))

    def _create_trimmed_batch_error(
        self, producer: str, sequence: int, batch_digest: bytes
    ) -> TrimmedBatchError:
        state, last = self._state, self._state.producers[producer]
        queued = (state.batches[step] for step in range(state.head + 1, state.tail + 1))
        later_batch = next((record for record in queued if record.producer == producer), last)
        inherited = state.inherited_producers.get(producer, InheritedProducer())
        return TrimmedBatchError(sequence, batch_digest, later_batch, last.sequence, inherited)

    def _handle_resubmission(
        self,
        last: BatchRecord,
        sequence: int,
        batch_digest: bytes,
        origin: Origin | None,
        callback: ResultCallback[int],
    ) -> None:
        def answer(record: BatchRecord | LivestageError) -> None:
            if isinstance(record, TrimmedStepError):
                callback(self._create_trimmed_batch_error(last.producer, sequence, batch_digest))
            elif isinstance(record, LivestageError):
                callback(record)
            elif record.batch_digest not in (batch_digest, b"") or record.imported_origin not in (
                origin,
                None,
            ):
                callback(create_batch_conflict(last.producer, sequence, record.step, last.sequence))
            else:
                callback(record.step)

        def answer_accepted(record: BatchRecord, result: int | LivestageError) -> None:
            answer(result if isinstance(result, LivestageError) else record)

        if sequence == last.sequence and last.step <= self._state.tail:
            answer(last)
            return
        inherited = self._state.inherited_producers.get(last.producer, InheritedProducer())
        if not inherited.count_steps(sequence - 1, sequence):
            answer(create_inherited_batch(last.producer, sequence))
            return
        count_later_steps = partial(inherited.count_steps, sequence)
        latest_step = (last.step or self._last_step) - count_later_steps(last.sequence)
        for step in range(latest_step, self._state.head, -1):
            record = self._batches[step].record
            if record.producer == last.producer and record.sequence == sequence:
                if step <= self._state.tail:
                    answer(record)
                else:
                    self._batches[step].add_callback(partial(answer_accepted, record))
                return
        start = min(latest_step, self._state.head)
        self._log_reader.find_batch_record(start, last.producer, sequence, count_later_steps, answer)
