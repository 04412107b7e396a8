"""The order in which a source serves its subscribers."""

import random
from types import SimpleNamespace

import pytest

from livestage.protocol.messages import MAIN_STREAM, Direction
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.protocol.streams import PayloadStream
from livestage.worker.actions import Outbox, Send
from livestage.worker.publication import Publication
from livestage.worker.step_outputs import StepOutputs
from livestage.worker.subscription import StreamPosition, Subscription
from tests.support.subscription_holders import STEP, STEP_TIME_S, create_holders

SOURCES, SUBSCRIBERS = create_holders("source", 2), create_holders("subscriber", 2)


def create_view(recipient, **peers):
    return SimpleNamespace(
        recipient=recipient,
        generation=0,
        is_holder=True,
        is_compute_bound=True,
        get_assignment=lambda step: None,
        get_other_members=lambda: [peer for peer in peers["members"] if peer.name != recipient],
        get_other_holders=lambda: [peer.name for peer in peers["members"] if peer.name != recipient],
        head=STEP - 1,
        step_time_s=STEP_TIME_S,
        step_period_s=STEP_TIME_S,
        **peers,
    )


@pytest.mark.parametrize(
    ("source", "expected"),
    [("source0", ["subscriber0", "subscriber1"]), ("source1", ["subscriber1", "subscriber0"])],
)
def test_racing_sources_send_in_opposite_orders(source, expected):
    outbox = Outbox(random.Random(0))
    publication = Publication(SimpleNamespace(stage=0, outbox=outbox), Direction.FORWARD, MAIN_STREAM)
    publication.handle_view(create_view(source, members=SOURCES, downstream=SUBSCRIBERS))
    for peer in SUBSCRIBERS:
        view = create_view(peer.name, upstream=SOURCES, members=SUBSCRIBERS)
        subscription = Subscription(SimpleNamespace(stage=1, outbox=outbox), Direction.FORWARD)
        subscription.set_position(view, StreamPosition(STEP))
        for action in outbox.take_actions():
            if isinstance(action, Send) and action.peer == source:
                publication.handle_message(peer.name, action.message, {})
    spec = StepSpec(STEP, b"", 1, StepPlan(1, LossMode.WHOLE_BATCH), 1.0)
    streams = {MAIN_STREAM: (PayloadStream([b"tensor"]), PayloadStream())}
    publication.send_payloads({STEP: StepOutputs(spec, 0, 0.0, streams)})
    assert [action.peer for action in outbox.take_actions()] == expected
