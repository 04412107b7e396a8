"""Finds the holders for which commits keep waiting."""

import math
from collections import Counter
from collections.abc import Collection, Mapping
from typing import NamedTuple

from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.speeds import get_speed
from livestage.coordinator.placement.roster import MAX_FAST_SLOWDOWN
from livestage.protocol.messages import Role
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS, compute_backoff


class Delay(NamedTuple):
    """For how long a stage's part of a commit waited for the holder `name`."""

    name: str
    wait_s: float


class LateHolders:
    def __init__(self, fleet: Fleet) -> None:
        self.evidence_times: dict[str, float] = {}
        """When each was last late."""
        self._fleet = fleet
        self._vote_times: dict[tuple[int, int], dict[str, float]] = {}
        """By step and stage, in the order of arrival."""
        self._limit_s = math.inf
        self._wait_times: dict[int, float] = {}
        """Since when each commit has waited for the stage's last vote."""
        self._blame_counts: Counter[int] = Counter()

    def expire_evidence(self, now: float) -> None:
        """It does not expire while a demotion or an outage keeps the worker from voting."""
        workers = self._fleet.workers
        self.evidence_times = {
            name: time if workers[name].is_live and workers[name].member.role is Role.HOLDER else now
            for name, time in self.evidence_times.items()
            if name in workers and workers[name].is_member and now - time < TIMEOUTS.restart_s
        }

    def find_delays(
        self, step: int, waits_s: Mapping[int, float], unraced_names: Collection[str]
    ) -> dict[int, Delay]:
        """Return each stage's delay of the commit of `step`. It is usually that of the last vote.

        All votes wait for the pieces of `unraced_names`, so their compute time shows the delay instead.
        """
        delays = {}
        for stage, wait_s in waits_s.items():
            holders = self._fleet.stages[stage].holders if unraced_names else ()
            times_s = {w.member.name: w.report.step_compute_s for w in holders if w.report}
            slow_names = (name for name in times_s if name in unraced_names and self._is_slow(name, stage))
            candidates = [Delay(next(reversed(self._vote_times[step, stage])), wait_s)]
            candidates += (Delay(name, times_s[name] - min(times_s.values())) for name in slow_names)
            delays[stage] = max(candidates, key=lambda delay: delay.wait_s)
        return delays

    def list_delays(self, delays: Mapping[int, Delay], step_time_s: float) -> dict[str, float]:
        """Return the last commit's late voters, each with the wait of its stage.

        With shards, the other voters wait for a slow holder's pieces too, so a shorter wait for it counts.
        """
        return {
            name: wait_s
            for stage, (name, wait_s) in delays.items()
            if wait_s > max(TIMEOUTS.tick_s, step_time_s / OVERDUE_STEP_FACTOR)
            and (stage in self._wait_times or self._is_slow(name, stage))
        }

    def _is_slow(self, name: str, stage: int) -> bool:
        """Compare the times for equal work, since holders can have different numbers of shards."""
        holders = self._fleet.stages[stage].holders
        times_s = {w.member.name: speed.estimate_step_s(1) for w in holders if (speed := get_speed(w))}
        return name in times_s and times_s[name] > MAX_FAST_SLOWDOWN * min(times_s.values())

    def handle_vote(self, name: str, stage: int, step: int, now: float) -> None:
        times = self._vote_times.setdefault((step, stage), {})
        if times.setdefault(name, now) - min(times.values()) > self._limit_s and name in self.evidence_times:
            self.evidence_times[name] = now

    def handle_commit(
        self, step: int, delays: Mapping[int, Delay], step_time_s: float, now: float, is_wait_expected: bool
    ) -> None:
        """A slow holder also delays its replica in other stages, so only the likeliest stage is blamed.

        `is_wait_expected` says that some stage lacks working holders. A late vote then counts only if its
        sender's own speed explains it.
        """
        stages, share = self._fleet.stages, 1 / OVERDUE_STEP_FACTOR
        waits_s = {
            stage: wait_s
            for stage, (name, wait_s) in delays.items()
            if self._can_blame(name, stage, is_wait_expected)
        }
        # Otherwise a healthy holder can be half as fast, because it serves a further member.
        is_steady = not any(s.learners or any(worker.member.drain for worker in s.holders) for s in stages)
        is_synchronous = is_steady and not self._fleet.is_compute_bound(step_time_s)
        self._limit_s = max(TIMEOUTS.tick_s, step_time_s * (share if is_synchronous else 1 - share))
        self._wait_times = {s: self._wait_times.get(s, now) for s in waits_s if waits_s[s] > self._limit_s}
        self._vote_times = {key: times for key, times in self._vote_times.items() if key[0] >= step - 1}
        if is_steady:
            self._blame_counts = Counter({stage: self._blame_counts[stage] for stage in self._wait_times})
        due = [
            stage
            for stage, wait_time in self._wait_times.items()
            if now - wait_time > compute_backoff(TIMEOUTS.trend_s, 2 * self._blame_counts[stage])
        ]
        last_voters = {stage: delays[stage].name for stage in self._wait_times}
        self.evidence_times |= {name: now for name in last_voters.values() if name in self.evidence_times}
        if due and self.evidence_times.keys().isdisjoint(last_voters.values()):
            stage = max(due, key=lambda index: waits_s[index] + self._get_busy_spread(index))
            self._wait_times[stage] = self.evidence_times[last_voters[stage]] = now
            self._blame_counts[stage] += 1

    def _can_blame(self, name: str, stage: int, is_wait_expected: bool) -> bool:
        worker = self._fleet.workers.get(name)
        return (
            worker is not None
            and not worker.is_starved
            and (not is_wait_expected or self._is_slow(name, stage))
        )

    def _get_busy_spread(self, stage: int) -> float:
        times_s = [worker.step_busy_s for worker in self._fleet.stages[stage].holders]
        return max(times_s) - min(times_s)
