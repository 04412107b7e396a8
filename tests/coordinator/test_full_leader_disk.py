"""P4: a coordinator with a full disk leads if the job needs it to."""

import errno

import pytest

from livestage.storage.log_pending import PENDING_DIRECTORY
from tests.coordinator.calls import get_followers
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation


@pytest.mark.parametrize("is_leader", [True, False])
def test_commits_continue_if_producers_reach_only_a_coordinator_with_a_full_disk(is_leader, monkeypatch):
    with create_simulation() as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_leader() if is_leader else get_followers(simulation)[0]
        api, reachable = simulation.producers[0].api, node.process.machine
        call = api.call

        def call_reachable_coordinator(request, on_result):
            call(lambda _, respond: request(reachable, respond), on_result)

        monkeypatch.setattr(api, "call", call_reachable_coordinator)
        node.disk.is_full = True
        simulation.scheduler.run_for(15)  # The batches that were accepted before the fault commit.
        assert_commits_resume(simulation)


def test_leader_keeps_its_term_if_a_majority_of_disks_is_full():
    with create_simulation() as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        leader, follower = cluster.get_leader(), get_followers(simulation)[0]
        leader.disk.is_full = True
        simulation.scheduler.run_for(1)  # The followers' logs become longer than the leader's.
        follower.disk.is_full = True
        simulation.scheduler.run_for(15)
        assert cluster.get_leader() is leader


def test_write_error_of_a_logged_batch_lasts_as_long_as_its_cause(monkeypatch):
    with create_simulation() as simulation:
        simulation.warm_up()
        node = get_followers(simulation)[0]
        write_data = node.disk.write

        def write_except_pending_batches(path, offset, parts):
            if path.startswith(PENDING_DIRECTORY):
                raise OSError(errno.ENOSPC, "No space left on device", path)
            write_data(path, offset, parts)

        def get_problem():
            statuses = simulation.cluster.get_status().coordinators
            return next(status.disk_problem for status in statuses if status.name == node.name)

        monkeypatch.setattr(node.disk, "write", write_except_pending_batches)
        simulation.scheduler.run_for(2)
        stop_feed(simulation)
        simulation.scheduler.run_for(5)
        assert "cannot store a batch" in get_problem()
        assert not simulation.scheduler.run_until(lambda: get_problem() is None, 5)
        monkeypatch.undo()
        simulation.scheduler.run_for(5)
        assert get_problem() is None
        assert not node.disk.list_directory(PENDING_DIRECTORY)
