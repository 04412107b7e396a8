"""Sends a worker's outputs of one direction to its subscribers, and announces them to the adjacent stage."""

import math
from dataclasses import dataclass

from livestage.protocol.messages import (
    VERIFIED_GENERATION,
    Announce,
    Direction,
    Peer,
    StreamPayload,
    Subscribe,
)
from livestage.worker.context import StageContext
from livestage.worker.step_run import StepOutputs, get_stream_length

LEADING_REPLICA_COUNT = 2
"""A commit needs two votes per stage, so the first two pipeline replicas have priority on every link."""
REPEAT_INTERVAL_S = 0.7
IDLE_REPEAT_INTERVAL_S = 10.0
"""Keeps the connections to all possible sources open."""
_SUBSCRIBER_LIFETIME_S = 2.5 * IDLE_REPEAT_INTERVAL_S


@dataclass
class _Subscriber:
    generation: int
    step: int
    index: int
    """With `step`, the next payload to send."""
    last_step: int = 0
    expiry_s: float = 0.0


class Publication:
    def __init__(self, context: StageContext, direction: Direction, outputs: dict[int, StepOutputs]) -> None:
        """`outputs` has consecutive steps, in order."""
        self._context = context
        self._direction = direction
        self._outputs = outputs
        self._subscribers: dict[str, _Subscriber] = {}
        self._announced_position = (0, 0, 0)
        self._announce_s = -math.inf
        self._peers: tuple[Peer, ...] = ()

    def handle_subscribe(self, sender: str, message: Subscribe) -> None:
        if message.count < 0:
            return
        subscriber = self._subscribers.get(sender)
        if (
            subscriber is None
            or message.is_restart
            or message.generation != subscriber.generation
            or (message.step, message.count) > (subscriber.step, subscriber.index)
        ):
            subscriber = self._subscribers[sender] = _Subscriber(
                message.generation, message.step, message.count
            )
        subscriber.last_step = message.step + 1
        subscriber.expiry_s = self._context.environment.get_time() + _SUBSCRIBER_LIFETIME_S
        self._send_payloads(sender, subscriber)
        if message.is_probe:
            self._context.environment.send(sender, self._create_announcement())

    def handle_unsubscribe(self, sender: str) -> None:
        self._subscribers.pop(sender, None)

    def advance(self) -> None:
        # A leading replica's last payload must not queue behind a deferred subscriber's whole stream.
        for name in sorted(self._subscribers, key=self._is_deferred):
            self._send_payloads(name, self._subscribers[name])
        if not self._outputs or not self._context.is_holder:
            return
        # Announcing each payload would cost more than the streams do. The first, the last and the
        # reduction show a late source soon enough.
        newest = self._outputs[next(reversed(self._outputs))]
        count = len(newest.streams[self._direction])
        # The backward reduction follows the last gradient closely, so one announcement serves both.
        first_late_count = newest.spec.microbatch_count + (self._direction is Direction.BACKWARD)
        milestone = count if count >= first_late_count else min(count, 1)
        position = (self._context.view.generation, newest.spec.step, milestone)
        if milestone and position != self._announced_position:
            self._announced_position = position
            self._announce(is_periodic=False)

    def handle_tick(self, now_s: float, interval_s: float) -> None:
        self._subscribers = {
            name: value for name, value in self._subscribers.items() if value.expiry_s > now_s
        }
        peers = self._get_peers()
        if now_s - self._announce_s >= interval_s or peers != self._peers:
            self._peers = peers
            self._announce(is_periodic=True)

    def _get_peers(self) -> tuple[Peer, ...]:
        view = self._context.view
        return view.downstream if self._direction is Direction.FORWARD else view.upstream

    def _is_deferred(self, name: str) -> bool:
        """Return whether `name` waits for a complete stream, to leave the link to a leading replica.

        Otherwise each extra subscriber would slow a replica that the commit waits for.
        """
        if len(self._subscribers) == 1:
            return False
        peers = self._get_peers()
        leading = [peer.name for peer in peers if peer.is_holder and peer.is_live][:LEADING_REPLICA_COUNT]
        # After a planned change, a third holder may be about to replace a leading one, so it must not fall
        # behind. Silent members count, since they show that a failure reduced the stage.
        has_surplus = sum(peer.is_holder or not peer.is_live for peer in peers) > LEADING_REPLICA_COUNT + 1
        return has_surplus and name not in leading and any(other in self._subscribers for other in leading)

    def _send_payloads(self, name: str, subscriber: _Subscriber) -> None:
        context = self._context
        while subscriber.step <= subscriber.last_step and (outputs := self._outputs.get(subscriber.step)):
            generation = VERIFIED_GENERATION if outputs.is_verified else context.view.generation
            if generation not in (VERIFIED_GENERATION, subscriber.generation):
                return
            payloads = outputs.streams[self._direction].payloads
            if len(payloads) < outputs.spec.microbatch_count and self._is_deferred(name):
                return
            for index in range(subscriber.index, len(payloads)):
                payload = memoryview(payloads[index])
                message = StreamPayload(
                    context.stage, self._direction, generation, subscriber.step, index, payload
                )
                context.environment.send(name, message)
                subscriber.index = index + 1
            if subscriber.index < get_stream_length(outputs.spec):
                return
            subscriber.step, subscriber.index = subscriber.step + 1, 0

    def _create_announcement(self) -> Announce:
        first_step, step = next(iter(self._outputs), 0), next(reversed(self._outputs), 0)
        count = len(self._outputs[step].streams[self._direction]) if self._outputs else 0
        generation = self._context.view.generation
        return Announce(
            self._context.stage, self._direction, generation, first_step, step, count, len(self._subscribers)
        )

    def _announce(self, is_periodic: bool) -> None:
        context = self._context
        message = self._create_announcement()
        if is_periodic:
            self._announce_s = context.environment.get_time()
        for peer in self._get_peers():
            is_subscriber = peer.name in self._subscribers
            if (
                (peer.is_live or is_subscriber)
                if is_periodic
                else (peer.is_live and peer.is_holder and not is_subscriber)
            ):
                context.environment.send(peer.name, message)
