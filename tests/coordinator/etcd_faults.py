"""Faults in which a majority of etcd's members forgets its log."""

import contextlib
import shutil
import time

import pytest

from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.testbed.etcd import LocalEtcd, query_member

ANSWER_TIMEOUT_S = 30


def store_large_value(cluster: LocalEtcd, index: int) -> bool:
    """Return whether the member `index` stores it within `ANSWER_TIMEOUT_S`."""
    deadline = time.monotonic() + ANSWER_TIMEOUT_S
    request = {"key": "AQ==", "value": "AAAA" * 1000}
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError):
            query_member(cluster.members[index].client_url, cluster.client_tls, "kv/put", request)
            return True
        time.sleep(0.1)
    return False


def commit_values(cluster: LocalEtcd, index: int, count: int) -> None:
    if not all(store_large_value(cluster, index) for _ in range(count)):
        pytest.fail("etcd stores no value before the fault")


def create_two_members_anew(cluster: LocalEtcd) -> None:
    indices = (0, 1)
    for index in indices:
        cluster.kill_member(index)
        shutil.rmtree(cluster.members[index].directory / "data")
    for index in indices:
        cluster.start_member(index, ETCD_NEW_CONFIG_NAME)


def restore_majority_from_old_images(cluster: LocalEtcd) -> None:
    """Member 0 stays down, with its own disk."""
    directories = {index: cluster.members[index].directory for index in (1, 2)}
    for restart_index in range(5):  # Each raises the raft term.
        for index in range(3):
            cluster.kill_member(index)
        for directory in directories.values() if restart_index == 0 else ():
            shutil.copytree(directory / "data/member", directory / "image")
        for index in range(3):
            cluster.start_member(index)
        commit_values(cluster, 0, 1)
    cluster.kill_member(0)
    for index, directory in directories.items():
        cluster.kill_member(index)
        shutil.rmtree(directory / "data/member")
        (directory / "image").rename(directory / "data/member")
    for index in directories:
        cluster.start_member(index)
    commit_values(cluster, 1, 50)
