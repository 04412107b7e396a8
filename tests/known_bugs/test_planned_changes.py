"""P4: a planned change stalls training for at most 5 s, and its copy ends."""

import statistics

import pytest

from tests.known_bugs.stalls import assert_no_stall, measure_normal_step
from tests.simulation.simulation import STALL_LIMIT_S
from tests.simulation.test_planned_changes import (
    are_released,
    create_job_with_long_steps,
    create_stage_with_slow_checkpoints,
)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the successor still lags at the deadline")
def test_drain_with_a_notice_of_under_three_steps() -> None:
    """A step takes 25 s. The notice of 60 s arrives 2 s before a commit."""
    with create_job_with_long_steps(step_time_s=25) as simulation:
        cluster = simulation.cluster
        for _ in range(2):  # The leader needs some samples of the new step time.
            simulation.service_times_s.clear()
            simulation.wait_until(lambda: len(simulation.service_times_s) >= 5, 200, "scenario", "5 steps")
        normal_step_s = statistics.median(simulation.service_times_s)
        simulation.service_times_s.clear()
        simulation.scheduler.run_for(23)
        leavers = cluster.get_holders(0)[:1]
        simulation.operator.drain_workers([leavers[0].name], 60)
        simulation.wait_until(lambda: are_released(simulation, leavers), 80, "scenario", "the release")
        simulation.scheduler.run_for(4 * normal_step_s)
        stall_s = max(simulation.service_times_s) - normal_step_s
        assert stall_s <= STALL_LIMIT_S, f"a step took {stall_s:.1f} s more than {normal_step_s:.1f} s"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="updates wait for the spill of the copy's pin")
def test_export_during_a_copy_with_slow_disks() -> None:
    with create_stage_with_slow_checkpoints(server_count=3) as simulation:
        normal_step_s = measure_normal_step(simulation)
        simulation.scheduler.run_for(4)
        simulation.operator.drain_workers([simulation.cluster.get_holders(0)[0].name], 600)
        simulation.scheduler.run_for(3)
        simulation.start_export()
        simulation.scheduler.run_for(40)
        assert_no_stall(simulation, normal_step_s)
