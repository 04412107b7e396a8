"""Everything that the metadata store has held, decoded as each transaction applies."""

from collections.abc import Callable

import msgspec

from livestage.coordinator import schema
from livestage.coordinator.members import Member
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.messages import Role
from livestage.protocol.metadata import Transaction
from livestage.protocol.records import BatchRecord, CommitRecord
from tests.simulation.scheduler import Scheduler, Violation
from tests.simulation.store import VirtualStore

_decode_commit = msgspec.msgpack.Decoder(CommitRecord).decode
_decode_progress = msgspec.msgpack.Decoder(schema.Progress).decode
_decode_batch = msgspec.msgpack.Decoder(BatchRecord).decode


class History:
    """A listener sees the history as it was before its record."""

    def __init__(self, store: VirtualStore, scheduler: Scheduler) -> None:
        self.leader = ""
        self.term = self.head = self.retention_floor = 0
        self.counters = dict.fromkeys(schema.COUNTER_KEYS, 0)
        self.batches: dict[int, BatchRecord] = {}
        self.commits: dict[int, CommitRecord] = {}
        self.members: dict[str, Member] = {}
        self.start_times: dict[int, float] = {}
        """Each worker incarnation's start."""
        self.has_rollbacks = False
        """An operator gives rollbacks, so each trim needs the leader's permission."""
        self.rollback_id = 0
        """The attempt that was stored last."""
        self.rollback_tails: dict[int, int] = {}
        """By attempt, the tail before the transaction that gave it a step."""
        self.rollback_steps: dict[int, int] = {}
        """By attempt, the step of each committed rollback."""
        self.retrained_steps: dict[int, list[int]] = {}
        """By attempt, what its command asked for."""
        self.batch_listeners: list[Callable[[BatchRecord], None]] = []
        self.commit_listeners: list[Callable[[CommitRecord], None]] = []
        self.promotion_listeners: list[Callable[[str, int], None]] = []
        self.coordinator_set: CoordinatorSet | None = None
        self.coordinator_listeners: list[Callable[[CoordinatorSet], None]] = []
        self._scheduler = scheduler
        self._membership_values: dict[str, bytes] = {}
        self._holders: dict[int, list[str]] = {}
        store.on_apply = self._record_transaction

    @property
    def generation(self) -> int:
        return self.counters[schema.GENERATION_KEY]

    def get_holders(self, stage: int) -> list[str]:
        return self._holders.get(stage, [])

    def get_holder(self, name: str, stage: int) -> tuple[int, int] | None:
        """Return the incarnation and the epoch with which `name` is a holder of `stage`."""
        member = self.members.get(name)
        return (member.incarnation, member.epoch) if name in self.get_holders(stage) else None

    def get_members(self, stage: int) -> list[str]:
        return [name for name, member in self.members.items() if member.stage == stage]

    def get_learners(self) -> list[str]:
        return [name for name, member in self.members.items() if member.role is Role.LEARNER]

    def get_cordoned(self) -> list[str]:
        return [name for name, member in self.members.items() if member.drain is not None]

    def get_process_start(self, name: str) -> float:
        """Return when the worker's registered incarnation started."""
        return self.start_times[self.members[name].incarnation]

    def _record_transaction(self, sender: str, transaction: Transaction) -> None:
        puts = transaction.puts
        if schema.TERM_KEY in puts:
            leadership = schema.decode_leadership(puts)
            if leadership.term != self.term + 1:
                raise Violation("stale_term", f"{sender} stored term {leadership.term} after {self.term}")
            self.term, self.leader = leadership.term, leadership.leader
        keys = sorted(key for key in puts if key.startswith(schema.DATA_PREFIX) or key in schema.COUNTER_KEYS)
        if keys and sender != self.leader:
            raise Violation("stale_term", f"{sender} wrote {keys}, but {self.leader} leads term {self.term}")
        self.record_write(puts)

    def record_write(self, puts: dict[str, bytes]) -> None:
        settings = schema.decode_value(puts, schema.SETTINGS_KEY, schema.Settings, schema.Settings())
        if settings.rollback is not None:
            self.rollback_id = settings.rollback.attempt_id
            if settings.rollback.step:
                self.rollback_tails.setdefault(self.rollback_id, len(self.batches))
        for key in sorted(puts):
            if key.startswith(schema.BATCH_PREFIX):
                self._record_batch(_decode_batch(puts[key]))
            elif key.startswith(schema.COMMIT_PREFIX):
                self._record_commit(_decode_commit(puts[key]))
            elif key in self.counters:
                value = msgspec.msgpack.decode(puts[key])
                if value <= self.counters[key]:
                    raise Violation("stale_write", f"{key} went from {self.counters[key]} to {value}")
                self.counters[key] = value
        if schema.COORDINATORS_KEY in puts:
            coordinator_set = msgspec.msgpack.decode(puts[schema.COORDINATORS_KEY], type=CoordinatorSet)
            for listener in self.coordinator_listeners:
                listener(coordinator_set)
            self.coordinator_set = coordinator_set
        if schema.PROGRESS_KEY in puts:
            self.retention_floor = _decode_progress(puts[schema.PROGRESS_KEY]).retention_floor
        if keys := puts.keys() & {schema.MEMBERSHIP_KEY, schema.MEMBERSHIP_DELTA_KEY}:
            self._membership_values |= {key: puts[key] for key in keys}
            self._record_membership(schema.decode_members(self._membership_values))

    def _record_batch(self, record: BatchRecord) -> None:
        for listener in self.batch_listeners:
            listener(record)
        self.batches[record.step] = record

    def _record_commit(self, record: CommitRecord) -> None:
        self._scheduler.log_event("store", "simulator.commit", step=record.step, voters=record.voters)
        if record.spec.rollback is not None:
            self.rollback_steps[self.rollback_id] = record.step
            if record.step not in self.batches:
                self._record_batch(record.batch)
        for listener in self.commit_listeners:
            listener(record)
        self.commits[record.step], self.head = record, record.step

    def _record_membership(self, members: tuple[Member, ...]) -> None:
        holders: dict[int, list[str]] = {}
        promoted = []
        for member in sorted(members, key=lambda member: member.replica_index):
            if member.role is Role.HOLDER:
                holders.setdefault(member.stage, []).append(member.name)
                if self.get_holder(member.name, member.stage) != (member.incarnation, member.epoch):
                    promoted.append(member)
        if self._scheduler.trace is not None:
            self._trace_changes(members)
        self._holders, self.members = holders, {member.name: member for member in members}
        for member in promoted:
            for listener in self.promotion_listeners:
                listener(member.name, member.stage)

    def _trace_changes(self, members: tuple[Member, ...]) -> None:
        def describe_member(member: Member) -> str:
            drain = f" drain={member.drain.value}" if member.drain else ""
            return f"{member.name}: {member.role.value} stage={member.stage} epoch={member.epoch}{drain}"

        previous = set(map(describe_member, self.members.values()))
        if changes := [text for text in map(describe_member, members) if text not in previous]:
            self._scheduler.trace(f"{self._scheduler.now:9.4f} store    membership {'; '.join(changes)}")
