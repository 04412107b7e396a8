"""A fleet recovers from expired certificates, and ignores mismatched ones."""

import asyncio
import contextlib
import datetime
import random
import shutil
import socket
import subprocess

import pytest

from livestage.protocol.errors import InvalidInputError
from livestage.provisioning.etcd_config import ETCD_NEW_CONFIG_NAME
from livestage.provisioning.fleet import FleetConfig, FleetCoordinator, FleetWorker, create_fleet
from livestage.provisioning.renewal import Renewal
from livestage.transport import certificates
from livestage.transport.certificates import AUTHORITY_CERTIFICATE_NAME, CertificateAuthority, get_tls_paths
from livestage.transport.identity import CertificateRole, create_server_context
from tests.support.etcd_members import repeat_until
from tests.support.fleets import MANIFEST

needs_etcd = pytest.mark.skipif(not shutil.which("etcd"), reason="needs etcd")


@needs_etcd
@pytest.mark.cluster
def test_renewal_continues_after_expiry(tmp_path, monkeypatch):
    network = "127.{}.{}".format(*random.SystemRandom().sample(range(1, 255), 2))
    ports = {"port": 17000, "api_port": 17001, "etcd_client_port": 17002, "etcd_peer_port": 17003}
    hosts = tuple(
        FleetCoordinator(name=f"c{index}", host=f"{network}.{index}", **ports) for index in (1, 2, 3)
    )
    workers = tuple(FleetWorker(name=f"w{index}", host=f"{network}.{index}", port=17100) for index in (4, 5))
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "VALIDITY", datetime.timedelta(hours=-1))
        patch.setattr(CertificateAuthority, "has_expired", lambda _: False)
        create_fleet(tmp_path, MANIFEST, FleetConfig(coordinators=hosts, workers=workers))
    Renewal(tmp_path).run_next_step([], False)

    async def connect_to_member(host):
        socket.create_connection((host.host, host.etcd_client_port), 5).close()

    with contextlib.ExitStack() as stack:
        for host in hosts:
            command = ["etcd", "--config-file", ETCD_NEW_CONFIG_NAME]
            process = subprocess.Popen(command, cwd=tmp_path / "nodes" / host.name, stderr=subprocess.DEVNULL)
            stack.enter_context(process)
            stack.callback(process.kill)
        for host in hosts:
            asyncio.run(repeat_until(lambda host=host: connect_to_member(host)))
        blocking = Renewal(tmp_path).run_next_step([], False).blocking
    assert [
        item.description for item in blocking if item.credential.role is CertificateRole.STORE_SERVER
    ] == []


def test_reload_keeps_authority_of_own_certificate(tmp_path):
    CertificateAuthority.create(tmp_path / "own").issue_certificate(
        "w1", CertificateRole.WORKER, tmp_path / "w1"
    )
    CertificateAuthority.create(tmp_path / "other")
    context = create_server_context(tls := get_tls_paths(tmp_path / "w1"))
    expected_names = context.authority_names
    shutil.copy(tmp_path / "other" / AUTHORITY_CERTIFICATE_NAME, tls.authority)
    with contextlib.suppress(InvalidInputError):
        context.reload_files()
    assert context.authority_names == expected_names
