"""P4: the metadata store answers again within 30 s of a fault."""

import time
from pathlib import Path

import pytest

from livestage.protocol.errors import LivestageError
from livestage.testbed.etcd import LocalEtcd, wait_until_ready
from tests.coordinator.etcd_faults import (
    ANSWER_TIMEOUT_S,
    create_two_members_anew,
    restore_majority_from_old_images,
    store_large_value,
)


def has_majority(cluster: LocalEtcd) -> bool:
    try:
        wait_until_ready(cluster.store_config.endpoints[:1], cluster.client_tls, timeout_s=1)
    except LivestageError:
        return False
    return True


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="new etcd members exit if an old one answers them in time"
)
def test_two_etcd_members_are_created_beside_an_old_one(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        create_two_members_anew(cluster)
        deadline = time.monotonic() + ANSWER_TIMEOUT_S
        while not has_majority(cluster):
            running_count = sum(process.poll() is None for process in cluster.processes.values())
            assert running_count >= 2 and time.monotonic() < deadline, f"{running_count} members run"


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="the returning member can win the election, and cannot commit"
)
def test_etcd_member_returns_to_a_majority_from_old_images(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        restore_majority_from_old_images(cluster)
        cluster.start_member(0)  # As if its unit's check had run before the others had a leader.
        time.sleep(5)  # The election that the member causes.
        assert store_large_value(cluster, 1)
