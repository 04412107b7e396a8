"""Finds out, with one TLS connection, which authority a running server trusts and which one certified it."""

import contextlib
import socket
import ssl
import tempfile
from collections.abc import Iterator
from pathlib import Path

from cryptography import x509

from livestage.client.api_client import ApiClient
from livestage.protocol.nodes import ClientConfig
from livestage.provisioning.credentials import AUTHORITY_DIRECTORY
from livestage.provisioning.fleet_config import FleetConfig
from livestage.transport.certificates import CertificateAuthority
from livestage.transport.identity import CertificateRole

PROBE_TIMEOUT_S = 3.0
PROBE_NAME = "renewal-probe"


def create_probe_context(authority: CertificateAuthority) -> ssl.SSLContext:
    """Return a context with a new client certificate. It verifies no server, since it sends no data."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    with tempfile.TemporaryDirectory() as directory:
        tls = authority.issue_certificate(PROBE_NAME, CertificateRole.OPERATOR, Path(directory))
        context.load_cert_chain(tls.certificate, tls.key)
    return context


@contextlib.contextmanager
def open_operator_client(fleet_directory: Path, fleet: FleetConfig, timeout_s: float) -> Iterator[ApiClient]:
    """Yield a client with a new certificate, since the operators' directories can be revoked or absent."""
    authority = CertificateAuthority.load(fleet_directory / AUTHORITY_DIRECTORY)
    endpoints = tuple(coordinator.get_endpoint() for coordinator in fleet.coordinators)
    with tempfile.TemporaryDirectory() as directory:
        tls = authority.issue_certificate(PROBE_NAME, CertificateRole.OPERATOR, Path(directory))
        with ApiClient(ClientConfig(tls=tls, coordinators=endpoints), timeout_s) as client:
            yield client


def probe_server(
    address: tuple[str, int], role: CertificateRole, context: ssl.SSLContext
) -> x509.Name | None:
    """Return the issuer of the server's certificate, or `None` if the server refuses that of `context`.

    Raise `OSError` if the server does not answer.
    """
    with socket.create_connection(address, PROBE_TIMEOUT_S) as tcp_socket:
        try:
            with context.wrap_socket(tcp_socket) as tls_socket:
                certificate = x509.load_der_x509_certificate(tls_socket.getpeercert(binary_form=True) or b"")
                # In TLS 1.3, only the first data shows that the server accepted. A worker sends its `Hello`.
                if role is not CertificateRole.WORKER:
                    tls_socket.sendall(b"HEAD /version HTTP/1.0\r\n\r\n")
                return certificate.issuer if tls_socket.recv(1) else None
        except (ssl.SSLError, ConnectionError):
            return None
