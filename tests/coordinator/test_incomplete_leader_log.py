"""The leader describes the log that it can serve, also if its own disk is empty or hangs."""

import asyncio
import threading
from types import SimpleNamespace

import msgspec
import pytest

from livestage.coordinator.api import log_routes
from livestage.protocol.api import LogInfo
from tests.coordinator.calls import call_method
from tests.support.log_reads import capture_request, elect_empty_coordinator
from tests.support.trimmed_logs import BASE_STEP
from tests.support.trimmed_logs import simulation as trimmed_simulation  # noqa: F401


@pytest.mark.parametrize("has_trigger", [True, False])
def test_first_log_step_is_readable(has_trigger, trimmed_simulation, monkeypatch):  # noqa: F811
    if has_trigger:
        elect_empty_coordinator(trimmed_simulation, monkeypatch)
    step = trimmed_simulation.cluster.get_leader().process.machine.get_first_log_step()
    entries = call_method(trimmed_simulation, "read_entries", step, step)
    assert isinstance(entries, list), entries
    assert [entry.record.step for entry in entries] == [step]


@pytest.mark.parametrize("has_trigger", [True, False])
def test_log_info_is_answered_with_hung_reads(has_trigger, trimmed_simulation, tmp_path, monkeypatch):  # noqa: F811
    async def request_log_info():
        request = asyncio.create_task(routes._get_info(capture_request("/v1/log", None)))
        done, _ = await asyncio.wait([request], timeout=5)
        is_disk_responsive.set()
        await request
        return done

    is_disk_responsive = threading.Event()
    if not has_trigger:
        is_disk_responsive.set()
    monkeypatch.setattr(log_routes, "read_snapshot_step", lambda path: int(is_disk_responsive.wait()))
    coordinator = trimmed_simulation.cluster.get_leader().process.machine
    routes = log_routes.LogRoutes(coordinator, SimpleNamespace(data_directory=tmp_path), None)
    assert asyncio.run(request_log_info())


def test_named_leader_describes_its_own_log(trimmed_simulation, tmp_path, monkeypatch):  # noqa: F811
    def get_info(coordinator):
        response = asyncio.run(routes._get_info(capture_request("/v1/log", coordinator)))
        return msgspec.json.decode(response.body, type=LogInfo)

    elect_empty_coordinator(trimmed_simulation, monkeypatch)
    machine = trimmed_simulation.cluster.get_leader().process.machine
    routes = log_routes.LogRoutes(machine, SimpleNamespace(data_directory=tmp_path), None)
    assert get_info(None) == LogInfo(9, machine.get_head(), BASE_STEP)
    assert get_info(machine.get_leader()) == LogInfo(1, machine.get_head(), None)
