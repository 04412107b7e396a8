"""The processes of a worker in a cluster."""

import contextlib
import math
import os
import signal
import subprocess
import time
from pathlib import Path

import pytest

from livestage.protocol.messages import Role
from livestage.protocol.status import HaltReason
from livestage.testbed.cluster import LocalCluster
from tests.commands import ROOT, build_command, run_command
from tests.executor.model import Fault, create_batch, create_job
from tests.executor.processes import get_state, has_exited, list_children, read_stat, wait_until

pytestmark = pytest.mark.cluster


def train_step(cluster, step):
    cluster.client.submit_batch(create_batch(step), "test", step)
    cluster.wait_for_step(step, 30)


def list_descendants(worker_pid):
    """Return the process ids of the template and the executor."""
    (template_pid,) = list_children(worker_pid)
    (executor_pid,) = list_children(template_pid)
    return template_pid, executor_pid


def test_worker_has_no_pytorch_and_its_children_survive_a_drain_but_not_its_death(tmp_path):
    """No spare exists, so the drain cannot end, and each commit needs this worker's vote."""
    with LocalCluster(tmp_path, create_job(), 4, stopped_nodes=["server-0"]) as cluster:
        command = build_command("worker", "--config", cluster.get_config_path("server-0"))
        with subprocess.Popen(command, cwd=ROOT, start_new_session=True) as worker:
            try:
                train_step(cluster, 1)
                pids = list_descendants(worker.pid)
                maps = [Path(f"/proc/{pid}/maps").read_text() for pid in (worker.pid, *pids)]
                assert ["libtorch" in text for text in maps] == [False, True, True]
                environments = [Path(f"/proc/{pid}/environ").read_bytes() for pid in (worker.pid, *pids)]
                assert [b"PYTHONHASHSEED=" in item for item in environments] == [False, True, True]
                os.killpg(worker.pid, signal.SIGTERM)
                for pid in pids:
                    os.kill(pid, signal.SIGINT)
                train_step(cluster, 2)
                assert list_descendants(worker.pid) == pids
                for pid in pids:
                    os.kill(pid, signal.SIGSTOP)
            finally:
                worker.kill()
        wait_until(lambda: all(map(has_exited, pids)))


@contextlib.contextmanager
def terminate_starting_worker(cluster, name):
    """Send SIGTERM while the worker's template is stopped in its imports. Yield the worker and that pid."""
    command = build_command("worker", "--config", cluster.get_config_path(name))
    with subprocess.Popen(command, cwd=ROOT) as worker:
        try:
            wait_until(lambda: list_children(worker.pid))
            (template_pid,) = list_children(worker.pid)
            os.kill(template_pid, signal.SIGSTOP)
            worker.terminate()
            yield worker, template_pid
        finally:
            worker.kill()


def test_sigterm_during_the_startup_drains_the_only_copy(tmp_path):
    with LocalCluster(tmp_path, create_job(), 6) as cluster:
        train_step(cluster, 1)
        first_holder, second_holder = holders = cluster.get_holders(0)
        cluster.kill_nodes(holders)
        with terminate_starting_worker(cluster, first_holder) as (worker, template_pid):
            os.kill(template_pid, signal.SIGCONT)
            assert worker.wait(90) == 0
        train_step(cluster, 2)
        cluster.configure_worker(second_holder, drain_timeout_s=1.0)
        with terminate_starting_worker(cluster, second_holder) as (worker, template_pid):
            assert worker.wait(20) == 0
            with contextlib.suppress(ProcessLookupError):  # It may have stopped before `exit_with_parent`.
                os.kill(template_pid, signal.SIGCONT)


def test_only_a_process_that_starts_after_the_release_ends_a_drain(tmp_path):
    """The shell stops itself before its `exec`, so the release precedes the worker's imports."""
    with LocalCluster(tmp_path, create_job(), 6) as cluster:
        train_step(cluster, 1)
        name = cluster.get_holders(0)[0]

        def get_worker(status):
            return next(worker for worker in status.workers if worker.name == name)

        cluster.kill_node(name)
        cluster.wait_for_status(lambda status: not get_worker(status).is_live)
        command = build_command("worker", "--config", cluster.get_config_path(name))
        with subprocess.Popen(["sh", "-c", 'kill -STOP $$; exec "$@"', "sh", *command], cwd=ROOT) as worker:
            try:
                wait_until(lambda: get_state(worker.pid) == "T")
                time.sleep(1)  # The leader's estimate of the start is late by a heartbeat's delay.
                cluster.client.drain_workers([name], 600)
                cluster.client.wait_for_release([name], 60)
                worker.send_signal(signal.SIGCONT)
                status = cluster.wait_for_status(lambda status: get_worker(status).is_live, 90)
                assert get_worker(status).role is Role.RELEASED
            finally:
                worker.kill()
        cluster.start_node(name)
        cluster.wait_for_status(lambda status: get_worker(status).role is not Role.RELEASED)


def test_testbed_freezes_kills_and_accounts_for_the_executor(tmp_path):
    with LocalCluster(tmp_path, create_job(), 4) as cluster:
        cluster.client.submit_batch(create_batch(1, Fault.BUSY_SECOND, 1), "test", 1)
        name = cluster.wait_for_step(1).stages[0].holders[0]
        pids = [cluster.get_pid(name), *list_descendants(cluster.get_pid(name))]
        cluster.pause_node(name)
        wait_until(lambda: {get_state(pid) for pid in pids} == {"T"})
        assert cluster.read_usage()[name].cpu_s >= 1
        cluster.kill_node(name)
        assert not any(map(read_stat, pids))
        assert cluster.read_usage()[name].cpu_s >= 1


@pytest.mark.parametrize("fault", [Fault.KILL, Fault.SLEEP])
def test_batch_that_ends_or_hangs_the_executor_is_reported_until_skip_step(tmp_path, fault):
    """The cluster raises if a worker exits."""
    with LocalCluster(tmp_path, create_job(), 4) as cluster:
        train_step(cluster, 1)
        holders = [cluster.get_holders(stage) for stage in range(2)]
        cluster.client.submit_batch(create_batch(2, fault), "test", 2)
        status = cluster.wait_for_status(lambda status: status.halt or status.slow_stages)
        if fault is Fault.KILL:
            assert (status.halt.reason, status.halt.stages) == (HaltReason.MODEL_ERROR, (0,))
            assert "SIGKILL" in status.halt.detail
        else:
            assert (status.halt, status.slow_stages) == (None, (0,))
        assert cluster.client.export_snapshot(tmp_path / "weights.safetensors") == 1
        run_command("skip-step", cluster=cluster)
        train_step(cluster, 3)
        assert [cluster.get_holders(stage) for stage in range(2)] == holders


def test_export_of_a_head_that_applied_no_update(tmp_path):
    """The executor returns the parent version's image for that step."""
    with LocalCluster(tmp_path / "cluster", create_job(), 4) as cluster:
        train_step(cluster, 1)
        cluster.client.submit_batch(create_batch(2, Fault.KILL), "test", 2)
        cluster.wait_for_status(lambda status: status.halt)
        cluster.client.skip_step(2)
        cluster.wait_for_step(2, 30)
        assert cluster.client.export_snapshot(tmp_path / "skipped.safetensors", timeout_s=5) == 2
        train_step(cluster, 3)
        arrays = create_batch(4)
        arrays = {
            name: array + math.inf if array.dtype.kind == "f" else array for name, array in arrays.items()
        }
        cluster.client.submit_batch(arrays, "test", 4)
        assert cluster.wait_for_step(4, 30).last_non_finite_step == 4
        assert cluster.client.export_snapshot(tmp_path / "non-finite.safetensors", timeout_s=5) == 4


def test_worker_writes_to_no_temporary_directory(tmp_path):
    (temporary_directory := tmp_path / "temporary").mkdir()
    change_time_ns = temporary_directory.stat().st_mtime_ns
    environment = {key: value for key, value in os.environ.items() if key != "TORCHINDUCTOR_CACHE_DIR"}
    environment["TMPDIR"] = str(temporary_directory)
    with LocalCluster(tmp_path / "cluster", create_job(), 4, stopped_nodes=["server-0"]) as cluster:
        command = build_command("worker", "--config", cluster.get_config_path("server-0"))
        with subprocess.Popen(command, cwd=ROOT, env=environment) as worker:
            try:
                cluster.wait_for_status(lambda status: all(len(item.holders) == 2 for item in status.stages))
                train_step(cluster, 1)
            finally:
                worker.kill()
    assert temporary_directory.stat().st_mtime_ns == change_time_ns
