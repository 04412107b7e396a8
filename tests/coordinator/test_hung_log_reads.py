"""Log requests on a hung volume do not occupy the threads that validate large batches."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from livestage.coordinator.api import log_routes


def test_hung_log_request_leaves_the_default_executor_free(tmp_path, monkeypatch):
    async def run_requests():
        asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1))
        request = asyncio.create_task(routes._get_info(None))
        done, _ = await asyncio.wait([asyncio.create_task(asyncio.to_thread(int))], timeout=5)
        is_disk_responsive.set()
        await request
        return done

    is_disk_responsive = threading.Event()
    monkeypatch.setattr(log_routes, "read_snapshot_step", lambda path: int(is_disk_responsive.wait()))
    coordinator = SimpleNamespace(get_first_log_step=lambda: 1, get_head=lambda: 1)
    routes = log_routes.LogRoutes(coordinator, SimpleNamespace(data_directory=tmp_path), None)
    assert asyncio.run(run_requests())
