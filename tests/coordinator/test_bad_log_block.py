"""A coordinator repairs an unreadable last block of its newest segment, and appends again."""

import errno

import pytest

from livestage.coordinator.log.replica import SCRUB_PASS_INTERVAL_S
from livestage.storage.files import BLOCK_SIZE
from livestage.storage.log import LogReader
from livestage.storage.log_format import get_segment_path
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation
from tests.storage.bad_block import BadBlock


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_unreadable_last_block_is_repaired(coordinator_count: int, is_restarted: bool) -> None:
    settings = Settings(server_count=9, coordinator_count=coordinator_count, steps_per_segment=256)
    with create_simulation(1, settings) as simulation:
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head > 11, "several blocks")
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        cluster, head = simulation.cluster, simulation.history.head
        node, path = cluster.coordinators[0], get_segment_path("log", head)
        block = BadBlock(node.disk, path, node.disk.get_size(path) - 1)
        if is_restarted:
            cluster.kill_node(node)
            cluster.start_node(node)
            simulation.scheduler.run_for(5)
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: len(simulation.history.batches) > head, "a further batch")
        simulation.producers[0].is_stopped = True  # A longer lag would start a download.
        assert simulation.scheduler.run_until(
            lambda: block.is_repaired and node.process.machine.node.log.last_step > head, RESUME_LIMIT_S
        )
        assert len(list(LogReader(node.disk).iterate_entries())) > head


@pytest.mark.parametrize(
    ("block_index", "steps_per_segment"),
    [
        pytest.param(1, 256, id="newest_segment"),
        pytest.param(1, 24, id="complete_segment"),
        pytest.param(
            -1,
            256,
            id="last_block",
            marks=pytest.mark.xfail(strict=True, reason="no append can share the unreadable last block"),
        ),
    ],
)
def test_single_coordinator_continues_behind_a_block_that_its_mirror_partly_lacks(
    block_index: int, steps_per_segment: int
) -> None:
    settings = Settings(coordinator_count=1, steps_per_segment=steps_per_segment)
    with create_simulation(1, settings) as simulation:
        simulation.warm_up()
        cluster, path = simulation.cluster, get_segment_path("log", 1)
        node = cluster.coordinators[0]
        wait_for_setup(
            simulation,
            lambda: (
                simulation.history.head > 30
                and (block_index > 0 or node.disk.get_size(path) % BLOCK_SIZE > 3000)
            ),
            "several blocks",
        )
        cluster.kill_node(node)
        expected = bytes(node.disk.read(path))
        block = BadBlock(node.disk, path, range(0, len(expected), BLOCK_SIZE)[block_index])
        node.disk.write(get_segment_path("log-mirror", 1), block.start + 700, [bytes(900)])
        cluster.start_node(node)
        assert simulation.scheduler.run_until(lambda: simulation.history.head > 50, RESUME_LIMIT_S)
        simulation.scheduler.run_for(SCRUB_PASS_INTERVAL_S + 5)
        log = node.process.machine.node.log
        assert 0 < len(log.damaged_steps) <= 9  # A block has parts of at most 9 entries.

        block.is_repaired = True  # The error was transient.
        assert bytes(node.disk.read(path, 0, len(expected))) == expected
        assert simulation.scheduler.run_until(lambda: not log.damaged_steps, 2 * SCRUB_PASS_INTERVAL_S)
        simulation.finish()


def test_single_coordinator_repairs_an_unreadable_block_with_a_torn_entry(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    settings = Settings(server_count=9, coordinator_count=1, steps_per_segment=256)
    with create_simulation(1, settings) as simulation:
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head > 11, "several blocks")
        cluster, path = simulation.cluster, get_segment_path("log", 1)
        node, write, torn_offsets = cluster.coordinators[0], cluster.coordinators[0].disk.write, []

        def write_torn_entry(name: str, offset: int, parts: list[bytes]) -> None:
            is_torn = name == path and (torn_offsets or 0 < offset % BLOCK_SIZE < BLOCK_SIZE - 8)
            write(name, offset, [bytes(parts[0][:8])] if is_torn else parts)
            if is_torn:
                torn_offsets.append(offset)
                raise OSError(errno.ENOSPC, "No space left on device")

        with monkeypatch.context() as patch:
            patch.setattr(node.disk, "write", write_torn_entry)
            wait_for_setup(simulation, lambda: torn_offsets, "a torn entry")
            cluster.kill_node(node)
        block = BadBlock(node.disk, path, torn_offsets[0])
        cluster.start_node(node)
        simulation.require_progress("restart")
        assert block.is_repaired
        simulation.finish()
