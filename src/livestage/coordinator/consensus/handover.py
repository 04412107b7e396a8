"""Decides when a leader that still renews its lease should release its term to a follower that can do more.

That affects only liveness: the successor is elected like any other.
"""

import math
from typing import TypeVar

from livestage.coordinator.consensus.election import Election
from livestage.coordinator.consensus.peers import Peers
from livestage.coordinator.consensus.witnesses import Witnesses
from livestage.coordinator.context import Context
from livestage.protocol.timeouts import TIMEOUTS

Key = TypeVar("Key")

YIELD_INTERVAL_S = 30.0
"""Limits how often a leader that can write gives up its term, since its successor may do no better."""
MAX_TRACKED_COUNT = 4096
MAX_REPORTED_PRODUCERS = 8
ANY_CLIENT = ""
"""Replaces the producer's name if a client has said that it cannot reach the leader."""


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
        self._unblocked_time = self._reachable_time = 0.0
        self._yield_time = -YIELD_INTERVAL_S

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

    def handle_tick(self) -> None:
        now_time, peers = self._context.get_time(), self._peers
        # A write that needs a witness blocks all others, also the first of a term and a registration.
        if not (self._witnesses.get_wait_duration() > TIMEOUTS.retry_s and peers.get_highest_worker_count()):
            self._unblocked_time = now_time
        is_leader = self._election.leader == self._context.name
        if (problem := self._describe_unreachable_api() if is_leader else None) is None:
            self._reachable_time = now_time
        if not is_leader:
            return
        # A follower's report can precede the request that it has redirected.
        is_confirmed = now_time - self._reachable_time > TIMEOUTS.silence_s
        # Unless a peer hears more workers, their disks may be slow, and then a longer wait succeeds.
        is_outnumbered = peers.count_workers() < peers.get_highest_worker_count()
        if now_time - self._unblocked_time > (TIMEOUTS.demotion_s if is_outnumbered else TIMEOUTS.trend_s):
            self._release_term(
                f"no worker stores the witness of {self._context.name}, and a peer hears workers"
            )
        elif problem and is_confirmed and now_time - self._yield_time > YIELD_INTERVAL_S:
            self._yield_time = now_time
            self._release_term(problem)

    def _release_term(self, problem: str) -> None:
        self._context.report_incident("leader_isolated", problem)
        self._election.release_term()

    def _describe_unreachable_api(self) -> str | None:
        limit_time = self._context.get_time() - TIMEOUTS.trend_s
        for name, peer in self._peers.get_live_peers().items():
            # One that hears fewer workers may be unable to commit, which would stop every producer.
            can_succeed = (
                peer.term == self._election.term and peer.worker_count >= self._peers.count_workers()
            )
            for producer in peer.redirected_producers if can_succeed else ():
                if producer == ANY_CLIENT or self._submission_times.get(producer, -math.inf) < limit_time:
                    client = f"producer {producer!r}" if producer else "a client"
                    return f"{client} reaches {name}, and not the leader {self._context.name}"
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
