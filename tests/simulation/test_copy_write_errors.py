"""P4: a learner's write error ends when a later copy has written more than the failed ones.

O3: a finished copy ends the error of the checkpoint that it replaces, but hides none of a step record.
"""

import errno
from dataclasses import replace

import pytest

from livestage.storage.worker_disk import CHECKPOINT_DIRECTORY, RECORD_DIRECTORY
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.node import Node
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulation_settings import LONG_COPIES
from tests.support.simulation_state import list_spares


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


def fail_writes(monkeypatch: pytest.MonkeyPatch, node: Node, directory: str) -> None:
    write_data = node.disk.write

    def write_elsewhere(path: str, offset: int, parts: list[bytes]) -> None:
        if path.startswith(directory):
            raise OSError(errno.ENOSPC, "No space left on device", path)
        write_data(path, offset, parts)

    monkeypatch.setattr(node.disk, "write", write_elsewhere)


def test_copy_ends_the_write_errors_of_the_files_that_it_replaces(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        simulation.warm_up()
        cluster, scheduler = simulation.cluster, simulation.scheduler
        node = cluster.get_holders(0)[0]
        fail_writes(monkeypatch, node, CHECKPOINT_DIRECTORY)
        assert scheduler.run_until(lambda: "cannot write a checkpoint" in get_problem(simulation, node), 120)
        monkeypatch.undo()
        node.disk.is_full = True
        scheduler.run_for(20)
        stop_feed(simulation)
        scheduler.run_for(3)
        assert "cannot write a" in get_problem(simulation, node)
        copy_count = scheduler.coverage.get("copy_finished", 0)
        node.disk.is_full = False
        scheduler.run_for(10)
        assert scheduler.coverage["copy_finished"] > copy_count
        assert get_problem(simulation, node) == ""
        assert node in cluster.get_holders(0)


def test_record_error_remains_after_a_copy_while_no_record_fits(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        simulation.warm_up()
        scheduler, node = simulation.scheduler, simulation.cluster.get_holders(0)[0]
        fail_writes(monkeypatch, node, RECORD_DIRECTORY)
        wait_for_setup(simulation, lambda: "step record" in get_problem(simulation, node), "a failed record")
        node.disk.is_full = True  # Postpones the copy until the head is constant.
        scheduler.run_for(20)
        stop_feed(simulation)
        copy_count = scheduler.coverage.get("copy_finished", 0)
        node.disk.is_full = False
        wait_for_setup(simulation, lambda: scheduler.coverage.get("copy_finished", 0) > copy_count, "a copy")
        scheduler.run_for(10)
        assert "cannot write a step record" in get_problem(simulation, node)


def test_record_error_is_reported_after_a_checkpoint_error(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        simulation.warm_up()
        scheduler, node = simulation.scheduler, simulation.cluster.get_holders(0)[0]
        fail_writes(monkeypatch, node, CHECKPOINT_DIRECTORY)
        assert scheduler.run_until(lambda: "cannot write a checkpoint" in get_problem(simulation, node), 120)
        node.disk.is_full = True
        assert scheduler.run_until(lambda: "cannot write a step record" in get_problem(simulation, node), 10)
        assert scheduler.coverage["disk_error"] == 2
