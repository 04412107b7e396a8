"""`livestage start`, `history` and `recover` on coordinators that may not lead."""

import pytest

from livestage.protocol.digests import compute_secure_digest
from livestage.protocol.origins import Origin
from livestage.testbed.cluster import LocalCluster
from tests.commands import read_json, run_command
from tests.operations.helpers import commit_batches, create_batch, create_job
from tests.support.witnesses import wait_for_problem, wait_for_witnesses

pytestmark = pytest.mark.cluster


def test_operator_chooses_the_first_history_and_carries_over_the_batches_of_the_second(tmp_path):
    with LocalCluster(tmp_path, create_job(), 4, coordinator_count=3) as cluster:
        client, (*emptied, intact) = cluster.client, cluster.coordinator_names
        holders = cluster.wait_for_holders().stages[0].holders
        spares = [name for name in cluster.worker_names if name not in holders]
        wait_for_witnesses(cluster, holders, commit_batches(client, 3))
        cluster.kill_nodes(cluster.node_names)
        for path in tmp_path.glob("metadata.sqlite*"):
            path.unlink()
        for name in emptied + spares:
            cluster.start_node(name, "empty")
        wait_for_problem(cluster, f"Start {', '.join(sorted(holders))}.", 2)
        assert (
            "`livestage start`" in run_command("status", "--timeout", 1, cluster=cluster, exit_code=1).stderr
        )
        assert "at step 0" in run_command("start", cluster=cluster).stdout
        for producer, sequence, seed in (("test", 1, 1), ("test", 2, 12), ("other", 1, 13)):
            step = client.submit_batch(create_batch(seed), producer, sequence)
        wait_for_witnesses(cluster, spares, step)

        for name in (intact, *holders):
            cluster.start_node(name)
        wait_for_problem(cluster, "acknowledged data is missing", 3)
        assert "cannot start" in run_command("start", cluster=cluster, exit_code=1).stderr
        assert "history choose" in run_command("history", "show", cluster=cluster).stdout
        run_command("history", "choose", intact, cluster=cluster, input="n\n", exit_code=1)
        run_command("history", "choose", intact, "--yes", cluster=cluster)
        wait_for_problem(cluster, "history carry-over", 2)
        cluster.kill_nodes(emptied)
        directories = [cluster.get_data_directory(name).rename(tmp_path / name) for name in emptied]
        for name in emptied:
            cluster.start_node(name)
        for expected_count in (2, 0):
            result = read_json("history", "carry-over", *directories, cluster=cluster)
            assert result == {"batch_count": expected_count}
        commits = client.get_commits(1)
        expected_digests = [compute_secure_digest(create_batch(seed)).hex() for seed in (1, 2, 3, 12, 13)]
        assert [commit.batch_digest for commit in commits] == expected_digests
        sources = [(commit.producer, commit.origin) for commit in commits[3:]]
        assert sources == [("carried-over", Origin("test", 2)), ("other", None)]
        cluster.wait_for_holders()
        run_command("log", "verify", cluster=cluster)


def test_recover_starts_coordinators_that_wait_for_a_lost_stage_and_continues_after_a_loss(tmp_path):
    with LocalCluster(tmp_path, create_job(), 4) as cluster:
        (coordinator,), holders = cluster.coordinator_names, cluster.wait_for_holders().stages[0].holders
        spares = [name for name in cluster.worker_names if name not in holders]
        commit_batches(cluster.client, 2)
        cluster.kill_nodes(cluster.node_names)
        for name in (coordinator, *spares):
            cluster.start_node(name)
        wait_for_problem(cluster, f"none that has stage 0. Start {', '.join(sorted(holders))}.", 1)
        assert "Rebuilt stages 0 at step 2" in run_command("recover", cluster=cluster).stdout

        cluster.pause_node(coordinator)
        cluster.save_disk_image(coordinator)
        cluster.resume_node(coordinator)
        wait_for_witnesses(cluster, spares, commit_batches(cluster.client, 2))
        cluster.kill_node(coordinator)
        for path in tmp_path.glob("metadata.sqlite*"):
            path.unlink()
        cluster.start_node(coordinator, "stale")
        wait_for_problem(cluster, "acknowledged data is missing", 1)
        run_command("history", "choose", coordinator, "--yes", cluster=cluster)
        assert "Rebuilt stages 0 at step 2" in run_command("recover", cluster=cluster).stdout
        assert commit_batches(cluster.client, 1) == 3
