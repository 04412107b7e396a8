"""Directed scenarios. Each sets up the situation that one safety rule exists for."""

from collections.abc import Callable
from unittest import mock

import msgspec

from livestage.coordinator import schema
from livestage.coordinator.leader.effectiveness import Effectiveness
from livestage.coordinator.readiness import Readiness
from livestage.protocol.messages import PinRequest, Role, StreamPayload, Vote
from livestage.protocol.metadata import Transaction
from livestage.protocol.records import ControlKind
from livestage.protocol.replication import StoreBatch
from livestage.protocol.state import StateImage, describe_state
from livestage.storage.checkpoints import CheckpointHeader, write_checkpoint_chunks, write_checkpoint_header
from livestage.storage.files import publish_file
from livestage.storage.worker_disk import get_checkpoint_path, open_worker_disk
from tests.simulation.network import LinkFault
from tests.simulation.operations import Operations
from tests.simulation.profiles import destroy_all_but, heal_and_require_progress
from tests.simulation.simulation import Simulation

TIMEOUT_S = 30.0


def wait_for_setup(simulation: Simulation, condition: Callable[[], object], expected: str) -> None:
    simulation.wait_until(condition, TIMEOUT_S, "scenario", expected)


def stop_feed(simulation: Simulation) -> None:
    """Stop the producer, and wait until its batches are committed."""
    simulation.producers[0].is_stopped = True
    wait_for_setup(
        simulation, lambda: simulation.history.head == len(simulation.batches.payloads), "no backlog"
    )
    simulation.scheduler.run_for(2 * simulation.settings.step_period_s)


def resume_feed(simulation: Simulation) -> None:
    simulation.producers[0].is_stopped = False
    simulation.producers[0].submit_next_batch()


def replay_delayed_duplicates(simulation: Simulation, key: str) -> list[Transaction]:
    """Report an unknown outcome for the first attempt of each write of counter `key`.

    That attempt reaches the store again before every later transaction, once the counter has passed its
    value. Returns a list that collects those late attempts.
    """
    store, replayed = simulation.cluster.store, []

    def intercept(sender: str, transaction: Transaction) -> bool:
        for name, old in store.withheld:
            if msgspec.msgpack.decode(old.puts[key]) < simulation.history.counters[key]:
                replayed.append(old)
                store.apply_late(name, old)
        return key in transaction.puts and all(old is not transaction for _, old in store.withheld)

    store.intercept = intercept
    return replayed


def run_undisturbed(simulation: Simulation) -> None:
    simulation.warm_up()
    simulation.scheduler.run_for(10)
    heal_and_require_progress(simulation, "no_fault")


def run_with_slow_disks(simulation: Simulation) -> None:
    simulation.warm_up()
    for node in simulation.cluster.workers:
        node.disk_slowdown = 20
    simulation.require_progress("slow_disks")


def run_with_slow_followers(simulation: Simulation) -> None:
    simulation.warm_up()
    for node in simulation.cluster.coordinators:
        node.disk_slowdown = 1 if node is simulation.cluster.get_leader() else 20
    simulation.cluster.network.add_fault(
        LinkFault(matches=lambda message: isinstance(message, StoreBatch), loss_probability=1.0)
    )
    for _ in range(3):  # The first commits can be of batches that were accepted before the fault.
        simulation.require_progress("slow_disks")


def run_deposed_leader_write(simulation: Simulation) -> None:
    """A write of the old leader reaches the store after the election, and before any other write."""
    cluster, store = simulation.cluster, simulation.cluster.store
    simulation.warm_up()
    store.intercept = lambda sender, transaction: schema.TRANSACTION_KEY in transaction.puts
    wait_for_setup(simulation, lambda: store.withheld, "a write")
    term = simulation.history.term
    cluster.kill_node(cluster.get_leader())
    wait_for_setup(simulation, lambda: simulation.history.term > term, "an election")
    store.apply_late(*store.withheld[0])
    store.intercept = None
    heal_and_require_progress(simulation, "faults")


def run_delayed_membership_write(simulation: Simulation) -> None:
    cluster = simulation.cluster
    simulation.warm_up()
    stop_feed(simulation)
    replayed = replay_delayed_duplicates(simulation, schema.MEMBERSHIP_VERSION_KEY)
    cluster.kill_node(cluster.get_holders(0)[0])
    cluster.start_stopped_nodes()
    wait_for_setup(simulation, lambda: replayed, "a delayed duplicate")
    resume_feed(simulation)
    heal_and_require_progress(simulation, "faults")


def run_delayed_generation_write(simulation: Simulation) -> None:
    """Both holders of a stage give wrong outputs, so that the generation advances repeatedly."""
    cluster = simulation.cluster
    simulation.warm_up()
    stop_feed(simulation)
    replayed = replay_delayed_duplicates(simulation, schema.GENERATION_KEY)
    resume_feed(simulation)
    simulation.producers[0].is_stopped = True

    def corrupt_outputs() -> bool:
        for node in cluster.get_holders(0):
            cluster.executors[node.name].output_fault = b"" if replayed else simulation.random.randbytes(8)
        return bool(replayed)

    assert simulation.scheduler.run_until(corrupt_outputs, TIMEOUT_S, poll_s=0.005)
    simulation.scheduler.run_for(1)
    resume_feed(simulation)
    heal_and_require_progress(simulation, "faults")


def run_delayed_commit_write(simulation: Simulation) -> None:
    """A backlog commits while the tail stands still and no follower archives anything."""
    cluster, network = simulation.cluster, simulation.cluster.network
    simulation.warm_up()
    held_votes = network.add_fault(
        LinkFault(matches=lambda message: isinstance(message, Vote), is_holding=True)
    )
    simulation.scheduler.run_for(4 * simulation.settings.step_period_s)
    simulation.producers[0].is_stopped = True
    simulation.scheduler.run_for(simulation.settings.step_period_s)
    for node in cluster.coordinators:
        node.disk.is_full = True
    replayed = replay_delayed_duplicates(simulation, schema.HEAD_KEY)
    network.remove_fault(held_votes)
    wait_for_setup(simulation, lambda: replayed, "a delayed duplicate")
    for node in cluster.coordinators:
        node.disk.is_full = False
    resume_feed(simulation)
    heal_and_require_progress(simulation, "faults")


def hold_votes(simulation: Simulation) -> LinkFault:
    """Keep the votes for the next step in the network until the returned fault is removed."""
    fault = LinkFault(matches=lambda message: isinstance(message, Vote), is_holding=True)
    simulation.cluster.network.add_fault(fault)
    simulation.scheduler.run_for(2 * simulation.settings.step_period_s)
    return fault


def run_votes_of_old_generation(simulation: Simulation) -> None:
    """Every holder has voted correctly for a halted step, which the operator then skips."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    for node in cluster.workers:
        node.has_faulty_processor = True
    wait_for_setup(simulation, lambda: cluster.get_status().halt, "a halt")
    generation = history.generation + 1
    assert simulation.scheduler.run_until(lambda: history.generation == generation, TIMEOUT_S, poll_s=0.001)
    for executor in cluster.executors.values():
        executor.output_fault = b""
    for node in cluster.workers:
        node.has_faulty_processor = False
    fault = hold_votes(simulation)
    simulation.apply_control(ControlKind.SKIP_STEP, history.head + 1)
    _deliver_old_votes_first(simulation, fault, generation)
    heal_and_require_progress(simulation, "faults")


def run_votes_before_a_rerun(simulation: Simulation) -> None:
    """The votes have the step's spec, but their holders have discarded its result, and lack its inputs."""
    simulation.warm_up()
    fault, generation = hold_votes(simulation), simulation.history.generation
    streams = LinkFault(matches=lambda message: isinstance(message, StreamPayload), is_holding=True)
    simulation.cluster.network.add_fault(streams)
    with mock.patch.object(Effectiveness, "is_rerun_due", lambda self: self._state.generation == generation):
        _deliver_old_votes_first(simulation, fault, generation)
    simulation.cluster.network.remove_fault(streams)
    heal_and_require_progress(simulation, "faults")


def _deliver_old_votes_first(simulation: Simulation, fault: LinkFault, generation: int) -> None:
    """`fault` holds the votes of `generation`."""
    network, history = simulation.cluster.network, simulation.history
    wait_for_setup(simulation, lambda: history.generation > generation, "a new generation")
    new_votes = LinkFault(
        matches=lambda message: isinstance(message, Vote) and message.generation > generation
    )
    new_votes.is_holding = True
    network.add_fault(new_votes)
    network.remove_fault(fault)
    simulation.scheduler.run_for(0.5)
    network.remove_fault(new_votes)


def run_votes_of_old_incarnation(simulation: Simulation) -> None:
    """A holder's vote arrives after it has lost its disk and become a holder again."""
    cluster = simulation.cluster
    simulation.warm_up()
    node = cluster.get_holders(0)[0]
    fault = hold_votes(simulation)
    for spare in cluster.workers:
        if simulation.history.members[spare.name].stage is None:
            cluster.kill_node(spare)
    cluster.replace_disk(node)
    cluster.start_node(node)
    payloads = LinkFault(
        None, frozenset([node.name]), lambda message: isinstance(message, StreamPayload), 1.0
    )
    cluster.network.add_fault(payloads)
    wait_for_setup(simulation, lambda: node in simulation.get_running_holders(0), "a promotion")
    simulation.scheduler.run_for(0.1)
    cluster.network.remove_fault(fault)
    simulation.scheduler.run_for(1)
    cluster.network.remove_fault(payloads)
    heal_and_require_progress(simulation, "faults")


def run_checkpoint_of_another_history(simulation: Simulation) -> None:
    """A holder returns with an intact checkpoint that has the head's version, and another state."""
    cluster = simulation.cluster
    simulation.warm_up()
    stop_feed(simulation)
    node, head = cluster.get_holders(0)[0], simulation.history.head
    cluster.replace_disk(node)
    data = memoryview(bytes(simulation.settings.shape.state_bytes))
    image, path = StateImage(describe_state(data), data), get_checkpoint_path(0, head)
    open_worker_disk(node.disk, cluster.manifest.job_id)
    write_checkpoint_header(node.disk, path + ".tmp", CheckpointHeader(0, head, image.descriptor))
    write_checkpoint_chunks(node.disk, path + ".tmp", image, range(image.descriptor.chunk_count))
    publish_file(node.disk, path + ".tmp", path)
    cluster.start_node(node)
    simulation.scheduler.run_for(5)
    resume_feed(simulation)
    heal_and_require_progress(simulation, "faults")


def run_lagging_survivor(simulation: Simulation) -> None:
    """Stage 0 keeps only a holder that is behind, and stage 1 only one with a newer checkpoint."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    lagging, current = cluster.get_holders(0)[-1], cluster.get_holders(1)[0]
    lagging.compute_slowdown = 1e6
    lagging.process.pause()
    head = history.head
    wait_for_setup(simulation, lambda: history.head >= head + simulation.settings.max_lag_steps, "a lag")
    assert lagging in cluster.get_holders(0)
    lagging.compute_slowdown = 1.0
    destroy_all_but(simulation, [lagging, current], has_power_loss=True)
    heal_and_require_progress(simulation, "one_survivor")


def run_export_with_late_pins(simulation: Simulation) -> None:
    """The pin requests reach stage 1 several steps after they reach stage 0."""
    cluster = simulation.cluster
    simulation.warm_up()
    names = frozenset(node.name for node in cluster.get_holders(1))
    fault = LinkFault(None, names, lambda message: isinstance(message, PinRequest), is_holding=True)
    cluster.network.add_fault(fault)
    client = simulation.start_export()
    simulation.scheduler.run_for(3 * simulation.settings.step_period_s)
    cluster.network.remove_fault(fault)
    wait_for_setup(simulation, lambda: client.is_ended, "the end of the export")
    assert client.exporter.error is None


# As if the crashes followed the probe.
@mock.patch.multiple(Readiness, _has_passed=lambda *_: True, has_reached_holders=lambda *_: True)
def run_drain_after_undetected_crashes(simulation: Simulation) -> None:
    """All other holders of a stage are destroyed just before the drain."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    stop_feed(simulation)
    leaver, *others = cluster.get_holders(0)
    for node in others:
        cluster.replace_disk(node)
    Operations(simulation).drain_worker(leaver, 60, is_signal=False)
    wait_for_setup(simulation, lambda: history.members[leaver.name].role is Role.RELEASED, "a release")
    cluster.replace_disk(leaver)
    resume_feed(simulation)
    heal_and_require_progress(simulation, "drain")


def run_survivors_after_a_fresh_copy(simulation: Simulation) -> None:
    """Stage 1 gets a copy of the head while a holder of stage 0 is behind. Only those two servers survive."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    lagging, fresh, head = cluster.get_holders(0)[-1], cluster.get_holders(1)[-1], history.head
    cluster.kill_node(lagging)
    wait_for_setup(simulation, lambda: history.head >= head + 2, "a lag")
    cluster.replace_disk(fresh)
    cluster.start_node(fresh)
    wait_for_setup(simulation, lambda: simulation.scheduler.coverage["copy_finished"], "a copy")
    simulation.scheduler.run_for(0.3)
    assert lagging in cluster.get_holders(0)
    survivor = fresh if fresh in cluster.get_holders(1) else cluster.get_holders(1)[0]
    destroy_all_but(simulation, [lagging, survivor], has_power_loss=False)
    heal_and_require_progress(simulation, "one_survivor")


def run_demotion_after_undetected_crashes(simulation: Simulation) -> None:
    """The only survivor of stage 0 lags, and restarts while its destroyed peers still count as holders."""
    cluster, history = simulation.cluster, simulation.history
    simulation.warm_up()
    survivor, fresh, head = cluster.get_holders(0)[-1], cluster.get_holders(1)[-1], history.head
    cluster.kill_node(survivor)
    wait_for_setup(simulation, lambda: history.head >= head + 2, "a lag")
    destroy_all_but(simulation, [survivor, *cluster.get_holders(1)[:-1]], has_power_loss=False)
    no_inputs = LinkFault(None, frozenset([survivor.name]), lambda m: isinstance(m, StreamPayload), 1.0)
    cluster.network.add_fault(no_inputs)
    cluster.start_node(survivor)
    cluster.start_node(fresh)
    simulation.scheduler.run_for(2)
    other_survivor = fresh if fresh in cluster.get_holders(1) else cluster.get_holders(1)[0]
    destroy_all_but(simulation, [survivor, other_survivor], has_power_loss=False)
    cluster.network.remove_fault(no_inputs)
    heal_and_require_progress(simulation, "one_survivor")
