"""Faults of the coordinators and of etcd, and nodes that wrongly believe that they have a role."""

import shutil

import pytest

from livestage.protocol.config_files import load_config
from livestage.protocol.nodes import WorkerConfig
from livestage.testbed import disks
from livestage.testbed.checking.checker import PLANNED_STALL_LIMIT_S
from tests.faults.harness import read_blocked_step, run_fault_test

pytestmark = pytest.mark.cluster


def test_etcd_quorum_is_lost_and_returns(tmp_path):
    def run_body(run):
        with run.freeze_processes([f"{name}-etcd" for name in run.get_followers()]):
            run.assert_no_commit(8)
            assert run.history.submissions[-1].step is None
        run.wait_for_steady_state()
        victims = [run.cluster.get_leader(), run.get_followers()[0]]
        run.kill_nodes(victims)
        run.assert_no_commit(8)
        assert run.history.submissions[-1].step is None
        run.wait_for_commits(run.start_nodes(victims[1:]))
        run.start_nodes(victims[:1])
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

    run_fault_test(tmp_path, run_body)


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
        with run.record_fault([original], "slow"):
            cluster.start_node(host)
            run.wait_until(lambda: run.read_events(host, "role_changed"), "the clone to get the stage")
            run.wait_for_commits()
            with run.hold_at_gate([other_holder], "forward"):
                assert run.read_events(original, "role_changed")[-1]["stage"] == 1
                assert run.read_events(host, "role_changed")[-1]["stage"] == 1
                run.assert_no_commit(PLANNED_STALL_LIMIT_S)
            run.wait_for_commits()
            cluster.kill_node(host)
            shutil.rmtree(cluster.get_data_directory(host))
            run.wait_for_commits()

    run_fault_test(tmp_path, run_body, stopped_count=1)
