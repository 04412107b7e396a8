"""P4: if only one coordinator reaches the holders of a stage, it is the next leader."""

import pytest

from tests.coordinator.calls import get_followers
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.simulation import create_simulation
from tests.support.simulated_faults import cut_links


@pytest.mark.parametrize("follower_index", [0, 1])
@pytest.mark.parametrize("seed", range(3))
def test_coordinator_that_hears_every_stage_is_elected_first(seed: int, follower_index: int) -> None:
    with create_simulation(seed) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        previous_status = cluster.get_status()
        coordinators = [cluster.get_leader(), get_followers(simulation)[follower_index]]
        cut_links(simulation, coordinators, cluster.get_holders(0))
        assert_commits_resume(simulation)
        status = cluster.get_status()
        assert status is not None and previous_status is not None
        assert status.term == previous_status.term + 1
