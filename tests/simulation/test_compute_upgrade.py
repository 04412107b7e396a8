"""The leader gives a job of an earlier release the current `compute_version`, once every node can read it."""

import pytest
from msgspec import UNSET
from msgspec.structs import replace

from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.job import COMPUTE_VERSION, LegacyRevision
from livestage.protocol.revisions import apply_revision, describe_changes
from tests.coordinator.calls import call_method, get_followers, wait_until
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


@pytest.mark.parametrize("module", ["livestage.worker.machine", "livestage.coordinator.node"])
def test_revision_waits_for_old_nodes_and_changes_nothing_else(monkeypatch, module):
    with create_simulation(settings=Settings(step_period_s=2.0)) as simulation:
        remove_compute_version(simulation)
        monkeypatch.setattr(f"{module}.COMPUTE_VERSION", 0)
        simulation.warm_up()
        run_for(simulation, 65)
        assert get_last_revision(simulation) is None
        assert ["have not reported it" in message for message in list_notices(simulation)] == [True]
        monkeypatch.undo()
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


def test_update_is_refused_while_a_coordinator_cannot_read_it(monkeypatch):
    with create_simulation() as simulation:
        remove_compute_version(simulation)
        monkeypatch.setattr("livestage.coordinator.node.COMPUTE_VERSION", 0)
        simulation.warm_up()
        manifest, results = simulation.cluster.manifest, []
        config = replace(manifest.config, compute_version=COMPUTE_VERSION)
        request = RevisionRequest(replace(manifest, config=config, revision=1), 1, should_apply=True)
        for _ in range(10):
            simulation.api.call(lambda machine, done: machine.propose_revision(request, done), results.append)
            run_for(simulation, 0.5)
        simulation.require_progress("a_refused_update")
        assert get_last_revision(simulation) is None
        assert "runs an earlier release: upgrade it before an update" in str(results[-1])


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


@pytest.mark.parametrize("is_legacy_job", [True, False])
def test_coordinator_that_the_leader_never_heard_blocks_only_a_legacy_job(monkeypatch, is_legacy_job):
    with create_simulation() as simulation:
        cluster = simulation.cluster
        if is_legacy_job:
            remove_compute_version(simulation)
            monkeypatch.setattr("livestage.coordinator.node.COMPUTE_VERSION", 0)
        simulation.warm_up()
        absent = get_followers(simulation)[0]
        for node in cluster.coordinators:
            cluster.kill_node(node)
        monkeypatch.undo()
        run_for(simulation, 1)
        for node in cluster.coordinators:
            if node is not absent:
                cluster.start_node(node)
        wait_until(simulation, cluster.get_leader)
        simulation.require_progress("the_upgrade")
        config = replace(cluster.manifest.config, compute_version=COMPUTE_VERSION, max_lag_steps=2)
        request = RevisionRequest(replace(cluster.manifest, config=config, revision=1), 1, should_apply=False)
        result = call_method(simulation, "propose_revision", request)
        if is_legacy_job:
            assert f"{absent.name} has not reported its release" in str(result)
            cluster.start_node(absent)
            simulation.wait_until(lambda: get_last_revision(simulation), 20, "upgrade", "the revision")
        else:
            assert isinstance(result, RevisionProgress)
