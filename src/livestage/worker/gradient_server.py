"""Sends the pieces and sums that members of the worker's own stage have requested, as they appear.

A holder that adds no slice is not needed for the commit, so it gets no sum until this worker has all of them.
"""

from collections.abc import Mapping
from dataclasses import dataclass

from livestage.protocol.messages import (
    SUM_SHARD,
    VERIFIED_GENERATION,
    GradientInventory,
    GradientPart,
    GradientPayload,
    GradientPoll,
    GradientRequest,
    View,
)
from livestage.worker.context import StageContext
from livestage.worker.step_outputs import StepOutputs


@dataclass
class _Requester:
    request: GradientRequest
    sent_parts: set[GradientPart]
    unsent_parts: set[GradientPart]


class GradientServer:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        self._requesters: dict[str, _Requester] = {}
        """A request can precede the view that lists its sender."""
        self._members: list[str] = []

    def handle_view(self, view: View) -> None:
        old_members, self._members = self._members, [peer.name for peer in view.members]
        for name in set(old_members).difference(self._members):
            self._requesters.pop(name, None)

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
            old, sent_parts = self._requesters.get(sender), set()
            if old and (old.request.step, old.request.generation) == (message.step, message.generation):
                sent_parts = set() if message.is_restart else old.sent_parts
            self._requesters[sender] = _Requester(message, sent_parts, set(message.parts) - sent_parts)
            self.send_parts(view, outputs)
        elif sender in self._members:
            parts = tuple(_list_parts(sender, message, view, outputs))
            self._context.outbox.send(sender, GradientInventory(message.request_count, parts, message.step))

    def send_parts(self, view: View, outputs: Mapping[int, StepOutputs]) -> None:
        for name, requester in self._requesters.items():
            request, unsent_parts = requester.request, requester.unsent_parts
            step = outputs.get(request.step)
            if step is None or step.parts.keys().isdisjoint(unsent_parts) or name not in self._members:
                continue
            for part in _list_parts(name, request, view, outputs):
                if part in unsent_parts:
                    unsent_parts.remove(part)
                    requester.sent_parts.add(part)
                    payload = memoryview(step.parts[part])
                    self._context.outbox.send(
                        name, GradientPayload(request.stage, step.generation, request.step, part, payload)
                    )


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
