"""A coordinator with an empty disk can need hours to copy a long log. Nothing may wait for that."""

import pytest

from livestage.coordinator.consensus import election
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.log_reads import is_log_read


def restart_fleet_with_an_empty_leader(simulation: Simulation) -> Node:
    cluster = simulation.cluster
    simulation.warm_up()
    simulation.scheduler.run_for(10)
    leader = cluster.get_leader()
    for node in cluster.coordinators + cluster.workers:
        cluster.kill_node(node, is_power_loss=True)
    cluster.replace_disk(leader)
    cluster.network.add_fault(LinkFault(frozenset([leader.name]), None, is_log_read, 1.0))
    cluster.start_stopped_nodes()
    return leader


def test_restarted_workers_catch_up_while_the_leader_lacks_the_log() -> None:
    with create_simulation() as simulation:
        leader = restart_fleet_with_an_empty_leader(simulation)
        simulation.require_progress("empty_leader")
        assert simulation.cluster.get_leader() is leader


def test_coordinator_with_the_log_leads_after_a_fleet_restart(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(election, "MAX_CANDIDATE_LOG_LAG", 4)
    with create_simulation() as simulation:
        old_leader = restart_fleet_with_an_empty_leader(simulation)
        simulation.require_progress("empty_leader")
        assert simulation.cluster.get_leader() is not old_leader
