"""A revision's trial takes an optimizer step, which has no effect on the executor that trains."""

import contextlib

import pytest
from msgspec.structs import replace

from livestage.compute.manifest import build_manifest
from livestage.executor.installations import RevisedExecutor, TemplateInstallations
from livestage.protocol.executors import ModelError
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.protocol.revisions import Proposal, create_revision
from tests.commands import ROOT
from tests.operations.helpers import create_batch, create_job


def run_step(executor, step, revision):
    plan = StepPlan(1, LossMode.WHOLE_BATCH, revision=revision)
    executor.begin_step(StepSpec(step, b"", 4, plan), create_batch(step))
    executor.forward(0, b"")
    executor.backward(0, b"")
    return executor.apply(executor.finish_backward())


@pytest.mark.parametrize("keys", [["sum"], ["sum", "maximum"]], ids=["same_keys", "new_key"])
def test_trial_refuses_a_missing_optimizer_tensor_and_leaves_no_trace(monkeypatch, keys):
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=":")
    model = "tests.executor.optimizer_model:LazyRegressor"
    manifest = build_manifest(replace(create_job(), model=model, options={"keys": ["sum"]}))
    config = replace(manifest.config, options={"keys": keys})
    revision = create_revision(manifest, replace(manifest, config=config, revision=1))
    with (
        contextlib.closing(TemplateInstallations(manifest, 1, None, lambda _: None, None)) as installations,
        contextlib.closing(RevisedExecutor(installations, 0)) as executor,
    ):
        executor.initialize()
        run_step(executor, 1, None)
        installations.select_revisions(None, Proposal(1, revision), retains_earlier=True)
        installations.start_standby(revision, 0)
        if "maximum" in keys:  # The trial must not use this newer standby, whose model fits.
            installations.start_standby(None, 0)
        image = executor.capture()
        if "maximum" in keys:
            with pytest.raises(ModelError, match="the optimizer needs 'maximum'"):
                installations.load_standby(revision, 0, image)
            return
        installations.load_standby(revision, 0, image)
        digest = run_step(executor, 2, revision)
        executor.interrupt()
        executor.load(image)
        assert run_step(executor, 2, revision) == digest
