"""Certificate authorities. A fleet has one for its nodes and operators, and another for etcd.

`transport.identity` has the TLS contexts that use these certificates, without importing `cryptography`.
"""

import datetime
import ipaddress
import secrets
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from cryptography.x509.oid import ExtendedKeyUsageOID, NameOID

from livestage.protocol.config_files import replace_file
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import CoordinatorConfig, NodeName, TlsConfig
from livestage.transport.identity import (
    AUTHORITY_NAME_PREFIX,
    CLIENT_ROLES,
    CertificateRole,
    CertifiedKey,
    get_server_hostname,
)

VALIDITY = datetime.timedelta(days=3650)
MAX_CLOCK_SKEW = datetime.timedelta(days=1)
AUTHORITY_CERTIFICATE_NAME = "authority.crt"
AUTHORITY_KEY_NAME = "authority.key"
KEY_MODE = 0o600

_CLIENT_ONLY_ROLES = (*CLIENT_ROLES, CertificateRole.TOKEN, CertificateRole.STORE_CLIENT)


@dataclass(frozen=True)
class CertificateAuthority:
    """Issues P-256 certificates whose subject has a name and a role. They expire with the authority.

    `trusted` is the contents of every `authority.crt`: its certificate and, during a renewal, one more.
    """

    certificate: x509.Certificate
    key: ec.EllipticCurvePrivateKey
    trusted: tuple[x509.Certificate, ...]

    @classmethod
    def create(cls, directory: Path) -> Self:
        """Create an authority in `directory`. An existing one is never overwritten."""
        key_path = directory / AUTHORITY_KEY_NAME
        if key_path.exists():
            raise InvalidInputError(f"directory = {str(directory)!r}: it already has an authority")
        key = create_key()
        name = x509.Name(
            [x509.NameAttribute(NameOID.COMMON_NAME, AUTHORITY_NAME_PREFIX + secrets.token_hex(8))]
        )
        certificate = (
            _start_certificate(name, name, key.public_key(), is_authority=True)
            .not_valid_after(datetime.datetime.now(datetime.UTC) + VALIDITY)
            .sign(key, hashes.SHA256())
        )
        directory.mkdir(parents=True, exist_ok=True)
        authority = cls(certificate, key, (certificate,))
        replace_file(key_path, authority.encode_key(), KEY_MODE)
        replace_file(directory / AUTHORITY_CERTIFICATE_NAME, authority.encode_trusted())
        return authority

    @classmethod
    def load(cls, directory: Path) -> Self:
        try:
            key = serialization.load_pem_private_key((directory / AUTHORITY_KEY_NAME).read_bytes(), None)
        except (OSError, ValueError) as error:
            raise InvalidInputError(f"directory = {str(directory)!r}: no valid authority: {error}") from None
        trusted = tuple(read_certificates(directory / AUTHORITY_CERTIFICATE_NAME))
        for certificate in trusted:
            if isinstance(key, ec.EllipticCurvePrivateKey) and certificate.public_key() == key.public_key():
                return cls(certificate, key, trusted)
        raise InvalidInputError(
            f"{directory / AUTHORITY_KEY_NAME}: expected the P-256 key of {AUTHORITY_CERTIFICATE_NAME}"
        )

    def encode_key(self) -> bytes:
        return encode_key(self.key)

    def encode_trusted(self) -> bytes:
        return encode_certificates(self.trusted)

    def has_issued(self, tls: TlsConfig) -> bool:
        """Return whether `tls` has a certificate of this authority, and its key."""
        try:
            certificate = read_certificates(tls.certificate)[0]
            key = serialization.load_pem_private_key(Path(tls.key).read_bytes(), None)
        except (OSError, ValueError, InvalidInputError):
            return False
        return certificate.issuer == self.certificate.subject and certificate.public_key() == key.public_key()

    def has_expired(self) -> bool:
        return self.certificate.not_valid_after_utc <= datetime.datetime.now(datetime.UTC)

    def check_validity(self) -> None:
        if self.has_expired():
            expiry = self.certificate.not_valid_after_utc
            raise InvalidInputError(f"the authority expired on {expiry:%Y-%m-%d}: run `livestage renew`")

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
        check_node_name(name)
        self.check_validity()
        key = create_key()
        certificate = self.sign_key(key.public_key(), name, role, hosts)
        directory.mkdir(parents=True, exist_ok=True)
        tls = get_tls_paths(directory, file_prefix)
        replace_file(Path(tls.authority), self.encode_trusted())
        replace_file(Path(tls.certificate), encode_certificates([certificate]))
        replace_file(Path(tls.key), encode_key(key), KEY_MODE)
        return tls

    def sign_key(
        self,
        public_key: ec.EllipticCurvePublicKey,
        name: str,
        role: CertificateRole,
        hosts: Sequence[str] = (),
        lifetime: datetime.timedelta = VALIDITY,
        requester: CertifiedKey | None = None,
    ) -> x509.Certificate:
        """A token names the operator's key as its `requester`, and is valid only as long as that key."""
        usages = [ExtendedKeyUsageOID.CLIENT_AUTH]
        if role not in _CLIENT_ONLY_ROLES:
            usages.append(ExtendedKeyUsageOID.SERVER_AUTH)
        host_names = [_parse_host(host) for host in (get_server_hostname(name, role), *hosts)]
        attributes = [*_create_role_name(role), x509.NameAttribute(NameOID.COMMON_NAME, name)]
        if requester is not None:
            attributes.append(x509.NameAttribute(NameOID.USER_ID, requester.format_attribute()))
        subject = x509.Name(attributes)
        return self._sign_certificate(
            _start_certificate(subject, self.certificate.subject, public_key, is_authority=False)
            .add_extension(x509.ExtendedKeyUsage(usages), critical=False)
            .add_extension(x509.SubjectAlternativeName(host_names), critical=False),
            lifetime,
        )

    def create_issuer(self, roles: Sequence[CertificateRole]) -> Self:
        """Return a subordinate authority, whose certificates are valid only if they have one of `roles`.

        It has this authority's name. RFC 5280 exempts such a self-issued certificate from the path length of
        0, and its certificates name an issuer that every node already trusts.
        """
        key, name = create_key(), self.certificate.subject
        permitted: list[x509.GeneralName] = []
        for role in roles:
            domain = get_server_hostname("", role).lstrip(".")
            permitted += [x509.DirectoryName(_create_role_name(role)), x509.DNSName(domain)]
        certificate = self._sign_certificate(
            _start_certificate(name, name, key.public_key(), is_authority=True).add_extension(
                x509.NameConstraints(permitted, None), critical=True
            ),
            VALIDITY,
        )
        return type(self)(certificate, key, self.trusted)

    def _sign_certificate(
        self, builder: x509.CertificateBuilder, lifetime: datetime.timedelta
    ) -> x509.Certificate:
        expiry = min(datetime.datetime.now(datetime.UTC) + lifetime, self.certificate.not_valid_after_utc)
        authority_id = x509.AuthorityKeyIdentifier.from_issuer_public_key(self.key.public_key())
        builder = builder.not_valid_after(expiry).add_extension(authority_id, critical=False)
        return builder.sign(self.key, hashes.SHA256())


def check_node_name(name: str) -> None:
    try:
        msgspec.convert(name, NodeName)
    except msgspec.ValidationError:
        raise InvalidInputError(
            f"name = {name!r}: expected 1 to 63 lowercase letters, digits and inner hyphens"
        ) from None


def create_key() -> ec.EllipticCurvePrivateKey:
    return ec.generate_private_key(ec.SECP256R1())


def compute_serial_number(public_key: ec.EllipticCurvePublicKey) -> int:
    """Return the serial number of every certificate of `public_key`, so that one key id revokes them all."""
    return int.from_bytes(x509.SubjectKeyIdentifier.from_public_key(public_key).digest[1:])


def encode_certificates(certificates: Sequence[x509.Certificate]) -> bytes:
    return b"".join(certificate.public_bytes(serialization.Encoding.PEM) for certificate in certificates)


def _create_role_name(role: CertificateRole) -> x509.Name:
    return x509.Name([x509.NameAttribute(NameOID.ORGANIZATIONAL_UNIT_NAME, role.value)])


def get_tls_paths(directory: Path, file_prefix: str = "") -> TlsConfig:
    return TlsConfig(
        authority=str(directory / f"{file_prefix}{AUTHORITY_CERTIFICATE_NAME}"),
        certificate=str(directory / f"{file_prefix}node.crt"),
        key=str(directory / f"{file_prefix}node.key"),
    )


def read_certificates(path: Path | str) -> list[x509.Certificate]:
    try:
        return x509.load_pem_x509_certificates(Path(path).read_bytes())
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path}: expected PEM certificates: {error}") from None


def read_expiry_time(config: CoordinatorConfig) -> float:
    """Return the Unix time at which the first certificate of this coordinator's fleet expires.

    No certificate that an authority issues expires before it, so the coordinator's files cover the workers,
    the operators and etcd. The old authority counts until the last step of a renewal removes it.
    """
    paths = [config.tls.authority, *(tls.certificate for tls in (config.tls, config.store.tls) if tls)]
    return min(item.not_valid_after_utc for path in paths for item in read_certificates(path)).timestamp()


def _start_certificate(
    subject: x509.Name, issuer: x509.Name, public_key: ec.EllipticCurvePublicKey, *, is_authority: bool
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
        .public_key(public_key)
        .serial_number(compute_serial_number(public_key))
        .not_valid_before(now - MAX_CLOCK_SKEW)
        .add_extension(x509.BasicConstraints(is_authority, 0 if is_authority else None), critical=True)
        .add_extension(key_usage, critical=True)
        .add_extension(x509.SubjectKeyIdentifier.from_public_key(public_key), critical=False)
    )


def _parse_host(host: str) -> x509.GeneralName:
    try:
        return x509.IPAddress(ipaddress.ip_address(host.strip("[]")))
    except ValueError:
        return x509.DNSName(host.removesuffix("."))  # TLS clients match an absolute name without its dot.


def encode_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
