"""Streams fill the links for over a second in each step, and heartbeats and answers queue behind them."""

from dataclasses import replace

import pytest

from tests.simulation.executor import ModelShape
from tests.simulation.simulation import create_simulation
from tests.simulation.test_shard_faults import SHARDED


@pytest.mark.parametrize(
    ("shard_count", "holder_count", "activation_bytes", "seed"),
    [(1, 3, 128_000, 0), (1, 3, 128_000, 28), (2, 4, 200_000, 0)],
)
def test_saturated_links_cause_no_further_switches_and_hide_no_crash(
    shard_count: int, holder_count: int, activation_bytes: int, seed: int
) -> None:
    settings = replace(
        SHARDED,
        shape=ModelShape(3, 3, False, activation_bytes, 0.3, 0),
        data_parallel_size=shard_count,
        holders_per_stage=holder_count,
        server_count=3 * holder_count,
        microbatch_count=8,
        step_period_s=2.0,
        max_pending_batches=4,
    )
    with create_simulation(seed, settings) as simulation:
        coverage = simulation.scheduler.coverage
        simulation.start()
        simulation.scheduler.run_for(30)
        head, switch_count = simulation.history.head, coverage["source_switched"]
        simulation.scheduler.run_for(30)
        assert simulation.history.head >= head + 11
        assert coverage["source_switched"] == switch_count
        simulation.cluster.kill_node(simulation.cluster.get_holders(1)[0])
        simulation.require_progress("crash")
