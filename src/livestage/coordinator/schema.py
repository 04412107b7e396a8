"""The keys and values of the metadata store, and the leader's copy of them."""

import functools
from dataclasses import dataclass, field
from typing import TypeVar

import msgspec
from msgspec import Struct

from livestage.coordinator.consensus.lineage import Lineage
from livestage.coordinator.members import Member
from livestage.coordinator.spikes import SpikeBaseline
from livestage.protocol.api import ProducerResponse
from livestage.protocol.backups import BackupRecord
from livestage.protocol.commands import CommandHistory
from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.inheritance import InheritedProducer
from livestage.protocol.records import (
    EMPTY_BATCH,
    ROLLBACK_PRODUCER,
    BatchRecord,
    CommitRecord,
    ControlRecord,
    Revision,
    Rollback,
)

T = TypeVar("T")

STORE_FORMAT_VERSION = 5
"""Version 1 had no copies on the coordinators, and no more of the lineage than its term and index.
Version 2's lineage had no acknowledged position and no abandoned terms. Version 3 had no cursors, no
origins, no backup, no new split and no membership delta. Version 4 had no obsolete keys and no owners of
producers. Each earlier value is valid in this version."""

GUARD_PREFIX = "guard/"
TERM_KEY = "guard/term"
LEASE_KEY = "guard/lease"
TRANSACTION_KEY = "guard/transaction"
"""A `Lineage`."""
MEMBERSHIP_VERSION_KEY = "guard/membership_version"
SETTINGS_VERSION_KEY = "guard/settings_version"
GENERATION_KEY = "guard/generation"
HEAD_KEY = "guard/head"
TAIL_KEY = "guard/tail"
ARCHIVED_KEY = "guard/archived"
TICKET_KEY = "guard/ticket"
COUNTER_KEYS = (
    MEMBERSHIP_VERSION_KEY,
    SETTINGS_VERSION_KEY,
    GENERATION_KEY,
    HEAD_KEY,
    TAIL_KEY,
    ARCHIVED_KEY,
    TICKET_KEY,
)
"""Integers that only increase. An absent key is 0."""
ACKNOWLEDGED_KEYS = frozenset({TAIL_KEY, HEAD_KEY, SETTINGS_VERSION_KEY})
"""A client is told of every transaction that writes one of them: a batch, a commit or a command."""

DATA_PREFIX = "data/"
MEMBERSHIP_KEY = "data/membership"
MEMBERSHIP_DELTA_KEY = "data/membership_delta"
SETTINGS_KEY = "data/settings"
PROGRESS_KEY = "data/progress"
BATCH_PREFIX = "data/batch/"
COMMIT_PREFIX = "data/commit/"
PRODUCER_PREFIX = "data/producer/"
PREDECESSORS_KEY = "data/predecessors"
INHERITED_PRODUCERS_KEY = "data/inherited_producers"
TICKET_GAPS_KEY = "data/ticket_gaps"
BACKLOG_TIME_KEY = "data/backlog_time"
"""The Unix time at which the empty queue last got a batch."""
COORDINATORS_KEY = "data/coordinators"
"""A `CoordinatorSet`. Absent until the first change."""

STATE_PREFIXES = (GUARD_PREFIX, DATA_PREFIX)
"""The keys of which every coordinator has a copy."""


class Leadership(Struct, frozen=True):
    """The value of `TERM_KEY`."""

    term: int = 0
    leader: str = ""
    incarnation: int = 0
    format_version: int = STORE_FORMAT_VERSION


class StoredRollback(Struct, frozen=True):
    attempt_id: int
    target: Rollback
    step: int
    """0 while the holders download the state."""
    last_skipped_step: int
    """The batches up to this step were queued when the rollback got its step."""
    is_cancelled: bool = False
    failure: str | None = None
    """Why it was cancelled."""
    revision: int | None = None
    retrained_ranges: tuple[tuple[int, int], ...] = ()
    """With `revision`, as in `RollbackRequest`."""

    @property
    def is_loading(self) -> bool:
        return self.step == 0


class Retraining(Struct, frozen=True):
    """The steps whose batches `producer` submits again, with the numbers after `previous_sequence`."""

    producer: str
    previous_sequence: int
    ranges: tuple[tuple[int, int], ...]

    def list_ranges(self, last_sequence: int) -> list[range]:
        """Return the steps that remain once the producer has reached `last_sequence`."""
        submitted_count, remaining = last_sequence - self.previous_sequence, []
        for first_step, last_step in self.ranges:
            if steps := range(first_step + submitted_count, last_step + 1):
                remaining.append(steps)
            submitted_count = max(0, submitted_count - (last_step + 1 - first_step))
        return remaining


class Settings(Struct, frozen=True):
    controls: tuple[ControlRecord, ...] = ()
    """In the order given. Those of committed steps are dropped at the next change."""
    pause_step: int | None = None
    """The first step that may not run."""
    revoked: tuple[str, ...] = ()
    commands: CommandHistory = CommandHistory()
    """The receipts by which a repeated or delayed command is recognized."""
    revision: Revision | None = None
    revision_step: int = 0
    """The first step of `revision`, which all uncommitted steps have."""
    split_step: int = 0
    """That of the last new split."""
    rollback: StoredRollback | None = None
    """The newest."""
    base_step: int = 0
    """The newest step behind which a coordinator may have trimmed. No rollback restores an earlier one."""
    retraining: Retraining | None = None
    """Of the last committed rollback."""
    backup: BackupRecord | None = None
    """No trim goes beyond its step."""
    joined_keys: dict[str, str] = {}
    """By name, the key id of each worker that has joined with a token."""
    replaced_keys: tuple[str, ...] = ()
    """Of the last `ObsoleteKeys` that the API received, those that were not yet revoked."""
    removed_keys: tuple[str, ...] = ()
    """All of its `removed`."""

    @property
    def last_skipped_step(self) -> int:
        return 0 if self.rollback is None or self.rollback.is_cancelled else self.rollback.last_skipped_step


class _MembershipDelta(Struct, frozen=True):
    """All differences of the membership from the value of `MEMBERSHIP_KEY`."""

    changed: tuple[Member, ...] = ()
    removed: tuple[str, ...] = ()


class _StoredProducer(BatchRecord, frozen=True):
    """The value of a producer's key. The cursor shares it, since a transaction has few operations."""

    cursor: str | None = None
    owner: str | None = None
    """The name of the only certificate with the role `producer` that may submit its batches."""


class Progress(Struct, frozen=True):
    """Stored with each commit."""

    retention_floor: int = 0
    non_finite_step_count: int = 0
    last_non_finite_step: int | None = None
    rollbacks: tuple[tuple[int, int], ...] = ()
    """Each committed rollback's restored version, and its own step."""
    spike_count: int = 0
    last_spike_step: int | None = None
    spike_baselines: tuple[SpikeBaseline, ...] = (SpikeBaseline(),)
    """For the steps after the head. Only the last has the head's sample, since views listed the others."""
    last_skipped_steps: dict[int, int] = {}
    """By a committed rollback's step. Earlier releases stored none."""
    shard_layouts: tuple[tuple[int, ...], ...] = ()
    """With `data_parallel_size = "auto"`, the shard sizes of the steps after the head, or none at first."""


def encode_value(value: object) -> bytes:
    return msgspec.msgpack.encode(value)


def decode_value(values: dict[str, bytes], key: str, value_type: type[T], default: T) -> T:
    return msgspec.msgpack.decode(values[key], type=value_type) if key in values else default


def encode_producer(batch: BatchRecord, cursor: str | None, owner: str | None = None) -> bytes:
    """Return a `_StoredProducer`, without the last elements that are `None`."""
    optional = (cursor, owner) if owner is not None else () if cursor is None else (cursor,)
    return encode_value((*msgspec.structs.astuple(batch), *optional))


def encode_counter(value: int) -> bytes | None:
    return encode_value(value) if value else None


def decode_leadership(values: dict[str, bytes]) -> Leadership:
    leadership = decode_value(values, TERM_KEY, Leadership, Leadership())
    if not 1 <= leadership.format_version <= STORE_FORMAT_VERSION:
        raise InvalidInputError(
            f"the metadata store has format_version {leadership.format_version}, "
            f"expected 1 to {STORE_FORMAT_VERSION}"
        )
    return leadership


def decode_lineage(values: dict[str, bytes]) -> Lineage:
    return decode_value(values, TRANSACTION_KEY, Lineage, Lineage())


def get_producer_key(producer: str) -> str:
    return PRODUCER_PREFIX + producer.encode().hex()


def get_step_key(prefix: str, step: int) -> str:
    return f"{prefix}{step:012d}"


def encode_members(
    base: tuple[Member, ...], members: tuple[Member, ...]
) -> tuple[dict[str, bytes], tuple[Member, ...]]:
    """Return the puts that store `members` if `MEMBERSHIP_KEY` has `base`, and that key's members afterwards.

    It is rewritten once the delta exceeds the square root of its size, which about minimizes the bytes.
    """
    previous = {member.name: member for member in base}
    changed = tuple(member for member in members if previous.pop(member.name, None) != member)
    if (len(changed) + len(previous)) ** 2 <= len(base):
        return {MEMBERSHIP_DELTA_KEY: encode_value(_MembershipDelta(changed, tuple(previous)))}, base
    puts = {MEMBERSHIP_KEY: encode_value(members), MEMBERSHIP_DELTA_KEY: encode_value(_MembershipDelta())}
    return puts, members


def decode_members(values: dict[str, bytes]) -> tuple[Member, ...]:
    return _apply_membership_delta(values.get(MEMBERSHIP_KEY), values.get(MEMBERSHIP_DELTA_KEY))


@functools.lru_cache(maxsize=1)
def _decode_base_members(value: bytes | None) -> tuple[Member, ...]:
    """The largest value, which most transactions leave unchanged."""
    return () if value is None else msgspec.msgpack.decode(value, type=tuple[Member, ...])


@functools.lru_cache(maxsize=1)
def _apply_membership_delta(base_value: bytes | None, value: bytes | None) -> tuple[Member, ...]:
    delta = _MembershipDelta() if value is None else msgspec.msgpack.decode(value, type=_MembershipDelta)
    members = {member.name: member for member in _decode_base_members(base_value) + delta.changed}
    return tuple(member for name, member in members.items() if name not in delta.removed)


def _decode_prefix(values: dict[str, bytes], prefix: str, value_type: type[T]) -> list[T]:
    keys = sorted(key for key in values if key.startswith(prefix))
    return [msgspec.msgpack.decode(values[key], type=value_type) for key in keys]


class StateCache:
    """A copy's `StoredState`. A transaction decodes no batch of the queue but those that it adds."""

    def __init__(self, values: dict[str, bytes]) -> None:
        self._values: dict[str, bytes] = {}
        """Without the batches."""
        self._batches: dict[int, BatchRecord] = {}
        self._state: StoredState | None = None
        self.apply_update(values, ())

    def apply_update(self, puts: dict[str, bytes], deletes: tuple[str, ...]) -> None:
        """It also changes the `batches` of earlier results."""
        self._state = None
        self._values |= {key: value for key, value in puts.items() if not key.startswith(BATCH_PREFIX)}
        self._batches |= {batch.step: batch for batch in _decode_prefix(puts, BATCH_PREFIX, BatchRecord)}
        for key in deletes:
            if self._values.pop(key, None) is None and key.startswith(BATCH_PREFIX):
                self._batches.pop(int(key.removeprefix(BATCH_PREFIX)), None)

    def get_state(self) -> "StoredState":
        if self._state is None:
            self._state = StoredState.decode(self._values)
            self._state.batches = self._batches
        return self._state


@dataclass
class StoredState:
    """What the metadata store holds. The leader changes it only after a transaction has applied.

    Each field has one writer: `TransactionWriter` for `counters`, `add_settings` for `settings`, `Leader`
    for the members and `progress`, `Sequencer` for the records and the inherited values, and `TicketIssuer`
    for `ticket_gaps`.
    """

    leadership: Leadership
    counters: dict[str, int]
    members: tuple[Member, ...]
    base_members: tuple[Member, ...]
    """Those under `MEMBERSHIP_KEY`."""
    settings: Settings
    progress: Progress
    batches: dict[int, BatchRecord]
    """The steps after the head, up to the tail."""
    commits: dict[int, CommitRecord]
    """The steps from the archived step to the head."""
    producers: dict[str, BatchRecord]
    """Each producer's last accepted batch."""
    predecessor_job_ids: tuple[str, ...] = ()
    """The jobs whose producers this one continues, the newest first."""
    ticket_gaps: tuple[tuple[int, int], ...] = ()
    """In order, the ranges of tickets that this history skipped. Neither bound is part of a range."""
    inherited_producers: dict[str, InheritedProducer] = field(default_factory=dict)
    cursors: dict[str, str] = field(default_factory=dict)
    producer_owners: dict[str, str] = field(default_factory=dict)
    """Those of the batches in `producers`."""

    @classmethod
    def decode(cls, values: dict[str, bytes]) -> "StoredState":
        return cls(
            leadership=decode_leadership(values),
            counters={key: decode_value(values, key, int, 0) for key in COUNTER_KEYS},
            members=decode_members(values),
            base_members=_decode_base_members(values.get(MEMBERSHIP_KEY)),
            settings=decode_value(values, SETTINGS_KEY, Settings, Settings()),
            progress=decode_value(values, PROGRESS_KEY, Progress, Progress()),
            batches={batch.step: batch for batch in _decode_prefix(values, BATCH_PREFIX, BatchRecord)},
            commits={record.step: record for record in _decode_prefix(values, COMMIT_PREFIX, CommitRecord)},
            producers={
                batch.producer: batch for batch in _decode_prefix(values, PRODUCER_PREFIX, BatchRecord)
            },
            cursors={
                item.producer: item.cursor
                for item in _decode_prefix(values, PRODUCER_PREFIX, _StoredProducer)
                if item.cursor is not None
            },
            producer_owners={
                item.producer: item.owner
                for item in _decode_prefix(values, PRODUCER_PREFIX, _StoredProducer)
                if item.owner is not None
            },
            predecessor_job_ids=decode_value(values, PREDECESSORS_KEY, tuple[str, ...], ()),
            inherited_producers=decode_value(
                values, INHERITED_PRODUCERS_KEY, dict[str, InheritedProducer], {}
            ),
            ticket_gaps=decode_value(values, TICKET_GAPS_KEY, tuple[tuple[int, int], ...], ()),
        )

    def get_pending_rollback(self) -> StoredRollback | None:
        """Return the rollback that step `head + 1` makes."""
        rollback = self.settings.rollback
        return None if rollback is None or rollback.is_cancelled or rollback.step <= self.head else rollback

    def get_active_rollback(self) -> StoredRollback | None:
        """Return the rollback that is loading or pending."""
        rollback = self.settings.rollback
        is_loading = rollback is not None and rollback.is_loading and not rollback.is_cancelled
        return rollback if is_loading else self.get_pending_rollback()

    def get_batch_record(self, step: int) -> BatchRecord:
        """Return the batch of an uncommitted step up to `last_step`."""
        if step == self.last_step > self.tail:
            sequence = self.get_last_sequence(ROLLBACK_PRODUCER) + 1
            return BatchRecord(step, compute_secure_digest(EMPTY_BATCH), 0, ROLLBACK_PRODUCER, sequence)
        return self.batches[step]

    def count_stages(self, initial_count: int) -> int:
        return len(self.commits[self.head].results) if self.head in self.commits else initial_count

    def get_last_sequence(self, producer: str) -> int:
        return self.producers[producer].sequence if producer in self.producers else 0

    def describe_producer(self, producer: str) -> ProducerResponse:
        inherited = self.inherited_producers.get(producer, InheritedProducer())
        return ProducerResponse(
            self.get_last_sequence(producer),
            self.cursors.get(producer),
            inherited.predecessor_sequences,
            inherited.ranges,
        )

    def set_last_batch(self, batch: BatchRecord, cursor: str | None) -> None:
        self.producers[batch.producer] = batch
        if cursor is None:
            self.cursors.pop(batch.producer, None)
        else:
            self.cursors[batch.producer] = cursor

    def list_retrained_ranges(self) -> list[range]:
        """Return the steps whose batches a committed rollback has yet to add to the queue."""
        retraining = self.settings.retraining
        return (
            [] if retraining is None else retraining.list_ranges(self.get_last_sequence(retraining.producer))
        )

    @property
    def last_step(self) -> int:
        """The tail, or the step of a pending rollback that found no batch. Only its commit stores that."""
        return max(self.tail, self.settings.last_skipped_step)

    @property
    def term(self) -> int:
        return self.leadership.term

    @property
    def membership_version(self) -> int:
        return self.counters[MEMBERSHIP_VERSION_KEY]

    @property
    def generation(self) -> int:
        return self.counters[GENERATION_KEY]

    @property
    def head(self) -> int:
        return self.counters[HEAD_KEY]

    @property
    def tail(self) -> int:
        return self.counters[TAIL_KEY]

    @property
    def archived_step(self) -> int:
        """A majority of coordinators has had the log up to this step."""
        return self.counters[ARCHIVED_KEY]
