"""No empty disk, old image or old backup makes the job forget, and each rule against that is necessary."""

from collections.abc import Callable
from functools import partial

import pytest

from livestage.coordinator import schema
from livestage.coordinator.consensus import witnesses
from livestage.coordinator.consensus.lineage import Lineage
from livestage.coordinator.consensus.replicated_store import ReplicatedStore
from livestage.coordinator.consensus.start_gate import StartGate
from livestage.coordinator.consensus.store_copy import StoreCopy
from livestage.coordinator.consensus.witnesses import Witnesses
from livestage.coordinator.log.local_log import LocalLog
from livestage.protocol.messages import ObjectKind, ReadRequest
from livestage.protocol.records import ControlKind
from livestage.protocol.replication import StoreUpdate, StoreWitness
from livestage.protocol.status import JobState
from tests.coordinator.calls import get_followers
from tests.simulation import rollbacks
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.network import LinkFault
from tests.simulation.profiles import heal_and_require_progress, run_seed
from tests.simulation.rollbacks import ForgetfulStore
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation
from tests.support.simulated_faults import drop_messages
from tests.support.simulated_rollbacks import assert_refusal, start_job

SEED_COUNT = 60
SEEDS_PER_TEST = 10


@pytest.mark.parametrize("first_seed", range(0, SEED_COUNT, SEEDS_PER_TEST))
def test_random_rollbacks_keep_every_promise(first_seed: int) -> None:
    results = [run_seed(seed, profile="rollback") for seed in range(first_seed, first_seed + SEEDS_PER_TEST)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert any("store_rebuilt" in result.coverage for result in results)


@pytest.mark.parametrize("worker_delay_s", [None, 30])
def test_majority_that_forgot_refuses_until_the_other_host_returns(worker_delay_s: float | None) -> None:
    with start_job() as (simulation, store):
        cluster = simulation.cluster
        spare = next(name for name, member in simulation.history.members.items() if member.stage is None)
        revoke = lambda machine, respond: machine.revoke_names([spare], respond)  # noqa: E731
        simulation.scheduler.call_later(5, simulation.api.call, revoke, lambda result: None)
        simulation.scheduler.call_later(6, simulation.apply_control, ControlKind.PAUSE)
        newest = rollbacks.restore_old_host_image(simulation, store, absence_s=8)
        tail = len(simulation.history.batches)
        rollbacks.start_all_but(simulation, newest, worker_delay_s)
        simulation.scheduler.run_for(25)
        assert_refusal(simulation, "waits for the workers" if worker_delay_s else "data is missing")
        simulation.scheduler.run_for(10)
        assert_refusal(simulation, f"acknowledged data is missing.*tail {tail}.*Start {newest.name}")
        cluster.start_node(newest)
        wait_for_setup(simulation, cluster.get_status, "a leader")
        wait_for_setup(simulation, lambda: cluster.get_status().state is JobState.PAUSED, "the pause")
        assert cluster.get_status().tail >= tail
        assert all(spare in node.process.revoked for node in cluster.coordinators)
        cluster.workers.remove(cluster.get_node(spare))
        heal_and_require_progress(simulation, "old_image")


def test_only_witness_of_the_last_transaction_may_return_after_the_other_workers() -> None:
    with start_job() as (simulation, store):
        cluster = simulation.cluster
        *others, last = cluster.workers
        drop_messages(simulation, StoreWitness).receivers = frozenset(node.name for node in others)
        newest = rollbacks.restore_old_host_image(simulation, store, absence_s=3)
        cluster.network.remove_all_faults()
        cluster.kill_node(last)
        rollbacks.start_all_but(simulation, newest, None)
        simulation.scheduler.call_later(2, cluster.start_node, last)
        simulation.scheduler.run_for(10)
        heal_and_require_progress(simulation, "old_image")


@pytest.mark.parametrize("delay_s", [0, 2, 4])
def test_large_fleet_notices_a_rollback_without_the_first_witnesses(
    monkeypatch: pytest.MonkeyPatch, delay_s: float
) -> None:
    """As with 600 workers, each gets a periodic witness every 6 s. Only those reach the survivors."""
    monkeypatch.setattr(witnesses, "MAX_PERIODIC_WITNESSES_PER_S", 4)
    with start_job(Settings(server_count=24)) as (simulation, store):
        cluster, scheduler = simulation.cluster, simulation.scheduler
        *survivors, _ = cluster.workers
        fault = drop_messages(simulation, StoreWitness)
        fault.matches = lambda message: isinstance(message, StoreWitness) and message.is_awaited
        fault.receivers = frozenset(node.name for node in survivors)
        scheduler.run_for(6 + delay_s)
        images = {node: node.disk.copy_durable() for node in cluster.coordinators}
        backup, tail = dict(cluster.store.values), len(simulation.history.batches)
        wait_for_setup(simulation, lambda: len(simulation.history.batches) > tail, "a batch")
        scheduler.run_for(1.2)
        for node in (*cluster.coordinators, *cluster.workers):
            cluster.kill_node(node, is_power_loss=True)
        store.restore_backup(backup)
        for node, image in images.items():
            cluster.replace_disk(node, image)
        for node in (*cluster.coordinators, *survivors):
            cluster.start_node(node)
        scheduler.run_for(10)
        assert_refusal(simulation, "acknowledged data is missing")


def test_follower_that_cannot_catch_up_from_the_store_gets_the_leaders_copy() -> None:
    with start_job() as (simulation, _):
        cluster, (follower, other) = simulation.cluster, get_followers(simulation)
        cluster.store.unreachable_from.append(follower.name)
        fault = drop_messages(simulation, StoreUpdate)
        simulation.scheduler.run_for(1)
        cluster.network.remove_fault(fault)
        cluster.kill_node(other)
        simulation.require_progress("missed_update")
        assert simulation.scheduler.coverage["store_contents_sent"] == 1


def test_term_that_no_majority_accepts_ends() -> None:
    with start_job() as (simulation, store):
        cluster, network, history = simulation.cluster, simulation.cluster.network, simulation.history
        stop_feed(simulation)
        old_leader, term, backup = cluster.get_leader(), history.term, dict(cluster.store.values)
        others = frozenset(node.name for node in cluster.coordinators if node is not old_leader)
        updates = drop_messages(simulation, StoreUpdate)
        copy = old_leader.process.machine.node.copy
        position = copy.position
        resume_feed(simulation)
        assert simulation.scheduler.run_until(lambda: copy.position > position, 30, poll_s=0.0005)
        partition = network.add_fault(LinkFault(frozenset([old_leader.name]), others, loss_probability=1.0))
        simulation.scheduler.run_for(0.05)  # Only the old leader's copy has its last write.
        cluster.kill_node(old_leader)
        store.restore_backup(backup)
        assert simulation.scheduler.run_until(lambda: history.term > term, 30, poll_s=0.0005)
        (crashed,) = others - {history.leader}
        cluster.kill_node(cluster.get_node(crashed))
        network.remove_fault(partition)
        network.remove_fault(updates)
        cluster.start_node(old_leader)
        simulation.require_progress("crash")


def test_term_that_started_without_the_newest_host_and_had_no_effect_is_undone() -> None:
    with start_job() as (simulation, store):
        cluster, term = simulation.cluster, simulation.history.term
        stale_nodes = [cluster.get_holders(stage)[0] for stage in (0, 1)]
        for node in stale_nodes:
            cluster.kill_node(node)
        newest = rollbacks.restore_old_host_image(simulation, store, absence_s=5)
        rollbacks.start_all_but(simulation, newest, worker_delay_s=20)
        for node in stale_nodes:
            cluster.start_node(node)
            simulation.scheduler.call_later(1, cluster.kill_node, node)
        simulation.scheduler.run_for(15)
        assert schema.decode_lineage(cluster.store.values).term > term
        heal_and_require_progress(simulation, "old_image")


def test_one_worker_with_an_old_witness_does_not_confirm_an_old_disk() -> None:
    with start_job() as (simulation, store):
        cluster = simulation.cluster
        spare = next(node for node in cluster.workers if simulation.history.members[node.name].stage is None)
        cluster.kill_node(spare)
        newest = rollbacks.restore_old_host_image(simulation, store, absence_s=8)
        rollbacks.start_all_but(simulation, newest, worker_delay_s=30)
        cluster.start_node(spare)
        simulation.scheduler.run_for(40)
        cluster.start_node(newest)
        simulation.require_progress("old_image")


def test_coordinators_remember_a_missing_transaction_without_the_workers() -> None:
    with start_job() as (simulation, store):
        cluster = simulation.cluster
        newest = rollbacks.restore_old_host_image(simulation, store, absence_s=5)
        rollbacks.start_all_but(simulation, newest, None)
        simulation.scheduler.run_for(3)
        for node in cluster.coordinators + cluster.workers:
            cluster.kill_node(node, is_power_loss=True)
        for node in (newest, *cluster.workers):
            cluster.replace_disk(node)
        cluster.start_stopped_nodes()
        simulation.scheduler.run_for(30)
        assert_refusal(simulation, "acknowledged data is missing")


@pytest.mark.parametrize("coordinator_count", [1, 3])
@pytest.mark.parametrize("is_empty", [False, True])
@pytest.mark.parametrize("are_workers_restarted", [False, True])
def test_loss_of_the_store_and_all_copies_leaves_the_workers_state_alone(
    coordinator_count: int, is_empty: bool, are_workers_restarted: bool
) -> None:
    """Restarted workers return only after the coordinators have started a second history."""
    with create_simulation(1, Settings(coordinator_count=coordinator_count)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        images, backup = (
            [node.disk.copy_durable() for node in cluster.coordinators],
            dict(cluster.store.values),
        )
        simulation.scheduler.run_for(3)
        stop_feed(simulation)
        learner_count = simulation.scheduler.coverage["learner_added"]
        for node in cluster.workers if are_workers_restarted else ():
            cluster.kill_node(node)
        cluster.store.values = {} if is_empty else backup
        cluster.store.on_apply = lambda name, transaction: None  # The checkers assume one history.
        for node, image in zip(cluster.coordinators, images, strict=True):
            cluster.replace_disk(node, None if is_empty else image)
            cluster.start_node(node)
        simulation.scheduler.run_for(10)
        cluster.start_stopped_nodes()
        simulation.scheduler.run_for(10)
        assert_refusal(simulation, "acknowledged data is missing")
        assert simulation.scheduler.coverage["learner_added"] == learner_count


@pytest.mark.parametrize("coordinator_count", [1, 3])
def test_lost_store_with_a_long_queue_is_rebuilt_across_a_crash(coordinator_count: int) -> None:
    with start_job(Settings(coordinator_count=coordinator_count, step_period_s=0.05)) as (simulation, store):
        cluster, history = simulation.cluster, simulation.history
        simulation.apply_control(ControlKind.PAUSE)
        wait_for_setup(simulation, lambda: len(history.batches) > history.head + 260, "a long queue")
        term = history.term
        for node in cluster.coordinators:
            cluster.kill_node(node, is_power_loss=True)
        for node in cluster.coordinators[2:]:
            cluster.replace_disk(node)
        store.restore_backup({})
        cluster.start_stopped_nodes()
        assert simulation.scheduler.run_until(
            lambda: schema.decode_lineage(cluster.store.values).is_partial, 30, poll_s=0.001
        )
        for node in cluster.coordinators:
            cluster.kill_node(node)
        heal_and_require_progress(simulation, "lost_store")
        assert history.term > term


def run_old_image(simulation: Simulation, store: ForgetfulStore, worker_delay_s: float | None = None) -> None:
    newest = rollbacks.restore_old_host_image(simulation, store, absence_s=5)
    simulation.cluster.network.remove_all_faults()
    rollbacks.start_all_but(simulation, newest, worker_delay_s)
    simulation.scheduler.run_for(20)


def run_old_image_with_a_stale_worker(
    simulation: Simulation, store: ForgetfulStore, worker_delay_s: float = 7
) -> None:
    """A worker that was down as long as the coordinator returns before the others."""
    cluster = simulation.cluster
    cluster.kill_node(stale := cluster.get_holders(0)[0])
    newest = rollbacks.restore_old_host_image(simulation, store, absence_s=5)
    rollbacks.start_all_but(simulation, newest, worker_delay_s)
    cluster.start_node(stale)
    simulation.scheduler.run_for(20)


def run_old_image_without_witnesses(simulation: Simulation, store: ForgetfulStore) -> None:
    drop_messages(simulation, StoreWitness)
    run_old_image(simulation, store)


def run_loss_of_the_store_and_the_leader(simulation: Simulation, store: ForgetfulStore) -> None:
    """Before it, the followers learn of no transaction."""
    cluster = simulation.cluster
    drop_messages(simulation, StoreUpdate)
    cluster.store.unreachable_from += [node.name for node in get_followers(simulation)]
    simulation.scheduler.run_for(3)
    cluster.replace_disk(cluster.get_leader())
    store.restore_backup({})
    cluster.store.unreachable_from.clear()
    cluster.network.remove_all_faults()


def run_old_backup(simulation: Simulation, store: ForgetfulStore) -> None:
    backup = dict(simulation.cluster.store.values)
    simulation.scheduler.run_for(3)
    for node in simulation.cluster.coordinators:
        simulation.cluster.kill_node(node)
    store.restore_backup(backup)


def run_empty_disks_on_slow_links(simulation: Simulation, store: ForgetfulStore) -> None:
    simulation.scheduler.run_for(60)
    simulation.cluster.network.add_fault(
        LinkFault(
            matches=lambda message: (
                isinstance(message, ReadRequest) and message.kind is ObjectKind.LOG_ENTRIES
            ),
            delay_probability=1.0,
            max_delay_s=0.9,
        )
    )
    rollbacks.empty_disks_in_turn(simulation)


def run_false_witness(simulation: Simulation, store: ForgetfulStore) -> None:
    rollbacks.report_false_witness(simulation, "w0")
    simulation.scheduler.run_for(3)


RULES: dict[str, tuple[Callable[[Simulation, ForgetfulStore], None], str, Substitution]] = {
    "majority_of_copies": (
        run_loss_of_the_store_and_the_leader,
        "P4",
        Substitution(ReplicatedStore.handle_heartbeat, "self._context.coordinator_set.is_majority(", "any("),
    ),
    "witness_before_an_effect": (
        run_old_image_without_witnesses,
        "forgotten",
        Substitution(Witnesses.release_waiter, "self._copy.confirmed == witness", "True"),
    ),
    "comparison_with_witnesses": (
        run_old_image,
        "forgotten",
        Substitution(Lineage.contains, "return any(", "return True or any("),
    ),
    "wait_for_most_workers": (
        run_old_image_with_a_stale_worker,
        "forgotten",
        Substitution(StartGate.has_sufficient_reports, "self._has_heard_everyone()", "self._reports"),
    ),
    "no_timer_instead_of_the_workers": (
        partial(run_old_image_with_a_stale_worker, worker_delay_s=15),
        "forgotten",
        Substitution(StartGate.has_sufficient_reports, "self.is_overridden", "self._context.get_time() > 10"),
    ),
    "copy_that_only_advances": (
        run_old_backup,
        "forgotten|P4",
        Substitution(StoreCopy._replace_values, "self._can_change_to(lineage, values)", "True"),
    ),
    "complete_log_before_the_end_of_a_refill": (
        run_empty_disks_on_slow_links,
        "P2: the log of .* ends at",
        Substitution(LocalLog._update_target, "self.access.last_step >= target.head", "True"),
    ),
    "tag_of_a_witness": (
        run_false_witness,
        "P4",
        Substitution(Lineage.is_authentic, "hmac.compare_digest(", "(lambda *_: True)("),
    ),
}
"""A scenario, the violation that it gives without the rule, and the rule's removal."""


def run_rule_scenario(name: str) -> int:
    with start_job() as (simulation, store):
        RULES[name][0](simulation, store)
        heal_and_require_progress(simulation, "rollback")
    return simulation.history.head


@pytest.mark.parametrize("name", RULES)
def test_scenario_passes_with_the_rule(name: str) -> None:
    assert run_rule_scenario(name) >= 6


@pytest.mark.parametrize("name", RULES)
def test_scenario_fails_without_the_rule(name: str) -> None:
    _, expected_violation, removal = RULES[name]
    with mutate(removal), pytest.raises(Violation, match=expected_violation):
        run_rule_scenario(name)
