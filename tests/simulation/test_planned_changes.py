"""P4: a planned change stalls training for at most 5 s, and its copy ends."""

import contextlib
from collections.abc import Iterator
from dataclasses import replace
from functools import partial

import pytest

from livestage.protocol.messages import PinRelease, PinRequest
from livestage.protocol.nodes import WorkerConfig
from livestage.worker import pin_source
from tests.known_bugs.stalls import assert_no_stall, measure_normal_step
from tests.simulation import cluster as cluster_module
from tests.simulation import node as node_module
from tests.simulation.executor import ModelShape
from tests.simulation.settings import ONE_STAGE, SLOW_COPIES, Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulated_drains import (
    are_released,
    assert_drain_ends,
    assert_drain_within_three_long_steps,
    create_job_with_long_steps,
)

STATE_BYTES = SLOW_COPIES.shape.state_bytes


def limit_worker_disks(monkeypatch: pytest.MonkeyPatch, state_count: float) -> None:
    max_disk_mb = state_count * STATE_BYTES / 1e6
    monkeypatch.setattr(cluster_module, "WorkerConfig", partial(WorkerConfig, max_disk_mb=max_disk_mb))


def test_staggered_drains_with_slow_disks(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    settings = replace(ONE_STAGE, server_count=8, checkpoint_interval_steps=1000)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        # A write of the state takes 10 s. Without a slowdown, the simulator limits each wait to 1 s.
        monkeypatch.setattr(node_module, "DISK_BYTES_PER_S", STATE_BYTES / 5)
        for node in simulation.cluster.workers:
            node.disk_slowdown = 2
        normal_step_s = measure_normal_step(simulation)
        leavers = simulation.cluster.get_holders(0)[:3]
        for node in leavers:
            simulation.operator.drain_workers([node.name], 600)
            simulation.scheduler.run_for(2.2)
        simulation.wait_until(lambda: are_released(simulation, leavers), 120, "scenario", "the releases")
        assert_no_stall(simulation, normal_step_s)


def test_drain_during_a_long_step() -> None:
    with create_job_with_long_steps(step_time_s=14) as simulation:
        cluster = simulation.cluster
        measure_normal_step(simulation)  # The leader needs some samples of the new step time.
        normal_step_s = measure_normal_step(simulation)
        simulation.scheduler.run_for(9)
        leavers = cluster.get_holders(0)[:1]
        simulation.operator.drain_workers([leavers[0].name], 60)
        simulation.wait_until(lambda: are_released(simulation, leavers), 80, "scenario", "the release")
        assert_no_stall(simulation, normal_step_s)


def test_drain_with_a_disk_limit_and_exports(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    limit_worker_disks(monkeypatch, state_count=2.7)
    with create_simulation(settings=replace(ONE_STAGE, server_count=3, holders_per_stage=2)) as simulation:
        simulation.warm_up()

        def export_periodically() -> None:
            # The export of the weights is shorter than that of the whole state.
            simulation.scheduler.call_later(4, simulation.start_export().node.kill)
            simulation.scheduler.call_later(10, export_periodically)

        export_periodically()
        simulation.scheduler.run_for(3)
        assert_drain_ends(simulation, deadline_s=600, timeout_s=80)


def test_drain_with_a_low_disk_limit(monkeypatch: pytest.MonkeyPatch) -> None:
    limit_worker_disks(monkeypatch, state_count=2.23)
    settings = replace(
        SLOW_COPIES,
        shape=replace(SLOW_COPIES.shape, activation_bytes=10_000),
        server_count=5,
        holders_per_stage=2,
        step_period_s=0.8,
        retained_record_bytes=STATE_BYTES,
    )
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        assert_drain_ends(simulation, deadline_s=120, timeout_s=120)


def test_placement_settles_with_unequal_links_and_no_spare() -> None:
    settings = Settings(
        shape=ModelShape(2, 3, False, 2048, 0.05, 0),
        server_count=5,
        link_bytes_per_s=(3e4, 1e6, 1e6),
        max_pending_batches=4,
    )
    with create_simulation(settings=settings) as simulation:
        promotions = []
        simulation.history.promotion_listeners.append(lambda *promotion: promotions.append(promotion))
        simulation.start()
        simulation.scheduler.run_for(200)
        # A server may move once and move back.
        assert len(promotions) <= settings.server_count + 2, f"promotions = {promotions}"


@pytest.mark.parametrize("state_count", [6, 2.7], ids=["control", "low_limit"])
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


@contextlib.contextmanager
def create_stage_with_slow_checkpoints(server_count: int) -> Iterator[Simulation]:
    """A write of the state takes 15 s, and a worker's memory fits one extra image."""
    settings = replace(ONE_STAGE, server_count=server_count, holders_per_stage=2, checkpoint_interval_steps=8)
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
        with create_simulation(settings=settings) as simulation:
            simulation.warm_up()
            patch.setattr(node_module, "DISK_BYTES_PER_S", STATE_BYTES / 7.5)
            for node in simulation.cluster.workers:
                node.disk_slowdown = 2
            yield simulation


def test_drain_after_an_export_during_a_checkpoint_write() -> None:
    for delay_s in (0, 4, 8, 12):
        with create_stage_with_slow_checkpoints(server_count=3) as simulation:
            normal_step_s = measure_normal_step(simulation)
            simulation.scheduler.run_for(delay_s)
            simulation.start_export()
            simulation.scheduler.run_for(3)
            assert_drain_ends(simulation, 600, 200)
            assert_no_stall(simulation, normal_step_s)


def test_second_drain_during_a_checkpoint_write() -> None:
    with create_stage_with_slow_checkpoints(server_count=5) as simulation:
        normal_step_s = measure_normal_step(simulation)
        leavers = simulation.cluster.get_holders(0)
        for node in leavers:
            simulation.scheduler.run_for(4)
            simulation.operator.drain_workers([node.name], 600)
        simulation.wait_until(lambda: are_released(simulation, leavers), 200, "scenario", "the releases")
        assert_no_stall(simulation, normal_step_s)


@pytest.mark.parametrize("is_member", [False, True])
def test_checkpoint_ends_although_pins_keep_arriving(is_member: bool) -> None:
    with create_stage_with_slow_checkpoints(server_count=2) as simulation:
        holder, other_holder = simulation.cluster.get_holders(0)
        peer = other_holder.name if is_member else "operator/1"
        checkpointer = holder.process.machine.machine.session._keeper.checkpointer
        first_head = simulation.history.head
        for _ in range(20):
            holder.receive(peer, PinRequest(0, simulation.history.head))
            simulation.scheduler.run_for(3)
            holder.receive(peer, PinRelease())
            simulation.scheduler.run_for(3)
        assert checkpointer.versions[-1] > first_head


def test_drain_with_a_notice_of_under_three_steps() -> None:
    assert_drain_within_three_long_steps(copy_s=0)


def test_export_during_a_copy_with_slow_disks() -> None:
    with create_stage_with_slow_checkpoints(server_count=3) as simulation:
        normal_step_s = measure_normal_step(simulation)
        simulation.scheduler.run_for(4)
        simulation.operator.drain_workers([simulation.cluster.get_holders(0)[0].name], 600)
        simulation.scheduler.run_for(3)
        simulation.start_export()
        simulation.scheduler.run_for(40)
        assert_no_stall(simulation, normal_step_s)
