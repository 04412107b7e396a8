"""A rollback happens completely or leaves no trace, and does not stop training for long."""

from collections.abc import Iterator
from functools import partial

import pytest
from msgspec.structs import replace

from livestage.coordinator.errors import ConflictError
from livestage.coordinator.leader import sequencer
from livestage.coordinator.leader.rollbacks import MAX_PENDING_S
from livestage.coordinator.schema import Progress
from livestage.protocol.api import RevisionRequest, RollbackRequest
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.job import TensorSchema
from livestage.protocol.messages import ObjectKind, ReadRequest, ReadResponse, Vote
from livestage.protocol.nodes import WorkerConfig
from livestage.protocol.records import ControlKind, Rollback
from livestage.protocol.replication import BatchStored
from livestage.storage.step_records import decode_step_record
from livestage.storage.worker_disk import RECORD_DIRECTORY
from livestage.worker import record_store
from tests.coordinator.calls import call_method, wait_until
from tests.simulation import clients
from tests.simulation import cluster as cluster_module
from tests.simulation.network import LinkFault
from tests.simulation.node import DISK_BYTES_PER_S
from tests.simulation.restores import RollbackCommand
from tests.simulation.scenarios import resume_feed, stop_feed
from tests.simulation.settings import Settings
from tests.simulation.simulation import RESUME_LIMIT_S, Simulation, create_simulation
from tests.support.simulated_commands import send_request
from tests.support.simulation_settings import TWO_HOLDERS
from tests.support.trimmed_logs import request_trim


@pytest.fixture
def simulation() -> Iterator[Simulation]:
    with create_simulation(settings=Settings(max_pending_batches=16)) as simulation:
        simulation.warm_up()
        wait_until(simulation, lambda: simulation.history.head > 14)
        yield simulation


def get_state(simulation: Simulation):
    return simulation.cluster.get_leader().process.machine.node.leader.state


def cut_links(simulation: Simulation, senders: list[str], receivers: list[str]) -> LinkFault:
    fault = LinkFault(frozenset(senders), frozenset(receivers), loss_probability=1.0)
    return simulation.cluster.network.add_fault(fault)


def start_blocked_rollback(simulation: Simulation, ranges=()) -> tuple[RollbackCommand, LinkFault]:
    """Return once the rollback has its step, for which the votes of one holder are lost."""
    holder = simulation.cluster.get_holders(0)[-1].name
    fault = LinkFault(frozenset([holder]), None, lambda m: isinstance(m, Vote), loss_probability=1.0)
    simulation.cluster.network.add_fault(fault)
    command = RollbackCommand(simulation.cluster, 2, ranges)
    wait_until(simulation, lambda: get_state(simulation).get_pending_rollback())
    return command, fault


def list_retrained_digests(simulation: Simulation) -> list[bytes]:
    batches = simulation.history.batches.values()
    return [batch.batch_digest for batch in batches if batch.producer.startswith("retrain-")]


@pytest.mark.parametrize("ending", ["kill", "interrupt", "timeout"])
def test_cancelled_rollback_of_an_idle_job_leaves_no_trace(simulation: Simulation, ending: str) -> None:
    stop_feed(simulation)
    history, progress = simulation.history, get_state(simulation).progress
    head = history.head
    command, fault = start_blocked_rollback(simulation, ((3, 5),))
    {"kill": command.node.kill, "interrupt": command.interrupt_command, "timeout": lambda: None}[ending]()
    stall_s = wait_until(simulation, lambda: simulation.cluster.get_status().pending_rollback_version is None)
    assert stall_s < {"kill": 11, "interrupt": 1, "timeout": MAX_PENDING_S + 1}[ending]
    simulation.cluster.network.remove_fault(fault)
    simulation.scheduler.run_for(5)
    assert (history.head, len(history.batches), history.rollback_steps) == (head, head, {})
    assert progress.spike_baselines[0].sample_count > 10
    assert get_state(simulation).progress.spike_baselines == progress.spike_baselines
    resume_feed(simulation)
    simulation.require_progress("cancellation")
    simulation.finish()


@pytest.mark.parametrize("is_killed", [False, True])
def test_rollback_does_not_commit_after_its_command_ends_during_the_download(
    simulation: Simulation, is_killed: bool
) -> None:
    cluster = simulation.cluster
    command = RollbackCommand(cluster, 2, ((3, 5),))
    slow_holder = cluster.get_holders(0)[-1].name
    fault = cut_links(
        simulation, [command.node.name, *(node.name for node in cluster.workers)], [slow_holder]
    )
    fault.matches = lambda message: isinstance(message, ReadResponse)
    simulation.scheduler.run_for(3)
    command.node.kill() if is_killed else command.interrupt_command()
    simulation.scheduler.run_for(0.1)
    cluster.network.remove_fault(fault)
    simulation.scheduler.run_for(15)
    assert (cluster.get_status().pending_rollback_version, simulation.history.rollback_steps) == (None, {})


@pytest.mark.parametrize("is_stage_cut_off", [False, True])
def test_training_continues_while_holders_cannot_get_the_state(
    simulation: Simulation, is_stage_cut_off: bool
) -> None:
    cluster = simulation.cluster
    command, holders = RollbackCommand(cluster, 2), [node.name for node in cluster.get_holders(1)]
    if is_stage_cut_off:
        cut_links(simulation, [command.node.name], holders)
    else:
        fault = cut_links(simulation, [command.node.name, *holders], holders[-1:])
        fault.matches = lambda message: isinstance(message, ReadResponse)
    while command.result is None:
        assert simulation.scheduler.now < 120
        head = simulation.history.head
        wait_until(simulation, lambda head=head: simulation.history.head > head, timeout_s=2)
    assert holders[-1] in command.result.failure


def test_holder_without_a_link_to_the_command_gets_the_state_from_its_stage(simulation: Simulation) -> None:
    command = RollbackCommand(simulation.cluster, 2)
    cut_links(simulation, [command.node.name], [simulation.cluster.get_holders(0)[0].name])
    wait_until(simulation, lambda: command.result)
    assert command.result.step


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_last_learning_rate_applies_from_the_first_step_after_a_pause(
    simulation: Simulation, is_cancelled: bool
) -> None:
    send_request(simulation, "pause")
    simulation.scheduler.run_for(4)
    head = simulation.history.head
    command, fault = start_blocked_rollback(simulation)
    assert call_method(simulation, "apply_control", ControlKind.SCALE_LEARNING_RATE, 0.5).step == head + 1
    command.interrupt_command() if is_cancelled else simulation.cluster.network.remove_fault(fault)
    wait_until(simulation, lambda: command.result)
    simulation.scheduler.run_for(2)
    head = simulation.history.head
    call_method(simulation, "apply_control", ControlKind.SCALE_LEARNING_RATE, 0.01)
    send_request(simulation, "resume")
    wait_until(simulation, lambda: simulation.history.head > head + 4)
    commits = simulation.history.commits
    assert {commits[step].spec.learning_rate_scale for step in range(head + 1, head + 5)} == {0.01}


def test_leaders_retrain_every_batch_once_without_the_command_and_no_trim_deletes_one(
    simulation: Simulation,
) -> None:
    cluster, history = simulation.cluster, simulation.history
    wait_until(simulation, lambda: history.head > 70, timeout_s=60)
    stop_feed(simulation)
    send_request(simulation, "pause")
    command, fault = start_blocked_rollback(simulation, ((3, 12), (15, 50)))
    command.node.kill()
    cluster.network.remove_fault(fault)
    wait_until(simulation, lambda: cluster.get_status().retrain_batch_count == 46 - 16)
    assert "waits to be retrained" in request_trim(simulation, cluster.get_leader(), history.head).refusal
    error = call_method(simulation, "submit_batch", f"retrain-{history.head}", 17, b"batch", 1)
    assert isinstance(error, ConflictError)
    send_request(simulation, "resume")
    resume_feed(simulation)
    for batch_count in (20, 30):
        wait_until(simulation, lambda count=batch_count: len(list_retrained_digests(simulation)) >= count)
        cluster.kill_node(leader := cluster.get_leader(), is_power_loss=True)
        cluster.start_node(leader)
    simulation.finish()
    expected = [history.batches[step].batch_digest for step in (*range(3, 13), *range(15, 51))]
    assert list_retrained_digests(simulation) == expected


@pytest.mark.parametrize(("capacity", "expected_count"), [(6.5, 3), (1.5, 1)])
def test_retrained_batches_take_half_of_the_pending_bytes(
    monkeypatch: pytest.MonkeyPatch, capacity: float, expected_count: int
) -> None:
    """`MAX_PENDING_BYTES` is the size of `capacity` batches."""
    batch_bytes, counts = 20_000, []

    def record_queue_length() -> bool:
        state = get_state(simulation)
        counts.append(state.tail - state.head)
        return len(list_retrained_digests(simulation)) == 12

    monkeypatch.setattr(clients, "NORMAL_BATCH", clients.NORMAL_BATCH + bytes(batch_bytes))
    with create_simulation() as simulation:
        simulation.warm_up()
        wait_until(simulation, lambda: simulation.history.head > 14)
        stop_feed(simulation)
        wait_until(simulation, lambda: get_state(simulation).head == get_state(simulation).tail)
        monkeypatch.setattr(sequencer, "MAX_PENDING_BYTES", int(capacity * batch_bytes))
        RollbackCommand(simulation.cluster, 2, ((3, 14),))
        wait_until(simulation, record_queue_length, timeout_s=60)
    assert max(counts) == expected_count


def test_new_leader_commits_the_pending_rollback_of_an_idle_job(simulation: Simulation) -> None:
    stop_feed(simulation)
    head = simulation.history.head
    command, fault = start_blocked_rollback(simulation, ((3, 4),))
    resume_feed(simulation)
    simulation.scheduler.run_for(1)
    simulation.cluster.kill_node(simulation.cluster.get_leader())
    simulation.cluster.network.remove_fault(fault)
    wait_until(simulation, lambda: command.result)
    assert (command.result.step, command.result.last_skipped_step) == (head + 1, head + 1)
    simulation.cluster.start_stopped_nodes()
    simulation.finish()


@pytest.mark.parametrize("ranges", [((2, 3),), ((4, 3),), ((3, 5), (5, 6)), ((6, 7), (3, 4)), ((3, 1000),)])
def test_invalid_retrained_ranges_are_refused(simulation: Simulation, ranges) -> None:
    target = Rollback(2, simulation.cluster.reference.state_digests[2])
    result = call_method(simulation, "request_rollback", RollbackRequest(2, 1, 0, 0, ranges), target)
    assert isinstance(result, InvalidInputError)


def test_state_is_served_only_to_holders_of_its_stage(simulation: Simulation) -> None:
    cluster, readers = simulation.cluster, set()
    command, _ = start_blocked_rollback(simulation)
    request = ReadRequest(1, 1, ObjectKind.STATE, 2, 0, 64, cluster.reference.state_digests[2][1])

    def record_reader(sender: object, peer: str, response: ReadResponse) -> None:
        if response.request_id == 1 and response.payload:
            readers.add(peer)

    cluster.network.observers[ReadResponse] = record_reader
    for worker in cluster.workers:
        for server in (command.node, cluster.get_holders(1)[0]):
            server.receive(worker.name, request)
    simulation.scheduler.run_for(1)
    assert readers == set(simulation.history.get_holders(1))


def test_cancelled_rollback_keeps_the_skips_of_the_previous_one(simulation: Simulation) -> None:
    cluster, digests = simulation.cluster, simulation.cluster.reference.state_digests
    send_request(simulation, "pause")
    simulation.scheduler.run_for(10)
    RollbackCommand(cluster, 2)
    wait_until(simulation, lambda: get_state(simulation).get_pending_rollback())
    last_skipped_step = cluster.get_status().tail
    wait_until(simulation, lambda: cluster.get_status().rollbacks)
    status = cluster.get_status()
    assert status.head + 1 < last_skipped_step
    request = RollbackRequest(1, 1, status.last_rollback_id, 0)
    call_method(simulation, "request_rollback", request, Rollback(1, digests[1]))
    send_request(simulation, "resume")
    wait_until(simulation, lambda: simulation.history.head >= last_skipped_step)
    assert digests[last_skipped_step] == digests[status.rollbacks[0][0]]


def test_update_that_waits_behind_a_rollback_ends_with_its_command(simulation: Simulation) -> None:
    cluster = simulation.cluster
    command, fault = start_blocked_rollback(simulation)
    manifest = replace(cluster.manifest, config=replace(cluster.manifest.config, max_lag_steps=2), revision=1)
    while call_method(simulation, "propose_revision", RevisionRequest(manifest, 1, True)).waiting_workers:
        simulation.scheduler.run_for(0.1)
    simulation.scheduler.run_for(5)
    cluster.network.remove_fault(fault)
    simulation.scheduler.run_for(5)
    assert command.result.step and cluster.get_status().revision == 0


@pytest.mark.parametrize(("state_count", "is_refused"), [(2.5, True), (3.25, False)])
def test_consecutive_rollbacks_stay_within_max_disk_mb(
    monkeypatch: pytest.MonkeyPatch, state_count: float, is_refused: bool
) -> None:
    settings = Settings()
    max_bytes, peak_bytes = state_count * settings.shape.state_bytes, 0
    monkeypatch.setattr(cluster_module, "WorkerConfig", partial(WorkerConfig, max_disk_mb=max_bytes / 1e6))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        stop_feed(simulation)
        cluster = simulation.cluster

        def measure_disks() -> None:
            nonlocal peak_bytes
            for node in cluster.workers:
                sizes = (len(inode.durable_data) for _, inode in node.disk.iterate_durable_files())
                peak_bytes = max(peak_bytes, sum(sizes))
            simulation.scheduler.call_later(0.01, measure_disks)

        measure_disks()
        for version in (1, 2, 1):
            command = RollbackCommand(cluster, version)
            wait_until(simulation, lambda command=command: command.result)
            assert "max_disk_mb" in command.result.failure if is_refused else command.result.step
        resume_feed(simulation)
        simulation.require_progress("rollbacks")
        assert settings.shape.state_bytes < peak_bytes <= max_bytes


def start_loading_rollback(simulation: Simulation) -> tuple[RollbackCommand, LinkFault]:
    """Return once the rollback is stored. No holder gets its state."""
    command = RollbackCommand(simulation.cluster, 1)
    fault = cut_links(simulation, [command.node.name], [node.name for node in simulation.cluster.workers])
    wait_until(simulation, lambda: get_state(simulation).get_active_rollback())
    return command, fault


def test_update_during_the_download_cancels_the_rollback(simulation: Simulation) -> None:
    cluster = simulation.cluster
    command, fault = start_loading_rollback(simulation)
    manifest = replace(cluster.manifest, config=replace(cluster.manifest.config, max_lag_steps=2), revision=1)
    while not cluster.get_status().revision:
        call_method(simulation, "propose_revision", RevisionRequest(manifest, 1, True))
        simulation.scheduler.run_for(0.1)
    cluster.network.remove_fault(fault)
    wait_until(simulation, lambda: command.result)
    assert not command.result.step and "an update stored revision 1" in command.result.failure


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_remaining_retrained_batches_wait_for_the_result_of_a_further_rollback(
    simulation: Simulation, is_cancelled: bool
) -> None:
    cluster, history = simulation.cluster, simulation.history
    wait_until(simulation, lambda: history.head > 22)
    stop_feed(simulation)
    send_request(simulation, "pause")
    RollbackCommand(cluster, 2, ((3, 22),))
    wait_until(simulation, lambda: cluster.get_status().retrain_batch_count == 4)
    assert get_state(simulation).progress.spike_baselines == Progress().spike_baselines
    command, fault = start_loading_rollback(simulation)
    send_request(simulation, "resume")
    wait_until(simulation, lambda: get_state(simulation).head == history.head == len(history.batches))
    assert cluster.get_status().retrain_batch_count == 4
    manifest = replace(cluster.manifest, batch_schema={"inputs": TensorSchema("F32", ())}, revision=1)
    error = call_method(simulation, "propose_revision", RevisionRequest(manifest, 1, True))
    assert "may reject the 4 queued" in str(error)
    command.interrupt_command() if is_cancelled else cluster.network.remove_fault(fault)
    wait_until(simulation, lambda: command.result)
    simulation.scheduler.run_for(3)
    assert len(list_retrained_digests(simulation)) == (20 if is_cancelled else 16)


def test_empty_step_commits_only_after_a_majority_has_stored_its_batch(simulation: Simulation) -> None:
    stop_feed(simulation)
    fault = LinkFault(None, None, lambda message: isinstance(message, BatchStored), loss_probability=1.0)
    simulation.cluster.network.add_fault(fault)
    command = RollbackCommand(simulation.cluster, 2)
    wait_until(simulation, lambda: get_state(simulation).get_pending_rollback())
    simulation.scheduler.run_for(3)
    assert command.result is None
    simulation.cluster.network.remove_fault(fault)
    wait_until(simulation, lambda: command.result)
    assert command.result.step


def test_rollback_does_not_wait_for_the_running_call_of_a_slow_model() -> None:
    with create_simulation(settings=TWO_HOLDERS) as simulation:
        cluster, history = simulation.cluster, simulation.history
        simulation.warm_up()
        stop_feed(simulation)
        step = history.head + 1
        for node in cluster.get_holders(1):
            cluster.executors[node.name].forward_delay_s = 60
            node.process.machine.machine.session.stepper.last_compute_s = 60
        resume_feed(simulation)
        simulation.scheduler.run_for(2)
        command = RollbackCommand(cluster, 2)
        wait_until(simulation, lambda: command.result)
        assert command.result.step == step


def test_plan_counts_the_steps_that_rollbacks_discarded(simulation: Simulation) -> None:
    """The second rollback skips a queue. The third restores a step that the second discarded."""
    history = simulation.history

    def restore_version(version: int) -> None:
        command = RollbackCommand(simulation.cluster, version)
        wait_until(simulation, lambda: command.result)

    def train_steps() -> None:
        last_step = get_state(simulation).tail + 3
        wait_until(simulation, lambda: history.head >= last_step)

    restore_version(10)
    train_steps()
    version = history.head
    send_request(simulation, "pause")
    wait_until(simulation, lambda: get_state(simulation).tail > history.head + 4)
    restore_version(2)
    send_request(simulation, "resume")
    train_steps()
    restore_version(version)
    train_steps()
    update_counts = [0]
    for step in range(1, history.head + 1):
        spec = history.commits[step].spec
        if not spec.is_skipped:
            assert step - 1 - spec.full_plan.discarded_step_count == update_counts[-1]
        update_counts.append(
            update_counts[spec.rollback.version if spec.rollback else -1] + (not spec.is_skipped)
        )


def delay_rollback_records(simulation: Simulation, monkeypatch: pytest.MonkeyPatch, delay_s: float) -> None:
    """Make the write of a rollback's step record, which is a whole state, take `delay_s`."""
    write_record = record_store._WriteRecord.run

    def write_slow_record(task, file_system) -> int:
        if task.record.spec.rollback is not None:
            file_system.transferred_bytes += int(delay_s * DISK_BYTES_PER_S)
        return write_record(task, file_system)

    monkeypatch.setattr(record_store._WriteRecord, "run", write_slow_record)
    for node in simulation.cluster.workers:
        node.disk_slowdown = 1.01  # The simulator shortens the long waits of a node without a slowdown.


def test_paused_job_waits_for_disks_that_sync_the_state_slowly(
    simulation: Simulation, monkeypatch: pytest.MonkeyPatch
) -> None:
    delay_rollback_records(simulation, monkeypatch, MAX_PENDING_S + 15)
    send_request(simulation, "pause")
    simulation.scheduler.run_for(4)
    command = RollbackCommand(simulation.cluster, 2)
    assert wait_until(simulation, lambda: command.result, timeout_s=60) > MAX_PENDING_S
    assert command.result.step


def start_rollback_on_slow_disks(simulation: Simulation, monkeypatch: pytest.MonkeyPatch) -> int:
    """Return the head once the rollback is pending."""
    delay_rollback_records(simulation, monkeypatch, MAX_PENDING_S + 15)
    RollbackCommand(simulation.cluster, 2)
    wait_until(simulation, lambda: get_state(simulation).get_pending_rollback())
    return simulation.history.head


def test_cancelled_rollback_on_slow_disks_resumes_training_in_time(
    simulation: Simulation, monkeypatch: pytest.MonkeyPatch
) -> None:
    head = start_rollback_on_slow_disks(simulation, monkeypatch)
    assert wait_until(simulation, lambda: simulation.history.head > head, timeout_s=60) < RESUME_LIMIT_S


def test_late_write_of_a_cancelled_rollback_leaves_no_file(
    simulation: Simulation, monkeypatch: pytest.MonkeyPatch
) -> None:
    head = start_rollback_on_slow_disks(simulation, monkeypatch)
    wait_until(simulation, lambda: simulation.history.head > head, timeout_s=RESUME_LIMIT_S)
    stop_feed(simulation)
    simulation.scheduler.run_for(20)
    for node in simulation.cluster.workers:
        for name in node.disk.list_directory(RECORD_DIRECTORY):
            assert (
                decode_step_record(node.disk.read(f"{RECORD_DIRECTORY}/{name}"), name).spec.rollback is None
            )


@pytest.mark.xfail(strict=True, reason="the step record of a rollback is a third state on disk")
def test_rollback_works_with_each_max_disk_mb_that_a_worker_accepts(monkeypatch: pytest.MonkeyPatch) -> None:
    settings = Settings()
    max_disk_mb = 2.5 * settings.shape.state_bytes / 1e6
    monkeypatch.setattr(cluster_module, "WorkerConfig", partial(WorkerConfig, max_disk_mb=max_disk_mb))
    with create_simulation(settings=settings) as simulation:
        simulation.warm_up()
        command = RollbackCommand(simulation.cluster, 1)
        wait_until(simulation, lambda: command.result)
        assert command.result.step
