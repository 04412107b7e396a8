"""Exports and copies pin few holders, and use the others when those fail."""

from dataclasses import replace

import pytest

from tests.simulation.settings import SLOW_COPIES
from tests.simulation.simulation import create_simulation

SETTINGS = replace(SLOW_COPIES, server_count=14, holders_per_stage=7)


def list_asked_holders(simulation, stage, start_s):
    return [node for node in simulation.cluster.get_holders(stage) if node.last_pin_request_s > start_s]


@pytest.mark.parametrize("crash_count", [0, 1, 2])
def test_export_pins_two_holders_and_survives_their_crashes(crash_count):
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        start_s, client = simulation.scheduler.now, simulation.start_export()
        assert simulation.scheduler.run_until(lambda: client.exporter.received_bytes > 50_000, 30)
        step, sources = client.exporter.step, list_asked_holders(simulation, 0, start_s)
        assert len(sources) == 2
        for node in sources[:crash_count]:
            simulation.cluster.kill_node(node)
        simulation.wait_for_exports()
        assert client.exporter.error is None
        assert (client.exporter.step == step) == (crash_count < 2)
        assert len(list_asked_holders(simulation, 1, start_s)) == 2


@pytest.mark.parametrize("crash_count", [0, 2, 3])
def test_copy_pins_three_holders_and_survives_their_crashes(crash_count):
    with create_simulation(settings=SETTINGS) as simulation:
        simulation.warm_up()
        start_s, learner = simulation.scheduler.now, simulation.cluster.get_holders(0)[-1]
        simulation.cluster.replace_disk(learner)
        simulation.cluster.start_node(learner)
        simulation.scheduler.run_for(8)
        sources = list_asked_holders(simulation, 0, start_s)
        assert len(sources) == 3
        for node in sources[:crash_count]:
            simulation.cluster.kill_node(node)
        assert simulation.scheduler.run_until(lambda: learner in simulation.get_running_holders(0), 40)
        assert simulation.scheduler.coverage["copy_switched_version"] == (crash_count == 3)
        if crash_count == 0:
            assert set(list_asked_holders(simulation, 0, start_s)) == set(sources)
