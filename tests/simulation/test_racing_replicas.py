"""In a compute-bound job, the faster of a shard's two holders drives the pipeline."""

import statistics
from collections import Counter

import pytest

from livestage.protocol.messages import StreamPayload
from livestage.worker import routing
from tests.simulation.executor import ModelShape
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

STAGE_COUNT = 6


def create_settings(shard_count: int, shard_compute_s: float) -> Settings:
    return Settings(
        ModelShape(STAGE_COUNT, 2, False, 64, shard_compute_s * shard_count, 0),
        server_count=2 * shard_count * STAGE_COUNT,
        holders_per_stage=2 * shard_count,
        data_parallel_size=shard_count,
        microbatch_count=4 * shard_count,
        row_counts=(8,),
        step_period_s=0.1,
        max_pending_batches=4,
    )


def measure_step_s(shard_count: int) -> float:
    """Every 2 s, another holder of each stage is slow, so no placement avoids them."""
    with create_simulation(settings=create_settings(shard_count, 0.3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.service_times_s.clear()
        for _ in range(10):
            for stage in range(STAGE_COUNT):
                slow_node = simulation.random.choice(cluster.get_holders(stage))
                for node in cluster.get_holders(stage):
                    node.compute_slowdown = 2.0 if node is slow_node else 1.0
            simulation.scheduler.run_for(2)
        assert not simulation.scheduler.coverage["stage_stuck"]
        return statistics.mean(simulation.service_times_s)


@pytest.mark.parametrize("shard_count", [1, 2])
def test_changing_stragglers_delay_steps_less_than_with_one_source(shard_count: int) -> None:
    with mutate(Substitution(routing.count_parallel_sources, "view.is_compute_bound", "False")):
        one_source_s = measure_step_s(shard_count)
    assert measure_step_s(shard_count) < 0.9 * one_source_s


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize(("shard_compute_s", "expected_count"), [(0.3, 2), (0.02, 1)])
def test_payloads_are_sent_twice_only_if_compute_matters_more_than_links(
    shard_count: int, shard_compute_s: float, expected_count: int
) -> None:
    with create_simulation(settings=create_settings(shard_count, shard_compute_s)) as simulation:
        simulation.warm_up()
        counts = Counter()
        simulation.cluster.network.observers[StreamPayload] = lambda sender, peer, item: counts.update(
            [(peer, item.step, item.stream, item.direction, item.index)]
        )
        simulation.scheduler.run_for(3)
        assert statistics.mode(counts.values()) == expected_count
