"""A drain and a fault in another stage neither block nor harm each other."""

from dataclasses import replace

import pytest

from tests.coordinator.calls import call_method
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.scenarios import stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.simulated_drains import are_released, assert_drain_ends, convert_to_spares
from tests.support.simulated_faults import cut_links
from tests.support.simulation_settings import TWO_SPARES


@pytest.mark.parametrize(
    ("leaver_count", "pause_s", "deadline_s"),
    [
        (1, 2, 200),
        (1, 15, 200),
        (2, 2, 200),
        (2, 15, None),
        pytest.param(2, 15, 200, id="reclaimed_stage"),
    ],
)
def test_paused_survivor_keeps_its_learner(
    leaver_count: int, pause_s: float, deadline_s: float | None
) -> None:
    with create_simulation(settings=replace(TWO_SPARES, server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        crashed, survivor = cluster.get_holders(0)
        cluster.kill_node(crashed)
        simulation.scheduler.run_for(4)
        names = [node.name for node in cluster.get_holders(1)[:leaver_count]]
        call_method(simulation, "drain_workers", names, deadline_s, False)
        simulation.scheduler.run_for(2)
        assert survivor.process is not None
        survivor.process.pause()
        simulation.scheduler.run_for(pause_s)
        survivor.process.resume()
        assert_commits_resume(simulation)


def test_reclaimed_stage_takes_the_learner_whose_old_disk_cannot_restore_a_lost_stage() -> None:
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        convert_to_spares(simulation, [spare := cluster.get_holders(0)[0]])
        simulation.scheduler.run_for(5)
        for node in cluster.get_holders(0):
            cluster.kill_node(node)
        simulation.scheduler.run_for(5)
        leavers = cluster.get_holders(1)
        simulation.operator.drain_workers([node.name for node in leavers], 15)
        simulation.scheduler.run_for(15)
        assert spare in cluster.get_holders(1)
        for node in leavers:
            cluster.replace_disk(node)
        cluster.start_stopped_nodes()
        simulation.require_progress("the_return")


def test_frozen_executor_in_an_adjacent_stage_blocks_no_drain() -> None:
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.cluster.executors[simulation.cluster.get_holders(1)[0].name].should_hang = True
        assert_drain_ends(simulation, deadline_s=15, timeout_s=10)


@pytest.mark.parametrize("is_cut", [False, True])
def test_drains_in_adjacent_stages_do_not_count_each_other(is_cut: bool) -> None:
    settings = Settings(server_count=6, holders_per_stage=3, data_parallel_size=2)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        first, second = map(simulation.cluster.get_holders, (0, 1))
        if is_cut:
            cut_links(simulation, first[1:], second[1:2])
        leavers = [first[0], second[0]]
        simulation.operator.drain_workers([node.name for node in leavers], 60)
        simulation.scheduler.run_for(10)
        assert are_released(simulation, leavers) != is_cut
        assert_commits_resume(simulation)


@pytest.mark.parametrize("second_fault", [None, "crashed_leaver", "offline_survivor"])
def test_unreachable_survivor_leaves_spares_for_a_drain(second_fault: str | None) -> None:
    with create_simulation(settings=Settings(server_count=9, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        (crashed, survivor), leavers = cluster.get_holders(0), cluster.get_holders(1)
        cluster.kill_node(crashed)
        cut_links(simulation, [survivor], [node for node in cluster.workers if node is not survivor])
        simulation.scheduler.run_for(16)
        if second_fault is not None:
            cluster.kill_node(leavers.pop() if second_fault == "crashed_leaver" else survivor)
        simulation.scheduler.run_for(2)
        simulation.operator.drain_workers([node.name for node in leavers], 30)
        simulation.scheduler.run_for(5)
        assert simulation.scheduler.coverage["copy_finished"] >= 2


@pytest.mark.parametrize(
    "settings", [TWO_SPARES, Settings(holders_per_stage=2)], ids=["large_state", "small_state"]
)
def test_copy_over_an_unmeasured_link_is_not_postponed(settings: Settings) -> None:
    with create_simulation(settings=replace(settings, server_count=4, max_pending_batches=4)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for node in cluster.get_holders(0):
            node.compute_slowdown = 30 / settings.shape.step_compute_s
        head = simulation.history.head + 5
        simulation.wait_until(lambda: simulation.history.head >= head, 200, "scenario", "5 steps")
        cluster.start_node(spare := cluster.add_worker())
        simulation.scheduler.run_for(8)
        simulation.operator.drain_workers([cluster.get_holders(0)[0].name], 60)
        simulation.scheduler.run_for(2)
        assert simulation.history.members[spare.name].stage == 0
