"""The SQLite store answers again after its files are deleted, replaced, or locked by a frozen process."""

import asyncio
import contextlib
import os
import signal
import sqlite3
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

import pytest

from livestage.coordinator.stores import sqlite
from livestage.protocol.nodes import StoreConfig
from tests.coordinator.etcd_faults import ANSWER_TIMEOUT_S
from tests.support.stores import BlockingStore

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
    print(await answer)
    await store.close()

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


def test_restored_sqlite_backup_is_usable(tmp_path):
    path, backup_path = tmp_path / "metadata.sqlite", tmp_path / "backup.sqlite"
    with asyncio.Runner() as runner, contextlib.ExitStack() as stack:
        stores = [BlockingStore(runner, StoreConfig(kind="sqlite", path=str(path)), "job") for _ in range(2)]
        for store in stores:
            stack.callback(lambda store=store: runner.run(store.store.close()))
        stores[0].execute(puts={"old": b"1"})
        with (
            contextlib.closing(sqlite3.connect(path)) as source,
            contextlib.closing(sqlite3.connect(backup_path)) as backup,
        ):
            source.backup(backup)
        for index in range(12):  # These writes cause a checkpoint.
            stores[index % 2].execute(puts={f"key{index}": bytes(sqlite.CHECKPOINT_BYTES // 10)})
        stores[0].execute(puts={"new": b"1"})
        backup_path.rename(path)
        results = [runner.run(store.attempt(reads=("",))) for store in stores * 3]
        assert results[-1] is not None, stores[-1].store.last_error
        assert results[-1].values in ({}, {"old": b"1"})


def test_fenced_writer_gets_no_answer_and_changes_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "BUSY_TIMEOUT_S", 0.01)
    path = tmp_path / "metadata.sqlite"
    command = [sys.executable, "-c", FROZEN_WRITER_SOURCE, path]
    with contextlib.ExitStack() as stack:
        with connect_sqlite(path) as client:
            client.execute(puts={"earlier": b"0"})
            process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE))
            stack.callback(process.kill)
            assert os.WIFSTOPPED(os.waitpid(process.pid, os.WUNTRACED)[1])
            client.execute(puts={"key": b"2"})
        process.send_signal(signal.SIGCONT)
        assert process.communicate(timeout=ANSWER_TIMEOUT_S)[0] == b"None\n"
    with connect_sqlite(path) as client:
        assert client.read_all() == {"earlier": b"0", "key": b"2"}


@pytest.mark.parametrize("suffixes", [["-wal"], ["-shm"], ["-wal", "-shm"]])
def test_values_survive_the_deletion_of_auxiliary_files(tmp_path, suffixes):
    path = tmp_path / "metadata.sqlite"
    with connect_sqlite(path) as first, connect_sqlite(path) as second:
        second.execute(puts={"earlier": b"0"})
        for suffix in suffixes:
            Path(f"{path}{suffix}").unlink()
        first.execute(puts={"later": b"1"})
        assert second.read_all() == first.read_all() == {"earlier": b"0", "later": b"1"}
        assert path.stat().st_mode & 0o777 == 0o600


def test_database_that_is_damaged_in_place_is_renamed(tmp_path):
    path = tmp_path / "metadata.sqlite"
    with connect_sqlite(path) as client:  # Closing it checkpoints the value into the main file.
        client.execute(puts={"key": bytes(100_000)})
    with connect_sqlite(path) as first, connect_sqlite(path) as second:
        path.write_bytes(damaged_data := b"x" * path.stat().st_size)
        first.execute(puts={"new": b"1"})
        assert second.read_all() == {"new": b"1"}
    assert Path(f"{path}.damaged").read_bytes() == damaged_data
