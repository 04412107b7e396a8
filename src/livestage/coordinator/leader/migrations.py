"""Follows each learner from assignment or demotion to promotion, and notices when it stops converging.

converging <-> stalled (the stage gets another learner) -> failed (the server is removed for a while)
"""

import enum
import math
from collections import deque
from dataclasses import dataclass
from typing import NamedTuple

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.members import Member
from livestage.coordinator.readiness import has_disk_problem
from livestage.coordinator.schema import StoredState
from livestage.protocol.catch_up import ASSUMED_LINK_BYTES_PER_S, CatchUpEstimate
from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import NO_VERSION, CopyProgress, Role
from livestage.protocol.state import choose_chunk_size
from livestage.protocol.status import MigrationStatus
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff

MAX_ENDED_MIGRATIONS = 256
DIVERGENCE_FACTOR = 5
"""A learner that works but comes no closer to the head gets this many times as long as an idle one."""
MIN_SPEEDUP_FACTOR = 1.5
"""A slow copy replaces one with fewer remaining bytes only if it would end sooner by this factor."""
COPY_START_TIMEOUT_S = 2.0
"""A stage with one holder gets another learner if a copy has not started after this long."""
_NO_PROGRESS = CopyProgress(0, 0, 0, NO_VERSION, (), CatchUpEstimate())


class MigrationPhase(enum.IntEnum):
    CONVERGING = 0
    STALLED = 1
    FAILED = 2


@dataclass
class Migration:
    member: Member
    stage: int
    is_initial: bool
    """The learner was assigned before the first commit."""
    active_time: float
    converging_time: float
    """When the learner last got a chunk or ran a step, and when its remaining bytes had a new minimum."""
    phase: MigrationPhase = MigrationPhase.CONVERGING
    progress: CopyProgress = _NO_PROGRESS
    sources: tuple[str, ...] = ()
    """The last that the learner named."""
    is_deferred: bool = False
    exclusive_s: float = 0.0
    """For how long the stage's only holder has sent chunks to this learner first."""
    unstarted_s: float = 0.0
    """For how long commits have waited for the start of this learner's copy."""
    is_start_overdue: bool = False
    has_failed_to_start: bool = False
    """The start was overdue and has not happened since, even if commits no longer wait for it."""
    blocked_head: int = NO_VERSION
    """The head when the stage last lacked a second holder."""
    activity: object = None
    activity_time: float = -math.inf
    """When `activity` last changed. Unlike `active_time`, it does not advance while the learner waits."""
    lowest_remaining_bytes: float = math.inf
    unreachable_time: float = math.inf
    """Since when the learner has had a state, but no answer from an adjacent stage."""

    @property
    def is_reported(self) -> bool:
        """Neither a learner that has not been heard nor one that initializes itself is migrating."""
        return self.progress.received_bytes > 0 if self.is_initial else self.progress is not _NO_PROGRESS

    @property
    def is_stalled(self) -> bool:
        return self.phase is not MigrationPhase.CONVERGING or self.is_start_overdue

    @property
    def is_slow(self) -> bool:
        """Whether commits wait for a copy that, at its measured rate, misses P4's 30 s."""
        return self.exclusive_s >= TIMEOUTS.demotion_s and self.progress.estimate.copy_s > TIMEOUTS.restart_s

    def describe_failure(self) -> str:
        if self.unreachable_time < math.inf:
            return f"it reaches no holder of a stage adjacent to stage {self.stage}: check its network"
        cause = ", because its copies took longer than the holders keep step records: check its link rate"
        problem = f"the migration of stage {self.stage} made no progress toward the head"
        return problem + cause if self.progress.is_abandoned else problem


class _Failure(NamedTuple):
    incarnation: int
    problem: str
    repeat_count: int
    retry_time: float


class Stall(NamedTuple):
    """The last migration that was stalled when its learner was removed."""

    stage: int | None = None
    end_time: float = -math.inf
    repeat_count: int = 0


_NO_STALL = Stall()


def _has_disk_error(worker: WorkerState) -> bool:
    return worker.report is not None and has_disk_problem(worker.report)


class Migrations:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet) -> None:
        self.running: dict[str, Migration] = {}
        self._context = context
        self._state = state
        self._fleet = fleet
        self._ended: deque[MigrationStatus] = deque(maxlen=MAX_ENDED_MIGRATIONS)
        self._failures: dict[str, _Failure] = {}
        self._stalls: dict[str, Stall] = {}
        for member in state.members:
            self.handle_member(member)

    def get_phase(self, name: str) -> MigrationPhase:
        return self.running[name].phase if name in self.running else MigrationPhase.CONVERGING

    def get_problem(self, name: str) -> str | None:
        """Return why the worker's last migration failed, during its cooldown and its next migration."""
        is_current = self.is_cooling_down(name) or (name in self._failures and name in self.running)
        return self._failures[name].problem if is_current else None

    def is_cooling_down(self, name: str) -> bool:
        return name in self._failures and self._context.get_time() < self._failures[name].retry_time

    def get_last_stall(self, name: str) -> Stall:
        return self._stalls.get(name, _NO_STALL)

    def is_replacement_pending(self, name: str) -> bool:
        """Only a commit shows that a holder that has returned does not fail again in the next step."""
        return (
            name in self.running
            and 0 < self.running[name].blocked_head == self._state.head < self._state.tail
        )

    def is_deferred(self, name: str) -> bool:
        return name in self.running and self.running[name].is_deferred

    def is_alternative_needed(self, name: str) -> bool:
        """Return whether the stage of learner `name` should get another learner."""
        migration = self.running.get(name)
        return migration is not None and (migration.is_stalled or migration.is_slow)

    def is_loading(self, worker: WorkerState) -> bool:
        """Return whether a learner is a restarted holder that makes progress with the state on its disk."""
        member, heartbeat, migration = worker.member, worker.heartbeat, self.running[worker.member.name]
        has_state = heartbeat is not None and heartbeat.disk_stage == migration.stage
        idle_s = self._context.get_time() - migration.activity_time - self._estimate_load_time(migration)
        # A current disk replays up to the retention floor without waiting for any other server.
        is_below_floor = NO_VERSION < worker.version < self._state.progress.retention_floor
        is_waiting = is_below_floor and heartbeat is not None and not heartbeat.is_computing
        timeout_s = TIMEOUTS.silence_s if is_waiting else TIMEOUTS.restart_s
        return worker.is_live and member.has_unconfirmed_exit and has_state and idle_s < timeout_s

    def estimate_times_to_head(self, step_period_s: float) -> dict[str, float]:
        estimates = (
            (name, item.progress) for name, item in self.running.items() if item.progress.received_bytes
        )
        times_s = (
            (name, progress.estimate.compute_time_to_head(step_period_s)) for name, progress in estimates
        )
        return {name: time_s for name, time_s in times_s if time_s < math.inf}

    def get_statuses(self) -> tuple[MigrationStatus, ...]:
        running = (item for item in self.running.values() if item.is_reported and self._has_source(item))
        return (*self._ended, *(self._create_status(migration, None, False) for migration in running))

    def handle_member(self, member: Member) -> None:
        name, migration = member.name, self.running.get(member.name)
        failure = self._failures.get(name)
        if failure is not None and (member.role is Role.HOLDER or member.incarnation != failure.incarnation):
            del self._failures[name]
        if member.role is Role.HOLDER and member.stage == self.get_last_stall(name).stage:
            self._stalls.pop(name, None)
        if migration is not None:
            if member.role is Role.LEARNER and member.migration_version == migration.member.migration_version:
                return
            self._end_migration(self.running.pop(name), member)
        if member.role is Role.LEARNER and member.stage is not None:
            now = self._context.get_time()
            self.running[name] = Migration(
                member, member.stage, self._state.head == 0, now, now, activity_time=now
            )

    def record_progress(self, worker: WorkerState) -> None:
        migration, report = self.running.get(worker.member.name), worker.report
        if migration is None or report is None or report.progress is None:
            return
        now = self._context.get_time()
        progress = migration.progress = report.progress
        migration.sources = progress.sources or migration.sources
        activity = (progress.chunk_bytes, report.durable_version, report.counters.step_count)
        if activity != migration.activity and report.disk_error is None:
            migration.activity, migration.activity_time, migration.active_time = activity, now, now
        if progress.remaining_bytes < migration.lowest_remaining_bytes:
            migration.lowest_remaining_bytes, migration.converging_time = progress.remaining_bytes, now

    def handle_tick(self) -> None:
        min_time = self._context.get_time() - TIMEOUTS.max_backoff_s
        self._stalls = {name: stall for name, stall in self._stalls.items() if stall.end_time > min_time}
        for name, migration in self.running.items():
            self._check_copy_start(migration, self._fleet.workers[name])
            if self._fleet.stages[migration.stage].is_short_of_holders():
                migration.blocked_head = self._state.head
        for stage in {migration.stage for migration in self.running.values()}:
            self._defer_copies(stage)
        for name, migration in self.running.items():
            worker = self._fleet.workers[name]
            migration.phase = max(
                self._find_phase(migration, worker), self._find_link_phase(migration, worker)
            )

    def check_invariants(self) -> None:
        learners = {worker.member.name for stage in self._fleet.stages for worker in stage.learners}
        check_invariant(learners == self.running.keys(), "exactly the learners have migrations")

    def _has_source(self, migration: Migration) -> bool:
        """Without a live holder, a source is another learner or a client that recovers the stage."""
        return bool(migration.progress.sources or self._fleet.stages[migration.stage].get_live_holders())

    def _estimate_load_time(self, migration: Migration) -> float:
        """Building, loading and syncing a state shows no progress, and takes about as long as a fast copy."""
        return self._context.manifest.stages[migration.stage].state_bytes / ASSUMED_LINK_BYTES_PER_S

    def _find_phase(self, migration: Migration, worker: WorkerState) -> MigrationPhase:
        """No time counts while the learner is offline, deferred, without a source, or waits at the head."""
        head, now = self._state.head, self._context.get_time()
        can_initialize = not (head or self._state.settings.revision or self._context.job.initial_snapshot)
        has_source = can_initialize or bool(self._fleet.stages[migration.stage].get_live_holders())
        if not worker.is_live or not has_source or migration.is_deferred or worker.version >= head:
            migration.active_time = migration.converging_time = now
            migration.lowest_remaining_bytes = math.inf
            return MigrationPhase.CONVERGING
        load_s = self._estimate_load_time(migration)
        idle_s = 0.0 if head == 0 else now - migration.active_time
        unproductive_s = max(idle_s, (now - migration.converging_time) / DIVERGENCE_FACTOR) - load_s
        if unproductive_s > TIMEOUTS.absence_s or migration.progress.is_abandoned:
            return MigrationPhase.FAILED
        return MigrationPhase.STALLED if unproductive_s > TIMEOUTS.trend_s else MigrationPhase.CONVERGING

    def _check_copy_start(self, migration: Migration, worker: WorkerState) -> None:
        """A copy has not started while it has no source, or has received chunks and written none.

        If the holder reaches no adjacent stage either, its link is the likely cause, not the learner.
        """
        holders, progress = self._fleet.stages[migration.stage].get_live_holders(), migration.progress
        source = holders[0].report if len(holders) == 1 and self._state.head else None
        is_awaited = source is not None and source.has_reached_neighbors and not migration.is_deferred
        has_checkpoint = worker.heartbeat is not None and worker.heartbeat.disk_stage == migration.stage
        chunk_size = choose_chunk_size(self._context.manifest.stages[migration.stage].state_bytes)
        is_receiving = bool(progress.sources) and progress.received_bytes < 2 * chunk_size
        has_started = bool(has_checkpoint or progress.chunk_bytes or is_receiving)
        if is_awaited and not has_started:
            migration.unstarted_s += TIMEOUTS.tick_s
        else:
            migration.unstarted_s = 0.0
        repeat_count = self.get_last_stall(worker.member.name).repeat_count
        timeout_s = compute_backoff(COPY_START_TIMEOUT_S, repeat_count)
        migration.is_start_overdue = migration.unstarted_s > timeout_s
        was_overdue = migration.has_failed_to_start or migration.is_start_overdue
        migration.has_failed_to_start = was_overdue and not has_started

    def _find_link_phase(self, migration: Migration, worker: WorkerState) -> MigrationPhase:
        """A learner that cannot reach an adjacent stage is no replacement, even at the head."""
        now, report = self._context.get_time(), worker.report
        if (
            not worker.is_live
            or report is None
            or worker.version == NO_VERSION
            or report.has_reached_neighbors
        ):
            migration.unreachable_time = math.inf
            return MigrationPhase.CONVERGING
        migration.unreachable_time = min(migration.unreachable_time, now)
        unreachable_s = now - migration.unreachable_time
        if unreachable_s > TIMEOUTS.absence_s:
            return MigrationPhase.FAILED
        return MigrationPhase.STALLED if unreachable_s > TIMEOUTS.demotion_s else MigrationPhase.CONVERGING

    def _defer_copies(self, index: int) -> None:
        """A stage's only holder serves one learner first, since commits wait for the first copy to end.

        A slow copy pauses while another learner's rate is measured, since either link can be the limit.
        """
        stage, waiting = self._fleet.stages[index], []
        has_one_holder = len(stage.get_live_holders()) == 1
        if has_one_holder and (candidates := list(filter(self._can_progress, stage.learners))):
            min_bytes = min(self._get_remaining_bytes(self.running[w.member.name]) for w in candidates)
            first = min(candidates, key=lambda worker: self._rank_learner(worker, min_bytes))
            waiting = [
                w for w in stage.learners if w is not first and (w in candidates or _has_disk_error(w))
            ]
            migration = self.running[first.member.name]
            if not migration.progress.chunk_bytes and first.version == NO_VERSION:  # It may never start.
                waiting = [
                    w for w in waiting if _has_disk_error(w) or not self.running[w.member.name].is_slow
                ]
            if migration.progress.chunk_bytes and migration.progress.sources:
                migration.exclusive_s += TIMEOUTS.tick_s
        for worker in stage.learners:
            migration = self.running[worker.member.name]
            if not has_one_holder:
                migration.exclusive_s = 0.0
            if worker in waiting and not migration.is_deferred:
                self._context.environment.log_event("copy_deferred", worker=worker.member.name)
            migration.is_deferred = worker in waiting

    def _can_progress(self, worker: WorkerState) -> bool:
        is_converging = not self.running[worker.member.name].is_stalled
        is_behind = worker.version < self._state.head
        return worker.is_live and is_behind and is_converging and not _has_disk_error(worker)

    def _rank_learner(self, worker: WorkerState, min_remaining_bytes: int) -> tuple[float, ...]:
        member, migration = worker.member, self.running[worker.member.name]
        remaining_bytes = self._get_remaining_bytes(migration)
        slow_copy_s = migration.progress.estimate.copy_s if migration.is_slow else 0.0
        if remaining_bytes > min_remaining_bytes:
            slow_copy_s *= MIN_SPEEDUP_FACTOR
        (holder,) = self._fleet.stages[migration.stage].get_live_holders()
        return (
            slow_copy_s,
            worker.host == holder.host,  # A copy on the holder's host completes no quorum.
            migration.is_deferred,
            member.drain is not None,
            remaining_bytes,
            -(member.link_mbps or 0.0),
        )

    def _get_remaining_bytes(self, migration: Migration) -> int:
        state_bytes = self._context.manifest.stages[migration.stage].state_bytes
        return state_bytes if migration.progress is _NO_PROGRESS else migration.progress.remaining_bytes

    def _end_migration(self, migration: Migration, member: Member) -> None:
        if migration.is_reported:
            ended_unix_s = self._context.environment.get_unix_time()
            self._ended.append(self._create_status(migration, ended_unix_s, member.role is Role.HOLDER))
        is_removed = member.role is not Role.HOLDER and not member.is_retiring
        if migration.is_stalled and is_removed and member.incarnation == migration.member.incarnation:
            repeat_count = self.get_last_stall(member.name).repeat_count + 1
            self._stalls[member.name] = Stall(migration.stage, self._context.get_time(), repeat_count)
        has_problem = migration.is_stalled or migration.has_failed_to_start
        is_replaced = has_problem and member.is_retiring and not member.drain
        if is_replaced and migration.phase is MigrationPhase.CONVERGING:
            # A short link drop makes a start overdue, so a cooldown would keep a healthy spare from a drain.
            message = f"{member.name}: {migration.describe_failure()}"
            self._context.report_incident("migration_failed", message)
        elif is_replaced or (migration.phase is MigrationPhase.FAILED and member.role is not Role.HOLDER):
            count = self._failures[member.name].repeat_count + 1 if member.name in self._failures else 0
            problem, cooldown_s = migration.describe_failure(), compute_backoff(TIMEOUTS.restart_s, count)
            retry_time = self._context.get_time() + cooldown_s
            self._failures[member.name] = _Failure(member.incarnation, problem, count, retry_time)
            message = f"{member.name}: {problem}; it gets no stage for {cooldown_s:.0f} s"
            self._context.report_incident("migration_failed", message)

    def _create_status(
        self, migration: Migration, ended_unix_s: float | None, is_completed: bool
    ) -> MigrationStatus:
        member = migration.member
        return MigrationStatus(
            migration_id=f"{member.name}-{member.migration_version}",
            stage=migration.stage,
            learner=member.name,
            sources=migration.sources,
            state_bytes=self._context.manifest.stages[migration.stage].state_bytes,
            received_bytes=migration.progress.received_bytes,
            chunk_bytes=migration.progress.chunk_bytes,
            remaining_bytes=0 if is_completed else self._get_remaining_bytes(migration),
            started_unix_s=member.migration_time,
            ended_unix_s=ended_unix_s,
            is_completed=is_completed,
        )
