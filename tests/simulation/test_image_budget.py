"""A worker with a large state holds at most three images, however many versions are pinned."""

import contextlib
from dataclasses import replace

import pytest

from livestage.protocol.messages import ObjectKind, PinRelease, PinRequest, ReadRequest
from livestage.worker import pin_source
from livestage.worker.session import StageSession
from livestage.worker.step_run import RunPhase
from tests.simulation import node as node_module
from tests.simulation.profiles import run_seed
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation

SEEDS = range(500, 560)


def test_pins_beyond_the_memory_budget_are_served_from_disk(monkeypatch):
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    check_invariants, read_spill = StageSession.check_invariants, pin_source._ReadSpill.run
    image_counts, spilled_reads = set(), []

    def count_images(session):
        check_invariants(session)
        stepper, keeper = session.stepper, session._keeper
        if stepper.run is not None and stepper.run.phase is RunPhase.APPLYING:
            held = {stepper.version, keeper.checkpointer.writing_version, *keeper.pins._server._images}
            image_counts.add(len(held - {None}) + 1)

    def read_spilled_range(task, file_system):
        spilled_reads.append(task.request.version)
        return read_spill(task, file_system)

    monkeypatch.setattr(StageSession, "check_invariants", count_images)
    monkeypatch.setattr(pin_source._ReadSpill, "run", read_spilled_range)
    results = [run_seed(seed) for seed in SEEDS]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert max(image_counts) == 3
    assert spilled_reads


@pytest.mark.parametrize("start_step", range(8))
@pytest.mark.parametrize("copy_s", [12, 30])
def test_no_update_waits_for_a_slow_checkpoint_during_a_copy(monkeypatch, start_step, copy_s):
    settings = replace(SLOW_COPIES, server_count=6, holders_per_stage=3, checkpoint_interval_steps=8)
    checkpoint_s, slowdown = 7, 2
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    monkeypatch.setattr(node_module, "DISK_BYTES_PER_S", slowdown * settings.shape.state_bytes / checkpoint_s)
    can_apply, results = pin_source.PinSource.can_apply, set()

    def record_result(*arguments):
        results.add(result := can_apply(*arguments))
        return result

    monkeypatch.setattr(pin_source.PinSource, "can_apply", record_result)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        for holder in simulation.cluster.get_holders(0)[:-1]:
            holder.disk_slowdown = slowdown
        simulation.scheduler.run_for(start_step * settings.step_period_s)
        node = simulation.cluster.get_holders(0)[-1]
        simulation.cluster.replace_disk(node)
        node.ingress.bytes_per_s = settings.shape.state_bytes / copy_s
        simulation.cluster.start_node(node)
        simulation.scheduler.run_for(copy_s + 20)
        assert node in simulation.get_running_holders(0)
    assert results == {True}


@contextlib.contextmanager
def create_pinned_stage(monkeypatch):
    """Yield a simulation with slow disks, and stage 0's three holders, which each pin an old version."""
    settings = replace(SLOW_COPIES, server_count=6, holders_per_stage=3, checkpoint_interval_steps=1000)
    monkeypatch.setattr(pin_source, "MIN_EXTRA_IMAGE_BYTES", 0)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        monkeypatch.setattr(node_module, "DISK_BYTES_PER_S", settings.shape.state_bytes / 4)
        holders = simulation.cluster.get_holders(0)
        for holder in holders:
            holder.disk_slowdown = 2
            holder.receive("operator/1", PinRequest(0, 0))
        simulation.scheduler.run_for(1.5 * settings.step_period_s)
        yield simulation, holders


def test_commits_do_not_wait_for_the_spill_of_a_version_that_is_read_elsewhere(monkeypatch):
    with create_pinned_stage(monkeypatch) as (simulation, holders):
        for holder in holders:
            holder.receive("operator/2", PinRequest(0, simulation.history.head))
        for head in range(simulation.history.head + 1, simulation.history.head + 6):
            simulation.scheduler.run_for(simulation.settings.step_period_s)
            assert simulation.history.head == head
        assert [simulation.scheduler.coverage[event] for event in ("pin_dropped", "pin_spilled")] == [2, 1]


@pytest.mark.parametrize("is_released", [False, True])
def test_version_that_is_read_is_spilled_unless_the_other_pin_ends(monkeypatch, is_released):
    with create_pinned_stage(monkeypatch) as (simulation, holders):
        head = simulation.history.head
        for holder in holders:
            (version,) = holder.process.machine.machine.session._keeper.pins.get_pinned_versions()
            holder.receive("operator/1", ReadRequest(1, 0, ObjectKind.STATE, version, 0, 64))
            holder.receive("operator/2", PinRequest(0, head))
            if is_released:
                holder.receive("operator/2", PinRelease())
        simulation.scheduler.run_for(10)
        assert simulation.scheduler.coverage["pin_spilled"] == (0 if is_released else 3)
