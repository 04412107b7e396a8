"""A drain uses every server until its own deadline, and replaces a learner that misses the stage's."""

from dataclasses import replace

import pytest

from livestage.protocol.messages import ReadResponse, Role
from tests.coordinator.calls import call_method
from tests.known_bugs.stalls import assert_commits_resume, assert_no_stall, measure_normal_step
from tests.simulation.degradations import start_starvation
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import ONE_STAGE, Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulated_drains import are_released
from tests.support.simulated_faults import cut_links
from tests.support.simulation_state import list_spares


def create_settings(holder_count: int, spare_count: int, shard_count: int = 1) -> Settings:
    """A copy takes 12 s, and a step starts every 2 s."""
    return replace(
        ONE_STAGE,
        coordinator_count=1,
        holders_per_stage=holder_count,
        server_count=holder_count + spare_count,
        data_parallel_size=shard_count,
    )


def reclaim_servers(simulation: Simulation, nodes: list[Node], notice_s: float) -> None:
    for node in nodes:
        Operations(simulation).drain_worker(node, notice_s, is_signal=True)
        simulation.scheduler.call_later(notice_s, simulation.cluster.kill_node, node)


def list_learners(simulation: Simulation) -> list[Node]:
    members = simulation.history.members
    return [node for node in simulation.cluster.workers if members[node.name].role is Role.LEARNER]


def list_risks(simulation: Simulation, duration_s: float) -> list[str | None]:
    risks = []
    for _ in range(round(duration_s / 0.25)):
        simulation.scheduler.run_for(0.25)
        risks += [drain.risk for drain in simulation.cluster.get_status().drains_at_risk]
    return risks


@pytest.mark.parametrize(
    ("holder_count", "leaver_count", "slow_count", "shard_count", "slowdown"),
    [
        (2, 1, 1, 1, 10),
        (2, 2, 2, 1, 10),
        (2, 2, 1, 1, 10),
        (2, 2, 2, 1, 5.5),
        (2, 2, 6, 1, 10),
        (2, 1, 5, 1, 10),
        (2, 2, 2, 1, 40),
        (5, 5, 5, 1, 10),
        (5, 4, 7, 1, 10),
        (4, 4, 4, 2, 10),
        (10, 10, 10, 4, 10),
    ],
)
def test_drain_replaces_learners_with_slow_links(
    holder_count: int, leaver_count: int, slow_count: int, shard_count: int, slowdown: float
) -> None:
    with create_simulation(settings=create_settings(holder_count, slow_count + 2, shard_count)) as simulation:
        simulation.warm_up()
        normal_step_s = measure_normal_step(simulation)
        for node in sorted(list_spares(simulation), key=lambda node: node.name)[:slow_count]:
            node.ingress.bytes_per_s /= slowdown
        leavers = simulation.cluster.get_holders(0)[:leaver_count]
        reclaim_servers(simulation, leavers, 60)
        assert simulation.scheduler.run_until(lambda: are_released(simulation, leavers), 59.9)
        assert_no_stall(simulation, normal_step_s)


def test_drain_replaces_learners_whose_links_slow_down_during_the_copy() -> None:
    with create_simulation(settings=create_settings(2, 4)) as simulation:
        simulation.warm_up()
        reclaim_servers(simulation, leavers := simulation.cluster.get_holders(0), 60)
        simulation.scheduler.run_for(5)
        for node in list_learners(simulation):
            node.ingress.bytes_per_s /= 15
        assert simulation.scheduler.run_until(lambda: are_released(simulation, leavers), 54.9)


def test_learners_continue_their_copies_after_a_burst_of_load() -> None:
    with create_simulation(settings=create_settings(2, 4)) as simulation:
        simulation.warm_up()
        normal_step_s = measure_normal_step(simulation)
        reclaim_servers(simulation, simulation.cluster.get_holders(0), 26)
        simulation.scheduler.run_for(9)
        for node in (learners := list_learners(simulation)):
            simulation.scheduler.call_later(2.5, start_starvation(node))
        simulation.scheduler.run_for(17.1)
        assert set(simulation.get_running_holders(0)) == set(learners)
        assert_no_stall(simulation, normal_step_s)


def test_forecast_names_the_notice_if_every_server_is_slow() -> None:
    with create_simulation(settings=create_settings(2, 3)) as simulation:
        simulation.warm_up()
        for node in list_spares(simulation):
            node.ingress.bytes_per_s /= 10
        reclaim_servers(simulation, simulation.cluster.get_holders(0), 60)
        simulation.scheduler.run_for(4)
        risks = list_risks(simulation, 15)
        assert len(risks) == 2 * 60 and all("notice is too short" in str(risk) for risk in risks)


def test_commits_do_not_wait_for_a_slow_replay_beside_a_spare() -> None:
    with create_simulation(settings=create_settings(3, 1)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        slow_worker, crashed, _ = cluster.get_holders(0)
        slow_worker.compute_slowdown = 30
        cluster.kill_node(spare := list_spares(simulation)[0])
        wait_for_setup(simulation, lambda: slow_worker in list_learners(simulation), "a demotion")
        simulation.scheduler.run_for(30)
        cluster.kill_node(crashed)
        cluster.start_node(spare)
        assert_commits_resume(simulation)


@pytest.mark.parametrize(("holder_count", "shard_count"), [(2, 1), (5, 1), (4, 2), (10, 4)])
def test_stage_passes_through_learners_that_get_a_later_notice(holder_count: int, shard_count: int) -> None:
    """Each wave of learners gets its notice when it has about 80% of the state."""
    with create_simulation(
        settings=create_settings(holder_count, 3 * holder_count, shard_count)
    ) as simulation:
        simulation.warm_up()
        normal_step_s = measure_normal_step(simulation)
        reclaim_servers(simulation, leavers := simulation.cluster.get_holders(0), 33)
        for _ in range(2):
            simulation.scheduler.run_for(11)
            wave = [node for node in list_learners(simulation) if node not in leavers]
            reclaim_servers(simulation, wave, 33)
            leavers = leavers + wave
        simulation.scheduler.run_for(34)
        assert len(simulation.get_running_holders(0)) >= 2
        assert_no_stall(simulation, normal_step_s)


def test_learner_that_leaves_with_the_holders_is_released_at_once() -> None:
    with create_simulation(settings=create_settings(2, 4)) as simulation:
        simulation.warm_up()
        reclaim_servers(simulation, simulation.cluster.get_holders(0), 60)
        simulation.scheduler.run_for(5)
        reclaim_servers(simulation, learners := list_learners(simulation), 55)
        assert simulation.scheduler.run_until(lambda: are_released(simulation, learners), 1)


def test_draining_holder_with_the_last_deadline_returns_after_a_link_drop() -> None:
    with create_simulation(settings=create_settings(3, 0)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        last, *others = cluster.get_holders(0)
        reclaim_servers(simulation, others, 20)
        reclaim_servers(simulation, [last], 90)
        scheduler.run_for(1)
        cut_links(simulation, [last], cluster.coordinators + others)
        wait_for_setup(simulation, lambda: last not in cluster.get_holders(0), "a demotion")
        scheduler.run_for(1)
        cluster.network.remove_all_faults()
        scheduler.run_for(20)
        assert simulation.get_running_holders(0) == [last]


@pytest.mark.parametrize(("notice_s", "is_uplink_shared", "holder_count"), [(15, False, 3), (55, True, 2)])
def test_limit_on_copies_leaves_the_holders_that_the_links_allow(
    notice_s: float, is_uplink_shared: bool, holder_count: int
) -> None:
    with create_simulation(settings=create_settings(5, 5)) as simulation:
        simulation.warm_up()
        leavers = simulation.cluster.get_holders(0)
        for node in leavers if is_uplink_shared else ():
            node.egress = leavers[0].egress
        reclaim_servers(simulation, leavers, notice_s)
        simulation.scheduler.run_for(notice_s + 0.1)
        assert len(simulation.get_running_holders(0)) >= holder_count


def test_copies_behind_one_uplink_keep_a_quorum_if_the_best_has_little_slack() -> None:
    with create_simulation(settings=create_settings(4, 4, shard_count=2)) as simulation:
        simulation.warm_up()
        leavers = simulation.cluster.get_holders(0)
        for node in leavers:
            node.egress = leavers[0].egress
        reclaim_servers(simulation, leavers, 60)
        simulation.scheduler.run_for(60.1)
        assert len(simulation.get_running_holders(0)) >= 2


@pytest.mark.parametrize("round_trip_s", [0.04, 0.2, 0.6])
def test_slow_start_of_a_copy_is_no_risk_and_delays_no_step(round_trip_s: float) -> None:
    settings = create_settings(2, 2)
    settings = replace(settings, shape=replace(settings.shape, chunk_count=730), link_bytes_per_s=(1e6,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        for node in list_spares(simulation):
            node.latency_s = round_trip_s / 2
        leavers = simulation.cluster.get_holders(0)
        call_method(simulation, "drain_workers", [node.name for node in leavers], 60, False)
        assert list_risks(simulation, 18) == []
        assert not simulation.scheduler.coverage["throttle_changed"]
        assert simulation.scheduler.run_until(lambda: are_released(simulation, leavers), 40)


def test_short_stall_of_a_copy_does_not_extend_the_forecast() -> None:
    with create_simulation(settings=create_settings(2, 1)) as simulation:
        network, scheduler = simulation.cluster.network, simulation.scheduler
        simulation.warm_up()
        names = [simulation.cluster.get_holders(0)[0].name]
        call_method(simulation, "drain_workers", names, 40, False)
        scheduler.run_for(4)
        stall = LinkFault(matches=lambda message: isinstance(message, ReadResponse), is_holding=True)
        network.add_fault(stall)
        for _ in range(7):
            scheduler.run_for(1)
            (status,) = call_method(simulation, "drain_workers", names, 40, True)
            assert status.risk is None and status.expected_release_s < 20
