"""Decides when a leader that still renews its lease should release its term to a follower that can do more.

That affects only liveness: the successor is elected like any other. One clock times all obstacles, and its
timeout doubles with each term that this coordinator gives up, since its successor may do no better.
"""

import math
from typing import NamedTuple, TypeVar

from livestage.coordinator.consensus.election import Election
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.witnesses import Witnesses
from livestage.coordinator.context import Context
from livestage.protocol.progress_clock import ProgressClock
from livestage.protocol.timeouts import TIMEOUTS

Key = TypeVar("Key")

MAX_TRACKED_COUNT = 4096
MAX_REPORTED_PRODUCERS = 8
MAX_RESIGNATION_TIMEOUT_S = 15.0
"""Half of P4's 30 s. The rest is for detecting the obstacle, the election and the next commit."""
ANY_CLIENT = ""
"""Replaces the producer's name if a client has said that it cannot reach the leader."""


class Obstacle(NamedTuple):
    description: str
    timeout_s: float


class Handover:
    def __init__(self, context: Context, peers: Peers, witnesses: Witnesses, election: Election) -> None:
        self._context = context
        self._peers = peers
        self._witnesses = witnesses
        self._election = election
        self._term = election.term
        self._redirect_times: dict[tuple[str, int | str], float] = {}
        """When this follower first named the leader in reply to each request."""
        self._repeat_times: dict[str, float] = {}
        """By producer, when it last came back with such a request."""
        self._submission_times: dict[str, float] = {}
        """By producer, when it last reached this leader."""
        self._clock = ProgressClock(MAX_RESIGNATION_TIMEOUT_S)
        self._working_start_time = 0.0
        """Since when this coordinator has led without an obstacle."""

    def record_submission(self, producer: str, sequence: int) -> None:
        if self._election.leader == self._context.name:
            _record_time(self._submission_times, producer, self._context.get_time())
        else:
            self._record_redirect(producer, sequence)

    def record_unreachable_leader(self, client: str, leader: str) -> None:
        if leader == self._election.leader:
            self._record_redirect(ANY_CLIENT, client)

    def list_redirected_producers(self) -> tuple[str, ...]:
        """Return those that seem unable to reach the leader, if this coordinator could take over for them."""
        if not self._repeat_times or self._term != self._election.term:
            return ()
        limit_time = self._context.get_time() - TIMEOUTS.demotion_s
        producers = sorted(name for name, time in self._repeat_times.items() if time > limit_time)
        is_eligible = producers and self._election.is_eligible_successor()
        return tuple(producers[:MAX_REPORTED_PRODUCERS]) if is_eligible else ()

    def handle_tick(self, fleet_obstacle: Obstacle | None) -> None:
        now_time, election = self._context.get_time(), self._election
        is_leader = election.leader == self._context.name
        candidates = (
            (self._find_witness_obstacle(), self._find_api_obstacle(), fleet_obstacle) if is_leader else ()
        )
        obstacle = min(filter(None, candidates), key=lambda item: item.timeout_s, default=None)
        if obstacle is not None or not is_leader:
            self._working_start_time = now_time
        if obstacle is None:
            self._clock.stop()
            if now_time - self._working_start_time > TIMEOUTS.trend_s:
                self._clock.record_progress()
        elif self._clock.check_expiry(now_time, obstacle.timeout_s * election.backoff.factor):
            self._context.report_incident("leader_isolated", obstacle.description)
            election.release_term()

    def _find_witness_obstacle(self) -> Obstacle | None:
        """A write that needs a witness blocks all others, also the first of a term and a registration."""
        peer_count = self._peers.get_highest_worker_count()
        if self._witnesses.get_wait_duration() <= TIMEOUTS.retry_s or not peer_count:
            return None
        description = f"no worker stores the witness of {self._context.name}, and a peer hears workers"
        if self._peers.count_workers() < peer_count:
            return Obstacle(description, TIMEOUTS.demotion_s)
        # If the workers hear this leader, and only their disks are slow, no successor is faster.
        return None if self._witnesses.has_reached_all_workers() else Obstacle(description, TIMEOUTS.trend_s)

    def _find_api_obstacle(self) -> Obstacle | None:
        limit_time = self._context.get_time() - TIMEOUTS.trend_s
        for name, peer in self._peers.get_live_peers().items():
            # One that hears fewer workers may be unable to commit, which would stop every producer.
            can_succeed = (
                peer.term == self._election.term and peer.worker_count >= self._peers.count_workers()
            )
            for producer in peer.redirected_producers if can_succeed else ():
                if producer == ANY_CLIENT or self._submission_times.get(producer, -math.inf) < limit_time:
                    client = f"producer {producer!r}" if producer else "a client"
                    description = f"{client} reaches {name}, and not the leader {self._context.name}"
                    # A follower's report can precede the request that it has redirected.
                    return Obstacle(description, TIMEOUTS.silence_s)
        return None

    def _record_redirect(self, producer: str, request_id: int | str) -> None:
        if self._election.leader not in self._peers.get_live_peers():
            return
        if self._term != self._election.term:
            self._term, self._redirect_times, self._repeat_times = self._election.term, {}, {}
        key, now_time = (producer, request_id), self._context.get_time()
        elapsed_s = now_time - self._redirect_times.get(key, -math.inf)
        if elapsed_s > TIMEOUTS.absence_s:
            _record_time(self._redirect_times, key, now_time)
        elif elapsed_s >= TIMEOUTS.demotion_s:
            _record_time(self._repeat_times, producer, now_time)


def _record_time(times: dict[Key, float], key: Key, time: float) -> None:
    """Keep `times` in order of time, without the oldest entries beyond `MAX_TRACKED_COUNT`."""
    times.pop(key, None)
    times[key] = time
    if len(times) > MAX_TRACKED_COUNT:
        del times[next(iter(times))]
