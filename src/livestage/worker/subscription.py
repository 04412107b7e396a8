"""Takes one direction's payloads from one member of an adjacent stage.

    stopped <-> streaming -> polling (the step is overdue) -> streaming, from the same or another source

The source follows the leader's view. Two rules cover what the leader cannot see:

- A broken link. A holder probes a source that sends nothing while a payload is awaited. If the answer
  is overdue, it asks the other members for their position, and changes to one that has the payload.
- A slow source or a lost message. In an overdue step, the worker polls all members, and changes its source
  if it has not reached an announced position one `TIMEOUTS.lag_s` later. It keeps a source that is still
  delivering, since on a saturated link a second copy of the stream would only delay the first.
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
    Peer,
    StreamPayload,
    Subscribe,
    Unsubscribe,
    View,
)
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.protocol.timeouts import TIMEOUTS, compute_backoff
from livestage.worker.context import StageContext
from livestage.worker.link_probes import PROBE_INTERVAL_S, TRAILING_PROBE_INTERVAL_S, LinkProbes
from livestage.worker.routing import count_parallel_sources, get_replica_index, rank_sources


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
    def __init__(
        self,
        context: StageContext,
        direction: Direction,
        stream: int = MAIN_STREAM,
        slot: int = 0,
        other_slot: "Subscription | None" = None,
    ) -> None:
        """It shares with `other_slot` what either has observed of the sources."""
        self.phase = SubscriptionPhase.STOPPED
        self.source: str | None = None
        self._source_stage = context.stage + (-1 if direction is Direction.FORWARD else 1)
        self._context = context
        self._outbox = context.outbox
        self._direction = direction
        self._stream = stream
        self._slot = slot
        self._position = StreamPosition()
        self._senders: list[str] = []
        """The members that have a subscription: `source`, and any that races with it."""
        self._members: list[str] = []
        self._replicas: list[str] = []
        self._ranked_sources: list[str] = []
        self._announcements: dict[str, Announce] = {}
        """The answers to the last poll."""
        self._avoided_sources: dict[str, float] = other_slot._avoided_sources if other_slot else {}
        """Members that delayed a step, each with the time from which a current announcement clears it."""
        self._deadline = math.inf
        self._poll_time = -math.inf
        self._poll_count = self._retry_count = 0
        """Polls that nobody answered, and changes of source, in this step."""
        self._probes: LinkProbes = other_slot._probes if other_slot else LinkProbes()
        self._is_holder = self._is_first_step = self._is_probe_scheduled = self._is_link_broken = False
        self._probe_time, self._probe_interval_s = math.inf, PROBE_INTERVAL_S
        self._probe_start_time = -math.inf
        """Probes pause during a handoff in a busy job, where a false switch would overload a source."""

    @property
    def has_reached_stage(self) -> bool:
        """Whether a holder of the adjacent stage answers. True while that stage has no usable member."""
        sources = self._replicas
        return not sources or any(self._probes.is_reachable(name, self._outbox.now) for name in sources)

    @property
    def is_cut_off(self) -> bool:
        return self._position.is_awaited and max(self._poll_count, self._retry_count) > 1

    @property
    def has_silent_sources(self) -> bool:
        """Whether none of the holders that compute this shard's awaited stream answers."""
        names, now = self._position.assigned_sources, self._outbox.now
        return (
            self._position.is_awaited
            and bool(names)
            and all(self._probes.is_silent(name, now) for name in names)
        )

    def poll_stage(self) -> None:
        self._request_announcements(self._replicas)

    def has_answer_since(self, start_time: float) -> bool:
        """Like `has_reached_stage`, but only an answer after `start_time` counts."""
        return not self._replicas or bool(self.list_answering_holders(start_time))

    def list_answering_holders(self, start_time: float) -> list[str]:
        times = self._probes.answer_times
        return [name for name in self._replicas if times.get(name, -math.inf) > start_time]

    def accepts_message(self, sender: str, message: Announce | StreamPayload) -> bool:
        """A new source restarts at the first missing payload, so ignoring other senders loses nothing."""
        return message.source_stage == self._source_stage and sender in self._members

    def handle_view(self, view: View) -> None:
        old_sources, was_usable = self._ranked_sources, self.source in self._ranked_sources
        self._rank_sources(view)
        for name in self._avoided_sources.keys() - self._members:
            del self._avoided_sources[name]
        self._probes.retain_members(self._members)
        self._is_holder = view.is_holder
        is_leading = self._stream != MAIN_STREAM or (
            get_replica_index(view) < QUORUM_SIZE and not self._position.assigned_sources
        )
        # During a handoff, a source's answer can be queued behind a copy or a further holder's streams.
        is_steady = not any(peer.is_draining for peer in view.members + self._get_peers(view))
        is_sharded = self._stream != MAIN_STREAM or (view.head_commit and view.head_commit.spec.is_sharded)
        if not (is_steady or is_sharded) and view.step_period_s < 2 * view.step_time_s:
            self._probe_start_time = self._outbox.now + TIMEOUTS.demotion_s
        self._is_first_step = view.step_time_s == 0 and view.head == 0
        self._probe_interval_s = PROBE_INTERVAL_S if is_leading and is_steady else TRAILING_PROBE_INTERVAL_S
        self._schedule_probe()
        if not set(self._ranked_sources) <= set(old_sources):
            self._poll_time = -math.inf
        if self.phase is SubscriptionPhase.STOPPED:
            return
        is_lost = self.source not in (self._ranked_sources if was_usable else self._members)
        if is_lost or not self._retry_count:
            source = self._choose_source()
            if source != self.source and not self._should_keep_source(view):
                if is_lost and self.source in self._members:
                    self._record_switch(source)
                self._subscribe(view, source)

    def record_payload(self, sender: str) -> None:
        self._probes.record_payload(sender, self._outbox.now)
        if sender == self.source:
            self._postpone_probe()

    def handle_announcement(self, view: View, sender: str, message: Announce) -> None:
        self._probes.record_answer(sender, self._outbox.now, view.step_time_s or TIMEOUTS.demotion_s)
        self._is_link_broken &= sender != self.source
        self._announcements[sender] = message
        is_current = message.step >= self._position.step - 1
        if is_current and self._outbox.now >= self._avoided_sources.get(sender, math.inf):
            del self._avoided_sources[sender]
        if self._is_link_broken and self.source is not None and sender in self._find_suppliers(view):
            self._avoided_sources.setdefault(self.source, self._outbox.now)
            self._record_switch(sender)
            self._retry_count += 1
            self._subscribe(view, sender)

    def set_position(self, view: View, position: StreamPosition) -> None:
        old, self._position = self._position, position
        is_restart = self.phase is SubscriptionPhase.STOPPED or position.discard_count != old.discard_count
        if is_restart or position.step != old.step:
            self.phase, self._poll_count, self._retry_count = SubscriptionPhase.STREAMING, 0, 0
            self._rank_sources(view)
            self._probes.decay_timeout()
            self._subscribe(view, self._choose_source(), is_restart)
            return
        if position.assigned_sources != old.assigned_sources:
            self.handle_view(view)
        if position.is_awaited != old.is_awaited:
            self._await_stream(view)

    def stop(self) -> None:
        self._replace_senders([])
        self.phase, self.source = SubscriptionPhase.STOPPED, None
        self._position, self._deadline = StreamPosition(), math.inf
        self._is_link_broken = False

    def handle_tick(self, view: View) -> None:
        if self._outbox.now < self._deadline:
            interval_s = TIMEOUTS.trend_s if view.is_holder else TIMEOUTS.silence_s
            if self._outbox.now - self._poll_time >= (
                interval_s if self.has_reached_stage else TIMEOUTS.lag_s
            ):
                # Their connections are then open when a step needs them.
                self._send_poll(self._replicas if self._stream == MAIN_STREAM else self._ranked_sources)
        elif self.phase is SubscriptionPhase.POLLING and (suppliers := self._find_suppliers(view)):
            if self.source is None or not self._probes.is_delivering(self.source, self._outbox.now):
                self._replace_source(view, suppliers)
        else:
            is_unanswered = self.phase is SubscriptionPhase.POLLING and not self._announcements
            self._poll_count = (
                self._poll_count + 1 if is_unanswered and not self._may_answer_be_queued() else 0
            )
            self.phase, self._deadline = SubscriptionPhase.POLLING, self._outbox.now + TIMEOUTS.lag_s
            self._send_poll(self._members)

    def check_invariants(self) -> None:
        check_invariant(self.source is None or self.source in self._members, "a source is a member")
        check_invariant(self._position.is_awaited == (self._deadline < math.inf), "every wait has a deadline")

    def _may_answer_be_queued(self) -> bool:
        """Otherwise the leader would give the shards of holders on saturated links to others as well."""
        timeout_s = TIMEOUTS.demotion_s if self._is_first_step else 0.0  # That one measures the delays.
        source = self.source
        return source is not None and not self._probes.is_answer_overdue(source, self._outbox.now, timeout_s)

    def _get_peers(self, view: View) -> tuple[Peer, ...]:
        return view.upstream if self._direction is Direction.FORWARD else view.downstream

    def _rank_sources(self, view: View) -> None:
        peers = self._get_peers(view)
        self._members, self._replicas = [peer.name for peer in peers], rank_sources(view, peers)
        self._ranked_sources = [
            name for name in self._position.assigned_sources if name in self._replicas
        ] or self._replicas

    def _choose_source(self) -> str | None:
        return min(self._ranked_sources, key=self._avoided_sources.__contains__, default=None)

    def _should_keep_source(self, view: View) -> bool:
        """A new subscription within a step repeats the payloads that are queued on a saturated link."""
        if self._ranked_sources:
            return self.source in self._ranked_sources and self._probes.queue_allowance_s > 0
        return any(peer.name == self.source and peer.is_holder for peer in self._get_peers(view))

    def _send_poll(self, names: list[str]) -> None:
        self._announcements, self._poll_time = {}, self._outbox.now
        self._request_announcements(names)

    def _request_announcements(self, names: list[str]) -> None:
        for name in names:
            request = AnnounceRequest(self._direction, self._stream, self._position.step, self._slot)
            self._outbox.send(name, request)
            self._probes.record_request(name, self._outbox.now)

    def _should_probe(self) -> bool:
        """Probes cause at most one switch for each other source in a step, since each duplicates payloads.

        In a race they cause none, since the second sender covers a broken link to the first.
        """
        has_other_source = self._retry_count < len(self._ranked_sources) - 1 and len(self._senders) == 1
        is_enabled = self._is_holder and self._outbox.now >= self._probe_start_time
        return is_enabled and self._position.is_awaited and has_other_source

    def _schedule_probe(self) -> None:
        if self._should_probe() and not self._is_probe_scheduled:
            self._is_probe_scheduled, probe_time = True, self._probe_time
            self._outbox.call_later(
                max(0.0, probe_time - self._outbox.now), lambda: self._probe_source(probe_time)
            )

    def _probe_source(self, probe_time: float) -> None:
        """Do nothing but reschedule if a payload has postponed the probe beyond `probe_time`."""
        self._is_probe_scheduled = False
        if probe_time == self._probe_time:
            self._probe_time = self._outbox.now + self._probe_interval_s
            if self._should_probe() and self.source is not None:
                is_overdue = self._probes.is_answer_overdue(self.source, self._outbox.now)
                self._is_link_broken = is_overdue and not self._is_first_step  # That one measures the delays.
                self._request_announcements(self._ranked_sources if self._is_link_broken else [self.source])
        self._schedule_probe()

    def _postpone_probe(self) -> None:
        self._probe_time, self._is_link_broken = self._outbox.now + self._probe_interval_s, False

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
        old_senders, count = self._senders, count_parallel_sources(view, self._position.step)
        self._replace_senders(
            [] if source is None else list(dict.fromkeys([source, *self._ranked_sources]))[:count]
        )
        for sender in self._senders:
            message = Subscribe(
                self._source_stage,
                self._direction,
                view.generation,
                self._position.step,
                self._position.payload_count,
                is_restart=is_restart or sender not in old_senders,
                is_overdue=self._retry_count > 0,
                stream=self._stream,
                is_secondary=sender != source,
                slot=self._slot,
            )
            self._outbox.send(sender, message)
        self.source = source
        self._await_stream(view)

    def _replace_senders(self, senders: list[str]) -> None:
        for name in self._senders:
            if name not in senders:
                self._outbox.send(name, Unsubscribe(self._direction, self._stream, self._slot))
        self._senders = senders

    def _await_stream(self, view: View) -> None:
        # A committed step's shard has no assigned source, and only a poll shows which holders computed it.
        is_complete = self._stream != MAIN_STREAM and self._position.step <= view.head
        usual_s = 0.0 if is_complete else view.step_time_s
        timeout_s = compute_backoff(usual_s + TIMEOUTS.lag_s, self._retry_count // 2, TIMEOUTS.demotion_s)
        if not self._retry_count:
            timeout_s += self._probes.queue_allowance_s
        self.phase = SubscriptionPhase.STREAMING
        self._deadline = self._outbox.now + timeout_s if self._position.is_awaited else math.inf
        self._postpone_probe()
        self._schedule_probe()
