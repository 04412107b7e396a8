"""`livestage renew` against listeners on loopback, and the reloading of TLS files."""

import asyncio
import datetime
import itertools
import os
import random
import shutil
import stat
import time
from pathlib import Path

import msgspec
import pytest

from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.messages import PinRelease
from livestage.protocol.nodes import CoordinatorConfig
from livestage.provisioning.credentials import list_credentials
from livestage.provisioning.fleet import (
    FleetConfig,
    FleetCoordinator,
    FleetWorker,
    create_fleet,
    update_fleet,
)
from livestage.provisioning.renewal import Renewal, Step
from livestage.transport import certificates, network
from livestage.transport.certificates import CertificateAuthority, get_tls_paths, read_expiry_time
from livestage.transport.environment import run_event_loop
from tests.provisioning.helpers import copy_credentials
from tests.support.fleets import MANIFEST, read_files
from tests.transport.nodes import Node, deliver_message, wait_until


class Deployment:
    """A fleet's directory, and workers that run on copies of their files. No coordinator runs."""

    def __init__(self, directory):
        host = "127.{}.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 3))
        self.config = FleetConfig(
            coordinators=(FleetCoordinator(name="core", host=host, api_port=17001, etcd_client_port=17002),),
            workers=(
                FleetWorker(name="a", host=host, port=17100),
                FleetWorker(name="b", host=host, port=17101),
            ),
        )
        self.fleet_directory, self.host_directory = directory / "fleet", directory / "hosts"
        create_fleet(self.fleet_directory, MANIFEST, self.config)
        shutil.copytree(self.fleet_directory / "nodes", self.host_directory)

    def run_workers(self, test):
        async def run_and_close():
            nodes = [Node(name, get_tls_paths(self.host_directory / name)) for name in "ab"]
            try:
                for node, worker in zip(nodes, self.config.workers, strict=True):
                    node.address = f"{worker.host}:{worker.port}"
                    node.listen(node.address)
                await test(*nodes)
                assert not any(node.failures for node in nodes)
            finally:
                for node in nodes:
                    node.close()

        run_event_loop(run_and_close())

    def copy_files(self, *names):
        for name in names:
            copy_credentials(self.fleet_directory / "nodes" / name, self.host_directory / name)

    def renew_offline(self):
        return Renewal(self.fleet_directory).run_next_step([], True).step

    async def renew(self, *skipped_names):
        renewal = Renewal(self.fleet_directory)
        result = await asyncio.to_thread(renewal.run_next_step, skipped_names, True)
        return result.step, [f"{item.credential.name} {item.description}" for item in result.blocking]

    def read_remaining_days(self):
        config = load_config(self.fleet_directory / "nodes/core/coordinator.toml", CoordinatorConfig)
        return round((read_expiry_time(config) - time.time()) / 86400)

    def assert_consistent(self):
        for credential in list_credentials(self.fleet_directory, self.config):
            authority = CertificateAuthority.load(self.fleet_directory / credential.authority_name)
            tls = get_tls_paths(credential.directory, credential.file_prefix)
            assert (
                authority.has_issued(tls) and Path(tls.authority).read_bytes() == authority.encode_trusted()
            )
        assert {stat.S_IMODE(path.stat().st_mode) for path in self.fleet_directory.rglob("*.key")} == {0o600}


@pytest.fixture(autouse=True)
def shorten_sweep_interval(monkeypatch):
    monkeypatch.setattr(network, "SWEEP_INTERVAL_S", 0.05)
    monkeypatch.setattr(network, "ERROR_LOG_INTERVAL_S", 0)


def test_each_step_waits_until_every_running_node_has_the_previous_one(tmp_path):
    deployment = Deployment(tmp_path)

    async def run_test(first, second):
        assert await deployment.renew() == (Step.TRUST, [])
        for step, problem, next_step in [
            (Step.TRUST, "b does not trust the new authority", Step.ISSUE),
            (Step.ISSUE, "b still uses its old certificate", Step.RETIRE),
            (Step.RETIRE, "b still trusts the old authority", None),
        ]:
            deployment.copy_files("a")
            files = read_files(deployment.fleet_directory)
            assert await deployment.renew() == (step, [problem])
            assert read_files(deployment.fleet_directory) == files
            for connection in list(first._network._states):
                connection.close()
            await deliver_message(first, second, step)
            deployment.copy_files("b")
            assert await deployment.renew() == (next_step, [])

    deployment.run_workers(run_test)


def test_open_connection_of_a_skipped_node_ends_with_the_old_authority(tmp_path):
    deployment = Deployment(tmp_path)

    async def run_test(renewed, stolen):
        await deliver_message(stolen, renewed)
        for step in Step:
            assert await deployment.renew("b") == (step, [])
            deployment.copy_files(*("ab" if step is Step.TRUST else "a"))
        await wait_until(lambda: not renewed._network._states)
        renewed.received.clear()
        await wait_until(
            lambda: "CERTIFICATE_VERIFY_FAILED" in renewed.get_errors("connection_lost"),
            lambda: stolen.send("a", PinRelease()),
        )
        assert not renewed.received
        deployment.copy_files("b")
        await deliver_message(stolen, renewed)

    deployment.run_workers(run_test)


def test_unreachable_nodes_block_unless_they_are_skipped(tmp_path):
    renewal = Renewal(Deployment(tmp_path).fleet_directory)
    renewal.run_next_step([], False)
    result = renewal.run_next_step(["core", "a"], False)
    assert (result.step, [item.credential.name for item in result.blocking]) == (Step.TRUST, ["b"])
    with pytest.raises(InvalidInputError, match=r"skip = \['c'\]"):
        renewal.run_next_step(["c"], True)


@pytest.mark.parametrize(
    ("damage_files", "expected"),
    [
        (lambda hosts: (hosts / "a/node.key").unlink(), "node.key"),
        (lambda hosts: (hosts / "a/authority.crt").write_text(""), "tls.authority"),
        (lambda hosts: shutil.copy(hosts / "b/node.key", hosts / "a"), "KEY_VALUES_MISMATCH"),
        (lambda hosts: copy_credentials(hosts / "b", hosts / "a"), "subject = 'CN=b,OU=worker'"),
    ],
)
def test_node_keeps_its_credentials_when_the_new_files_are_invalid(tmp_path, damage_files, expected):
    deployment = Deployment(tmp_path)

    async def run_test(damaged, other):
        damage_files(deployment.host_directory)
        await wait_until(lambda: expected in damaged.get_errors("certificates_invalid"))
        await asyncio.gather(deliver_message(damaged, other), deliver_message(other, damaged))

    deployment.run_workers(run_test)


def test_expired_fleet_is_renewed_without_a_restart(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "VALIDITY", datetime.timedelta(hours=-1))
        patch.setattr(CertificateAuthority, "has_expired", lambda _: False)
        deployment = Deployment(tmp_path)
    with pytest.raises(InvalidInputError, match="livestage renew"):
        update_fleet(deployment.fleet_directory, deployment.config, ["a"])

    async def run_test(first, second):
        first.set_address("b", second.address)
        first.send("b", PinRelease())
        await wait_until(lambda: "expired" in first.get_errors("connection_lost"))
        for step in (*Step, None):
            assert await deployment.renew() == (step, [])
            deployment.copy_files("a", "b")
            if step is Step.ISSUE:
                await deliver_message(first, second)

    deployment.run_workers(run_test)


def test_expiry_is_the_old_authoritys_until_the_last_step(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "VALIDITY", datetime.timedelta(days=20))
        deployment = Deployment(tmp_path)
    for expected_days in (20, 20, 20, 3650):
        assert deployment.read_remaining_days() == expected_days
        deployment.renew_offline()


def test_workers_that_are_added_during_or_after_a_renewal_get_current_files(tmp_path):
    deployment = Deployment(tmp_path)
    first, removed = deployment.config.workers
    added = [msgspec.structs.replace(first, name=f"new-{step}", port=17200 + step) for step in Step]
    workers = ()
    for worker in (first, *added, removed):
        workers += (worker,)
        deployment.config = msgspec.structs.replace(deployment.config, workers=workers)
        update_fleet(deployment.fleet_directory, deployment.config)
        deployment.assert_consistent()
        deployment.renew_offline()


@pytest.mark.parametrize("completed_step_count", range(len(Step)))
def test_renewal_continues_after_an_interruption_at_any_file(tmp_path, monkeypatch, completed_step_count):
    monkeypatch.setattr(os, "fsync", lambda _: None)
    replace = os.replace
    for file_count in itertools.count():
        deployment = Deployment(tmp_path / str(file_count))
        old_keys = set(read_files(deployment.fleet_directory, "*.key").values())
        for _ in range(completed_step_count):
            deployment.renew_offline()
        calls = iter([replace] * file_count)
        with monkeypatch.context() as patch:
            patch.setattr(os, "replace", lambda *paths, calls=calls: next(calls)(*paths))
            try:
                deployment.renew_offline()
                break
            except StopIteration:
                pass
        while deployment.renew_offline() is not None:
            deployment.assert_consistent()
        assert old_keys.isdisjoint(read_files(deployment.fleet_directory).values())
    assert file_count > 10
