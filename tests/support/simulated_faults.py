"""Injects single faults into a simulation."""

from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import Simulation

HUNG_DISK_SLOWDOWN = 1e6


def start_fault(simulation: Simulation, node: Node, fault: str) -> None:
    cluster = simulation.cluster
    if fault == "crash":
        cluster.kill_node(node)
    elif fault in ("no_input_from_workers", "no_input"):
        senders = None if fault == "no_input" else frozenset(worker.name for worker in cluster.workers)
        cluster.network.add_fault(LinkFault(senders, frozenset([node.name]), loss_probability=1.0))
    elif fault == "faulty_processor":
        node.has_faulty_processor = True
    else:
        setattr(node, fault, 20_000)


def drop_messages(simulation: Simulation, message_type: type) -> LinkFault:
    fault = LinkFault(matches=lambda message: isinstance(message, message_type), loss_probability=1.0)
    return simulation.cluster.network.add_fault(fault)


def cut_links(simulation: Simulation, first_nodes: list[Node], second_nodes: list[Node]) -> None:
    first, second = (frozenset(node.name for node in nodes) for nodes in (first_nodes, second_nodes))
    for senders, receivers in ((first, second), (second, first)):
        simulation.cluster.network.add_fault(LinkFault(senders, receivers, loss_probability=1.0))


def crash_holder(simulation: Simulation) -> Node:
    """Kill a holder of stage 0, and return the learner that replaces it."""
    cluster, history = simulation.cluster, simulation.history
    holders = cluster.get_holders(0)
    cluster.kill_node(holders[0])

    def list_learners() -> list[Node]:
        return [node for node in map(cluster.get_node, history.get_learners()) if node not in holders]

    wait_for_setup(simulation, list_learners, "a learner")
    return list_learners()[0]
