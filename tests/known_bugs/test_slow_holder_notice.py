"""The notice `slow_holder` names a holder for which most commits wait."""

import pytest

from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no vote for serial shards counts as late")
def test_slow_holder_of_several_shards_is_named() -> None:
    settings = Settings(server_count=4, holders_per_stage=2, data_parallel_size=2, row_counts=(8,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(1)[1]
        node.compute_slowdown = 25
        simulation.scheduler.run_for(40)
        slow_holder = simulation.cluster.get_status().slow_holder
        assert slow_holder is not None and slow_holder.worker == node.name
