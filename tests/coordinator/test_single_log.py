"""A single coordinator has no peer from which to repair its log."""

import pytest

from livestage.coordinator.log.mirror_keeper import RESERVED_BYTES
from livestage.coordinator.log.replica import SCRUB_PASS_INTERVAL_S
from livestage.protocol.status import StorageStatus
from livestage.storage.log import LogReader
from livestage.storage.log_format import HEADER_SIZE, get_segment_path
from livestage.storage.log_mirror import MIRROR_DIRECTORY, LogMirror
from livestage.storage.log_segments import LogSegments
from tests.simulation.profiles import heal_and_require_progress
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("steps_before_head", [0, 1, 10])
def test_flipped_bit_in_an_entry_header_is_corrected(steps_before_head: int) -> None:
    with create_simulation(1, Settings(server_count=9, coordinator_count=1)) as simulation:
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head > 11, "a second segment")
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        cluster, head = simulation.cluster, simulation.history.head
        (node,) = cluster.coordinators
        step = head - steps_before_head
        cluster.kill_node(node)
        LogMirror(node.disk).delete_segments(None)
        path, offset = get_segment_path("log", step), LogSegments(node.disk, "log").find_offset(step) + 20
        node.disk.write(path, offset, [bytes([node.disk.read(path)[offset] ^ 4])])
        cluster.start_node(node)
        simulation.scheduler.run_for(5)
        assert len(list(LogReader(node.disk).iterate_entries())) == head
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: node.process.machine.node.log.last_step > head, "an append")
        assert any(f"step {step}" in incident.message for incident in cluster.get_status().incidents)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("steps_before_head", [0, 1, 10])
@pytest.mark.parametrize("damage", ["header", "record", "batch", "truncation", "deletion"])
def test_log_is_repaired_from_its_mirror(damage: str, steps_before_head: int, is_restarted: bool) -> None:
    with create_simulation(
        1, Settings(server_count=4, holders_per_stage=2, coordinator_count=1)
    ) as simulation:
        simulation.warm_up()
        wait_for_setup(simulation, lambda: simulation.history.head > 11, "a second segment")
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        cluster, step = simulation.cluster, simulation.history.head - steps_before_head
        (node,) = cluster.coordinators
        for stopped in [node, *cluster.workers] if is_restarted else ():
            cluster.kill_node(stopped)
        path, segments = get_segment_path("log", step), LogSegments(node.disk, "log")
        offset, expected = segments.find_offset(step), bytes(node.disk.read(path))
        if damage == "deletion":
            node.disk.delete(path)
        elif damage == "truncation":
            node.disk.truncate(path, offset + 10)
        else:
            offsets = {
                "header": offset,
                "record": offset + HEADER_SIZE,
                "batch": segments.locate_batch(step).start,
            }
            node.disk.write(path, offsets[damage], [b"\xff" * 4])
        cluster.start_stopped_nodes()
        simulation.scheduler.run_for(1 if is_restarted else SCRUB_PASS_INTERVAL_S + 1)
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["log_repaired"], "a repair")
        assert bytes(node.disk.read(path)) == expected
        resume_feed(simulation)
        heal_and_require_progress(simulation, "log_damage")


def test_mirror_is_rebuilt_and_yields_its_space() -> None:
    with create_simulation(
        1, Settings(server_count=4, holders_per_stage=2, coordinator_count=1)
    ) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        (node,) = simulation.cluster.coordinators
        context, path = node.process.machine.context, get_segment_path(MIRROR_DIRECTORY, 1)
        context.storage = StorageStatus(free_bytes=RESERVED_BYTES)
        simulation.scheduler.run_for(SCRUB_PASS_INTERVAL_S + 5)
        assert node.disk.list_directory(MIRROR_DIRECTORY) == []
        context.storage = StorageStatus(free_bytes=3 * RESERVED_BYTES)
        simulation.scheduler.run_for(SCRUB_PASS_INTERVAL_S + 5)
        assert bytes(node.disk.read(path)) == bytes(node.disk.read(get_segment_path("log", 1)))
