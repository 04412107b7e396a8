"""The name and role in a peer's certificate, and the TLS contexts that verify them."""

import enum
import ssl
from collections.abc import Mapping
from typing import Any, NamedTuple

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import TlsConfig


class CertificateRole(enum.Enum):
    WORKER = "worker"
    COORDINATOR = "coordinator"
    OPERATOR = "operator"
    STORE_SERVER = "store-server"
    STORE_CLIENT = "store-client"


class Identity(NamedTuple):
    """A certificate's common name and organizational unit."""

    name: str
    role: CertificateRole


def get_server_hostname(name: str, role: CertificateRole = CertificateRole.COORDINATOR) -> str:
    """Return the `server_hostname` that only the certificate with this name and role matches."""
    return f"{name}.{role.value}.livestage.internal"


def parse_identity(peer_certificate: Mapping[str, Any] | None) -> Identity:
    """Return the identity in a verified certificate, given as `SSLSocket.getpeercert()` returns it."""
    subject = dict(attribute for group in (peer_certificate or {}).get("subject", ()) for attribute in group)
    try:
        return Identity(subject["commonName"], CertificateRole(subject["organizationalUnitName"]))
    except (KeyError, ValueError):
        raise InvalidInputError(f"certificate subject = {subject!r}: expected a name and a role") from None


def create_server_context(tls: TlsConfig) -> ssl.SSLContext:
    """Return a TLS 1.3 context that requires a client certificate from `tls.authority`."""
    context = _create_context(ssl.PROTOCOL_TLS_SERVER, tls)
    context.num_tickets = 0
    return context


def create_client_context(tls: TlsConfig) -> ssl.SSLContext:
    """Return a TLS 1.3 context that verifies the server's host name: see `get_server_hostname`."""
    return _create_context(ssl.PROTOCOL_TLS_CLIENT, tls)


def _create_context(protocol: int, tls: TlsConfig) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.hostname_checks_common_name = False
    try:
        context.load_verify_locations(tls.authority)
    except OSError as error:
        raise InvalidInputError(f"tls.authority = {tls.authority!r}: {error}") from None
    try:
        context.load_cert_chain(tls.certificate, tls.key)
    except OSError as error:
        raise InvalidInputError(
            f"tls.certificate = {tls.certificate!r}, tls.key = {tls.key!r}: {error}"
        ) from None
    return context
