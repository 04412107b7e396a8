"""Servers that share their unavailable hours leave before them, are replaced, and return afterwards."""

import math
from dataclasses import replace
from datetime import UTC, datetime

import msgspec
import pytest

from livestage.protocol.messages import Role
from livestage.protocol.revisions import create_revision
from livestage.worker.drain_schedule import DrainSchedule, compute_drain_lead
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation


def set_shared_hours(simulation: Simulation, nodes, **changes) -> float:
    """Give `nodes` one unavailable minute, as early as their drain allows. Return the time of its start."""
    workers, offset_s = [node.process.machine for node in nodes], nodes[0].unix_offset_s
    configs = [msgspec.structs.replace(worker.machine._config, **changes) for worker in workers]
    lead_s = compute_drain_lead(configs[0], simulation.cluster.manifest)
    start = 60 * math.ceil((simulation.scheduler.now + offset_s + lead_s) / 60)
    period = "-".join(f"{datetime.fromtimestamp(time, UTC):%H:%M}" for time in (start, start + 60))
    for node, worker, config in zip(nodes, workers, configs, strict=True):
        node.unix_offset_s = offset_s
        worker.set_config(msgspec.structs.replace(config, unavailable_hours=(period,), time_zone="UTC"))
    return start - offset_s


def test_lead_follows_the_state_sizes_of_a_revision():
    with create_simulation(0, SLOW_COPIES) as simulation:
        simulation.warm_up()
        manifest, worker = simulation.cluster.manifest, simulation.cluster.get_holders(0)[0].process.machine
    config = msgspec.structs.replace(
        worker.machine._config, unavailable_hours=("00:10-01:00",), time_zone="UTC"
    )
    schedule = DrainSchedule(config, manifest, None)
    assert schedule.find_request(0, unix_time=0) is None
    revised = msgspec.structs.replace(manifest, revision=1, grown_state_sizes=(1, 1_500_000_000))
    schedule.set_revision(create_revision(manifest, revised))
    assert schedule.find_request(1, unix_time=1).timeout_s == 599


@pytest.mark.parametrize("leaver_count", [1, 4])
def test_stage_is_refilled_before_the_hours_and_its_servers_return(leaver_count):
    with create_simulation(0, replace(SLOW_COPIES, holders_per_stage=4, server_count=12)) as simulation:
        cluster, scheduler, history = simulation.cluster, simulation.scheduler, simulation.history
        simulation.warm_up()
        simulation.require_full_stages()
        leavers = cluster.get_holders(1)[:leaver_count]
        start_time = set_shared_hours(simulation, leavers, max_bandwidth_mbps=0.8)
        scheduler.run_for(start_time - scheduler.now)
        assert {history.members[node.name].role for node in leavers} == {Role.RELEASED}
        assert [len(cluster.get_holders(stage)) for stage in range(2)] == [4, 4]
        scheduler.run_for(58)
        assert {history.members[node.name].role for node in leavers} == {Role.RELEASED}
        scheduler.run_for(5)
        assert {history.members[node.name].role for node in leavers} == {Role.SPARE}
        assert max(simulation.service_times_s) < STALL_LIMIT_S
        simulation.finish()
