"""Checkpoints bound the time that a fleet needs after a power loss, however slow its steps are."""

from dataclasses import replace

import pytest

from livestage.worker.checkpoint_schedule import START_UP_S
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation
from tests.simulation.test_worker_outages import LONG_COPIES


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


def test_one_holder_returns_after_a_stage_crash() -> None:
    settings = replace(
        LONG_COPIES,
        shape=replace(LONG_COPIES.shape, step_compute_s=1.0),
        server_count=5,
        checkpoint_interval_steps=1000,
    )
    with create_simulation(settings=settings) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        holders, checkpoint_steps = cluster.get_holders(0), []

        def record_checkpoint(source: str, event: str) -> None:
            if (source, event) == (holders[0].name, "checkpoint_written"):
                checkpoint_steps.append(history.head)

        def is_checkpoint_due() -> bool:
            if len(checkpoint_steps) < 3:
                return False
            return history.head >= 2 * checkpoint_steps[-1] - checkpoint_steps[-2] - 1

        simulation.scheduler.on_event = record_checkpoint
        simulation.wait_until(is_checkpoint_due, 300, "scenario", "the last step before a checkpoint")
        for node in holders:
            cluster.kill_node(node)
        fault_time = simulation.scheduler.now
        simulation.scheduler.run_for(4)  # The start-up of a real worker with a small model.
        cluster.start_node(holders[0])
        assert_commits_resume(simulation, fault_time)
