"""A learner for which commits wait is not safe to take."""

from dataclasses import replace

import pytest

from livestage.protocol.messages import Role
from tests.coordinator.calls import call_method
from tests.simulation.operations import Operations
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("is_signal", [False, True])
def test_only_learner_finishes_its_copy_and_is_released_once_it_is_replaced(is_signal: bool) -> None:
    with create_simulation(settings=replace(SLOW_COPIES, server_count=5, holders_per_stage=2)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        spare = next(node for node in cluster.workers if history.members[node.name].stage is None)
        cluster.kill_node(crashed := cluster.get_holders(0)[0])
        wait_for_setup(simulation, lambda: history.members[spare.name].role is Role.LEARNER, "a learner")
        simulation.scheduler.run_for(3)
        (forecast,) = call_method(simulation, "drain_workers", [spare.name], 300, True)
        assert "no server can take over stage 0" in str(forecast.risk)
        Operations(simulation).drain_worker(spare, 300, is_signal)
        simulation.require_progress("a drain")
        assert history.members[spare.name].role is Role.HOLDER
        cluster.start_node(crashed)
        wait_for_setup(simulation, lambda: history.members[spare.name].role is Role.RELEASED, "a release")
