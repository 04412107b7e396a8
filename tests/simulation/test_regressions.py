"""Each bug that the simulator found, as a directed scenario. journal/simulation.md has the causes."""

from livestage.protocol.messages import ReadResponse
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import destroy_all_but
from tests.simulation.resources import check_resources
from tests.simulation.scenarios import wait_for_setup
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

# As with 1.5 GB over 1 Gbps, one copy takes 12 s.
SLOW_COPIES = Settings(
    shape=ModelShape(2, 73, False, 64, 0.2, 0),
    server_count=10,
    holders_per_stage=5,
    step_period_s=2.0,
    link_bytes_per_s=(1e5,),
)


def start_stalled_copy(simulation: Simulation) -> Node:
    """Return a learner that has a partial file and receives no chunk."""
    cluster = simulation.cluster
    simulation.warm_up()
    node = cluster.get_holders(0)[0]
    cluster.network.add_fault(
        LinkFault(None, frozenset([node.name]), lambda message: isinstance(message, ReadResponse), 1.0)
    )
    cluster.replace_disk(node)
    cluster.start_node(node)
    wait_for_setup(simulation, lambda: "checkpoints/000.partial" in dict(node.disk.iterate_files()), "a copy")
    return node


def test_cancelled_learner_deletes_its_partial_copy() -> None:
    with create_simulation() as simulation:
        node = start_stalled_copy(simulation)
        Operations(simulation).drain_worker(node, 60, is_signal=False)
        simulation.finish()
        check_resources(simulation.cluster)


def test_restarted_worker_deletes_a_partial_copy_that_it_does_not_need() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(0)[0]
        simulation.cluster.kill_node(node)
        node.disk.write("checkpoints/000.partial", 0, [b"left by an interrupted copy"])
        simulation.cluster.start_node(node)
        simulation.finish()
        check_resources(simulation.cluster)


def test_sole_holder_serves_one_copy_first_when_the_others_return_empty() -> None:
    with create_simulation(settings=SLOW_COPIES) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.scheduler.run_for(0.7)
        destroy_all_but(
            simulation, [cluster.get_holders(0)[0], *cluster.get_holders(1)], has_power_loss=False
        )
        cluster.start_stopped_nodes()
        simulation.require_progress("one_survivor")
        assert simulation.durations["resume_after_one_survivor_s"] < 15
        simulation.require_full_stages()
