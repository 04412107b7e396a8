"""P4: a live majority of coordinators that has every step elects a leader within 30 s."""

from dataclasses import replace

import pytest

from livestage.protocol.health import Severity
from livestage.storage.log_spool import list_spool_files
from tests.known_bugs.stalls import assert_commits_resume
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.log_reads import is_log_read
from tests.support.simulation_settings import FAST_STEPS
from tests.support.simulation_state import commit_steps, list_followers

SETTINGS = replace(FAST_STEPS, max_pending_batches=4)


def kill_leader_after_spooling(simulation: Simulation) -> tuple[Node, Node]:
    """Return the coordinator that has the spool, and the stopped one that has the log before it."""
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
    return emptied, stopped


@pytest.mark.parametrize("is_restarted", [False, True])
def test_majority_elects_a_leader_while_steps_are_only_spooled(is_restarted: bool) -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        cluster = simulation.cluster
        emptied, stopped = kill_leader_after_spooling(simulation)
        if is_restarted:
            cluster.kill_node(emptied)
            cluster.start_node(emptied)
        cluster.start_node(stopped)
        assert_commits_resume(simulation)
        head = simulation.history.head

        def has_copied_spool() -> bool:
            statuses = status.coordinators if (status := cluster.get_status()) else ()
            return any(item.name == stopped.name and item.last_log_step >= head for item in statuses)

        assert simulation.scheduler.run_until(has_copied_spool, RESUME_LIMIT_S)


def test_commits_continue_while_both_live_coordinators_spool() -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        cluster, history = simulation.cluster, simulation.history
        _, stopped = kill_leader_after_spooling(simulation)
        cluster.network.add_fault(LinkFault(frozenset([stopped.name]), None, is_log_read, 1.0))
        cluster.start_node(stopped)
        last_step = history.head + 300  # More than may remain unarchived.
        assert simulation.scheduler.run_until(lambda: history.head >= last_step, 2 * RESUME_LIMIT_S)


def test_no_leader_is_elected_if_the_spool_has_a_gap() -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        cluster = simulation.cluster
        emptied, stopped = kill_leader_after_spooling(simulation)
        cluster.kill_node(emptied)
        paths = sorted(path for path, _ in emptied.disk.iterate_files() if path.startswith("log-spool/"))
        assert len(paths) > 1
        emptied.disk.delete(paths[0])
        simulation.scheduler.run_for(1)
        head = simulation.history.head
        cluster.start_node(emptied)
        cluster.start_node(stopped)
        simulation.scheduler.run_for(15)
        assert simulation.history.head == head


@pytest.mark.parametrize(("is_deleted", "has_leader"), [(False, False), (False, True), (True, True)])
def test_damage_to_the_only_spool_is_reported_as_an_unavailable_step(
    is_deleted: bool, has_leader: bool
) -> None:
    with create_simulation(settings=SETTINGS) as simulation:
        cluster = simulation.cluster
        emptied, stopped = kill_leader_after_spooling(simulation)
        if has_leader:
            fault = cluster.network.add_fault(LinkFault(frozenset([stopped.name]), None, is_log_read, 1.0))
            cluster.start_node(stopped)
            assert_commits_resume(simulation)
            cluster.network.remove_fault(fault)
        else:
            cluster.start_node(stopped)
        files = dict(emptied.disk.iterate_files())
        path = min(path for path in files if path.startswith("log-spool/"))
        if is_deleted:
            emptied.disk.delete(path)
        else:
            files[path].data[len(files[path].data) // 2] ^= 1
        simulation.scheduler.run_for(10)
        missing_step = stopped.process.machine.node.log.last_step + 1
        for node in (emptied, stopped):
            condition = node.process.machine.list_own_conditions()[0]
            assert condition.severity is Severity.CRITICAL
            assert f"step {missing_step} " in condition.message
        cluster.start_stopped_nodes()
        assert_commits_resume(simulation)
