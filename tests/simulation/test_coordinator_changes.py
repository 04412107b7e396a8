"""The rules by which the set of coordinators changes. A rule's scenario must fail without the rule."""

import contextlib
from unittest import mock

import pytest

from livestage.coordinator.consensus.set_announcer import SetAnnouncer
from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader.coordinator_changes import CoordinatorChanges
from livestage.protocol.coordinator_set import CoordinatorChangeRequest, CoordinatorSet, plan_next_set
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import BulkMessage
from tests.simulation import rollbacks
from tests.simulation.coordinator_changes import CoordinatorOperator
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.profiles import COORDINATOR_CHANGE_SEEDS, heal_and_require_progress, run_seed
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import STALL_LIMIT_S, Simulation, create_simulation
from tests.simulation.store import VirtualStore


def replace_coordinators(operator: CoordinatorOperator, nodes: list[Node]) -> list[Node]:
    added_nodes = []
    for node in nodes:
        added_nodes.append(operator.add_coordinator())
        assert operator.wait_for_result().is_complete
        operator.remove_coordinator(node)
        assert operator.wait_for_result().is_complete
    return added_nodes


def list_followers(simulation: Simulation) -> list[Node]:
    return [node for node in simulation.cluster.get_voters() if node is not simulation.cluster.get_leader()]


def drop_bulk_messages(simulation: Simulation, receiver: Node) -> None:
    fault = LinkFault(None, frozenset([receiver.name]), lambda item: isinstance(item, BulkMessage), 1.0)
    simulation.cluster.network.add_fault(fault)


def run_restart_with_no_current_address(simulation: Simulation, operator: CoordinatorOperator) -> None:
    cluster = simulation.cluster
    simulation.service_times_s.clear()
    added_nodes = replace_coordinators(operator, cluster.get_voters())
    assert max(simulation.service_times_s) < STALL_LIMIT_S
    for node in cluster.coordinators + cluster.workers:
        cluster.kill_node(node, is_power_loss=True)
    for node in added_nodes + cluster.workers:
        cluster.start_node(node)
    simulation.require_progress("power_loss")


def run_new_worker_that_knows_only_a_follower(simulation: Simulation, operator: CoordinatorOperator) -> None:
    cluster = simulation.cluster
    follower, *others = *list_followers(simulation), cluster.get_leader()
    follower.process.machine.node.election.is_candidate = False
    replace_coordinators(operator, others)
    cluster.start_node(worker := cluster.add_worker())
    simulation.wait_until(lambda: worker.name in simulation.history.members, 5, "join", "a registration")


def run_return_of_a_voter_that_knows_no_peer(simulation: Simulation, operator: CoordinatorOperator) -> None:
    """Its etcd members are gone too, so it reaches the store only once it has the new set."""
    cluster = simulation.cluster
    absent, *others = cluster.get_voters()
    cluster.kill_node(absent, is_power_loss=True)
    for node in [*others, replace_coordinators(operator, others)[0]]:
        cluster.kill_node(node)
    cluster.store.unreachable_from.append(absent.name)
    cluster.start_node(absent)
    simulation.wait_until(lambda: absent.process.machine.coordinator_set.version, 30, "P4", "the new set")
    cluster.store.unreachable_from.clear()
    simulation.require_progress("return")


def run_removed_majority_with_old_disks(
    simulation: Simulation, operator: CoordinatorOperator, delay_s: float = 3
) -> None:
    """It also has its old store, and a holder of each stage that missed all changes.

    During `delay_s`, the other workers learn the last set, and stop reporting to the old nodes.
    """
    cluster, old_nodes = simulation.cluster, simulation.cluster.get_voters()
    workers = [cluster.get_holders(stage)[-1] for stage in range(simulation.settings.shape.stage_count)]
    for node in workers:
        cluster.kill_node(node)
    simulation.scheduler.run_for(0.2)
    old_disks = [node.disk.copy_durable() for node in old_nodes]
    old_store = VirtualStore(simulation.scheduler, cluster.create_generator("old store"))
    old_store.values = dict(cluster.store.values)
    added_names = frozenset(node.name for node in replace_coordinators(operator, old_nodes))
    cluster.network.add_fault(LinkFault(added_names, frozenset(node.name for node in workers), None, 1.0))
    simulation.scheduler.run_for(delay_s)
    store, cluster.store = cluster.store, old_store
    for node, disk in zip(old_nodes, old_disks, strict=True):
        cluster.replace_disk(node, disk)
    cluster.start_stopped_nodes()
    cluster.store = store
    if simulation.scheduler.run_until(lambda: any(node.process.machine.is_leader for node in old_nodes), 30):
        raise Violation("second_history", "a removed coordinator leads")


@mock.patch.object(CoordinatorChanges, "_find_missing_evidence", lambda *_: {})  # It would mask the rule.
def run_removal_while_a_voter_lags(simulation: Simulation, operator: CoordinatorOperator) -> None:
    lagging, removed = list_followers(simulation)
    drop_bulk_messages(simulation, lagging)
    simulation.require_progress("lag")
    operator.remove_coordinator(removed)
    result = operator.wait_for_result()
    assert isinstance(result, ConflictError) and f"{lagging.name} is copying the log" in str(result)


def run_addition_without_the_log(simulation: Simulation, operator: CoordinatorOperator) -> None:
    drop_bulk_messages(simulation, node := operator.add_coordinator())
    simulation.scheduler.run_for(15)
    if node in simulation.cluster.get_voters():
        raise Violation("early_vote", f"{node.name} votes without the log")


def run_leader_alone_with_a_non_voter(simulation: Simulation, operator: CoordinatorOperator) -> None:
    cluster, tickets = simulation.cluster, []
    run_addition_without_the_log(simulation, operator)
    for node in list_followers(simulation):
        cluster.kill_node(node)
    cluster.get_leader().process.machine.issue_ticket(tickets.append)
    simulation.scheduler.run_for(10)
    if any(isinstance(ticket, int) for ticket in tickets):
        raise Violation("minority", "a transaction took effect with one of three voters")


@mock.patch.object(CoordinatorChanges, "_find_missing_evidence", lambda *_: {})  # It would mask the rule.
def run_delayed_request(simulation: Simulation, operator: CoordinatorOperator) -> None:
    cluster = simulation.cluster
    node = operator.add_coordinator()
    operator.wait_for_result()
    request = CoordinatorChangeRequest(cluster.endpoints, version=0)
    cluster.get_leader().process.machine.change_coordinators(request, lambda result: None)
    simulation.scheduler.run_for(5)
    if node not in cluster.get_voters():
        raise Violation("undone", f"a delayed request removed {node.name}")


RULES = [
    (
        run_new_worker_that_knows_only_a_follower,
        "join",
        Substitution(SetAnnouncer.handle_worker_version, "version < current.version", "False"),
    ),
    (
        run_restart_with_no_current_address,
        "P4",
        Substitution(SetAnnouncer.handle_tick, "should_announce or not has_caught_up", "False"),
    ),
    (
        run_return_of_a_voter_that_knows_no_peer,
        "P4: the new set",
        Substitution(SetAnnouncer.handle_tick, "if should_announce:", "if False:"),
    ),
    (
        run_removed_majority_with_old_disks,
        "second_history",
        Substitution(SetAnnouncer.handle_tick, "should_announce or not has_caught_up", "should_announce"),
    ),
    (
        run_removal_while_a_voter_lags,
        "P6",
        Substitution(CoordinatorChanges.add_change, "self._list_complete_disks()", "proposal.voters"),
    ),
    (
        run_addition_without_the_log,
        "early_vote",
        Substitution(CoordinatorChanges.handle_request, "problems.keys() - current.voters", "False"),
    ),
    (
        run_leader_alone_with_a_non_voter,
        "minority",
        Substitution(CoordinatorSet.is_majority, ".intersection(self.voters)", ""),
    ),
    (
        run_delayed_request,
        "undone",
        Substitution(CoordinatorChanges.handle_request, "request.version != current.version", "False"),
    ),
]
"""A scenario, the violation that it gives without the rule, and the rule's removal."""


@pytest.mark.parametrize("has_rule", [True, False])
@pytest.mark.parametrize(("scenario", "violation", "substitution"), RULES)
def test_each_rule_is_needed(scenario, violation, substitution, has_rule) -> None:
    mutation = contextlib.nullcontext() if has_rule else mutate(substitution)
    expectation = contextlib.nullcontext() if has_rule else pytest.raises(Violation, match=violation)
    with mutation, create_simulation() as simulation, expectation:
        simulation.warm_up()
        scenario(simulation, CoordinatorOperator(simulation))
        simulation.cluster.network.remove_all_faults()
        heal_and_require_progress(simulation, "coordinator_changes")


@pytest.mark.parametrize("scenario", [run_removal_while_a_voter_lags, run_delayed_request])
def test_scenario_passes_with_the_readiness_probe(scenario) -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        scenario.__wrapped__(simulation, CoordinatorOperator(simulation))  # Without its `mock.patch`.
        simulation.cluster.network.remove_all_faults()
        heal_and_require_progress(simulation, "coordinator_changes")


def test_removed_majority_that_returns_at_once_does_not_lead() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        run_removed_majority_with_old_disks(simulation, CoordinatorOperator(simulation), delay_s=0)
        simulation.cluster.network.remove_all_faults()
        heal_and_require_progress(simulation, "coordinator_changes")


@pytest.mark.parametrize("profile", [None, rollbacks.COORDINATORS_PROFILE])
@pytest.mark.parametrize("offset", [0, 5, 10])
def test_changes_among_faults_keep_every_promise(profile: str | None, offset: int) -> None:
    results = [run_seed(seed, profile=profile) for seed in COORDINATOR_CHANGE_SEEDS[offset : offset + 5]]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert all("simulator.coordinator_change_completed" in result.coverage for result in results)


def test_request_for_two_changes_is_refused() -> None:
    with create_simulation() as simulation:
        endpoints = simulation.cluster.endpoints
    with pytest.raises(InvalidInputError, match="change one at a time"):
        plan_next_set(CoordinatorSet.from_config(endpoints), CoordinatorChangeRequest(endpoints[:1]))
