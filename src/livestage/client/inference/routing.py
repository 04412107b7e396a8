"""Passes each batch from stage to stage, to whichever holder has capacity when the batch is ready.

The previous holder retains a batch's activations until the next stage has returned a result. So a lost or
overdue call is repeated on another holder, and only the loss of the activations restarts the batch.
"""

import asyncio
import math
import statistics
import time
from collections import deque
from collections.abc import Sequence

from livestage.client.inference.sessions import AttemptError, BusyError, Call, LostCallError, Session
from livestage.protocol.digests import Buffer
from livestage.protocol.environment import Messenger
from livestage.protocol.errors import LivestageError
from livestage.protocol.inference import ActivationSource, InferenceCall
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
    def __init__(self, messenger: Messenger, index: int, holders: Sequence[str]) -> None:
        self.index = index
        self._changed = asyncio.Event()
        self.sessions = [Session(messenger, name, index, self.notify_waiters) for name in holders]
        self.durations_s: deque[float] = deque(maxlen=DURATION_SAMPLE_COUNT)
        self._queue = asyncio.Lock()

    def list_live_sessions(self) -> list[Session]:
        """Raise the cause if there is none."""
        if sessions := [session for session in self.sessions if session.error is None]:
            return sessions
        errors = [session.error for session in self.sessions if session.error is not None]
        for error in errors:
            if not isinstance(error, AttemptError):
                raise error
        is_busy = any(isinstance(error, BusyError) for error in errors)
        raise (BusyError if is_busy else AttemptError)("; ".join(map(str, errors)))

    def list_unused_sessions(self, calls: Sequence[Call]) -> list[Session]:
        used = {call.session for call in calls}
        return [session for session in self.list_live_sessions() if session.is_loaded and session not in used]

    async def wait_for_session(self, earlier_calls: Sequence[Call]) -> Session:
        """Return the least busy one with capacity, if possible one that had none of `earlier_calls`."""
        async with self._queue:
            while True:
                available = [
                    session
                    for session in self.list_unused_sessions(earlier_calls) or self.list_unused_sessions(())
                    if len(session.calls) < MAX_CALL_COUNT and len(session.output_ids) < MAX_RETAINED_COUNT
                ]
                if available:
                    return min(available, key=_count_calls)
                self._changed.clear()
                await self._changed.wait()

    def notify_waiters(self) -> None:
        self._changed.set()

    def estimate_overdue_s(self, default_s: float) -> float:
        """Return when a call takes unusually long, or `default_s` before the stage's first result."""
        if not self.durations_s:
            return default_s
        return max(TIMEOUTS.demotion_s, OVERDUE_STEP_FACTOR * statistics.median(self.durations_s))


def _count_calls(session: Session) -> int:
    return len(session.calls)


def _release_output(call: Call | None) -> None:
    if call is not None:
        call.session.release_output(call.request_id)


async def run_batch(stages: Sequence[Stage], step: int, spec: StepSpec, batch: bytes) -> Buffer:
    """Return the last stage's results."""
    source: Call | None = None
    while True:
        index = 0 if source is None else source.session.stage + 1
        is_last = index == len(stages) - 1
        call = await _run_stage(stages[index], step, spec, batch if is_last or index == 0 else b"", source)
        _release_output(source)
        source = call
        if is_last and call is not None and not isinstance(result := call.result.result(), LivestageError):
            _release_output(call)
            return result


async def _run_stage(
    stage: Stage, step: int, spec: StepSpec, batch: bytes, source: Call | None
) -> Call | None:
    """Return the first call that succeeds, or `None` if the activations of `source` are lost."""
    calls: list[Call] = []
    running: list[Call] = []
    lost_count = 0
    while True:
        session: Session | None = None
        if not running:
            session = await stage.wait_for_session(calls)
        elif time.monotonic() - running[-1].start_time >= stage.estimate_overdue_s(math.inf) * len(running):
            # A slow holder keeps its calls, and so gets no further ones.
            session = min(stage.list_unused_sessions(calls), key=_count_calls, default=None)
        if source is not None and source.session.error is not None:
            for call in running:
                _release_output(call)
            return None
        if session is not None:
            reference = None if source is None else ActivationSource(source.session.name, source.request_id)
            input_timeout_s = stage.estimate_overdue_s(TIMEOUTS.trend_s) * 2**lost_count
            call = session.start_call(
                InferenceCall.FORWARD, batch, input_timeout_s, version=step, spec=spec, source=reference
            )
            calls.append(call)
            running.append(call)
        await asyncio.wait(
            [call.result for call in running],
            timeout=TIMEOUTS.silence_s,
            return_when=asyncio.FIRST_COMPLETED,
        )
        for call in [call for call in running if call.result.done()]:
            running.remove(call)
            sender = (source or call).session
            if not isinstance(error := call.result.result(), LivestageError):
                sender.delivery_time = time.monotonic()
                stage.durations_s.append(sender.delivery_time - call.start_time)
                for other in running:
                    _release_output(other)
                return call
            _release_output(call)
            if not isinstance(error, AttemptError):
                raise error
            lost_count += isinstance(error, LostCallError)
            if lost_count >= MAX_LOST_CALL_COUNT and sender.delivery_time < calls[0].start_time:
                sender.close(error)
