"""Which requests each certificate role may send. A route that is not listed needs an operator."""

from livestage.coordinator.dashboard import read_assets
from livestage.transport.identity import CertificateRole

_MONITOR_PATHS = frozenset(
    {
        "/metrics",
        "/v1/commits",
        "/v1/curve",
        "/v1/events",
        "/v1/leader",
        "/v1/log",
        "/v1/manifest",
        "/v1/predecessors",
        "/v1/producer",
        "/v1/revision",
        "/v1/status",
        "/v1/validations",
        *read_assets(),
    }
)
"""They reveal no batch and no state."""
_PRODUCER_PATHS = ("/v1/batches", "/v1/leader/unreachable")
_WORKER_PATHS = ("/v1/drain", "/v1/drain/status", "/v1/leader/unreachable", "/v1/tickets", "/v1/uncordon")
"""For its own drain. The handlers refuse other names."""


def is_request_permitted(role: CertificateRole, method: str, path: str) -> bool:
    if path == "/v1/join":
        return role in (CertificateRole.TOKEN, CertificateRole.WORKER)
    if role is CertificateRole.WORKER:
        return path in _WORKER_PATHS if method == "POST" else (method, path) == ("GET", "/v1/leader")
    if role is CertificateRole.TOKEN:
        return (method, path) == ("GET", "/v1/manifest")
    if role not in (CertificateRole.PRODUCER, CertificateRole.MONITOR):
        return role is CertificateRole.OPERATOR
    if method in ("GET", "HEAD"):
        return path in _MONITOR_PATHS
    return role is CertificateRole.PRODUCER and method == "POST" and path in _PRODUCER_PATHS
