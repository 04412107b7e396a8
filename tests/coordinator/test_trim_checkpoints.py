"""A trim keeps the commit records that a holder needs to restart from its checkpoint."""

import errno

import pytest

from livestage.worker.checkpointer import WriteCheckpoint
from tests.coordinator.calls import get_followers, wait_until
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.trimmed_logs import request_trim


def fail_write(*_: object) -> None:
    raise OSError(errno.ENOSPC, "No space left on device")


@pytest.mark.parametrize("has_outage", [False, True])
def test_trim_is_refused_until_the_holders_have_newer_checkpoints(has_outage: bool) -> None:
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(WriteCheckpoint, "run", fail_write)
            step = history.head + 2 * simulation.settings.trim_margin_steps
            wait_until(simulation, lambda: history.head >= step, 60)
            if has_outage:  # The next leader has no report of any checkpoint.
                for node in (*cluster.get_holders(0), cluster.get_leader()):
                    cluster.kill_node(node)
                wait_until(simulation, cluster.get_status)
            refusal = request_trim(simulation, cluster.get_leader(), step).refusal
            assert ("has reported no checkpoint" if has_outage else "has its checkpoint at step") in refusal
        cluster.start_stopped_nodes()
        simulation.require_progress("faults")
        simulation.scheduler.run_for(15)
        assert request_trim(simulation, get_followers(simulation)[0], step).refusal is None


def test_demoted_holder_with_an_old_checkpoint_delays_a_trim_only_for_the_margin() -> None:
    """Retention repeats its request with the same step, which the dead worker had reached."""
    with create_simulation(settings=Settings(server_count=6, holders_per_stage=3)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        margin_steps = simulation.settings.trim_margin_steps
        simulation.warm_up()
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(WriteCheckpoint, "run", fail_write)
            step = history.head + 2 * margin_steps
            wait_until(simulation, lambda: history.head >= step, 60)
            cluster.kill_node(cluster.get_holders(0)[0])
        simulation.scheduler.run_for(15)
        wait_until(simulation, lambda: history.head >= step + 2 * margin_steps, 60)
        assert request_trim(simulation, cluster.get_leader(), step).refusal is None
