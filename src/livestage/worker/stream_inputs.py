"""A worker's subscriptions: one for each direction of each stream that its current step needs."""

from collections.abc import Sequence

from livestage.protocol.messages import MAIN_STREAM, Announce, Direction, StreamPayload, View
from livestage.worker.context import StageContext
from livestage.worker.routing import rank_shard_sources
from livestage.worker.stepper import Stepper
from livestage.worker.subscription import StreamPosition, Subscription
from livestage.worker.transfer_meter import TransferMeter


class StreamInputs:
    def __init__(self, context: StageContext) -> None:
        has_neighbor = (not context.is_first_stage, not context.is_last_stage)
        self.meter = TransferMeter()
        self._context = context
        self._directions = [direction for direction in Direction if has_neighbor[direction]]
        self._subscriptions = {(MAIN_STREAM, key): Subscription(context, key) for key in self._directions}
        context.neighbor_links.extend(self._subscriptions.values())
        self._sources: dict[tuple[int, Direction], tuple[str, ...]] = {}
        """For each subscription that is not stopped, the sources that the step's assignment names."""

    @property
    def is_cut_off(self) -> bool:
        return any(subscription.is_cut_off for subscription in self._subscriptions.values())

    @property
    def has_reached_neighbors(self) -> bool:
        return all(self._subscriptions[MAIN_STREAM, key].has_reached_stage for key in self._directions)

    def handle_view(self, view: View) -> None:
        for subscription in self._subscriptions.values():
            subscription.handle_view(view)

    def handle_tick(self, view: View) -> None:
        for key, subscription in self._subscriptions.items():
            if key in self._sources or key[0] == MAIN_STREAM:
                subscription.handle_tick(view)

    def handle_message(
        self, sender: str, message: StreamPayload | Announce, view: View, stepper: Stepper
    ) -> None:
        key = (message.stream, message.direction)
        subscription = self._subscriptions.get(key)
        if subscription is None or not subscription.accepts_message(sender, message):
            return
        if isinstance(message, Announce):
            subscription.handle_announcement(view, sender, message)
            return
        subscription.record_payload(sender)
        if key in self._sources:
            self.meter.record_payload(sender, message, self._context.outbox.now)
            self._context.speed_meter.record_payload(sender, message, self._context.outbox.now)
            stepper.add_payload(message)
            self._update_position(view, stepper, *key)

    def set_streams(self, view: View, stepper: Stepper, streams: Sequence[int]) -> None:
        assignment = view.get_assignment(stepper.active_step)
        self._sources = {
            (stream, direction): rank_shard_sources(view, assignment, stream, direction)
            for stream in streams
            for direction in self._directions
        }
        for stream, direction in self._sources:
            if (stream, direction) not in self._subscriptions:
                self._subscriptions[stream, direction] = Subscription(self._context, direction, stream)
                self._subscriptions[stream, direction].handle_view(view)
        self._stop_unused()
        for key in self._sources:
            self._update_position(view, stepper, *key)

    def stop(self) -> None:
        self._sources = {}
        self._stop_unused()

    def check_invariants(self) -> None:
        for subscription in self._subscriptions.values():
            subscription.check_invariants()

    def _stop_unused(self) -> None:
        for key, subscription in self._subscriptions.items():
            if key not in self._sources:
                subscription.stop()

    def _update_position(self, view: View, stepper: Stepper, stream: int, direction: Direction) -> None:
        run, count = stepper.active_run, stepper.count_inputs(stream, direction)
        is_awaited = run is not None and count < run.outputs.get_stream_length(stream)
        sources = self._sources[stream, direction]
        position = StreamPosition(stepper.active_step, stepper.discard_count, count, is_awaited, sources)
        self._subscriptions[stream, direction].set_position(view, position)
