"""Tracks which coordinator leads, without trusting the old leader to say that it no longer does.

While requests are in flight, one thread per coordinator long-polls the term in which that coordinator
leads. The highest term wins, and requests that wait on a lower term are aborted, so a frozen or cut-off
leader with open sockets delays a client by the election and one round trip. The responses also name the
job's coordinators, so a client needs only one that is current. A client that reaches only followers tells
them so, and one of them takes over.
"""

import contextlib
import math
import ssl
import threading
import time
from collections.abc import Iterator, Sequence

import msgspec

from livestage.client.connection import Attempt, ConnectionPool
from livestage.client.errors import AccessDeniedError, UnavailableError
from livestage.protocol.api import (
    PADDING_HEADERS,
    ErrorCode,
    ErrorResponse,
    LeaderResponse,
    UnreachableLeaderRequest,
)
from livestage.protocol.coordinator_set import CoordinatorSet
from livestage.protocol.nodes import CoordinatorEndpoint

WATCH_WAIT_S = 1.0
WATCH_TIMEOUT_S = 2.5
WATCH_RETRY_S = 0.1
WATCH_IDLE_S = 10.0
"""Watcher threads exit after this long without a request."""


class _UnavailableResponseError(ConnectionError):
    """The coordinator was reached, and answered with an error."""


class LeaderTracker:
    def __init__(self, endpoints: Sequence[CoordinatorEndpoint], context: ssl.SSLContext) -> None:
        self.pools = [ConnectionPool(endpoint, context) for endpoint in endpoints]
        """Replaced, and never changed in place."""
        self._context = context
        self._set_version = 0
        self._condition = threading.Condition()
        self._leading_terms: dict[ConnectionPool, int] = {}
        self._problems: dict[ConnectionPool, str] = {}
        self._denying_pools: set[ConnectionPool] = set()
        self._unreachable_pools: set[ConnectionPool] = set()
        self._watchers: dict[ConnectionPool, threading.Thread] = {}
        self._request_terms: dict[Attempt, float] = {}
        """Infinite for a watcher's attempt, which only `close` aborts."""
        self._active_count = 0
        self._last_use_time = 0.0
        self.is_closed = False

    @contextlib.contextmanager
    def start_attempt(self, deadline: float) -> Iterator[Attempt]:
        """Yield an attempt at the leader, which is aborted if a leader with a higher term appears."""
        with contextlib.ExitStack() as stack:
            with self._condition:
                self._active_count += 1
                stack.callback(self._end_request)
                self._start_watchers()
                pool, term = self._wait_for_leader(deadline)
                attempt = stack.enter_context(pool.start_attempt())
                self._request_terms[attempt] = term
                stack.callback(self._forget_attempt, attempt)
            yield attempt

    def close(self) -> None:
        """Also end the watchers: a thread that uses OpenSSL after its exit handler crashes the process."""
        with self._condition:
            self.is_closed = True
            for attempt in self._request_terms:
                attempt.abort()
            self._condition.notify_all()
            watchers = list(self._watchers.values())
        for watcher in watchers:
            watcher.join(WATCH_TIMEOUT_S)  # A name lookup cannot be aborted.
        for pool in self.pools:
            pool.close_idle_connections()

    def _end_request(self) -> None:
        with self._condition:
            self._active_count -= 1
            self._last_use_time = time.monotonic()

    def _forget_attempt(self, attempt: Attempt) -> None:
        with self._condition:
            del self._request_terms[attempt]

    def _start_watchers(self) -> None:
        for pool in set(self.pools) - set(self._watchers):
            name = f"livestage-watch-{pool.endpoint.name}"
            watcher = threading.Thread(target=self._watch_coordinator, args=(pool,), name=name, daemon=True)
            watcher.start()
            self._watchers[pool] = watcher

    def _wait_for_leader(self, deadline: float) -> tuple[ConnectionPool, int]:
        while not self.is_closed:
            if self._leading_terms:
                return max(self._leading_terms.items(), key=lambda item: item[1])
            if len(self._denying_pools) > len(self.pools) // 2:
                raise AccessDeniedError(f"access denied:{self.describe_problems()}")
            remaining_s = deadline - time.monotonic()
            if remaining_s <= 0:
                raise UnavailableError(f"no coordinator answers as leader:{self.describe_problems()}")
            self._condition.wait(min(remaining_s, WATCH_WAIT_S))
        raise UnavailableError("the client is closed")

    def describe_problems(self) -> str:
        """Return what each coordinator last reported, or why it did not answer."""
        with self._condition:
            return "".join(
                f"\n{pool.endpoint.name} at {pool.endpoint.api_address}: {problem}"
                for pool in self.pools
                if (problem := self._problems.get(pool, "no response"))
            )

    def _watch_coordinator(self, pool: ConnectionPool) -> None:
        known_term: int | None = None
        while self._should_watch(pool):
            try:
                with self._start_watcher_attempt(pool) as attempt:
                    response = _poll_leadership(attempt, known_term)
            except (AccessDeniedError, msgspec.DecodeError, OSError) as error:
                known_term = None
                is_denied = isinstance(error, AccessDeniedError | ssl.SSLCertVerificationError)
                is_unreachable = not (is_denied or isinstance(error, _UnavailableResponseError))
                pool.close_idle_connections()
                problem = getattr(error, "strerror", None) or str(error) or repr(error)
                self._record_result(pool, 0, problem, is_denied, is_unreachable)
                with self._condition:
                    self._condition.wait_for(lambda: self.is_closed, WATCH_RETRY_S)
            else:
                known_term = response.leading_term
                problem = response.problem or (
                    "" if response.leader else "running, but no leader is elected yet"
                )
                self._update_pools(response.coordinators, is_from_leader=known_term > 0)
                self._record_result(pool, known_term, problem, is_denied=False, is_unreachable=False)
                if response.leader is not None:
                    self._report_unreachable_leader(pool, response.leader)
        pool.close_idle_connections()

    def _report_unreachable_leader(self, pool: ConnectionPool, leader: str) -> None:
        """Tell the follower of `pool` if a request waits because `leader` does not answer."""
        with self._condition:
            is_unreachable = any(item.endpoint.name == leader for item in self._unreachable_pools)
            if not (is_unreachable and self._active_count) or self._leading_terms:
                return
        body = msgspec.json.encode(UnreachableLeaderRequest(leader))
        # A monitor's certificate gets a refusal. The next poll repeats the report.
        with contextlib.suppress(OSError), self._start_watcher_attempt(pool) as attempt:
            attempt.send_request("POST", "/v1/leader/unreachable", body, WATCH_TIMEOUT_S).read()

    def _update_pools(self, coordinator_set: CoordinatorSet, is_from_leader: bool) -> None:
        """Only a leader's set removes pools, since a follower's can be older than the configuration."""
        with self._condition:
            if self.is_closed or coordinator_set.version <= (0 if is_from_leader else self._set_version):
                return
            self._set_version = coordinator_set.version
            known = {pool.endpoint: pool for pool in self.pools}
            endpoints = dict.fromkeys([*(() if is_from_leader else known), *coordinator_set.endpoints])
            self.pools = [known.get(item) or ConnectionPool(item, self._context) for item in endpoints]
            self._start_watchers()

    @contextlib.contextmanager
    def _start_watcher_attempt(self, pool: ConnectionPool) -> Iterator[Attempt]:
        with pool.start_attempt() as attempt:
            with self._condition:
                if self.is_closed:
                    raise ConnectionAbortedError("the client is closed")
                self._request_terms[attempt] = math.inf
            try:
                yield attempt
            finally:
                self._forget_attempt(attempt)

    def _should_watch(self, pool: ConnectionPool) -> bool:
        with self._condition:
            is_idle = self._active_count == 0 and time.monotonic() - self._last_use_time > WATCH_IDLE_S
            if pool in self.pools and not (self.is_closed or is_idle):
                return True
            del self._watchers[pool]
            self._denying_pools.discard(pool)
            self._unreachable_pools.discard(pool)
            self._leading_terms.pop(pool, None)
            self._problems.pop(pool, None)
            return False

    def _record_result(
        self, pool: ConnectionPool, term: int, problem: str, is_denied: bool, is_unreachable: bool
    ) -> None:
        with self._condition:
            self._problems[pool] = problem
            (self._denying_pools.add if is_denied else self._denying_pools.discard)(pool)
            (self._unreachable_pools.add if is_unreachable else self._unreachable_pools.discard)(pool)
            if term == 0:
                self._leading_terms.pop(pool, None)
            else:
                self._leading_terms[pool] = term
            for attempt, request_term in self._request_terms.items():
                if request_term < term:
                    attempt.abort()
            self._condition.notify_all()


def _poll_leadership(attempt: Attempt, known_term: int | None) -> LeaderResponse:
    query = "" if known_term is None else f"?known_term={known_term}&wait_s={WATCH_WAIT_S}"
    response = attempt.send_request("GET", f"/v1/leader{query}", None, WATCH_TIMEOUT_S, PADDING_HEADERS)
    body = response.read()
    if response.status == 200:
        return msgspec.json.decode(body, type=LeaderResponse)
    error = msgspec.json.decode(body, type=ErrorResponse)
    raise (AccessDeniedError if error.code is ErrorCode.FORBIDDEN else _UnavailableResponseError)(
        error.message
    )
