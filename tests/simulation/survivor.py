"""A crash that leaves one slow, lagging holder of a stage."""

import math

from livestage.protocol.messages import GradientPayload, ReadResponse
from tests.simulation.network import LinkFault
from tests.simulation.simulation import Simulation

STAGE = 1
_TIMEOUT_S = 120.0


def measure_survivor_stall(simulation: Simulation, slowdown: float, lag: int) -> float:
    """Return the seconds from the crash to the first commit that was not on its way, or infinity."""
    cluster, history, scheduler = simulation.cluster, simulation.history, simulation.scheduler
    simulation.warm_up()
    *others, survivor = cluster.get_holders(STAGE)
    survivor.compute_slowdown = slowdown
    head = history.head + 3
    simulation.wait_until(lambda: history.head >= head, _TIMEOUT_S, "scenario", "the slow holder's steps")
    stepper = survivor.process.machine.machine.session.stepper
    if lag:
        is_sum = lambda message: isinstance(message, GradientPayload | ReadResponse)  # noqa: E731
        cluster.network.add_fault(LinkFault(None, frozenset([survivor.name]), is_sum, loss_probability=1.0))
        simulation.wait_until(lambda: history.head - stepper.next_step + 1 >= lag, 30, "scenario", "the lag")
        cluster.network.remove_all_faults()
    else:
        scheduler.run_for(simulation.random.uniform(0.3, 1.0))
    for node in others:
        cluster.kill_node(node)
    scheduler.log_event("faults", "simulator.one_holder_left", nodes=[survivor])
    start_s = scheduler.now
    scheduler.run_for(1.0)
    head = history.head
    return (
        scheduler.now - start_s if scheduler.run_until(lambda: history.head > head, _TIMEOUT_S) else math.inf
    )
