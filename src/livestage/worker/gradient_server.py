"""Sends the pieces and sums that members of the worker's own stage have requested, as they appear.

It offers the parts that a member expects from another source only once it has all of them, so that they do
not share its link with the parts for its own replica.

A holder that adds no slice is not needed for the commit, so it gets no sum until this worker has all of them.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from livestage.protocol.messages import (
    SUM_SHARD,
    VERIFIED_GENERATION,
    GradientInventory,
    GradientOffer,
    GradientPart,
    GradientPayload,
    GradientPoll,
    GradientRequest,
    View,
)
from livestage.worker.context import StageContext
from livestage.worker.step_outputs import STEP_SLOT_COUNT, StepOutputs


@dataclass
class _Requester:
    request: GradientRequest
    sent_parts: set[GradientPart]
    unsent_parts: set[GradientPart]
    unoffered_parts: dict[int, set[GradientPart]]
    """By shard."""


class GradientServer:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        self._requesters: dict[tuple[str, int], _Requester] = {}
        """By name and `step % STEP_SLOT_COUNT`. A request can precede the view that lists its sender."""
        self._members: list[str] = []

    def handle_view(self, view: View) -> None:
        old_members, self._members = self._members, [peer.name for peer in view.members]
        if departed := set(old_members).difference(self._members):
            self._requesters = {key: item for key, item in self._requesters.items() if key[0] not in departed}

    def handle_message(
        self,
        sender: str,
        message: GradientRequest | GradientPoll,
        view: View,
        outputs: Mapping[int, StepOutputs],
    ) -> None:
        if message.stage != self._context.stage:
            return
        if isinstance(message, GradientRequest):
            key = (sender, message.step % STEP_SLOT_COUNT)
            old, sent_parts = self._requesters.get(key), set()
            if old and (old.request.step, old.request.generation) == (message.step, message.generation):
                sent_parts = set() if message.is_restart else old.sent_parts
            unoffered: dict[int, set[GradientPart]] = {}
            for part in message.raced_parts:
                unoffered.setdefault(part[0], set()).add(part)
            self._requesters[key] = _Requester(
                message, sent_parts, set(message.parts) - sent_parts, unoffered
            )
            self.send_parts(view, outputs)
        elif sender in self._members:
            parts = tuple(_list_parts(sender, message, view, outputs))
            outbox = self._context.outbox
            self._context.speed_meter.record_poll(sender, message)
            outbox.send(
                sender,
                GradientInventory(message.step, message.request_count, message.send_time, outbox.now, parts),
            )

    def send_parts(self, view: View, outputs: Mapping[int, StepOutputs]) -> None:
        outbox, offers = self._context.outbox, []
        for (name, _), requester in self._requesters.items():
            request, unsent_parts, unoffered = (
                requester.request,
                requester.unsent_parts,
                requester.unoffered_parts,
            )
            step = outputs.get(request.step) if unsent_parts or unoffered else None
            if step is None or not step.parts or name not in self._members:
                continue
            available = step.parts.keys()
            shards = [shard for shard, parts in unoffered.items() if available >= parts]
            if not shards and available.isdisjoint(unsent_parts):
                continue
            for part in (parts := _list_parts(name, request, view, outputs)):
                if part in unsent_parts:
                    unsent_parts.remove(part)
                    requester.sent_parts.add(part)
                    payload = memoryview(step.parts[part])
                    outbox.send(
                        name,
                        GradientPayload(
                            request.stage, step.generation, request.step, part, payload, outbox.now
                        ),
                    )
            if shards and parts:
                offered = tuple(sorted(part for shard in shards for part in unoffered.pop(shard)))
                offers.append((name, GradientOffer(request.stage, request.generation, request.step, offered)))
        for name, offer in offers:
            outbox.send(name, offer)


def _list_parts(
    name: str, request: GradientRequest | GradientPoll, view: View, outputs: Mapping[int, StepOutputs]
) -> list[GradientPart]:
    """Return the parts that the member `name` can have now."""
    step = outputs.get(request.step)
    if step is None or step.generation not in (VERIFIED_GENERATION, request.generation):
        return []
    assignment = view.get_assignment(request.step)
    is_deferred = (
        assignment is not None
        and not any(name in reducers for reducers in assignment.own.reducers)
        and any((SUM_SHARD, index) not in step.parts for index in reversed(range(step.spec.slice_count)))
    )
    return [] if is_deferred else list(step.parts)
