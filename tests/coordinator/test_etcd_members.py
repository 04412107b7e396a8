"""The probe of etcd's members, on real ones."""

import asyncio

from livestage.coordinator.stores.etcd_gateway import EtcdGateway
from livestage.coordinator.stores.etcd_members import EtcdMemberProber
from livestage.testbed.etcd import LocalEtcd


def test_probe_names_dead_members_and_one_without_a_majority(tmp_path):
    async def probe_states(config):
        prober = EtcdMemberProber(config, "job")
        members = await prober.probe_members()
        await prober.close()
        assert [member.name for member in members] == ["etcd-0", "etcd-1", "etcd-2"]
        return [member.state.value for member in members]

    with LocalEtcd(tmp_path) as etcd:
        assert asyncio.run(probe_states(etcd.store_config)) == ["healthy"] * 3
        etcd.kill_member(0)
        assert asyncio.run(probe_states(etcd.store_config)) == ["down", "healthy", "healthy"]
        etcd.kill_member(1)
        assert asyncio.run(probe_states(etcd.store_config)) == ["down", "down", "lagging"]


def test_probe_names_the_members_without_a_peer_connection(tmp_path):
    async def wait_for_unreachable_members(config, expected):
        prober = EtcdMemberProber(config, "job")
        async with asyncio.timeout(30):
            while [member.unreachable_members for member in await prober.probe_members()] != expected:
                await asyncio.sleep(0.1)
        await prober.close()

    with LocalEtcd(tmp_path) as etcd:
        asyncio.run(wait_for_unreachable_members(etcd.store_config, [(), (), ()]))
        etcd.kill_member(0)
        asyncio.run(wait_for_unreachable_members(etcd.store_config, [(), ("etcd-0",), ("etcd-0",)]))


def test_alarm_without_a_member_id_is_reported_for_every_member(tmp_path):
    async def raise_and_probe_alarm(config):
        gateway, prober = EtcdGateway(config), EtcdMemberProber(config, "job")
        request = {"action": "ACTIVATE", "memberID": "0", "alarm": "CORRUPT"}
        await gateway.post_request(gateway.endpoints[0], "maintenance/alarm", request, dict, 10)
        members = await prober.probe_members()
        await asyncio.gather(gateway.close(), prober.close())
        return [member.alarms for member in members]

    with LocalEtcd(tmp_path) as etcd:
        assert asyncio.run(raise_and_probe_alarm(etcd.store_config)) == [("CORRUPT",)] * 3


def test_periodic_probe_of_a_healthy_cluster_finds_a_new_alarm_and_a_dead_member(tmp_path):
    async def wait_until_healthy(prober):
        async with asyncio.timeout(30):
            while any(m.problem or m.alarms or m.unreachable_members for m in await prober.probe_members()):
                await asyncio.sleep(0.1)

    async def run_scenario(etcd):
        gateway, prober = EtcdGateway(etcd.store_config), EtcdMemberProber(etcd.store_config, "job")

        async def change_alarm(action):
            request = {"action": action, "memberID": "0", "alarm": "NOSPACE"}
            await gateway.post_request(gateway.endpoints[0], "maintenance/alarm", request, dict, 10)

        await wait_until_healthy(prober)
        await change_alarm("ACTIVATE")
        assert [member.alarms for member in await prober.probe_members(is_full=False)] == [("NOSPACE",)] * 3
        await change_alarm("DEACTIVATE")
        await wait_until_healthy(prober)
        etcd.kill_member(2)
        assert (await prober.probe_members(is_full=False))[2].state.value == "down"
        await asyncio.gather(gateway.close(), prober.close())

    with LocalEtcd(tmp_path) as etcd:
        asyncio.run(run_scenario(etcd))
