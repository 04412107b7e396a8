"""A client's sessions on holders. A call ends with its response, or with the failure of its session."""

import asyncio
import itertools
import math
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from livestage.client.errors import UnavailableError
from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Messenger
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inference import InferenceCall, InferenceOutcome, InferenceRequest, InferenceResponse
from livestage.protocol.messages import PinRelease


class AttemptError(LivestageError):
    """Another holder or another attempt can succeed."""


class BusyError(AttemptError):
    pass


class LostCallError(AttemptError):
    """A message did not arrive. The session is intact."""


_SESSION_ERROR_TYPES = {InferenceOutcome.BUSY: BusyError, InferenceOutcome.INTERRUPTED: AttemptError}


@dataclass(eq=False)
class Call:
    session: "Session"
    request_id: int
    description: str
    start_time: float
    input_deadline: float
    """Afterwards, a call that the holder does not list as active is lost."""
    result: "asyncio.Future[Buffer | LivestageError]"
    input_digest: bytes = b""


class Session:
    """Use it on the event loop of `messenger`. `on_change` follows each call's end and each release."""

    def __init__(self, messenger: Messenger, name: str, stage: int, on_change: Callable[[], None]) -> None:
        self.name = name
        self.stage = stage
        self.is_open = self.is_loaded = False
        self.offered_step: int | None = None
        """The version that the holder has pinned for this client."""
        self.error: LivestageError | None = None
        """Why the session has ended."""
        self.delivery_time = -math.inf
        """When a call last succeeded whose input came from this holder, or to it in the first stage."""
        self.calls: dict[int, Call] = {}
        self.output_ids: set[int] = set()
        """The `FORWARD` calls whose activations the holder retains, or will once they have finished."""
        self.close_confirmed = asyncio.Event()
        self._messenger = messenger
        self._on_change = on_change
        self._request_ids = itertools.count(1)
        self._poll_times: dict[int, float] = {}
        self._close_id: int | None = None
        self._open_request: InferenceRequest | None = None

    @property
    def phase(self) -> int:
        """The number of its `OPEN` and `LOAD` calls that have succeeded."""
        return self.is_open + self.is_loaded

    def start_call(
        self, call: InferenceCall, payload: Buffer = b"", input_timeout_s: float = 0.0, **fields: Any
    ) -> Call:
        request_id, now = self._send_request(call, payload, **fields), time.monotonic()
        description = f"the {call.value} call of stage {self.stage} on {self.name}"
        self.calls[request_id] = Call(
            self, request_id, description, now, now + input_timeout_s, asyncio.Future()
        )
        if call is InferenceCall.FORWARD:
            self.output_ids.add(request_id)
        return self.calls[request_id]

    def release_output(self, request_id: int) -> None:
        """The next request or poll tells the holder."""
        self.output_ids.discard(request_id)
        self._on_change()

    def poll_holder(self, timeout_s: float) -> None:
        """A poll follows the calls on one connection, so its answer shows which of them were lost."""
        now = time.monotonic()
        if call := next((call for call in self.calls.values() if now - call.start_time >= timeout_s), None):
            self.close(UnavailableError(f"{call.description} did not return within {timeout_s:g} s"), call)
            return
        if self._open_request is not None and self._open_request.request_id in self.calls:
            # A slow dial drops it. A holder that has it ignores the repeat.
            self._messenger.send(self.name, self._open_request)
        self._poll_times[self._send_request(InferenceCall.POLL)] = now

    def handle_response(self, response: InferenceResponse) -> None:
        call, poll_time = self.calls.get(response.request_id), self._poll_times.pop(response.request_id, None)
        if response.request_id == self._close_id:
            self.close_confirmed.set()
        elif response.outcome in _SESSION_ERROR_TYPES:
            subject = (
                f"the session of stage {self.stage} on {self.name}" if call is None else call.description
            )
            self.close(_SESSION_ERROR_TYPES[response.outcome](f"{subject} failed: {response.error}"), call)
        elif call is not None:
            call.input_digest = response.input_digest
            if response.outcome is InferenceOutcome.MODEL_ERROR:
                self._finish_call(call, InvalidInputError(f"{call.description} failed: {response.error}"))
            else:
                self._finish_call(call, response.payload)
        elif poll_time is not None:
            for call in list(self.calls.values()):
                is_overdue = call.request_id < response.request_id and call.input_deadline <= poll_time
                if is_overdue and call.request_id not in response.active_ids:
                    self._finish_call(call, LostCallError(f"a message of {call.description} was lost"))

    def close(self, error: LivestageError, failed_call: Call | None = None) -> None:
        """The other calls can be repeated. A holder that this does not reach lets the session expire."""
        if self.error is None:
            self.error = error
            for call in list(self.calls.values()):
                self._finish_call(call, error if call is failed_call else AttemptError(str(error)))
            self._messenger.send(self.name, PinRelease())
            self._close_id = self._send_request(InferenceCall.CLOSE)
            self._on_change()

    def _finish_call(self, call: Call, result: Buffer | LivestageError) -> None:
        del self.calls[call.request_id]
        if not call.result.cancelled():
            call.result.set_result(result)
        self._on_change()

    def _send_request(self, call: InferenceCall, payload: Buffer = b"", **fields: Any) -> int:
        request_id, needed_ids = next(self._request_ids), tuple(self.output_ids | self.calls.keys())
        request = InferenceRequest(request_id, call, memoryview(payload), needed_ids, self.stage, **fields)
        if call is InferenceCall.OPEN:
            self._open_request = request
        self._messenger.send(self.name, request)
        return request_id
