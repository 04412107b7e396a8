"""The bounds of received fields, and the values beyond them that an earlier release has stored."""

import asyncio
import math

import msgspec
import pytest
from msgspec.structs import replace

from livestage.coordinator.events import Observation
from livestage.coordinator.members import Member
from livestage.coordinator.stores import open_store
from livestage.coordinator.stores.event_history import EventHistory
from livestage.coordinator.stores.paged_history import MAX_APPENDED_ITEMS
from livestage.protocol import messages
from livestage.protocol.health import Severity
from livestage.protocol.history import MAX_EVENT_MESSAGE_BYTES, Event
from livestage.protocol.job import MAX_SHARD_COUNT
from livestage.protocol.messages import Heartbeat, Message, Vote, WorkerCounters
from livestage.protocol.metadata import Transaction
from livestage.protocol.nodes import StoreConfig
from livestage.protocol.records import Reduction
from livestage.protocol.state import StateDescriptor
from livestage.transport.message_bounds import BoundedDecoder
from tests.simulation.extreme_messages import create_message, pass_through_wire


def test_numbers_are_clamped_and_a_text_keeps_both_ends():
    counters = WorkerCounters(step_count=(1 << 64) - 1, compute_s=math.nan, replay_s=math.inf)
    refusal = f"start{'x' * 523_000}end"
    received = pass_through_wire(
        create_message(Heartbeat, counters=counters, step_busy_s=-1.0, refusal=refusal)
    )
    assert received.counters == WorkerCounters(step_count=1 << 53, replay_s=messages.MAX_MEASUREMENT)
    assert received.step_busy_s == 0.0
    assert (received.refusal[:5], received.refusal[-3:]) == ("start", "end") and len(
        received.refusal
    ) <= 16_000


@pytest.mark.parametrize(
    "fields", [{"durable_digest": bytes(65)}, {"transfer_s": dict.fromkeys(map(str, range(257)), 0.0)}]
)
def test_long_collection_or_digest_is_refused(fields):
    assert pass_through_wire(create_message(Heartbeat, **fields)) is None


def test_extreme_values_of_an_honest_worker_are_unchanged():
    result = replace(create_message(Vote).result, forward_output=bytes(16 * MAX_SHARD_COUNT))
    for message in (
        create_message(Vote, reduction=Reduction(-math.inf, math.nan), result=result),
        create_message(
            Heartbeat, incarnation=(1 << 62) - 1, transfer_s={"w0": -1e9}, refusal="\u00e9" * 8100
        ),
        create_message(messages.PinResponse, descriptor=StateDescriptor(1 << 37, bytes(16 << 17))),
        create_message(messages.ReadRequest, request_id=(1 << 62) - 1, offset=1 << 40),
    ):
        assert msgspec.msgpack.encode(pass_through_wire(message)) == msgspec.msgpack.encode(message)


def test_new_field_has_bounds_without_an_annotation():
    class LaterMessage(Message, frozen=True):
        delays_s: dict[str, tuple[float | None, ...]]

    envelope = msgspec.msgpack.encode(LaterMessage({"w0": (None, math.nan, 2.0)}))
    assert BoundedDecoder([LaterMessage], ()).decode(envelope) == LaterMessage({"w0": (None, 0.0, 2.0)})


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_stored_member_loses_its_values_that_are_not_finite(value):
    fields = msgspec.structs.asdict(Member(name="w0")) | {"drain_deadline": value, "link_mbps": value}
    member = msgspec.msgpack.decode(msgspec.msgpack.encode(list(fields.values())), type=Member)
    assert member.link_mbps is None and member.drain_deadline in (None, 0.0)


def test_history_continues_after_a_stored_page_and_observation_near_the_transaction_limit(tmp_path):
    event = Event(0.0, "worker_problem", Severity.WARNING, "", number=1)
    stored = msgspec.to_builtins(event) | {"message": "x" * 1_048_000}
    values = {
        "events/head/count": 1,
        "events/page/000000000000": [stored],
        "events/head/observation": {"conditions": {event.kind: stored}},
    }

    async def append_and_read():
        store = open_store(StoreConfig(kind="sqlite", path=str(tmp_path / "store.db")), "job")
        history = EventHistory(store, "c0")
        for key, value in values.items():
            await history._execute(Transaction(puts={key: msgspec.msgpack.encode(value)}))
        head = await history.read_head()
        assert head.observation != Observation()
        events = [Event(0.0, "test", Severity.OK, "\U0001f600" * 16_000)] * MAX_APPENDED_ITEMS
        assert await history.append_items(head, events, head.observation)
        events = await history.read_items(0, 999, 999)
        await store.close()
        return events

    sizes = [len(item.message.encode()) for item in asyncio.run(append_and_read())]
    assert len(sizes) == 1 + MAX_APPENDED_ITEMS and max(sizes) <= MAX_EVENT_MESSAGE_BYTES
