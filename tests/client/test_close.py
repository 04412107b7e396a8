"""A thread that is inside OpenSSL while the process exits can crash it, so `close` leaves none."""

import threading

import pytest

from livestage.testbed.cluster import LocalCluster
from tests.operations.helpers import create_job

pytestmark = pytest.mark.cluster


def test_close_ends_the_threads_that_watch_the_coordinators(tmp_path):
    stopped_nodes = ["coordinator-2", "server-1"]
    with LocalCluster(tmp_path, create_job(), 2, coordinator_count=3, stopped_nodes=stopped_nodes) as cluster:
        earlier_threads = set(threading.enumerate())
        with cluster.create_client() as client:
            client.get_status()
            threads = set(threading.enumerate()) - earlier_threads
            watchers = [thread for thread in threads if thread.name.startswith("livestage-watch-")]
        assert [thread.is_alive() for thread in watchers] == [False] * 3
