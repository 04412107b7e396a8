"""A leader follows `livestage history choose`, however late the other coordinators read the store."""

import pytest

from tests.coordinator.calls import call_method, wait_until
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.simulation.test_histories import StoppedFleet


@pytest.mark.parametrize("seed", range(2))
def test_follower_that_hears_the_new_term_before_it_reads_the_store_counts(seed: int) -> None:
    with create_simulation(seed, Settings(server_count=5, holders_per_stage=2)) as simulation:
        fleet, cluster = StoppedFleet(simulation), simulation.cluster
        _, chosen, follower = cluster.coordinators
        fleet.boot_nodes(cluster.workers, "current")
        fleet.boot_nodes([chosen, follower], "old", True, 10)
        assert fleet.get_status() is None
        cluster.store.unreachable_from.append(follower.name)
        assert call_method(simulation, "choose_own_history", node=chosen) is None
        simulation.scheduler.run_for(1)
        cluster.store.unreachable_from.clear()
        wait_until(simulation, fleet.get_status)
        assert fleet.get_status().head < fleet.head
