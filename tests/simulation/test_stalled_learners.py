"""P4: servers that start no copy delay no healthy one, and their replacement starves no other stage."""

from dataclasses import replace

import pytest

from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.profiles import run_seed
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.simulated_drains import are_released
from tests.support.simulated_faults import crash_holder, cut_links
from tests.support.simulation_settings import LONG_COPIES, TWO_SPARES
from tests.support.simulation_state import list_spares


def assert_drain_makes_two_copies(simulation: Simulation, stage: int, deadline_s: float) -> None:
    leavers = [node.name for node in simulation.cluster.get_holders(stage)]
    simulation.operator.drain_workers(leavers, deadline_s)
    simulation.scheduler.run_for(deadline_s)
    status = simulation.cluster.get_status()
    copies = {w.name for w in status.workers if w.stage == stage and w.durable_version == status.head}
    assert len(copies.difference(leavers)) == 2


@pytest.mark.parametrize("fault", ["cut_links", "hung_disk"])
def test_crash_with_three_spares_that_start_no_copy(fault: str) -> None:
    with create_simulation(settings=replace(LONG_COPIES, server_count=8)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        holders = cluster.get_holders(0) + cluster.get_holders(1)
        spares = [node for node in cluster.workers if node not in holders]
        cluster.kill_node(healthy_spare := spares.pop())
        simulation.scheduler.run_for(5)
        if fault == "cut_links":
            cut_links(simulation, spares, [*holders, healthy_spare])
        else:
            for node in spares:
                node.disk_slowdown = 1e6
        fault_time = simulation.scheduler.now
        cluster.kill_node(holders[0])
        wait_for_setup(
            simulation,
            lambda: all(simulation.history.members[node.name].stage == 0 for node in spares),
            "three learners",
        )
        cluster.start_node(healthy_spare)
        assert_commits_resume(simulation, fault_time)


@pytest.mark.parametrize(
    "settings",
    [
        pytest.param(replace(TWO_SPARES, server_count=11), id="six"),
        pytest.param(replace(LONG_COPIES, server_count=13), id="eight"),
        pytest.param(replace(LONG_COPIES, server_count=25), id="twenty"),
    ],
)
@pytest.mark.parametrize("fault", ["cut_links", "hung_disk"])
def test_crash_with_many_unreachable_spares(settings: Settings, fault: str) -> None:
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        faulty_spares = sorted(list_spares(simulation), key=lambda node: node.name)[:-1]
        if fault == "cut_links":
            cut_links(simulation, faulty_spares, cluster.workers)
        else:
            for node in faulty_spares:
                node.disk_slowdown = 1e6
        cluster.kill_node(cluster.get_holders(0)[0])
        assert_commits_resume(simulation)


def test_stage_takes_a_holder_of_another_stage_if_every_spare_is_unreachable() -> None:
    with create_simulation(settings=replace(TWO_SPARES, server_count=9, holders_per_stage=3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        cut_links(simulation, list_spares(simulation), cluster.workers)
        for node in cluster.get_holders(0)[:2]:
            cluster.kill_node(node)
        assert_commits_resume(simulation)


@pytest.mark.parametrize("delay_s", [8, 35])
@pytest.mark.parametrize("is_offline", [False, True], ids=["live", "offline"])
def test_drain_takes_the_stalled_learners_of_another_stage(delay_s: float, is_offline: bool) -> None:
    with create_simulation(settings=Settings(server_count=7, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        crashed, survivor = cluster.get_holders(0)
        cut_links(simulation, [survivor], list_spares(simulation))
        cluster.kill_node(crashed)
        simulation.scheduler.run_for(delay_s)
        if is_offline:
            cluster.kill_node(survivor)
            simulation.scheduler.run_for(2)
        assert_drain_makes_two_copies(simulation, 1, deadline_s=5)


def test_drain_prefers_deferred_learners_to_spares_whose_copies_stalled() -> None:
    settings = replace(TWO_SPARES, server_count=10, link_bytes_per_s=(1e6,))
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        crashed, survivor = cluster.get_holders(0)
        cut_links(simulation, list_spares(simulation)[:3], cluster.workers)
        survivor.egress.bytes_per_s = 1.5e4
        cluster.kill_node(crashed)
        simulation.scheduler.run_for(27)
        assert_drain_makes_two_copies(simulation, 1, deadline_s=10)


def test_unreachable_survivor_does_not_keep_taking_holders_of_other_stages() -> None:
    """The survivor of stage 0 reaches only two holders of stage 1, so its link seems to work."""
    settings = Settings(shape=replace(Settings().shape, stage_count=3), server_count=15, holders_per_stage=4)
    with create_simulation(settings=settings) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        survivor, *crashed = cluster.get_holders(0)
        neighbors = cluster.get_holders(1)[:2]
        cut_links(simulation, [survivor], [node for node in cluster.workers if node not in neighbors])
        for node in crashed:
            cluster.kill_node(node)
        simulation.scheduler.run_for(20)
        move_count = coverage["member_moving"]
        simulation.scheduler.run_for(25)
        assert coverage["member_moving"] == move_count


def test_retries_of_unreachable_spares_do_not_defer_a_slow_copy() -> None:
    """The only possible copy takes about 48 s."""
    with create_simulation(settings=replace(TWO_SPARES, server_count=7)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        crash_holder(simulation).ingress.bytes_per_s /= 4
        cut_links(simulation, list_spares(simulation), cluster.workers)
        head = history.head
        assert simulation.scheduler.run_until(lambda: history.head > head, 55)


def test_holder_in_a_crash_loop_does_not_cancel_its_replacement() -> None:
    settings = replace(TWO_SPARES, shape=replace(TWO_SPARES.shape, step_compute_s=0.8), server_count=5)
    with create_simulation(settings=settings) as simulation:
        cluster, history, scheduler = simulation.cluster, simulation.history, simulation.scheduler
        simulation.warm_up()
        holder, deadline = cluster.get_holders(0)[0], scheduler.now + RESUME_LIMIT_S
        cluster.kill_node(holder)
        scheduler.run_for(4)
        head = history.head
        while history.head == head:
            assert scheduler.now < deadline, f"{scheduler.coverage['learner_cancelled']} cancelled copies"
            cluster.start_node(holder)
            scheduler.run_until(lambda: holder in cluster.get_holders(0), 3)
            scheduler.run_for(0.3)
            cluster.kill_node(holder)
            scheduler.run_for(4)


@pytest.mark.parametrize(("link_bytes_per_s", "leaver_count"), [(1e6, 1), (1e6, 2), (1e5, 2)])
def test_spare_whose_link_has_returned_takes_a_draining_stage(
    link_bytes_per_s: float, leaver_count: int
) -> None:
    """With the slower link, the spare has stalled for over 10 s when its alternative is promoted."""
    with create_simulation(settings=replace(TWO_SPARES, link_bytes_per_s=(link_bytes_per_s,))) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        spare, alternative = list_spares(simulation)
        cluster.kill_node(alternative)
        simulation.scheduler.run_for(5)
        cut_links(simulation, [spare], cluster.workers)
        cluster.kill_node(cluster.get_holders(0)[0])
        wait_for_setup(simulation, lambda: history.members[spare.name].stage == 0, "a learner")
        cluster.start_node(alternative)
        wait_for_setup(simulation, lambda: history.members[spare.name].stage is None, "its replacement")
        cluster.network.remove_all_faults()
        simulation.operator.drain_workers([node.name for node in cluster.get_holders(1)[:leaver_count]], 20)
        assert simulation.scheduler.run_until(lambda: spare in cluster.get_holders(1), 20)


@pytest.mark.parametrize("unreachable_count", [3, 5])
def test_reclaimed_stage_with_unreachable_learners_takes_a_healthy_spare(unreachable_count: int) -> None:
    with create_simulation(settings=replace(TWO_SPARES, server_count=5 + unreachable_count)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        *unreachable, healthy_spare = list_spares(simulation)
        cluster.kill_node(healthy_spare)
        scheduler.run_for(5)
        cut_links(simulation, unreachable, cluster.workers)
        cluster.kill_node(cluster.get_holders(0)[0])
        scheduler.run_for(15)
        simulation.operator.drain_workers([node.name for node in cluster.get_holders(1)], 30)
        scheduler.run_for(2)
        cluster.start_node(healthy_spare)
        assert scheduler.run_until(lambda: healthy_spare in cluster.get_holders(1), 28)


@pytest.mark.parametrize("has_healthy_spare", [True, False])
def test_drain_does_not_count_on_a_spare_with_a_hung_disk(has_healthy_spare: bool) -> None:
    settings = Settings(server_count=5 + has_healthy_spare, holders_per_stage=2)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        faulty_worker, leaver = cluster.get_holders(0)
        faulty_worker.disk_slowdown = 1e6
        simulation.scheduler.run_for(30)
        wait_for_setup(simulation, lambda: faulty_worker in list_spares(simulation), "its replacement")
        simulation.operator.drain_workers([leaver.name], 8)
        simulation.scheduler.run_for(4)
        assert are_released(simulation, [leaver]) == has_healthy_spare
        assert bool(cluster.get_status().drains_at_risk) != has_healthy_spare


def test_replaced_unreachable_learner_is_reported() -> None:
    """Its stage has a second holder shortly before the learner is cancelled."""
    assert run_seed(961043).violation is None
