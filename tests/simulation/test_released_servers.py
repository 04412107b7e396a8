"""A server that was called safe to take stays out, until a process starts on it afterwards."""

import pytest

from livestage.protocol.messages import Role
from tests.simulation.operations import Operations
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("has_signal", [False, True])
def test_only_a_restart_after_the_release_ends_a_drain(has_signal: bool) -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        cluster, history, operations = simulation.cluster, simulation.history, Operations(simulation)
        simulation.warm_up()
        node = cluster.get_holders(0)[0]
        if has_signal:
            operations.drain_worker(node, 60, is_signal=True)
            wait_for_setup(simulation, lambda: node.process is None, "an exit")
        simulation.faults.disconnect_nodes([node])
        cluster.kill_node(node)
        cluster.start_node(node)
        simulation.scheduler.run_for(2)
        operations.drain_worker(node, 600, is_signal=False)
        simulation.scheduler.run_for(5)
        assert history.members[node.name].role is Role.RELEASED
        cluster.network.remove_all_faults()
        simulation.scheduler.run_for(10)
        member = history.members[node.name]
        assert (member.role, member.incarnation) == (Role.RELEASED, node.process.machine.incarnation)
        cluster.kill_node(node)
        cluster.start_node(node)
        wait_for_setup(simulation, lambda: node in cluster.get_holders(0), "a return")


@pytest.mark.parametrize("second_drain", [None, "before_restart", "before_release", "after_release"])
def test_restart_after_the_deadline_ends_a_drain_that_is_released_meanwhile(second_drain: str | None) -> None:
    """The leader hears the new process only after the release. A later drain applies to that process."""
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster, history, operations = simulation.cluster, simulation.history, Operations(simulation)
        simulation.warm_up()
        node = cluster.get_holders(0)[0]
        operations.drain_worker(node, 3, is_signal=False)
        simulation.scheduler.run_for(3)
        simulation.faults.disconnect_nodes([node])
        cluster.kill_node(node)
        simulation.scheduler.run_for(2)
        if second_drain == "before_restart":
            simulation.operator.drain_workers([node.name], 600)
            simulation.scheduler.run_for(2)
        cluster.start_node(node)
        simulation.scheduler.run_for(2)
        if second_drain == "before_release":
            simulation.operator.drain_workers([node.name], 600)
            simulation.scheduler.run_for(2)
        cluster.start_node(cluster.add_worker())
        wait_for_setup(simulation, lambda: history.members[node.name].role is Role.RELEASED, "a release")
        if second_drain == "after_release":
            simulation.operator.drain_workers([node.name], 600)
            simulation.scheduler.run_for(2)
        cluster.network.remove_all_faults()
        simulation.scheduler.run_for(10)
        member = history.members[node.name]
        assert member.incarnation == node.process.machine.incarnation
        assert (member.role is Role.RELEASED) == (second_drain is not None)
