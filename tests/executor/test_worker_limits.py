"""A worker process gives way to other workloads, reloads its limits, and asks for its own drain."""

import os
import subprocess
from pathlib import Path

import pytest

from livestage.client import Client
from livestage.client.errors import AccessDeniedError, ConflictError
from livestage.protocol.config_files import load_config
from livestage.protocol.messages import Role
from livestage.protocol.nodes import WorkerConfig
from livestage.storage.io_priority import IDLE_IO_PRIORITY, get_io_priority
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.executor.model import create_batch, create_job
from tests.executor.processes import list_children
from tests.operations.helpers import reload_config
from tests.provisioning.joining import wait_for_worker

pytestmark = pytest.mark.cluster


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with LocalCluster(tmp_path_factory.mktemp("limits"), create_job(), 6, zone_count=3) as cluster:
        cluster.wait_for_holders()
        yield cluster


def train_step(cluster):
    step = cluster.client.get_status().head + 1
    cluster.client.submit_batch(create_batch(step), "test", step)
    cluster.wait_for_step(step)


def find_executor(cluster, name):
    (template_pid,) = list_children(cluster.get_pid(name))
    (executor_pid,) = list_children(template_pid)
    return executor_pid


def test_reload_applies_limits_and_hours_to_a_running_holder(cluster):
    train_step(cluster)
    name = cluster.get_holders(0)[0]
    pid, executor_pid = cluster.get_pid(name), find_executor(cluster, name)
    event = reload_config(cluster, name, dscp=8, max_bandwidth_mbps=500, core_count=2, is_permanent=True)
    assert event["changed"] == ["core_count", "dscp", "max_bandwidth_mbps"]
    assert event["needs_restart"] == ["is_permanent"]
    train_step(cluster)
    assert find_executor(cluster, name) == executor_pid
    sockets = subprocess.check_output(["ss", "--tcp", "--numeric", "--processes", "--tos"], text=True)
    own_sockets = [line for line in sockets.splitlines() if f"pid={pid}," in line]
    assert own_sockets and all("tos:0x20" in line for line in own_sockets)
    assert "max_disk_mb" in reload_config(cluster, name, max_disk_mb=1e-6)["error"]
    event = reload_config(cluster, name, max_disk_mb=None, unavailable_hours=("00:00-24:00",))
    assert "needs time_zone" in event["error"]
    reload_config(cluster, name, time_zone="Asia/Tokyo")
    wait_for_worker(cluster, name, lambda worker: worker.role is Role.RELEASED)
    cluster.wait_for_holders()
    reload_config(cluster, name, unavailable_hours=())
    wait_for_worker(cluster, name, lambda worker: worker.role is not Role.RELEASED)
    assert cluster.get_pid(name) == pid


def test_zone_is_drained_and_a_worker_drains_only_itself(cluster):
    zones = {worker.name: worker.zone for worker in cluster.client.get_status().workers}
    statuses = read_json("drain", "--zone", zones["server-1"], cluster=cluster)
    assert {item["worker"] for item in statuses if item["is_released"]} == {"server-1", "server-4"}
    run_command("drain", "--zone", zones["server-1"], "--cancel", cluster=cluster)
    assert zones["server-1"] in run_command("drain", "--zone", "x", cluster=cluster, exit_code=1).stderr
    path = cluster.get_config_path("server-2")
    assert [item["worker"] for item in read_json("drain", "--self", path)] == ["server-2"]
    with Client(load_config(path, WorkerConfig)) as client:
        for method in (client.drain_workers, client.cancel_drain, client.get_drain_statuses):
            with pytest.raises(AccessDeniedError, match="may name only itself"):
                method(["server-2", "server-3"])
        assert client.cancel_drain(["server-2"]) == []
    wait_for_worker(cluster, "server-2", lambda worker: worker.role is not Role.RELEASED)


@pytest.mark.parametrize("senders", [["operator"], ["self", "operator"], ["operator", "self"]], ids="-".join)
def test_worker_cannot_cancel_an_operator_drain(cluster, senders):
    with Client(load_config(cluster.get_config_path("server-2"), WorkerConfig)) as own_client:
        for sender in senders:
            (own_client if sender == "self" else cluster.client).drain_workers(["server-2"], 60)
            cluster.client.wait_for_release(["server-2"], 60)
        for method in (own_client.cancel_drain, own_client.uncordon_workers):
            with pytest.raises(ConflictError, match="only an operator can cancel"):
                method(["server-2"])
    assert cluster.client.get_drain_statuses(["server-2"])[0].is_released
    cluster.client.cancel_drain(["server-2"])
    wait_for_worker(cluster, "server-2", lambda worker: worker.role is not Role.RELEASED)


def read_priorities(pid):
    thread_ids = map(int, os.listdir(f"/proc/{pid}/task"))
    return {(os.getpriority(os.PRIO_PROCESS, item), get_io_priority(item)) for item in thread_ids}


def test_only_the_executor_has_idle_priority_by_default_from_its_third_step(tmp_path):
    with LocalCluster(tmp_path, create_job(), 4, stopped_nodes=["server-0"]) as cluster:
        path = cluster.get_config_path("server-0")
        cluster.configure_worker("server-0", core_count=2)
        path.write_text(path.read_text().replace('priority = "normal"\n', ""))
        cluster.start_node("server-0")
        train_step(cluster)
        pid, executor_pid = cluster.get_pid("server-0"), find_executor(cluster, "server-0")
        own_priorities = read_priorities(os.getpid())
        assert read_priorities(executor_pid) == own_priorities
        train_step(cluster)
        train_step(cluster)
        assert {(os.getpriority(os.PRIO_PROCESS, pid), get_io_priority(pid))} == own_priorities
        assert read_priorities(executor_pid) == {(19, IDLE_IO_PRIORITY)}
        if (flag := Path("/proc/sys/kernel/sched_autogroup_enabled")).exists() and int(flag.read_text()):
            assert Path(f"/proc/{executor_pid}/autogroup").read_text().endswith("nice 19\n")
            assert not Path(f"/proc/{pid}/autogroup").read_text().endswith("nice 19\n")
