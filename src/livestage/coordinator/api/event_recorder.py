"""Appends to the event history: each coordinator its own incidents, and the leader what the status shows."""

import asyncio
import contextlib
import statistics
import time
from collections import deque
from itertools import pairwise

from livestage.coordinator import events
from livestage.coordinator.api.probes import Probes
from livestage.coordinator.errors import NotLeaderError, UnavailableError
from livestage.coordinator.machine import Coordinator
from livestage.coordinator.stores.event_history import EventHistory
from livestage.coordinator.stores.paged_history import MAX_APPENDED_ITEMS
from livestage.protocol.health import Severity
from livestage.protocol.history import Event
from livestage.protocol.records import CommitRecord
from livestage.protocol.status import ClusterStatus, Incident
from livestage.protocol.text import format_duration
from livestage.protocol.timeouts import TIMEOUTS

MIN_INTERVAL_S = 0.25
INTERVAL_S_PER_WORKER = 0.005
"""Bounds the share of the CPU that the statuses take."""
MIN_STALL_S = 1.0
STEP_TIME_SAMPLE_COUNT = 9


class EventRecorder:
    def __init__(self, coordinator: Coordinator, name: str, history: EventHistory, probes: Probes) -> None:
        self._coordinator = coordinator
        self._history = history
        self._probes = probes
        self._pending = [Event(time.time(), "coordinator_started", Severity.NOTICE, f"{name} started.", name)]
        self._observation = events.Observation()
        """The last one that this coordinator has read or stored."""
        self._seen_incidents: set[Incident] = set()
        self._repeat_filter = events.RepeatFilter()
        self._seen_migrations: set[tuple[str, str]] = set()
        self._step_times_s: deque[float] = deque(maxlen=STEP_TIME_SAMPLE_COUNT)
        self._term, self._settled_time = 0, 0.0
        coordinator.add_commit_listener(self._record_stall)

    async def record_events(self) -> None:
        while True:
            await self._probes.prepare_status()
            status = None
            with contextlib.suppress(NotLeaderError, UnavailableError):
                status = self._coordinator.get_status()
                self._queue_migrations(status)
            self._queue_incidents()
            if self._pending or self._derive_events(status)[0] != self._observation:
                await self._append_events(status)
            worker_count = 0 if status is None else len(status.workers)
            await asyncio.sleep(max(MIN_INTERVAL_S, INTERVAL_S_PER_WORKER * worker_count))

    async def _append_events(self, status: ClusterStatus | None) -> None:
        is_stored = False
        while not is_stored:
            head = await self._history.read_head()
            self._observation, pending_count = head.observation, len(self._pending)
            observation, derived = self._derive_events(status)
            batch = sorted(self._pending + derived, key=lambda event: event.unix_time)
            is_stored = await self._history.append_items(head, batch[:MAX_APPENDED_ITEMS], observation)
        self._observation = observation
        self._pending[:pending_count] = batch[MAX_APPENDED_ITEMS:]

    def _derive_events(self, status: ClusterStatus | None) -> tuple[events.Observation, list[Event]]:
        if status is None:
            return self._observation, []
        if status.term != self._term:
            self._term = status.term
            self._settled_time = time.monotonic() + TIMEOUTS.demotion_s + TIMEOUTS.silence_s
        return events.derive_events(self._observation, status, time.monotonic() > self._settled_time)

    def _queue_incidents(self) -> None:
        incidents = self._coordinator.list_incidents()
        new_incidents = (incident for incident in incidents if incident not in self._seen_incidents)
        new_events = filter(None, map(events.describe_incident, new_incidents))
        self._pending += self._repeat_filter.select_events(new_events, time.monotonic())
        self._seen_incidents = set(incidents)

    def _queue_migrations(self, status: ClusterStatus) -> None:
        ended = {
            (migration.migration_id, event.kind): event
            for migration in status.migrations
            if (event := events.describe_migration(migration))
        }
        self._pending += (event for key, event in ended.items() if key not in self._seen_migrations)
        self._seen_migrations = set(ended)

    def _list_commit_intervals(self) -> list[float]:
        """Return upper bounds of the times of the steps that preceded this process."""
        times = self._coordinator.list_commit_times() if self._coordinator.is_leader else []
        return [max(0.0, later - earlier) for earlier, later in pairwise(times)]

    def _record_stall(self, record: CommitRecord) -> None:
        """Followers measure steps too, so that a new leader knows the usual time."""
        step_s = self._coordinator.get_step_wait()
        usual_s = statistics.median_low(self._step_times_s or self._list_commit_intervals() or [step_s])
        self._step_times_s.append(step_s)
        if self._coordinator.is_leader and step_s - usual_s > max(MIN_STALL_S, usual_s / 2):
            message = f"Training stalled for {format_duration(step_s - usual_s)} at step {record.step}."
            self._pending.append(Event(record.committed_unix_s, "stall", Severity.WARNING, message))
