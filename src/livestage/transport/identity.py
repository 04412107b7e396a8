"""The name and role in a peer's certificate, and the TLS contexts that verify them."""

import contextlib
import enum
import os
import ssl
import time
from collections.abc import Collection, Mapping
from pathlib import Path
from typing import Any, NamedTuple, Self

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import TlsConfig
from livestage.protocol.revocations import (
    format_key_id,
    get_revoked_name,
    is_before_cutoff,
)

AUTHORITY_NAME_PREFIX = "livestage "
_NO_CHECK_TIME = ssl.VerifyFlags(0x200000)
"""OpenSSL's `X509_V_FLAG_NO_CHECK_TIME`, for which Python has no name."""


class CertificateRole(enum.Enum):
    WORKER = "worker"
    COORDINATOR = "coordinator"
    OPERATOR = "operator"
    PRODUCER = "producer"
    MONITOR = "monitor"
    TOKEN = "token"
    STORE_SERVER = "store-server"
    STORE_CLIENT = "store-client"


CLIENT_ROLES = (CertificateRole.OPERATOR, CertificateRole.PRODUCER, CertificateRole.MONITOR)
"""The roles that may use the HTTP API."""


class Identity(NamedTuple):
    """A certificate's common name and organizational unit."""

    name: str
    role: CertificateRole


class CertifiedKey(NamedTuple):
    """The values of a certificate that decide whether an entry of a revocation list applies to it."""

    key_id: str
    start_time: int

    @classmethod
    def from_certificate(cls, peer_certificate: Mapping[str, Any]) -> Self:
        name, serial_number = parse_identity(peer_certificate).name, int(peer_certificate["serialNumber"], 16)
        return cls(
            format_key_id(name, serial_number), ssl.cert_time_to_seconds(peer_certificate["notBefore"])
        )

    @property
    def name(self) -> str:
        return get_revoked_name(self.key_id)

    def is_revoked(self, entries: Collection[str]) -> bool:
        if (name := self.name) in entries or self.key_id in entries:
            return True
        return any(is_before_cutoff(entry, name, self.start_time) for entry in entries)

    def format_attribute(self) -> str:
        """Return the text that `find_token_requester` parses."""
        return f"{self.key_id} {self.start_time}"


def get_server_hostname(name: str, role: CertificateRole = CertificateRole.COORDINATOR) -> str:
    """Return the `server_hostname` that only the certificate with this name and role matches."""
    return f"{name}.{role.value}.livestage.internal"


def parse_identity(peer_certificate: Mapping[str, Any] | None) -> Identity:
    """Return the identity in a verified certificate, given as `SSLSocket.getpeercert()` returns it."""
    groups = (peer_certificate or {}).get("subject", ())
    # The first of repeated attributes counts, since an issuer's name constraint covers only that.
    subject = dict(attribute for group in reversed(groups) for attribute in group)
    try:
        return Identity(subject["commonName"], CertificateRole(subject["organizationalUnitName"]))
    except (KeyError, ValueError):
        raise InvalidInputError(f"certificate subject = {subject!r}: expected a name and a role") from None


def is_certificate_revoked(peer_certificate: Mapping[str, Any], entries: Collection[str]) -> bool:
    """Return whether an entry of a revocation list applies to a verified certificate."""
    return CertifiedKey.from_certificate(peer_certificate).is_revoked(entries)


def find_token_requester(peer_certificate: Mapping[str, Any]) -> CertifiedKey | None:
    """Return the key of the operator that requested a token. Tokens of version 0.5 have none."""
    attributes = dict(attribute for group in peer_certificate["subject"] for attribute in group)
    key_id, _, start_time = attributes.get("userId", "").partition(" ")
    return CertifiedKey(key_id, int(start_time)) if start_time.isdecimal() else None


def check_expiry(peer_certificate: Mapping[str, Any], context: ssl.SSLContext) -> None:
    """Replaces OpenSSL's check of the validity period, for a context without `checks_validity_period`.

    The period's start protects nothing, and a server that boots without a time source precedes it. A
    certificate of version 0.1 can outlast its authority, which is among those of `context`.
    """
    issuers = [item for item in context.get_ca_certs() if item["subject"] == peer_certificate["issuer"]]
    for name, certificate in [("certificate", peer_certificate), *(("authority", item) for item in issuers)]:
        if time.time() > ssl.cert_time_to_seconds(expiry := str(certificate["notAfter"])):
            raise ssl.SSLCertVerificationError(f"the peer's {name} expired on {expiry}, by this host's clock")


class TlsContext(ssl.SSLContext):
    """Gives each new connection the current contents of the `tls` files, so a renewal needs no restart.

    OpenSSL cannot remove an authority from a context, so connections use an inner context that is replaced.
    Of this object's own settings, only `check_hostname` applies to them.
    """

    def __init__(self, protocol: int, tls: TlsConfig, checks_validity_period: bool) -> None:
        self._tls = tls
        self._checks_validity_period = checks_validity_period
        self._file_versions = _read_file_versions(tls)
        self._context = _create_context(protocol, tls)
        self._first_certificate = Path(tls.certificate).read_bytes()
        self.authority_names = _list_authority_names(self._context)
        """As of the last reload, in the form of `getpeercert()["issuer"]`."""

    def reload_files(self) -> bool:
        """Return whether the files changed. Invalid files raise `InvalidInputError`, and change nothing."""
        file_versions = _read_file_versions(self._tls)
        if file_versions == self._file_versions:
            return False
        context = _create_context(self.protocol, self._tls)
        _check_reloaded_files(self._tls, self._first_certificate)
        self._context, self.authority_names = context, _list_authority_names(context)
        self._file_versions = file_versions
        return True

    def is_trusted(self, peer_certificate: Mapping[str, Any] | None) -> bool:
        """Return whether the issuer of a certificate that a handshake verified is still an authority."""
        self._get_current_context()
        return peer_certificate is not None and peer_certificate["issuer"] in self.authority_names

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        return self._get_current_context().wrap_socket(*arguments, **options)

    def wrap_bio(self, *arguments: Any, **options: Any) -> ssl.SSLObject:
        return self._get_current_context().wrap_bio(*arguments, **options)

    def _get_current_context(self) -> ssl.SSLContext:
        with contextlib.suppress(InvalidInputError):  # A copy is in progress, or `Network` logs the error.
            self.reload_files()
        context = self._context
        context.check_hostname = self.check_hostname
        if not self._checks_validity_period:
            context.verify_flags |= _NO_CHECK_TIME
        return context


def create_server_context(tls: TlsConfig, *, checks_validity_period: bool = True) -> TlsContext:
    """Return a TLS 1.3 context that requires a client certificate from `tls.authority`."""
    return TlsContext(ssl.PROTOCOL_TLS_SERVER, tls, checks_validity_period)


def create_client_context(tls: TlsConfig, *, checks_validity_period: bool = True) -> TlsContext:
    """Return a TLS 1.3 context that verifies the server's host name: see `get_server_hostname`."""
    return TlsContext(ssl.PROTOCOL_TLS_CLIENT, tls, checks_validity_period)


def _read_file_versions(tls: TlsConfig) -> list[tuple[int, int, int]]:
    """Return a value that every write, rename or change of owner changes."""
    try:
        results = [os.stat(path) for path in (tls.authority, tls.certificate, tls.key)]
    except OSError:
        return []  # `_create_context` names the file.
    return [(result.st_ino, result.st_size, result.st_ctime_ns) for result in results]


def _list_authority_names(context: ssl.SSLContext) -> list[object]:
    return [certificate["subject"] for certificate in context.get_ca_certs()]


def _check_reloaded_files(tls: TlsConfig, first_certificate: bytes) -> None:
    from cryptography import x509  # The import takes longer than a short command.

    path = tls.certificate
    try:
        certificate = x509.load_pem_x509_certificate(Path(path).read_bytes())
        authorities = x509.load_pem_x509_certificates(Path(tls.authority).read_bytes())
    except (OSError, ValueError) as error:
        raise InvalidInputError(
            f"tls.certificate = {path!r}, tls.authority = {tls.authority!r}: {error}"
        ) from None
    subject = certificate.subject.rfc4514_string()
    if subject != (expected := x509.load_pem_x509_certificate(first_certificate).subject.rfc4514_string()):
        raise InvalidInputError(f"tls.certificate = {path!r}: subject = {subject!r}, expected {expected!r}")
    # An `external_store` can have different authorities for its servers and its clients.
    is_fleet_certificate = certificate.issuer.rfc4514_string().startswith(f"CN={AUTHORITY_NAME_PREFIX}")
    if is_fleet_certificate and all(authority.subject != certificate.issuer for authority in authorities):
        raise InvalidInputError(f"tls.authority = {tls.authority!r}: it lacks the issuer of {path!r}")


def _create_context(protocol: int, tls: TlsConfig) -> ssl.SSLContext:
    context = ssl.SSLContext(protocol)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.hostname_checks_common_name = False
    if protocol == ssl.PROTOCOL_TLS_SERVER:
        context.num_tickets = 0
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
