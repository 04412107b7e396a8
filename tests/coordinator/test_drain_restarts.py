"""The deadline of a SIGTERM ends with its process, and the operator's deadline applies again."""

import pytest

from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("is_signal_first", [False, True])
@pytest.mark.parametrize(("timeout_s", "is_drained"), [(90.0, True), (None, True), (6.0, False)])
def test_restart_by_sigterm_ends_a_drain_only_after_the_deadline_of_the_operator(
    is_signal_first: bool, timeout_s: float | None, is_drained: bool
) -> None:
    """There is no spare, so the worker is never released."""
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster, scheduler = simulation.cluster, simulation.scheduler
        simulation.warm_up()
        leaver = cluster.get_holders(0)[0]
        requests = [
            lambda: simulation.operator.drain_workers([leaver.name], timeout_s),
            lambda: leaver.process.machine.start_drain(3.0),
        ]
        for send_request in reversed(requests) if is_signal_first else requests:
            send_request()
            scheduler.run_for(1)
        cluster.kill_node(leaver)
        scheduler.run_for(8)
        cluster.start_node(leaver)
        scheduler.run_for(3)
        assert (simulation.history.members[leaver.name].drain is not None) == is_drained
