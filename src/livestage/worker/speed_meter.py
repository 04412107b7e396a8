"""Measures a holder's speed from its executor calls, its round trips and the delays of its inputs."""

import math
import statistics
from collections import deque
from collections.abc import Collection

from livestage.protocol.messages import (
    Direction,
    GradientInventory,
    GradientPayload,
    GradientPoll,
    StreamPayload,
)
from livestage.protocol.records import REDUCTION_SIZE, StepSpec
from livestage.protocol.schedule import get_shard_microbatches
from livestage.protocol.speeds import HolderSpeed
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker import step_tasks
from livestage.worker.actions import Task

_STEP_DECAY = 0.5
_ROUND_TRIPS_PER_STEP = 4
"""A holder's results wait for its link twice in each of: both streams, the pieces, and the sums."""
_REPORT_TOLERANCE = 0.05
"""A smaller change is not worth a new report to the leader."""


class _CallMean:
    """The mean duration of one kind of call."""

    def __init__(self) -> None:
        self._total_s = self._weight = 0.0

    @property
    def duration_s(self) -> float:
        return self._total_s / self._weight if self._weight else 0.0

    def add_call(self, duration_s: float, step_call_count: int) -> None:
        decay = math.pow(_STEP_DECAY, 1 / step_call_count)
        self._total_s, self._weight = self._total_s * decay + duration_s, self._weight * decay + 1


class SpeedMeter:
    def __init__(self) -> None:
        self._passes = {direction: _CallMean() for direction in Direction}
        self._weight_gradients = _CallMean()
        """For one microbatch. `_pieces` has the rest of the pieces' time, which no shard's size changes."""
        self._pieces, self._loads, self._updates, self._queue = (_CallMean() for _ in range(4))
        self._slice_count, self._microbatch_count = 0, 0
        self._round_trips_s: dict[str, deque[float]] = {}
        self._reported_round_trips_s: dict[str, float] = {}
        self._probe_time = -math.inf
        self._shortest_transits_s: dict[str, float] = {}
        self._longest_transits_s: dict[type, dict[str, float]] = {StreamPayload: {}, GradientPayload: {}}
        """By sender, since the last update. Both include the offset between the two clocks."""
        self._speed: HolderSpeed | None = None

    def estimate_speed(self) -> HolderSpeed | None:
        """Return `None` before the first pass. A holder that never ends its shard has the slowest passes."""
        if not self._microbatch_count:
            return None
        round_trip_s = statistics.median_low(
            [
                min(*times_s, self._reported_round_trips_s.get(name, math.inf))
                for name, times_s in self._round_trips_s.items()
            ]
            or [0.0]
        )
        speed = HolderSpeed(
            self._estimate_passes_s() + self._weight_gradients.duration_s,
            self._pieces.duration_s,
            self._loads.duration_s * self._slice_count + self._updates.duration_s,
            _ROUND_TRIPS_PER_STEP * round_trip_s + self._queue.duration_s,
        )
        if self._speed is None or not math.isclose(
            speed.estimate_step_s(self._microbatch_count),
            self._speed.estimate_step_s(self._microbatch_count),
            rel_tol=_REPORT_TOLERANCE,
        ):
            self._speed = speed
        return self._speed

    def record_call(self, spec: StepSpec, task: Task, duration_s: float) -> None:
        """A step with an empty shard does not count, since it would change only some holders' means."""
        if not spec.is_sharded or spec.microbatch_count < spec.shard_count:
            return
        match task:
            case step_tasks.RunPass(shard, direction):
                self._microbatch_count = len(get_shard_microbatches(spec, shard))
                self._slice_count = spec.slice_count
                self._passes[direction].add_call(duration_s, self._microbatch_count)
            case step_tasks.ComputePiece(shard):
                # The weight gradients have the arithmetic of one pass.
                count, pieces_s = len(get_shard_microbatches(spec, shard)), duration_s * spec.slice_count
                gradient_s = min(pieces_s / count, self._estimate_passes_s() / 2)
                self._weight_gradients.add_call(gradient_s, spec.slice_count)
                self._pieces.add_call(max(0.0, pieces_s - count * gradient_s), spec.slice_count)
            case step_tasks.LoadSum():
                self._loads.add_call(duration_s, spec.slice_count)
            case step_tasks.ApplyUpdate():
                self._updates.add_call(duration_s, 1)
                self._record_queue_delay()

    def record_payload(self, sender: str, message: StreamPayload | GradientPayload, now: float) -> None:
        transit_s, longest_s = now - message.send_time, self._longest_transits_s[type(message)]
        if len(message.payload) > REDUCTION_SIZE:
            longest_s[sender] = max(transit_s, longest_s.get(sender, transit_s))
        self._record_transit(sender, transit_s)

    def start_probe(self, names: Collection[str], now: float) -> bool:
        """Return whether to measure the round trips to `names`, the stage's other members."""
        if is_due := now - self._probe_time >= TIMEOUTS.retry_s:
            self._probe_time = now
            self._round_trips_s = {name: item for name, item in self._round_trips_s.items() if name in names}
        return is_due

    def record_answer(self, sender: str, message: GradientInventory, now: float) -> None:
        """The shorter of two round trips omits a connection's setup and a pause of either process."""
        self._record_transit(sender, now - message.send_time)
        if message.request_time == self._probe_time:
            self._round_trips_s.setdefault(sender, deque(maxlen=2)).append(now - message.request_time)

    def get_round_trip_s(self, name: str) -> float | None:
        """Return this worker's own measurement, so that none circulates between two members."""
        return min(self._round_trips_s.get(name, ()), default=None)

    def record_poll(self, sender: str, message: GradientPoll) -> None:
        """The later of two members probes while streams fill their links, and the earlier one before that."""
        if message.round_trip_s is not None:
            self._reported_round_trips_s[sender] = message.round_trip_s

    def _estimate_passes_s(self) -> float:
        forward_s, backward_s = (mean.duration_s for mean in self._passes.values())
        return forward_s + (backward_s or forward_s)

    def _record_queue_delay(self) -> None:
        """A queue that most senders meet is in this worker's link. Any link has one after a burst."""
        delay_s = max(
            statistics.median(
                [time_s - self._shortest_transits_s[name] for name, time_s in times_s.items()] or [0.0]
            )
            for times_s in self._longest_transits_s.values()
        )
        self._queue.add_call(max(0.0, delay_s - TIMEOUTS.lag_s), 1)
        self._shortest_transits_s, self._longest_transits_s = {}, {StreamPayload: {}, GradientPayload: {}}

    def _record_transit(self, sender: str, transit_s: float) -> None:
        self._shortest_transits_s[sender] = min(transit_s, self._shortest_transits_s.get(sender, transit_s))
