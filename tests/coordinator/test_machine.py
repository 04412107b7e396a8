"""The coordinator's operator interface and timing, on the simulator."""

import json
from collections.abc import Iterator

import pytest
from msgspec.structs import replace

from livestage.coordinator.errors import (
    BackpressureError,
    NotLeaderError,
    SequenceConflictError,
)
from livestage.coordinator.log.pending_batches import PendingBatches
from livestage.coordinator.machine import Coordinator
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import BulkMessage, CommitRequest, CommitResponse, Role
from livestage.protocol.records import ControlKind
from livestage.protocol.status import JobState, WorkerStatus
from livestage.storage.files import write_file_atomically
from livestage.storage.log import LogReader
from livestage.storage.log_format import get_segment_path
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.executor import ModelShape
from tests.simulation.network import LinkFault
from tests.simulation.node import Node
from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation


@pytest.fixture
def simulation() -> Iterator[Simulation]:
    with create_simulation(1, Settings(server_count=9)) as simulation:
        simulation.warm_up()
        yield simulation


def get_worker_status(simulation: Simulation, node: Node) -> WorkerStatus:
    return next(worker for worker in simulation.cluster.get_status().workers if worker.name == node.name)


def count_copies(simulation: Simulation) -> int:
    return simulation.scheduler.coverage.get("copy_started", 0)


def count_log_entries(node: Node) -> int:
    return sum(1 for _ in LogReader(node.disk).iterate_entries())


def test_staggered_start_needs_no_copy() -> None:
    with create_simulation(1, Settings(server_count=9, holders_per_stage=5)) as simulation:
        cluster = simulation.cluster
        simulation.producers[0].submit_next_batch()
        for node in cluster.coordinators + cluster.workers:
            cluster.start_node(node)
            simulation.scheduler.run_for(0.8)
        simulation.require_progress("start")
        assert sorted(len(cluster.get_holders(stage)) for stage in (0, 1)) == [4, 5]
        assert count_copies(simulation) == 0


def test_resubmission_gets_its_original_step_from_the_log(simulation: Simulation) -> None:
    stop_feed(simulation)
    cluster = simulation.cluster
    payload = simulation.batches.get_payload(2)
    cluster.kill_node(cluster.get_leader())
    wait_until(simulation, cluster.get_leader)
    cluster.get_leader().process.machine.node.log.records.pop(2)
    assert call_method(simulation, "submit_batch", "p0", 2, payload, 1) == 2
    assert isinstance(call_method(simulation, "submit_batch", "p0", 2, b"other", 1), SequenceConflictError)
    error = call_method(simulation, "submit_batch", "p0", 1000, b"other", 1)
    assert (
        error.last_sequence
        == call_method(simulation, "get_producer_sequence", "p0")
        == simulation.history.head
    )


def test_bad_requests_get_typed_errors(simulation: Simulation) -> None:
    error = call_method(simulation, "submit_batch", "p9", 1, b"batch", 1, node=get_followers(simulation)[0])
    assert isinstance(error, NotLeaderError) and error.leader == simulation.history.leader
    for method, *arguments in (
        ("submit_batch", "p9", 0, b"batch", 1),
        ("submit_batch", "", 1, b"batch", 1),
        ("drain_workers", ["absent"], 10.0, False),
        ("drain_workers", ["w0"], float("nan"), False),
        ("apply_control", ControlKind.SCALE_LEARNING_RATE, -1.0),
        ("recover_stages", [2]),
        ("revoke_names", ["c0"]),
        ("read_commits", 0, 1),
    ):
        assert isinstance(call_method(simulation, method, *arguments), InvalidInputError), method


def test_full_queue_gives_backpressure(simulation: Simulation) -> None:
    stop_feed(simulation)
    machine: Coordinator = simulation.cluster.get_leader().process.machine
    context, results = machine.node.leader.context, []
    context.config = replace(context.config, max_pending_batches=3)
    for sequence in range(1, 5):
        machine.submit_batch("burst", sequence, b"batch", 1, results.append)
    assert [type(result) for result in results] == [BackpressureError]


def test_controls_take_effect_at_the_stated_step(simulation: Simulation) -> None:
    simulation.cluster.history.commit_listeners.clear()  # The checkers know only their own commands.
    pause = call_method(simulation, "apply_control", ControlKind.PAUSE, None)
    scale = call_method(simulation, "apply_control", ControlKind.SCALE_LEARNING_RATE, 0.5)
    simulation.scheduler.run_for(5)
    assert (simulation.cluster.get_status().state, simulation.history.head) == (
        JobState.PAUSED,
        pause.step - 1,
    )
    resume = call_method(simulation, "apply_control", ControlKind.RESUME, None)
    wait_until(simulation, lambda: simulation.history.head > pause.step + 1)
    records = call_method(simulation, "read_commits", pause.step - 1, pause.step + 1)
    assert [record.spec.learning_rate_scale for record in records] == [1.0, 0.5, 0.5]
    assert [record.controls for record in records] == [(), (pause, scale, resume), ()]


@pytest.mark.parametrize(("fault", "limit_s"), [("kill", 1.3), ("pause", 1.3), ("resign", 0.25)])
def test_failover_time(simulation: Simulation, fault: str, limit_s: float) -> None:
    leader, term = simulation.cluster.get_leader(), simulation.history.term
    if fault == "resign":
        leader.process.machine.resign(lambda: None)
    elif fault == "pause":
        leader.process.pause()
    else:
        simulation.cluster.kill_node(leader)
    assert wait_until(simulation, lambda: simulation.history.term > term) < limit_s
    simulation.require_progress("failover")
    assert simulation.history.term == term + 1


def test_paused_followers_cause_no_failover(simulation: Simulation) -> None:
    term = simulation.history.term
    for node in simulation.cluster.coordinators:
        node.process.pause()
    simulation.scheduler.run_for(5)
    for node in [*get_followers(simulation), *simulation.cluster.coordinators]:
        node.process.resume()
    simulation.require_progress("pause")
    assert simulation.history.term == term
    assert "holder_demoted_for_silence" not in simulation.scheduler.coverage


def test_scrub_repairs_an_old_segment_and_reports_it(simulation: Simulation) -> None:
    simulation.scheduler.run_for(10)
    stop_feed(simulation)
    node, path = get_followers(simulation)[0], "log/000000000001.segment"
    intact = bytes(node.disk.read(path))
    node.disk.write(path, 10, [bytes(len(intact) // 2)])
    wait_until(simulation, lambda: node.disk.read(path) == intact, 40)
    assert any(node.name in incident.message for incident in simulation.cluster.get_status().incidents)


def test_empty_disk_gets_the_base_snapshot_of_a_trimmed_log(simulation: Simulation) -> None:
    step = 12 + simulation.settings.trim_margin_steps
    wait_until(simulation, lambda: simulation.history.head > step + 8)
    stop_feed(simulation)
    cluster, header = simulation.cluster, json.dumps({"__metadata__": {"step": str(step)}}).encode()
    snapshot = len(header).to_bytes(8, "little") + header + simulation.random.randbytes(5 << 20)
    for node in cluster.coordinators:
        write_file_atomically(node.disk, "log/base.safetensors", [snapshot])
        assert call_method(simulation, "trim_log", node=node) == 9
    node = get_followers(simulation)[0]
    cluster.replace_disk(node)
    cluster.start_node(node)
    simulation.scheduler.run_for(5)
    assert node.disk.read("log/base.safetensors") == snapshot
    assert count_log_entries(node) == simulation.history.head - 8


def test_drain_dry_run_release_and_uncordon(simulation: Simulation) -> None:
    holders = simulation.cluster.get_holders(0)
    statuses = call_method(simulation, "drain_workers", [node.name for node in holders], 0.0, True)
    assert all("deadline" in status.risk for status in statuses)
    assert not any(worker.is_draining for worker in simulation.cluster.get_status().workers)
    call_method(simulation, "drain_workers", [holders[0].name], 60.0, False)
    wait_until(simulation, lambda: get_worker_status(simulation, holders[0]).role is Role.RELEASED, 1.0)
    simulation.require_full_stages()
    assert get_worker_status(simulation, holders[0]).role is Role.RELEASED
    call_method(simulation, "uncordon_workers", [holders[0].name])
    assert get_worker_status(simulation, holders[0]).role is Role.SPARE


def test_rolling_restart_and_link_drops_need_no_copy() -> None:
    with create_simulation(1, Settings(server_count=9, retained_record_bytes=8 << 20)) as simulation:
        simulation.warm_up()
        cluster = simulation.cluster
        for node in cluster.get_holders(0):
            node.process.machine.start_drain(60.0)
            wait_until(simulation, lambda node=node: node.process is None, 2.0)
            simulation.scheduler.run_for(18)
            cluster.start_node(node)
            wait_until(simulation, lambda node=node: node in simulation.get_running_holders(0), 6.0)
            node.process.pause()
            simulation.scheduler.run_for(12)
            node.process.resume()
            wait_until(simulation, lambda node=node: node in cluster.get_holders(0), 6.0)
        assert not any(migration.chunk_bytes for migration in cluster.get_status().migrations)
        assert simulation.scheduler.coverage["learner_added"] == 6


def test_learner_without_progress_is_replaced_and_reported(simulation: Simulation) -> None:
    cluster = simulation.cluster
    leaver, *_ = cluster.get_holders(0)
    spares = [node for node in cluster.workers if get_worker_status(simulation, node).role is Role.SPARE]
    for node in spares[1:]:
        cluster.kill_node(node)
    names = frozenset([spares[0].name])
    cluster.network.add_fault(LinkFault(None, names, lambda message: isinstance(message, BulkMessage), 1.0))
    simulation.scheduler.run_for(4)
    call_method(simulation, "drain_workers", [leaver.name], 60.0, False)
    wait_until(simulation, lambda: "no progress" in str(get_worker_status(simulation, spares[0]).problem), 70)
    assert get_worker_status(simulation, spares[0]).role is Role.SPARE
    cluster.start_node(spares[1])
    wait_until(simulation, lambda: spares[1] in cluster.get_holders(0), 10)


@pytest.mark.parametrize(("compute_s", "is_throttled"), [(0.02, False), (0.4, True)])
@pytest.mark.parametrize("is_drain", [False, True])
def test_throttle_lets_a_slow_learner_converge(compute_s: float, is_throttled: bool, is_drain: bool) -> None:
    settings = Settings(
        shape=ModelShape(1, 8, False, 2048, compute_s, 0),
        server_count=3 if is_drain else 4,
        holders_per_stage=2 if is_drain else 3,
        step_period_s=0.1 if is_throttled else 1.0,
        link_bytes_per_s=(3e4,),
        retained_record_bytes=8 << 20,
    )
    with create_simulation(1, settings) as simulation:
        simulation.warm_up()
        leaver, *_ = holders = simulation.cluster.get_holders(0)
        spare = next(node for node in simulation.cluster.workers if node not in holders)
        spare.compute_slowdown = 1.15
        if is_drain:
            call_method(simulation, "drain_workers", [leaver.name], 100.0, False)
            wait_until(simulation, lambda: leaver not in simulation.cluster.get_holders(0), 100.0)
        else:
            simulation.cluster.kill_node(leaver)
            wait_until(simulation, lambda: spare in simulation.cluster.get_holders(0), 150.0)
        assert ("throttle_changed" in simulation.scheduler.coverage) is is_throttled
        simulation.scheduler.run_for(2)
        assert simulation.cluster.get_status().throttle_s == 0


def test_revoked_worker_is_replaced_under_the_next_leader_too(simulation: Simulation) -> None:
    cluster = simulation.cluster
    revoked, other, _ = cluster.get_holders(0)
    assert call_method(simulation, "revoke_names", [revoked.name]) is None
    cluster.kill_node(cluster.get_leader())
    wait_until(simulation, lambda: revoked not in cluster.get_holders(0), 10)
    assert other.process.machine.machine.view.revoked == (revoked.name,)


def test_revoked_worker_does_not_count_as_registered(simulation: Simulation) -> None:
    cluster = simulation.cluster
    names = [worker.name for worker in cluster.get_status().workers if worker.stage is None]
    revoked = cluster.get_holders(0)[0]
    assert call_method(simulation, "revoke_names", [*names, revoked.name]) is None
    wait_until(simulation, lambda: revoked not in cluster.get_holders(0), 10)
    kinds = {condition.kind.value for condition in cluster.get_status().conditions}
    assert kinds & {"fleet_too_small", "low_redundancy"} == {"fleet_too_small"}


def test_restarted_coordinator_refuses_a_revoked_worker_before_it_hears_a_peer(
    simulation: Simulation, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = simulation.cluster
    revoked, other, _ = cluster.get_holders(0)
    assert call_method(simulation, "revoke_names", [revoked.name]) is None
    for node in cluster.coordinators:
        cluster.kill_node(node)
    cluster.start_node(node)
    simulation.scheduler.run_for(2)
    sent: list[tuple[str, object]] = []
    monkeypatch.setattr(node.process, "send", lambda peer, message: sent.append((peer, message)))
    for worker in (revoked, other):
        node.process.machine.handle_message(worker.name, CommitRequest(stage=0, first_step=1, last_step=1))
    assert [peer for peer, message in sent if isinstance(message, CommitResponse)] == [other.name]


def test_single_coordinator_rewrites_a_torn_entry_from_its_pending_batch(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(PendingBatches, "discard_batches", lambda self, step: None)
    with create_simulation(1, Settings(server_count=9, coordinator_count=1)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        cluster, head = simulation.cluster, simulation.history.head
        (node,) = cluster.coordinators
        batch, path = bytes(LogReader(node.disk).read_entry(head).batch), get_segment_path("log", head)
        cluster.kill_node(node)
        node.disk.write(path, bytes(node.disk.read(path)).rindex(batch), [bytes([batch[0] ^ 1])])
        node.sync_s = 0.2  # Ticks then precede the start of the term.
        cluster.start_node(node)
        simulation.scheduler.run_for(10)
        assert bytes(LogReader(node.disk).read_entry(head).batch) == batch


@pytest.mark.parametrize("steps_before_head", [0, 1])
def test_single_coordinator_continues_its_log_past_a_damaged_batch(steps_before_head: int) -> None:
    with create_simulation(1, Settings(server_count=9, coordinator_count=1)) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        simulation.scheduler.run_for(2)
        cluster, head = simulation.cluster, simulation.history.head
        (node,) = cluster.coordinators
        step = head - steps_before_head
        batch = bytes(LogReader(node.disk).read_entry(step).batch)
        cluster.kill_node(node)
        path = get_segment_path("log", step)
        offset = bytes(node.disk.read(path)).rindex(batch)
        node.disk.write(path, offset, [bytes([batch[0] ^ 1])])
        cluster.start_node(node)
        simulation.scheduler.run_for(5)
        resume_feed(simulation)
        wait_until(simulation, lambda: node.process.machine.node.log.last_step > head)
        assert any(f"step {step}" in incident.message for incident in cluster.get_status().incidents)
        node.disk.write(path, offset, [batch[:1]])
        assert count_log_entries(node) > head
