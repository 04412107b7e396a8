"""Follows each learner from assignment or demotion to promotion, with one progress clock.

converging <-> stalled (the stage gets another learner) -> failed (the server is removed for a while)
"""

import math
from collections import defaultdict, deque
from collections.abc import Set
from dataclasses import dataclass, field

from msgspec.structs import replace

from livestage.coordinator.context import Context
from livestage.coordinator.leader.copy_limit import CopyLimit
from livestage.coordinator.leader.deadlines import compute_handoff_time
from livestage.coordinator.leader.fleet import Fleet, WorkerState
from livestage.coordinator.leader.learner_pace import LearnerPace, find_stage_deadlines
from livestage.coordinator.members import Member
from livestage.coordinator.placement.copy_queue import QueuedCopy, find_deferred_copies
from livestage.coordinator.placement.roster import Failure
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
PROGRESS_TIMEOUT_S = TIMEOUTS.trend_s
URGENT_PROGRESS_TIMEOUT_S = 2.0
"""For a server's first attempt while P4's 30 s run."""
MAX_RELAYED_COPY_S = 20.0
_NO_PROGRESS = CopyProgress(0, 0, 0, NO_VERSION, (), CatchUpEstimate())


@dataclass
class Migration:
    member: Member
    stage: int
    is_initial: bool
    """The learner was assigned before the first commit."""
    start_time: float
    active_time: float
    converging_time: float
    """When the learner last wrote a chunk or ran a step, and when its remaining bytes had a new minimum."""
    activity_time: float
    """When `activity` last changed. Unlike `active_time`, it does not advance while the learner waits."""
    activity: object = None
    lowest_remaining_bytes: float = math.inf
    progress: CopyProgress = _NO_PROGRESS
    sources: tuple[str, ...] = ()
    """The last that the learner named."""
    idle_s: float = 0.0
    """The time without progress, less what the learner's work takes without showing any."""
    timeout_s: float = PROGRESS_TIMEOUT_S
    is_unlinked: bool = False
    """The learner has a state, but no answer from an adjacent stage."""
    is_deferred: bool = False
    is_starved: bool = False
    """It is deferred for that reason, and so keeps its rank in the queue."""
    follower: str | None = None
    """The deferred learner that copies from this one."""
    exclusive_s: float = 0.0
    """For how long the stage's only holder has sent chunks to this learner first."""
    pace: LearnerPace = field(default_factory=LearnerPace)

    @property
    def is_reported(self) -> bool:
        """Neither a learner that has not been heard nor one that initializes itself is migrating."""
        return self.progress.received_bytes > 0 if self.is_initial else self.progress is not _NO_PROGRESS

    @property
    def is_stalled(self) -> bool:
        return self.idle_s > self.timeout_s or self.has_failed

    @property
    def is_converging(self) -> bool:
        return self.idle_s <= PROGRESS_TIMEOUT_S and not self.has_failed

    @property
    def has_failed(self) -> bool:
        return self.idle_s > TIMEOUTS.absence_s or self.progress.is_abandoned

    @property
    def is_slow(self) -> bool:
        """Whether its copy and replay, at their measured rates, miss a drain's deadline or P4's 30 s."""
        return self.pace.is_slow

    @property
    def has_measured_rate(self) -> bool:
        """A rate from less than a chunk is mostly the start of the copy."""
        estimate = self.progress.estimate
        return estimate.is_measured and bool(self.progress.chunk_bytes or not estimate.copy_s)

    def describe_failure(self) -> str:
        if self.is_unlinked:
            return f"it reaches no holder of a stage adjacent to stage {self.stage}: check its network"
        cause = ", because its copies took longer than the holders keep step records: check its link rate"
        problem = f"the migration of stage {self.stage} made no progress toward the head"
        return problem + cause if self.progress.is_abandoned else problem


def _has_disk_error(worker: WorkerState) -> bool:
    return worker.report is not None and has_disk_problem(worker.report)


class Migrations:
    def __init__(self, context: Context, state: StoredState, fleet: Fleet) -> None:
        self.running: dict[str, Migration] = {}
        self.failures: dict[str, Failure] = {}
        self._context = context
        self._state = state
        self._fleet = fleet
        self._ended: deque[MigrationStatus] = deque(maxlen=MAX_ENDED_MIGRATIONS)
        self._incarnations: dict[str, int] = {}
        """Of the workers in `failures`."""
        self._copy_limits: defaultdict[int, CopyLimit] = defaultdict(CopyLimit)
        for member in state.members:
            self.handle_member(member)

    def get_problem(self, name: str) -> str | None:
        """Return why the worker's last migration failed, during its cooldown and its next migration."""
        is_current = self.is_cooling_down(name) or (name in self.failures and name in self.running)
        return self.failures[name].problem if is_current else None

    def is_cooling_down(self, name: str) -> bool:
        failure = self.failures.get(name)
        return bool(failure and failure.problem and self._context.get_time() < failure.retry_time)

    def is_deferred(self, name: str) -> bool:
        return name in self.running and self.running[name].is_deferred

    def list_relays(self, index: int) -> tuple[tuple[str, str], ...]:
        names = (worker.member.name for worker in self._fleet.stages[index].learners)
        return tuple((name, follower) for name in names if (follower := self.running[name].follower))

    def is_step_deferred(self, index: int) -> bool:
        stage = self._fleet.stages[index]
        copies = (self.running[worker.member.name] for worker in stage.learners if worker.is_live)
        return len(stage.holders) == 1 and any(
            copy.progress.estimate.copy_s and self._is_source_saturated(copy) for copy in copies
        )

    def list_idle_stages(self) -> list[int]:
        """Return the stages that may soon need another learner."""
        idle = (item for item in self.running.values() if item.idle_s > item.timeout_s / 2)
        return sorted({migration.stage for migration in idle})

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
        """A copy without a measured rate has no estimate, unless it has had no chunk for a long time."""
        min_time = self._context.get_time() - PROGRESS_TIMEOUT_S
        times_s = {
            name: item.pace.discount_stall(progress.estimate).compute_time_to_head(step_period_s)
            for name, item in self.running.items()
            if (progress := item.progress).received_bytes
            and (item.has_measured_rate or (progress.estimate.is_measured and item.start_time < min_time))
        }
        return {name: time_s for name, time_s in times_s.items() if time_s < math.inf}

    def get_statuses(self) -> tuple[MigrationStatus, ...]:
        running = (item for item in self.running.values() if item.is_reported and self._has_source(item))
        return (*self._ended, *(self._create_status(migration, None, False) for migration in running))

    def handle_member(self, member: Member) -> None:
        name, migration, now = member.name, self.running.get(member.name), self._context.get_time()
        if self._incarnations.get(name, member.incarnation) != member.incarnation:
            self.failures.pop(name, None)
        elif name in self.failures and member.role is Role.HOLDER:
            self.failures[name] = self.failures[name]._replace(problem=None)
        if migration is not None:
            if member.role is Role.LEARNER and member.migration_version == migration.member.migration_version:
                return
            self._end_migration(self.running.pop(name), member)
        if member.role is Role.LEARNER and member.stage is not None:
            self.running[name] = Migration(member, member.stage, self._state.head == 0, now, now, now, now)

    def record_failure(self, member: Member, stage: int, problem: str | None = None) -> float:
        """Return the time until the server counts as reliable again."""
        old, now = self.failures.get(member.name), self._context.get_time()
        repeat_count = 0 if old is None else old.repeat_count + (now >= old.retry_time)
        cooldown_s = compute_backoff(TIMEOUTS.restart_s, repeat_count)
        self.failures[member.name] = Failure(stage, now, repeat_count, now + cooldown_s, problem)
        self._incarnations[member.name] = member.incarnation
        return cooldown_s

    def record_progress(self, worker: WorkerState) -> None:
        migration, report = self.running.get(worker.member.name), worker.report
        if migration is None or report is None or report.progress is None:
            return
        now = self._context.get_time()
        progress = migration.progress = report.progress
        migration.sources = progress.sources or migration.sources
        was_unlinked = migration.is_unlinked
        migration.is_unlinked = worker.version != NO_VERSION and not report.has_reached_neighbors
        # The first chunks can take long on a slow link. Later ones count once they are written.
        chunk_size = choose_chunk_size(self._get_state_bytes(migration))
        first_bytes = min(progress.received_bytes, 2 * chunk_size)
        activity = (first_bytes, progress.chunk_bytes, report.durable_version, report.counters.step_count)
        if activity != migration.activity and report.disk_error is None:
            migration.activity, migration.activity_time = activity, now
            if not (was_unlinked and migration.is_unlinked):
                migration.active_time = now
        if progress.remaining_bytes < migration.lowest_remaining_bytes:
            migration.lowest_remaining_bytes, migration.converging_time = progress.remaining_bytes, now

    def handle_tick(self, starved_names: Set[str]) -> None:
        """The copies of `starved_names` wait, since they would take CPU time and serve no commit."""
        min_time = self._context.get_time() - TIMEOUTS.max_backoff_s
        self.failures = {name: item for name, item in self.failures.items() if item.retry_time > min_time}
        for name, migration in self.running.items():
            self._check_progress(migration, self._fleet.workers[name])
        stages = {migration.stage for migration in self.running.values()}
        for stage in self._copy_limits.keys() - stages:
            del self._copy_limits[stage]
        for stage in stages:
            self._defer_copies(stage, starved_names)

    def check_invariants(self) -> None:
        learners = {worker.member.name for stage in self._fleet.stages for worker in stage.learners}
        check_invariant(learners == self.running.keys(), "exactly the learners have migrations")

    def _has_source(self, migration: Migration) -> bool:
        """Without a live holder, a source is another learner or a client that recovers the stage."""
        return bool(migration.progress.sources or self._fleet.stages[migration.stage].get_live_holders())

    def _get_state_bytes(self, migration: Migration) -> int:
        return self._context.manifest.state_sizes[migration.stage]

    def _estimate_load_time(self, migration: Migration) -> float:
        """Building, loading and syncing a state shows no progress, and takes about as long as a fast copy."""
        return self._get_state_bytes(migration) / ASSUMED_LINK_BYTES_PER_S

    def _check_progress(self, migration: Migration, worker: WorkerState) -> None:
        """No time counts while the learner is offline, deferred, without a source, or waits at the head."""
        head, now, stage = self._state.head, self._context.get_time(), self._fleet.stages[migration.stage]
        can_initialize = not (head or self._state.settings.revision or self._context.job.initial_snapshot)
        is_waiting = migration.is_deferred or (worker.version >= head and not migration.is_unlinked)
        has_source = can_initialize or any(holder.is_responsive for holder in stage.holders)
        if not worker.is_live or is_waiting or not has_source:
            migration.active_time = migration.converging_time = now
            migration.lowest_remaining_bytes = math.inf
        has_checkpoint = worker.heartbeat is None or worker.heartbeat.disk_stage == migration.stage
        needs_chunks = migration.progress is _NO_PROGRESS or migration.progress.estimate.copy_s > 0
        is_awaited = head > 0 and needs_chunks and not has_checkpoint and stage.is_short_of_holders()
        is_urgent = migration.is_unlinked or (is_awaited and not self._is_source_saturated(migration))
        idle_s = now - migration.active_time if head or migration.is_unlinked else 0.0
        idle_s = max(idle_s, (now - migration.converging_time) / DIVERGENCE_FACTOR)
        migration.idle_s = idle_s if is_urgent else idle_s - self._estimate_load_time(migration)
        is_first_attempt = worker.member.name not in self.failures
        migration.timeout_s = (
            URGENT_PROGRESS_TIMEOUT_S if is_urgent and is_first_attempt else PROGRESS_TIMEOUT_S
        )

    def _is_source_saturated(self, migration: Migration) -> bool:
        """Late heartbeats show that a holder's link is the limit, so another learner would be as slow."""
        min_time = max(migration.start_time, self._context.get_time() - PROGRESS_TIMEOUT_S)
        return any(holder.live_time > min_time for holder in self._fleet.stages[migration.stage].holders)

    def _defer_copies(self, index: int, starved_names: Set[str]) -> None:
        stage = self._fleet.stages[index]
        now = self._context.get_time()
        # Copies can delay the heartbeats of their source, which must not reorder them.
        holders = [
            worker for worker in stage.holders if worker.liveness.get_silent_s(now) < TIMEOUTS.demotion_s
        ]
        if needs_relay := self._context.job.is_sharded and len(stage.get_live_holders()) == 1:
            holders = stage.get_live_holders()  # The second learner must not share its link with the first.
        learners = [worker for worker in stage.learners if worker.member.name not in starved_names]
        deadlines = find_stage_deadlines(stage, self._context.environment.get_unix_time())
        handoff_s = compute_handoff_time(self._context.manifest.state_sizes[index])
        copies = [self._describe_copy(w, holders, handoff_s) for w in learners if self._needs_source(w)]
        deferred = find_deferred_copies(copies, len(holders)) if holders else []
        limit = self._copy_limits[index]
        progress = {copy.name: self._get_progress(self.running[copy.name]) for copy in copies}
        measured = [c.name for c in copies if not c.is_deferred and self.running[c.name].has_measured_rate]
        if names := limit.choose_copies(now, progress, measured, deadlines, handoff_s):
            deferred = [copy.name for copy in copies if copy.name not in names]
        if len(holders) == 1 and copies:
            deferred += [worker.member.name for worker in stage.learners if _has_disk_error(worker)]
        running = {copy.name for copy in copies}.difference(deferred)
        for name in (worker.member.name for worker in stage.learners):
            migration = self.running[name]
            estimate, is_saturated = migration.progress.estimate, self._is_source_saturated(migration)
            is_exclusive = running == {name} and bool(migration.progress.sources)
            if len(holders) != 1 or is_saturated:
                migration.exclusive_s = 0.0
            elif is_exclusive and migration.progress.chunk_bytes:
                migration.exclusive_s += TIMEOUTS.tick_s
            is_measuring = migration.has_measured_rate and (
                len(holders) > 1 or is_exclusive or not estimate.copy_s
            )
            migration.pace.handle_tick(now, estimate, deadlines, handoff_s, is_measuring)
            if not holders or limit.is_sufficient or (len(holders) == 1 and is_saturated and estimate.copy_s):
                migration.pace.reset_lateness()
            is_deferred = name in deferred or name in starved_names
            if is_deferred and not migration.is_deferred:
                self._context.environment.log_event("copy_deferred", worker=name)
            migration.is_deferred, migration.is_starved = is_deferred, name in starved_names
            can_relay = needs_relay and running == {name} and self._has_time_to_relay(migration)
            migration.follower = next(iter(deferred), None) if can_relay else None

    def _has_time_to_relay(self, migration: Migration) -> bool:
        """A follower's reads can delay a copy by a sixth. Its rate is known after `TIMEOUTS.demotion_s`."""
        copy_s = migration.exclusive_s + migration.progress.estimate.copy_s
        return migration.exclusive_s < TIMEOUTS.demotion_s or copy_s < MAX_RELAYED_COPY_S

    def _needs_source(self, worker: WorkerState) -> bool:
        """A slow replay cannot be deferred, so it takes no place in the queue."""
        migration = self.running[worker.member.name]
        is_behind = worker.version < self._state.head
        is_slow_replay = migration.is_slow and not migration.progress.estimate.copy_s
        has_problem = migration.is_stalled or is_slow_replay or _has_disk_error(worker)
        return worker.is_live and is_behind and not has_problem

    def _can_pass_state_on(self, migration: Migration, deadline: float | None, handoff_s: float) -> bool:
        """Return whether the learner can end its copy, and serve a whole one, before its own `deadline`."""
        estimate, remaining_bytes = migration.progress.estimate, self._get_remaining_bytes(migration)
        whole_copy_s = estimate.copy_s * self._get_state_bytes(migration) / max(1, remaining_bytes)
        end_time = self._context.environment.get_unix_time() + estimate.work_s + whole_copy_s + handoff_s
        return deadline is None or end_time < deadline

    def _describe_copy(self, worker: WorkerState, holders: list[WorkerState], handoff_s: float) -> QueuedCopy:
        member, migration = worker.member, self.running[worker.member.name]
        return QueuedCopy(
            name=member.name,
            remaining_bytes=self._get_remaining_bytes(migration),
            slow_copy_s=migration.progress.estimate.work_s if migration.is_slow else 0.0,
            is_on_source_host=all(worker.host == holder.host for holder in holders),
            is_deferred=migration.is_deferred and not migration.is_starved,
            is_leaving_early=not self._can_pass_state_on(migration, member.drain_deadline, handoff_s),
            is_draining=member.drain is not None,
            has_started=bool(migration.progress.chunk_bytes) or worker.version != NO_VERSION,
            is_overdue=member.name in self.failures or migration.idle_s > URGENT_PROGRESS_TIMEOUT_S,
            link_mbps=member.link_mbps or 0.0,
        )

    def _get_remaining_bytes(self, migration: Migration) -> int:
        return self._get_progress(migration).remaining_bytes

    def _get_progress(self, migration: Migration) -> CopyProgress:
        if migration.progress is _NO_PROGRESS:
            return replace(_NO_PROGRESS, remaining_bytes=self._get_state_bytes(migration))
        return migration.progress

    def _end_migration(self, migration: Migration, member: Member) -> None:
        if migration.is_reported:
            ended_unix_s = self._context.environment.get_unix_time()
            self._ended.append(self._create_status(migration, ended_unix_s, member.role is Role.HOLDER))
        is_removed = member.role is not Role.HOLDER and member.incarnation == migration.member.incarnation
        is_idle = migration.idle_s > URGENT_PROGRESS_TIMEOUT_S and not member.drain
        if is_removed and (is_idle or migration.has_failed):
            # A short link drop stalls a copy, so a cooldown would keep a healthy spare from a vacancy.
            problem = migration.describe_failure()
            cooldown_s = self.record_failure(
                member, migration.stage, None if migration.is_converging else problem
            )
            cooldown = "" if migration.is_converging else f"; it gets no stage for {cooldown_s:.0f} s"
            self._context.report_incident("migration_failed", f"{member.name}: {problem}{cooldown}")

    def _create_status(
        self, migration: Migration, ended_unix_s: float | None, is_completed: bool
    ) -> MigrationStatus:
        member = migration.member
        return MigrationStatus(
            migration_id=f"{member.name}-{member.migration_version}",
            stage=migration.stage,
            learner=member.name,
            sources=migration.sources,
            state_bytes=self._get_state_bytes(migration),
            received_bytes=migration.progress.received_bytes,
            chunk_bytes=migration.progress.chunk_bytes,
            remaining_bytes=0 if is_completed else self._get_remaining_bytes(migration),
            started_unix_s=member.migration_time,
            ended_unix_s=ended_unix_s,
            is_completed=is_completed,
        )
