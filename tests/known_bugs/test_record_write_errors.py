"""O3, O12: a worker reports a write error for as long as its disk has no room for a step record."""

import errno

import pytest

from livestage.storage.worker_disk import RECORD_DIRECTORY
from tests.simulation.scenarios import stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.simulation.test_copy_write_errors import get_problem


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a copy of the head clears the record's error")
def test_record_error_remains_after_a_copy_while_no_record_fits(monkeypatch: pytest.MonkeyPatch) -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        simulation.warm_up()
        scheduler, node = simulation.scheduler, simulation.cluster.get_holders(0)[0]
        write_data = node.disk.write

        def write_except_records(path: str, offset: int, parts: list[bytes]) -> None:
            if path.startswith(RECORD_DIRECTORY):
                raise OSError(errno.ENOSPC, "No space left on device", path)
            write_data(path, offset, parts)

        monkeypatch.setattr(node.disk, "write", write_except_records)
        wait_for_setup(simulation, lambda: "step record" in get_problem(simulation, node), "a failed record")
        node.disk.is_full = True  # Postpones the copy until the head is constant.
        scheduler.run_for(20)
        stop_feed(simulation)
        copy_count = scheduler.coverage.get("copy_finished", 0)
        node.disk.is_full = False
        wait_for_setup(simulation, lambda: scheduler.coverage.get("copy_finished", 0) > copy_count, "a copy")
        scheduler.run_for(10)
        assert "cannot write a step record" in get_problem(simulation, node)
