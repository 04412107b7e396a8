"""An accepted update or batch neither halts the job nor excludes a worker."""

import contextlib
import os
import shlex
import sys

import numpy
import pytest
from msgspec.structs import replace

from livestage.client.errors import ConflictError
from livestage.compute.manifest import build_manifest
from livestage.coordinator.errors import BackpressureError
from livestage.executor.installations import RevisedExecutor, TemplateInstallations
from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.config_files import save_config
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.executors import ModelError
from livestage.protocol.job import TensorSchema
from livestage.protocol.records import LossMode, StepPlan, StepSpec
from livestage.protocol.replication import BatchStored
from livestage.protocol.revisions import create_revision
from livestage.testbed.cluster import LocalCluster
from tests.commands import ROOT, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.simulation.network import LinkFault
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation

SMALL_FRAME_MODEL_SOURCE = """
import os
from livestage.transport import frames
from tests.operations.model import Regressor

if os.getpid() != {test_pid}:
    frames.MAX_PAYLOAD_BYTES = 1 << 20
"""


@pytest.mark.parametrize("has_trigger", [False, True])
def test_batch_of_the_old_schema_never_runs_with_the_new_one(has_trigger):
    with create_simulation() as simulation:
        cluster, history, results = simulation.cluster, simulation.history, []
        simulation.warm_up()
        stop_feed(simulation)
        manifest = replace(cluster.manifest, batch_schema={"label": TensorSchema("F32", ())}, revision=1)
        request, batch_step = RevisionRequest(manifest, 1, should_apply=True), history.head + 1
        fault = LinkFault(matches=lambda message: isinstance(message, BatchStored), is_holding=has_trigger)
        cluster.network.add_fault(fault)
        resume_feed(simulation)
        simulation.producers[0].is_stopped = True
        simulation.scheduler.run_for(1)

        def is_decided():
            simulation.api.call(lambda machine, done: machine.propose_revision(request, done), results.append)
            return any(not isinstance(result, RevisionProgress) or result.step for result in results)

        simulation.scheduler.run_until(is_decided, 3)
        cluster.network.remove_fault(fault)
        wait_for_setup(simulation, is_decided, "the result of the update")
        simulation.scheduler.run_for(5)
        assert history.head < batch_step or history.commits[batch_step].spec.full_plan.revision is None


def test_batch_waits_while_a_new_schema_is_being_stored():
    with create_simulation() as simulation:
        cluster, results = simulation.cluster, []
        simulation.warm_up()
        stop_feed(simulation)
        manifest = replace(cluster.manifest, batch_schema={"label": TensorSchema("F32", ())}, revision=1)
        request = RevisionRequest(manifest, 1, should_apply=True)

        def submit_when_due(machine, done):
            machine.propose_revision(request, progress.append)
            if progress[-1:] == [RevisionProgress()] and not results:
                machine.submit_batch("late", 1, b"batch", 1, results.append)
            done(None)

        def has_result():
            simulation.api.call(submit_when_due, lambda _: None)
            return bool(results)

        progress = []
        wait_for_setup(simulation, has_result, "the result of the submission")
        assert isinstance(results[0], BackpressureError)


@pytest.mark.parametrize("has_trigger", [False, True])
def test_returning_worker_builds_its_stage_without_the_earlier_code(monkeypatch, has_trigger):
    """The calls are those of a worker that replays its disk, and then copies the state from a holder."""
    monkeypatch.setenv("PYTHONPATH", str(ROOT), prepend=":")
    current = build_manifest(create_job())
    initial = (
        replace(current, config=replace(current.config, model="removed:Model")) if has_trigger else current
    )
    revision = create_revision(initial, replace(current, revision=1))
    with (
        contextlib.closing(
            TemplateInstallations(initial, 1, revision, lambda _: None, None)
        ) as installations,
        contextlib.closing(RevisedExecutor(installations, 0)) as executor,
    ):
        executor.initialize()
        with pytest.raises(ModelError) if has_trigger else contextlib.suppress(LivestageError):
            executor.begin_step(StepSpec(1, b"", 4, StepPlan(2, LossMode.WHOLE_BATCH)), create_batch(1))
        executor.prepare()


@pytest.mark.cluster
def test_returning_worker_starts_without_the_earlier_python(tmp_path):
    (python := tmp_path / "python").write_text(f'#!/bin/sh\nexec {shlex.quote(sys.executable)} "$@"\n')
    python.chmod(0o755)
    job = create_job(holders_per_stage=3)
    manifest = build_manifest(job)
    manifest = replace(manifest, config=replace(manifest.config, python=str(python)))
    with LocalCluster(tmp_path / "cluster", manifest, 3) as cluster:
        cluster.wait_for_holders()
        commit_batches(cluster.client, 3)
        cluster.kill_node("server-2")
        cluster.wait_for_status(lambda status: sum(worker.is_live for worker in status.workers) == 2)
        save_config(tmp_path / "job.toml", job)
        run_command("update", tmp_path / "job.toml", cluster=cluster)
        commit_batches(cluster.client, 1)
        cluster.wait_for_status(lambda status: not status.is_earlier_revision_needed)
        python.unlink()
        cluster.start_node("server-2")
        cluster.wait_for_holders()


@pytest.mark.cluster
def test_batch_with_an_oversized_activation_is_refused_or_can_be_skipped(tmp_path, monkeypatch):
    """The nodes' limit is 1 MiB instead of 1 GiB, and each microbatch has an activation of 2 MiB."""
    (tmp_path / "small_frames.py").write_text(SMALL_FRAME_MODEL_SOURCE.format(test_pid=os.getpid()))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", f"{tmp_path}:{ROOT}", prepend=":")
    job = replace(create_job(stage_count=2), model="small_frames:Regressor")
    batch = {"inputs": numpy.ones((8192, 8), "float32"), "targets": numpy.ones((8192, 1), "float32")}
    with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
        commit_batches(cluster.client, 3)
        try:
            step = cluster.client.submit_batch(batch, "test", 4)
        except InvalidInputError:
            return

        def skip_until_committed():
            with contextlib.suppress(ConflictError, InvalidInputError):
                cluster.client.skip_step(step)
            return cluster.client.get_status().head >= step

        cluster.wait_until(skip_until_committed, RESUME_LIMIT_S, f"step {step}", interval_s=1)
