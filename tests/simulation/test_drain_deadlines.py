"""The order of priority in a drain: keep the stage, then P4's 5 s, then a short stall, then exports."""

from dataclasses import dataclass, replace

import pytest

from livestage.protocol.messages import Role
from tests.coordinator.calls import call_method
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation

SATURATED = Settings(
    shape=ModelShape(3, 24, False, 8192, 0.03, 0),
    server_count=9,
    coordinator_count=1,
    holders_per_stage=2,
    row_counts=(8,),
    step_period_s=0.1,
    max_pending_batches=8,
    link_bytes_per_s=(2e5,),
    retained_record_bytes=8 << 20,
)
"""A copy has 2 s of wire time, and a step record takes most of a step's time on a link."""
LARGE_STATE = replace(SATURATED, shape=replace(SATURATED.shape, chunk_count=146))
"""A copy has 12 s of wire time."""
PACED = replace(LARGE_STATE, step_period_s=2.0)


@dataclass
class ReclaimResult:
    risks: list[str]
    released_count: int
    remaining_holder_count: int
    max_stall_s: float
    """Until the deadline."""


def reclaim_holders(
    simulation: Simulation, count: int, notice_s: float, export_count: int = 2, is_uplink_shared: bool = False
) -> ReclaimResult:
    """Drain `count` holders of stage 1 while exports run, and kill them at the deadline."""
    cluster, scheduler = simulation.cluster, simulation.scheduler
    simulation.warm_up()
    scheduler.run_for(6)
    baseline_s = simulation.service_times_s[-1]
    simulation.service_times_s.clear()
    commit_times = [scheduler.now]
    simulation.history.commit_listeners.append(lambda _: commit_times.append(scheduler.now))
    leavers, deadline = cluster.get_holders(1)[:count], scheduler.now + notice_s
    for node in leavers if is_uplink_shared else ():
        node.egress = leavers[0].egress
    names = [node.name for node in leavers]
    call_method(simulation, "drain_workers", names, notice_s, False)
    for _ in range(export_count):
        simulation.start_export()
    scheduler.run_for(2)
    statuses = call_method(simulation, "drain_workers", names, notice_s, True)
    scheduler.run_for(deadline - scheduler.now)
    released_count = sum(simulation.history.members[name].role is Role.RELEASED for name in names)
    for node in leavers:
        cluster.kill_node(node)
    uncommitted_s = scheduler.now - commit_times[-1] - simulation.settings.step_period_s
    return ReclaimResult(
        [status.risk for status in statuses if status.risk],
        released_count,
        len(simulation.get_running_holders(1)),
        max([uncommitted_s, *simulation.service_times_s]) - baseline_s,
    )


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("settings", "leaver_count", "notice_s"),
    [
        (SATURATED, 2, 10.0),
        (SATURATED, 2, 7.5),
        (SATURATED, 1, 7.5),
        (replace(SATURATED, holders_per_stage=3, server_count=12), 3, 7.5),
        (LARGE_STATE, 2, 25.0),
    ],
)
def test_sufficient_notice_releases_all_leavers_within_the_stall_limit(
    settings: Settings, leaver_count: int, notice_s: float, seed: int
) -> None:
    with create_simulation(seed, settings) as simulation:
        result = reclaim_holders(simulation, leaver_count, notice_s)
        assert result.released_count == leaver_count
        assert result.max_stall_s <= STALL_LIMIT_S
        simulation.require_progress("reclaim")
        simulation.wait_for_exports()
        assert [client.exporter.error for client in simulation.exports] == [None, None]


@pytest.mark.parametrize("settings", [LARGE_STATE, PACED])
def test_short_notice_keeps_the_stage_with_a_long_stall_that_is_forecast(settings: Settings) -> None:
    with create_simulation(settings=settings) as simulation:
        result = reclaim_holders(simulation, 2, 14.5)
        assert result.remaining_holder_count > 0
        assert len(result.risks) == 2
        assert all("notice is too short" in risk and "more than 5 s" in risk for risk in result.risks)
        simulation.require_progress("reclaim")
        assert max(simulation.service_times_s) > STALL_LIMIT_S


@pytest.mark.parametrize("shard_count", [1, 2])
def test_leavers_behind_one_uplink_keep_their_stage_if_one_copy_fits(shard_count: int) -> None:
    """The notice of 30 s suffices for one copy of 12 s, but not for four at once."""
    shape = replace(PACED.shape, stage_count=2, activation_bytes=64)
    settings = replace(
        PACED, shape=shape, holders_per_stage=4, server_count=12, data_parallel_size=shard_count
    )
    with create_simulation(settings=settings) as simulation:
        result = reclaim_holders(simulation, 4, 30.0, export_count=0, is_uplink_shared=True)
        assert result.remaining_holder_count > 0
        simulation.require_progress("reclaim")


def test_forecast_names_the_assumed_rate_until_a_copy_has_measured_a_link() -> None:
    with create_simulation(settings=LARGE_STATE) as simulation:
        simulation.warm_up()
        names = [simulation.cluster.get_holders(1)[0].name]
        (status,) = call_method(simulation, "drain_workers", names, 8.0, False)
        assert (status.assumed_link_mbps, status.risk) == (1000, None)
        simulation.scheduler.run_for(2)
        (status,) = call_method(simulation, "drain_workers", names, 8.0, True)
        assert status.assumed_link_mbps is None and "notice is too short" in status.risk


def test_stall_limit_holds_if_a_holder_stays() -> None:
    with create_simulation(settings=LARGE_STATE) as simulation:
        assert reclaim_holders(simulation, 1, 14.5).max_stall_s <= STALL_LIMIT_S
        assert len(simulation.service_times_s) >= 14.5 // STALL_LIMIT_S + 2


def test_long_notice_adds_no_delay_to_a_paced_job() -> None:
    with create_simulation(settings=PACED) as simulation:
        result = reclaim_holders(simulation, 2, 60.0, export_count=0)
        assert (result.released_count, result.risks) == (2, [])
        assert result.max_stall_s < 0.5


@pytest.mark.parametrize("server_count", [6, 9])
def test_head_is_not_held_without_a_learner_or_after_the_deadline(server_count: int) -> None:
    with create_simulation(settings=replace(LARGE_STATE, server_count=server_count)) as simulation:
        simulation.warm_up()
        names = [node.name for node in simulation.cluster.get_holders(1)]
        call_method(simulation, "drain_workers", names, 7.0, False)
        simulation.scheduler.run_for(1.0 if server_count == 6 else 7.2)
        head = simulation.history.head
        simulation.wait_until(lambda: simulation.history.head > head, 2, "test", "a commit")


def test_held_step_is_not_reported_as_stuck() -> None:
    with create_simulation(settings=LARGE_STATE) as simulation:
        simulation.warm_up()
        names = [node.name for node in simulation.cluster.get_holders(1)]
        call_method(simulation, "drain_workers", names, 14.5, False)
        for _ in range(300):
            simulation.scheduler.run_for(0.05)
            assert "step_stuck" not in [
                item.kind.value for item in simulation.cluster.get_status().conditions
            ]
        assert max(simulation.service_times_s) > 2 * STALL_LIMIT_S


def test_next_leader_also_holds_the_head() -> None:
    with create_simulation(settings=replace(LARGE_STATE, coordinator_count=3)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leavers = cluster.get_holders(1)
        call_method(simulation, "drain_workers", [node.name for node in leavers], 16.0, False)
        simulation.scheduler.run_for(4)
        cluster.kill_node(cluster.get_leader())
        simulation.scheduler.run_for(11.8)
        assert set(simulation.get_running_holders(1)) - set(leavers)
