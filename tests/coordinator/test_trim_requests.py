"""The leader orders trims and rollbacks, and a trim reaches every coordinator."""

import msgspec
import pytest

from livestage.protocol.api import ProducerResponse, RollbackRequest
from livestage.protocol.records import Rollback
from livestage.protocol.replication import TrimRequest
from livestage.protocol.status import StorageStatus
from livestage.storage.files import write_file_atomically
from livestage.storage.log import LogReader
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.scenarios import stop_feed
from tests.simulation.simulation import create_simulation
from tests.support.trimmed_logs import request_trim


def run_race(rollback_delay_s: float, is_follower: bool) -> tuple[bool, bool]:
    """Return whether a trim behind step 3 was granted, and whether a rollback to step 2 began."""
    with create_simulation() as simulation:
        simulation.warm_up()
        wait_until(simulation, lambda: simulation.history.head > 3)
        stop_feed(simulation)
        leader = simulation.cluster.get_leader()
        target = Rollback(2, simulation.cluster.reference.state_digests[2])
        arguments = (RollbackRequest(2, 1, 0, 0), target, lambda result: None)
        simulation.scheduler.call_later(
            1 + rollback_delay_s, leader.process.machine.request_rollback, *arguments
        )
        simulation.scheduler.run_for(1)
        response = request_trim(simulation, get_followers(simulation)[0] if is_follower else leader, 3)
        simulation.scheduler.run_for(2)
        return response.refusal is None, simulation.cluster.get_status().pending_rollback_version == 2


@pytest.mark.parametrize("is_follower", [False, True])
def test_exactly_one_of_a_trim_and_a_rollback_behind_it_takes_effect(is_follower: bool) -> None:
    delays_s = [sign * 0.001 * 2**exponent for sign in (-1, 1) for exponent in range(9)]
    assert {run_race(delay_s, is_follower) for delay_s in delays_s} == {(True, False), (False, True)}


@pytest.mark.parametrize(("other_step", "expected_step"), [(1, 1), (2, 3), (3, 3), (4, 4)])
def test_withdrawal_keeps_the_base_step_that_another_trim_relies_on(
    other_step: int, expected_step: int
) -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        wait_until(simulation, lambda: simulation.history.head > 4)
        leader = simulation.cluster.get_leader().process.machine.node
        poll_request = get_followers(simulation)[0].process.machine.node.poll_trim_request
        requests = TrimRequest(1, 1), TrimRequest(2, 3), TrimRequest(3, other_step), TrimRequest(4, 0, 2)
        for request in requests:
            wait_until(simulation, lambda request=request: poll_request(request))
        assert leader.leader.state.settings.base_step == expected_step


@pytest.mark.xfail(strict=True, reason="only the granting leader knows that no other trim relies on the step")
def test_withdrawal_after_a_change_of_the_leader_restores_the_base_step() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        wait_until(simulation, lambda: simulation.history.head > 4)
        cluster, follower = simulation.cluster, get_followers(simulation)[0]
        assert request_trim(simulation, follower, 3).refusal is None
        cluster.kill_node(cluster.get_leader())
        wait_until(simulation, lambda: follower.process.machine.node.poll_trim_request(TrimRequest(2, 0, 1)))
        assert cluster.get_leader().process.machine.node.leader.state.settings.base_step == 0


def test_peers_copy_a_newer_base_once_they_run_and_have_the_space() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        cluster, step = simulation.cluster, 12 + simulation.settings.trim_margin_steps
        wait_until(simulation, lambda: simulation.history.head > step)
        stop_feed(simulation)
        header = msgspec.json.encode({"__metadata__": {"step": str(step)}})
        snapshot = len(header).to_bytes(8, "little") + header
        leader, (source, absent) = cluster.get_leader(), get_followers(simulation)
        cluster.kill_node(absent)
        leader.process.machine.context.storage = StorageStatus(free_bytes=cluster.manifest.state_bytes)
        assert request_trim(simulation, source, step).refusal is None
        write_file_atomically(source.disk, "log/base.safetensors", [snapshot])
        assert call_method(simulation, "trim_log", node=source) == 9
        cluster.start_node(absent)
        wait_until(simulation, lambda: LogReader(absent.disk).first_step == 9)
        assert not any(name.startswith("base") for name in leader.disk.list_directory("log"))
        leader.process.machine.context.storage = StorageStatus(free_bytes=1 << 30)
        wait_until(simulation, lambda: LogReader(leader.disk).first_step == 9)
        assert all(node.disk.read("log/base.safetensors") == snapshot for node in cluster.coordinators)


def test_cursor_outlasts_the_trim_of_its_batch_and_a_restart_of_all_coordinators() -> None:
    with create_simulation() as simulation:
        simulation.warm_up()
        cluster, steps = simulation.cluster, list[int]()
        simulation.batches.record_submission("other", 1, b"batch")
        cluster.get_leader().process.machine.submit_batch("other", 1, b"batch", 1, steps.append, cursor="a")
        wait_until(simulation, lambda: steps)
        step = steps[0] + 8 + simulation.settings.trim_margin_steps
        wait_until(simulation, lambda: simulation.history.head > step, 120)
        stop_feed(simulation)
        header = msgspec.json.encode({"__metadata__": {"step": str(step)}})
        leader = cluster.get_leader()
        assert request_trim(simulation, leader, step).refusal is None
        write_file_atomically(
            leader.disk, "log/base.safetensors", [len(header).to_bytes(8, "little"), header]
        )
        call_method(simulation, "trim_log")
        wait_until(
            simulation, lambda: all(LogReader(n.disk).first_step > steps[0] for n in cluster.coordinators)
        )
        for operation in (cluster.kill_node, cluster.start_node):
            for node in cluster.coordinators:
                operation(node)
        wait_until(simulation, cluster.get_leader)
        assert call_method(simulation, "get_producer", "other") == ProducerResponse(1, "a")
