"""What a worker's key may read from a coordinator, and how many bytes large objects cost."""

from collections.abc import Iterator

import pytest

from livestage.protocol.batches import MAX_BATCH_BYTES
from livestage.protocol.messages import (
    CommitRequest,
    CommitResponse,
    Message,
    ObjectKind,
    ReadRequest,
    ReadResponse,
    Role,
)
from livestage.transfer.batch_fetcher import MAX_PUSHED_BATCH_BYTES
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.executor import NORMAL_BATCH, ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.rollbacks import wait_for_complete_coordinators
from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

SETTINGS = Settings(shape=ModelShape(3, 3, False, 64, 0.05, 0), server_count=7, holders_per_stage=2)
BATCH_BYTES = 4 * MAX_PUSHED_BATCH_BYTES


@pytest.fixture
def simulation() -> Iterator[Simulation]:
    with create_simulation(1, SETTINGS) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        yield simulation


def is_answered(simulation: Simulation, coordinator: Node, worker: str, request: Message) -> bool:
    answers: list[object] = []
    observers = simulation.cluster.network.observers
    observers[ReadResponse] = lambda sender, peer, message: answers.append(
        message.request_id == 0 and len(message.payload)
    )
    observers[CommitResponse] = lambda sender, peer, message: answers.append(
        peer == worker and message.commits
    )
    coordinator.process.machine.handle_message(worker, request)
    simulation.scheduler.run_for(0.1)
    return any(answers)


def can_read(
    simulation: Simulation, coordinator: Node, worker: str, kind: ObjectKind = ObjectKind.BATCH
) -> bool:
    request = ReadRequest(0, 0, kind, 1, 0, 4096, simulation.history.batches[1].batch_digest)
    return is_answered(simulation, coordinator, worker, request)


def test_worker_reads_only_what_its_stage_needs(simulation: Simulation) -> None:
    assert {member.stage for member in simulation.history.members.values()} == {None, 0, 1, 2}
    for coordinator in simulation.cluster.coordinators:
        for name, member in simulation.history.members.items():
            assert can_read(simulation, coordinator, name) is (member.stage in (0, 2))
            assert not can_read(simulation, coordinator, name, ObjectKind.LOG_ENTRIES)
            for stage in range(3):
                request = CommitRequest(stage, 1, 1)
                assert is_answered(simulation, coordinator, name, request) is (stage == member.stage)


def test_released_worker_reads_no_batch_even_from_an_isolated_follower(simulation: Simulation) -> None:
    cluster = simulation.cluster
    name, isolated = cluster.get_holders(0)[0].name, get_followers(simulation)[0].name
    peers = frozenset(node.name for node in cluster.coordinators)
    cluster.network.add_fault(LinkFault(peers, frozenset([isolated]), loss_probability=1.0))
    cluster.store.unreachable_from.append(isolated)
    call_method(simulation, "drain_workers", [name], 60.0, False)
    wait_until(simulation, lambda: simulation.history.members[name].role is Role.RELEASED)
    simulation.scheduler.run_for(3)
    assert not any(can_read(simulation, coordinator, name) for coordinator in cluster.coordinators)


@pytest.mark.parametrize("kind", ObjectKind)
@pytest.mark.parametrize(
    ("version", "offset", "length"), [(1, -1, 9), (1, 0, 1 << 40), (1, 1 << 40, 9), (-1, 0, 9)]
)
def test_read_outside_an_object_is_refused(
    simulation: Simulation, kind: ObjectKind, version: int, offset: int, length: int
) -> None:
    request = ReadRequest(0, 0, kind, version, offset, length, simulation.history.batches[1].batch_digest)
    source, reader = get_followers(simulation)
    assert not is_answered(simulation, source, reader.name, request)


def count_served_bytes(simulation: Simulation) -> dict[str, int]:
    counts = {node.name: 0 for node in simulation.cluster.coordinators}

    def count_response(sender: Node, peer: str, response: ReadResponse) -> None:
        if sender.name in counts:
            counts[sender.name] += len(response.payload)

    simulation.cluster.network.observers[ReadResponse] = count_response
    return counts


def commit_large_batches(simulation: Simulation, count: int, size: int = BATCH_BYTES) -> None:
    for sequence in range(1, count + 1):
        payload = NORMAL_BATCH + simulation.random.randbytes(size)
        simulation.batches.record_submission("large", sequence, payload)
        step = call_method(simulation, "submit_batch", "large", sequence, payload, 8)
    wait_until(simulation, lambda: simulation.history.head == step)


@pytest.mark.parametrize("stopped_count", [0, 1])
def test_large_batch_crosses_each_link_once_and_coordinators_share_the_load(
    simulation: Simulation, stopped_count: int
) -> None:
    for node in simulation.cluster.coordinators:
        node.egress.bytes_per_s = SETTINGS.link_bytes_per_s[0]
    for node in get_followers(simulation)[:stopped_count]:
        simulation.cluster.kill_node(node)
    counts, term = count_served_bytes(simulation), simulation.history.term
    commit_large_batches(simulation, 3)
    needed_bytes = 3 * BATCH_BYTES * (4 + 2 - stopped_count)
    assert needed_bytes < sum(counts.values()) < 1.05 * needed_bytes
    assert max(counts.values()) < 0.75 * needed_bytes
    assert simulation.history.term == term
    assert "halted" not in simulation.scheduler.coverage


def test_refill_over_a_slow_link_repeats_nothing(simulation: Simulation) -> None:
    commit_large_batches(simulation, 12)
    simulation.scheduler.run_for(2)
    node, counts = get_followers(simulation)[0], count_served_bytes(simulation)
    node.ingress.bytes_per_s = BATCH_BYTES / 2
    simulation.cluster.replace_disk(node)
    simulation.cluster.start_node(node)
    wait_for_complete_coordinators(simulation)
    assert simulation.log.find_incomplete_log() is None
    assert sum(counts.values()) < 1.05 * 12 * BATCH_BYTES


def test_largest_batch_commits_and_is_refilled_from_a_disk_with_slow_operations(
    simulation: Simulation, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("tests.simulation.node.DISK_BYTES_PER_S", 500e6)
    cluster = simulation.cluster
    for node in cluster.coordinators + cluster.workers:
        node.egress.bytes_per_s = node.ingress.bytes_per_s = 1e9
        node.sync_s = 0.008
    commit_large_batches(simulation, 1, MAX_BATCH_BYTES - len(NORMAL_BATCH))
    resume_feed(simulation)
    simulation.scheduler.run_for(5)
    stop_feed(simulation)
    node = get_followers(simulation)[0]
    cluster.replace_disk(node)
    cluster.start_node(node)
    simulation.scheduler.run_for(5)
    assert simulation.log.find_incomplete_log() is None
