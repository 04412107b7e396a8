"""A coordinator leads, counts and serves only with the log and the queue that its store describes."""

import errno
from collections.abc import Iterator
from unittest.mock import Mock

import pytest

from livestage.coordinator.consensus.lineage import MAX_ENDED_TERMS, Lineage
from livestage.coordinator.consensus.peers import WORKER_TIMEOUT_S
from livestage.coordinator.errors import SequenceConflictError, UnavailableError
from livestage.coordinator.health import _check_coordinators
from livestage.coordinator.readiness import STALLED_DISK_PROBLEM
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.health import ConditionKind
from livestage.protocol.messages import Heartbeat
from livestage.protocol.records import ControlKind
from livestage.storage.log import LOG_DIRECTORY
from livestage.storage.log_pending import list_pending_batches, write_pending_batch
from livestage.storage.store_copy_file import STORE_COPY_FILES
from livestage.worker import witness_keeper
from tests.coordinator.calls import call_method, get_followers, wait_until
from tests.simulation.executor import NORMAL_BATCH
from tests.simulation.node import Node
from tests.simulation.settings import Settings
from tests.simulation.simulation import create_simulation
from tests.support.simulated_faults import drop_messages
from tests.support.simulated_rollbacks import assert_refusal, start_job
from tests.support.stopped_fleet import StoppedFleet


@pytest.fixture
def fleet() -> Iterator[StoppedFleet]:
    with create_simulation(0, Settings(server_count=8, holders_per_stage=2)) as simulation:
        yield StoppedFleet(simulation)


def assert_log_is_withheld(fleet: StoppedFleet, node: Node) -> None:
    assert "history carry-over" in node.process.machine.node.find_refusal()
    assert isinstance(call_method(fleet.simulation, "read_commits", 1, 1, node=node), UnavailableError)


@pytest.mark.parametrize("image", ["empty", "old"])
def test_coordinators_without_the_log_do_not_lead_with_a_current_store(
    fleet: StoppedFleet, image: str
) -> None:
    *others, last = fleet.cluster.coordinators
    fleet.boot_nodes(fleet.cluster.workers, "current")
    fleet.boot_nodes(fleet.cluster.coordinators, image)
    for _ in range(2):  # After the restart, their copies of the store are current too.
        fleet.simulation.scheduler.run_for(15)
        assert_refusal(fleet.simulation, "acknowledged data is missing.*no live coordinator has step")
        fleet.stop_nodes(fleet.cluster.coordinators)
        fleet.cluster.start_stopped_nodes()
    fleet.boot_nodes([last], "current")
    fleet.assert_one_history(fleet.head + 1)
    assert all(node.process.machine.node.log.first_step == 1 for node in others)


@pytest.mark.parametrize(("image", "log_count"), [("old", 3), ("old", 1), ("empty", 3)])
def test_choice_is_refused_with_a_remedy_if_a_log_is_newer_than_the_store(
    fleet: StoppedFleet, image: str, log_count: int
) -> None:
    coordinators = fleet.cluster.coordinators
    current_disks = {node: node.disk.copy_durable() for node in coordinators[-log_count:]}
    fleet.boot_nodes(coordinators, image, restores_store=True, duration_s=0)
    fleet.stop_nodes(coordinators)
    for node, disk in current_disks.items():
        paths = [path for path in disk.directories if path.split("/")[0] == LOG_DIRECTORY]
        node.disk.directories.update({path: disk.directories[path] for path in paths})
    fleet.cluster.start_stopped_nodes()
    fleet.simulation.scheduler.run_for(10)
    error = call_method(fleet.simulation, "choose_own_history", node=coordinators[0])
    assert isinstance(error, InvalidInputError)
    assert f"{coordinators[-1].name} has step {fleet.head}" in str(error) and "livestage replay" in str(error)
    for machine in fleet.list_machines():
        summary = machine.node.summarize_history()
        assert summary.is_behind_log and "livestage replay" in summary.problem
        assert not machine.node.copy.pending_abandoned_terms


def stop_with_a_queued_batch(fleet: StoppedFleet) -> int:
    simulation, cluster = fleet.simulation, fleet.cluster
    fleet.boot_nodes(cluster.coordinators + cluster.workers, "current")
    fleet.get_leader()
    fleet.stop_nodes(cluster.workers)
    step = fleet.submit_batch("queued")
    simulation.scheduler.run_for(2)
    fleet.stop_nodes(cluster.coordinators)
    return step


@pytest.mark.parametrize("is_damaged", [False, True])
def test_lost_queue_needs_a_choice_and_a_damaged_batch_only_its_producer(
    fleet: StoppedFleet, is_damaged: bool
) -> None:
    simulation, cluster = fleet.simulation, fleet.cluster
    step = stop_with_a_queued_batch(fleet)
    for node in cluster.coordinators:
        for _, _, path in list_pending_batches(node.disk):
            node.disk.truncate(path, 1) if is_damaged else node.disk.delete(path)
    cluster.start_stopped_nodes()
    simulation.scheduler.run_for(10)
    if not is_damaged:
        assert_refusal(simulation, f"no live coordinator has step {step}.*history show")
        assert call_method(simulation, "choose_own_history", node=cluster.coordinators[0]) is None
    assert fleet.commit_batch("queued") == step


@pytest.mark.parametrize("size_change", [-1, 1])
def test_producer_replaces_a_damaged_batch_after_several_starts(
    fleet: StoppedFleet, size_change: int
) -> None:
    simulation, cluster = fleet.simulation, fleet.cluster
    step = stop_with_a_queued_batch(fleet)
    for node in cluster.coordinators:
        _, _, path = max(list_pending_batches(node.disk))
        node.disk.truncate(path, 0)
        node.disk.write(path, 0, [bytes(len(NORMAL_BATCH) + size_change)])
        node.disk.sync_file(path)
    cluster.start_stopped_nodes()
    simulation.scheduler.run_for(10)
    fleet.stop_nodes(cluster.coordinators)
    cluster.start_stopped_nodes()
    assert fleet.commit_batch("queued") == step
    simulation.scheduler.run_for(5)
    assert not any(list_pending_batches(node.disk) for node in cluster.coordinators)


def test_torn_batch_is_no_evidence_of_another_batch_and_is_deleted(fleet: StoppedFleet) -> None:
    simulation, cluster = fleet.simulation, fleet.cluster
    step = stop_with_a_queued_batch(fleet)
    for node in cluster.coordinators:
        node.disk.delete(max(list_pending_batches(node.disk))[2])
        write_pending_batch(node.disk, step, bytes(32), b"torn")
    cluster.start_stopped_nodes()
    simulation.scheduler.run_for(10)
    assert_refusal(simulation, f"no live coordinator has step {step}")
    assert call_method(simulation, "choose_own_history", node=cluster.coordinators[0]) is None
    assert fleet.commit_batch("queued") == step
    simulation.scheduler.run_for(5)
    assert not any(list_pending_batches(node.disk) for node in cluster.coordinators)


def test_second_history_is_a_conflict_after_many_terms(fleet: StoppedFleet) -> None:
    nodes = fleet.cluster.coordinators + fleet.cluster.workers
    fleet.boot_nodes(nodes, "current")
    fleet.run_elections(MAX_ENDED_TERMS + 4)
    fleet.commit_batch("first")
    fleet.simulation.scheduler.run_for(2)
    fleet.stop_nodes(nodes)
    fleet.save_images("current")
    fleet.fork_history("old")
    assert_refusal(fleet.simulation, "acknowledged data is missing")


def test_abandoned_coordinator_serves_no_record_after_many_terms(fleet: StoppedFleet) -> None:
    abandoned = fleet.fork_history("old")
    assert call_method(fleet.simulation, "choose_own_history", node=fleet.cluster.coordinators[0]) is None
    fleet.stop_nodes([abandoned])
    fleet.run_elections(MAX_ENDED_TERMS + 4)
    fleet.cluster.start_node(abandoned)
    fleet.simulation.scheduler.run_for(10)
    assert_log_is_withheld(fleet, abandoned)


def test_status_names_an_abandoned_coordinator_instead_of_a_refill(fleet: StoppedFleet) -> None:
    abandoned = fleet.fork_history("old")
    assert call_method(fleet.simulation, "choose_own_history", node=fleet.cluster.coordinators[0]) is None
    fleet.simulation.scheduler.run_for(10)
    conditions = [item for item in fleet.get_status().conditions if abandoned.name in item.message]
    assert [item.kind for item in conditions] == [ConditionKind.COORDINATOR_DISK_PROBLEM]
    assert "another history" in conditions[0].message and "carry-over" in conditions[0].advice


def test_running_coordinator_serves_no_record_once_it_is_abandoned(fleet: StoppedFleet) -> None:
    assert call_method(fleet.simulation, "choose_own_history", node=fleet.fork_history("old")) is None
    fleet.simulation.scheduler.run_for(10)
    assert_log_is_withheld(fleet, fleet.cluster.coordinators[0])


@pytest.mark.parametrize("further_step_count", [0, 3, 12])
def test_log_of_another_history_is_detected_without_its_copy_of_the_store(
    fleet: StoppedFleet, further_step_count: int
) -> None:
    """The log ends after the store's records, among them, or before them."""
    abandoned = fleet.fork_history("old")
    assert call_method(fleet.simulation, "choose_own_history", node=fleet.cluster.coordinators[0]) is None
    fleet.stop_nodes([abandoned])
    step = fleet.commit_batch("next")
    while step < fleet.head + further_step_count:
        step = fleet.commit_batch(f"after {step}")
    for name in STORE_COPY_FILES:
        abandoned.disk.delete(name)
    fleet.cluster.start_node(abandoned)
    fleet.simulation.scheduler.run_for(10)
    assert_log_is_withheld(fleet, abandoned)
    assert not abandoned.process.machine.node.peers.own_heartbeat.is_copy_counted
    fleet.boot_nodes([abandoned], "empty")
    fleet.assert_one_history(step + 1)


def test_emptied_coordinator_refills_only_from_its_own_history(fleet: StoppedFleet) -> None:
    fleet.fork_history("old")
    source, emptied, _ = fleet.cluster.coordinators
    expected_hash = source.process.machine.node.log.last_hash
    fleet.stop_nodes([source])
    fleet.boot_nodes([emptied], "empty")
    assert emptied.process.machine.node.log.last_step == 0
    fleet.cluster.start_node(source)
    fleet.simulation.scheduler.run_for(3)
    assert emptied.process.machine.node.log.last_hash == expected_hash


def test_restored_coordinator_counts_although_its_reads_of_the_store_never_return() -> None:
    with start_job() as (simulation, _):
        cluster, (restored, other) = simulation.cluster, get_followers(simulation)
        image, execute = restored.disk.copy_durable(), cluster.store.execute
        simulation.require_progress("start")
        cluster.replace_disk(restored, image)
        cluster.store.execute = lambda process, *arguments: (
            process.node is restored or execute(process, *arguments)
        )
        cluster.start_node(restored)
        simulation.scheduler.run_for(10)
        cluster.kill_node(other)
        simulation.require_progress("restore")


def restore_all_coordinators(fleet: StoppedFleet) -> None:
    fleet.stop_nodes(fleet.cluster.coordinators + fleet.cluster.workers)
    fleet.boot_nodes(fleet.cluster.coordinators, "saved", restores_store=True)
    fleet.cluster.start_stopped_nodes()
    fleet.simulation.scheduler.run_for(10)


@pytest.mark.parametrize(
    "request_arguments",
    [("submit_batch", "last", 1, NORMAL_BATCH, 8), ("apply_control", ControlKind.PAUSE, None)],
)
def test_workers_witness_the_last_acknowledgement(
    fleet: StoppedFleet, request_arguments: tuple[object, ...]
) -> None:
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.cluster.workers, "current")
    leader = fleet.get_leader()
    fleet.simulation.scheduler.run_for(5)
    fleet.save_images("saved")
    assert not isinstance(call_method(fleet.simulation, *request_arguments, node=leader), Exception)
    restore_all_coordinators(fleet)
    assert_refusal(fleet.simulation, "acknowledged data is missing")


@pytest.mark.parametrize("fault", ["slow_disks", "hung_disks", "isolated_leader"])
def test_live_workers_witness_an_acknowledgement_however_late(fleet: StoppedFleet, fault: str) -> None:
    """With `hung_disks`, the term changes, and the next leader answers the repeated request."""
    simulation, cluster = fleet.simulation, fleet.cluster
    fleet.boot_nodes(cluster.coordinators + cluster.workers, "current")
    leader = fleet.get_leader()
    simulation.scheduler.run_for(5)
    fleet.save_images("saved")
    if fault == "isolated_leader":
        drop_messages(simulation, Heartbeat).receivers = frozenset([leader.name])
        simulation.scheduler.run_for(WORKER_TIMEOUT_S + 0.1)
    else:
        for node in cluster.workers:
            node.disk_slowdown = 1e6
            duration_s = 3 if fault == "slow_disks" else 28
            simulation.scheduler.call_later(duration_s, setattr, node, "disk_slowdown", 1.0)
    if isinstance(result := fleet.submit_batch("last"), Exception):
        if fault == "hung_disks":
            nodes = [machine.node for machine in fleet.list_machines()]
            wait_until(simulation, lambda: any("Check the disks" in str(n.find_refusal()) for n in nodes))
        result = fleet.submit_batch("last")
    assert result == fleet.head + 1
    restore_all_coordinators(fleet)
    assert_refusal(simulation, "acknowledged data is missing")


def test_batch_is_accepted_although_no_worker_stores_a_witness(
    fleet: StoppedFleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.cluster.workers, "current")
    monkeypatch.setattr(witness_keeper, "write_witness", Mock(side_effect=OSError(errno.ENOSPC, "full")))
    assert fleet.submit_batch("next") == fleet.head + 1
    fleet.run_elections(1)
    assert fleet.submit_batch("last") == fleet.head + 2


def stop_all_workers_but_one_spare(fleet: StoppedFleet, disk_slowdown: float) -> None:
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.cluster.workers, "current")
    fleet.get_leader()
    (spare := fleet.spares[0]).disk_slowdown = disk_slowdown
    fleet.stop_nodes([node for node in fleet.cluster.workers if node is not spare])
    fleet.simulation.scheduler.run_for(24)


def test_halted_job_with_one_spare_accepts_a_batch(fleet: StoppedFleet) -> None:
    stop_all_workers_but_one_spare(fleet, disk_slowdown=1.0)
    assert fleet.submit_batch("next") == fleet.head + 1


@pytest.mark.parametrize("remedy", ["disk_recovers", "spare_stops"])
def test_leader_names_the_hung_disk_of_the_only_worker_and_keeps_its_term(
    fleet: StoppedFleet, remedy: str
) -> None:
    stop_all_workers_but_one_spare(fleet, disk_slowdown=1e6)
    spare, term, results = fleet.spares[0], fleet.simulation.history.term, []
    leader = fleet.cluster.get_leader().process.machine
    leader.submit_batch("next", 1, NORMAL_BATCH + b"next", 8, results.append)
    fleet.simulation.scheduler.run_for(60)
    assert (results, fleet.simulation.history.term) == ([], term)
    problems = {worker.name: worker.problem for worker in fleet.get_status().workers}
    assert problems[spare.name] == STALLED_DISK_PROBLEM
    if remedy == "disk_recovers":
        spare.disk_slowdown = 1.0
    else:
        fleet.stop_nodes([spare])
    fleet.simulation.scheduler.run_for(5)
    assert results == [fleet.head + 1]


def test_only_its_producer_notices_the_loss_of_a_batch_that_no_worker_witnessed(fleet: StoppedFleet) -> None:
    """A limit in docs/guarantees.md: the restored disks are those of a job that never got the batch."""
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.cluster.workers, "current")
    fleet.get_leader()
    fleet.stop_nodes(fleet.cluster.workers)
    fleet.save_images("saved")
    step = fleet.submit_batch("last")
    restore_all_coordinators(fleet)
    error = call_method(fleet.simulation, "submit_batch", "last", 2, NORMAL_BATCH, 8, node=fleet.get_leader())
    assert isinstance(error, SequenceConflictError) and error.last_sequence == 0
    assert fleet.commit_batch("last") == step


@pytest.mark.parametrize("is_archived", [False, True])
def test_job_continues_when_a_coordinator_returns_after_many_terms(
    fleet: StoppedFleet, monkeypatch: pytest.MonkeyPatch, is_archived: bool
) -> None:
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.cluster.workers, "current")
    fleet.get_leader()
    fleet.stop_nodes([absent := fleet.cluster.coordinators[0]])
    if not is_archived:
        monkeypatch.setattr(Lineage, "archive_oldest_term", lambda *_: {})
    fleet.run_elections(MAX_ENDED_TERMS + 4)
    fleet.cluster.start_node(absent)
    fleet.simulation.scheduler.run_for(10)
    step = fleet.commit_batch("next")
    if not is_archived:
        assert_log_is_withheld(fleet, absent)
        assert any("history show" in str(item.disk_problem) for item in fleet.get_status().coordinators)
        fleet.boot_nodes([absent], "empty")
    fleet.assert_one_history(step + 1)


def create_second_history(
    fleet: StoppedFleet, monkeypatch: pytest.MonkeyPatch, is_archived: bool, is_committed: bool
) -> None:
    """Leaders of an earlier release archive no terms."""
    cluster = fleet.cluster
    fleet.boot_nodes(nodes := cluster.coordinators + cluster.workers, "current")
    fleet.get_leader()
    fleet.save_images("old")
    if not is_archived:
        monkeypatch.setattr(Lineage, "archive_oldest_term", lambda *_: {})
    fleet.run_elections(MAX_ENDED_TERMS + 4)
    fleet.commit_batch("first")
    fleet.simulation.scheduler.run_for(2)
    fleet.stop_nodes(nodes)
    fleet.save_images("current")
    fleet.boot_nodes([*cluster.coordinators[:2], *(holders[0] for holders in fleet.holders)], "old", True)
    if is_committed:
        fleet.boot_nodes(fleet.spares, "old")
    fleet.override_start()
    (fleet.commit_batch if is_committed else fleet.submit_batch)("second")
    fleet.simulation.scheduler.run_for(3)
    fleet.boot_nodes([node for node in nodes if node.process is None], "current", duration_s=20)


@pytest.mark.parametrize(("is_archived", "is_committed"), [(True, False), (False, True), (False, False)])
def test_batch_of_a_second_history_is_reported_after_many_terms(
    fleet: StoppedFleet, monkeypatch: pytest.MonkeyPatch, is_archived: bool, is_committed: bool
) -> None:
    create_second_history(fleet, monkeypatch, is_archived, is_committed)
    assert any(machine.node.find_history_problem() for machine in fleet.list_machines())
    assert all("second" in item.node.copy.get_state().producers for item in fleet.list_machines()[:2])


def test_advice_keeps_the_disks_of_an_unrecorded_history(
    fleet: StoppedFleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_second_history(fleet, monkeypatch, is_archived=False, is_committed=False)
    for machine in fleet.list_machines():
        conditions = _check_coordinators(machine._collect_own_facts())
        advice = [item.advice for item in conditions if "another history" in item.message]
        assert len(advice) == 3 and all("Keep" in item and "carry-over" in item for item in advice)


def test_unrecorded_history_is_chosen_as_the_refusal_advises(
    fleet: StoppedFleet, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_second_history(fleet, monkeypatch, is_archived=False, is_committed=False)
    simulation, (chosen, _, other) = fleet.simulation, fleet.cluster.coordinators
    assert f"stop {other.name}" in str(call_method(simulation, "choose_own_history", node=chosen))
    fleet.stop_nodes([other])
    simulation.scheduler.run_for(3)
    assert call_method(simulation, "choose_own_history", node=chosen) is None
    fleet.get_leader()
    fleet.cluster.start_node(other)
    simulation.scheduler.run_for(10)
    assert_log_is_withheld(fleet, other)
    assert isinstance(fleet.submit_batch("next"), int)
    assert "second" in fleet.get_leader().process.machine.node.copy.get_state().producers
    assert "first" in other.process.machine.node.copy.get_state().producers


@pytest.mark.parametrize("newer_kind", ["coordinator", "worker"])
def test_second_history_of_an_old_fleet_halts_when_a_newer_node_returns(
    fleet: StoppedFleet, newer_kind: str
) -> None:
    """A limit in docs/guarantees.md: until then, the fleet is one whose other servers are dead."""
    *coordinators, newer_coordinator = fleet.cluster.coordinators
    holders, newer_holders = map(list, zip(*fleet.holders, strict=True))
    fleet.boot_nodes(coordinators + holders, "old", True)
    assert isinstance(fleet.submit_batch("second"), int)
    fleet.boot_nodes([newer_coordinator if newer_kind == "coordinator" else newer_holders[0]], "current")
    fleet.simulation.scheduler.run_for(10)
    assert_refusal(fleet.simulation, "acknowledged data is missing.*history show")


def test_wait_for_a_witness_counts_as_a_stall(fleet: StoppedFleet) -> None:
    fleet.boot_nodes(fleet.cluster.coordinators + fleet.cluster.workers, "current")
    fleet.get_leader()
    (scheduler := fleet.simulation.scheduler).run_for(20)
    fleet.stop_nodes(fleet.cluster.workers)
    start_time = scheduler.now
    fleet.submit_batch("next")
    assert scheduler.now - start_time > 1
    assert fleet.get_status().step_wait_s == pytest.approx(scheduler.now - start_time, abs=0.3)
