"""A leader that cannot write releases its term, if a majority of coordinators can write."""

from tests.coordinator.calls import call_method, get_followers
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation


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


def test_leader_keeps_its_term_if_a_majority_of_disks_is_full():
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leader, follower = cluster.get_leader(), get_followers(simulation)[0]
        leader.disk.is_full = True
        simulation.scheduler.run_for(1)  # The followers' logs become longer than the leader's.
        follower.disk.is_full = True
        simulation.scheduler.run_for(15)
        assert cluster.get_leader() is leader
