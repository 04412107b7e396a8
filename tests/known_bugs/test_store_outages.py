"""P4: the metadata store answers again within 30 s of a fault."""

import asyncio
import contextlib
import os
import shutil
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from livestage.protocol.errors import LivestageError
from livestage.protocol.nodes import StoreConfig
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.testbed.etcd import LocalEtcd, wait_until_ready
from tests.coordinator.test_stores import ANSWER_TIMEOUT_S, BlockingStore

FROZEN_WRITER_SOURCE = """
import asyncio, signal, sys
from livestage.coordinator.stores import open_store
from livestage.protocol.metadata import Transaction
from livestage.protocol.nodes import StoreConfig

class FreezingPuts(dict):
    def items(self):
        if store._connection.in_transaction:
            signal.raise_signal(signal.SIGSTOP)
        return super().items()

async def write_value():
    global store
    store = open_store(StoreConfig(kind="sqlite", path=sys.argv[1]), "job")
    answer = asyncio.Future()
    store.execute(Transaction(puts=FreezingPuts(key=b"1")), answer.set_result)
    await answer

asyncio.run(write_value())
"""


@contextlib.contextmanager
def connect_sqlite(path: Path) -> Iterator[BlockingStore]:
    with asyncio.Runner() as runner:
        client = BlockingStore(runner, StoreConfig(kind="sqlite", path=str(path)), "job")
        try:
            yield client
        finally:
            runner.run(client.store.close())


def has_majority(cluster: LocalEtcd) -> bool:
    try:
        wait_until_ready(cluster.store_config.endpoints[:1], cluster.client_tls, timeout_s=1)
    except LivestageError:
        return False
    return True


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="a frozen coordinator keeps SQLite's write lock")
def test_coordinator_freezes_in_a_sqlite_transaction(tmp_path: Path) -> None:
    path = tmp_path / "metadata.sqlite"
    command = [sys.executable, "-c", FROZEN_WRITER_SOURCE, path]
    with connect_sqlite(path) as client, subprocess.Popen(command) as process:
        try:
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            assert client.execute(puts={"key": b"2"}).is_applied
        finally:
            process.kill()


def test_sqlite_files_are_deleted_one_after_another(tmp_path: Path) -> None:
    path = tmp_path / "metadata.sqlite"
    with connect_sqlite(path) as client:
        client.execute(puts={"key": b"1"})
        path.unlink()
        client.execute(puts={"key": b"2"})
        for suffix in ("-wal", "-shm"):
            Path(f"{path}{suffix}").unlink()
        results = [client.runner.run(client.attempt(puts={"key": b"3"})) for _ in range(3)]
        assert results[-1] is not None, client.store.last_error


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="other connections keep the -shm index of the deleted file"
)
def test_only_the_sqlite_wal_file_is_deleted(tmp_path: Path) -> None:
    path = tmp_path / "metadata.sqlite"
    with connect_sqlite(path) as client:  # Closing it checkpoints the schema into the main file.
        client.execute(puts={"key": b"0"})
    with connect_sqlite(path) as first, connect_sqlite(path) as second:
        for client in (first, second):
            client.execute(puts={"key": b"1"})
        Path(f"{path}-wal").unlink()
        for _ in range(3):
            results = [client.runner.run(client.attempt(puts={"key": b"2"})) for client in (first, second)]
        assert None not in results, (first.store.last_error, second.store.last_error)


@pytest.mark.xfail(
    strict=False, raises=AssertionError, reason="new etcd members exit if an old one answers them in time"
)
def test_two_etcd_members_are_created_beside_an_old_one(tmp_path: Path) -> None:
    with LocalEtcd(tmp_path) as cluster:
        indices = (0, 1)
        for index in indices:
            cluster.kill_member(index)
            shutil.rmtree(cluster.members[index].directory / "data")
        for index in indices:
            cluster.start_member(index, ETCD_NEW_CONFIG_NAME)
        deadline = time.monotonic() + ANSWER_TIMEOUT_S
        while not has_majority(cluster):
            running_count = sum(process.poll() is None for process in cluster.processes.values())
            assert running_count >= 2 and time.monotonic() < deadline, f"{running_count} members run"
