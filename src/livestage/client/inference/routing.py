"""Passes each batch from stage to stage, to whichever holders have capacity when the batch is ready.

A stage's result counts once `quorum_size` servers have computed it from the previous stage's result, as in a
training step. They retain the activations until the next stage has a result. So a call that is lost, overdue
or contradicted is repeated on another holder, and only the loss of all copies restarts the batch.
"""

import asyncio
import math
import statistics
import time
from collections import defaultdict, deque
from collections.abc import Collection, Iterable, Sequence
from typing import NamedTuple

from livestage.client.inference.sessions import AttemptError, BusyError, Call, LostCallError, Session
from livestage.protocol.environment import Messenger
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.inference import ActivationSource, InferenceCall
from livestage.protocol.quorum import Hosts, get_servers
from livestage.protocol.records import StepSpec
from livestage.protocol.timeouts import OVERDUE_STEP_FACTOR, TIMEOUTS

MAX_CALL_COUNT = 2
"""Of a holder, which fetches one batch while it computes another."""
MAX_RETAINED_COUNT = 5
"""A holder's batches, including its calls. A slow stage thus stops the earlier ones."""
MAX_LOST_CALL_COUNT = 3
"""Of one batch in one stage. Its source then counts as unreachable, unless it has delivered another."""
DURATION_SAMPLE_COUNT = 32


class Stage:
    def __init__(
        self, messenger: Messenger, index: int, holders: Sequence[str], hosts: Hosts, quorum_size: int
    ) -> None:
        self.index = index
        self.quorum_size = quorum_size
        self.sessions = [Session(messenger, name, index, self.notify_waiters) for name in holders]
        self.durations_s: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self.queue = asyncio.Lock()
        """Batches wait here for capacity. A repeated call does not, since its batch occupies some."""
        self._hosts = hosts
        self._changed = asyncio.Event()

    def count_servers(self, sessions: Iterable[Session]) -> int:
        return len(get_servers((session.name for session in sessions), self._hosts))

    def is_quorum(self, sessions: Iterable[Session]) -> bool:
        return self.count_servers(sessions) >= self.quorum_size

    def list_live_sessions(self) -> list[Session]:
        """Raise the cause if they are no quorum.

        An exception in the build or the load counts as the model's only once a quorum has raised one. So the
        live sessions first complete that call too.
        """
        if self.is_quorum(sessions := [session for session in self.sessions if session.error is None]):
            return sessions
        errors = [session.error for session in self.sessions if session.error is not None]
        raised = [session for session in self.sessions if isinstance(session.error, InvalidInputError)]
        is_confirmed = self.is_quorum(raised)
        if not is_confirmed and any(item.phase <= other.phase for item in sessions for other in raised):
            return sessions
        for error in errors:
            if is_confirmed if isinstance(error, InvalidInputError) else not isinstance(error, AttemptError):
                raise error
        is_busy = any(isinstance(error, BusyError) for error in errors)
        raise (BusyError if is_busy else AttemptError)("; ".join(map(str, errors)))

    def list_other_sessions(self, used: Collection[Session]) -> list[Session]:
        """Return the live ones on other servers than those of `used`."""
        count = self.count_servers(used)
        return [item for item in self.list_live_sessions() if self.count_servers([*used, item]) > count]

    async def wait_for_session(self, used: Collection[Session]) -> Session:
        """Return the least busy one that has capacity, on another server than those of `used`."""
        while True:
            available = [
                item
                for item in self.list_other_sessions(used)
                if item.is_loaded
                and len(item.calls) < MAX_CALL_COUNT
                and len(item.output_ids) < MAX_RETAINED_COUNT
            ]
            if available:
                return min(available, key=lambda session: len(session.calls))
            self._changed.clear()
            await self._changed.wait()

    def notify_waiters(self) -> None:
        self._changed.set()

    def estimate_overdue_s(self, default_s: float) -> float:
        """Return when a call takes unusually long, or `default_s` before the stage's first result."""
        if not self.durations_s:
            return default_s
        return max(TIMEOUTS.demotion_s, OVERDUE_STEP_FACTOR * statistics.median(self.durations_s))


class _Quorum(NamedTuple):
    result: bytes
    """The digest of the activations, or the last stage's results."""
    calls: Sequence[Call]


_NO_INPUT = _Quorum(b"", ())
_MODEL_ERROR = b""
"""The vote of a call in which the model raised an exception. No result is empty."""


class _InputLostError(Exception):
    """No live session has the previous stage's activations."""


async def run_batch(stages: Sequence[Stage], step: int, spec: StepSpec, batch: bytes) -> bytes:
    """Return the last stage's results."""
    index, quorum = 0, _NO_INPUT
    while index < len(stages):
        hop = _Hop(stages[index], step, spec, batch if index in (0, len(stages) - 1) else b"", quorum)
        try:
            index, quorum = index + 1, await hop.collect_quorum()
        except _InputLostError:
            index, quorum = 0, _NO_INPUT
        _release_outputs(call for call in (*hop.inputs.calls, *hop.calls) if call not in quorum.calls)
    _release_outputs(quorum.calls)
    return quorum.result


def _release_outputs(calls: Iterable[Call]) -> None:
    for call in calls:
        call.session.release_output(call.request_id)


def _list_sessions(calls: Iterable[Call]) -> list[Session]:
    return [call.session for call in calls]


class _Hop:
    """One batch in one stage."""

    def __init__(self, stage: Stage, step: int, spec: StepSpec, batch: bytes, inputs: _Quorum) -> None:
        self.inputs = inputs
        self.calls: list[Call] = []
        self._stage = stage
        self._step = step
        self._spec = spec
        self._batch = batch
        self._running: dict[Call, Session] = {}
        """With the sender of each call's input, which in the first stage is its own session."""
        self._voters: list[Session] = []
        self._votes: dict[bytes, list[Call]] = defaultdict(list)
        """By result. It omits the calls that received other activations than those of `inputs`."""
        self._lost_count = 0

    async def collect_quorum(self) -> _Quorum:
        stage = self._stage
        async with stage.queue:
            while not stage.is_quorum(used := _list_sessions(self.calls)):
                self._start_call(await stage.wait_for_session(used))
        while True:
            if self._running:
                results = [call.result for call in self._running]
                await asyncio.wait(results, timeout=TIMEOUTS.silence_s, return_when=asyncio.FIRST_COMPLETED)
            else:
                await asyncio.sleep(TIMEOUTS.tick_s)  # A session is still loading.
            for call in [call for call in self._running if call.result.done()]:
                self._handle_result(call, self._running.pop(call))
            quorum = max(
                map(_Quorum._make, self._votes.items()),
                key=lambda group: stage.count_servers(_list_sessions(group.calls)),
                default=_NO_INPUT,
            )
            if stage.is_quorum(_list_sessions(quorum.calls)):
                if isinstance(error := quorum.calls[0].result.result(), LivestageError):
                    raise error
                self._close_outvoted_sessions(quorum)
                return quorum
            self._start_missing_calls(quorum.calls)

    def _list_sources(self) -> list[Call]:
        sources = [call for call in self.inputs.calls if call.session.error is None]
        if self.inputs.calls and not sources:
            raise _InputLostError
        return sources

    def _start_call(self, session: Session) -> None:
        """The calls alternate between the copies of their input."""
        sender, reference = session, None
        if sources := self._list_sources():
            source = sources[len(self.calls) % len(sources)]
            sender, reference = source.session, ActivationSource(source.session.name, source.request_id)
        timeout_s = self._stage.estimate_overdue_s(TIMEOUTS.trend_s) * 2**self._lost_count
        call = session.start_call(
            InferenceCall.FORWARD,
            self._batch,
            timeout_s,
            version=self._step,
            spec=self._spec,
            source=reference,
        )
        self.calls.append(call)
        self._running[call] = sender

    def _start_missing_calls(self, agreeing: Sequence[Call]) -> None:
        """A slow holder keeps its calls, and so gets no further ones."""
        stage = self._stage
        self._list_sources()  # It raises if the running calls wait for an input that is lost.
        overdue_s = stage.estimate_overdue_s(math.inf) * max(1, len(self._running) - stage.quorum_size + 1)
        expected = _list_sessions(agreeing) + [
            call.session for call in self._running if time.monotonic() - call.start_time < overdue_s
        ]
        while not stage.is_quorum(expected):
            occupied, tried = self._voters + _list_sessions(self._running), _list_sessions(self.calls)
            candidates = [item for item in stage.list_other_sessions(expected) if item not in occupied]
            if not candidates and not self._running:
                names = sorted(session.name for session in self._voters)
                raise AttemptError(
                    f"{names} disagree on batch {self._spec.step} in stage {stage.index}: a server is "
                    "faulty, or the model's output in evaluation mode depends on earlier batches"
                )
            if not (loaded := [item for item in candidates if item.is_loaded]):
                return
            expected.append(min(loaded, key=lambda item: (item in tried, len(item.calls))))
            self._start_call(expected[-1])

    def _handle_result(self, call: Call, sender: Session) -> None:
        if isinstance(result := call.result.result(), InvalidInputError):
            result = _MODEL_ERROR
        if not isinstance(result, LivestageError):
            sender.delivery_time = time.monotonic()
            self._stage.durations_s.append(sender.delivery_time - call.start_time)
            self._voters.append(call.session)
            if call.input_digest == self.inputs.result:
                self._votes[bytes(result)].append(call)
            return
        _release_outputs([call])
        if not isinstance(result, AttemptError):
            raise result
        self._lost_count += isinstance(result, LostCallError)
        if self._lost_count >= MAX_LOST_CALL_COUNT and sender.delivery_time < self.calls[0].start_time:
            sender.close(result)

    def _close_outvoted_sessions(self, quorum: _Quorum) -> None:
        for call in [call for calls in self._votes.values() for call in calls if call not in quorum.calls]:
            call.session.close(AttemptError(f"{call.description} returned another result than its quorum"))
