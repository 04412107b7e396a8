"""A peer's log of another history, which is too short to have been compared yet, does not spread."""

import pytest

from livestage.coordinator.log.replica import LogReplica
from livestage.storage.log import LogReader
from livestage.storage.log_format import LOG_DIRECTORY, get_segment_path
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation
from tests.support.log_reads import restore_other_log


@pytest.fixture(params=range(2))
def fleet(request, monkeypatch):
    """Yield the simulation, its intact follower and step 1. The other follower's refill has not begun."""
    start_download = LogReplica._start_download
    with create_simulation() as simulation:
        simulation.warm_up()
        copy = simulation.cluster.get_leader().process.machine.node.copy
        wait_until(simulation, lambda: copy.get_state().archived_step > 10, 300)
        stop_feed(simulation)
        (entry,), followers = call_method(simulation, "read_entries", 1, 1), get_followers(simulation)
        restored = followers.pop(request.param)
        monkeypatch.setattr(
            LogReplica,
            "_start_download",
            lambda self: self._context.name == restored.name or start_download(self),
        )
        restore_other_log(simulation, restored, entry)
        yield simulation, followers[0], entry.record


def test_empty_log_is_not_refilled_from_another_history(fleet, monkeypatch):
    simulation, node, record = fleet
    for _ in range(4):  # The source is random.
        simulation.cluster.replace_disk(node)
        with monkeypatch.context() as patch:  # It hears both peers before its first download.
            patch.setattr(LogReplica, "_start_download", lambda self: None)
            simulation.cluster.start_node(node)
            simulation.scheduler.run_for(3)
        simulation.scheduler.run_for(10)
        assert LogReader(node.disk).read_record(1) == record


def test_damaged_entry_is_not_repaired_from_another_history(fleet):
    simulation, node, record = fleet
    leader = simulation.cluster.get_leader()
    simulation.cluster.kill_node(node)
    leader.disk.write(get_segment_path(LOG_DIRECTORY, 1), 100, [b"damage"])
    simulation.scheduler.run_for(40)
    simulation.cluster.start_node(node)
    simulation.scheduler.run_for(10)
    assert LogReader(leader.disk).read_record(1) == record
    assert leader.process.machine.node.log.damaged_steps == set()
