"""Any boot order, also of a whole old or empty fleet, keeps every acknowledged batch or reports a conflict.

`python -m tests.simulation.test_random_histories sweep FIRST_SEED SEED_COUNT --profile histories` runs more.
"""

from livestage.coordinator import schema
from livestage.coordinator.consensus.lineage import MAX_ENDED_TERMS
from livestage.coordinator.node import Node as CoordinatorNode
from livestage.protocol.errors import LivestageError
from tests.simulation import profiles
from tests.simulation.executor import NORMAL_BATCH
from tests.simulation.scheduler import Violation
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation
from tests.support.stopped_fleet import StoppedFleet

ELECTION_COUNTS = (0, 2, MAX_ENDED_TERMS + 4)


def list_nodes(fleet: StoppedFleet) -> list[CoordinatorNode]:
    return [machine.node for machine in fleet.list_machines()]


def try_submission(fleet: StoppedFleet, producer: str) -> bool:
    """Return whether a leader acknowledged the producer's first batch."""
    results: list[object] = []
    if status := fleet.get_status():
        machine = fleet.cluster.get_node(status.leader).process.machine
        machine.submit_batch(producer, 1, NORMAL_BATCH + producer.encode(), 8, results.append)
        fleet.simulation.scheduler.run_until(lambda: results, 5)
    return any(isinstance(result, int) for result in results)


def start_second_history(fleet: StoppedFleet) -> bool:
    """Boot some nodes from any disks, then the others from theirs. Return whether a batch was accepted."""
    simulation, cluster, generator = fleet.simulation, fleet.cluster, fleet.simulation.random
    late_nodes = [generator.choice(nodes) for nodes in (cluster.coordinators, *fleet.holders)]
    early_nodes = [node for node in cluster.coordinators + cluster.workers if node not in late_nodes]
    images, weights = ("current", "old", "empty"), [generator.random() ** 3 / scale for scale in (9, 1, 2)]
    fleet.boot_nodes([], generator.choice(images), restores_store=True)
    for node in generator.sample(early_nodes, len(early_nodes)):
        fleet.boot_nodes([node], generator.choices(images, weights)[0], duration_s=generator.choice((0.3, 2)))
    if generator.random() < 0.5:
        for node in list_nodes(fleet):
            node.override_start()
    simulation.scheduler.run_for(15)
    if is_accepted := try_submission(fleet, "second"):
        fleet.run_elections(generator.choice(ELECTION_COUNTS))
    fleet.boot_nodes(late_nodes, "current", duration_s=20)
    return is_accepted


def choose_history(fleet: StoppedFleet) -> set[str]:
    """Follow the runbook for a random history, and return its producers."""
    nodes = list_nodes(fleet)
    for node in fleet.simulation.random.sample(nodes, len(nodes)):
        try:
            node.choose_own_history()
        except LivestageError:  # Another coordinator has more of this history.
            continue
        producers = set(node.copy.get_state().producers)
        fleet.simulation.scheduler.run_for(15)
        abandoned = [
            item for item in fleet.cluster.coordinators if item.process.machine.node.has_other_history
        ]
        fleet.boot_nodes(abandoned, "empty")
        return producers
    raise Violation("P6", "no history can be chosen")


def run_histories(simulation: Simulation) -> None:
    fleet = StoppedFleet(simulation)
    nodes = fleet.cluster.coordinators + fleet.cluster.workers
    fleet.boot_nodes(nodes, "current")
    fleet.run_elections(simulation.random.choice(ELECTION_COUNTS))
    fleet.submit_batch("first")
    simulation.scheduler.run_for(5)
    fleet.stop_nodes(nodes)
    fleet.save_images("current")
    has_second_batch = start_second_history(fleet)
    expected_producers = {"first", "second"} if has_second_batch else {"first"}
    if any(node.summarize_history().has_conflict for node in list_nodes(fleet)):
        simulation.scheduler.log_event("operator", "simulator.history_conflict")
        if not has_second_batch and not any(node.copy.get_state().head for node in list_nodes(fleet)):
            raise Violation("P6", "a history without a batch or a commit did not yield")
        expected_producers = choose_history(fleet)

    def is_consistent() -> bool:
        status, nodes = fleet.get_status(), list_nodes(fleet)
        log_ends = {(node.log.last_step, node.log.last_hash) for node in nodes}
        is_healthy = status is not None and not any(node.find_history_problem() for node in nodes)
        return is_healthy and [step for step, _ in log_ends] == [status.head]

    simulation.wait_until(is_consistent, RESUME_LIMIT_S, "P2", "a leader, and one log on all coordinators")
    if lost := expected_producers - schema.StoredState.decode(fleet.cluster.store.values).producers.keys():
        raise Violation("P6", f"the acknowledged batches of {sorted(lost)} are lost")


profiles.PROFILES["histories"] = (0, run_histories)


def test_random_histories_lose_no_batch_silently() -> None:
    results = [profiles.run_seed(seed, profile="histories") for seed in range(12)]
    assert {result.seed: result.violation for result in results if result.violation} == {}
    assert any("simulator.history_conflict" in result.coverage for result in results)


if __name__ == "__main__":
    from tests.simulation.__main__ import app

    app()
