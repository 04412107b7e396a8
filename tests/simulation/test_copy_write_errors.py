"""P4: a learner's write error ends when a later copy has written more than the failed ones."""

import errno
from dataclasses import replace

import pytest

from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.node import Node
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import Simulation, create_simulation
from tests.simulation.test_stalled_learners import list_spares
from tests.simulation.test_worker_outages import LONG_COPIES


def get_problem(simulation: Simulation, node: Node) -> str:
    workers = simulation.cluster.get_status().workers
    return next(worker.problem or "" for worker in workers if worker.name == node.name)


def test_commits_resume_after_the_disks_of_two_learners_were_full() -> None:
    with create_simulation(settings=LONG_COPIES) as simulation:
        simulation.warm_up()
        spares = list_spares(simulation)
        for node in spares:
            node.disk.is_full = True
        simulation.cluster.kill_node(simulation.cluster.get_holders(0)[0])
        wait_for_setup(
            simulation,
            lambda: all("cannot write a copy" in get_problem(simulation, node) for node in spares),
            "two failed copies",
        )
        for node in spares:
            node.disk.is_full = False
        assert_commits_resume(simulation)


def test_write_error_remains_while_each_copy_fills_the_disk(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation(settings=replace(LONG_COPIES, server_count=5)) as simulation:
        simulation.warm_up()
        (spare,) = list_spares(simulation)
        write_data = spare.disk.write

        def write_within_limit(path: str, offset: int, parts: list[bytes]) -> None:
            if offset > 200_000:
                raise OSError(errno.ENOSPC, "No space left on device", path)
            write_data(path, offset, parts)

        def has_write_error() -> bool:
            return "cannot write a copy" in get_problem(simulation, spare)

        monkeypatch.setattr(spare.disk, "write", write_within_limit)
        simulation.cluster.kill_node(simulation.cluster.get_holders(0)[0])
        wait_for_setup(simulation, has_write_error, "a failed copy")
        assert not simulation.scheduler.run_until(lambda: not has_write_error(), 15)
