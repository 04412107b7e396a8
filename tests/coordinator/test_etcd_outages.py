"""The manual's remedies for a majority of etcd members that has forgotten its log."""

import shutil
import time
from pathlib import Path

import pytest

from livestage.protocol.errors import LivestageError
from livestage.provisioning import etcd_start
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.provisioning.etcd_start import check_member_start
from livestage.testbed.etcd import LocalEtcd
from tests.coordinator.etcd_faults import (
    create_two_members_anew,
    restore_majority_from_old_images,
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


def test_member_is_refused_beside_a_majority_from_old_images(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        restore_majority_from_old_images(cluster)
        with pytest.raises(LivestageError, match="--replace-etcd"):
            check_member_start(cluster.members[0].directory, cluster.store_config)
        cluster.start_member(0)  # An operator who omits the check stops it again.
        time.sleep(5)  # The election that the member causes.
        cluster.kill_member(0)
        assert store_large_value(cluster, 1)


@pytest.mark.parametrize("stopped_count", [1, 2, 3])
def test_member_with_a_current_disk_may_start(tmp_path: Path, stopped_count: int) -> None:
    with LocalEtcd(tmp_path) as cluster:
        assert store_large_value(cluster, 0)
        for index in range(stopped_count):
            cluster.kill_member(index)
        check_member_start(cluster.members[0].directory, cluster.store_config)


def test_check_without_a_running_peer_reads_no_log(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """After a power loss of all coordinators, the check's duration counts toward P4."""
    monkeypatch.setattr(etcd_start, "_read_last_term", lambda directory: pytest.fail("the log was read"))
    cluster = LocalEtcd(tmp_path)
    check_member_start(cluster.members[0].directory, cluster.store_config)
