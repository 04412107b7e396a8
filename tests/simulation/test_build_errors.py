"""A worker takes a stage again once the cause of a failed build has ended."""

import errno

import pytest

from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.executor import HashExecutor
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def raise_descriptor_error(executor: HashExecutor) -> None:
    raise OSError(errno.EMFILE, "Too many open files")


@pytest.mark.parametrize("error_duration_s", [5, 70])
def test_worker_becomes_a_holder_after_a_transient_build_error(error_duration_s: float) -> None:
    with create_simulation(settings=Settings(server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        with pytest.MonkeyPatch.context() as monkeypatch:
            monkeypatch.setattr(HashExecutor, "prepare", raise_descriptor_error)
            cluster.start_node(node := cluster.add_worker())
            simulation.scheduler.run_for(error_duration_s)
            attempt_count = simulation.scheduler.coverage["learner_refused"]
            assert 3 <= attempt_count <= 8 + error_duration_s / TIMEOUTS.absence_s
        simulation.scheduler.run_for(min(error_duration_s, TIMEOUTS.absence_s) + TIMEOUTS.trend_s)
        worker = next(worker for worker in cluster.get_status().workers if worker.name == node.name)
        assert (worker.role.value, worker.problem) == ("holder", None)
