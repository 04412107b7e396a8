"""Member changes on real etcd members, without coordinators."""

import asyncio
import contextlib
import shutil

import pytest

from livestage.protocol.errors import LivestageError
from livestage.provisioning.etcd_config import ETCD_JOIN_CONFIG_NAME
from livestage.provisioning.etcd_membership import EtcdMembership
from livestage.testbed.etcd import LocalEtcd, query_member, wait_until_ready
from tests.support.etcd_members import read_host, repeat_until

pytestmark = [pytest.mark.cluster, pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")]


def test_member_with_a_corrupt_alarm_is_replaced_and_an_unsafe_removal_is_refused(tmp_path):
    async def query(etcd, index, path, request):
        url = etcd.members[index].client_url
        return await repeat_until(
            lambda: asyncio.to_thread(query_member, url, etcd.client_tls, path, request)
        )

    async def change_members(etcd):
        hosts = [read_host(member) for member in etcd.members]
        member_id = (await query(etcd, 2, "maintenance/status", {}))["header"]["member_id"]
        await query(
            etcd, 2, "maintenance/alarm", {"action": "ACTIVATE", "memberID": member_id, "alarm": "CORRUPT"}
        )
        async with contextlib.AsyncExitStack() as stack:
            replacement = EtcdMembership(hosts, etcd.client_tls, "job")
            stack.push_async_callback(replacement.close)
            assert not await repeat_until(lambda: replacement.select_replaced_member("etcd-2"))
            await repeat_until(replacement.advance_change, lambda message: ETCD_JOIN_CONFIG_NAME in message)
            etcd.kill_member(2)
            shutil.rmtree(etcd.members[2].directory / "data")
            etcd.start_member(2, ETCD_JOIN_CONFIG_NAME)
            await repeat_until(replacement.advance_change, lambda message: message is None)

            etcd.kill_member(0)
            wait_until_ready(etcd.store_config.endpoints[1:], etcd.client_tls)
            removal = EtcdMembership(hosts[:2], etcd.client_tls, "job")
            stack.push_async_callback(removal.close)
            with pytest.raises(
                LivestageError, match="no healthy majority of etcd members would remain: etcd-0"
            ):
                await repeat_until(removal.advance_change)

    with LocalEtcd(tmp_path) as etcd:
        asyncio.run(change_members(etcd))


@pytest.mark.parametrize("is_erased", [False, True])
def test_repeated_replacement_promotes_a_running_learner_and_replaces_an_erased_one(tmp_path, is_erased):
    def erase_member():
        etcd.kill_member(2)
        shutil.rmtree(etcd.members[2].directory / "data")

    def query_member_list():
        return asyncio.to_thread(
            query_member, etcd.members[0].client_url, etcd.client_tls, "cluster/member/list", {}
        )

    def query_learner_status():
        return asyncio.to_thread(
            query_member, etcd.members[2].client_url, etcd.client_tls, "maintenance/status", {}
        )

    async def run_replacement(predicate):
        async def advance_change():
            try:
                return await membership.advance_change()
            except LivestageError as error:  # On a loaded host, a slow probe can refuse a removal.
                return str(error)

        membership = EtcdMembership([read_host(member) for member in etcd.members], etcd.client_tls, "job")
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(membership.close)
            assert not await repeat_until(lambda: membership.select_replaced_member("etcd-2"))
            await repeat_until(advance_change, predicate)

    async def replace_until_learner_runs():
        erase_member()
        await run_replacement(lambda message: ETCD_JOIN_CONFIG_NAME in message)
        etcd.start_member(2, ETCD_JOIN_CONFIG_NAME)
        await repeat_until(
            query_member_list, lambda response: all("name" in item for item in response["members"])
        )
        await repeat_until(query_learner_status)

    with LocalEtcd(tmp_path) as etcd:
        for _ in range(1 + is_erased):
            asyncio.run(replace_until_learner_runs())
        asyncio.run(run_replacement(lambda message: message is None))
