"""P1: a step commits only when every stage's result is stored on two servers."""

from dataclasses import replace

import pytest

from livestage.protocol.messages import Role
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import create_simulation
from tests.simulation.test_planned_changes import ONE_STAGE
from tests.simulation.test_shared_hosts import count_voter_hosts


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its two workers count until the copy ends")
def test_stage_commits_on_two_servers_once_a_second_host_has_joined() -> None:
    """The copy to the second host takes 12 s, and a step starts every 2 s."""
    settings = replace(ONE_STAGE, server_count=2, holders_per_stage=2, host_worker_count=2)
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        cluster.start_node(node := cluster.add_worker())
        wait_for_setup(
            simulation,
            lambda: node.name in history.members and history.members[node.name].role is Role.LEARNER,
            "a learner on the second host",
        )
        host_counts = []
        for _ in range(3):
            head = history.head
            wait_for_setup(simulation, lambda head=head: history.head > head, "a commit")
            host_counts += count_voter_hosts(simulation)
        assert host_counts[1:] == [2, 2]  # The first step may have started before the host joined.
