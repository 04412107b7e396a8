"""In a compute-bound job, each stage's slower holders confirm results, and form no pipeline of their own."""

import pytest

from livestage.protocol.messages import StreamPayload
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

STAGE_COUNT = 6


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize(("step_compute_s", "are_slow_holders_sources"), [(0.3, False), (0.02, True)])
def test_slow_holders_send_streams_only_if_links_matter_more(
    shard_count: int, step_compute_s: float, are_slow_holders_sources: bool
) -> None:
    settings = Settings(
        ModelShape(STAGE_COUNT, 2, False, 64, step_compute_s * shard_count, 0),
        server_count=2 * shard_count * STAGE_COUNT,
        holders_per_stage=2 * shard_count,
        data_parallel_size=shard_count,
        microbatch_count=4 * shard_count,
        row_counts=(8,),
        step_period_s=0.1,
        max_pending_batches=4,
    )
    with create_simulation(settings=settings) as simulation:
        cluster, senders = simulation.cluster, set()
        simulation.warm_up()
        slow_nodes = {
            node
            for stage in range(STAGE_COUNT)
            for node in simulation.random.sample(cluster.get_holders(stage), shard_count)
        }
        for node in slow_nodes:
            node.compute_slowdown = 1.8
        simulation.scheduler.run_for(35)
        cluster.network.observers[StreamPayload] = lambda sender, peer, message: senders.add(sender)
        simulation.scheduler.run_for(10)
        assert bool(senders & slow_nodes) == are_slow_holders_sources
        assert not simulation.scheduler.coverage["stage_stuck"]
