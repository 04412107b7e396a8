"""The leader orders consecutive rollbacks."""

import pytest

from livestage.protocol.api import RollbackRequest
from livestage.protocol.records import Rollback
from tests.coordinator.calls import call_method, wait_until
from tests.simulation import restores
from tests.simulation.simulation import create_simulation
from tests.simulation.test_commands import send_request


def test_cancelled_rollback_keeps_the_skips_of_the_previous_one(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(restores, "KILL_PROBABILITY", 0)
    with create_simulation() as simulation:
        simulation.warm_up()
        cluster, digests = simulation.cluster, simulation.cluster.reference.state_digests
        send_request(simulation, "pause")
        simulation.scheduler.run_for(10)
        operator = restores.RollbackOperator(cluster)
        wait_until(simulation, lambda: cluster.get_status().pending_rollback_version is not None)
        last_skipped_step = cluster.get_status().tail
        wait_until(simulation, lambda: cluster.get_status().rollbacks)
        operator.is_stopped, status = True, cluster.get_status()
        assert status.head + 1 < last_skipped_step
        request = RollbackRequest(1, 1, status.last_rollback_id)
        call_method(simulation, "request_rollback", request, Rollback(1, digests[1]))
        send_request(simulation, "resume")
        wait_until(simulation, lambda: simulation.history.head >= last_skipped_step)
        assert digests[last_skipped_step] == digests[status.rollbacks[0][0]]
