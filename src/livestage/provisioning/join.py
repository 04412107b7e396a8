"""Gets a worker's files from the leader with a token, and keeps them current with its own certificate.

They are in `credentials/` of the data directory, so a restart needs neither a token nor a leader.
"""

import asyncio
import contextlib
import datetime
import shutil
import socket
import ssl
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import TypeVar

import aiohttp
import msgspec
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import ec

from livestage.client.errors import AccessDeniedError, ConflictError, UnavailableError
from livestage.protocol.api import CertificateResponse, ErrorCode, ErrorResponse, JoinRequest
from livestage.protocol.config_files import load_manifest
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.job import JobManifest
from livestage.protocol.manifest_file import encode_manifest
from livestage.protocol.nodes import ClientConfig, CoordinatorEndpoint, TlsConfig, WorkerConfig, split_address
from livestage.provisioning.fleet_config import WorkerSettings, join_address
from livestage.provisioning.tokens import JoinToken, get_certificate_name
from livestage.storage.files import LocalFileSystem, write_file_atomically
from livestage.storage.memory import create_memory_file
from livestage.transport.certificates import check_node_name, create_key, encode_key, read_certificates
from livestage.transport.identity import (
    CertificateRole,
    create_client_context,
    get_server_hostname,
    parse_identity,
)
from livestage.transport.issuer import encode_public_key

T = TypeVar("T")

REFRESH_INTERVAL_S = 60.0
RETRY_INTERVAL_S = 2.0
REQUEST_TIMEOUT_S = 10.0
_DIRECTORY_NAME = "credentials"
_AUTHORITY_NAME = "authority.crt"
_CREDENTIALS_NAME = "node.pem"
"""The certificates and the key, so that they change at once. A first join writes it last."""
_NEXT_KEY_NAME = "next.key"
"""During a renewal. The leader certifies only one new key, so it must survive a lost response and a crash."""
_MANIFEST_NAME = "manifest.json"
_COORDINATORS_NAME = "coordinators.json"
_FINAL_ERRORS = {
    ErrorCode.INVALID_INPUT: InvalidInputError,
    ErrorCode.FORBIDDEN: AccessDeniedError,
    ErrorCode.CONFLICT: ConflictError,
}


class RevokedWorkerError(AccessDeniedError):
    """The worker's key is revoked, and the leader refuses another key for its name."""


class JoinedWorker:
    def __init__(
        self,
        api_address: str,
        token_path: Path | None,
        name: str,
        data_directory: Path,
        address: str | None = None,
    ) -> None:
        """Without `address`, peers reach the worker at a free port of its interface towards `api_address`."""
        split_address(api_address)
        if address is not None and split_address(address)[0] in ("0.0.0.0", "::"):
            raise InvalidInputError(f"address = {address!r}: expected one that other nodes can reach")
        check_node_name(name)
        self._address = address
        self._addresses = [api_address]
        """The last one that answered comes first."""
        self._token_path = token_path
        self._name = name
        self._data_directory = data_directory.absolute()
        self._directory = self._data_directory / _DIRECTORY_NAME
        LocalFileSystem(self._data_directory)  # Creates it with mode 0700.
        self._file_system = LocalFileSystem(self._directory)
        for path in self._directory.glob("tmp*/"):  # An interrupted join of version 0.5 left its token there.
            shutil.rmtree(path, ignore_errors=True)
        self._tls = _get_tls_paths(self._directory)
        self._new_key = create_key()
        """For the next join with a token. A repeated request then stores nothing."""
        if self.has_joined:
            try:
                stored_name = get_certificate_name(Path(self._tls.certificate).read_bytes())
                self._addresses += [item.api_address for item in _read_coordinators(self._directory)]
            except (OSError, ValueError, msgspec.DecodeError) as error:
                raise InvalidInputError(
                    f"{self._directory} is damaged: {error}. Delete it to join again"
                ) from None
            if stored_name != name:
                raise InvalidInputError(f"name = {name!r}: {self._data_directory} belongs to {stored_name!r}")

    @property
    def has_joined(self) -> bool:
        return Path(self._tls.certificate).exists()

    def create_config(self, settings: WorkerSettings) -> WorkerConfig:
        return WorkerConfig(
            name=self._name,
            address=self._address or join_address(self._find_local_host(), 0),
            manifest=str(self._directory / _MANIFEST_NAME),
            data_directory=str(self._data_directory),
            tls=self._tls,
            coordinators=_read_coordinators(self._directory),
            **{key: value for key, value in msgspec.structs.asdict(settings).items() if value is not None},
        )

    async def join_fleet(self, log_event: Callable[..., None]) -> None:
        """Wait for a leader without a limit. A refusal raises."""
        last_problem = None
        while True:
            try:
                return await self._join_with_token()
            except UnavailableError as error:
                if (problem := str(error)) != last_problem:
                    log_event("join_delayed", error=(last_problem := problem))
                await asyncio.sleep(RETRY_INTERVAL_S)

    async def maintain_files(self, log_event: Callable[..., None]) -> None:
        while True:
            try:
                await self.refresh_files()
            except RevokedWorkerError:
                raise
            except (LivestageError, OSError) as error:
                log_event("certificate_refresh_failed", error=str(error))
            await asyncio.sleep(REFRESH_INTERVAL_S)

    async def refresh_files(self) -> None:
        """Follow a renewal. Use the token only if the worker's own certificate is refused."""
        key, next_key_path = _read_key(Path(self._tls.key)), self._directory / _NEXT_KEY_NAME
        try:
            if await self._request_files(self._tls, key):
                if not next_key_path.exists():
                    await self._write_file(_NEXT_KEY_NAME, encode_key(create_key()))
                await self._request_files(self._tls, key, _read_key(next_key_path))
            next_key_path.unlink(missing_ok=True)
        except (AccessDeniedError, ConflictError, UnavailableError) as error:
            if isinstance(error, UnavailableError) and not self._is_authority_obsolete():
                raise
            try:
                await self._join_with_token()
            except LivestageError as token_error:
                is_final = str(error).endswith(" is revoked") and isinstance(token_error, ConflictError)
                error_type = RevokedWorkerError if is_final else type(error)
                raise error_type(f"{error}. Joining again failed: {token_error}") from None

    def _is_authority_obsolete(self) -> bool:
        """Return whether the token shows that a renewal has dropped the authority of this worker's key.

        A coordinator refuses such a key with a reset, which alone is no different from an outage.
        """
        with contextlib.suppress(InvalidInputError):
            if self._token_path is not None:
                issuer = read_certificates(self._tls.certificate)[-1]
                return not JoinToken.load(self._token_path).has_authority(issuer.issuer)
        return False

    async def _join_with_token(self) -> None:
        if self._token_path is None:
            raise InvalidInputError("--token-file is missing, expected the output of `livestage token`")
        token = JoinToken.load(self._token_path)
        if token.expiry < datetime.datetime.now(datetime.UTC):
            raise AccessDeniedError(
                f"{token.name} expired on {token.expiry:%Y-%m-%d %H:%M:%S} UTC, by this host's clock: "
                "run `livestage token` for a new one"
            )
        with _open_memory_file(token.authorities) as authority, _open_memory_file(token.credentials) as key:
            tls = TlsConfig(authority=authority, certificate=key, key=key)
            manifest = await self._send_request(tls, "GET", "/v1/manifest", None, JobManifest)
            if (
                self.has_joined
                and (job_id := load_manifest(self._directory / _MANIFEST_NAME).job_id) != manifest.job_id
            ):
                raise InvalidInputError(
                    f"{token.name} is for job {manifest.job_id}, but the data directory has job {job_id}"
                )
            await self._write_file(_MANIFEST_NAME, encode_manifest(manifest))
            await self._request_files(tls, self._new_key)
        (self._directory / _NEXT_KEY_NAME).unlink(missing_ok=True)
        self._new_key = create_key()

    async def _request_files(
        self,
        tls: TlsConfig,
        key: ec.EllipticCurvePrivateKey,
        next_key: ec.EllipticCurvePrivateKey | None = None,
    ) -> bool:
        """Return whether the request must be repeated with a `next_key`."""
        next_public_key = None if next_key is None else encode_public_key(next_key)
        body = msgspec.json.encode(JoinRequest(encode_public_key(key), self._name, next_public_key))
        response = await self._send_request(tls, "POST", "/v1/join", body, CertificateResponse)
        self._addresses += [
            item.api_address for item in response.coordinators if item.api_address not in self._addresses
        ]
        await self._write_file(_COORDINATORS_NAME, msgspec.json.encode(response.coordinators))
        await self._write_file(_AUTHORITY_NAME, response.authorities.encode())
        if response.chain is not None:
            await self._write_file(_CREDENTIALS_NAME, response.chain.encode() + encode_key(next_key or key))
        return response.needs_new_key

    async def _write_file(self, name: str, content: bytes) -> None:
        path = self._directory / name
        if not path.exists() or path.read_bytes() != content:
            await asyncio.to_thread(write_file_atomically, self._file_system, name, [content])

    async def _send_request(
        self, tls: TlsConfig, method: str, path: str, body: bytes | None, response_type: type[T]
    ) -> T:
        """Try each known address once, and the leader that a follower names next."""
        problems: dict[str, str] = {}
        remaining, is_denied = list(self._addresses), False
        while remaining := [item for item in remaining if item not in problems]:
            address = remaining[0]
            try:
                status, content = await _send_to_coordinator(address, tls, method, path, body)
                if status == 200:
                    self._addresses = list(dict.fromkeys([address, *self._addresses]))
                    return msgspec.json.decode(content, type=response_type)
                response = msgspec.json.decode(content, type=ErrorResponse)
            except (OSError, aiohttp.ClientError, msgspec.DecodeError) as error:
                is_denied |= isinstance(error, ssl.SSLCertVerificationError)
                problems[address] = str(error) or repr(error)
                continue
            if response.code in _FINAL_ERRORS:
                raise _FINAL_ERRORS[response.code](response.message)
            problems[address] = response.message
            remaining[:0] = [response.leader_api_address] if response.leader_api_address else []
        description = "; ".join(f"{address}: {problem}" for address, problem in problems.items())
        if is_denied:
            raise AccessDeniedError(
                f"expected a coordinator with the same authority, which a renewal replaces: {description}"
            )
        raise UnavailableError(f"no coordinator answers as leader: {description}")

    def _find_local_host(self) -> str:
        for address in self._addresses:
            with contextlib.suppress(OSError):
                family, kind, _, _, target = socket.getaddrinfo(
                    *split_address(address), type=socket.SOCK_DGRAM
                )[0]
                with socket.socket(family, kind) as probe:
                    probe.connect(target)  # It selects a route, and sends nothing.
                    return str(probe.getsockname()[0])
        raise InvalidInputError(f"this host has no route to {', '.join(self._addresses)}: pass --address")


async def _send_to_coordinator(
    address: str, tls: TlsConfig, method: str, path: str, body: bytes | None
) -> tuple[int, bytes]:
    """Return the status and the body. The first handshake gets the name that the second one verifies."""
    context = create_client_context(tls)
    async with asyncio.timeout(REQUEST_TIMEOUT_S):
        context.check_hostname = False
        _, writer = await asyncio.open_connection(*split_address(address), ssl=context)
        name = parse_identity(writer.get_extra_info("peercert")).name
        writer.transport.abort()
        context.check_hostname = True
        hostname = get_server_hostname(name, CertificateRole.COORDINATOR)
        async with (
            aiohttp.ClientSession() as session,
            session.request(
                method,
                f"https://{address}{path}",
                data=body,
                ssl=context,
                server_hostname=hostname,
                allow_redirects=False,
            ) as response,
        ):
            return response.status, await response.read()


def load_own_client_config(data_directory: Path) -> tuple[str, ClientConfig] | None:
    """Return the name and the credentials of the worker that has joined in `data_directory`, if any."""
    directory = data_directory / _DIRECTORY_NAME
    if not (directory / _CREDENTIALS_NAME).exists():
        return None
    config = ClientConfig(tls=_get_tls_paths(directory), coordinators=_read_coordinators(directory))
    return get_certificate_name((directory / _CREDENTIALS_NAME).read_bytes()), config


@contextlib.contextmanager
def _open_memory_file(content: bytes) -> Iterator[str]:
    """Yield its path. OpenSSL reads keys only from files, and a crash must leave no token on the disk."""
    with open(create_memory_file("token"), "wb") as file:
        file.write(content)
        file.flush()
        yield f"/proc/self/fd/{file.fileno()}"


def _read_key(path: Path) -> ec.EllipticCurvePrivateKey:
    key = serialization.load_pem_private_key(path.read_bytes(), None)
    assert isinstance(key, ec.EllipticCurvePrivateKey)
    return key


def _read_coordinators(directory: Path) -> tuple[CoordinatorEndpoint, ...]:
    content = (directory / _COORDINATORS_NAME).read_bytes()
    return msgspec.json.decode(content, type=tuple[CoordinatorEndpoint, ...])


def _get_tls_paths(directory: Path) -> TlsConfig:
    path = str(directory / _CREDENTIALS_NAME)
    return TlsConfig(authority=str(directory / _AUTHORITY_NAME), certificate=path, key=path)
