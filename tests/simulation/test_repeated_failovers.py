"""P4 holds for each of many faults of the leader, although the timeouts for replacing it back off."""

from livestage.protocol.timeouts import TIMEOUTS
from tests.simulation.network import LinkFault
from tests.simulation.simulation import Simulation, create_simulation

FREEZE_COUNT = 4
"""Enough for the highest factor of `ElectionBackoff`, which a restart would reset."""


def freeze_leader(simulation: Simulation) -> None:
    process = simulation.cluster.get_leader().process
    process.pause()
    simulation.require_progress("leader_freeze")
    process.resume()
    simulation.scheduler.run_for(TIMEOUTS.demotion_s)


def cut_leader_from_workers(simulation: Simulation) -> None:
    cluster = simulation.cluster
    leader, workers = frozenset([cluster.get_leader().name]), frozenset(node.name for node in cluster.workers)
    cluster.network.add_fault(LinkFault(leader, workers, loss_probability=1.0))
    cluster.network.add_fault(LinkFault(workers, leader, loss_probability=1.0))
    simulation.require_progress("leader_isolation")
    cluster.network.remove_all_faults()
    simulation.scheduler.run_for(TIMEOUTS.demotion_s)


def test_leaders_freeze_and_then_lose_their_workers_in_turn() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        for _ in range(FREEZE_COUNT):
            freeze_leader(simulation)
        for _ in range(12):
            cut_leader_from_workers(simulation)
