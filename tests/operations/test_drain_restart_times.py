"""A restart after the release ends a drain."""

from livestage.protocol.messages import Role
from tests.simulation.operations import Operations
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def test_restart_ends_a_drain_after_the_clock_of_the_leader_was_set_back() -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        node = cluster.get_holders(0)[0]
        Operations(simulation).drain_worker(node, 60, is_signal=False)
        wait_for_setup(simulation, lambda: history.members[node.name].role is Role.RELEASED, "a release")
        cluster.kill_node(node)
        cluster.get_leader().unix_offset_s -= 600
        simulation.scheduler.run_for(5)
        cluster.start_node(node)
        simulation.scheduler.run_for(30)
        assert history.members[node.name].role is not Role.RELEASED
