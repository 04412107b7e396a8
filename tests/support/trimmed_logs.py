"""Trims the log of a simulated job."""

from collections.abc import Iterator

import msgspec
import pytest

from livestage.protocol.digests import compute_digest
from livestage.protocol.replication import TrimRequest, TrimResponse
from livestage.storage.files import write_file_atomically
from tests.coordinator.calls import wait_until
from tests.simulation.node import Node
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

PATH = "log/base.safetensors"
BASE_STEP = 12 + Settings().trim_margin_steps
TENSORS = bytes(3 << 20)
HEADER = msgspec.json.encode(
    {"__metadata__": {"step": str(BASE_STEP), "digest": compute_digest(TENSORS).hex()}}
)
SNAPSHOT = len(HEADER).to_bytes(8, "little") + HEADER + TENSORS


@pytest.fixture
def simulation() -> Iterator[Simulation]:
    with create_simulation() as simulation:
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head > BASE_STEP, "a log to trim")
        stop_feed(simulation)
        for node in simulation.cluster.coordinators:
            write_file_atomically(node.disk, PATH, [SNAPSHOT])
            node.process.machine.trim_log(lambda result: None)
        simulation.scheduler.run_for(1)
        yield simulation


def request_trim(simulation: Simulation, node: Node, step: int) -> TrimResponse:
    request, poll_request = TrimRequest(1, step), node.process.machine.node.poll_trim_request
    wait_until(simulation, lambda: poll_request(request))
    response: TrimResponse = poll_request(request)
    return response
