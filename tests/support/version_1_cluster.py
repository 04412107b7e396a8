"""Restores the cluster in `fixtures/v1`."""

import contextlib
import shutil
from pathlib import Path

from livestage.testbed.cluster import LocalCluster, get_worker_name
from tests.fixtures.write_fixtures import STORE_FILE, WORKER_COUNT

FIXTURES = Path(__file__).parents[1] / "fixtures" / "v1"
LOG = FIXTURES / "coordinator-0" / "log"
HEAD = 6


@contextlib.contextmanager
def restore_cluster(directory, manifest):
    """Yield a cluster of stopped nodes, with new certificates and the fixtures' data."""
    names = ["coordinator-0", *map(get_worker_name, range(WORKER_COUNT))]
    with LocalCluster(directory, manifest, WORKER_COUNT, stopped_nodes=names) as cluster:
        shutil.copy(FIXTURES / STORE_FILE, directory)
        for name in names:
            shutil.copytree(FIXTURES / name, cluster.get_data_directory(name), dirs_exist_ok=True)
        yield cluster
