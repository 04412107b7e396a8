"""A leader follows `livestage history choose`, however late the other coordinators read the store."""

import pytest

from tests.coordinator.calls import call_method, wait_until
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, create_simulation
from tests.support.stopped_fleet import StoppedFleet


@pytest.mark.parametrize("seed", range(2))
def test_follower_that_hears_the_new_term_before_it_reads_the_store_counts(seed: int) -> None:
    with create_simulation(seed, Settings(server_count=5, holders_per_stage=2)) as simulation:
        fleet, cluster = StoppedFleet(simulation), simulation.cluster
        _, chosen, follower = cluster.coordinators
        fleet.boot_nodes(cluster.workers, "current")
        fleet.boot_nodes([chosen, follower], "old", True, 10)
        assert fleet.get_status() is None
        cluster.store.unreachable_from.append(follower.name)
        assert call_method(simulation, "choose_own_history", node=chosen) is None
        simulation.scheduler.run_for(1)
        cluster.store.unreachable_from.clear()
        wait_until(simulation, fleet.get_status)
        assert fleet.get_status().head < fleet.head


@pytest.fixture
def fleet():
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        yield StoppedFleet(simulation)


def choose_old_images(fleet, workers):
    """Restore two coordinators and the store from old images, and choose that history. Return the third."""
    absent, chosen, other = fleet.cluster.coordinators
    fleet.stop_nodes(fleet.cluster.coordinators)
    for node in workers:
        fleet.cluster.start_node(node)
    fleet.boot_nodes([chosen, other], "old", True, 10)
    call_method(fleet.simulation, "choose_own_history", node=chosen)
    fleet.simulation.scheduler.run_for(5)
    fleet.override_start()
    return absent


def run_elections(fleet, election_count):
    for node in fleet.cluster.coordinators:
        fleet.cluster.start_node(node)
    fleet.run_elections(election_count)


def test_abandoned_coordinator_returns_before_recover(fleet):
    fleet.boot_nodes(fleet.cluster.workers, "current")
    run_elections(fleet, 4)
    fleet.commit_batch("abandoned")
    fleet.simulation.scheduler.run_for(2)
    abandoned = choose_old_images(fleet, fleet.cluster.workers)
    fleet.cluster.start_node(abandoned)
    fleet.simulation.scheduler.run_for(20)
    assert fleet.simulation.scheduler.run_until(fleet.get_status, RESUME_LIMIT_S), "no coordinator leads"


def test_spare_returns_after_history_choice(fleet):
    (spare,), holders = fleet.spares, fleet.holders[0] + fleet.holders[1]
    fleet.boot_nodes(holders, "current")
    run_elections(fleet, 1)
    fleet.commit_batch("abandoned")
    fleet.simulation.scheduler.run_for(2)
    choose_old_images(fleet, holders)
    fleet.submit_batch("chosen")
    fleet.cluster.start_node(spare)
    fleet.simulation.scheduler.run_for(20)
    assert fleet.simulation.scheduler.run_until(fleet.get_status, RESUME_LIMIT_S), "no coordinator leads"


def test_choice_does_not_hide_a_later_rollback_of_the_chosen_history(fleet):
    fleet.boot_nodes(fleet.cluster.workers, "current")
    run_elections(fleet, 6)
    fleet.commit_batch("abandoned")
    fleet.simulation.scheduler.run_for(2)
    _, *coordinators = fleet.cluster.coordinators
    choose_old_images(fleet, fleet.cluster.workers)
    fleet.submit_batch("chosen")
    fleet.simulation.scheduler.run_for(2)
    fleet.save_images("chosen")
    fleet.submit_batch("acknowledged")
    fleet.simulation.scheduler.run_for(2)
    fleet.stop_nodes(coordinators)
    fleet.boot_nodes(coordinators, "chosen", True, 10)
    for machine in fleet.list_machines():
        machine.node.override_start()
    fleet.simulation.scheduler.run_for(20)
    assert fleet.get_status() is None
    assert "acknowledged data is missing" in fleet.list_machines()[0].node.find_refusal()


@pytest.fixture
def restarted_fleet():
    """Restart coordinators whose key verifies no running worker's witness, as with an image of 0.1."""
    with create_simulation(settings=Settings(server_count=8, holders_per_stage=2)) as simulation:
        fleet = StoppedFleet(simulation)
        coordinators = fleet.cluster.coordinators
        fleet.boot_nodes(coordinators + fleet.spares, "empty", True)
        fleet.override_start()
        fleet.commit_batch("second")
        fleet.simulation.scheduler.run_for(3)
        fleet.stop_nodes(coordinators + fleet.spares)
        for node in coordinators:
            fleet.cluster.start_node(node)
        fleet.boot_nodes(fleet.holders[0] + fleet.holders[1], "current", duration_s=20)
        yield fleet


def test_waiting_coordinator_names_the_workers_of_another_history(restarted_fleet):
    fleet = restarted_fleet
    assert "two histories" in fleet.list_machines()[0].node.summarize_history().problem


def test_leader_follows_a_choice_without_the_chosen_holders(restarted_fleet):
    fleet = restarted_fleet
    call_method(fleet.simulation, "choose_own_history", node=fleet.cluster.coordinators[0])
    assert fleet.simulation.scheduler.run_until(fleet.get_status, RESUME_LIMIT_S), "no coordinator leads"
