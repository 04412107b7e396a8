"""Calls a simulated coordinator's methods, and waits for their results."""

from collections.abc import Callable
from typing import Any

from tests.simulation.node import Node
from tests.simulation.simulation import Simulation


def wait_until(simulation: Simulation, condition: Callable[[], object], timeout_s: float = 30.0) -> float:
    """Return the seconds that `condition` took to hold."""
    start_s = simulation.scheduler.now
    assert simulation.scheduler.run_until(condition, timeout_s, poll_s=0.01)
    return simulation.scheduler.now - start_s


def call_method(simulation: Simulation, method: str, *arguments: object, node: Node | None = None) -> Any:
    results: list[object] = []
    getattr((node or simulation.cluster.get_leader()).process.machine, method)(*arguments, results.append)
    wait_until(simulation, lambda: results)
    return results[0]


def get_followers(simulation: Simulation) -> list[Node]:
    return [node for node in simulation.cluster.coordinators if node is not simulation.cluster.get_leader()]
