"""Checkpoints bound the time that a fleet needs after a power loss, however slow its steps are."""

import pytest

from livestage.worker.checkpoint_schedule import START_UP_S
from tests.simulation.executor import ModelShape
from tests.simulation.reference_fleet import ReferenceFleet, create_reference_simulation
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation


@pytest.mark.parametrize("step_compute_s", [0.5, 2.0, 4.0])
def test_replay_and_one_step_leave_time_for_the_start_up(step_compute_s: float) -> None:
    settings = Settings(
        shape=ModelShape(1, 3, False, 64, step_compute_s, 0),
        server_count=2,
        holders_per_stage=2,
        step_period_s=step_compute_s,
        checkpoint_interval_steps=1000,
    )
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        for duration_s in range(20, 40, 3):
            simulation.scheduler.run_for(duration_s)
            for node in cluster.workers:
                cluster.kill_node(node, is_power_loss=True)
            simulation.scheduler.run_for(1)
            head = history.head
            cluster.start_stopped_nodes()
            simulation.wait_until(
                lambda head=head: history.head > head, RESUME_LIMIT_S - START_UP_S, "P4", "a commit"
            )


def test_two_holders_that_restart_just_before_a_checkpoint_compute_all_overlapped_shards_in_time() -> None:
    fleet = ReferenceFleet(stage_count=1, holder_count=8, token_count=8192, microbatch_count=16)
    with create_reference_simulation(0, fleet, update_delay=1) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        holders = cluster.get_holders(0)[:2]
        checkpointer = holders[0].process.machine.machine.session._keeper.checkpointer
        first_version = checkpointer.versions[-1]  # The interval after it is shorter.
        simulation.wait_until(
            lambda: checkpointer.versions[-1] > first_version, 200, "scenario", "a checkpoint"
        )
        simulation.wait_until(lambda: checkpointer.writing_version, 200, "scenario", "the next write")
        assert checkpointer.writing_version - checkpointer.versions[-1] >= 30
        for node in cluster.workers:
            cluster.kill_node(node, is_power_loss=True)
        simulation.scheduler.run_for(1)
        head = history.head
        for node in holders:
            cluster.start_node(node)
        simulation.wait_until(lambda: history.head > head, RESUME_LIMIT_S - START_UP_S, "P4", "a commit")
