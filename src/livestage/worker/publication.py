"""Sends a worker's outputs of one stream to its subscribers in the adjacent stage, and to no one else.

A commit waits for the first `QUORUM_SIZE` pipeline replicas, the *leading* ones. A leading holder that has
further subscribers defers them until it has voted, so that they do not share its link with the streams and
the vote that the commit waits for. In a sharded step, that vote can depend on any subscriber, so none waits.

While commits wait for a copy from a stage's only holder, that holder sends only what the next commit needs.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

from livestage.protocol.environment import Lane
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
from livestage.protocol.quorum import QUORUM_SIZE
from livestage.worker.context import StageContext
from livestage.worker.routing import get_replica_index, list_replicas
from livestage.worker.step_outputs import StepOutputs

Outputs = Mapping[int, StepOutputs]


@dataclass
class _Subscriber:
    request: Subscribe
    step: int
    index: int
    """With `step`, the next payload to send."""


class Publication:
    def __init__(self, context: StageContext, direction: Direction, stream: int, slot: int = 0) -> None:
        self._context = context
        self._direction = direction
        self._stream = stream
        self._slot = slot
        self._subscribers: dict[str, _Subscriber] = {}
        """A request can precede the view that lists its sender."""
        self._peers: list[str] = []
        """The members of the adjacent stage, in order of priority."""
        self._send_order: list[tuple[str, _Subscriber]] = []
        self._leading_peers: list[str] = []
        """Empty unless this worker is leading too."""
        self._successors: list[str] = []
        """The holders that a retirement needs at the head, if deferral would keep them a step behind it."""
        self._voted_step = 0
        """No commit waits for this worker's streams up to this step."""
        self._blocked_step = math.inf
        """The step that cannot commit before a learner has copied this worker's state."""

    def handle_view(self, view: View) -> None:
        peers = view.downstream if self._direction is Direction.FORWARD else view.upstream
        self.record_vote(view.head)
        is_copy_awaited = view.is_holder and view.get_other_members() and not view.get_other_holders()
        self._blocked_step = view.head + 1 if is_copy_awaited else math.inf
        names = [peer.name for peer in peers]
        for name in self._peers:
            if name not in names:
                self._subscribers.pop(name, None)
        is_leading = get_replica_index(view) < QUORUM_SIZE
        self._peers, self._leading_peers = names, list_replicas(peers)[:QUORUM_SIZE] if is_leading else []
        has_time_for_deferred_step = view.step_period_s >= 2 * view.step_time_s
        staying_holders = list_replicas([peer for peer in peers if not peer.is_draining])
        self._successors = [] if has_time_for_deferred_step else staying_holders[:QUORUM_SIZE]
        self._sort_subscribers()

    def handle_message(
        self, sender: str, message: Subscribe | Unsubscribe | AnnounceRequest, outputs: Outputs
    ) -> None:
        if isinstance(message, AnnounceRequest):
            if sender in self._peers:
                outputs = {
                    step: item for step, item in outputs.items() if not self._is_withheld(sender, item)
                }
                self._context.outbox.send(sender, self._create_announcement(outputs, message.step))
            return
        if isinstance(message, Unsubscribe):
            self._subscribers.pop(sender, None)
        elif message.source_stage == self._context.stage and message.count >= 0:
            position, old = (message.step, message.count), self._subscribers.get(sender)
            if old is not None and not message.is_restart and message.generation == old.request.generation:
                position = max(position, (old.step, old.index))
            self._subscribers[sender] = _Subscriber(message, *position)
        self._sort_subscribers()
        self.send_payloads(outputs)

    def record_vote(self, step: int) -> None:
        self._voted_step = max(self._voted_step, step)

    def send_payloads(self, outputs: Outputs) -> None:
        for name, subscriber in self._send_order:
            self._serve_subscriber(name, subscriber, outputs)

    def _sort_subscribers(self) -> None:
        """Two racing sources use opposite orders, so that their first copies do not share a link."""
        self._send_order = [
            (name, self._subscribers[name]) for name in self._peers if name in self._subscribers
        ]
        self._send_order.sort(key=lambda item: item[1].request.is_secondary)

    def _serve_subscriber(self, name: str, subscriber: _Subscriber, all_outputs: Outputs) -> None:
        stage, send, request = self._context.stage, self._context.outbox.send, subscriber.request
        while subscriber.step <= request.step + 1 and (outputs := all_outputs.get(subscriber.step)):
            step, generation = subscriber.step, outputs.generation
            payloads = outputs.get_payloads(self._stream, self._direction)
            if subscriber.index < len(payloads):
                if generation not in (VERIFIED_GENERATION, request.generation):
                    return
                if not (request.is_overdue or outputs.spec.is_sharded) and self._is_deferred(name, step):
                    return
                if self._is_withheld(name, outputs):
                    return
                now = self._context.outbox.now
                elapsed_s = now - outputs.start_time
                for index in range(subscriber.index, len(payloads)):
                    payload = memoryview(payloads[index])
                    send(
                        name,
                        StreamPayload(
                            stage,
                            self._direction,
                            generation,
                            step,
                            index,
                            elapsed_s,
                            payload,
                            self._stream,
                            now,
                        ),
                    )
                subscriber.index = len(payloads)
            if subscriber.index < outputs.get_stream_length(self._stream):
                return
            if self._stream != MAIN_STREAM and outputs.has_update_delay:
                return  # The other slot has the next step.
            subscriber.step, subscriber.index = step + 1, 0

    def _is_withheld(self, name: str, outputs: StepOutputs) -> bool:
        if outputs.spec.step == self._blocked_step:
            return not outputs.spec.is_sharded and name not in self._leading_peers
        return outputs.spec.step > self._blocked_step

    def _is_deferred(self, name: str, step: int) -> bool:
        if name in self._leading_peers or name in self._successors or step <= self._voted_step:
            return False
        leading = (self._subscribers[peer] for peer in self._leading_peers if peer in self._subscribers)
        return any(item.request.step + 1 >= step for item in leading)

    def _create_announcement(self, outputs: Outputs, requested_step: int) -> Announce:
        if self._stream != MAIN_STREAM:
            outputs = {step: item for step, item in outputs.items() if step == requested_step}
        first_step, step = min(outputs, default=0), max(outputs, default=0)
        generation = outputs[step].generation if outputs else VERIFIED_GENERATION
        count = len(outputs[step].get_payloads(self._stream, self._direction)) if outputs else 0
        is_idle = self._context.outbox.get_running_task(Lane.COMPUTE) is None
        is_waiting = is_idle and bool(outputs) and not outputs[step].is_complete(self._stream)
        return Announce(
            self._context.stage,
            self._direction,
            generation,
            first_step,
            step,
            count,
            is_waiting,
            self._stream,
            self._slot,
        )
