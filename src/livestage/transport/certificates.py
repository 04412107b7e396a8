"""Certificate authorities. A fleet has one for its nodes and operators, and another for etcd.

`transport.identity` has the TLS contexts that use these certificates, without importing `cryptography`.
"""

import datetime
import ipaddress
import os
import secrets
from collections.abc import Sequence
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import NodeName, TlsConfig
from livestage.transport.identity import CertificateRole, get_server_hostname

VALIDITY = datetime.timedelta(days=3650)
MAX_CLOCK_SKEW = datetime.timedelta(days=1)
AUTHORITY_CERTIFICATE_NAME = "authority.crt"
AUTHORITY_KEY_NAME = "authority.key"

_CLIENT_ONLY_ROLES = (CertificateRole.OPERATOR, CertificateRole.STORE_CLIENT)


class CertificateAuthority:
    """Issues P-256 certificates whose subject has a name and a role."""

    def __init__(self, certificate: x509.Certificate, key: ec.EllipticCurvePrivateKey) -> None:
        self._certificate = certificate
        self._key = key

    @classmethod
    def create(cls, directory: Path) -> Self:
        """Create an authority in `directory`. An existing one is never overwritten."""
        key_path = directory / AUTHORITY_KEY_NAME
        if key_path.exists():
            raise InvalidInputError(f"directory = {str(directory)!r}: it already has an authority")
        key = ec.generate_private_key(ec.SECP256R1())
        name = x509.Name([x509.NameAttribute(NameOID.COMMON_NAME, f"livestage {secrets.token_hex(8)}")])
        certificate = (
            _start_certificate(name, name, key, is_authority=True)
            .add_extension(x509.SubjectKeyIdentifier.from_public_key(key.public_key()), critical=False)
            .sign(key, hashes.SHA256())
        )
        directory.mkdir(parents=True, exist_ok=True)
        _write_key(key_path, key)
        _write_certificate(directory / AUTHORITY_CERTIFICATE_NAME, certificate)
        return cls(certificate, key)

    @classmethod
    def load(cls, directory: Path) -> Self:
        try:
            certificate = x509.load_pem_x509_certificate(
                (directory / AUTHORITY_CERTIFICATE_NAME).read_bytes()
            )
            key = serialization.load_pem_private_key((directory / AUTHORITY_KEY_NAME).read_bytes(), None)
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"directory = {str(directory)!r}: no valid authority: {error}") from None
        if not isinstance(key, ec.EllipticCurvePrivateKey):
            raise InvalidInputError(f"{directory / AUTHORITY_KEY_NAME}: expected an elliptic-curve key")
        return cls(certificate, key)

    def issue_certificate(
        self,
        name: str,
        role: CertificateRole,
        directory: Path,
        hosts: Sequence[str] = (),
        file_prefix: str = "",
    ) -> TlsConfig:
        """Write `authority.crt`, `node.crt` and `node.key`, each after `file_prefix`, into `directory`.

        `hosts` are the DNS names and IP addresses by which browsers or etcd clients reach the node.
        Fleet nodes verify each other by name and role, and need none.
        """
        try:
            msgspec.convert(name, NodeName)
        except msgspec.ValidationError:
            raise InvalidInputError(
                f"name = {name!r}: expected 1 to 63 lowercase letters, digits and inner hyphens"
            ) from None
        key = ec.generate_private_key(ec.SECP256R1())
        subject = x509.Name(
            [
                x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role.value),
                x509.NameAttribute(NameOID.COMMON_NAME, name),
            ]
        )
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role not in _CLIENT_ONLY_ROLES:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        host_names = [_parse_host(host) for host in (get_server_hostname(name, role), *hosts)]
        authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self._key.public_key())
        certificate = (
            _start_certificate(subject, self._certificate.subject, key, is_authority=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(host_names), critical=False)
            .add_extension(authority_id, critical=False)
            .sign(self._key, hashes.SHA256())
        )
        directory.mkdir(parents=True, exist_ok=True)
        tls = TlsConfig(
            authority=str(directory / f"{file_prefix}{AUTHORITY_CERTIFICATE_NAME}"),
            certificate=str(directory / f"{file_prefix}node.crt"),
            key=str(directory / f"{file_prefix}node.key"),
        )
        _write_certificate(Path(tls.authority), self._certificate)
        _write_certificate(Path(tls.certificate), certificate)
        _write_key(Path(tls.key), key)
        return tls


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, key: ec.EllipticCurvePrivateKey, *, is_authority: bool
) -> x509.CertificateBuilder:
    now = datetime.datetime.now(datetime.UTC)
    key_usage = x509.KeyUsage(
        digital_signature=True,
        content_commitment=False,
        key_encipherment=False,
        data_encipherment=False,
        key_agreement=False,
        key_cert_sign=is_authority,
        crl_sign=is_authority,
        encipher_only=False,
        decipher_only=False,
    )
    return (
        x509.CertificateBuilder()
        .subject_name(subject)
        .issuer_name(issuer)
        .public_key(key.public_key())
        .serial_number(x509.random_serial_number())
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .not_valid_after(now + VALIDITY)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host.strip("[]")))
    except ValueError:
        return x509.DNSName(host)


def _write_certificate(path: Path, certificate: x509.Certificate) -> None:
    path.write_bytes(certificate.public_bytes(serialization.Encoding.PEM))


def _write_key(path: Path, key: ec.EllipticCurvePrivateKey) -> None:
    content = key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    path.unlink(missing_ok=True)
    with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
        file.write(content)
