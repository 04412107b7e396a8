"""Two stages each lose one of their two holders. P4's 30 s do not fit two copies in series."""

from dataclasses import replace

import pytest

from tests.simulation.executor import ModelShape
from tests.simulation.profiles import run_seed
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation
from tests.support.simulated_commands import update_job
from tests.support.simulated_faults import start_fault

TWO_SPARES = replace(
    SLOW_COPIES, shape=ModelShape(4, 73, False, 6400, 0.25, 0), holders_per_stage=2, max_pending_batches=4
)


@pytest.mark.parametrize(
    ("first_fault", "second_fault", "step_period_s"),
    [
        ("crash", "faulty_processor", 0.05),
        ("crash", "no_input_from_workers", 0.05),
        ("crash", "disk_slowdown", 0.05),
        ("compute_slowdown", "faulty_processor", 2.0),
        ("no_input_from_workers", "faulty_processor", 2.0),
        ("no_input_from_workers", "no_input_from_workers", 0.05),
        ("no_input", "compute_slowdown", 2.0),
    ],
)
def test_faults_in_two_stages_are_repaired_in_parallel(
    first_fault: str, second_fault: str, step_period_s: float
) -> None:
    with create_simulation(settings=replace(TWO_SPARES, step_period_s=step_period_s)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        start_fault(simulation, cluster.get_holders(0)[1], first_fault)
        simulation.scheduler.run_for(1.0)
        start_fault(simulation, cluster.get_holders(3)[0], second_fault)
        head = history.head
        simulation.wait_until(lambda: history.head > head + 2, RESUME_LIMIT_S, "P4", "three commits")


def test_replacement_whose_disk_stalls_is_replaced() -> None:
    with create_simulation(settings=TWO_SPARES) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        holders = cluster.get_holders(0)
        cluster.kill_node(holders[0])
        simulation.scheduler.run_for(2.5)
        (learner,) = set(map(cluster.get_node, simulation.history.get_members(0))) - set(holders)
        start_fault(simulation, learner, "disk_slowdown")
        simulation.require_progress("stalled_disk")


def test_tied_stage_whose_third_holder_does_not_vote_takes_a_server() -> None:
    """No spare exists."""
    shape = replace(TWO_SPARES.shape, step_compute_s=0.1)
    settings = replace(TWO_SPARES, shape=shape, data_parallel_size=2, row_counts=(8,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        stages = [
            list(map(simulation.cluster.get_node, s.holders)) for s in simulation.cluster.get_status().stages
        ]
        assert list(map(len, stages)) == [3, 3, 2, 2]
        start_fault(simulation, stages[0][0], "disk_slowdown")
        start_fault(simulation, stages[0][2], "faulty_processor")
        simulation.require_progress("two_faults")


def test_stuck_stage_does_not_take_a_holder_that_has_just_become_slow() -> None:
    assert run_seed(1028238, profile="two_faults").violation is None


@pytest.mark.parametrize("second_fault", ["no_input_from_workers", "compute_slowdown"])
def test_sharded_stage_with_one_working_holder_takes_a_server_at_its_first_request(second_fault: str) -> None:
    """No spare exists, and an update restarts the stuck step's timeout."""
    settings = replace(
        SLOW_COPIES, server_count=6, holders_per_stage=3, data_parallel_size=2, row_counts=(8,)
    )
    with create_simulation(settings=replace(settings, link_bytes_per_s=(9e4,))) as simulation:
        cluster, history, scheduler = simulation.cluster, simulation.history, simulation.scheduler
        simulation.warm_up()
        start_fault(simulation, cluster.get_holders(0)[1], "compute_slowdown")
        start_fault(simulation, cluster.get_holders(0)[2], second_fault)
        head, deadline = history.head, scheduler.now + RESUME_LIMIT_S
        scheduler.run_for(3)
        update_job(simulation, max_lag_steps=3)
        simulation.wait_until(
            lambda: history.head > head + 2, deadline - scheduler.now, "P4", "three commits"
        )


def test_step_after_a_repaired_one_avoids_the_slow_holder() -> None:
    """One holder has a full disk. Another, of a sharded stage, is 1,000 times as slow as usual."""
    assert run_seed(1981054).violation is None


def test_two_faults_during_frequent_updates() -> None:
    assert run_seed(7300041, profile="two_faults").violation is None
