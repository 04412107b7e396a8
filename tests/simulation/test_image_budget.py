"""A worker with a large state holds at most three images, however many versions are pinned."""

from dataclasses import replace

import pytest

from livestage.worker import image_budget
from livestage.worker.session import StageSession
from livestage.worker.step_run import StepRun
from tests.simulation import node as node_module
from tests.simulation.profiles import run_seed
from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation

SEEDS = range(500, 560)


def test_pins_beyond_the_memory_budget_are_served_from_disk(monkeypatch):
    monkeypatch.setattr(image_budget, "MIN_EXTRA_IMAGE_BYTES", 0)
    advance, apply, read_range = StageSession.advance, StepRun.apply, image_budget.ImageBudget._read_range
    sessions, image_counts, spilled_reads = [], [], []

    def advance_session(session):
        sessions[:] = [session]
        advance(session)

    def apply_step(run):
        session = sessions[0]
        held = {session.stepper.version, session.checkpointer.writing_version, *session._pins._images}
        image_counts.append(len(held - {None}) + 1)
        apply(run)

    def read_spilled_range(*arguments):
        spilled_reads.append(arguments[2].version)
        read_range(*arguments)

    monkeypatch.setattr(StageSession, "advance", advance_session)
    monkeypatch.setattr(StepRun, "apply", apply_step)
    monkeypatch.setattr(image_budget.ImageBudget, "_read_range", read_spilled_range)
    results = [run_seed(seed) for seed in SEEDS]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert max(image_counts) == 3
    assert spilled_reads


@pytest.mark.parametrize("start_step", range(8))
@pytest.mark.parametrize("copy_s", [12, 30])
def test_no_update_waits_for_a_slow_checkpoint_during_a_copy(monkeypatch, start_step, copy_s):
    settings = replace(SLOW_COPIES, server_count=6, holders_per_stage=3, checkpoint_interval_steps=8)
    checkpoint_s, slowdown = 7, 2
    monkeypatch.setattr(image_budget, "MIN_EXTRA_IMAGE_BYTES", 0)
    monkeypatch.setattr(node_module, "DISK_BYTES_PER_S", slowdown * settings.shape.state_bytes / checkpoint_s)
    can_apply, results = image_budget.ImageBudget.can_apply, set()

    def record_result(*arguments):
        results.add(result := can_apply(*arguments))
        return result

    monkeypatch.setattr(image_budget.ImageBudget, "can_apply", record_result)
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
