"""Streams fill the links for over a second in each step, and heartbeats and answers queue behind them."""

from dataclasses import replace

import pytest

from livestage.protocol.state import MIN_CHUNK_SIZE
from tests.known_bugs.stalls import assert_commits_resume, assert_no_stall
from tests.simulation.executor import ModelShape
from tests.simulation.profiles import run_seed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.simulation_settings import SHARDED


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


@pytest.mark.parametrize(("activation_bytes", "seed"), [(260_000, 0), (260_000, 2), (320_000, 1)])
def test_holder_on_saturated_links_gets_no_second_shard(activation_bytes: int, seed: int) -> None:
    """Undisturbed, 11 and 9 steps commit in 30 s."""
    settings = replace(
        SHARDED,
        shape=ModelShape(3, 3, False, activation_bytes, 0.3, 0),
        data_parallel_size=2,
        holders_per_stage=4,
        server_count=12,
        microbatch_count=8,
        step_period_s=2.0,
        max_pending_batches=4,
    )
    with create_simulation(seed, settings) as simulation:
        simulation.start()
        simulation.scheduler.run_for(30)
        head = simulation.history.head
        simulation.scheduler.run_for(30)
        assert simulation.history.head >= head + 8


def test_stage_with_two_saturated_holders_regains_its_holders() -> None:
    settings = Settings(
        shape=ModelShape(3, 73, False, 6400, 1 / 3, 0),
        server_count=18,
        holders_per_stage=6,
        microbatch_count=6,
        step_period_s=2.0,
        link_bytes_per_s=(1e5,),
        retained_record_bytes=73 * MIN_CHUNK_SIZE,
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for node in cluster.get_holders(1)[2:]:
            cluster.replace_disk(node)
            cluster.start_node(node)
        simulation.require_full_stages()


def test_streams_that_saturate_the_links() -> None:
    """A stream takes 1.5 s, so a step needs about 4 s. There is no fault."""
    settings = Settings(
        shape=ModelShape(3, 3, False, 192_000, 0.3, 0),
        server_count=9,
        microbatch_count=8,
        step_period_s=2.0,
        max_pending_batches=4,
    )
    with create_simulation(settings=settings) as simulation:
        simulation.start()
        simulation.scheduler.run_for(30)
        simulation.service_times_s.clear()
        simulation.scheduler.run_for(90)
        assert_no_stall(simulation, normal_step_s=4.0)


def test_first_step_on_saturated_links_replaces_no_holder() -> None:
    settings = Settings(
        shape=ModelShape(3, 3, False, 320_000, 0.3, 0), server_count=9, microbatch_count=8, row_counts=(8,)
    )
    with create_simulation(settings=settings) as simulation:
        simulation.start()
        simulation.require_progress("start")
        assert simulation.scheduler.coverage["worker_silent"] == 0


def test_survivor_with_a_slow_link_serves_many_sharded_neighbors() -> None:
    assert run_seed(3520423).violation is None


@pytest.mark.parametrize(
    ("shard_count", "activation_bytes"),
    [(1, 12_800), (4, 36_000)],
)
def test_survivor_with_a_slow_link_copies_in_time_between_wide_stages(
    shard_count: int, activation_bytes: int
) -> None:
    """The copy alone takes 12 s."""
    settings = Settings(
        shape=ModelShape(3, 73, False, activation_bytes, 0.133, 0),
        server_count=27,
        coordinator_count=1,
        holders_per_stage=9,
        data_parallel_size=shard_count,
        microbatch_count=6,
        row_counts=(8,),
        step_period_s=2.0,
        checkpoint_interval_steps=1000,
        retained_record_bytes=73 * MIN_CHUNK_SIZE,
    )
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        survivor, *others = cluster.get_holders(1)
        survivor.egress.bytes_per_s = survivor.ingress.bytes_per_s = 1e5
        for node in others:
            cluster.replace_disk(node)
            cluster.start_node(node)
        assert_commits_resume(simulation)
