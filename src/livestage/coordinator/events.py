"""Derives the event history's entries from the difference between two statuses.

The last observation is stored with the events, so a new leader continues from its predecessor's.
"""

from collections.abc import Iterable, Iterator

from msgspec import Struct
from msgspec.structs import replace

from livestage.protocol.health import Condition, ConditionKind, Severity
from livestage.protocol.history import Event
from livestage.protocol.messages import Role
from livestage.protocol.status import ClusterStatus, Incident, MigrationStatus, WorkerStatus
from livestage.protocol.text import format_duration, format_size

LEADER_TIME_INTERVAL_S = 2.0
MIN_OUTAGE_S = LEADER_TIME_INTERVAL_S + 5.0
"""An ordinary failover leaves a shorter gap in `Observation.leader_unix_time`."""
REPEAT_INTERVAL_S = 600.0

_UNRECORDED_CONDITIONS = (
    ConditionKind.NON_FINITE_STEP,
    ConditionKind.WORKER_QUARANTINED,
    ConditionKind.STARTING,
)
"""The log, an incident or the election says the same."""
_RECORDED_NOTICES = (ConditionKind.FEED_IDLE, ConditionKind.SLOW_HOLDER, ConditionKind.WORKER_STARVED)
_UNRECORDED_INCIDENTS = ("halted", "halt_ended")
_NOTICE_INCIDENTS = ("control", "log_repaired")


class _WorkerObservation(Struct, frozen=True, array_like=True):
    is_live: bool = False
    role: Role = Role.SPARE
    stage: int | None = None
    is_draining: bool = False


class Observation(Struct, frozen=True):
    term: int = 0
    workers: dict[str, _WorkerObservation] = {}
    conditions: dict[str, Event] = {}
    """By kind, the last event of each current condition, with the time at which its cause began."""
    leader_unix_time: float | None = None
    """When a leader last worked. Nothing can be stored during an outage, so the gap is its evidence."""
    stages: dict[str, tuple[int, ...]] = {}
    """By kind, the stages of each current condition. It gets another event for a further stage."""


def derive_events(
    previous: Observation, status: ClusterStatus, is_settled: bool
) -> tuple[Observation, list[Event]]:
    """A new leader presumes all workers live, so nothing counts as recovered until `is_settled`."""
    if status.term < previous.term:
        return previous, []
    events = [_describe_election(status)] if status.term > previous.term else []
    leader_unix_time = previous.leader_unix_time or status.unix_time
    if (gap_s := status.unix_time - leader_unix_time) > MIN_OUTAGE_S:
        message = f"The job had no leader for about {format_duration(gap_s)}."
        events.insert(0, Event(leader_unix_time, "coordinator_outage", Severity.CRITICAL, message))
    if abs(gap_s) >= LEADER_TIME_INTERVAL_S:
        leader_unix_time = status.unix_time
    workers = {}
    for worker in status.workers:
        old = previous.workers.get(worker.name)
        is_live = worker.is_live and (is_settled or old is None or old.is_live)
        workers[worker.name] = _WorkerObservation(is_live, worker.role, worker.stage, worker.is_draining)
        if old is not None and worker.is_draining and worker.role is Role.SPARE:
            # A draining worker is a spare just before its release, whose event should still name the stage.
            workers[worker.name] = _WorkerObservation(is_live, old.role, old.stage, True)
        if workers[worker.name] != old and status.head > 0 and previous.workers:
            events += _describe_worker(
                old or _WorkerObservation(), replace(worker, is_live=is_live), status.unix_time
            )
    conditions, stages = ({}, {}) if is_settled else (dict(previous.conditions), dict(previous.stages))
    current = _select_recorded_conditions(status)
    for kind, start in previous.conditions.items():  # An end precedes the condition that replaces it.
        if kind not in conditions and kind not in current:
            duration = format_duration(max(0.0, status.unix_time - start.unix_time))
            severity = Severity.NOTICE if status.severity is Severity.CRITICAL else Severity.OK
            message = f"Ended after {duration}: {start.message}"
            events.append(Event(status.unix_time, f"{kind}_ended", severity, message))
    for kind, condition in current.items():
        event = previous.conditions.get(kind)
        if event is None or not set(condition.stages) <= set(previous.stages.get(kind, ())):
            events.append(Event(status.unix_time, kind, condition.severity, condition.message))
            start_time = status.unix_time - condition.elapsed_s if event is None else event.unix_time
            event = replace(events[-1], unix_time=start_time)
        conditions[kind], stages[kind] = event, tuple(sorted({*condition.stages, *stages.get(kind, ())}))
    return Observation(status.term, workers, conditions, leader_unix_time, stages), events


def describe_incident(incident: Incident) -> Event | None:
    if incident.kind in _UNRECORDED_INCIDENTS:
        return None
    severity = Severity.NOTICE if incident.kind in _NOTICE_INCIDENTS else Severity.WARNING
    return Event(incident.unix_s, incident.kind, severity, f"{incident.message}.")


class RepeatFilter:
    """Drops the warnings that repeat a recent one, which would displace the rest of the bounded history."""

    def __init__(self) -> None:
        self._recorded_times: dict[str, float] = {}

    def select_events(self, events: Iterable[Event], now: float) -> Iterator[Event]:
        times = self._recorded_times = {
            message: time for message, time in self._recorded_times.items() if now - time < REPEAT_INTERVAL_S
        }
        for event in events:
            if event.severity.is_healthy or event.message not in times:
                times[event.message] = now
                yield event


def describe_migration(migration: MigrationStatus) -> Event | None:
    """Return the event of a migration that has ended, unless it ended before it began to copy."""
    if migration.ended_unix_s is None or not (migration.is_completed or migration.received_bytes):
        return None
    name, stage = migration.learner, migration.stage
    duration = format_duration(migration.ended_unix_s - migration.started_unix_s)
    amount = f"{format_size(migration.received_bytes)} in {duration}"
    if migration.is_completed:
        kind, severity = "migration_completed", Severity.OK
        origin = f"after receiving {amount}" if migration.received_bytes else f"from its disk in {duration}"
        message = f"{name} became a holder of stage {stage}, {origin}."
    else:
        kind, severity = "migration_stopped", Severity.WARNING
        message = f"The copy of stage {stage} to {name} stopped after {amount}."
    return Event(migration.ended_unix_s, kind, severity, message, name, stage)


def _select_recorded_conditions(status: ClusterStatus) -> dict[str, Condition]:
    """Return the first condition of each kind that the history records."""
    conditions: dict[str, Condition] = {}
    for condition in status.conditions:
        is_fault = not condition.severity.is_healthy or condition.kind in _RECORDED_NOTICES
        if is_fault and condition.kind not in _UNRECORDED_CONDITIONS:
            conditions.setdefault(condition.kind.value, condition)
    return conditions


def _describe_election(status: ClusterStatus) -> Event:
    message = f"{status.leader} became the leader, in term {status.term}."
    return Event(status.unix_time, "leader_elected", Severity.NOTICE, message, status.leader)


def _describe_worker(old: _WorkerObservation, worker: WorkerStatus, unix_time: float) -> Iterator[Event]:
    stage = worker.stage if old.stage is None else old.stage
    subject = worker.name if old.stage is None else f"{worker.name}, a {old.role.value} of stage {stage},"

    def create_event(kind: str, text: str, severity: Severity = Severity.NOTICE) -> Event:
        return Event(unix_time, kind, severity, f"{subject} {text}.", worker.name, stage)

    is_released, was_released = worker.role is Role.RELEASED, old.role is Role.RELEASED
    if worker.is_live and not old.is_live:
        yield create_event("worker_online", "came online", Severity.OK)
    if worker.is_draining and not old.is_draining:
        remaining_s = None if worker.drain_deadline is None else max(0.0, worker.drain_deadline - unix_time)
        deadline = "" if remaining_s is None else f", with a deadline in {format_duration(remaining_s)}"
        yield create_event("drain_started", f"began to drain{deadline}")
    if is_released and not was_released:
        yield create_event("worker_released", "was drained, and is safe to take")
    elif (old.is_draining or was_released) and not (worker.is_draining or is_released) and old.is_live:
        yield create_event("worker_uncordoned", "returned to service", Severity.OK)
    if old.is_live and not worker.is_live:
        is_crash = old.stage is not None and not is_released
        text = "went offline without a release" if is_crash else "went offline"
        yield create_event("worker_offline", text, Severity.WARNING if is_crash else Severity.NOTICE)
    elif worker.is_live and old.role is Role.HOLDER and worker.role is Role.LEARNER and worker.stage == stage:
        yield create_event("holder_demoted", "restarted or fell behind, and catches up", Severity.WARNING)
