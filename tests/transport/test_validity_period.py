"""Nodes accept a certificate before its validity starts, and refuse it after its end."""

import dataclasses
import datetime
from types import SimpleNamespace

import pytest

from livestage.protocol.messages import CommitRequest
from livestage.transport import certificates
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole
from tests.transport.nodes import deliver_message, run_with_fleet, wait_until


@run_with_fleet
async def test_nodes_connect_while_their_clocks_precede_the_certificates(fleet, monkeypatch):
    monkeypatch.setattr(certificates, "MAX_CLOCK_SKEW", datetime.timedelta(days=-2))
    fleet.authority = CertificateAuthority.create(fleet.directory / "later")
    await deliver_message(fleet.add_node("first"), fleet.add_node("second"))


@pytest.mark.parametrize("is_dialer_expired", [True, False])
@pytest.mark.parametrize("expired_name", ["certificate", "authority"])
def test_expired_certificate_is_refused(tmp_path, monkeypatch, is_dialer_expired, expired_name):
    async def send_message(fleet, _):
        with monkeypatch.context() as patch:
            patch.setattr(certificates, "VALIDITY", datetime.timedelta(hours=-1))
            patch.setattr(CertificateAuthority, "has_expired", lambda _: False)
            old_authority = CertificateAuthority.create(tmp_path / "old")
            issuer = old_authority
            if expired_name == "authority":  # Version 0.1 issued certificates that outlast their authority.
                later = SimpleNamespace(
                    subject=old_authority.certificate.subject,
                    not_valid_after_utc=fleet.authority.certificate.not_valid_after_utc,
                )
                issuer = dataclasses.replace(old_authority, certificate=later)
            tls = issuer.issue_certificate("expired", CertificateRole.WORKER, tmp_path / "expired")
        valid_tls = fleet.issue_certificate("valid")
        for path in (tls.authority, valid_tls.authority):
            with open(path, "wb") as file:
                file.write(old_authority.encode_trusted() + fleet.authority.encode_trusted())
        expired, valid = fleet.add_node("expired", tls=tls), fleet.add_node("valid", tls=valid_tls)
        dialer, listener = (expired, valid) if is_dialer_expired else (valid, expired)
        dialer.set_address(listener.name, listener.address)
        await wait_until(
            lambda: f"{expired_name} expired" in valid.get_errors("connection_lost"),
            lambda: dialer.send(listener.name, CommitRequest(0, 1, 1)),
        )
        assert listener.received == []

    run_with_fleet(send_message)(tmp_path, monkeypatch)
