"""Operator actions that make coordinators or the store forget: empty disks, old images and old backups.

`python -m tests.simulation.rollbacks sweep FIRST_SEED SEED_COUNT --profile rollback` runs them among faults.
`--profile boot_order` starts a stopped fleet from a mix of such disks, and `store_damage` flips stored bits.
"""

import contextlib
from collections.abc import Iterator
from typing import NamedTuple

import pytest
from msgspec.structs import replace

from livestage.coordinator import schema
from livestage.coordinator.consensus.integrity import is_store_intact
from livestage.coordinator.consensus.store_copy import StoreCopy, Verdict
from livestage.protocol.messages import Heartbeat
from livestage.protocol.metadata import Transaction
from livestage.protocol.witness import Position, Witness
from tests.simulation import profiles
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import CONVERGENCE_LIMIT_S, RESUME_LIMIT_S, Simulation


class _Write(NamedTuple):
    previous_position: Position
    puts: dict[str, bytes]


class ForgetfulStore:
    """Checks that every transaction that takes effect follows the previous one that did.

    A store that can be lost may apply a write that never takes effect, so the history gets each write only
    when a coordinator has a witness of it, or of a later one.
    """

    def __init__(self, simulation: Simulation) -> None:
        self.backups: list[dict[str, bytes]] = [{}]
        """All that the store has held."""
        self._simulation = simulation
        self._store = simulation.cluster.store
        self._writes: dict[Position, _Write] = {}
        self._last_position = schema.decode_lineage(self._store.values).position
        self._is_loss_armed = False
        self._store.on_apply = self._record_transaction

    def restore_backup(self, values: dict[str, bytes]) -> None:
        position = schema.decode_lineage(values).position
        self._simulation.scheduler.log_event("store", "simulator.store_restored", position=position)
        self._store.values = dict(values)

    def restore_random_backup(self) -> None:
        choose = self._simulation.random.choice
        self.restore_backup(choose(choose(([{}], self.backups, self.backups[-3:]))))

    def lose_next_write(self) -> None:
        """Restore a backup while a write is on its way to the coordinators' disks."""
        self._is_loss_armed = True

    def record_effect(self, position: Position) -> None:
        if (write := self._writes.pop(position, None)) is None:
            return
        self.record_effect(write.previous_position)
        if write.previous_position != self._last_position:
            raise Violation("forgotten", f"{position} took effect without {self._last_position}")
        self._last_position = position
        self._simulation.history.record_write(write.puts)

    def _record_transaction(self, sender: str, transaction: Transaction) -> None:
        simulation, puts = self._simulation, transaction.puts
        if puts.keys() == {schema.LEASE_KEY}:
            return
        self.backups.append(dict(self._store.values))
        if schema.TERM_KEY in puts:
            term = schema.decode_leadership(puts).term
            if term >= simulation.history.term:
                simulation.history.term, simulation.history.leader = term, sender
        elif schema.LEASE_KEY not in transaction.compares:  # Only a takeover compares it.
            lineage, previous = (
                schema.decode_lineage(puts),
                schema.decode_lineage(self._store.values).position,
            )
            if lineage.index == 2 and previous == lineage.ended_terms[-1]:
                previous = replace(lineage.position, index=1)  # The store lost only the term's empty write.
            if lineage.position > self._last_position:
                self._writes[lineage.position] = _Write(previous, puts)
        if self._is_loss_armed:
            self._is_loss_armed = False
            simulation.scheduler.call_later(simulation.random.expovariate(200), self.restore_random_backup)


@contextlib.contextmanager
def create_forgetful_store(simulation: Simulation) -> Iterator[ForgetfulStore]:
    store, add_witness = ForgetfulStore(simulation), StoreCopy.add_witness

    def record_witness(copy: StoreCopy, witness: Witness) -> Verdict:
        store.record_effect(witness.position)
        return add_witness(copy, witness)

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(StoreCopy, "add_witness", record_witness)
        yield store


def wait_for_complete_coordinators(simulation: Simulation) -> None:
    """Wait as an operator does, until the leader reports that no coordinator lacks anything."""

    def are_complete() -> bool:
        leader = simulation.cluster.get_leader()
        statuses = leader.process.machine.node.get_coordinator_statuses() if leader else ()
        return bool(statuses) and all(status.is_live and not status.is_refilling for status in statuses)

    simulation.scheduler.run_for(1)  # A killed coordinator's last report is live for this long.
    simulation.wait_until(are_complete, CONVERGENCE_LIMIT_S, "refill", "complete coordinators")


def empty_disks_in_turn(simulation: Simulation) -> None:
    cluster = simulation.cluster
    for node in simulation.random.sample(cluster.coordinators, len(cluster.coordinators)):
        wait_for_complete_coordinators(simulation)
        cluster.replace_disk(node)
        cluster.start_node(node)


def restore_old_host_image(simulation: Simulation, store: ForgetfulStore, absence_s: float) -> Node:
    """Leave a majority of hosts stopped that has forgotten `absence_s`. Return the one that has not.

    One host is down for that time. Another is then restored from an image, with its member of the store.
    """
    cluster = simulation.cluster
    newest, absent, restored = simulation.random.sample(cluster.coordinators, 3)
    image = restored.disk.copy_durable()
    simulation.scheduler.run_for(simulation.random.choice((0, 2)))
    cluster.kill_node(absent, is_power_loss=True)
    backup = dict(cluster.store.values)
    simulation.scheduler.run_for(absence_s)
    cluster.replace_disk(restored, simulation.random.choice((image, image, None)))
    cluster.kill_node(newest, is_power_loss=True)
    store.restore_backup(backup)
    return newest


def start_all_but(simulation: Simulation, stopped: Node, worker_delay_s: float | None) -> None:
    """With `worker_delay_s`, all workers lose power, and return that long after the coordinators."""
    cluster = simulation.cluster
    for node in cluster.workers if worker_delay_s is not None else ():
        cluster.kill_node(node, is_power_loss=True)
        simulation.scheduler.call_later(worker_delay_s + simulation.random.random(), cluster.start_node, node)
    for node in cluster.coordinators:
        if node is not stopped:
            cluster.start_node(node)


def run_rollbacks(simulation: Simulation) -> None:
    """P2 and P6: nothing that took effect is forgotten, and the job continues once its data is back."""
    cluster, generator = simulation.cluster, simulation.random
    simulation.faults._is_coordinator_disk_damaged = True  # Only this profile replaces coordinators' disks.

    def lose_store_among_faults() -> None:
        for _ in range(generator.randint(1, 6)):
            generator.choice((store.restore_random_backup, store.lose_next_write))()
            if generator.random() < 0.3:
                cluster.kill_node(node := generator.choice(cluster.coordinators), is_power_loss=True)
                simulation.scheduler.call_later(generator.uniform(0, 4), cluster.start_node, node)
            profiles.disturb_cluster(simulation, generator.uniform(0.1, 4))

    def lose_store_and_one_coordinator() -> None:
        """The leader crashes with a write in flight. Another one crashes in the takeover, for good."""
        simulation.heal()
        wait_for_complete_coordinators(simulation)
        scheduler, leader, count = simulation.scheduler, cluster.get_leader(), len(store.backups)
        peers = frozenset(node.name for node in cluster.coordinators)
        scheduler.run_until(lambda: len(store.backups) > count, 5, poll_s=0.001)
        fault = cluster.network.add_fault(LinkFault(frozenset([leader.name]), peers, loss_probability=0.8))
        scheduler.run_for(generator.uniform(0, 0.03))
        cluster.kill_node(leader, is_power_loss=True)
        cluster.network.remove_fault(fault)
        store.restore_random_backup()
        term = simulation.history.term
        scheduler.run_until(lambda: simulation.history.term > term, 5, poll_s=0.001)
        scheduler.run_for(generator.expovariate(100))
        cluster.kill_node(generator.choice([node for node in cluster.coordinators if node is not leader]))
        cluster.start_node(leader)
        simulation.wait_until(cluster.get_leader, RESUME_LIMIT_S, "P4", "a leader of two coordinators")

    def run_with_old_host_image() -> None:
        wait_for_complete_coordinators(simulation)
        newest = restore_old_host_image(simulation, store, generator.random() * generator.choice((0.5, 8)))
        start_all_but(simulation, newest, generator.choice((None, 0, 3, 15)))
        simulation.scheduler.run_for(generator.uniform(0, 20))

    with create_forgetful_store(simulation) as store:
        simulation.warm_up()
        actions = [lose_store_among_faults]
        if len(cluster.coordinators) > 1:
            actions += [
                lose_store_and_one_coordinator,
                run_with_old_host_image,
                lambda: empty_disks_in_turn(simulation),
            ]
        for action in generator.choices(actions, k=generator.randint(1, 2)):
            simulation.faults.heal()
            action()
        profiles.heal_and_require_progress(simulation, "rollbacks")


def report_false_witness(simulation: Simulation, worker: str) -> LinkFault:
    fault = LinkFault(frozenset([worker]), None, lambda message: isinstance(message, Heartbeat))
    fault.transform = lambda heartbeat: replace(heartbeat, witness=Witness(Position(9, 1), tag=bytes(16)))
    return simulation.cluster.network.add_fault(fault)


def run_boot_order(simulation: Simulation) -> None:
    """All nodes lose power, and boot in a random order from current, old and empty disks.

    Only orders whose first nodes are a whole old or empty fleet are left to `test_random_histories.py`.
    """
    cluster, generator, scheduler = simulation.cluster, simulation.random, simulation.scheduler
    nodes, stage_count = cluster.coordinators + cluster.workers, simulation.settings.shape.stage_count
    with create_forgetful_store(simulation) as store:
        simulation.warm_up()
        old_disks, old_backup = {node: node.disk.copy_durable() for node in nodes}, dict(cluster.store.values)
        stages = {cluster.get_node(name): member.stage for name, member in simulation.history.members.items()}
        members = {node for node, stage in stages.items() if stage is not None}
        simulation.require_progress("start")
        for producer in simulation.producers:
            producer.api.is_cut_off = True
        scheduler.run_for(3)  # Every coordinator gets the batches, and every worker a witness of them.
        for node in nodes:
            cluster.kill_node(node, is_power_loss=True)
        for producer in simulation.producers:
            producer.api.is_cut_off = False
        head = simulation.history.head
        groups = [cluster.coordinators, *map(cluster.get_holders, range(stage_count))]
        current_disks, kinds = {node: node.disk.copy_durable() for node in nodes}, {}
        for group in (cluster.coordinators, cluster.workers):
            weights = [generator.random() ** 2 for _ in range(3)]
            kinds |= {node: generator.choices(("current", "old", "empty"), weights)[0] for node in group}
        kinds[current_node := generator.choice(nodes)] = "current"
        for node in nodes:
            if kinds[node] != "current":
                cluster.replace_disk(node, old_disks[node] if kinds[node] == "old" else None)
        backups = {"current": cluster.store.values, "old": old_backup, "empty": {}}
        store.restore_backup(backups[kinds[generator.choice(cluster.coordinators)]])

        def is_whole_fleet(booted: list[Node]) -> bool:
            old_stages = {stages[node] for node in members.intersection(booted) if kinds[node] == "old"}
            has_most_members = 2 * len(members.intersection(booted)) > len(members)
            return all(kinds[node] != "current" for node in booted) and (
                len(old_stages) == stage_count
                or (has_most_members and bool(old_stages))
                or set(cluster.workers) <= set(booted)
            )

        order = generator.sample(nodes, len(nodes))
        if generator.random() < 0.5:
            order.sort(key=lambda node: (kinds[node] == "current", node in cluster.workers))
        spares = [node for node in cluster.workers if node not in members and kinds[node] != "current"]
        if spares and generator.random() < 0.3:
            report_false_witness(simulation, spares[0].name)
        for index, node in enumerate(order):
            if is_whole_fleet(order[: index + 1]):
                cluster.start_node(current_node)
                scheduler.run_for(1)
            cluster.start_node(node)
            scheduler.run_for(generator.choice((0.3, 0.3, 1, 4, 15)))
        current_nodes = {node for node in nodes if kinds[node] == "current"}
        for group in groups if simulation.history.head == head else ():
            if current_nodes.isdisjoint(group):  # The operator finds the newest disks.
                for node in group:
                    cluster.replace_disk(node, current_disks[node])
        cluster.network.remove_all_faults()
        profiles.heal_and_require_progress(simulation, "boot_order")


def run_store_loss_in_coordinator_changes(simulation: Simulation) -> None:
    """Only the copies then keep two sets of coordinators from electing a leader each."""
    generator, scheduler = simulation.random, simulation.scheduler
    simulation.faults._is_coordinator_disk_damaged = True

    def schedule_loss(_: object) -> None:
        if generator.random() < 0.5:
            lose_store = generator.choice((store.restore_random_backup, store.lose_next_write))
            scheduler.call_later(generator.uniform(0, 1), lose_store)

    with create_forgetful_store(simulation) as store:
        simulation.history.coordinator_listeners.append(schedule_loss)
        profiles.run_coordinator_changes(simulation)


def run_store_damage(simulation: Simulation) -> None:
    """Bits of the store's values flip among faults, and none reaches a coordinator's copy."""
    cluster, generator = simulation.cluster, simulation.random
    intact_values: dict[bytes, bytes] = {}

    def record_with_intact_lineage(sender: str, transaction: Transaction) -> None:
        """The checker reads the lineage that `transaction` overwrites."""
        values, key = cluster.store.values, schema.TRANSACTION_KEY
        while key in transaction.puts and values.get(key) in intact_values:
            values[key] = intact_values.pop(values[key])
        # A counter that is damaged to its previous value lets the last write apply again, unchanged.
        is_duplicate = key in transaction.puts and transaction.puts[key] == values.get(key)
        if schema.TERM_KEY in transaction.puts or not is_duplicate:
            record_transaction(sender, transaction)

    with create_forgetful_store(simulation):
        record_transaction, cluster.store.on_apply = cluster.store.on_apply, record_with_intact_lineage
        simulation.warm_up()
        for _ in range(generator.randint(1, 6)):
            key = generator.choice(sorted(cluster.store.values.keys() - {schema.TERM_KEY}))
            value = bytearray(cluster.store.values[key])
            value[generator.randrange(len(value))] ^= 1 << generator.randrange(8)
            intact_values[bytes(value)], cluster.store.values[key] = cluster.store.values[key], bytes(value)
            cluster.kill_node(node := generator.choice(cluster.coordinators))
            simulation.scheduler.call_later(generator.uniform(0, 4), cluster.start_node, node)
            profiles.disturb_cluster(simulation, generator.uniform(0.1, 4))
        profiles.heal_and_require_progress(simulation, "store_damage")
        for node in cluster.coordinators:
            if not is_store_intact(node.process.machine.node.copy.values):
                raise Violation("P6", f"the copy of {node.name} has a damaged value")


COORDINATORS_PROFILE = "coordinators_and_store_loss"
profiles.PROFILES[COORDINATORS_PROFILE] = (0, run_store_loss_in_coordinator_changes)
profiles.PROFILES["rollback"] = (0, run_rollbacks)
profiles.PROFILES["store_damage"] = (0, run_store_damage)
profiles.PROFILES["boot_order"] = (0, run_boot_order)

if __name__ == "__main__":
    from tests.simulation.__main__ import app

    app()
