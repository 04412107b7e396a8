"""Follows each learner from assignment or demotion to promotion, and notices when it stops converging."""

import operator
from collections import deque
from dataclasses import dataclass, field

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.members import Member
from livestage.coordinator.schema import StoredState
from livestage.protocol.messages import NO_VERSION, CopyProgress, Role
from livestage.protocol.status import MigrationStatus

MAX_ENDED_MIGRATIONS = 256
SAMPLE_INTERVAL_S = 0.5
TREND_SAMPLE_COUNT = 9
STALLED_IDLE_S = 8.0
FAILED_IDLE_S = 60.0
"""Time without a received byte or an executed step."""
MIN_LOAD_BYTES_PER_S = 150e6
"""Building, loading and syncing a state shows no progress, so the idle timeouts grow with its size."""
STALLED_DIVERGING_S = 90.0
FAILED_DIVERGING_S = 300.0
"""Time without a new minimum of the remaining bytes."""
PACE_INTERVAL_S = 5.0
PACE_STEP_COUNT = 10
SATURATED_PACE = (0.85, 1.25)
"""Steps replayed per step committed. A slower learner is simply too slow to be a holder."""
_ABANDONED_CAUSE = ", because its copies took longer than the holders keep step records: check its link rate"
_NO_PROGRESS = CopyProgress(0, 0, 0, NO_VERSION, ())


@dataclass
class Migration:
    member: Member
    stage: int
    is_initial: bool
    """The learner was assigned before the first commit."""
    active_s: float
    converging_s: float
    remaining_bytes: int
    lowest_remaining_bytes: int | None = None
    progress: CopyProgress = _NO_PROGRESS
    sources: tuple[str, ...] = ()
    """The last that the learner named."""
    activity: object = None
    samples: deque[tuple[float, int, int]] = field(default_factory=lambda: deque(maxlen=TREND_SAMPLE_COUNT))
    """Time, remaining bytes and received bytes, since bytes began to arrive."""
    replay_start: tuple[float, int, int] | None = None
    """The time, the learner's version and the head at the start of the current pace measurement."""
    needs_slack: bool = False
    """The learner replays as fast as a saturated stage trains, and so comes no closer."""
    replay_steps_per_s: float = 0.0
    lag_steps: int = 0

    def measure_pace(self, now_s: float, version: int, head: int) -> None:
        self.lag_steps = 0 if version == NO_VERSION else head - version
        if version == NO_VERSION or self.replay_start is None:
            self.replay_start = None if version == NO_VERSION else (now_s, version, head)
            return
        start_s, start_version, start_head = self.replay_start
        if now_s - start_s >= PACE_INTERVAL_S and head - start_head >= PACE_STEP_COUNT:
            pace = (version - start_version) / (head - start_head)
            self.replay_steps_per_s = (version - start_version) / (now_s - start_s)
            self.needs_slack = pace >= SATURATED_PACE[0] and (self.needs_slack or pace <= SATURATED_PACE[1])
            self.replay_start = (now_s, version, head)

    @property
    def is_reported(self) -> bool:
        """Neither a learner that has not been heard nor one that initializes itself is migrating."""
        return self.progress.received_bytes > 0 if self.is_initial else self.progress is not _NO_PROGRESS

    def get_rates(self) -> tuple[float, float] | None:
        """Return the bytes per second by which the remainder shrinks, and that are received."""
        if len(self.samples) < TREND_SAMPLE_COUNT:
            return None
        duration_s, remaining_change, received_change = map(operator.sub, self.samples[-1], self.samples[0])
        return -remaining_change / duration_s, received_change / duration_s


class Migrations:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet) -> None:
        self._context = context
        self._state = state
        self._fleet = fleet
        self._load_s = max(stage.state_bytes for stage in context.manifest.stages) / MIN_LOAD_BYTES_PER_S
        self.running: dict[str, Migration] = {}
        self._ended: deque[MigrationStatus] = deque(maxlen=MAX_ENDED_MIGRATIONS)
        for member in state.members:
            self.handle_member(member)

    def handle_member(self, member: Member) -> None:
        migration = self.running.get(member.name)
        if migration is not None:
            if member.role is Role.LEARNER and member.migration_version == migration.member.migration_version:
                return
            del self.running[member.name]
            is_completed = member.role is Role.HOLDER
            if migration.is_reported:
                ended_unix_s = self._context.environment.get_unix_time()
                self._ended.append(self._create_status(migration, ended_unix_s, is_completed))
        if member.role is Role.LEARNER and member.stage is not None:
            now_s, state_bytes = (
                self._context.get_time(),
                self._context.manifest.stages[member.stage].state_bytes,
            )
            self.running[member.name] = Migration(
                member, member.stage, self._state.head == 0, now_s, now_s, state_bytes
            )

    def record_progress(self, worker: WorkerState) -> None:
        migration, report = self.running.get(worker.member.name), worker.report
        if migration is None or report is None or report.progress is None:
            return
        now_s = self._context.get_time()
        progress = migration.progress = report.progress
        migration.measure_pace(now_s, report.durable_version, self._state.head)
        migration.sources = progress.sources or migration.sources
        activity = (progress.received_bytes, report.durable_version, report.counters.step_count)
        if activity != migration.activity:
            migration.activity, migration.active_s = activity, now_s
        remaining_bytes = migration.remaining_bytes = progress.remaining_bytes
        if migration.lowest_remaining_bytes is None or remaining_bytes < migration.lowest_remaining_bytes:
            migration.lowest_remaining_bytes, migration.converging_s = remaining_bytes, now_s
        if progress.received_bytes and (
            not migration.samples or now_s - migration.samples[-1][0] >= SAMPLE_INTERVAL_S
        ):
            migration.samples.append((now_s, remaining_bytes, progress.received_bytes))

    def handle_tick(self) -> None:
        """Stop the timeouts of learners that are offline, deferred, have no source, or wait at the head."""
        self._defer_copies()
        now_s = self._context.get_time()
        is_seeded = self._state.head == 0 and self._context.job.initial_snapshot is not None
        for name, migration in self.running.items():
            worker = self._fleet.workers[name]
            has_source = bool(self._fleet.stages[migration.stage].get_live_holders()) or (
                self._state.head == 0 and not is_seeded
            )
            is_waiting = worker.is_copy_deferred or worker.version >= self._state.head
            if not worker.is_live or not has_source or is_waiting:
                migration.active_s = migration.converging_s = now_s
                migration.lowest_remaining_bytes = None

    def is_stalled(self, name: str) -> bool:
        idle_limit_s = STALLED_IDLE_S + self._load_s if self._state.head > 0 else FAILED_IDLE_S + self._load_s
        return self._find_problem(name, idle_limit_s, STALLED_DIVERGING_S) is not None

    def find_failure(self, name: str) -> str | None:
        """Return why the learner's migration has failed, if it has."""
        idle_limit_s = FAILED_IDLE_S + self._load_s if self._state.head > 0 else FAILED_DIVERGING_S
        return self._find_problem(name, idle_limit_s, FAILED_DIVERGING_S)

    def get_statuses(self) -> tuple[MigrationStatus, ...]:
        running = (
            self._create_status(migration, None, False)
            for migration in self.running.values()
            if migration.is_reported
        )
        return (*self._ended, *running)

    def _defer_copies(self) -> None:
        """A stage's only holder serves one learner first, since commits wait for the first copy to end."""
        for index in {migration.stage for migration in self.running.values()}:
            stage = self._fleet.stages[index]
            waiting: list[WorkerState] = []
            if len(stage.get_live_holders()) == 1:
                waiting = [worker for worker in stage.learners if self._can_progress(worker)]
            if waiting:
                waiting.remove(min(waiting, key=self._rank_learner))
            for worker in stage.holders + stage.learners:
                if worker.is_copy_deferred != (worker in waiting):
                    worker.is_copy_deferred = worker in waiting
                    self._fleet.changed_stages.add(index)
                    if worker.is_copy_deferred:
                        self._context.environment.log_event("copy_deferred", worker=worker.member.name)

    def _can_progress(self, worker: WorkerState) -> bool:
        has_disk_error = worker.report is not None and worker.report.disk_error is not None
        is_behind = worker.version < self._state.head
        return worker.is_live and is_behind and not (has_disk_error or self.is_stalled(worker.member.name))

    def _rank_learner(self, worker: WorkerState) -> tuple[bool, bool, int, float]:
        member = worker.member
        remaining_bytes = self.running[member.name].remaining_bytes
        return worker.is_copy_deferred, member.drain is not None, remaining_bytes, -(member.link_mbps or 0.0)

    def _find_problem(self, name: str, idle_limit_s: float, diverging_limit_s: float) -> str | None:
        migration = self.running.get(name)
        if migration is None:
            return None
        now_s = self._context.get_time()
        if now_s - migration.active_s > idle_limit_s:
            cause = _ABANDONED_CAUSE if migration.progress.is_abandoned else ""
            return (
                f"the migration of stage {migration.stage} made no progress for {idle_limit_s:.0f} s{cause}"
            )
        if now_s - migration.converging_s > diverging_limit_s:
            return f"the migration of stage {migration.stage} did not converge for {diverging_limit_s:.0f} s"
        return None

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
            remaining_bytes=0 if is_completed else migration.remaining_bytes,
            started_unix_s=member.migration_unix_s,
            ended_unix_s=ended_unix_s,
            is_completed=is_completed,
        )
