"""`log verify` names each coordinator, which must then answer from its own log."""

import asyncio
from unittest.mock import Mock

import pytest

from livestage.coordinator.api.log_routes import LogRoutes
from livestage.coordinator.api.routes import ClusterRoutes
from livestage.coordinator.errors import UnavailableError
from tests.support.log_reads import (
    capture_request,
    refilling_leader,  # noqa: F401
)


@pytest.mark.parametrize("target", ["/v1/record?step=1", "/v1/log/entries?first_step=1&last_step=1"])
def test_named_leader_reads_only_its_own_log(target, refilling_leader, tmp_path):  # noqa: F811
    async def send_request(coordinator):
        response = asyncio.create_task(handler(capture_request(target, coordinator)))
        while not response.done():
            await asyncio.sleep(0)
            simulation.scheduler.run_for(0.1)
        return response.result()

    simulation, _ = refilling_leader
    machine = simulation.cluster.get_leader().process.machine
    routes = object.__new__(ClusterRoutes)
    routes._coordinator = machine
    log_routes = LogRoutes(machine, Mock(data_directory=tmp_path), None)
    handler = routes._get_record if "record" in target else log_routes._get_entries
    assert asyncio.run(send_request(None)).status == 200
    with pytest.raises(UnavailableError, match="step 1 is not yet in the log"):
        asyncio.run(send_request(machine.get_leader()))
