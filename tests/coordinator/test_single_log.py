"""A single coordinator has no peer from which to repair its log."""

import pytest

from livestage.storage.log import LogReader
from livestage.storage.log_format import get_segment_path
from livestage.storage.log_segments import LogSegments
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
        path, offset = get_segment_path("log", step), LogSegments(node.disk, "log").find_offset(step) + 20
        node.disk.write(path, offset, [bytes([node.disk.read(path)[offset] ^ 4])])
        cluster.start_node(node)
        simulation.scheduler.run_for(5)
        assert len(list(LogReader(node.disk).iterate_entries())) == head
        resume_feed(simulation)
        wait_for_setup(simulation, lambda: node.process.machine.node.log.last_step > head, "an append")
        assert any(f"step {step}" in incident.message for incident in cluster.get_status().incidents)
