"""P4: a healthy majority of coordinators keeps the job running, and its queues are bounded."""

import errno
import gc
import weakref
from collections.abc import Callable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import msgspec
import pytest

from livestage.client.stopped_job import StoppedJob
from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.leader import sequencer
from livestage.protocol.digests import Buffer, compute_secure_digest
from livestage.protocol.messages import Heartbeat
from livestage.protocol.records import ControlKind
from livestage.protocol.status import HaltReason
from livestage.storage.log_pending import load_pending_batches, write_pending_batch
from livestage.storage.log_spool import list_spool_files
from tests.coordinator.calls import get_followers
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation import clients
from tests.simulation.disk import VirtualDisk
from tests.simulation.executor import NORMAL_BATCH
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.log_reads import is_log_read
from tests.support.simulated_faults import cut_links
from tests.support.simulation_settings import FAST_STEPS
from tests.support.simulation_state import commit_steps, get_halt_reason, list_followers


class RequestBody(bytearray):
    """Unlike its base class, it supports weak references."""


def submit_once(simulation: Simulation, node: Node, producer: str, payload: bytes | bytearray) -> None:
    """Submit the first batch of `producer` to `node`, and ignore the answer."""
    simulation.batches.record_submission(producer, 1, bytes(payload))
    arguments = (producer, 1, memoryview(payload), 1, lambda result: None)
    node.process.run(node.process.machine.submit_batch, arguments)


def add_bad_sector(disk: VirtualDisk, path: str, offset: int) -> None:
    """Fail each read of the byte at `offset`, until it is overwritten or the file is replaced."""
    read, write, inode = disk.read, disk.write, dict(disk.iterate_files())[path]

    def has_sector(name: str, start: int, length: int | None) -> bool:
        is_in_range = start <= offset and (length is None or offset < start + length)
        return is_in_range and dict(disk.iterate_files()).get(name) is inode and offset < len(inode.data)

    def read_or_fail(name: str, start: int = 0, length: int | None = None) -> memoryview:
        if has_sector(name, start, length):
            raise OSError(errno.EIO, "Input/output error")
        return read(name, start, length)

    def write_and_repair(name: str, start: int, parts: Sequence[Buffer]) -> None:
        write(name, start, parts)
        if has_sector(name, start, sum(map(len, parts))):
            disk.read = read

    disk.read, disk.write = read_or_fail, write_and_repair


def test_new_leader_without_worker_links() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        isolated, other = list_followers(simulation)
        names, workers = frozenset([isolated.name]), frozenset(node.name for node in cluster.workers)
        for senders, receivers in ((names, workers), (workers, names)):
            cluster.network.add_fault(LinkFault(senders, receivers, loss_probability=1.0))
        fault_time = simulation.scheduler.now
        cluster.kill_node(cluster.get_leader())
        cluster.store.unreachable_from.append(other.name)  # Decides the election.
        simulation.scheduler.run_until(lambda: simulation.history.leader == isolated.name, 10)
        cluster.store.unreachable_from.clear()
        assert_commits_resume(simulation, fault_time)


@pytest.mark.parametrize("device", ["disk", "link"])
def test_slow_follower_becomes_necessary(monkeypatch: pytest.MonkeyPatch, device: str) -> None:
    """The follower needs under 1 s for a batch."""
    batch_bytes = 50_000
    monkeypatch.setattr(clients, "NORMAL_BATCH", NORMAL_BATCH + bytes(batch_bytes))
    with create_simulation(settings=FAST_STEPS) as simulation:
        simulation.warm_up()
        slow_follower, other = list_followers(simulation)
        if device == "disk":
            slow_follower.sync_s = 0.25
        else:
            slow_follower.ingress.bytes_per_s = 3 * batch_bytes
        commit_steps(simulation, 200)
        stop_feed(simulation)
        simulation.cluster.kill_node(other)
        resume_feed(simulation)
        assert_commits_resume(simulation)


def test_queue_after_unaccepted_batches(monkeypatch: pytest.MonkeyPatch) -> None:
    batch_bytes, batch_count = 1000, 8
    monkeypatch.setattr(sequencer, "MAX_PENDING_BYTES", batch_count * batch_bytes)
    with create_simulation() as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        stop_feed(simulation)
        leader, followers = cluster.get_leader(), list_followers(simulation)
        for node in followers:
            cluster.kill_node(node)
        for index in range(batch_count):
            submit_once(simulation, leader, f"other{index}", NORMAL_BATCH.ljust(batch_bytes, b"x"))
        scheduler.run_for(4)
        cluster.kill_node(leader)
        cluster.start_node(leader)
        scheduler.run_for(4)
        cluster.start_stopped_nodes()
        wait_for_setup(simulation, lambda: cluster.get_leader() is leader, "the same leader")
        resume_feed(simulation)
        assert_commits_resume(simulation)


def test_memory_of_repeated_submissions() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        leader, references = simulation.cluster.get_leader(), []
        for node in list_followers(simulation):
            simulation.cluster.kill_node(node)
        for _ in range(16):
            body = RequestBody(NORMAL_BATCH + bytes(1000))
            references.append(weakref.ref(body))
            submit_once(simulation, leader, "other", body)
            simulation.scheduler.run_for(5)
        gc.collect()
        assert sum(reference() is not None for reference in references) <= 4


def test_leader_that_producers_cannot_reach(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        api, unreachable = simulation.producers[0].api, simulation.cluster.get_leader().process.machine
        call = api.call

        def call_reachable_coordinator(request: clients.Request, on_result: Callable[[Any], None]) -> None:
            call(lambda machine, respond: machine is unreachable or request(machine, respond), on_result)

        monkeypatch.setattr(api, "call", call_reachable_coordinator)
        resume_feed(simulation)
        assert_commits_resume(simulation)


def test_leader_stays_for_a_follower_that_hears_fewer_workers() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        leader, follower = simulation.cluster.get_leader(), get_followers(simulation)[0]
        term = leader.process.machine.node.election.term
        cut_links(simulation, [follower], simulation.cluster.get_holders(0)[:1])
        simulation.scheduler.run_for(5)
        for _ in range(20):
            follower.process.machine.node.handover.record_unreachable_leader("operator", leader.name)
            simulation.scheduler.run_for(0.5)
        assert leader.process.machine.node.election.term == term


def test_leader_stays_for_a_retry_that_follows_its_redirect() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        machines = [
            n.process.machine for n in (get_followers(simulation)[0], simulation.cluster.get_leader())
        ]
        term = machines[1].node.election.term
        for _ in range(3):
            for machine, delay_s in zip(machines, (0.5, 12), strict=True):
                machine.record_submission("retrying", 1)
                simulation.scheduler.run_for(delay_s)
        assert machines[1].node.election.term == term


def test_halt_is_reported_after_all_workers_and_the_leader_crash() -> None:
    with create_simulation() as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        leader = cluster.get_leader()
        for node in cluster.workers:
            cluster.kill_node(node)
        cluster.kill_node(leader)
        scheduler.run_for(12)
        cluster.start_node(leader)
        scheduler.run_until(lambda: get_halt_reason(simulation), RESUME_LIMIT_S)
        assert get_halt_reason(simulation) is HaltReason.STAGE_LOST


def test_long_log_copy_while_a_coordinator_is_down() -> None:
    with create_simulation(settings=replace(FAST_STEPS, max_pending_batches=4)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        commit_steps(simulation, 20)
        emptied, stopped = list_followers(simulation)
        cluster.kill_node(stopped)
        cluster.replace_disk(emptied)
        # Stands for a log whose copy outlasts the test.
        cluster.network.add_fault(LinkFault(frozenset([emptied.name]), None, is_log_read, 1.0))
        cluster.start_node(emptied)
        commit_steps(simulation, 200)
        last_step = history.head + 100
        simulation.scheduler.run_until(lambda: history.head >= last_step, 2 * RESUME_LIMIT_S)
        assert history.head >= last_step


@pytest.mark.parametrize(
    "prefix",
    [
        pytest.param("log/0", id="log"),
        pytest.param("pending/", id="batch"),
        pytest.param("store-0", id="store_copy"),
    ],
)
def test_coordinator_starts_with_an_unreadable_file(prefix: str) -> None:
    with create_simulation() as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        simulation.apply_control(ControlKind.PAUSE)
        wait_for_setup(simulation, lambda: len(history.batches) >= history.head + 5, "queued batches")
        simulation.producers[0].is_stopped = True
        follower = list_followers(simulation)[0]
        cluster.kill_node(follower)

        def has_complete_log() -> bool:
            statuses = status.coordinators if (status := cluster.get_status()) else ()
            return any(item.name == follower.name and item.has_complete_log for item in statuses)

        wait_for_setup(simulation, lambda: not has_complete_log(), "the detection of the crash")
        path = max(path for path, _ in follower.disk.iterate_files() if path.startswith(prefix))
        add_bad_sector(follower.disk, path, offset=10)
        cluster.start_node(follower)
        assert simulation.scheduler.run_until(has_complete_log, RESUME_LIMIT_S), f"{path} is not repaired"


def test_unreadable_batch_survives_a_transient_error() -> None:
    disk, digest = VirtualDisk(), compute_secure_digest(b"batch")
    load_pending_batches(disk)
    write_pending_batch(disk, 1, digest, b"batch")
    read = disk.read
    add_bad_sector(disk, next(path for path, _ in disk.iterate_files()), offset=0)
    assert list(load_pending_batches(disk)[1]) == [(1, digest)]
    disk.read = read
    assert load_pending_batches(disk) == ([(1, digest, b"batch")], {})


def test_repeated_submissions_do_not_accumulate_as_waiting_requests() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        leader, results = simulation.cluster.get_leader(), []
        for node in list_followers(simulation):
            simulation.cluster.kill_node(node)
        for _ in range(16):
            leader.process.run(
                leader.process.machine.submit_batch, ("other", 1, NORMAL_BATCH, 1, results.append)
            )
        assert [type(result) for result in results] == [UnavailableError] * 12


def test_slow_disk_stores_a_new_batch_before_a_long_accepted_queue() -> None:
    with create_simulation(settings=replace(FAST_STEPS, max_pending_batches=400)) as simulation:
        history, scheduler = simulation.history, simulation.scheduler
        simulation.warm_up()
        simulation.apply_control(ControlKind.PAUSE)
        slow_follower, other = list_followers(simulation)
        slow_follower.sync_s = 0.25
        wait_for_setup(simulation, lambda: len(history.batches) >= history.head + 200, "queued batches")
        simulation.cluster.kill_node(other)
        tail = len(history.batches)
        assert scheduler.run_until(lambda: len(history.batches) >= tail + 3, RESUME_LIMIT_S)


def test_leader_yields_if_its_write_of_a_registration_gets_no_witness() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leader, workers = cluster.get_leader(), frozenset(node.name for node in cluster.workers)
        cluster.kill_node(list_followers(simulation)[0])
        cluster.network.add_fault(LinkFault(frozenset([leader.name]), workers, loss_probability=1.0))
        cluster.start_node(cluster.add_worker())
        simulation.scheduler.run_for(0.01)
        cluster.network.add_fault(
            LinkFault(frozenset([leader.name]), frozenset([cluster.workers[-1].name]), None, 1.0)
        )
        assert_commits_resume(simulation)


def test_leader_stays_if_a_redirected_producer_reaches_it() -> None:
    """A load balancer spreads the retries of one batch over all coordinators."""
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        term = cluster.get_status().term
        for _ in range(30):
            for node in cluster.coordinators:
                submit_once(simulation, node, "other", NORMAL_BATCH)
            simulation.scheduler.run_for(1)
        assert cluster.get_status().term == term


def test_spooled_steps_survive_the_loss_of_the_only_log(tmp_path: Path) -> None:
    with create_simulation(settings=replace(FAST_STEPS, max_pending_batches=4)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        commit_steps(simulation, 20)
        leader, (emptied, stopped) = cluster.get_leader(), list_followers(simulation)
        stop_feed(simulation)
        simulation.scheduler.run_for(1)
        cluster.kill_node(stopped)
        cluster.replace_disk(emptied)
        fault = cluster.network.add_fault(LinkFault(frozenset([emptied.name]), None, is_log_read, 1.0))
        cluster.start_node(emptied)
        resume_feed(simulation)
        commit_steps(simulation, 150)
        stop_feed(simulation)
        cluster.kill_node(emptied, is_power_loss=True)
        cluster.replace_disk(leader)
        assert len(list_spool_files(emptied.disk)) == 2

        for node in (emptied, stopped):
            for path, inode in node.disk.iterate_files():
                (tmp_path / node.name / path).parent.mkdir(parents=True, exist_ok=True)
                (tmp_path / node.name / path).write_bytes(inode.data)
            (tmp_path / node.name / "pending").mkdir(exist_ok=True)
        job = StoppedJob([tmp_path / emptied.name, tmp_path / stopped.name], 3)
        for step in range(1, history.head + 1):
            record = job.read_record(step).batch
            assert compute_secure_digest(job.read_batch(record)) == record.batch_digest

        cluster.network.remove_fault(fault)
        cluster.start_stopped_nodes()
        resume_feed(simulation)
        assert_commits_resume(simulation)
        simulation.finish()
        assert not list_spool_files(emptied.disk)


def test_follower_sends_to_the_registered_process_of_a_worker(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation() as simulation:
        cluster, addresses, heartbeats = simulation.cluster, {}, {}
        cluster.network.observers[Heartbeat] = lambda node, _, message: heartbeats.update(
            {node.name: message}
        )
        simulation.warm_up()
        process, worker = list_followers(simulation)[0].process, cluster.workers[0].name
        monkeypatch.setattr(
            type(process), "set_address", lambda _, name, item: addresses.update({name: item})
        )
        heartbeat = msgspec.structs.replace(heartbeats[worker], address="old-host:7500", incarnation=1)
        process.run(process.machine.handle_message, (worker, heartbeat))
        simulation.scheduler.run_for(0.2)
        assert addresses[worker] == heartbeats[worker].address
