"""Reads confirm the leader's term, on the simulator."""

import pytest

from livestage.coordinator.errors import NotLeaderError, UnavailableError
from livestage.protocol.replication import ConfirmTerm, TermConfirmed
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.network import LinkFault
from tests.simulation.rollbacks import create_forgetful_store
from tests.simulation.scenarios import stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def test_frequent_confirmations_do_not_prevent_archiving() -> None:
    with create_simulation(1, Settings(server_count=9)) as simulation:
        simulation.warm_up()
        coordinator = simulation.cluster.get_leader().process.machine
        simulation.producers[0].is_stopped = True
        results: list[object] = []
        for _ in range(100):
            coordinator.confirm_leadership(results.append)
            simulation.scheduler.run_for(0.1)
        state = coordinator.node.leader.state
        assert results == [None] * 100
        assert state.archived_step == state.head == state.tail


def test_majority_confirms_a_term_despite_lost_messages_and_a_dead_coordinator() -> None:
    with create_simulation(1, Settings(server_count=9)) as simulation:
        simulation.warm_up()
        cluster, followers = simulation.cluster, get_followers(simulation)
        cluster.kill_node(followers[0])
        fault = LinkFault(matches=lambda message: isinstance(message, ConfirmTerm), loss_probability=1.0)
        simulation.scheduler.call_later(0.5, cluster.network.remove_fault, cluster.network.add_fault(fault))
        assert call_method(simulation, "confirm_with_majority") is None
        cluster.kill_node(followers[1])
        assert isinstance(call_method(simulation, "confirm_with_majority"), UnavailableError)


@pytest.mark.parametrize(
    "request_arguments",
    [
        ("confirm_with_majority",),
        ("confirm_leadership",),
        ("get_producer_sequence", "p0"),
        ("submit_batch", "new", 2, b"", 1),
    ],
    ids=lambda arguments: arguments[0],
)
def test_majority_refuses_a_deposed_leader_whose_term_a_restored_store_confirms(
    request_arguments: tuple[object, ...],
) -> None:
    with (
        create_simulation(1, Settings(server_count=9)) as simulation,
        create_forgetful_store(simulation) as store,
    ):
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(5)
        cluster, followers = simulation.cluster, get_followers(simulation)
        leader, backup = cluster.get_leader(), dict(cluster.store.values)
        for direction in ("senders", "receivers"):
            fault = LinkFault(
                matches=lambda message: not isinstance(message, ConfirmTerm | TermConfirmed),
                loss_probability=1.0,
                **{direction: frozenset([leader.name])},
            )
            cluster.network.add_fault(fault)
        cluster.store.unreachable_from.append(leader.name)
        wait_until(simulation, lambda: any(node.process.machine.is_leader for node in followers))
        store.restore_backup(backup)
        cluster.store.unreachable_from[:] = [node.name for node in followers]
        result = call_method(simulation, *request_arguments, node=leader)
        assert isinstance(result, NotLeaderError | UnavailableError)


def test_members_of_a_stage_confirm_the_commits_without_a_majority() -> None:
    with create_simulation(1, Settings(server_count=9)) as simulation:
        simulation.warm_up()
        cluster = simulation.cluster
        for node in [*get_followers(simulation), cluster.get_holders(0)[0]]:
            cluster.kill_node(node)
        simulation.scheduler.run_for(3)
        assert call_method(simulation, "confirm_leadership") is None
        assert isinstance(call_method(simulation, "get_producer_sequence", "p0"), UnavailableError)
        cluster.kill_node(cluster.get_holders(1)[0])
        assert isinstance(call_method(simulation, "confirm_leadership"), UnavailableError)
