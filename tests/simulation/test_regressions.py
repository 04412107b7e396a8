"""Each bug that the simulator found, as a directed scenario. journal/simulation.md has the causes."""

import errno
import math
from dataclasses import replace

import msgspec
import pytest

from livestage.protocol.messages import Direction, Message, ReadResponse, StreamPayload
from livestage.protocol.records import Reduction
from livestage.storage import log_format
from livestage.transfer.pins import MAX_PINNED_VERSIONS
from livestage.worker import checkpoint_schedule
from tests.simulation.executor import NON_FINITE_BATCH, ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.operations import Operations
from tests.simulation.profiles import destroy_all_but
from tests.simulation.resources import check_resources
from tests.simulation.scenarios import resume_feed, stop_feed, wait_for_setup
from tests.simulation.settings import SLOW_COPIES, Settings
from tests.simulation.simulation import Simulation, create_simulation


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


@pytest.mark.parametrize("is_planned", [False, True])
def test_pins_of_exports_do_not_block_a_copy(is_planned: bool) -> None:
    with create_simulation(settings=Settings(server_count=5, holders_per_stage=2)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        for _ in range(MAX_PINNED_VERSIONS):
            client = simulation.start_export()
            wait_for_setup(simulation, lambda client=client: client.exporter.received_bytes, "a download")
            client.node.kill()
            simulation.require_progress("export")
        node, head = cluster.get_holders(0)[0], simulation.history.head
        if is_planned:
            Operations(simulation).drain_worker(node, 60, is_signal=True)
        else:
            cluster.kill_node(node)
        simulation.scheduler.run_for(5)
        assert node.process is None
        assert simulation.history.head > head + 1


def test_draining_holder_stays_while_a_lost_adjacent_stage_needs_its_outputs() -> None:
    with create_simulation(settings=Settings(server_count=6)) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        lagging, leaver, head = cluster.get_holders(0)[-1], cluster.get_holders(1)[0], history.head
        cluster.kill_node(lagging)
        wait_for_setup(simulation, lambda: history.head >= head + 3, "a lag")
        destroy_all_but(simulation, [lagging, leaver], has_power_loss=False)
        lagging.compute_slowdown = 1000
        cluster.start_stopped_nodes()
        Operations(simulation).drain_worker(leaver, 60, is_signal=False)
        simulation.scheduler.run_for(3)
        lagging.compute_slowdown = 1
        simulation.require_progress("one_survivor")


def test_exports_yield_to_the_copy_that_commits_wait_for() -> None:
    with create_simulation(settings=replace(SLOW_COPIES, server_count=5, holders_per_stage=2)) as simulation:
        simulation.warm_up()
        clients = [simulation.start_export() for _ in range(2)]
        simulation.scheduler.run_for(0.7)
        simulation.cluster.kill_node(simulation.cluster.get_holders(0)[0])
        simulation.require_progress("one_fault")
        assert simulation.durations["resume_after_one_fault_s"] < 16
        simulation.finish()
        assert [client.exporter.error for client in clients] == [None, None]


def test_fleet_restarts_after_the_log_is_trimmed() -> None:
    assert log_format.TRIM_MARGIN_STEPS > 2 * checkpoint_schedule.MAX_REPLAY_STEPS
    with create_simulation(
        settings=Settings(checkpoint_interval_steps=20, steps_per_segment=4)
    ) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(35)
        log = simulation.cluster.get_leader().process.machine.node.log
        assert simulation.scheduler.run_until(lambda: log.last_step == simulation.history.head, 1, 0.001)
        Operations(simulation).perform_log_trim()
        simulation.scheduler.run_for(1)
        assert simulation.cluster.get_leader().process.machine.get_first_log_step() > 1
        simulation.faults.inject_fleet_power_loss()
        simulation.require_progress("faults")


def test_returning_holder_catches_up_with_a_saturated_stage() -> None:
    shape = ModelShape(1, 3, False, 64, 0.5, 0)
    settings = Settings(shape, 4, holders_per_stage=4, step_period_s=0.05, max_pending_batches=4)
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        simulation.cluster.kill_node(simulation.cluster.get_holders(0)[0])
        simulation.scheduler.run_for(4)
        simulation.cluster.start_stopped_nodes()
        simulation.require_full_stages()


@pytest.mark.parametrize("failing_file", ["checkpoint", "record"])
def test_transient_read_error_does_not_lose_the_only_copy(failing_file: str) -> None:
    with create_simulation(settings=Settings(checkpoint_interval_steps=1000)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        simulation.scheduler.run_for(6)
        node = cluster.get_holders(0)[0]
        destroy_all_but(simulation, [node, *cluster.get_holders(1)], has_power_loss=True)
        cluster.start_stopped_nodes()
        read_file, recovery_s = node.disk.read, simulation.scheduler.now + 4

        def fail_read(path: str, *arguments: int) -> memoryview:
            if path.endswith(failing_file) and simulation.scheduler.now < recovery_s:
                raise OSError(errno.EMFILE, "Too many open files")
            return read_file(path, *arguments)

        node.disk.read = fail_read
        simulation.require_progress("one_survivor")


def test_flipped_bit_inside_a_nan_does_not_reach_a_step_record() -> None:
    def flip_nan_bit(message: StreamPayload) -> StreamPayload:
        fault.matches = lambda message: False
        return msgspec.structs.replace(message, payload=memoryview(b"\1" + bytes(message.payload[1:])))

    def is_nan_total(message: Message) -> bool:
        is_forward = isinstance(message, StreamPayload) and message.direction is Direction.FORWARD
        return is_forward and message.payload[:8] == Reduction(math.nan).encode()[:8]

    with create_simulation(settings=Settings(server_count=4, holders_per_stage=2)) as simulation:
        simulation.warm_up()
        fault = simulation.cluster.network.add_fault(LinkFault(matches=is_nan_total, transform=flip_nan_bit))
        simulation.producers[0].next_kind = NON_FINITE_BATCH
        simulation.require_progress("faults")
        assert fault.matches is not is_nan_total


def test_new_leader_does_not_promote_a_learner_that_receives_nothing() -> None:
    with create_simulation(settings=replace(SLOW_COPIES, server_count=5, holders_per_stage=2)) as simulation:
        simulation.warm_up()
        simulation.scheduler.run_for(0.7)
        names = frozenset([simulation.cluster.get_holders(0)[0].name])
        simulation.cluster.network.add_fault(LinkFault(None, names, loss_probability=1.0))
        simulation.require_progress("one_fault")
        assert simulation.scheduler.coverage["copy_started"] == 1


def test_disk_error_of_an_abandoned_copy_ends_with_the_catch_up() -> None:
    with create_simulation(settings=Settings(server_count=6, checkpoint_interval_steps=1000)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        node = cluster.get_holders(0)[0]
        cluster.kill_node(node)
        simulation.scheduler.run_for(15)
        node.disk.is_full = True
        cluster.start_node(node)
        wait_for_setup(simulation, lambda: simulation.scheduler.coverage["copy_started"], "a copy")
        simulation.scheduler.run_for(0.3)
        node.disk.is_full = False
        simulation.require_full_stages()
        simulation.scheduler.run_for(1)
        assert simulation.scheduler.coverage["copy_finished"] == 0
        assert [worker.problem for worker in cluster.get_status().workers] == [None] * 6


def test_promoted_learner_is_not_demoted_by_the_next_commit() -> None:
    shape = ModelShape(1, 24, True, 32, 1.6, 0)
    settings = Settings(shape, 4, max_lag_steps=1, step_period_s=2.0, link_bytes_per_s=(1e5,))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        node = simulation.cluster.get_holders(0)[0]
        Operations(simulation).drain_worker(node, 0, is_signal=False)
        simulation.scheduler.run_for(40)
        assert len(simulation.get_running_holders(0)) == 3
        assert simulation.scheduler.coverage["holder_demoted_for_lag"] == 0


@pytest.mark.parametrize("survivor_index", range(4))
def test_only_survivor_keeps_its_stage_while_the_others_seem_live(survivor_index: int) -> None:
    with create_simulation(settings=Settings(server_count=8, holders_per_stage=4)) as simulation:
        cluster = simulation.cluster
        simulation.warm_up()
        stop_feed(simulation)
        first_holders, second_holders = cluster.get_holders(0), cluster.get_holders(1)
        for node in first_holders[1:]:
            cluster.replace_disk(node)
        simulation.scheduler.run_for(0.6)
        for node in second_holders[:survivor_index] + second_holders[survivor_index + 1 :]:
            cluster.replace_disk(node)
        simulation.scheduler.run_for(3)
        cluster.start_stopped_nodes()
        resume_feed(simulation)
        simulation.require_progress("one_survivor")
