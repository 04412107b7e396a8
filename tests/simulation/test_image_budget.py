"""A worker with a large state holds at most three images, however many versions are pinned."""

from livestage.worker import image_budget
from livestage.worker.session import StageSession
from livestage.worker.step_run import StepRun
from tests.simulation.profiles import run_seed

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
