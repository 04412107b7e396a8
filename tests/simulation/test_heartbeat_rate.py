"""Members skip heartbeats between steps and in large jobs, and the failure detector allows for that."""

from dataclasses import replace

import pytest

from livestage.protocol import heartbeats
from livestage.protocol.messages import Heartbeat
from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.executor import ModelShape
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation

PACED = Settings(
    shape=ModelShape(2, 3, False, 64, 0.3, 0), server_count=6, row_counts=(8,), step_period_s=4.0
)


@pytest.mark.parametrize(("step_period_s", "max_heartbeats_per_tick"), [(4.0, 6), (0.1, 2)])
def test_skipped_heartbeats_mark_no_holder_and_hide_no_crash(
    monkeypatch: pytest.MonkeyPatch, step_period_s: float, max_heartbeats_per_tick: int
) -> None:
    monkeypatch.setattr(heartbeats, "_MAX_HEARTBEATS_PER_TICK", max_heartbeats_per_tick)
    settings, duration_s = replace(PACED, step_period_s=step_period_s, max_pending_batches=4), 12
    with create_simulation(settings=settings) as simulation:
        cluster, coverage = simulation.cluster, simulation.scheduler.coverage
        simulation.warm_up()
        recipients: list[str] = []
        cluster.network.observers[Heartbeat] = lambda sender, peer, message: recipients.append(peer)
        simulation.scheduler.run_for(duration_s)
        assert 3 <= recipients.count(simulation.history.leader) / settings.server_count / duration_s <= 6
        assert coverage["worker_unresponsive"] == 0
        cluster.kill_node(cluster.get_holders(0)[0], is_power_loss=True)
        simulation.wait_until(lambda: coverage["worker_unresponsive"], 0.6, "test", "the detection")


def test_holder_that_crashes_just_before_a_step_is_marked_early_in_it() -> None:
    with create_simulation(settings=PACED) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        batch_count = len(simulation.batches.payloads)
        assert scheduler.run_until(lambda: len(simulation.batches.payloads) > batch_count, 10, 0.001)
        cluster.kill_node(cluster.get_holders(0)[0], is_power_loss=True)
        scheduler.run_for(TIMEOUTS.lag_s + 1.5 * TIMEOUTS.tick_s)
        assert scheduler.coverage["worker_unresponsive"] == 1
