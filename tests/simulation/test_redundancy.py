"""A stage regains its holders, although replay is slow or a source has a wrong step record."""

from dataclasses import replace

import msgspec
import pytest

from livestage.protocol.messages import StreamPayload
from livestage.protocol.streams import PayloadStream
from livestage.storage.step_records import decode_step_record, encode_step_record
from livestage.storage.worker_disk import get_record_path
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.profiles import run_seed
from tests.simulation.scenarios import stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

SATURATED = Settings(
    shape=ModelShape(1, 73, False, 64, 1.0, 0),
    server_count=3,
    coordinator_count=1,
    step_period_s=0.05,
    max_pending_batches=4,
    checkpoint_interval_steps=12,
    retained_record_bytes=8 << 20,
    steps_per_segment=256,
)


def test_learner_of_a_saturated_stage_copies_instead_of_replaying_a_long_backlog() -> None:
    with create_simulation(settings=SATURATED) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(0)[-1]
        simulation.cluster.kill_node(node)
        simulation.scheduler.run_for(50)
        simulation.cluster.start_node(node)
        simulation.wait_until(lambda: node in simulation.get_running_holders(0), 25, "test", "a promotion")


def test_drain_meets_its_deadline_when_the_learner_replays_at_the_pace_of_training() -> None:
    trace = []
    with create_simulation(
        settings=replace(SATURATED, holders_per_stage=2), trace=trace.append
    ) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leaver, other = cluster.get_holders(0)
        (spare,) = set(cluster.workers) - {leaver, other}
        spare.ingress.bytes_per_s = 7e4
        leaver.process.machine.start_drain(60)
        simulation.wait_until(lambda: leaver.process is None, 65, "test", "the leaver's exit")
        assert spare in simulation.get_running_holders(0)
    assert not any("drain_deadline_missed" in line for line in trace)


@pytest.mark.parametrize("wrong_indexes", [(0,), (1,), (0, 1)])
def test_learner_catches_up_although_sources_have_a_record_that_did_not_commit(wrong_indexes) -> None:
    trace = []
    settings = Settings(server_count=6, retained_record_bytes=8 << 20, steps_per_segment=256)
    with create_simulation(settings=settings, trace=trace.append) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        *sources, node = cluster.get_holders(0)
        cluster.kill_node(node)
        step = simulation.history.head + 4
        simulation.scheduler.run_for(20)
        path = get_record_path(0, step)
        for index in wrong_indexes:
            disk = sources[index].disk
            record = decode_step_record(memoryview(bytes(disk.read(path))), path)
            stream = PayloadStream()
            for payload_index, payload in enumerate(record.backward.payloads):
                stream.insert(payload_index, bytes(len(payload)))
            disk.write(path, 0, encode_step_record(replace(record, backward=stream)))
        trace.clear()
        cluster.start_node(node)
        simulation.wait_until(lambda: node in simulation.get_running_holders(0), 20, "test", "a promotion")
    assert any("copy_started" in line for line in trace) == (len(wrong_indexes) == len(sources))


def test_payloads_from_outside_the_adjacent_stage_are_ignored() -> None:
    trace = []
    with create_simulation(trace=trace.append) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        (spare,) = set(cluster.workers) - {*cluster.get_holders(0), *cluster.get_holders(1)}

        def send_wrong_payload(sender, peer, message):
            payload = memoryview(bytes(len(message.payload)))
            cluster.get_node(peer).receive(spare.name, msgspec.structs.replace(message, payload=payload))

        cluster.network.observers[StreamPayload] = send_wrong_payload
        simulation.require_progress("wrong_payloads")
    assert not any("votes_disagree" in line for line in trace)


def test_learner_stops_asking_crashed_holders_for_step_records() -> None:
    settings = Settings(server_count=8, holders_per_stage=4, retained_record_bytes=8 << 20)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        returning, survivor, *crashed = cluster.get_holders(0)
        cluster.kill_node(returning)
        simulation.scheduler.run_for(8)
        stop_feed(simulation)
        cluster.kill_node(survivor)
        simulation.scheduler.run_for(1)
        receivers = frozenset(node.name for node in crashed)
        cluster.network.add_fault(LinkFault(frozenset([returning.name]), receivers, loss_probability=1.0))
        cluster.start_node(returning)
        simulation.scheduler.run_for(0.5)
        for node in crashed:
            cluster.kill_node(node)
        cluster.start_node(survivor)
        simulation.wait_until(
            lambda: returning in simulation.get_running_holders(0), 8, "test", "a promotion"
        )


def test_nine_workers_return_to_a_stage_with_two_holders() -> None:
    assert run_seed(3990265).violation is None
