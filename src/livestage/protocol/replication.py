"""Messages by which coordinators replicate batches and the metadata store."""

from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.messages import BulkMessage, Message, ReadinessProbe
from livestage.protocol.nodes import PACKET_PADDING
from livestage.protocol.status import CoordinatorStatus
from livestage.protocol.witness import Position, Witness


class CoordinatorHeartbeat(Message, frozen=True, kw_only=True):
    """Sent to every other coordinator ten times a second, and whenever one may be waiting for it."""

    incarnation: int
    address: str
    """Distinguishes a coordinator that has moved from a process at its old address."""
    term: int
    """The highest that the sender knows of."""
    lease_count: int | None
    """Set while the sender leads `term`: the lease counter that it has written or is writing."""
    released_term: int
    """A term that the sender led and gave up, so that no timeout is needed to take over."""
    copy_leadership: tuple[int, int]
    """The term and its leader's incarnation, in the sender's copy of the store."""
    copy_position: Position
    is_copy_counted: bool
    """That copy is on disk and the sender has caught up, so it counts toward a majority."""
    is_copy_blocked: bool
    """That copy lacks a witnessed transaction."""
    witnesses: tuple[Witness, ...]
    """The highest that the copy contains, then any that it lacks."""
    first_log_step: int
    last_batch_step: int
    """The sender's disk has every batch after the archived step, up to this step."""
    status: CoordinatorStatus
    heard_coordinators: tuple[str, ...]
    worker_count: int
    """How many workers the sender hears."""
    disk_problem_count: int
    last_disk_problem: str
    requested_probe: ReadinessProbe
    passed_probe: ReadinessProbe
    revocation_tag: bytes
    """That of the revocation list that the sender enforces."""
    is_copy_durable: bool
    """The copy of the store is on disk, also if the sender still waits for the workers' reports."""
    spooled_steps: tuple[int, int]
    """A half-open range of committed steps that the sender has on disk, although its log ends before them."""
    redirected_producers: tuple[str, ...]
    """They keep returning to the sender, which could lead. See `handover.py`."""
    spool_ranges: tuple[tuple[int, int], ...]
    """The half-open ranges of all steps in the sender's spool, also those from before its restart."""
    is_chosen: bool
    """An operator chose the sender's history, and no leader has followed yet. Equal copies then count."""
    padding: str = PACKET_PADDING


class TrimRequest(Message, frozen=True):
    """Asks the leader to store that no rollback may restore a step before `base_step`."""

    request_id: int
    base_step: int
    withdrawn_id: int | None = None
    """If set, `base_step` is 0, and the trim of that earlier request has not happened and never will."""


class TrimResponse(Message, frozen=True):
    request_id: int
    refusal: str | None


class StoreUpdate(Message, frozen=True):
    """A transaction that the metadata store has applied. `puts` always has the sender's term."""

    previous_position: Position
    puts: dict[str, bytes]
    deletes: tuple[str, ...]


class StoreContents(BulkMessage, frozen=True):
    """The sender's whole copy, for a coordinator that does not catch up from the metadata store."""

    values: dict[str, bytes]


class AnnounceCoordinators(Message, frozen=True):
    """For a worker that has another set of coordinators, or that the sender does not hear."""

    coordinator_set: CoordinatorSet
    is_heartbeat_requested: bool


class ConfirmTerm(Message, frozen=True):
    """Asks whether the recipient's copy of the store still has the sender's term."""

    term: int
    incarnation: int
    request_number: int


class TermConfirmed(Message, frozen=True):
    request: ConfirmTerm


class StoreWitness(Message, frozen=True):
    """Asks a worker to store `witness` if it is its highest. Its heartbeats then report it."""

    witness: Witness
    is_awaited: bool
    """A transaction waits for the report, so the worker sends a heartbeat right after the write."""


class DiscardWitness(Message, frozen=True):
    """Asks a worker that has `witness` to leave the history that issued it."""

    witness: Witness
    is_state_abandoned: bool
    """The worker's checkpoints and step records belong to that history too."""


class RequestRevocations(Message, frozen=True):
    """Asks a worker that has reported a `revocation_tag` for its list."""


class StoreBatch(BulkMessage, frozen=True):
    """Asks the recipient to store a small batch."""

    step: int
    batch_digest: bytes
    payload: memoryview


class FetchBatch(Message, frozen=True):
    """Asks the recipient to download and store a batch."""

    step: int
    batch_digest: bytes


class BatchStored(Message, frozen=True):
    """Sent only after the batch is durable."""

    incarnation: int
    step: int
    batch_digest: bytes
