"""P4: a planned change stalls training for at most 5 s, and its copy ends."""

import statistics
from dataclasses import replace

import pytest

from livestage.coordinator.readiness import MAX_EVIDENCE_WAIT_S
from livestage.coordinator.stop_safety import assess_stop
from livestage.worker import pin_source
from tests.known_bugs.stalls import assert_no_stall, measure_normal_step
from tests.simulation.executor import ModelShape
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import STALL_LIMIT_S, create_simulation
from tests.simulation.test_planned_changes import ONE_STAGE, STATE_BYTES, are_released, limit_worker_disks


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="holders keep switching sources on saturated links"
)
def test_streams_that_saturate_the_links() -> None:
    """A stream takes 1.5 s, so a step needs about 4 s. There is no fault."""
    settings = Settings(
        shape=ModelShape(3, 3, False, 192_000, 0.3, 0),
        server_count=9,
        microbatch_count=8,
        step_period_s=2.0,
        max_pending_batches=4,
    )
    with create_simulation(settings=settings) as simulation:
        simulation.start()
        simulation.scheduler.run_for(30)
        simulation.service_times_s.clear()
        simulation.scheduler.run_for(90)
        assert_no_stall(simulation, normal_step_s=4.0)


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


@pytest.mark.parametrize(
    "state_count",
    [
        pytest.param(6, id="control"),
        pytest.param(
            2.7,
            id="low_limit",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no disk space for a spill"),
        ),
    ],
)
def test_export_ends_during_a_slow_copy(monkeypatch: pytest.MonkeyPatch, state_count: float) -> None:
    """`max_disk_mb` is `state_count` states. The copy takes 120 s, twice the export's progress timeout."""
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    limit_worker_disks(monkeypatch, state_count)
    with create_simulation(settings=replace(ONE_STAGE, server_count=3, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        holders = cluster.get_holders(0)
        (spare,) = set(cluster.workers) - set(holders)
        spare.ingress.bytes_per_s = STATE_BYTES / 120
        simulation.operator.drain_workers([holders[0].name], 600)
        simulation.scheduler.run_for(10)
        client = simulation.start_export()
        simulation.wait_until(lambda: client.is_ended, 200, "scenario", "the end of the export")
        assert client.exporter.error is None


@pytest.mark.parametrize(
    "is_frozen",
    [
        pytest.param(False, id="control"),
        pytest.param(
            True,
            id="frozen",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="no probe tests the executor"),
        ),
    ],
)
def test_approved_stop_beside_an_idle_executor_causes_no_stall(is_frozen: bool) -> None:
    settings = Settings(ModelShape(1, 3, False, 64, 0.05, 0), server_count=3)
    with create_simulation(settings=settings) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        normal_step_s = measure_normal_step(simulation)
        stop_feed(simulation)
        stopped, _, remaining = cluster.get_holders(0)
        cluster.executors[remaining.name].should_hang = is_frozen
        evidence = cluster.get_leader().process.machine.request_evidence([stopped.name])
        simulation.scheduler.run_for(MAX_EVIDENCE_WAIT_S)
        if not assess_stop(cluster.get_status(), [stopped.name], evidence.find_problems()).is_safe:
            assert is_frozen, "the stop was refused without a fault"
            return
        cluster.kill_node(stopped)
        head, start_time = simulation.history.head, simulation.scheduler.now
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: simulation.history.head > head, "a commit")
        stall_s = simulation.scheduler.now - start_time - normal_step_s
        assert stall_s <= STALL_LIMIT_S, f"no commit for {stall_s:.1f} s after an approved stop"
