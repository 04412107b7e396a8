"""The facts about a waiting step, which no single leader's timer gives."""

from livestage.protocol.health import ConditionKind
from livestage.protocol.records import ControlKind
from tests.simulation.scenarios import hold_votes, wait_for_setup
from tests.simulation.simulation import Simulation, create_simulation


def is_stuck(simulation: Simulation) -> bool:
    status = simulation.cluster.get_status()
    return any(condition.kind is ConditionKind.STEP_STUCK for condition in status.conditions)


def test_stuck_step_is_reported_at_once_by_the_next_leader_too() -> None:
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        fault = hold_votes(simulation)
        assert not is_stuck(simulation)
        simulation.scheduler.run_for(16)
        assert is_stuck(simulation)
        cluster.kill_node(cluster.get_leader())
        wait_for_setup(simulation, cluster.get_status, "a new leader")
        assert is_stuck(simulation)
        cluster.network.remove_fault(fault)
        simulation.require_progress("faults")
        assert not is_stuck(simulation)


def test_time_in_a_pause_does_not_make_a_step_stuck() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        simulation.apply_control(ControlKind.PAUSE)
        simulation.scheduler.run_for(30)
        simulation.apply_control(ControlKind.RESUME)
        assert not simulation.scheduler.run_until(lambda: is_stuck(simulation), 1, poll_s=0.005)
