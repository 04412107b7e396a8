"""No value in a worker's message ends another process or breaks the status. Honest messages are unchanged."""

import contextlib
import random
from dataclasses import replace

import msgspec
import pytest
from msgspec import inspect

from livestage.coordinator.errors import NotLeaderError, UnavailableError
from livestage.protocol.messages import Heartbeat, Message
from livestage.protocol.status import ClusterStatus
from livestage.transport.identity import CertificateRole
from livestage.transport.permissions import PERMITTED_TYPES
from tests.simulation.extreme_messages import Change, create_value, iterate_changes, pass_through_wire
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

TYPES = {item: inspect.type_info(item) for item in sorted(PERMITTED_TYPES[CertificateRole.WORKER], key=str)}
CHANGES = {item: list(iterate_changes(info)) or [lambda value: value] for item, info in TYPES.items()}
PERIOD_S = 0.25


def check_status(simulation: Simulation) -> None:
    """The status and the forecast of a drain of every worker can be sent as JSON, and read."""
    if (status := simulation.cluster.get_status()) is None:
        return
    encoded = msgspec.json.encode(status)
    assert len(encoded) < 2 << 20
    msgspec.json.decode(encoded, type=ClusterStatus)
    with contextlib.suppress(NotLeaderError, UnavailableError):
        machine = simulation.cluster.get_leader().process.machine
        for item in machine.get_drain_status([worker.name for worker in status.workers]):
            msgspec.json.decode(msgspec.json.encode(item), type=type(item))


def check_honest_message(message: Message) -> bool:
    if type(message) in TYPES:
        assert msgspec.msgpack.encode(pass_through_wire(message)) == msgspec.msgpack.encode(message)
    return False


def apply_changes(message: Message, changes: list[Change]) -> Message | None:
    for change in changes:
        with contextlib.suppress(OverflowError):  # The sum of two changes does not fit into the encoding.
            message = pass_through_wire(change(message))
        if message is None:
            break
    return message


def send_extreme_messages(simulation: Simulation, sender: Node, generator: random.Random) -> None:
    """For one period, change the same fields in each message of `sender`, and send one of each type."""
    network = simulation.cluster.network
    changes = {
        item: generator.choices(CHANGES[item], k=8 if item is Heartbeat else generator.randrange(3))
        for item in TYPES
    }
    fault = LinkFault(frozenset([sender.name]))
    fault.transform = lambda message: apply_changes(message, changes[type(message)]) or message
    network.add_fault(fault)
    for item, info in TYPES.items():
        if message := apply_changes(create_value(info), changes[item]):
            for node in network.nodes.values():
                if node is not sender:
                    node.receive(sender.name, message)
    simulation.scheduler.run_for(PERIOD_S)
    check_status(simulation)
    network.remove_fault(fault)


def run_faulty_worker(seed: int) -> None:
    """The faulty worker is a holder, then the source of a copy, and then a learner that a drain awaits."""
    generator, settings = random.Random(seed), Settings(server_count=6)
    if seed % 2:
        settings = replace(settings, data_parallel_size=2, holders_per_stage=4, server_count=8)
    with create_simulation(seed, settings) as simulation:
        cluster, operations = simulation.cluster, Operations(simulation)
        simulation.warm_up()
        faulty, other = generator.sample(cluster.get_holders(generator.randrange(2)), 2)
        for node in (None, other, faulty):
            if node is not None:
                cluster.replace_disk(node)
                cluster.start_node(node)
            if node is faulty:
                operations.drain_worker(other, 600, is_signal=False)
            for _ in range(12):
                send_extreme_messages(simulation, faulty, generator)
        cluster.kill_node(faulty)
        operations.uncordon_workers([other])
        simulation.require_progress("faults")
        check_status(simulation)


@pytest.mark.parametrize("seed", range(6))
def test_fleet_continues_after_a_worker_has_sent_extreme_values(seed: int) -> None:
    run_faulty_worker(seed)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_bounds_change_no_message_of_an_honest_worker(shard_count: int) -> None:
    settings = Settings(data_parallel_size=shard_count, holders_per_stage=4, server_count=8)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        cluster.network.add_fault(LinkFault(matches=check_honest_message))
        simulation.warm_up()
        cluster.replace_disk(node := cluster.get_holders(0)[0])
        cluster.start_node(node)
        simulation.require_export()
        simulation.require_full_stages()
