"""P4: commits resume within 30 s of a worker's crash or link drop."""

from dataclasses import replace

import pytest

from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.simulation import create_simulation
from tests.support.simulation_settings import LONG_COPIES


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the copy to a spare starts only after the holder's replay"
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
