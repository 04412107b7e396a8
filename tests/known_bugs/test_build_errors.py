"""A worker takes a stage again once the cause of a failed build has ended."""

import errno

import pytest

from tests.known_bugs.triggers import parametrize_trigger
from tests.simulation.executor import HashExecutor
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def raise_descriptor_error(executor: HashExecutor) -> None:
    raise OSError(errno.EMFILE, "Too many open files")


@parametrize_trigger("nothing clears the refusal that a failed build records")
def test_worker_becomes_a_holder_after_a_transient_build_error(has_trigger: bool) -> None:
    with create_simulation(settings=Settings(server_count=5)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        with pytest.MonkeyPatch.context() as monkeypatch:
            if has_trigger:
                monkeypatch.setattr(HashExecutor, "prepare", raise_descriptor_error)
            cluster.start_node(node := cluster.add_worker())
            simulation.scheduler.run_for(5)
        simulation.scheduler.run_for(120)
        worker = next(worker for worker in cluster.get_status().workers if worker.name == node.name)
        assert (worker.role.value, worker.problem) == ("holder", None)
