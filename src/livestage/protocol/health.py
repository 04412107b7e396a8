"""The conditions that status, metrics, alerts and the dashboard report. `coordinator.health` finds them."""

import enum

from msgspec import Struct


class Severity(enum.Enum):
    """In decreasing order."""

    CRITICAL = "critical"
    """Training has stopped, or committed data is unavailable."""
    WARNING = "warning"
    """Training can continue, but tolerates fewer faults or needs an operator."""
    NOTICE = "notice"
    """Nothing has failed."""
    OK = "ok"
    """There is no condition."""

    @property
    def is_healthy(self) -> bool:
        return self in (Severity.NOTICE, Severity.OK)


class ConditionKind(enum.Enum):
    STORE_ALARM = "store_alarm"
    STORE_MAJORITY_LOST = "store_majority_lost"
    STORE_MEMBER_DOWN = "store_member_down"
    STORE_LINK_DOWN = "store_link_down"
    STORE_MEMBER_LAGGING = "store_member_lagging"
    STORE_MEMBER_DIVERGED = "store_member_diverged"
    STORE_BEHIND = "store_behind"
    COORDINATOR_CHANGING = "coordinator_changing"
    COORDINATOR_MAJORITY_LOST = "coordinator_majority_lost"
    COORDINATOR_DOWN = "coordinator_down"
    COORDINATOR_LINK_DOWN = "coordinator_link_down"
    COORDINATOR_REFILLING = "coordinator_refilling"
    COORDINATOR_DISK_PROBLEM = "coordinator_disk_problem"
    COORDINATOR_DISK_FILLING = "coordinator_disk_filling"
    SNAPSHOT_FAILED = "snapshot_failed"
    BACKUP_OVERDUE = "backup_overdue"
    LOG_DAMAGED = "log_damaged"
    LOG_UNAVAILABLE = "log_unavailable"
    CERTIFICATES_EXPIRING = "certificates_expiring"
    HALTED = "halted"
    STAGE_UNRESPONSIVE = "stage_unresponsive"
    DEGRADED = "degraded"
    STEP_STUCK = "step_stuck"
    STARTING = "starting"
    PAUSED = "paused"
    FEED_IDLE = "feed_idle"
    BACKLOG_HIGH = "backlog_high"
    NON_FINITE_STEP = "non_finite_step"
    DRAIN_AT_RISK = "drain_at_risk"
    LOW_REDUNDANCY = "low_redundancy"
    FLEET_TOO_SMALL = "fleet_too_small"
    SLOW_HOLDER = "slow_holder"
    WORKER_STARVED = "worker_starved"
    WORKER_PROBLEM = "worker_problem"
    WORKER_QUARANTINED = "worker_quarantined"


class Condition(Struct, frozen=True):
    kind: ConditionKind
    severity: Severity
    message: str
    advice: str | None
    """What the operator should do, if anything."""
    stages: tuple[int, ...] = ()
    """Those for which the job is halted, unresponsive or degraded."""
    elapsed_s: float = 0.0
    """For how long the cause has lasted, if a timeout detects it."""


class StopAssessment(Struct, frozen=True):
    is_safe: bool
    reasons: tuple[str, ...]
    """Why it is not safe, each with what to do."""
