"""Faults that leave a node running: slow coordinators, lost large packets and a changing delay."""

from dataclasses import replace
from itertools import pairwise

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.degradation_scenarios import MAX_ELECTION_COUNT
from tests.simulation.profiles import DEGRADATION_SEEDS, SEEDS_PER_GROUP, run_seed
from tests.simulation.settings import SLOW_COPIES, Settings
from tests.simulation.simulation import DRAIN_NOTICE_S, RESUME_LIMIT_S, create_simulation


@pytest.mark.parametrize("seed", [DEGRADATION_SEEDS.start + 1, DEGRADATION_SEEDS.start + SEEDS_PER_GROUP + 1])
@pytest.mark.parametrize(
    "profile", ["degraded_chaos", "changing_delay", "lost_large_packets", "slow_coordinators"]
)
def test_degraded_fleet_keeps_every_promise(profile: str, seed: int) -> None:
    assert run_seed(seed, profile=profile).violation is None


def test_elections_back_off_if_each_leader_becomes_slow() -> None:
    """Leading is what overloads a coordinator, so a successor is no faster."""
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        cluster, scheduler, history = simulation.cluster, simulation.scheduler, simulation.history
        simulation.warm_up()
        term, head = history.term, history.head
        for _ in range(30):
            process = cluster.get_node(history.leader).process
            process.pause()
            scheduler.run_for(1.5)
            process.resume()
            scheduler.run_for(0.3)
        assert history.term - term <= MAX_ELECTION_COUNT
        assert history.head - head >= 0.9 * 30 * 1.8 / simulation.settings.step_period_s
        scheduler.run_for(3 * TIMEOUTS.restart_s)
        term = history.term
        cluster.kill_node(cluster.get_leader())
        assert scheduler.run_until(lambda: history.term > term, 1.5), "the takeover timeout stays long"


def test_commits_continue_if_each_leader_pauses_for_3_s() -> None:
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        scheduler, history = simulation.scheduler, simulation.history
        simulation.warm_up()
        term, commit_times = history.term, [scheduler.now]
        history.commit_listeners.append(lambda *_: commit_times.append(scheduler.now))
        for _ in range(30):
            process = simulation.cluster.get_node(history.leader).process
            process.pause()
            scheduler.run_for(3)
            process.resume()
            scheduler.run_for(0.3)
        assert history.term - term <= MAX_ELECTION_COUNT
        assert max(end - start for start, end in pairwise([*commit_times, scheduler.now])) <= RESUME_LIMIT_S


@pytest.mark.parametrize("seed", range(3))
def test_leader_that_loses_its_large_packets_is_replaced(seed: int) -> None:
    with create_simulation(seed) as simulation:
        simulation.warm_up()
        leader = simulation.cluster.get_leader()
        simulation.faults.start_until_heal(lambda: simulation.faults.lose_large_packets(leader))
        simulation.scheduler.run_for(10)
        assert simulation.cluster.get_leader() not in (None, leader)
        simulation.require_progress("lost_large_packets")


@pytest.mark.parametrize("added_delay_s", [0.06, 0.15])
def test_drained_stage_survives_a_rise_of_the_round_trip_time(added_delay_s: float) -> None:
    """A copy has 12 s of wire time, and a window of many requests."""
    shape = replace(SLOW_COPIES.shape, stage_count=1, chunk_count=1460)
    settings = replace(SLOW_COPIES, shape=shape, server_count=4, holders_per_stage=2, link_bytes_per_s=(2e6,))
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leavers = cluster.get_holders(0)
        simulation.operator.drain_workers([node.name for node in leavers], DRAIN_NOTICE_S / 2)
        simulation.scheduler.run_for(3)
        for node in leavers:
            node.latency_s += added_delay_s / 2
        simulation.scheduler.run_for(DRAIN_NOTICE_S / 2 - 3)
        assert not set(leavers) & set(cluster.get_holders(0))
