"""Crashes at a drawn phase of a command, and faults of other kinds that overlap with it."""

import contextlib
import random
from collections.abc import Iterator, Sequence

from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.simulation import Simulation

VICTIMS = ("command", "leader", "one_participant", "participants", "workers", "coordinators", "fleet")


class PhaseCrash:
    """One crash, which the coverage counts as `simulator.<command>_crash_<phase>`."""

    def __init__(self, simulation: Simulation, command: str, phase: str | None, victim: str) -> None:
        self.phase = phase
        self._simulation = simulation
        self._command = command
        self._victim = victim

    @classmethod
    def draw(
        cls, simulation: Simulation, generator: random.Random, command: str, phases: Sequence[str]
    ) -> "PhaseCrash":
        return cls(simulation, command, generator.choice((*phases, None)), generator.choice(VICTIMS))

    def enter_phase(self, phase: str, participants: Sequence[Node] = ()) -> bool:
        """Return whether the command itself is killed. `participants` are the nodes that it works with."""
        if phase != self.phase:
            return False
        self.phase, simulation, cluster = None, self._simulation, self._simulation.cluster
        simulation.scheduler.log_event(
            "faults", f"simulator.{self._command}_crash_{phase}", victim=self._victim
        )
        participants = list(participants or cluster.workers)
        nodes = {
            "command": [],
            "leader": [cluster.get_node(cluster.history.leader)],
            "one_participant": [simulation.random.choice(participants)],
            "participants": participants,
            "workers": cluster.workers,
            "coordinators": cluster.coordinators,
            "fleet": cluster.coordinators + cluster.workers,
        }[self._victim]
        if phase == "claiming" and set(nodes) <= set(cluster.workers):
            for node in nodes:
                simulation.faults.crash_between_file_operations(node, simulation.random.randrange(8))
        else:
            simulation.faults.crash_nodes(nodes)
        return self._victim == "command"


@contextlib.contextmanager
def run_background_faults(simulation: Simulation) -> Iterator[None]:
    """In half of the runs, inject a random subset of the faults and operations. Heal all at the end."""
    generator, is_active = simulation.random, True
    actions = simulation.faults.list_faults() + Operations(simulation).list_operations()
    actions, mean_gap_s = generator.sample(actions, generator.choice((2, 4, 8))), generator.choice((1, 4))

    def inject_fault() -> None:
        if is_active:
            generator.choice(actions)()
            simulation.scheduler.call_later(generator.expovariate(1 / mean_gap_s), inject_fault)

    if generator.random() < 0.5:
        simulation.scheduler.call_later(generator.expovariate(1 / mean_gap_s), inject_fault)
    yield
    is_active = False
    simulation.heal()
