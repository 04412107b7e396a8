"""P4: a coordinator with a full disk leads if the job needs it to."""

import pytest

from tests.coordinator.calls import get_followers
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("is_leader", [True, False])
def test_commits_continue_if_producers_reach_only_a_coordinator_with_a_full_disk(is_leader, monkeypatch):
    with create_simulation() as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_leader() if is_leader else get_followers(simulation)[0]
        api, reachable = simulation.producers[0].api, node.process.machine
        call = api.call

        def call_reachable_coordinator(request, on_result):
            call(lambda _, respond: request(reachable, respond), on_result)

        monkeypatch.setattr(api, "call", call_reachable_coordinator)
        node.disk.is_full = True
        simulation.scheduler.run_for(15)  # The batches that were accepted before the fault commit.
        assert_commits_resume(simulation)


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
