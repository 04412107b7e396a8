"""Log requests on a hung volume do not occupy the threads that validate large batches."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from livestage.client import log_transfer
from livestage.client.errors import UnavailableError
from livestage.coordinator.api import log_routes


def test_hung_log_request_leaves_the_default_executor_free(tmp_path, monkeypatch):
    async def run_requests():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        request = asyncio.create_task(routes._get_info(SimpleNamespace(headers={})))
        done, _ = await asyncio.wait([asyncio.create_task(asyncio.to_thread(int))], timeout=5)
        is_disk_responsive.set()
        await request
        return done

    is_disk_responsive = threading.Event()
    monkeypatch.setattr(log_routes, "read_snapshot_step", lambda path: int(is_disk_responsive.wait()))
    coordinator = SimpleNamespace(
        get_first_local_log_step=lambda: 1, get_peer_base_step=lambda: None, get_head=lambda: 1
    )
    routes = log_routes.LogRoutes(coordinator, SimpleNamespace(data_directory=tmp_path), None)
    assert asyncio.run(run_requests())


def test_log_copy_compares_initial_snapshots_without_a_hung_coordinator(tmp_path, monkeypatch):
    def download_snapshot(client, manifest, path, name):
        names.append(name)
        path.write_bytes(b"data")
        if name == "hung":
            raise UnavailableError("timed out")
        return b"checksum"

    names = []
    coordinators = [
        SimpleNamespace(name=name, is_live=True, is_writable=name != "hung") for name in ("hung", "intact")
    ]
    client = SimpleNamespace(get_status=lambda: SimpleNamespace(coordinators=coordinators, leader="hung"))
    monkeypatch.setattr(log_transfer, "download_coordinator_initial_snapshot", download_snapshot)
    log_transfer._compare_initial_snapshots(client, None, b"checksum", tmp_path / "peer")
    assert names == ["intact", "hung"] and not (tmp_path / "peer").exists()
