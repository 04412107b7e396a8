"""One contract for both metadata stores, then the faults that are specific to each."""

import asyncio
import contextlib
import os
import signal
import sqlite3
import time
import uuid

import msgspec
import pytest

from livestage.coordinator.stores import etcd, open_store, sqlite
from livestage.protocol.errors import InvalidInputError, InvariantError
from livestage.protocol.metadata import MAX_TRANSACTION_BYTES, MAX_TRANSACTION_OPERATIONS
from livestage.protocol.nodes import StoreConfig
from livestage.testbed.etcd import LocalEtcd, query_member, wait_until_ready
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.environment import run_event_loop
from livestage.transport.identity import CertificateRole
from tests.coordinator.etcd_faults import ANSWER_TIMEOUT_S
from tests.support.stores import BlockingStore


@pytest.fixture
def connect():
    job_id = uuid.uuid4().hex
    with asyncio.Runner() as runner, contextlib.ExitStack() as stack:

        def connect_store(config, job_id_suffix=""):
            client = BlockingStore(runner, config, job_id + job_id_suffix)
            stack.callback(lambda: runner.run(client.store.close()))
            return client

        yield connect_store


@pytest.fixture(scope="module")
def single_member(tmp_path_factory):
    with LocalEtcd(tmp_path_factory.mktemp("etcd"), 1) as cluster:
        yield cluster


@pytest.fixture(params=["sqlite", "etcd"])
def config(request, tmp_path):
    if request.param == "etcd":
        return request.getfixturevalue("single_member").store_config
    return StoreConfig(kind="sqlite", path=str(tmp_path / "store" / "metadata.db"))


def test_each_guard_can_fail_and_then_nothing_is_written(connect, config):
    store = connect(config)
    initial = {"term": b"\x00\xff1", "empty": b"", "old": b"x"}
    store.execute(puts=initial)
    holding = {"term": b"\x00\xff1", "empty": b"", "absent": None}
    failing = [
        ("term", b"\x00\xff2"),
        ("term", b"\x00\xff"),
        ("term", b""),
        ("term", None),
        ("empty", None),
        ("empty", b"x"),
        ("absent", b""),
        ("absent", b"x"),
    ]
    writes = {"puts": {"new": b"y"}, "deletes": ("old",), "reads": ("",)}
    for key, expected in failing:
        result = store.execute(compares=holding | {key: expected}, **writes)
        assert (result.is_applied, result.values) == (False, initial), (key, expected)
        assert not store.execute(compares={key: expected}).is_applied
    assert store.execute(compares=holding).is_applied
    assert store.execute(compares=holding, **writes).values == {
        "term": b"\x00\xff1",
        "empty": b"",
        "new": b"y",
    }
    assert store.execute(compares={"old": None}).is_applied


def test_reads_match_prefixes_and_deletes_match_whole_keys(connect, config):
    store = connect(config)
    keys = ["log", "log/1", "log/é'; --", "log/\U0010ffff", "log0", "l%", "m"]
    store.execute(puts=dict.fromkeys(keys, b"v"))
    assert set(store.execute(reads=("log/", "l%")).values) == {*keys[1:4], "l%"}
    assert set(store.execute(deletes=("log", "unknown"), reads=("",)).values) == set(keys[1:])


def test_jobs_do_not_share_keys(connect, config):
    first, second = connect(config), connect(config, "/a")
    second.execute(puts={"key": b"2"})
    assert first.read_all() == {}
    assert connect(config, "/a").read_all() == {"key": b"2"}


def test_concurrent_compare_and_swap_has_one_winner(connect, config):
    stores = [connect(config) for _ in range(4)]

    async def race(key):
        attempts = [
            store.retry(compares={key: None}, puts={key: bytes([index])}, reads=(key,))
            for index, store in enumerate(stores)
        ]
        return await asyncio.gather(*attempts)

    for round_index in range(10):
        results = stores[0].runner.run(race(f"key{round_index}"))
        assert len({tuple(result.values.items()) for result in results}) == 1
        assert sum(result.is_applied for result in results) <= 1


def test_limits_are_reachable_and_enforced(connect, config):
    store = connect(config)
    keys = [f"k{index}" for index in range(MAX_TRANSACTION_OPERATIONS)]
    store.execute(compares=dict.fromkeys(keys), puts=dict.fromkeys(keys, b"v"))
    assert len(store.read_all()) == len(keys)
    value = os.urandom(MAX_TRANSACTION_BYTES - 2)
    large_values = {f"v{index}": value for index in range(5)}
    for key in large_values:
        store.execute(puts={key: value})
    assert store.execute(reads=("v",)).values == large_values
    for fields in (
        {"puts": dict.fromkeys(keys, b"v"), "reads": ("",)},
        {"puts": {"key": value}},
        {"puts": {"key": b""}, "deletes": ("key",)},
    ):
        with pytest.raises(InvariantError):
            store.execute(**fields)


@pytest.mark.parametrize(
    ("fields", "message"),
    [
        ({"kind": "sqlite"}, "store.path is missing"),
        ({"kind": "etcd"}, r"store.endpoints = \[\]"),
        ({"kind": "etcd", "endpoints": ("https://127.0.0.1:1",)}, "https://127.0.0.1:1.*store.tls"),
        ({"kind": "etcd", "endpoints": ("http://127.0.0.2:1",)}, "http://127.0.0.2:1"),
    ],
)
def test_invalid_configuration_names_the_field(connect, fields, message):
    with pytest.raises(InvalidInputError, match=message):
        connect(StoreConfig(**fields))


def test_sqlite_refuses_other_files(connect, tmp_path):
    (tmp_path / "text.db").write_text("not a database" * 100)
    with contextlib.closing(sqlite3.connect(tmp_path / "newer.db")) as connection:
        connection.execute("PRAGMA user_version=9")
    for name, message in (("text.db", "not a database"), ("newer.db", "format version = 9")):
        with pytest.raises(InvalidInputError, match=message):
            connect(StoreConfig(kind="sqlite", path=str(tmp_path / name)))


def test_sqlite_gives_no_answer_while_locked_or_unable_to_sync(connect, tmp_path, monkeypatch):
    monkeypatch.setattr(sqlite, "BUSY_TIMEOUT_S", 0.05)
    store = connect(StoreConfig(kind="sqlite", path=str(tmp_path / "metadata.db")))
    with contextlib.closing(sqlite3.connect(tmp_path / "metadata.db")) as connection:
        connection.execute("BEGIN IMMEDIATE")
        assert store.runner.run(store.attempt(puts={"key": b"1"})) is None
    assert store.read_all() == {}

    def fail_sync(descriptor):
        raise OSError("sync failed")

    monkeypatch.setattr(os, "fdatasync", fail_sync)
    assert store.runner.run(store.attempt(puts={"key": b"1"})) is None
    assert store.runner.run(store.attempt(reads=("key",))) is None
    assert "sync failed" in store.store.last_error


def test_etcd_refuses_a_certificate_of_the_fleet_authority(connect, single_member, tmp_path):
    tls = CertificateAuthority.create(tmp_path).issue_certificate("w", CertificateRole.WORKER, tmp_path / "w")
    tls = msgspec.structs.replace(tls, authority=single_member.client_tls.authority)
    store = connect(msgspec.structs.replace(single_member.store_config, tls=tls))
    assert store.runner.run(store.attempt(puts={"key": b"1"})) is None
    assert connect(single_member.store_config).read_all() == {}


def test_etcd_history_is_compacted(connect, single_member, monkeypatch):
    monkeypatch.setattr(etcd, "COMPACTION_INTERVAL_S", 0.0)
    store = connect(single_member.store_config)
    for index in range(10):
        store.execute(puts={"key": bytes([index])})
    with pytest.raises(OSError, match="400"):
        query_member(
            single_member.members[0].client_url,
            single_member.client_tls,
            "kv/range",
            {"key": "AA==", "revision": "2"},
        )
    assert store.read_all() == {"key": b"\x09"}


@pytest.mark.cluster
def test_etcd_survives_its_leader_and_waits_for_its_quorum(tmp_path):
    async def run_faults(cluster):
        client = BlockingStore.__new__(BlockingStore)
        client.store = open_store(cluster.store_config, "job")
        count = 0

        async def increment():
            nonlocal count
            expected = bytes([count]) if count else None
            count += 1
            result = await client.retry(compares={"n": expected}, puts={"n": bytes([count])}, reads=("n",))
            assert result.values == {"n": bytes([count])}

        await increment()
        for fault in (signal.SIGSTOP, signal.SIGKILL):
            leader = cluster.find_leader()
            cluster.processes[leader].send_signal(fault)
            start_time = time.monotonic()
            await increment()
            gap_s = time.monotonic() - start_time
            print(f"{fault.name}: {gap_s:.2f} s")
            assert gap_s < 6, "etcd's own timeout is 7 s"
            cluster.kill_member(leader)
            cluster.start_member(leader)
            wait_until_ready(cluster.store_config.endpoints, cluster.client_tls)
        for index in (0, 1):
            cluster.kill_member(index)
        assert await client.attempt(reads=("n",)) is None
        cluster.start_member(0)
        await increment()
        await client.store.close()

    with LocalEtcd(tmp_path, 3) as cluster:
        run_event_loop(run_faults(cluster))


@pytest.mark.cluster
def test_etcd_member_without_a_quorum_confirms_no_compare(connect, tmp_path):
    with LocalEtcd(tmp_path, 3) as cluster:
        endpoints = cluster.store_config.endpoints[:1]
        store = connect(msgspec.structs.replace(cluster.store_config, endpoints=endpoints))
        store.execute(puts={"term": b"1"})
        cluster.kill_member(1)
        cluster.kill_member(2)
        assert store.runner.run(store.attempt(compares={"term": b"1"})) is None


def test_sqlite_checkpoints_only_while_no_connection_can_write(connect, tmp_path, monkeypatch):
    path, open_connection, is_locked = tmp_path / "metadata.db", sqlite3.connect, []

    def record_lock(statement):
        if "wal_checkpoint" in statement:
            with contextlib.closing(open_connection(path, timeout=0)) as writer:
                try:
                    writer.execute("BEGIN IMMEDIATE")
                    is_locked.append(False)
                except sqlite3.OperationalError:
                    is_locked.append(True)

    def open_traced_connection(*arguments, **options):
        connection = open_connection(*arguments, **options)
        connection.set_trace_callback(record_lock)
        return connection

    monkeypatch.setattr(sqlite3, "connect", open_traced_connection)
    stores = [connect(StoreConfig(kind="sqlite", path=str(path))) for _ in range(2)]
    for index in range(40):
        checkpoint_count, size = len(is_locked), path.stat().st_size
        stores[index % 2].execute(puts={f"key{index}": bytes([index]) * 400_000})
        assert path.stat().st_size == size or len(is_locked) > checkpoint_count
        assert (tmp_path / "metadata.db-wal").stat().st_size < 6 << 20
    assert 2 <= len(is_locked) <= 5 and all(is_locked)
    assert stores[0].read_all() == {f"key{index}": bytes([index]) * 400_000 for index in range(40)}
    assert {file.stat().st_mode & 0o777 for file in tmp_path.iterdir()} == {0o600}


@pytest.mark.parametrize("pattern", ["metadata.db", "metadata.db*"])
def test_open_sqlite_store_shares_the_file_that_replaces_a_deleted_one(connect, tmp_path, pattern):
    config = StoreConfig(kind="sqlite", path=str(tmp_path / "metadata.db"))
    running = connect(config)
    running.execute(puts={"old": b"1"})
    for path in tmp_path.glob(pattern):
        path.unlink()
    restarted = connect(config)
    running.execute(puts={"running": b"1"})
    restarted.execute(puts={"restarted": b"1"})
    assert running.read_all() == restarted.read_all() == {"running": b"1", "restarted": b"1"}


def test_attempt_that_awaits_a_cancelled_future_has_an_unknown_outcome(connect, config, monkeypatch):
    async def await_cancelled_future(transaction):
        future = asyncio.get_running_loop().create_future()
        future.cancel()
        await future

    client = connect(config)
    monkeypatch.setattr(client.store, "_attempt_transaction", await_cancelled_future)
    assert client.runner.run(asyncio.wait_for(client.attempt(reads=("",)), ANSWER_TIMEOUT_S)) is None
