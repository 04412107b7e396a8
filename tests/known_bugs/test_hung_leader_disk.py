"""P4: requests that read the log are answered while a majority of coordinators has a working disk."""

import pytest

from tests.coordinator.calls import call_method
from tests.known_bugs.triggers import parametrize_trigger
from tests.operations.test_health_reports import HUNG_DISK_SLOWDOWN
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation


@parametrize_trigger("a leader with a hung disk keeps its term")
@pytest.mark.parametrize("method", ["submit_batch", "read_entries"])
def test_log_request_is_answered_with_hung_leader_disk(method, has_trigger):
    with create_simulation() as simulation:
        cluster, results = simulation.cluster, []
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head >= 5, "five commits")
        (entry,) = call_method(simulation, "read_entries", 1, 1)
        batch = entry.record.batch
        arguments, expected = {
            "submit_batch": ((batch.producer, batch.sequence, entry.batch, batch.row_count), batch.step),
            "read_entries": ((1, 1), [entry]),
        }[method]
        if has_trigger:
            cluster.get_leader().disk_slowdown = HUNG_DISK_SLOWDOWN
        for _ in range(int(RESUME_LIMIT_S)):
            if (leader := cluster.get_leader()) is not None:
                getattr(leader.process.machine, method)(*arguments, results.append)
            simulation.scheduler.run_for(1)
        assert expected in results
