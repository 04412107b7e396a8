"""Open bugs: a runbook for a restore, a full disk or a trimmed log does not end in a running job."""

import asyncio
import shutil
import time
from types import SimpleNamespace

import pytest
from aiohttp import test_utils, web
from msgspec.structs import replace

from livestage.client import log_transfer, session
from livestage.client.replay_inputs import download_replay_inputs
from livestage.coordinator.api.log_routes import LogRoutes
from livestage.protocol.errors import LivestageError
from livestage.storage.log import LOG_DIRECTORY
from livestage.testbed.cluster import LocalCluster
from tests.coordinator.calls import get_followers
from tests.operations.helpers import commit_batches, create_job
from tests.simulation.scenarios import resume_feed, wait_for_setup
from tests.simulation.simulation import create_simulation
from tests.support.trimmed_logs import simulation as trimmed_simulation  # noqa: F401


def test_coordinators_restart_before_first_worker():
    with create_simulation() as simulation:
        cluster = simulation.cluster
        for node in cluster.coordinators:
            cluster.start_node(node)
        simulation.scheduler.run_for(3)
        for node in cluster.coordinators:
            node.process.machine.node.override_start()
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: len(simulation.history.batches) >= 3, "three accepted batches")
        for node in cluster.coordinators:
            cluster.kill_node(node)
        cluster.start_stopped_nodes()
        assert simulation.scheduler.run_until(lambda: simulation.history.head >= 3, 45), "no step commits"


def test_missing_trim_marker_is_repaired(trimmed_simulation):  # noqa: F811
    cluster = trimmed_simulation.cluster
    cluster.kill_node(follower := get_followers(trimmed_simulation)[0])
    follower.disk.delete("log/trim.json")
    cluster.start_node(follower)
    trimmed_simulation.scheduler.run_for(100)
    assert [item.name for item in cluster.get_status().coordinators if not item.has_complete_log] == []


def test_trim_accepts_small_snapshot_on_nearly_full_disk(tmp_path):
    async def get_free_bytes(byte_count):
        return 200 << 20

    async def receive_snapshot(request):
        try:
            await routes._receive_snapshot(request)
        except LivestageError as error:
            return web.Response(status=400, text=str(error))
        return web.Response()

    async def upload_snapshot():
        application = web.Application()
        application.router.add_put("/", receive_snapshot)
        async with test_utils.TestClient(test_utils.TestServer(application)) as client:
            response = await client.put("/", data=bytes(13_000))
            assert response.ok, await response.text()

    (tmp_path / LOG_DIRECTORY).mkdir()
    routes = LogRoutes(
        None, SimpleNamespace(data_directory=tmp_path), SimpleNamespace(free_space=get_free_bytes)
    )
    asyncio.run(upload_snapshot())


@pytest.mark.cluster
def test_recover_repeats_interrupted_snapshot_download(tmp_path, monkeypatch):
    clock_offsets_s = []

    def copy_with_one_reset(response, file):
        if not clock_offsets_s:
            clock_offsets_s.append(cluster.client.timeout_s + 5)
            raise ConnectionResetError("the link dropped")
        shutil.copyfileobj(response, file)

    with LocalCluster(tmp_path / "cluster", replace(create_job(), snapshot_interval_steps=2), 2) as cluster:
        commit_batches(cluster.client, 2)
        cluster.wait_for_status(lambda status: status.coordinators[0].storage.snapshot_steps == (2,))
        clock = SimpleNamespace(monotonic=lambda: time.monotonic() + sum(clock_offsets_s), sleep=time.sleep)
        monkeypatch.setattr(session, "time", clock)
        monkeypatch.setattr(log_transfer, "shutil", SimpleNamespace(copyfileobj=copy_with_one_reset))
        (log_directory := tmp_path / "log").mkdir()
        snapshot = download_replay_inputs(cluster.client, log_directory, None, None, lambda *progress: None)
    assert snapshot is not None, "the replay starts at step 1"
