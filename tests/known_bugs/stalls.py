"""Assertions of P4's two bounds. A failed setup raises `Violation` instead, which no mark expects."""

import statistics

from tests.simulation.simulation import RESUME_LIMIT_S, STALL_LIMIT_S, Simulation

OBSERVATION_S = 120.0


def assert_commits_resume(simulation: Simulation, fault_time: float | None = None) -> None:
    """Assert three commits, each within `RESUME_LIMIT_S` of the previous one or of `fault_time`."""
    scheduler, history = simulation.scheduler, simulation.history
    start_time = scheduler.now if fault_time is None else fault_time
    for step in range(history.head + 1, history.head + 4):
        scheduler.run_until(lambda step=step: history.head >= step, OBSERVATION_S)
        outage_s, start_time = scheduler.now - start_time, scheduler.now
        assert outage_s <= RESUME_LIMIT_S, f"no commit of step {step} for {outage_s:.1f} s"


def measure_normal_step(simulation: Simulation) -> float:
    """Return the median service time of the next five steps, and discard all samples."""
    simulation.service_times_s.clear()
    simulation.wait_until(lambda: len(simulation.service_times_s) >= 5, OBSERVATION_S, "scenario", "5 steps")
    normal_step_s = statistics.median(simulation.service_times_s)
    simulation.service_times_s.clear()
    return normal_step_s


def assert_no_stall(simulation: Simulation, normal_step_s: float) -> None:
    """Assert the bound for planned changes, on every step since `measure_normal_step`."""
    simulation.require_progress("the_change")
    stall_s = max(simulation.service_times_s) - normal_step_s
    assert stall_s <= STALL_LIMIT_S, f"a step took {stall_s:.1f} s more than {normal_step_s:.1f} s"
