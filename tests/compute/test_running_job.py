"""Models with unusual state, on real workers."""

import pytest
from msgspec.structs import replace

from livestage.protocol.status import HaltReason
from livestage.replay import replay_log
from livestage.testbed.cluster import LocalCluster
from tests.compute.composed import Composed, create_batch, create_job
from tests.compute.hazards import Triggered, create_triggering_batch
from tests.compute.libraries import install_library, install_model
from tests.compute.process_state import ProcessModel

pytestmark = pytest.mark.cluster

CHECKPOINTED_LAYERS = ["CheckpointedBatchNorm", "ReentrantBatchNorm", "AliasedViews", "CheckpointedBatchNorm"]
STATEFUL_LAYERS = ["LayerDrop", "Counter", "Caches", "AveragedTeacher", "ClampedWeights", "RunningStatistics"]


class DeclaringModel(Composed):
    allows_microbatch_effects = True


def train_steps(cluster, steps):
    for step in steps:
        cluster.client.submit_batch(create_batch(step), "feed", step)
    return cluster.wait_for_step(steps[-1])


def restart_workers(cluster):
    cluster.kill_nodes(cluster.worker_names)
    for name in cluster.worker_names:
        cluster.start_node(name)


@pytest.mark.parametrize(
    ("job", "microbatch_count"),
    [
        (create_job(DeclaringModel, layers=CHECKPOINTED_LAYERS, loss="masked", optimizer="adamw"), 4),
        (create_job(layers=STATEFUL_LAYERS, loss="masked", optimizer="adamw"), 1),
        (create_job(ProcessModel, action="log_with_attributes", threshold=0), 4),
    ],
)
def test_restarted_workers_and_replay_reach_the_same_bits(tmp_path, job, microbatch_count):
    with LocalCluster(tmp_path / "cluster", job, 6) as cluster:
        assert cluster.manifest.microbatch_count == microbatch_count
        train_steps(cluster, range(1, 9))
        restart_workers(cluster)
        assert not any(worker.is_quarantined for worker in train_steps(cluster, range(9, 13)).workers)
        cluster.client.export_snapshot(tmp_path / "exported", full_state=True)
        cluster.client.copy_log(tmp_path / "log")
    replay_log(tmp_path / "log", tmp_path / "replayed", full_state=True, core_count=2)
    assert (tmp_path / "replayed").read_bytes() == (tmp_path / "exported").read_bytes()


@pytest.mark.parametrize(
    ("job", "cause"),
    [
        (create_job(Triggered, action="class"), "TriggeredLayer.class_call_count"),
        (
            replace(create_job(ProcessModel, 2, action="time.time"), holders_per_stage=3),
            "depends on time.time()",
        ),
    ],
)
def test_late_refusal_halts_the_job_and_quarantines_no_server(tmp_path, job, cause):
    with LocalCluster(tmp_path, job, 6) as cluster:
        train_steps(cluster, [1])
        cluster.client.submit_batch(create_triggering_batch(0), "feed", 2)
        halt = cluster.wait_for_status(lambda status: status.halt is not None).halt
        assert halt.reason is HaltReason.MODEL_ERROR
        assert cause in halt.detail
        cluster.client.skip_step(2)
        assert not any(worker.is_quarantined for worker in train_steps(cluster, [3]).workers)


def test_upgraded_library_is_named_and_loses_nothing(tmp_path, monkeypatch):
    difference = "library activation_library is 2.0, but the job has 1.0"
    with install_model(tmp_path, monkeypatch) as job:
        with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
            train_steps(cluster, range(1, 5))
        install_library(tmp_path, "2.0")
        with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
            cluster.wait_for_status(
                lambda status: [worker.problem for worker in status.workers] == [difference] * 4
            )
            status = cluster.wait_for_status(lambda status: status.halt)
            assert status.halt.reason.value == "installation_differs" and difference in status.summary
        install_library(tmp_path, "1.0")
        with LocalCluster(tmp_path / "cluster", job, 4) as cluster:
            assert not any(worker.is_quarantined for worker in train_steps(cluster, [5]).workers)
