"""Which source a subscriber takes after its source falls silent or leaves."""

from types import SimpleNamespace

import pytest

from livestage.protocol.messages import Announce, Direction, Peer
from livestage.worker.subscription import PROBE_DELAY_S, Subscription

STEP = 10


def create_holders(prefix: str, count: int) -> tuple[Peer, ...]:
    return tuple(Peer(f"{prefix}{index}", "", True, True) for index in range(count))


class Subscriber:
    """A holder of stage 1 that waits for the first payload of `STEP`, and receives no byte."""

    def __init__(self, replica_index: int, holder_count: int, source_count: int) -> None:
        self.time_s = 0.0
        self._timers = []
        environment = SimpleNamespace(
            get_time=lambda: self.time_s,
            get_receive_time=lambda _: 0.0,
            call_later=lambda _, callback: self._timers.append(callback),
            send=lambda *_: None,
            log_event=lambda *_, **__: None,
        )
        self.view = SimpleNamespace(
            upstream=create_holders("source", source_count),
            members=create_holders("holder", holder_count),
            generation=0,
            head=STEP - 1,
        )
        context = SimpleNamespace(
            stage=1,
            environment=environment,
            view=self.view,
            config=SimpleNamespace(name=f"holder{replica_index}"),
            report=SimpleNamespace(source_switch_count=0),
        )
        self.subscription = Subscription(context, Direction.FORWARD)
        self.subscription.set_position(STEP, 0, False, 0)

    def receive_announcement(self, sender: str, step: int) -> None:
        self.subscription.handle_announce(sender, Announce(0, Direction.FORWARD, 0, 1, step, 1, 1))

    def measure_switch_time(self) -> float:
        source = self.subscription.source
        for peer in self.view.upstream:
            if peer.name != source:
                self.receive_announcement(peer.name, STEP)
        while self.subscription.source == source and self.time_s < 10:
            self.time_s += PROBE_DELAY_S
            self._timers.pop()()
        return self.time_s


@pytest.mark.parametrize(
    ("replica_index", "holder_count", "source_count", "expected_s"),
    [
        pytest.param(0, 5, 5, 0.16, id="leading replica"),
        pytest.param(0, 3, 3, 0.16, id="leading replica of three"),
        pytest.param(4, 5, 5, 0.16, id="trailing replica with a trailing replacement"),
        pytest.param(3, 5, 3, 0.40, id="trailing replica with a leading replacement"),
        pytest.param(0, 2, 2, 0.40, id="the commit needs the source's vote"),
    ],
)
def test_silent_source_is_replaced_later_if_that_only_loads_a_leading_replica(
    replica_index: int, holder_count: int, source_count: int, expected_s: float
) -> None:
    switch_s = Subscriber(replica_index, holder_count, source_count).measure_switch_time()
    assert switch_s == pytest.approx(expected_s, abs=1.1 * PROBE_DELAY_S)


@pytest.mark.parametrize(("successor_step", "expected"), [(STEP - 1, "source2"), (STEP - 2, "source1")])
def test_released_source_is_replaced_by_its_successor_unless_that_lags(
    successor_step: int, expected: str
) -> None:
    subscriber = Subscriber(0, 2, 3)
    _, other, successor = subscriber.view.upstream
    subscriber.receive_announcement(other.name, STEP)
    subscriber.receive_announcement(successor.name, successor_step)
    subscriber.view.upstream = (successor, other)
    subscriber.subscription.handle_view()
    assert subscriber.subscription.source == expected
