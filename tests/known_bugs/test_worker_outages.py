"""P4: commits resume within 30 s of a worker's crash or link drop."""

import pytest

from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.simulation.test_worker_outages import cut_links


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a sharded step's record has no inputs to relay"
)
def test_cut_stage_boundary_with_shards_and_one_spare() -> None:
    """With two computations per shard, the fifth server would start as a third holder."""
    settings = Settings(server_count=5, holders_per_stage=2, data_parallel_size=2, computations_per_shard=1)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cut_links(simulation, cluster.get_holders(0), cluster.get_holders(1))
        assert_commits_resume(simulation)
