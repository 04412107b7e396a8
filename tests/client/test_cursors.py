"""A producer's cursor, on a running cluster."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from livestage.client import ConflictError
from livestage.protocol.api import ProducerResponse
from livestage.protocol.batches import MAX_CURSOR_BYTES, attach_cursor
from livestage.protocol.origins import Origin
from livestage.testbed.cluster import LocalCluster
from tests.commands import run_command
from tests.operations.helpers import create_batch, create_job

pytestmark = pytest.mark.cluster


def test_cursor_is_that_of_the_last_batch_after_a_rollback_and_the_loss_of_the_store(tmp_path):
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3) as cluster:
        client = cluster.client
        assert client.get_producer("feed") == ProducerResponse(0)
        for sequence, cursor in enumerate(("a", None, "", "d"), 1):
            assert client.submit_batch(create_batch(sequence), "feed", sequence, cursor=cursor) == sequence
            assert client.get_producer("feed") == ProducerResponse(sequence, cursor)
        assert client.submit_batch(create_batch(1), "feed", 1, cursor="a") == 1
        with pytest.raises(ConflictError, match="different batch"):
            client.submit_batch(create_batch(4), "feed", 4, cursor="other")
        client.wait_for_commit(4, 60)
        run_command("rollback", "--to-step", 0, "--retrain", 1, "--yes", cluster=cluster)
        assert client.get_producer("retrain-5") == ProducerResponse(1)
        assert client.wait_for_commit(6, 60).origin == Origin("feed", 1)
        record = client.get_commit_record(2).batch.renumber("carried-over", 1)
        assert [client.import_batch(attach_cursor(create_batch(2), "b"), record) for _ in range(2)] == [7, 7]
        assert client.get_producer("carried-over") == ProducerResponse(1)
        with pytest.raises(ConflictError, match="different batch"):
            other = client.get_commit_record(3).batch.renumber("carried-over", 1)
            client.import_batch(attach_cursor(create_batch(2), "b"), other)

        cursors = {f"parallel-{index}": str(index).ljust(MAX_CURSOR_BYTES, "\0") for index in range(48)}
        with ThreadPoolExecutor(len(cursors)) as executor:
            steps = executor.map(
                lambda name: client.submit_batch(create_batch(1), name, 1, cursor=cursors[name]), cursors
            )
            assert len(set(steps)) == len(cursors)
        cluster.kill_nodes(cluster.coordinator_names)
        for path in tmp_path.glob("metadata.sqlite*"):
            path.unlink()
        for name in cluster.coordinator_names:
            cluster.start_node(name)
        assert client.get_producer("feed") == ProducerResponse(4, "d")
        assert {name: client.get_producer(name).cursor for name in cursors} == cursors
