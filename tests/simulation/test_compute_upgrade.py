"""The leader gives a job of an earlier release the current `compute_version`."""

from msgspec import UNSET
from msgspec.structs import replace

from livestage.protocol.job import COMPUTE_VERSION, LegacyRevision
from livestage.protocol.revisions import apply_revision, describe_changes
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


def list_notices(simulation):
    return [
        item.message
        for item in simulation.cluster.get_status().incidents
        if "compute_version" in item.message
    ]


def test_revision_changes_nothing_else():
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        remove_compute_version(simulation)
        simulation.warm_up()
        simulation.wait_until(lambda: get_last_revision(simulation), 10, "upgrade", "the revision")
        run_for(simulation, 10)
        initial = simulation.cluster.manifest
        revised = apply_revision(initial, get_last_revision(simulation))
        assert (revised.revision, revised.legacy_revision) == (1, LegacyRevision(0, {}))
        assert describe_changes(initial, revised) == [
            f"config.compute_version: null -> {COMPUTE_VERSION}",
            "config.uses_import_seeds: null -> true",  # The manifest is like those of version 0.1.
        ]
        simulation.finish()


def test_failed_trial_is_reported_and_training_continues(monkeypatch):
    monkeypatch.setattr(SimulatedInstallations, "find_refusal", lambda _, revision: revision and "no memory")
    with create_simulation() as simulation:
        remove_compute_version(simulation)
        simulation.warm_up()
        run_for(simulation, 10)
        simulation.require_progress("a_failed_trial")
        assert get_last_revision(simulation) is None
        assert ["no memory" in message for message in list_notices(simulation)] == [True]


def test_status_warns_of_a_failed_trial_until_the_job_has_the_revision(monkeypatch):
    monkeypatch.setattr("livestage.coordinator.leader.compute_upgrade.RETRY_INTERVAL_S", 20.0)
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        remove_compute_version(simulation)
        with monkeypatch.context() as patch:
            patch.setattr(
                SimulatedInstallations, "find_refusal", lambda _, revision: revision and "no memory"
            )
            simulation.warm_up()
            run_for(simulation, 10)
        status = simulation.cluster.get_status()
        assert [item.severity.value for item in status.conditions if "no memory" in item.message] == [
            "warning"
        ]
        assert status.has_compute_fixes is False
        simulation.wait_until(lambda: get_last_revision(simulation), 30, "upgrade", "the revision")
        status = simulation.cluster.get_status()
        assert status.has_compute_fixes and not any("no memory" in item.message for item in status.conditions)
