"""The leader gives a job of an earlier release the current `compute_version`."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from livestage.coordinator.leader.compute_upgrade import MAX_RETRY_INTERVAL_S
from livestage.protocol.executors import ExecutorExitError
from livestage.protocol.job import COMPUTE_VERSION, LegacyRevision
from livestage.protocol.revisions import apply_revision, describe_changes, get_batch_revision
from livestage.protocol.status import HaltReason
from tests.simulation.node import CallHangs
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.simulation.supervision import SimulatedInstallations


def remove_compute_version(simulation):
    manifest = simulation.cluster.manifest
    config = replace(manifest.config, compute_version=UNSET, training_mode=True)
    simulation.cluster.manifest = replace(manifest, config=config)


def get_last_revision(simulation):
    commits = simulation.history.commits
    return commits[max(commits)].spec.full_plan.revision


def run_for(simulation, duration_s):
    end_time = simulation.scheduler.now + duration_s
    simulation.wait_until(lambda: simulation.scheduler.now >= end_time, duration_s + 1, "setup", "the time")


def test_revision_precedes_the_first_step_and_records_the_hash_seed_of_the_workers(monkeypatch):
    monkeypatch.setattr("livestage.worker.machine.get_process_hash_seed", lambda: "42")
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        remove_compute_version(simulation)
        simulation.warm_up()
        simulation.wait_until(lambda: get_last_revision(simulation), 10, "upgrade", "the revision")
        run_for(simulation, 10)
        initial = simulation.cluster.manifest
        revised = apply_revision(initial, get_last_revision(simulation))
        assert (revised.revision, revised.legacy_revision) == (1, LegacyRevision(0, {}))
        assert get_batch_revision(revised) == 0 == get_batch_revision(replace(revised, legacy_revision=UNSET))
        assert describe_changes(initial, revised) == [
            f"config.compute_version: null -> {COMPUTE_VERSION}",
            "config.uses_import_seeds: null -> true",  # The manifest is like those of version 0.1.
            'fingerprint.PYTHONHASHSEED: null -> "42"',
            f"microbatch_count: null -> {initial.config.microbatch_count}",
        ]
        assert all(item.spec.full_plan.revision for item in simulation.history.commits.values())
        simulation.finish()


def test_failed_trial_halts_the_job_until_a_later_one_passes(monkeypatch):
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        remove_compute_version(simulation)
        errors = ["no memory"]
        monkeypatch.setattr(
            SimulatedInstallations, "find_refusal", lambda _, revision: revision and next(iter(errors), None)
        )
        simulation.start()
        run_for(simulation, 30)
        status = simulation.cluster.get_status()
        assert (status.halt.reason, status.head, status.needs_upgrade) == (
            HaltReason.UPGRADE_REFUSED,
            0,
            True,
        )
        assert [
            "livestage update" in item.advice for item in status.conditions if "no memory" in item.message
        ] == [True]
        errors.clear()
        simulation.wait_until(
            lambda: simulation.history.commits, MAX_RETRY_INTERVAL_S + 30, "upgrade", "a step"
        )
        status = simulation.cluster.get_status()
        assert get_last_revision(simulation) and not (status.needs_upgrade or status.halt)


@pytest.mark.parametrize("fault", ["hang", "failure"])
@pytest.mark.parametrize("method", ["find_refusal", "start_standby"])
def test_trial_of_one_worker_does_not_block_the_upgrade(monkeypatch, method, fault):
    """Only holders call `start_standby`. The fault is in the first worker that calls `method`."""
    faulty_installations = []

    def run_trial(installations, revision, *_):
        if revision is None:
            return None
        faulty_installations.append(installations)
        if installations is not faulty_installations[0]:
            return None
        if fault == "hang":
            raise CallHangs(lambda end_call, repeat_call: None)
        if method == "start_standby":
            raise ExecutorExitError("killed by SIGKILL")
        return "no memory"

    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        remove_compute_version(simulation)
        monkeypatch.setattr(SimulatedInstallations, method, run_trial)
        simulation.start()
        simulation.wait_until(lambda: simulation.history.commits, 30, "upgrade", "a step")
        assert faulty_installations and get_last_revision(simulation)
