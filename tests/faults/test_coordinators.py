"""Faults of the coordinators and of etcd, and nodes that wrongly believe that they have a role."""

import shutil

import pytest

from livestage.client import UnavailableError
from livestage.protocol.config_files import load_config
from livestage.protocol.nodes import WorkerConfig
from livestage.provisioning.etcd_config import ETCD_CONFIG_NAME, ETCD_NEW_CONFIG_NAME
from livestage.testbed import disks
from livestage.testbed.checking.checker import PLANNED_STALL_LIMIT_S, RECOVERY_LIMIT_S
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.faults import model
from tests.faults.harness import read_blocked_step, run_fault_test
from tests.operations.helpers import commit_batches, create_batch, create_job

pytestmark = pytest.mark.cluster


def test_etcd_quorum_is_lost_and_returns(tmp_path):
    def run_body(run):
        with run.freeze_processes([f"{name}-etcd" for name in run.get_followers()]):
            run.assert_no_commit(8)
            assert run.history.submissions[-1].step is None
        run.wait_for_steady_state()
        targets = [run.cluster.get_leader(), run.get_followers()[0]]
        run.kill_nodes(targets)
        run.assert_no_commit(8)
        assert run.history.submissions[-1].step is None
        run.wait_for_commits(run.start_nodes(targets[1:]))
        run.start_nodes(targets[:1])
        run.wait_for_steady_state()

    report = run_fault_test(tmp_path, run_body)
    assert report["halts"] == []
    assert sum(migration["chunk_bytes"] for migration in report["migrations"]) == 0


def test_each_coordinator_in_turn_returns_with_an_empty_disk(tmp_path):
    """At the end no original disk is left, and batches were queued each time."""

    def run_body(run):
        leader = run.cluster.get_leader()
        for name in [leader, *run.get_followers()]:
            run.wait_for_steady_state()
            with run.hold_at_gate(run.get_holders(0), "forward"):
                run.wait_for_status(lambda status: status.tail >= status.head + 5, "queued batches")
                crash_s = run.kill_nodes([name])
                run.start_nodes([name], "empty")
            run.wait_for_commits(crash_s)
            run.wait_for_complete_log(name)

    run_fault_test(tmp_path, run_body)


def wait_for_complete_coordinators(cluster):
    def are_complete(status):
        return all(item.is_live and not item.is_refilling for item in status.coordinators)

    cluster.wait_for_status(are_complete, RECOVERY_LIMIT_S, "complete coordinators")


def get_etcd_directory(cluster, name):
    return cluster.get_data_directory(name).with_name(f"{cluster.get_data_directory(name).name}-etcd")


def list_batches(client):
    head, batches = client.get_status().head, []
    while len(batches) < head:
        batches += [bytes(batch) for _, batch in client.get_log_entries(len(batches) + 1, head)]
    return batches


def test_status_says_when_a_slow_refill_has_ended(tmp_path):
    """The next disk is emptied as soon as the status allows. The batches are too large to be pushed."""

    def run_body(run):
        run.next_batches += [model.create_batch(sequence, 2048) for sequence in range(6)]
        run.wait_until(lambda: not run.next_batches, "the large batches")
        run.wait_for_steady_state()
        names = run.cluster.coordinator_names
        with run.limit_links(names, 20):
            for name in names:
                run.kill_nodes([name])
                run.wait_for_status(
                    lambda status, name=name: name not in status.live_coordinators, "the crash"
                )
                run.start_nodes([name], "empty")
                wait_for_complete_coordinators(run.cluster)
        run.run_command("log", "verify")

    run_fault_test(tmp_path, run_body, hidden_width=64)


@pytest.mark.parametrize("has_backup", [False, True])
def test_etcd_is_rebuilt_after_all_members_lost_their_data(tmp_path, has_backup):
    def run_body(run):
        cluster, names = run.cluster, run.cluster.coordinator_names
        with run.freeze_processes([f"{name}-etcd" for name in names]):
            for name in names:
                shutil.copytree(get_etcd_directory(cluster, name), tmp_path / "backups" / name)
        run.wait_for_steady_state()
        with run.hold_at_gate(run.get_holders(0), "forward"):
            run.wait_for_status(lambda status: status.tail >= status.head + 5, "queued batches")
            run.kill_nodes(names)
        for name in names:
            shutil.rmtree(get_etcd_directory(cluster, name))
            if has_backup:
                shutil.move(tmp_path / "backups" / name, get_etcd_directory(cluster, name))
            else:
                directory = cluster.get_config_path(name).parent
                shutil.copy(directory / ETCD_NEW_CONFIG_NAME, directory / ETCD_CONFIG_NAME)
        shutil.rmtree(tmp_path / "backups")
        run.wait_for_commits(run.start_nodes(names))
        run.wait_for_incident("store_rebuilt")
        run.wait_for_steady_state()

    run_fault_test(tmp_path, run_body)


def test_deleted_sqlite_file_is_rebuilt_while_running_and_after_a_restart(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2) as cluster:
        client, (name,) = cluster.client, cluster.coordinator_names
        commit_batches(client, 2)
        client.pause_training()
        for sequence, is_restarted in ((3, False), (4, True)):
            assert client.submit_batch(create_batch(sequence), "test", sequence) == sequence
            cluster.kill_nodes([name] if is_restarted else [])
            for path in tmp_path.glob("metadata.sqlite*"):
                path.unlink(missing_ok=True)  # A running coordinator also deletes the remaining files.
        cluster.start_node(name)
        assert (client.get_status().state.value, client.get_last_sequence("test")) == ("paused", 4)
        client.resume_training()
        assert commit_batches(client, 1) == 5
        assert list_batches(client) == [create_batch(sequence) for sequence in range(1, 6)]


def test_majority_with_an_old_host_image_refuses_until_the_other_host_returns(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 3, coordinator_count=3, store="etcd") as cluster:
        client, (newest, absent, restored) = cluster.client, cluster.coordinator_names
        commit_batches(client, 5)
        (spare,) = (worker.name for worker in client.get_status().workers if worker.stage is None)
        client.pause_training()
        cluster.pause_node(restored)
        cluster.save_disk_image(restored)
        shutil.copytree(get_etcd_directory(cluster, restored), tmp_path / "image")
        cluster.resume_node(restored)
        cluster.kill_node(absent)
        for sequence in range(6, 26):
            assert client.submit_batch(create_batch(sequence), "test", sequence) == sequence
        client.revoke_certificate(spare)
        cluster.kill_nodes([newest, restored, *cluster.worker_names])

        shutil.rmtree(get_etcd_directory(cluster, restored))
        shutil.move(tmp_path / "image", get_etcd_directory(cluster, restored))
        cluster.start_node(restored, "stale")
        for name in (absent, *cluster.worker_names):
            cluster.start_node(name)

        def is_loss_reported():
            with pytest.raises(UnavailableError) as error:
                client.submit_batch(create_batch(0), "other", 1, timeout_s=1)
            return "acknowledged data is missing" in str(error.value) and "tail 25" in str(error.value)

        cluster.wait_until(is_loss_reported, RECOVERY_LIMIT_S, "the refusal")
        result = run_command("log", "verify", "--timeout", "1", cluster=cluster, exit_code=1)
        assert "acknowledged data is missing" in result.stdout and "intact" not in result.stdout

        cluster.start_node(newest)
        status = cluster.wait_for_status(lambda status: status.state.value == "paused", RECOVERY_LIMIT_S)
        assert (status.head, status.tail) == (5, 25)
        client.resume_training()
        client.wait_for_commit(25, RECOVERY_LIMIT_S)
        assert list_batches(client) == [create_batch(sequence) for sequence in range(1, 26)]
        cluster.wait_for_status(
            lambda status: [worker.name for worker in status.workers if not worker.is_live] == [spare]
        )
        run_command("log", "verify", cluster=cluster)


def list_voted_steps(run, name, first_step):
    summaries = [commit.summary for commit in run.history.commits[first_step - 1 :]]
    return [summary.step for summary in summaries if any(name in voters for voters in summary.voters)]


def test_frozen_holder_and_leader_are_replaced_and_count_no_more(tmp_path):
    """F5. The holder wakes up inside an update, which it is about to vote for."""

    def run_body(run):
        holder = run.get_holders(1)[0]
        with run.record_fault([holder], "unreachable"):
            with run.hold_at_gate([holder], "update") as (arrival,):
                run.cluster.pause_node(holder)
                freeze_s, step = run.get_time(), read_blocked_step(arrival)
            run.wait_for_commits(freeze_s)
            run.wait_until(lambda: run.get_worker(holder).role.value != "holder", "the demotion")
            run.cluster.resume_node(holder)
        run.wait_for_steady_state()
        assert run.get_spares() == [holder]
        assert max(list_voted_steps(run, holder, 1)) == step - 1

        old = run.client.get_status()
        with run.freeze_processes([old.leader]):
            run.wait_for_commits()
            new, first_step = run.client.get_status(), run.recorder.head
            assert (new.leader != old.leader, new.term > old.term) == (True, True)
        run.wait_until(lambda: run.read_events(old.leader, "leader_stepped_down"), "the old leader to notice")
        run.wait_for_steady_state()
        steps = range(first_step, run.recorder.head + 1)
        assert min(run.client.get_commit_record(step).term for step in steps) >= new.term

    run_fault_test(tmp_path, run_body, has_exact_holders=True)


def test_both_sides_of_a_partition_have_a_leader_and_two_holders_of_every_stage(tmp_path):
    """The minority has a complete pipeline, and pending batches. Only the majority commits."""

    def run_body(run):
        old = run.client.get_status()
        isolated = [name for stage in old.stages for name in stage.holders[:2]]
        with run.record_fault([old.leader, *isolated], "unreachable"):
            with run.hold_at_gate(old.stages[0].holders, "forward"):
                run.wait_for_status(lambda status: status.tail >= status.head + 3, "queued batches")
                heal = run.network.partition([old.leader, *isolated])
                partition_s, step = run.get_time(), run.recorder.head + 1
            run.wait_for_commits(partition_s)
            run.wait_for_status(
                lambda status: not {name for s in status.stages for name in s.holders} & set(isolated),
                "the demotion",
            )
            for name in isolated:
                assert run.read_events(name, "role_changed")[-1]["role"] == "holder"
                assert run.get_recorded_step(name) == step
                assert list_voted_steps(run, name, step) == []
            heal()
        run.wait_for_steady_state()
        assert run.client.get_commit_record(step).term > old.term

    run_fault_test(tmp_path, run_body, holders_per_stage=4, spare_count=0)


def test_clone_of_a_running_holder_is_not_a_second_copy(tmp_path):
    """Two servers have the same name, key and disk."""

    def run_body(run):
        cluster, (host,) = run.cluster, run.stopped_nodes
        original, other_holder = run.get_holders(1)
        config = load_config(cluster.get_config_path(original), WorkerConfig)
        cluster.configure_worker(host, name=original, tls=config.tls)
        disks.copy_disk(cluster.get_data_directory(original), cluster.get_data_directory(host))
        with run.record_fault([original], "impaired"):
            cluster.start_node(host)
            run.wait_until(lambda: run.read_events(host, "role_changed"), "the clone to get the stage")
            run.wait_for_commits()
            run.wait_until(
                lambda: any("the same name" in (w.problem or "") for w in run.client.get_status().workers),
                "the status to report the clone",
            )
            with run.hold_at_gate([other_holder], "forward"):
                assert run.read_events(original, "role_changed")[-1]["stage"] == 1
                assert run.read_events(host, "role_changed")[-1]["stage"] == 1
                run.assert_no_commit(PLANNED_STALL_LIMIT_S)
            run.wait_for_commits()
            cluster.kill_node(host)
            shutil.rmtree(cluster.get_data_directory(host))
            run.wait_for_commits()

    run_fault_test(tmp_path, run_body, stopped_count=1, has_exact_holders=True)
