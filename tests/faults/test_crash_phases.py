"""A crash of each role in each phase of a migration, a commit and an export."""

import contextlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import pytest

from livestage.protocol.batches import encode_batch
from livestage.storage.log_pending import PENDING_DIRECTORY
from livestage.testbed.checking.recorder import PRODUCER
from livestage.testbed.network import CLIENT_HOST
from tests.faults.harness import DRAIN_DEADLINE_S, prepare_empty_spare, run_fault_test, wait_for_partial_copy
from tests.faults.model import create_batch
from tests.support.commit_phases import STAGE, crash_holder_in_each_commit_phase, hold_votes

pytestmark = pytest.mark.cluster

SLOW_LINK_MBPS = 4.0


@pytest.fixture(autouse=True, params=[1, 2], ids=["unsharded", "sharded"])
def apply_sharded_option(request, monkeypatch):
    """Overrides the fixture of `conftest.py`: these tests always run both ways."""
    monkeypatch.setattr("tests.faults.harness.DEFAULT_SHARD_COUNT", request.param)


@contextlib.contextmanager
def hold_migration(run, phase, leaver, other_holder, learner):
    """Drain `leaver`, and keep its migration to `learner` in `phase`."""

    def count_events(event):
        return len(run.read_events(learner, event))

    counts = {event: count_events(event) for event in ("copy_started", "copy_round_started", "copy_finished")}
    start_drain = partial(run.client.drain_worker, leaver, DRAIN_DEADLINE_S)
    if phase == "pin":
        with run.block_traffic([learner], [leaver, other_holder]):
            start_drain()
            run.wait_until(lambda: count_events("copy_started") > counts["copy_started"], "the pin request")
            yield
            assert count_events("copy_round_started") == counts["copy_round_started"]
    elif phase == "copy":
        with run.limit_links([learner], SLOW_LINK_MBPS):
            start_drain()
            assert leaver in wait_for_partial_copy(run, learner).sources
            yield
            assert count_events("copy_finished") == counts["copy_finished"]
    else:
        with contextlib.ExitStack() as stack:
            with run.hold_at_gate([learner], run.setup.get_replay_phase("forward"), False) as (arrival,):
                with run.limit_links([learner], 2 * SLOW_LINK_MBPS):  # The head moves on during the copy.
                    start_drain()
                    run.wait_until(arrival.exists, "the learner's first step")
                assert count_events("copy_finished") > counts["copy_finished"]
                assert run.get_worker(learner).role.value == "learner"
                if phase == "catch_up":
                    yield
                    return
                arrivals = stack.enter_context(run.hold_at_gate([other_holder], "forward"))
                stack.enter_context(run.hold_at_gate([leaver], "forward", should_wait=False))
                head = run.wait_for_blocked_head(arrivals) - 1
            run.wait_until(lambda: learner in run.get_holders(STAGE), "the promotion")
            yield
            assert run.recorder.head == head  # No commit has counted the new holder's vote.


def crash_in_each_migration_phase(run, role):
    for phase in ("pin", "copy", "catch_up", "promotion"):
        learner = prepare_empty_spare(run)
        leaver, other_holder = run.get_holders(STAGE)
        victim = {"source": leaver, "learner": learner, "leader": run.cluster.get_leader()}[role]
        with hold_migration(run, phase, leaver, other_holder, learner):
            crash_s = run.kill_nodes([victim])
        if (role, phase) == ("learner", "promotion"):
            run.start_nodes([victim])  # The leaver is released, and no other server is left.
        run.wait_for_commits(crash_s)
        if role == "learner":
            run.start_nodes([victim])
        run.client.wait_for_release([leaver], 30)
        assert set(run.get_holders(STAGE)) == {other_holder, learner}
        run.client.uncordon_workers([leaver])
        run.start_nodes([victim])


@pytest.mark.parametrize("role", ["source", "learner", "leader"])
def test_crash_in_each_phase_of_a_migration(tmp_path, role):
    def run_body(run):
        crash_in_each_migration_phase(run, role)

    run_fault_test(tmp_path, run_body, has_exact_holders=True)


def test_holder_crash_in_each_phase_of_a_commit(tmp_path):
    """F2. With two holders, the step needs the victim's vote. The learner that replaces it crashes too."""
    run_fault_test(tmp_path, crash_holder_in_each_commit_phase, has_exact_holders=True)


def list_etcd_members(names):
    return [f"{name}-etcd" for name in names]


def crash_before_acknowledgement(run, leader, followers):
    """The batch is on the coordinators' disks, and its transaction cannot complete."""
    with run.freeze_processes(list_etcd_members(followers)):
        time.sleep(2 * run.setup.step_period_s)
        run.wait_until(lambda: run.history.submissions[-1].step is None, "an unanswered submission")
        submission = run.history.submissions[-1]
        for name in followers:
            directory = run.cluster.get_data_directory(name) / PENDING_DIRECTORY
            run.wait_until(
                lambda path=directory: any(path.glob(f"*-{submission.batch_digest}.*")), "the batch"
            )
        crash_s = run.kill_nodes([leader])
        assert submission.step is None
    return crash_s


def crash_during_computation(run, leader, followers):
    with run.hold_at_gate(run.get_holders(STAGE), "backward"):
        return run.kill_nodes([leader])


def crash_with_some_votes(run, leader, followers):
    with hold_votes(run):
        return run.kill_nodes([leader])


def crash_with_all_votes(run, leader, followers):
    """Every holder has voted, and the commit's transaction cannot complete."""
    holders = run.get_holders(0)
    with contextlib.ExitStack() as stack:
        with hold_votes(run) as step:
            stack.enter_context(run.freeze_processes(list_etcd_members(followers)))
        run.wait_until(lambda: {run.get_recorded_step(name) for name in holders} == {step}, "the last vote")
        time.sleep(0.2)
        assert run.recorder.head == step - 1
        return run.kill_nodes([leader])


def test_leader_crash_in_each_phase_of_a_commit(tmp_path):
    """F2. After each crash, a restarted producer repeats its last batches and gets their original steps."""

    def run_body(run):
        for crash_leader in (
            crash_before_acknowledgement,
            crash_during_computation,
            crash_with_some_votes,
            crash_with_all_votes,
        ):
            run.wait_for_steady_state()
            status, head = run.client.get_status(), run.recorder.head
            run.wait_for_commits(crash_leader(run, status.leader, run.get_followers()))
            assert run.client.get_status().term > status.term
            with run.cluster.create_client() as producer:
                for sequence in range(head, run.recorder.head + 1):
                    batch = encode_batch(create_batch(sequence, run.setup.row_count))
                    assert producer.submit_batch(batch, PRODUCER, sequence) == sequence
            run.start_nodes([status.leader])

    run_fault_test(tmp_path, run_body)


def export_with_crash(run, phase, victim):
    progress, holders = [], run.get_holders(STAGE)
    options = {"on_progress": lambda received, total: progress.append(received / total)}
    with ThreadPoolExecutor(1) as executor, contextlib.ExitStack() as stack:
        if phase == "pin":
            stack.enter_context(run.block_traffic(holders, [CLIENT_HOST]))
            export = executor.submit(run.export_snapshot, **options)
            time.sleep(1.5)
            crash_s = run.kill_nodes([victim])
            assert not progress
        else:
            stack.enter_context(run.limit_links(holders, 1.0))
            export = executor.submit(run.export_snapshot, **options)
            run.wait_until(lambda: progress, "the first chunk")
            crash_s = run.kill_nodes([victim])
            assert progress[-1] < 1
        assert not export.done()
        stack.close()
        run.wait_for_commits(crash_s)
        return export.result()


@pytest.mark.parametrize("phase", ["pin", "download"])
def test_crash_in_each_phase_of_an_export(tmp_path, phase):
    def run_body(run):
        for role in ("source", "leader", "learner"):
            learner = prepare_empty_spare(run)
            source = run.get_holders(STAGE)[0]
            victim = {"source": source, "learner": learner, "leader": run.cluster.get_leader()}[role]
            with run.limit_links([learner] if role == "learner" else [], 0.5):
                if role == "learner":
                    run.client.drain_worker(source, DRAIN_DEADLINE_S)
                    wait_for_partial_copy(run, learner)
                path = export_with_crash(run, phase, victim)
            run.client.uncordon_workers([source])
            run.start_nodes([victim])
        if phase == "download":
            kill_exporting_client(run, path)

    run_fault_test(tmp_path, run_body, hidden_width=2048)


def has_temporary_data(directory):
    """An export replaces its empty temporary file once it has chosen a step."""
    with contextlib.suppress(FileNotFoundError):
        return any(path.stat().st_size for path in directory.glob(".*.tmp"))
    return False


def kill_exporting_client(run, path):
    """The checker then finds the older export in `path`."""
    run.wait_for_steady_state()
    command = run.create_command("export", path)
    with run.limit_links(run.get_holders(STAGE), 1.0), subprocess.Popen(**command) as process:
        run.wait_until(lambda: has_temporary_data(path.parent), "the first write")
        assert process.poll() is None
        process.kill()
