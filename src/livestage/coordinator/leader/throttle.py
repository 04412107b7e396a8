"""Delays each step when a learner would miss a drain's deadline, or never catch up."""

from livestage.coordinator.context import Context
from livestage.coordinator.leader.fleet import Fleet, StageWorkers, WorkerState
from livestage.coordinator.leader.migrations import Migration, Migrations
from livestage.coordinator.votes import REQUIRED_VOTE_COUNT
from livestage.protocol.messages import NO_VERSION

ADJUSTMENT_INTERVAL_S = 1.0
DELAY_INCREMENT_S = 0.04
SOFT_MAX_DELAY_S = 0.32
MAX_DELAY_S = 2.0
"""Delays beyond `SOFT_MAX_DELAY_S` are used only while they can still save the deadline."""
SAFETY_FACTOR = 1.25
DEADLINE_MARGIN_S = 2.0
DEFAULT_TIME_LEFT_S = 120.0
"""For a drain without a deadline, or past it."""
RETIREMENT_TIMEOUT_S = 2.0
"""How long a new holder may stay behind the head before steps wait for it."""


def find_needed_delay(migration: Migration, time_left_s: float, delay_s: float) -> float:
    """Return the next delay for this migration, from the trend of its remaining bytes."""
    rates = migration.get_rates()
    if rates is None or rates[1] <= 0:
        return 0.0  # Slower steps do not help a copy that receives nothing.
    net_rate, receive_rate = rates
    affordable_bytes = net_rate * (time_left_s - DEADLINE_MARGIN_S) / SAFETY_FACTOR
    if net_rate > 0 and migration.remaining_bytes <= affordable_bytes:
        return delay_s if 1.5 * migration.remaining_bytes > affordable_bytes else 0.0
    can_be_saved = migration.remaining_bytes < receive_rate * time_left_s
    is_pressing = 4 * migration.remaining_bytes > receive_rate * time_left_s
    if can_be_saved and is_pressing and delay_s >= SOFT_MAX_DELAY_S:
        return min(MAX_DELAY_S, delay_s * 1.25)
    return min(SOFT_MAX_DELAY_S, delay_s + DELAY_INCREMENT_S)


def find_replay_delay(migration: Migration, time_left_s: float) -> float:
    """Return the delay with which a learner that replays at a saturated stage's pace meets the deadline."""
    rate, lag_steps = migration.replay_steps_per_s, migration.lag_steps - 1
    if not migration.needs_slack or not 0 < lag_steps < rate * time_left_s:
        return 0.0
    affordable_s = (time_left_s - DEADLINE_MARGIN_S) / SAFETY_FACTOR
    if lag_steps >= rate * affordable_s:
        return MAX_DELAY_S
    return min(MAX_DELAY_S, 1 / (rate - lag_steps / affordable_s) - 1 / rate)


class Throttle:
    def __init__(self, context: Context, fleet: Fleet, migrations: Migrations) -> None:
        self._context = context
        self._fleet = fleet
        self._migrations = migrations
        self.delay_s = 0.0
        """The time between a commit and the start of the next step."""
        self._adjustment_s = 0.0
        self._retirable_s: dict[int, float] = {}

    def handle_tick(self) -> None:
        now_s = self._context.get_time()
        if now_s - self._adjustment_s < ADJUSTMENT_INTERVAL_S:
            return
        self._adjustment_s = now_s
        delays_s = [
            self._find_stage_delay(index, stage, now_s) for index, stage in enumerate(self._fleet.stages)
        ]
        needed_s = max((delay_s for delay_s in delays_s if delay_s is not None), default=None)
        decreased_s = min(self.delay_s - DELAY_INCREMENT_S, 0.8 * self.delay_s)
        delay_s = 0.0 if needed_s is None else round(max(needed_s, decreased_s), 3)
        if delay_s != self.delay_s:
            self._context.environment.log_event("throttle_changed", delay_s=delay_s)
        self.delay_s = delay_s

    def _find_stage_delay(self, index: int, stage: StageWorkers, now_s: float) -> float | None:
        holders = stage.get_live_holders()
        leavers = [worker.member for worker in holders if worker.member.drain is not None]
        missing_count = REQUIRED_VOTE_COUNT - (len(holders) - len(leavers))
        learners = [w for w in stage.learners if w.is_live and w.member.drain is None]
        if leavers and missing_count <= 0 and not learners:
            is_overdue = now_s - self._retirable_s.setdefault(index, now_s) > RETIREMENT_TIMEOUT_S
            return min(SOFT_MAX_DELAY_S, self.delay_s + DELAY_INCREMENT_S) if is_overdue else 0.0
        self._retirable_s.pop(index, None)
        if missing_count <= 0 and any(self._migrations.running[w.member.name].needs_slack for w in learners):
            return min(SOFT_MAX_DELAY_S, self.delay_s + DELAY_INCREMENT_S)
        if not leavers and missing_count == 0:
            return self._find_replacement_delay(learners)
        if not leavers or missing_count <= 0 or not learners:
            return None
        unix_s = self._context.environment.get_unix_time()
        deadlines = [member.drain_deadline_unix_s or unix_s for member in leavers]
        time_left_s = min(
            (deadline - unix_s for deadline in deadlines if deadline > unix_s), default=DEFAULT_TIME_LEFT_S
        )
        migrations = (self._migrations.running[worker.member.name] for worker in learners)
        delays_s = sorted(
            max(find_needed_delay(item, time_left_s, self.delay_s), find_replay_delay(item, time_left_s))
            for item in migrations
        )
        return delays_s[:missing_count][-1]

    def _find_replacement_delay(self, learners: list[WorkerState]) -> float | None:
        """Help a stage that is one fault from stopping. A former holder may simply be too slow."""
        names = [worker.member.name for worker in learners if worker.member.last_version == NO_VERSION]
        migrations = [self._migrations.running[name] for name in names]
        delays_s = [
            find_needed_delay(migration, DEFAULT_TIME_LEFT_S, self.delay_s) for migration in migrations
        ]
        return min(SOFT_MAX_DELAY_S, *delays_s) if delays_s else None
