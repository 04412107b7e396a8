"""Chooses the member of an adjacent stage from which a worker takes one direction's payloads.

The source is *late* while any member has announced a payload that this worker lacks. A late source is
probed. One that stays silent is replaced at once. One that answers is replaced only after a longer limit,
since it is probably switching its own source: otherwise one crash would move a whole pipeline replica.
"""

import math

from livestage.protocol.messages import Announce, Direction, Peer, Subscribe, Unsubscribe
from livestage.worker.context import StageContext
from livestage.worker.publication import LEADING_REPLICA_COUNT

PROBE_DELAY_S = 0.04
PROBE_TIMEOUT_S = 0.12
MIN_LATENESS_LIMIT_S = 0.45
_LATENESS_FACTOR = 3.0
_TRAILING_REPLICA_FACTOR = 3.0
_LATENESS_SMOOTHING = 0.2
_MAX_LATENESS_LIMIT_S = 8.0
_MAX_RETURN_DELAY_STEPS = 8


class Subscription:
    def __init__(self, context: StageContext, direction: Direction) -> None:
        self.source: str | None = None
        self.source_stage = context.stage + (-1 if direction is Direction.FORWARD else 1)
        self.progress_s = 0.0
        """When the position last changed."""
        self._context = context
        self._direction = direction
        self._step = self._count = self._discard_count = 0
        self._is_complete = False
        self._announcements: dict[str, Announce] = {}
        self._heard_s = context.environment.get_time()
        self._subscribed_s = 0.0
        self._late_since_s: float | None = None
        self._probe_s = -math.inf
        self._typical_lateness_s = 0.0
        self._switch_count = 0
        """Switches since the source was last on time."""
        self._return_step = 0
        self._return_delay_steps = 1
        self._is_timer_set = False

    def is_cut_off(self, since_s: float) -> bool:
        """Return whether, since `since_s`, the adjacent stage was silent or no member of it delivered."""
        is_unserved = self._switch_count > 1 or self._heard_s < since_s
        return self.source is not None and self.progress_s < since_s and is_unserved

    def is_source_member(self, name: str) -> bool:
        """Return whether `name` is a member of the source stage in the current view.

        `source` always is, and a new source restarts at the first missing payload, so dropping the
        payloads of any other sender loses none.
        """
        return any(peer.name == name for peer in self._get_peers())

    def handle_announce(self, sender: str, message: Announce) -> None:
        self._heard_s = self._context.environment.get_time()
        if self.is_source_member(sender):
            self._announcements[sender] = message
            if message.step > 0 and message.first_step <= self._step and self._is_source_empty():
                self._set_source(sender)
            self._update_lateness()

    def handle_view(self) -> None:
        peers = {peer.name: peer for peer in self._get_peers()}
        if not peers.keys() >= self._announcements.keys():
            self._announcements = {
                name: value for name, value in self._announcements.items() if name in peers
            }
        if self.source is not None and (self.source not in peers or not peers[self.source].is_live):
            successor = None if self.source in peers else self._find_current_preferred_source()
            replacement = successor or self._choose_announcer() or self._get_preferred_source()
            if replacement is not None or self.source not in peers:
                self._set_source(replacement)
        elif self.source is not None and self._count == 0 and self._step >= self._return_step:
            # A change of holders shifts the replicas. Follow it before the stream starts, or two leading
            # replicas share a source for this step.
            preferred = self._find_current_preferred_source()
            if preferred not in (None, self.source):
                self._set_source(preferred)

    def stop(self) -> None:
        if self.source is not None:
            self._set_source(None)

    def set_position(self, step: int, count: int, is_complete: bool, discard_count: int) -> None:
        """Subscribe to everything after the first `count` payloads of `step`."""
        is_restart = discard_count != self._discard_count
        is_new_step = step != self._step
        is_changed = is_new_step or is_restart or (count, is_complete) != (self._count, self._is_complete)
        if not is_changed and self.source is not None:
            return
        preferred = self._get_preferred_source() if is_new_step or self.source is None else None
        if preferred is not None and self.source is not None and not self._can_return_to(preferred):
            preferred = None
        self._step, self._count, self._is_complete, self._discard_count = (
            step,
            count,
            is_complete,
            discard_count,
        )
        if is_changed:
            self.progress_s = self._context.environment.get_time()
        if is_new_step or is_restart:
            self._late_since_s, self._switch_count = None, 0
        if preferred is not None and preferred != self.source:
            self._set_source(preferred)
        elif is_new_step or is_restart:
            self._subscribe(is_restart=is_restart)
        elif self._late_since_s is None:
            return  # More payloads cannot make the source late.
        self._update_lateness()

    def handle_tick(self, now_s: float, interval_s: float) -> None:
        if now_s - self._subscribed_s >= interval_s:
            self._subscribe()
        self._update_lateness()

    def _get_peers(self) -> tuple[Peer, ...]:
        view = self._context.view
        return view.upstream if self._direction is Direction.FORWARD else view.downstream

    def _is_source_empty(self) -> bool:
        """Return whether the source is a learner that has announced no outputs.

        Such a source is replaced before it is late. Otherwise the stages would switch one after another.
        """
        if self.source is None or any(p.name == self.source and p.is_holder for p in self._get_peers()):
            return False
        announcement = self._announcements.get(self.source)
        return announcement is None or announcement.step == 0

    def _get_preferred_source(self) -> str | None:
        """Return the holder in this worker's pipeline replica. Surplus subscribers load the last replicas.

        Replica indexes count live members only, as in `Publication._is_deferred`.
        """
        peers = self._get_peers()
        live = [peer.name for peer in peers if peer.is_live and peer.is_holder]
        candidates = live or [peer.name for peer in peers if peer.is_live]
        names = [peer.name for peer in self._context.view.members if peer.is_live]
        index = names.index(self._context.config.name) if self._context.config.name in names else len(names)
        if index < len(live):
            return live[index]
        return candidates[-1 - (index - len(live)) % len(candidates)] if candidates else None

    def _find_current_preferred_source(self) -> str | None:
        """Return the preferred source if it is at most one step behind this worker."""
        preferred = self._get_preferred_source()
        announcement = self._announcements.get(preferred or "")
        return preferred if announcement is not None and announcement.step >= self._step - 1 else None

    def _can_return_to(self, preferred: str) -> bool:
        """Return whether `preferred` had the payloads of the finished step as soon as the source did."""
        announcement = self._announcements.get(preferred)
        return (
            self._step >= self._return_step
            and announcement is not None
            and (announcement.step, announcement.count) >= (self._step, self._count - 1)
        )

    def _has_missing_payload(self, announcement: Announce) -> bool:
        view = self._context.view
        return (
            (announcement.generation == view.generation or self._step <= view.head)
            and announcement.first_step <= self._step
            and (announcement.step, announcement.count) > (self._step, self._count)
        )

    def _choose_announcer(self) -> str | None:
        """Return the least loaded other member that has the missing payload, a live one if possible."""
        candidates = [
            (not peer.is_live, announcement.subscriber_count, -index, peer.name)
            for index, peer in enumerate(self._get_peers())
            if peer.name != self.source
            and (announcement := self._announcements.get(peer.name)) is not None
            and self._has_missing_payload(announcement)
        ]
        return min(candidates)[-1] if candidates else None

    def _update_lateness(self) -> None:
        environment = self._context.environment
        is_late = (
            self.source is not None
            and not self._is_complete
            and any(map(self._has_missing_payload, self._announcements.values()))
        )
        if is_late and self._late_since_s is None:
            self._late_since_s = environment.get_time()
        elif not is_late and self._late_since_s is not None:
            lateness_s = environment.get_time() - self._late_since_s
            self._typical_lateness_s += _LATENESS_SMOOTHING * (lateness_s - self._typical_lateness_s)
            self._late_since_s, self._switch_count = None, 0
        if is_late and not self._is_timer_set:
            self._is_timer_set = True
            environment.call_later(PROBE_DELAY_S, self._check_source)

    def _is_awaited(self) -> bool:
        """Return whether a commit may be waiting for this worker."""
        holders = [peer.name for peer in self._context.view.members if peer.is_holder and peer.is_live]
        return (
            self._context.config.name in holders[:LEADING_REPLICA_COUNT]
            or sum(map(self._has_missing_payload, self._announcements.values())) < LEADING_REPLICA_COUNT
        )

    def _is_switch_harmful(self) -> bool:
        """Return whether a switch would load a leading replica, and could not bring the commit forward."""
        holders = [peer.name for peer in self._get_peers() if peer.is_holder and peer.is_live]
        is_source_needed = len(holders) <= LEADING_REPLICA_COUNT and self.source in holders
        return (is_source_needed or not self._is_awaited()) and (
            self._choose_announcer() in holders[:LEADING_REPLICA_COUNT]
        )

    def _check_source(self) -> None:
        self._is_timer_set = False
        if self._late_since_s is None or self.source is None:
            return
        environment = self._context.environment
        now_s = environment.get_time()
        active_s = max(self._late_since_s, environment.get_receive_time(self.source))
        backoff = 2 ** min(self._switch_count, 6)
        limit_s = max(MIN_LATENESS_LIMIT_S, _LATENESS_FACTOR * self._typical_lateness_s) * backoff
        is_harmful = self._is_switch_harmful()
        if is_harmful or not self._is_awaited():
            limit_s *= _TRAILING_REPLICA_FACTOR  # A switch would load another replica and gain nothing.
        # A full queue and one retransmission can silence a loaded source for `PROBE_TIMEOUT_S`.
        probe_timeout_s = PROBE_TIMEOUT_S * backoff * (_TRAILING_REPLICA_FACTOR if is_harmful else 1.0)
        is_silent = active_s <= self._probe_s <= now_s - probe_timeout_s
        own = self._announcements.get(self.source)
        is_too_new = own is not None and own.first_step > self._step
        if is_silent or is_too_new or now_s - self._late_since_s >= min(_MAX_LATENESS_LIMIT_S, limit_s):
            self._replace_source(is_silent)
        elif self._probe_s < active_s <= now_s - PROBE_DELAY_S * 0.9:
            self._probe_s = now_s
            self._subscribe(is_probe=True)
        self._update_lateness()

    def _replace_source(self, is_silent: bool) -> None:
        environment, old_source = self._context.environment, self.source
        replacement = self._choose_announcer()
        self._switch_count += 1
        self._late_since_s = environment.get_time()
        if is_silent and old_source is not None:
            self._announcements.pop(old_source, None)
        if replacement is None:
            self._subscribe(is_restart=True)  # Only the source has the payload, so a message was lost.
            return
        environment.log_event(
            "source_switched", step=self._step, old=old_source, new=replacement, silent=is_silent
        )
        self._context.report.source_switch_count += 1
        if old_source == self._get_preferred_source():
            is_flapping = self._step < self._return_step + _MAX_RETURN_DELAY_STEPS
            self._return_delay_steps = (
                min(_MAX_RETURN_DELAY_STEPS, 2 * self._return_delay_steps) if is_flapping else 1
            )
            self._return_step = self._step + self._return_delay_steps
        self._set_source(replacement)

    def _set_source(self, source: str | None) -> None:
        environment = self._context.environment
        if self.source is not None:
            environment.send(self.source, Unsubscribe(self._direction))
        else:
            self._heard_s = self.progress_s = environment.get_time()
        self.source = source
        if self._late_since_s is not None:
            self._late_since_s = None if source is None else environment.get_time()
        self._subscribe(is_restart=True)

    def _subscribe(self, is_restart: bool = False, is_probe: bool = False) -> None:
        if self.source is not None:
            environment, generation = self._context.environment, self._context.view.generation
            self._subscribed_s = environment.get_time()
            message = Subscribe(
                self.source_stage, self._direction, generation, self._step, self._count, is_restart, is_probe
            )
            environment.send(self.source, message)
