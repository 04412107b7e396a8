"""P4: a planned change stalls training for at most 5 s, and its copy ends."""

import statistics
from dataclasses import replace

import pytest

from livestage.worker import pin_source
from tests.known_bugs.stalls import assert_no_stall, measure_normal_step
from tests.simulation import node as node_module
from tests.simulation.settings import Settings
from tests.simulation.simulation import STALL_LIMIT_S, create_simulation
from tests.simulation.test_planned_changes import ONE_STAGE, STATE_BYTES, are_released, assert_drain_ends


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the successor still lags at the deadline")
def test_drain_with_a_notice_of_under_three_steps() -> None:
    """A step takes 25 s. The notice of 60 s arrives 2 s before a commit."""
    settings = Settings(server_count=5, holders_per_stage=2, max_pending_batches=4)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for node in cluster.workers:
            if node not in cluster.get_holders(1):
                node.compute_slowdown = 25 / settings.shape.step_compute_s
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a checkpoint write yields its image only once")
def test_drain_after_an_export_during_a_checkpoint_write(monkeypatch: pytest.MonkeyPatch) -> None:
    """A write of the state takes 15 s."""
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    settings = replace(ONE_STAGE, server_count=3, holders_per_stage=2, checkpoint_interval_steps=8)
    for delay_s in (0, 4, 8, 12):
        with create_simulation(settings=settings) as simulation, monkeypatch.context() as patch:
            simulation.warm_up()
            patch.setattr(node_module, "DISK_BYTES_PER_S", STATE_BYTES / 7.5)
            for node in simulation.cluster.workers:
                node.disk_slowdown = 2
            normal_step_s = measure_normal_step(simulation)
            simulation.scheduler.run_for(delay_s)
            simulation.start_export()
            simulation.scheduler.run_for(3)
            assert_drain_ends(simulation, 600, 200)
            assert_no_stall(simulation, normal_step_s)
