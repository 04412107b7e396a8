"""Open bug: the coordinators misreport the workers of another history after `history choose`."""

import contextlib

from livestage.protocol.errors import LivestageError
from tests.coordinator.calls import call_method
from tests.simulation.scenarios import stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation


def test_status_lists_no_holder_that_has_abandoned_its_state():
    """The workers keep the incarnations that the restored membership lists."""
    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        disks = {node: node.disk.copy_durable() for node in cluster.coordinators}
        store_values = dict(cluster.store.values)
        simulation.require_progress("backup")
        for producer in simulation.producers:
            producer.is_stopped = True
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        for node in cluster.coordinators:
            cluster.kill_node(node, is_power_loss=True)
        cluster.store.on_apply = lambda name, transaction: None  # The checkers assume one history.
        cluster.store.values = store_values
        for node, disk in disks.items():
            cluster.replace_disk(node, disk)
            cluster.start_node(node)
        simulation.scheduler.run_for(10)
        call_method(simulation, "choose_own_history", node=cluster.coordinators[0])

        def has_holders():
            for node in cluster.coordinators:
                with contextlib.suppress(LivestageError):
                    return all(stage.holders for stage in node.process.machine.get_status().stages)
            return False

        assert not simulation.scheduler.run_until(has_holders, 10), "every stage lists a live holder"
