"""Handlers that certify keys: of a join token for an operator, and of a worker for a token or for itself."""

import asyncio
import datetime
import ssl
import time
from functools import partial
from pathlib import Path

from aiohttp import web
from cryptography import x509

from livestage.coordinator.api.http import ApiError, await_callback, create_json_response, parse_json_body
from livestage.coordinator.api.revocation_watcher import RevocationWatcher
from livestage.coordinator.errors import ConflictError, NotLeaderError, UnavailableError
from livestage.coordinator.leader.enrollment import EnrollmentRequest
from livestage.coordinator.machine import Coordinator
from livestage.protocol import api
from livestage.protocol.config_files import load_config
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.nodes import CoordinatorConfig
from livestage.protocol.revocations import format_key_id
from livestage.transport.certificates import CertificateAuthority, compute_serial_number, encode_certificates
from livestage.transport.identity import CertificateRole, CertifiedKey, parse_identity
from livestage.transport.issuer import ISSUER_NAME, decode_public_key, load_issuer


class JoinRoutes:
    def __init__(
        self, coordinator: Coordinator, watcher: RevocationWatcher, config_path: Path | None
    ) -> None:
        self._watcher = watcher
        self._coordinator = coordinator
        self._config_path = config_path

    def list_routes(self) -> list[web.RouteDef]:
        return [web.post("/v1/tokens", self._issue_token), web.post("/v1/join", self._certify_worker)]

    async def _issue_token(self, request: web.Request) -> web.Response:
        requester = CertifiedKey.from_certificate(request.get_extra_info("peercert"))
        body = await parse_json_body(request, api.TokenRequest)
        await await_callback(self._coordinator.confirm_leadership)
        issuer, public_key = self._load_issuer(), decode_public_key(body.public_key)
        name = f"token-{compute_serial_number(public_key) % (1 << 48):012x}"
        lifetime = datetime.timedelta(seconds=body.lifetime_s)
        certificate = issuer.sign_key(public_key, name, CertificateRole.TOKEN, (), lifetime, requester)
        expiry = f"{certificate.not_valid_after_utc:%Y-%m-%d %H:%M:%S} UTC"
        self._coordinator.context.report_incident(
            "control", f"{request['operator']} issued {name}, which expires on {expiry}"
        )
        return self._create_response(issuer, certificate)

    async def _certify_worker(self, request: web.Request) -> web.Response:
        body, peer = await parse_json_body(request, api.JoinRequest), request.get_extra_info("peercert")
        sender, role = parse_identity(peer)
        if time.time() > ssl.cert_time_to_seconds(peer["notAfter"]):  # A connection can outlast it.
            raise ApiError(api.ErrorCode.FORBIDDEN, f"certificate {sender!r} expired on {peer['notAfter']}")
        public_key = decode_public_key(body.public_key)
        serial_number, is_token = compute_serial_number(public_key), role is CertificateRole.TOKEN
        if not is_token and (sender, int(peer["serialNumber"], 16)) != (body.name, serial_number):
            raise ApiError(api.ErrorCode.FORBIDDEN, f"certificate {sender!r} may renew only itself")
        if not self._coordinator.is_leader:
            raise NotLeaderError(self._coordinator.get_leader())
        issuer = self._load_issuer()
        issuer_name = tuple((("commonName", item.value),) for item in issuer.certificate.subject)
        renewed_key_id = None
        if not is_token and peer["issuer"] != issuer_name:
            if body.next_public_key is None or decode_public_key(body.next_public_key) == public_key:
                return self._create_response(issuer, None, needs_new_key=True)
            renewed_key_id = format_key_id(body.name, serial_number)
            public_key = decode_public_key(body.next_public_key)
        config = await self._read_config() if is_token else self._coordinator.context.config
        enrollment = EnrollmentRequest(
            body.name,
            format_key_id(body.name, compute_serial_number(public_key)),
            sender if is_token else None,
            is_listed=body.name in (*config.workers, *config.clients, *self._watcher.list_added_names()),
            renewed_key_id=renewed_key_id,
        )
        await await_callback(partial(self._coordinator.enroll_worker, enrollment))
        if not is_token and renewed_key_id is None:
            return self._create_response(issuer, None)
        return self._create_response(issuer, issuer.sign_key(public_key, body.name, CertificateRole.WORKER))

    async def _read_config(self) -> CoordinatorConfig:
        """`init --update` changes the file's names, and the coordinators do not restart for that."""
        if self._config_path is None:
            return self._coordinator.context.config
        try:
            return await asyncio.to_thread(load_config, self._config_path, CoordinatorConfig)
        except InvalidInputError as error:
            raise UnavailableError(str(error)) from None

    def _load_issuer(self) -> CertificateAuthority:
        """Read the files for each request, so that a renewal needs no restart."""
        config = self._coordinator.context.config
        try:
            return load_issuer(Path(config.tls.certificate).parent, config.tls.authority)
        except InvalidInputError as error:
            raise ConflictError(
                f"{config.name} cannot issue certificates: {error}. Run `livestage init --update`, and copy "
                f"{ISSUER_NAME} from each coordinator's directory to its machine"
            ) from None

    def _create_response(
        self, issuer: CertificateAuthority, certificate: x509.Certificate | None, needs_new_key: bool = False
    ) -> web.Response:
        chain = (
            None if certificate is None else encode_certificates([certificate, issuer.certificate]).decode()
        )
        endpoints = self._coordinator.coordinator_set.endpoints
        return create_json_response(
            api.CertificateResponse(issuer.encode_trusted().decode(), chain, endpoints, needs_new_key)
        )
