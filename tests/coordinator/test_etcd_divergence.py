"""A real etcd member whose contents differ from the majority's, although its Raft log is the same."""

import asyncio
import contextlib
import shutil

import pytest
from msgspec.structs import replace

from livestage.coordinator.schema import TERM_KEY
from livestage.coordinator.stores import open_store
from livestage.coordinator.stores.etcd_members import EtcdMemberProber
from livestage.protocol.metadata import Transaction
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.testbed.etcd import LocalEtcd, wait_until_ready

pytestmark = pytest.mark.cluster

JOB_ID = "job"
WRITE_COUNT = 10
BACKEND_COMMIT_INTERVAL_S = 0.1


async def execute_transaction(store, **fields):
    results = asyncio.Queue()
    async with asyncio.timeout(30):
        while True:
            store.execute(Transaction(**fields), results.put_nowait)
            if (result := await results.get()) is not None:
                return result


async def read_term(store):
    return (await execute_transaction(store, reads=(TERM_KEY,))).values.get(TERM_KEY)


async def write_term(config, value, write_count):
    """All writes but the first compare `value`, so a diverged member rejects them, as it does a leader's."""
    async with close_on_exit(open_store(config, JOB_ID)) as store:
        for index in range(write_count):
            await execute_transaction(
                store, compares={TERM_KEY: value if index else None}, puts={TERM_KEY: value}
            )


async def probe_states(prober):
    return [member.state.value for member in await prober.probe_members(is_full=False)]


def rebuild_cluster(etcd):
    for index in list(etcd.processes):
        etcd.kill_member(index)
    for index, member in enumerate(etcd.members):
        shutil.rmtree(member.directory / "data")
        etcd.start_member(index, ETCD_NEW_CONFIG_NAME)
    wait_until_ready(etcd.store_config.endpoints, etcd.client_tls)


@contextlib.asynccontextmanager
async def close_on_exit(client):
    try:
        yield client
    finally:
        await client.close()


@pytest.mark.parametrize("revision_offset", [-3, 0, 3])
def test_diverged_member_is_reported_and_not_used(tmp_path, revision_offset):
    async def run_scenario(etcd):
        config, backend_path = etcd.store_config, etcd.members[0].directory / "data/member/snap/db"
        await write_term(config, b"diverged", WRITE_COUNT + revision_offset)
        await asyncio.sleep(10 * BACKEND_COMMIT_INTERVAL_S)
        etcd.kill_member(0)
        backend = backend_path.read_bytes()
        rebuild_cluster(etcd)
        await write_term(config, b"majority", WRITE_COUNT)
        async with close_on_exit(open_store(config, JOB_ID)) as store:
            # Rejected writes extend the Raft log beyond the index in `backend`, and add no revision.
            for _ in range(2 * WRITE_COUNT):
                await execute_transaction(store, compares={TERM_KEY: None}, puts={TERM_KEY: b""})

        async with (
            close_on_exit(open_store(config, JOB_ID)) as idle_store,
            close_on_exit(EtcdMemberProber(config, JOB_ID, [idle_store])) as prober,
        ):
            assert await probe_states(prober) == ["healthy"] * 3
            idle_store._endpoint = config.endpoints[0]
            etcd.kill_member(0)
            backend_path.write_bytes(backend)
            etcd.start_member(0)
            await asyncio.to_thread(wait_until_ready, config.endpoints, etcd.client_tls)
            async with close_on_exit(
                open_store(replace(config, endpoints=config.endpoints[:1]), JOB_ID)
            ) as store:
                assert await read_term(store) == b"diverged"

            assert await probe_states(prober) == ["diverged", "healthy", "healthy"]
            for _ in range(10):
                async with close_on_exit(open_store(config, JOB_ID)) as store:
                    assert await read_term(store) == b"majority"
            assert await read_term(idle_store) == b"majority"

            # Two members that differ do not show which one has diverged.
            etcd.kill_member(2)
            assert await probe_states(prober) == ["lagging", "lagging", "down"]

    with LocalEtcd(tmp_path) as etcd:
        asyncio.run(run_scenario(etcd))


def test_no_member_is_reported_during_writes_or_after_a_rebuild(tmp_path):
    async def run_scenario(etcd):
        config = etcd.store_config
        async with (
            close_on_exit(EtcdMemberProber(config, JOB_ID)) as prober,
            close_on_exit(open_store(config, JOB_ID)) as store,
        ):
            writers = asyncio.gather(*(write_term(config, b"old", 200) for _ in range(3)))
            while not writers.done():
                assert await probe_states(prober) == ["healthy"] * 3
            await writers
            assert await read_term(store) == b"old"
            await asyncio.to_thread(rebuild_cluster, etcd)
            assert await probe_states(prober) == ["healthy"] * 3
            assert await read_term(store) is None

    with LocalEtcd(tmp_path) as etcd:
        asyncio.run(run_scenario(etcd))
