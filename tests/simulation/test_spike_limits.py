"""An update restarts the spike baseline only if it can change the loss or the gradient."""

import pytest

from tests.simulation.simulation import create_simulation
from tests.support.simulated_commands import update_job


@pytest.mark.parametrize(
    ("changes", "is_kept"), [({"name": "renamed"}, True), ({"options": {"a": 1}}, False)]
)
def test_update_keeps_the_baseline_unless_results_can_change(changes: dict, is_kept: bool) -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        state = simulation.cluster.get_leader().process.machine.node.leader.state
        simulation.wait_until(
            lambda: state.progress.spike_baselines[0].sample_count == 20, 60, "setup", "a full baseline"
        )
        update_job(simulation, **changes)
        assert (state.progress.spike_baselines[0].sample_count == 20) == is_kept
