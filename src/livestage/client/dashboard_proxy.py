"""A read-only view of the dashboard for a browser that has no client certificate.

It serves the page itself, so that the page loads while no coordinator answers.
It binds loopback only, and forwards a fixed list of GET paths. Its URL has a secret token, which keeps
out other users of the host, and the Host check keeps out web pages that rebind a DNS name to loopback.
"""

import hmac
import secrets
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import parse_qsl, urlsplit

import msgspec
from urllib3 import BaseHTTPResponse

from livestage.client.client import Client
from livestage.client.errors import AccessDeniedError
from livestage.client.session import compute_deadline
from livestage.coordinator.dashboard import read_assets
from livestage.protocol.api import DASHBOARD_HEADERS, ErrorCode, ErrorResponse
from livestage.protocol.errors import InvalidInputError, LivestageError
from livestage.protocol.nodes import TlsConfig

FORWARDED_PATHS = ("/v1/status", "/v1/events", "/v1/curve", "/v1/validations", "/v1/commits", "/v1/log")
LOOPBACK_NAMES = ("127.0.0.1", "localhost")
FORWARD_TIMEOUT_S = 3.0
IDLE_TIMEOUT_S = 30.0


def derive_token(tls: TlsConfig, port: int) -> str:
    """Return the same secret at every start, so that an open page continues after a restart."""
    return hmac.digest(Path(tls.key).read_bytes(), b"dashboard:%d" % port, "sha256")[:16].hex()


class DashboardProxy(ThreadingHTTPServer):
    def __init__(self, client: Client, port: int) -> None:
        self.client = client
        self.assets = read_assets()
        try:
            super().__init__((LOOPBACK_NAMES[0], port), _RequestHandler)
        except OSError as error:
            raise InvalidInputError(f"port = {port}: cannot listen: {error.strerror}") from None
        self.token = derive_token(client.config.tls, self.server_port)

    @property
    def url(self) -> str:
        return f"http://{LOOPBACK_NAMES[0]}:{self.server_port}/{self.token}/"


class _RequestHandler(BaseHTTPRequestHandler):
    server: DashboardProxy
    timeout = IDLE_TIMEOUT_S

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        token, separator, path = url.path[1:].partition("/")
        is_loopback = self.headers.get("Host", "").partition(":")[0] in LOOPBACK_NAMES
        if not (is_loopback and secrets.compare_digest(token.encode(), self.server.token.encode())):
            self._send_error(
                HTTPStatus.FORBIDDEN, ErrorCode.FORBIDDEN, "Open the URL that `livestage dashboard` printed."
            )
        elif not separator:  # The page's URLs are relative to the directory.
            self._send_body(HTTPStatus.FOUND, "text/plain", b"", Location=f"/{token}/")
        elif separator + path in self.server.assets:
            self._send_body(HTTPStatus.OK, *self.server.assets[separator + path])
        elif separator + path not in FORWARDED_PATHS:
            self._send_error(HTTPStatus.NOT_FOUND, ErrorCode.NOT_FOUND, "this path is not forwarded")
        else:
            self._forward_request(separator + path, dict(parse_qsl(url.query)))

    def _forward_request(self, path: str, query: dict[str, str]) -> None:
        def read_response(response: BaseHTTPResponse) -> tuple[str, bytes]:
            return response.headers.get("Content-Type", ""), response.read()

        try:
            content_type, body = self.server.client.session.send_request(
                "GET", path, read_response, deadline=compute_deadline(FORWARD_TIMEOUT_S), query=query
            )
        except AccessDeniedError as error:
            self._send_error(HTTPStatus.FORBIDDEN, ErrorCode.FORBIDDEN, str(error))
        except LivestageError as error:
            self._send_error(HTTPStatus.BAD_GATEWAY, ErrorCode.UNAVAILABLE, str(error))
        else:
            self._send_body(HTTPStatus.OK, content_type, body)

    def _send_error(self, status: HTTPStatus, code: ErrorCode, message: str) -> None:
        if "text/html" in self.headers.get("Accept", ""):  # The browser displays the body.
            self._send_body(status, "text/plain; charset=utf-8", message.encode())
        else:
            self._send_body(status, "application/json", msgspec.json.encode(ErrorResponse(code, message)))

    def _send_body(self, status: HTTPStatus, content_type: str, body: bytes, **headers: str) -> None:
        self.send_response(status)
        for name, value in {
            **DASHBOARD_HEADERS,
            **headers,
            "Content-Type": content_type,
            "Content-Length": len(body),
        }.items():
            self.send_header(name, str(value))
        try:
            self.end_headers()
            self.wfile.write(body)
        except ConnectionError:
            self.close_connection = True  # The browser closed the page.

    def log_message(self, format: str, *arguments: object) -> None:
        """Print nothing: the page polls every second."""
