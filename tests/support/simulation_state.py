"""Reads and advances the state of a simulation."""

from livestage.protocol.status import HaltReason
from tests.simulation.node import Node
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import Simulation


def list_followers(simulation: Simulation) -> list[Node]:
    return [node for node in simulation.cluster.coordinators if node is not simulation.cluster.get_leader()]


def commit_steps(simulation: Simulation, step_count: int) -> None:
    last_step = simulation.history.head + step_count
    wait_for_setup(simulation, lambda: simulation.history.head >= last_step, f"step {last_step}")


def get_halt_reason(simulation: Simulation) -> HaltReason | None:
    status = simulation.cluster.get_status()
    return status.halt.reason if status and status.halt else None


def list_spares(simulation: Simulation) -> list[Node]:
    members = simulation.history.members
    return [node for node in simulation.cluster.workers if members[node.name].stage is None]
