"""P4: requests that read the log are answered while a majority of coordinators has a working disk."""

import msgspec
import pytest
from msgspec.structs import replace

from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.log.peer_log import MAX_CONCURRENT_DOWNLOADS
from livestage.coordinator.log.reader import SEARCH_TIMEOUT_S
from livestage.storage.log_format import HEADER_SIZE
from tests.coordinator.calls import call_method, get_followers
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation
from tests.support.log_reads import (
    refilling_leader,  # noqa: F401
    restore_other_log,
)
from tests.support.simulated_faults import HUNG_DISK_SLOWDOWN


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("method", ["submit_batch", "read_entries"])
def test_log_request_is_answered_with_hung_leader_disk(method, has_trigger):
    with create_simulation() as simulation:
        cluster, results = simulation.cluster, []
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head >= 5, "five commits")
        (entry,) = call_method(simulation, "read_entries", 1, 1)
        batch = entry.record.batch
        arguments, expected = {
            "submit_batch": ((batch.producer, batch.sequence, entry.batch, batch.row_count), batch.step),
            "read_entries": ((1, 1), [entry]),
        }[method]
        if has_trigger:
            cluster.get_leader().disk_slowdown = HUNG_DISK_SLOWDOWN
        for _ in range(int(RESUME_LIMIT_S)):
            if (leader := cluster.get_leader()) is not None:
                getattr(leader.process.machine, method)(*arguments, results.append)
            simulation.scheduler.run_for(1)
        assert expected in results


def test_log_is_readable_with_full_leader_disk():
    """`recover` and `log copy` read the log from the leader."""
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cluster.get_leader().disk.is_full = True
        simulation.scheduler.run_for(20)
        stop_feed(simulation)
        simulation.scheduler.run_for(RESUME_LIMIT_S)
        head = simulation.history.head
        entries = call_method(simulation, "read_entries", head, head)
        assert isinstance(entries, list), entries
        assert [entry.record.step for entry in entries] == [head]


def test_refilling_leader_serves_the_log(refilling_leader):  # noqa: F811
    simulation, entry = refilling_leader
    batch = entry.record.batch
    assert call_method(simulation, "read_entries", 1, 1) == [entry]
    assert call_method(simulation, "read_commits", 1, 1) == [entry.record]
    assert (
        call_method(simulation, "submit_batch", batch.producer, batch.sequence, entry.batch, batch.row_count)
        == 1
    )
    assert isinstance(call_method(simulation, "read_local_commits", 1, 1), UnavailableError)


def test_peer_of_unverified_history_is_not_read(refilling_leader, monkeypatch):  # noqa: F811
    simulation, _ = refilling_leader
    machine, results = simulation.cluster.get_leader().process.machine, []
    with monkeypatch.context() as patch:
        patch.setattr(machine.node.copy, "contains", lambda position: False)
        machine.read_entries(1, 1, results.append)
    assert [type(result) for result in results] == [UnavailableError]


def test_failed_peer_reads_are_repeated_while_the_disk_hangs():
    """The retrainer has no timeout, so it depends on an answer to its only read."""
    with create_simulation() as simulation:
        steps, results = range(1, MAX_CONCURRENT_DOWNLOADS + 4), []
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head >= 3 * len(steps), "the commits")
        leader = simulation.cluster.get_leader()
        leader.disk_slowdown = HUNG_DISK_SLOWDOWN
        for step in steps:
            leader.process.machine.read_entries(step, step, results.append)
        simulation.scheduler.run_until(lambda: len(results) == len(steps), RESUME_LIMIT_S)
        assert sorted(entry.record.step for (entry,) in results) == list(steps)


@pytest.mark.parametrize("follower_index", range(2))
def test_short_peer_log_of_another_history_is_not_read(refilling_leader, follower_index):  # noqa: F811
    """The peer itself compares such a log only when its refill begins."""
    simulation, entry = refilling_leader
    assert call_method(simulation, "read_entries", 1, 1) == [entry]
    restore_other_log(simulation, get_followers(simulation)[follower_index], entry)
    assert call_method(simulation, "read_commits", 1, 1) == [entry.record]
    assert call_method(simulation, "read_entries", 1, 1) == [entry]


def test_peer_sends_records_without_batches(refilling_leader):  # noqa: F811
    simulation, entry = refilling_leader
    reader = simulation.cluster.get_leader().process.machine.node.leader.log_reader._peer_log._reader
    assert call_method(simulation, "read_commits", 1, 1) == [entry.record]
    initial_bytes = reader.received_bytes
    records = call_method(simulation, "read_commits", 1, 2)
    assert [record.step for record in records] == [1, 2]
    assert reader.received_bytes - initial_bytes <= 2 * HEADER_SIZE + len(msgspec.msgpack.encode(records))


@pytest.mark.parametrize("is_repeated", [False, True])
def test_slow_search_runs_once_and_only_while_its_request_is_repeated(
    refilling_leader,  # noqa: F811
    monkeypatch,
    is_repeated,
):
    simulation, entry = refilling_leader
    reader = simulation.cluster.get_leader().process.machine.node.leader.log_reader
    batch, steps, results = replace(entry.record.batch, step=1000, source="rare"), [], []

    def read_one_record(first_step, last_step, callback):
        steps.append(first_step)
        record = replace(entry.record, spec=replace(entry.record.spec, step=first_step))
        record = replace(record, batch=batch) if first_step == batch.step else record
        reader._context.environment.call_later(1.0, lambda: callback([record]))

    monkeypatch.setattr(reader._peer_log, "read_records", read_one_record)
    for index in range(6):
        if is_repeated or index == 0:
            reader.find_batch_record(1027, batch.producer, batch.sequence, lambda _: 1, results.append)
        simulation.scheduler.run_for(5)
    if is_repeated:
        assert results[-1] == batch and steps == list(range(1027, 999, -1))
    else:
        assert [type(result) for result in results] == [UnavailableError]
        assert len(steps) <= SEARCH_TIMEOUT_S + 1
