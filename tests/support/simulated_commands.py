"""Sends commands to a simulated leader."""

from collections.abc import Callable
from typing import Any

from msgspec.structs import replace

from livestage.coordinator.machine import Coordinator
from livestage.protocol.api import RevisionProgress, RevisionRequest
from livestage.protocol.commands import CommandOrder
from livestage.protocol.records import ControlKind
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.simulation import Simulation

Request = Callable[[Coordinator, Callable[[Any], None], CommandOrder], None]
REQUESTS: dict[str, Request] = {
    "pause": lambda machine, done, order: machine.apply_control(ControlKind.PAUSE, None, done, None, order),
    "resume": lambda machine, done, order: machine.apply_control(ControlKind.RESUME, None, done, None, order),
    "scale_10": lambda m, done, order: m.apply_control(
        ControlKind.SCALE_LEARNING_RATE, 10, done, None, order
    ),
    "scale_2": lambda m, done, order: m.apply_control(ControlKind.SCALE_LEARNING_RATE, 2, done, None, order),
    "skip": lambda machine, done, order: machine.apply_control(
        ControlKind.SKIP_STEP, None, done, None, order
    ),
    "drain": lambda machine, done, order: machine.drain_workers(["w0"], 60.0, False, done, order),
    "drain_other": lambda machine, done, order: machine.drain_workers(["w1"], 60.0, False, done, order),
    "uncordon": lambda machine, done, order: machine.uncordon_workers(["w2", "w0"], done, order),
    "recover": lambda machine, done, order: machine.recover_stages([0], done, order),
    "ticket": lambda machine, done, order: machine.issue_ticket(done),
}


def send_request(simulation: Simulation, name: str, **order: int) -> Any:
    results: list[Any] = []
    REQUESTS[name](simulation.cluster.get_leader().process.machine, results.append, CommandOrder(**order))
    wait_for_setup(simulation, lambda: results, "a reply")
    return results[0]


def update_job(simulation: Simulation, **changes: Any) -> None:
    manifest, results = simulation.cluster.manifest, []
    revised = replace(manifest, config=replace(manifest.config, **changes), revision=1)
    request = RevisionRequest(revised, 1, should_apply=True)

    def is_applied() -> bool:
        simulation.api.call(lambda machine, done: machine.propose_revision(request, done), results.append)
        return any(isinstance(result, RevisionProgress) and result.step for result in results)

    simulation.wait_until(is_applied, 5, "scenario", "the update")
