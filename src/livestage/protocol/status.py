"""The JSON bodies of the coordinator's HTTP API."""

import enum
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from livestage.protocol.health import Condition, Severity
from livestage.protocol.messages import Role, WorkerCounters
from livestage.protocol.origins import Origin
from livestage.protocol.quorum import get_host
from livestage.protocol.snapshots import find_discarding_rollback


class JobState(enum.Enum):
    STARTING = "starting"
    """No step is committed, and some stage has fewer than two holders."""
    RUNNING = "running"
    PAUSED = "paused"
    DEGRADED = "degraded"
    """Some stage has one live holder, so commits wait for a second copy."""
    UNRESPONSIVE = "unresponsive"
    """The leader hears no holder of some stage, but has not yet concluded that the stage is lost."""
    HALTED = "halted"


class HaltReason(enum.Enum):
    STAGE_LOST = "stage_lost"
    INSTALLATION_DIFFERS = "installation_differs"
    """A stage is lost, but a live server that refuses the job has it on disk."""
    MODEL_ERROR = "model_error"
    UPGRADE_REFUSED = "upgrade_refused"
    VOTES_DISAGREE = "votes_disagree"
    BATCH_UNAVAILABLE = "batch_unavailable"


SKIPPABLE_HALT_REASONS = frozenset({HaltReason.MODEL_ERROR, HaltReason.VOTES_DISAGREE})
"""The halts that end if their step is skipped."""


class Halt(Struct, frozen=True, kw_only=True):
    reason: HaltReason
    stages: tuple[int, ...]
    last_committed_step: int
    last_holders: tuple[str, ...]
    detail: str
    """The traceback, for `MODEL_ERROR`. A worker's error, for `UPGRADE_REFUSED`."""
    loading_stages: tuple[int, ...] = ()
    """For `STAGE_LOST`, those of `stages` that a restarted holder is loading from its disk."""


class WorkerStatus(Struct, frozen=True, kw_only=True):
    name: str
    address: str
    zone: str
    role: Role
    stage: int | None
    is_live: bool
    is_draining: bool
    is_quarantined: bool
    is_permanent: bool
    durable_version: int
    problem: str | None
    """A refusal, a disk error, a failed migration or a duplicate name."""
    software_version: str = ""
    """Empty until the worker has reported to this leader."""
    counters: WorkerCounters
    drain_deadline: float | None = None
    """The Unix time at which a draining server will be taken."""
    replacement_delay_s: float | None = None
    """For how much longer the stage waits for this offline member, before another server gets a copy."""
    is_revoked: bool = False
    is_joined: bool = False
    """It has joined with a token, and renews its certificate by itself."""
    is_starved: bool = False
    """Other processes leave its server no CPU time."""


class StageStatus(Struct, frozen=True, kw_only=True):
    stage: int
    holders: tuple[str, ...]
    """Live holders, in pipeline replica order."""
    learners: tuple[str, ...]
    """Live learners."""
    offline: tuple[str, ...]
    """Members that the leader does not hear."""
    shards: tuple[tuple[str, ...], ...] = ()
    """By shard, the live holders that compute it in the next step. Empty in a job with one shard."""
    is_starved: bool = False
    """The next step waits for a starved holder of it, or has done so."""
    needs_two_hosts: bool = False
    """Holders that share a host count as one copy."""

    def count_copies(self, holders: Iterable[str], hosts: Mapping[str, str]) -> int:
        """Return the number of servers for which `holders` count. `hosts` is by worker name."""
        return len({hosts[name] if self.needs_two_hosts else name for name in holders})

    def count_serial_shards(self) -> int:
        """Return the most shards that one holder computes, which multiplies the time of the passes."""
        return max(Counter(name for names in self.shards for name in names).values(), default=1)


class Bottleneck(Struct, frozen=True, kw_only=True):
    stage: int
    workers: tuple[str, ...]
    """A holder of `stage` and, for a link, one of the next stage."""
    duration_s: float
    """The holder's compute time in a step, or a tensor's mean time on the link."""


class SlowHolder(Struct, frozen=True, kw_only=True):
    """A holder for which the commits of `stage` keep waiting."""

    stage: int
    worker: str
    delay_s: float
    """The mean time for which a recent commit waited for it, after the stage's first vote."""


class StorageStatus(Struct, frozen=True, kw_only=True):
    """A coordinator's disk space and automatic snapshots."""

    snapshot_steps: tuple[int, ...] = ()
    can_take_snapshot: bool = False
    snapshot_problem: str | None = None
    free_bytes: int | None = None
    daily_log_bytes: int = 0
    """What the log has grown in the last 24 hours."""
    time_to_full_s: float | None = None
    """At the log's recent rate. `None` if the log is empty."""


class CoordinatorStatus(Struct, frozen=True, kw_only=True):
    name: str
    is_live: bool
    software_version: str = ""
    last_log_step: int = 0
    is_refilling: bool = False
    """Its log or queue lacks what was committed or acknowledged more than a few seconds ago."""
    damaged_step_count: int = 0
    disk_problem: str | None = None
    """A fault that persists, such as a full disk."""
    is_writable: bool = True
    """False while writes to its queue, its log or its copy of the store fail."""
    unreachable_coordinators: tuple[str, ...] = ()
    unreachable_holders: tuple[str, ...] = ()
    unreachable_store_members: tuple[str, ...] = ()
    is_voter: bool = True
    """False while it is being added or removed."""
    base_step: int = 0
    """Of the log's base snapshot, once it is verified."""
    storage: StorageStatus = StorageStatus()
    has_other_history: bool = False
    """Whether `disk_problem` is that its data may be of another history."""
    is_revoked: bool = False

    def find_newest_snapshot(self, rollbacks: Sequence[tuple[int, int]]) -> int:
        """Return the step of the newest snapshot from which a replay reaches the head, or 0."""
        steps = (self.base_step, *self.storage.snapshot_steps)
        return max((step for step in steps if find_discarding_rollback(step, rollbacks) is None), default=0)

    @property
    def has_complete_log(self) -> bool:
        return self.is_live and not (self.is_refilling or self.damaged_step_count or self.disk_problem)


class MigrationStatus(Struct, frozen=True, kw_only=True):
    """A learner's way from assignment or demotion to promotion."""

    migration_id: str
    stage: int
    learner: str
    sources: tuple[str, ...]
    state_bytes: int
    received_bytes: int
    chunk_bytes: int
    remaining_bytes: int
    started_unix_s: float
    ended_unix_s: float | None
    is_completed: bool


class Incident(Struct, frozen=True, kw_only=True):
    unix_s: float
    kind: str
    message: str


class DrainStatus(Struct, frozen=True, kw_only=True):
    worker: str
    is_released: bool
    expected_release_s: float
    risk: str | None
    """Set if the deadline is too short for a needed copy, or no server can take the stage."""
    assumed_link_mbps: float | None = None
    """Set if the forecast needs a copy, and no copy has measured a link yet. Slower links take longer."""


class StoreMemberState(enum.Enum):
    HEALTHY = "healthy"
    LAGGING = "lagging"
    """It answers, but serves no linearizable read that a majority confirms."""
    DIVERGED = "diverged"
    """Its contents differ from those of a majority."""
    DOWN = "down"


class StoreMemberStatus(Struct, frozen=True):
    name: str
    state: StoreMemberState
    problem: str | None = None
    alarms: tuple[str, ...] = ()
    unreachable_members: tuple[str, ...] = ()
    """Of a healthy member, those to which it has no peer connection."""


class CoordinatorFacts(Struct, frozen=True, kw_only=True):
    """What every coordinator knows. Timestamps are Unix times."""

    unix_time: float
    """The coordinator's clock."""
    coordinators: tuple[CoordinatorStatus, ...]
    store_members: tuple[StoreMemberStatus, ...]
    """Empty with SQLite."""
    store_problem: str | None
    """Set while the metadata store is lost or behind."""
    unavailable_step: int | None
    """The first committed step that is in no live coordinator's log."""
    certificate_expiry_time: float | None

    @property
    def voters(self) -> list[CoordinatorStatus]:
        return [coordinator for coordinator in self.coordinators if coordinator.is_voter]


class ClusterFacts(CoordinatorFacts, frozen=True, kw_only=True):
    """What the leader knows."""

    job_name: str
    job_id: str
    has_initial_snapshot: bool
    state: JobState
    halt: Halt | None
    leader: str
    live_coordinators: tuple[str, ...]
    term: int
    membership_version: int
    generation: int
    head: int
    """The last committed step."""
    tail: int
    """The last step that has an acknowledged batch."""
    loss: float | None
    step_time_s: float | None
    step_wait_s: float
    """For how long the next step has had its batch, while the job was neither starting nor paused."""
    last_commit_time: float | None
    """By the present clock of the leader, which may have been set since."""
    longest_commit_interval_s: float
    """The longest that recurs among the recent steps. It can also be that of two similar outages."""
    feed_period_s: float | None = None
    """The longest interval that is typical of the recent steps."""
    ready_time: float | None = None
    """Before the first commit, since when every stage has had two holders."""
    backlog_limit: int
    backlog_byte_share: float = 0.0
    """The bytes of the queued batches, over their limit."""
    slow_holder: SlowHolder | None = None
    slow_stages: tuple[int, ...] = ()
    """The next step is overdue, and model code still runs on every holder of these. It can be skipped."""
    is_waiting_for_logs: bool
    """Commits wait until a majority of coordinators has more of the log."""
    throttle_s: float
    learning_rate_scale: float
    non_finite_step_count: int
    last_non_finite_step: int | None
    configured_holders: int
    holders_per_stage: int
    """The current target, which a small fleet lowers."""
    data_parallel_size: int = 1
    useful_compute_share: float = 0.0
    """The servers that would train as fast without repeating any work, over the workers in service."""
    stages: tuple[StageStatus, ...]
    workers: tuple[WorkerStatus, ...]
    migrations: tuple[MigrationStatus, ...]
    """Running migrations, and the latest that ended."""
    drains_at_risk: tuple[DrainStatus, ...]
    incidents: tuple[Incident, ...]
    """The latest that the leader's process has seen."""
    rows_per_s: float = 0.0
    """The batch rows that recent steps have trained on."""
    busy_share: float = 0.0
    """The share of the time in which the workers in service compute."""
    slowest_stage: Bottleneck | None = None
    slowest_link: Bottleneck | None = None
    revision: int = 0
    revision_step: int = 0
    """The first step of `revision`."""
    split_step: int = 0
    """That of the last new split, before which no rollback goes."""
    is_split_pending: bool = False
    """Training waits while `livestage update` converts the head."""
    is_earlier_revision_needed: bool = False
    """After a restart, some holder would repeat a step of an earlier revision."""
    rollbacks: tuple[tuple[int, int], ...] = ()
    """Each committed rollback's restored version, and its own step."""
    pending_rollback_version: int | None = None
    last_rollback_id: int = 0
    spike_count: int = 0
    last_spike_step: int | None = None
    retrain_batch_count: int = 0
    """The batches of `rollback --retrain` that the leader has yet to queue."""
    backup_step: int | None = None
    backup_time: float | None = None
    backup_due_time: float | None = None
    """These three are of the newest verified backup. After the last, the next one is overdue."""
    needs_upgrade: bool = False
    """Whether the job waits for the revision that gives it this release's `compute_version`."""

    def get_worker_hosts(self) -> dict[str, str]:
        return {worker.name: get_host(worker.address) for worker in self.workers}


class ClusterStatus(ClusterFacts, frozen=True, kw_only=True):
    severity: Severity
    """That of the first condition."""
    summary: str
    """One sentence: whether training is healthy and, if not, why."""
    advice: str | None
    """What the operator should do, if anything."""
    conditions: tuple[Condition, ...]
    """The most severe first."""
    is_idle: bool = False
    """No batch has arrived for 30 s. Within the feed's period, that is no condition."""


class CommitSummary(Struct, frozen=True, kw_only=True):
    step: int
    producer: str
    sequence: int
    origin: Origin | None = None
    """Of a retrained or carried-over batch."""
    batch_digest: str
    record_hash: str
    loss: float | None
    """`None` for a skipped step or a non-finite loss."""
    is_update_applied: bool
    committed_unix_s: float
    voters: tuple[tuple[str, ...], ...]
    state_digests: tuple[str, ...]
