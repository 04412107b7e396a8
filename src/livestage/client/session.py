"""Sends idempotent requests to whichever coordinator leads, and repeats them until a deadline."""

import http
import math
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, suppress
from typing import BinaryIO, TypeVar
from urllib.parse import urlencode

import msgspec
from urllib3 import BaseHTTPResponse

from livestage.client.connection import Attempt, ConnectionPool
from livestage.client.errors import AccessDeniedError, BackpressureError, ConflictError, UnavailableError
from livestage.client.leader import WATCH_TIMEOUT_S, LeaderTracker
from livestage.protocol.api import PEER_READS_HEADER, ErrorCode, ErrorResponse
from livestage.protocol.digests import Buffer
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.nodes import ClientConfig, CoordinatorEndpoint
from livestage.transport.identity import create_client_context

T = TypeVar("T")

RESPONSE_TIMEOUT_S = 10.0
"""An attempt fails after this long without a byte, beyond the time that the server may hold it."""
MIN_ATTEMPT_S = 1.0
FIRST_RETRY_DELAY_S = 0.01
MAX_RETRY_DELAY_S = 0.1
BACKPRESSURE_RETRY_DELAY_S = 0.25

_FINAL_ERRORS: dict[ErrorCode, type[LivestageError]] = {
    ErrorCode.INVALID_INPUT: InvalidInputError,
    ErrorCode.NOT_FOUND: InvalidInputError,
    ErrorCode.TOO_LARGE: InvalidInputError,
    ErrorCode.CONFLICT: ConflictError,
    ErrorCode.FORBIDDEN: AccessDeniedError,
}


def compute_deadline(timeout_s: float | None) -> float:
    return math.inf if timeout_s is None else time.monotonic() + timeout_s


class ApiSession:
    def __init__(self, config: ClientConfig) -> None:
        self._tracker = LeaderTracker(config.coordinators, create_client_context(config.tls))

    def list_coordinators(self) -> tuple[CoordinatorEndpoint, ...]:
        return tuple(pool.endpoint for pool in self._get_pools().values())

    def discover_coordinators(self) -> tuple[CoordinatorEndpoint, ...]:
        """Like `list_coordinators`, after a search for the leader, in which each names the others."""
        with suppress(UnavailableError), self._tracker.start_attempt(compute_deadline(WATCH_TIMEOUT_S)):
            pass
        return self.list_coordinators()

    def close(self) -> None:
        self._tracker.close()

    def send_request(
        self,
        method: str,
        path: str,
        read_response: Callable[[BaseHTTPResponse], T],
        *,
        deadline: float,
        query: Mapping[str, object] | None = None,
        body: Buffer | BinaryIO | None = None,
        wait_s: float = 0.0,
        coordinator: str | None = None,
    ) -> T:
        """Return `read_response` of the first successful response. The server may hold it for `wait_s`.

        The request goes to `coordinator`, which reads only its own log, or else to the leader.
        """
        target = f"{path}?{urlencode(query)}" if query else path
        headers = {PEER_READS_HEADER: "true"} if coordinator is None else {}
        retry_delay_s = FIRST_RETRY_DELAY_S
        first_attempt_deadline = time.monotonic() + MIN_ATTEMPT_S
        while True:
            failure: LivestageError
            try:
                with self._start_attempt(coordinator, max(deadline, first_attempt_deadline)) as attempt:
                    remaining_s = max(deadline - time.monotonic(), MIN_ATTEMPT_S)
                    timeout_s = min(remaining_s, RESPONSE_TIMEOUT_S) + wait_s
                    response = attempt.send_request(method, target, body, timeout_s, headers)
                    if response.status == http.HTTPStatus.OK:
                        return read_response(response)
                    error = _read_error(response)
            except OSError as cause:
                failure = UnavailableError(
                    f"{method} {path} got no response from {coordinator or 'the leader'}: {cause}"
                )
            else:
                if error.code in _FINAL_ERRORS:
                    raise _FINAL_ERRORS[error.code](error.message)
                is_full = error.code is ErrorCode.BACKPRESSURE
                failure = (BackpressureError if is_full else UnavailableError)(error.message)
            delay_s = BACKPRESSURE_RETRY_DELAY_S if isinstance(failure, BackpressureError) else retry_delay_s
            if time.monotonic() + delay_s >= deadline:
                raise type(failure)(f"{failure}{'' if coordinator else self._tracker.describe_problems()}")
            time.sleep(delay_s)
            retry_delay_s = min(2 * retry_delay_s, MAX_RETRY_DELAY_S)

    def _start_attempt(self, coordinator: str | None, deadline: float) -> AbstractContextManager[Attempt]:
        if coordinator is None:
            return self._tracker.start_attempt(deadline)
        if coordinator not in self._get_pools():
            self.discover_coordinators()
        if coordinator not in (pools := self._get_pools()):
            raise InvalidInputError(f"coordinator = {coordinator!r}: expected one of {list(pools)}")
        return pools[coordinator].start_attempt()

    def _get_pools(self) -> dict[str, ConnectionPool]:
        return {pool.endpoint.name: pool for pool in self._tracker.pools}


def _read_error(response: BaseHTTPResponse) -> ErrorResponse:
    body = response.read()
    try:
        return msgspec.json.decode(body, type=ErrorResponse)
    except msgspec.DecodeError:
        return ErrorResponse(ErrorCode.UNAVAILABLE, f"HTTP {response.status}: {body[:200]!r}")
