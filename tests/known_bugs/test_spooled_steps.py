"""P4: a live majority of coordinators that has every step elects a leader within 30 s."""

from dataclasses import replace

import pytest

from livestage.storage.log_spool import list_spool_files
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.network import LinkFault
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.simulation import create_simulation
from tests.simulation.test_backfilling_leader import is_log_read
from tests.simulation.test_coordinator_outages import FAST_STEPS, commit_steps, list_followers


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an election ignores the steps in log-spool/")
def test_majority_elects_a_leader_while_steps_are_only_spooled() -> None:
    with create_simulation(settings=replace(FAST_STEPS, max_pending_batches=4)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        commit_steps(simulation, 20)
        leader, (emptied, stopped) = cluster.get_leader(), list_followers(simulation)
        stop_feed(simulation)
        simulation.scheduler.run_for(1)  # The log of `stopped` gets every step that precedes the spool.
        cluster.kill_node(stopped)
        cluster.replace_disk(emptied)
        # Stands for a log whose copy outlasts the test.
        cluster.network.add_fault(LinkFault(frozenset([emptied.name]), None, is_log_read, 1.0))
        cluster.start_node(emptied)
        resume_feed(simulation)
        commit_steps(simulation, 150)
        wait_for_setup(simulation, lambda: bool(list_spool_files(emptied.disk)), "a spool file")
        cluster.kill_node(leader)
        cluster.start_node(stopped)
        assert_commits_resume(simulation)
