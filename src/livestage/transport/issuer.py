"""The subordinate authority with which a coordinator certifies join tokens and joining workers."""

from pathlib import Path

from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from livestage.protocol.config_files import replace_file
from livestage.protocol.errors import InvalidInputError
from livestage.transport.certificates import (
    KEY_MODE,
    CertificateAuthority,
    encode_certificates,
    read_certificates,
)
from livestage.transport.identity import CertificateRole

ISSUER_NAME = "issuer.key"
"""Beside a coordinator's certificate. It has the issuer's certificate too, so that both change at once."""


def write_issuer(directory: Path, authority: CertificateAuthority) -> None:
    issuer = authority.create_issuer([CertificateRole.WORKER, CertificateRole.TOKEN])
    content = encode_certificates([issuer.certificate]) + issuer.encode_key()
    replace_file(directory / ISSUER_NAME, content, KEY_MODE)


def has_issuer(directory: Path, authority: CertificateAuthority) -> bool:
    try:
        return read_certificates(directory / ISSUER_NAME)[0].issuer == authority.certificate.subject
    except InvalidInputError:
        return False


def load_issuer(directory: Path, authority_path: str) -> CertificateAuthority:
    path, trusted = directory / ISSUER_NAME, tuple(read_certificates(authority_path))
    certificate = read_certificates(path)[0]
    try:
        key = serialization.load_pem_private_key(path.read_bytes(), None)
    except (OSError, ValueError) as error:
        raise InvalidInputError(f"{path}: expected a PEM key: {error}") from None
    if not isinstance(key, ec.EllipticCurvePrivateKey) or key.public_key() != certificate.public_key():
        raise InvalidInputError(f"{path}: expected the P-256 key of its certificate")
    if all(authority.subject != certificate.issuer for authority in trusted):
        raise InvalidInputError(f"{authority_path}: it lacks the issuer of {path}")
    return CertificateAuthority(certificate, key, trusted)


def encode_public_key(key: ec.EllipticCurvePrivateKey) -> bytes:
    return key.public_key().public_bytes(
        serialization.Encoding.X962, serialization.PublicFormat.CompressedPoint
    )


def decode_public_key(point: bytes) -> ec.EllipticCurvePublicKey:
    try:
        return ec.EllipticCurvePublicKey.from_encoded_point(ec.SECP256R1(), point)
    except ValueError:
        raise InvalidInputError("public_key: expected a P-256 point in the encoding of X9.62") from None
