"""P4: requests that read the log are answered while a majority of coordinators has a working disk."""

import pytest

from livestage.coordinator.errors import UnavailableError
from livestage.coordinator.log.peer_log import MAX_CONCURRENT_DOWNLOADS
from livestage.coordinator.log.replica import LogReplica
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.operations.test_health_reports import HUNG_DISK_SLOWDOWN
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation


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


def elect_empty_coordinator(simulation, monkeypatch):
    """Replace a follower's disk, suspend the refill of its log, and make it the only candidate."""
    cluster, node = simulation.cluster, get_followers(simulation)[0]
    monkeypatch.setattr(LogReplica, "_start_download", lambda self: None)
    cluster.replace_disk(node)
    cluster.start_node(node)
    simulation.scheduler.run_for(10)
    for other in cluster.coordinators:
        if other is not node:
            election = other.process.machine.node.election
            monkeypatch.setattr(election, "_can_lead", lambda: False)
            election.step_down()
    wait_for_setup(simulation, lambda: cluster.get_leader() is node, "the empty coordinator's term")
    wait_for_setup(simulation, lambda: node.process.machine.node.log.last_step == 0, "an empty log")


@pytest.fixture
def refilling_leader(monkeypatch):
    """Yield the simulation, and the entry of step 1, which only the followers have."""
    with create_simulation() as simulation:
        simulation.warm_up()
        copy = simulation.cluster.get_leader().process.machine.node.copy
        wait_until(simulation, lambda: copy.get_state().archived_step > 10, 300)
        stop_feed(simulation)
        (entry,) = call_method(simulation, "read_entries", 1, 1)
        elect_empty_coordinator(simulation, monkeypatch)
        yield simulation, entry


def test_refilling_leader_serves_the_log(refilling_leader):
    simulation, entry = refilling_leader
    batch = entry.record.batch
    assert call_method(simulation, "read_entries", 1, 1) == [entry]
    assert call_method(simulation, "read_commits", 1, 1) == [entry.record]
    assert (
        call_method(simulation, "submit_batch", batch.producer, batch.sequence, entry.batch, batch.row_count)
        == 1
    )
    assert isinstance(call_method(simulation, "read_local_commits", 1, 1), UnavailableError)


def test_peer_of_unverified_history_is_not_read(refilling_leader, monkeypatch):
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
