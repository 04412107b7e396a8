"""Open bugs: `log copy` takes the log's range from the leader's own disk, and cannot use a peer's."""

import asyncio
import threading
from types import SimpleNamespace

from livestage.coordinator.api import log_routes
from tests.coordinator.calls import call_method
from tests.coordinator.test_base_snapshot import simulation as trimmed_simulation  # noqa: F401
from tests.coordinator.test_peer_log_reads import elect_empty_coordinator
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("a refilling leader reports a first step that its peers have trimmed")
def test_first_log_step_is_readable(has_trigger, trimmed_simulation, monkeypatch):  # noqa: F811
    if has_trigger:
        elect_empty_coordinator(trimmed_simulation, monkeypatch)
    step = trimmed_simulation.cluster.get_leader().process.machine.get_first_log_step()
    entries = call_method(trimmed_simulation, "read_entries", step, step)
    assert isinstance(entries, list), entries
    assert [entry.record.step for entry in entries] == [step]


@parametrize_trigger("GET /v1/log opens the leader's base snapshot")
def test_log_info_is_answered_with_hung_reads(has_trigger, trimmed_simulation, tmp_path, monkeypatch):  # noqa: F811
    async def request_log_info():
        request = asyncio.create_task(routes._get_info(None))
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
