"""Which source a subscriber takes after its source is marked, leaves, falls silent or is slow."""

import random
from collections.abc import Callable
from functools import partial
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from livestage.protocol.messages import Announce, AnnounceRequest, Direction, Peer
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.actions import Outbox, Send, SetTimer
from livestage.worker.report import Report
from livestage.worker.subscription import StreamPosition, Subscription
from tests.support.subscription_holders import STEP, STEP_TIME_S, create_holders


class Subscriber:
    """A holder of stage 1 that waits for the first payload of `STEP`, and receives no byte."""

    def __init__(self, replica_index: int, holder_count: int, source_count: int) -> None:
        self._outbox = Outbox(random.Random(0))
        self._timers: list[tuple[float, Callable[[], None]]] = [(TIMEOUTS.tick_s, self._handle_tick)]
        self.view = SimpleNamespace(
            recipient=f"holder{replica_index}",
            upstream=create_holders("source", source_count),
            members=create_holders("holder", holder_count),
            generation=0,
            is_holder=True,
            is_compute_bound=False,
            get_assignment=lambda step: None,
            head=STEP - 1,
            head_commit=None,
            step_time_s=STEP_TIME_S,
            step_period_s=4 * STEP_TIME_S,
        )
        context = SimpleNamespace(stage=1, outbox=self._outbox, report=Report(self._outbox, None))
        self.subscription = Subscription(context, Direction.FORWARD)
        self.subscription.handle_view(self.view)
        self.start_step(STEP)

    def start_step(self, step: int) -> None:
        self.subscription.set_position(self.view, StreamPosition(step, is_awaited=True))

    def set_sources(self, *peers: Peer) -> None:
        self.view.upstream = peers
        self.subscription.handle_view(self.view)

    def measure_switch_time(
        self, answers: dict[str, Announce], timeout_s: float = 5.0, round_trip_s: float = 0.0
    ) -> float:
        source, start_time = self.subscription.source, self._outbox.now
        while self.subscription.source == source and self._outbox.now - start_time < timeout_s:
            for action in self._outbox.take_actions():
                match action:
                    case SetTimer(delay_s, callback):
                        self._timers.append((self._outbox.now + delay_s, callback))
                    case Send(peer, AnnounceRequest()) if peer in answers:
                        callback = partial(
                            self.subscription.handle_announcement, self.view, peer, answers[peer]
                        )
                        self._timers.append((self._outbox.now + round_trip_s, callback))
            self._timers.sort(key=lambda timer: timer[0])
            time, callback = self._timers.pop(0)
            self._outbox.start_event(time)
            callback()
        return self._outbox.now - start_time

    def _handle_tick(self) -> None:
        self._timers.append((self._outbox.now + TIMEOUTS.tick_s, self._handle_tick))
        self.subscription.handle_tick(self.view)


def announce(count: int, is_waiting_for_input: bool = False) -> Announce:
    return Announce(0, Direction.FORWARD, 0, 1, STEP, count, is_waiting_for_input)


@pytest.mark.parametrize(
    ("replica_index", "holder_count", "source_count", "expected"),
    [
        (0, 5, 5, "source1"),
        (0, 3, 3, "source1"),
        (4, 5, 5, "source3"),
        (3, 5, 3, "source0"),
        (0, 2, 2, "source1"),
    ],
)
def test_source_that_the_leader_does_not_hear_is_replaced_at_once(
    replica_index: int, holder_count: int, source_count: int, expected: str
) -> None:
    subscriber = Subscriber(replica_index, holder_count, source_count)
    source = subscriber.subscription.source
    subscriber.set_sources(
        *(replace(peer, is_responsive=peer.name != source) for peer in subscriber.view.upstream)
    )
    assert subscriber.subscription.source == expected != source


def test_released_source_is_replaced_by_its_successor() -> None:
    subscriber = Subscriber(0, 2, 3)
    _, other, successor = subscriber.view.upstream
    subscriber.set_sources(successor, other)
    assert subscriber.subscription.source == successor.name


@pytest.mark.parametrize("replica_index", [0, 1])
def test_leading_holder_replaces_a_source_behind_a_broken_link_within_160_ms(replica_index: int) -> None:
    subscriber = Subscriber(replica_index, 3, 3)
    answers = {f"source{index}": announce(1) for index in range(3) if index != replica_index}
    assert subscriber.measure_switch_time(answers) <= 0.16
    assert subscriber.subscription.source == "source2"
    subscriber.start_step(STEP + 1)
    assert subscriber.subscription.source == "source2"


def test_trailing_holder_replaces_a_source_behind_a_broken_link_within_400_ms() -> None:
    subscriber = Subscriber(2, 3, 3)
    switch_s = subscriber.measure_switch_time({"source0": announce(1), "source1": announce(1)})
    assert switch_s <= 0.4
    assert subscriber.subscription.source == "source1"


def test_source_has_longer_to_answer_during_a_handoff() -> None:
    subscriber = Subscriber(0, 3, 2)
    source, leaver = subscriber.view.upstream
    subscriber.set_sources(source, replace(leaver, is_draining=True))
    assert TIMEOUTS.lag_s < subscriber.measure_switch_time({leaver.name: announce(1)}) <= 0.4


def test_source_stays_until_the_step_is_overdue_during_a_handoff_without_gaps() -> None:
    subscriber = Subscriber(0, 3, 2)
    source, leaver = subscriber.view.upstream
    subscriber.view.step_period_s = STEP_TIME_S
    subscriber.set_sources(source, replace(leaver, is_draining=True))
    switch_s = subscriber.measure_switch_time({leaver.name: announce(1)})
    assert STEP_TIME_S < switch_s <= STEP_TIME_S + TIMEOUTS.silence_s


def test_source_with_a_long_round_trip_stays_until_the_step_is_overdue() -> None:
    subscriber = Subscriber(0, 3, 3)
    subscriber.measure_switch_time({"source0": announce(0)}, 1.0, round_trip_s=0.2)
    subscriber.start_step(STEP + 1)
    answers = {"source0": announce(0), "source2": replace(announce(1), step=STEP + 1)}
    assert subscriber.measure_switch_time(answers, round_trip_s=0.2) > STEP_TIME_S


def test_learner_without_streams_has_reached_a_stage_only_while_a_holder_answers() -> None:
    subscriber = Subscriber(2, 3, 3)
    subscriber.view.is_holder = False
    subscriber.subscription.stop()
    for answers in ({}, {"source1": announce(0)}, {}):
        subscriber.measure_switch_time(answers, 3 * TIMEOUTS.silence_s)
        assert subscriber.subscription.has_reached_stage == bool(answers)


def test_source_stays_while_no_member_has_the_payload() -> None:
    subscriber = Subscriber(0, 3, 3)
    subscriber.measure_switch_time({"source1": announce(0), "source2": announce(0)})
    assert subscriber.subscription.source == "source0"
    assert not subscriber.subscription.is_cut_off
    subscriber.measure_switch_time({})
    assert subscriber.subscription.is_cut_off


@pytest.mark.parametrize(("is_waiting_for_input", "expected"), [(True, "source0"), (False, "source2")])
def test_next_step_avoids_only_a_source_that_caused_the_delay(
    is_waiting_for_input: bool, expected: str
) -> None:
    subscriber = Subscriber(0, 3, 3)
    answers = {"source0": announce(0, is_waiting_for_input), "source2": announce(1)}
    subscriber.measure_switch_time(answers)
    subscriber.start_step(STEP + 1)
    assert subscriber.subscription.source == expected
    subscriber.measure_switch_time(answers, TIMEOUTS.trend_s + 1)
    subscriber.start_step(STEP + 2)
    assert subscriber.subscription.source == "source0"


def test_only_holder_stays_the_source_while_it_is_unresponsive() -> None:
    subscriber = Subscriber(0, 2, 1)
    source = subscriber.view.upstream[0]
    subscriber.set_sources(replace(source, is_responsive=False))
    assert subscriber.subscription.source == source.name
    subscriber.set_sources(replace(source, is_holder=False, has_outputs=False))
    assert subscriber.subscription.source is None
