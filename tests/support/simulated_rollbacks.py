"""A simulated job whose store can lose transactions."""

import contextlib
from collections.abc import Iterator

import pytest

from livestage.coordinator.errors import UnavailableError
from tests.simulation import rollbacks
from tests.simulation.rollbacks import ForgetfulStore
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation


@contextlib.contextmanager
def start_job(settings: Settings | None = None) -> Iterator[tuple[Simulation, ForgetfulStore]]:
    with create_simulation(0, settings) as simulation, rollbacks.create_forgetful_store(simulation) as store:
        simulation.warm_up()
        yield simulation, store


def assert_refusal(simulation: Simulation, pattern: str) -> None:
    machines = [node.process.machine for node in simulation.cluster.coordinators if node.process]
    assert machines
    for machine in machines:
        with pytest.raises(UnavailableError, match=pattern):
            machine.get_status()
