"""Join tokens. A token is a short-lived client certificate with its key, and the fleet's authorities."""

import base64
import datetime
from pathlib import Path
from typing import Self

import msgspec
from cryptography import x509
from cryptography.x509.oid import NameOID

from livestage.client.api_client import ApiClient
from livestage.protocol.api import TokenRequest
from livestage.protocol.errors import InvalidInputError
from livestage.transport.certificates import create_key, encode_key
from livestage.transport.issuer import encode_public_key

_PREFIX = b"livestage-token-1."
_MAX_FILE_BYTES = 64 << 10


class JoinToken(msgspec.Struct, frozen=True, array_like=True):
    authorities: bytes
    """In PEM, as is `credentials`."""
    credentials: bytes
    """The certificate, its issuer's, and the key."""

    @classmethod
    def request(cls, client: ApiClient, lifetime_s: float) -> Self:
        key = create_key()
        response = client.request_token(TokenRequest(encode_public_key(key), lifetime_s))
        return cls(response.authorities.encode(), (response.chain or "").encode() + encode_key(key))

    @classmethod
    def load(cls, path: Path) -> Self:
        try:
            with path.open("rb") as file:
                content = file.read(_MAX_FILE_BYTES).partition(_PREFIX)[2]
            token = msgspec.msgpack.decode(base64.urlsafe_b64decode(content), type=cls)
            x509.load_pem_x509_certificates(token.credentials + token.authorities)
        except OSError as error:
            raise InvalidInputError(f"{path}: cannot read the token: {error.strerror}") from None
        except (ValueError, msgspec.DecodeError):
            raise InvalidInputError(f"{path}: expected the whole output of `livestage token`") from None
        return token

    def encode(self) -> str:
        return (_PREFIX + base64.urlsafe_b64encode(msgspec.msgpack.encode(self))).decode()

    def has_authority(self, subject: x509.Name) -> bool:
        return any(item.subject == subject for item in x509.load_pem_x509_certificates(self.authorities))

    @property
    def name(self) -> str:
        return get_certificate_name(self.credentials)

    @property
    def expiry(self) -> datetime.datetime:
        return x509.load_pem_x509_certificate(self.credentials).not_valid_after_utc


def get_certificate_name(pem: bytes) -> str:
    return str(
        x509.load_pem_x509_certificate(pem).subject.get_attributes_for_oid(NameOID.COMMON_NAME)[0].value
    )
