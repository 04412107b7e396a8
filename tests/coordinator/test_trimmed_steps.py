"""What the leader tells a producer about a step behind the trim."""

import msgspec
import pytest

from livestage.protocol.errors import InvalidInputError
from livestage.storage.files import write_file_atomically
from tests.coordinator.calls import call_method, wait_until
from tests.coordinator.test_trim_requests import request_trim
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation


@pytest.mark.xfail(strict=True, raises=InvalidInputError, reason="a trim deletes the record of the step")
@pytest.mark.parametrize("method", ["read_commits", "submit_batch"])
def test_trimmed_step_is_reported_as_committed(method):
    with create_simulation() as simulation:
        simulation.warm_up()
        step = 12 + simulation.settings.trim_margin_steps
        wait_until(simulation, lambda: simulation.history.head > step)
        stop_feed(simulation)
        leader, header = (
            simulation.cluster.get_leader(),
            msgspec.json.encode({"__metadata__": {"step": str(step)}}),
        )
        assert request_trim(simulation, leader, step).refusal is None
        write_file_atomically(
            leader.disk, "log/base.safetensors", [len(header).to_bytes(8, "little"), header]
        )
        assert call_method(simulation, "trim_log") == 9
        leader.process.machine.node.log.records.pop(1)
        arguments = (1, 1) if method == "read_commits" else ("p0", 1, simulation.batches.get_payload(1), 1)
        if isinstance(result := call_method(simulation, method, *arguments), InvalidInputError):
            raise result
        assert (result[0].step if method == "read_commits" else result) == 1
