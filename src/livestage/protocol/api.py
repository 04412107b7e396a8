"""Request and response bodies of the HTTP API that `protocol.status` does not define, and its limits."""

import enum
from typing import Annotated

from msgspec import Meta, Struct

from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.job import JobManifest
from livestage.protocol.nodes import PACKET_PADDING, CoordinatorEndpoint, NodeName
from livestage.protocol.records import CommitRecord, ControlKind

MAX_JSON_BODY_BYTES = 256 << 10
MAX_WAIT_S = 30.0
"""The longest that a long-poll request is held."""
MAX_COMMITS_PER_RESPONSE = 256
MAX_WORKERS_PER_REQUEST = 2000
MAX_TOKEN_LIFETIME_S = 3650 * 86400
MAX_INTEGER = (1 << 63) - 1
MSGPACK_CONTENT_TYPE = "application/msgpack"
PEER_READS_HEADER = "Livestage-Peer-Reads"
"""With the value `true`, the leader may return steps from a peer's log."""
PADDING_HEADERS = {"Livestage-Padding": PACKET_PADDING}
"""Of the request for the leader, and of its response."""
DASHBOARD_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; base-uri 'none'; frame-ancestors 'none'",
    "X-Content-Type-Options": "nosniff",
    "Referrer-Policy": "no-referrer",
    "Cache-Control": "no-store",
}

PRODUCER_PATTERN = r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}"
Producer = Annotated[str, Meta(pattern=rf"^{PRODUCER_PATTERN}\Z")]
Count = Annotated[int, Meta(ge=0, le=MAX_INTEGER)]
PositiveCount = Annotated[int, Meta(ge=1, le=MAX_INTEGER)]
WorkerNames = Annotated[tuple[NodeName, ...], Meta(min_length=1, max_length=MAX_WORKERS_PER_REQUEST)]


class ErrorCode(enum.Enum):
    INVALID_INPUT = "invalid_input"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    CONFLICT = "conflict"
    TOO_LARGE = "too_large"
    NOT_LEADER = "not_leader"
    BACKPRESSURE = "backpressure"
    UNAVAILABLE = "unavailable"
    """The outcome is unknown, or the leader is not ready. Repeat the same request."""


class ErrorResponse(Struct, frozen=True, omit_defaults=True):
    code: ErrorCode
    message: str
    leader: str | None = None
    leader_api_address: str | None = None


class LeaderResponse(Struct, frozen=True):
    name: str
    """The coordinator that answers."""
    leading_term: int
    """The term in which it leads, or 0."""
    leader: str | None
    problem: str | None
    """The critical conditions that it knows of the store and the coordinators, with advice."""
    coordinators: CoordinatorSet = CoordinatorSet()


class UnreachableLeaderRequest(Struct, frozen=True, forbid_unknown_fields=True):
    leader: str


class SubmitResponse(Struct, frozen=True):
    step: int


class ProducerResponse(Struct, frozen=True, omit_defaults=True):
    last_sequence: int
    """0 if the producer has no acknowledged batch."""
    cursor: str | None = None
    """That of batch `last_sequence`, if it has one."""
    predecessor_sequences: tuple[int, ...] = ()
    """Its last sequence number in each predecessor job, if `log resubmit` has stored them."""
    inherited_ranges: tuple[tuple[int, int], ...] = ()
    """The first and last of each run of its sequence numbers that have no step in this job."""


class _Request(Struct, frozen=True, forbid_unknown_fields=True):
    pass


class WorkersRequest(_Request, frozen=True):
    workers: WorkerNames


class NodesRequest(_Request, frozen=True):
    nodes: Annotated[
        tuple[Annotated[str, Meta(max_length=300)], ...],
        Meta(min_length=1, max_length=MAX_WORKERS_PER_REQUEST),
    ]


class TicketResponse(Struct, frozen=True):
    ticket: int


class OrderedRequest(_Request, frozen=True, kw_only=True):
    ticket: PositiveCount | None = None
    """From `POST /v1/tickets`, and the same in every attempt of one command."""


class UncordonRequest(OrderedRequest, frozen=True):
    workers: WorkerNames


class UncordonResponse(Struct, frozen=True, omit_defaults=True):
    quarantined: tuple[str, ...] = ()
    """The workers of the request that stay quarantined."""


class DrainRequest(OrderedRequest, frozen=True):
    workers: WorkerNames
    deadline_s: Annotated[float, Meta(ge=0, le=7 * 86400)] = 60.0
    is_dry_run: bool = False


class RevokeRequest(_Request, frozen=True):
    name: NodeName


_KeyIds = tuple[Annotated[str, Meta(pattern=r"^[a-z0-9-]{1,63}#([0-9a-f]{16}|before-[0-9]{9,12})\Z")], ...]


class ObsoleteKeysRequest(_Request, frozen=True):
    """The fields of `ObsoleteKeys`."""

    replaced: _KeyIds
    removed: _KeyIds
    added: _KeyIds


class ObsoleteKeysResponse(Struct, frozen=True):
    """The names whose old keys stay valid until the leader revokes them by itself."""

    replaced: tuple[str, ...]
    """Live nodes that still use the old key."""
    removed: tuple[str, ...]
    """Coordinators, and members of a stage."""


class TokenRequest(_Request, frozen=True):
    public_key: bytes
    """A P-256 point, in the encoding of X9.62."""
    lifetime_s: Annotated[float, Meta(ge=1, le=MAX_TOKEN_LIFETIME_S)]


class JoinRequest(_Request, frozen=True):
    public_key: bytes
    name: NodeName
    next_public_key: bytes | None = None
    """Replaces the worker's own `public_key`, after a response with `needs_new_key`."""


class CertificateResponse(Struct, frozen=True):
    authorities: str
    """In PEM, as is `chain`."""
    chain: str | None
    """The certificate, then its issuer's. `None` if the request needs no new certificate, or another key."""
    coordinators: tuple[CoordinatorEndpoint, ...]
    needs_new_key: bool = False
    """A renewal has replaced the sender's authority, and the new one certifies no earlier key."""


class ControlRequest(OrderedRequest, frozen=True):
    kind: ControlKind
    step: PositiveCount | None = None
    value: Annotated[float, Meta(ge=0, le=1e6)] | None = None


class ControlResponse(Struct, frozen=True):
    step: int
    """The first step that the command affects."""


class RevisionRequest(_Request, frozen=True):
    manifest: JobManifest
    """Its `revision` is the job's plus one, so the request takes effect once and in order."""
    attempt_id: Count
    """Random, and the same in every request of one update."""
    should_apply: bool = False
    """Store the revision if all workers are ready. For a new split, reserve its step."""
    held_step: Count = 0
    state_digests: tuple[bytes, ...] = ()
    is_cancelled: bool = False
    """These three are for a new split: the step of an earlier response, and that step's new images."""
    stalled_workers: tuple[str, ...] = ()
    """The assigned workers whose download of a new stage has stopped, or has not started."""


class RevisionProgress(Struct, frozen=True):
    step: int | None = None
    """The revision's first step, once it is stored."""
    waiting_workers: tuple[str, ...] = ()
    held_step: int = 0
    """That of a new split, once all earlier steps are committed."""
    assignments: dict[str, int] = {}
    """The new stage of each worker that needs an image from the client."""
    staged_count: int = 0


class RollbackRequest(_Request, frozen=True):
    version: Count
    attempt_id: PositiveCount
    """Random, and the same in every request of one rollback."""
    previous_id: Count
    """`ClusterStatus.last_rollback_id`, so the request takes effect once and in order."""
    revision: Count
    """The number of the revision that has loaded the state, and has accepted the retrained batches."""
    retrained_ranges: tuple[tuple[PositiveCount, PositiveCount], ...] = ()
    """The first and the last step of each, in ascending order."""
    is_cancelled: bool = False


class RollbackProgress(Struct, frozen=True):
    step: int = 0
    last_skipped_step: int = 0
    """With `step`, set once the step that restores the version is committed."""
    failure: str | None = None
    """Set once the rollback is cancelled."""
    offered_workers: tuple[str, ...] = ()
    """The holders that need the state from the client."""
    ready_count: int = 0
    holder_count: int = 0


class RecoverRequest(OrderedRequest, frozen=True):
    stages: tuple[Count, ...]


class RecordResponse(Struct, frozen=True):
    """Sent as MessagePack, since JSON cannot represent a non-finite loss."""

    record: CommitRecord | None


class LogInfo(Struct, frozen=True):
    """One coordinator's log."""

    first_step: int
    head: int
    base_step: int | None
    """The step of the base snapshot, if the log has one."""


class EntriesResponse(Struct, frozen=True):
    """Consecutive commit records with their batches, sent as MessagePack."""

    entries: list[tuple[CommitRecord, memoryview]]
