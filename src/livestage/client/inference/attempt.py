"""One attempt: it opens sessions, pins one step until each has copied its weights, and runs the batches.

It continues while every stage has a quorum of sessions. All results are of that step.
"""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Sequence

from livestage.client.api_client import ApiClient
from livestage.client.errors import UnavailableError
from livestage.client.inference.routing import Stage, run_batch
from livestage.client.inference.sessions import AttemptError, Session
from livestage.protocol.errors import LivestageError
from livestage.protocol.inference import InferenceCall, InferenceOptions, InferenceResponse
from livestage.protocol.messages import Message, PinRelease, PinRequest, PinResponse
from livestage.protocol.quorum import Hosts
from livestage.protocol.records import StepSpec
from livestage.protocol.timeouts import TIMEOUTS
from livestage.transfer.export import IDLE_HEAD_S, MAX_LEAD_STEPS
from livestage.transport.environment import AsyncioEnvironment

MAX_COMPLETE_PIN_ATTEMPTS = 8
"""Afterwards a step suffices that a quorum of each stage has pinned."""


class Attempt:
    """Create and use it on the event loop of `environment`."""

    def __init__(
        self,
        client: ApiClient,
        environment: AsyncioEnvironment,
        holders: Sequence[Sequence[str]],
        hosts: Hosts,
        quorum_size: int,
        head: int,
        timeout_s: float,
    ) -> None:
        self.step = self._head = head
        self._stages = [
            Stage(environment, index, names, hosts, quorum_size) for index, names in enumerate(holders)
        ]
        self._sessions = {session.name: session for stage in self._stages for session in stage.sessions}
        self._client = client
        self._environment = environment
        self._timeout_s = timeout_s
        self._head_time = time.monotonic()
        self._pin_time = math.inf
        """When the pins are requested again."""
        self._task: asyncio.Task[object] | None = None
        environment.set_message_handler(self._handle_message)

    def list_failed_holders(self) -> list[str]:
        return [name for name, session in self._sessions.items() if session.error is not None]

    async def run_batches(
        self, revision_number: int, options: InferenceOptions, batches: Sequence[tuple[StepSpec, bytes]]
    ) -> list[bytes]:
        self._task = asyncio.current_task()
        async with asyncio.TaskGroup() as group:
            background = [group.create_task(self._poll_holders()), group.create_task(self._poll_status())]
            await self._open_sessions(revision_number, options)
            await self._pin_step()
            background += [group.create_task(self._load_step(item)) for item in self._list_live_sessions()]
            results = await asyncio.gather(
                *(group.create_task(run_batch(self._stages, self.step, *batch)) for batch in batches)
            )
            for task in background:
                task.cancel()
        return results

    async def close_sessions(self) -> None:
        if self._task is not None and self._task.cancel():  # The caller's thread was interrupted.
            await asyncio.wait([self._task])
        for session in self._sessions.values():
            session.close(AttemptError("the attempt has ended"))
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(TIMEOUTS.silence_s):
                for name, session in self._sessions.items():
                    if self._environment.get_peer_error(name) is None:
                        await session.close_confirmed.wait()

    def _list_live_sessions(self) -> list[Session]:
        return [session for session in self._sessions.values() if session.error is None]

    def _list_stages_without_quorum(self, is_ready: Callable[[Session], bool]) -> list[int]:
        return [
            item.index
            for item in self._stages
            if not item.is_quorum(filter(is_ready, item.list_live_sessions()))
        ]

    async def _open_sessions(self, revision_number: int, options: InferenceOptions) -> None:
        """Once each stage has a quorum, the other holders get as long again. A late one misses the pin."""
        start_time, deadline = time.monotonic(), math.inf
        calls = [
            session.start_call(InferenceCall.OPEN, revision_number=revision_number, options=options)
            for session in self._sessions.values()
        ]
        while calls and (now := time.monotonic()) < deadline:
            await asyncio.wait([call.result for call in calls], timeout=TIMEOUTS.tick_s)
            for call in [call for call in calls if call.result.done()]:
                calls.remove(call)
                if isinstance(error := call.result.result(), LivestageError):
                    call.session.close(error)
                else:
                    call.session.is_open = True
            if not self._list_stages_without_quorum(lambda session: session.is_open):
                deadline = min(deadline, now + max(TIMEOUTS.demotion_s, now - start_time))
        for call in calls:
            call.session.close(AttemptError(f"{call.description} is late"))

    async def _pin_step(self) -> None:
        """Ask for the head. If a holder has passed it, ask for a later step, further ahead each time."""
        await self._refresh_status()
        self._choose_step(self._head)
        deadline, miss_count = time.monotonic() + self._timeout_s, 0
        while True:
            await asyncio.sleep(TIMEOUTS.tick_s)
            unpinned = self._list_stages_without_quorum(lambda session: session.offered_step == self.step)
            if miss_count < MAX_COMPLETE_PIN_ATTEMPTS:
                is_missed = not all(map(self._can_pin_step, self._list_live_sessions()))
            else:
                is_missed = bool(self._list_stages_without_quorum(self._can_pin_step))
            if not is_missed and not unpinned:
                return
            if time.monotonic() >= deadline:
                raise UnavailableError(
                    f"no quorum of stages {unpinned} pinned step {self.step} within {self._timeout_s:g} s"
                )
            await self._refresh_status()
            if is_missed:
                self._choose_step(self._head + min(MAX_LEAD_STEPS, 1 << miss_count))
                miss_count += 1
            elif self.step > self._head and time.monotonic() - self._head_time >= IDLE_HEAD_S:
                self._choose_step(self._head)

    def _can_pin_step(self, session: Session) -> bool:
        return (session.offered_step or 0) <= self.step

    def _choose_step(self, step: int) -> None:
        self.step = step
        for session in self._sessions.values():
            session.offered_step = None
        self._request_pins()

    def _request_pins(self) -> None:
        """A holder has one lease for each client, so this also releases any other step."""
        self._pin_time = time.monotonic() + TIMEOUTS.retry_s
        for session in self._list_live_sessions():
            if not session.is_loaded:
                self._environment.send(session.name, PinRequest(session.stage, self.step))

    async def _load_step(self, session: Session) -> None:
        """A holder that is behind joins once it has reached the step."""
        deadline = time.monotonic() + self._timeout_s
        while session.error is None and session.offered_step != self.step:
            if not self._can_pin_step(session) or time.monotonic() >= deadline:
                session.close(AttemptError(f"{session.name} did not pin step {self.step}"))
            await asyncio.sleep(TIMEOUTS.tick_s)
        if session.error is not None:
            return
        result = await session.start_call(InferenceCall.LOAD, version=self.step).result
        if isinstance(result, LivestageError):
            session.close(result)
        else:
            session.is_loaded = True
            self._environment.send(session.name, PinRelease())
            self._stages[session.stage].notify_waiters()

    def _handle_message(self, sender: str, message: Message) -> None:
        if (session := self._sessions.get(sender)) is None:
            return
        if isinstance(message, InferenceResponse):
            session.handle_response(message)
        elif isinstance(message, PinResponse) and message.stage == session.stage:
            session.offered_step = message.version
            self._advance_head(message.version)  # Holders offer committed versions only.

    def _advance_head(self, head: int) -> None:
        if head > self._head:
            self._head, self._head_time = head, time.monotonic()

    async def _poll_holders(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.retry_s)
            for session in self._list_live_sessions():
                if (error := self._environment.get_peer_error(session.name)) is not None:
                    session.close(AttemptError(f"the connection to {session.name} failed: {error}"))
                else:
                    session.poll_holder(self._timeout_s)
            if time.monotonic() >= self._pin_time:
                self._request_pins()

    async def _poll_status(self) -> None:
        while True:
            await asyncio.sleep(TIMEOUTS.demotion_s)
            await self._refresh_status()

    async def _refresh_status(self) -> None:
        """The passes continue while no coordinator leads."""
        with contextlib.suppress(UnavailableError):
            status = await asyncio.to_thread(self._client.get_status, TIMEOUTS.silence_s)
            if len(status.stages) != len(self._stages):
                raise AttemptError("the job has a new split")
            self._advance_head(status.head)
            for session in self._list_live_sessions():
                stage = status.stages[session.stage]
                if session.name not in stage.holders + stage.learners:
                    problem = f"{session.name} is no longer a live member of stage {session.stage}"
                    session.close(AttemptError(problem))
