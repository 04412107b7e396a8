"""Messages between nodes. The sender's name comes from its certificate and never from a field.

Any message can be lost, delayed or duplicated, so each describes current state and is repeated until
its effect is visible. `transport/message_bounds.py` bounds each field that a worker or an operator sends.
"""

import enum
from typing import Annotated

from msgspec import Meta, Struct

from livestage.protocol.catch_up import CatchUpEstimate
from livestage.protocol.records import Reduction, Revision, Rollback, StageCommit, StageResult, StepSpec
from livestage.protocol.revisions import Proposal, ProposalResult, StagedImage, StoredStage
from livestage.protocol.revocations import RevocationList
from livestage.protocol.shards import ShardResult, StepAssignment, SumResult
from livestage.protocol.speeds import HolderSpeed
from livestage.protocol.state import StateDescriptor
from livestage.protocol.witness import Position, Witness

PROTOCOL_VERSION = 5
NO_VERSION = -1
VERIFIED_GENERATION = -1
"""The generation of a tensor that matches a commit record, and so is valid in every generation."""
MAX_COMMITS_PER_MESSAGE = 256
MAX_TRACEBACK_LENGTH = 8000
MAX_MEASUREMENT = 1e12
"""Bounds the durations, times and rates that a worker reports."""
MIN_LINK_MBPS = 1e-6


class Message(Struct, frozen=True, array_like=True, tag=True):
    """Base class. Each subclass is on the wire under its class name."""


class BulkMessage(Message, frozen=True):
    """A message that uses the bulk connection, so that it never queues ahead of live traffic."""


class ReadinessProbe(Struct, frozen=True, array_like=True):
    """A leader's request that a node sync a file and reach its peers. The default is no request."""

    incarnation: int = 0
    request_time: float = 0.0
    """On the clock of the leader's `incarnation`."""


# Worker to coordinator.


class CopyProgress(Struct, frozen=True, array_like=True):
    """A learner's progress under its current assignment."""

    received_bytes: int
    """Chunks and step records received, repeated ones included."""
    chunk_bytes: int
    """The part of `received_bytes` that is chunks. 0 for a catch-up without a copy."""
    remaining_bytes: int
    """An estimate of the chunks and step records still needed to reach the head."""
    needed_version: int
    """The learner needs the step records after this version, or `NO_VERSION`."""
    sources: tuple[str, ...]
    """The peers that have the version being copied, or that supply step records."""
    estimate: CatchUpEstimate
    is_abandoned: bool = False
    """The learner has stopped copying, since its copies did not get it to the head."""
    is_state_obsolete: bool = False
    """The learner has replayed its own disk, whose checkpoints and step records end below the floor."""


class StepFailure(Struct, frozen=True, array_like=True):
    """Model code keeps raising an exception or ending its process, or one call of it does not return."""

    step: int
    generation: int
    traceback: str


class RollbackReport(Struct, frozen=True, array_like=True):
    """A holder's download of the state that `View.rollback` names."""

    version: int
    received_bytes: int
    is_ready: bool
    """It has the verified state in memory, and `max_disk_mb` leaves space for the step record."""
    refusal: str | None


class WorkerCounters(Struct, frozen=True, array_like=True):
    """Totals of one incarnation."""

    step_count: int = 0
    compute_s: float = 0.0
    record_bytes: int = 0
    checkpoint_bytes: int = 0
    source_switch_count: int = 0
    rollback_count: int = 0
    corruption_count: int = 0
    replay_s: float = 0.0
    """The part of `compute_s` that a replay of the step records takes."""


class Heartbeat(Message, frozen=True, kw_only=True):
    """Sent to the leader periodically and on every change, and to other coordinators once a second."""

    incarnation: int
    """Random for each process start."""
    address: str
    zone: str
    is_permanent: bool
    software_version: Annotated[str, Meta(max_length=64)] = ""
    refusal: str | None
    """Why this worker cannot run the job: the fingerprint probe that differs."""
    drain_remaining_s: float | None
    """Set while the worker asks for its own drain, as after SIGTERM: the time until the deadline."""
    term: int
    view_sequence: int
    """With `term`, identifies the last view received."""
    membership_version: int
    """That of the last view. It proves that the worker was running after this version was stored."""
    epoch: int
    """The epoch of the last view. The version fields count only if it is the current one."""
    disk_stage: int | None
    """The stage of which this disk has a checkpoint."""
    base_version: int
    """The oldest checkpoint, or the complete copy that waits to replace it. Later outputs can be rebuilt."""
    durable_version: int
    """The newest verified version that the worker holds and can rebuild from disk, or `NO_VERSION`."""
    durable_digest: bytes
    step_busy_s: float
    """The time that the worker's executor and its incoming streams took in the step of `durable_version`."""
    progress: CopyProgress | None
    failure: StepFailure | None
    disk_error: str | None
    """The first failure to write a kind of file, until such a write succeeds again."""
    last_corruption: str | None
    """What the newest of `counters.corruption_count` detections found."""
    is_waiting_for_input: bool
    """No member of an adjacent stage answers this worker, or none delivers what it announces."""
    is_computing: bool
    slow_step: int = 0
    """The step of a call of model code that has run for `TIMEOUTS.demotion_s`, or 0."""
    hung_step: int = 0
    """A step whose slow call returned in time after `View.should_restart_call`, or 0."""
    unavailable_step: int = 0
    """A committed sharded step of which no peer supplies the step record or the streams, or 0."""
    link_mbps: float | None
    """The highest receive rate measured in a copy."""
    counters: WorkerCounters
    witness: Witness = Witness()
    """The highest one on this worker's disk."""
    coordinator_set_version: int = 0
    step_compute_s: float = 0.0
    """The executor's time in the step of `durable_version`."""
    speed: HolderSpeed | None = None
    transfer_s: dict[str, float] = {}
    """By source, the mean of a recent step's arrival time less `send_time`. It includes the clock offset."""
    has_reached_neighbors: bool = True
    """A holder of each adjacent stage answers this worker's `AnnounceRequest`."""
    skipped_tick_count: Annotated[int, Meta(ge=0)] = 0
    """The ticks since the previous heartbeat at which none was due."""
    proposal_result: ProposalResult | None = None
    staged_image: StagedImage | None = None
    rollback: RollbackReport | None = None
    is_drain_lasting: bool = False
    """The drain has another reason than SIGTERM, so it is no restart that the stage should wait for."""
    uptime_s: Annotated[float, Meta(ge=0)] = 0.0
    """Since the process started. 0 once it has a view, since only its registration needs it."""
    passed_probe: ReadinessProbe = ReadinessProbe()
    is_disk_stalled: bool = False
    """A write that votes wait for has not returned for `TIMEOUTS.hang_s`."""
    revocation_tag: bytes = b""
    """That of the revocation list on the worker's disk."""
    is_lease_requested: bool = False
    """Asks the leader to repeat the last view, which shows that its revocation list is current."""
    has_silent_source: bool = False
    """A member from which this worker awaits a piece or a sum, or each source of a shard, does not answer."""
    answered_probe: ReadinessProbe = ReadinessProbe()
    """The newest probe that a holder of each adjacent stage has answered."""
    reached_holders: tuple[str, ...] = ()
    """The holders of adjacent stages that have answered since `answered_probe` was requested."""
    failed_witness_position: Position = Position()
    """That of the last witness whose write has ended, if it failed."""
    dial_results: dict[str, bool] = {}
    """For each of `View.dial_targets` that was dialed, whether the last attempt succeeded."""
    hash_seed: Annotated[int, Meta(ge=0, lt=1 << 32)] = 0
    """The worker's own `PYTHONHASHSEED`, which the upgrade of a job without one records."""
    pending_witness_position: Position = Position()
    """That of the newest witness whose write has not ended."""
    has_missed_view: bool = False
    """A `ViewDelta` since the last view did not apply to it."""
    is_starved: bool = False
    """Other processes leave an executor with idle priority no CPU time. A spare reports that too."""
    disk_version: int = 0
    """That of a checkpoint of `disk_stage`, which tells the split that the stage number refers to."""
    split_image: StoredStage | None = None
    """A synced image of a new split, until a view says whether that split has committed."""


class ReportRevocations(Message, frozen=True):
    """Answers `RequestRevocations`."""

    revocations: RevocationList


class Vote(Message, frozen=True):
    """Sent only after the step record is durable. A holder also votes for steps already committed."""

    incarnation: int
    epoch: int
    step: int
    generation: int
    spec_digest: bytes
    """`StepSpec.compute_digest`, since equal results of different specs would not replay."""
    parent_digest: bytes
    result: StageResult
    reduction: Reduction
    shards: tuple[ShardResult, ...] = ()
    sums: tuple[SumResult, ...] = ()
    """With `shards`, what the sender itself computed of a sharded step. A later vote can have more."""


class CommitRequest(Message, frozen=True):
    stage: int
    first_step: int
    last_step: int


# Coordinator to worker.


class Role(enum.Enum):
    SPARE = "spare"
    LEARNER = "learner"
    HOLDER = "holder"
    RELEASED = "released"


class Peer(Struct, frozen=True, array_like=True):
    name: str
    address: str
    is_holder: bool
    is_responsive: bool
    has_outputs: bool
    """Its version is at least the retention floor, so it has or will have the outputs of all later steps."""
    is_draining: bool = False


class DialTarget(Struct, frozen=True, array_like=True):
    name: str
    address: str


class View(Message, frozen=True, kw_only=True):
    """What concerns one worker of the leader's state, all of it already in the metadata store."""

    term: int
    sequence: int
    """Increases within a term."""
    leader: str
    leader_incarnation: int
    """A store that was rolled back can grant a term twice."""
    recipient: str
    membership_version: int
    incarnation: int
    """The incarnation that the membership has for the recipient."""
    role: Role
    stage: int | None
    epoch: int
    """The membership version at which this incarnation was given this stage. Promotion keeps it."""
    generation: int
    head: int
    head_commit: StageCommit | None
    """`None` while `head` is 0, and for a worker without a stage."""
    pending: tuple[StepSpec, ...]
    """The steps that may run: at most `JobConfig.pipeline_depth` consecutive ones from `head + 1`."""
    retention_floor: int
    """Members keep their outputs of later steps, and a checkpoint from which to recompute them."""
    learner_floor: int
    """The lowest `needed_version` of the stage's learners, offline ones included, or `NO_VERSION`."""
    is_urgent: bool
    """Commits wait for this learner, so its copy may use the whole link."""
    upstream: tuple[Peer, ...]
    members: tuple[Peer, ...]
    downstream: tuple[Peer, ...]
    """Each stage's members: its holders in pipeline replica order, then its learners."""
    step_time_s: float
    """The usual time from a step's start to its commit, or 0 before this leader has measured one."""
    step_period_s: float
    """The usual time between two commits, or infinity."""
    assignments: tuple[StepAssignment, ...] = ()
    """In a job with several shards, one for each step of `pending`."""
    is_compute_bound: bool = False
    """The leading holders then take each stream from both leading sources, and the first payload wins."""
    rerun_step: int = 0
    """If not 0, a stage lacks the step records from this step on, so members supply all shards' streams."""
    revoked: tuple[str, ...] = ()
    """Names whose certificates are no longer accepted."""
    should_restart_call: bool = False
    """The recipient restarts its executor in a slow call of step `head + 1`, which may have hung."""
    is_step_slow: bool = False
    """Every holder of the stage is in a slow call of step `head + 1`, so only one restarts it."""
    is_copy_deferred: bool = False
    """The learner waits in its stage's copy queue, and keeps its chunks."""
    copy_relays: tuple[tuple[str, str], ...] = ()
    """A learner that copies, and a deferred one that copies from it."""
    is_step_deferred: bool = False
    """The stage's only holder runs no new step, whose streams would delay the copy that the commit awaits."""
    has_learner_priority: bool = False
    """Steps are delayed so that the stage's learners meet a deadline. Its members serve no export."""
    drain_time_left_s: float | None = None
    """Until the first deadline of a draining holder, if the staying holders alone cannot commit."""
    revision: Revision | None = None
    revision_step: int = 0
    """The first step of `revision`, which all uncommitted steps have."""
    split_step: int = 0
    """That of the last new split. A worker's files of earlier steps are of other stages."""
    proposal: Proposal | None = None
    rollback: Rollback | None = None
    """Of a rollback that has neither committed nor been cancelled. Holders download its state."""
    probe: ReadinessProbe = ReadinessProbe()
    revocation_tag: bytes = b""
    """That of `revoked`."""
    dial_targets: tuple[DialTarget, ...] = ()

    @property
    def is_holder(self) -> bool:
        return self.role is Role.HOLDER

    def get_assignment(self, step: int) -> StepAssignment | None:
        offset = step - self.head - 1
        return self.assignments[offset] if 0 <= offset < len(self.assignments) else None

    def get_other_members(self) -> list[Peer]:
        return [peer for peer in self.members if peer.is_responsive and peer.name != self.recipient]

    def get_other_holders(self) -> list[str]:
        return [peer.name for peer in self.get_other_members() if peer.is_holder]

    def get_copy_sources(self) -> list[str]:
        """Return the peers to ask for state and step records."""
        return self.get_other_holders() or [peer.name for peer in self.get_other_members()]


class ViewDelta(Message, frozen=True):
    """The next view of a worker whose last one has these fields. See `view_deltas.py`."""

    leader_incarnation: int
    term: int
    base_sequence: int
    changes: dict[int, bytes]
    """The encoded values, by the index of their field in `View`."""


class CommitResponse(Message, frozen=True):
    stage: int
    first_available_step: int
    """Earlier records were trimmed from the log."""
    commits: tuple[StageCommit, ...]
    """At most `MAX_COMMITS_PER_MESSAGE` consecutive steps."""


class BatchResponse(Message, frozen=True):
    """A small batch, which the leader pushes to the holders of the first and last stage."""

    step: int
    payload: memoryview


# Between workers of adjacent stages. A stream is one step's payloads in one direction.

MAIN_STREAM = -1
"""Has one payload per microbatch, then a `Reduction`: backward the partial sum, forward the total.

In a sharded step it has only the `Reduction`, and a shard's microbatches are the stream with its index.
"""


class Direction(enum.IntEnum):
    FORWARD = 0
    BACKWARD = 1


class Subscribe(Message, frozen=True):
    """Requests the streams of `step` and `step + 1`, or a shard's stream of `step` alone if steps overlap."""

    source_stage: int
    direction: Direction
    generation: int
    step: int
    count: int
    """Payloads of `step` that the subscriber has."""
    is_restart: bool
    """Resend from `count`, whatever was sent before."""
    is_overdue: bool
    """The step takes longer than usual, so the source must not defer this subscriber."""
    stream: int = MAIN_STREAM
    is_secondary: bool = False
    """The recipient only races with the subscriber's first source."""
    slot: int = 0
    """Two overlapping steps have independent subscriptions to a shard's stream, in slots `step % 2`."""


class Unsubscribe(Message, frozen=True):
    direction: Direction
    stream: int = MAIN_STREAM
    slot: int = 0


class AnnounceRequest(Message, frozen=True):
    direction: Direction
    stream: int = MAIN_STREAM
    step: int = 0
    """A worker has a shard's stream of only some steps, so it announces this step alone."""
    slot: int = 0


class Announce(Message, frozen=True):
    """The sender has the complete streams from `first_step` on, and `count` payloads of `step`."""

    source_stage: int
    direction: Direction
    generation: int
    first_step: int
    step: int
    count: int
    is_waiting_for_input: bool
    """The sender has computed all that it can, so a delay is not its own."""
    stream: int = MAIN_STREAM
    slot: int = 0


class StreamPayload(Message, frozen=True):
    source_stage: int
    direction: Direction
    generation: int
    step: int
    index: int
    elapsed_s: float
    """From the start of the sender's step until it sent this. The receiver compares it with its own."""
    payload: memoryview
    stream: int = MAIN_STREAM
    send_time: float = 0.0
    """On the sender's monotonic clock."""


class RelayRequest(Message, frozen=True):
    """To a holder of the sender's own stage, which answers with its inputs, as payloads from that stage."""

    step: int
    generation: int
    counts: tuple[tuple[int, Direction, int], ...]
    """Each stream and direction, with the payloads that the sender has."""


# Between members of one stage, in a sharded step.

GradientPart = tuple[int, int]
"""The shard and the slice of a piece, or `SUM_SHARD` and the slice of a sum."""
SUM_SHARD = -1


class GradientRequest(Message, frozen=True):
    """Requests `parts` as soon as the recipient has them, and replaces the sender's earlier request."""

    stage: int
    generation: int
    step: int
    parts: tuple[GradientPart, ...]
    is_restart: bool
    """Send all of `parts`, whatever was sent before."""
    raced_parts: tuple[GradientPart, ...] = ()
    """Expected from another member. The recipient offers the pieces, and the sums, once it has them all."""


class GradientOffer(Message, frozen=True):
    stage: int
    generation: int
    step: int
    parts: tuple[GradientPart, ...]


class GradientPayload(Message, frozen=True):
    stage: int
    generation: int
    step: int
    part: GradientPart
    payload: memoryview
    send_time: float = 0.0
    """On the sender's monotonic clock."""


class GradientPoll(Message, frozen=True):
    stage: int
    generation: int
    step: int
    request_count: int
    """Returned in the answer, which then shows whether it precedes the sender's newest requests."""
    send_time: float = 0.0
    """Returned in the answer."""
    round_trip_s: float | None = None
    """The sender's recent shortest one to the recipient."""


class GradientInventory(Message, frozen=True):
    """The answer to a poll: the parts that a request would get at once."""

    step: int
    request_count: int
    request_time: float
    send_time: float
    parts: tuple[GradientPart, ...]


# From a learner or an operator's client to a source.


class PinRequest(BulkMessage, frozen=True):
    """Asks for, or renews, a lease on the oldest verified version at or after `min_version`."""

    stage: int
    min_version: int
    is_optional: bool = False
    """A source ignores the request if the pin would cost it a spill or a checkpoint."""


class PinResponse(BulkMessage, frozen=True):
    """Also sent unasked by `livestage recover`, to offer a rebuilt state to a learner."""

    stage: int
    version: int
    descriptor: StateDescriptor
    first_record_step: int
    record_bytes: int
    """The size of the source's newest step record."""
    step_compute_s: float


class PinRelease(BulkMessage, frozen=True):
    pass


class OpenConnection(BulkMessage, frozen=True):
    """From a holder to a learner, whose requests then have a connection even if it cannot dial the holder."""


class RecordOffer(BulkMessage, frozen=True):
    """`livestage rollback` has the states of `step`."""

    step: int


class SplitOffer(BulkMessage, frozen=True):
    """`livestage update` has the image that `stage` will have after `step`."""

    proposal_id: int
    step: Annotated[int, Meta(ge=1)]
    stage: Annotated[int, Meta(ge=0)]
    state_digest: bytes


class ObjectKind(enum.IntEnum):
    STATE = 0
    STEP_RECORD = 1
    BATCH = 2
    LOG_ENTRIES = 3
    """Consecutive entries from step `version` on, as they are in their segment file."""
    BASE_SNAPSHOT = 4
    """The part with index `version`."""
    INDEX_BLOCK = 5
    """The block of the batch index for the segment that starts at step `version`."""


class ReadRequest(BulkMessage, frozen=True):
    request_id: int
    stage: int
    kind: ObjectKind
    version: int
    offset: int
    length: int
    digest: bytes = b""
    """Of a batch, since a coordinator can have several for one step, or of a rollback's state."""


class ReadResponse(BulkMessage, frozen=True):
    request_id: int
    object_size: int | None
    """`None` if the source does not have the object."""
    payload: memoryview
