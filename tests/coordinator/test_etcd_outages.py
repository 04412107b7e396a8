"""The manual's remedies for a majority of etcd members that has forgotten its log."""

import shutil
from pathlib import Path

from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.testbed.etcd import LocalEtcd
from tests.coordinator.etcd_faults import (
    create_two_members_anew,
    return_member_to_old_images,
    store_large_value,
)


def test_new_cluster_follows_two_members_that_were_created_beside_an_old_one(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        create_two_members_anew(cluster)
        for index in range(3):
            cluster.kill_member(index)
            shutil.rmtree(cluster.members[index].directory / "data", ignore_errors=True)
        for index in range(3):
            cluster.start_member(index, ETCD_NEW_CONFIG_NAME)
        assert store_large_value(cluster, 0)


def test_majority_from_old_images_continues_once_the_returned_member_is_stopped(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        return_member_to_old_images(cluster)
        cluster.kill_member(0)
        assert store_large_value(cluster, 1)
