"""Takes one direction's payloads from one member of an adjacent stage.

    stopped <-> streaming -> polling (the step is overdue) -> streaming, from the same or another source

The source follows the leader's view, so this is no failure detector. Polling covers what the leader cannot
see, a broken link between two workers or a slow source: the worker asks all members for their position, and
changes its source if it has not reached an announced position one `TIMEOUTS.lag_s` later.
"""

import enum
import math
from typing import NamedTuple

from livestage.protocol.errors import check_invariant
from livestage.protocol.messages import (
    MAIN_STREAM,
    VERIFIED_GENERATION,
    Announce,
    AnnounceRequest,
    Direction,
    StreamPayload,
    Subscribe,
    Unsubscribe,
    View,
)
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.worker.context import StageContext
from livestage.worker.routing import rank_sources


class SubscriptionPhase(enum.Enum):
    STOPPED = "stopped"
    STREAMING = "streaming"
    POLLING = "polling"


class StreamPosition(NamedTuple):
    """A worker has the first `payload_count` payloads of `step`."""

    step: int = 0
    discard_count: int = 0
    payload_count: int = 0
    is_awaited: bool = False
    """The step is running, and lacks a payload of this stream."""
    assigned_sources: tuple[str, ...] = ()
    """In a sharded step, the holders that compute this stream, the best first."""


class Subscription:
    def __init__(self, context: StageContext, direction: Direction, stream: int = MAIN_STREAM) -> None:
        self.phase = SubscriptionPhase.STOPPED
        self.source: str | None = None
        self._source_stage = context.stage + (-1 if direction is Direction.FORWARD else 1)
        self._context = context
        self._outbox = context.outbox
        self._direction = direction
        self._stream = stream
        self._position = StreamPosition()
        self._members: list[str] = []
        self._ranked_sources: list[str] = []
        self._announcements: dict[str, Announce] = {}
        """The answers to the last poll."""
        self._avoided_sources: dict[str, float] = {}
        """Members that delayed a step, each with the time from which a current announcement clears it."""
        self._deadline = math.inf
        self._keepalive_time = -math.inf
        self._poll_count = self._retry_count = 0
        """Polls that nobody answered, and changes of source, in this step."""

    @property
    def is_cut_off(self) -> bool:
        return self._position.is_awaited and max(self._poll_count, self._retry_count) > 1

    def accepts_message(self, sender: str, message: Announce | StreamPayload) -> bool:
        """A new source restarts at the first missing payload, so ignoring other senders loses nothing."""
        return message.source_stage == self._source_stage and sender in self._members

    def handle_view(self, view: View) -> None:
        old_sources, was_usable = self._ranked_sources, self.source in self._ranked_sources
        self._rank_sources(view)
        self._avoided_sources = {n: time for n, time in self._avoided_sources.items() if n in self._members}
        if not set(self._ranked_sources) <= set(old_sources):
            self._keepalive_time = -math.inf
        if self.phase is SubscriptionPhase.STOPPED:
            return
        is_lost = self.source not in (self._ranked_sources if was_usable else self._members)
        if is_lost or not self._retry_count:
            source = self._choose_source()
            if source != self.source:
                if is_lost and self.source in self._members:
                    self._record_switch(source)
                self._subscribe(view, source)

    def handle_announcement(self, sender: str, message: Announce) -> None:
        self._announcements[sender] = message
        is_current = message.step >= self._position.step - 1
        if is_current and self._outbox.now >= self._avoided_sources.get(sender, math.inf):
            del self._avoided_sources[sender]

    def set_position(self, view: View, position: StreamPosition) -> None:
        old, self._position = self._position, position
        is_restart = self.phase is SubscriptionPhase.STOPPED or position.discard_count != old.discard_count
        if is_restart or position.step != old.step:
            self.phase, self._poll_count, self._retry_count = SubscriptionPhase.STREAMING, 0, 0
            self._rank_sources(view)
            self._subscribe(view, self._choose_source(), is_restart)
            return
        if position.assigned_sources != old.assigned_sources:
            self.handle_view(view)
        if position.is_awaited != old.is_awaited:
            self._await_stream(view)

    def stop(self) -> None:
        if self.source is not None:
            self._outbox.send(self.source, Unsubscribe(self._direction, self._stream))
        self.phase, self.source = SubscriptionPhase.STOPPED, None
        self._position, self._deadline = StreamPosition(), math.inf

    def handle_tick(self, view: View) -> None:
        if self._outbox.now < self._deadline:
            if view.is_holder and self._outbox.now >= self._keepalive_time:
                self._send_poll(self._ranked_sources)  # Their connections are open when a step needs them.
        elif self.phase is SubscriptionPhase.POLLING and (suppliers := self._find_suppliers(view)):
            self._replace_source(view, suppliers)
        else:
            is_unanswered = self.phase is SubscriptionPhase.POLLING and not self._announcements
            self._poll_count = self._poll_count + 1 if is_unanswered else 0
            self.phase, self._deadline = SubscriptionPhase.POLLING, self._outbox.now + TIMEOUTS.lag_s
            self._send_poll(self._members)

    def check_invariants(self) -> None:
        check_invariant(self.source is None or self.source in self._members, "a source is a member")
        check_invariant(self._position.is_awaited == (self._deadline < math.inf), "every wait has a deadline")

    def _rank_sources(self, view: View) -> None:
        peers = view.upstream if self._direction is Direction.FORWARD else view.downstream
        self._members, replicas = [peer.name for peer in peers], rank_sources(view, peers)
        self._ranked_sources = [
            name for name in self._position.assigned_sources if name in replicas
        ] or replicas

    def _choose_source(self) -> str | None:
        return min(self._ranked_sources, key=self._avoided_sources.__contains__, default=None)

    def _send_poll(self, names: list[str]) -> None:
        self._announcements, self._keepalive_time = {}, self._outbox.now + TIMEOUTS.trend_s
        for name in names:
            self._outbox.send(name, AnnounceRequest(self._direction, self._stream, self._position.step))

    def _find_suppliers(self, view: View) -> list[str]:
        """Return the members that announced the missing payload, the best first."""
        step, count = self._position.step, self._position.payload_count
        return [
            name
            for name in dict.fromkeys(self._ranked_sources + self._members)
            if (item := self._announcements.get(name)) is not None
            and (item.generation in (view.generation, VERIFIED_GENERATION) or step <= view.head)
            and item.first_step <= step
            and (item.step, item.count) > (step, count)
        ]

    def _replace_source(self, view: View, suppliers: list[str]) -> None:
        """A source that has the payload deferred it or lost a message, so it is asked once more."""
        old, is_first_retry = self.source, self._retry_count == 0
        source = min(suppliers, key=lambda n: ((n == old) != is_first_retry, n in self._avoided_sources))
        if source != old:
            self._record_switch(source)
            announcement = self._announcements.get(old or "")
            if old is not None and not (announcement and announcement.is_waiting_for_input):
                self._avoided_sources[old] = self._outbox.now + TIMEOUTS.trend_s
        self._retry_count += 1
        self._subscribe(view, source)

    def _record_switch(self, source: str | None) -> None:
        self._outbox.log_event("source_switched", step=self._position.step, old=self.source, new=source)
        self._context.report.add_counts(source_switch_count=1)

    def _subscribe(self, view: View, source: str | None, is_restart: bool = True) -> None:
        if self.source not in (None, source):
            self._outbox.send(str(self.source), Unsubscribe(self._direction, self._stream))
        if source is not None:
            message = Subscribe(
                self._source_stage,
                self._direction,
                view.generation,
                self._position.step,
                self._position.payload_count,
                is_restart=is_restart or source != self.source,
                is_overdue=self._retry_count > 0,
                stream=self._stream,
            )
            self._outbox.send(source, message)
        self.source = source
        self._await_stream(view)

    def _await_stream(self, view: View) -> None:
        timeout_s = compute_backoff(
            view.step_time_s + TIMEOUTS.lag_s, self._retry_count // 2, TIMEOUTS.demotion_s
        )
        self.phase = SubscriptionPhase.STREAMING
        self._deadline = self._outbox.now + timeout_s if self._position.is_awaited else math.inf
