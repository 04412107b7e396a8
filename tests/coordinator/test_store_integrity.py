"""No damaged value of the metadata store is used, and a lineage identifies every term of its history."""

import asyncio
import random
from pathlib import Path

import msgspec
import pytest

from livestage.coordinator import schema
from livestage.coordinator.consensus.integrity import is_store_intact
from livestage.coordinator.consensus.lineage import ARCHIVE_PREFIX, MAX_ENDED_TERMS, Lineage
from livestage.coordinator.events import Observation
from livestage.coordinator.stores import open_store
from livestage.coordinator.stores.event_history import EventHistory
from livestage.protocol.health import Severity
from livestage.protocol.history import Event
from livestage.protocol.metadata import Transaction
from livestage.protocol.nodes import StoreConfig
from livestage.protocol.witness import Position
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.profiles import heal_and_require_progress, run_seed
from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.settings import Settings
from tests.support.bit_flips import flip_bit
from tests.support.simulated_rollbacks import start_job


def test_every_flipped_bit_and_every_lost_key_is_detected() -> None:
    with start_job(Settings(server_count=4, holders_per_stage=2)) as (simulation, _):
        values = simulation.cluster.store.values
    assert is_store_intact(values)
    for key in values.keys() - {schema.TERM_KEY, schema.LEASE_KEY}:
        for bit in range(8 * len(values[key])):
            assert not is_store_intact(values | {key: flip_bit(values[key], bit)}), (key, bit)
        if key != schema.TRANSACTION_KEY:  # Without it, the store has position 0, and no copy adopts it.
            assert not is_store_intact({name: values[name] for name in values if name != key}), key
    assert not is_store_intact(values | {"data/\udcff": b""})


@pytest.mark.parametrize("key", [schema.get_producer_key("p0"), schema.TAIL_KEY, schema.TRANSACTION_KEY])
def test_lagging_follower_does_not_adopt_a_damaged_store(key: str) -> None:
    with start_job() as (simulation, _):
        cluster, (follower, _) = simulation.cluster, get_followers(simulation)
        cluster.kill_node(follower)
        simulation.require_progress("crash")
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        expected_sequence = call_method(simulation, "get_producer_sequence", "p0")
        cluster.store.values[key] = flip_bit(cluster.store.values[key], 0)
        for node in cluster.coordinators:
            cluster.kill_node(node)
        cluster.start_stopped_nodes()
        wait_until(simulation, cluster.get_leader)
        copies = [node.process.machine.node.copy for node in cluster.coordinators]
        wait_until(simulation, lambda: len({copy.position for copy in copies}) == 1)
        assert {copy.get_state().producers["p0"].sequence for copy in copies} == {expected_sequence}
        assert is_store_intact(cluster.store.values) and simulation.scheduler.coverage["store_damaged"]
        resume_feed(simulation)
        heal_and_require_progress(simulation, "store_damage")


@pytest.mark.parametrize("key", ["head/count", "head/observation", "page/000000000000", "curve"])
def test_events_continue_after_a_damaged_value(tmp_path: Path, key: str) -> None:
    async def append_and_read() -> list[Event]:
        store = open_store(StoreConfig(kind="sqlite", path=str(tmp_path / "store.db")), "job")
        history, results = EventHistory(store, "c0"), asyncio.Queue()
        for message in ("first", "second"):
            event = Event(0.0, "test", Severity.OK, message)
            assert await history.append_items(await history.read_head(), [event], Observation())
            if message == "first":
                store.execute(Transaction(puts={f"events/{key}": b"\xc1"}), results.put_nowait)
                assert (await results.get()).is_applied
        assert await history.read_curve() == []
        events = await history.read_items(0, 9, 9)
        await store.close()
        return events

    expected = ["second"] if key.startswith("page/") else ["first", "second"]
    assert [event.message for event in asyncio.run(append_and_read())] == expected


@pytest.mark.parametrize("seed", [*range(5), 60])
def test_random_damage_reaches_no_copy(seed: int) -> None:
    assert run_seed(seed, profile="store_damage").violation is None


def test_lineage_contains_exactly_its_own_positions_after_many_terms() -> None:
    generator, lineage, values = random.Random(0), Lineage(), {}
    terms = sorted(generator.sample(range(1, 1200), 300))
    for term in terms:
        for _ in range(2):
            values |= lineage.archive_oldest_term(term, values)
            lineage = lineage.create_successor(term, 7, generator, is_acknowledged=True)
    assert len(lineage.ended_terms) == MAX_ENDED_TERMS
    for term in range(1, 1200):
        assert lineage.contains(Position(term, 2, 7), values) == (term in terms)
        assert not lineage.contains(Position(term, 3, 7), values)
        assert not lineage.contains(Position(term, 1, 8), values)


def test_terms_that_an_earlier_release_dropped_still_count() -> None:
    """Its leaders archive nothing, before an upgrade and during one."""
    generator, lineage, values = random.Random(0), Lineage(), {}
    for term in range(1, 200):
        if term > 100 and term != 150:
            values |= lineage.archive_oldest_term(term, values)
        lineage = lineage.create_successor(term, 7, generator, is_acknowledged=True)
    assert all(key.startswith(ARCHIVE_PREFIX) for key in values)
    assert all(lineage.contains(Position(term, 1, 7), values) for term in range(1, 200))
    unverified_terms = [term for term in range(1, 200) if lineage.contains(Position(term, 1, 8), values)]
    assert unverified_terms == [*range(1, 100 - MAX_ENDED_TERMS), 149 - MAX_ENDED_TERMS]


def test_store_of_an_earlier_release_without_a_checksum_is_intact() -> None:
    fields = [(field.name, field.type) for field in msgspec.structs.fields(Lineage)]
    earlier_type = msgspec.defstruct("Lineage", fields[:-1], array_like=True)
    lineage = msgspec.msgpack.decode(schema.encode_value(Lineage(1, 1, checksum=b"1")), type=earlier_type)
    assert is_store_intact({schema.TRANSACTION_KEY: schema.encode_value(lineage), schema.TAIL_KEY: b"\x01"})
