"""A handoff between two holders a stage, while steps follow each other without a gap."""

import pytest

from tests.simulation.executor import ModelShape
from tests.simulation.operations import Operations
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

LINK_BOUND = Settings(
    shape=ModelShape(3, 24, False, 6400, 0.05, 0),
    server_count=9,
    coordinator_count=1,
    holders_per_stage=2,
    microbatch_count=8,
    row_counts=(8,),
    step_period_s=0.2,
    link_bytes_per_s=(4e5,),
    max_latency_s=0.0005,
    checkpoint_interval_steps=1000,
    retained_record_bytes=8 << 20,
    steps_per_segment=256,
)


@pytest.mark.parametrize("seed", range(3))
def test_leavers_exit_soon_after_their_replacements_are_promoted(seed: int) -> None:
    with create_simulation(seed, LINK_BOUND) as simulation:
        cluster, stages = simulation.cluster, range(LINK_BOUND.shape.stage_count)
        simulation.warm_up()
        old_holders = {node for stage in stages for node in cluster.get_holders(stage)}
        leavers = [cluster.get_holders(stage)[0] for stage in stages]
        for leaver in leavers:
            Operations(simulation).drain_worker(leaver, 95, is_signal=True)
        simulation.wait_until(
            lambda: all(set(cluster.get_holders(stage)) - old_holders for stage in stages),
            60,
            "test",
            "the promotions",
        )
        simulation.wait_until(lambda: all(node.process is None for node in leavers), 5, "test", "the exits")
