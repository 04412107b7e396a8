"""A copy of a stopped cluster's directory shares no file with the original."""

import shutil

import pytest

from livestage.protocol.config_files import load_config
from livestage.protocol.nodes import CoordinatorConfig
from livestage.testbed.cluster import LocalCluster
from tests.support.testbed_job import JOB


@pytest.mark.cluster
def test_copy_uses_its_own_metadata_store(tmp_path):
    options = {"stopped_nodes": ["coordinator-0", "server-0", "server-1"]}
    with LocalCluster(tmp_path / "original", JOB, 2, **options):
        pass
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    for name in ("copy", "original"):
        with LocalCluster(tmp_path / name, JOB, 2, **options) as cluster:
            config = load_config(cluster.get_config_path("coordinator-0"), CoordinatorConfig)
            assert config.store.path == str(tmp_path / name / "metadata.sqlite")
