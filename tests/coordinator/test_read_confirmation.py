"""Reads confirm the leader's term in the metadata store, on the simulator."""

from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def test_frequent_confirmations_do_not_prevent_archiving() -> None:
    with create_simulation(1, Settings(server_count=9)) as simulation:
        simulation.warm_up()
        coordinator = simulation.cluster.get_leader().process.machine
        simulation.producers[0].is_stopped = True
        results: list[object] = []
        for _ in range(100):
            coordinator.confirm_leadership(results.append)
            simulation.scheduler.run_for(0.1)
        state = coordinator.node.leader.state
        assert results == [None] * 100
        assert state.archived_step == state.head == state.tail
