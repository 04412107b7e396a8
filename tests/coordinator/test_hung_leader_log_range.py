"""A leader whose disk hangs reports no log step that only its own disk has."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from livestage.coordinator.api import log_routes
from livestage.protocol.api import LogInfo
from livestage.protocol.errors import InvalidInputError
from tests.support.log_reads import capture_request
from tests.support.trimmed_logs import simulation as trimmed_simulation  # noqa: F401


@pytest.mark.parametrize("has_trigger", [True, False])
def test_first_log_step_is_readable_after_peers_trim(has_trigger, trimmed_simulation, tmp_path, monkeypatch):  # noqa: F811
    machine = trimmed_simulation.cluster.get_leader().process.machine
    log = machine.get_node().log
    monkeypatch.setattr(log, "read_entries", lambda *arguments: None)
    if has_trigger:  # The leader's disk hung before the trim.
        monkeypatch.setattr(log, "first_step", 1)
    routes = log_routes.LogRoutes(machine, SimpleNamespace(data_directory=tmp_path), None)
    results = []
    for _ in range(2):  # During the second attempt, a local read is overdue.
        response = asyncio.run(routes._get_info(capture_request("/v1/log", None)))
        step = msgspec.json.decode(response.body, type=LogInfo).first_step
        machine.read_entries(step, step, results.append)
        trimmed_simulation.scheduler.run_for(5)
    assert any(isinstance(result, list) and result for result in results)
    # `log copy` starts again after this error, and would otherwise wait for the first read.
    assert len(results) == 2 and isinstance(results[0], InvalidInputError) == has_trigger
