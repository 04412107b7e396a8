"""No flipped bit in the stored events, validation results or curve gives a wrong answer."""

import asyncio

import msgspec
from msgspec.structs import replace

from livestage.coordinator.events import Observation
from livestage.coordinator.stores.event_history import EventHistory, ValidationHistory
from livestage.protocol.health import Severity
from livestage.protocol.history import CurvePoint, Event
from livestage.protocol.validation import ValidationResult
from tests.support.stores import RESULT, MemoryStore

EVENT = Event(9.0, "test", Severity.OK, "message")
POINT = CurvePoint(
    step=1,
    step_count=2,
    unix_time=1.0,
    last_unix_time=2.0,
    max_interval_s=1.0,
    loss_count=2,
    mean_loss=0.5,
    min_loss=0.25,
    max_loss=0.75,
)


def test_flipped_bit_changes_no_validation_result() -> None:
    async def check_history() -> None:
        history = ValidationHistory(store := MemoryStore(), "c0")
        results = [await history.append_result(replace(RESULT, step=step)) for step in (3, 4)]
        for key in store.flip_each_bit():
            head, items = await history.read_head(), await history.read_items(0, 9, 9)
            assert head.item_count == 2 and head.observation in ([], results[1:])
            assert all(item in results for item in items) if "/page/" in key else items == results

    asyncio.run(check_history())


def test_flipped_bit_changes_no_event_or_curve_point() -> None:
    async def check_history() -> None:
        history = EventHistory(store := MemoryStore(), "c0")
        assert await history.append_items(await history.read_head(), [EVENT], Observation(term=5))
        await history.write_curve([POINT])
        assert await history.read_curve() == [POINT]
        for _ in store.flip_each_bit():
            assert await history.read_items(0, 9, 9) in ([], [replace(EVENT, number=1)])
            assert (await history.read_head()).observation in (Observation(), Observation(term=5))
            assert await history.read_curve() in ([], [POINT])

    asyncio.run(check_history())


def test_items_without_digests_are_read_and_extended() -> None:
    async def check_history() -> None:
        history = ValidationHistory(store := MemoryStore(), "c0")
        results = [await history.append_result(RESULT), replace(RESULT, step=4, number=2)]
        page_key = "validations/page/000000000000"
        page = msgspec.msgpack.decode(store.values[page_key], type=list[ValidationResult])
        store.values |= {
            page_key: msgspec.msgpack.encode([*page, results[1]]),
            "validations/head/count": msgspec.msgpack.encode(2),
            "validations/head/observation": msgspec.msgpack.encode(results[1:]),
            "validations/head/version": bytes(8),
        }
        assert (await history.read_head()).observation == results[1:]
        results.append(await history.append_result(replace(RESULT, step=5)))
        assert await history.read_items(0, 9, 9) == results

        await (events := EventHistory(store, "c0")).write_curve([POINT])
        points = msgspec.msgpack.decode(store.values["events/curve"], type=list[CurvePoint])
        store.values["events/curve"] = msgspec.msgpack.encode(points * 2)
        assert await events.read_curve() == [POINT, POINT]

    asyncio.run(check_history())
