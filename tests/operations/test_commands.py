"""The operator's commands, each on a cluster of its own."""

import json
from concurrent.futures import ThreadPoolExecutor

import msgspec
import pytest
from safetensors.torch import save_file

from livestage.client import AccessDeniedError, BackpressureError, Client, ConflictError, UnavailableError
from livestage.client.job_history import iterate_trimmed_steps
from livestage.protocol.config_files import load_config, save_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import Role
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.status import HaltReason, JobState
from livestage.provisioning.fleet import FleetConfig, update_fleet
from livestage.replay import replay_log
from livestage.storage.log import LogReader
from livestage.storage.log_format import TRIM_MARGIN_STEPS
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import Producer, commit_batches, create_batch, create_job, send_request
from tests.operations.model import Regressor

pytestmark = pytest.mark.cluster


def assert_replay_matches_export(cluster, directory):
    directory.mkdir()
    head = read_json("log", "copy", directory / "log", cluster=cluster)["head"]
    assert cluster.client.export_snapshot(directory / "live.safetensors") == head
    replay_log(directory / "log", directory / "replayed.safetensors")
    assert (directory / "replayed.safetensors").read_bytes() == (directory / "live.safetensors").read_bytes()


def get_worker(status, name):
    return next(worker for worker in status.workers if worker.name == name)


def test_pause_learning_rate_and_skip_are_logged_and_replay(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(stage_count=2), 4) as cluster:
        client = cluster.client
        commit_batches(client, 3)
        assert read_json("pause", cluster=cluster) == {"step": 4}
        assert client.submit_batch(create_batch(4), "test", 4) == 4
        assert client.get_commits(4, wait_s=0.5) == []
        assert client.get_status().state is JobState.PAUSED
        assert read_json("learning-rate", "--scale", "0", cluster=cluster) == {"step": 4}
        assert read_json("resume", cluster=cluster) == {"step": 4}
        client.wait_for_commit(4, 30)
        assert client.scale_learning_rate(0.5) == 5
        commit_batches(client, 1)
        assert "not halted" in run_command("skip-step", cluster=cluster, exit_code=1).stderr

        client.submit_batch(create_batch(6, is_poisoned=True), "test", 6)
        assert cluster.wait_for_status(lambda status: status.halt).halt.reason is HaltReason.MODEL_ERROR
        output = run_command("status", "--check", cluster=cluster, exit_code=3).stdout
        assert "is out of range" in output and "livestage skip-step" in output
        assert read_json("skip-step", cluster=cluster) == {"step": 6}
        assert commit_batches(client, 2) == 8
        assert client.skip_step(6) == 6
        with pytest.raises(ConflictError):
            client.skip_step(7)

        lines = run_command("log", "show", "--json", cluster=cluster).stdout.splitlines()
        commits = [json.loads(line) for line in lines]
        assert [commit["learning_rate_scale"] for commit in commits] == [1, 1, 1, 0, 0.5, 0.5, 0.5, 0.5]
        assert [commit["step"] for commit in commits if not commit["is_update_applied"]] == [6]
        assert [control["kind"] for control in commits[3]["controls"]] == [
            "pause",
            "scale_learning_rate",
            "resume",
        ]
        assert_replay_matches_export(cluster, tmp_path / "copy")
    assert "skip_step, no update" in run_command("log", "show", tmp_path / "copy" / "log").stdout


def test_trimmed_log_verifies_replays_and_reaches_an_empty_coordinator(tmp_path):
    with LocalCluster(tmp_path / "cluster", create_job(), 2, coordinator_count=3) as cluster:
        client, snapshot = cluster.client, tmp_path / "full.safetensors"
        commit_batches(client, TRIM_MARGIN_STEPS + 260)
        client.export_snapshot(snapshot, full_state=True)
        client.export_snapshot(tmp_path / "weights.safetensors")
        commit_batches(client, 3)
        assert (
            "optimizer state"
            in run_command(
                "log", "trim", tmp_path / "weights.safetensors", cluster=cluster, exit_code=1
            ).stderr
        )
        damaged = snapshot.read_bytes()[:-1] + bytes([snapshot.read_bytes()[-1] ^ 1])
        for endpoint in client.config.coordinators:
            path = f"/v1/log/base?step={TRIM_MARGIN_STEPS + 260}"
            status, body = send_request(client.config.tls, endpoint, "PUT", path, damaged)
            assert status == 400 and b"digest" in body
            assert client.get_log_info(endpoint.name).first_step == 1

        assert read_json("log", "trim", snapshot, cluster=cluster) == {"first_step": 257}
        snapshot.unlink()
        for step in (1, 256, 257):
            assert client.submit_batch(create_batch(step), "test", step) == step
            assert client.wait_for_commit(step).step == step
            with pytest.raises(ConflictError, match=f"step {step} with a different batch"):
                client.submit_batch(create_batch(0), "test", step)
        with pytest.raises(InvalidInputError, match="step 1 is committed, but its loss is trimmed"):
            _ = client.wait_for_commit(1).loss
        with pytest.raises(InvalidInputError, match="first_step"):
            client.wait_for_commit(0)
        leader = cluster.get_leader()
        cluster.kill_node(leader)
        cluster.start_node(leader, disk="empty")
        head = commit_batches(client, 2)
        log_directories = [cluster.get_data_directory(name) / "log" for name in cluster.coordinator_names]
        cluster.wait_until(
            lambda: all(client.get_log_info(name).base_step for name in cluster.coordinator_names)
        )
        cluster.wait_until(
            lambda: all(LogReader.open_directory(path).last_step == head for path in log_directories)
        )
        base_path = log_directories[0] / "base.safetensors"
        intact = base_path.read_bytes()
        step_field = b'"step":"%d"' % (TRIM_MARGIN_STEPS + 260)
        other_steps = [intact.replace(step_field, b'"step":"%d"' % step) for step in (head, 9999)]
        for contents in (damaged, *other_steps, b""):
            assert contents != intact
            cluster.kill_node("coordinator-0")
            base_path.write_bytes(contents)
            cluster.start_node("coordinator-0")
            cluster.wait_until(lambda: base_path.read_bytes() == intact)
        results = read_json("log", "verify", cluster=cluster)
        assert [(r["first_step"], r["last_step"], r["problem"]) for r in results] == [(257, head, None)] * 3
        trimmed_steps = iterate_trimmed_steps(client, client.get_commit_record(257))
        assert [row.step for row in trimmed_steps] == list(range(256, 0, -1))
        assert_replay_matches_export(cluster, tmp_path / "copy")
        assert (
            "not empty" in run_command("log", "copy", tmp_path / "copy", cluster=cluster, exit_code=1).stderr
        )

    copy = tmp_path / "copy" / "log"
    run_command("log", "verify", copy)
    (copy / "base.safetensors").rename(snapshot)
    assert "base.safetensors" in run_command("log", "verify", copy, exit_code=1).stdout
    snapshot.rename(copy / "base.safetensors")
    assert LogReader.open_directory(copy).first_step == 257
    segment = max(copy.glob("*.segment"))
    segment.write_bytes(segment.read_bytes()[:-1] + bytes([segment.read_bytes()[-1] ^ 1]))
    assert f"step {head}" in run_command("log", "verify", copy, exit_code=1).stdout
    segment.write_bytes(segment.read_bytes()[:-1])
    assert f"step {head}" in run_command("log", "verify", copy, exit_code=1).stdout


def test_batches_queue_during_a_halt_and_then_get_backpressure(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, stopped_nodes=["coordinator-0"]) as cluster:
        client, path = cluster.client, cluster.get_config_path("coordinator-0")
        save_config(
            path, msgspec.structs.replace(load_config(path, CoordinatorConfig), max_pending_batches=4)
        )
        cluster.start_node("coordinator-0")
        commit_batches(client, 2)
        cluster.kill_nodes(cluster.worker_names)
        cluster.wait_for_status(lambda status: status.state is JobState.HALTED)
        assert [client.submit_batch(create_batch(n), "test", n) for n in range(3, 7)] == [3, 4, 5, 6]
        with pytest.raises(BackpressureError, match="4"):
            client.submit_batch(create_batch(7), "test", 7, timeout_s=0.5)
        assert client.get_last_sequence("test") == 6
        for name in cluster.worker_names:
            cluster.start_node(name)
        assert client.submit_batch(create_batch(7), "test", 7, timeout_s=60) == 7
        client.wait_for_commit(7, 60)
        assert [commit.sequence for commit in client.get_commits(1)] == list(range(1, 8))


def test_drain_dry_run_deadline_cancel_release_and_uncordon(tmp_path):
    with (
        LocalCluster(tmp_path, create_job(), 3, stopped_nodes=["server-2"]) as cluster,
        Producer(cluster.client) as producer,
    ):
        client = cluster.client
        producer.wait_for_commits(3)
        (forecast,) = read_json("drain", "server-0", "--dry-run", cluster=cluster, exit_code=3)
        assert "stage 0" in forecast["risk"]
        assert not get_worker(client.get_status(), "server-0").is_draining
        assert (
            "not safe"
            in run_command("drain", "server-0", "--deadline", "1", cluster=cluster, exit_code=1).stderr
        )
        run_command("drain", "server-0", "--cancel", cluster=cluster)
        assert not get_worker(client.get_status(), "server-0").is_draining

        cluster.start_node("server-2")
        cluster.wait_for_holders()
        assert read_json("drain", "server-0", "--dry-run", cluster=cluster)[0]["risk"] is None
        assert "safe to take" in run_command("drain", "server-0", cluster=cluster).stdout
        producer.wait_for_commits(10)
        assert set(cluster.get_holders(0)) == {"server-1", "server-2"}
        assert get_worker(client.get_status(), "server-0").role is Role.RELEASED
        run_command("uncordon", "server-0", cluster=cluster)
        assert get_worker(client.get_status(), "server-0").role is not Role.RELEASED


def test_revoked_worker_and_operator_stay_refused_after_restarts(tmp_path):
    with LocalCluster(tmp_path, create_job(), 3, coordinator_count=3) as cluster:
        fleet = load_config(tmp_path / "fleet.toml", FleetConfig)
        update_fleet(tmp_path, msgspec.structs.replace(fleet, operators=("operator", "laptop")))
        commit_batches(cluster.client, 2)
        revoked_worker = cluster.wait_for_holders().stages[0].holders[0]
        assert "--force" in run_command("revoke", "server-9", cluster=cluster, exit_code=1).stderr
        with Client.from_file(tmp_path / "laptop" / "client.toml") as laptop:
            laptop.get_status()
            run_command("revoke", revoked_worker, cluster=cluster)
            run_command("revoke", "laptop", "--force", cluster=cluster)
            with pytest.raises(AccessDeniedError, match="revoked"):
                laptop.get_status()

        cluster.kill_nodes([revoked_worker, *cluster.coordinator_names])
        cluster.start_node("coordinator-0")
        with Client.from_file(tmp_path / "laptop" / "client.toml") as laptop:
            laptop.timeout_s = 30
            with pytest.raises(AccessDeniedError, match="revoked"):
                laptop.get_log_entries(1, 1, "coordinator-0")
            # Without a leader it cannot know of later revocations, so it serves no certificate.
            with cluster.create_client(2) as operator, pytest.raises(UnavailableError, match="has not heard"):
                operator.get_log_entries(1, 1, "coordinator-0")
            for name in (revoked_worker, "coordinator-1", "coordinator-2"):
                cluster.start_node(name)
            for name in cluster.coordinator_names:
                with pytest.raises(AccessDeniedError, match="revoked"):
                    laptop.get_log_entries(1, 1, name)
        cluster.wait_for_status(lambda status: len(set(status.stages[0].holders) - {revoked_worker}) == 2)
        step = commit_batches(cluster.client, 3)
        assert revoked_worker not in cluster.client.wait_for_commit(step).voters[0]
        assert not any(w.is_live for w in cluster.client.get_status().workers if w.name == revoked_worker)


def test_calls_in_flight_follow_the_new_leader_while_the_old_one_is_frozen(tmp_path):
    with (
        LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster,
        Producer(cluster.client) as producer,
    ):
        producer.wait_for_commits(5)
        leader = cluster.get_leader()
        with (
            cluster.create_client() as connected,
            cluster.create_client() as new,
            ThreadPoolExecutor() as pool,
        ):
            long_poll = pool.submit(connected.get_commits, len(producer.steps) + 20, wait_s=60)
            producer.wait_for_commits(2)
            cluster.pause_node(leader)
            assert new.get_status().leader != leader
            # A call that waited for its own timeout would need RESPONSE_TIMEOUT_S, which is 10.
            assert long_poll.result(8)
        producer.wait_for_commits(2, timeout_s=5)
        cluster.resume_node(leader)
        producer.wait_for_commits(5)
    assert producer.steps == list(range(1, len(producer.steps) + 1))


def test_rolling_restart_loses_no_step_and_copies_no_state(tmp_path):
    with LocalCluster(
        tmp_path / "cluster", create_job(stage_count=2, holders_per_stage=3), 7, store="etcd"
    ) as cluster:
        with Producer(cluster.client) as producer:
            producer.wait_for_commits(10)
            earlier_ids = {migration.migration_id for migration in cluster.wait_for_holders().migrations}
            migrations = {}
            for name in [*cluster.worker_names, *cluster.coordinator_names]:
                cluster.terminate_node(name)
                assert cluster.wait_for_exit(name) == 0
                for process in cluster.get_host_processes(name):
                    assert process.exited.wait(30)
                cluster.start_node(name)
                migrations |= {m.migration_id: m for m in cluster.wait_for_holders().migrations}
                cluster.wait_for_status(lambda status: len(status.live_coordinators) == 3)
                producer.wait_for_commits(3)
        assert producer.steps == list(range(1, len(producer.steps) + 1))
        assert migrations.keys() > earlier_ids
        assert [m for key, m in migrations.items() if key not in earlier_ids and m.chunk_bytes] == []
        assert_replay_matches_export(cluster, tmp_path / "copy")


def test_status_names_each_coordinator_when_none_leads(tmp_path):
    with LocalCluster(
        tmp_path,
        create_job(),
        2,
        coordinator_count=3,
        stopped_nodes=["coordinator-1", "coordinator-2", "server-0", "server-1"],
    ) as cluster:
        log_path = cluster.get_log_path("coordinator-0")
        cluster.wait_until(lambda: log_path.exists() and "coordinator_started" in log_path.read_text())
        error = run_command("status", "--timeout", "1", cluster=cluster, exit_code=1).stderr
        assert "majority" in error and error.count("Connection refused") == 2
        with pytest.raises(UnavailableError):
            cluster.client.submit_batch(create_batch(1), "test", 1, timeout_s=0.1)


def test_recover_and_log_copy_have_the_initial_snapshot_after_its_source_is_deleted(tmp_path):
    snapshot = tmp_path / "start.safetensors"
    save_file(Regressor().build_stage(0, 1).state_dict(), snapshot)
    job = msgspec.structs.replace(create_job(), initial_snapshot=str(snapshot))
    with LocalCluster(tmp_path / "cluster", job, 2) as cluster:
        cluster.wait_for_status(lambda status: len(status.workers) == 2)
        assert "livestage recover" in cluster.client.get_status().advice
        snapshot.unlink()
        assert read_json("recover", cluster=cluster) == {"step": 0, "stages": [0]}
        commit_batches(cluster.client, 3)
        assert_replay_matches_export(cluster, tmp_path / "copy")


def test_missing_coordinator_and_small_fleet_show_in_status_verify_and_metrics(tmp_path):
    job = create_job(holders_per_stage=3)
    with LocalCluster(tmp_path, job, 2, coordinator_count=3, stopped_nodes=["coordinator-2"]) as cluster:
        commit_batches(cluster.client, 2)
        output = run_command("status", cluster=cluster).stdout
        assert "the target is 3, which needs 3 workers in service" in output
        assert "Offline       coordinator-2" in output

        leader = next(e for e in cluster.client.config.coordinators if e.name == cluster.get_leader())
        metrics = send_request(cluster.client.config.tls, leader, "GET", "/metrics")[1].decode().splitlines()
        assert {"livestage_configured_holders 3.0", "livestage_target_holders 2.0"} <= set(metrics)

        lines = run_command(
            "log", "verify", "--timeout", "1", cluster=cluster, exit_code=1
        ).stdout.splitlines()
        assert ["intact" in line for line in lines] == [True, True, False]
        assert "no response from coordinator-2" in lines[2]
