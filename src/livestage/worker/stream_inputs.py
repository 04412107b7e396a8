"""A worker's subscriptions: one for each direction of each stream that its current steps need."""

from collections.abc import Sequence
from typing import NamedTuple

from livestage.protocol.messages import MAIN_STREAM, Announce, Direction, StreamPayload, View
from livestage.worker.context import StageContext
from livestage.worker.routing import rank_shard_sources
from livestage.worker.step_outputs import StreamKey
from livestage.worker.stepper import Stepper
from livestage.worker.subscription import StreamPosition, Subscription
from livestage.worker.transfer_meter import TransferMeter


class _Request(NamedTuple):
    step: int
    sources: tuple[str, ...]
    """Those that the step's assignment names."""


class StreamInputs:
    def __init__(self, context: StageContext) -> None:
        has_neighbor = (not context.is_first_stage, not context.is_last_stage)
        self.meter = TransferMeter()
        self._context = context
        self._directions = [direction for direction in Direction if has_neighbor[direction]]
        self._main_subscriptions = {key: Subscription(context, key) for key in self._directions}
        self._subscriptions = {
            StreamKey(MAIN_STREAM, direction): item for direction, item in self._main_subscriptions.items()
        }
        context.neighbor_links.extend(self._subscriptions.values())
        self._requests: dict[StreamKey, _Request] = {}
        """Of each subscription that is not stopped."""

    @property
    def is_cut_off(self) -> bool:
        return any(subscription.is_cut_off for subscription in self._subscriptions.values())

    @property
    def has_silent_sources(self) -> bool:
        return any(subscription.has_silent_sources for subscription in self._subscriptions.values())

    @property
    def has_reached_neighbors(self) -> bool:
        return all(subscription.has_reached_stage for subscription in self._main_subscriptions.values())

    def handle_view(self, view: View) -> None:
        for subscription in self._subscriptions.values():
            subscription.handle_view(view)

    def handle_tick(self, view: View) -> None:
        for key, subscription in self._subscriptions.items():
            if key in self._requests or key.stream == MAIN_STREAM:
                subscription.handle_tick(view)

    def handle_message(
        self, sender: str, message: StreamPayload | Announce, view: View, stepper: Stepper
    ) -> None:
        slot = (
            message.slot if isinstance(message, Announce) else stepper.get_slot(message.step, message.stream)
        )
        key = StreamKey(message.stream, message.direction, slot)
        subscription = self._subscriptions.get(key)
        if subscription is None or not subscription.accepts_message(sender, message):
            return
        if isinstance(message, Announce):
            subscription.handle_announcement(view, sender, message)
            return
        subscription.record_payload(sender)
        if key in self._requests:
            self.meter.record_payload(sender, message, self._context.outbox.now)
            self._context.speed_meter.record_payload(sender, message, self._context.outbox.now)
            stepper.add_payload(message)
            self._update_position(view, stepper, key)

    def set_streams(self, view: View, stepper: Stepper, streams: Sequence[tuple[int, int]]) -> None:
        """`streams` has pairs of a step and a stream."""
        self._requests = {
            StreamKey(stream, direction, stepper.get_slot(step, stream)): _Request(
                step, rank_shard_sources(view, view.get_assignment(step), stream, direction)
            )
            for step, stream in streams
            for direction in self._directions
        }
        for key in self._requests:
            if key not in self._subscriptions:
                other_slot = self._subscriptions.get(key._replace(slot=1 - key.slot))
                subscription = Subscription(self._context, key.direction, key.stream, key.slot, other_slot)
                self._subscriptions[key] = subscription
                subscription.handle_view(view)
        self._stop_unused()
        for key in self._requests:
            self._update_position(view, stepper, key)

    def stop(self) -> None:
        self._requests = {}
        self._stop_unused()

    def check_invariants(self) -> None:
        for subscription in self._subscriptions.values():
            subscription.check_invariants()

    def _stop_unused(self) -> None:
        for key, subscription in self._subscriptions.items():
            if key not in self._requests:
                subscription.stop()

    def _update_position(self, view: View, stepper: Stepper, key: StreamKey) -> None:
        step, sources = self._requests[key]
        run, count = stepper.find_active_run(step), stepper.count_inputs(step, key.stream, key.direction)
        is_awaited = run is not None and count < run.outputs.get_stream_length(key.stream)
        position = StreamPosition(step, stepper.discard_count, count, is_awaited, sources)
        self._subscriptions[key].set_position(view, position)
